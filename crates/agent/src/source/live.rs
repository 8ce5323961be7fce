//! Sources that follow the wall clock: interfaces, and pipes from capture tools.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use crosstap_capture::{DropReport, Interface, InterfaceOptions, Repair, Round};
use crosstap_clock::wall_us;
use crosstap_packet::{Frame, TcpSearch};
use crosstap_protocol::clock::{ClockGuard, Guarded, describe_time_ahead};
use crosstap_slice::Grid;
use parking_lot::Mutex;

use super::Slicing;
use super::holdback::Holdback;
use super::pipe_clock::PipeClock;
use super::pipe_pace::{PIPE_DELAY_US, PipePace, Progress};
use super::recording::Capture;
use crate::shared::{Delivery, Shared};

/// A new agent of a tap that was busy logs that it is dark after this long without a frame.
const FIRST_FRAME_WAIT: Duration = Duration::from_secs(3);
const PIPE_ROUND: Duration = Duration::from_millis(20);

/// A [`ClockGuard`] with real clocks, which delivers to the tap's buffer.
struct LiveFeed {
    guard: ClockGuard,
    shared: Arc<Shared>,
    holdback: Holdback,
    /// `None` if the source does not tell.
    capture_drops: Option<u64>,
    search: TcpSearch,
    /// Whether the operator has been told that the cluster's time is in the future.
    said_cluster_is_ahead: bool,
    /// Whether its pipe had regular frames, and has been waited for in vain.
    is_overdue: bool,
    /// Whether those frames showed the mirror to work. Only then may the nodes take the tap for dark, since the
    /// next agent will wait for such a frame.
    had_traffic: bool,
    pipe_clock: PipeClock,
    began: Instant,
}

impl LiveFeed {
    fn start(shared: &Arc<Shared>, slicing: &Slicing, began_us: u64) -> LiveFeed {
        shared.state.lock().buffer.first_frame_us = u64::MAX;
        let clocks = shared.start_guessing();
        let mut guard =
            ClockGuard::new(slicing.sharding.clone(), slicing.step_us, slicing.max_skew_us, clocks, began_us);
        guard.set_room(slicing.room);
        let feed = LiveFeed {
            guard,
            shared: Arc::clone(shared),
            holdback: Holdback::new(0),
            capture_drops: None,
            search: TcpSearch::default(),
            said_cluster_is_ahead: false,
            is_overdue: false,
            had_traffic: false,
            pipe_clock: PipeClock::default(),
            began: Instant::now(),
        };
        feed.report_skew(None);
        feed
    }

    /// Holds batches back until an interface's drop counters cover them, and asks the nodes to allow for that.
    fn wait_for_counters(&mut self, delay_us: u64) {
        self.holdback = Holdback::new(delay_us);
        self.shared.state.lock().buffer.source_delay_us = delay_us;
    }

    #[inline]
    fn push(&mut self, frame: &Frame, restamped: bool) {
        if !self.search.is_done() {
            self.search_for_tcp(*frame);
        }
        self.guard.push(frame, restamped);
    }

    fn push_round(&mut self, round: &Round) {
        for (frame, ..) in round.frames() {
            if self.search.is_done() {
                break;
            }
            self.search_for_tcp(frame);
        }
        self.guard.push_all(round.frames());
    }

    #[cold]
    fn search_for_tcp(&mut self, frame: Frame) {
        self.search.add(frame);
        if self.search.frames() != TcpSearch::FIRST_FRAMES {
            return;
        }
        if let Some(obstacle) = self.search.obstacle() {
            tracing::error!(tap = self.shared.name, "no TCP could be read so far: {obstacle}");
        } else if let Some(warning) = self.search.warning() {
            tracing::warn!(tap = self.shared.name, "{warning}");
        }
    }

    fn handle_loss(&mut self, until_us: u64) {
        self.holdback.handle_loss();
        self.guard.handle_late_loss();
        self.guard.declare_gap(until_us);
    }

    fn handle_pipe_drops(&mut self, DropReport { frames, is_placed }: DropReport) {
        let before = self.capture_drops.unwrap_or(0);
        let total = *self.capture_drops.insert(before.saturating_add(frames));
        if frames > 0 && !is_placed {
            self.handle_loss(wall_us());
            tracing::warn!(
                tap = self.shared.name,
                "its capture says that it has dropped {frames} frames; the last 2 s are a gap, and records \
                 that closed before then may lack packets"
            );
        } else if total.checked_ilog2() > before.checked_ilog2() {
            tracing::warn!(
                tap = self.shared.name,
                "its capture has dropped {total} frames so far, which are gaps"
            );
        }
    }

