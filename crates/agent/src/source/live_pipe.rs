//! Follows a pipe from a running capture tool.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use crosstap_capture::{FrameOrigin, HostAddresses, Notice, Repair};
use crosstap_host::clock::wall_time;
use crosstap_packet::{Frame, FrameNotes};
use crosstap_timing::{CaptureTime, MICROSECOND};
use parking_lot::Mutex;

use super::Slicing;
use super::holdback::Holdback;
use super::live::LiveFeed;
use super::pipe_merge::PipeMerge;
use super::pipe_pace::{PIPE_DELAY, PipeDoubt, PipePace, PipeProgress};
use super::recording::Capture;
use crate::shared::SharedTap;

const ROUND: Duration = Duration::from_millis(20);

/// When the pipe ends, the link's traffic goes on unseen. So the tap counts as missing, not as finished.
pub fn read(mut pipe: Capture, shared: &Arc<SharedTap>, slicing: &Slicing) -> anyhow::Result<()> {
    let host = HostAddresses::read()?;
    let mut feed = LiveFeed::start(shared, slicing, pipe.first().unwrap_or_else(|| wall_time().as_capture()));
    tracing::warn!(
        tap = shared.name,
        "a pipe may not tell in time what its capture drops, so records may lack packets without being partial; \
         use --interface if you can"
    );
    if pipe.may_have_statistics() {
        feed.holdback = Holdback::new(PIPE_DELAY);
    }
    // It is empty once the feed is closed.
    let slot = Arc::new(Mutex::new(Some(LivePipe {
        host,
        ..LivePipe::new(feed, slicing, wall_time().as_capture())
    })));
    let (reader_slot, notices_slot) = (Arc::clone(&slot), Arc::clone(&slot));
    pipe.listen(Box::new(move |notice| {
        if let Some(live) = &mut *notices_slot.lock() {
            live.handle_notice(notice, wall_time().as_capture());
        }
    }));
    let reader = std::thread::spawn(move || {
        pipe.read(
            |frame, repair, origin| {
                reader_slot.lock().as_mut().map(|live| live.handle_frame(frame, repair, origin)).is_some()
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
        live.feed.check_clocks();
        live.handle_round(wall_time().as_capture());
    }
    let ended = reader.is_finished();
    let live = slot.lock().take();
    let obstacle = live.as_ref().and_then(|live| live.feed.search.obstacle());
    live.into_iter().for_each(LivePipe::close);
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
    feed: LiveFeed,
    pace: PipePace,
    /// Only the frames of several interfaces go through it.
    merge: PipeMerge,
    /// The latest time of a frame that has left it.
    merged: CaptureTime,
    /// The tool usually runs on this host.
    host: HostAddresses,
    /// The interfaces' labels, by number.
    labels: Vec<String>,
    /// What the operator was last told.
    doubt: Option<PipeDoubt>,
}

impl LivePipe {
    fn new(feed: LiveFeed, slicing: &Slicing, now: CaptureTime) -> LivePipe {
        let pace = PipePace::new(slicing.step, slicing.max_skew, slicing.max_lag, now);
        LivePipe {
            feed,
            pace,
            merge: PipeMerge::default(),
            merged: CaptureTime::ZERO,
            host: HostAddresses::default(),
            labels: Vec::new(),
            doubt: None,
        }
    }

    #[inline]
    fn handle_frame(&mut self, frame: &Frame, repair: Repair, origin: FrameOrigin) {
        // Undoes the reader's repair of clock steps, because the guard has to see them. It takes a change of interface
        // for one too.
        let own_stamp = origin.stamp.filter(|_| self.labels.len() > 1);
        let repair = if own_stamp.is_some() { Repair::default() } else { repair };
        let frame = Frame { time: own_stamp.unwrap_or(frame.time.saturating_sub(repair.shift)), ..*frame };
        let feed = &mut self.feed;
        if feed.guard.is_ahead(frame.time) {
            feed.check_clocks();
        }
        if repair.after_gap {
            feed.guard.declare_gap(feed.correction.apply(frame.time).saturating_add(MICROSECOND));
        }
        if let Some(stamp) = origin.stamp.filter(|&time| !feed.guard.is_ahead(time)) {
            self.pace.handle_frame(origin.interface as usize, stamp);
        }
        if self.labels.len() > 1 && !feed.guard.is_ahead(frame.time) {
            self.merge.handle_frame(&frame, origin.interface, repair.restamped);
            self.release_merged(CaptureTime::ZERO);
        } else {
            self.push(&frame, repair.restamped, None);
        }
    }

    fn release_merged(&mut self, reached: CaptureTime) {
        while let Some(held) = self.merge.poll_frame(reached) {
            let frame = held.frame();
            self.feed.guard.handle_moved_frame(self.merged.saturating_since(frame.time));
            self.merged = self.merged.max(frame.time);
            self.push(&frame, held.restamped, Some(held.interface));
        }
    }

    fn push(&mut self, frame: &Frame, restamped: bool, interface: Option<u32>) {
        self.feed.push(frame, FrameNotes { restamped, ..notes(&self.host, frame) }, interface);
    }

    /// Takes frames that are in order and need no repair, faster than one by one. It may leave any number untaken.
    fn handle_burst<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        // A burst does not say which interface a frame is from.
        if self.labels.len() != 1 || !self.feed.search.is_done() {
            return;
        }
        let (latest, mut stamps, mut ahead) = (self.feed.guard.latest(), None, None);
        let timely = frames.map_while(|frame| {
            if frame.time > latest {
                ahead = Some(frame);
                return None;
            }
            stamps.get_or_insert([frame.time; 2])[1] = frame.time;
            Some((frame, notes(&self.host, &frame)))
        });
        self.feed.push_all(timely.fuse());
        stamps.into_iter().flatten().for_each(|stamp| self.pace.handle_frame(0, stamp));
        if let Some(frame) = ahead {
            self.handle_frame(
                &frame,
                Repair::default(),
                FrameOrigin { interface: 0, stamp: Some(frame.time) },
            );
        }
    }

    fn handle_notice(&mut self, notice: Notice, now: CaptureTime) {
        match notice {
            Notice::Interface(label) => {
                self.labels.push(label);
                self.merge.add_interface();
                self.pace.handle_interfaces(self.labels.len());
            }
            Notice::HostAddress(address) => self.host.add(address),
            Notice::NewCapture => {
                self.pace.began = self.pace.fresh();
                self.feed.handle_loss(now);
                tracing::warn!(
                    tap = self.feed.shared.name,
                    "its capture has begun anew, and the time between is a gap"
                );
            }
            Notice::DropsBeforeFrame(frames) => self.handle_drops(frames, now),
            Notice::Statistics { interface, frames } => {
                self.handle_drops(frames, now);
                if let Some(since) =
                    self.pace.handle_statistics(interface as usize, now).filter(|_| frames > 0)
                {
                    self.feed.guard.handle_loss_since(self.feed.correction.apply(since));
                    tracing::warn!(
                        tap = self.feed.shared.name,
                        "its capture tells of {frames} dropped frames late; records that have left get their marks only \
                         from the readers that join late gaps"
                    );
                }
            }
        }
    }

    /// The drops lie after their interface's last frame or statistics, and the batches from there on are still held.
    fn handle_drops(&mut self, frames: u64, now: CaptureTime) {
        let before = self.feed.capture_drops.unwrap_or(0);
        let total = *self.feed.capture_drops.insert(before.saturating_add(frames));
        if frames > 0 {
            self.feed.handle_loss(now);
        }
        if total.checked_ilog2() > before.checked_ilog2() {
            let tap = &self.feed.shared.name;
            tracing::warn!(tap, "its capture has dropped {total} frames so far, which are gaps");
        }
    }

    fn handle_round(&mut self, now: CaptureTime) {
        let LivePipe { feed, pace, .. } = self;
        pace.max_lag = feed.shared.state.lock().max_lag.unwrap_or(pace.max_lag);
        let PipeProgress { vouched, reached, doubt, stepped_to } =
            pace.handle_round(now, feed.guard.is_owing());
        if doubt.is_some() {
            feed.handle_loss(now);
        }
        if let Some(until) = stepped_to {
            tracing::warn!(tap = feed.shared.name, "its capture's clock has stepped forward, which is a gap");
            feed.handle_loss(until);
        }
        let is_overdue = matches!(doubt, Some((PipeDoubt::Overdue, _)));
        feed.is_stuck = is_overdue && feed.guard.last_frame() >= feed.correction.apply(pace.fresh());
        feed.holdback.handle_time(feed.correction.apply(now), feed.correction.apply(vouched));
        // The order of frames in a gap is not worth a wait.
        self.release_merged(if doubt.is_some() { now } else { reached });
        self.feed.advance(reached);
        self.report(doubt);
    }

    fn report(&mut self, doubt: Option<(PipeDoubt, usize)>) {
        let (tap, kind) = (&self.feed.shared.name, doubt.map(|(kind, _)| kind));
        if std::mem::replace(&mut self.doubt, kind) == kind {
            return;
        }
        let source = |number: usize| match &self.labels[..] {
            [] | [_] => "its pipe".into(),
            labels => format!("interface {} of its pipe", labels[number]),
        };
        match doubt {
            Some((PipeDoubt::OldFrames, number)) => tracing::warn!(
                tap,
                "{} gives frames that are older than max-skew allows, which is a gap; is their clock behind, or does \
                 the tool hold them back (use tcpdump -U --immediate-mode)?",
                source(number)
            ),
            Some((PipeDoubt::Overdue, number)) => tracing::warn!(
                tap,
                "{} has given no fresh frame for nearly max-lag, which is a gap; is its capture stuck? If its link is \
                 quiet, let control frames through the capture filter, or use --interface",
                source(number)
            ),
            None => tracing::info!(tap, "its pipe's frames are fresh again"),
        }
    }

    /// No frame will vouch for what has yet to leave.
    fn close(mut self) {
        self.release_merged(CaptureTime::MAX);
        self.feed.guard.handle_late_loss();
        self.feed.close();
    }
}
