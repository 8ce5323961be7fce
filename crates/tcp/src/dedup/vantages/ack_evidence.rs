//! Evidence of vantages in series, in a direction that carries only acknowledgements.
//!
//! Such a direction has no payload that could be seen twice. Instead one ACK that advanced the
//! acknowledgement number is remembered. When another vantage reaches that number, it sees that very packet
//! if it is in series, and a different one if it is in parallel.

use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::AckEffect;
use crate::stored::{Stored, stored_struct};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AckEvidence {
    /// The packet that another vantage is expected to show, and its acknowledgement number.
    awaited: Option<(Fingerprint, SeqNumber)>,
    /// Pure ACKs that one vantage has seen late, since it last skipped the awaited one. They were counted as
    /// packets, and become copies if the vantages turn out to be in series.
    pub(super) trailing: u32,
    trailing_vantage: u8,
}

stored_struct!(AckEvidence { awaited, trailing, trailing_vantage });

impl AckEvidence {
    /// Whether a vantage that has reached the awaited packet showed it. `None` if the sighting proves
    /// nothing. `highest_ack` is the direction's, over all its vantages.
    pub(super) fn check(
        &mut self,
        sighting: &PlacedSighting,
        vantage: &Vantage,
        highest_ack: SeqNumber,
        raises_highest: bool,
    ) -> Option<bool> {
        let segment = sighting.segment;
        let (is_pure_ack, advances) =
            (segment.seq_len() == 0, AckEffect::of(segment, vantage.highest_ack()) == AckEffect::Advances);
        let reached = self.awaited.take_if(|&mut (_, ack)| {
            advances
                && !ack.is_after(segment.ack())
                && vantage.highest_ack().is_none_or(|own| ack.is_after(own))
        });
        let was_seen = reached.map(|(fingerprint, _)| fingerprint == sighting.fingerprint);
        let trails = is_pure_ack && !sighting.is_new() && (advances || highest_ack.is_after(segment.ack()));
        if was_seen == Some(false) || (trails && usize::from(self.trailing_vantage) != sighting.at) {
            (self.trailing, self.trailing_vantage) = (0, sighting.at as u8);
        }
        self.trailing = self.trailing.saturating_add(trails.into());
        if self.awaited.is_none() && is_pure_ack && raises_highest {
            self.awaited = Some((sighting.fingerprint, segment.ack()));
        }
        // Until a higher acknowledgement has been seen, a match may just be a duplicate ACK.
        was_seen.filter(|&was_seen| !was_seen || highest_ack.is_after(segment.ack()))
    }
}
