//! Stalls that rest on the silence of a tap whose feed had a gap.
//!
//! The tap behind a dead link may be dark, so a stall counts on its link whatever the gaps. But in a series of three, a gap
//! of the middle tap looks the same while the link behind it is dead. A direction that flowed until it stopped rules that
//! out. One that stopped after a pause is *blind*, and names no link until the tap has watched a retry fail to come.
//!
//! The silence of a tap that is behind proves nothing, and neither do its packets while they come out of turn.

use crosstap_record::{Fate, Passage};
use crosstap_timing::CaptureTime;

use super::Vantages;
use super::extras::{Link, LinkLoss};
use super::passages::{BookedDirection, BookingMoment};
use super::route::Hop;
use crate::sequence::LONGEST_TIMER;

impl Hop<'_> {
    /// Whether a gap of its downstream tap would leave open where the direction has stopped. It is one of `hops`.
    pub(super) fn may_hide_later_stop(&self, hops: &[Hop]) -> bool {
        self.down.since - self.down.latest > LONGEST_TIMER && hops.iter().any(|next| next.at[0] == self.at[1])
    }
}

impl Vantages {
    /// Takes out of a passage what a gap leaves unproven, and gives back what has been proven since.
    pub(super) fn weigh_gaps(
        &self,
        passage: &mut Passage,
        hops: &[Hop],
        moment: &BookingMoment,
        direction: &BookedDirection,
    ) {
        let link = (passage.up, passage.down);
        let entry = self.link_losses().iter().find(|own| own.link == link).copied().unwrap_or_default();
        let hop = hops.iter().find(|hop| hop.link() == link);
        let had_gap = |since: CaptureTime| (direction.had_gap)(passage.down, since);
        let may_hide = entry.may_hide_later_stop
            || hop.is_some_and(|hop| passage.is_stopped() && hop.may_hide_later_stop(hops));
        let is_suspect = entry.is_blind || (may_hide && passage.new_stop().is_some_and(had_gap));
        // The tap may be about to show the latest retry.
        let is_watched = |hop: &Hop| {
            let latest = moment.full_time(hop.up.latest);
            direction.now.saturating_since(latest) > moment.lag.widen() && !had_gap(latest)
        };
        let with_new = entry.unproven.saturating_add_signed(passage.lost);
        // A stop is proven by a retry that both taps have watched on time.
        let retried = hop.filter(|_| passage.is_stopped()).map(|hop| moment.full_time(hop.up.latest));
        let stopped = passage.ended_stall.filter(|_| passage.stalled.is_none()).map(|(since, _)| since);
        let since = retried.into_iter().chain(stopped).fold(moment.period_start(), Ord::min);
        let is_behind = [passage.up, passage.down].iter().any(|&tap| (direction.is_behind)(tap, since));
        if is_behind && passage.fate == Fate::Bypassed {
            passage.fate = Fate::Unknown;
        }
        passage.unseen.take_if(|_| is_behind);
        if is_behind || (is_suspect && !(passage.is_stopped() && hop.is_some_and(is_watched))) {
            passage.is_blind = is_suspect && (passage.is_stopped() || entry.holds_flight);
            passage.unproven = if passage.is_stopped() { with_new } else { 0 };
            passage.set_aside = std::mem::take(&mut passage.lost);
            (passage.lossy_directions, passage.stalled, passage.ended_stall) = (0, None, None);
            passage.fate = if passage.is_stopped() { Fate::Unknown } else { passage.fate };
        } else if passage.is_stopped() {
            passage.set_aside = -entry.unproven.cast_signed();
            passage.lost = with_new.cast_signed();
            passage.lossy_directions |= i8::from(entry.unproven > 0 && entry.unproven == entry.booked);
        } else {
            let left_out = if direction.is_left_out { with_new } else { entry.unproven };
            passage.unproven = left_out.min(hop.map_or(0, |hop| hop.retries_so_far(moment.ack)));
        }
    }

    pub(super) fn blind_link(&self) -> Option<Link> {
        self.link_losses().iter().find(|entry| entry.is_blind).map(|entry| entry.link)
    }
}

impl LinkLoss {
    pub(super) fn mark_gaps_booked(&mut self, passage: Option<&Passage>) {
        (self.unproven, self.is_blind) = passage.map_or((0, false), |own| (own.unproven, own.is_blind));
        self.may_hide_later_stop = false;
    }
}
