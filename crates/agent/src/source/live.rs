//! What drives a live feed, and the capture of an interface.

use std::sync::Arc;

use crosstap_capture::{Interface, InterfaceOptions, PollRound};
use crosstap_feed::{LiveFeed, LiveOutput, LiveSettings, Loss, Round};
use crosstap_host::clock::wall_time;
use crosstap_packet::{Frame, TcpSearch};
use crosstap_protocol::clock::describe_time_ahead;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::Slicing;
use super::capture_way::{WayReport, is_time_for_xdp};
use super::crew::Crew;
use crate::shared::{Delivery, SharedTap, SharedTapState, beyond_all_batches};

/// A rushed round of this many frames gets the crew's help.
const CREW_FRAMES: usize = 16_384;

/// A [`LiveFeed`] with real clocks, which delivers to the tap's buffer.
pub(super) struct LiveTap {
    pub feed: LiveFeed,
    pub shared: Arc<SharedTap>,
    /// `None` if the source does not tell.
    pub capture_drops: Option<u64>,
    counter_delay: Micros,
    pub search: TcpSearch,
    /// Whether the operator has been told that the cluster's time is in the future.
    said_cluster_is_ahead: bool,
}

impl LiveTap {
    pub fn start(shared: &Arc<SharedTap>, settings: LiveSettings, began: CaptureTime) -> LiveTap {
        let mut feed = LiveFeed::new(settings, shared.start_guessing(), began);
        feed.report(&mut shared.state.lock().buffer);
        let (shared, search) = (Arc::clone(shared), TcpSearch::default());
        let tap = LiveTap {
            feed,
            shared,
            capture_drops: None,
            counter_delay: Micros::ZERO,
            search,
            said_cluster_is_ahead: false,
        };
        tap.report_skew(None);
        tap
    }

    /// Has batches wait until an interface's drop counters cover them, and asks the nodes to allow for that.
    pub fn wait_for_counters(&mut self, delay: Micros) {
        (self.counter_delay, self.shared.state.lock().buffer.source_delay) = (delay, delay);
    }

    fn handle_round(&mut self, round: &PollRound, crew: Option<&Crew>) {
        self.check_clocks();
        self.feed.handle_round(Round { loss: round.gap_until.map(Loss::Before), ..Round::empty() });
        self.feed.handle_moved_frame(round.moved);
        *self.capture_drops.get_or_insert(0) += round.dropped;
        for (frame, ..) in round.frames() {
            if self.search.is_done() {
                break;
            }
            self.search_for_tcp(frame);
        }
        match crew {
            Some(crew) => crew.push(&mut self.feed, round.frame_count(), |places| round.some_frames(places)),
            None => self.feed.handle_round(Round::of(round.frames())),
        }
        let vouched = Some(round.watermark.saturating_sub(self.counter_delay));
        self.feed.handle_round(Round { vouched, ..Round::reaching(round.watermark) });
        self.deliver();
    }

    #[cold]
    pub fn search_for_tcp(&mut self, frame: Frame) {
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

    pub fn check_clocks(&mut self) {
        let earlier_skew = self.feed.clock.skew();
        let (clocks, has_guessed_wrong) = self.shared.read_clocks();
        if has_guessed_wrong {
            let output = self.feed.start_over(clocks);
            self.hand_over(output);
            tracing::warn!(
                tap = self.shared.name,
                "this host's clock has stepped or is wrong, so what was captured until now is dropped to the spool"
            );
        }
        self.feed.handle_clocks(clocks);
        self.report_skew(earlier_skew);
        let was_beyond_correction = self.feed.clock.is_beyond_correction();
        self.feed.handle_orders(&mut self.shared.state.lock().buffer);
        match (was_beyond_correction, self.feed.clock.is_beyond_correction()) {
            (false, true) => tracing::error!(
                tap = self.shared.name,
                "the other taps show that its frames' clock is off by max-skew or more, which is a gap until that is fixed"
            ),
            (true, false) => {
                tracing::info!(tap = self.shared.name, "its frames' clock is within max-skew again")
            }
            _ => {}
        }
    }

    fn report_skew(&self, earlier_skew: Option<SignedMicros>) {
        let tap = &self.shared.name;
        match (earlier_skew, self.feed.clock.skew()) {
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

    fn report_darkness(&mut self) {
        let (tap, mut state) = (&self.shared.name, self.shared.state.lock());
        let (was_dark, was_one_sided) = (state.buffer.is_dark, state.buffer.is_one_sided);
        self.feed.report(&mut state.buffer);
        let (is_dark, is_one_sided) = (state.buffer.is_dark, state.buffer.is_one_sided);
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
            (false, true) if !self.feed.is_stuck => {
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

    /// Call it after each round that reaches a time.
    pub fn deliver(&mut self) {
        self.report_darkness();
        let mut state = self.shared.state.lock();
        let room_bytes = state.buffer.room_bytes();
        if let Some(counts) = state.bequest.inherited_counts.take() {
            self.feed.inherited_counts = Some(counts);
        }
        drop(state);
        if let Some(output) = self.feed.poll_output(room_bytes) {
            self.hand_over(output);
            self.report_position();
        }
    }

    pub fn close(mut self) {
        let output = self.feed.close();
        self.hand_over(output);
    }

    fn hand_over(&self, output: LiveOutput) {
        let LiveOutput { batches, strays, counters, inherited_gaps, mirror_counts } = output;
        let own_gaps = Vec::from_iter(batches.iter().filter_map(|batch| batch.earlier_gap.clone()));
        let capture_drops = self.capture_drops;
        self.shared.deliver(Delivery { batches, strays, counters, capture_drops, end: None });
        let SharedTapState { buffer, bequest, .. } = &mut *self.shared.state.lock();
        for gap in &inherited_gaps {
            buffer.declare_inherited_gap(gap.clone(), beyond_all_batches(self.shared.hello));
        }
        // What a successor finds while it holds, its predecessor finds too.
        if !buffer.is_holding() {
            bequest.late_gaps.extend(inherited_gaps.into_iter().chain(own_gaps));
            bequest.own_counts = mirror_counts.or(bequest.own_counts.take());
        }
    }
}

pub fn capture(
    name: &str,
    options: InterfaceOptions,
    mut interface: Interface,
    shared: &Arc<SharedTap>,
    slicing: &Slicing,
) -> anyhow::Result<()> {
    let crew = Crew::for_this_host()?;
    let settings = LiveSettings { knows_hosts_frames: true, ..slicing.live() };
    let mut tap = LiveTap::start(shared, settings, interface.started());
    tap.wait_for_counters(interface.counter_delay());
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
        match crew.as_ref().filter(|_| round.is_rushed && round.frame_count() >= CREW_FRAMES && !is_set_back)
        {
            Some(crew) => {
                let poll = || interface.poll_with(|jobs| crew.for_each(jobs, |job| job.run()));
                next_round = Some(crew.beside(|| tap.handle_round(&round, Some(crew)), poll));
            }
            None => tap.handle_round(&round, None),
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
            tap.feed.handle_round(Round::losing(Loss::Before(interface.started())));
        } else if interface.needs_rings() || !awaits_seam && is_time_for_xdp(options.path, &interface, &round)
        {
            if let Some(Ok(last)) = next_round.take() {
                tap.handle_round(&last, None);
            }
            drop(round);
            interface = interface.reopen()?;
            tap.feed.handle_round(Round::losing(Loss::Before(interface.started())));
        }
    };
    let end = rounds();
    tap.close();
    end
}
