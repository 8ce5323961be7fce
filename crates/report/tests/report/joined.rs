//! A connection's pieces as one row.

use std::ops::ControlFlow;
use std::time::Duration;

use crosstap_export::Labels;
use crosstap_record::{Direction, Ending, Handshake, Inferred, PartialReason, Path, Record};
use crosstap_report::text::{RecordPrinter, TextFormat, Value as CellText};
use crosstap_report::{
    JoinLimits, JoinedConnection, OpenPieces, RecordStore, ReportKind, Translation, find_connections, report,
};
use crosstap_timing::{CaptureTime, MINUTE, SECOND};
use serde_json::{Value, json};

use crate::fixture::{Fixture, options};

/// The fixture's records, of which over half are now pieces of the same endpoints, with anything in their columns.
pub async fn sink_with_pieces() -> Fixture {
    let mut fixture = Fixture::empty();
    const APART: usize = 1400;
    for first in 0..APART {
        let Record { client, server, client_isn, roles_guessed, first_seen, .. } = fixture.records[first];
        for later in (first + APART..).step_by(APART).take(first % 6) {
            fixture.records[later - APART].ending = Ending::Idle;
            let piece = &mut fixture.records[later];
            (piece.client, piece.server, piece.client_isn, piece.roles_guessed) =
                (client, server, client_isn, roles_guessed);
            (piece.handshake, piece.handshake_rtt_us) = (Handshake::Midstream, None);
            piece.first_seen = piece.first_seen.max(piece.last_seen - 10 * SECOND);
            piece.resumed_from = Some(first_seen);
            if later % 5 < 2 {
                // The handshake is still pending, or refused.
                (piece.c2s.lost_before_tap, piece.s2c.lost_before_tap) = (None, None);
                piece.c2s.spurious_retransmissions.take_if(|_| later % 3 > 0);
                piece.s2c.spurious_retransmissions.take_if(|_| later % 3 > 0);
                if later % 5 == 0 {
                    (piece.s2c.last_seq, piece.ending) = (None, Ending::Reset);
                }
            }
            if later % 7 == 0 {
                // Its losses were SYNs, which name no link.
                (piece.c2s.lost_between_taps, piece.c2s.lost_between) = (Some(1000), None);
            }
            if later % 11 == 0 {
                // Its samples may hide a rise.
                (piece.rtt_mean_us, piece.rtt_max_us) = (None, None);
            }
            if let Some(&reason) = PartialReason::ALL.get(later % 97) {
                piece.partial_reasons.insert(reason);
            }
        }
    }
    // Some lose their beginning, as when old files expire.
    fixture.records.drain(..30);
    fixture.publish(&fixture.commits().concat()).await;
    fixture
}

/// Adds what `analyze` of ea96e91 made of `silences,seed=5,taps=7,scale=0.002,loss=4%,start=2027-01-15T07:40:00Z`:
/// 1,101 records of 425 connections.
pub fn add_version_1_files(fixture: &Fixture) {
    fixture.copy_in("version-1");
}

/// The rows as `records --joined` prints them, in the order of their beginning.
pub async fn joined_rows(fixture: &Fixture, filter: &str, limits: JoinLimits) -> Vec<Value> {
    rows_in(&fixture.sink, filter, limits).await
}

pub async fn rows_in(store: &dyn RecordStore, filter: &str, limits: JoinLimits) -> Vec<Value> {
    let mut text = Vec::new();
    let extra = [&["pieces"][..], &Translation::COLUMNS].concat();
    let mut printer =
        RecordPrinter::with_extra(&mut text, TextFormat::Jsonl, &extra, &Default::default()).unwrap();
    let print = |found: JoinedConnection| {
        let of_nat = Translation::values(found.nat.as_ref(), &found.record);
        let extra = [CellText::Number(found.pieces as i64)].into_iter().chain(of_nat);
        printer.print_with_extra(&found.record, found.labels, extra).unwrap();
        ControlFlow::Continue(())
    };
    assert_eq!(find_connections(store, options(filter), limits, print).await.unwrap(), []);
    printer.finish().unwrap();
    let mut rows: Vec<Value> =
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect();
    rows.sort_by_cached_key(|row| format!("{} {}", row["first_seen"], row["client_port"]));
    rows
}

