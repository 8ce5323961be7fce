//! The fast path must leave exactly the state that the general path would.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_record::Record;
use crosstap_tcp::{Bound, Connection, Rules, Siblings};
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::random::{self, seeds};
use crate::script::*;

/// Returns how many sightings fitted.
fn compare_paths(mut sightings: Vec<Sighting>, seed: u64) -> usize {
    sightings.sort_by_key(|sighting| sighting.segment.time);
    let Some((first, rest)) = sightings.split_first() else { return 0 };
    let mut fast = Connection::open(first.tap, &first.segment, &RULES);
    let (mut general, mut taken) = (fast.clone(), 0);
    for Sighting { tap, segment } in rest {
        let fits = general.fit(*tap, segment, &RULES).is_some();
        if fits {
            general.observe_by_general_path(*tap, segment, &RULES);
            taken += 1;
        }
        assert_eq!(fast.observe(&mut &[(*tap, segment)][..], Bound::NONE, &RULES) == 1, fits, "seed {seed}");
        assert_eq!(fast, general, "seed {seed}, tap {tap}, {segment:?}");
    }
    taken
}

/// What two endpoints send: data in both directions, acknowledgements that lag, retransmissions of anything,
/// keep-alives and pauses, with or without a handshake, IP IDs and timestamps.
pub fn conversation(rng: &mut StdRng) -> Vec<Sighting> {
    let mut sent = if rng.random_bool(0.8) { handshake() } else { Vec::new() };
    let (has_ids, has_stamps, upload_share) = (rng.random(), rng.random(), rng.random_range(0.0..1.0));
    let size = *[1, 100, 1_448, 30_000].choose(rng).unwrap();
    let (mut ms, mut next, mut acked, mut ids) = (50.0, [1_000u32, 5_000], [5_000, 1_000], [7u16, 65_500]);
    let mut stamps = [0, 0];
    for _ in 0..rng.random_range(20..150) {
        ms += if rng.random_bool(0.05) { 700.0 } else { *[0.0, 0.01, 0.4, 3.0, 30.0].choose(rng).unwrap() };
        let from = usize::from(rng.random_bool(0.5));
        let has_data = rng.random_bool(if from == 0 { upload_share } else { 1.0 - upload_share });
        let (seq, len) = match rng.random_range(0..20) {
            0 | 1 => (next[from].wrapping_sub(size * rng.random_range(1..12)), size),
            2 => (next[from] - 1, rng.random_range(0..2)),
            _ => (next[from], size * u32::from(has_data)),
        };
        next[from] += if seq == next[from] { len } else { 0 };
        acked[from] = if rng.random_bool(0.6) { next[1 - from] } else { acked[from] };
        ids[from] = ids[from].wrapping_add(1);
        let mut sighting = [client, server][from](ms, "A", seq, acked[from], len);
        if has_ids {
            sighting = sighting.id(ids[from]);
        }
        if has_stamps {
            let echo = stamps[1 - from] - rng.random_range(0..=stamps[1 - from].min(40));
            stamps[from] = ms as u32;
            sighting = sighting.stamped(stamps[from], echo);
        }
        match rng.random_range(0..60) {
            0 => sighting.segment.window = 0,
            1..=4 => sighting.segment.marks = sighting.segment.marks | Marks::SACK,
            5 if rng.random_bool(0.1) => sighting.segment.flags = Flags::FIN | Flags::ACK,
            _ => {}
        }
        sent.push(sighting);
    }
    sent
}

/// A handshake, a few segments and a close, which are nearly all milestones.
pub fn exchange(rng: &mut StdRng) -> Vec<Sighting> {
    let (mut sent, mut ms, mut next) = (handshake(), 40.0, [1_000, 5_000]);
    sent.truncate(rng.random_range(1..=3));
    let (count, mut is_finished) = (rng.random_range(1..12), [false; 2]);
    for at in 0..count {
        ms += *[0.0, 0.1, 5.0, 300.0].choose(rng).unwrap();
        let from = usize::from(rng.random_bool(0.5));
        let is_fin = !is_finished[from] && at + 4 >= count && rng.random();
        let len = if is_finished[from] { 0 } else { *[0, 100, 2_000].choose(rng).unwrap() };
        sent.push([client, server][from](
            ms,
            if is_fin { "FA" } else { "A" },
            next[from],
            next[1 - from],
            len,
        ));
        next[from] += len + u32::from(is_fin);
        is_finished[from] |= is_fin;
    }
    dressed(sent, *ALL_HEADERS.choose(rng).unwrap())
}

