//! Routes that change in mid-connection, and taps that show only some packets or show some again.

use crosstap_packet::{Flags, Side, TapId};
use crosstap_record::{Direction, PartialReason, Record};

use crate::script::*;
use crate::transfer::*;

const D: TapId = 3;
/// Of tap C's clock.
const OFFSETS_MS: [f64; 5] = [0.0, -3.0, 30.0, -120.0, 120.0];

/// The taps that the client's and the server's packets pass: one tap, one for each, and two in series.
pub const LAYOUTS: [[&[TapId]; 2]; 3] = [[&[A], &[A]], [&[A], &[C]], SERIES];
const SERIES: [&[TapId]; 2] = [&[A, C], &[C, A]];

pub fn route<'a>(layout: [&'a [TapId]; 2], packet: &Packet) -> &'a [TapId] {
    layout[usize::from(!packet.is_clients())]
}

/// Each upload with these losses, at each offset.
fn cases(lost: &[u32]) -> impl Iterator<Item = (Upload, f64)> {
    Upload::all(lost).into_iter().flat_map(|upload| OFFSETS_MS.map(|ms| (upload.clone(), ms)))
}

/// The record of an upload whose packets the taps show as `show` says.
#[track_caller]
pub fn seen(upload: &Upload, offset_ms: f64, show: impl FnMut(&Packet) -> Vec<Sighting>) -> Record {
    record(&shifted(&Vec::from_iter(upload.packets().iter().flat_map(show)), C, offset_ms))
}

pub fn with_hops(sighting: Sighting, more: i8) -> Sighting {
    sighting.with(|segment| segment.ttl = segment.ttl.wrapping_add_signed(-more))
}

pub fn volume(direction: &Direction) -> (u64, u64, Option<u32>) {
    (direction.packets, direction.bytes, direction.retransmissions)
}

/// Before, between and after the taps.
pub fn losses(direction: &Direction) -> [Option<u32>; 3] {
    [direction.lost_before_tap, direction.lost_between_taps, direction.lost_after_tap]
}

fn counts(record: Record) -> impl PartialEq + std::fmt::Debug {
    (record.c2s, record.s2c, record.partial_reasons)
}

#[test]
fn what_a_failed_link_lost_is_on_that_link_though_the_detour_has_more_hops() {
    for ((upload, offset_ms), more) in
        cases(&[26, 27, 28, 29]).flat_map(|case| [1, 3, -1].map(|more| (case.clone(), more)))
    {
        let record = seen(&upload, offset_ms, |packet| {
            let mut sightings = packet.along(route(SERIES, packet), 1);
            let is_detoured = packet.sighting.ms() > upload.sent_ms(29);
            sightings
                .iter_mut()
                .skip(1)
                .for_each(|own| *own = with_hops(*own, if is_detoured { 2 + more } else { 2 }));
            sightings
        });
        let found = (volume(&record.c2s), losses(&record.c2s), record.c2s.lost_between);
        let expected = (upload.volume(), [Some(0), Some(4), Some(0)], Some((A, C)));
        assert_eq!(found, expected, "{upload:?} {offset_ms} {more}");
    }
}

#[test]
fn another_ttl_before_the_taps_changes_no_count() {
    // It changes for good in mid-burst, with a retransmission or with a duplicate ACK, or with each packet.
    let changes: [fn(f64) -> bool; 4] = [
        |ms| ms > 126.1,
        |ms| ms > 166.05,
        |ms| ms > 135.9,
        |ms| ms > 100.0 && ((ms * 5.0).round() as u32).is_multiple_of(2),
    ];
    let both_sides: [&[TapId]; 2] = [&[A, A, C], &[C, A, A]];
    for (upload, offset_ms) in cases(&[26, 27, 50]) {
        for (layout, reach) in LAYOUTS
            .into_iter()
            .flat_map(|layout| [0, 1, 2].map(|reach| (layout, reach)))
            .chain([(both_sides, 3)])
        {
            let plain = seen(&upload, offset_ms, |packet| packet.along(route(layout, packet), reach));
            // A repeat with a lower TTL is told from a copy by the ACK that asked for it, on a close enough clock.
            let is_decided =
                |&(at, _): &(usize, _)| at == 0 || (layout != both_sides && offset_ms.abs() < 5.0);
            for (at, is_changed) in changes.iter().enumerate().filter(is_decided) {
                let changed = seen(&upload, offset_ms, |packet| {
                    let more = if is_changed(packet.sighting.ms()) { 4 } else { 0 };
                    packet
                        .along(route(layout, packet), reach)
                        .into_iter()
                        .map(|own| with_hops(own, more))
                        .collect()
                });
                assert_eq!(
                    counts(changed),
                    counts(plain.clone()),
                    "{upload:?} {offset_ms} {layout:?} {reach} {at}"
                );
            }
        }
    }
}

