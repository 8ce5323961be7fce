//! Whose tunnels are read, and what is said of the others.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Ipv6Addr;
use std::time::Duration;

use crosstap_timing::{MILLISECOND, Micros, SECOND};
use serde_json::{Value, json};

use super::build::*;
use crate::harness::{LIMIT, Rig, assert_same_records, capture_now, crosstap, fail_with, succeed};
use crate::live_pipe::LivePipe;
use crate::monitoring::{await_reply, values};

const CARRIER: [u8; 8] = [192, 0, 2, 1, 192, 0, 2, 2];
const STRANGER: [u8; 8] = [203, 0, 113, 9, 192, 0, 2, 2];
const SUBSCRIBER: [u8; 8] = [10, 0, 0, 7, 10, 0, 0, 2];

fn syn(port: u16) -> Vec<u8> {
    [u32::from(port) << 16 | 443, 100, 0, 0x5002_0200, 0].map(u32::to_be_bytes).concat()
}

fn ipv4(addresses: [u8; 8], protocol: u8, payload: &[u8]) -> Vec<u8> {
    let words = [0x4500, 20 + payload.len() as u16, 1, 0, 0x4000 | u16::from(protocol), 0];
    [words.map(u16::to_be_bytes).as_flattened(), &addresses, payload].concat()
}

fn packet(port: u16) -> Vec<u8> {
    ipv4([10, 0, 0, 1, 10, 0, 0, 2], 6, &syn(port))
}

fn gtp_u(addresses: [u8; 8], inner: &[u8]) -> Vec<u8> {
    let len = inner.len() as u16;
    let headers = [2152, 53, 16 + len, 0, 0x30ff, len, 0, 1].map(u16::to_be_bytes);
    ipv4(addresses, UDP, &[headers.as_flattened(), inner].concat())
}

fn first_fragment(mut datagram: Vec<u8>) -> Vec<u8> {
    datagram[6] = 0x20;
    datagram
}

/// From 2001:db8::9, which claims to be 2001:db8::1 away from home.
fn with_home_address(port: u16) -> Vec<u8> {
    let address = |last| Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, last).octets();
    let (header, option) = ([0x60, 0, 0, 0, 0, 44, 60, 64], [6, 2, 1, 2, 0, 0, 0xc9, 16]);
    [&header[..], &address(9), &address(2), &option, &address(1), &syn(port)].concat()
}

fn capture(packets: &[Vec<u8>]) -> Captures {
    Captures::of(&[(0..).map(Micros::from_micros).zip(packets.iter().cloned()).collect()])
}

/// Only the first two are what they seem.
fn forgeries() -> Vec<Vec<u8>> {
    vec![
        packet(1),
        gtp_u(CARRIER, &packet(2)),
        gtp_u(STRANGER, &packet(3)),
        ipv4(STRANGER, 4, &packet(4)),
        first_fragment(gtp_u(STRANGER, &packet(5))),
        gtp_u(CARRIER, &gtp_u(SUBSCRIBER, &packet(6))),
        with_home_address(7),
    ]
}

fn clients(packets: &[Vec<u8>], options: &str) -> BTreeSet<String> {
    let client = |row: &Value| format!("{} {}", row["client_ip"].as_str().unwrap(), row["client_port"]);
    capture(packets).records(options).iter().map(client).collect()
}

#[test]
fn only_tunnels_between_the_named_ends_are_read() {
    let real = ["10.0.0.1 1", "10.0.0.1 2", "2001:db8::9 7"].map(String::from);
    let clients = |options| clients(&forgeries(), options);
    assert_eq!(clients("--tunnel-ends 192.0.2.0/24"), real.clone().into());
    assert_eq!(clients("--tunnel-ends 192.0.2.1,192.0.2.2"), real.into());
    assert_eq!(clients("--tunnel-ends none").len(), 2);
    assert_eq!(clients("--tunnel-ends 0.0.0.0/0 --tunnel-ends ::/0").len(), 7);
}

#[test]
fn a_list_that_leaves_out_all_traffic_or_is_mistyped_is_named_as_the_cause() {
    let capture = capture(&[gtp_u(CARRIER, &packet(2))]);
    fail_with(&mut capture.command("--tunnel-ends 192.0.2.1"), "--tunnel-ends");
    fail_with(&mut capture.command("--tunnel-ends 192.0.2.1/24"), "192.0.2.0/24");
}

#[test]
fn by_default_a_stranger_forges_no_record() {
    let refusal = fail_with(&mut capture(&forgeries()).command(""), "--tunnel-ends");
    assert!(!refusal.contains("client_ip"), "{refusal}");

    let diluted = [forgeries(), vec![packet(1); 100]].concat();
    assert_eq!(clients(&diluted, ""), ["10.0.0.1 1", "2001:db8::9 7"].map(String::from).into());
    let mirrored = Vec::from_iter(diluted.iter().map(|packet| gtp_u(CARRIER, packet)));
    assert_eq!(clients(&mirrored, ""), clients(&diluted, ""));
}

