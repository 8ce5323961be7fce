//! A machine's state: its node's process and its disk.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use crosstap_cluster::node::{Input, Node, PackId};
use crosstap_cluster::object::Object;
use crosstap_cluster::publish::SinkUse;
use crosstap_cluster::sink_identity::serial::SerialNote;
use crosstap_cluster::state::ClusterState;
use crosstap_protocol::boot::Peer;
use crosstap_protocol::clock::HostClock;
use crosstap_protocol::ids::{ObjectKey, ShardId};
use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use crate::parts::event::Call;
use crate::parts::inbound::Inbound;
use crate::processor::{Speed, Threads};

#[derive(Default)]
pub struct Host {
    pub powered: bool,
    /// It has passed the checks of its start.
    pub is_in_raft: bool,
    /// The age of its founding ticket.
    pub ticket: Cell<Option<Micros>>,
    /// The nodes in its configuration file, if that is out of date.
    pub old_seeds: Option<Vec<Peer>>,
    pub paused_until: SteadyTime,
    /// If set, a pause of this length follows soon after each.
    pub stutter: Option<Micros>,
    /// Counts the processes, so that nothing meant for one reaches the next.
    pub life: u64,
    pub process: Option<Process>,
    pub disk: Disk,
    /// The reads that wait for the disk, and when it began with the first.
    pub reads: VecDeque<(Call, ObjectKey)>,
    pub reading_since: SteadyTime,
    pub inbound: Inbound,
    pub speed: Speed,
    /// The disk as it was some time ago.
    pub backups: VecDeque<Disk>,
}

pub struct Process {
    pub node: Node,
    pub clock: HostClock,
    pub workers: Threads,
    pub inbox: BTreeMap<(SteadyTime, u64), Input>,
    pub posted: u64,
    pub next_tick: SteadyTime,
    pub next_disk_test: SteadyTime,
    pub next_pack: PackId,
    pub state_version: u64,
    pub state_due: SteadyTime,
    pub leader: Option<usize>,
    pub leader_heard: SteadyTime,
    pub sink: Option<SinkUse>,
    /// Its last mark went to an older copy of the sink.
    pub is_in_older_copy: bool,
    /// It has published since it last raised its serial number.
    pub owes_serial: bool,
    pub next_serial: SteadyTime,
}

impl Process {
    pub fn post(&mut self, at: SteadyTime, input: Input) {
        self.posted += 1;
        self.inbox.insert((at, self.posted), input);
    }
}

/// What makes the workers panic.
#[derive(Clone, Copy)]
#[cfg_attr(not(test), expect(dead_code, reason = "no seed draws one"))]
pub enum Bug {
    /// One shard's slices from this capture time on, once the tracker has taken them in.
    InSlices {
        shard: ShardId,
        from: CaptureTime,
    },
    /// Every record, since the workers are not told the taps' names.
    InRecords,
    Fixed,
}

impl Bug {
    pub(crate) fn strike(bug: Option<Bug>, analysed: ShardId, step: CaptureTime) {
        if let Some(Bug::InSlices { shard, from }) = bug {
            assert!(analysed != shard || step < from, "a planted bug");
        }
    }
}

/// Holds only what is synced. A write that is under way dies with its process.
#[derive(Clone, Default)]
pub struct Disk {
    /// The state at the end of its Raft log.
    pub log: Option<Arc<ClusterState>>,
    pub serial_note: SerialNote,
    pub packs: BTreeMap<PackId, Vec<Object>>,
    /// The slices that were being analysed when a shard panicked.
    pub kept: BTreeMap<String, Bytes>,
    pub delay: Micros,
    /// Unless this is zero, the log takes entries only so often.
    pub log_interval: Micros,
    pub read_delay: Micros,
    pub full: bool,
    /// It damages one object in this many, each second. Zero for none.
    pub damages_one_in: u32,
}

impl Disk {
    pub fn slow_syncs(&mut self, delay: Micros) {
        (self.delay, self.log_interval) = (delay, delay);
    }
}