#[test]
fn packets_that_a_shorter_route_overtakes_count_as_if_their_ttl_were_the_same() {
    // The second delay is longer than the round trip, so their retransmissions overtake them too.
    for ((upload, offset_ms), late_ms) in
        cases(&[26, 27]).flat_map(|case| [5.0, 60.0].map(|ms| (case.clone(), ms)))
    {
        for layout in LAYOUTS {
            let with_fewer_hops = |fewer: i8| {
                seen(&upload, offset_ms, |packet| {
                    let ms = packet.sighting.ms() - if packet.is_clients() { 0.0 } else { 10.0 };
                    let (is_new_route, is_overtaken) = (
                        ms > 125.7,
                        (125.3..125.7).contains(&ms) || (124.9..125.3).contains(&ms) && !packet.is_clients(),
                    );
                    let sighting = with_hops(packet.sighting, if is_new_route { -fewer } else { 0 });
                    let sighting = sighting.later(if is_overtaken { late_ms } else { 0.0 });
                    Packet { sighting, is_lost: false }.along(route(layout, packet), 0)
                })
            };
            assert_eq!(
                counts(with_fewer_hops(3)),
                counts(with_fewer_hops(0)),
                "{upload:?} {offset_ms} {layout:?} {late_ms}"
            );
        }
    }
}

#[test]
fn each_reset_from_another_anycast_site_is_a_packet() {
    for ((upload, offset_ms), layout) in
        cases(&[]).flat_map(|case| LAYOUTS.map(|layout| (case.clone(), layout)))
    {
        let record = seen(&upload, offset_ms, |packet| {
            let mut packet = *packet;
            if packet.is_clients() && packet.sighting.ms() > upload.sent_ms(84) - 0.1 {
                let (ms, seq) = (packet.sighting.ms(), packet.sighting.segment.seq - 12 * SEGMENT_BYTES);
                packet.sighting = with_hops(client(ms, "R", seq, 0, 0), 5);
            }
            let is_sent =
                packet.sighting.ms() < upload.sent_ms(84) || packet.sighting.segment.flags.any(Flags::RST);
            if is_sent { packet.along(route(layout, &packet), 0) } else { Vec::new() }
        });
        assert_eq!(volume(&record.c2s), (98, 84_000, Some(0)), "{upload:?} {offset_ms} {layout:?}");
    }
}

/// A proxy between taps A and C resends what is lost behind both. It gives a higher TTL to that, or `sets_all`.
/// The server's packets come `back` past these taps.
fn through_proxy(upload: &Upload, offset_ms: f64, sets_all: bool, back: &[TapId]) -> Record {
    let mut next = 0;
    seen(upload, offset_ms, |packet| {
        let segment = packet.sighting.segment;
        let is_resent = segment.len > 0 && segment.seq < next;
        next = next.max(if segment.len > 0 { segment.seq } else { 0 });
        let mut sightings = packet.along(route([&[A, C], back], packet), 2);
        if let Some(second) = sightings.get_mut(1).filter(|_| sets_all || is_resent) {
            *second = with_hops(*second, -4);
        }
        sightings.split_off(is_resent.into())
    })
}

#[test]
fn what_a_proxy_with_its_own_ttl_resends_was_lost_after_the_taps() {
    for ((upload, offset_ms), sets_all) in
        cases(&[26, 27, 50]).flat_map(|case| [true, false].map(|all| (case.clone(), all)))
    {
        // A slow clock shows the first packet of so short an upload only after the other tap has shown the last.
        let upload = Upload { rtt_ms: if sets_all { 12.0 } else { 40.0 }, ..upload };
        let record = through_proxy(&upload, offset_ms, sets_all, &[C, A]);
        let expected = (upload.volume(), [Some(0), Some(0), Some(3)]);
        assert_eq!((volume(&record.c2s), losses(&record.c2s)), expected, "{upload:?} {offset_ms} {sets_all}");
    }
}

