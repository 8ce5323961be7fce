//! Connections that are fast, long or crowded enough to fill a list, a window or a counter.

use crosstap_packet::{Flags, Marks, Side};
use crosstap_record::{PartialReason, Record};

use crate::script::*;

const FRAME: u32 = 60_000;

/// An upload in merged frames.
#[derive(Clone, Copy, Debug)]
struct Upload {
    gbps: f64,
    rtt_ms: f64,
    /// From the taps to the server and back.
    back_ms: f64,
    /// The frames that are sent again are lost behind the taps, or else they arrive twice.
    is_lost: bool,
    least_frames: u32,
}

impl Upload {
    const RESENT: u32 = 6;

    fn sightings(self) -> Vec<Sighting> {
        let gap_ms = f64::from(FRAME) * 8e-6 / self.gbps;
        let flight = (self.rtt_ms / gap_ms) as u32;
        let (back_ms, start_ms) = (self.back_ms, 3.0 * self.rtt_ms);
        let resent = [flight, self.least_frames.max(6 * flight) - 3 * flight]
            .into_iter()
            .flat_map(|first| first..first + Upload::RESENT / 2);
        let sent_ms = |index: u32| start_ms + f64::from(index) * gap_ms;
        let mut sends: Vec<_> =
            (0..self.least_frames.max(6 * flight)).map(|index| (sent_ms(index), index, false)).collect();
        sends.extend(resent.clone().map(|index| (sent_ms(index + flight + 5) + gap_ms / 2.0, index, true)));
        sends.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut sightings = vec![
            client(0.0, "S", 999, 0, 0),
            server(back_ms, "SA", 4_999, 1_000, 0),
            client(self.rtt_ms, "A", 1_000, 5_000, 0),
        ];
        let seq = |index: u32| index.wrapping_mul(FRAME).wrapping_add(1_000);
        let (mut arrived, mut acked) = (vec![false; sends.len()], 0);
        for (ms, index, is_again) in sends {
            sightings.push(client(ms, "A", seq(index), 5_000, FRAME));
            if self.is_lost && !is_again && resent.clone().any(|lost| lost == index) {
                continue;
            }
            let is_duplicate = std::mem::replace(&mut arrived[index as usize], true);
            while arrived[acked as usize] {
                acked += 1;
            }
            let ack = server(ms + back_ms, "A", 5_000, seq(acked), 0);
            let marks = if is_duplicate { Marks::DSACK } else { Marks::default() };
            let reports = is_duplicate || index >= acked;
            sightings.push(if reports { ack.sacking(seq(index), seq(index + 1), marks) } else { ack });
        }
        sightings
    }

    /// `sent` has each packet once.
    #[track_caller]
    fn check(self, sent: &[Sighting], Record { c2s, partial_reasons, .. }: &Record, case: &str) {
        let packets = sent.iter().filter(|sighting| sighting.tap == A).count() as u64;
        assert_eq!((partial_reasons.is_empty(), c2s.packets), (true, packets), "{case}");
        let lost = if self.is_lost { Upload::RESENT } else { 0 };
        assert_eq!(
            [c2s.retransmissions, c2s.spurious_retransmissions, c2s.lost_after_tap, c2s.gaps],
            [Upload::RESENT, Upload::RESENT - lost, lost, 0].map(Some),
            "{case}"
        );
    }
}

