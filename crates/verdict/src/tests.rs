use crosstap_packet::{Flags, Marks, Segment, TapId};
use crosstap_timing::{CaptureTime, Micros};

use crate::{Finding, Ladder, Sighting};

/// From the client to the server, a millisecond and a hop apart.
const TAPS: [TapId; 3] = [7, 2, 5];
const MSS: u32 = 1400;
/// The server's numbers wrap in its third segment.
const ISNS: [u32; 2] = [0u32.wrapping_sub(3000), 77];
const CLIENT: bool = true;
const SERVER: bool = false;

fn name(tap: TapId) -> &'static str {
    ["access", "core", "peer"][TAPS.iter().position(|&known| known == tap).unwrap()]
}

/// A download. Each host is 10 ms from its nearest tap, and numbers are relative.
struct Wire {
    sightings: Vec<Sighting>,
    ms: u64,
    has_stamps: bool,
    /// By sender.
    echoes: [u32; 2],
    window: u16,
    acked: u32,
}

impl Wire {
    fn silent() -> Wire {
        Wire { sightings: Vec::new(), ms: 1000, has_stamps: true, echoes: [0; 2], window: 2000, acked: 1 }
    }

    fn open(has_stamps: bool) -> Wire {
        Wire { has_stamps, ..Wire::silent() }.opened()
    }

    /// Up to the server's ACK of the request. The client's windows are in units of 128 bytes.
    fn opened(self) -> Wire {
        let mut wire = self;
        wire.syn(3).wait(22).send(SERVER, 0..0, 1, 3, |syn| {
            syn.flags = syn.flags | Flags::SYN;
            syn.set_window_scale(2);
        });
        wire.wait(22).send(CLIENT, 1..101, 1, 3, |_| {}).wait(22).send(SERVER, 1..1, 101, 3, |_| {});
        wire
    }

    fn wait(&mut self, ms: u64) -> &mut Wire {
        self.ms += ms;
        self
    }

    /// It passes so many `taps`.
    fn send(
        &mut self,
        sender: bool,
        bytes: std::ops::Range<u32>,
        ack: u32,
        taps: usize,
        edit: impl FnOnce(&mut Segment),
    ) -> &mut Wire {
        let (own, other) = (usize::from(sender), usize::from(!sender));
        let mut segment = Segment {
            seq: ISNS[own].wrapping_add(bytes.start),
            ack: ISNS[other].wrapping_add(ack),
            len: bytes.end - bytes.start,
            flags: Flags::ACK,
            window: self.window,
            ..Segment::default()
        };
        if self.has_stamps {
            (segment.marks, segment.ts_val, segment.ts_ecr) =
                (Marks::TIMESTAMPS, self.ms as u32, self.echoes[own]);
        }
        edit(&mut segment);
        if taps == TAPS.len() {
            self.echoes[other] = segment.ts_val;
        }
        for hop in 0..taps {
            let segment = Segment {
                time: CaptureTime::from_millis(self.ms + hop as u64),
                ttl: 60 - hop as u8,
                ..segment
            };
            let tap = TAPS[if sender { hop } else { TAPS.len() - 1 - hop }];
            self.sightings.push(Sighting { tap, is_from_client: sender, segment });
        }
        self
    }

    fn syn(&mut self, taps: usize) -> &mut Wire {
        self.send(CLIENT, 0..0, 0, taps, |syn| {
            (syn.flags, syn.window) = (Flags::SYN, 1000);
            syn.set_window_scale(7);
        })
    }

    fn data(&mut self, nth: u32, taps: usize) -> &mut Wire {
        self.send(SERVER, 1 + nth * MSS..1 + (nth + 1) * MSS, 101, taps, |_| {})
    }

    /// Of so many whole segments.
    fn ack(&mut self, segments: u32, taps: usize) -> &mut Wire {
        self.acked = 1 + segments * MSS;
        self.send(CLIENT, 101..101, self.acked, taps, |_| {})
    }

    fn sack(&mut self, bytes: std::ops::Range<u32>, marks: Marks) -> &mut Wire {
        self.send(CLIENT, 101..101, self.acked, 3, |ack| {
            (ack.sack_start, ack.sack_end) =
                (ISNS[0].wrapping_add(bytes.start), ISNS[0].wrapping_add(bytes.end));
            ack.marks = ack.marks | Marks::SACK | marks;
        })
    }

