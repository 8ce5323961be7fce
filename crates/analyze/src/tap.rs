//! A tap's source, and where it puts what it reads.

use std::collections::VecDeque;

use crosstap_feed::{FeedBuilder, ParseCounters, Round};
use crosstap_packet::{Frame, Marks, Packet};
use crosstap_slice::CaptureSpan;
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND, SignedMicros};

use crate::queue::{ReadQuota, TapQueue};

type TapSource = Box<dyn FnMut(&mut Inlet) -> bool + Send>;

/// One capture point.
pub struct TapInput {
    pub(crate) name: String,
    /// What the source holds while it is open.
    pub(crate) buffer_bytes: usize,
    pub(crate) clock_correction: SignedMicros,
    /// Those that no round has had yet, in order.
    pub(crate) clock_moves: VecDeque<ClockMove>,
    /// The time that the capture covers. The end is found while reading, and kept in the inlet.
    pub(crate) span: CaptureSpan,
    source: Option<TapSource>,
    pub(crate) inlet: Inlet,
}

impl TapInput {
    /// Each call of `source` gives the inlet some more frames or some more items, in time order, and returns false
    /// when there are no more. To keep memory bounded, it should stop soon after [`Inlet::is_full`].
    pub fn new(name: impl Into<String>, source: impl FnMut(&mut Inlet) -> bool + Send + 'static) -> TapInput {
        TapInput {
            name: name.into(),
            buffer_bytes: 0,
            clock_correction: SignedMicros::ZERO,
            clock_moves: VecDeque::new(),
            span: CaptureSpan::complete(CaptureTime::ZERO),
            source: Some(Box::new(source)),
            inlet: Inlet::with(FeedBuilder::with(TapQueue::new())),
        }
    }

    /// What its source takes off its timestamps.
    pub fn clock_correction(&self) -> SignedMicros {
        self.clock_correction
    }

    /// Goes on from an inlet that has had all frames, so that the source has only its end to give.
    pub(crate) fn take_over(&mut self, inlet: Inlet) {
        self.inlet = inlet;
        self.read(ReadQuota::ALL);
    }

    /// Every item before this time is in a block. `None` once the source has ended.
    pub(crate) fn watermark(&self) -> Option<CaptureTime> {
        self.source.as_ref().map(|_| self.inlet.feed.cutter.released)
    }

    pub(crate) fn read(&mut self, quota: ReadQuota) {
        self.inlet.queue().set_quota(quota);
        self.inlet.check_at_packets = self.inlet.counters().packets + 1;
        while let Some(source) = &mut self.source
            && !self.inlet.is_full()
        {
            if !source(&mut self.inlet) {
                self.close();
            }
        }
        self.inlet.feed.cutter.release(self.inlet.feed.gaps.vouched());
    }

    /// Gives up the rest of the source, which becomes a gap.
    pub(crate) fn abandon(&mut self) {
        if self.source.is_some() {
            self.inlet.begin_loss();
            self.close();
        }
    }

    /// The time that it covers, as far as that is known.
    pub(crate) fn span(&self) -> CaptureSpan {
        CaptureSpan { until: self.inlet.covers_until, ..self.span }
    }

    fn close(&mut self) {
        self.source = None;
        self.inlet.feed.flush();
        self.inlet.queue().finish();
        if self.inlet.feed.has_shown_gap {
            let name = &self.name;
            tracing::warn!(
                "tap {name} went dark or has truncated frames, or its mirror lost some, so records of those times are partial"
            );
        }
        if let Some(from) = self.inlet.lost_since.take() {
            self.inlet.feed.gaps.lose(from..CaptureTime::MAX);
        }
    }
}

/// Where a source puts what it reads.
pub struct Inlet {
    pub(crate) feed: FeedBuilder<TapQueue>,
    /// The packet count at which the inlet next checks its memory.
    check_at_packets: u64,
    last_item: CaptureTime,
    lost_since: Option<CaptureTime>,
    /// The end of the tap's span, once its capture has ended.
    pub(crate) covers_until: CaptureTime,
    pub(crate) faults: Vec<anyhow::Error>,
}

impl Inlet {
    pub(crate) fn with(feed: FeedBuilder<TapQueue>) -> Inlet {
        Inlet {
            feed,
            check_at_packets: 0,
            last_item: CaptureTime::ZERO,
            lost_since: None,
            covers_until: CaptureTime::MAX,
            faults: Vec::new(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.feed.cutter.is_full(self.feed.gaps.vouched())
    }

    /// `restamped` says that the frame's time is a stand-in.
    #[inline]
    pub fn frame(&mut self, frame: &Frame, restamped: bool) {
        self.feed.handle_round(Round::single(frame, restamped));
        self.check();
    }

    /// Takes frames that have their true times, faster than one by one.
    #[inline]
    pub fn frames<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        self.feed.handle_round(Round::plain(frames));
        self.check();
    }

    /// How many frames it can take without getting full before the last, and before what time.
    #[inline]
    pub(crate) fn room(&self) -> (u64, CaptureTime) {
        (self.check_at_packets.saturating_sub(self.counters().packets), self.feed.cutter.window_end())
    }

    /// Adds a packet that was parsed elsewhere.
    pub fn packet(&mut self, mut packet: Packet) {
        let segment = &mut packet.segment;
        if !(self.last_item..CaptureTime::MAX).contains(&segment.time) {
            (segment.time, segment.marks) = (self.last_item, segment.marks | Marks::RESTAMPED);
        }
        self.last_item = segment.time;
        let counters = self.feed.counters_mut();
        counters.packets += 1;
        counters.restamped += u64::from(segment.marks.any(Marks::RESTAMPED));
        self.queue().push_item(packet);
        self.check();
    }

    /// Reports that something could not be read. The time from the last packet to the next is a gap.
    pub fn fault(&mut self, fault: anyhow::Error) {
        self.faults.push(fault);
        self.begin_loss();
    }

    fn begin_loss(&mut self) {
        self.feed.flush();
        self.lost_since.get_or_insert(self.end().saturating_sub(MICROSECOND));
        self.check_at_packets = self.counters().packets + 1;
    }

    #[inline(always)]
    fn check(&mut self) {
        if self.counters().packets >= self.check_at_packets {
            self.check_now();
        }
    }

    #[cold]
    fn check_now(&mut self) {
        let &ParseCounters { packets, restamped, .. } = self.counters();
        self.check_at_packets = packets + self.queue().check_room(restamped < packets) as u64;
        if let Some(from) = self.lost_since.take() {
            let end = self.end();
            self.feed.gaps.lose(from..end);
        }
    }

    pub(crate) fn counters(&self) -> &ParseCounters {
        self.feed.counters()
    }

    /// One past the newest packet's time; zero if there was none.
    pub(crate) fn end(&self) -> CaptureTime {
        self.feed.cutter.end()
    }

    pub(crate) fn queue(&mut self) -> &mut TapQueue {
        &mut self.feed.cutter
    }
}
