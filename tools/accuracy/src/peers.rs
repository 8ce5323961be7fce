//! tshark and tcptrace on a scenario's merged captures, with their default settings, scored like crosstap.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::lab::{Measure, Scenario};

/// Neither tool names a connection by its initial sequence number, so they are scored per pair of endpoints.
/// That can only lower their error.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerScore {
    pub connections: usize,
    pub retransmissions: Measure,
    pub reordered: Measure,
}

/// Retransmissions and out-of-order segments, by sender and receiver.
type Found = HashMap<(SocketAddr, SocketAddr), [u64; 2]>;

/// tshark's score, then tcptrace's.
pub fn score(scenario: &Scenario) -> Result<[PeerScore; 2]> {
    let folder = tempfile::tempdir()?;
    let merged = folder.path().join("merged.pcap");
    run(Command::new("mergecap").args(["-F", "nsecpcap", "-w"]).arg(&merged).args(&scenario.files))?;
    Ok([tshark(&merged)?, tcptrace(&merged)?]
        .map(|(connections, found)| compare(scenario, connections, found)))
}

fn compare(scenario: &Scenario, connections: usize, found: Found) -> PeerScore {
    let mut expected = Found::new();
    for truth in &scenario.connections {
        let (client, server, _) = truth.id;
        for (ends, way) in [(client, server), (server, client)].into_iter().zip(&truth.ways) {
            add(&mut expected, ends, [way.counts.retransmissions, way.counts.reordered]);
        }
    }
    let mut score = PeerScore { connections, ..PeerScore::default() };
    for (ends, [resent, reordered]) in expected {
        let [found_resent, found_reordered] = found.get(&ends).copied().unwrap_or_default();
        score.retransmissions.add(resent, found_resent);
        score.reordered.add(reordered, found_reordered);
    }
    score
}

fn add(found: &mut Found, ends: (SocketAddr, SocketAddr), counts: [u64; 2]) {
    let sums = found.entry(ends).or_default();
    *sums = [sums[0] + counts[0], sums[1] + counts[1]];
}

fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_string_lossy().into_owned();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn endpoint(address: &str, port: &str) -> Result<SocketAddr> {
    let ip: IpAddr = address.parse().with_context(|| format!("{address:?} is no address"))?;
    Ok(SocketAddr::new(ip, port.parse()?))
}

fn tshark(file: &Path) -> Result<(usize, Found)> {
    const FIELDS: [&str; 11] = [
        "tcp.stream",
        "ip.src",
        "ipv6.src",
        "tcp.srcport",
        "ip.dst",
        "ipv6.dst",
        "tcp.dstport",
        "tcp.analysis.out_of_order",
        "tcp.analysis.retransmission",
        "tcp.analysis.fast_retransmission",
        "tcp.analysis.spurious_retransmission",
    ];
    let mut command = Command::new("tshark");
    command.args(["-n", "-Y", "tcp && !icmp && !icmpv6", "-T", "fields", "-r"]).arg(file);
    let (mut streams, mut found) = (0, Found::new());
    for line in run(command.args(FIELDS.iter().flat_map(|field| ["-e", field])))?.lines() {
        let cells: Vec<_> = line.split('\t').collect();
        ensure!(cells.len() == FIELDS.len(), "tshark printed {line:?}");
        let end = |at: usize| endpoint(&[cells[at], cells[at + 1]].concat(), cells[at + 2]);
        streams = streams.max(cells[0].parse::<usize>()? + 1);
        let resent = cells[8..].iter().any(|cell| !cell.is_empty());
        add(&mut found, (end(1)?, end(4)?), [resent.into(), (!cells[7].is_empty()).into()]);
    }
    Ok((streams, found))
}

fn tcptrace(file: &Path) -> Result<(usize, Found)> {
    let output = run(Command::new("tcptrace").args(["-n", "-l", "--csv"]).arg(file))?;
    let split = |line: &str| -> Vec<String> { line.split(',').map(|cell| cell.trim().into()).collect() };
    let mut lines =
        output.lines().skip_while(|line| !line.starts_with("conn_#")).filter(|line| line.contains(','));
    let header = split(lines.next().context("tcptrace printed no table")?);
    let (mut connections, mut found) = (0, Found::new());
    for line in lines {
        let row: HashMap<&str, String> = header.iter().map(String::as_str).zip(split(line)).collect();
        let cell = |column: &str| row.get(column).with_context(|| format!("tcptrace printed no {column}"));
        let (a, b) =
            (endpoint(cell("host_a")?, cell("port_a")?)?, endpoint(cell("host_b")?, cell("port_b")?)?);
        for (ends, way) in [((a, b), "a2b"), ((b, a), "b2a")] {
            let count = |name: &str| anyhow::Ok(cell(&format!("{name}_{way}"))?.parse()?);
            add(&mut found, ends, [count("rexmt_data_pkts")?, count("outoforder_pkts")?]);
        }
        connections += 1;
    }
    Ok((connections, found))
}
