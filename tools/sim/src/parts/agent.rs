//! A tap agent's state, with its clocks and its connections.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_cluster::node::LinkId;
use crosstap_feed::{LiveFeed, PipeRounds};
use crosstap_protocol::clock::ClusterClock;
use crosstap_protocol::messages::{ToNode, ToTap};
use crosstap_protocol::tap_buffer::{Ack, TapBuffer};
use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, SteadyTime};

use crate::parts::event::ProcessId;
use crate::parts::tap_disk::DiskJobs;
use crate::scenario::CaptureFault;

pub struct Agent {
    pub tap: usize,
    pub feed: u64,
    pub started: SteadyTime,
    pub disk_jobs: DiskJobs,
    /// `None` once the agent has exited or was killed.
    pub buffer: Option<TapBuffer>,
    /// The index of the tap's next batch.
    pub next_batch: usize,
    pub capture: AgentCapture,
    pub finished: bool,
    pub narrow_until: SteadyTime,
    /// If set, only its link to this node is narrow.
    pub narrow_to: Option<usize>,
    pub stalled_until: SteadyTime,
    /// Batches before this time lose their packets to the capture.
    pub losing_until: CaptureTime,
    /// By the buffer's index of the node.
    pub lines: Vec<Line>,
    pub pushed: Vec<Batch>,
    /// The batches that its feed kept past their end, in case the mirror had gone dark, and when it let them go.
    pub held: Vec<(Range<CaptureTime>, CaptureTime)>,
    pub acks: Vec<Ack>,
    /// The step and shard of each slice that it still held when it stopped.
    pub unacked: Vec<(CaptureTime, u16)>,
    /// Why it was turned away.
    pub rejection: Option<String>,
    /// While this is set, no node takes its calls.
    pub is_of_other_release: bool,
    /// The end of the latest step that it has discarded while it held, although the cluster had not committed it.
    pub discarded_until: CaptureTime,
}

impl Agent {
    pub fn break_off(&mut self) {
        if let Some(buffer) = self.buffer.as_mut().filter(|_| !self.finished) {
            buffer.finish(true);
            self.finished = true;
        }
    }
}

pub enum Line {
    Down { retry: SteadyTime },
    Up(Connection),
}

pub struct Connection {
    pub link: LinkId,
    pub peer: ProcessId,
    pub heard: SteadyTime,
    /// A narrow link is busy with a data message until then.
    pub busy_until: SteadyTime,
    pub to_node: VecDeque<(SteadyTime, ToNode)>,
    pub to_tap: VecDeque<(SteadyTime, ToTap)>,
}

/// An agent's clocks, and its capture if the scenario has one.
pub struct AgentCapture {
    pub cluster: ClusterClock,
    pub feed: Option<LiveFeed>,
    /// The true time from which the agent has frames, and the index of the next.
    pub began: CaptureTime,
    pub next_frame: usize,
    /// When the feed last dropped a packet.
    pub dropped: Option<SteadyTime>,
    pub pipe: Option<PipeRounds>,
    /// The true times of the frames that it has lost, and of those that its counter has yet to tell of.
    pub lost: Vec<CaptureTime>,
    pub untold: Vec<CaptureTime>,
    pub last_fault: Option<CaptureFault>,
    pub statistics_at: SteadyTime,
}
