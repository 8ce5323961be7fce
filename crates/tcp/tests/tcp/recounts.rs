//! Random uploads past taps that are no plain series, and the bounds that `docs/accuracy.md` states for them.

use crosstap_packet::{Marks, TapId};
use rand::prelude::*;

use crate::misreadings::upload;
use crate::routes::{LAYOUTS, route, with_hops};
use crate::script::*;
use crate::transfer::*;

const D: TapId = 3;
const UPLOADS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scene {
    SampledMirror,
    TtlChangeByOne,
    /// To taps that are so many more hops from the senders.
    Move(i8),
    MoveToOneTap(i8),
    Handover,
    Layers,
    ShortLayers,
}

/// A segment passes one of A and B, and then one of C and D. An ACK passes them the other way.
fn sprayed_twice(packet: &Packet, rng: &mut StdRng) -> Vec<Sighting> {
    let mut taps = [*[A, B].choose(rng).unwrap(), *[C, D].choose(rng).unwrap()];
    taps.rotate_left(usize::from(!packet.is_clients()));
    packet.along(&taps, 2)
}

/// Whether a whole record has a wrong count of packets, bytes or sure retransmissions. `None` if it is partial.
fn is_wrong(scene: Scene, seed: u64, stack: Stack, has_far_clock: bool) -> Option<bool> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut upload, far_ms) = upload(rng, 0.03);
    (upload.has_ids, upload.has_timestamps) = (stack.has_ids, stack.has_timestamps);
    if scene == Scene::ShortLayers {
        (upload.burst, upload.bursts, upload.lost) = (4, 2, [rng.random_range(0..6)].into());
    }
    let offset_ms = if has_far_clock { far_ms } else { rng.random_range(-3.0..3.0) };
    let (sampled, one_in) = (*[A, C].choose(rng).unwrap(), *[2, 3, 5, 10, 30].choose(rng).unwrap());
    let first = rng.random_range(upload.burst..upload.burst * upload.bursts);
    let (held, held_ms) = (first..first + rng.random_range(1..8), f64::from(rng.random_range(10..120)));
    let (more_hops, layout) = (*[1, -1].choose(rng).unwrap(), *LAYOUTS.choose(rng).unwrap());
    let (mut all, mut truth) = (Vec::new(), [(0, 0); 2]);
    for packet in upload.packets() {
        let is_changed = packet.sighting.ms() > upload.sent_ms(first);
        let past = |layout| packet.along(route(layout, &packet), 2);
        let further = |layout, more| past(layout).into_iter().map(|own| with_hops(own, more)).collect();
        all.extend(match scene {
            Scene::SampledMirror => {
                let is_sample = rng.random_ratio(1, one_in);
                past(LAYOUTS[2]).into_iter().filter(|own| own.tap != sampled || is_sample).collect()
            }
            Scene::TtlChangeByOne => further([&[A, A], &[A, A]], if is_changed { more_hops } else { 0 }),
            Scene::Move(more) if is_changed => further([&[C, D], &[D, C]], more),
            Scene::MoveToOneTap(more) if is_changed => further([&[C], &[C]], more),
            Scene::Move(_) | Scene::MoveToOneTap(_) => past([&[A, B], &[B, A]]),
            Scene::Handover => {
                let is_held =
                    index_of(&packet).is_some_and(|index| held.contains(&index)) && !packet.is_retry(&upload);
                packet.delayed_by(&[0.0, held_ms][..=is_held.into()], layout)
            }
            Scene::Layers | Scene::ShortLayers => sprayed_twice(&packet, rng),
        });
        let (packets, bytes) = &mut truth[usize::from(!packet.is_clients())];
        (*packets, *bytes) = (*packets + 1, *bytes + u64::from(packet.sighting.segment.len));
    }
    let all_records = records(&shifted(&all, C, offset_ms));
    let [record] = &all_records[..] else {
        return all_records.iter().any(|own| own.partial_reasons.is_empty()).then_some(true);
    };
    let (c2s, lost) = (&record.c2s, upload.lost.len() as u32);
    let has_wrong_retransmissions = c2s
        .retransmissions
        .zip(c2s.unclassified)
        .is_some_and(|(counted, doubted)| !(lost..=lost + doubted).contains(&counted));
    let counts = [c2s, &record.s2c].map(|own| (own.packets, own.bytes));
    record.partial_reasons.is_empty().then_some(counts != truth || has_wrong_retransmissions)
}

