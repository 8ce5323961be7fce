//! The feed of a source that follows the wall clock, and the capture of an interface.

use std::collections::BTreeSet;
use std::sync::Arc;

use crosstap_capture::{Interface, InterfaceOptions, PollRound};
use crosstap_clocks::Correction;
use crosstap_feed::{ClockGuard, Guarded};
use crosstap_host::clock::wall_time;
use crosstap_packet::{Frame, FrameNotes, LiveFrame, TcpSearch};
use crosstap_protocol::clock::describe_time_ahead;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::Slicing;
use super::capture_way::{WayReport, is_time_for_xdp};
use super::crew::Crew;
use super::holdback::Holdback;
use crate::shared::{Delivery, SharedTap};

/// A round of this many frames gets the crew's help. That is 3 M frames a second, or a backlog.
const CREW_FRAMES: usize = 16_384;

/// A [`ClockGuard`] with real clocks, which delivers to the tap's buffer. Its methods take the capture's own stamps,
/// and the guard and the holdback corrected ones.
pub(super) struct LiveFeed {
    pub guard: ClockGuard,
    pub correction: Correction,
    pub shared: Arc<SharedTap>,
    pub holdback: Holdback,
    /// `None` if the source does not tell.
    pub capture_drops: Option<u64>,
    pub search: TcpSearch,
    /// Whether the operator has been told that the cluster's time is in the future.
    said_cluster_is_ahead: bool,
    /// Whether its pipe carried the mirror's traffic until it stopped giving fresh frames. Other frames do not count,
    /// since the next agent of a dark tap waits for that traffic.
    pub is_stuck: bool,
}

impl LiveFeed {
    pub fn start(shared: &Arc<SharedTap>, slicing: &Slicing, began: CaptureTime) -> LiveFeed {
        shared.state.lock().buffer.expected.handle_seen([], BTreeSet::new());
        let clocks = shared.start_guessing();
        let mut guard =
            ClockGuard::new(slicing.sharding.clone(), slicing.step, slicing.max_skew, clocks, began);
        guard.set_room(slicing.room);
        guard.set_sealing_threads(Crew::spare_cores());
        let feed = LiveFeed {
            guard,
            correction: Correction::default(),
            shared: Arc::clone(shared),
            holdback: Holdback::new(Micros::ZERO),
            capture_drops: None,
            search: TcpSearch::default(),
            said_cluster_is_ahead: false,
            is_stuck: false,
        };
        feed.report_skew(None);
        feed
    }

    /// Holds batches back until an interface's drop counters cover them, and asks the nodes to allow for that.
    pub fn wait_for_counters(&mut self, delay: Micros) {
        self.holdback = Holdback::new(delay);
        self.shared.state.lock().buffer.source_delay = delay;
    }

    #[inline]
    pub fn push(&mut self, frame: &Frame, notes: FrameNotes, interface: Option<u32>) {
        if !self.search.is_done() {
            self.search_for_tcp(*frame);
        }
        self.guard.push_from(&corrected(self.correction)((*frame, notes)).0, notes, interface);
    }