    /// Two segments in each round trip, whose ACK comes `queue_ms` later than it could.
    fn pairs(&mut self, segments: std::ops::Range<u32>, queue_ms: u64) -> &mut Wire {
        for nth in segments.step_by(2) {
            self.data(nth, 3).data(nth + 1, 3).wait(22 + queue_ms).ack(nth + 2, 3).wait(22);
        }
        self
    }

    /// Four tries of one segment, with the usual back-off.
    fn tries(&mut self, nth: u32, taps: usize) -> &mut Wire {
        [300, 600, 1200, 2400].into_iter().fold(self, |wire, ms| wire.data(nth, taps).wait(ms))
    }

    fn ladder(&self) -> Ladder {
        let mut by_tap = self.sightings.clone();
        by_tap.sort_by_key(|sighting| sighting.tap);
        Ladder::of(by_tap)
    }

    fn verdict(&self) -> String {
        Vec::from_iter(self.ladder().findings().iter().map(|finding| finding.describe(name))).join("\n")
    }

    fn lost(&self) -> usize {
        self.ladder().rungs.iter().filter(|rung| rung.is_lost).count()
    }
}

/// With and without timestamps.
fn both() -> [Wire; 2] {
    [true, false].map(Wire::open)
}

#[test]
fn a_sound_download_has_a_rung_for_each_packet_and_no_finding() {
    for mut wire in both() {
        let ladder = wire.pairs(0..60, 0).ladder();
        assert_eq!((&ladder.taps[..], ladder.rungs.len()), (&TAPS[..], 4 + 90));
        assert!(ladder.rungs.iter().all(|rung| rung.passes.len() == 3 && !rung.is_lost && !rung.is_repeat));
        assert_eq!(ladder.findings(), []);
    }
}

#[test]
fn taps_with_one_ttl_and_wrong_clocks_keep_their_order() {
    let mut wire = Wire::open(true);
    for Sighting { tap, segment, .. } in &mut wire.pairs(0..10, 0).sightings {
        segment.ttl = 60;
        segment.time += Micros::from_millis(u64::from(*tap));
    }
    assert_eq!((wire.ladder().taps, wire.verdict()), (TAPS.to_vec(), String::new()));
}

#[test]
fn a_loss_is_placed_after_the_last_tap_that_it_passed() {
    for (taps, place) in [(1, "between peer and core"), (2, "between core and access"), (3, "after access")] {
        for mut wire in both() {
            wire.pairs(0..10, 0).data(10, taps).wait(250).data(10, 3).wait(22).ack(11, 3);
            assert_eq!(wire.verdict(), format!("Loss: 1 of the server's 12 segments, {place}."));
        }
    }
}

#[test]
fn a_loss_before_the_first_tap_needs_a_later_timestamp() {
    let verdict = |is_overtaken: bool| {
        let mut wire = Wire::open(true);
        let stamp = wire.pairs(0..10, 0).ms as u32;
        wire.data(11, 3).wait(50).send(SERVER, 1 + 10 * MSS..1 + 11 * MSS, 101, 3, |late| {
            late.ts_val = if is_overtaken { stamp } else { late.ts_val };
        });
        wire.wait(22).ack(12, 3).verdict()
    };
    assert_eq!([false, true].map(verdict), ["Loss: 1 of the server's 13 segments, before peer.", ""]);
}

#[test]
fn a_mirrors_drop_and_a_needless_repeat_are_no_loss() {
    for mut wire in both() {
        wire.pairs(0..10, 0).data(10, 1).wait(22).ack(11, 3).wait(22);
        wire.data(11, 3)
            .wait(30)
            .data(11, 3)
            .wait(10)
            .ack(12, 3)
            .wait(30)
            .sack(1 + 11 * MSS..1 + 12 * MSS, Marks::DSACK);
        assert_eq!((wire.lost(), wire.verdict()), (0, String::new()));
        assert_eq!(wire.ladder().rungs.iter().filter(|rung| rung.is_repeat).count(), 1);
    }
}

#[test]
fn a_tap_that_misses_what_arrives_does_not_bound_a_loss() {
    for (taps, place) in [(3, "between core and access."), (2, "after core.")] {
        let mut wire = Wire::open(true);
        wire.data(0, taps).wait(22).ack(1, 3).wait(22).data(1, 2).wait(300).data(1, 3).wait(22).ack(2, 3);
        assert_eq!(wire.verdict(), format!("Loss: 1 of the server's 3 segments, {place}"));
    }
}

