//! The parts of a tap that have lost a direction: single mirrors and interfaces, and the [sides](crate::sides) of links.
//!
//! A new agent may never see such a part whole, so it inherits them all, by hashes of their names.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use crosstap_packet::TrafficSource;
use crosstap_slice::BothWays;
use crosstap_timing::CaptureTime;
use siphasher::sip::SipHasher13;

use crate::darkness::DARK;
use crate::sides::{MAX_SIDES, Side, start_of_loss};

/// The tap is not told that a direction has only moved, so such parts add up. Beyond so many, the oldest is forgotten.
const MOST_LOST: usize = 32;

#[derive(Default)]
pub(crate) struct LostParts {
    /// Since when.
    lost: BTreeMap<u64, CaptureTime>,
    /// Those that were whole for the agent before, and have not shown since this one `began`.
    expected: BTreeMap<u64, Option<u8>>,
    began: CaptureTime,
    /// As of the last review.
    whole: Vec<TrafficSource>,
}

impl LostParts {
    /// Call it once in each window. A symmetric tap's sides come and go with its hosts, so none is handed on.
    pub fn review<'a>(
        &mut self,
        now: CaptureTime,
        (sides, is_symmetric): (&[Side], bool),
        mirrors: impl Iterator<Item = (TrafficSource, &'a mut BothWays)>,
    ) {
        self.whole.clear();
        // An only side is the port itself.
        let hands_on = !is_symmetric && sides.iter().filter(|side| side.is_expected).count() > 1;
        for side in sides {
            let part = hash(side.stations);
            self.expected.remove(&part);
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
            let part = hash(source);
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
            let oldest = self.starts().min();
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
            TrafficSource::LostPart { part, since } => _ = self.lost.insert(part, since),
            TrafficSource::WholePart { part, both_ways } => _ = self.expected.insert(part, both_ways),
            _ => {}
        }
    }

    pub fn starts(&self) -> impl Iterator<Item = CaptureTime> {
        self.lost.values().copied()
    }

    pub fn for_next_agent(&self) -> impl Iterator<Item = TrafficSource> {
        let lost = self.lost.iter().map(|(&part, &since)| TrafficSource::LostPart { part, since });
        let expected =
            self.expected.iter().map(|(&part, &both_ways)| TrafficSource::WholePart { part, both_ways });
        lost.chain(expected).chain(self.whole.iter().copied())
    }
}

fn hash(name: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    name.hash(&mut hasher);
    hasher.finish()
}
