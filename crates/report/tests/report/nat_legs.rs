//! A NAT's two legs as one row.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;

use crosstap_export::{Exporter, Labels, Nats, PrefixGroups, seal};
use crosstap_record::{Direction, Ending, Handshake, Nat, PartialReason, Path, Record};
use crosstap_report::{
    JoinLimits, JoinedConnection, OpenPieces, RecordFilter, ReportKind, StillOpen, find_connections,
    report_with_open,
};
use crosstap_sink::Sink;
use crosstap_testkit::{PushWhole, RecordMaker, S3Mock};
use crosstap_timing::{CaptureTime, MICROSECOND, MILLISECOND, MINUTE, SECOND};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};
use crate::joined::joined_rows;

const TAPS: [&str; 4] = ["access", "nat-in", "nat-out", "peer"];
const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);
const SERVER: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 7);

fn labels() -> Labels {
    let prefixes = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
    let nat = Nat {
        name: "cgn".into(),
        inside: prefixes(&["100.64.0.0/10", "2001:db8::/32"]),
        pool: prefixes(&["203.0.113.0/24"]),
        nat64: "64:ff9b::/96".parse().ok(),
        inside_taps: vec!["nat-in".into()],
        outside_taps: vec!["nat-out".into()],
        ..Nat::default()
    };
    let other = Nat {
        name: "mobile".into(),
        inside: prefixes(&["3fff::/20"]),
        pool: prefixes(&["192.0.2.0/24"]),
        nat64: "64:ff9b:1::/48".parse().ok(),
        ..nat.clone()
    };
    let groups = PrefixGroups::default().with_nats(Nats::new(vec![nat, other]));
    Labels::new(TAPS.map(|tap| (tap.into(), String::new())).into(), groups)
}

async fn sink_of(records: Vec<Record>) -> Fixture {
    let fixture = Fixture { labels: Arc::new(labels()), records: Vec::new(), ..Fixture::empty() };
    for (number, records) in records.chunks(5000).enumerate() {
        publish(&fixture, number, records).await;
    }
    Fixture { records, ..fixture }
}

async fn publish(fixture: &Fixture, number: usize, records: &[Record]) {
    let mut exporter = Exporter::new(fixture.labels.clone());
    records.iter().for_each(|record| exporter.push_whole(record));
    fixture.publish(&seal(&format!("n0-0-{number}"), vec![exporter.cut()])).await;
}

fn subscriber(number: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x6440_0000 + number), 40_000).into()
}

fn public(number: u32) -> SocketAddr {
    ([203, 0, 113, (number / 60_000) as u8], (1024 + number % 60_000) as u16).into()
}

/// The inside and the outside leg of a download of a second, which has lost nothing.
fn legs(number: u32, [client_isn, server_isn]: [u32; 2], first_seen: CaptureTime) -> [Record; 2] {
    let sent = |tap, first_seq| Direction {
        sightings: 100,
        packets: 100,
        taps: [tap].into_iter().collect(),
        retransmissions: Some(0),
        lost_before_tap: Some(0),
        lost_after_tap: Some(0),
        gap_bytes: Some(0),
        first_seq: Some(first_seq),
        ..Direction::default()
    };
    [(subscriber(number), 1, first_seen), (public(number), 2, first_seen + MILLISECOND)].map(
        |(client, tap, first_seen)| Record {
            client,
            server: (SERVER, 443).into(),
            roles_guessed: false,
            client_isn: Some(client_isn),
            first_seen,
            last_seen: first_seen + SECOND,
            handshake: Handshake::Complete,
            ending: Ending::Fin,
            path: Path::Symmetric,
            partial_reasons: Default::default(),
            missing_taps: Default::default(),
            handshake_rtt_us: Some(tap.into()),
            rtt_min_us: None,
            rtt_mean_us: None,
            rtt_max_us: None,
            rtt_samples: 0,
            client_rtt_us: None,
            server_rtt_us: None,
            rtt_mixes_clocks: None,
            rtt_taps: None,
            c2s: sent(tap, client_isn),
            s2c: sent(tap, server_isn),
            resumed_from: None,
            nat: None,
        },
    )
}

