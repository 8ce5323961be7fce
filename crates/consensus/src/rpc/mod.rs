//! Requests between replicas. A link carries one request at a time, each a postcard frame with one answer.

mod dialer;
mod network;
mod seat;
mod server;

use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

pub use self::dialer::{CallTimeouts, Dialer};
pub use self::network::Network;
use self::seat::KnownTenures;
pub use self::seat::{Seats, Tenure, Tenures};
pub use self::server::serve;
use crate::boot::BootReport;
use crate::types::{Address, ClusterId, EncodedCommand, SnapshotData, SnapshotMeta, Types, Vote};

/// Bounds a snapshot, and so the size of the state.
const MAX_FRAME_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
pub struct Envelope<R> {
    cluster: Option<ClusterId>,
    /// Where the caller can be reached, by its own configuration, once it has its seat.
    address: Option<Address>,
    seats: KnownTenures,
    request: R,
}

#[derive(Serialize, Deserialize)]
pub enum RaftRequest {
    Report,
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, SnapshotData),
    TransferLeader(TransferLeaderRequest<Types>),
    Propose(EncodedCommand),
}

impl RaftRequest {
    /// A voter that missed a change of seat must hear of it before it can win an election.
    fn tells_of_all_seats(&self) -> bool {
        !matches!(self, Self::Append(_) | Self::Propose(_))
    }
}

#[derive(Serialize, Deserialize)]
pub enum RaftResponse {
    Report(Box<BootReport>),
    Append {
        result: StreamAppendResult<Types>,
        has_slow_disk: bool,
    },
    Vote(VoteResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    Committed,
    /// This process has lost its node's [seat](Seats), or leaves it to another.
    Aside,
}

/// A response, or why there is none.
type RaftResult = Result<RaftResponse, String>;

/// All that replicas send each other, apart from the commands and states inside.
pub type RaftMessages = (Envelope<RaftRequest>, (KnownTenures, RaftResult));
