//! Which peers have lately said that their disks are slow.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::types::Name;

/// For how long a voter's disk counts as slow after it has said so.
pub const SLOW_DISK_MEMORY: Duration = Duration::from_secs(10);

/// When each peer last said that its disk is slow. An entry that waits for such a disk is not the leader's fault.
#[derive(Default)]
pub struct SlowDiskReports(Mutex<BTreeMap<Name, Instant>>);

impl SlowDiskReports {
    pub fn note(&self, peer: &Name) {
        self.0.lock().expect("no panic happens under this lock").insert(peer.clone(), Instant::now());
    }

    pub(crate) fn contains(&self, peer: &Name) -> bool {
        let noted = self.0.lock().expect("no panic happens under this lock");
        noted.get(peer).is_some_and(|at| at.elapsed() < SLOW_DISK_MEMORY)
    }
}
