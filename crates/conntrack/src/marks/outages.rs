//! Outages: the intervals in which a tap's feed had a gap, or for which the shard's own state is lost.
//!
//! A record whose connection overlaps one is partial, with the reason `tap_gap` or `state_lost`. One that begins
//! soon after one may be a slow retry of a handshake that it hid, and has the reason `after_gap`.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::{PartialReason, PartialReasons, Record, Taps};

use crate::marks::skipped_tunnels::SkippedTunnels;
use crate::marks::unwatched::{Exposure, Unwatched};
use crate::schedule::Timeouts;

/// The outages that can still affect a record.
///
/// Every window that will be asked about ends at or after the horizon. So of the outages of one tap that
/// began before the horizon, only the last matters. That bounds the state to one interval per tap plus those
/// declared ahead, however old a connection is and however often a tap flaps.
#[derive(Default)]
pub(crate) struct FeedOutages {
    /// Sorted. A source's outages neither overlap nor touch.
    outages: Vec<Outage>,
    latest_end_us: u64,
    pub cached: CachedOverlap,
    /// The earliest exposure among the connections that had a packet since `round_start_us`.
    round_exposure_us: u64,
    round_start_us: u64,
    pub unwatched: Unwatched,
    pub tunnels: SkippedTunnels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Outage {
    /// `None` for lost state.
    pub tap: Option<TapId>,
    pub start_us: u64,
    pub end_us: u64,
}

/// The last overlap that was computed, and the window starts and ends for which it holds too. While many taps
/// are down, that saves a scan for nearly every record.
#[derive(Default)]
pub(crate) struct CachedOverlap {
    starts_us: Range<u64>,
    ends_us: Range<u64>,
    reasons: PartialReasons,
    taps: Taps,
    /// The latest end of an outage before the window, among the sources that have none in it.
    earlier_end_us: u64,
}

impl FeedOutages {
    pub fn all(&self) -> &[Outage] {
        &self.outages
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.outages.capacity() * size_of::<Outage>() + self.cached.taps.capacity() * size_of::<TapId>()
    }

    pub fn declare(&mut self, mut new: Outage, horizon_us: u64) {
        if new.start_us >= new.end_us {
            return;
        }
        let first =
            self.outages.partition_point(|outage| (outage.tap, outage.end_us) < (new.tap, new.start_us));
        let last =
            self.outages.partition_point(|outage| (outage.tap, outage.start_us) <= (new.tap, new.end_us));
        if first < last {
            new.start_us = new.start_us.min(self.outages[first].start_us);
            new.end_us = new.end_us.max(self.outages[last - 1].end_us);
        }
        self.outages.splice(first..last, [new]);

        let own = self.outages.partition_point(|outage| outage.tap < new.tap);
        let begun =
            self.outages.partition_point(|outage| (outage.tap, outage.start_us) < (new.tap, horizon_us));
        self.outages.drain(own..begun.saturating_sub(1).max(own));
        self.latest_end_us = self.latest_end_us.max(new.end_us);
        self.cached.starts_us = 0..0;
    }

    /// Called for every connection that has had a packet.
    #[inline]
    pub fn note_exposure(&mut self, since_us: u64) {
        self.round_exposure_us = self.round_exposure_us.min(since_us);
    }

    /// Forgets the outages that no open, dormant or future connection can overlap. Every open connection has had a
    /// packet within the idle timeout, so a round of that length sees them all. `dormant_us` gives the earliest
    /// exposure of the dormant ones.
    #[inline]
    pub fn forget(
        &mut self,
        horizon_us: u64,
        clock_us: u64,
        timeouts: &Timeouts,
        dormant_us: impl FnOnce() -> u64,
    ) {
        if horizon_us < timeouts.deadline_us(self.round_start_us) {
            return;
        }
        let since_us = self.round_exposure_us.min(horizon_us);
        // Even while nothing is remembered: a longer resume window may follow, and will look this far back.
        let picked_up_us = timeouts.forgotten_before_us(since_us);
        let since_us = if self.outages.is_empty() { since_us } else { since_us.min(dormant_us()) };
        let since_us = picked_up_us.min(timeouts.tried_since_us(since_us));
        let needed_us = timeouts.silent_before_us(since_us).saturating_sub(1);
        self.outages.retain(|outage| outage.end_us > needed_us);
        self.outages.shrink_to_fit();
        self.cached = CachedOverlap::default();
        self.begin_round(clock_us);
    }

    pub fn begin_round(&mut self, clock_us: u64) {
        (self.round_start_us, self.round_exposure_us) = (clock_us, u64::MAX);
    }