/// A stranger's forgery looks just like a mirror's capture, which the test above wants read.
#[test]
fn a_capture_without_plain_tcp_is_read_with_a_warning_that_names_its_tunnels_ends() {
    let forged = capture(&[gtp_u(STRANGER, &packet(3))]);
    let [read, refused] = ["", "--tunnel-ends none"].map(|options| forged.command(options).output().unwrap());
    let [records, said, nothing] =
        [read.stdout, read.stderr, refused.stdout].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(records.contains("10.0.0.1") && !nothing.contains("10.0.0.1"));
    let warning = said.lines().find(|line| line.contains("Check that these ends are yours"));
    assert!(warning.is_some_and(|line| line.contains("--tunnel-ends 192.0.2.2,203.0.113.9")), "{said}");
}

/// At 0 s and 100 s a connection whose answers take a tunnel if `is_hidden`, at 200 s one that really has no answers,
/// and plain ones all the while.
fn with_tunnelled_answers(setting: Setting, is_hidden: bool) -> Captures {
    let plain = (0..50).flat_map(|at| setting.download(1000 + at, u64::from(at) * 5 * SECOND, 3));
    let answered = [setting.download(1, Micros::ZERO, 2), setting.download(2, 100 * SECOND, 2)].concat();
    let one_way = setting.download(3, 200 * SECOND, 2).into_iter().filter(|(is_clients, _)| *is_clients);
    let mut taps = setting.taps(&Vec::from_iter(plain.chain(one_way)));
    let [up, down] =
        [true, false].map(|way| Vec::from_iter(answered.iter().filter(|(is, _)| *is == way).cloned()));
    for ((tap, up), down) in taps.iter_mut().zip(setting.taps(&up)).zip(setting.taps(&down)) {
        let down =
            if is_hidden { wrapped(&down, |packet| vxlan(setting.carrier(), 4789, packet)) } else { down };
        *tap = sorted([tap.clone(), up, down].concat());
    }
    Captures::of(&taps)
}

#[test]
fn one_way_records_are_marked_while_tunnelled_tcp_is_skipped_and_the_offered_option_reads_it() {
    for setting in Setting::all() {
        let captures = with_tunnelled_answers(setting, true);
        let (records, said) = captures.analyze("");
        let marks = |record: &Value| {
            json!([record["client_port"], record["partial_reasons"], record["partial_scope"]])
        };
        let partial = Vec::from_iter(records.iter().filter(|record| record["partial"] == true).map(marks));
        assert_eq!(
            partial,
            [1, 2].map(|port| json!([port, ["skipped_tunnel"], "other_taps"])),
            "{setting:?}"
        );
        assert_eq!(records.iter().filter(|record| record["path"] == "one_way").count(), 3);
        assert!(said.contains("(tunnel "), "{said}");
        assert_eq!(captures.records(offered(&said)), with_tunnelled_answers(setting, false).records(""));
        assert!(captures.records("--tunnel-ends none").iter().all(|record| record["partial"] == false));
    }
}

#[test]
fn an_attempt_that_shows_only_its_answer_is_marked_and_one_without_an_answer_is_not() {
    for setting in Setting::all() {
        let mut packets = setting.download(9, Micros::ZERO, 600);
        let [answered, unanswered] = [1, 2].map(|port| setting.download(port, SECOND, 0));
        packets.extend([answered[1].clone(), unanswered[0].clone()]);
        let mut taps = setting.taps(&packets);
        let (time, syn) = &answered[0].1;
        taps[0] = sorted([taps[0].clone(), vec![(*time, vxlan(setting.carrier(), 4789, syn))]].concat());
        let records = Captures::of(&taps).records("");
        let partial = records.iter().filter(|record| record["partial"] == true);
        assert_eq!(
            (records.len(), Vec::from_iter(partial.map(|record| &record["client_port"]))),
            (3, vec![&json!(1)])
        );
    }
}

#[test]
fn a_cluster_marks_the_same_records_and_its_reports_use_them() {
    let captures = with_tunnelled_answers(Setting { layout: Layout::Split, ..Setting::PLAIN }, true);
    let mut rig = Rig::start(1, &["a", "b"], Duration::from_secs(18));
    let said = succeed(&mut rig.command(&format!("replay --complete {}", captures.files)));
    assert_eq!(offered(&said), "--tunnel-ends 192.0.2.1,192.0.2.2");
    rig.cluster.wait_until_finished().unwrap();
    let out = captures.dir.path().join("out");
    succeed(crosstap(&format!("analyze --complete {} --out", captures.files)).arg(&out));
    assert_same_records(&rig.sink(), &out);
    let report = crosstap("report asymmetry --by total --format jsonl").arg(rig.sink()).output().unwrap();
    let row: Value = serde_json::from_slice(&report.stdout).unwrap();
    assert_eq!(json!([row["connections"], row["other_taps"], row["partial"]]), json!([53, 2, 0]), "{row}");
}

