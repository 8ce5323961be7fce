//! Which of a tap's vantages a sighting belongs to.
//!
//! Another TTL at a tap has two causes. If the tap shows a packet twice, as a mirror of a router's both sides does, each
//! TTL is a vantage. If the route to the tap has become longer or shorter, the vantage is still the same, and must keep
//! its stream, or what the change has lost could not be placed.

use crosstap_packet::{Flags, Segment, TapId};

use super::Vantages;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::{Fingerprint, LATE_COPY_DELAY, lacks_id_and_timestamp};
use crate::segment_kinds::is_next_probe;
use crate::seq::SegmentExt;
use crate::sequence::{SegmentContext, fits_timer};

const MAX_VANTAGES: usize = 250;
/// Further TTLs at a tap share its last vantage.
const MAX_VANTAGES_PER_TAP: usize = 4;
const MAX_FORMER_TTLS: usize = 16;

impl Vantages {
    /// The index of a sighting's vantage, which is inactive if new, and the TTL that this had. `None` if there is no room for it.
    pub(super) fn find(
        &mut self,
        tap: TapId,
        segment: &Segment,
        sender: &mut HalfConnection,
        context: &SegmentContext,
    ) -> Option<(usize, u8)> {
        let ttl = segment.ttl;
        let at_tap = || self.list.iter().enumerate().filter(|(_, vantage)| vantage.tap == tap);
        let with_ttl =
            |is_active| at_tap().find(|(_, own)| own.active == is_active && [ttl, 0].contains(&own.ttl));
        let rerouted =
            || at_tap().find(|(_, own)| own.active && self.has_not_shown(own, segment, sender, context));
        let Some((at, _)) = with_ttl(true).or_else(rerouted).or_else(|| with_ttl(false)) else {
            if at_tap().count() >= MAX_VANTAGES_PER_TAP || self.list.len() >= MAX_VANTAGES {
                return at_tap().next_back().map(|(at, own)| (at, own.ttl));
            }
            // Few directions get a fourth.
            self.list.reserve_exact(1);
            self.list.push(Vantage { tap, ttl, ..Vantage::default() });
            return Some((self.list.len() - 1, ttl));
        };
        let former = std::mem::replace(&mut self.list[at].ttl, ttl);
        if sender.tap == tap && [former, 0].contains(&sender.ttl) {
            sender.ttl = ttl;
        }
        if ![ttl, 0].contains(&former) && is_settled(segment, context) && !self.had_ttl(tap, former) {
            self.edit_extras(|extras| {
                let earlier = extras.former_ttls.iter().copied();
                extras.former_ttls =
                    [(tap, former)].into_iter().chain(earlier).take(MAX_FORMER_TTLS).collect();
            });
        }
        Some((at, former))
    }

    /// Whether only its TTL tells a traceroute's probe from the earlier ones at a tap.
    pub(super) fn is_next_bare_probe(&self, tap: TapId, segment: &Segment) -> bool {
        let highest = || self.active().filter(|own| own.tap == tap).map(|own| own.ttl).max();
        lacks_id_and_timestamp(segment)
            && is_next_probe(segment, 0)
            && highest().is_some_and(|ttl| is_next_probe(segment, ttl))
    }

    fn had_ttl(&self, tap: TapId, ttl: u8) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.former_ttls.contains(&(tap, ttl)))
    }

    /// Whether a sighting with another TTL is a transmission that a vantage at its tap has not shown.
    fn has_not_shown(
        &self,
        own: &Vantage,
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> bool {
        let latest = own.latest(self.active().count() == 1, self.copies, sender, context);
        let silence = segment.short_time() - own.latest;
        if segment.flags.any(Flags::SYN) {
            // A traceroute raises the TTL with each probe.
            return (segment.ttl > own.ttl && latest.is_older_than(segment))
                || self.is_next_bare_probe(own.tap, segment);
        }
        if Fingerprint::of(segment) == own.fingerprint && silence <= LATE_COPY_DELAY {
            return false;
        }
        let is_beyond = match segment.seq_len() {
            0 => segment.seq().is_after(latest.stream.next),
            _ => latest.seen_len(segment) == 0,
        };
        let seems_sent_anew = match segment.seq_len() {
            0 => {
                let is_level = (Some(segment.ack()), segment.seq()) == (latest.ack, latest.stream.next);
                segment.flags.any(Flags::RST) || (is_level && sender.has(SeenFlags::ANY_SYN))
            }
            _ => {
                let is_asked_for = context.peer_repeats_ack || fits_timer(silence, context.rtt);
                (is_asked_for && context.ack == Some(segment.seq())) || self.owes_repeat(own, sender)
            }
        };
        // A packet that passes the tap a second time has a lower TTL.
        let is_other_route =
            (segment.ttl > own.ttl && is_settled(segment, context)) || self.had_ttl(own.tap, segment.ttl);
        // Where a tap is known to show each packet twice, only the headers are believed.
        // The handshake can have shown that before its second side has a vantage.
        let is_only_one = self.active().filter(|other| other.tap == own.tap).count() == 1
            && !(self.list.len() == 1 && self.series_score.is_proof());
        is_beyond || latest.is_older_than(segment) || (is_only_one && (seems_sent_anew || is_other_route))
    }
}

/// Whether a mirror that shows two TTLs has had time to show both.
fn is_settled(segment: &Segment, context: &SegmentContext) -> bool {
    segment.short_time() - context.origin.time > LATE_COPY_DELAY
}
