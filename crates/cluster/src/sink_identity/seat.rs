//! Which of several copies of a cluster's only node may run. They have no peer in common, only the sink.
//!
//! The file `nodes/CLUSTER.seat` names the one that runs, which reads it all the time. Another first writes a claim
//! there. The holder answers with a higher number, and if none does, the claimant holds the seat.

use bytes::Bytes;
use crosstap_export::layout::{MARKER_PREFIX, NODES};
use crosstap_host::sealed::{seal, unseal};

/// The higher one counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat {
    number: u64,
    /// Otherwise it is only claimed.
    pub is_held: bool,
    /// Names a data directory during one boot of its host. Its lock shows that no earlier process from there still runs.
    place: u64,
}

#[derive(Debug, PartialEq)]
pub enum SeatStep {
    Stay,
    /// After a claim, the next look is due only once a holder would have answered.
    Write(Seat),
    /// Another copy runs, so this one's disk is behind.
    Yield,
}

impl Seat {
    pub fn path(marker: &str) -> String {
        format!("{NODES}/{}.seat", marker.trim_start_matches(MARKER_PREFIX))
    }

    /// A damaged file may have been anybody's, and outranks nobody.
    pub fn parse(file: &[u8]) -> Seat {
        let sound = || {
            let [number, is_held, place] = Vec::from_iter(str::from_utf8(unseal(file)?).ok()?.split(' '))[..]
            else {
                return None;
            };
            Some(Seat {
                number: number.parse().ok()?,
                is_held: is_held.parse().ok()?,
                place: place.parse().ok()?,
            })
        };
        sound().unwrap_or(Seat { number: 0, is_held: false, place: 0 })
    }

    /// Whether the process that wrote this seat must end, now that the sink has `found`.
    pub fn yields_to(self, found: Seat) -> bool {
        found > self && found.place != self.place && found.is_held >= self.is_held
    }

    pub fn bytes(self) -> Bytes {
        seal(format!("{} {} {}", self.number, self.is_held, self.place).as_bytes()).into()
    }
}

/// What the process at `place` does, which last wrote `own`, and now finds `found`. The clock keeps the numbers in order
/// for one that starts in an older copy of the sink.
pub fn next_step(place: u64, own: Option<Seat>, found: Option<Seat>, clock_s: u64) -> SeatStep {
    let number = own.max(found).map_or(0, |seat| seat.number).max(clock_s).saturating_add(1);
    match (own, found) {
        (None, _) => {
            let is_held = found.is_none_or(|found| found.is_held && found.place == place);
            SeatStep::Write(Seat { number, is_held, place })
        }
        (Some(own), Some(found)) if own.yields_to(found) => SeatStep::Yield,
        (Some(own), _) if !own.is_held => SeatStep::Write(Seat { is_held: true, ..own }),
        _ if own == found => SeatStep::Stay,
        _ => SeatStep::Write(Seat { number, is_held: true, place }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two processes read and write in the order of these bits, and then in turn. Returns which are left.
    fn contest(order: u32, mut file: Option<Seat>, first: Option<Seat>) -> [bool; 2] {
        let (mut own, mut due) = ([first, None], [SeatStep::Stay, SeatStep::Stay]);
        for who in (0..14).map(|bit| order as usize >> bit & 1).chain([0, 0, 1, 1].repeat(5)) {
            due[who] = match due[who] {
                SeatStep::Stay => next_step(who as u64 + 1, own[who], file, 0),
                SeatStep::Write(seat) => {
                    (file, own[who]) = (Some(Seat::parse(&seat.bytes())), Some(seat));
                    SeatStep::Stay
                }
                SeatStep::Yield => SeatStep::Yield,
            };
        }
        due.map(|step| step != SeatStep::Yield)
    }

    #[test]
    fn exactly_one_copy_is_left_in_whatever_order_their_requests_come() {
        let [first, third] = [1, 3].map(|place| Some(Seat { number: 5, is_held: true, place }));
        for (file, own) in
            [(None, None), (first, None), (first, first), (third, None), (Some(Seat::parse(b"")), first)]
        {
            for order in 0..1 << 14 {
                let [a, b] = contest(order, file, own);
                assert!(a != b, "{file:?} {own:?} {order:b}: {a}");
            }
        }
    }
}