/// Of the server's segments, 1 is lost before `peer`, 2 behind it, 4 in the NAT, 8 behind `nat-in`, and 16 behind `access`.
fn lossy_legs(number: u32) -> [Record; 2] {
    let [mut inside, mut outside] = legs(number, [number, 7], START);
    for (leg, taps, packets, [before, between, after]) in
        [(&mut outside, [3, 2], 130, [1, 2, 28]), (&mut inside, [1, 0], 124, [7, 8, 16])]
    {
        let s2c = &mut leg.s2c;
        (s2c.taps, s2c.lost_between) = ([taps[1], taps[0]].into_iter().collect(), Some(taps.into()));
        (s2c.packets, s2c.retransmissions) = (packets, Some(31));
        [s2c.lost_before_tap, s2c.lost_between_taps, s2c.lost_after_tap] = [before, between, after].map(Some);
    }
    outside.path = Path::Asymmetric;
    [inside, outside]
}

async fn cells(fixture: &Fixture, filter: &str, columns: &str) -> Value {
    let rows = joined_rows(fixture, filter, JoinLimits::default()).await;
    Value::from_iter(
        rows.iter().map(|row| Value::from_iter(columns.split(' ').map(|name| row[name].clone()))),
    )
}

#[tokio::test]
async fn either_address_finds_one_row_whose_figures_come_from_the_right_legs() {
    let fixture = sink_of([lossy_legs(1), legs(2, [2, 7], START)].concat()).await;
    for filter in [
        "--address 100.64.0.1",
        "--endpoint 203.0.113.0:1025",
        "--address 198.51.100.7 --retransmitted",
        "--address 100.64.0.1 --tap peer",
        "--port 1025 --link nat-in>access",
        "--link nat-out>nat-in",
        "--path asymmetric",
    ] {
        let ends =
            "client_ip client_port public_ip public_port unpaired pieces handshake_rtt_us path s2c_taps";
        let expected = json!([["100.64.0.1", 40_000, "203.0.113.0", 1025, null, 2, 1, "asymmetric", TAPS]]);
        assert_eq!(cells(&fixture, filter, ends).await, expected, "{filter}");
    }
    let loss = "s2c_packets s2c_retransmissions s2c_lost_before_tap s2c_lost_between_taps s2c_lost_after_tap \
                s2c_lost_between s2c_lost_in_nat c2s_lost_in_nat";
    let expected = json!([[130, 31, 1, 2 + 4 + 8, 16, ["nat-in", "access"], 4, 0]]);
    assert_eq!(cells(&fixture, "--address 100.64.0.1", loss).await, expected);
}

#[tokio::test]
async fn the_nats_loss_is_null_if_a_mirror_drops_packets_and_partial_if_a_tap_had_a_gap() {
    let ([mut inside, outside], [other_inside, mut other_outside]) = (lossy_legs(1), lossy_legs(2));
    inside.s2c.gap_bytes = Some(1400);
    other_outside.partial_reasons.insert(PartialReason::TapGap);
    other_outside.missing_taps.push(2);
    let fixture = sink_of(vec![inside, outside, other_inside, other_outside]).await;
    let columns = "unpaired s2c_lost_in_nat s2c_lost_between_taps partial_scope";
    assert_eq!(cells(&fixture, "--port 1025", columns).await, json!([[null, null, null, null]]));
    assert_eq!(cells(&fixture, "--port 1026", columns).await, json!([[null, 4, 14, "own_taps"]]));
}

#[tokio::test]
async fn the_index_of_isns_spares_a_joined_look_up_the_other_row_groups() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut exporter = Exporter::new(Arc::new(labels()));
    for number in 0..200_000 {
        legs(number, rng.random(), START).iter().for_each(|leg| exporter.push_whole(leg));
    }
    let (mock, files) = (S3Mock::start(), seal("n0-0-0", vec![exporter.cut()]));
    files.iter().for_each(|file| mock.insert(&file.path, &file.bytes));
    let sink = Sink::open_s3(S3Mock::SINK, mock.settings()).unwrap();
    let (filter, mut pieces) = (options(&format!("--address {}", subscriber(7).ip())), 0);
    let count = |found: JoinedConnection| {
        pieces += found.pieces;
        ControlFlow::Continue(())
    };
    find_connections(&sink, filter, JoinLimits::default(), count).await.unwrap();
    // The column of ISNs alone has over four bytes for each record.
    assert!(pieces == 2 && mock.served_bytes() < 4 * 400_000, "{pieces} {}", mock.served_bytes());
}