/// One direction's packets as its taps show them: in series or sprayed, with their own clocks, missing some,
/// delaying some and repeating some, and with taps that come and go.
pub fn capture(sent: &[Sighting], side: Side, rng: &mut StdRng) -> Vec<Sighting> {
    let packets: Vec<_> = sent.iter().filter(|sighting| sighting.segment.sender == side).collect();
    let (taps, is_sprayed): (TapId, _) = (rng.random_range(1..=4), rng.random_bool(0.2));
    let routes: Vec<_> = packets.iter().map(|_| rng.random_range(0..taps)).collect();
    let unseen: Vec<_> = packets.iter().map(|_| rng.random_bool(0.04)).collect();
    let mut shown = Vec::new();
    for hop in 0..taps {
        let tap = if rng.random_bool(0.2) { A } else { 4 * side as TapId + hop };
        let offset_ms = *[0.0, 0.2, 0.2, -3.0, 40.0, -250.0, 250.0].choose(rng).unwrap();
        let (misses, delays) = (*[0.0, 0.0, 0.05].choose(rng).unwrap(), *[0.0, 0.05].choose(rng).unwrap());
        let copy_ms = rng.random_bool(0.1).then(|| *[0.02, 2.0, 45.0].choose(rng).unwrap());
        let cut = rng.random_range(0..=packets.len());
        let present = [0..usize::MAX, 0..usize::MAX, 0..cut, cut..usize::MAX].choose(rng).unwrap().clone();
        for (at, packet) in packets.iter().enumerate().filter(|(at, _)| present.contains(at)) {
            if unseen[at] || (is_sprayed && routes[at] != hop) || rng.random_bool(misses) {
                continue;
            }
            let late_ms = offset_ms + if rng.random_bool(delays) { 4.0 } else { 0.0 };
            let sighting = packet.at(tap).later(late_ms).with(|segment| segment.ttl -= hop as u8);
            shown.push(sighting);
            shown.extend(copy_ms.map(|ms| sighting.later(ms)));
        }
    }
    shown
}

