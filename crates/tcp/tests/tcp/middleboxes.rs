//! Proxies and firewalls that shift sequence numbers between the taps.

use crosstap_packet::{Marks, Side, TapId};
use crosstap_record::{Direction, Ending, Handshake, Record};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::{Rng, seq::IndexedRandom};

use crate::random::seeds;
use crate::script::*;

const SHIFTS: [u32; 5] = [1_234_567_890, 0x9000_0000, 5_000_000, 3_000, 0u32.wrapping_sub(700)];
const CLOCK_OFFSETS_MS: [f64; 3] = [0.0, -250.0, 250.0];

/// A download of ten segments as the client's side of the middlebox sees it, at tap A.
fn download(stamped: bool) -> Vec<Sighting> {
    let mut sent = vec![client(0.0, "S", 999, 0, 0), server(30.0, "SA", 4_999, 1_000, 0)];
    sent.extend([client(40.0, "A", 1_000, 5_000, 0), data(41.0, 0)]);
    for index in 0..10 {
        let (ms, seq) = (71.0 + f64::from(index) * 40.0, 5_000 + index * 1_000);
        sent.extend([server(ms, "A", seq, 1_100, 1_000), client(ms + 10.0, "A", 1_100, seq + 1_000, 0)]);
    }
    sent.extend([server(500.0, "FA", 15_000, 1_100, 0), client(510.0, "FA", 1_100, 15_001, 0)]);
    sent.push(server(540.0, "A", 15_001, 1_101, 0));
    let mut clocks = [0; 2];
    let stamp = |sighting: Sighting| {
        let side = sighting.segment.sender as usize;
        clocks[side] = sighting.segment.time.since_zero().as_millis() as u32 ^ (side as u32) << 30;
        if stamped { sighting.stamped(clocks[side], clocks[1 - side]) } else { sighting }.at(A)
    };
    sent.into_iter().map(stamp).collect()
}

/// The same packet on the server's side of a middlebox that adds `shifts` to the client's and the server's numbers.
fn beyond(sighting: Sighting, tap: TapId, shifts: [u32; 2]) -> Sighting {
    let side = sighting.segment.sender as usize;
    let (ms, hops) = if is_clients(&sighting) { (10.0, -3) } else { (-10.0, 3) };
    sighting.at(tap).later(ms).with(|segment| {
        segment.seq = segment.seq.wrapping_add(shifts[side]);
        segment.ack = if segment.ack == 0 { 0 } else { segment.ack.wrapping_add(shifts[1 - side]) };
        segment.ttl = segment.ttl.wrapping_add_signed(hops);
    })
}

fn is_clients(sighting: &Sighting) -> bool {
    sighting.segment.sender == Side::Low
}

/// Each direction on the near side, the far side or both.
fn capture(near: &[Sighting], far: &[Sighting], [c2s, s2c]: [&str; 2]) -> Vec<Sighting> {
    let shows =
        |side| move |sighting: &&Sighting| if is_clients(sighting) { c2s } else { s2c }.contains(side);
    near.iter().filter(shows("near")).chain(far.iter().filter(shows("far"))).copied().collect()
}

const LAYOUTS: [[&str; 2]; 7] = [
    ["near far", "near far"],
    ["near", "near far"],
    ["far", "near far"],
    ["near far", "near"],
    ["near far", "far"],
    ["near", "far"],
    ["far", "near"],
];

fn losses(direction: &Direction) -> [Option<u32>; 5] {
    let Direction { retransmissions, reordered, gaps, lost_before_tap, lost_after_tap, .. } = *direction;
    [retransmissions, reordered, gaps, lost_before_tap, lost_after_tap]
}

#[track_caller]
fn assert_clean(record: &Record, case: &str) {
    let found = (record.ending, record.c2s.bytes, record.s2c.bytes, record.partial_reasons.is_empty());
    assert_eq!(found, (Ending::Fin, 100, 10_000, true), "{case}");
    assert_eq!([losses(&record.c2s), losses(&record.s2c)], [[Some(0); 5]; 2], "{case}");
}