#[test]
fn what_a_proxy_resends_is_on_no_link_though_no_round_trip_orders_the_taps() {
    for (upload, offset_ms) in cases(&[1]) {
        let short = Upload { rtt_ms: 20.0, burst: 3, bursts: 1, ..upload.clone() };
        for (upload, back) in [(&upload, &[A][..]), (&upload, &[C]), (&upload, &[B]), (&short, &[C, A])] {
            let c2s = through_proxy(upload, offset_ms, true, back).c2s;
            let found = (c2s.lost_between_taps.unwrap_or(0), c2s.lost_between, c2s.lost_after_tap);
            assert_eq!(found, (0, None, Some(1)), "{upload:?} {offset_ms} {back:?}");
        }
    }
}

#[test]
fn what_a_proxy_resends_is_on_no_link_though_no_tap_shows_the_receiver() {
    for (upload, offset_ms) in cases(&[1]).chain(cases(&[26, 27, 50])) {
        let c2s = through_proxy(&upload, offset_ms, true, &[]).c2s;
        assert_eq!((c2s.lost_between_taps, c2s.lost_between), (None, None), "{upload:?} {offset_ms}");
    }
}

#[test]
fn what_a_proxy_resends_is_on_no_link_though_its_sender_repeats_a_segment_past_it() {
    // The repeat of the last segment passes both taps.
    for (upload, offset_ms) in cases(&[26, 27, 95]) {
        let c2s = through_proxy(&upload, offset_ms, true, &[]).c2s;
        assert_eq!(c2s.lost_between, None, "a sound link is blamed");
    }
}

#[test]
fn what_a_proxy_resends_is_on_no_link_though_there_is_loss_before_it_too() {
    for (upload, offset_ms) in cases(&[26, 50]) {
        for (reach, back) in [(0, &[][..]), (0, &[B]), (1, &[]), (1, &[B])] {
            let record = seen(&upload, offset_ms, |packet| {
                let is_proxys = index_of(packet) == Some(50);
                let mut sightings =
                    packet.along(route([&[A, C], back], packet), if is_proxys { 2 } else { reach });
                sightings.iter_mut().skip(1).for_each(|own| *own = with_hops(*own, -4));
                sightings.split_off((is_proxys && !packet.is_lost).into())
            });
            assert_eq!(record.c2s.lost_between_taps, None, "{upload:?} {offset_ms} {reach} {back:?}");
        }
    }
}

/// The record of two stories of which the taps show just the same.
#[track_caller]
fn record_of_twins(twins: [Vec<Sighting>; 2]) -> Record {
    let [one, other] = twins.each_ref().map(|story| {
        let mut shown = Vec::from_iter(story.iter().map(|own| (own.tap, own.segment)));
        shown.sort_by_key(|&(tap, segment)| (tap, segment.time));
        shown
    });
    assert_eq!(one, other);
    record(&twins[0])
}

#[test]
fn a_proxy_that_resends_the_last_segment_looks_just_like_loss_on_a_link() {
    // The packets pass C, a router and A. The last segment is repeated, and the link loses that.
    let sent = [
        client(0.0, "S", 999, 0, 0),
        client(40.0, "A", 1_000, 5_000, 0),
        data(50.0, 0),
        data(300.0, 0),
        data(400.0, 1),
    ];
    for headers in ALL_HEADERS {
        let story = |show: fn(Sighting) -> [Sighting; 2]| {
            let shown = dressed(sent.to_vec(), headers).into_iter().flat_map(show);
            Vec::from_iter(shown.filter(|own| own.tap == C || !(290.0..310.0).contains(&own.ms())))
        };
        let lossy_link = story(|own| [own.at(C), own.routed(A, 1.0)]);
        // They pass A, whose clock is 2 ms ahead, a proxy and C. The proxy repeats what was lost behind both.
        let proxy = shifted(&story(|own| [with_hops(own, 1).later(-1.0), own.at(C)]), A, 2.0);
        assert_eq!(record_of_twins([lossy_link, proxy]).c2s.lost_between, Some((C, A)), "{headers:?}");
    }
}

