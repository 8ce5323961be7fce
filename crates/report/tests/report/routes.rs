//! The asymmetry report on what a tracker books of generated traffic, beside the joined records and a run without gaps.

use crosstap_export::summary::{NO_NAME, Scope, Wanted};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crosstap_conntrack::{Rules, Tracker, TrackerScratch};
use crosstap_export::layout::minute_of;
use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_packet::{Packet, Parser, TapId};
use crosstap_report::{JoinLimits, ReportKind, parse_time, report};
use crosstap_sink::digest_all;
use crosstap_slice::Encoder;
use crosstap_timing::{
    CaptureTime, DEFAULT_IDLE_TIMEOUT, DEFAULT_RESUME_WINDOW, MILLISECOND, MINUTE, SECOND,
};
use crosstap_traffic::{Block, Profile, Traffic};
use serde_json::Value;

use crate::fixture::{Fixture, options};
use crate::joined::joined_rows;

pub const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);
const TAPS: TapId = 6;

/// What the taps see of a profile.
fn generated(profile: &str) -> Vec<(TapId, Packet)> {
    let profile: Profile = format!("{profile},taps={TAPS},start=2027-01-15T08:00:00Z").parse().unwrap();
    let (traffic, mut sightings, mut block) = (Traffic::new(&profile), Vec::new(), Block::default());
    for tap in 0..TAPS {
        let (mut source, mut parser) = (traffic.tap(tap.into()), Parser::default());
        while source.fill(&mut block) {
            sightings.extend(block.frames().map(|frame| (tap, parser.parse(&frame).unwrap())));
        }
    }
    sightings
}

/// The sink of one shard that gets the `sightings`, but for those in the `gap`.
pub async fn analysed(sightings: &[(TapId, Packet)], gap: Option<(TapId, Range<CaptureTime>)>) -> Fixture {
    let mut fixture = Fixture::empty();
    let names = (0..TAPS).map(|tap| (format!("t{tap}"), format!("s{}", tap / 2)));
    fixture.labels = Arc::new(Labels::new(names.collect(), PrefixGroups::parse("0.0.0.0/1 low").unwrap()));
    let rules = Rules {
        idle_timeout: DEFAULT_IDLE_TIMEOUT,
        resume_window: DEFAULT_RESUME_WINDOW,
        max_skew: 50 * MILLISECOND,
    };
    let (mut tracker, mut exporter) = (Tracker::new(rules, [7; 16]), Exporter::new(fixture.labels.clone()));
    if let Some((tap, gap)) = gap.clone() {
        exporter.note_gap(tap, gap.clone());
        tracker.declare_gap(tap, gap);
    }
    let mut steps = BTreeMap::<CaptureTime, BTreeMap<TapId, Vec<Packet>>>::new();
    for &(tap, packet) in sightings {
        if !gap.as_ref().is_some_and(|(own, gap)| *own == tap && gap.contains(&packet.segment.time)) {
            steps.entry(packet.segment.time.floor(SECOND)).or_default().entry(tap).or_default().push(packet);
        }
    }
    let (mut encoder, mut scratch, mut end) = (Encoder::default(), TrackerScratch::default(), START);
    for (start, taps) in steps {
        let slices =
            Vec::from_iter(taps.iter().map(|(&tap, own)| (tap, encoder.encode(own, start).to_vec())));
        end = start + SECOND;
        let slices = Vec::from_iter(slices.iter().map(|(tap, bytes)| (*tap, &bytes[..])));
        tracker.analyse(&mut scratch, start..end, &slices, &mut exporter);
        tracker.advance(end, &mut exporter);
    }
    tracker.finish(end + MINUTE, &mut exporter);
    fixture.publish(&seal("analyze", vec![exporter.cut()])).await;
    fixture
}