#[test]
fn a_flight_of_any_size_leaves_the_causes_of_retransmissions_right() {
    // The last fills TCP's largest window.
    let paths =
        [(1.0, 100.0, 90.0), (4.0, 100.0, 90.0), (40.0, 30.0, 20.0), (40.0, 30.0, 2.0), (27.0, 300.0, 290.0)];
    for (gbps, rtt_ms, back_ms) in paths {
        for (is_lost, headers) in [true, false].into_iter().flat_map(|lost| ALL_HEADERS.map(|h| (lost, h))) {
            let upload = Upload { gbps, rtt_ms, back_ms, is_lost, least_frames: 0 };
            let sent = dressed(upload.sightings(), headers);
            let at_one_tap = sent.iter().map(|sighting| sighting.at(A)).collect();
            let in_series = sent.iter().flat_map(|s| [*s, s.routed(s.tap + 2, 1.0)]).collect();
            let layouts = [at_one_tap, in_series, shifted(&sent, B, 20.0), shifted(&sent, B, -rtt_ms)];
            for (layout, sightings) in layouts.iter().enumerate() {
                upload.check(&sent, &record(sightings), &format!("{upload:?} {headers:?} {layout}"));
            }
        }
    }
}

/// Bursts at 40 Gb/s, which a mirror shows `times` each. It shows a copy `lag_ms` after the one before, by the
/// packet's place in its burst. The first burst's copies come at once.
fn mirrored_bursts(burst: u32, times: u32, headers: Headers, lag_ms: fn(u32) -> f64) -> (u64, Vec<Sighting>) {
    let mut sent = handshake();
    for round in 0..3 {
        let ms = 100.0 * f64::from(round + 1);
        sent.extend((0..burst).map(|at| data(ms + f64::from(at) * 0.0003, round * burst + at)));
        sent.push(ack(ms + 60.0, (round + 1) * burst));
    }
    let copies = |sighting: Sighting| {
        let index = sighting.segment.seq.wrapping_sub(1_000) / 100;
        let is_late = sighting.segment.len > 0 && index >= burst;
        let lag_ms = if is_late { lag_ms(index % burst) } else { 0.0 };
        (0..times).map(move |copy| sighting.later(f64::from(copy) * lag_ms))
    };
    (u64::from(2 + 3 * burst), dressed(sent, headers).into_iter().flat_map(copies).collect())
}

fn is_overflowed(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::Overflow)
}

#[test]
fn a_mirrors_copies_may_trail_a_burst_by_any_number_of_packets() {
    let growing: fn(u32) -> f64 = |at| 0.002 + f64::from(at) * 0.0009;
    let cases = [(160, growing), (2_000, growing), (160, |_| 0.15), (500, |_| 20.0)];
    for (case, (burst, lag_ms)) in cases.into_iter().enumerate() {
        for (times, headers) in [(2, Headers::Ids), (2, Headers::Timestamps), (3, Headers::Ids)] {
            let (packets, sightings) = mirrored_bursts(burst, times, headers, lag_ms);
            let record = record(&sightings);
            let found = (record.c2s.packets, record.c2s.retransmissions, is_overflowed(&record));
            assert_eq!(found, (packets, Some(0), false), "{case} {times} {headers:?}");
        }
    }
}

#[test]
fn merged_copies_find_their_bytes_anywhere_in_a_long_list() {
    for first_seq in [1_000, u32::MAX - 100_000] {
        let segment =
            |at: u32| client(0.01 * f64::from(at), "A", first_seq.wrapping_add(100 * at), 5_000, 100);
        let sent = dressed((0..2_000).map(segment).collect(), Headers::Ids);
        // The list waits at its front for the copies that were dropped.
        let merged = sent[1_001..].chunks_exact(2).map(|pair| pair[0].with(|segment| segment.len = 200));
        let copies = sent[..600].iter().copied().chain(merged).map(|copy| copy.later(30.0));
        let c2s = record(&Vec::from_iter(sent.iter().copied().chain(copies))).c2s;
        assert_eq!((c2s.bytes, c2s.retransmissions), (200_000, Some(0)), "{first_seq}");
    }
}

#[test]
fn more_packets_than_can_wait_for_their_copies_mark_the_record() {
    let (_, mut sightings) = mirrored_bursts(17_000, 2, Headers::Ids, |_| 20.0);
    sightings.retain(|sighting| sighting.ms() < 220.1);
    assert!(is_overflowed(&record(&sightings)));
}