/// The bounds are numbers of wrong records, with clocks within 3 ms and with clocks up to 120 ms apart: for headers with
/// IP IDs, with timestamps alone, and with neither. Only the last may make a record partial.
#[track_caller]
fn assert_bounds(scene: Scene, [with_ids, with_timestamps, bare]: [[u64; 2]; 3]) {
    for stack in Stack::ALL {
        let bounds = match (stack.has_ids, stack.has_timestamps) {
            (true, _) => with_ids,
            (false, true) => with_timestamps,
            (false, false) => bare,
        };
        for (has_far_clock, bound) in [false, true].into_iter().zip(bounds) {
            let whole =
                Vec::from_iter((0..UPLOADS).filter_map(|seed| is_wrong(scene, seed, stack, has_far_clock)));
            let wrong = whole.iter().filter(|&&is_wrong| is_wrong).count() as u64;
            assert!(wrong <= bound, "{wrong} are wrong: {stack:?}, far clock {has_far_clock}");
            assert!(whole.len() as u64 == UPLOADS || !(stack.has_ids || stack.has_timestamps), "{stack:?}");
        }
    }
}

/// Of 2,000 uploads with either kind of clock, none may be marked, and one in a thousand wrong.
#[track_caller]
fn assert_right_beside_a_sampled_mirror(has_ids: bool, has_timestamps: bool) {
    let stack = Stack { has_ids, has_timestamps };
    let is_wrong =
        |&at: &u64| is_wrong(Scene::SampledMirror, at / 2, stack, at % 2 == 1).expect("a whole record");
    let wrong = Vec::from_iter((0..4_000).filter(is_wrong));
    assert!(wrong.len() <= 4, "{wrong:?}");
}

#[test]
fn a_sampled_mirror_changes_no_count() {
    assert_bounds(Scene::SampledMirror, [[0, 0]; 3]);
}

#[test]
fn bare_headers_beside_a_sampled_mirror_are_counted_rightly() {
    assert_right_beside_a_sampled_mirror(false, false);
}

#[test]
fn headers_with_ip_ids_beside_a_sampled_mirror_are_counted_rightly() {
    assert_right_beside_a_sampled_mirror(true, false);
}

#[test]
fn headers_with_only_timestamps_beside_a_sampled_mirror_are_counted_rightly() {
    assert_right_beside_a_sampled_mirror(false, true);
}

/// The slow clock shows it last, with numbers that are old by then.
#[test]
fn a_sprayed_ack_of_a_short_connection_is_no_sample() {
    for headers in ALL_HEADERS {
        let acks = (1..5).map(|count| ack(60.0 + f64::from(count), count).at(if count == 2 { C } else { B }));
        let sent = (0..4).map(|index| data(50.0 + f64::from(index), index));
        let shown = dressed(after_handshake(sent.chain(acks)), headers);
        assert_eq!(record(&shifted(&shown, C, 25.0)).s2c.packets, 5, "{headers:?}");
    }
}

#[test]
fn a_ttl_that_changes_by_one_changes_no_count() {
    assert_bounds(Scene::TtlChangeByOne, [[0, 0]; 3]);
}

/// No record may be wrong. With clocks within 3 ms none may be marked, and with a far one few.
#[track_caller]
fn assert_right(scene: Scene) {
    assert_bounds(scene, [[0, 0]; 3]);
    let bare = Stack { has_ids: false, has_timestamps: false };
    assert!((0..UPLOADS).all(|seed| is_wrong(scene, seed, bare, false).is_some()), "a record is marked");
    let marked = (0..UPLOADS).filter(|&seed| is_wrong(scene, seed, bare, true).is_none()).count();
    assert!(marked <= 5, "{marked} are marked under a far clock");
}

