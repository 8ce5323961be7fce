//! IPFIX, as nfdump collects it and tshark decodes it. Both run as programs of their own.

use std::io::{Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::process::Command;

use crosstap_testkit::find_program;
use serde_json::Value;
use tempfile::TempDir;

use super::source::{Source, look_up};
use super::{KEY, assert_same_lines, json_lines, wait_for};
use crate::harness::{Job, LIMIT, fail_with, succeed};

/// Fewer than fill a socket's buffer, so that a collector which is slow to run loses none.
const FEW: usize = 300;

fn parse(lines: &[String]) -> Vec<Value> {
    lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Each record as these fields, sorted. A null is left empty.
fn rows(records: &[Value], fields: &[&str]) -> Vec<String> {
    let cell =
        |value: &Value| value.as_str().map_or_else(|| value.to_string().replace("null", ""), String::from);
    let row = |record: &Value| Vec::from_iter(fields.iter().map(|&field| cell(&record[field]))).join(" ");
    let mut rows = Vec::from_iter(records.iter().map(row));
    rows.sort_unstable();
    rows
}

fn free_port() -> u16 {
    UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port()
}

/// What nfdump has after `ship`.
fn collected(source: &Source, options: &str) -> Vec<Value> {
    let (dir, port) = (TempDir::new().unwrap(), free_port());
    let mut collector = Job::start(
        Command::new("nfcapd").args(["-b", "127.0.0.1", "-p", &port.to_string(), "-w"]).arg(dir.path()),
    );
    // The shipper waits until somebody listens.
    succeed(&mut source.ship(&format!("--once --to ipfix://127.0.0.1:{port} {options}")));
    let is_read =
        |line: &str| !line.contains(&format!("0100007F:{port:04X} ")) || line.contains(":00000000 00:");
    wait_for("the collector to read", || {
        std::fs::read_to_string("/proc/net/udp").unwrap().lines().all(is_read).then_some(())
    });
    collector.terminate();
    collector.succeeds();
    let mut flows: Vec<Value> =
        serde_json::from_str(&succeed(Command::new("nfdump").args(["-o", "json", "-R"]).arg(dir.path())))
            .unwrap();
    for flow in &mut flows {
        for end in ["src", "dst"] {
            flow[end] = flow.get(format!("{end}4_addr")).unwrap_or(&flow[format!("{end}6_addr")]).clone();
        }
    }
    flows
}

const OURS: [&str; 8] = [
    "client_ip",
    "client_port",
    "server_ip",
    "server_port",
    "c2s_packets",
    "c2s_bytes",
    "s2c_packets",
    "s2c_bytes",
];
const NFDUMPS: [&str; 8] =
    ["src", "src_port", "dst", "dst_port", "in_packets", "in_bytes", "out_packets", "out_bytes"];

#[test]
fn nfdump_has_each_records_counts_and_knows_which_are_partial() {
    let Some(_) = find_program("nfcapd") else { return };
    let mut source = Source::new();
    source.add("a", FEW);
    let (records, flows) = (parse(&source.lines()), collected(&source, ""));
    assert_same_lines(&rows(&flows, &NFDUMPS), &rows(&records, &OURS), "all");
    for (interface, scope) in [(2, "other_taps"), (4, "own_taps")] {
        let marked = Vec::from_iter(flows.iter().filter(|flow| flow["input_snmp"] == interface).cloned());
        let partial = parse(&look_up(source.sink(), &format!("--partial-scope {scope}")));
        assert!(!partial.is_empty());
        assert_same_lines(&rows(&marked, &NFDUMPS), &rows(&partial, &OURS), scope);
    }
    let whole = flows.iter().filter(|flow| flow["input_snmp"] == 1).count();
    assert_eq!(whole, FEW - look_up(source.sink(), "--partial").len());
}

#[test]
fn a_filter_goes_by_real_addresses_and_a_sample_of_pseudonyms_is_the_same_for_each_target() {
    let Some(_) = find_program("nfcapd") else { return };
    let mut source = Source::new();
    source.add("a", 4 * FEW);
    let (filter, key) = ("--address 100.64.0.0/10 --established", source.write("key", KEY));
    let real = rows(&parse(&look_up(source.sink(), filter)), &["client_ip"]);
    let options = format!("{filter} --pseudonym-key {key}");
    let shipped =
        |options: &str| parse(&json_lines(&succeed(&mut source.ship(&format!("--once --to - {options}")))));
    let (all, sample) =
        (shipped(&format!("{options} --name all")), shipped(&format!("{options} --sample 4")));
    assert_eq!(all.len(), real.len());
    assert!(
        (all.len() / 6..all.len() / 3).contains(&sample.len()) && sample.len() > 20,
        "{} of {}",
        sample.len(),
        all.len()
    );
    assert!(rows(&all, &["client_ip"]).iter().all(|address| !real.contains(address)));
    let flows = collected(&source, &format!("{options} --sample 4"));
    assert_same_lines(&rows(&flows, &NFDUMPS), &rows(&sample, &OURS), "the sample");
}

/// tshark's reading of a stream of messages: the fields of each flow, by their names.
fn decoded(stream: &[u8]) -> Vec<Value> {
    let mut capture = tempfile::NamedTempFile::new().unwrap();
    // A capture with a link type for private use, and one message in each frame.
    capture
        .write_all([0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 147].map(u32::to_le_bytes).as_flattened())
        .unwrap();
    let mut rest = stream;
    while let [_, _, high, low, ..] = *rest {
        let length = u16::from_be_bytes([high, low]);
        capture.write_all([0, 0, length.into(), length.into()].map(u32::to_le_bytes).as_flattened()).unwrap();
        capture.write_all(rest.split_off(..length.into()).unwrap()).unwrap();
    }
    let as_ipfix = r#"uat:user_dlts:"User 0 (DLT=147)","cflow","0","","0","""#;
    let output = Command::new("tshark")
        .args(["-T", "json", "--no-duplicate-keys", "-o", as_ipfix, "-r"])
        .arg(capture.path())
        .output()
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success() && !text.contains("_ws.expert") && !text.contains("_ws.malformed"));
    let mut flows = Vec::new();
    let mut open = vec![serde_json::from_str::<Value>(&text).unwrap()];
    while let Some(value) = open.pop() {
        match value {
            flow if flow.get("cflow.srcport").is_some() => flows.push(flow),
            Value::Array(values) => open.extend(values),
            Value::Object(values) => open.extend(values.into_values()),
            _ => {}
        }
    }
    flows
}

#[test]
fn a_tcp_collector_that_does_not_read_a_batch_gets_it_again_and_unknown_figures_are_left_out() {
    let Some(_) = find_program("tshark") else { return };
    let mut source = Source::new();
    source.add("a", FEW);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let shipper =
        Job::start(&mut source.ship(&format!("--once --to ipfix+tcp://{}", listener.local_addr().unwrap())));
    let read = |most: u64| {
        let mut bytes = Vec::new();
        listener.accept().unwrap().0.take(most).read_to_end(&mut bytes).unwrap();
        bytes
    };
    assert_eq!(read(u64::MAX), [0; 0], "it first asks whether anybody listens");
    assert_eq!((read(100).len(), source.receipts()), (100, 0));
    let flows = decoded(&read(u64::MAX));
    shipper.succeeds();

    let mut records = parse(&source.lines());
    assert!(records.iter().any(|record| record["client_rtt_us"].is_null()));
    for record in &mut records {
        let names = |column: &str| {
            Vec::from_iter(record[column].as_array().unwrap().iter().map(|tap| tap.as_str().unwrap()))
                .join(",")
        };
        record["taps"] = match [names("c2s_taps"), names("s2c_taps")] {
            // tshark leaves an empty element out.
            [one, other] if one.is_empty() || other.is_empty() => (one + &other).into(),
            both => both.into(),
        };
        record["packets"] = ["c2s_packets", "s2c_packets"].map(|column| record[column].to_string()).into();
        record["half_ms"] =
            record["client_rtt_us"].as_u64().map(|rtt_us| (rtt_us as f64 / 2000.0).round() as u64).into();
    }
    let ours = ["client_port", "packets", "taps", "c2s_retransmissions", "s2c_retransmissions", "half_ms"];
    let [up, down, latency] = ["retransmitted_in_pkts", "retransmitted_out_pkts", "client_nw_latency_ms"]
        .map(|name| format!("cflow.pie.ntop.{name}"));
    let theirs = ["cflow.srcport", "cflow.packets", "cflow.if_name", &up, &down, &latency];
    assert_same_lines(&rows(&flows, &theirs), &rows(&records, &ours), "tshark");
}

#[test]
fn no_file_gets_a_receipt_while_the_collectors_host_refuses_datagrams() {
    let Some(_) = find_program("tshark") else { return };
    let mut source = Source::new();
    source.add("a", 10);
    let collector = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = collector.local_addr().unwrap();
    let follower = Job::start(&mut source.ship(&format!("--to ipfix://{address}")));
    wait_for("the first file", || (source.receipts() == 1).then_some(()));
    drop(collector);
    source.add("b", 1);
    wait_for("the refusal", || follower.process.output().contains("refused").then_some(()));
    assert_eq!(source.receipts(), 1);
    let collector = UdpSocket::bind(address).unwrap();
    assert_eq!(decoded(&next_records(&collector)).len(), 1);
    wait_for("the second file", || (source.receipts() == 2).then_some(()));
}

/// The next datagram that is more than a message's header.
fn next_records(collector: &UdpSocket) -> Vec<u8> {
    collector.set_read_timeout(Some(LIMIT)).unwrap();
    let mut datagram = [0; 1280];
    let length =
        std::iter::repeat_with(|| collector.recv(&mut datagram).unwrap()).find(|&length| length > 16);
    datagram[..length.unwrap()].to_vec()
}

#[test]
fn a_file_is_sent_again_if_the_host_withholds_its_refusal_and_refuses_a_later_datagram() {
    let mut source = Source::new();
    source.add("a", 1);
    // Loopback withholds no refusal, so this socket swallows the first datagram in its place.
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap();
    let pass = Job::start(&mut source.ship(&format!("--once --to ipfix://{address}")));
    let lost = next_records(&silent);
    drop(silent);
    wait_for("the refusal", || (pass.has_printed("refused") || source.receipts() > 0).then_some(()));
    assert_eq!(source.receipts(), 0);
    let collector = UdpSocket::bind(address).unwrap();
    assert_eq!(next_records(&collector)[16..], lost[16..]);
    pass.succeeds();
}

#[test]
fn two_collectors_do_not_split_one_cursors_records() {
    let mut source = Source::new();
    source.add("a", 1);
    let collectors = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let start = |own: &UdpSocket| {
        Job::start(&mut source.ship(&format!("--name one --to ipfix://{}", own.local_addr().unwrap())))
    };
    let first = start(&collectors[0]);
    wait_for("the file", || (source.receipts() == 1).then_some(()));
    let _second = start(&collectors[1]);
    assert!(first.fails().contains("its own --name"));
}

#[test]
fn a_mistyped_tap_and_a_table_that_would_lack_records_are_refused() {
    let mut source = Source::new();
    source.add("a", 10);
    fail_with(&mut source.ship("--once --to - --tap nowhere"), "nowhere");
    fail_with(&mut source.ship("--once --to clickhouse://127.0.0.1:1 --sample 2"), "every record");
    assert!(!source.sink().join("shippers").exists());
}

/// How many records a connection's messages have, by the last one's sequence number, which leaves out its own few.
fn counted(stream: &[u8]) -> usize {
    let (mut rest, mut count) = (stream, 0);
    while let Some(&[_, _, high, low, _, _, _, _, a, b, c, d]) = rest.first_chunk() {
        count = u32::from_be_bytes([a, b, c, d]) as usize;
        rest = rest.get(u16::from_be_bytes([high, low]).into()..).unwrap_or_default();
    }
    count
}

#[test]
fn a_kill_repeats_at_most_16384_records_over_tcp_and_loses_none() {
    const FILE: usize = 30_000;
    let mut source = Source::new();
    ["a", "b", "c"].iter().for_each(|name| _ = source.add(name, FILE));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let start = || {
        Job::start(&mut source.ship(&format!("--once --to ipfix+tcp://{}", listener.local_addr().unwrap())))
    };
    let (mut shipper, mut is_killed, mut records, mut connections) = (start(), false, 0, 0);
    while let Some((mut link, _)) = wait_for("a connection", || {
        listener.accept().ok().map(Some).or_else(|| (!shipper.is_running()).then_some(None))
    }) {
        let mut stream = Vec::new();
        _ = link.read_to_end(&mut stream);
        (records, connections) = (records + counted(&stream), connections + 1);
        if !is_killed && records > 3 * FILE / 2 {
            shipper.process.kill().unwrap();
            (shipper, is_killed) = (start(), true);
        }
    }
    shipper.succeeds();
    // A message has under 20 records.
    assert!((3 * FILE - 20 * connections..=3 * FILE + 16_384).contains(&records), "{records}");
    assert!(!source.sink().join("shippers").read_dir().unwrap().any(|own| {
        own.unwrap().path().join("parts").read_dir().is_ok_and(|mut notes| notes.next().is_some())
    }));
}

#[test]
fn each_share_has_its_own_domain() {
    let (source, collector) = (Source::new(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut header = [0; 16];
    succeed(
        &mut source.ship(&format!("--once --share 2/3 --to ipfix://{}", collector.local_addr().unwrap())),
    );
    collector.recv(&mut header).unwrap();
    assert_eq!(header[12..], 2u32.to_be_bytes());
}
