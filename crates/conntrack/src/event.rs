//! Describes a connection that leaves the tables, for the mechanisms that mark it, book it and remember it.

use std::ops::Range;

use crosstap_record::{Ending, Record};
use crosstap_timing::{CaptureTime, MICROSECOND};

use crate::schedule::timeline::Timeline;
use crate::table::entry::Entry;

/// A connection has closed, or has been evicted.
pub(crate) struct Closed<'a, const N: usize, S> {
    pub entry: &'a Entry<N, S>,
    /// Of its key.
    pub hash: u64,
    pub cause: CloseCause,
    /// With its final ending, but without the marks of outages.
    pub record: &'a Record,
    /// The ending that its packets show.
    pub own_ending: Ending,
    /// An outage in this time may have hidden one of its packets. It ends as the record closes.
    pub window: Range<CaptureTime>,
    /// No packet from before this is still to come.
    pub settled: CaptureTime,
}

/// Why a record closes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CloseCause {
    Idle,
    EndOfFeed,
    Evicted,
    /// Closed early, to make room on its key for a connection that began at this time.
    Displaced(CaptureTime),
}

impl CloseCause {
    /// The ending of a record whose packets show `own`.
    #[inline]
    pub fn ending(self, own: Ending) -> Ending {
        match self {
            CloseCause::Evicted => Ending::Evicted,
            CloseCause::EndOfFeed if own == Ending::Idle => Ending::EndOfFeed,
            _ => own,
        }
    }

    #[inline]
    pub fn closed(self, last_seen: CaptureTime, time: &Timeline) -> CaptureTime {
        match self {
            CloseCause::Idle => time.deadline(last_seen),
            CloseCause::Displaced(now) => now + MICROSECOND,
            CloseCause::EndOfFeed => time.horizon(),
            CloseCause::Evicted => time.clock(),
        }
    }
}