#[test]
fn a_shift_of_the_servers_numbers_loses_and_doubles_nothing_wherever_the_taps_are() {
    for (layout, shift, stamped) in
        LAYOUTS.iter().flat_map(|&layout| SHIFTS.map(|shift| (layout, shift, shift % 4 == 0)))
    {
        // A small shift shows only in a second SYN-ACK. Without one, it cannot be told from a capture gap.
        if layout[1] != "near far" && shift.cast_signed().unsigned_abs() < 1 << 24 {
            continue;
        }
        let near = download(stamped);
        let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, B, [0, shift])).collect();
        for offset_ms in CLOCK_OFFSETS_MS {
            let case = format!("{layout:?} {shift} {offset_ms}");
            let records = records(&shifted(&capture(&near, &far, layout), B, offset_ms));
            assert_eq!(records.len(), 1, "{case}");
            assert_clean(&records[0], &case);
            let Record { handshake, rtt_min_us, ref s2c, .. } = records[0];
            let is_matched = layout.contains(&"near far");
            assert_eq!(
                handshake,
                if is_matched { Handshake::Complete } else { Handshake::Inferred },
                "{case}"
            );
            assert!(rtt_min_us.is_none_or(|rtt_us| rtt_us == 40_000), "{case}: {rtt_min_us:?}");
            let first_seq = s2c.first_seq.unwrap();
            assert!([4_999, 4_999u32.wrapping_add(shift)].contains(&first_seq), "{case}");
            assert_eq!(s2c.last_seq, Some(first_seq.wrapping_add(10_002)), "{case}");
        }
    }
}

#[test]
fn one_mirror_of_a_firewalls_both_sides_shows_one_connection() {
    for (shift, stamped) in SHIFTS.iter().flat_map(|&shift| [(shift, false), (shift, true)]) {
        let near = download(stamped);
        let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, A, [0, shift])).collect();
        assert_clean(&record(&[near, far].concat()), &format!("{shift} {stamped}"));
    }
}

#[test]
fn real_loss_and_a_real_gap_are_still_found_across_a_shift() {
    let mut near = download(true);
    let retransmitted = near[22].later(35.0).with(|segment| segment.ts_val += 35);
    near[23] = near[23].later(35.0);
    let mut far: Vec<_> =
        near.iter().chain([&retransmitted]).map(|&sighting| beyond(sighting, B, [0, SHIFTS[0]])).collect();
    near[22] = retransmitted;
    near.remove(8);
    far.remove(8);
    let s2c = record(&[near, far].concat()).s2c;
    assert_eq!(
        (s2c.retransmissions, s2c.lost_between_taps, s2c.lost_between),
        (Some(1), Some(1), Some((B, A)))
    );
    assert_eq!((s2c.bytes, s2c.gap_bytes), (10_000, Some(1_000)));
}

#[test]
fn an_assumed_shift_that_nothing_bears_out_claims_no_gaps() {
    let near = &download(false)[..9];
    let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, B, [0, SHIFTS[0]])).collect();
    let s2c = record(&capture(near, &far, ["near", "far"])).s2c;
    assert_eq!((s2c.bytes, s2c.gaps, s2c.spurious_retransmissions), (3_000, None, None));
}

#[test]
fn a_shift_assumed_without_any_syn_ack_invents_no_gap() {
    for stamped in [false, true] {
        let near = download(stamped);
        // The far tap's clock is early, and the first acknowledgement that it shows is of 1,000 bytes.
        let far: Vec<_> = near[4..].iter().map(|&sighting| beyond(sighting, B, [0, SHIFTS[0]])).collect();
        let s2c = record(&shifted(&capture(&near, &far, ["near far", "far"]), B, -250.0)).s2c;
        assert_eq!((s2c.bytes, s2c.gaps, s2c.gap_bytes), (10_000, None, None), "{stamped}");
    }
}