/// One connection whose SYN went unanswered at 08:00, that carried data at 08:02 and was closed at 08:04.
async fn three_pieces(edit_last: impl FnOnce(&mut Record)) -> Fixture {
    let mut fixture = Fixture::empty();
    let at = |minute: u64| CaptureTime::from_secs(1_800_000_000) + minute * MINUTE;
    let is_lone_syn =
        |record: &&Record| record.handshake == Handshake::Unanswered && record.partial_reasons.is_empty();
    let mut first = fixture.records.iter().find(is_lone_syn).unwrap().clone();
    (first.first_seen, first.last_seen) = (at(0), at(0) + SECOND);
    (first.c2s.taps, first.c2s.first_seq, first.c2s.retransmissions) =
        ([0].into_iter().collect(), Some(7), Some(4));
    let later = |minute, rtt_us: u32, rtt_samples, tap: u16, lost| {
        let mut piece =
            Record { handshake: Handshake::Midstream, resumed_from: Some(at(0)), ..first.clone() };
        (piece.first_seen, piece.last_seen) = (at(minute), at(minute) + SECOND);
        (piece.rtt_min_us, piece.rtt_mean_us, piece.rtt_max_us) =
            (Some(rtt_us), Some(rtt_us + 10), Some(rtt_us + 20));
        (piece.rtt_samples, piece.server_rtt_us, piece.rtt_taps) =
            (rtt_samples, Some(rtt_us as i32 / 2), Some((0, tap)));
        (piece.c2s.retransmissions, piece.c2s.first_seq, piece.c2s.last_seq) =
            (Some(0), Some(8), Some(minute as u32));
        (piece.s2c.taps, piece.s2c.bytes) = ([1, tap].into_iter().collect(), 1000);
        (piece.s2c.lost_between_taps, piece.s2c.lost_between) = (Some(lost), Some((1, tap)));
        piece
    };
    let (mut second, mut third) = (later(2, 100, 1, 2, 5), later(4, 500, 3, 3, 2));
    second.partial_reasons.insert(PartialReason::TapGap);
    second.missing_taps.push(5);
    third.ending = Ending::Fin;
    edit_last(&mut third);
    fixture.records = vec![third, first, second];
    fixture.publish(&fixture.commits().concat()).await;
    fixture
}

#[tokio::test]
async fn a_piece_that_may_hide_a_rise_leaves_its_connection_only_the_least_round_trip() {
    let fixture = three_pieces(|last| (last.rtt_mean_us, last.rtt_max_us) = (None, None)).await;
    let row = &joined_rows(&fixture, "", JoinLimits::default()).await[0];
    assert_eq!(json!([row["rtt_min_us"], row["rtt_mean_us"], row["rtt_max_us"]]), json!([100, null, null]));
}

#[tokio::test]
async fn each_column_follows_its_rule() {
    let rows = joined_rows(&three_pieces(|_| ()).await, "", JoinLimits::default()).await;
    let expected = json!({
        "pieces": 3, "resumed_from": null,
        "first_seen": "2027-01-15T08:00:00.000000Z", "last_seen": "2027-01-15T08:04:01.000000Z",
        "handshake": "inferred", "ending": "fin", "path": "asymmetric",
        "partial": true, "partial_scope": "other_taps", "missing_taps": ["dc6-tap01"],
        "rtt_min_us": 100, "rtt_mean_us": 410, "rtt_max_us": 520, "rtt_samples": 4,
        "server_rtt_us": 50, "rtt_taps": ["dc1-tap01", "dc3-tap01"],
        "c2s_packets": 3, "c2s_retransmissions": 4, "c2s_first_seq": 7, "c2s_last_seq": 4, "c2s_gaps": null,
        "s2c_bytes": 2000, "s2c_taps": ["dc2-tap01", "dc3-tap01", "dc4-tap01"], "s2c_visibility": "several",
        "s2c_lost_between_taps": 7, "s2c_lost_between": ["dc2-tap01", "dc3-tap01"],
    });
    assert_eq!(rows.len(), 1);
    expected
        .as_object()
        .unwrap()
        .iter()
        .for_each(|(name, value)| assert_eq!(&rows[0][name], value, "{name}"));
}

