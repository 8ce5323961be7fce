//! The feed of a source that follows the wall clock.

#[cfg(test)]
mod tests;

use std::ops::Range;

use crosstap_packet::{Frame, LiveFrame};
use crosstap_protocol::clock::ClockReading;
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_slice::{Batch, Cutter, Sharding, StepRoom};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};

use crate::{ClockMap, FeedBuilder, Loss, MirrorCounts, ParseCounters, ParsedAhead, Round};

/// So many items are written in 10 to 20 ms. A full tap's rings hold 200 ms, and its batch has fifteen times as many.
const ROUND_ITEMS: usize = 250_000;

#[derive(Clone)]
pub struct LiveSettings {
    pub sharding: Sharding,
    pub step: Micros,
    pub max_skew: Micros,
    pub room: StepRoom,
    /// See [`Batcher::set_sealing_threads`](crosstap_slice::Batcher::set_sealing_threads).
    pub sealing_threads: usize,
    /// See [`FeedBuilder::trust_all_frames`].
    pub knows_hosts_frames: bool,
}

/// What a live feed has produced since it was last asked.
pub struct LiveOutput {
    pub batches: Vec<Batch>,
    /// Batches on a wrong clock, or without room, which go to the spool and not to the cluster.
    pub strays: Vec<Batch>,
    /// Totals since the feed began.
    pub counters: ParseCounters,
    /// Gaps in the time of the tap's earlier agents.
    pub inherited_gaps: Vec<Range<CaptureTime>>,
    /// For the tap's next agent, once these batches and gaps are safe. `None` if the last ones still hold.
    pub mirror_counts: Option<MirrorCounts>,
}

/// Every few milliseconds, give it the [clocks](Self::handle_clocks), the [orders](Self::handle_orders) and a
/// [round](Self::handle_round), have it [`report`](Self::report), and [poll](Self::poll_output) it.
/// Rounds have the capture's own stamps. Read the clocks after capturing their frames.
pub struct LiveFeed {
    settings: LiveSettings,
    pub clock: ClockMap,
    pub(crate) feed: FeedBuilder,
    /// Takes the frames whose times cannot be trusted. It is replaced at every output.
    strays: FeedBuilder,
    /// Those of the feeds that have been replaced.
    earlier_counters: ParseCounters,
    delivered_at: SteadyTime,
    newest: CaptureTime,
    began: CaptureTime,
    /// Those of the last agent's that have shown no frame yet. `None` until it has been given them.
    pub inherited_counts: Option<MirrorCounts>,
    inherited_gaps: Vec<Range<CaptureTime>>,
    /// A predecessor has checked the numbers of the frames before this time, however old those are that it has left.
    predecessor_reached: CaptureTime,
    /// Its pipe carried the mirror's traffic until it stopped giving fresh frames. Other frames do not count, since the
    /// next agent of a dark tap waits for that traffic.
    pub is_stuck: bool,
}

impl LiveSettings {
    pub fn new(sharding: Sharding, step: Micros, max_skew: Micros) -> LiveSettings {
        let room = StepRoom::DEFAULT;
        LiveSettings { sharding, step, max_skew, room, sealing_threads: 0, knows_hosts_frames: false }
    }

    fn feed(&self) -> FeedBuilder {
        let mut feed = FeedBuilder::new(self.sharding.clone(), self.step);
        feed.cutter.set_room(self.room);
        feed.cutter.set_sealing_threads(self.sealing_threads);
        self.knows_hosts_frames.then(|| feed.trust_all_frames());
        feed
    }
}

impl LiveFeed {
    /// Nothing is known of the time before `began`.
    pub fn new(settings: LiveSettings, clocks: ClockReading, began: CaptureTime) -> LiveFeed {
        let mut live = LiveFeed {
            clock: ClockMap::new(settings.step, settings.max_skew, clocks),
            feed: settings.feed(),
            strays: settings.feed(),
            settings,
            earlier_counters: ParseCounters::default(),
            delivered_at: clocks.steady,
            newest: CaptureTime::ZERO,
            began: began.min(clocks.cluster()),
            inherited_counts: None,
            inherited_gaps: Vec::new(),
            predecessor_reached: CaptureTime::ZERO,
            is_stuck: false,
        };
        // Frames that were captured before it started may have been stamped before the clock stepped.
        live.lose_open_step(if clocks.has_stepped { CaptureTime::MAX } else { began });
        live.handle_clocks(clocks);
        live
    }

    pub fn handle_clocks(&mut self, clocks: ClockReading) {
        if self.clock.handle_clocks(clocks) || self.clock.is_beyond_correction() {
            self.lose_open_step(CaptureTime::MAX);
        }
        if self.clock.skew().is_some() {
            self.feed.flush();
            self.feed.skip_to(clocks.cluster());
        }
    }