#[test]
fn a_mirror_that_shows_each_packet_twice_makes_no_loss() {
    for mut wire in both() {
        let copies = wire.pairs(0..10, 0).sightings.clone().into_iter().filter(|one| name(one.tap) == "core");
        wire.sightings
            .extend(copies.map(|one| Sighting { segment: Segment { ttl: 9, ..one.segment }, ..one }));
        assert_eq!((wire.ladder().rungs.len(), wire.verdict()), (4 + 15, String::new()));
    }
}

#[test]
fn a_retransmission_at_a_parallel_tap_is_no_copy() {
    let mut wire = Wire::open(false);
    wire.pairs(0..10, 0).data(10, 3).wait(250).data(10, 3).wait(22).ack(11, 3);
    let one_tap_each = |(index, copies): (usize, &[Sighting])| Sighting { tap: TAPS[index % 2], ..copies[1] };
    wire.sightings = wire.sightings.chunks(3).enumerate().map(one_tap_each).collect();
    assert_eq!(wire.verdict(), "Loss: 1 of the server's 12 segments, after core.");
}

#[test]
fn of_what_is_repeated_without_sack_only_the_hole_was_lost() {
    let mut wire = Wire::open(false);
    wire.pairs(0..10, 0).data(10, 3).data(11, 3).data(12, 3).wait(300);
    wire.data(10, 3).data(11, 3).data(12, 3).wait(22).ack(13, 3);
    assert_eq!(wire.lost(), 1);
    assert_eq!(
        wire.wait(22).data(13, 3).wait(300).data(13, 3).wait(4).ack(14, 3).lost(),
        1,
        "too soon to answer the repeat"
    );
}

#[test]
fn an_ack_that_echoes_the_first_try_shows_that_it_arrived() {
    let mut wire = Wire::open(true);
    let stamp = wire.pairs(0..10, 0).ms as u32;
    wire.data(10, 3)
        .wait(30)
        .data(10, 3)
        .wait(10)
        .send(CLIENT, 101..101, 1 + 11 * MSS, 3, |ack| ack.ts_ecr = stamp);
    assert_eq!(wire.lost(), 0);
}

#[test]
fn one_loss_in_a_long_transfer_is_on_the_ladder_but_no_finding() {
    let mut wire = Wire::open(true);
    wire.pairs(0..300, 0).data(300, 1).wait(250).data(300, 3).wait(22).ack(301, 3);
    assert_eq!((wire.lost(), wire.verdict()), (1, String::new()));
}

#[test]
fn a_frame_that_one_tap_sees_merged_is_cut_to_match() {
    let mut wire = Wire::open(true);
    wire.send(SERVER, 1..1 + 4 * MSS, 101, 1, |_| {});
    let merged = wire.sightings.len();
    wire.data(0, 3).data(1, 3).data(2, 3).data(3, 3);
    let parts = wire.sightings.split_off(merged);
    wire.sightings.extend(parts.into_iter().filter(|part| name(part.tap) != "peer"));
    let ladder = wire.wait(22).ack(4, 3).ladder();
    assert!(ladder.rungs.len() == 4 + 5 && ladder.rungs.iter().all(|rung| rung.passes.len() == 3));
}

#[test]
fn a_stall_says_since_when_and_behind_which_tap() {
    for mut wire in both() {
        let said = "Stalled since 0.3 s after its start: the server sent one segment 4 times, and it was lost between core and access.";
        assert_eq!((wire.pairs(0..10, 0).tries(10, 2).verdict(), wire.lost()), (said.into(), 4));
        let said = "Stalled for 4.5 s, from 0.3 s after its start: the server sent one segment 5 times, and it was lost between core and access.";
        assert_eq!((wire.data(10, 3).wait(22).ack(11, 3).verdict(), wire.lost()), (said.into(), 4));
    }
}

#[test]
fn a_late_try_that_draws_a_reset_has_arrived_and_does_not_move_the_stall() {
    let mut wire = Wire::open(true);
    wire.tries(0, 1).send(SERVER, 1 + MSS..1 + MSS, 101, 3, |_| {}).wait(1000).data(0, 1).wait(9000);
    assert!(wire.data(0, 3).verdict().contains("lost between peer and core"), "its answer may be on its way");
    wire.wait(22).send(CLIENT, 101..101, 0, 3, |reset| reset.flags = Flags::RST);
    let said = "5 times, and it was lost between peer and core. Only large segments are lost (1400 bytes)";
    assert!(wire.verdict().contains(said) && wire.lost() == 5, "{}: {}", wire.lost(), wire.verdict());
}

