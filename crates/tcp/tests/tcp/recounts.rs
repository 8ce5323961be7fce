//! Random uploads past taps that are no plain series, and the bounds that `docs/accuracy.md` states for them.

use crosstap_packet::TapId;
use rand::prelude::*;

use crate::misreadings::upload;
use crate::routes::{LAYOUTS, route, with_hops};
use crate::script::*;
use crate::transfer::*;

const D: TapId = 3;
const UPLOADS: u64 = 300;

#[derive(Clone, Copy, PartialEq)]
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
            Scene::Layers | Scene::ShortLayers => {
                let mut taps = [*[A, B].choose(rng).unwrap(), *[C, D].choose(rng).unwrap()];
                taps.rotate_left(usize::from(!packet.is_clients()));
                packet.along(&taps, 2)
            }
        });
        let (packets, bytes) = &mut truth[usize::from(!packet.is_clients())];
        (*packets, *bytes) = (*packets + 1, *bytes + u64::from(packet.sighting.segment.len));
    }
    let record = record(&shifted(&all, C, offset_ms));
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

/// With clocks within 3 ms no record may be wrong or marked. With far ones, so many may be wrong for each kind of headers.
#[track_caller]
fn assert_right(scene: Scene, with_far_clock: [u64; 3]) {
    assert_bounds(scene, with_far_clock.map(|most| [0, most]));
    let bare = Stack { has_ids: false, has_timestamps: false };
    assert!((0..UPLOADS).all(|seed| is_wrong(scene, seed, bare, false).is_some()), "a record is marked");
}

#[test]
fn a_move_to_other_taps_changes_no_count() {
    assert_right(Scene::Move(0), [0, 1, 0]);
    assert_right(Scene::MoveToOneTap(0), [0, 2, 0]);
}

#[test]
fn a_move_to_a_longer_or_shorter_route_changes_no_count() {
    assert_right(Scene::Move(3), [0; 3]);
    assert_right(Scene::MoveToOneTap(-1), [0, 2, 0]);
}

#[test]
fn sprayed_layers_change_no_count() {
    assert_right(Scene::Layers, [0; 3]);
    assert_right(Scene::ShortLayers, [1, 2, 2]);
}

#[test]
#[should_panic(expected = "are wrong")]
fn a_move_changes_no_count_although_the_clocks_are_far_apart() {
    assert_right(Scene::MoveToOneTap(0), [0; 3]);
}

#[test]
#[should_panic(expected = "are wrong")]
fn sprayed_layers_change_no_count_of_a_short_connection_although_the_clocks_are_far_apart() {
    assert_right(Scene::ShortLayers, [0; 3]);
}

/// With bare headers a forwarded segment looks just like a retransmission.
#[test]
fn a_handover_seldom_changes_a_count() {
    assert_bounds(Scene::Handover, [[0, 0], [0, 1], [UPLOADS; 2]]);
}