    /// Whether any outage overlaps `window`, which ends at or after the horizon.
    #[inline]
    pub fn overlap(&mut self, window: Range<u64>) -> bool {
        if self.latest_end_us <= window.start {
            return false;
        }
        if !(self.cached.starts_us.contains(&window.start) && self.cached.ends_us.contains(&window.end)) {
            self.compute_overlap(window);
        }
        !self.cached.reasons.is_empty()
    }

    /// Whether one of `taps` had a gap in `window`, which ends at or after the horizon.
    #[inline]
    pub fn touch<'a>(&mut self, mut taps: impl Iterator<Item = &'a TapId>, window: Range<u64>) -> bool {
        self.overlap(window) && taps.any(|tap| self.cached.taps.binary_search(tap).is_ok())
    }

    /// Whether an outage has ended in `since_us..=window.start`, at a source that has none in `window`. A
    /// capture's late start counts as such an end.
    #[inline]
    pub fn has_ended(&mut self, since_us: u64, window: Range<u64>) -> bool {
        if self.unwatched.late_start_us().is_some_and(|us| (since_us..=window.start).contains(&us)) {
            return true;
        }
        if self.latest_end_us <= window.start {
            return self.latest_end_us >= since_us;
        }
        self.overlap(window);
        self.cached.earlier_end_us >= since_us
    }

    /// Shows `record` to `read`, marked with the outages, skipped tunnels and unwatched time that overlap `window`.
    #[inline]
    pub fn with_marks<R>(
        &mut self,
        record: &mut Record,
        window: Range<u64>,
        read: impl FnOnce(&Record) -> R,
    ) -> R {
        let exposure = |record: &Record| {
            let first_us = record.resumed_from_us.unwrap_or(record.first_seen_us);
            Exposure::new(record.path, (first_us, record.last_seen_us), window.clone())
        };
        if !self.unwatched.touches(|| exposure(record)) {
            return self.with_outages(record, window, read);
        }
        read(&self.marked_unwatched(record, &exposure(record), window.clone()))
    }

    #[cold]
    fn marked_unwatched(&mut self, record: &mut Record, exposure: &Exposure, window: Range<u64>) -> Record {
        let mut marked = self.with_outages(record, window, Record::clone);
        // Beside a gap, a tap of its own among the missing would read as having had that gap, and reports would
        // leave the record out.
        let spares_own = marked.partial_reasons.names_gaps() && !record.lacks_bytes();
        let is_own = |tap: &TapId| record.c2s.taps.contains(tap) || record.s2c.taps.contains(tap);
        marked.missing_taps.extend(self.unwatched.taps(exposure).filter(|tap| !(spares_own && is_own(tap))));
        marked.missing_taps.sort_unstable();
        marked.missing_taps.dedup();
        marked.partial_reasons.insert(PartialReason::Unwatched);
        marked
    }

    #[inline]
    fn with_outages<R>(
        &mut self,
        record: &mut Record,
        window: Range<u64>,
        read: impl FnOnce(&Record) -> R,
    ) -> R {
        let own_reasons = record.partial_reasons;
        if self.tunnels.touch(&window, || record.path) {
            record.partial_reasons.insert(PartialReason::SkippedTunnel);
        }
        let overlaps = self.overlap(window);
        if overlaps {
            record.partial_reasons.0 |= self.cached.reasons.0;
            std::mem::swap(&mut record.missing_taps, &mut self.cached.taps);
        }
        let result = read(record);
        if overlaps {
            std::mem::swap(&mut record.missing_taps, &mut self.cached.taps);
        }
        record.partial_reasons = own_reasons;
        result
    }

    fn compute_overlap(&mut self, window: Range<u64>) {
        /// Narrows `range` to the side of `edge` on which `at` lies, and says whether that is the lower one.
        fn below(at: u64, edge: u64, range: &mut Range<u64>) -> bool {
            if at < edge {
                range.end = range.end.min(edge);
            } else {
                range.start = range.start.max(edge);
            }
            at < edge
        }
        let CachedOverlap { starts_us, ends_us, reasons, taps, earlier_end_us } = &mut self.cached;
        (*starts_us, *ends_us, *reasons) = (0..u64::MAX, 0..u64::MAX, PartialReasons::default());
        taps.clear();
        *earlier_end_us = 0;
        for of_source in self.outages.chunk_by(|a, b| a.tap == b.tap) {
            let (mut overlaps, mut ended_us) = (false, 0);
            for outage in of_source {
                match below(window.start, outage.end_us, starts_us) {
                    true => overlaps |= !below(window.end, outage.start_us + 1, ends_us),
                    false => ended_us = outage.end_us,
                }
            }
            match of_source[0].tap {
                _ if !overlaps => *earlier_end_us = ended_us.max(*earlier_end_us),
                Some(tap) => {
                    reasons.insert(PartialReason::TapGap);
                    taps.push(tap);
                }
                None => reasons.insert(PartialReason::StateLost),
            }
        }
    }
}
