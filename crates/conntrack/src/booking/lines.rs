//! The lines that cut capture time into periods, and at which of them an entry is booked.

use crosstap_tcp::Connection;
use crosstap_timing::{BOOKING_PERIOD_US, CaptureTime, DEFAULT_IDLE_TIMEOUT_US, MINUTE, Micros, relation};

use crate::schedule::timeline::Timeline;
use crate::table::entry::{Counted, Entry, Tracked};

const _: () = relation!(MINUTE % BOOKING_PERIOD_US == 0, "or a period straddles two minutes");

/// A connection's count may wait this long after its first packet, in case it closes and books then.
/// So a lone SYN is booked only once, also with its copies at other taps, and about as soon as its record is out.
const LONGEST_WAIT_US: Micros = DEFAULT_IDLE_TIMEOUT_US.plus(Micros::from_millis(100));

/// The latest line up to `time_us`.
#[inline]
pub(super) fn line_us(time_us: CaptureTime) -> CaptureTime {
    time_us.floor(BOOKING_PERIOD_US)
}

/// The first line after `time_us`.
#[inline]
pub(crate) fn next_line_us(time_us: CaptureTime) -> CaptureTime {
    line_us(time_us).saturating_add(BOOKING_PERIOD_US)
}

/// Whether a connection closes so soon after it began that its first booking can wait for that.
#[inline]
pub(crate) fn closes_unswept(first_seen_us: CaptureTime, last_seen_us: CaptureTime, time: &Timeline) -> bool {
    time.deadline_us(last_seen_us) <= first_seen_us.saturating_add(LONGEST_WAIT_US)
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
            && self.conn.first_seen_us().floor(MINUTE) == self.conn.last_seen_us().floor(MINUTE)
    }

    /// No packet that has yet to be booked or counted is earlier than this.
    #[inline]
    pub fn unbooked_since_us(&self) -> Option<CaptureTime> {
        match self.reasons.counted() {
            Counted::No => Some(self.conn.first_seen_us()),
            _ => self.conn.baseline().map(|_| line_us(self.conn.last_seen_us())),
        }
    }

    /// Whether it has packets to book from before the period of `now_us`.
    #[inline]
    pub fn is_overdue(&self, now_us: CaptureTime) -> bool {
        self.conn.last_seen_us() < line_us(now_us) && self.has_unbooked()
    }

    /// The line at which it is counted, unless it closes first.
    #[inline]
    pub fn count_line_us(&self) -> CaptureTime {
        line_us(self.conn.first_seen_us().saturating_add(LONGEST_WAIT_US))
    }

    /// The line after `after_us` at which the sweep books it, unless it closes soon enough.
    #[inline]
    pub fn sweep_line_us(&self, after_us: CaptureTime, time: &Timeline) -> Option<CaptureTime> {
        if !self.has_unbooked() {
            return None;
        }
        let last_seen_us = self.conn.last_seen_us();
        let (deadline_us, mut line_us) =
            (time.deadline_us(last_seen_us), next_line_us(last_seen_us.max(after_us)));
        // A link would seem dead if what stopped on it were booked sooner than what crossed it.
        if self.conn.baseline().is_none() && !self.conn.connection().is_some_and(Connection::crosses_link) {
            if closes_unswept(self.conn.first_seen_us(), last_seen_us, time) {
                return None;
            }
            line_us = line_us.max(self.count_line_us());
        }
        (line_us < deadline_us).then_some(line_us)
    }
}