#[test]
fn a_route_may_move_to_two_taps_in_series_whose_clocks_differ() {
    for ((upload, offset_ms), rtt_ms) in
        cases(&[2, 74]).flat_map(|case| [130.0, 190.0].map(|ms| (case.clone(), ms)))
    {
        let upload = Upload { rtt_ms, ..upload };
        for (reach, is_doubled) in [(0, false), (2, false), (2, true)] {
            let record = seen(&upload, offset_ms, |packet| {
                let has_moved = packet.is_clients() && packet.sighting.ms() > upload.sent_ms(27);
                let mut sightings = packet.along(if has_moved { &[D, C] } else { &[A] }, reach);
                let copy =
                    sightings.first().filter(|own| is_doubled && own.tap == D).map(|own| own.later(0.01));
                sightings.extend(copy);
                sightings
            });
            let lost = if reach == 0 { [2, 0, 0] } else { [0, 0, 2] };
            let found = (record.c2s.retransmissions, losses(&record.c2s));
            assert_eq!(found, (Some(2), lost.map(Some)), "{upload:?} {offset_ms} {reach} {is_doubled}");
        }
    }
}

#[test]
fn a_sampled_mirror_beside_a_full_one_invents_no_loss_and_is_on_no_link() {
    for (upload, offset_ms) in cases(&[26, 27, 50]) {
        for (sampled, one_in) in [A, C].into_iter().flat_map(|tap| [3, 10].map(|one_in| (tap, one_in))) {
            let mut shown = 0u32;
            let record = seen(&upload, offset_ms, |packet| {
                let mut sightings = packet.along(route(SERIES, packet), 2);
                shown += u32::from(packet.is_clients());
                sightings.retain(|own| {
                    own.tap != sampled || (packet.is_clients() && shown.is_multiple_of(one_in))
                });
                sightings
            });
            let case = format!("{upload:?} {offset_ms} {sampled} {one_in}");
            let found = (record.c2s.retransmissions, losses(&record.c2s));
            assert_eq!(found, (Some(3), [Some(0), None, Some(3)]), "{case}");
            assert!(record.c2s.packets.abs_diff(upload.volume().0) <= 3, "{case}: {}", record.c2s.packets);
        }
    }
}

#[test]
fn a_sampled_mirror_whose_clock_leads_by_round_trips_adds_no_retransmission() {
    for (upload, one_in) in
        Upload::all(&[3, 12]).into_iter().flat_map(|own| [2, 3, 4].map(|one_in| (own.clone(), one_in)))
    {
        let mut shown = 0u32;
        let record = seen(&Upload { rtt_ms: 20.0, ..upload }, 120.0, |packet| {
            let mut sightings = packet.along(route(SERIES, packet), 2);
            shown += u32::from(packet.is_clients());
            sightings.retain(|own| own.tap != A || (packet.is_clients() && shown.is_multiple_of(one_in)));
            sightings
        });
        assert!(matches!(record.c2s.retransmissions, None | Some(2)), "{one_in} {:?}", record.c2s);
    }
}

#[test]
fn a_tap_that_leads_by_round_trips_and_missed_the_syn_doubles_no_retransmission() {
    for upload in Upload::all(&[3, 14, 26]) {
        let record = seen(&upload, -240.0, |packet| {
            let mut sightings = packet.along(route([&[A, C], &[A]], packet), 2);
            sightings.retain(|own| own.tap == A || own.segment.len > 0);
            sightings
        });
        assert_eq!(record.c2s.retransmissions, Some(3), "{upload:?}");
    }
}

