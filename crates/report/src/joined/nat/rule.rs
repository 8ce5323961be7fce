//! Which two legs are one connection. `docs/sink.md` has the rule in words, and the `connections` views in `queries/`
//! are tested against this.
//!
//! A wrong pair would name the wrong subscriber, so whatever is in doubt stays apart.

use std::net::{IpAddr, SocketAddr};

use crosstap_record::{End, Handshake, Leg, NAT64_LENGTHS, NatId, NatLeg, Record, embedded_ipv4};
use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::joined::rows::Folded;

/// How far the legs' times may lie apart: the taps' skew, and a round trip if one missed the SYN.
pub const SLACK: Micros = SECOND.times(2);
/// Candidates are sought among so many legs that began before, and so many that began after.
const NEIGHBOURS: usize = 8;

/// What has become of a leg.
pub enum Pairing<'a> {
    Joined { inside: &'a Folded, outside: &'a Folded },
    Alone { leg: &'a Folded, why: Unpaired, candidates: Vec<SocketAddr> },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unpaired {
    /// It does not show both initial sequence numbers.
    NoHandshake,
    NoOtherLeg,
    /// A third leg has the same numbers at the same time.
    Rivals,
}

/// What two legs share, even if their handshake failed: the NAT, its end, the other end's port and the client's ISN.
pub type Family = (NatId, End, u16, u32);

pub fn family(record: &Record) -> Option<Family> {
    let NatLeg { nat, end, .. } = record.nat?;
    Some((nat, end, far_end(record).port(), record.client_isn?))
}

/// The subscriber on an inside leg, and the pool's address on an outside one.
pub fn near_end(record: &Record) -> SocketAddr {
    if is_inbound(record) { record.server } else { record.client }
}

pub fn far_end(record: &Record) -> SocketAddr {
    if is_inbound(record) { record.client } else { record.server }
}

pub fn is_inbound(record: &Record) -> bool {
    record.nat.is_some_and(|leg| leg.end == End::Server)
}

pub fn is_inside(record: &Record) -> bool {
    record.nat.is_some_and(|leg| leg.leg == Leg::Inside)
}

fn server_isn(record: &Record) -> Option<u32> {
    let is_answered =
        matches!(record.handshake, Handshake::Complete | Handshake::Inferred | Handshake::HalfOpen);
    record.s2c.first_seq.filter(|_| is_answered && record.client_isn.is_some())
}

/// The inside leg and the outside leg, if these two are such and lead to the same host.
fn facing<'a>(one: &'a Record, other: &'a Record) -> Option<[&'a Record; 2]> {
    let legs = if is_inside(one) { [one, other] } else { [other, one] };
    let is_same_host = match legs.map(|leg| far_end(leg).ip()) {
        [IpAddr::V6(inside), IpAddr::V4(outside)] => {
            NAT64_LENGTHS.iter().any(|&length| embedded_ipv4(inside, length) == outside)
        }
        [inside, outside] => inside == outside,
    };
    (is_same_host && is_inside(one) != is_inside(other)).then_some(legs)
}

/// The leg nearer to the client may begin sooner only if SYNs were lost in between.
fn begin_together([inside, outside]: [&Record; 2]) -> bool {
    let [near, far] = if is_inbound(inside) { [outside, inside] } else { [inside, outside] };
    near.first_seen <= far.first_seen.saturating_add(SLACK)
        && (far.first_seen <= near.first_seen.saturating_add(SLACK) || near.c2s.retransmissions != Some(0))
}

fn is_candidate(own: &Record, other: &Record) -> bool {
    family(own) == family(other)
        && facing(own, other).is_some()
        && own.first_seen.max(other.first_seen) <= own.last_seen.min(other.last_seen).saturating_add(SLACK)
        && server_isn(own).zip(server_isn(other)).is_none_or(|(own, other)| own == other)
}