#[test]
fn a_mirror_that_drops_a_copy_or_has_stopped_copying_marks_nothing() {
    let (packets, sightings) = mirrored_bursts(17_000, 2, Headers::Ids, |_| 0.0);
    let mut dropping = sightings.clone();
    dropping.remove(sightings.iter().position(|sighting| sighting.ms() >= 200.0).unwrap());
    let mut stopping = sightings;
    stopping.dedup_by(|copy, first| first.segment == copy.segment && first.ms() >= 104.0);
    for sightings in [dropping, stopping] {
        let record = record(&sightings);
        assert_eq!((record.c2s.packets, is_overflowed(&record)), (packets, false));
    }
}

#[test]
fn a_mirror_that_is_back_after_a_run_of_dropped_copies_is_followed_or_marks_the_record() {
    let kinds: [fn(f64, u32) -> Sighting; 2] = [data, |ms, at| ack(ms, at + 1)];
    for (headers, kind) in [Headers::Ids, Headers::Timestamps].into_iter().flat_map(|h| kinds.map(|k| (h, k)))
    {
        // The copies trail by 100 packets, and the longer run outlasts the wait for them.
        let stream = (0..4_000).map(|at| kind(100.0 + 0.1 * f64::from(at), at));
        let sent = dressed(after_handshake(stream), headers);
        for dropped in [70, 1_000] {
            let copied = sent.iter().enumerate().filter(|(at, _)| !(500..500 + dropped).contains(at));
            let copies = copied.map(|(_, sighting)| sighting.later(10.0));
            let record = record(&Vec::from_iter(sent.iter().copied().chain(copies)));
            let surplus = record.c2s.packets + record.s2c.packets - 4_003;
            let is_excused = dropped == 1_000 && is_overflowed(&record) && surplus < 1_000;
            assert!(is_excused || (surplus, is_overflowed(&record)) == (0, false), "{dropped}: {record:?}");
        }
    }
}

#[test]
fn so_is_one_whose_packets_have_neither_ip_ids_nor_timestamps() {
    for (gap_ms, tap) in [0.1, 3.0].into_iter().flat_map(|gap_ms| [(gap_ms, A), (gap_ms, B)]) {
        let at_ms = |at| 100.0 + gap_ms * f64::from(at);
        let sent =
            after_handshake((0..4_000).flat_map(|at| [data(at_ms(at), at), ack(at_ms(at) + 20.0, at + 1)]));
        let is_copied = |own: &&Sighting| own.tap == tap && !(at_ms(500)..at_ms(1_500)).contains(&own.ms());
        let copies = sent.iter().filter(is_copied).map(|sighting| sighting.later(10.0));
        let record = record(&Vec::from_iter(sent.iter().copied().chain(copies)));
        let surplus = record.c2s.packets + record.s2c.packets - 8_003;
        assert!(is_overflowed(&record) && surplus < 1_000, "{gap_ms} {tap}: {record:?}");
    }
}

#[test]
fn a_retransmission_with_a_cause_does_not_bring_back_a_mirror_that_has_stopped() {
    let mut sent = after_handshake((0..5).map(|at| data(50.0 + f64::from(at), at)));
    sent.extend(sent.clone());
    sent.push(ack(65.0, 5));
    for round in 1..30 {
        let (ms, first) = (200.0 * f64::from(round), 5 * round);
        sent.extend((0..4).map(|at| data(ms + 2.0 * f64::from(at), first + at)));
        // After a SACK, after a partial ACK, and as a probe.
        sent.extend(match round % 3 {
            0 => [
                ack(ms + 12.0, first).sacking(1_100 + 100 * first, 1_200 + 100 * first, Marks::SACK),
                data(ms + 42.0, first),
            ],
            1 => [ack(ms + 12.0, first + 1), data(ms + 42.0, first + 1)],
            _ => [ack(ms + 12.0, first + 2), data(ms + 46.0, first + 3)],
        });
        sent.extend([ack(ms + 60.0, first + 4), data(ms + 100.0, first + 4), data(ms + 140.0, first + 4)]);
        sent.push(ack(ms + 150.0, first + 5));
    }
    let record = record(&sent);
    assert_eq!((record.c2s.retransmissions, is_overflowed(&record)), (Some(58), false));
}