#[test]
fn a_tap_that_trails_stays_on_the_route_when_a_stall_ends() {
    // The link loses segment 1 twice, and then every fifth.
    for stall_ms in [450.0, 520.0, 900.0] {
        let resumed = |index: u32| 300.0 + stall_ms + 4.0 * f64::from(index);
        let mut lost = vec![data(300.0, 1), data(520.0, 1)];
        let mut passed = after_handshake([data(50.0, 0), ack(60.0, 1)]);
        for index in 1..100 {
            let is_lost = index % 5 == 0;
            lost.extend(is_lost.then(|| data(resumed(index) - 3.0, index)));
            passed.extend([data(resumed(index), index), ack(resumed(index) + 0.9, index + 1)]);
        }
        let lost_times = Vec::from_iter(lost.iter().map(|own| own.segment.time));
        let mut sent = dressed([passed, lost].concat(), Headers::Ids);
        let passes = |own: &&Sighting| own.tap == A && !lost_times.contains(&own.segment.time);
        sent.extend(Vec::from_iter(sent.iter().filter(passes).map(|own| own.routed(C, 240.0))));
        let c2s = record(&sent).c2s;
        assert_eq!((c2s.retransmissions, c2s.lost_between_taps), (Some(21), Some(21)), "{stall_ms}");
    }
}

#[test]
fn segments_that_a_cell_forwards_are_copies_at_either_tap_in_series_or_both() {
    // With neither an IP ID nor a timestamp, they look like retransmissions.
    for (upload, offset_ms) in cases(&[2]).filter(|(upload, _)| upload.has_ids || upload.has_timestamps) {
        let series = [&[A][..], &[C], &[A, C]].map(|taps| (SERIES, taps));
        for (layout, taps) in series.into_iter().chain([(LAYOUTS[0], &[A][..]), (LAYOUTS[1], &[A])]) {
            let record = seen(&upload, offset_ms, |packet| {
                let sightings = packet.along(route(layout, packet), 2);
                let is_held = packet.is_clients()
                    && (upload.sent_ms(66)..upload.sent_ms(72) - 1.0).contains(&packet.sighting.ms());
                let held = sightings.iter().filter(|own| is_held && taps.contains(&own.tap));
                held.flat_map(|own| [own.later(39.5), own.later(39.55)])
                    .chain(sightings.iter().copied())
                    .collect()
            });
            let between = (layout == SERIES).then_some(0);
            let expected = (upload.volume(), [Some(0), between, Some(1)]);
            assert_eq!(
                (volume(&record.c2s), losses(&record.c2s)),
                expected,
                "{upload:?} {offset_ms} {layout:?} {taps:?}"
            );
        }
    }
}

/// An upload in which a cell forwards segments 67 to 71 after `held_ms`. Segment 2 is `late_ms` late.
fn with_handover(
    upload: &Upload,
    layout: [&[TapId]; 2],
    offset_ms: f64,
    late_ms: f64,
    held_ms: f64,
) -> Direction {
    let record = seen(upload, offset_ms, |packet| {
        let delays_ms = match index_of(packet) {
            Some(2) => vec![late_ms],
            Some(67..72) => vec![0.0, held_ms],
            _ => vec![0.0],
        };
        packet.delayed_by(&delays_ms, layout)
    });
    record.c2s
}

#[track_caller]
fn assert_handover_is_right_or_null(lost: &[u32], late_ms: f64) {
    for (upload, offset_ms) in cases(lost).filter(|(upload, _)| upload.has_ids || upload.has_timestamps) {
        for (layout, held_ms) in LAYOUTS.into_iter().flat_map(|layout| [(layout, 15.0), (layout, 140.0)]) {
            let c2s = with_handover(&upload, layout, offset_ms, late_ms, held_ms);
            let is_null = (c2s.retransmissions, losses(&c2s)) == (None, [None; 3]);
            assert!(
                is_null || volume(&c2s) == upload.volume(),
                "{upload:?} {offset_ms} {layout:?} {held_ms}: {c2s:?}"
            );
        }
    }
}

#[test]
fn a_handover_after_a_repaired_loss_adds_no_retransmission() {
    let [_, _, ipv6_with_timestamps, _] = Upload::all(&[2]);
    assert_eq!(with_handover(&ipv6_with_timestamps, LAYOUTS[1], 0.0, 0.0, 15.0).retransmissions, Some(1));
    assert_handover_is_right_or_null(&[2], 0.0);
}

#[test]
fn a_handover_on_a_path_that_has_reordered_adds_no_retransmission() {
    assert_handover_is_right_or_null(&[], 0.5);
}

#[test]
fn a_handover_during_a_recovery_adds_no_retransmission() {
    assert_handover_is_right_or_null(&[62], 0.0);
}