/// Each row's counts must be those of the joined records that began in the `minutes`, counted from the start.
async fn assert_counts_of_records(fixture: &Fixture, joined: &[Value], by: &str, minutes: Range<u64>) {
    let time = |minute| format!("2027-01-15T{:02}:{:02}", 8 + minute / 60, minute % 60);
    let query = format!("--by {by} --from {} --to {}", time(minutes.start), time(minutes.end));
    let minute = |time: &Value| minute_of(parse_time(time.as_str().unwrap()).unwrap()) - minute_of(START);
    let mut counted = 0;
    for row in fixture.report(ReportKind::Asymmetry, &options(&query)).await {
        let saw = |taps: &Value, tap: &Value| {
            taps.as_array()
                .is_some_and(|taps| if tap.is_null() { taps.is_empty() } else { taps.contains(tap) })
        };
        let is_in_row = |record: &&Value| match by {
            _ if !minutes.contains(&minute(&record["first_seen"])) => false,
            "minute" => minute(&row["minute"]) == minute(&record["first_seen"]),
            "tap" => saw(&record["c2s_taps"], &row["tap"]) || saw(&record["s2c_taps"], &row["tap"]),
            "pair" => saw(&record["c2s_taps"], &row["c2s_tap"]) && saw(&record["s2c_taps"], &row["s2c_tap"]),
            _ => true,
        };
        let own = Vec::from_iter(joined.iter().filter(is_in_row));
        for path in ["symmetric", "asymmetric", "one_way", "no_reply"] {
            let count = row[path].as_u64().unwrap() + row[format!("maybe_{path}")].as_u64().unwrap_or(0);
            let expected = own.iter().filter(|record| record["path"] == path).count();
            assert_eq!(count as usize, expected, "{path} of {query}: {row}");
            counted += count;
        }
    }
    assert!(counted > 0, "{query}");
}

#[tokio::test]
async fn the_report_has_the_paths_of_the_joined_records_in_the_minutes_in_which_they_began() {
    let fixture = analysed(&generated("silences,seed=203,scale=0.01"), None).await;
    let mut joined = joined_rows(&fixture, "", JoinLimits::default()).await;
    joined.retain(|row| row["partial_scope"] != "own_taps");
    for by in ["total", "minute", "tap", "pair"] {
        assert_counts_of_records(&fixture, &joined, by, 0..60).await;
    }
}

/// Connections at tap 0 with a request and its answer each 15 s, or each 5 minutes. One in two has its answers move to tap 1.
pub fn rerouted_after(minutes: u64) -> Vec<(TapId, Packet)> {
    use crosstap_packet::{Flags, FlowKey, Segment, Side};
    let mut sightings = Vec::new();
    for number in 0..12u32 {
        let client = std::net::SocketAddr::from(([10, 0, 0, 1], 1000 + number as u16));
        let (key, _) = FlowKey::of(client, "10.0.0.2:443".parse().unwrap()).unwrap();
        let began = START + u64::from(number) * 15 * SECOND;
        let mut send = |time: CaptureTime, sender, flags, seq, ack, len| {
            let has_moved = sender == Side::High && number % 2 == 0 && time >= began + minutes * MINUTE;
            let segment =
                Segment { time, sender, flags, seq, ack, len, window: 1000, ttl: 60, ..Segment::default() };
            sightings.push((TapId::from(has_moved), Packet { key, segment }));
        };
        send(began, Side::Low, Flags::SYN, 999, 0, 0);
        send(began + MILLISECOND, Side::High, Flags::SYN | Flags::ACK, 4999, 1000, 0);
        let pause = if number % 4 < 2 { 15 * SECOND } else { 5 * MINUTE };
        for turn in 0..=(minutes + 5) * MINUTE / pause {
            let (time, sent) = (began + turn * pause + 2 * MILLISECOND, 100 * turn as u32);
            send(time, Side::Low, Flags::ACK, 1000 + sent, 5000, 100);
            send(time + MILLISECOND, Side::High, Flags::ACK, 5000, 1100 + sent, 0);
        }
    }
    sightings.sort_by_key(|(_, packet)| packet.segment.time);
    sightings
}

#[tokio::test]
async fn a_route_that_changes_after_hours_counts_in_the_first_minute_and_adds_no_file_there() {
    for after_minutes in [3, 40, 250] {
        let fixture = analysed(&rerouted_after(after_minutes), None).await;
        let joined = joined_rows(&fixture, "", JoinLimits::default()).await;
        assert_eq!((joined.len(), joined.iter().filter(|row| row["path"] == "asymmetric").count()), (12, 6));
        for is_digested in [false, true] {
            if is_digested {
                digest_all(&fixture.sink, u64::MAX).await.unwrap();
            }
            for by in ["total", "minute", "tap", "pair"] {
                for minutes in [0..600, 0..1, 1..5] {
                    assert_counts_of_records(&fixture, &joined, by, minutes).await;
                }
            }
            for by in ["site", "group"] {
                let rows = fixture.report(ReportKind::Asymmetry, &options(&format!("--by {by}"))).await;
                assert_eq!([&rows[0]["symmetric"], &rows[0]["asymmetric"]], [6, 6], "{by}");
            }
        }
        let mut held =
            crosstap_sink::read_minute(&fixture.sink, minute_of(START), Wanted::ALL).await.unwrap();
        let moved = held.names.id("t1");
        let moved =
            held.tables.aggregates(Scope::Tap).get((moved, NO_NAME)).map_or(0, |row| row.connections());
        assert_eq!(moved, if after_minutes == 3 { 2 } else { 0 });
    }
}

