//! A mirror that is tunnelled to the tap's host goes dark, whatever else that host says.

use std::ops::Range;

use crosstap_timing::{MILLISECOND, Micros, SECOND};

use super::build::*;
use crate::harness::{crosstap, succeed};

const SETTING: Setting = Setting::PLAIN;

type Wrap = fn(Setting, &[u8]) -> Vec<u8>;

const ERSPAN: Wrap = |setting, packet| gre(setting.carrier(), &[0, 0, 0x88, 0xbe], packet);
const VXLAN: Wrap = |setting, packet| vxlan(setting.carrier(), 4789, packet);
const PLAIN_GRE: Wrap = |setting, packet| gre(setting.carrier(), &[0, 0, 0x65, 0x58], packet);

/// What a busy link carries in these seconds. Its last connection ends after 12 s.
fn link(setting: Setting, seconds: &[Range<u64>]) -> Vec<Frame> {
    let packets =
        Vec::from_iter((0..220).flat_map(|at| setting.download(at, u64::from(at) * 50 * MILLISECOND, 20)));
    let mut frames = setting.taps(&packets).remove(0);
    frames.retain(|&(time, _)| seconds.iter().any(|span| span.contains(&(time / SECOND))));
    frames
}

fn mirrored(setting: Setting, wrap: Wrap, seconds: &[Range<u64>]) -> Vec<Frame> {
    wrapped(&link(setting, seconds), |packet| wrap(setting, packet))
}

fn repeated(packet: Vec<u8>, span: Range<Micros>, every: Micros) -> Vec<Frame> {
    (0..(span.end - span.start).div_ceil(every)).map(|at| (span.start + at * every, packet.clone())).collect()
}

/// The host is the tunnel's end if its number is 2.
fn ssh(setting: Setting, host: u8) -> Vec<u8> {
    ip(setting.ends([host, 50]), TCP, &[0, 22, 200, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x10, 1, 0, 0, 0, 0, 0])
}

fn has_gap(parts: &[&[Frame]]) -> bool {
    let records =
        Captures::of(&[sorted(parts.concat())]).records("--tunnel-ends 192.0.2.0/30,2001:db8::/126");
    assert!(records.len() > 20);
    records.iter().any(|record| record["missing_taps"][0] == "a")
}

#[test]
fn a_hosts_tcp_from_any_address_and_beside_any_tunnel_does_not_end_its_mirrors_gap() {
    for setting in Setting::all().filter(|setting| setting.layout == Layout::OneTap) {
        for (at, wrap) in [ERSPAN, VXLAN, PLAIN_GRE].into_iter().enumerate() {
            for (host, every) in [(2, SECOND / 2), (7, SECOND / 2), (7, 2 * MILLISECOND)] {
                let own = repeated(ssh(setting, host), Micros::ZERO..20 * SECOND, every);
                let is_dark = |seconds: &[Range<u64>]| has_gap(&[&mirrored(setting, wrap, seconds), &own]);
                let case = format!("{setting:?}, tunnel {at}, host {host} every {every:?}");
                assert!(is_dark(&[0..4, 9..20]), "the host's own TCP passes for the mirror: {case}");
                assert!(is_dark(&[0..4, 6..20]), "it hides a short darkness: {case}");
                assert!(is_dark(&[0..2, 2..4]), "it hides a lasting one: {case}");
                assert!(!is_dark(&[0..4, 4..20]), "the mirror's connections have only ended: {case}");
            }
        }
    }
}

#[test]
fn a_hosts_tcp_does_not_end_the_gap_of_a_mirror_that_is_steady_only_by_its_udp() {
    // Its TCP pauses for half of every second.
    let mut frames = link(SETTING, &[0..6, 10..20]);
    frames.retain(|&(time, _)| time % SECOND > SECOND / 2);
    let dns = udp(SETTING.ends([10, 53]), [40_000, 53], &[0; 30]);
    frames.extend(
        [Micros::ZERO..6 * SECOND, 10 * SECOND..12 * SECOND]
            .into_iter()
            .flat_map(|span| repeated(dns.clone(), span, 20 * MILLISECOND)),
    );
    let own = repeated(ssh(SETTING, 2), Micros::ZERO..12 * SECOND, 500 * MILLISECOND);
    for wrap in [ERSPAN, VXLAN] {
        assert!(has_gap(&[&wrapped(&frames, |packet| wrap(SETTING, packet)), &own]));
    }
}