#[test]
fn a_move_to_other_taps_changes_no_count() {
    assert_right(Scene::Move(0));
    assert_right(Scene::MoveToOneTap(0));
}

#[test]
fn a_move_to_a_longer_or_shorter_route_changes_no_count() {
    assert_right(Scene::Move(3));
    assert_right(Scene::MoveToOneTap(-1));
}

#[test]
fn sprayed_layers_change_no_count() {
    assert_right(Scene::Layers);
    assert_right(Scene::ShortLayers);
}

/// These seeds are too rare for the tests above.
#[test]
fn bare_headers_and_a_far_clock_give_a_right_count_or_a_mark() {
    let bare = Stack { has_ids: false, has_timestamps: false };
    for (scene, seed, expected) in [
        // A retransmission shows before its original.
        (Scene::Move(3), 2_876, Some(false)),
        // Four look like copies on the new route.
        (Scene::MoveToOneTap(-1), 1_876, None),
        // The taps that came late have the last packets.
        (Scene::Layers, 1_241, Some(false)),
        // A retransmission shows before the SYN, and its request at another tap.
        (Scene::ShortLayers, 2_265, None),
    ] {
        assert_eq!(is_wrong(scene, seed, bare, true), expected, "{scene:?}");
    }
}

fn through_two_layers(packets: &[Packet], rng: &mut StdRng) -> Vec<Sighting> {
    packets.iter().flat_map(|packet| sprayed_twice(packet, rng)).collect()
}

#[test]
fn sprayed_layers_whose_first_keeps_the_order_have_all_their_counts() {
    for (seed, upload) in (0..50).flat_map(|seed| Upload::all(&[20, 50]).map(|own| (seed, own))) {
        let shown = through_two_layers(&upload.packets(), &mut StdRng::seed_from_u64(seed));
        let [level, longer] = [0.0, 1.0].map(|ms| record(&shifted(&shown, B, ms)).c2s);
        assert_eq!((level.reordered, level.lost_between_taps), (Some(0), Some(0)), "{seed} {upload:?}");
        assert_eq!((longer.reordered, longer.lost_between_taps), (None, Some(0)), "{seed} {upload:?}");
    }
}

/// The ledger takes one ACK for the copy of an unlisted packet.
#[test]
fn no_ledger_counts_fewer_packets_than_a_layer_has_shown() {
    for stack in Stack::ALL {
        assert_eq!(is_wrong(Scene::Layers, 15_048, stack, true), Some(false), "{stack:?}");
    }
}

#[test]
fn dsacks_report_the_repeats_of_both_branches_of_a_layer() {
    let [upload, ..] = Upload::all(&[]);
    let (mut packets, end_ms) = (upload.packets(), upload.sent_ms(95));
    // The last ACKs are held up, so the last burst is sent again.
    let is_held = |own: &Packet| !own.is_clients() && own.sighting.ms() > end_ms;
    packets.iter_mut().filter(|own| is_held(own)).for_each(|own| own.sighting = own.sighting.later(320.0));
    for index in 84..96 {
        let (ms, seq, id) = (end_ms + 220.0 + f64::from(index), 1_000 + index * SEGMENT_BYTES, index as u16);
        let again = client(ms, "A", seq, 5_000, SEGMENT_BYTES).id(200 + id);
        let report = server(ms + 50.0, "A", 5_000, 97_000, 0).sacking(seq, seq + SEGMENT_BYTES, Marks::DSACK);
        let both = [again, report.id(7_100 + id)].map(|own| own.stamped(1_000 + own.ms() as u32, 0));
        packets.extend(both.map(|sighting| Packet { sighting, is_lost: false }));
    }
    for seed in 0..50 {
        let c2s = record(&through_two_layers(&packets, &mut StdRng::seed_from_u64(seed))).c2s;
        assert_eq!(outcome(&c2s), [12, 12, 0].map(Some), "{seed}");
    }
}

/// With bare headers a forwarded segment looks just like a retransmission.
#[test]
fn a_handover_seldom_changes_a_count() {
    assert_bounds(Scene::Handover, [[0, 0], [0, 1], [UPLOADS; 2]]);
}