#[tokio::test]
async fn a_piece_after_the_range_is_found_though_the_one_before_ended_as_closed() {
    let mut fixture = Fixture::empty();
    let is_closed = |record: &&Record| {
        let is_whole = record.partial_reasons.is_empty() && record.resumed_from.is_none();
        is_whole && record.ending == Ending::Fin && !record.c2s.taps.is_empty() && !record.s2c.taps.is_empty()
    };
    let mut first = fixture.records.iter().find(is_closed).unwrap().clone();
    let start = CaptureTime::from_secs(1_800_000_000);
    (first.first_seen, first.last_seen) = (start, start + SECOND);
    let mut again = Record { handshake: Handshake::Midstream, resumed_from: Some(start), ..first.clone() };
    (again.first_seen, again.last_seen) = (start + 90 * SECOND, start + 91 * SECOND);
    fixture.records = vec![first, again];
    fixture.publish(&fixture.commits().concat()).await;
    let rows = joined_rows(&fixture, "--to 2027-01-15T08:01", JoinLimits::default()).await;
    assert_eq!((rows.len(), &rows[0]["pieces"]), (1, &json!(2)));
}

#[tokio::test]
async fn a_connection_is_found_whole_though_only_some_pieces_match() {
    let fixture = three_pieces(|_| ()).await;
    let whole = joined_rows(&fixture, "", JoinLimits::default()).await;
    for filter in [
        "--to 2027-01-15T08:01",
        "--from 2027-01-15T08:02 --to 2027-01-15T08:03",
        "--from 2027-01-15T08:04",
        "--handshake inferred --retransmitted --partial --tap dc4-tap01",
        "--link dc2-tap01>dc4-tap01 --to 2027-01-15T08:01",
    ] {
        assert_eq!(joined_rows(&fixture, filter, JoinLimits::default()).await, whole, "{filter}");
    }
    for filter in [
        "--from 2027-01-15T08:01 --to 2027-01-15T08:02",
        "--handshake midstream",
        "--handshake unanswered",
        "--path no_reply",
        "--link dc2-tap01>dc5-tap01",
    ] {
        assert!(joined_rows(&fixture, filter, JoinLimits::default()).await.is_empty(), "{filter}");
    }
}

#[tokio::test]
async fn an_active_connection_is_found_by_what_it_did_in_the_range() {
    let fixture = three_pieces(|_| ()).await;
    let whole = joined_rows(&fixture, "", JoinLimits::default()).await;
    // Each piece lasts a second, and only the first has retransmissions.
    for (filter, is_found) in [
        ("--to T08:00:00.5", false),
        ("--to T08:00:00.5 --active --retransmitted --established --partial-scope other_taps", true),
        ("--to T08:00:00.5 --active --partial-scope own_taps", false),
        ("--from T08:02 --to T08:02:00.5 --active", true),
        ("--from T08:02 --to T08:02:00.5 --active --retransmitted", false),
        ("--from T08:01 --to T08:02 --active", false),
    ] {
        let rows = joined_rows(&fixture, &filter.replace('T', "2027-01-15T"), JoinLimits::default()).await;
        assert_eq!(rows, whole[..is_found.into()], "{filter}");
    }
}

#[tokio::test]
async fn connections_go_on_across_the_upgrade() {
    let fixture = Fixture::upgraded();
    let all = joined_rows(&fixture, "", JoinLimits::default()).await;
    assert_eq!(all.len(), 402, "the gap hid all of the other two");
    let tight = JoinLimits { held_pieces: 200, ..JoinLimits::default() };
    for range in ["--to T00:05", "--from T00:06 --to T00:08", "--from T00:13"] {
        let rows = joined_rows(&fixture, &range.replace('T', "2026-01-01T"), tight).await;
        assert!(rows.len() > 50 && rows.iter().all(|row| all.contains(row)), "{range}");
    }
}

#[tokio::test]
async fn version_1_is_found_behind_a_newer_file_of_its_minute() {
    let mut fixture = Fixture::upgraded();
    fixture.records.truncate(2);
    for (record, time) in fixture.records.iter_mut().zip(["00:00:30", "00:04:30"]) {
        let instant = crosstap_report::parse_time(&format!("2026-01-01 {time}")).unwrap();
        (record.first_seen, record.last_seen) = (instant, instant);
    }
    let mut exporter = crosstap_export::Exporter::new(fixture.labels.clone());
    fixture.records.iter().for_each(|record| crosstap_testkit::PushWhole::push_whole(&mut exporter, record));
    let files = crosstap_export::seal("a-1", vec![exporter.cut()]);
    assert!(files.iter().any(|file| file.path.starts_with("connections/long/2026-01-01/00/00/a-1")));
    fixture.publish(&files).await;
    assert_eq!(joined_rows(&fixture, "", JoinLimits::default()).await.len(), 402 + 2);
}

