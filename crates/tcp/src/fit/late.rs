//! Finds the connection of a *late* segment, which is analysed after segments that other taps saw later.
//!
//! Its numbers can be far behind the connection's, so that it does not fit. Its time then says whose it is.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_timing::{CaptureTime, Micros};

use super::{ANSWER, Fit, IN_SEQUENCE};
use crate::connection::{FullState, SeenFlags};
use crate::{Connection, Rules};

/// How surely a late segment is a connection's. Greater is surer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LateClaim {
    is_proved: bool,
    /// From the segment to the nearest time at which the connection was running.
    distance: Reverse<Micros>,
    fit: Option<Fit>,
}

impl LateClaim {
    /// Of a connection that was silent at the segment's time, but whose numbers are near.
    pub(crate) const NEAR: LateClaim =
        LateClaim { is_proved: false, distance: Reverse(Micros::MAX), fit: None };
}

impl Connection {
    /// `None` if a late segment is another connection's.
    pub fn late_claim(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<LateClaim> {
        self.claim_during(self.began()..=self.last_seen(), tap, segment, rules)
    }

    /// The same for a connection whose packets, in all its pieces, were `seen` in that time.
    pub(crate) fn claim_during(
        &self,
        seen: RangeInclusive<CaptureTime>,
        tap: TapId,
        segment: &Segment,
        rules: &Rules,
    ) -> Option<LateClaim> {
        let (first, last) = seen.into_inner();
        if rules.has_expired(last, segment.time) || rules.has_expired(segment.time, first) {
            return None;
        }
        let (before, after) = (first.saturating_since(segment.time), segment.time.saturating_since(last));
        let fit = self.read(rules, |full| full.fit(tap, &self.translate(tap, segment), rules));
        let (isn, began_with_syn) = self.read(rules, |full| (full.known_isn(), full.has_syn()));
        let is_proved = match (segment.flags.any(Flags::SYN), isn) {
            (true, Some(isn)) => {
                let is_own = match segment.flags.any(Flags::ACK) {
                    true => segment.ack.wrapping_sub(isn).wrapping_sub(1) < IN_SEQUENCE,
                    false => segment.seq == isn,
                };
                (is_own || fit.is_some_and(Fit::is_certain)).then_some(true)?
            }
            (true, None) => (fit.is_some() || segment.time <= first + rules.max_skew).then_some(false)?,
            _ if began_with_syn && before > rules.max_skew => return None,
            // An attempt's numbers have not moved on, so all of its own segments fit.
            _ if after > ANSWER || self.is_half_open() => fit?.is_proof(),
            _ => fit.is_some_and(Fit::is_proof),
        };
        Some(LateClaim { is_proved, distance: Reverse(before.max(after)), fit })
    }
}

impl FullState {
    fn has_syn(&self) -> bool {
        self.resumed.is_none() && self.halves.iter().any(|sender| sender.has(SeenFlags::SYN))
    }

    /// The client's, as in its record.
    fn known_isn(&self) -> Option<u32> {
        match &self.resumed {
            Some(resumed) => resumed.origin.client_isn,
            None => self.client().map(|client| self.client_isn(client)),
        }
    }
}
