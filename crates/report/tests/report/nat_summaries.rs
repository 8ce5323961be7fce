//! Reports on connections that have a leg on each side of a NAT.

use std::net::SocketAddr;
use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Exporter, Labels, Nats, PrefixGroups, seal};
use crosstap_packet::TapId;
use crosstap_record::{
    Booking, Direction, Fate, Handshake, LinkBooking, Nat, PartialReason, PartialReasons, Passage, Path,
    Record, TrackerOutput,
};
use crosstap_report::{ReportKind, latest_traffic, parse_time, report};
use crosstap_sink::{Pace, Progress};
use crosstap_testkit::RecordMaker;
use crosstap_timing::{MINUTE, SECOND};
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};

const INSIDE: TapId = 0;
const OUTSIDE: TapId = 1;
const PEER: TapId = 2;

/// Subscriber `number` downloads 100 segments. One is lost before the taps, two in the NAT and three beyond it. Every
/// fifth download comes back past a further tap.
fn legs(number: u32) -> [Record; 2] {
    let time = parse_time("2027-01-15 08:00:10").unwrap();
    let way = |tap, packets, [retransmissions, before, after]: [u32; 3]| Direction {
        packets,
        bytes: 1000 * packets,
        taps: [tap][..].into(),
        retransmissions: Some(retransmissions),
        lost_before_tap: Some(before),
        lost_after_tap: Some(after),
        first_seq: Some(number.wrapping_mul(40_503)),
        ..Direction::default()
    };
    let inside = Record {
        client: ([100, 64, number as u8 % 2, 1], (number / 2) as u16).into(),
        server: ([192, 0, 2, number as u8 % 4], 443).into(),
        client_isn: Some(number),
        first_seen: time,
        last_seen: time,
        handshake: Handshake::Complete,
        path: Path::Symmetric,
        partial_reasons: PartialReasons::default(),
        missing_taps: Default::default(),
        rtt_min_us: Some(9000),
        rtt_taps: None,
        c2s: way(INSIDE, 10, [0; 3]),
        s2c: way(INSIDE, 103, [6, 3, 3]),
        ..RecordMaker::new(1, 3).next().unwrap()
    };
    let (client, c2s) =
        (([203, 0, 113, (number >> 16) as u8], number as u16).into(), way(OUTSIDE, 10, [0; 3]));
    let mut outside = Record { client, c2s, s2c: way(OUTSIDE, 105, [6, 1, 5]), ..inside.clone() };
    if number.is_multiple_of(5) {
        outside.s2c.taps.push(PEER);
        outside.path = Path::Asymmetric;
    }
    [inside, outside]
}

fn exporter() -> Exporter {
    exporter_with(&["out"])
}

fn exporter_with(outside_taps: &[&str]) -> Exporter {
    let prefixes = |list: &[&str]| list.iter().map(|own| own.parse().unwrap()).collect();
    let nat = Nat {
        name: "cgn".into(),
        inside: prefixes(&["100.64.0.0/10", "2001:db8::/32"]),
        pool: prefixes(&["203.0.113.0/24"]),
        nat64: "64:ff9b::/96".parse().ok(),
        inside_taps: vec!["in".into()],
        outside_taps: outside_taps.iter().map(|&tap| tap.into()).collect(),
        ..Nat::default()
    };
    let groups = PrefixGroups::parse("100.64.0.0/24 even\n100.64.1.0/24 odd\n192.0.2.0/24 servers").unwrap();
    let systems = AutonomousSystems::parse(b"192.0.2.0/24 1\n203.0.113.0/24 2\n100.64.0.0/10 2").unwrap();
    let taps =
        [("in", "east"), ("out", "east"), ("peer", "west")].map(|(tap, site)| (tap.into(), site.into()));
    Exporter::new(Arc::new(Labels::new(
        taps.into(),
        groups.with_systems(systems).with_nats(Nats::new(vec![nat])),
    )))
}

/// Each leg goes to one of three nodes, after `change` has seen both and has kept it.
async fn sink_of(connections: u32, change: impl Fn(u32, &mut [Record; 2]) -> [bool; 2]) -> Fixture {
    let (fixture, mut nodes) = (Fixture::empty(), [(); 3].map(|()| exporter()));
    for number in 0..connections {
        let mut legs = legs(number);
        let kept = change(number, &mut legs);
        for (leg, _) in legs.iter().zip(kept).filter(|(_, is_kept)| *is_kept) {
            let mut booking = Booking::of(leg);
            booking.traffic[1].segments = u32::MAX;
            nodes[usize::from(leg.client.port()) % 3].book(&booking);
        }
    }
    for (node, number) in nodes.iter_mut().zip(0..) {
        fixture.publish(&seal(&format!("n{number}-0-1"), vec![node.cut()])).await;
    }
    fixture
}

