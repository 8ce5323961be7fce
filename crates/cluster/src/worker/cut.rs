//! Collects one commit's deltas and records, while analysis goes on.
//!
//! A commit must hold exactly the records that each shard has closed up to its delta. So a shard's records go to the
//! commit that is being cut until the shard has given that delta, and to the next commit from then on. No shard waits
//! for another.

use std::collections::BTreeSet;

use crosstap_protocol::ids::{CommitId, ShardId};

use super::output::ThreadOutput;
use super::{Cut, Dates};

/// The records that are gathered for one commit.
#[derive(Default)]
pub struct Gathered {
    /// The outputs that no thread has at the moment.
    #[expect(clippy::vec_box, reason = "they are large, and move with every task")]
    pub outputs: Vec<Box<ThreadOutput>>,
    /// The size of all outputs, and of the deltas that have been cut.
    pub bytes: usize,
    pub records: u64,
    /// How many tasks have added to them.
    pub tasks: usize,
}

pub struct Cutting {
    pub commit: CommitId,
    pub dates: Dates,
    /// The shards that have yet to give their delta.
    pub uncut: BTreeSet<ShardId>,
    /// Those to drop afterwards.
    pub release: BTreeSet<ShardId>,
    /// Those to store whole.
    pub whole: BTreeSet<ShardId>,
    pub gathered: Gathered,
    /// How many outputs are being encoded.
    pub encoding: usize,
    pub cut: Cut,
}

impl Cutting {
    pub fn is_complete(&self) -> bool {
        self.uncut.is_empty() && self.gathered.outputs.is_empty() && self.encoding == 0
    }
}
