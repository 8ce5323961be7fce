//! Whether a direction's lanes are in series or in parallel.

use crosstap_packet::{Flags, Marks};

use super::Lanes;
use super::ack_witness::AckWitness;
use super::observe::Sighting;
use crate::codec::{Reader, Wire};
use crate::mirror;
use crate::seen::Ack;
use crate::sender::{Sender, Shown};
use crate::seq;

/// A packet that echoes one at another lane adds this much. One that a lane brings from behind takes one off.
const ECHO: i8 = 4;
/// A lane that joins after the SYN has this much against it.
const MISSED_SYN: i8 = 2;
const PROOF: i8 = 24;
const LEAST: i8 = -16;

/// Above zero the lanes count as in series for now, and from [`PROOF`] for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evidence(i8);

impl Evidence {
    pub const PROOF: Evidence = Evidence(PROOF);

    #[inline]
    pub fn says_series(self) -> bool {
        self.0 > 0
    }

    /// Whether it is no more than one echo at a lane that joined late.
    pub fn is_slight(self) -> bool {
        self.0 <= ECHO - MISSED_SYN
    }

    #[inline]
    pub fn is_proof(self) -> bool {
        self.0 >= PROOF
    }
}

impl Wire for Evidence {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn get(input: &mut Reader) -> Option<Evidence> {
        i8::get(input).map(Evidence)
    }
}

impl Lanes {
    pub(super) fn weigh(&mut self, sighting: &Sighting, sender: &Sender) {
        if self.evidence.is_proof() {
            return;
        }
        let Sighting { segment, joins, .. } = *sighting;
        let (is_syn, before) = (segment.flags.any(Flags::SYN), self.evidence.0);
        let mut evidence = before;
        if joins && !is_syn && sender.has(Shown::ANY_SYN) && before <= 0 {
            evidence = evidence.saturating_sub(MISSED_SYN);
        }
        let mut acks = self.rare.as_ref().map_or_else(AckWitness::default, |rare| rare.acks);
        let echo = match acks.check(sighting, &self.list[sighting.at], sender) {
            Some(true) if mirror::is_bare(segment) => ECHO / 2,
            Some(true) => ECHO,
            Some(false) if !joins && seq::span(segment) == 0 => -ECHO,
            _ => self.echo(sighting, sender),
        };
        self.evidence = Evidence(match echo {
            // A SYN is not resent as soon as a copy of it would come.
            ECHO if is_syn => PROOF,
            _ if self.meets_witness(sighting) => evidence.max(0) + 2 * ECHO,
            0 if sighting.is_new() && sighting.was_behind && !joins => evidence.saturating_sub(1).max(LEAST),
            _ => evidence.saturating_add(echo).max(LEAST),
        });
        if joins && (sighting.is_newest() || segment.marks.any(Marks::SACK)) {
            self.witness = Some(sighting.print);
        }
        if self.in_series() {
            // This sighting is about to be counted as a copy.
            let earlier = std::mem::take(&mut acks.trailing).saturating_sub(1);
            self.copies = self.copies.wrapping_add(if before <= 0 { earlier.into() } else { 0 });
        }
        let acks = if self.evidence.is_proof() { AckWitness::default() } else { acks };
        if self.rare.is_some() || acks != AckWitness::default() {
            self.edit_rare(|rare| rare.acks = acks);
        }
        if self.in_series() && before <= 0 {
            // In parallel the lanes kept neither holes nor counts. One that shows the SYN will replay everything.
            for (at, lane) in self.list.iter_mut().enumerate().filter(|(_, lane)| lane.active) {
                let leads = at != sighting.at && lane.missed == 0;
                lane.owed *= u32::from(!leads);
                if leads && lane.stream.next == sender.stream.next {
                    lane.stream = sender.stream.clone();
                } else if !is_syn {
                    lane.stream.edit_tally(|tally| *tally = sender.stream.tally());
                }
            }
        }
    }

    /// Whether a lane has reached the packet with which another one joined ahead of it.
    fn meets_witness(&self, sighting: &Sighting) -> bool {
        let segment = sighting.segment;
        self.witness == Some(sighting.print)
            && sighting.was_behind
            && !sighting.is_new()
            && self.list[sighting.at].print != sighting.print
            && (segment.ip_id != 0
                || segment.marks.any(Marks::TIMESTAMPS | Marks::SACK)
                || self.list[sighting.at].missed > 1)
    }

    /// How strongly a sighting looks like the copy of one at another lane.
    fn echo(&self, sighting: &Sighting, sender: &Sender) -> i8 {
        let Sighting { segment, at, print, cover, in_order_on_lane, joins, .. } = *sighting;
        if sighting.has_newer_numbers || !sighting.timely {
            return 0;
        }
        let own = &self.list[at];
        let others = || self.list.iter().enumerate().filter(|(other, lane)| *other != at && lane.active);
        let repeats_print = others().any(|(_, lane)| lane.print == print);
        if seq::span(segment) > 0 {
            let resent_later = segment.len > 0
                && others().all(|(_, lane)| {
                    lane.stream.next == seq::end(segment) && print.counts_up_from(lane.print)
                });
            let maybe_original = self.evidence.0 < -MISSED_SYN && sighting.may_be_late_original(sender);
            let follows =
                in_order_on_lane || repeats_print || (segment.flags.any(Flags::SYN) && own.missed > 0);
            return if cover.repeated > 0 && follows && !resent_later && !maybe_original { ECHO } else { 0 };
        }
        let advances = Ack::of(segment, own.highest_ack()) == Ack::Advances;
        // Picked up midway, a stream of bare acknowledgements has no SYN to echo, but it has its first packet.
        let repeats_first = advances && !sender.has(Shown::ANY_SYN) && segment.ack == sender.first_ack;
        match () {
            _ if sighting.is_new() => 0,
            _ if repeats_print && (joins || mirror::is_distinctive(segment)) => ECHO,
            _ if repeats_first => ECHO,
            // Without an IP ID, it may as well be a duplicate ACK.
            _ => (repeats_print && advances).into(),
        }
    }
}
