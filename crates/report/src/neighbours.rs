//! Decides from all connections which two taps are no neighbours, although some directions have taken them for such.
//!
//! Two taps that real routes join directly stay a link, even if other routes pass a third tap between them.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_export::summary::{LinkStats, Mean, NameId, RowKey, Summary};

use crate::measures::is_much;

/// Fewer delays than this may all have met a queue.
const TELLING_DELAYS: u64 = 10;
/// Stamps and corrected clocks may put the delays of one way this far apart.
const DELAY_NOISE_US: f64 = 100.0;
/// Branches of different lengths change a mean number of routers by less.
const TELLING_ROUTERS: f64 = 0.75;

/// The rows of a summary's table of links that are no links.
#[derive(Default)]
pub struct FalseLinks {
    rows: BTreeSet<RowKey>,
    /// What was booked on those, or on the two ways of a route that flaps, by each link that it may belong to.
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
        let crossed = |key| links.get(key).filter(|link| link.packets.get() > 0);
        let parts_of = |up, third, down| Some([crossed((up, third))?, crossed((third, down))?]);
        let goes_round = |up, third, down| {
            let ways = links.get((up, down)).zip(parts_of(up, third, down));
            ways.is_some_and(|(direct, parts)| is_other_way(direct, parts))
        };
        // Only a doubted link, or one beside a sampled mirror, needs the search for a third tap.
        let sampled =
            BTreeSet::from_iter(pairs.iter().filter(|(_, pair)| pair.is_sampled).map(|(key, _)| key.0));
        let mut found = FalseLinks::default();
        for &(key @ (up, down), ref link) in rows {
            let own = pairs.get(&key).copied().unwrap_or_default();
            if (own.all == 0 || own.is_shown()) && !sampled.contains(&up) {
                continue;
            }
            let thirds = pairs.range((up, NameId::MIN)..=(up, NameId::MAX));
            for (&(_, third), &first) in thirds {
                let Some(&second) = pairs.get(&(third, down)) else { continue };
                let way = [(up, third), (third, down)];
                // A sampled mirror misses whole connections, and the start of others.
                let skips_mirror = first.is_sampled && second.is_sampled && !own.is_sampled;
                let past_mirror = parts_of(up, third, down).filter(|_| skips_mirror);
                // A direction of bare ACKs cannot show that a tap has skipped any.
                let is_bypass =
                    || goes_round(up, third, down) || (link.packets.get() > 0 && goes_round(down, third, up));
                if let Some(parts) = past_mirror.filter(|_| is_bypass()) {
                    found.add_flaps([key, way[0], way[1]], parts);
                } else if own.is_refuted_by([first, second]) || past_mirror.is_some() {
                    found.rows.insert(key);
                    for strays in way {
                        // Directions that could not order the taps have left their doubts on the true links too.
                        let has_doubts = links.get(strays).is_some_and(|own| own.doubts.maybe_lost.get() > 0);
                        let maybe_lost = if has_doubts { link.doubts.maybe_lost.get() } else { 0 };
                        found.add_strays(
                            strays,
                            link.packets.get(),
                            link.lost.get().saturating_add(maybe_lost),
                        );
                    }
                }
            }
        }
        found
    }

    /// A direction that has taken both ways round a tap is booked on the two `parts` that pass it, so it may belong to any of the three `links`.
    fn add_flaps(&mut self, links: [RowKey; 3], [first, second]: [&LinkStats; 2]) {
        let maybe_lost = first.doubts.maybe_lost.get().max(second.doubts.maybe_lost.get());
        let lost = first.lost.get().saturating_add(second.lost.get()).saturating_add(maybe_lost);
        links.into_iter().for_each(|key| self.add_strays(key, first.packets.get(), lost));
    }

    fn add_strays(&mut self, key: RowKey, packets: u64, lost: u64) {
        let strays = self.strays.entry(key).or_default();
        (strays.packets, strays.lost) =
            (strays.packets.saturating_add(packets), strays.lost.saturating_add(lost));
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

/// Whether the packets that no third tap has shown have taken another way than the two `parts` that lead over one.
/// A mirror that misses them changes neither their TTL nor their delay, and no clock's offset is in the difference.
fn is_other_way(direct: &LinkStats, [first, second]: [&LinkStats; 2]) -> bool {
    let mean = |own: Mean| (own.terms.get() > 0).then(|| own.sum.0 as f64 / own.terms.get() as f64);
    let has_other_routers = || {
        let [direct, first, second] = [direct, first, second].map(|link| mean(link.doubts.routers));
        Some((direct? - first? - second?).abs() >= TELLING_ROUTERS)
    };
    let delays = |link: &LinkStats| {
        let (least, _) = link.delay_extremes_us.filter(|_| link.delay_us.terms.get() >= TELLING_DELAYS)?;
        Some((f64::from(least), mean(link.delay_us)?))
    };
    let has_other_delay = || {
        let ((least, mean), first, second) = (delays(direct)?, delays(first)?, delays(second)?);
        let shorter_by = first.0 + second.0 - mean;
        // A mirror may miss just what has queued. But a queue scatters the delays by more than it raises the least.
        let longer_by = least - (first.1 + second.1) - (mean - least);
        Some(shorter_by.max(longer_by) > DELAY_NOISE_US)
    };
    [has_other_routers(), has_other_delay()].contains(&Some(true))
}

/// Whether one of a link's taps shows only a share of the packets. Its loss is then wrong in the other directions too.
pub fn is_sampled(link: &LinkStats) -> bool {
    let sampled = link.doubts.sampled_packets.get();
    is_much(sampled, link.packets.get().saturating_sub(sampled))
}