#[tokio::test]
async fn a_row_whose_beginning_lies_beyond_the_margin_keeps_resumed_from() {
    let limits = JoinLimits { margin: Duration::from_secs(150), ..JoinLimits::default() };
    let rows = joined_rows(&three_pieces(|_| ()).await, "--from 2027-01-15T08:04", limits).await;
    assert_eq!(
        [&rows[0]["pieces"], &rows[0]["resumed_from"]],
        [&json!(2), &json!("2027-01-15T08:00:00.000000Z")]
    );
}

#[tokio::test]
async fn neither_a_time_range_nor_little_memory_changes_a_row() {
    let fixture = sink_with_pieces().await;
    add_version_1_files(&fixture);
    let all = joined_rows(&fixture, "", JoinLimits::default()).await;
    let pieces: u64 = all.iter().map(|row| row["pieces"].as_u64().unwrap()).sum();
    assert_eq!(pieces as usize, fixture.records.len() + 1101);

    let tight = JoinLimits { held_pieces: 400, ..JoinLimits::default() };
    assert!(joined_rows(&fixture, "", tight).await == all);
    let mut seen = Vec::new();
    for range in ["--to T07:46", "--from T07:46 --to T08:01", "--from T08:01 --to T08:03", "--from T08:03"] {
        let rows = joined_rows(&fixture, &range.replace('T', "2027-01-15T"), tight).await;
        assert!(rows.len() < all.len() && rows.iter().any(|row| row["pieces"] != 1), "{range}");
        seen.extend(rows.iter().map(Value::to_string));
    }
    let mut all: Vec<_> = all.iter().map(Value::to_string).collect();
    all.sort();
    seen.sort();
    seen.dedup();
    assert!(seen == all);
}

#[tokio::test]
async fn version_1_pieces_are_joined_by_their_numbers_and_get_their_roles_back() {
    let fixture = Fixture::empty();
    add_version_1_files(&fixture);
    let rows = joined_rows(&fixture, "", JoinLimits::default()).await;
    assert!(rows.len().abs_diff(425) <= 4, "{}", rows.len());
    let high_servers = rows.iter().filter(|row| row["server_port"] == 61_616 && row["pieces"] != 1);
    assert!(high_servers.count() > 10);
    assert!(rows.iter().all(|row| row["client_port"] != 61_616 || row["roles_guessed"] == true));
}

#[tokio::test]
async fn a_sum_is_null_if_a_piece_in_which_that_side_sent_does_not_know_its_part() {
    let first = three_pieces(|_| ()).await.records.remove(1);
    let seen = |count| Direction { taps: [0][..].into(), retransmissions: count, ..Direction::default() };
    for (path, s2c, expected) in [
        (Path::Symmetric, seen(Some(2)), json!(5)),
        (Path::Symmetric, seen(None), Value::Null),
        (Path::OneWay, Direction::default(), Value::Null),
        (Path::NoReply, Direction::default(), json!(3)),
    ] {
        let first = Record { path: Path::Symmetric, c2s: seen(Some(0)), s2c: seen(Some(3)), ..first.clone() };
        let (first_seen, resumed_from) = (first.last_seen + 60 * SECOND, Some(first.first_seen));
        let later = Record { path, s2c, first_seen, last_seen: first_seen, resumed_from, ..first.clone() };
        let fixture = Fixture { records: vec![first, later], ..Fixture::empty() };
        fixture.publish(&fixture.commits().concat()).await;
        let rows = joined_rows(&fixture, "--retransmitted", JoinLimits::default()).await;
        assert_eq!([&rows[0]["pieces"], &rows[0]["s2c_retransmissions"]], [&json!(2), &expected], "{path:?}");
    }
}

