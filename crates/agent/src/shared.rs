//! What a tap's threads and links share. Nothing slow is done under its lock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use crosstap_feed::MirrorCounts;
use crosstap_host::clock::{steady, wall_time};
use crosstap_protocol::clock::{ClockReading, ClusterClock, Guess};
use crosstap_protocol::messages::{Hello, Introduction, ToNode, ToTap};
use crosstap_protocol::tap_buffer::{Ack, AckStatus, BootTime, TapBuffer};
use crosstap_slice::{Batch, Slice};
use crosstap_timing::{CaptureTime, Micros};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use crate::history::{History, HistoryEvent};
use crate::last_report::LastReport;
use crate::link::LINK_TIMEOUT;
use crate::spool::{SpoolKind, SpoolPlace};
use crate::spool_queue::SpoolQueue;
use crate::unnamed_tunnels::UnnamedTunnels;

pub struct SharedTap {
    pub name: String,
    pub hello: Hello,
    max_skew: Micros,
    pub history: Option<History>,
    pub state: Mutex<SharedTapState>,
    /// Signalled when the source or the supervisor should look at the state again.
    pub changed: Condvar,
    /// Signalled when the buffer may have a job for the disk.
    pub disk_changed: Condvar,
    /// Signalled when the links may have something to send.
    pub pushed: watch::Sender<()>,
}

pub struct SharedTapState {
    pub buffer: TapBuffer,
    pub clock: ClusterClock,
    /// Set while a capture goes by the host's clock, because the cluster's is not known yet.
    guess: Option<Guess>,
    /// The guess was wrong, and the capture has yet to start over.
    has_guessed_wrong: bool,
    /// Nodes that answered with another cluster's certificate or another protocol version.
    pub incompatible_nodes: BTreeSet<usize>,
    /// This successor has met a node of another release, which its predecessor is taken to feed.
    pub has_met_other_release: bool,
    /// The nodes that answered the latest call, in whichever release's protocol.
    pub answering_nodes: BTreeSet<usize>,
    /// Where else to call some nodes, by name.
    pub other_addresses: BTreeMap<String, String>,
    /// Why the latest attempt to reach a node failed.
    pub connect_error: Option<String>,
    /// The `max-lag` in force, once a node has told it.
    pub max_lag: Option<Micros>,
    /// The source is to stop.
    pub closing: bool,
    /// How the source ended, once it has.
    pub source_end: Option<anyhow::Result<()>>,
    /// What its pipe has yet to tell then.
    pub last_report: Option<LastReport>,
    pub bequest: BequestNews,
    /// The buffer has been told that the input has ended.
    pub finished: bool,
    unnamed_tunnels: UnnamedTunnels,
    pub generator_cpu: Duration,
    /// For the history, which the supervisor writes.
    acks: Vec<HistoryEvent>,
    pub spool_queue: SpoolQueue,
    /// Packets that have been read and are in no batch yet. The counters show them as pending.
    staged: u64,
    /// The source's total of packets at its last delivery.
    delivered_packets: u64,
}

impl SharedTapState {
    /// From when on another agent delivers the tap's packets if this one ends now: its successor, or the predecessor
    /// that it has not replaced yet. A successor that has met no node cannot know that it has one.
    pub fn other_agent_from(&self) -> Option<CaptureTime> {
        let has_predecessor =
            self.buffer.waits_for_predecessor() || (self.buffer.is_holding() && self.has_met_other_release);
        self.buffer.replaced_from().or(has_predecessor.then_some(CaptureTime::ZERO))
    }

    pub fn take_pending_writes(&mut self) -> PendingWrites {
        PendingWrites {
            acks: std::mem::take(&mut self.acks),
            lost: self.spool_queue.take_write(),
            overflow: self.spool_queue.take_overflow(),
        }
    }
}

/// What the source and the scribe have yet to give each other, from and for other agents.
#[derive(Default)]
pub struct BequestNews {
    pub inherited_counts: Option<MirrorCounts>,
    pub own_counts: Option<MirrorCounts>,
    /// The buffer has them already.
    pub late_gaps: Vec<Range<CaptureTime>>,
}

/// No batch that any agent has sent by now ends after this time.
pub fn beyond_all_batches(hello: Hello) -> CaptureTime {
    wall_time().as_capture() + hello.step + hello.max_skew
}

/// What the supervisor writes in one round.
pub struct PendingWrites {
    pub acks: Vec<HistoryEvent>,
    /// Refused and dropped slices.
    pub lost: Vec<(SpoolPlace, Slice)>,
    /// The packets of those that found no room in the queue.
    pub overflow: u64,
}