/// All legs of some families, and how they pair.
#[derive(Default)]
pub struct Kin {
    /// By family, and then by their beginning.
    legs: Vec<Folded>,
    /// For each leg, its partner.
    partners: Vec<Result<usize, Unpaired>>,
    /// For each leg, the time that any other leg overlaps if it bears on its partner.
    rests_on: Vec<Option<[CaptureTime; 2]>>,
    /// The legs in the order of [`identity`].
    by_identity: Vec<usize>,
}

fn identity(record: &Record) -> ((SocketAddr, SocketAddr, Option<u32>), CaptureTime) {
    ((record.client, record.server, record.client_isn), record.first_seen)
}

impl Kin {
    pub fn new(mut legs: Vec<Folded>) -> Kin {
        legs.sort_by_cached_key(|Folded { record, .. }| {
            (family(record), record.first_seen, !is_inside(record))
        });
        let record = |index: usize| &legs[index].record;
        let mut partners = vec![Err(Unpaired::NoHandshake); legs.len()];
        let mut rests_on = vec![None; legs.len()];
        let numbers = |index| (family(record(index)), server_isn(record(index)));
        let mut answered =
            Vec::from_iter((0..legs.len()).filter(|&index| server_isn(record(index)).is_some()));
        answered.sort_by_cached_key(|&index| numbers(index));
        // A run is the legs with the same numbers whose times overlap, directly or through others.
        let mut end = CaptureTime::ZERO;
        for run in answered.chunk_by(|&previous, &next| {
            end = end.max(record(previous).last_seen.saturating_add(SLACK));
            let goes_on = numbers(previous) == numbers(next) && record(next).first_seen <= end;
            end = if goes_on { end } else { CaptureTime::ZERO };
            goes_on
        }) {
            for &index in run {
                partners[index] = match *run {
                    [one, other] if facing(record(one), record(other)).is_some_and(begin_together) => {
                        Ok(if index == one { other } else { one })
                    }
                    [_] | [_, _] => Err(Unpaired::NoOtherLeg),
                    _ => Err(Unpaired::Rivals),
                };
                if let [first, last] | [first @ last] = *run {
                    let end = record(first).last_seen.max(record(last).last_seen);
                    rests_on[index] =
                        Some([record(first).first_seen.saturating_sub(SLACK), end.saturating_add(SLACK)]);
                }
            }
        }
        let mut by_identity = Vec::from_iter(0..legs.len());
        by_identity.sort_by_cached_key(|&index| identity(record(index)));
        Kin { legs, partners, rests_on, by_identity }
    }

    /// The leg of which `part` is a piece, or the whole.
    fn find(&self, part: &Record) -> Option<usize> {
        let after =
            self.by_identity.partition_point(|&index| identity(&self.legs[index].record) <= identity(part));
        let index = self.by_identity[after.checked_sub(1)?];
        let whole = &self.legs[index].record;
        (identity(whole).0 == identity(part).0 && part.first_seen <= whole.last_seen).then_some(index)
    }

    pub fn rests_on(&self, part: &Record) -> Option<[CaptureTime; 2]> {
        self.rests_on[self.find(part)?]
    }

    pub fn pair<'a>(&'a self, part: &'a Folded) -> Pairing<'a> {
        let Some(index) = self.find(&part.record) else {
            let why = server_isn(&part.record).map_or(Unpaired::NoHandshake, |_| Unpaired::NoOtherLeg);
            return Pairing::Alone { leg: part, why, candidates: Vec::new() };
        };
        let leg = &self.legs[index];
        match self.partners[index] {
            Ok(other) if is_inside(&leg.record) => {
                Pairing::Joined { inside: leg, outside: &self.legs[other] }
            }
            Ok(other) => Pairing::Joined { inside: &self.legs[other], outside: leg },
            Err(why) => {
                let near =
                    &self.legs[index.saturating_sub(NEIGHBOURS)..self.legs.len().min(index + NEIGHBOURS + 1)];
                let others =
                    near.iter().map(|other| &other.record).filter(|other| is_candidate(&leg.record, other));
                Pairing::Alone { leg, why, candidates: others.map(near_end).collect() }
            }
        }
    }
}
