//! What a node is asked, and what it answers.

use std::time::Duration;

use crosstap_packet::TapId;
use crosstap_protocol::ids::ShardId;
use crosstap_record::Record;
use crosstap_report::RecordFilter;
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

/// A node keeps at most this many matches for a question, and as many later pieces that may match.
pub const MAX_ROWS_PER_NODE: usize = 50_000;
/// After this long a node answers with the shards that it has finished.
pub const ANSWER_TIME: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub filter: RecordFilter,
    /// The node stops looking once more than this many match.
    pub rows: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeAnswer {
    /// The names of the taps, by id.
    pub taps: Vec<String>,
    pub shards: Vec<ShardAnswer>,
    /// Whether matches were left out.
    pub has_more: bool,
    /// Whether later pieces were left out that do not match by themselves, but might once they are joined.
    pub has_more_to_join: bool,
    /// Whether records that have left these shards may not be in the sink yet.
    pub is_sink_behind: bool,
    /// The taps that have had a gap so lately that a connection which was last active in it would still be open.
    pub with_gaps: Vec<TapId>,
}

/// An answer, or why the node gives none.
pub type NodeReply = Result<NodeAnswer, String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardAnswer {
    pub shard: ShardId,
    /// The capture time that its figures reach.
    pub position: CaptureTime,
    /// The open pieces that match, and the later pieces and legs that may once they are joined.
    pub records: Vec<Record>,
    /// The names of the NATs, by id. A node's list changes with its configuration.
    pub nats: Vec<String>,
    /// The taps of which it has yet to get some packets before `position`.
    pub owing: Vec<TapId>,
}