#[test]
fn without_the_handshake_nothing_is_said_of_what_ever_arrived() {
    let verdict = Wire::silent().ack(5, 3).tries(5, 1).verdict();
    assert!(verdict.starts_with("Stalled") && !verdict.contains("MTU"), "{verdict}");
}

#[test]
fn size_is_the_cause_only_if_a_small_packet_passed_and_no_large_one_did() {
    let kinds = |wire: &Wire| Vec::from_iter(wire.ladder().findings().iter().map(Finding::kind));
    let (mut between, mut beyond, mut dead) = (Wire::open(true), Wire::open(true), Wire::open(true));
    assert!(
        between
            .tries(0, 1)
            .verdict()
            .ends_with("No segment of 1400 bytes was ever acknowledged, so check the MTU.")
    );
    between.send(SERVER, 1 + MSS..1 + MSS, 101, 3, |_| {});
    beyond
        .data(0, 3)
        .send(SERVER, 1 + MSS..51 + MSS, 101, 3, |_| {})
        .wait(22)
        .sack(1 + MSS..51 + MSS, Marks::SACK)
        .tries(0, 3);
    dead.pairs(0..2, 0).tries(2, 1).send(SERVER, 1 + 3 * MSS..1 + 3 * MSS, 101, 3, |_| {});
    assert_eq!(
        [&between, &beyond, &dead].map(kinds),
        [["only_large_segments_lost"], ["only_large_segments_lost"], ["stalled"]]
    );
    assert!(!dead.verdict().contains("MTU"));
}

#[test]
fn data_that_arrives_is_not_called_lost_when_its_acks_are() {
    let mut wire = Wire::open(true);
    wire.pairs(0..10, 0);
    [300, 600, 1200, 2400].into_iter().for_each(|ms| _ = wire.data(10, 3).wait(22).ack(11, 1).wait(ms));
    assert!(
        wire.verdict().ends_with("4 times. It arrived, but its ACKs were lost between access and core."),
        "{}",
        wire.verdict()
    );
    assert_eq!(wire.lost(), 0);
}

#[test]
fn a_link_that_fails_between_a_segment_and_its_ack_loses_both_ways() {
    let mut wire = Wire::open(true);
    wire.pairs(0..10, 0).data(10, 3).wait(22).ack(11, 2).wait(300).tries(10, 1);
    assert!(
        wire.verdict().ends_with("Its ACK and its repeats were lost between core and peer."),
        "{}",
        wire.verdict()
    );
    assert_eq!(wire.lost(), 4);
}

#[test]
fn keep_alives_are_no_stall() {
    let mut wire = Wire::open(true);
    wire.pairs(0..10, 0);
    (0..5).for_each(|_| {
        _ = wire.wait(15_000).send(SERVER, 10 * MSS..1 + 10 * MSS, 101, 3, |_| {}).wait(22).ack(10, 3)
    });
    assert_eq!((wire.lost(), wire.verdict()), (0, String::new()));
}

#[test]
fn probes_of_a_closed_window_blame_the_receiver() {
    let mut wire = Wire::open(true);
    wire.pairs(0..10, 0).window = 0;
    wire.ack(10, 3);
    (0..4).for_each(|_| {
        _ = wire
            .wait(978)
            .send(SERVER, 1 + 10 * MSS..2 + 10 * MSS, 101, 3, |probe| probe.window = 9)
            .wait(22)
            .ack(10, 3)
    });
    assert_eq!(wire.verdict(), "Closed window: the client had no room for data for 4.0 s.");
}

#[test]
fn a_window_is_small_by_its_scale() {
    for (window, said) in
        [(22, "Small window: the client's window of 2816 bytes held the server back."), (88, "")]
    {
        for has_stamps in [true, false] {
            assert_eq!(
                Wire { window, has_stamps, ..Wire::silent() }.opened().pairs(0..60, 0).verdict(),
                said
            );
        }
    }
}

#[test]
fn a_window_whose_scale_was_cut_off_is_not_judged() {
    let mut wire = Wire { window: 22, ..Wire::silent() }.opened();
    for Sighting { segment, .. } in
        wire.pairs(0..60, 0).sightings.iter_mut().filter(|one| one.segment.flags.any(Flags::SYN))
    {
        (segment.sack_end, segment.marks) = (0, segment.marks | Marks::OPTIONS_CUT);
    }
    assert_eq!(wire.verdict(), "");
}