/// Two early records of one direction each, at 08:00 and 08:01, and a piece at 08:02 that takes back five packets. In
/// the second's direction it begins `skipped` bytes further on. Server port 1 has them so, and 2 with other roles in the
/// second. On port 3, the first and the last are one piece.
pub async fn early_halves(skipped: u32) -> Fixture {
    let mut fixture = Fixture::empty();
    let at = |minute: u64| CaptureTime::from_secs(1_800_000_000) + minute * MINUTE;
    let sent = |packets, first_seq, last_seq| {
        let (first_seq, last_seq) = (Some(first_seq), Some(last_seq));
        let mut sent = Direction {
            sightings: 9,
            taps: [0].into_iter().collect(),
            first_seq,
            last_seq,
            ..Direction::default()
        };
        sent.set_signed(Inferred::Packets, Some(packets));
        sent
    };
    let mut model = fixture.records[0].clone();
    (model.handshake, model.ending, model.path, model.resumed_from) =
        (Handshake::Midstream, Ending::Idle, Path::OneWay, None);
    model.partial_reasons.insert(PartialReason::TapBehind);
    let on_port = |port| {
        let piece = |minute, c2s, s2c| {
            let mut piece =
                Record { first_seen: at(minute), last_seen: at(minute) + SECOND, c2s, s2c, ..model.clone() };
            piece.server.set_port(port);
            piece
        };
        let older = piece(0, sent(9, 100, 200), Direction::default());
        let mut younger = piece(1, Direction::default(), sent(9, 700, 800));
        let rest = Record {
            ending: Ending::Fin,
            path: Path::Symmetric,
            ..piece(2, sent(-5, 200, 300), sent(1, 800 + skipped, 900))
        };
        if port == 2 {
            std::mem::swap(&mut younger.client, &mut younger.server);
            std::mem::swap(&mut younger.c2s, &mut younger.s2c);
        }
        match port {
            3 => vec![younger, Record { first_seen: at(0), c2s: sent(4, 100, 300), ..rest }],
            _ => vec![older, younger, Record { resumed_from: Some(at(0)), ..rest }],
        }
    };
    fixture.records = [1, 2, 3].map(on_port).concat();
    fixture.publish(&fixture.commits().concat()).await;
    fixture
}

#[tokio::test]
async fn early_records_that_prove_to_be_one_connection_are_one_row_with_exact_counts() {
    let fixture = early_halves(0).await;
    for filter in ["", "--from 2027-01-15T08:01 --to 2027-01-15T08:02", "--from 2027-01-15T08:02"] {
        for held_pieces in [1, 100] {
            let rows =
                joined_rows(&fixture, filter, JoinLimits { held_pieces, ..JoinLimits::default() }).await;
            let found = rows.iter().map(|row| {
                json!([row["c2s_packets"], row["s2c_packets"], row["ending"], row["s2c_last_seq"]])
            });
            assert_eq!(Vec::from_iter(found), vec![json!([4, 10, "fin", 900]); 3], "{filter}");
        }
    }
    assert_eq!(joined_rows(&early_halves(1).await, "", JoinLimits::default()).await.len(), 6);
}

/// An answer at 08:01, and a piece with its SYN, which came late. It began a minute sooner.
pub async fn late_piece() -> Fixture {
    let mut fixture = Fixture::empty();
    let mut first =
        Record { handshake: Handshake::Inferred, resumed_from: None, ..fixture.records[0].clone() };
    first.partial_reasons.insert(PartialReason::TapBehind);
    first.first_seen = CaptureTime::from_secs(1_800_000_060);
    first.last_seen = first.first_seen + SECOND;
    let (first_seen, resumed_from) = (first.first_seen - MINUTE, Some(first.first_seen));
    let late = Record {
        first_seen,
        last_seen: first_seen,
        resumed_from,
        handshake: Handshake::Midstream,
        ..first.clone()
    };
    fixture.records = vec![first, late];
    fixture.publish(&fixture.commits().concat()).await;
    fixture
}

#[tokio::test]
async fn a_piece_of_late_packets_may_begin_before_the_first() {
    let fixture = late_piece().await;
    for filter in ["", "--to 2027-01-15T08:01"] {
        assert_late_piece_is_joined(&fixture, filter).await;
    }
}

#[tokio::test]
async fn a_piece_of_late_packets_is_joined_from_before_the_range() {
    assert_late_piece_is_joined(&late_piece().await, "--from 2027-01-15T08:01").await;
}

