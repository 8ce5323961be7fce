//! Random uploads through a handover, a proxy or a sampled mirror. Each count must be right, null or called in doubt.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::{Flags, Side, TapId};
use crosstap_record::Direction;
use rand::prelude::*;

use crate::routes::{LAYOUTS, losses, route, seen, volume, with_hops};
use crate::script::*;
use crate::transfer::*;

const UPLOADS: u64 = 1_500;

/// An upload whose last segment arrives, and the offset of tap C's clock.
pub fn upload(rng: &mut StdRng, loss: f64) -> (Upload, f64) {
    let (burst, bursts) = (rng.random_range(4..24), rng.random_range(3..12));
    let upload = Upload {
        has_ids: rng.random(),
        has_timestamps: rng.random(),
        rtt_ms: rng.random_range(15..150).into(),
        burst,
        bursts,
        lost: (0..burst * bursts - 1).filter(|_| rng.random_bool(loss)).collect(),
    };
    (upload, *[0.0, -3.0, 30.0, -120.0, 120.0].choose(rng).unwrap())
}

/// The seeds for which `show` gives a count that is wrong by more than it calls in doubt. Over `least_right` in 100 must
/// be exact.
fn misread_seeds(
    seeds: Range<u64>,
    least_right: u64,
    show: impl Fn(&mut StdRng) -> (Upload, Direction),
) -> Vec<u64> {
    let (mut right, mut wrong) = (0, Vec::new());
    for seed in seeds.clone() {
        let (upload, c2s) = show(&mut StdRng::seed_from_u64(seed));
        let lost = upload.lost.len() as u32;
        match c2s.retransmissions.zip(c2s.unclassified) {
            None => assert_eq!(losses(&c2s), [None; 3], "seed {seed}"),
            Some((counted, _)) if counted == lost => right += 1,
            Some((counted, doubted)) if (lost..=lost + doubted).contains(&counted) => {}
            Some(_) => wrong.push(seed),
        }
    }
    assert!(100 * right > least_right * (seeds.end - seeds.start), "{right}");
    wrong
}

#[track_caller]
fn assert_right_or_null(seeds: &[u64], show: impl Fn(&mut StdRng) -> (Upload, Direction)) {
    for &seed in seeds {
        let (upload, c2s) = show(&mut StdRng::seed_from_u64(seed));
        assert!(
            c2s.retransmissions.is_none_or(|counted| counted as usize == upload.lost.len()),
            "seed {seed}: {c2s:?}"
        );
    }
}

fn through_handover(rng: &mut StdRng) -> (Upload, Direction) {
    let (loss, late_ms) = *[(0.0, 0.0), (0.03, 0.0), (0.0, 0.5)].choose(rng).unwrap();
    let (mut upload, offset_ms) = upload(rng, loss);
    upload.has_ids |= !upload.has_timestamps;
    let layout = *LAYOUTS.choose(rng).unwrap();
    let first = rng.random_range(upload.burst..upload.burst * upload.bursts);
    let (held, held_ms) = (first..first + rng.random_range(1..8), rng.random_range(10..120).into());
    let record = seen(&upload, offset_ms, |packet| {
        let delays_ms = match index_of(packet).filter(|_| !packet.is_retry(&upload)) {
            Some(1) => vec![late_ms],
            Some(index) if held.contains(&index) => vec![0.0, held_ms],
            _ => vec![0.0],
        };
        packet.delayed_by(&delays_ms, layout)
    });
    (upload, record.c2s)
}

#[test]
fn no_segment_that_a_cell_forwards_is_a_sure_retransmission() {
    assert_eq!(misread_seeds(0..UPLOADS, 40, through_handover), [0; 0]);
}

/// With the single seeds, the copies reach a tap that has yet to show a retransmission.
#[test]
fn no_rare_handover_past_taps_in_series_is_a_sure_retransmission() {
    let wrong = misread_seeds(3_000..3_500, 40, through_handover);
    assert_eq!(wrong, [0; 0], "forwarded segments count as retransmissions");
    assert_right_or_null(&[18_505, 27_784, 31_791, 33_893, 34_987], through_handover);
}

