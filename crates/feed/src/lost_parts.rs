//! The parts of a tap that have lost a direction: single mirrors and interfaces, and the [sides](crate::sides) of links.
//!
//! A new agent may never see such a part whole, so it inherits them all, by hashes of their names.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crosstap_packet::{Stations, TrafficSource};
use crosstap_slice::BothWays;
use crosstap_timing::CaptureTime;
use siphasher::sip::SipHasher13;

use crate::darkness::DARK;
use crate::sides::{MAX_SIDES, Side, Sides, start_of_loss};

/// The tap is not told that a direction has only moved, so such parts add up. Beyond so many, the oldest is forgotten.
const MOST_LOST: usize = 32;

#[derive(Default)]
pub(crate) struct LostParts {
    /// Since when.
    lost: BTreeMap<u64, CaptureTime>,
    /// Those that were whole for the agent before, and have not been watched since this one `began`.
    expected: BTreeMap<u64, Option<u8>>,
    began: CaptureTime,
    /// As of the last review.
    whole: Vec<TrafficSource>,
    /// Since when the whole tap has lacked a direction.
    tap_lacks_since: Option<CaptureTime>,
}

impl LostParts {
    /// Call it before the sides' review. One that was busy for the agent before owes its traffic from its first frame on.
    pub fn hand_over(&mut self, sides: &mut Sides) {
        for side in sides.all_mut() {
            if self.expected.remove(&name_of_side(&side.stations)).is_some() {
                side.inherit(self.began);
            }
        }
    }

    /// Call it once in each window. A symmetric tap's sides come and go with its hosts, so none is handed on.
    pub fn review<'a>(
        &mut self,
        now: CaptureTime,
        (sides, is_symmetric): (&[Side], bool),
        tap_lacks_since: Option<CaptureTime>,
        mirrors: impl Iterator<Item = (TrafficSource, &'a mut BothWays)>,
    ) {
        self.whole.clear();
        self.tap_lacks_since = tap_lacks_since;
        let unseen = self.expected.values().filter(|percent| percent.is_none()).count();
        // An only side is the port itself.
        let hands_on = !is_symmetric && unseen + sides.iter().filter(|side| side.is_expected).count() > 1;
        for side in sides {
            let part = name_of_side(&side.stations);
            self.handle_part(part, side.lost_since, side.is_whole);
            self.whole.extend(
                (hands_on && side.is_expected).then_some(TrafficSource::WholePart { part, both_ways: None }),
            );
        }
        if now.saturating_since(self.began) >= DARK && sides.iter().any(|side| side.is_whole) {
            for (part, _) in self.expected.extract_if(.., |_, percent| percent.is_none()) {
                // Otherwise it may only have found no place.
                if sides.len() < MAX_SIDES {
                    self.lost.entry(part).or_insert(start_of_loss(self.began, now));
                }
            }
        }
        for (source, both_ways) in mirrors {
            let part = name_of_mirror(source);
            if let Some(percent) =
                self.expected.remove(&part).flatten().filter(|_| !self.lost.contains_key(&part))
            {
                both_ways.inherit(percent, self.began);
            }
            let (lost, percent) = (both_ways.lost_until(now), both_ways.percent());
            self.handle_part(part, lost.map(|lost| lost.span.start), percent.is_some());
            self.whole.extend(percent.map(|_| TrafficSource::WholePart { part, both_ways: percent }));
        }
        if self.lost.len() > MOST_LOST {
            let oldest = self.lost.values().copied().min();
            self.lost.retain(|_, since| Some(*since) != oldest);
        }
    }

    fn handle_part(&mut self, part: u64, lost_since: Option<CaptureTime>, is_whole: bool) {
        match lost_since {
            Some(since) => _ = self.lost.entry(part).or_insert(since),
            None if is_whole => _ = self.lost.remove(&part),
            None => {}
        }
    }

    /// Takes one of what was left [`for_next_agent`](Self::for_next_agent), which `began` at this time.
    pub fn inherit(&mut self, source: TrafficSource, began: CaptureTime) {
        self.began = began;
        match source {
            TrafficSource::LostPart { part, since } => _ = self.lost.insert(part, since.min(began)),
            TrafficSource::WholePart { part, both_ways } => _ = self.expected.insert(part, both_ways),
            _ => {}
        }
    }

    /// A part that has gone with the whole tap's direction is no loss of its own.
    fn own(&self) -> impl Iterator<Item = (u64, CaptureTime)> {
        let is_own = |since: CaptureTime| self.tap_lacks_since.is_none_or(|tap| tap.abs_diff(since) > DARK);
        self.lost.iter().map(|(&part, &since)| (part, since)).filter(move |&(_, since)| is_own(since))
    }

    pub fn starts(&self) -> impl Iterator<Item = CaptureTime> {
        self.own().map(|(_, since)| since)
    }

    pub fn for_next_agent(&self) -> impl Iterator<Item = TrafficSource> {
        let lost = self.own().map(|(part, since)| TrafficSource::LostPart { part, since });
        let expected =
            self.expected.iter().map(|(&part, &both_ways)| TrafficSource::WholePart { part, both_ways });
        lost.chain(expected).chain(self.whole.iter().copied())
    }
}

/// The names are stored, so their bytes must never change.
fn name_of_side(stations: &Stations) -> u64 {
    let ([two, six], (to, from)) = ([2u64, 6].map(u64::to_le_bytes), stations.as_bytes().split_at(6));
    SipHasher13::new().hash(&[&two, &six, to, &six, from].concat())
}

fn name_of_mirror(source: TrafficSource) -> u64 {
    let address = |sender| match sender {
        IpAddr::V4(sender) => [&0u64.to_le_bytes()[..], &sender.octets()].concat(),
        IpAddr::V6(sender) => [&1u64.to_le_bytes()[..], &sender.octets()].concat(),
    };
    let (kind, rest) = match source {
        TrafficSource::Mirror { sender, session } => {
            (3u64, [address(sender), session.to_le_bytes().into()].concat())
        }
        TrafficSource::Tunnel { sender } => (5, address(sender)),
        TrafficSource::Interface(number) => (6, number.to_le_bytes().into()),
        _ => unreachable!("{source:?} is no mirror"),
    };
    SipHasher13::new().hash(&[&kind.to_le_bytes()[..], &rest].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_keep_the_names_that_earlier_releases_stored() {
        let mut stations = Stations::default();
        stations.note(&[2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2]);
        let mirrors = [
            TrafficSource::Mirror { sender: [10, 9, 0, 1].into(), session: 7 },
            TrafficSource::Tunnel { sender: "2001:db8::1".parse().unwrap() },
            TrafficSource::Interface(3),
        ];
        assert_eq!(name_of_side(&stations), 7767124514645897142);
        assert_eq!(
            mirrors.map(name_of_mirror),
            [10514871220608645902, 8541346200147819403, 9927491808525664144]
        );
    }
}
