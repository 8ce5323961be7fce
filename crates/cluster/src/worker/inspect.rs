//! Goes through a node's shards for their open connections, between their other work.

use std::sync::Arc;

pub use crosstap_conntrack::Inspector;
use crosstap_conntrack::{ScanCursor, Schedule};
use crosstap_export::Labels;
use crosstap_packet::TapId;
use crosstap_protocol::ids::ShardId;
use crosstap_timing::CaptureTime;

use super::Workers;
use super::tables::Loan;
use crate::state::ShardMode;

/// A scan of some shards, one after another. Several can run side by side.
pub struct Scan {
    /// A reset loads all shards anew, and so ends the scan.
    boot_nonce: u64,
    /// The last is being scanned.
    left: Vec<ShardId>,
    cursor: ScanCursor,
}

pub enum NextPart {
    Ready(Inspection),
    /// Its shard is busy, or a commit needs the thread. Ask again when a task has finished.
    Later,
    /// Its shard is stopped or paused, or has left, so what that has shown is void. The scan goes on with the next.
    Void,
    Finished,
}

/// A shard that is lent for one part of a scan.
#[must_use = "its shard waits for it"]
pub struct Inspection {
    loan: Loan,
    schedule: Arc<Schedule>,
    /// Names the taps in its records.
    pub labels: Arc<Labels>,
    position: CaptureTime,
    /// The taps whose packets the shard has gone on without, and still awaits.
    pub owing: Vec<TapId>,
}

/// What has become of a shard in one [`Inspection`].
#[derive(Debug, PartialEq, Eq)]
pub enum Scanned {
    /// More of it is to come.
    Part,
    /// It has shown all its connections, as they stood at about this capture time.
    Whole { shard: ShardId, position: CaptureTime },
    /// Its scan has panicked, so what it has shown is void.
    Void,
}

impl Workers {
    /// Shares the shards out among one scan for each thread.
    pub fn scans(&self) -> Vec<Scan> {
        let ids: Vec<_> = self.shards.keys().rev().copied().collect();
        let scan = |ids: &[_]| Scan {
            boot_nonce: self.boot_nonce,
            left: ids.to_vec(),
            cursor: ScanCursor::default(),
        };
        ids.chunks(ids.len().div_ceil(self.threads).max(1)).map(scan).collect()
    }

    pub fn next_part(&mut self, scan: &mut Scan) -> NextPart {
        let Some(&id) = scan.left.last().filter(|_| scan.boot_nonce == self.boot_nonce) else {
            return NextPart::Finished;
        };
        match self
            .shards
            .get(&id)
            .filter(|shard| shard.mode == ShardMode::Running && id < self.tiers.first_paused)
        {
            None => {
                scan.leave_shard();
                NextPart::Void
            }
            Some(shard) if shard.is_lent() || self.is_commit_waiting() => NextPart::Later,
            Some(shard) => NextPart::Ready(Inspection {
                position: shard.position,
                owing: shard.coverage.debts().map(|(tap, _)| tap).collect(),
                loan: self.shard(id).lend(),
                schedule: self.schedule.clone(),
                labels: self.labels.clone(),
            }),
        }
    }

    pub fn finish_part(&mut self, scan: &Scan, inspection: Inspection) {
        if scan.boot_nonce == self.boot_nonce {
            self.take_back(inspection.loan);
        }
    }
}

impl Scan {
    fn leave_shard(&mut self) {
        self.left.pop();
        self.cursor = ScanCursor::default();
    }
}

impl Inspection {
    /// Shows `inspector` a bounded part of the shard, and changes no connection.
    pub fn run(&mut self, scan: &mut Scan, inspector: &mut impl Inspector) -> Scanned {
        let tracker = &mut self.loan.catch_up(&self.schedule).tracker;
        let scanned = match crosstap_host::panic::contain(|| tracker.inspect(&mut scan.cursor, inspector)) {
            Ok(false) => return Scanned::Part,
            Ok(true) => Scanned::Whole { shard: self.loan.shard, position: self.position },
            Err(_) => Scanned::Void,
        };
        scan.leave_shard();
        scanned
    }
}