const BOTH: [bool; 2] = [true; 2];

/// Some `columns` of each row.
async fn ask(fixture: &Fixture, kind: ReportKind, question: &str, columns: &str) -> Value {
    let rows = fixture.report(kind, &options(question)).await;
    let whole = |cell: &Value| {
        cell.as_f64().filter(|own| own.fract() == 0.0).map_or(cell.clone(), |own| json!(own as i64))
    };
    rows.iter()
        .map(|row| columns.split(' ').map(|name| whole(row.get(name).expect(name))).collect::<Value>())
        .collect()
}

async fn notes(fixture: &Fixture, kind: ReportKind, question: &str) -> String {
    report(&fixture.sink, kind, &options(question)).await.unwrap().notes.join(" ")
}

const LOSS: &str = "connections packets retransmissions lost_before_tap lost_between_taps lost_after_tap";
const INBOUND: &str = "--link out>in";

#[tokio::test]
async fn a_row_with_both_legs_counts_each_connection_and_each_loss_once() {
    let fixture = sink_of(100, |_, _| BOTH).await;
    for question in [
        "--by total",
        "--by minute",
        "--by site --site east",
        "--by total --group servers",
        "--by total --asn 1",
        "--by total --asn 2",
    ] {
        assert_eq!(
            ask(&fixture, ReportKind::Loss, question, LOSS).await,
            json!([[100, 11_500, 600, 100, 200, 300]]),
            "{question}"
        );
        assert_eq!(
            ask(&fixture, ReportKind::Asymmetry, question, "symmetric asymmetric").await,
            json!([[80, 20]]),
            "{question}"
        );
        assert_eq!(ask(&fixture, ReportKind::Rtt, question, "measured").await, json!([[100]]), "{question}");
    }
    let servers = ask(&fixture, ReportKind::Loss, "--by server", "connections retransmissions").await;
    assert_eq!(servers, json!(vec![[25, 150]; 4]));
    let taps = ask(&fixture, ReportKind::Loss, "--by tap", "tap connections lost_after_tap").await;
    assert_eq!(taps, json!([["in", 100, 300], ["out", 100, 500], ["peer", 20, 100]]));
}

#[tokio::test]
async fn a_systems_groups_have_each_connection_and_each_loss_once_on_both_sides_of_the_nat() {
    let fixture = sink_of(100, |_, _| BOTH).await;
    for system in ["--asn 1 --by group", "--asn 2 --by group"] {
        let rows = ask(&fixture, ReportKind::Loss, system, "group connections retransmissions").await;
        assert_eq!(rows, json!([["servers", 100, 600], ["even", 50, 300], ["odd", 50, 300]]), "{system}");
    }
    assert!(notes(&fixture, ReportKind::Links, "--by group").await.contains("group of their pool"));
}

#[tokio::test]
async fn a_nat_is_a_link_with_its_lost_segments_and_dropped_syns_in_reports_and_metrics() {
    let fixture = sink_of(104, |number, [inside, _]| {
        if number >= 100 {
            let c2s = Direction {
                packets: 5,
                retransmissions: Some(4),
                taps: [INSIDE][..].into(),
                ..Direction::default()
            };
            (inside.handshake, inside.path, inside.c2s, inside.s2c) =
                (Handshake::Unanswered, Path::NoReply, c2s, Direction::default());
        }
        [true, number < 100]
    })
    .await;
    let columns = "upstream_tap downstream_tap nat lost_between_taps segments dropped_syns paired_pct worst_minute_lost";
    let expected =
        json!([["out", "in", "cgn", 200, 10_500, 0, 100, 200], ["in", "out", "cgn", 0, 0, 20, 100, null]]);
    assert_eq!(ask(&fixture, ReportKind::Links, "", columns).await, expected);
    assert_eq!(
        ask(&fixture, ReportKind::Handshakes, "--by total", "attempts unanswered").await,
        json!([[104, 4]])
    );
    let links =
        latest_traffic(&fixture.sink, parse_time("2027-01-15 09:00").unwrap()).await.unwrap().unwrap().links;
    assert_eq!(
        [links[0].figure("lost_pct"), links[1].figure("dropped_syns")],
        [Some(100.0 * 200.0 / 10_500.0), Some(20.0)]
    );
}

