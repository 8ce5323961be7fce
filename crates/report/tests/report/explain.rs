//! Records in plain words.

use crosstap_export::{Labels, PrefixGroups};
use crosstap_record::{Direction, Ending, Handshake, PartialReason, Path, Record};
use crosstap_report::{Explanation, RecordFilter, parse_time};
use crosstap_testkit::RecordMaker;
use crosstap_timing::SECOND;

use crate::fixture::options;

/// A download that lost ten segments between two taps, and waited for its client.
fn download() -> Record {
    let quiet = Direction {
        packets: 500,
        taps: [0, 1][..].into(),
        retransmissions: Some(0),
        lost_before_tap: Some(0),
        lost_between_taps: Some(0),
        lost_after_tap: Some(0),
        zero_windows: Some(0),
        ..Direction::default()
    };
    let first_seen = parse_time("2027-01-15 08:00").unwrap();
    Record {
        client: "[2001:db8::7]:50000".parse().unwrap(),
        server: "[2001:db8:f::1]:443".parse().unwrap(),
        first_seen,
        last_seen: first_seen + 4 * SECOND,
        handshake: Handshake::Complete,
        ending: Ending::Idle,
        path: Path::Symmetric,
        roles_guessed: false,
        rtt_min_us: Some(20_000),
        rtt_mean_us: Some(25_500),
        rtt_max_us: Some(1_200_000),
        rtt_samples: 150,
        client_rtt_us: Some(19_600),
        server_rtt_us: Some(400),
        rtt_mixes_clocks: Some(false),
        c2s: Direction { zero_windows: Some(3), ..quiet.clone() },
        s2c: Direction {
            packets: 1010,
            bytes: 1_010_000,
            retransmissions: Some(10),
            retransmitted_bytes: Some(10_000),
            lost_between_taps: Some(10),
            lost_between: Some((1, 0)),
            ..quiet
        },
        ..RecordMaker::new(1, 2).next().unwrap()
    }
}

fn words(record: &Record, is_held: bool) -> String {
    let taps = ["access", "core", "peering"].map(|tap| (tap.to_owned(), String::new()));
    Explanation::of(record, &Labels::new(taps.into(), PrefixGroups::default()), is_held).to_string()
}

#[test]
fn an_open_download_is_told_with_its_loss_its_path_its_rate_and_its_window() {
    let expected = "\
[2001:db8::7]:50000 → [2001:db8:f::1]:443
  Connection:    Seen from 2027-01-15 08:00:00 UTC, for 4 s.
                 The handshake completed.
                 It is still open, and these are its figures so far.
  To the client: 10 lost between core and access.
                 10 segments sent again.
                 1 MB in 1,010 packets, at 2 Mbit/s on average.
                 The client's window held the sender back: it had no room for more data, as it said in 3 packets.
                 Seen at core, then at access.
  To the server: No loss up to the last packet seen. Whether later ones were lost before access cannot be told without an orderly close.
                 500 packets without data.
                 Seen at access, then at core.
  Round trip:    25.5 ms on average, from 20 ms to 1.2 s.
                 From the taps to the client and back took 19.6 ms at best.
                 From the taps to the server and back took 400 µs at best.
                 The client sent little to time, so a rise on the server's side shows only while the server sends without pauses.
";
    assert_eq!(words(&download(), true), expected);
}

#[test]
fn no_loss_is_claimed_only_of_a_direction_that_was_seen_whole_to_its_close() {
    for (ending, last_seq, unclassified, told) in [
        (Ending::Fin, 2, 0, "No loss seen."),
        (Ending::Idle, 1, 0, "No loss up to the last packet seen."),
        (Ending::EndOfFeed, 1, 0, "No loss up to the last packet seen."),
        (Ending::Reset, 1, 0, "No loss up to the last packet seen."),
        (Ending::Idle, 15_001, 0, "15 kB were sent that no tap showed, and were not seen to arrive."),
        (Ending::Fin, 15_002, 0, "15 kB were sent that no tap showed, and were not seen to arrive."),
        (Ending::Fin, 2, 3, "Loss cannot be told for 3 segments."),
    ] {
        let mut record = Record { ending, ..download() };
        (record.c2s.first_seq, record.c2s.last_seq) = (Some(0), Some(last_seq));
        record.c2s.unclassified = Some(unclassified);
        let text = words(&record, false);
        assert!(text.contains(&format!("To the server: {told}")), "{text}");
    }
}