#[test]
fn a_tap_with_a_tenth_of_such_frames_is_refused_and_the_offered_option_reads_every_tap() {
    for setting in Setting::all() {
        let download = |port: u16| setting.download(port, u64::from(port) * 100 * MILLISECOND, 3);
        let [mut plain, late] =
            [0..8, 8..10].map(|ports| setting.taps(&Vec::from_iter(ports.flat_map(download))));
        let mirror = setting.taps(&download(10)).remove(0);
        let with = |wrap: &dyn Fn(Ends, &[u8]) -> Vec<u8>, plain: &mut Vec<Vec<Frame>>| {
            let mut taps = plain.clone();
            for (tap, late) in taps.iter_mut().zip(&late) {
                *tap =
                    sorted([tap.clone(), wrapped(late, |packet| wrap(setting.carrier(), packet))].concat());
            }
            taps.push(wrapped(&mirror, |packet| wrap(setting.ends([5, 6]), packet)));
            Captures::of(&taps)
        };
        let captures = with(&|ends, packet| vxlan(ends, 4789, packet), &mut plain);
        let refusal = fail_with(&mut captures.command(""), "20% of its frames");
        assert_eq!(
            captures.records(offered(&refusal)),
            with(&|_, packet| packet.into(), &mut plain).records("")
        );
    }
}

#[test]
fn a_mirror_of_both_sides_of_a_tunnels_end_is_read_outside_the_tunnel() {
    for setting in Setting::all() {
        let taps = setting.taps(&setting.download(1, Micros::ZERO, 3));
        let doubled = |tap: &Vec<Frame>| {
            sorted([tap.clone(), wrapped(tap, |packet| vxlan(setting.carrier(), 4789, packet))].concat())
        };
        assert_eq!(
            Captures::of(&Vec::from_iter(taps.iter().map(doubled))).records(""),
            Captures::of(&taps).records("")
        );
    }
}

#[test]
fn a_tunnel_that_begins_late_in_a_long_capture_is_noticed() {
    let tunnelled = |frames| [vec![packet(1); 30_000], vec![gtp_u(CARRIER, &packet(2)); frames]].concat();
    fail_with(&mut capture(&tunnelled(4000)).command(""), "--tunnel-ends 192.0.2.1,192.0.2.2");
    assert_eq!(offered(&capture(&tunnelled(1)).analyze("").1), "--tunnel-ends 192.0.2.1,192.0.2.2");
}

#[test]
fn a_strangers_cut_datagrams_make_no_gap() {
    for setting in Setting::all() {
        let mut taps = setting.taps(&setting.download(1, Micros::ZERO, 300));
        let expected = Captures::of(&taps).records("");
        let (inner, stranger) = (taps[0][0].1.clone(), setting.stranger());
        let datagrams = [
            vxlan(stranger, 4789, &inner),
            gre(stranger, &[0x10, 0, 0x88, 0xbe, 0, 0, 0, 9, 0x10, 0, 0, 1, 0, 0, 0, 0], &inner),
            udp(stranger, [443, 37008], &[0x40; 60]),
        ];
        let header_len = if setting.is_v6 { 40 } else { 20 };
        let cuts = datagrams
            .iter()
            .flat_map(|whole| (header_len..whole.len()).step_by(3).map(|len| whole[..len].to_vec()));
        taps[0] = sorted((0..).step_by(50).map(Micros::from_millis).zip(cuts).chain(taps[0].clone()));
        assert_eq!(Captures::of(&taps).records(""), expected, "{setting:?}");
        let mirror = |tap: &Vec<Frame>| wrapped(tap, |packet| ip(setting.carrier(), 4, packet));
        assert_eq!(
            Captures::of(&Vec::from_iter(taps.iter().map(mirror))).records(""),
            expected,
            "{setting:?}"
        );
    }
}

#[test]
fn a_live_tap_full_of_unnamed_tunnels_runs_fails_the_data_check_and_names_their_ends() {
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(4));
    let (mut tap, mut pipe) = LivePipe::start(&mut rig.command("tap --name a --read - --live"));
    let mut send =
        |packet: Vec<u8>| pipe.write_all(&pcap_record(capture_now(), &packet, packet.len())).unwrap();
    let noticed = rig.cluster.wait_for("notice the tunnels", LIMIT, |status| {
        (0..50).for_each(|port| send(gtp_u(CARRIER, &packet(port))));
        status.harms().iter().any(|harm| harm.contains("tunnels"))
    });
    assert_eq!(noticed.unwrap().taps[0].books.as_ref().unwrap().counted, 0);
    assert!(await_reply(&rig, 0, "/health/data", "tunnels").contains("503 Service Unavailable"));
    assert!(
        values(&await_reply(&rig, 0, "/metrics", "# EOF"), "crosstap_tap_skipped_tunnel_packets_total")[0]
            >= 50.0
    );
    let option = "--tunnel-ends 192.0.2.1,192.0.2.2";
    assert_eq!(offered(&succeed(&mut rig.command("status"))), option);
    assert!(tap.is_running() && tap.has_printed(option));

    let mut answer = packet(7);
    answer[33] = 0x12;
    [answer, gtp_u(CARRIER, &packet(7))].into_iter().for_each(send);
    let records = rig.wait_for_export(1);
    assert!(
        records[0].partial_reasons.contains(crosstap_record::PartialReason::SkippedTunnel),
        "{records:?}"
    );
}