#[tokio::test]
async fn late_pieces_are_followed_back_for_as_long_as_they_lead_further() {
    let mut fixture = late_piece().await;
    let late = fixture.records[1].clone();
    let earlier = |minutes: u64| {
        let time = late.first_seen - minutes * MINUTE;
        Record { first_seen: time, last_seen: time, ..late.clone() }
    };
    let records = [fixture.records[0].clone(), late.clone(), earlier(50), earlier(100)];
    fixture = Fixture { records: records.into(), ..Fixture::empty() };
    fixture.publish(&fixture.commits().concat()).await;
    let rows = joined_rows(&fixture, "--from 2027-01-15T08:01", JoinLimits::default()).await;
    assert_eq!(Value::from_iter(rows.iter().map(|row| row["pieces"].clone())), json!([4]));
}

/// How many pieces each row has that these `open` ones lead to.
async fn pieces_with_open(fixture: &Fixture, open: Vec<Record>) -> Vec<usize> {
    let (open, mut pieces) = (
        OpenPieces { records: open, labels: Labels::clone(&fixture.labels), ..OpenPieces::default() },
        Vec::new(),
    );
    let note = |found: JoinedConnection| {
        pieces.push(found.pieces);
        ControlFlow::Continue(())
    };
    assert_eq!(open.join(&fixture.sink, &options(""), note).await, [""; 0]);
    pieces
}

#[tokio::test]
async fn an_open_piece_of_late_packets_is_joined_with_the_exported_ones_that_it_overlaps() {
    let fixture = late_piece().await;
    let [first, late] = &fixture.records[..] else { unreachable!() };
    let overlapping =
        Record { first_seen: first.first_seen + SECOND / 2, last_seen: first.last_seen, ..late.clone() };
    assert_eq!(pieces_with_open(&fixture, vec![overlapping]).await, [3]);
    // One that has closed meanwhile is in the sink too.
    assert_eq!(pieces_with_open(&fixture, vec![late.clone()]).await, [2]);
}

async fn assert_late_piece_is_joined(fixture: &Fixture, filter: &str) {
    let rows = joined_rows(fixture, filter, JoinLimits::default()).await;
    let found = rows.iter().map(|row| json!([row["pieces"], row["handshake"], row["resumed_from"]]));
    assert_eq!(
        Vec::from_iter(found),
        [json!([2, "inferred", null])],
        "the late piece is missing with {filter:?}"
    );
}

#[tokio::test]
async fn an_open_piece_is_not_joined_with_the_half_that_it_includes() {
    let fixture = early_halves(0).await;
    let is_open = |own: &&Record| own.server.port() == 3 && own.path == Path::Symmetric;
    let open = Vec::from_iter(fixture.records.iter().filter(is_open).cloned());
    assert_eq!(pieces_with_open(&fixture, open).await, [1]);
}

#[tokio::test]
async fn an_open_piece_of_late_packets_is_joined_with_the_half_that_it_overlaps() {
    let pieces = early_halves(0).await.records;
    let fixture = Fixture { records: pieces[..2].to_vec(), ..Fixture::empty() };
    fixture.publish(&fixture.commits().concat()).await;
    let open = Record { first_seen: pieces[1].first_seen, ..pieces[2].clone() };
    assert_eq!(pieces_with_open(&fixture, vec![open]).await, [3]);
}

#[tokio::test]
async fn a_loss_that_is_taken_back_is_on_no_link() {
    let mut pieces = early_halves(0).await.records[..3].to_vec();
    for (taken_back, left) in [(-5, vec![]), (-3, vec![2])] {
        let mut fixture = Fixture::empty();
        for (piece, lost) in pieces.iter_mut().zip([5, 0, taken_back]) {
            piece.c2s.set_signed(Inferred::LostBetweenTaps, Some(lost));
            piece.c2s.lost_between = Some((1, 3)).filter(|_| lost != 0);
        }
        fixture.records = pieces.clone();
        fixture.publish(&fixture.commits().concat()).await;
        let link = "--link dc2-tap01>dc4-tap01";
        let rows = joined_rows(&fixture, link, JoinLimits::default()).await;
        assert_eq!(
            Value::from_iter(rows.iter().map(|row| row["c2s_lost_between_taps"].clone())),
            json!(left)
        );
        let ranked =
            report(&fixture.sink, ReportKind::Links, &options(&format!("{link} --by client"))).await.unwrap();
        assert_eq!(Value::from_iter(ranked.rows.iter().map(|row| json!(row[1]))), json!(left));
    }
}
