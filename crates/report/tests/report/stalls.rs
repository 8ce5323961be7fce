//! Reports on what a tracker books while taps stall, and pay or are given up, beside those of a run without that.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use crosstap_conntrack::{Rules, Tracker, TrackerScratch};
use crosstap_export::{Exporter, Labels, Nats, PrefixGroups, seal};
use crosstap_packet::{Flags, FlowKey, Packet, Parser, Segment, TapId};
use crosstap_report::{ReportKind, report};
use crosstap_slice::Encoder;
use crosstap_timing::{CaptureTime, DEFAULT_IDLE_TIMEOUT, DEFAULT_RESUME_WINDOW, MILLISECOND, SECOND};
use crosstap_traffic::{Block, Profile, Traffic};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};
use crate::routes::START;

const TAPS: TapId = 6;
const STEP: u64 = 2;
const SECONDS: u64 = 180;
const RULES: Rules = Rules {
    idle_timeout: DEFAULT_IDLE_TIMEOUT,
    resume_window: DEFAULT_RESUME_WINDOW,
    max_skew: MILLISECOND.times(50),
};

fn at(second: u64) -> CaptureTime {
    START + second * SECOND
}

/// The tracker goes on without a tap in these `seconds`. Then it gets their packets, unless it has `given_up` on them before.
#[derive(Clone, Debug)]
struct Stall {
    tap: TapId,
    seconds: Range<u64>,
    given_up: Option<u64>,
}

struct Workload {
    labels: Arc<Labels>,
    /// By the step's first second, and the tap.
    slices: BTreeMap<(u64, TapId), Vec<u8>>,
}

impl Workload {
    fn generated(settings: &str) -> Workload {
        let profile = format!("carrier,packets=40,data=60%,pps=600,established=100,skew=0,{settings}");
        let profile: Profile =
            format!("{profile},taps={TAPS},duration={SECONDS}s,start=2027-01-15T08:00:00Z").parse().unwrap();
        let (traffic, mut sightings, mut block) = (Traffic::new(&profile), Vec::new(), Block::default());
        for tap in 0..TAPS {
            let (mut source, mut parser) = (traffic.tap(tap.into()), Parser::default());
            while source.fill(&mut block) {
                sightings.extend(block.frames().map(|frame| (tap, parser.parse(&frame).unwrap())));
            }
        }
        let names = traffic.tap_names().into_iter().zip(traffic.tap_sites()).collect();
        Workload::of(
            sightings,
            Labels::new(names, PrefixGroups::default().with_nats(Nats::new(traffic.nats()))),
        )
    }

    fn of(sightings: Vec<(TapId, Packet)>, labels: Labels) -> Workload {
        let mut steps = BTreeMap::<_, Vec<Packet>>::new();
        for (tap, packet) in sightings {
            let second = (packet.segment.time - START) / SECOND;
            steps.entry((second - second % STEP, tap)).or_default().push(packet);
        }
        let encode = |(key @ (second, _), packets): (_, Vec<_>)| {
            (key, Encoder::default().encode(&packets, at(second)).to_vec())
        };
        Workload { labels: Arc::new(labels), slices: steps.into_iter().map(encode).collect() }
    }

    fn slices(&self, second: u64, is_wanted: impl Fn(TapId) -> bool) -> Vec<(TapId, &[u8])> {
        let all = self.slices.range((second, 0)..(second + 1, 0));
        all.map(|(&(_, tap), bytes)| (tap, &bytes[..])).filter(|&(tap, _)| is_wanted(tap)).collect()
    }