#[tokio::test]
async fn a_subscribers_group_has_the_asymmetry_of_its_outside_legs_exactly_or_within_its_bounds() {
    let columns = "asymmetric_min_pct asymmetric_pct asymmetric_max_pct paired_pct";
    let few = sink_of(100, |_, _| BOTH).await;
    assert_eq!(
        ask(&few, ReportKind::Asymmetry, "--by minute --group odd", columns).await,
        json!([[20, 20, 20, 100]])
    );
    let many =
        ask(&sink_of(60_000, |_, _| BOTH).await, ReportKind::Asymmetry, "--by total --group odd", columns)
            .await;
    let [least, likely, most, paired] = [0, 1, 2, 3].map(|at| many[0][at].as_f64().unwrap());
    assert!(
        least < likely.min(20.0) && likely.max(20.0) < most && most - least < 5.0 && paired == 100.0,
        "{many}"
    );
}

#[tokio::test]
async fn a_nat64s_legs_pair_and_count_for_the_ipv4_server() {
    let fixture = sink_of(100, |_, [inside, _]| {
        inside.client.set_ip("2001:db8::1".parse().unwrap());
        inside.server.set_ip(format!("64:ff9b::{}", inside.server.ip()).parse().unwrap());
        BOTH
    })
    .await;
    assert_eq!(
        ask(&fixture, ReportKind::Loss, "--by server --limit 1", "server connections packets").await,
        json!([["192.0.2.0", 25, 2875]])
    );
    assert_eq!(
        ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps paired_pct").await,
        json!([[200, 100]])
    );
}

