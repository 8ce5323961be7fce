//! What passes between a [`Node`](super::Node) and its driver.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::long_steps::RunningStep;
use crate::copies::DiskEvent;
pub use crate::link::LinkId;
use crate::link::{ClusterSize, LinkBudget};
use crate::object::Object;
use crate::publish::{SinkEvent, SinkJob};
use crate::state::{ClusterState, Command};
use crate::worker::{Done, Job};
use crosstap_export::PrefixGroups;
use crosstap_protocol::clock::ClockSample;
use crosstap_protocol::ids::{NodeId, ObjectId, ObjectKey};
use crosstap_protocol::messages::{Report, ToNode, ToTap};
use crosstap_timing::{Micros, SteadyTime};

/// The driver's number for some objects that share a file on the node's disk.
pub type PackId = u64;

/// Pairs a `Store`, `Fetch` or `Publish` with its result. The driver answers each one, in bounded time.
pub type RequestId = u64;

pub enum Input {
    /// A search waits for the records that have closed, so their commit must not wait out a long interval.
    Hasten,
    /// Due about every 50 ms.
    Tick,
    /// This host's wall clock, read just now. Due with every tick.
    Clock(ClockSample),
    /// A later committed state than the last one.
    ClusterState(Arc<ClusterState>),
    Leader(Option<NodeId>),
    /// The nodes whose votes Raft counts. Due at the start, and with each change.
    Voters(Vec<NodeId>),
    /// The operator has changed the prefix groups or the autonomous systems.
    Groups(PrefixGroups),
    /// The holder of the certificate of tap `name` has connected.
    TapOpened {
        link: LinkId,
        name: String,
    },
    FromTap {
        link: LinkId,
        message: ToNode,
    },
    /// More of a tap's message has arrived, but not all. Due twice a second while that goes on.
    TapSending {
        link: LinkId,
    },
    /// More of a peer's copy has arrived in the last [`COPY_NOTICE`](crosstap_timing::COPY_NOTICE), but not all.
    CopyArriving {
        from: NodeId,
        duration: Micros,
    },
    TapClosed {
        link: LinkId,
        /// Whether the agent or its host is known to have closed it. A firewall or a proxy can end a link too.
        by_agent: bool,
        /// Whether any of those closed or reset it. Otherwise it timed out, or this node gave it up.
        by_peer: bool,
    },
    Report {
        from: NodeId,
        report: Report,
    },
    /// The steps that workers have been on for [long](RunningStep::LONG). It comes before each `Tick`, if workers can take long.
    LongSteps(Vec<RunningStep>),
    FromWorker(Done),
    /// This node's disk has a pack file: found at the start, or stored since for this node or another. It is
    /// delivered before the node that sent the objects is told that they are stored.
    Holding {
        pack: PackId,
        keys: Vec<ObjectKey>,
    },
    /// An object on this node's disk could not be read back intact.
    Damaged {
        pack: PackId,
        object_id: ObjectId,
    },
    Scrubbed,
    /// The answer to [`Output::ReviewClocks`].
    ClockFindings(Vec<crosstap_clocks::Finding>),
    /// The result of a test, which is due every [`DISK_TEST`](super::DISK_TEST), or of any write that has failed.
    Disk(DiskEvent),
    /// What [`Tuning::outbox_bytes`](crate::settings::Tuning) would be if the node started now. Due now and then.
    OutboxRoom(u64),
    Stored {
        request: RequestId,
        synced: bool,
    },
    Fetched {
        request: RequestId,
        object: Option<Object>,
    },
    Published {
        request: RequestId,
        durable: bool,
        /// For how long the sink has had the file from an earlier upload, if that is known.
        held: Micros,
    },
    Sink(SinkEvent),
}

pub enum Output {
    ToWorker(Job),
    ToTap {
        link: LinkId,
        message: ToTap,
    },
    /// Ends the link of a tap that broke the protocol.
    CloseTap {
        link: LinkId,
    },
    /// Send this node's report to every other voter. It may be lost.
    Report(Box<Report>),
    /// Propose a command for the Raft log. It may be lost, repeated or overtaken.
    Propose(Command),
    /// Ask another voter to lead, if possible `heir`. Nothing may come of it.
    StepDown {
        heir: Option<NodeId>,
    },
    /// Sync these to the disk of `node`, which may be this one, as one pack file.
    Store {
        request: RequestId,
        node: NodeId,
        objects: Vec<Object>,
    },
    /// Read an object from the disk of `node`, which may be this one.
    Fetch {
        request: RequestId,
        node: NodeId,
        key: ObjectKey,
        len: u64,
    },
    Sink(SinkJob),
    /// Upload a file to the sink of the last [`SinkJob::Use`].
    Publish {
        request: RequestId,
        path: String,
        bytes: Bytes,
        /// It may take this long, even if the sink's own time limit is shorter.
        allowance: Micros,
        /// Whether an earlier upload may have arrived, by this process or by one that failed before it could say so.
        may_be_there: bool,
    },
    /// Write this file where the operator can find it. It is evidence only, so it may be lost.
    Keep {
        name: String,
        bytes: Bytes,
    },
    Delete {
        pack: PackId,
    },
    /// Read these back, report each damaged object, and then answer `Scrubbed`.
    Scrub {
        objects: Vec<(PackId, ObjectId)>,
    },
    /// Work out its findings, which may take seconds.
    ReviewClocks(Box<crosstap_clocks::Review>),
}

/// What the parts of a node share while they handle one input.
pub(crate) struct Context {
    pub me: NodeId,
    pub now: SteadyTime,
    pub cluster: Arc<ClusterState>,
    pub outputs: VecDeque<Output>,
    pub last_request: RequestId,
    pub link: LinkBudget,
}

impl Context {
    pub fn new(me: NodeId, cluster: Arc<ClusterState>, now: SteadyTime) -> Context {
        let link = LinkBudget::new(ClusterSize::of(&cluster));
        Context { me, now, cluster, outputs: VecDeque::new(), last_request: 0, link }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn request(&mut self, output: impl FnOnce(RequestId) -> Output) -> RequestId {
        self.last_request += 1;
        self.outputs.push_back(output(self.last_request));
        self.last_request
    }

    #[cfg(test)]
    pub fn for_test(me: NodeId, cluster: ClusterState) -> Context {
        Context::new(me, Arc::new(cluster), SteadyTime::ZERO)
    }
}