#[test]
fn a_hosts_steady_tcp_does_not_make_a_mirrors_bursts_steady() {
    let own = repeated(ssh(SETTING, 2), Micros::ZERO..15 * SECOND, 100 * MILLISECOND);
    assert!(!has_gap(&[&mirrored(SETTING, ERSPAN, &[4..5, 9..10]), &own]));
}

#[test]
fn what_a_host_says_beside_the_tunnel_that_brings_its_mirror_does_not_end_the_mirrors_gap() {
    let is_dark = |wrap: Wrap, other: Vec<u8>| {
        has_gap(&[&mirrored(SETTING, wrap, &[0..4, 9..11]), &repeated(other, 5 * SECOND..9 * SECOND, SECOND)])
    };
    let bfd = udp(SETTING.carrier(), [9999, 3784], &[0; 24]);
    for wrap in [VXLAN, ERSPAN] {
        assert!(
            is_dark(wrap, udp(SETTING.ends([2, 1]), [123, 123], &[0; 48])),
            "the host's NTP passes for the mirror"
        );
        assert!(is_dark(wrap, ip(SETTING.carrier(), 1, &[0; 28])), "the answer to its ping does");
        assert!(!is_dark(wrap, wrap(SETTING, &bfd)), "the mirrored link is only drained");
    }
    assert!(is_dark(ERSPAN, bfd.clone()), "the host's own link passes for the mirrored one");
    assert!(!is_dark(VXLAN, bfd), "a link that carried VXLAN is only drained");
}

/// No header tells this from a mirror that fails beside its host's traffic.
#[test]
fn a_busy_tunnel_that_ends_on_a_link_is_a_gap_only_if_it_is_read() {
    let others =
        Vec::from_iter((0..30).flat_map(|at| SETTING.download(9000 + at, u64::from(at) * SECOND, 30)));
    let (crossing, others) = (mirrored(SETTING, ERSPAN, &[0..2, 2..4]), SETTING.taps(&others).remove(0));
    assert!(has_gap(&[&crossing, &others]));
    let records = Captures::of(&[sorted([crossing, others].concat())]).records("--tunnel-ends none");
    assert!(records.len() == 30 && records.iter().all(|record| record["partial"] == false));
}

#[test]
fn a_named_hosts_tcp_hides_no_dark_mirror_in_an_ethernet_file_and_is_counted() {
    let own = repeated(ssh(SETTING, 2), Micros::ZERO..20 * SECOND, 2 * MILLISECOND);
    let has_gap = |seconds: &[Range<u64>]| {
        let captures = Captures::of(&[sorted([link(SETTING, seconds), own.clone()].concat())]);
        let (path, frame) = (captures.dir.path().join("a.pcap"), ethernet(&own[0].1));
        let mut file = std::fs::read(&path).unwrap();
        for at in Vec::from_iter((0..file.len()).filter(|&at| file[at..].starts_with(&frame))) {
            file[at + 6..at + 12].fill(0xa4);
        }
        std::fs::write(path, file).unwrap();
        let records = captures.records("--capture-host 02:00:00:00:00:01,A4-a4-a4-a4-a4-a4");
        assert!(records.iter().any(|record| record["server_port"] == 22));
        records.iter().any(|record| record["missing_taps"][0] == "a")
    };
    assert!(has_gap(&[0..4, 9..20]) && !has_gap(&[0..4, 4..20]));
}

#[test]
fn a_direction_that_a_tap_in_series_has_lost_widens_the_bounds_of_both_taps_and_leaves_nothing_out() {
    let packets =
        Vec::from_iter((0..1000).flat_map(|at| SETTING.download(at, u64::from(at) * 20 * MILLISECOND, 3)));
    let is_kept = |(is_clients, (time, _)): &&(bool, Frame)| *is_clients || *time < 8 * SECOND;
    let kept = Vec::from_iter(packets.iter().filter(is_kept).cloned());
    let captures = Captures::of(&[SETTING.taps(&kept).remove(0), SETTING.taps(&packets).remove(0)]);
    let sink = captures.dir.path().join("sink");
    succeed(crosstap(&format!("analyze --complete {}", captures.files)).arg("--out").arg(&sink));
    let report = crosstap("report asymmetry --by tap --format jsonl").arg(sink).output().unwrap().stdout;
    let rows = Vec::from_iter(
        serde_json::Deserializer::from_slice(&report).into_iter::<serde_json::Value>().map(Result::unwrap),
    );
    assert_eq!(rows.len(), 2);
    for row in rows {
        assert!(row["asymmetric_pct"].is_null(), "{row}");
        assert!(
            row["asymmetric_min_pct"] == 0.0 && row["missing_taps"][0] == "a" && row["partial"] == 0,
            "{row}"
        );
    }
}