#[tokio::test]
async fn nat64_and_inbound_connections_are_joined() {
    let [mut inside, outside] = legs(1, [1, 7], START);
    inside.client.set_ip("2001:db8::1".parse().unwrap());
    inside.server.set_ip("64:ff9b::198.51.100.7".parse().unwrap());
    let mut to_another_server = [inside.clone(), outside.clone()];
    to_another_server.iter_mut().for_each(|leg| (leg.client_isn, leg.first_seen) = (Some(2), START + SECOND));
    to_another_server[1].server.set_ip([198, 51, 100, 8].into());
    let mut inbound = legs(3, [3, 7], START + MINUTE);
    inbound.iter_mut().for_each(|leg| std::mem::swap(&mut leg.client, &mut leg.server));
    // No tap outside sees the ACKs.
    (inbound[1].c2s.lost_after_tap, inbound[1].c2s.retransmissions) = (None, Some(5));
    let fixture = sink_of([[inside, outside], to_another_server, inbound].concat()).await;
    let found =
        cells(&fixture, "--address 203.0.113.0", "server_ip public_port nat64_ip c2s_lost_in_nat unpaired");
    let expected = json!([
        ["64:ff9b::c633:6407", 1025, "198.51.100.7", 0, null],
        ["198.51.100.8", 1025, null, null, "no_other_leg"],
        ["100.64.0.3", 1027, null, 5, null],
    ]);
    assert_eq!(found.await, expected);
}

#[tokio::test]
async fn legs_in_doubt_stay_apart_and_list_their_candidates() {
    let mut refused = legs(1, [1, 0], START);
    refused.iter_mut().for_each(|leg| leg.handshake = Handshake::Refused);
    let [rival, _] = legs(3, [2, 7], START + MILLISECOND * 500);
    let [mut long, _] = legs(4, [4, 7], START);
    long.last_seen += MINUTE;
    let [_, during] = legs(5, [4, 7], START + 30 * SECOND);
    let ([same_client, _], [_, other_server]) = (legs(6, [6, 7], START), legs(7, [6, 8], START));
    let again = legs(8, [2, 7], START + MINUTE);
    let fixture =
        sink_of([refused, legs(2, [2, 7], START), [rival, long], [during, same_client], again].concat())
            .await;
    publish(&fixture, 9, &[other_server]).await;
    for (endpoint, expected) in [
        (public(1), json!(["203.0.113.0", "no_handshake", ["100.64.0.1:40000"]])),
        (public(2), json!(["203.0.113.0", "rivals", ["100.64.0.2:40000", "100.64.0.3:40000"]])),
        (subscriber(3), json!(["100.64.0.3", "rivals", ["203.0.113.0:1026"]])),
        (public(5), json!(["203.0.113.0", "no_other_leg", ["100.64.0.4:40000"]])),
        (public(7), json!(["203.0.113.0", "no_other_leg", null])),
        (public(8), json!(["100.64.0.8", null, null])),
    ] {
        let found = cells(&fixture, &format!("--endpoint {endpoint}"), "client_ip unpaired candidates").await;
        assert_eq!(found, json!([expected]), "{endpoint}");
    }
}

/// The NAT drops the SYNs of the first half minute, which the inside leg exports as a piece of their own.
fn retried_legs(number: u32) -> Vec<Record> {
    let [inside, outside] = legs(number, [number, 7], START + 40 * SECOND);
    let mut syns = Record {
        first_seen: START,
        last_seen: START + 15 * SECOND,
        handshake: Handshake::Unanswered,
        path: Path::NoReply,
        s2c: Direction::default(),
        ..inside.clone()
    };
    syns.c2s.retransmissions = Some(4);
    vec![syns, Record { resumed_from: Some(START), handshake: Handshake::Midstream, ..inside }, outside]
}