fn beside_sampled_mirror(rng: &mut StdRng) -> (Upload, Direction) {
    let loss = *[0.0, 0.02].choose(rng).unwrap();
    let (upload, offset_ms) = upload(rng, loss);
    let (sampled, one_in) = (*[A, C].choose(rng).unwrap(), *[2, 3, 5, 10, 30].choose(rng).unwrap());
    let (shows_acks, last) = (rng.random::<bool>(), upload.burst * upload.bursts - 1);
    let record = seen(&upload, offset_ms, |packet| {
        let mut sightings = packet.along(route(LAYOUTS[2], packet), 2);
        // A sample of the last segment may look just like a retransmission on another route.
        let is_sample = rng.random_ratio(1, one_in)
            && (shows_acks || packet.is_clients())
            && index_of(packet) != Some(last);
        sightings.retain(|own| own.tap != sampled || is_sample);
        sightings
    });
    (upload, record.c2s)
}

#[test]
fn no_sample_of_a_mirror_is_a_sure_retransmission() {
    assert_eq!(
        misread_seeds(0..UPLOADS, 96, beside_sampled_mirror),
        [0; 0],
        "samples count as retransmissions"
    );
    assert_right_or_null(&[2_491, 3_295, 3_829, 4_478, 6_223, 8_057, 20_333], beside_sampled_mirror);
}

#[test]
fn a_sampled_mirror_that_times_a_direction_hides_no_retransmission() {
    assert_right_or_null(&[57_375, 84_304, 93_936], beside_sampled_mirror);
}

/// The bound that `docs/accuracy.md` states: 1 in 5,000. These seeds include the first that was found wrong.
#[test]
fn hardly_any_handover_is_misread() {
    let wrong = misread_seeds(235_000..245_000, 40, through_handover);
    assert!(wrong.len() <= 2, "{wrong:?}");
}

#[test]
fn hardly_any_upload_past_a_sampled_mirror_is_misread() {
    let wrong = misread_seeds(235_000..245_000, 96, beside_sampled_mirror);
    assert!(wrong.len() <= 2, "{wrong:?}");
}

#[test]
fn no_proxy_puts_loss_on_a_sound_link_and_none_is_suspected_on_a_lossy_one() {
    for seed in 0..UPLOADS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (upload, offset_ms) = upload(rng, 0.03);
        let (has_proxy, other_reach) = (rng.random_bool(0.7), rng.random_range(0..3));
        let back: &[TapId] = if rng.random() { &[B] } else { &[] };
        let mut draw = |&index| (index, if rng.random_bool(0.4) { other_reach } else { 2 });
        let reaches: BTreeMap<u32, usize> = upload.lost.iter().map(&mut draw).collect();
        let record = seen(&upload, offset_ms, |packet| {
            let reach = index_of(packet).and_then(|index| reaches.get(&index)).copied().unwrap_or(2);
            let mut sightings = packet.along(route([&[A, C], back], packet), reach);
            sightings.iter_mut().skip(1).filter(|_| has_proxy).for_each(|own| *own = with_hops(*own, -4));
            sightings.split_off((has_proxy && reach == 2 && packet.is_retry(&upload)).into())
        });
        let between = reaches.values().filter(|&&reach| reach == 1).count() as u32;
        let found = (record.c2s.lost_between_taps, record.c2s.lost_between);
        let is_right = found == (Some(between), (between > 0).then_some((A, C)));
        assert!(
            is_right || (has_proxy && found == (None, None)),
            "seed {seed}: {upload:?} {reaches:?} {found:?}"
        );
    }
}

#[test]
fn no_proxy_puts_loss_on_a_sound_link_though_its_sender_repeats_some_segments_past_it() {
    for seed in 0..UPLOADS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (upload, offset_ms) = upload(rng, 0.03);
        let back: &[TapId] = [&[][..], &[A], &[B], &[C]].choose(rng).unwrap();
        let proxys = Vec::from_iter(upload.lost.iter().copied().filter(|_| rng.random()));
        let record = seen(&upload, offset_ms, |packet| {
            let mut sightings = packet.along(route([&[A, C], back], packet), 2);
            sightings.iter_mut().skip(1).for_each(|own| *own = with_hops(*own, -4));
            let is_proxys = index_of(packet).is_some_and(|index| proxys.contains(&index));
            sightings.split_off((is_proxys && packet.is_retry(&upload)).into())
        });
        assert_eq!(record.c2s.lost_between, None, "seed {seed}: {upload:?} {proxys:?}");
    }
}