    /// Takes what the cluster has said of the tap's clock and of the sources that it had before.
    pub fn handle_orders(&mut self, buffer: &mut TapBuffer) {
        if self.clock.follow_order(buffer) {
            self.handle_round(Round::losing(Loss::Before(CaptureTime::MAX)));
        }
        self.feed.mirror_order.correction = self.clock.correction;
        self.predecessor_reached = buffer.predecessor_reached();
        if buffer.expected.poll_forget() {
            self.feed.forget_dark_sources(self.clock.reached());
            self.feed.mirror_order.forgotten = self.clock.reached();
        }
        self.feed.inherit_sources(buffer.expected.inherited(), self.began);
    }

    /// Tells the buffer how the tap's sources stand, for its heartbeats.
    pub fn report(&mut self, buffer: &mut TapBuffer) {
        let owing = self.feed.owing_sources(self.clock.reached());
        buffer.expected.handle_seen(self.feed.first_frames(), owing);
        (buffer.is_dark, buffer.is_one_sided) =
            (self.feed.is_dark() || self.is_stuck, self.feed.is_one_sided());
    }

    #[inline]
    pub fn handle_round<'f>(&mut self, round: Round<impl Iterator<Item = LiveFrame<'f>>>) {
        let Round { loss, frames, interface, reached, vouched } = round;
        let (correction, latest) = (self.clock.correction, self.clock.latest());
        // No gap may carry the feed into the future.
        let time_of = |stamp| correction.apply(stamp).min(latest);
        let loss = loss.map(|loss| match loss {
            Loss::During(gap) => Loss::During(time_of(gap.start)..time_of(gap.end)),
            Loss::Before(stamp) => Loss::Before(time_of(stamp)),
        });
        self.feed.handle_round(Round { loss, ..Round::empty() });
        if frames.size_hint().1 != Some(0) {
            self.take_frames(frames.map(|frame| corrected(correction, frame)), interface);
        }
        let reached = reached.and_then(|stamp| self.clock.reach(stamp));
        let vouched = vouched.map(|stamp| self.clock.time_of(stamp));
        self.feed.handle_round(Round { reached, vouched, ..Round::empty() });
    }

    /// As a round of `frames(0..count)`, which other threads have [parsed](Self::parser).
    pub fn handle_parsed<'f, I: Iterator<Item = LiveFrame<'f>>>(
        &mut self,
        parsed: &ParsedAhead,
        count: usize,
        frames: impl Fn(Range<usize>) -> I,
    ) {
        let mut next = 0;
        for stretch in parsed.stretches() {
            if next < stretch.frames.start {
                self.handle_round(Round::of(frames(next..stretch.frames.start)));
            }
            let (trusted, (first, last)) = (self.clock.trusted(), stretch.span.clone().into_inner());
            next = stretch.frames.start;
            if trusted.contains(&first) && trusted.contains(&last) && self.feed.push_stretch(parsed, stretch)
            {
                (self.newest, next) = (self.newest.max(last), stretch.frames.end);
            }
        }
        self.handle_round(Round::of(frames(next..count)));
    }

    /// Lets any thread parse frames for it, until the next orders.
    pub fn parser<'f, I: ExactSizeIterator<Item = LiveFrame<'f>>>(
        &self,
    ) -> impl Fn(&mut ParsedAhead, I) + Sync + use<'f, I> {
        let correction = self.clock.correction;
        move |parsed, frames| {
            let frames = frames.map(|frame| corrected(correction, frame));
            parsed.parse(frames.map(|(frame, notes)| (notes == Default::default()).then_some(frame)))
        }
    }

    #[inline]
    fn take_frames<'f>(&mut self, mut frames: impl Iterator<Item = LiveFrame<'f>>, interface: Option<u32>) {
        let trusted = self.clock.trusted();
        loop {
            let (mut newest, mut other) = (self.newest, None);
            let timely = frames.by_ref().map_while(|(frame, notes)| {
                if !trusted.contains(&frame.time) {
                    other = Some((frame, notes));
                    return None;
                }
                newest = newest.max(frame.time);
                Some((frame, notes))
            });
            self.feed.handle_round(Round { interface, ..Round::of(timely) });
            self.newest = newest;
            let Some((frame, notes)) = other else { return };
            if frame.time >= trusted.end {
                self.lose_open_step(self.clock.clocks.cluster());
                self.strays.take_noted(&frame, notes, interface);
            } else {
                self.handle_moved_frame(self.clock.watermark().saturating_since(frame.time));
                self.feed.take_noted(&frame, notes, interface);
            }
        }
    }

    /// A frame counts at the watermark, which is so far from its stamp. Beyond `max-skew` the open step is a gap.
    #[inline]
    pub fn handle_moved_frame(&mut self, moved: Micros) {
        if moved > self.settings.max_skew {
            self.lose_open_step(self.clock.reached().saturating_add(MICROSECOND));
        }
    }

    /// The gap goes on up to `until`, or to the present if that is earlier.
    pub(crate) fn lose_open_step(&mut self, until: CaptureTime) {
        let from = self.feed.cutter.earliest();
        self.feed.gaps.lose(from..until.min(self.clock.latest()).max(from + MICROSECOND));
    }

    /// The time between the two agents is a gap anyway, or that of an agent on another host.
    fn settle_counts(&mut self) {
        let Some(counts) = self.inherited_counts.as_mut().filter(|counts| !counts.last.is_empty()) else {
            return;
        };
        counts.last.retain(|last| last.time >= self.feed.mirror_order.forgotten);
        for (first, opens_session) in self.feed.mirror_order.take_first_frames() {
            let since = counts.settle(first, opens_session);
            let Some(since) = since.filter(|_| first.time >= self.predecessor_reached) else { continue };
            let earlier = since..counts.until.min(first.time);
            self.inherited_gaps.extend((!earlier.is_empty()).then_some(earlier));
            self.feed
                .gaps
                .lose(since.max(self.began).min(first.time)..first.time.saturating_add(MICROSECOND));
        }
    }

    /// A large batch takes several calls. Strays come even while no batch does, as after all clocks were set back.
    /// What has been coded of the open batch beyond `room_bytes` is given up.
    pub fn poll_output(&mut self, room_bytes: u64) -> Option<LiveOutput> {
        self.settle_counts();
        let batches = Vec::from_iter(std::iter::from_fn(|| self.feed.poll_batch_within(ROUND_ITEMS)));
        let new_bytes: usize =
            batches.iter().flat_map(|batch| &batch.slices).map(|slice| slice.bytes.len()).sum();
        let shed = self.feed.shed(room_bytes.saturating_sub(new_bytes as u64));
        let has_old_strays = self.strays.counters().read() > 0
            && self.clock.clocks.steady > self.delivered_at + 2 * self.settings.step;
        (!batches.is_empty() || !shed.is_empty() || has_old_strays).then(|| self.output(batches, shed))
    }

    /// Seals the open step. Nobody will capture its rest, or tell what was dropped in the last moments.
    pub fn close(&mut self) -> LiveOutput {
        let end = self.newest.max(self.clock.watermark());
        self.feed.flush();
        self.settle_counts();
        let from =
            self.feed.gaps.vouched().max(self.feed.gaps.marked_until()).min(self.feed.cutter.earliest());
        self.feed.gaps.lose(from..end.max(self.feed.cutter.earliest()) + MICROSECOND);
        self.feed.skip_to(end + self.settings.step);
        let batches = std::iter::from_fn(|| self.feed.poll_batch()).collect();
        self.output(batches, Vec::new())
    }

    /// Begins anew from time zero, because the clock that it went by was wrong. All that it held are strays.
    pub fn start_over(&mut self, clocks: ClockReading) -> LiveOutput {
        let (mut output, correction) = (self.close(), self.clock.correction);
        output.strays.append(&mut output.batches);
        output.mirror_counts = None;
        let inherited_counts = self.inherited_counts.take();
        *self =
            LiveFeed { inherited_counts, ..LiveFeed::new(self.settings.clone(), clocks, CaptureTime::MAX) };
        (self.earlier_counters, self.clock.correction) = (output.counters.clone(), correction);
        output
    }

    fn output(&mut self, batches: Vec<Batch>, shed: Vec<Batch>) -> LiveOutput {
        let mut old = std::mem::replace(&mut self.strays, self.settings.feed());
        let strays = old.finish().into_iter().chain(shed).collect();
        self.delivered_at = self.clock.clocks.steady;
        self.earlier_counters.merge(old.counters());
        let mut counters = self.feed.counters().clone();
        counters.merge(&self.earlier_counters);
        let mirror_counts =
            self.inherited_counts.as_ref().zip(batches.last()).map(|(inherited, last)| {
                inherited.followed_by(self.feed.mirror_order.last_frames(), last.to)
            });
        let inherited_gaps = std::mem::take(&mut self.inherited_gaps);
        LiveOutput { batches, strays, counters, inherited_gaps, mirror_counts }
    }
}

#[inline(always)]
fn corrected(correction: crosstap_clocks::Correction, (frame, notes): LiveFrame) -> LiveFrame {
    (Frame { time: correction.apply(frame.time), ..frame }, notes)
}