#[test]
fn a_tap_that_joins_in_front_leaves_the_round_trips_as_they_were() {
    // The client sends 10 KB twice a second, and each of its packets echoes the server's latest.
    let mut sent = handshake();
    for round in 0..60 {
        let (ms, seq) = (100.0 + 500.0 * f64::from(round), 1_000 + round * 10_000);
        let tick = 1_000 + 500 * round;
        sent.push(client(ms, "A", seq, 5_000, 10_000).stamped(tick, tick - 490));
        sent.push(server(ms + 10.0, "A", 5_000, seq + 10_000, 0).stamped(tick + 10, tick));
    }
    let rtts = |record: Record| (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us);
    for clock_ms in [0.0, -100.0, 100.0] {
        let joining =
            sent.iter().filter(|sighting| sighting.ms() > 10_000.0).map(|sighting| match sighting.tap {
                A => sighting.at(C).later(clock_ms - 3.0).with(|segment| segment.ttl += 1),
                _ => sighting.routed(C, clock_ms + 3.0),
            });
        let both: Vec<_> = sent.iter().copied().chain(joining).collect();
        assert_eq!(rtts(record(&both)), (Some(40_000), Some(40_000), Some(40_000)), "{clock_ms}");
    }
}

#[test]
fn clocks_that_are_gigabytes_apart_leave_a_record_right_or_marked() {
    for (rtt_ms, is_lost, headers) in [(30.0, true, Headers::Bare), (200.0, false, Headers::Timestamps)] {
        let upload = Upload { gbps: 40.0, rtt_ms, back_ms: rtt_ms / 2.0, is_lost, least_frames: 110_000 };
        let sent = dressed(upload.sightings(), headers);
        for ms in [-500.0, -230.0, -150.0, 150.0, 230.0, 500.0] {
            let in_series = sent.iter().flat_map(|s| [s.at(A), s.routed(C, ms)]).collect();
            for (layout, sightings) in [shifted(&sent, B, ms), in_series].iter().enumerate() {
                let (record, case) = (record(sightings), format!("{upload:?} {ms} {layout}"));
                if is_overflowed(&record) {
                    assert!(f64::abs(ms) > 200.0, "{case}");
                } else {
                    upload.check(&sent, &record, &case);
                }
            }
        }
    }
}

#[test]
fn a_direction_that_is_unseen_for_gigabytes_marks_the_record() {
    for (frames, is_marked) in [(30_000, false), (50_000, true), (80_000, true)] {
        let seq = |index: u32| index.wrapping_mul(FRAME).wrapping_add(1_000);
        let ms = |index: u32| 50.0 + f64::from(index) / 80.0;
        let frame = |index| client(ms(index), "A", seq(index), 5_000, FRAME);
        let answer = |index| server(ms(index) + 10.0, "A", 5_000, seq(index + 1), 0);
        for (data, acks) in [(frames, 10), (10, frames)] {
            let record = record(&after_handshake((0..data).map(frame).chain((0..acks).map(answer))));
            assert_eq!(is_overflowed(&record), is_marked, "{data} {acks}");
            let missed = u64::from(acks.saturating_sub(data)) * u64::from(FRAME);
            assert!(is_marked || record.c2s.gap_bytes == Some(missed), "{data} {acks}");
        }
    }
}