#[tokio::test]
async fn pieces_are_folded_first_and_a_rival_counts_even_before_the_range() {
    let [_, rival] = legs(3, [2, 7], START + 5 * SECOND);
    let fixture = sink_of([retried_legs(1), retried_legs(2), vec![rival]].concat()).await;
    let found =
        cells(&fixture, "--address 203.0.113.0 --from 2027-01-15T08:00:30", "client_ip pieces unpaired");
    assert_eq!(found.await, json!([["100.64.0.1", 3, null], ["203.0.113.0", 1, "rivals"]]));
}

#[tokio::test]
async fn a_rival_counts_even_after_the_leg_that_was_found_has_ended() {
    let ([inside, mut outside], [rival, _]) = (legs(1, [1, 7], START), legs(2, [1, 7], START + MINUTE));
    outside.last_seen += MINUTE;
    let fixture = sink_of(vec![inside, outside, rival]).await;
    assert_eq!(cells(&fixture, "--address 100.64.0.1", "unpaired").await, json!([["rivals"]]));
}

#[tokio::test]
async fn an_open_leg_is_joined_with_one_that_is_open_or_exported() {
    let ([inside, outside], retried, labels) = (legs(1, [1, 7], START), retried_legs(2), labels());
    let fixture = sink_of(vec![inside.clone(), outside.clone(), retried[0].clone()]).await;
    let as_leg = |record: &Record| Record { nat: labels.leg_of(record), ..record.clone() };
    let open = OpenPieces {
        records: vec![as_leg(&outside), as_leg(&retried[2])],
        other_legs: vec![as_leg(&outside), as_leg(&retried[1]), as_leg(&retried[2])],
        labels: labels.clone(),
    };
    let mut rows = Vec::new();
    let note = |found: JoinedConnection| {
        rows.push((Vec::from_iter(found.keys().map(|[client, _]| client)), found.pieces));
        ControlFlow::Continue(())
    };
    assert_eq!(open.join(&fixture.sink, &options("--address 203.0.113.0"), note).await, [""; 0]);
    assert_eq!(rows, [(vec![subscriber(1), public(1)], 2), (vec![subscriber(2), public(2)], 3)]);
}

#[test]
fn the_nodes_keep_a_leg_of_each_row_that_passes_and_few_others() {
    let labels = labels();
    let classed = |legs: [Record; 2]| legs.map(|leg| Record { nat: labels.leg_of(&leg), ..leg });
    let (lossy, sound) = (classed(lossy_legs(1)), classed(legs(2, [2, 7], START)));
    for line in [
        "--link nat-out>nat-in",
        "--c2s-tap nat-in --s2c-tap peer --retransmitted",
        "--port 443 --retransmitted",
    ] {
        let filter: RecordFilter = options(line);
        let keeps = |legs: &[Record; 2]| legs.iter().any(|leg| filter.may_pass_joined(leg, &labels));
        assert!(keeps(&lossy) && !keeps(&sound), "{line}");
    }
    assert!(options::<RecordFilter>("--address 100.64.0.1 --tap peer").may_pass_joined(&lossy[0], &labels));
}