/// A source's progress since its last delivery.
pub struct Delivery {
    pub batches: Vec<Batch>,
    /// Batches on a wrong clock, or without room, which go to the spool and not to the cluster.
    pub strays: Vec<Batch>,
    /// Totals since the source began.
    pub counters: crosstap_feed::ParseCounters,
    pub capture_drops: Option<u64>,
    /// Set if the input has ended with these batches.
    pub end: Option<InputEnd>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InputEnd {
    Clean,
    /// A capture has been read whole. See [`TapBuffer::finish_capture`].
    Captured {
        covers_until: CaptureTime,
        missing_from: Option<CaptureTime>,
    },
    /// The rest of the input could not be read.
    Broken,
}

/// The agent is stopping, and the source must return.
pub struct Stopping;

impl SharedTap {
    pub fn new(
        name: &str,
        hello: Hello,
        buffer: TapBuffer,
        history: Option<History>,
        max_skew: Micros,
    ) -> SharedTap {
        let state = SharedTapState {
            buffer,
            clock: ClusterClock::new(crosstap_host::clock::id(), max_skew, crosstap_host::clock::now()),
            guess: None,
            has_guessed_wrong: false,
            incompatible_nodes: BTreeSet::new(),
            has_met_other_release: false,
            answering_nodes: BTreeSet::new(),
            other_addresses: BTreeMap::new(),
            connect_error: None,
            max_lag: None,
            closing: false,
            source_end: None,
            last_report: None,
            bequest: BequestNews::default(),
            finished: false,
            generator_cpu: Duration::ZERO,
            acks: Vec::new(),
            spool_queue: SpoolQueue::default(),
            staged: 0,
            unnamed_tunnels: UnnamedTunnels::default(),
            delivered_packets: 0,
        };
        let (state, changed, pushed) = (Mutex::new(state), Condvar::new(), watch::Sender::new(()));
        SharedTap {
            name: name.into(),
            hello,
            max_skew,
            history,
            state,
            changed,
            disk_changed: Condvar::new(),
            pushed,
        }
    }

