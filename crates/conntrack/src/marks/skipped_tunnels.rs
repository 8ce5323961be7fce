//! The times at which some tap skipped TCP in tunnels that may be real.
//!
//! A record of such a time has the reason `skipped_tunnel` if it lacks a direction or acknowledged bytes, since those
//! may have been in a tunnel. No other record is marked, because anyone can send such packets.

use std::ops::Range;

use crosstap_timing::CaptureTime;

use crate::bytes::{put, put_times, take, take_times};

/// Sorted spans that neither overlap nor touch. Every window that is asked about ends at or after the settled time,
/// so of those that began before it only the last is kept.
#[derive(Default)]
pub(crate) struct TunnelTimes(Vec<Range<CaptureTime>>);

impl TunnelTimes {
    pub fn stored_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put(out, [self.0.len() as u64]);
        self.0.iter().for_each(|span| put_times(out, [span.start, span.end]));
    }

    /// Reads what [`put`](Self::put) wrote.
    pub fn take(input: &mut &[u8]) -> Option<TunnelTimes> {
        let mut all = TunnelTimes::default();
        for _ in 0..take::<1>(input)?[0] {
            let [start, end] = take_times(input)?;
            all.declare(start..end, CaptureTime::ZERO);
        }
        Some(all)
    }

    pub fn declare(&mut self, new: Range<CaptureTime>, settled: CaptureTime) {
        let first = self.0.partition_point(|span| span.end < new.start);
        let last = self.0.partition_point(|span| span.start <= new.end).max(first);
        let joined = self.0[first..last].iter().fold(new, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(first..last, [joined]);
        self.0.drain(..self.0.partition_point(|span| span.start < settled).saturating_sub(1));
    }

    /// Whether a record with this window is marked. `lacks_packets` says whether it is one-way or has gaps.
    #[inline]
    pub fn touch(&self, window: &Range<CaptureTime>, lacks_packets: impl FnOnce() -> bool) -> bool {
        let next = self.0.iter().find(|span| span.end > window.start);
        next.is_some_and(|span| span.start < window.end) && lacks_packets()
    }
}
