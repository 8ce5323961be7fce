//! What an operator asks a node, and what it answers.

use std::collections::BTreeMap;

use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use crate::certificates::CertificateStatus;
use crate::ids::{ObjectId, ShardId};
use crate::status::Status;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminRequest {
    Status,
    /// Which sequence number the next change must have.
    NextSequence,
    Change(AdminCommand),
    /// As `Status`, but copies and votes count only if their nodes are heard after the request. It waits for that.
    FreshStatus,
    /// Lets this node found a cluster within the next seconds, if that falls to it. It is answered as `Status` is.
    Found,
    /// Which certificates this node sees in use. Like `Revoke`, it needs no leader, nor that the node has joined.
    Certificates,
    /// Revokes what came before each of these certificates, which are in DER. It is answered as `Certificates` is.
    Revoke(Vec<Vec<u8>>),
}

impl AdminRequest {
    /// Whether the console may ask it.
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Status | Self::FreshStatus | Self::NextSequence | Self::Certificates)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminReply {
    Status(Box<Status>),
    NextSequence(u64),
    Decided(AdminOutcome),
    /// This node cannot help now, for this reason; another may.
    Unavailable(String),
    /// The node's own is first.
    Certificates(Vec<CertificateStatus>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminCommand {
    /// The answer to [`AdminRequest::NextSequence`].
    pub sequence: u64,
    /// Random. It tells apart two senders that chose the same sequence number.
    pub id: u64,
    pub change: Admin,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admin {
    /// Adds a node, or changes a member's site, address or vote and ends its draining.
    AddNode(NodeSpec),
    /// Moves a node's shards and copies to the others.
    DrainNode(String),
    /// Removes a node that is drained or down, for good.
    RetireNode(String),
    /// Declares taps, all at one instant. It also lets retired ones feed again.
    AddTaps(Vec<TapSpec>),
    /// Stops waiting for a tap, so that its absence no longer makes records partial.
    RetireTap(String),
    /// Gives up data whose copies are all gone. Each shard, named with the version at which it was assigned, restarts empty.
    Abandon {
        shards: Vec<(ShardId, u64)>,
        files: Vec<ObjectId>,
    },
    /// Lets the shards that a panic has stopped analyse again.
    ResumeShards,
    /// As `ResetTime`, but every earlier feed stays turned away. Only logs of version 2 hold it.
    ResetTimeV2(Vec<TapSpec>),
    Set(SettingsChange),
    /// Starts capture time over once every feed has ended, and declares these taps again. Files may then be fed again.
    ResetTime(Vec<TapSpec>),
    /// As `RetireTapsAt`, for one tap. Only logs of earlier releases hold it.
    RetireTapAt {
        name: String,
        at: CaptureTime,
    },
    /// As `RetireNode`, although a node that is down may hold last copies. They can then be abandoned.
    RetireLostNode(String),
    /// Lets a node have shards, although some live tap has not reached it.
    AdmitNode(String),
    /// Gives the cluster another sink. All nodes reach it at `address`, but those that are named with their own.
    MoveSink {
        address: String,
        own_addresses: BTreeMap<String, String>,
    },
    /// As `RetireTap`, for all of these at one instant, or for none.
    RetireTaps(Vec<String>),
    /// What the leader makes of either: the taps count as missing up to the capture time of the order.
    RetireTapsAt {
        names: Vec<String>,
        at: CaptureTime,
    },
    /// As `AddTaps`, and names the taps' next feeds. Those do not wait for the taps that finished an earlier run.
    Replay {
        declared: Vec<TapSpec>,
        feeds: Vec<(String, u64)>,
    },
    /// As `ForgetMirrorsAt`, without a date. Only logs of earlier releases hold it.
    ForgetMirrors(Vec<String>),
    /// As `MoveSink`, although the old sink cannot be told that it is left.
    MoveFromLostSink {
        address: String,
        own_addresses: BTreeMap<String, String>,
    },
    /// Keeps every object on so many disks.
    SetCopies(u8),
    /// Says that the sources which are silent at these taps are gone for good, so that their silence is no gap.
    ForgetMirrorsAt {
        names: Vec<String>,
        /// The operator's clock, in Unix seconds. It ranks the order above those that a restored cluster has lost.
        at_s: u32,
    },
}

impl Admin {
    /// Whether it may be what brings a second node back, or ends the need for one.
    pub fn changes_nodes(&self) -> bool {
        matches!(self, Admin::AddNode(_) | Admin::RetireNode(_) | Admin::RetireLostNode(_))
    }

    /// The taps that an operator's order retires, before the leader has dated it.
    pub fn taps_to_retire(&self) -> &[String] {
        match self {
            Admin::RetireTap(name) => std::slice::from_ref(name),
            Admin::RetireTaps(names) => names,
            _ => &[],
        }
    }
}

/// New values for some of the settings that can change on a running cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsChange {
    pub idle_timeout: Option<Micros>,
    pub resume_window: Option<Micros>,
    pub max_lag: Option<MaxLag>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaxLag {
    /// Each node goes by its own configuration file.
    FromFile,
    Micros(Micros),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminOutcome {
    Done,
    /// The change is not allowed, for this reason.
    Refused(String),
    /// Another change took its sequence number. It had no effect, and may be sent again with this one.
    Overtaken {
        next_sequence: u64,
    },
    /// It can no longer take effect, but whether it did is not known.
    Forgotten,
}

/// A node as the operator declares it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: String,
    pub site: String,
    pub address: String,
    pub voter: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapSpec {
    pub name: String,
    pub site: String,
}
