//! Taps in series, of which some show merged frames (GRO, TSO) and the others single segments.

use std::collections::BTreeMap;

use crosstap_packet::{Flags, Marks, Side, TapId};
use crosstap_record::{Direction, Record};
use rand::prelude::*;

use crate::misreadings::upload;
use crate::network::link_losses;
use crate::routes::losses;
use crate::script::*;
use crate::transfer::*;

/// Joins runs of a tap's segments into frames, which keep the first one's headers.
fn merge_at(sightings: &mut Vec<Sighting>, tap: TapId, most: u32) {
    let (mut frames, mut latest) = (Vec::<Sighting>::new(), None);
    for own in sightings.drain(..) {
        let (segment, is_here) = (own.segment, own.tap == tap && own.segment.len > 0);
        if let Some(frame) = latest.filter(|_| is_here).map(|at: usize| &mut frames[at])
            && (frame.segment.seq + frame.segment.len, frame.segment.ts_val) == (segment.seq, segment.ts_val)
            && frame.segment.len < most * SEGMENT_BYTES
            && own.ms() - frame.ms() < 2.0
        {
            frame.segment.len += segment.len;
            continue;
        }
        latest = if is_here { Some(frames.len()) } else { latest };
        frames.push(own);
    }
    *sightings = frames;
}

/// An upload that loses segments on each link and behind the taps, and what is counted of it.
fn merged_upload(rng: &mut StdRng) -> (Upload, [Option<u32>; 3], Direction) {
    let (mut upload, offset_ms) = upload(rng, 0.04);
    let taps = *[&[A, C][..], &[A, B, C]].choose(rng).unwrap();
    let back = Vec::from_iter(taps.iter().rev().copied());
    // Runs of losses make merged retransmissions.
    let runs = Vec::from_iter(upload.lost.iter().filter(|_| rng.random_ratio(1, 3)).map(|at| at.max(&1) - 1));
    upload.lost.extend(runs);
    upload.lost.remove(&0);
    let reaches = BTreeMap::from_iter(upload.lost.iter().map(|&at| (at, rng.random_range(1..=taps.len()))));
    let hop_ms = *[0.0, 4.0, 15.0].choose(rng).unwrap();
    let series_ms = hop_ms * (taps.len() - 1) as f64;
    upload.rtt_ms += 2.0 * series_ms;
    let show = |packet: &Packet| {
        let reach = index_of(packet).and_then(|index| reaches.get(&index)).copied().unwrap_or(0);
        let (route, start_ms) = if packet.is_clients() { (taps, 0.0) } else { (&back[..], series_ms) };
        let shown = packet.along(route, reach).into_iter().zip(0..);
        shown.map(move |(own, hops)| own.later(start_ms + hop_ms * f64::from(hops)))
    };
    let mut shown = Vec::from_iter(upload.packets().iter().flat_map(show));
    shown.iter_mut().filter(|own| own.segment.flags.any(Flags::SYN)).for_each(|own| own.segment.mss = 1_000);
    let merging = rng.random_range(1..taps.len());
    for &tap in Vec::from_iter(taps.choose_multiple(rng, merging)) {
        merge_at(&mut shown, tap, rng.random_range(2..10));
    }
    let after = reaches.values().filter(|&&reach| reach == taps.len()).count() as u32;
    let lost = [0, reaches.len() as u32 - after, after].map(Some);
    (upload, lost, record(&shifted(&shown, C, offset_ms)).c2s)
}

#[test]
fn frames_that_only_some_taps_merge_add_no_retransmission_and_no_loss() {
    for seed in 0..3_000 {
        let (upload, lost, c2s) = merged_upload(&mut StdRng::seed_from_u64(seed));
        let (packets, bytes, retransmissions) = upload.volume();
        assert_eq!((c2s.bytes, c2s.retransmissions, losses(&c2s)), (bytes, retransmissions, lost), "{seed}");
        // A segment that was lost on a link may have shown only within a frame.
        assert!((packets - u64::from(lost[1].unwrap())..=packets).contains(&c2s.packets), "{seed}");
    }
}

/// The frame has the IP ID of its first part, so the second seems to be a retry that the middle tap has yet to show.
#[test]
fn a_merged_retry_that_an_early_middle_tap_shows_first_is_lost_only_once() {
    for upload in Upload::all(&[40, 41]) {
        let show = |packet: &Packet| {
            let taps = if packet.is_clients() { [A, B, C] } else { [C, B, A] };
            packet.along(&taps, 2)
        };
        let mut shown = Vec::from_iter(upload.packets().iter().flat_map(show));
        shown
            .iter_mut()
            .filter(|own| own.segment.flags.any(Flags::SYN))
            .for_each(|own| own.segment.mss = 1_000);
        // The retries follow each other.
        shown.retain(|own| {
            !(own.ms() > upload.sent_ms(48) - 1.0 && own.segment.seq >= 49_000 && own.segment.len > 0)
        });
        shown.retain(|own| {
            own.segment.sender == Side::Low || own.segment.ack <= 49_000 && own.segment.sack_end <= 49_000
        });
        merge_at(&mut shown, B, 4);
        let c2s = record(&shifted(&shifted(&shown, B, -1.5), C, 2.0)).c2s;
        assert_eq!((c2s.retransmissions, losses(&c2s)), (Some(2), [0, 2, 0].map(Some)), "{upload:?}");
    }
}

