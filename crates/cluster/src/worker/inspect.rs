//! Goes through a worker's shards for their open connections, between its other jobs.

use std::sync::Arc;

use crosstap_conntrack::Cursor;
pub use crosstap_conntrack::Inspector;
use crosstap_export::Labels;
use crosstap_protocol::ids::ShardId;

use super::Worker;
use crate::state::ShardMode;

/// How far a scan of a worker has got. The default is its start.
#[derive(Default)]
pub struct Scan {
    /// The shards below this one are done with.
    next: u32,
    /// The shard that has been begun, with the worker's nonce of that time: a reset loads it anew.
    begun: Option<(ShardId, u64, Cursor)>,
}

/// What has become of a shard in one call of [`Worker::inspect`].
#[derive(Debug, PartialEq, Eq)]
pub enum Scanned {
    /// More of it is to come.
    Part,
    /// It has shown all its connections, as they stood at about this capture time.
    Whole { shard: ShardId, position_us: u64 },
    /// It is stopped or has left, so what it has shown is void.
    Void,
}

impl Worker {
    /// Names the taps in its records.
    pub fn labels(&self) -> Arc<Labels> {
        self.labels.clone()
    }

    /// Shows `inspector` a bounded part of one shard, and changes nothing. `None` once no shard is left.
    pub fn inspect(&mut self, scan: &mut Scan, inspector: &mut impl Inspector) -> Option<Scanned> {
        let (id, boot_nonce, mut cursor) = match scan.begun.take() {
            Some(begun) => begun,
            None => {
                let (&id, _) = self.shards.range(ShardId(scan.next.try_into().ok()?)..).next()?;
                (id, self.boot_nonce, Cursor::default())
            }
        };
        scan.next = u32::from(id.0) + 1;
        let shard = self.shards.get_mut(&id).filter(|shard| shard.mode == ShardMode::Running);
        let Some(shard) = shard.filter(|_| boot_nonce == self.boot_nonce) else { return Some(Scanned::Void) };
        Some(match crosstap_panic::contain(|| shard.tracker.inspect(&mut cursor, inspector)) {
            Ok(true) => Scanned::Whole { shard: id, position_us: shard.position_us },
            Ok(false) => {
                scan.begun = Some((id, boot_nonce, cursor));
                Scanned::Part
            }
            Err(_) => Scanned::Void,
        })
    }
}
