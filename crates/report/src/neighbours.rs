//! Decides from all connections which two taps are no neighbours, although some directions have taken them for such.
//!
//! Two taps that real routes join directly stay a link, even if other routes pass a third tap between them.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_export::summary::{LinkStats, NameId, RowKey, Summary};

use crate::measures::is_much;

/// The rows of a summary's table of links that are no links.
#[derive(Default)]
pub struct FalseLinks {
    rows: BTreeSet<RowKey>,
    /// What was booked on those, by each link that it may belong to.
    strays: BTreeMap<RowKey, Strays>,
}

#[derive(Clone, Copy, Default)]
pub struct Strays {
    pub packets: u64,
    pub lost: u64,
}

/// The packets between two taps, in either direction.
#[derive(Clone, Copy, Default)]
struct Pair {
    all: u64,
    unsure: u64,
    /// In one direction, at least.
    is_sampled: bool,
}

impl Pair {
    /// Jitter lets a few directions be sure by chance.
    fn is_shown(self) -> bool {
        is_much(self.all.saturating_sub(self.unsure), self.unsure)
    }

    /// Whether the `others`, which lead from one of its taps over a third to the other, contradict it.
    fn is_refuted_by(self, others: [Pair; 2]) -> bool {
        let rivals = |other: &Pair| is_much(other.unsure, self.unsure);
        let is_outvoted = others.iter().all(|other| other.is_shown()) || others.iter().all(rivals);
        self.all > 0 && !self.is_shown() && is_outvoted
    }
}

impl FalseLinks {
    pub fn of(summary: &Summary) -> FalseLinks {
        let (links, rows) = (&summary.tables.links, summary.tables.links.rows());
        let mut pairs = BTreeMap::<RowKey, Pair>::new();
        for &((up, down), ref link) in rows.iter().filter(|(_, link)| link.packets.get() > 0) {
            for key in [(up, down), (down, up)] {
                let pair = pairs.entry(key).or_default();
                pair.all = pair.all.saturating_add(link.packets.get());
                pair.unsure = pair.unsure.saturating_add(link.doubts.unsure_packets.get());
                pair.is_sampled |= is_sampled(link);
            }
        }
        let is_crossed = |key| links.get(key).is_some_and(|link| link.packets.get() > 0);
        let mut found = FalseLinks::default();
        for &(key @ (up, down), ref link) in rows {
            let own = pairs.get(&key).copied().unwrap_or_default();
            let thirds = pairs.range((up, NameId::MIN)..=(up, NameId::MAX));
            for (&(_, third), &first) in thirds {
                let Some(&second) = pairs.get(&(third, down)) else { continue };
                let way = [(up, third), (third, down)];
                // A sampled mirror misses whole connections, and the start of others.
                let skips_mirror = first.is_sampled && second.is_sampled && !own.is_sampled;
                if own.is_refuted_by([first, second]) || (skips_mirror && way.into_iter().all(is_crossed)) {
                    found.rows.insert(key);
                    for strays in way {
                        // Directions that could not order the taps have left their doubts on the true links too.
                        let has_doubts = links.get(strays).is_some_and(|own| own.doubts.maybe_lost.get() > 0);
                        let maybe_lost = if has_doubts { link.doubts.maybe_lost.get() } else { 0 };
                        let strays = found.strays.entry(strays).or_default();
                        strays.packets = strays.packets.saturating_add(link.packets.get());
                        strays.lost = strays.lost.saturating_add(link.lost.get()).saturating_add(maybe_lost);
                    }
                }
            }
        }
        found
    }

    pub fn contains(&self, key: RowKey) -> bool {
        self.rows.contains(&key)
    }

    pub fn have_loss(&self) -> bool {
        self.strays.values().any(|strays| strays.lost > 0)
    }

    pub fn strays(&self, key: RowKey) -> Strays {
        self.strays.get(&key).copied().unwrap_or_default()
    }

    /// The taps among which no order prevails, so that their true links are not listed either.
    pub fn unordered_taps(&self) -> BTreeSet<NameId> {
        self.strays.keys().filter(|&&key| self.contains(key)).flat_map(|&(up, down)| [up, down]).collect()
    }
}

/// Whether one of a link's taps shows only a share of the packets. Its loss is then wrong in the other directions too.
pub fn is_sampled(link: &LinkStats) -> bool {
    let sampled = link.doubts.sampled_packets.get();
    is_much(sampled, link.packets.get().saturating_sub(sampled))
}