    fn check_clocks(&mut self) {
        let earlier_skew_us = self.guard.skew_us();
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
        self.report_skew(earlier_skew_us);
    }

    fn report_skew(&self, earlier_skew_us: Option<i64>) {
        let tap = &self.shared.name;
        match (earlier_skew_us, self.guard.skew_us()) {
            (None, Some(skew_us)) => tracing::error!(
                tap,
                "this host's clock is {:+.3} s off the cluster's, beyond max-skew; dropping packets until that is fixed. \
                 If nodes and taps share a clock that has just been set right, stop them all and start them again",
                skew_us as f64 / 1e6
            ),
            (Some(_), None) => tracing::info!(tap, "this host's clock agrees with the cluster's again"),
            _ => {}
        }
    }

    fn report_position(&mut self) {
        let ahead_us = {
            let clock = &mut self.shared.state.lock().clock;
            clock.read(crosstap_clock::now()).and_then(|clocks| clock.position_ahead_us(&clocks))
        };
        if !std::mem::replace(&mut self.said_cluster_is_ahead, ahead_us.is_some())
            && let Some(ahead_us) = ahead_us
        {
            tracing::error!(tap = self.shared.name, "{}", describe_time_ahead(ahead_us));
        }
    }

    fn report_darkness(&mut self) {
        let (is_busy, tap) = (self.guard.is_busy(), &self.shared.name);
        let mut state = self.shared.state.lock();
        self.guard.set_was_busy(state.buffer.was_busy);
        state.buffer.first_frame_us = self.guard.first_frame_us().unwrap_or(u64::MAX);
        let awaits_frame = state.buffer.awaits_first_frame();
        state.is_busy = Some(is_busy || awaits_frame);
        let is_dark = self.guard.is_dark()
            || (self.is_overdue && self.had_traffic)
            || (awaits_frame && self.began.elapsed() > FIRST_FRAME_WAIT);
        let was_dark = std::mem::replace(&mut state.buffer.is_dark, is_dark);
        drop(state);
        match (was_dark, is_dark) {
            (false, true) if !self.is_overdue => {
                tracing::warn!(tap, "it was busy, and now shows no frame; is its mirror down?");
            }
            (true, false) => tracing::info!(tap, "it shows frames again"),
            _ => {}
        }
    }

    fn check_pipe_clock(&mut self, now_us: u64, max_skew_us: u64) {
        let (was_behind, tap) = (self.pipe_clock.is_behind(), &self.shared.name);
        self.pipe_clock.handle_round(now_us, max_skew_us);
        match (was_behind, self.pipe_clock.is_behind()) {
            (false, true) => tracing::error!(
                tap,
                "all of its pipe's frames are older than max-skew allows, which is a gap; \
                 is the clock that stamps them behind, or does the tool not flush each frame (tcpdump -U)?"
            ),
            (true, false) => tracing::info!(tap, "its pipe's frames are fresh again"),
            _ => {}
        }
    }

    #[inline]
    fn push_from_pipe(&mut self, pace: &mut PipePace, frame: &Frame, repair: Repair) {
        // Undoes the reader's repair of clock steps, because the guard has to see them.
        let frame = Frame { time_us: frame.time_us.saturating_sub(repair.shift_us), ..*frame };
        if self.guard.is_ahead(frame.time_us) {
            self.check_clocks();
        }
        if repair.after_gap {
            self.guard.declare_gap(frame.time_us.saturating_add(1));
        }
        self.push(&frame, repair.restamped);
        if !self.guard.is_ahead(frame.time_us) {
            pace.handle_frame(frame.time_us);
            self.pipe_clock.handle_frame(frame.time_us);
        }
    }

    fn follow_pipe(&mut self, pace: &mut PipePace, slicing: &Slicing, now_us: u64) {
        pace.max_lag_us = self.shared.state.lock().max_lag_us.unwrap_or(slicing.max_lag_us);
        self.check_pipe_clock(now_us, slicing.max_skew_us);
        if pace.was_held_up(now_us, slicing.max_skew_us) || self.pipe_clock.is_behind() {
            self.handle_loss(now_us);
        }
        let is_busy = self.guard.is_busy();
        self.shared.state.lock().buffer.source_delay_us = pace.source_delay_us(now_us, is_busy);
        let progress = pace.handle_round(now_us, is_busy);
        let time_us = match progress {
            Progress::Unknown => return,
            Progress::Reached(time_us) => time_us,
            Progress::Overdue(time_us) => {
                self.guard.declare_gap(now_us);
                time_us
            }
        };
        let is_overdue = pace.is_regular() && matches!(progress, Progress::Overdue(_));
        if !std::mem::replace(&mut self.is_overdue, is_overdue) && is_overdue {
            let tap = &self.shared.name;
            tracing::warn!(tap, "its pipe had regular frames, and now gives none; is its capture stuck?");
        }
        self.had_traffic = pace.ended_near(self.guard.last_frame_us());
        self.holdback.handle_time(now_us);
        // A frame must not take the watermark ahead of where a silence would have it, since it would then stand.
        self.holdback.trail(if is_busy { 0 } else { PIPE_DELAY_US }, Grid::new(slicing.step_us));
        self.advance(time_us);
    }