    /// The sink as it is at the second `until`, or in the end. The tracker fails over every few steps.
    async fn sink(&self, stalls: &[Stall], until: Option<u64>) -> Fixture {
        let (mut tracker, mut deltas) = (Tracker::restore(RULES, [7; 16], &[]).unwrap(), Vec::new());
        let (out, scratch) = (&mut Exporter::new(self.labels.clone()), &mut TrackerScratch::default());
        for second in (0..until.unwrap_or(SECONDS)).step_by(STEP as usize) {
            let (step, mut debts) = (at(second)..at(second + STEP), Vec::new());
            for &Stall { tap, ref seconds, given_up } in stalls {
                match given_up.filter(|&given_up| given_up <= second) {
                    Some(given_up) if seconds.contains(&second) => {
                        let gap = at(if given_up == second { seconds.start } else { second })..step.end;
                        out.note_gap(tap, gap.clone());
                        assert_eq!(tracker.declare_gap(tap, gap), None);
                    }
                    None if seconds.contains(&second) => debts.push((tap, at(seconds.start))),
                    None if seconds.end == second => {
                        for late in seconds.clone().step_by(STEP as usize) {
                            let slices = self.slices(late, |own| own == tap);
                            tracker.analyse_late(scratch, at(late)..at(late + STEP), &slices, out);
                        }
                    }
                    _ => {}
                }
            }
            tracker.set_owed(&debts);
            let is_there = |tap| !stalls.iter().any(|own| own.tap == tap && own.seconds.contains(&second));
            tracker.analyse(scratch, step.clone(), &self.slices(second, is_there), out);
            tracker.advance(step.end, out);
            tracker.take_delta(deltas.push_mut(Vec::new()));
            if !stalls.is_empty() && second % 6 == 0 {
                let needed =
                    deltas.iter().rev().take(1 + (RULES.idle_timeout.as_secs() / STEP) as usize).rev();
                tracker =
                    Tracker::restore(RULES, [7; 16], &Vec::from_iter(needed.map(Vec::as_slice))).unwrap();
            }
        }
        if until.is_none() {
            tracker.finish(at(SECONDS), out);
        }
        let fixture = Fixture::empty();
        fixture.publish(&seal("n1-0-1", vec![out.cut()])).await;
        fixture
    }
}

/// One or two, which end in the second minute at the latest.
fn random_stalls(rng: &mut StdRng, gives_up: bool) -> Vec<Stall> {
    let count = rng.random_range(1..=2);
    let taps = (0..TAPS).choose_multiple(rng, count);
    let stall = |tap| {
        let (start, length) = (STEP * rng.random_range(10..30), STEP * rng.random_range(3..=12));
        let more = if gives_up { STEP * rng.random_range(1..6) } else { 0 };
        Stall { tap, seconds: start..start + length + more, given_up: gives_up.then_some(start + length) }
    };
    taps.into_iter().map(stall).collect()
}

/// The questions, each with the columns that tell its rows apart.
const QUESTIONS: [(ReportKind, &str, &str); 12] = [
    (ReportKind::Asymmetry, "--by total", ""),
    (ReportKind::Asymmetry, "--by minute", "minute"),
    (ReportKind::Asymmetry, "--by tap", "tap"),
    (ReportKind::Handshakes, "--by minute", "minute"),
    (ReportKind::Handshakes, "--by tap", "tap"),
    (ReportKind::Loss, "--by total", ""),
    (ReportKind::Loss, "--by minute", "minute"),
    (ReportKind::Loss, "--by tap", "tap"),
    (ReportKind::Rtt, "--by minute", "minute"),
    (ReportKind::Taps, "", "tap"),
    (ReportKind::Links, "", "upstream_tap downstream_tap"),
    (ReportKind::Routes, "--by total", "way_out way_back path"),
];

/// What is left out can only lower these.
const AT_MOST: &str = "one_way no_reply unanswered half_open refused rtt_max_us delay_max_us";
/// The same, but a missing tap's part of them counts at the taps that remain.
const AT_MOST_WITH_ALL_TAPS: &str = "lost_before_tap lost_between_taps lost_after_tap capture_gaps capture_gap_bytes \
    missed_bytes spurious reordered";
const AT_LEAST: &str = "rtt_min_us delay_min_us";