#[tokio::test]
async fn a_links_victims_are_subscribers_and_never_the_pool() {
    let ([_, unpaired], [open_inside, open_outside]) = (lossy_legs(3), lossy_legs(4));
    let fixture = sink_of([lossy_legs(1), legs(2, [2, 7], START), [unpaired, open_inside]].concat()).await;
    for (line, expected) in [
        ("peer>nat-out --by client", json!([[null, 2], ["100.64.0.1", 2], ["100.64.0.4", 2]])),
        ("nat-out>nat-in --by client", json!([["100.64.0.1", 4], ["100.64.0.4", 4]])),
        ("nat-in>access --by client", json!([["100.64.0.1", 8], ["100.64.0.4", 8]])),
        ("nat-out>nat-in --by prefix", json!([["100.64.0.0/24", 8]])),
        ("nat-out>nat-in --by server", json!([["198.51.100.7", 8]])),
        ("peer>nat-out --by server", json!([["198.51.100.7", 6]])),
    ] {
        let labels = labels();
        let records = vec![Record { nat: labels.leg_of(&open_outside), ..open_outside.clone() }];
        let open =
            StillOpen { pieces: Some(OpenPieces { records, labels, other_legs: vec![] }), doubts: vec![] };
        let query = options(&format!("--link {line}"));
        let table = report_with_open(&fixture.sink, ReportKind::Links, &query, Some(open)).await.unwrap();
        assert_eq!(
            Value::from_iter(table.rows.iter().map(|row| json!([row[0], row[1]]))),
            expected,
            "{line}"
        );
    }
}

/// Legs with anything in their columns, and with so few sequence numbers that many are in doubt.
pub async fn sink_with_all_kinds() -> Fixture {
    let (mut rng, mut maker) = (SmallRng::seed_from_u64(1), RecordMaker::new(5, TAPS.len() as u16));
    (maker.unanswered, maker.with_data, maker.partial) = (0.1, 0.9, 0.1);
    let mut records = Vec::from_iter(maker.by_ref().take(200));
    for number in 0..2500 {
        let isns = [rng.random_range(0..if number % 9 == 0 { 1 } else { 600 }), rng.random_range(0..3)];
        let began = START + 40 * MILLISECOND * u64::from(number);
        let mut pair = legs(number, isns, began).map(|leg| {
            let mut own = maker.next().unwrap();
            (own.client, own.server, own.client_isn) = (leg.client, leg.server, leg.client_isn);
            own.first_seen = leg.first_seen + SECOND * rng.random_range(0..30u64).saturating_sub(25);
            own.last_seen = own.first_seen + MICROSECOND * rng.random_range(0..5_000_000);
            own.s2c.first_seq = leg.s2c.first_seq;
            own.client_isn.take_if(|_| rng.random_bool(0.03));
            if rng.random_bool(0.9) {
                own.c2s.taps = leg.c2s.taps;
                own.path = Path::of(&own.c2s.taps, &own.s2c.taps, own.path != Path::NoReply);
            }
            for sent in [&mut own.c2s, &mut own.s2c] {
                sent.gap_bytes.take_if(|_| rng.random_bool(0.8));
            }
            own
        });
        let [inside, outside] = &mut pair;
        let host = u128::from(SERVER.to_bits());
        let ipv6 = |prefix: u128, rest: u128| IpAddr::from(Ipv6Addr::from_bits(prefix << 80 | rest));
        match number % 7 {
            0 => {
                inside.client.set_ip(ipv6(0x2001_0db8_0000, number.into()));
                inside.server.set_ip(ipv6(0x0064_ff9b_0000, host));
            }
            1 => {
                inside.client.set_ip(ipv6(0x3fff_0000_0000, number.into()));
                inside.server.set_ip(ipv6(0x0064_ff9b_0001, host >> 16 << 64 | (host & 0xffff) << 40));
                outside.client.set_ip([192, 0, 2, 1].into());
            }
            2 => pair.iter_mut().for_each(|leg| std::mem::swap(&mut leg.client, &mut leg.server)),
            3 if number % 2 == 0 => outside.server.set_ip([198, 51, 100, 8].into()),
            _ => {}
        }
        records.extend(pair.into_iter().filter(|_| rng.random_bool(0.95)));
    }
    let mut half_seen = retried_legs(3002);
    // No inside tap saw its first piece, which is therefore no leg.
    half_seen[0].c2s.taps = [0].into_iter().collect();
    records.extend([lossy_legs(3000).into(), retried_legs(3001), half_seen].concat());
    sink_of(records).await
}

