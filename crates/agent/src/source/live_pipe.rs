//! Follows a pipe from a running capture tool.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crosstap_capture::{FrameOrigin, HostAddresses, Notice, Repair};
use crosstap_feed::{PipeFrame, PipeRounds};
use crosstap_host::clock::wall_time;
use crosstap_packet::{Frame, FrameNotes};
use crosstap_timing::CaptureTime;
use parking_lot::Mutex;

use super::Slicing;
use super::live::LiveTap;
use super::recording::Capture;
use crate::last_report::{LastReport, ReportWatch};
use crate::shared::SharedTap;

const ROUND: Duration = Duration::from_millis(20);

/// When the pipe ends, the link's traffic goes on unseen. So the tap counts as missing, not as finished.
pub fn read(mut pipe: Capture, shared: &Arc<SharedTap>, slicing: &Slicing) -> anyhow::Result<()> {
    let host = HostAddresses::read()?;
    let tap =
        LiveTap::start(shared, slicing.live(), pipe.first().unwrap_or_else(|| wall_time().as_capture()));
    tracing::warn!(
        tap = shared.name,
        "a pipe may not tell in time what its capture drops, so records may lack packets without being partial; \
         use --interface if you can"
    );
    let (now, may_have_statistics) = (wall_time().as_capture(), pipe.may_have_statistics());
    let rounds = PipeRounds::new(&shared.name, &slicing.live(), slicing.max_lag, may_have_statistics, now);
    // It is empty once the feed is closed.
    let slot = Arc::new(Mutex::new(Some(LivePipe { tap, rounds, host })));
    let (reader_slot, notices_slot) = (Arc::clone(&slot), Arc::clone(&slot));
    let watch = Arc::new(ReportWatch::default());
    let (reader_watch, notices_watch) = (Arc::clone(&watch), Arc::clone(&watch));
    pipe.listen(Box::new(move |notice| {
        let mut slot = notices_slot.lock();
        notices_watch.handle_notice(&notice, slot.is_none());
        if let Some(live) = &mut *slot {
            live.handle_notice(notice, wall_time().as_capture());
        }
    }));
    let reader = std::thread::spawn(move || {
        pipe.read(
            |frame, repair, origin| {
                reader_slot.lock().as_mut().map(|live| live.handle_frame(frame, repair, origin)).is_some()
                    || reader_watch.is_due()
            },
            |burst| {
                if let Some(live) = &mut *reader_slot.lock() {
                    live.handle_burst(burst);
                }
            },
        )
    });
    while !reader.is_finished() && shared.sleep(ROUND).is_ok() {
        let Some(live) = &mut *slot.lock() else { break };
        live.tap.check_clocks();
        live.handle_round(wall_time().as_capture());
    }
    let ended = reader.is_finished();
    let live = slot.lock().take();
    let obstacle = live.as_ref().and_then(|live| live.tap.search.obstacle());
    let unreported = live.map(LivePipe::close).filter(|_| watch.is_due());
    if ended {
        tracing::warn!(
            tap = shared.name,
            "the live input has ended; reports name this tap as missing until it is back"
        );
        reader.join().expect("the pipe's reader panicked")?;
        if let Some(obstacle) = obstacle {
            anyhow::bail!("no TCP could be read from the pipe: {obstacle}");
        }
    } else if let Some(span) = unreported {
        shared.state.lock().last_report = Some(LastReport { reader, watch, span });
    }
    Ok(())
}

/// A pipe does not tell which of the host's frames its tool has stamped.
#[inline]
fn notes(host: &HostAddresses, frame: &Frame) -> FrameNotes {
    let is_hosts = host.are_in(frame);
    FrameNotes {
        is_hosts,
        is_sent: is_hosts && host.has_sent(frame),
        has_own_stamp: host.may_be_unstamped(frame),
        ..FrameNotes::default()
    }
}

struct LivePipe {
    tap: LiveTap,
    rounds: PipeRounds,
    /// The tool usually runs on this host.
    host: HostAddresses,
}

impl LivePipe {
    #[inline]
    fn handle_frame(&mut self, frame: &Frame, repair: Repair, FrameOrigin { interface, stamp }: FrameOrigin) {
        // Undoes the reader's repair of clock steps, because the feed has to see them. It takes a change of interface
        // for one too.
        let own_stamp = stamp.filter(|_| self.rounds.interfaces() > 1);
        let Repair { restamped, after_gap, shift } =
            if own_stamp.is_some() { Repair::default() } else { repair };
        let frame = Frame { time: own_stamp.unwrap_or(frame.time.saturating_sub(shift)), ..*frame };
        if frame.time > self.tap.feed.clock.latest() {
            self.tap.check_clocks();
        }
        if !self.tap.search.is_done() {
            self.tap.search_for_tcp(frame);
        }
        let notes = FrameNotes { restamped, ..notes(&self.host, &frame) };
        self.rounds.handle_frame(&mut self.tap.feed, PipeFrame { frame, notes, interface, stamp, after_gap });
    }

    /// Takes frames that are in order and need no repair. It may leave any number untaken.
    fn handle_burst<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        // A burst does not say which interface a frame is from.
        if self.rounds.interfaces() != 1 || !self.tap.search.is_done() {
            return;
        }
        let frames = frames.map(|frame| (frame, notes(&self.host, &frame)));
        if let Some(ahead) = self.rounds.handle_burst(&mut self.tap.feed, frames) {
            self.handle_frame(
                &ahead,
                Repair::default(),
                FrameOrigin { interface: 0, stamp: Some(ahead.time) },
            );
        }
    }

    fn handle_notice(&mut self, notice: Notice, now: CaptureTime) {
        let (rounds, feed) = (&mut self.rounds, &mut self.tap.feed);
        match notice {
            Notice::Interface(label) => rounds.handle_interface(label),
            Notice::HostAddress(address) => self.host.add(address),
            Notice::ReportsAtEnd => {}
            Notice::NewCapture => rounds.handle_new_capture(feed, now),
            Notice::DropsBeforeFrame(frames) => rounds.handle_drops(feed, frames, now),
            Notice::Statistics { interface, frames } => {
                rounds.handle_statistics(feed, interface, frames, now)
            }
        }
        self.tap.capture_drops = rounds.drops;
    }

    fn handle_round(&mut self, now: CaptureTime) {
        let max_lag = self.tap.shared.state.lock().max_lag;
        self.rounds.handle_time(&mut self.tap.feed, now, max_lag);
        self.tap.deliver();
    }

    /// Returns the time for which the tool has not said what it dropped.
    fn close(mut self) -> Range<CaptureTime> {
        let unreported = self.rounds.unreported_from(&self.tap.feed)..self.tap.feed.clock.latest();
        self.rounds.close(&mut self.tap.feed);
        self.tap.close();
        unreported
    }
}
