//! Each odd opening and each interference, in every setting: who sends, where the taps are, how their clocks
//! stand, with and without timestamps and loss, and with sequence numbers that wrap.

use crosstap_packet::{Flags, FlowKey, Marks, Side};
use crosstap_record::{Direction, Ending, Handshake, Record};

use crate::script::*;

const SEGMENTS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Taps {
    One,
    OneEachWay,
    /// Tap A is nearer to the client.
    InSeries,
}

#[derive(Clone, Copy, Debug)]
struct Setting {
    taps: Taps,
    offset_ms: f64,
    uploads: bool,
    stamped: bool,
    lossy: bool,
    /// The numbers wrap, the addresses are IPv6, and the client has the higher one.
    turned: bool,
}

fn settings() -> impl Iterator<Item = Setting> {
    let skewed = [Taps::OneEachWay, Taps::InSeries].map(|taps| [0.0, -250.0, 250.0].map(|ms| (taps, ms)));
    skewed.into_iter().flatten().chain([(Taps::One, 0.0)]).flat_map(|(taps, offset_ms)| {
        (0..16).map(move |bits| {
            let [uploads, stamped, lossy, turned] = [1, 2, 4, 8].map(|bit| bits & bit != 0);
            Setting { taps, offset_ms, uploads, stamped, lossy, turned }
        })
    })
}

impl Setting {
    /// From 1.1 s on, a transfer that skips `gap` bytes and 3 s halfway, and the close. The last segment but
    /// one may be lost behind the taps.
    fn transfer(self, gap: u32) -> Vec<Sighting> {
        let (sender, receiver, start, other) = self.roles();
        let (mut sent, mut ms, mut seq) = (Vec::new(), 1_100.0, start);
        for index in 0..SEGMENTS {
            if gap > 0 && index == SEGMENTS / 2 {
                (ms, seq) = (ms + 3_000.0, seq + gap);
            }
            if self.lossy && index == SEGMENTS - 2 {
                sent.push(sender(ms, "A", seq, other, 1_000));
                ms += 300.0;
            }
            sent.extend([
                sender(ms, "A", seq, other, 1_000),
                receiver(ms + 20.0, "A", other, seq + 1_000, 0),
            ]);
            (ms, seq) = (ms + 100.0, seq + 1_000);
        }
        sent.extend([sender(ms, "FA", seq, other, 0), receiver(ms + 20.0, "FA", other, seq + 1, 0)]);
        sent.push(sender(ms + 40.0, "A", seq + 1, other + 1, 0));
        sent
    }

    /// Who sends the data and who receives it, and the first number of each.
    fn roles(self) -> (Speaker, Speaker, u32, u32) {
        if self.uploads { (client, server, 1_000, 5_000) } else { (server, client, 5_000, 1_000) }
    }

    fn records(self, sent: &[Sighting]) -> Vec<Record> {
        let mut sent = sent.to_vec();
        sent.sort_by_key(|sighting| sighting.segment.time);
        let (mut clocks, mut seen) = ([0; 2], Vec::new());
        for mut sighting in sent {
            let (side, flags) = (sighting.segment.sender as usize, sighting.segment.flags);
            if self.stamped && !flags.any(Flags::RST) && !sighting.segment.marks.any(Marks::TIMESTAMPS) {
                clocks[side] = sighting.segment.time.since_zero().as_millis() as u32 ^ (side as u32) << 30;
                sighting =
                    sighting.stamped(clocks[side], if flags.any(Flags::ACK) { clocks[1 - side] } else { 0 });
            }
            let sighting = if self.turned { turn(sighting) } else { sighting };
            match self.taps {
                Taps::One => seen.push(sighting.at(A)),
                Taps::OneEachWay => seen.push(sighting),
                Taps::InSeries => seen.extend([sighting, sighting.routed(A + B - sighting.tap, 0.02)]),
            }
        }
        let mut endpoints = [0x20; 36];
        endpoints[18] = 0x30;
        endpoints[16..18].copy_from_slice(&443u16.to_be_bytes());
        endpoints[34..].copy_from_slice(&40_000u16.to_be_bytes());
        records_of(
            &if self.turned { FlowKey::V6(endpoints) } else { KEY },
            &shifted(&seen, B, self.offset_ms),
        )
    }