#[tokio::test]
async fn a_route_that_changes_after_ten_minutes_reaches_the_other_reports_too() {
    let fixture = analysed(&rerouted_after(40), None).await;
    for kind in [ReportKind::Handshakes, ReportKind::Loss, ReportKind::Rtt, ReportKind::Taps] {
        let taps = fixture.report(kind, &options("--tap t1")).await;
        assert_eq!(taps[0]["connections"], 6, "{kind:?}");
    }
}

#[tokio::test]
async fn the_bounds_hold_if_a_gap_hides_all_of_a_change_of_route_after_ten_minutes() {
    let sightings = rerouted_after(40);
    let partial = analysed(&sightings, Some((1, START + 39 * MINUTE..START + 60 * MINUTE))).await;
    let whole = analysed(&sightings[..sightings.len() / 2], None).await;
    for by in ["total", "tap", "pair"] {
        let query = options(&format!("--by {by} --to 2027-01-15T08:05"));
        for (fixture, bounds) in [(&partial, [0.0, 100.0]), (&whole, [0.0, 0.0])] {
            let row = &fixture.report(ReportKind::Asymmetry, &query).await[0];
            assert_eq!(
                ["min", "max"].map(|end| &row[format!("asymmetric_{end}_pct")]),
                bounds.each_ref(),
                "{by}"
            );
        }
    }
}

#[tokio::test]
async fn the_report_says_if_it_cannot_read_a_later_minute_for_its_changes_of_path() {
    let fixture = analysed(&rerouted_after(40), None).await;
    let ask = async || {
        report(&fixture.sink, ReportKind::Asymmetry, &options("--to 2027-01-15T08:01")).await.unwrap()
    };
    assert!(ask().await.notes.is_empty());
    let path = fixture.sink.list("summaries/2027-01-15/08/40").await.unwrap().remove(0);
    fixture.sink.put(&path, "damaged".into()).await.unwrap();
    assert!(ask().await.notes.concat().contains(&path));
}

#[tokio::test]
async fn the_bounds_hold_the_share_of_a_run_without_the_gap() {
    let profiles = ["silences,seed=8,scale=0.05", "carrier,seed=2,pps=3k,duration=240s"];
    for (profile, gaps) in
        profiles.into_iter().zip([[(1, 106..116), (3, 181..900)], [(1, 61..75), (4, 125..900)]])
    {
        let sightings = generated(profile);
        let whole = analysed(&sightings, None).await;
        let mut exact = 0;
        for (tap, seconds) in gaps {
            let gap = START + seconds.start * SECOND..START + seconds.end * SECOND;
            let partial = analysed(&sightings, Some((tap, gap))).await;
            for (by, keys) in [("total", ["", ""]), ("tap", ["tap", ""]), ("pair", ["c2s_tap", "s2c_tap"])] {
                for (minute, established) in
                    (0..4).flat_map(|minute| [(minute, ""), (minute, "--established")])
                {
                    let (from, to) =
                        (format!("2027-01-15T08:0{minute}"), format!("2027-01-15T08:0{}", minute + 1));
                    let query = format!("--by {by} --from {from} --to {to} {established}");
                    let truths = whole.report(ReportKind::Asymmetry, &options(&query)).await;
                    for row in partial.report(ReportKind::Asymmetry, &options(&query)).await {
                        let truth =
                            truths.iter().find(|truth| keys.iter().all(|&key| truth[key] == row[key]));
                        let share = truth.and_then(|truth| truth["asymmetric_pct"].as_f64());
                        let [least, most] =
                            ["min", "max"].map(|end| row[format!("asymmetric_{end}_pct")].as_f64());
                        if let (Some(share), Some(least), Some(most)) = (share, least, most) {
                            assert!(
                                (least..=most).contains(&share),
                                "{profile}, {seconds:?}, {query}: {share} in {row}"
                            );
                            exact += usize::from(least == most && by != "pair");
                        }
                    }
                }
            }
        }
        // The minutes after a short gap are certain again, unless connections may have been silent through it.
        assert!(exact > 5 || profile.starts_with("silences"), "{profile}: {exact}");
    }
}
