//! A sample of established connections that has both legs of each, although different nodes took them.
//!
//! Both legs have the same far end and initial sequence numbers, so a hash of those picks both or neither.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crosstap_record::{End, Leg, PartialScope, Path};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::LegBooking;
use super::hash_sample::{HashSample, Sampled};
use super::share::change;
use crate::Labels;
use crate::summary::{Aggregate, Count, NO_NAME, NameId, Scope, Summary};

/// The most legs that a worker holds for a minute.
const MOST_WRITTEN: usize = 1 << 13;
/// Fewer pairs give no estimate.
const LEAST_PAIRS: u64 = 30;
/// A group's paths are unknown if fewer of its sampled legs have a partner.
const LEAST_PAIRED_RATIO: f64 = 0.99;
/// An estimate's bounds are this many standard deviations from it.
const DEVIATIONS: f64 = 3.0;

pub type PairedSample = HashSample<SampledLeg>;

/// A connection whose count is replaced has several, with signs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SampledLeg {
    nat: NameId,
    leg: Leg,
    /// The group that has it without its outside leg.
    group: NameId,
    count: i32,
    asymmetric: i32,
}

impl Sampled for SampledLeg {
    const MOST_MERGED: usize = 1 << 15;

    fn renamed(self, name: &mut impl FnMut(NameId) -> NameId) -> SampledLeg {
        SampledLeg { nat: name(self.nat), group: name(self.group), ..self }
    }
}

/// Counts of sampled connections.
#[derive(Clone, Copy, Default)]
struct Pairs {
    /// The legs of each side.
    legs: [u64; 2],
    paired: u64,
    /// The pairs that are asymmetric outside, and not inside.
    asymmetric_outside: u64,
}

impl PairedSample {
    #[inline]
    pub fn add_leg(&mut self, booking: &LegBooking, labels: &Labels) {
        let (whole, leg, record) = (booking.whole, booking.leg, booking.whole.record);
        let Some((opening, count)) = change(whole).filter(|(opening, _)| !opening.handshake.is_attempt())
        else {
            return;
        };
        let Some((client_isn, server_isn)) = record.client_isn.zip(record.s2c.first_seq) else { return };
        if whole.scope == Some(PartialScope::OwnTaps) || record.resumed_from.is_some() {
            return;
        }
        let far = if leg.end == End::Client { booking.share.server } else { booking.share.client };
        self.add(hash(far.ip(), far.port(), [client_isn, server_isn]), MOST_WRITTEN, || SampledLeg {
            nat: labels.nat(leg.nat).name,
            leg: leg.leg,
            group: booking.subscribers_group(labels).unwrap_or(NO_NAME),
            count: count as i32,
            asymmetric: count as i32 * i32::from(opening.path == Path::Asymmetric),
        });
    }

    /// The legs in order, each with the sum of its counts.
    fn summed(&self) -> Vec<(u64, SampledLeg)> {
        let mut legs = self.sorted();
        legs.dedup_by(|(next_hash, next), (hash, leg)| {
            let is_same =
                (*next_hash, next.nat, next.leg, next.group) == (*hash, leg.nat, leg.leg, leg.group);
            if is_same {
                leg.count = leg.count.saturating_add(next.count);
                leg.asymmetric = leg.asymmetric.saturating_add(next.asymmetric);
            }
            is_same
        });
        legs.retain(|(_, leg)| leg.count != 0);
        legs
    }

    /// The sampled connections by their NAT, and by their subscriber's group. Legs with a rival are in no pair.
    fn pairs(&self) -> [foldhash::HashMap<NameId, Pairs>; 2] {
        let [mut nats, mut groups] = <[foldhash::HashMap<NameId, Pairs>; 2]>::default();
        for alike in self.summed().chunk_by(|one, other| (one.0, one.1.nat) == (other.0, other.1.nat)) {
            for (_, leg) in alike {
                for pairs in [nats.entry(leg.nat).or_default(), groups.entry(leg.group).or_default()] {
                    pairs.legs[leg.leg as usize] += u64::from(leg.count.max(0).cast_unsigned());
                }
            }
            if let [
                (_, inside @ SampledLeg { leg: Leg::Inside, count: 1, .. }),
                (_, outside @ SampledLeg { leg: Leg::Outside, count: 1, .. }),
            ] = alike
            {
                for pairs in [nats.entry(inside.nat).or_default(), groups.entry(inside.group).or_default()] {
                    pairs.paired += 1;
                    pairs.asymmetric_outside += u64::from(outside.asymmetric > inside.asymmetric);
                }
            }
        }
        [nats, groups]
    }
}