/// Only the first tap merges, and no link loses anything, so a later tap shows each segment on its own.
#[test]
fn frames_that_only_one_tap_merges_hide_no_packet_when_the_route_moves() {
    const D: TapId = 3;
    let is_short = |seed: u64, merges: bool, moves: bool| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (upload, _) = upload(rng, 0.03);
        let moved_ms = upload.sent_ms(upload.burst * rng.random_range(1..upload.bursts)) - 1.0;
        let show = |packet: &Packet| {
            let mut taps = [A, if moves && packet.sighting.ms() > moved_ms { D } else { B }, C];
            if !packet.is_clients() {
                taps.reverse();
            }
            packet.along(&taps, 3)
        };
        let mut shown = Vec::from_iter(upload.packets().iter().flat_map(show));
        shown
            .iter_mut()
            .filter(|own| own.segment.flags.any(Flags::SYN))
            .for_each(|own| own.segment.mss = 1_000);
        merge_at(&mut shown, A, if merges { rng.random_range(2..10) } else { 1 });
        let record = record(&shown);
        record.partial_reasons.is_empty() && record.c2s.packets < upload.volume().0
    };
    let short = |merges, moves| (0..300).filter(|&seed| is_short(seed, merges, moves)).count();
    assert_eq!([short(true, false), short(false, true)], [0, 0], "merging or a move is enough");
    assert_eq!(short(true, true), 0, "packets are missing");
}

/// Its clock is slow, so that it shows each frame before the tap ahead of it shows the parts.
#[test]
fn a_later_tap_that_merges_with_a_slow_clock_hides_no_packet_on_either_route() {
    const D: TapId = 3;
    for seed in 0..3_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (upload, _) = upload(rng, 0.0);
        let moved_ms = upload.sent_ms(upload.burst * rng.random_range(1..upload.bursts)) - 1.0;
        let show = |packet: &Packet| {
            let mut taps = if packet.sighting.ms() > moved_ms { [C, D] } else { [A, B] };
            taps.rotate_left(usize::from(!packet.is_clients()));
            packet.along(&taps, 2)
        };
        let mut shown = Vec::from_iter(upload.packets().iter().flat_map(show));
        for tap in [B, D] {
            merge_at(&mut shown, tap, rng.random_range(2..10));
            shown = shifted(&shown, tap, -2.0);
        }
        let c2s = record(&shown).c2s;
        assert_eq!((c2s.packets, c2s.bytes, c2s.retransmissions), upload.volume(), "{seed}");
    }
}

/// The client's segments of these lengths, which leave together and pass taps A and C. The MSS is 1,440.
fn flight(ms: f64, mut seq: u32, lengths: &[u32]) -> Vec<Sighting> {
    let show = |(&len, index): (&u32, u8)| {
        seq += len;
        let sent = client(ms + 0.01 * f64::from(index), "A", seq - len, 5_000, len);
        [sent, sent.routed(C, 1.0)]
    };
    lengths.iter().zip(0..).flat_map(show).collect()
}

/// The record of `flights`, and of the server's ACKs with these times and numbers, if tap C merges the flights.
fn merged_flights(flights: &[Vec<Sighting>], acks: &[(f64, u32)]) -> Record {
    let acks = acks.iter().map(|&(ms, ack)| server(ms, "A", 5_000, ack, 0));
    let opening = handshake().into_iter().map(|own| own.with(|own| own.mss = 1_440));
    let show = |own: Sighting| match own.segment.sender {
        Side::Low => [own, own.routed(C, 1.0)],
        Side::High => [own.at(C), own.routed(A, 1.0)],
    };
    let mut shown = Vec::from_iter(opening.chain(acks).flat_map(show).chain(flights.concat()));
    merge_at(&mut shown, C, 10);
    record(&shown)
}

#[test]
fn a_merged_retransmission_that_ends_in_a_short_segment_puts_no_loss_on_the_link() {
    let lengths = [1_440, 1_440, 1_440, 121];
    let flights = [flight(100.0, 1_000, &lengths), flight(400.0, 1_000, &lengths)];
    let c2s = merged_flights(&flights, &[(410.0, 5_441)]).c2s;
    assert_eq!((c2s.retransmissions, losses(&c2s)), (Some(4), [0, 0, 4].map(Some)));
}

#[test]
fn a_short_message_is_not_taken_for_the_size_of_merged_segments() {
    let frames =
        [flight(100.0, 1_000, &[1_350]), flight(110.0, 2_350, &[4_121]), flight(400.0, 2_350, &[4_121])];
    assert_eq!(merged_flights(&frames, &[(410.0, 6_471)]).c2s.retransmissions, Some(3));
}