/// Segments are lost on the link and behind it, and the first tap's mirror drops half of their retransmissions.
/// Returns the seeds with a count that is not exact.
fn misread_past_a_dropping_mirror(seeds: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let mut wrong = Vec::new();
    for seed in seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut upload, offset_ms) = upload(rng, 0.05);
        upload.has_ids |= !upload.has_timestamps;
        let reaches = BTreeMap::from_iter(upload.lost.iter().map(|&index| (index, rng.random_range(1..3))));
        let c2s = seen(&upload, offset_ms, |packet| {
            let reach = index_of(packet).and_then(|index| reaches.get(&index)).copied().unwrap_or(2);
            let mut sightings = packet.along(route([&[A, C], &[B]], packet), reach);
            // By then both taps have shown the handshake.
            let is_settled = index_of(packet)
                .is_some_and(|index| upload.sent_ms(index) > offset_ms.abs() + 2.0 * upload.rtt_ms);
            sightings.split_off((is_settled && packet.is_retry(&upload) && rng.random()).into())
        })
        .c2s;
        let lost = [0, 1, 2].map(|reach| Some(reaches.values().filter(|&&own| own == reach).count() as u32));
        let found = ((c2s.packets, c2s.bytes, c2s.retransmissions), losses(&c2s));
        assert!(found.1[1] <= lost[1], "seed {seed}: {offset_ms} {upload:?} {reaches:?}");
        let is_short = offset_ms.abs() > upload.rtt_ms.min(100.0) && found.0 < upload.volume();
        assert!(found == (upload.volume(), lost) || is_short, "seed {seed}");
        wrong.extend((found != (upload.volume(), lost)).then_some(seed));
    }
    wrong
}

#[test]
fn retransmissions_that_the_first_mirror_drops_hide_no_loss() {
    assert_eq!(misread_past_a_dropping_mirror(0..UPLOADS), [0; 0]);
}

/// In these, a tap shows a segment although it seems to owe no copy.
#[test]
fn nor_do_the_rarest_that_the_first_mirror_drops() {
    let wrong = misread_past_a_dropping_mirror([2_327, 4_673, 10_246, 13_749, 13_766]);
    assert_eq!(wrong, [0; 0], "a loss is hidden");
}

/// The middle mirror drops one packet in twenty. Only the link behind it loses any. If it drops nothing but lost originals, the
/// taps show just what they would if those had been lost before it.
#[test]
fn a_middle_mirror_that_drops_a_few_packets_puts_no_loss_on_the_link_before_it() {
    let mut undecidable = 0;
    for seed in 0..UPLOADS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let ((upload, _), mut has_shown_a_miss) = (upload(rng, 0.03), false);
        let record = seen(&upload, 0.0, |packet| {
            let (shown, is_missed) =
                (packet.along(route([&[A, B, C], &[C, B, A]], packet), 2), rng.random_ratio(1, 20));
            has_shown_a_miss |= is_missed && !packet.is_lost;
            shown.into_iter().filter(|own| own.tap != B || !is_missed).collect()
        });
        let is_blamed = record.c2s.lost_between == Some((A, B));
        assert!(!(is_blamed && has_shown_a_miss), "a sound link is blamed with seed {seed}");
        undecidable += u64::from(is_blamed);
    }
    assert!(1_000 * undecidable <= 2 * UPLOADS, "{undecidable}");
}

/// The original's IP ID or timestamp at the middle tap shows that it got that far. Nothing follows it, so it leaves no hole.
#[test]
fn a_middle_tap_that_misses_the_retry_of_a_last_segment_leaves_the_loss_behind_it() {
    let all = Upload::all(&[95]).into_iter().filter(|own| own.has_ids || own.has_timestamps);
    let all = all.flat_map(|own| [40.0, 300.0].map(|rtt_ms| Upload { rtt_ms, ..own.clone() }));
    for (upload, offset_ms) in all.flat_map(|own| [0.0, -3.0, 30.0].map(|ms| (own.clone(), ms))) {
        for misses_handshake in [false, true] {
            let c2s = past_middle_tap(&upload, offset_ms, 2, |packet| {
                packet.is_retry(&upload) || (misses_handshake && packet.sighting.ms() < upload.sent_ms(0))
            });
            // Without the handshake, nothing excuses stamps that contradict the taps' order.
            let may_be_null = misses_handshake && offset_ms != 0.0;
            let named = c2s.lost_between.or(may_be_null.then_some((B, C)));
            assert_eq!(named, Some((B, C)), "{upload:?} {offset_ms} {misses_handshake}");
            assert_eq!((volume(&c2s), losses(&c2s)), (upload.volume(), [0, 1, 0].map(Some)));
        }
    }
}

