//! Outages: the intervals in which a tap's feed had a gap, or for which the shard's own state is lost.
//!
//! A record whose connection overlaps one is partial, with the reason `tap_gap` or `state_lost`. One that begins
//! soon after one may be a slow retry of a handshake that it hid, and has the reason `after_gap`.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::{PartialReason, PartialReasons, Taps};
use crosstap_timing::{CaptureTime, MICROSECOND};

use crate::bytes::{put, put_times, take, take_times};
use crate::schedule::timeline::Timeline;

/// The outages that can still affect a record.
///
/// Every window that will be asked about ends at or after the settled time. So of the outages of one tap that
/// began before that, only the last matters. That bounds the state to one interval per tap plus those in owed time or
/// declared ahead, however old a connection is and however often a tap flaps.
#[derive(Default)]
pub(crate) struct FeedOutages {
    /// Sorted. A source's outages neither overlap nor touch.
    outages: Vec<Outage>,
    latest_end: CaptureTime,
    cached: CachedOverlap,
    /// The earliest exposure among the connections that had a packet since `round_start`.
    round_exposure: CaptureTime,
    round_start: CaptureTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Outage {
    /// `None` for lost state.
    pub tap: Option<TapId>,
    pub start: CaptureTime,
    pub end: CaptureTime,
}

/// The last overlap that was computed, and the window starts and ends for which it holds too. While many taps
/// are down, that saves a scan for nearly every record.
#[derive(Default)]
struct CachedOverlap {
    starts: Range<CaptureTime>,
    ends: Range<CaptureTime>,
    reasons: PartialReasons,
    taps: Taps,
    /// The latest end of an outage before the window, among the sources that have none in it.
    earlier_end: CaptureTime,
}

impl FeedOutages {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.outages.is_empty()
    }

