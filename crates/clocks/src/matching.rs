//! Finds the packets that taps' samples share.

use crosstap_packet::Parsed;
use crosstap_timing::CaptureTime;
use foldhash::{HashMap, HashSet};

use crate::flows::{FlowName, Flows, Known};
use crate::sieve::{HashRole, HashSighting, Sieve, Sighted, series};

/// Some of one tap's packets.
#[derive(Default)]
pub struct TapSample {
    pub sightings: Vec<HashSighting>,
    pub flows: Flows,
}

impl AsRef<TapSample> for TapSample {
    fn as_ref(&self) -> &TapSample {
        self
    }
}

impl TapSample {
    /// Follows a packet's direction, and offers it to the `sieve`, whose sightings the sample takes in the end.
    #[inline(always)]
    pub fn add(&mut self, packet: &Parsed, time: CaptureTime, sieve: Option<&mut Sieve>) {
        let known = self.flows.add(packet, time);
        if let Some(sieve) = sieve {
            let Known { name, is_stale, is_original } = if let Some(known) = known {
                known
            } else {
                Known { name: FlowName::of(&packet.flow), is_stale: false, is_original: false }
            };
            let (segment, is_known) = (packet.identity(), known.is_some());
            sieve.add(Sighted { segment, time, name, is_known, is_stale, is_original });
        }
    }
}

/// All samples' sightings, in the order of their hashes.
pub(crate) struct Groups<'a>(Vec<Located<'a>>);

impl<'a> Groups<'a> {
    pub fn of(samples: &'a [impl AsRef<TapSample>]) -> Groups<'a> {
        let located =
            |(tap, sample): (usize, &'a TapSample)| sample.sightings.iter().map(move |own| (tap, own));
        let all = samples.iter().map(AsRef::as_ref).enumerate().flat_map(located);
        let mut all = Vec::from_iter(all.map(|own| (own.1.hash, own)));
        all.sort_unstable_by_key(|&(hash, (tap, _))| (hash, tap));
        Groups(all.into_iter().map(|(_, own)| own).collect())
    }

    /// The sightings of each hash that has several.
    pub fn iter(&self) -> impl Iterator<Item = impl Iterator<Item = Located<'a>> + Clone> + Clone {
        let groups = self.0.chunk_by(|a, b| a.1.hash == b.1.hash).filter(|alike| alike.len() > 1);
        groups.map(|alike| alike.iter().copied())
    }
}

/// Gives `each` a sighting and its tap, and then one at another tap that cannot have come before it. Nothing that a
/// retransmission could explain is given, or called prompt.
pub fn for_each_match(
    samples: &[impl AsRef<TapSample>],
    mut each: impl FnMut((usize, &HashSighting), (usize, &HashSighting)),
) {
    let (groups, samples) = (Groups::of(samples), &Vec::from_iter(samples.iter().map(AsRef::as_ref)));
    let groups = groups.iter();
    let in_series = taps_in_series(samples, groups.clone());
    let stalls = samples.iter().enumerate().flat_map(|(tap, sample)| {
        sample.flows.stalls().map(move |(name, times)| ((tap, series(name, name.sender as u64)), times))
    });
    let stalls = HashMap::<_, _>::from_iter(stalls);
    let has_stalled = |tap, sent: &HashSighting| {
        let times = stalls.get(&(tap, sent.hash as u32)).copied().unwrap_or_default();
        times
            .get(times.partition_point(|stall| stall.end <= sent.time))
            .is_some_and(|stall| stall.contains(&sent.time))
    };
    for alike in groups {
        // Whether it may be a later sending than another tap's, as after a change of path.
        let may_be_resent = |(tap, own): Located| {
            let is_other_sending = |(other_tap, other): Located| match own.is_distinct {
                true => other.sending != own.sending,
                false => other_tap != tap && !in_series.contains(&(tap, other_tap)),
            };
            own.role != HashRole::Answer
                && !own.is_original
                && alike.clone().filter(|(_, other)| other.role == own.role).any(is_other_sending)
        };
        let has_resend = alike.clone().any(may_be_resent);
        let certain = alike.clone().filter(|(_, own)| !own.is_repeated);
        for (from, first) in certain.clone().filter(|&own| !may_be_resent(own)) {
            for (to, second) in certain.clone().filter(|&(to, _)| to != from) {
                let is_before = match (first.role, second.role) {
                    (HashRole::Question, HashRole::Answer) => true,
                    (HashRole::Itself, HashRole::Itself) => first.ttl >= second.ttl,
                    _ => false,
                };
                if is_before {
                    let is_prompt = second.is_prompt && !has_resend && !has_stalled(from, first);
                    each((from, first), (to, &HashSighting { is_prompt, ..*second }));
                }
            }
        }
    }
}

/// A sighting, after its tap's number.
pub(crate) type Located<'a> = (usize, &'a HashSighting);

/// The pairs of taps, in both orders, of which one sees little that the other does not. After a change of path, a tap
/// shares only what is resent.
fn taps_in_series<'a>(
    samples: &[&TapSample],
    groups: impl Iterator<Item = impl Iterator<Item = Located<'a>> + Clone>,
) -> HashSet<(usize, usize)> {
    let is_question = |sighting: &HashSighting| sighting.role == HashRole::Question && !sighting.is_distinct;
    let mut shared = HashMap::<_, usize>::default();
    for alike in groups {
        let taps = alike.filter(|(_, own)| is_question(own)).map(|(tap, _)| tap);
        for tap in taps.clone() {
            taps.clone().for_each(|other| *shared.entry((tap, other)).or_default() += 1);
        }
    }
    let all = Vec::from_iter(
        samples.iter().map(|sample| sample.sightings.iter().filter(|own| is_question(own)).count()),
    );
    shared
        .into_iter()
        .filter(|&((a, b), count)| 4 * count >= 3 * all[a].min(all[b]))
        .map(|(pair, _)| pair)
        .collect()
}