    #[inline]
    pub fn push_all<'f>(&mut self, frames: impl Iterator<Item = LiveFrame<'f>>) {
        self.guard.push_all(frames.map(corrected(self.correction)));
    }

    fn handle_round(&mut self, round: &PollRound, crew: Option<&Crew>) {
        self.check_clocks();
        if let Some(until) = round.gap_until {
            self.handle_loss(until);
        }
        self.guard.handle_moved_frame(round.moved);
        *self.capture_drops.get_or_insert(0) += round.dropped;
        for (frame, ..) in round.frames() {
            if self.search.is_done() {
                break;
            }
            self.search_for_tcp(frame);
        }
        let correct = corrected(self.correction);
        match crew {
            Some(crew) => crew
                .push(&mut self.guard, round.frame_count(), |places| round.some_frames(places).map(correct)),
            None => self.push_all(round.frames()),
        }
        self.advance(round.watermark);
    }

    #[cold]
    fn search_for_tcp(&mut self, frame: Frame) {
        self.search.add(frame);
        if self.search.frames() != TcpSearch::FIRST_FRAMES {
            return;
        }
        if let Some(obstacle) = self.search.obstacle() {
            tracing::error!(
                tap = self.shared.name,
                "no TCP could be read so far: {}",
                obstacle.with_advice()
            );
        } else if let Some(warning) = self.search.warning() {
            tracing::warn!(tap = self.shared.name, "{warning}");
        }
    }

    pub fn handle_loss(&mut self, until: CaptureTime) {
        self.holdback.handle_loss();
        self.guard.handle_late_loss();
        self.guard.declare_gap(self.correction.apply(until));
    }

    pub fn check_clocks(&mut self) {
        let earlier_skew = self.guard.skew();
        let (clocks, has_guessed_wrong) = self.shared.read_clocks();
        if has_guessed_wrong {
            let mut guarded = self.guard.start_over(clocks);
            guarded.strays.extend(self.holdback.close(Vec::new()));
            self.hand_over(guarded);
            tracing::warn!(
                tap = self.shared.name,
                "this host's clock has stepped or is wrong, so what was captured until now is dropped to the spool"
            );
        }
        self.guard.handle_clocks(clocks);
        self.report_skew(earlier_skew);
        self.follow_clock_order();
    }

    fn follow_clock_order(&mut self) {
        let (reached, latest) = (self.guard.reached(), self.guard.latest());
        let pending = reached.saturating_add_signed(self.correction.target)..latest;
        let Some(new) = self.shared.state.lock().buffer.poll_correction(pending) else { return };
        let old = std::mem::replace(&mut self.correction, new);
        self.guard.allow_for(new);
        if old.at(latest) != new.at(latest) {
            self.handle_loss(CaptureTime::MAX);
        }
    }

    fn report_skew(&self, earlier_skew: Option<SignedMicros>) {
        let tap = &self.shared.name;
        match (earlier_skew, self.guard.skew()) {
            (None, Some(skew)) => tracing::error!(
                tap,
                "this host's clock is {:+.3} s off the cluster's, beyond max-skew; dropping packets until that is fixed. \
                 If nodes and taps share a clock that has just been set right, stop them all and start them again",
                skew.as_secs_f64()
            ),
            (Some(_), None) => tracing::info!(tap, "this host's clock agrees with the cluster's again"),
            _ => {}
        }
    }

    fn report_position(&mut self) {
        let ahead = {
            let clock = &mut self.shared.state.lock().clock;
            clock.read(crosstap_host::clock::now()).and_then(|clocks| clock.position_ahead(&clocks))
        };
        if !std::mem::replace(&mut self.said_cluster_is_ahead, ahead.is_some())
            && let Some(ahead) = ahead
        {
            tracing::error!(tap = self.shared.name, "{}", describe_time_ahead(ahead));
        }
    }

    fn inherit_sources(&mut self) {
        let expected = &mut self.shared.state.lock().buffer.expected;
        if expected.poll_forget() {
            self.guard.forget_dark_sources();
        }
        self.guard.inherit_sources(expected.inherited());
    }

    fn report_darkness(&mut self) {
        let (tap, mut state) = (&self.shared.name, self.shared.state.lock());
        let expected = &mut state.buffer.expected;
        let busy = self.guard.owing_sources();
        expected.handle_seen(self.guard.first_frames(), busy);
        let is_dark = self.guard.is_dark() || self.is_stuck;
        let was_dark = std::mem::replace(&mut state.buffer.is_dark, is_dark);
        let is_one_sided = self.guard.is_one_sided();
        let was_one_sided = std::mem::replace(&mut state.buffer.is_one_sided, is_one_sided);
        drop(state);
        match (was_one_sided, is_one_sided) {
            (false, true) => tracing::warn!(
                tap,
                "its connections now show only one direction, which is a gap unless other taps show the other"
            ),
            (true, false) => tracing::info!(tap, "it no longer lacks a direction"),
            _ => {}
        }
        match (was_dark, is_dark) {
            (false, true) if !self.is_stuck => {
                tracing::warn!(
                    tap,
                    "a source that was busy shows no mirrored frame; is its mirror down? If it is gone for good, \
                     run `crosstap admin forget-mirrors {tap}`"
                );
            }
            (true, false) => tracing::info!(tap, "it is no longer dark"),
            _ => {}
        }
    }

    /// The capture has shown every frame that it stamped before `time`.
    pub fn advance(&mut self, time: CaptureTime) {
        self.inherit_sources();
        self.guard.advance(self.correction.apply(time));
        self.report_darkness();
        let reached = self.guard.reached();
        let held = |guard: &mut ClockGuard| self.holdback.is_due(reached).then(|| guard.deliver_counters());
        if let Some(mut guarded) = self.guard.poll_delivery().or_else(|| held(&mut self.guard)) {
            guarded.batches = self.holdback.pass(guarded.batches, reached);
            self.hand_over(guarded);
            self.report_position();
        }
        let room_bytes = self.shared.state.lock().buffer.room_bytes();
        self.guard.shed(room_bytes).into_iter().for_each(|shed| self.hand_over(shed));
    }

    pub fn close(mut self) {
        let mut guarded = self.guard.close();
        guarded.batches = self.holdback.close(guarded.batches);
        self.hand_over(guarded);
    }

    fn hand_over(&self, Guarded { batches, strays, counters }: Guarded) {
        self.shared.deliver(Delivery {
            batches,
            strays,
            counters,
            capture_drops: self.capture_drops,
            end: None,
        });
    }
}