#[test]
fn a_syn_proxys_second_handshake_is_no_retransmission_and_times_nothing() {
    for (layout, stamped) in LAYOUTS.iter().flat_map(|&layout| [(layout, false), (layout, true)]) {
        let mut near: Vec<_> = download(stamped).iter().map(|sighting| sighting.later(20.0)).collect();
        let mut far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, B, [0, SHIFTS[0]])).collect();
        // The proxy answers at once, with a closed window, and has a clock of its own towards the client.
        let earlier = |sighting: Sighting, ms: u32| {
            sighting.later(-f64::from(ms)).with(|segment| segment.ts_val = segment.ts_val.saturating_sub(ms))
        };
        (0..3).for_each(|step| near[step] = earlier(near[step], [20, 40, 40][step]));
        near[1].segment.window = 0;
        for Sighting { segment, .. } in far.iter_mut().filter(|_| stamped) {
            *if segment.sender == Side::Low { &mut segment.ts_ecr } else { &mut segment.ts_val } ^= 1 << 29;
        }
        for offset_ms in CLOCK_OFFSETS_MS {
            let case = format!("{layout:?} {stamped} {offset_ms}");
            let records = records(&shifted(&capture(&near, &far, layout), B, offset_ms));
            assert_eq!(records.len(), 1, "{case}");
            assert_clean(&records[0], &case);
            if layout[0] == "near far" && layout[1] == "near far" {
                assert_eq!(records[0].rtt_min_us, Some(40_000), "{case}");
            }
        }
    }
}

#[test]
fn with_the_clients_numbers_shifted_each_side_has_its_own_whole_record() {
    for (shifts, far_tap) in
        [[SHIFTS[0], 0], [SHIFTS[0], SHIFTS[1]]].iter().flat_map(|&shifts| [(shifts, A), (shifts, B)])
    {
        let near = download(true);
        let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, far_tap, shifts)).collect();
        let both = records(&[&near[..], &far].concat());
        assert_eq!(both.len(), 2);
        both.iter().for_each(|record| assert_clean(record, &format!("{shifts:?} {far_tap}")));

        let halves = records(&capture(&near, &far, ["near", "far"]));
        let found: Vec<_> =
            halves.iter().map(|r| (r.c2s.bytes, r.s2c.bytes, r.c2s.gaps, r.s2c.gaps)).collect();
        assert_eq!(found, [(100, 0, None, None), (0, 10_000, None, None)], "{shifts:?} {far_tap}");
    }
}

#[test]
fn picked_up_midway_a_shift_gives_marked_records_and_no_false_gap() {
    for (layout, stamped) in LAYOUTS.iter().flat_map(|&layout| [(layout, false), (layout, true)]) {
        let near = &download(stamped)[6..];
        let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, B, [0, SHIFTS[0]])).collect();
        let records = records(&capture(near, &far, layout));
        assert_eq!(records.len(), 2, "{layout:?} {stamped}");
        for Record { c2s, s2c, partial_reasons, .. } in records {
            let is_whole = c2s.sightings > 0 && s2c.sightings > 0;
            assert!(is_whole || !partial_reasons.is_empty(), "{layout:?} {stamped}");
            assert!(
                s2c.bytes <= 9_000 && losses(&s2c).iter().flatten().all(|&count| count == 0),
                "{layout:?} {s2c:?}"
            );
        }
    }
}

#[test]
fn sack_blocks_that_were_not_shifted_hide_no_loss() {
    for shift in [400_000_000, 20_000, 0u32.wrapping_sub(400_000_000)] {
        let block = 1_200u32.wrapping_sub(shift);
        let duplicate = ack(62.0, 1).with(|segment| {
            let below_ack = if shift < 1 << 31 { Marks::DSACK } else { Marks::default() };
            (segment.sack_start, segment.sack_end, segment.marks) =
                (block, block + 100, Marks::SACK | below_ack);
        });
        let sent = [
            data(50.0, 0),
            data(51.0, 1),
            data(52.0, 2),
            ack(60.0, 1),
            duplicate,
            data(92.0, 1),
            ack(102.0, 3),
        ];
        let c2s = record(&after_handshake(sent)).c2s;
        assert_eq!((c2s.spurious_retransmissions, c2s.lost_after_tap), (Some(0), Some(1)), "{shift}");
    }
}

#[test]
fn a_trailer_in_place_of_a_sack_edge_hides_no_loss() {
    let spurious_and_lost = |blocks: &[(u32, u32)]| {
        let segments = (0..4).map(|index| data(50.0 + f64::from(index), index));
        let duplicates = blocks.iter().map(|&(start, end)| ack(62.0, 1).sacking(start, end, Marks::DSACK));
        let rest = [ack(60.0, 1), data(92.0, 1), ack(102.0, 4)];
        let c2s = record(&after_handshake(segments.chain(duplicates).chain(rest))).c2s;
        (c2s.spurious_retransmissions, c2s.lost_after_tap)
    };
    let possible = (1_100, 1_200);
    assert_eq!(spurious_and_lost(&[possible]), (Some(1), Some(0)));
    for impossible in [(1_200, 40_000), (1_200, 0x7000_0000), (1_050, 1_300), (1_050, 0xc000_0000)] {
        assert_eq!(spurious_and_lost(&[possible, impossible]), (Some(0), Some(1)), "{impossible:?}");
    }
}