#[test]
fn a_short_retransmission_before_whole_ones_leaves_the_counts_of_merged_frames() {
    let flights = [
        flight(100.0, 1_000, &[1_332, 1_428, 1_428, 1_428, 1_428, 1_428]),
        flight(400.0, 1_000, &[1_332]),
        flight(440.0, 3_760, &[1_428]),
        flight(480.0, 6_616, &[1_428; 2]),
    ];
    let c2s = merged_flights(&flights, &[(410.0, 3_760), (450.0, 6_616), (490.0, 9_472)]).c2s;
    assert_eq!((c2s.retransmissions, losses(&c2s)), (Some(4), [0, 0, 4].map(Some)));
}

#[test]
fn the_last_segment_of_a_merged_frame_raises_the_maximum_round_trip_and_not_the_mean() {
    let record = merged_flights(&[flight(100.0, 1_000, &[1_000; 3])], &[(110.0, 2_000), (135.0, 4_000)]);
    assert_eq!((record.rtt_mean_us, record.rtt_max_us), (Some(40_000), Some(65_000)));
}

/// The link from tap B to tap C drops a flight of full segments, which the sender then resends in smaller ones.
fn probed_black_hole(stack: Stack, flight: u32, small: u32) -> Vec<Sighting> {
    let end = 1_000 + flight * SEGMENT_BYTES;
    let full = |ms, index: u32| client(ms, "A", 1_000 + index * SEGMENT_BYTES, 5_000, SEGMENT_BYTES);
    let mut sent = after_handshake((0..flight).map(|index| full(100.0 + 0.01 * f64::from(index), index)));
    sent[..2].iter_mut().for_each(|own| own.segment.mss = 1_000);
    sent.extend([full(400.0, 0), full(1_000.0, 0)]);
    for (seq, index) in (1_000..end).step_by(small as usize).zip(1u32..) {
        let (ms, len) =
            (2_200.0 + 40.0 * f64::from(index.ilog2()) + 0.01 * f64::from(index), small.min(end - seq));
        sent.extend([client(ms, "A", seq, 5_000, len), server(ms + 10.0, "A", 5_000, seq + len, 0)]);
    }
    sent.sort_by_key(|own| own.segment.time);
    let mut ids = [100, 7_000];
    let show = |own: Sighting| {
        let id = &mut ids[own.segment.sender as usize];
        *id += 1;
        let sighting = stack.dress(own, *id, [1_000 + own.ms() as u32, 0]);
        let packet = Packet { sighting, is_lost: own.segment.len == SEGMENT_BYTES };
        packet.along(if packet.is_clients() { &[A, B, C] } else { &[C, B, A] }, 2)
    };
    sent.into_iter().flat_map(show).collect()
}

#[test]
fn frames_that_only_one_tap_merges_add_nothing_to_a_black_holes_loss() {
    for stack in Stack::ALL {
        let shown = probed_black_hole(stack, 2, 700);
        let dropped = BTreeMap::from([((B, C), 4)]);
        assert_eq!(link_losses(&shown).1, dropped, "{stack:?}");
        for tap in [A, B, C] {
            let mut shown = shown.clone();
            merge_at(&mut shown, tap, 10);
            assert_eq!(link_losses(&shown).1, dropped, "merging at {tap} changes the loss: {stack:?}");
        }
    }
}

/// Linux falls back to 1,024 bytes, and later resends a probe that was too big in two parts. Merged, those look like the probe.
#[test]
fn a_lost_mtu_probe_is_one_loss_whichever_tap_merges_its_parts() {
    let sent = |ms, offset: u32, len| client(ms, "A", 1_000 + offset, 5_000, len);
    let acked = |ms, offset: u32| server(ms, "A", 5_000, 1_000 + offset, 0);
    let fallback =
        [sent(100.0, 0, 1_448), sent(400.0, 0, 1_024), acked(410.0, 1_024), sent(440.0, 1_024, 424)];
    let probe = [acked(450.0, 1_448), sent(500.0, 1_448, 1_395), sent(505.0, 2_843, 1_342)];
    let asked = acked(515.0, 1_448).sacking(3_843, 5_185, Marks::SACK);
    let recovery =
        [asked, sent(545.0, 1_448, 1_342), client(545.01, "PA", 3_790, 5_000, 53), acked(555.0, 4_185)];
    let mut all = after_handshake([&fallback[..], &probe, &recovery].concat());
    all[..2].iter_mut().for_each(|own| own.segment.mss = 1_460);
    let show = |sighting: Sighting| {
        let packet = Packet { sighting, is_lost: sighting.segment.len > 1_342 };
        packet.along(if packet.is_clients() { &[A, B, C] } else { &[C, B, A] }, 2)
    };
    for (headers, tap) in ALL_HEADERS.into_iter().flat_map(|own| [A, B, C].map(|tap| (own, tap))) {
        let mut shown = Vec::from_iter(dressed(all.clone(), headers).into_iter().flat_map(show));
        merge_at(&mut shown, tap, 10);
        assert_eq!(link_losses(&shown).1, BTreeMap::from([((B, C), 2)]), "{headers:?} {tap}");
    }
}