    /// The capture has shown every frame that it stamped before `time_us`.
    fn advance(&mut self, time_us: u64) {
        self.guard.advance(time_us);
        self.report_darkness();
        let reached_us = self.guard.reached_us();
        let held =
            |guard: &mut ClockGuard| self.holdback.is_due(reached_us).then(|| guard.deliver_counters());
        if let Some(mut guarded) = self.guard.poll_delivery().or_else(|| held(&mut self.guard)) {
            guarded.batches = self.holdback.pass(guarded.batches, reached_us);
            self.hand_over(guarded);
            self.report_position();
        }
        let room_bytes = self.shared.state.lock().buffer.room_bytes();
        self.guard.shed(room_bytes).into_iter().for_each(|shed| self.hand_over(shed));
    }

    fn close(mut self) {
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

pub fn capture(
    name: &str,
    options: InterfaceOptions,
    mut interface: Interface,
    shared: &Arc<Shared>,
    slicing: &Slicing,
) -> anyhow::Result<()> {
    let mut feed = LiveFeed::start(shared, slicing, interface.started_us());
    feed.wait_for_counters(interface.counter_delay_us());
    feed.guard.trust_all_frames();
    let (mut was_up, mut had_lro, mut closing_us) = (true, false, None);
    let mut rounds = || loop {
        let round = interface.poll()?;
        feed.check_clocks();
        if let Some(until_us) = round.gap_until_us {
            feed.handle_loss(until_us);
        }
        *feed.capture_drops.get_or_insert(0) += round.dropped;
        feed.push_round(&round);
        feed.advance(round.watermark_us);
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
        if shared.state.lock().closing && *closing_us.get_or_insert_with(wall_us) <= round.watermark_us {
            return Ok(());
        }
        // The clock has been set back, and the interface's own watermark cannot follow it.
        if round.watermark_us > wall_us() + slicing.max_skew_us {
            interface = Interface::open(name, options)?;
            feed.handle_loss(interface.started_us());
        }
    };
    let end = rounds();
    feed.close();
    end
}

/// When the pipe ends, the link's traffic goes on unseen. So the tap counts as missing, not as finished.
pub fn read_pipe(mut pipe: Capture, shared: &Arc<Shared>, slicing: &Slicing) -> anyhow::Result<()> {
    let mut feed = LiveFeed::start(shared, slicing, pipe.first_us().unwrap_or_else(wall_us));
    tracing::warn!(
        tap = shared.name,
        "a pipe may not tell in time what its capture drops, so records may lack packets without being partial; \
         use --interface if you can"
    );
    if pipe.may_have_statistics() {
        feed.holdback = Holdback::new(PIPE_DELAY_US);
    }
    // It has the feed until that is closed.
    let slot =
        Arc::new(Mutex::new((Some(feed), PipePace::new(slicing.step_us, slicing.max_lag_us, wall_us()))));
    let (reader_slot, drops_slot) = (Arc::clone(&slot), Arc::clone(&slot));
    pipe.on_drops(Box::new(move |report| {
        drops_slot.lock().0.iter_mut().for_each(|feed| feed.handle_pipe_drops(report));
    }));
    let reader = std::thread::spawn(move || {
        pipe.read(|frame, repair| {
            let (Some(feed), pace) = &mut *reader_slot.lock() else { return false };
            feed.push_from_pipe(pace, frame, repair);
            true
        })
    });
    while !reader.is_finished() && shared.sleep(PIPE_ROUND).is_ok() {
        let (Some(feed), pace) = &mut *slot.lock() else { break };
        feed.check_clocks();
        feed.follow_pipe(pace, slicing, wall_us());
    }
    let ended = reader.is_finished();
    let feed = slot.lock().0.take();
    let obstacle = feed.as_ref().and_then(|feed| feed.search.obstacle());
    feed.into_iter().for_each(LiveFeed::close);
    if ended {
        tracing::warn!(
            tap = shared.name,
            "the live input has ended; reports name this tap as missing until it is back"
        );
        reader.join().expect("the pipe's reader panicked")?;
        if let Some(obstacle) = obstacle {
            anyhow::bail!("no TCP could be read from the pipe: {obstacle}");
        }
    }
    Ok(())
}