#[inline]
fn corrected<'f>(correction: Correction) -> impl Fn(LiveFrame<'f>) -> LiveFrame<'f> + Copy {
    move |(frame, notes)| (Frame { time: correction.apply(frame.time), ..frame }, notes)
}

pub fn capture(
    name: &str,
    options: InterfaceOptions,
    mut interface: Interface,
    shared: &Arc<SharedTap>,
    slicing: &Slicing,
) -> anyhow::Result<()> {
    let crew = Crew::for_this_host()?;
    let mut feed = LiveFeed::start(shared, slicing, interface.started());
    feed.wait_for_counters(interface.counter_delay());
    feed.guard.trust_all_frames();
    let (mut was_up, mut had_lro, mut closing) = (true, false, None);
    let mut next_round = None;
    let mut awaits_seam = true;
    let mut way = WayReport::default();
    let rounds = || loop {
        way.update(name, options.path, &interface, shared);
        awaits_seam = awaits_seam && shared.state.lock().buffer.awaits_seam();
        if let Err(error) = interface.set_bounds_stamps(awaits_seam) {
            tracing::warn!(tap = shared.name, "{name}: {error}; an upgrade may be a gap");
            awaits_seam = false;
        }
        let round = next_round.take().unwrap_or_else(|| interface.poll())?;
        // The interface's own watermark cannot follow a clock that has been set back.
        let is_set_back = round.watermark > wall_time().as_capture() + slicing.max_skew;
        match crew.as_ref().filter(|_| round.frame_count() >= CREW_FRAMES && !is_set_back) {
            Some(crew) => {
                let poll = || interface.poll_with(|jobs| crew.for_each(jobs, |job| job.run()));
                next_round = Some(crew.beside(|| feed.handle_round(&round, Some(crew)), poll));
            }
            None => feed.handle_round(&round, None),
        }
        if std::mem::replace(&mut was_up, round.is_up) != round.is_up {
            tracing::warn!(tap = shared.name, "{name} is {}", if round.is_up { "up again" } else { "down" });
        }
        if !std::mem::replace(&mut had_lro, round.has_lro) && round.has_lro {
            tracing::error!(
                tap = shared.name,
                "{name} merges segments without keeping their sizes, which makes records partial; \
                 run `ethtool -K {name} lro off`"
            );
        }
        // What the rings held when the tap was told to stop is still read.
        if shared.state.lock().closing
            && *closing.get_or_insert_with(|| wall_time().as_capture()) <= round.watermark
        {
            return Ok(());
        }
        if is_set_back {
            interface = Interface::open(name, options)?;
            feed.handle_loss(interface.started());
        } else if !awaits_seam && is_time_for_xdp(options.path, &interface, &round) {
            if let Some(Ok(last)) = next_round.take() {
                feed.handle_round(&last, None);
            }
            drop((round, interface));
            interface = Interface::open(name, options)?;
            feed.handle_loss(interface.started());
        }
    };
    let end = rounds();
    feed.close();
    end
}