#[test]
fn a_count_that_reaches_its_limit_marks_the_record() {
    // Each of these frames stands for 100,000 segments.
    let mut opening = handshake();
    opening[1].segment.mss = 100;
    for (repeats, retransmissions) in [(42_000, 4_200_000_000), (43_000, u32::MAX)] {
        let frames =
            (0..=repeats).map(|index| client(50.0 + 60.0 * f64::from(index), "A", 1_000, 5_000, 10_000_000));
        let record = record(&opening.iter().copied().chain(frames).collect::<Vec<_>>());
        assert_eq!(
            (record.c2s.retransmissions, is_overflowed(&record)),
            (Some(retransmissions), retransmissions == u32::MAX)
        );
    }
}

#[test]
fn too_many_holes_at_one_tap_in_series_mark_the_record() {
    for (segments, is_marked) in [(8_000, false), (9_000, true)] {
        let mut sightings: Vec<_> = handshake().iter().flat_map(|s| [s.at(A), s.routed(C, 1.0)]).collect();
        let sent = (0..segments).map(|index| data(50.0 + f64::from(index) / 100.0, index));
        sightings.extend(sent.clone().chain(sent.step_by(2).map(|s| s.routed(C, 1.0))));
        sightings.extend([data(400.0, 1), data(400.0, 1).routed(C, 1.0)]);
        let record = record(&sightings);
        assert_eq!(is_overflowed(&record), is_marked);
        assert!(is_marked || record.c2s.lost_between_taps == Some(1));
    }
}

#[test]
fn a_tap_that_joins_after_hours_is_not_blamed_for_earlier_loss() {
    const WRAP_MS: f64 = 4_294_967.296;
    for (joins_ms, shown) in [(WRAP_MS, 3), (WRAP_MS, 0), (40.0 * WRAP_MS, 0)] {
        // Without a handshake, only its age says that it is older than the tap's view of it.
        let (mut sightings, earlier) = (handshake()[..shown].to_vec(), (joins_ms / 10_000.0) as u32);
        sightings.push(data(if shown == 0 { 0.0 } else { 41.0 }, 0));
        for index in 1..earlier + 20 {
            let ms = 100.0 + joins_ms * f64::from(index) / f64::from(earlier);
            let is_lost = index % 20 == 5 && index < earlier;
            sightings.extend([data(ms, index), ack(ms + 300.0, index + 1)]);
            sightings.extend(is_lost.then(|| data(ms + 250.0, index)));
            sightings.extend((index >= earlier).then(|| data(ms, index).routed(C, 2.0)));
        }
        let c2s = record(&sightings).c2s;
        let lost = (earlier + 14) / 20;
        assert_eq!((c2s.lost_between_taps, c2s.lost_after_tap), (Some(0), Some(lost)), "{joins_ms} {shown}");
    }
}

#[test]
fn an_acknowledgement_that_is_seen_hours_after_its_segment_times_nothing() {
    // The server's packets avoid the taps meanwhile.
    let mut sightings =
        after_handshake((0..430).map(|index| data(50.0 + 10_000.0 * f64::from(index), index)));
    sightings.push(ack(50.0 + 4_294_967.296 + 1.0, 430));
    let record = record(&sightings);
    assert_eq!((record.rtt_min_us, record.rtt_max_us), (Some(40_000), Some(40_000)));
}

#[test]
fn too_many_numberings_of_one_server_mark_the_record() {
    for (taps, is_marked) in [(8, false), (9, true)] {
        // Each tap stands behind one more firewall that shifts the server's numbers.
        let behind = |tap: u16| {
            let shift = u32::from(tap) * 100_000_000;
            let shifted = move |sighting: Sighting| {
                sighting.at(tap).later(f64::from(tap) * 50.0).with(|segment| match segment.sender {
                    Side::High => segment.seq += shift,
                    Side::Low if segment.flags.any(Flags::ACK) => segment.ack += shift,
                    Side::Low => {}
                })
            };
            after_handshake([data(41.0, 0), ack(45.0, 1)]).into_iter().map(shifted)
        };
        let record = record(&(0..taps).flat_map(behind).collect::<Vec<_>>());
        assert_eq!(is_overflowed(&record), is_marked);
    }
}