#[tokio::test]
async fn legs_whose_roles_are_turned_count_as_the_others_do() {
    let fixture = sink_of(100, |number, legs| {
        for leg in legs.iter_mut().enumerate().filter(|(side, _)| number >> side & 1 == 1).map(|(_, leg)| leg)
        {
            std::mem::swap(&mut leg.client, &mut leg.server);
            std::mem::swap(&mut leg.c2s, &mut leg.s2c);
        }
        BOTH
    })
    .await;
    assert_eq!(
        ask(&fixture, ReportKind::Loss, "--by total", LOSS).await,
        json!([[100, 11_500, 600, 100, 200, 300]])
    );
    assert_eq!(ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps").await, json!([[200]]));
}

#[tokio::test]
async fn traffic_that_bypasses_the_nat_makes_null_the_rows_that_have_it() {
    let fixture = sink_of(100, |number, _| [true, number % 4 != 0]).await;
    assert_eq!(
        ask(&fixture, ReportKind::Loss, "--by total", LOSS).await,
        json!([[null, null, null, null, null, null]])
    );
    assert_eq!(
        ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps lost_pct paired_pct").await,
        json!([[null, null, 75]])
    );
    let groups = ask(&fixture, ReportKind::Asymmetry, "--by group", "group asymmetric_pct").await;
    assert_eq!(groups, json!([["servers", null], ["odd", 20], ["even", null]]));
    for (kind, question) in
        [(ReportKind::Loss, "--by total"), (ReportKind::Loss, "--by minute"), (ReportKind::Links, "")]
    {
        assert!(notes(&fixture, kind, question).await.contains("legs of NAT cgn do not pair"), "{question}");
    }
}

#[tokio::test]
async fn one_small_server_that_bypasses_the_nat_has_null_figures_and_the_others_keep_theirs() {
    let fixture = sink_of(1000, |number, [inside, _]| {
        if number < 5 {
            (inside.server, inside.c2s.retransmissions) =
                (SocketAddr::from(([198, 51, 100, 1], 443)), Some(1000));
        }
        [true, number >= 5]
    })
    .await;
    let servers =
        ask(&fixture, ReportKind::Loss, "--by server --limit 2", "server connections retransmissions").await;
    assert_eq!(servers, json!([["198.51.100.1", null, null], ["192.0.2.1", 249, 1494]]));
    assert!(notes(&fixture, ReportKind::Loss, "--by server").await.contains("no outside leg"));
}

#[tokio::test]
async fn without_inside_legs_no_connection_is_said_to_be_absent() {
    let fixture = sink_of(100, |_, _| [false, true]).await;
    assert_eq!(
        ask(&fixture, ReportKind::Handshakes, "--by total", "connections attempts").await,
        json!([[null, null]])
    );
    assert_eq!(
        ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps dropped_syns").await,
        json!([[null, null]])
    );
    assert!(notes(&fixture, ReportKind::Handshakes, "--by total").await.contains("no inside leg"));
}

#[tokio::test]
async fn subscribers_that_pass_no_declared_tap_give_their_group_no_path_and_the_total_its_round_trips() {
    let fixture = sink_of(100, |number, [inside, _]| {
        if number >= 50 {
            (inside.c2s.taps, inside.s2c.taps) = ([PEER][..].into(), [PEER][..].into());
        }
        BOTH
    })
    .await;
    let group = "--by total --group odd";
    assert_eq!(
        ask(&fixture, ReportKind::Asymmetry, group, "connections asymmetric_pct").await,
        json!([[50, null]])
    );
    assert!(notes(&fixture, ReportKind::Asymmetry, group).await.contains("no inside leg"));
    assert_eq!(
        ask(&fixture, ReportKind::Rtt, "--by total", "connections rtt_base_us").await,
        json!([[null, 9000]])
    );
}

#[tokio::test]
async fn a_gap_on_one_side_is_not_charged_to_the_nat() {
    let fixture = sink_of(100, |number, [inside, _]| {
        if number < 9 {
            inside.partial_reasons.insert(PartialReason::TapGap);
            inside.missing_taps.push(INSIDE);
        }
        BOTH
    })
    .await;
    assert_eq!(ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps").await, json!([[null]]));
    assert_eq!(
        ask(&fixture, ReportKind::Loss, "--by total", "connections partial lost_between_taps").await,
        json!([[91, 9, null]])
    );
    assert!(notes(&fixture, ReportKind::Links, "").await.contains("What NAT cgn drops"));
}

/// A fifth of the connections are asymmetric, and the first of those have had late packets on one side.
#[tokio::test]
async fn legs_that_are_left_out_on_one_side_neither_change_paths_nor_count_twice() {
    for (leg, tap, late) in [(0, INSIDE, 0), (0, INSIDE, 4), (0, INSIDE, 90), (1, PEER, 4), (1, PEER, 90)] {
        let fixture = sink_of(500, |number, legs| {
            if number % 5 == 0 && number / 5 < late {
                legs[leg].partial_reasons.insert(PartialReason::TapBehind);
                legs[leg].missing_taps.push(tap);
            }
            BOTH
        })
        .await;
        let total = &fixture.report(ReportKind::Asymmetry, &options("--by total")).await[0];
        let [least, most] = ["asymmetric_min_pct", "asymmetric_max_pct"].map(|own| total[own].as_f64());
        assert_eq!(total["asymmetric"].is_null(), late > 5, "{leg} {late}: {total}");
        assert!(late > 5 || (least.unwrap()..=most.unwrap()).contains(&20.0), "{leg} {late}: {total}");
        let routes = fixture.report(ReportKind::Routes, &options("--by total")).await;
        let counted = routes
            .iter()
            .filter(|row| row["leg"] != "outside")
            .map(|row| row["connections"].as_u64().unwrap());
        assert_eq!(counted.sum::<u64>(), 500, "{leg} {late}: {routes:?}");
    }
}

#[tokio::test]
async fn a_side_that_sees_one_direction_places_no_loss_by_what_it_lacks() {
    // The leg, the direction that it lacks in every fifth connection, and then the total's and the inbound link's figures.
    for (leg, lacks_s2c, total, link) in [
        (0, true, json!([[600, null, null]]), json!([[null]])),
        (0, false, json!([[null, null, null]]), json!([[null]])),
        (1, true, json!([[null, null, null]]), json!([[null]])),
        (1, false, json!([[600, null, null]]), json!([[200]])),
    ] {
        let fixture = sink_of(100, |number, legs| {
            if let (1, Record { c2s, s2c, path, .. }) = (number % 5, &mut legs[leg]) {
                let [unseen, seen] = if lacks_s2c { [s2c, c2s] } else { [c2s, s2c] };
                (*unseen, *path) = (Direction::default(), Path::OneWay);
                seen.lost_after_tap.take_if(|lost| *lost > 0);
            }
            BOTH
        })
        .await;
        let found =
            ask(&fixture, ReportKind::Loss, "--by total", "retransmissions lost_between_taps lost_after_tap")
                .await;
        assert_eq!(
            [found, ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps").await],
            [total, link],
            "{leg} {lacks_s2c}"
        );
        assert!(notes(&fixture, ReportKind::Loss, "--by total").await.contains("NAT"));
    }
}

#[tokio::test]
async fn rewritten_sequence_numbers_leave_totals_and_loss_and_make_groups_paths_null() {
    let fixture = sink_of(100, |number, [_, outside]| {
        outside.client_isn = Some(!number);
        BOTH
    })
    .await;
    assert_eq!(
        ask(&fixture, ReportKind::Loss, "--by total", LOSS).await,
        json!([[100, 11_500, 600, 100, 200, 300]])
    );
    assert_eq!(
        ask(&fixture, ReportKind::Links, INBOUND, "lost_between_taps paired_pct").await,
        json!([[200, 0]])
    );
    let group = "--by total --group odd";
    assert_eq!(
        ask(&fixture, ReportKind::Asymmetry, group, "connections asymmetric_pct asymmetric_max_pct").await,
        json!([[50, null, null]])
    );
    assert!(notes(&fixture, ReportKind::Asymmetry, group).await.contains("rewrites"));
}

#[tokio::test]
async fn a_declared_tap_ends_the_link_while_it_is_idle_but_not_once_another_is_shown_to_be_nearer() {
    for (is_in_series, end) in [(false, "out+peer"), (true, "out")] {
        let (fixture, mut exporter) = (Fixture::empty(), exporter_with(&["out", "peer"]));
        let [inside, record] = &legs(1);
        [inside, record].into_iter().for_each(|leg| exporter.book(&Booking::of(leg)));
        let passage = is_in_series.then_some(Passage { packets: 100, ..Passage::between(PEER, OUTSIDE) });
        let passages = [Default::default(), passage.into_iter().collect()];
        exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
        fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
        assert_eq!(
            ask(&fixture, ReportKind::Links, "--limit 1", "upstream_tap lost_between_taps").await,
            json!([[end, 2]])
        );
    }
}

#[tokio::test]
async fn a_link_is_dead_under_three_ports_of_one_pool_address() {
    let (fixture, mut exporter) = (Fixture::empty(), exporter());
    for [_, record] in (0..3).map(legs) {
        let since = record.last_seen;
        let record =
            &Record { last_seen: since + 9 * SECOND, server: ([192, 0, 2, 1], 443).into(), ..record };
        let stopped =
            Passage { packets: 4, fate: Fate::Stopped { since }, ..Passage::between(PEER, OUTSIDE) };
        let passages = [Default::default(), [stopped].into_iter().collect()];
        exporter.book_links(&LinkBooking { record, passages, rtt: Default::default(), scope: None });
    }
    fixture.publish(&seal("n1-0-1", vec![exporter.cut()])).await;
    assert!(notes(&fixture, ReportKind::Links, "").await.contains("Link peer>out is dead"));
}

#[tokio::test]
async fn legs_that_are_written_apart_in_an_unfinished_minute_are_no_move_and_no_fault() {
    // In the last of eight minutes, half of the inside legs are lacking.
    let fixture = sink_of(1600, |number, legs| {
        let time = legs[0].first_seen + u64::from(number / 200) * MINUTE;
        legs.iter_mut().for_each(|leg| (leg.first_seen, leg.last_seen) = (time, time));
        [number < 1500, true]
    })
    .await;
    for (written, is_fault) in [("2027-01-15 08:07:11", false), ("2027-01-15 08:08:01", true)] {
        let gaps_before = parse_time(written).unwrap();
        Progress { pace: Pace::OnTime, gaps_before, ..Progress::default() }
            .write(&fixture.sink)
            .await
            .unwrap();
        let since = "--since 2027-01-15T08:05";
        let moves = if is_fault { json!([["route", "out: in; back: in"]]) } else { json!([]) };
        assert_eq!(ask(&fixture, ReportKind::Changes, since, "kind left_taps").await, moves);
        let of_changes = notes(&fixture, ReportKind::Changes, since).await;
        assert_eq!(of_changes.contains("null figures"), is_fault, "{of_changes}");
        assert!(!of_changes.contains("no traffic any more"), "{of_changes}");
        let of_loss = notes(&fixture, ReportKind::Loss, "--by minute").await;
        assert_eq!(of_loss.contains("A minute that is not over"), !is_fault, "{of_loss}");
        let alone = notes(&fixture, ReportKind::Changes, "--since 2027-01-15T08:07").await;
        assert!(alone.contains("null figures"), "{alone}");
    }
}