#[test]
fn a_window_that_never_closed_is_held_against_what_was_in_flight() {
    let mut record = download();
    record.c2s.zero_windows = Some(0);
    let text = words(&record, false);
    assert!(text.contains("never closed. It set the pace throughout only if it was about 6.38 kB"), "{text}");
}

#[test]
fn loss_on_the_way_back_orders_two_of_three_taps() {
    let mut record = download();
    record.c2s.taps.push(2);
    record.s2c.taps.push(2);
    let text = words(&record, false);
    assert!(text.contains("Seen at access, core and peering, with access before core."), "{text}");
}

#[test]
fn a_handshake_orders_taps_in_series_that_lost_nothing() {
    let mut whole = Record { rtt_taps: Some((1, 0)), partial_reasons: Default::default(), ..download() };
    (whole.s2c.lost_between, whole.s2c.lost_between_taps) = (None, Some(0));
    (whole.c2s.sightings, whole.s2c.sightings) = (2 * whole.c2s.packets, 2 * whole.s2c.packets);
    let text = words(&whole, false);
    let (back, out) = text.split_once("To the server").unwrap();
    assert!(out.contains("at core, then at access.") && back.contains("at access, then at core."), "{text}");

    let wrong_clock = Record { rtt_taps: Some((1, 1)), ..whole.clone() };
    let picked_up = Record { handshake: Handshake::Midstream, ..whole.clone() };
    let mut rerouted = whole.clone();
    rerouted.c2s.sightings = whole.c2s.packets;
    for record in [wrong_clock, picked_up, rerouted] {
        assert_eq!(words(&record, false).matches("an order that the record does not show").count(), 2);
    }
}

#[test]
fn what_a_record_does_not_show_is_not_claimed() {
    let mut record = Record { c2s: Direction::default(), path: Path::OneWay, ..download() };
    (record.s2c.lost_between, record.s2c.lost_between_taps, record.s2c.lost_after_tap) =
        (None, Some(0), None);
    record.partial_reasons.insert(PartialReason::TapGap);
    record.missing_taps.push(1);
    let text = words(&record, false);
    for truth in [
        "may have gone on",
        "Loss after the last tap cannot be told",
        "window was not seen",
        "an order that the record does not show",
        "To the server: No tap saw a packet.",
        "This concerns core.",
        "may be wrong",
    ] {
        assert!(text.contains(truth), "{truth}: {text}");
    }
}

#[test]
fn an_endpoints_port_must_be_at_its_own_address() {
    let record = download();
    let passes = |line| options::<RecordFilter>(line).passes_endpoints([record.client, record.server]);
    assert!(passes("--endpoint [2001:db8:f::1]:443 --endpoint [2001:db8::7]:50000"));
    assert!(passes("--endpoint [2001:db8::7]:50000 --address 2001:db8:f::/48"));
    assert!(!passes("--endpoint [2001:db8::7]:443"));
    assert!(!passes("--endpoint [2001:db8::7]:50000 --address 2001:db8::7"));
}

#[test]
fn the_payload_includes_what_was_lost_before_the_taps_and_sent_again() {
    for (payload, told) in [(1_000_000u64, "1 MB in"), (5_000_000_000, "5 GB in")] {
        let mut record = Record { ending: Ending::Fin, ..download() };
        let first = u32::MAX - 5;
        (record.s2c.first_seq, record.s2c.last_seq) =
            (Some(first), Some(first.wrapping_add(payload as u32 + 2)));
        // A tenth was sent again, and the taps had seen a fifth of that before.
        (record.s2c.bytes, record.s2c.retransmitted_bytes) = (payload + payload / 50, Some(payload / 10));
        record.s2c.lost_before_tap = Some(80);
        let text = words(&record, false);
        assert!(text.contains(told), "{text}");
    }
}

#[test]
fn a_later_piece_with_nothing_but_retries_is_not_established() {
    let labels = Labels::new(Vec::new(), PrefixGroups::default());
    let passes = |record| options::<RecordFilter>("--established").passes(record, &labels);
    let piece = Record { handshake: Handshake::Midstream, ..download() };
    let c2s = Direction { packets: 1, retransmissions: Some(1), ..Direction::default() };
    let retry = Record { c2s, s2c: Direction::default(), ..piece.clone() };
    assert_eq!([passes(&piece), passes(&retry)], [true, false]);
}
