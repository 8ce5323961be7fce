//! The parts of a tap that have lost a direction: single mirrors and interfaces, and the [sides](crate::sides) of links.
//!
//! A new agent has never seen such a part whole, so it inherits them.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use crosstap_packet::TrafficSource;
use crosstap_timing::CaptureTime;
use siphasher::sip::SipHasher13;

/// Since when each is lost, by a hash of its name.
#[derive(Default)]
pub(crate) struct LostParts(BTreeMap<u64, CaptureTime>);

impl LostParts {
    /// A part that is not `lost_since` some time ends its loss only if it `is_whole`.
    pub fn handle_part(&mut self, name: impl Hash, lost_since: Option<CaptureTime>, is_whole: bool) {
        let mut hasher = SipHasher13::new();
        name.hash(&mut hasher);
        match lost_since {
            Some(since) => _ = self.0.entry(hasher.finish()).or_insert(since),
            None if is_whole => _ = self.0.remove(&hasher.finish()),
            None => {}
        }
    }

    pub fn inherit(&mut self, part: u64, since: CaptureTime) {
        self.0.insert(part, since);
    }

    pub fn starts(&self) -> impl Iterator<Item = CaptureTime> {
        self.0.values().copied()
    }

    pub fn for_next_agent(&self) -> impl Iterator<Item = TrafficSource> {
        self.0.iter().map(|(&part, &since)| TrafficSource::LostPart { part, since })
    }
}