/// The cells of `found` that claim something which is not so in `right`.
async fn false_claims(found: &Fixture, right: &Fixture) -> Vec<String> {
    let mut claims = Vec::new();
    for (kind, question, key) in QUESTIONS {
        let key_of =
            |row: &Value| Vec::from_iter(key.split_whitespace().map(|column| row[column].to_string()));
        let right = right.report(kind, &options(question)).await;
        for row in found.report(kind, &options(question)).await {
            let mut claim = |text: String| claims.push(format!("{kind:?} {:?}: {text}", key_of(&row)));
            let is_whole = row["missing_taps"].as_array().is_none_or(Vec::is_empty);
            let Some(right) = right.iter().find(|own| key_of(own) == key_of(&row)) else {
                let is_open = ["unknown", "undetermined"].iter().any(|&path| row["path"] == path);
                // A NAT's legs have rows of their own if many lack their other leg.
                if is_whole && !is_open && row["leg"].is_null() {
                    claim(format!("no such row: {row}"));
                }
                continue;
            };
            let mut check = |column: &str, of: &str, holds: fn(f64, f64) -> bool| {
                if let Some((own, wanted)) = row[column].as_f64().zip(right[of].as_f64())
                    && !holds(own, wanted)
                {
                    claim(format!("{column} is {own} for {wanted}"));
                }
            };
            let with_all = AT_MOST_WITH_ALL_TAPS.split_whitespace();
            for column in AT_MOST.split_whitespace().chain(with_all.clone().filter(|_| is_whole)) {
                check(column, column, |own, wanted| own <= wanted);
            }
            with_all.for_each(|column| check(column, column, |own, wanted| own >= wanted.min(0.0)));
            AT_LEAST.split_whitespace().for_each(|column| check(column, column, |own, wanted| own >= wanted));
            check("asymmetric_min_pct", "asymmetric_pct", |own, wanted| own <= wanted);
            check("asymmetric_max_pct", "asymmetric_pct", |own, wanted| own >= wanted);
            if !row["dead_since"].is_null() && right["dead_since"].is_null() {
                claim("it is dead".into());
            }
        }
    }
    claims
}

fn seeds(count: u64) -> Range<u64> {
    0..std::env::var("SEEDS").map_or(count, |count| count.parse().unwrap())
}

/// Stalls, the sinks with and without them in the end, and both as they are when the first has all but ended.
async fn runs(seed: u64, settings: &str) -> (Vec<Stall>, [[Fixture; 2]; 2]) {
    let load = Workload::generated(&format!("seed={seed},{settings}"));
    let stalls = random_stalls(&mut StdRng::seed_from_u64(seed), seed % 3 == 2);
    let both = async |until| [load.sink(&stalls, until).await, load.sink(&[], until).await];
    let sinks = [both(None).await, both(Some(stalls[0].given_up.unwrap_or(stalls[0].seconds.end))).await];
    (stalls, sinks)
}

#[tokio::test]
async fn no_report_claims_anything_during_or_after_stalls_that_is_not_so_without_them() {
    for seed in seeds(6) {
        let (stalls, sinks) = runs(seed, "nat=0%").await;
        for [found, right] in &sinks {
            assert_eq!(false_claims(found, right).await, [""; 0], "seed {seed}: {stalls:?}");
        }
        let later =
            sinks[0][0].report(ReportKind::Loss, &options("--by total --from 2027-01-15T08:02:00Z")).await;
        assert_eq!(later[0]["left_out_packets"], 0, "seed {seed}: {stalls:?}");
    }
}