#[test]
fn only_the_answer_to_the_first_request_can_be_slow() {
    let said = "Slow server: it acknowledged the request, and began to answer 8.0 s later.";
    assert_eq!(Wire::open(true).wait(8000).pairs(0..4, 0).verdict(), said);
    assert_eq!(Wire::open(true).wait(900).pairs(0..4, 0).wait(30_000).pairs(4..8, 0).verdict(), "");
}

#[test]
fn a_lone_late_segment_may_be_a_repeat_unless_its_ip_id_is_the_next() {
    let kind = |ip_id| {
        let mut wire = Wire::open(true);
        wire.wait(8000).send(SERVER, 1..1 + MSS, 101, 3, |answer| answer.ip_id = ip_id);
        wire.wait(22).ack(1, 3).wait(22).pairs(1..5, 0).ladder().findings()[0].kind()
    };
    assert_eq!([0, 1, 17].map(kind), ["late_answer", "slow_server", "late_answer"]);
}

#[test]
fn a_queue_is_a_delay_that_rose_and_a_delayed_ack_is_none() {
    let said = "Queue: most of the server's segments took 200 ms more than the quickest, after access.";
    assert_eq!(Wire::open(true).pairs(0..4, 0).pairs(4..40, 200).verdict(), said);
    assert_eq!(Wire::open(true).pairs(0..40, 200).verdict(), "", "a long way");
    let mut wire = Wire::open(true);
    wire.pairs(0..4, 0);
    (4..40).for_each(|nth| _ = wire.data(nth, 3).wait(222).ack(nth + 1, 3).wait(500));
    assert_eq!(wire.verdict(), "");
}

#[test]
fn a_failed_attempt_says_how_far_it_got() {
    assert_eq!(Wire::silent().syn(1).verdict(), "");
    assert_eq!(
        Wire::silent().syn(1).wait(1000).syn(2).wait(2000).syn(2).verdict(),
        "No answer: 3 SYNs got as far as core."
    );
    let reset = |segment: &mut Segment| segment.flags = Flags::RST | Flags::ACK;
    assert_eq!(
        Wire::silent().syn(3).wait(22).send(SERVER, 0..0, 1, 3, reset).verdict(),
        "Refused: a reset answered the SYN, from beyond peer."
    );
}

#[test]
fn an_old_connections_answer_to_a_syn_is_neither_a_loss_nor_a_slow_server() {
    let mut wire = Wire::silent();
    wire.syn(3).wait(22).send(SERVER, 90_000..90_000, 70_000, 3, |_| {}).wait(2000);
    assert_eq!(wire.opened().pairs(0..4, 0).verdict(), "");
}

#[test]
fn one_direction_alone_gives_no_stall_and_no_loss_past_its_last_tap() {
    let mut wire = Wire::open(true);
    wire.pairs(0..10, 0).tries(10, 3).sightings.retain(|sighting| !sighting.is_from_client);
    assert_eq!((wire.lost(), wire.verdict()), (0, String::new()));
}

#[test]
fn arbitrary_headers_keep_every_sighting_on_the_ladder() {
    let mut state = 1u64;
    let mut next = |below: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) % below
    };
    for _ in 0..2000 {
        let (count, spread) = (next(80), [4, 40, 1 << 31][next(3) as usize]);
        let sightings = Vec::from_iter((0..count).map(|index| {
            let [seq, ack, sack_start, sack_end, ts_val, ts_ecr] =
                [(); 6].map(|()| (next(spread) as u32).wrapping_mul(700).wrapping_sub(1400));
            let flags = [Flags::ACK, Flags::ACK, Flags(next(32) as u8)][next(3) as usize];
            let segment = Segment {
                time: CaptureTime::from_millis(next(9000)),
                len: 700 * next(4) as u32,
                window: next(3) as u16,
                marks: Marks(next(16) as u8),
                ttl: next(3) as u8,
                ip_id: index as u16,
                ..Segment { seq, ack, sack_start, sack_end, ts_val, ts_ecr, flags, ..Segment::default() }
            };
            Sighting { tap: TAPS[next(3) as usize], is_from_client: next(2) == 0, segment }
        }));
        let ladder = Ladder::of(sightings.iter().copied());
        let shown: u32 = ladder.rungs.iter().map(|rung| rung.segment.len * rung.passes.len() as u32).sum();
        assert_eq!(shown, sightings.iter().map(|sighting| sighting.segment.len).sum());
        assert!(ladder.findings().iter().all(|finding| finding.describe(name).ends_with('.')));
    }
}
