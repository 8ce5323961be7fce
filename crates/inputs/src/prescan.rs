//! Batches a small capture's packets during the first scan, so that the file is usually read only once.
//!
//! Comparing the taps' clocks scans a small capture to its end, and seldom finds anything to correct. So the frames go
//! into a feed on the way. If a timestamp needs repair or frames are missing, the feed is dropped and the file is read again.

use crosstap_capture::{CaptureFile, Repair};
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::{Frame, Parsed};
use crosstap_slice::{Batcher, Cutter};
use crosstap_timing::CaptureTime;

use crate::input::SMALL_BYTES;
use crate::packets::GroupParser;
use crate::tap::CapturedTap;

/// Captures are prescanned only up to this size in all, since their batches wait in memory.
const MAX_PRESCANNED_BYTES: u64 = 2 << 30;

/// Takes a tap's frames during the first scan, before it is known whether their times are right.
pub trait PrescanReader: Sync {
    type Cutter: Cutter;
    type Output: Send;

    fn start(&self, tap: &CapturedTap) -> Option<FeedBuilder<Self::Cutter>>;

    /// `feed` has had all of the tap's frames.
    fn finish(&self, tap: &CapturedTap, feed: FeedBuilder<Self::Cutter>) -> Option<Self::Output>;
}

/// Prescans nothing.
impl PrescanReader for () {
    type Cutter = Batcher;
    type Output = ();

    fn start(&self, _: &CapturedTap) -> Option<FeedBuilder> {
        None
    }

    fn finish(&self, _: &CapturedTap, _: FeedBuilder) -> Option<()> {
        None
    }
}

/// What a reader has made of a whole tap.
pub type Prescanned<T> = Option<(T, PrescanEnd)>;

/// Where [`TapReader::after`](crate::TapReader::after) goes on.
#[derive(Clone, Copy)]
pub struct PrescanEnd {
    pub(crate) last: CaptureTime,
}

/// Whether the taps are all small, and together fit an eighth of the memory.
pub fn has_room(taps: &[CapturedTap], memory_bytes: u64) -> bool {
    let sizes = || taps.iter().map(CapturedTap::plain_bytes);
    sizes().all(|bytes| bytes <= SMALL_BYTES)
        && sizes().sum::<u64>() <= MAX_PRESCANNED_BYTES.min(memory_bytes / 8)
}

/// Parses a sample's frames, through a feed as long as that may be kept.
pub struct Prescan<C = Batcher> {
    feed: Option<FeedBuilder<C>>,
    end: Option<PrescanEnd>,
    packets: GroupParser,
}

impl<C: Cutter> Prescan<C> {
    pub fn without_feed() -> Prescan<C> {
        Prescan { feed: None, end: None, packets: GroupParser::default() }
    }

    pub fn start(reader: &impl PrescanReader<Cutter = C>, tap: &CapturedTap) -> Prescan<C> {
        let is_plain = matches!(&tap.files[..], [file]
            if !file.head.lacks_clock && file.contents.dropped.is_empty()
                && !file.contents.order_of(&tap.interfaces).has_two_clocks());
        Prescan { feed: is_plain.then(|| reader.start(tap)).flatten(), ..Prescan::without_feed() }
    }

    /// See [`GroupParser::parse`].
    #[inline(always)]
    pub fn parse<'f>(
        &mut self,
        frames: impl Iterator<Item = Frame<'f>>,
        each: impl FnMut(&Parsed, CaptureTime),
    ) -> u64 {
        let Some(feed) = &mut self.feed else { return self.packets.parse(frames, each) };
        let before = feed.counters().read();
        feed.take_showing(Round::plain(frames).frames, each);
        feed.counters().read() - before
    }

    pub fn handle_repair(&mut self, repair: Repair) {
        if repair != Repair::default() {
            self.give_up();
        }
    }

    pub fn give_up(&mut self) {
        self.feed = None;
    }

    /// The file has ended without a fault. A restart is left for the real reading to report.
    pub fn handle_end(&mut self, capture: &CaptureFile) {
        self.end = (!capture.has_restarted()).then(|| PrescanEnd { last: capture.last() });
    }

    pub fn finish<R: PrescanReader<Cutter = C>>(
        self,
        reader: &R,
        tap: &CapturedTap,
    ) -> Prescanned<R::Output> {
        let (feed, end) = self.feed.zip(self.end)?;
        Some((reader.finish(tap, feed)?, end))
    }
}