#[tokio::test]
async fn nor_does_any_report_on_nats() {
    for seed in seeds(3) {
        let (stalls, sinks) = runs(seed, "nat=30%").await;
        for [found, right] in &sinks {
            assert_eq!(false_claims(found, right).await, [""; 0], "seed {seed}: {stalls:?}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "lost_after_tap is")]
async fn late_packets_add_no_loss_to_a_later_minute() {
    let (_, [[found, right], _]) = &runs(33, "nat=0%").await;
    assert_eq!(false_claims(found, right).await, [""; 0]);
}

#[tokio::test]
async fn late_packets_blame_no_mirror() {
    let (_, [[found, right], _]) = &runs(31, "nat=0%").await;
    assert_eq!(false_claims(found, right).await, [""; 0]);
}

#[tokio::test]
async fn a_tap_is_missing_while_it_owes_time_and_if_it_is_given_up_but_not_once_it_has_paid() {
    let load = Workload::generated("seed=1");
    let right = load.sink(&[], None).await.report(ReportKind::Asymmetry, &options("--by total")).await;
    for (given_up, until, is_missing) in
        [(None, Some(36), true), (None, Some(70), false), (None, None, false), (Some(36), None, true)]
    {
        let found = load.sink(&[Stall { tap: 0, seconds: 24..38, given_up }], until).await;
        let total = &found.report(ReportKind::Asymmetry, &options("--by total")).await[0];
        assert_eq!(total["missing_taps"] == json!(["dc1-tap1"]), is_missing, "{total}");
        assert_eq!(total["other_taps"] != 0 && total["maybe_no_reply"] != 0, is_missing, "{total}");
        if (given_up, until) == (None, None) {
            let certain = |row: &Value| row["no_reply"].as_u64().unwrap();
            assert!(certain(total) + total["partial"].as_u64().unwrap() >= certain(&right[0]), "{total}");
        }
        let kinds = QUESTIONS.iter().map(|&(kind, question, _)| (kind, question));
        for (kind, question) in kinds.chain([(ReportKind::Changes, "--since 2027-01-15T08:00:00Z")]) {
            let notes = report(&found.sink, kind, &options(question)).await.unwrap().notes;
            let wanted = if is_missing { "Tap dc1-tap1 was missing" } else { "Tap dc1-tap1 was behind" };
            assert!(notes.iter().any(|note| note.contains(wanted)), "{kind:?}: {notes:?}");
        }
    }
}

/// Its connections come back with a hole each, of which they later say that it may have passed before the capture began.
#[tokio::test]
async fn what_a_gap_has_left_out_is_not_taken_back_from_what_is_used() {
    let load = Workload::generated("seed=0,pps=4000,established=500,packets=300,data=9%");
    let found = load.sink(&[Stall { tap: 1, seconds: 20..48, given_up: Some(20) }], None).await;
    for row in found.report(ReportKind::Loss, &options("--by minute")).await {
        assert!(
            ["capture_gaps", "capture_gap_bytes"].iter().all(|&own| row[own].as_i64() >= Some(0)),
            "{row}"
        );
    }
}

/// Downloads over the taps `peer`, `core` and `edge`, which begin one after another. In the `dead` seconds nothing gets further
/// than the tap `last`.
fn downloads(last: TapId, dead: Range<u64>) -> Workload {
    let (dead, mut sightings) = (at(dead.start)..at(dead.end), Vec::new());
    for number in 0..40u8 {
        let [client, server] = [10, 192].map(|net| SocketAddr::from(([net, 0, 2, number], 443)));
        let (key, client) = FlowKey::of(client, server).unwrap();
        let mut ip_id = 0;
        let mut send = |time: CaptureTime, sender, flags, [seq, ack, len]: [u32; 3]| {
            ip_id += 1;
            for (hop, tap) in (0..).zip(if sender == client { [2, 1, 0] } else { [0, 1, 2] }) {
                let (time, ttl) = (time + u64::from(hop) * MILLISECOND, 60 - hop);
                let segment = Segment {
                    time,
                    sender,
                    flags,
                    seq,
                    ack,
                    len,
                    ttl,
                    ip_id,
                    window: 999,
                    ..Segment::default()
                };
                sightings
                    .extend((!dead.contains(&time) || tap <= last).then_some((tap, Packet { key, segment })));
            }
        };
        let (mut time, mut seq, mut back_off) =
            (at(10) + u64::from(number) * 700 * MILLISECOND, 1, SECOND / 4);
        send(time, client, Flags::SYN, [0; 3]);
        send(time + 10 * MILLISECOND, client.other(), Flags::SYN | Flags::ACK, [0, 1, 0]);
        send(time + 20 * MILLISECOND, client, Flags::ACK, [1, 1, 0]);
        while time < at(120) {
            time += back_off;
            send(time, client.other(), Flags::ACK, [seq, 1, 1000]);
            if dead.contains(&time) {
                back_off = (2 * back_off).min(8 * SECOND);
            } else {
                (seq, back_off) = (seq + 1000, SECOND / 4);
                send(time + 10 * MILLISECOND, client, Flags::ACK, [1, seq, 0]);
            }
        }
    }
    sightings.sort_by_key(|(_, packet)| packet.segment.time);
    let names = ["peer", "core", "edge"].map(|tap| (tap.into(), "main".into()));
    Workload::of(sightings, Labels::new(names.into(), PrefixGroups::default()))
}

#[tokio::test]
async fn a_link_that_dies_while_a_tap_is_behind_gets_no_other_called_dead() {
    for (last, link) in [(0, "peer>core"), (1, "core>edge")] {
        for (dead, is_found) in [(40..50, false), (40..90, true)] {
            let stalls = [Stall { tap: 1, seconds: 30..54, given_up: None }];
            let found = downloads(last, dead.clone()).sink(&stalls, None).await;
            let total = &found.report(ReportKind::Loss, &options("--by total")).await[0];
            let named = total["dead_links"].as_array().unwrap();
            assert!(
                named.iter().all(|own| own == link) && (!is_found || named.len() == 1),
                "{link} {dead:?}: {total}"
            );
        }
    }
}

/// Clients behind the taps `peer`, `core` and `edge`, which begin one after another from the second 30 on and upload for some
/// seconds. In the `dead` seconds nothing of theirs gets further than the tap `last`, and they try again.
fn uploads(last: TapId, dead: Range<u64>) -> Workload {
    let (dead, mut sightings) = (at(dead.start)..at(dead.end), Vec::new());
    for number in 0..60u8 {
        let [client, server] = [10, 192].map(|net| SocketAddr::from(([net, 0, 2, number], 443)));
        let (key, client) = FlowKey::of(client, server).unwrap();
        let (mut time, mut ip_id) = (at(30) + u64::from(number) * 410 * MILLISECOND, 0);
        let mut send = |pause, sender, flags, [seq, ack, len]: [u32; 3]| {
            time += pause;
            for back_off in [1, 2, 4, 8, 16] {
                ip_id += 1;
                let is_lost = sender == client && dead.contains(&time);
                for (hop, tap) in (0..).zip(if sender == client { [0, 1, 2] } else { [2, 1, 0] }) {
                    let (time, ttl, blank) =
                        (time + u64::from(hop) * MILLISECOND, 60 - hop, Segment::default());
                    let segment =
                        Segment { time, sender, flags, seq, ack, len, ttl, ip_id, window: 999, ..blank };
                    sightings.extend((!is_lost || tap <= last).then_some((tap, Packet { key, segment })));
                }
                if !is_lost {
                    break;
                }
                time += back_off * SECOND;
            }
        };
        let soon = 10 * MILLISECOND;
        send(soon, client, Flags::SYN, [0; 3]);
        send(soon, client.other(), Flags::SYN | Flags::ACK, [0, 1, 0]);
        send(soon, client, Flags::ACK, [1, 1, 0]);
        for seq in (1..12_000).step_by(1000) {
            send(SECOND, client, Flags::ACK, [seq, 1, 1000]);
            send(soon, client.other(), Flags::ACK, [1, seq + 1000, 0]);
        }
    }
    sightings.sort_by_key(|(_, packet)| packet.segment.time);
    let names = ["peer", "core", "edge"].map(|tap| (tap.into(), "main".into()));
    Workload::of(sightings, Labels::new(names.into(), PrefixGroups::default()))
}

#[tokio::test]
async fn a_mirror_has_not_missed_what_came_late_although_that_shows_only_after_a_dead_link() {
    for dead in [41..51, 44..60, 47..57, 47..66] {
        let stalls = [Stall { tap: 1, seconds: 36..54, given_up: None }];
        for row in
            uploads(0, dead.clone()).sink(&stalls, None).await.report(ReportKind::Taps, &options("")).await
        {
            assert_eq!(row["missed_bytes"].as_u64().unwrap_or(0), 0, "{dead:?}: {row}");
        }
    }
}

#[tokio::test]
async fn handshakes_that_succeed_after_a_stall_leave_no_retries() {
    let mut wrong = Vec::new();
    for (last, dead) in [(0, 34..50), (1, 34..50), (0, 44..60), (1, 44..60)] {
        let load = uploads(last, dead.clone());
        for given_up in [None, Some(36), Some(46)] {
            let found = load.sink(&[Stall { tap: 1, seconds: 36..54, given_up }], None).await;
            let retries =
                &found.report(ReportKind::Loss, &options("--by total")).await[0]["handshake_retries"];
            wrong.extend((retries != 0).then(|| format!("{last} {dead:?} {given_up:?}: {retries}")));
        }
    }
    assert_eq!(wrong, [""; 0]);
}
