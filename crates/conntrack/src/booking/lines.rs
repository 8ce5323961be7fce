//! Works out when an entry is booked. A *line* is the boundary between two booking periods of capture time.

use crosstap_tcp::Connection;
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, DEFAULT_IDLE_TIMEOUT, MINUTE, Micros, relation};

use crate::schedule::timeline::Timeline;
use crate::table::entry::{Counted, Entry, Tracked};

const _: () = relation!(MINUTE % BOOKING_PERIOD == 0, "or a period straddles two minutes");

/// A connection's count may wait this long after its first packet, in case it closes and books then.
/// So a lone SYN is booked only once, also with its copies at other taps, and about as soon as its record is out.
pub(super) const LONGEST_WAIT: Micros = DEFAULT_IDLE_TIMEOUT.plus(Micros::from_millis(100));

/// The latest line up to `time`.
#[inline]
pub(super) fn line(time: CaptureTime) -> CaptureTime {
    time.floor(BOOKING_PERIOD)
}

/// The first line after `time`.
#[inline]
pub(crate) fn next_line(time: CaptureTime) -> CaptureTime {
    line(time).saturating_add(BOOKING_PERIOD)
}

/// Whether a connection closes so soon after it began that its first booking can wait for that.
#[inline]
pub(crate) fn closes_unswept(first_seen: CaptureTime, last_seen: CaptureTime, time: &Timeline) -> bool {
    time.deadline(last_seen) <= first_seen.saturating_add(LONGEST_WAIT)
}

impl<const N: usize, S: Tracked> Entry<N, S> {
    /// Whether traffic or its count has yet to be booked.
    #[inline]
    pub fn has_unbooked(&self) -> bool {
        self.reasons.counted() == Counted::No || self.conn.baseline().is_some()
    }

    /// For a compact entry: whether one booking will hold its count and all its traffic.
    #[inline(always)]
    pub fn books_all_at_once(&self) -> bool {
        self.reasons.counted() == Counted::No
            && self.conn.first_seen().floor(MINUTE) == self.conn.last_seen().floor(MINUTE)
    }

    /// Whether the entry has packets to book from before the period of `now`.
    #[inline]
    pub fn is_overdue(&self, now: CaptureTime) -> bool {
        self.conn.last_seen() < line(now) && self.has_unbooked()
    }

    /// The line at which it is counted, unless it closes first.
    #[inline]
    pub fn count_line(&self) -> CaptureTime {
        line(self.conn.first_seen().saturating_add(LONGEST_WAIT))
    }

    /// The line after `after` at which the sweep books it, unless it closes soon enough.
    #[inline]
    pub fn sweep_line(&self, after: CaptureTime, time: &Timeline) -> Option<CaptureTime> {
        if !self.has_unbooked() {
            return None;
        }
        let last_seen = self.conn.last_seen();
        let (deadline, mut line) = (time.deadline(last_seen), next_line(last_seen.max(after)));
        // A link would seem dead if what stopped on it were booked sooner than what crossed it.
        if self.conn.baseline().is_none() && !self.conn.connection().is_some_and(Connection::crosses_link) {
            if closes_unswept(self.conn.first_seen(), last_seen, time) {
                return None;
            }
            line = line.max(self.count_line());
        }
        (line < deadline).then_some(line)
    }
}