#[test]
fn both_paths_agree_on_lossy_traffic_at_many_taps() {
    let (mut taken, mut all) = (0, 0);
    for (seed, mut rng) in seeds() {
        let sent = conversation(&mut rng);
        let sightings = [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat();
        all += sightings.len();
        taken += compare_paths(sightings, seed);
    }
    assert!(taken * 10 > all, "only {taken} of {all} fitted");
}

#[test]
fn both_paths_agree_when_ttls_change() {
    for (seed, mut rng) in seeds() {
        let (mut sent, mut ttls) = (conversation(&mut rng), [60; 2]);
        for Sighting { segment, .. } in &mut sent {
            let ttl = &mut ttls[segment.sender as usize];
            *ttl = if rng.random_bool(0.05) { rng.random_range(57..63) } else { *ttl };
            segment.ttl = *ttl;
        }
        compare_paths([Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat(), seed);
    }
}

#[test]
fn both_paths_agree_on_short_connections() {
    for (seed, mut rng) in seeds() {
        for _ in 0..8 {
            let sent = exchange(&mut rng);
            let sightings = [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat();
            compare_paths(sightings, seed);
        }
    }
}

/// The state keeps only 32 bits of most times.
#[test]
fn no_record_depends_on_where_the_short_times_wrap() {
    for (seed, mut rng) in seeds() {
        let sent = if rng.random() { exchange(&mut rng) } else { conversation(&mut rng) };
        let sightings = [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat();
        let wrap = sent[0]
            .segment
            .time
            .saturating_add_signed(SignedMicros::from_micros(rng.random_range(-700_000..700_000)));
        let shift = wrap.ceil(Micros::from_micros(1 << 32)) - wrap;
        let later = |sighting: &Sighting| sighting.with(|segment| segment.time += shift);
        let mut shifted = records(&sightings.iter().map(later).collect::<Vec<_>>());
        for record in &mut shifted {
            (record.first_seen, record.last_seen) = (record.first_seen - shift, record.last_seen - shift);
        }
        assert_eq!(shifted, records(&sightings), "seed {seed}");
    }
}

/// With a long idle timeout, or while the other direction goes on, a silence can outlast those 32 bits.
#[test]
fn no_record_depends_on_how_many_hours_a_silence_lasts() {
    let rules = Rules { idle_timeout: Micros::MAX, ..RULES };
    for (seed, mut rng) in seeds() {
        let sent = if rng.random() { exchange(&mut rng) } else { conversation(&mut rng) };
        let mut sightings = [Side::Low, Side::High].map(|side| capture(&sent, side, &mut rng)).concat();
        sightings.sort_by_key(|sighting| sighting.segment.time);
        let before = rng.random_range(0..=sightings.len());
        let with_silence = |silence: Micros| {
            let mut connections = Vec::<Connection>::new();
            for (at, Sighting { tap, segment }) in sightings.iter().enumerate() {
                let time = segment.time + if at < before { Micros::ZERO } else { silence };
                connections.place(*tap, &Segment { time, ..*segment }, &rules);
            }
            let untimed =
                |record| Record { first_seen: CaptureTime::ZERO, last_seen: CaptureTime::ZERO, ..record };
            connections.iter().map(|connection| untimed(connection.record(&KEY, &rules))).collect::<Vec<_>>()
        };
        let expected = with_silence(1_600 * SECOND);
        for silence in [1 << 31, 1 << 32, 60 << 32].map(Micros::from_micros) {
            assert_eq!(with_silence(silence), expected, "seed {seed}, {silence:?}");
        }
    }
}

#[test]
fn both_paths_agree_on_nonsense() {
    // Most of this looks sprayed or mirrored, which only the general path takes. So each seed has two sequences.
    let compare = |(seed, mut rng)| [(); 2].map(|()| compare_paths(random::sightings(&mut rng), seed));
    let taken: usize = seeds().flat_map(compare).sum();
    assert!(taken > 1_000, "only {taken} fitted");
}

/// In the first seed a trailing tap's copy acknowledges a segment that waits to be confirmed as a jump. In the second,
/// the server's stream does not hold its SYN.
#[test]
fn both_paths_agree_on_acknowledgements_far_behind_the_stream() {
    for seed in [9_474, 40_742] {
        let mut rng = StdRng::seed_from_u64(seed);
        (0..2).for_each(|_| _ = compare_paths(random::sightings(&mut rng), seed));
    }
    // The client's first acknowledgement that a tap shows is megabytes from both ends of the stream.
    let download =
        (0..60).map(|index| server(50.0 + f64::from(index), "A", 5_000 + index * 60_000, 1_000, 60_000));
    let first_ack = client(120.0, "A", 1_000, 5_000 + 30 * 60_000, 0);
    compare_paths(handshake().into_iter().take(2).chain(download).chain([first_ack]).collect(), 0);
}

#[test]
fn both_paths_agree_on_a_copy_below_a_gap() {
    const SEED: u64 = 9_327;
    let mut rng = StdRng::seed_from_u64(SEED);
    (0..2).for_each(|_| _ = compare_paths(random::sightings(&mut rng), SEED));
}

#[test]
fn both_paths_agree_while_the_timing_tap_has_shown_only_a_syn_and_copies() {
    const SEED: u64 = 145_914;
    let rng = &mut StdRng::seed_from_u64(SEED);
    let sent = conversation(rng);
    compare_paths([Side::Low, Side::High].map(|side| capture(&sent, side, rng)).concat(), SEED);
}

/// The fast path serves up to three taps in series, and the general path more.
#[test]
fn a_further_tap_in_series_changes_nothing() {
    // Every tap misses segment 1, which is acknowledged, and comes much later. It may have been sent again or held up.
    let mut sent = after_handshake([data(50.0, 0), data(52.0, 2), ack(62.0, 3), data(1_500.0, 1)]);
    sent.extend((3..14).map(|index| data(f64::from(index) * 100.0, index)));
    for further in 0..4 {
        let mut sightings = sent.clone();
        for mut sighting in sent.iter().copied().filter(|sighting| sighting.tap == A) {
            for hop in 0..further {
                sighting = sighting.routed(C + hop, 0.2);
                sightings.push(sighting);
            }
        }
        let direction = record(&sightings).c2s;
        let found = (direction.packets, direction.bytes, direction.gaps, direction.retransmissions);
        assert_eq!(direction.unclassified, Some(1), "{further} further taps");
        assert_eq!(found, (16, 1_400, Some(0), Some(0)), "{further} further taps");
    }
}