fn hash(address: IpAddr, port: u16, isns: [u32; 2]) -> u64 {
    let address = match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    };
    let seed = u64::from(isns[0]) << u32::BITS | u64::from(isns[1]);
    XxHash64::oneshot(seed, &(address.rotate_left(u16::BITS) ^ u128::from(port)).to_le_bytes())
}

impl Pairs {
    fn paired_ratio(&self) -> Option<f64> {
        let legs = self.legs[0].max(self.legs[1]);
        (legs > 0).then(|| self.paired as f64 / legs as f64)
    }

    /// How many of `all` connections, of which these are a sample, are asymmetric only outside: an estimate, and how far
    /// below and above it the truth may lie.
    fn estimate(&self, all: u64) -> Option<[u64; 3]> {
        let Pairs { legs: [sampled, _], paired, asymmetric_outside: found } = *self;
        let (others, pairs) = (all.saturating_sub(paired), paired as f64);
        // One connection may have begun on both sides of a minute's end.
        if paired == 0
            || (pairs + 1.0) < LEAST_PAIRED_RATIO * sampled as f64
            || (paired < LEAST_PAIRS && others > paired / 10)
        {
            return None;
        }
        // Wilson's interval, for the connections that are in no pair. Those whose legs have failed to pair are no fair sample.
        let (share, squared) = (found as f64 / pairs, DEVIATIONS * DEVIATIONS);
        let middle = (share + squared / (2.0 * pairs)) / (1.0 + squared / pairs);
        let reach = DEVIATIONS * (share * (1.0 - share) / pairs + squared / (4.0 * pairs * pairs)).sqrt()
            / (1.0 + squared / pairs);
        let reach =
            reach + sampled.saturating_sub(paired) as f64 / (sampled as f64).min(others as f64).max(1.0);
        let spread = DEVIATIONS * (others as f64 * middle * (1.0 - middle)).sqrt();
        let among_others = |share: f64, by_chance: f64| {
            (share * others as f64 + by_chance).round().clamp(0.0, others as f64) as u64
        };
        let [least, likely, most] = [(middle - reach, -spread), (share, 0.0), (middle + reach, spread)]
            .map(|(share, by_chance)| among_others(share, by_chance));
        Some([found + likely, likely.saturating_sub(least), most.saturating_sub(likely)])
    }
}

impl Summary {
    /// Gives each group of subscribers the paths that its connections have beyond the NAT, as far as the sample shows them.
    /// Nothing may be added to the summary afterwards. Returns the share of the sampled connections that are paired, by NAT
    /// and by group.
    pub fn pair_legs(&mut self) -> [BTreeMap<String, f64>; 2] {
        let pairs @ [_, groups] = &self.tables.paired.pairs();
        for ((group, _), row) in &mut self.tables.aggregates[Scope::Group as usize].rows {
            groups.get(group).inspect(|pairs| row.complete_paths(pairs));
        }
        let named =
            |(&id, pairs): (&NameId, &Pairs)| Some((self.names.get(id)?.to_owned(), pairs.paired_ratio()?));
        pairs.each_ref().map(|table| table.iter().filter_map(named).collect())
    }
}

impl Aggregate {
    fn complete_paths(&mut self, pairs: &Pairs) {
        let Some(legs) = &mut self.legs else { return };
        let Some([asymmetric, fewer, more]) = pairs.estimate(legs.half_known_paths.get()) else { return };
        legs.half_known_paths = Count(0);
        let asymmetric = asymmetric.min(self.paths[Path::Symmetric as usize].get()).cast_signed();
        for paths in [&mut self.paths, &mut self.established.paths] {
            paths[Path::Symmetric as usize].add(-asymmetric);
            paths[Path::Asymmetric as usize].add(asymmetric);
        }
        self.unsure.asymmetric.add(fewer.cast_signed());
        self.unsure.others.add(more.cast_signed());
    }
}