/// If the last tap's clock is early, it is the first to show the retry.
#[test]
fn a_last_segment_is_lost_on_its_own_link_if_the_middle_tap_misses_nothing() {
    for (upload, offset_ms) in Upload::all(&[95]).iter().flat_map(|own| [0.0, -3.0, 30.0].map(|ms| (own, ms)))
    {
        for (reach, link) in [(1, (A, B)), (2, (B, C))] {
            let c2s = past_middle_tap(upload, offset_ms, reach, |_| false);
            assert_eq!(c2s.lost_between, Some(link), "{upload:?} {offset_ms}");
            assert_eq!((volume(&c2s), losses(&c2s)), (upload.volume(), [0, 1, 0].map(Some)));
        }
    }
}

/// A lost packet passes `reach` of the taps A, B and C.
fn past_middle_tap(
    upload: &Upload,
    offset_ms: f64,
    reach: usize,
    is_missed: impl Fn(&Packet) -> bool,
) -> Direction {
    let show = |packet: &Packet| {
        let shown = packet.along(route([&[A, B, C], &[C, B, A]], packet), reach).into_iter();
        shown.filter(|own| own.tap != B || !is_missed(packet)).collect()
    };
    seen(upload, offset_ms, show).c2s
}

#[test]
fn a_middle_mirror_that_drops_nothing_leaves_each_link_its_name() {
    for (seed, (reach, link)) in (0..200).flat_map(|seed| [(1, (A, B)), (2, (B, C))].map(|own| (seed, own))) {
        let (upload, _) = upload(&mut StdRng::seed_from_u64(seed), 0.03);
        let record =
            seen(&upload, 0.0, |packet| packet.along(route([&[A, B, C], &[C, B, A]], packet), reach));
        assert_eq!(record.c2s.lost_between, (!upload.lost.is_empty()).then_some(link), "seed {seed}");
    }
}

/// One of three taps stamps each packet up to half a millisecond late, which swaps neighbours. Only the last link loses any.
#[test]
fn stamps_that_swap_neighbours_add_no_packet_and_blame_no_sound_link() {
    let mut miscounted = Vec::new();
    for seed in 0..UPLOADS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (upload, _) = upload(rng, 0.03);
        let (jittering, hop_ms) = (*[A, B, C].choose(rng).unwrap(), *[0.1, 1.0].choose(rng).unwrap());
        let mut packets = 0;
        let record = seen(&upload, 0.0, |packet| {
            packets += u64::from(!packet.is_clients());
            let shown = packet.along(route([&[A, B, C], &[C, B, A]], packet), 2).into_iter().zip(0..);
            let stamp = |(own, hops): (Sighting, u8)| {
                let jitter_ms = if own.tap == jittering { rng.random_range(0.0..0.5) } else { 0.0 };
                own.later((hop_ms - 1.0) * f64::from(hops) + jitter_ms)
            };
            shown.map(stamp).collect()
        });
        let (c2s, lost) = (&record.c2s, upload.lost.len() as u32);
        miscounted.extend(((volume(c2s), record.s2c.packets) != (upload.volume(), packets)).then_some(seed));
        // Holes at the first tap alone are also what a proxy makes, and such close taps have no sure order.
        let may_be_null = jittering == A && hop_ms < 0.5;
        assert!(
            losses(c2s) == [0, lost, 0].map(Some) || (may_be_null && losses(c2s) == [None; 3]),
            "seed {seed}: {upload:?} {jittering} {hop_ms} {:?}",
            losses(c2s)
        );
        assert!(c2s.lost_between.is_none_or(|(_, down)| down == C), "seed {seed}");
    }
    assert!(1_000 * miscounted.len() as u64 <= UPLOADS, "{miscounted:?}");
}