#[tokio::test]
async fn the_rows_are_the_same_however_little_memory_the_search_has() {
    let fixture = sink_with_all_kinds().await;
    let rows = joined_rows(&fixture, "", JoinLimits::default()).await;
    let count =
        |why: Value| rows.iter().filter(|row| row["nat"].is_string() && row["unpaired"] == why).count();
    let counts = [json!(null), json!("rivals"), json!("no_other_leg"), json!("no_handshake")].map(count);
    assert!(counts.iter().all(|&count| count > 100), "{counts:?}");
    // Candidates are the nearest legs, of which a search reads only those that overlap its own.
    let proved = |rows: Vec<Value>| {
        let mut texts =
            Vec::from_iter(rows.into_iter().map(|mut row| (row["candidates"].take(), row.to_string()).1));
        texts.sort_unstable();
        texts
    };
    let in_parts = joined_rows(&fixture, "", JoinLimits { held_pieces: 8, ..JoinLimits::default() }).await;
    assert!(proved(in_parts) == proved(rows));
}

/// What goes wrong with a connection's legs.
#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    None,
    /// It has no outside leg.
    Bypass,
    MissingInsideTap,
    Rewritten,
}

/// `count` connections to one server, 100,000 a second. One client in 100 has only 1,000 ISNs, and for half of
/// those the server's is as weak. Returns the share that is joined of those without a mishap.
async fn joined_share(count: u32, mishaps: &[Mishap]) -> f64 {
    let (fixture, mut rng) = (sink_of(Vec::new()).await, SmallRng::seed_from_u64(1));
    let mishap = |number: u32| mishaps[number as usize % mishaps.len()];
    for (file, first) in (0..count).step_by(100_000).enumerate() {
        let mut records = Vec::new();
        for number in first..count.min(first + 100_000) {
            let weak = [rng.random_bool(0.01), rng.random_bool(0.5)];
            let isns = [weak[0], weak[0] && weak[1]]
                .map(|is_weak| rng.random::<u32>() % if is_weak { 1000 } else { u32::MAX });
            let [inside, mut outside] = legs(number, isns, START + 10 * MICROSECOND * u64::from(number));
            if mishap(number) == Mishap::Rewritten {
                outside.client_isn = Some(rng.random());
            }
            records.extend((mishap(number) != Mishap::MissingInsideTap).then_some(inside));
            records.extend((mishap(number) != Mishap::Bypass).then_some(outside));
        }
        publish(&fixture, file, &records).await;
    }
    let (mut joined, mut pieces) = (0, 0);
    let check = |found: JoinedConnection| {
        let nat = found.nat.as_ref().unwrap();
        pieces += found.pieces;
        if let [[inside, _], [outside, _]] = Vec::from_iter(found.keys())[..] {
            let IpAddr::V4(address) = inside.ip() else { unreachable!() };
            assert_eq!(outside, public(address.to_bits() - 0x6440_0000), "{inside} is joined wrongly");
            joined += 1;
        } else {
            assert!(nat.unpaired.is_some() && nat.lost == [None; 2]);
        }
        ControlFlow::Continue(())
    };
    assert_eq!(find_connections(&fixture.sink, options(""), JoinLimits::default(), check).await.unwrap(), []);
    let having = |kinds: &[Mishap]| (0..count).filter(|&number| kinds.contains(&mishap(number))).count();
    assert_eq!(
        pieces,
        count as usize + having(&[Mishap::None, Mishap::Rewritten]),
        "each record is in one row"
    );
    println!("{joined} of {} joined, in {count} connections", having(&[Mishap::None]));
    f64::from(joined) / having(&[Mishap::None]) as f64
}

fn one_in_a_hundred_of_each() -> Vec<Mishap> {
    [&[Mishap::Bypass, Mishap::MissingInsideTap, Mishap::Rewritten][..], &[Mishap::None; 97]].concat()
}

#[tokio::test]
async fn weak_numbers_bypass_traffic_a_missing_tap_and_rewritten_numbers_make_no_wrong_row() {
    assert!(joined_share(100_000, &one_in_a_hundred_of_each()).await > 0.99);
}

#[tokio::test]
#[ignore = "it writes 8 M records"]
async fn four_million_connections_to_one_server_make_no_wrong_row() {
    assert!(joined_share(4_000_000, &one_in_a_hundred_of_each()).await > 0.99);
}