    /// Blocks the source until `ready` holds.
    pub fn wait_until(&self, ready: impl Fn(&SharedTapState) -> bool) -> Result<(), Stopping> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| !state.closing && !ready(state));
        if state.closing { Err(Stopping) } else { Ok(()) }
    }

    /// Blocks the source until the cluster's clock is known, or it is time to guess. Batches then stay in the buffer until
    /// the cluster's clock has passed them.
    pub fn wait_for_clocks(&self, guesses_from: Option<Instant>) -> Result<ClockReading, Stopping> {
        let mut state = self.state.lock();
        let waits = |state: &mut SharedTapState| !state.closing && !state.clock.is_known();
        match guesses_from {
            Some(time) => _ = self.changed.wait_while_until(&mut state, waits, time),
            None => self.changed.wait_while(&mut state, waits),
        }
        state.buffer.is_provisional |= !state.clock.is_known();
        if state.closing { Err(Stopping) } else { Ok(self.review_guess(&mut state)) }
    }

    /// Reads the clocks for a capture that cannot wait for the cluster's. Its batches stay in the buffer until that
    /// is known, since a watermark that a wrong clock has set could never be taken back.
    pub fn start_guessing(&self) -> ClockReading {
        let state = &mut *self.state.lock();
        let clocks = state.clock.read_or_guess(crosstap_host::clock::now());
        state.buffer.is_provisional = !state.clock.is_known();
        state.guess = state.buffer.is_provisional.then(|| Guess::new(&clocks, self.max_skew));
        clocks
    }

    /// Reads the clocks, and says whether the capture must start over because it has used a wrong one.
    pub fn read_clocks(&self) -> (ClockReading, bool) {
        let state = &mut *self.state.lock();
        (self.review_guess(state), std::mem::take(&mut state.has_guessed_wrong))
    }

    fn review_guess(&self, state: &mut SharedTapState) -> ClockReading {
        let now = crosstap_host::clock::now();
        let mut clocks = state.clock.read_or_guess(now);
        let holds = state.guess.as_mut().is_none_or(|guess| guess.holds(&mut clocks, state.clock.is_known()));
        state.buffer.boot_time = BootTime {
            host: crosstap_host::clock::id().host,
            at: clocks.cluster().saturating_sub(now.uptime),
        };
        if let Some(guess) = &mut state.guess
            && !holds
        {
            (*guess, state.has_guessed_wrong) = (Guess::new(&clocks, self.max_skew), true);
            state.buffer.start_over();
            self.collect_acks(state);
        }
        let is_ahead = state.guess.is_none() && state.buffer.captured() > clocks.latest(self.max_skew);
        if state.buffer.is_provisional && state.clock.is_known() && !is_ahead {
            (state.guess, state.buffer.is_provisional) = (None, false);
            self.pushed.send_replace(());
        }
        clocks
    }

    /// Blocks the source for `span`.
    pub fn sleep(&self, span: Duration) -> Result<(), Stopping> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.closing, span);
        if state.closing { Err(Stopping) } else { Ok(()) }
    }

    /// Sends the last counters, and waits until every node in reach has read them.
    pub fn leave(&self) {
        let mut state = self.state.lock();
        state.buffer.leave();
        self.pushed.send_replace(());
        self.changed.wait_while_for(&mut state, |state| state.buffer.is_welcome_anywhere(), LINK_TIMEOUT);
    }

    pub fn deliver(&self, mut delivery: Delivery) {
        if let Some(history) = &self.history {
            history.append(delivery.batches.iter().map(HistoryEvent::pushed));
        }
        let state = &mut *self.state.lock();
        if state.has_guessed_wrong {
            delivery.strays.append(&mut delivery.batches);
        }
        let batched: u64 = delivery.batches.iter().chain(&delivery.strays).map(Batch::packets).sum();
        let staged = state.staged + (delivery.counters.packets - state.delivered_packets) - batched;
        let skips_much = crosstap_packet::tunnel_ends().is_none()
            && state.unnamed_tunnels.handle_counters(
                &self.name,
                self.hello.live,
                &delivery.counters,
                steady(),
            );
        let inherited = state.buffer.inherited_packets();
        let counters = state.buffer.counters_mut();
        counters.read = delivery.counters.read() + inherited - counters.overlap;
        counters.capture_drops = delivery.capture_drops;
        counters.skipped = delivery.counters.skipped;
        (counters.unnamed_tunnels, counters.needs_tunnel_ends) = (delivery.counters.unnamed, skips_much);
        counters.pending = counters.pending + staged - state.staged;
        counters.dropped += delivery.strays.iter().map(Batch::packets).sum::<u64>();
        (state.staged, state.delivered_packets) = (staged, delivery.counters.packets);
        for batch in delivery.strays {
            let place = SpoolPlace { step_start: batch.step(self.hello.step).start, kind: SpoolKind::Lost };
            batch.slices.into_iter().for_each(|slice| state.spool_queue.push(place, slice));
        }
        delivery.batches.into_iter().for_each(|batch| state.buffer.push(batch, steady()));
        if let Some(end) = delivery.end {
            match end {
                InputEnd::Captured { covers_until, missing_from } => {
                    state.buffer.finish_capture(covers_until, missing_from)
                }
                InputEnd::Clean | InputEnd::Broken => state.buffer.finish(end == InputEnd::Broken),
            }
            state.finished = true;
        }
        self.collect_acks(state);
        self.pushed.send_replace(());
        self.disk_changed.notify_all();
    }

    pub fn wake_keeper(&self, state: &SharedTapState) {
        if state.buffer.depends_on_disk() {
            self.disk_changed.notify_all();
        }
    }

    /// Reports the node's link to the buffer, if the tap follows that node's cluster.
    pub fn try_to_connect(&self, node: usize, introduction: Introduction) -> bool {
        let buffer = &mut self.state.lock().buffer;
        let follows = buffer.follows(node, introduction, steady());
        if follows {
            buffer.handle_connected(node);
            // Other links may have waited for this one's word.
            self.pushed.send_replace(());
        }
        follows
    }

    pub fn poll_transmit(&self, node: usize) -> Option<ToNode> {
        let state = &mut *self.state.lock();
        let mut message = state.buffer.poll_transmit(node, steady())?;
        state.clock.stamp(&mut message, crosstap_host::clock::now);
        if matches!(message, ToNode::Data(_)) {
            self.wake_keeper(state);
        }
        Some(message)
    }

    pub fn handle_message(&self, node: usize, message: ToTap, transit: Micros) {
        let state = &mut *self.state.lock();
        if !state.buffer.is_connected(node) {
            return;
        }
        let mut wakes = !matches!(
            message,
            ToTap::Turn { .. } | ToTap::Wait { .. } | ToTap::LinkFull { .. } | ToTap::Standing(_)
        );
        // Before a live tap's end, only its history waits for acks.
        if self.hello.live && matches!(message, ToTap::ShardAcks(_)) {
            wakes = state.closing || state.finished || self.history.is_some();
        }
        if let ToTap::Clocks(clocks) = &message {
            wakes = !state.clock.is_known();
            state.clock.handle_clocks(node, clocks, transit, crosstap_host::clock::now());
            self.review_guess(state);
        }
        if let ToTap::Welcome { max_lag, .. } = message {
            state.max_lag = Some(max_lag);
        }
        if matches!(message, ToTap::Queued) && !state.buffer.is_queued() {
            tracing::info!(
                tap = self.name,
                "waiting for the tap's earlier agent to finish; if that is lost for good, start this one again"
            );
        }
        state.buffer.handle_message(node, message, steady());
        self.collect_acks(state);
        self.wake_keeper(state);
        if wakes || !state.spool_queue.is_empty() {
            self.changed.notify_all();
        }
    }

    pub fn collect_acks(&self, state: &mut SharedTapState) {
        let wall = wall_time();
        while let Some(Ack { step_start, slice, status, is_doubtful }) = state.buffer.poll_ack() {
            if self.history.is_some() {
                let Slice { shard, packets, .. } = slice;
                state.acks.push(HistoryEvent::Ack { shard, step: step_start, packets, status, wall });
            }
            let kind = match status {
                AckStatus::Refused | AckStatus::Dropped if is_doubtful => SpoolKind::Doubtful,
                AckStatus::Refused | AckStatus::Dropped => SpoolKind::Lost,
                AckStatus::Overlap if is_doubtful => SpoolKind::Discarded,
                AckStatus::Overlap | AckStatus::Counted => continue,
            };
            state.spool_queue.push(SpoolPlace { step_start, kind }, slice);
        }
        state.spool_queue.shrink_to_fit(state.buffer.room_bytes());
    }
}
