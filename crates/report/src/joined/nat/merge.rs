//! How each column of a connection follows from its two legs. `docs/sink.md` has the rules as a table, and the
//! `connections` views in `queries/` are tested against this.

use crosstap_export::Labels;
use crosstap_record::{Direction, Inferred, PartialReasons, Record, Taps};

use super::rule::{is_inbound, is_inside};
use crate::RecordFilter;
use crate::joined::combine::union;

/// One direction on its way through the NAT.
#[derive(Clone, Copy)]
pub struct Crossing<'a> {
    up: &'a Direction,
    down: &'a Direction,
}

/// What the client sent, and what the server sent.
pub fn crossings<'a>(inside: &'a Record, outside: &'a Record) -> [Crossing<'a>; 2] {
    let [near, far] = if is_inbound(inside) { [outside, inside] } else { [inside, outside] };
    [Crossing { up: &near.c2s, down: &far.c2s }, Crossing { up: &far.s2c, down: &near.s2c }]
}

pub fn merge(inside: &Record, outside: &Record) -> Record {
    let [c2s, s2c] = crossings(inside, outside).map(Crossing::merge);
    Record {
        first_seen: inside.first_seen.min(outside.first_seen),
        last_seen: inside.last_seen.max(outside.last_seen),
        path: outside.path,
        partial_reasons: PartialReasons(inside.partial_reasons.0 | outside.partial_reasons.0),
        missing_taps: union([&inside.missing_taps, &outside.missing_taps].into_iter()),
        c2s,
        s2c,
        ..inside.clone()
    }
}

fn lost_between(leg: &Direction) -> i64 {
    leg.signed(Inferred::LostBetweenTaps).unwrap_or(0)
}

/// The segments that its first tap saw twice. `None` unless its taps saw all that passed them.
fn repeats(leg: &Direction) -> Option<i64> {
    let resent =
        leg.signed(Inferred::Retransmissions).filter(|_| !leg.taps.is_empty() && leg.gap_bytes <= Some(0))?;
    Some(resent.saturating_sub(leg.signed(Inferred::LostBeforeTap)?))
}

/// The same for its last tap.
fn repeats_leaving(leg: &Direction) -> Option<i64> {
    Some(repeats(leg)?.saturating_sub(lost_between(leg)))
}

impl Crossing<'_> {
    /// The segments that left the upstream leg's taps twice, and reached the downstream leg's only once.
    pub fn lost_in_nat(self) -> Option<i64> {
        let Crossing { up, down } = self;
        Some(repeats_leaving(up)?.saturating_sub(repeats(down)?)).filter(|&lost| lost >= 0)
    }

    fn merge(self) -> Direction {
        let Crossing { up, down } = self;
        let mut whole = Direction {
            sightings: up.sightings.saturating_add(down.sightings),
            sighted_bytes: up.sighted_bytes.saturating_add(down.sighted_bytes),
            taps: union([&up.taps, &down.taps].into_iter()),
            ..if up.taps.is_empty() && !down.taps.is_empty() { down } else { up }.clone()
        };
        if up.taps.is_empty() || down.taps.is_empty() {
            return whole;
        }
        let (before, in_nat, behind) = (lost_between(up), self.lost_in_nat(), lost_between(down));
        let between = in_nat.map(|lost| lost.saturating_add(before).saturating_add(behind));
        whole.set_signed(Inferred::LostBetweenTaps, between);
        whole.set_signed(Inferred::LostAfterTap, down.signed(Inferred::LostAfterTap));
        whole.lost_between = match (&up.taps[..], &down.taps[..]) {
            _ if in_nat <= Some(before.max(behind).max(0)) => {
                if behind > before { down } else { up }.lost_between
            }
            (&[up], &[down]) => Some((up, down)),
            // A record does not say which of its taps is nearest.
            _ => None,
        };
        whole
    }
}

/// A filter's link, taken for a NAT's. That is named by the taps nearest to it, as in `peer-a+peer-b>access`.
#[derive(Clone, Copy)]
pub struct NatLink<'a> {
    up: &'a str,
    down: &'a str,
}

impl<'a> NatLink<'a> {
    pub fn of(filter: &'a RecordFilter) -> Option<NatLink<'a>> {
        filter.link.as_ref()?.split_once('>').map(|(up, down)| NatLink { up, down })
    }

    /// Finds the records that it [may have hit](NatLink::may_have_hit), among those in a filter's time.
    pub fn filter(self, &RecordFilter { time, active, .. }: &RecordFilter) -> RecordFilter {
        let tap = (!self.up.contains('+')).then(|| self.up.into());
        RecordFilter { time, active, tap, only_legs: true, retransmitted: true, ..RecordFilter::default() }
    }

    /// Whether this leg's taps end where the link begins, and segments have left them twice.
    pub fn may_have_hit(self, leg: &Record, labels: &Labels) -> bool {
        let towards_nat = if is_inside(leg) == is_inbound(leg) { &leg.s2c } else { &leg.c2s };
        leg.nat.is_some() && repeats_leaving(towards_nat) > Some(0) && self.follows(&towards_nat.taps, labels)
    }

    fn follows(self, taps: &Taps, labels: &Labels) -> bool {
        let names = || taps.iter().map(|&tap| labels.tap_name(tap));
        names().any(|name| has(self.up, name))
            && names().all(|name| has(self.up, name) || !has(self.down, name))
    }

    /// What a connection has lost on it, and the packets of the directions that have.
    pub fn loss(self, inside: &Record, outside: &Record, labels: &Labels) -> (i64, i64) {
        let is_on_it = |Crossing { up, down }: &Crossing| {
            self.follows(&up.taps, labels)
                && down.taps.iter().any(|&tap| has(self.down, labels.tap_name(tap)))
        };
        let lossy = crossings(inside, outside).into_iter().filter(is_on_it).filter_map(|crossing| {
            Some((crossing.lost_in_nat().filter(|&lost| lost > 0)?, crossing.up.signed(Inferred::Packets)?))
        });
        lossy.fold((0, 0), |all, own| (own.0.saturating_add(all.0), own.1.saturating_add(all.1)))
    }
}

fn has(end: &str, tap: &str) -> bool {
    end.split('+').any(|name| name == tap)
}