#[test]
fn a_few_doubtful_repeats_among_many_are_unclassified_and_leave_the_counts() {
    let [_, _, upload, _] = Upload::all(&Vec::from_iter((10..610).map(|burst| 12 * burst)));
    let c2s = with_handover(&Upload { bursts: 612, ..upload }, LAYOUTS[0], 0.0, 0.5, 15.0);
    assert_eq!((c2s.retransmissions, c2s.unclassified), (Some(601), Some(1)));
}

#[test]
fn a_bare_sample_of_the_last_segment_looks_just_like_a_retransmission_on_another_route() {
    let sent = after_handshake((0..20).map(|index| data(100.0 + 0.1 * f64::from(index), index)));
    let story = |last: Sighting, offset_ms| shifted(&[&sent[..], &[last.at(C)]].concat(), C, offset_ms);
    let (sampled, resent) = (story(sent[22], -40.0), story(sent[22].later(60.0), -100.0));
    assert_eq!(record_of_twins([sampled, resent]).c2s.retransmissions, Some(1));
}

#[test]
fn a_handover_with_bare_headers_looks_just_like_a_retransmission() {
    let [.., bare] = Upload::all(&[67, 68, 69]);
    for layout in LAYOUTS {
        let (packets, show) = (bare.packets(), |packet: &Packet| packet.along(route(layout, packet), 2));
        let retransmitted = packets.iter().flat_map(show).collect();
        // The sender sends each segment once. A cell holds three of them for a round trip, and forwards them.
        let copies = packets.iter().filter(|own| own.is_lost).flat_map(show).map(|own| own.later(40.7));
        let forwarded =
            packets.iter().filter(|own| !own.is_retry(&bare)).flat_map(show).chain(copies).collect();
        assert_eq!(record_of_twins([retransmitted, forwarded]).c2s.retransmissions, Some(3));
    }
}

/// Each packet passes tap A or B, `hops` routers, and tap C or D. `seed` decides which taps.
fn seen_in_two_sprayed_layers(upload: &Upload, offset_ms: f64, hops: i8, seed: u32) -> Record {
    let mut hash = seed;
    seen(upload, offset_ms, |packet| {
        hash = hash.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        let mut taps = [[A, B][hash as usize >> 31], [C, D][hash as usize >> 30 & 1]];
        taps.rotate_left(usize::from(packet.sighting.segment.sender == Side::High));
        let mut sightings = packet.along(&taps, 2);
        sightings[1] = with_hops(sightings[1], hops - 1);
        sightings
    })
}

/// The mark goes by the taps' layout alone. About half of such records would be wrong: see journal/last-misreadings.md.
#[test]
#[should_panic(expected = "an exact record is marked")]
fn a_short_connection_behind_bridged_layers_is_not_marked_if_its_counts_are_exact() {
    let [upload, ..] = Upload::all(&[]).map(|upload| Upload { burst: 4, bursts: 2, ..upload });
    let counts =
        |record: &Record| [&record.c2s, &record.s2c].map(|way| (way.packets, way.bytes, way.retransmissions));
    let exact = counts(&seen(&upload, 0.0, |packet| vec![packet.sighting]));
    for seed in 0..20 {
        let record = seen_in_two_sprayed_layers(&upload, 0.0, 0, seed);
        let is_marked = record.partial_reasons.contains(PartialReason::Ambiguous);
        assert!(!is_marked || counts(&record) != exact, "an exact record is marked, with seed {seed}");
    }
}

#[test]
fn behind_two_sprayed_layers_the_packets_are_right_or_the_record_is_marked() {
    // Of the short upload, no tap lacks many bytes.
    let shapes = [(0, 12, 8), (1, 12, 8), (0, 4, 2)];
    for ((upload, offset_ms), (hops, burst, bursts)) in
        cases(&[]).flat_map(|case| shapes.map(|shape| (case.clone(), shape)))
    {
        let upload = Upload { burst, bursts, ..upload };
        let record = seen_in_two_sprayed_layers(&upload, offset_ms, hops, 1);
        let (packets, ..) = upload.volume();
        let is_right =
            record.c2s.packets.abs_diff(packets) + record.s2c.packets.abs_diff(packets - 1) <= packets / 40;
        let is_marked = record.partial_reasons.contains(PartialReason::Ambiguous);
        assert!(
            is_right || is_marked,
            "{upload:?} {offset_ms} {hops}: {} {}",
            record.c2s.packets,
            record.s2c.packets
        );
    }
}