    pub fn stored_bytes(&self) -> usize {
        size_of_val(&self.outages[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put(out, [self.outages.len() as u64]);
        for outage in &self.outages {
            put(out, [outage.tap.map_or(u64::MAX, u64::from)]);
            put_times(out, [outage.start, outage.end]);
        }
    }

    /// Reads what [`put`](Self::put) wrote.
    pub fn take(input: &mut &[u8]) -> Option<FeedOutages> {
        let mut all = FeedOutages::default();
        for _ in 0..take::<1>(input)?[0] {
            let [tap] = take(input)?;
            let [start, end] = take_times(input)?;
            all.declare(Outage { tap: tap.try_into().ok(), start, end }, CaptureTime::ZERO);
        }
        Some(all)
    }

    /// The cache counts at its largest, so that a mere question cannot cause an eviction.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.outages.capacity() * (size_of::<Outage>() + size_of::<TapId>())
    }

    pub fn declare(&mut self, mut new: Outage, settled: CaptureTime) {
        if new.start >= new.end {
            return;
        }
        let first = self.outages.partition_point(|outage| (outage.tap, outage.end) < (new.tap, new.start));
        let last = self.outages.partition_point(|outage| (outage.tap, outage.start) <= (new.tap, new.end));
        if first < last {
            new.start = new.start.min(self.outages[first].start);
            new.end = new.end.max(self.outages[last - 1].end);
        }
        self.outages.splice(first..last, [new]);

        let own = self.outages.partition_point(|outage| outage.tap < new.tap);
        let begun = self.outages.partition_point(|outage| (outage.tap, outage.start) < (new.tap, settled));
        self.outages.drain(own..begun.saturating_sub(1).max(own));
        self.latest_end = self.latest_end.max(new.end);
        self.cached.starts = CaptureTime::ZERO..CaptureTime::ZERO;
    }

    /// Called for every connection that has had a packet.
    #[inline]
    pub fn note_exposure(&mut self, since: CaptureTime) {
        self.round_exposure = self.round_exposure.min(since);
    }

    /// Forgets the outages that no open, dormant or future connection can overlap. Every open connection has had a
    /// packet within the idle timeout, so a round of that length sees them all. `dormant` gives the earliest
    /// exposure of the dormant ones. Returns whether a round has ended.
    #[inline]
    pub fn forget(
        &mut self,
        time: &Timeline,
        settled: CaptureTime,
        dormant: impl FnOnce() -> CaptureTime,
    ) -> bool {
        let horizon = time.horizon();
        if horizon < time.deadline(self.round_start) {
            return false;
        }
        let since = self.round_exposure.min(settled);
        // Even while nothing is remembered: a longer resume window may follow, and will look this far back.
        let picked_up = time.forgotten_before(since);
        let since = if self.outages.is_empty() { since } else { since.min(dormant()) };
        let since = picked_up.min(time.tried_since(since));
        let needed = time.silent_before(since).saturating_sub(MICROSECOND);
        self.outages.retain(|outage| outage.end > needed);
        self.outages.shrink_to_fit();
        self.cached = CachedOverlap::default();
        self.begin_round(time.clock());
        true
    }

    pub fn begin_round(&mut self, clock: CaptureTime) {
        (self.round_start, self.round_exposure) = (clock, CaptureTime::MAX);
    }

    /// Whether one tap's feed had a gap in `window`, which ends at or after the settled time.
    pub fn has_gap(&self, tap: TapId, window: Range<CaptureTime>) -> bool {
        self.outages
            .iter()
            .any(|own| own.tap == Some(tap) && own.start < window.end && own.end > window.start)
    }

    /// The end of the gap that a tap had at this time.
    pub fn end_of_gap_at(&self, tap: TapId, time: CaptureTime) -> Option<CaptureTime> {
        let is_then = |own: &&Outage| own.tap == Some(tap) && (own.start..own.end).contains(&time);
        self.outages.iter().find(is_then).map(|own| own.end)
    }

    /// Whether any outage overlaps `window`, which ends at or after the settled time.
    #[inline]
    pub fn overlap(&mut self, window: Range<CaptureTime>) -> bool {
        if self.latest_end <= window.start {
            return false;
        }
        if !(self.cached.starts.contains(&window.start) && self.cached.ends.contains(&window.end)) {
            self.compute_overlap(window);
        }
        !self.cached.reasons.is_empty()
    }

    /// The reasons that the outages in `window` give, and the taps that had a gap in it.
    #[inline]
    pub fn during(&mut self, window: Range<CaptureTime>) -> (PartialReasons, &[TapId]) {
        if self.overlap(window) { (self.cached.reasons, &self.cached.taps) } else { Default::default() }
    }

    /// Whether an outage has ended in `since..=window.start`, at a source that has none in `window`.
    #[inline]
    pub fn has_ended(&mut self, since: CaptureTime, window: Range<CaptureTime>) -> bool {
        if self.latest_end <= window.start {
            return self.latest_end >= since;
        }
        self.overlap(window);
        self.cached.earlier_end >= since
    }

    fn compute_overlap(&mut self, window: Range<CaptureTime>) {
        /// Narrows `range` to the side of `edge` on which `at` lies, and says whether that is the lower one.
        fn below(at: CaptureTime, edge: CaptureTime, range: &mut Range<CaptureTime>) -> bool {
            if at < edge {
                range.end = range.end.min(edge);
            } else {
                range.start = range.start.max(edge);
            }
            at < edge
        }
        let CachedOverlap { starts, ends, reasons, taps, earlier_end } = &mut self.cached;
        (*starts, *ends, *reasons) = (
            CaptureTime::ZERO..CaptureTime::MAX,
            CaptureTime::ZERO..CaptureTime::MAX,
            PartialReasons::default(),
        );
        taps.clear();
        *earlier_end = CaptureTime::ZERO;
        for of_source in self.outages.chunk_by(|a, b| a.tap == b.tap) {
            let (mut overlaps, mut ended) = (false, CaptureTime::ZERO);
            for outage in of_source {
                match below(window.start, outage.end, starts) {
                    true => overlaps |= !below(window.end, outage.start + MICROSECOND, ends),
                    false => ended = outage.end,
                }
            }
            match of_source[0].tap {
                _ if !overlaps => *earlier_end = ended.max(*earlier_end),
                Some(tap) => {
                    reasons.insert(PartialReason::TapGap);
                    taps.push(tap);
                }
                None => reasons.insert(PartialReason::StateLost),
            }
        }
    }
}
