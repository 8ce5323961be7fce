//! Finds which sightings are copies of one transmission.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crosstap_packet::{Flags, Marks, Segment, TapId};
use crosstap_timing::{Micros, SECOND};

use crate::ladder::Sighting;

/// Copies are no further apart than this, queues and clocks included.
const TRANSIT: Micros = SECOND.times(3);
/// One tap's copies of a packet are no further apart.
const MIRRORED_WITHIN: Micros = Micros::from_millis(20);
/// A frame is not cut into more parts. That bounds the work on forged traffic.
const MOST_PARTS: usize = 512;
/// Of equal transmissions, a copy is held against only so many.
const MOST_RIVALS: usize = 64;

/// The sightings of one transmission, in the order of their stamps.
pub(crate) struct Copies {
    pub sightings: Vec<Sighting>,
    pub frame_len: u32,
}

pub(crate) fn gather(mut sightings: Vec<Sighting>) -> Vec<Copies> {
    sightings.sort_by_key(|sighting| sighting.segment.time);
    let mut edges = [BTreeSet::new(), BTreeSet::new()];
    for Sighting { is_from_client, segment, .. } in sightings.iter().filter(|one| one.segment.len > 0) {
        edges[usize::from(*is_from_client)].extend([segment.seq, segment.seq.wrapping_add(segment.len)]);
    }
    let parts = |whole: &Sighting| {
        let (whole, parts) = (*whole, cut(whole.segment, &edges[usize::from(whole.is_from_client)]));
        parts.into_iter().map(move |segment| (Sighting { segment, ..whole }, whole.segment.len))
    };
    let all = group(sightings.iter().flat_map(parts), &BTreeSet::new());
    let parallel = parallel_taps(&all);
    if parallel.is_empty() { all } else { group(sightings.iter().flat_map(parts), &parallel) }
}

/// Two taps in one direction.
type Pair = (bool, TapId, TapId);

fn pair(a: &Sighting, b: &Sighting) -> Pair {
    (a.is_from_client, a.tap.min(b.tap), a.tap.max(b.tap))
}

/// Each part comes with the length of its frame.
fn group(parts: impl Iterator<Item = (Sighting, u32)>, parallel: &BTreeSet<Pair>) -> Vec<Copies> {
    let (mut all, mut equals) = (Vec::<Copies>::new(), HashMap::<_, Vec<usize>>::new());
    for (part, frame_len) in parts {
        let equals = equals.entry(identity(&part)).or_default();
        let recent = equals[equals.len().saturating_sub(MOST_RIVALS)..]
            .iter()
            .map(|&index| (index, &all[index].sightings[..]));
        let recent = recent.filter(|(_, known)| part.segment.time - known[0].segment.time <= TRANSIT);
        if recent.clone().flat_map(|(_, known)| known).any(|known| is_mirrored_again(known, &part)) {
            continue;
        }
        let index = original(recent, &part, parallel).unwrap_or_else(|| {
            equals.push(all.len());
            all.push(Copies { sightings: Vec::new(), frame_len });
            all.len() - 1
        });
        all[index].sightings.push(part);
        all[index].frame_len = all[index].frame_len.min(frame_len);
    }
    all
}

/// The taps that share too little to stand in series. What looked like a copy was a retransmission that went the other way.
fn parallel_taps(all: &[Copies]) -> BTreeSet<Pair> {
    let (mut seen, mut shared) = (BTreeMap::<_, usize>::new(), BTreeMap::<Pair, (usize, bool)>::new());
    for Copies { sightings, .. } in all {
        for (index, a) in sightings.iter().enumerate() {
            *seen.entry((a.is_from_client, a.tap)).or_default() += 1;
            for b in &sightings[..index] {
                let (count, is_proven) = shared.entry(pair(a, b)).or_default();
                *count += 1;
                *is_proven |= is_same_transmission(&a.segment, &b.segment);
            }
        }
    }
    let is_parallel = |&((is_from_client, a, b), (count, is_proven)): &(Pair, (usize, bool))| {
        let fewest = seen[&(is_from_client, a)].min(seen[&(is_from_client, b)]);
        !is_proven && (3 * count <= fewest || (count == 1 && fewest > 1))
    };
    shared.into_iter().filter(is_parallel).map(|(pair, _)| pair).collect()
}

/// What no router or NAT changes.
fn identity(Sighting { is_from_client, segment, .. }: &Sighting) -> impl std::hash::Hash + Eq + use<> {
    let flags = segment.flags.0 & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0;
    (
        *is_from_client,
        flags,
        [segment.seq, segment.len, segment.ack, segment.ts_val, segment.sack_end_or_zero()],
    )
}

/// Only such a segment is sent twice in quick succession.
fn is_bare(segment: &Segment) -> bool {
    segment.len == 0 && !segment.flags.any(Flags::SYN | Flags::FIN)
}

/// Whether the headers prove that of two segments with one identity.
fn is_same_transmission(a: &Segment, b: &Segment) -> bool {
    (a.ip_id != 0 && a.ip_id == b.ip_id) || (a.marks.any(Marks::TIMESTAMPS) && !is_bare(a))
}

/// A mirror of both sides of a router, or of two ports of a switch, shows each packet twice.
fn is_mirrored_again(known: &Sighting, copy: &Sighting) -> bool {
    let (a, b) = (&known.segment, &copy.segment);
    let is_prompt = b.time - a.time <= MIRRORED_WITHIN && (a.ttl != b.ttl || !is_bare(a));
    known.tap == copy.tap && a.ip_id == b.ip_id && (is_same_transmission(a, b) || is_prompt)
}

/// Which of the `recent` transmissions with its identity this is a copy of.
fn original<'a>(
    mut recent: impl DoubleEndedIterator<Item = (usize, &'a [Sighting])> + Clone,
    copy: &Sighting,
    parallel: &BTreeSet<Pair>,
) -> Option<usize> {
    let may_follow = |known: &Sighting| known.tap != copy.tap && !parallel.contains(&pair(known, copy));
    let is_open = |(_, known): &(usize, &[Sighting])| known.iter().all(may_follow);
    let ip_id = copy.segment.ip_id;
    let by_id =
        recent.clone().filter(is_open).find(|(_, known)| ip_id != 0 && known[0].segment.ip_id == ip_id);
    // Equal ACKs keep their order. Anything else is repeated because the last try got nowhere.
    let by_order =
        if is_bare(&copy.segment) { recent.find(is_open) } else { recent.next_back().filter(is_open) };
    by_id.or(by_order).map(|(index, _)| index)
}

fn cut(segment: Segment, edges: &BTreeSet<u32>) -> Vec<Segment> {
    let offset = |edge: &u32| edge.wrapping_sub(segment.seq);
    let ahead = edges.range(segment.seq..).chain(edges.range(..segment.seq)).map(offset);
    let inner = ahead.skip_while(|&offset| offset == 0).take_while(|&offset| offset < segment.len);
    let mut ends = Vec::from_iter(inner.take(MOST_PARTS));
    if ends.len() == MOST_PARTS || segment.flags.any(Flags::SYN) {
        ends.clear();
    }
    ends.push(segment.len);
    let starts = std::iter::once(0).chain(ends.iter().copied());
    let part = |(start, &end): (u32, &u32)| {
        let of_last = if end < segment.len { (Flags::FIN | Flags::PSH).0 } else { 0 };
        Segment {
            seq: segment.seq.wrapping_add(start),
            len: end - start,
            flags: Flags(segment.flags.0 & !of_last),
            ..segment
        }
    };
    starts.zip(&ends).map(part).collect()
}