#[test]
fn timestamps_that_a_firewall_shifts_between_the_taps_add_no_packets() {
    let segments = (0..20).flat_map(|index| {
        let ms = 50.0 + f64::from(index) * 5.0;
        [data(ms, index), ack(ms + 10.0, index + 1)]
    });
    let sent =
        dressed(after_handshake(segments.chain([data(400.0, 20), data(700.0, 20)])), Headers::Timestamps);
    let through_firewall = |sent: &[Sighting], shift: u32, offset_ms: f64| {
        let behind = sent.iter().map(|s| s.routed(s.tap + C, 1.0 + offset_ms));
        let behind = behind.map(|s| s.stamped(s.segment.ts_val.wrapping_add(shift), 0));
        record(&sent.iter().copied().chain(behind).collect::<Vec<_>>())
    };
    let counts = |direction: Direction| (direction.packets, direction.bytes, direction.retransmissions);
    for offset_ms in CLOCK_OFFSETS_MS {
        // If the shift is small, a SYN that another clock shows late looks like a retry on another route.
        for &shift in &SHIFTS[..if offset_ms == 0.0 { SHIFTS.len() } else { 2 }] {
            let Record { c2s, s2c, .. } = through_firewall(&sent, shift, offset_ms);
            assert_eq!(
                [c2s, s2c].map(counts),
                [(24, 2_200, Some(1)), (21, 0, Some(0))],
                "{shift} {offset_ms}"
            );
        }
        let midstream = through_firewall(&sent[3..], SHIFTS[0], offset_ms);
        assert_eq!(counts(midstream.c2s), (22, 2_200, Some(1)), "{offset_ms}");
    }
}

#[test]
fn whatever_the_taps_miss_a_shift_invents_nothing_in_a_whole_record() {
    assert!(whole_records_behind_a_shift(seeds()) * 10 > seeds().count() * 8);
}

#[test]
fn a_shift_invents_no_bytes_if_both_syn_acks_and_one_sides_first_acks_are_missed() {
    assert_eq!(whole_records_behind_a_shift([(165_317, StdRng::seed_from_u64(165_317))].into_iter()), 0);
}

/// Checks each, and counts them.
fn whole_records_behind_a_shift(seeds: impl Iterator<Item = (u64, StdRng)>) -> usize {
    let mut unmarked = 0;
    for (seed, mut rng) in seeds {
        let (near, layout) = (download(rng.random()), *LAYOUTS.choose(&mut rng).unwrap());
        let (far_tap, shift) = (*[A, B, B].choose(&mut rng).unwrap(), rng.random_range(1 << 25..0xfe00_0000));
        let offset_ms = *CLOCK_OFFSETS_MS.choose(&mut rng).unwrap();
        let [unshifted, sightings] = [0, shift].map(|shift| {
            let far: Vec<_> = near.iter().map(|&sighting| beyond(sighting, far_tap, [0, shift])).collect();
            let (mut sightings, mut rng) =
                (shifted(&capture(&near, &far, layout), B, offset_ms), rng.clone());
            sightings.retain(|_| rng.random_bool(0.85));
            sightings
        });
        // Taps that miss this much can make a copy look like a retransmission, with or without a shift.
        if records(&unshifted)
            .iter()
            .any(|r| r.c2s.bytes > 100 || r.s2c.bytes + r.s2c.gap_bytes.unwrap_or(0) > 10_002)
        {
            continue;
        }
        for Record { s2c, c2s, .. } in
            records(&sightings).iter().filter(|record| record.partial_reasons.is_empty())
        {
            let case = format!("seed {seed} {layout:?}");
            assert!(s2c.bytes + s2c.gap_bytes.unwrap_or(0) <= 10_002, "{case}: {s2c:?}");
            assert!(c2s.bytes + c2s.gap_bytes.unwrap_or(0) <= 102, "{case}: {c2s:?}");
            unmarked += 1;
        }
    }
    unmarked
}