    /// Whether the clocks show an answer before what it answers, with numbers so close to the connection's that
    /// its record may be marked. Its counts must still be right.
    fn is_doubtful(self, case: &str) -> bool {
        self.taps == Taps::OneEachWay
            && match case {
                "false refusal" => self.offset_ms < 0.0,
                "challenge, both near" => self.offset_ms > 0.0 && self.stamped,
                _ => false,
            }
    }

    /// The one record of the transfer is whole, and has its bytes, its loss and its gap.
    fn check(
        self,
        case: &str,
        sent: &[Sighting],
        handshake: Handshake,
        retries: [u32; 2],
        gap: u32,
    ) -> Option<String> {
        let records = self.records(sent);
        let outline = |record: &Record| {
            let counts =
                |side: &Direction| (side.bytes, side.retransmissions, side.reordered, side.gap_bytes);
            let whole = record.partial_reasons.is_empty() || self.is_doubtful(case);
            (
                record.handshake,
                record.ending,
                whole,
                record.client.port(),
                [&record.c2s, &record.s2c].map(counts),
            )
        };
        let found: Vec<_> = records.iter().filter(|r| r.c2s.bytes + r.s2c.bytes > 0).map(outline).collect();
        let mut counts = retries.map(|retries| (0, Some(retries), Some(0), Some(0)));
        let (side, lost) = (usize::from(!self.uploads), u32::from(self.lossy));
        counts[side] =
            (u64::from(SEGMENTS + lost) * 1_000, Some(retries[side] + lost), Some(0), Some(gap.into()));
        (found != [(handshake, Ending::Fin, true, 40_000, counts)])
            .then(|| format!("{case} {self:?}: {found:?}"))
    }
}

type Speaker = fn(f64, &str, u32, u32, u32) -> Sighting;

fn turn(sighting: Sighting) -> Sighting {
    sighting.with(|segment| {
        let [own, other] = if segment.sender == Side::Low { [1_300, 5_700] } else { [5_700, 1_300] };
        // A refusal has no sequence number.
        segment.seq = if segment.seq == 0 { 0 } else { segment.seq.wrapping_sub(own) };
        segment.ack = if segment.flags.any(Flags::ACK) { segment.ack.wrapping_sub(other) } else { 0 };
        segment.sender = segment.sender.other();
    })
}

#[track_caller]
fn assert_none(faults: Vec<String>) {
    assert!(faults.is_empty(), "{} faults:\n{}", faults.len(), faults.join("\n"));
}

#[test]
fn a_failed_first_attempt_leaves_the_second_whole() {
    let syn = handshake()[0];
    let challenge = |old_seq, old_ack| {
        vec![syn, server(10.0, "A", old_seq, old_ack, 0), client(40.0, "R", old_ack, 0, 0)]
    };
    let attempts = [
        ("challenge, far", challenge(900_000_000, 2_000_000_000), 0),
        ("challenge, above", challenge(900_000_000, 31_000), 0),
        ("challenge, below", challenge(900_000_000, 400), 0),
        ("challenge, both near", challenge(77_000, 31_000), 0),
        ("challenge, within", challenge(900_000_000, 4_500), 0),
        (
            "wrong SYN-ACK",
            vec![syn, server(10.0, "SA", 700_000_000, 88_888_888, 0), client(40.0, "R", 88_888_888, 0, 0)],
            0,
        ),
        ("false refusal", vec![syn, server(10.0, "RA", 0, 999, 0)], 0),
        ("refusal", vec![syn, server(10.0, "RA", 0, 1_000, 0)], 0),
        ("lost SYN-ACK", vec![syn, server(10.0, "SA", 4_999, 1_000, 0)], 1),
        ("other cookie", vec![syn, server(10.0, "SA", 700_000_000, 1_000, 0)], 1),
    ];
    let mut faults = Vec::new();
    for setting in settings() {
        for (case, attempt, syn_acks) in &attempts {
            let retry = handshake().into_iter().map(|sighting| sighting.later(1_000.0));
            let sent = [attempt.clone(), retry.collect(), setting.transfer(0)].concat();
            faults.extend(setting.check(case, &sent, Handshake::Complete, [1, *syn_acks], 0));
        }
    }
    assert_none(faults);
}