#[test]
fn a_detour_that_comes_only_after_a_silence_leaves_the_loss_on_the_link() {
    let tries = [0.1, 1.0, 3.0, 7.0, 15.0, 45.0].map(|second| data(second * 1_000.0, 1));
    let sent = after_handshake([data(50.0, 0), ack(60.0, 1), ack(45_100.0, 2)].into_iter().chain(tries));
    for headers in ALL_HEADERS {
        let mut sightings = dressed(sent.clone(), headers);
        let is_through = |own: &&Sighting| own.tap == A && !(90.0..44_000.0).contains(&own.ms());
        let behind = sightings
            .iter()
            .filter(is_through)
            .map(|own| with_hops(own.routed(C, 1.0), if own.ms() > 90.0 { 2 } else { 0 }));
        sightings.extend(Vec::from_iter(behind));
        let found = Vec::from_iter(
            records(&sightings).iter().map(|piece| (losses(&piece.c2s), piece.c2s.lost_between)),
        );
        assert_eq!(found, [4, 1].map(|lost| ([Some(0), Some(lost), Some(0)], Some((A, C)))), "{headers:?}");
    }
}

#[test]
fn another_ttl_beyond_a_firewall_that_shifts_the_numbers_changes_no_count() {
    for (upload, offset_ms) in cases(&[26, 27, 50]) {
        let with_more_hops = |more: i8| {
            seen(&upload, offset_ms, |packet| {
                let mut sightings = packet.along(route(SERIES, packet), 1);
                for (at, Sighting { tap, segment }) in sightings.iter_mut().enumerate() {
                    let number = if packet.is_clients() { &mut segment.ack } else { &mut segment.seq };
                    *number += if *tap == C && *number != 0 { 1_234_567_890 } else { 0 };
                    let is_detoured = at == 1 && packet.sighting.ms() > upload.sent_ms(27);
                    segment.ttl = segment.ttl.wrapping_add_signed(if is_detoured { -more } else { 0 });
                }
                sightings
            })
        };
        let record = with_more_hops(2);
        assert_eq!(record.c2s.lost_between_taps, Some(3), "{upload:?} {offset_ms}");
        assert_eq!(counts(record), counts(with_more_hops(0)), "{upload:?} {offset_ms}");
    }
}

#[test]
fn the_acks_that_a_sampled_mirror_shows_count_once() {
    for ((upload, offset_ms), sampled) in cases(&[]).flat_map(|case| [A, C].map(|tap| (case.clone(), tap))) {
        let (upload, mut sent) = (Upload { burst: 40, rtt_ms: 130.0, ..upload }, [0u32; 2]);
        let record = seen(&upload, offset_ms, |packet| {
            let count = &mut sent[usize::from(packet.is_clients())];
            *count += 1;
            let mut sightings = packet.along(route(SERIES, packet), 2);
            sightings.retain(|own| own.tap != sampled || count.is_multiple_of(5));
            sightings
        });
        // Of 64 samples, the first may come before the data has proved the series.
        let packets = record.s2c.packets;
        assert!(packets.abs_diff(321) <= 8, "{upload:?} {offset_ms} {sampled}: {packets}");
    }
}

#[test]
fn a_flight_that_is_resent_after_a_dead_link_is_no_copy_on_any_clock() {
    for offset_ms in OFFSETS_MS {
        let flight = |ms: f64| (0..4).map(move |at| data(ms + 0.1 * f64::from(at), at));
        let sent = after_handshake(flight(1_000.0).chain(flight(2_000.0)).chain([ack(2_200.0, 4)]));
        let shown = dressed(sent, Headers::Timestamps).into_iter().flat_map(|sighting| {
            let packet = Packet { sighting, is_lost: (1_000.0..1_001.0).contains(&sighting.ms()) };
            packet.along(route(SERIES, &packet), 1)
        });
        let c2s = record(&shifted(&Vec::from_iter(shown), C, offset_ms)).c2s;
        assert_eq!((volume(&c2s), losses(&c2s)), ((10, 800, Some(4)), [0, 4, 0].map(Some)), "{offset_ms}");
    }
}
