//! A sample of established connections that has both legs of each, although different nodes took them.
//!
//! Both legs have the same far end and initial sequence numbers. The sample holds the legs whose hash of those is low
//! enough, and halves that bound whenever it is full. So samples merge, and a small one is of everything.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crosstap_record::{End, Leg, PartialScope, Path};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::LegBooking;
use super::share::change;
use crate::Labels;
use crate::summary::{Aggregate, Count, NO_NAME, NameId, Scope, Summary};

/// The most legs that a worker holds for a minute, and that a merged sample has.
const WRITTEN_LEGS: usize = 1 << 13;
const MERGED_LEGS: usize = 1 << 15;
/// Enough to keep a full sample's hashes apart after 20 halvings, as over a month at full load.
const HASH_BITS: u32 = 56;
/// Fewer pairs give no estimate.
const LEAST_PAIRS: u64 = 30;
/// A group's paths are unknown if fewer of its sampled legs have a partner.
const LEAST_PAIRED_RATIO: f64 = 0.99;
/// An estimate's bounds are this many standard deviations from it.
const DEVIATIONS: f64 = 3.0;

#[derive(Default)]
pub struct PairedSample {
    /// How often the bound has been halved.
    halvings: u32,
    /// A connection whose count is replaced is here several times, with signs.
    legs: Vec<SampledLeg>,
}

/// Fields and their order are part of the file format.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SampledLeg {
    hash: u64,
    nat: NameId,
    leg: Leg,
    /// The group that has it without its outside leg.
    group: NameId,
    count: i32,
    asymmetric: i32,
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
    pub fn add(&mut self, booking: &LegBooking, labels: &Labels) {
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
        let hash = hash(far.ip(), far.port(), [client_isn, server_isn]);
        if self.holds(hash) {
            let (count, group) = (count as i32, booking.subscribers_group(labels).unwrap_or(NO_NAME));
            let (nat, asymmetric) =
                (labels.nat(leg.nat).name, count * i32::from(opening.path == Path::Asymmetric));
            self.legs.push(SampledLeg { hash, nat, leg: leg.leg, group, count, asymmetric });
            self.limit(WRITTEN_LEGS);
        }
    }

    #[inline]
    fn holds(&self, hash: u64) -> bool {
        hash >> HASH_BITS.saturating_sub(self.halvings) == 0
    }

    #[inline]
    fn limit(&mut self, most: usize) {
        while self.legs.len() > most {
            self.halve_to(self.halvings + 1);
            // Equal hashes cannot be halved.
            self.legs.truncate(if self.halvings > HASH_BITS { 0 } else { usize::MAX });
        }
    }

    fn halve_to(&mut self, halvings: u32) {
        if halvings > self.halvings {
            self.halvings = halvings;
            let mut legs = std::mem::take(&mut self.legs);
            legs.retain(|leg| self.holds(leg.hash));
            self.legs = legs;
        }
    }

    /// `own` turns the other's names into this one's.
    pub fn merge(&mut self, other: &PairedSample, mut own: impl FnMut(NameId) -> NameId) {
        self.halve_to(other.halvings.min(HASH_BITS));
        for leg in &other.legs {
            if self.holds(leg.hash) {
                self.legs.push(SampledLeg { nat: own(leg.nat), group: own(leg.group), ..*leg });
            }
        }
        self.limit(MERGED_LEGS);
    }

    /// Each leg has the step from the last hash to its own. `place` gives a name's number in the file.
    pub fn encode(&self, mut place: impl FnMut(NameId) -> NameId) -> postcard::Result<Vec<u8>> {
        if self.legs.is_empty() && self.halvings == 0 {
            return Ok(Vec::new());
        }
        let (mut legs, mut last) = (self.sorted(), 0);
        for leg in &mut legs {
            (leg.hash, last) = (leg.hash - last, leg.hash);
            (leg.nat, leg.group) = (place(leg.nat), place(leg.group));
        }
        postcard::to_stdvec(&(self.halvings, legs))
    }

    pub fn add_encoded(&mut self, bytes: &[u8], own: impl FnMut(NameId) -> NameId) -> postcard::Result<()> {
        if !bytes.is_empty() {
            let (halvings, mut legs): (u32, Vec<SampledLeg>) = postcard::from_bytes(bytes)?;
            let mut last = 0u64;
            for leg in &mut legs {
                last = last.wrapping_add(leg.hash);
                leg.hash = last;
            }
            self.merge(&PairedSample { halvings, legs }, own);
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.legs.capacity() * size_of::<SampledLeg>()
    }

    /// The legs in order, each with the sum of its counts.
    fn sorted(&self) -> Vec<SampledLeg> {
        let mut legs = self.legs.clone();
        legs.sort_unstable();
        legs.dedup_by(|next, leg| {
            let is_same =
                (next.hash, next.nat, next.leg, next.group) == (leg.hash, leg.nat, leg.leg, leg.group);
            if is_same {
                leg.count = leg.count.saturating_add(next.count);
                leg.asymmetric = leg.asymmetric.saturating_add(next.asymmetric);
            }
            is_same
        });
        legs.retain(|leg| (leg.count, leg.asymmetric) != (0, 0));
        legs
    }

    /// The sampled connections by their NAT, and by their subscriber's group. Legs with a rival are in no pair.
    fn pairs(&self) -> [foldhash::HashMap<NameId, Pairs>; 2] {
        let [mut nats, mut groups] = <[foldhash::HashMap<NameId, Pairs>; 2]>::default();
        for alike in self.sorted().chunk_by(|one, other| (one.hash, one.nat) == (other.hash, other.nat)) {
            for leg in alike {
                for pairs in [nats.entry(leg.nat).or_default(), groups.entry(leg.group).or_default()] {
                    pairs.legs[leg.leg as usize] += u64::from(leg.count.max(0).cast_unsigned());
                }
            }
            if let [
                inside @ SampledLeg { leg: Leg::Inside, count: 1, .. },
                outside @ SampledLeg { leg: Leg::Outside, count: 1, .. },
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
        >> (u64::BITS - HASH_BITS)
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