#[test]
fn an_odd_handshake_is_one_handshake() {
    let (syn, syn_ack) = (handshake()[0], client(40.0, "SA", 999, 5_000, 0));
    let four_way = vec![syn, server(10.0, "S", 4_999, 0, 0), syn_ack, ack(50.0, 0)];
    let openings = [
        ("five-way", [&four_way[..], &[server(9.0, "A", 4_999, 1_000, 0)]].concat()),
        ("four-way", four_way),
        ("simultaneous", vec![syn, server(1.0, "S", 4_999, 0, 0), handshake()[1], syn_ack.later(-9.0)]),
        ("false refusal", after_handshake([server(2.0, "RA", 0, 999, 0)])),
    ];
    let mut faults = Vec::new();
    for setting in settings() {
        // Whose SYN was first is all that tells the roles in a simultaneous open.
        for (case, opening) in
            openings.iter().filter(|(case, _)| *case != "simultaneous" || setting.offset_ms == 0.0)
        {
            let sent = [opening.clone(), setting.transfer(0)].concat();
            faults.extend(setting.check(case, &sent, Handshake::Complete, [0, 0], 0));
        }
    }
    assert_none(faults);
}

#[test]
fn an_ignored_reset_changes_nothing() {
    let mut faults = Vec::new();
    for setting in settings() {
        let (sender, receiver, start, other) = setting.roles();
        let resets = [
            ("in the sender's window", sender(1_350.0, "R", start + 9_500, 0, 0)),
            ("behind the sender", sender(1_350.0, "RA", start + 500, other, 0)),
            ("wild", sender(1_350.0, "RA", 2_000_000_000, other, 0)),
            ("the receiver's", receiver(1_350.0, "R", other + 300, 0, 0)),
            ("the receiver's, exact", receiver(1_350.0, "RA", other, start + 3_000, 0)),
            ("before the data", receiver(500.0, "R", other + 300, 0, 0)),
        ];
        for (case, reset) in resets {
            let sent = [handshake(), vec![reset], setting.transfer(0)].concat();
            faults.extend(setting.check(case, &sent, Handshake::Complete, [0, 0], 0));
            faults.extend(
                setting
                    .check(case, &sent[3..], Handshake::Midstream, [0, 0], 0)
                    .filter(|_| case != "before the data"),
            );
        }
    }
    assert_none(faults);
}

#[test]
fn a_large_gap_is_exact() {
    let mut faults = Vec::new();
    for setting in settings() {
        for gap in [70_000, 3_000_000, 40_000_000, 1_500_000_000, 3_000_000_000] {
            let sent = after_handshake(setting.transfer(gap));
            faults.extend(setting.check(&gap.to_string(), &sent, Handshake::Complete, [0, 0], gap));
            faults.extend(setting.check(&gap.to_string(), &sent[3..], Handshake::Midstream, [0, 0], gap));
        }
    }
    assert_none(faults);
}

#[test]
fn a_split_handshakes_ack_may_carry_the_number_after_the_syn() {
    let opening = vec![
        handshake()[0],
        server(9.0, "A", 5_000, 1_000, 0),
        server(10.0, "S", 4_999, 0, 0),
        client(40.0, "SA", 999, 5_000, 0),
        ack(50.0, 0),
    ];
    for setting in settings() {
        let records = setting.records(&[opening.clone(), setting.transfer(0)].concat());
        let found: Vec<_> = records.iter().map(|r| (r.handshake, r.client.port(), r.s2c.gaps)).collect();
        assert_eq!(found, [(Handshake::Complete, 40_000, Some(0))], "{setting:?}");
        let ordinary = setting.records(&[handshake(), setting.transfer(0)].concat());
        let counts =
            |record: &Record| (record.s2c.retransmissions, record.s2c.reordered, record.s2c.unclassified);
        assert_eq!(counts(&records[0]), counts(&ordinary[0]), "{setting:?}");
    }
}
