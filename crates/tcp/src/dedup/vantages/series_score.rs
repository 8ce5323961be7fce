//! Whether a direction's vantages are in series or in parallel.

use crosstap_packet::{Flags, Marks};

use super::Vantages;
use super::ack_evidence::AckEvidence;
use super::observe::Sighting;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap;
use crate::seq::SegmentExt;
use crate::sequence::Ack;
use crate::stored::{Reader, Stored};

/// A packet that echoes one at another vantage adds this much. One that a vantage brings from behind takes one off.
const MATCH: i8 = 4;
/// A vantage that joins after the SYN has this much against it.
const MISSED_SYN: i8 = 2;
const PROOF: i8 = 24;
const LEAST: i8 = -16;

/// Above zero the vantages count as in series for now, and from [`PROOF`] for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeriesScore(i8);

impl SeriesScore {
    pub const PROOF: SeriesScore = SeriesScore(PROOF);

    #[inline]
    pub fn says_series(self) -> bool {
        self.0 > 0
    }

    /// Whether it is no more than one echo at a vantage that joined late.
    pub fn is_slight(self) -> bool {
        self.0 <= MATCH - MISSED_SYN
    }

    #[inline]
    pub fn is_proof(self) -> bool {
        self.0 >= PROOF
    }
}

impl Stored for SeriesScore {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn get(input: &mut Reader) -> Option<SeriesScore> {
        i8::get(input).map(SeriesScore)
    }
}

impl Vantages {
    pub(super) fn update_series_score(&mut self, sighting: &Sighting, sender: &HalfConnection) {
        if self.series_score.is_proof() {
            return;
        }
        let Sighting { segment, joins, .. } = *sighting;
        let (is_syn, before) = (segment.flags.any(Flags::SYN), self.series_score.0);
        let mut series_score = before;
        if joins && !is_syn && sender.has(SeenFlags::ANY_SYN) && before <= 0 {
            series_score = series_score.saturating_sub(MISSED_SYN);
        }
        let mut acks = self.extras.as_ref().map_or_else(AckEvidence::default, |extras| extras.acks);
        let match_score = match acks.check(sighting, &self.list[sighting.at], sender) {
            Some(true) if same_tap::lacks_id_and_timestamp(segment) => MATCH / 2,
            Some(true) => MATCH,
            Some(false) if !joins && segment.span() == 0 => -MATCH,
            _ => self.match_score(sighting, sender),
        };
        self.series_score = SeriesScore(match match_score {
            // A SYN is not retransmitted as soon as a copy of it would come.
            MATCH if is_syn => PROOF,
            _ if self.repeats_joining_packet(sighting) => series_score.max(0) + 2 * MATCH,
            0 if sighting.is_new() && sighting.was_behind && !joins => {
                series_score.saturating_sub(1).max(LEAST)
            }
            _ => series_score.saturating_add(match_score).max(LEAST),
        });
        if joins && (sighting.is_newest() || segment.marks.any(Marks::SACK)) {
            self.joining_packet = Some(sighting.fingerprint);
        }
        if self.in_series() {
            // This sighting is about to be counted as a copy.
            let earlier = std::mem::take(&mut acks.trailing).saturating_sub(1);
            self.copies = self.copies.wrapping_add(if before <= 0 { earlier.into() } else { 0 });
        }
        let acks = if self.series_score.is_proof() { AckEvidence::default() } else { acks };
        if self.extras.is_some() || acks != AckEvidence::default() {
            self.edit_extras(|extras| extras.acks = acks);
        }
        if self.in_series() && before <= 0 {
            // In parallel the vantages kept neither holes nor counts. One that shows the SYN will replay everything.
            for (at, vantage) in self.list.iter_mut().enumerate().filter(|(_, vantage)| vantage.active) {
                let leads = at != sighting.at && vantage.missed == 0;
                vantage.pending_copies *= u32::from(!leads);
                if leads && vantage.stream.next == sender.stream.next {
                    vantage.stream = sender.stream.clone();
                } else if !is_syn {
                    vantage.stream.edit_counters(|counters| *counters = sender.stream.counters());
                }
            }
        }
    }

    /// Whether a vantage has reached the packet with which another one joined ahead of it.
    fn repeats_joining_packet(&self, sighting: &Sighting) -> bool {
        let segment = sighting.segment;
        self.joining_packet == Some(sighting.fingerprint)
            && sighting.was_behind
            && !sighting.is_new()
            && self.list[sighting.at].fingerprint != sighting.fingerprint
            && (segment.ip_id != 0
                || segment.marks.any(Marks::TIMESTAMPS | Marks::SACK)
                || self.list[sighting.at].missed > 1)
    }

    /// How strongly a sighting looks like the copy of one at another vantage.
    fn match_score(&self, sighting: &Sighting, sender: &HalfConnection) -> i8 {
        let Sighting { segment, at, fingerprint, coverage, in_order_on_vantage, joins, .. } = *sighting;
        if sighting.has_newer_numbers || !sighting.timely {
            return 0;
        }
        let own = &self.list[at];
        let others =
            || self.list.iter().enumerate().filter(|(other, vantage)| *other != at && vantage.active);
        let repeats_fingerprint = others().any(|(_, vantage)| vantage.fingerprint == fingerprint);
        if segment.span() > 0 {
            let retransmitted_later = segment.len > 0
                && others().all(|(_, vantage)| {
                    vantage.stream.next == segment.end() && fingerprint.counts_up_from(vantage.fingerprint)
                });
            let maybe_original = self.series_score.0 < -MISSED_SYN && sighting.may_be_late_original(sender);
            let follows = in_order_on_vantage
                || repeats_fingerprint
                || (segment.flags.any(Flags::SYN) && own.missed > 0);
            return if coverage.repeated > 0 && follows && !retransmitted_later && !maybe_original {
                MATCH
            } else {
                0
            };
        }
        let advances = Ack::of(segment, own.highest_ack()) == Ack::Advances;
        // Picked up midway, a stream of pure ACKs has no SYN to echo, but it has its first packet.
        let repeats_first = advances && !sender.has(SeenFlags::ANY_SYN) && segment.ack() == sender.first_ack;
        match () {
            _ if sighting.is_new() => 0,
            _ if repeats_fingerprint && (joins || same_tap::is_distinctive(segment)) => MATCH,
            _ if repeats_first => MATCH,
            // Without an IP ID, it may as well be a duplicate ACK.
            _ => (repeats_fingerprint && advances).into(),
        }
    }
}