/// The optimiser stands behind tap A, acknowledges at once, paces the segments out with timestamps and IP IDs of its own, and resends those that
/// are lost behind tap C.
#[test]
fn segments_that_an_optimiser_holds_back_and_restamps_are_no_retransmissions() {
    for seed in 0..UPLOADS {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut upload, _) = upload(rng, 0.03);
        let (bursts_at_once, rtt_ms) = (rng.random_range(2..5), upload.rtt_ms);
        upload.has_ids |= !upload.has_timestamps;
        let stack = Stack { has_ids: upload.has_ids, has_timestamps: upload.has_timestamps };
        let c2s = seen(&upload, 0.0, |packet| {
            let mut sightings = packet.along(route(LAYOUTS[2], packet), 2);
            let Some(index) = index_of(packet) else {
                sightings
                    .retain(|own| own.tap == C || packet.is_clients() || own.segment.flags.any(Flags::SYN));
                return sightings;
            };
            let held_ms = rtt_ms * f64::from(index / upload.burst % bursts_at_once);
            let original = &mut sightings[0];
            *original = original.later(-held_ms + held_ms / rtt_ms * 0.2 * f64::from(upload.burst));
            original.segment.ts_val = if upload.has_timestamps { 1_000 + original.ms() as u32 } else { 0 };
            original.segment.ip_id = if upload.has_ids { 103 + index as u16 } else { 0 };
            let answer = server(original.ms() + 0.1, "A", 5_000, original.segment.seq + SEGMENT_BYTES, 0);
            let stamps = [original.segment.ts_val; 2];
            sightings.insert(0, stack.dress(answer.at(A), 7_002 + index as u16, stamps));
            sightings.split_off(if packet.is_retry(&upload) { 2 } else { 0 })
        })
        .c2s;
        let (_, bytes, retransmissions) = upload.volume();
        assert_eq!(c2s.lost_between, None, "seed {seed}");
        let found = (c2s.bytes, c2s.retransmissions);
        assert_eq!(found, (bytes, retransmissions), "seed {seed}");
    }
}

/// Each tap shows its own segments in order, and the late one follows on from its tap's last.
#[test]
fn a_segment_that_is_held_up_between_sprayed_taps_that_keep_pace_is_not_taken_for_in_order() {
    let reordered = |late_ms: f64| {
        let sent = [A, C, A, C, C, A].into_iter().zip(0..).map(|(tap, index)| {
            data(50.0 + 0.2 * f64::from(index) + if index == 4 { late_ms } else { 0.0 }, index).at(tap)
        });
        record(&after_handshake(sent.chain([ack(70.0, 6)]))).c2s.reordered
    };
    assert_eq!([reordered(0.0), reordered(2.0)], [Some(0), None]);
}

/// With bare headers, only the round trip of 40 ms tells a segment that is 25 ms late from a retransmission.
#[test]
fn a_late_copy_of_the_syn_does_not_shorten_the_round_trip_that_tells_reordering() {
    let sent = after_handshake([data(41.0, 0), data(41.4, 2), data(66.0, 1), ack(76.0, 3)]);
    let shown = Vec::from_iter(sent.iter().flat_map(|own| [*own, own.later(20.0)]));
    let c2s = record(&shown).c2s;
    assert_eq!((c2s.reordered, c2s.retransmissions), (Some(1), Some(0)));
}

/// The window has made the second segment short. A later tap merges two originals while it is resent.
#[test]
fn a_short_segment_that_is_resent_after_a_full_one_is_no_smaller_cut() {
    let starts = [0, 1_400, 2_700, 4_100, 5_500, 6_900].map(|start| 1_000 + start);
    let segment = |ms, at: usize| client(ms, "A", starts[at], 5_000, starts[at + 1] - starts[at]);
    let opening = handshake()
        .into_iter()
        .flat_map(|own| [own, own.routed(C, 1.0)])
        .filter(|own| own.tap != C || own.segment.sender == Side::Low);
    let first = [(50.0, 0), (50.1, 1), (50.2, 2), (90.0, 3), (90.1, 4), (90.2, 0), (90.3, 1)]
        .map(|(ms, at)| segment(ms, at));
    let behind = [first[2], client(90.0, "A", starts[3], 5_000, 2_800), first[5], first[6]]
        .map(|own| own.routed(C, 1.0));
    let acks = [server(60.0, "A", 5_000, starts[0], 0), server(100.0, "A", 5_000, starts[5], 0)];
    let c2s = record(&Vec::from_iter(opening.chain(first).chain(behind).chain(acks))).c2s;
    assert_eq!((c2s.retransmissions, c2s.lost_between_taps), (Some(2), Some(2)));
}

/// The SYN's copy shows the mirror when 20 segments have passed. One of the next is resent before their copies are over.
#[test]
fn a_quick_bare_retransmission_does_not_end_the_wait_for_a_late_mirrors_first_copies() {
    let opening = [handshake()[0], handshake()[1].later(-8.0), handshake()[2].later(-36.0)];
    let segments = (0..30).map(|index| data(20.0 + f64::from(index), index));
    let repair = [ack(43.0, 21), ack(44.5, 21), ack(45.5, 21), data(49.5, 21), ack(51.0, 30)];
    let sent = opening.into_iter().chain(segments).chain(repair);
    let c2s = record(&Vec::from_iter(sent.flat_map(|own| [own, own.later(39.9)]))).c2s;
    assert_eq!((c2s.packets, c2s.retransmissions), (33, Some(1)));
}
