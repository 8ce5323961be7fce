//! `crosstap packets` against running nodes, and two taps in series that keep their packets.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use crosstap_config::{Config, Nat};
use crosstap_export::Labels;
use crosstap_net::{AdminClient, Client, Identity, Service, TargetNode, Tls};
use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment};
use crosstap_record::Record;
use crosstap_testkit::find_program;
use crosstap_timing::SECOND;
use rustix::process::Signal;

use crate::harness::*;
use crate::live_pipe::LivePipe;
use crate::shipping::wait_for;

const SERVER: &str = "10.0.1.1:80";
const CLIENTS: u8 = 8;
const SEGMENTS: u32 = 6;

/// The tap `far` is on the server's side, and `near` on the clients'.
struct Network {
    rig: Rig,
    taps: Vec<(Job, LivePipe)>,
    sightings: u64,
}

impl Network {
    fn start(nodes: usize) -> Network {
        Network::with_nats(nodes, Vec::new())
    }

    fn with_nats(nodes: usize, nats: Vec<Nat>) -> Network {
        let [batch, commit_interval, idle_timeout] = [250, 500, 3000].map(Duration::from_millis);
        let settings = Config { batch, commit_interval, idle_timeout, nats, ..Config::default() };
        let mut rig = Rig::with_settings(nodes, &["far", "near"], settings);
        let start = |name| {
            let mut command = rig.command(&format!("tap --name {name} --read - --live --keep-packets kept"));
            LivePipe::start(command.env("CROSSTAP_LOG", "warn"))
        };
        let taps = Vec::from(["far", "near"].map(start));
        let now = capture_now() + SECOND;
        rig.cluster.wait_for("capture", LIMIT, |status| status.committed > now).unwrap();
        Network { rig, taps, sightings: 0 }
    }

    /// Every fourth client's download loses its third segment between the taps.
    fn download(&mut self, client: u8) {
        let ends: [SocketAddr; 2] =
            [format!("10.0.0.{client}:5000").parse().unwrap(), SERVER.parse().unwrap()];
        let has_nat = !self.rig.cluster.config.nats.is_empty();
        let public = if has_nat { ([203, 0, 113, 1], 2000 + u16::from(client)).into() } else { ends[0] };
        let isns = [1_000_000, 77_000_000].map(|isn: u32| isn * u32::from(client));
        let mut ids = [100, 7000];
        let mut send = |from: usize, flags, (seq, ack): (u32, u32), len, taps: usize| {
            ids[from] += 1;
            let (seq, ack) = (isns[from] + seq, if flags == Flags::SYN { 0 } else { isns[1 - from] + ack });
            let mut segment =
                Segment { seq, ack, len, flags, window: 80, ip_id: ids[from], ..Segment::default() };
            (segment.marks, segment.ts_val) = (Marks::TIMESTAMPS, ids[from].into());
            segment.ts_ecr = if flags.any(Flags::ACK) { ids[1 - from].into() } else { 0 };
            segment.mss = if flags.any(Flags::SYN) { 1012 } else { 0 };
            segment.set_window_scale(10);
            for (hop, tap) in (0..).zip([1 - from, from]).take(taps) {
                let ends = [if tap == 0 { public } else { ends[0] }, ends[1]];
                let (key, sender) = FlowKey::of(ends[from], ends[1 - from]).unwrap();
                let (headers, wire_len) =
                    Packet { key, segment: Segment { ttl: 60 - hop, sender, ..segment } }.rebuild_headers();
                let time = capture_now().since_zero();
                let head =
                    [time.as_secs() as u32, (time % SECOND).as_narrow(), headers.len() as u32, wire_len];
                self.taps[tap].1.write_all(&[head.map(u32::to_le_bytes).concat(), headers].concat()).unwrap();
                self.sightings += 1;
                std::thread::sleep(Duration::from_millis(2));
            }
        };
        let (ack, lossy) = (Flags::ACK, client.is_multiple_of(4));
        send(0, Flags::SYN, (0, 0), 0, 2);
        send(1, Flags::SYN | ack, (0, 1), 0, 2);
        send(0, ack, (1, 1), 100, 2);
        for at in 0..SEGMENTS {
            send(1, ack, (1 + 1000 * at, 101), 1000, if lossy && at == 2 { 1 } else { 2 });
        }
        if lossy {
            send(0, ack, (101, 2001), 0, 2);
            send(1, ack, (2001, 101), 1000, 2);
        }
        let end = 1 + 1000 * SEGMENTS;
        send(0, Flags::FIN | ack, (101, end), 0, 2);
        send(1, Flags::FIN | ack, (end, 102), 0, 2);
        send(0, ack, (102, end + 1), 0, 2);
    }

    fn download_all(&mut self) -> Vec<Record> {
        (1..=CLIENTS).for_each(|client| self.download(client));
        self.rig.wait_for_export(self.sightings)
    }

    fn packets(&self, words: &str) -> Command {
        self.rig.command(&format!("packets {words}"))
    }
}

/// What a record has counted, whatever its taps are called.
fn counts(mut records: Vec<Record>) -> Vec<impl PartialEq + std::fmt::Debug> {
    records.sort_by_key(|record| record.client);
    let of = |own: &crosstap_record::Direction| {
        ([own.sightings, own.packets, own.bytes], [own.retransmissions, own.lost_between_taps, own.reordered])
    };
    let all =
        |own: Record| (own.client, own.first_seen, own.last_seen, own.rtt_min_us, of(&own.c2s), of(&own.s2c));
    records.into_iter().map(all).collect()
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn fetched_packets_give_the_clusters_counts_and_missing_taps_and_times_are_named() {
    let mut network = Network::start(3);
    let (exported, dir) = (network.download_all(), network.rig.dir.path().to_owned());
    assert_eq!(exported.iter().filter_map(|record| record.s2c.lost_between_taps).sum::<u32>(), 2);
    std::fs::write(dir.join("all.pcapng"), "").unwrap();
    std::fs::set_permissions(dir.join("all.pcapng"), std::fs::Permissions::from_mode(0o644)).unwrap();
    let text = succeed(&mut network.packets("--address 10.0.1.1 --out all.pcapng"));
    assert!(text.contains(&format!("{} packets of 8 connections", network.sightings)), "{text}");
    assert!(text.contains("Not the originals: checksums"), "{text}");
    succeed(&mut network.packets("--port 80 --split --out split"));
    assert_eq!(
        ["all.pcapng", "split/far.pcapng", "split/near.pcapng"].map(|name| mode(&dir.join(name))),
        [0o600; 3]
    );
    fail_with(&mut network.packets("--port 80 --split --out split"), "it already holds");
    for (at, files) in ["all.pcapng", "split/far.pcapng split/near.pcapng"].into_iter().enumerate() {
        succeed(crosstap(&format!("analyze --complete {files} --out again{at}")).current_dir(&dir));
        let again = read(&dir.join(format!("again{at}")), &mut Labels::default());
        assert_eq!(counts(again), counts(exported.clone()), "{files}");
    }
    if let Some(tshark) = find_program("tshark") {
        let lines = |file: &str, filter: &str| {
            let output =
                Command::new(&tshark).args(["-r", file, "-Y", filter]).current_dir(&dir).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stdout.lines().count() as u64
        };
        assert_eq!(
            lines("all.pcapng", "tcp && !_ws.malformed && !(_ws.expert.severity == error)"),
            network.sightings
        );
        assert_eq!(lines("all.pcapng", "frame.interface_name == near"), network.sightings / 2 - 1);
        assert_eq!(
            lines("split/far.pcapng", "tcp.len == 100 && tcp.window_size == 81920"),
            u64::from(CLIENTS)
        );
    }
    for (filter, expected) in [
        ("--address 10.0.0.3", "24 packets of 1 connection to"),
        ("--endpoint 10.0.0.4:5000 --endpoint 10.0.1.1:80", "27 packets of 1 connection to"),
        ("--endpoint 10.0.0.4:80", "no packet was found"),
        ("--address 10.0.0.0/30 --address 10.0.1.1", "72 packets of 3 connections"),
        ("--link far>near", "54 packets of 2 connections"),
        ("--established --limit 3", "of 3 connections"),
    ] {
        let text = succeed(&mut network.packets(&format!("{filter} --out some.pcapng")));
        assert!(text.contains(expected), "{filter}: {text}");
    }
    fail_with(&mut network.packets("--from 1h --out some.pcapng"), ": packets are not kept from ");
    let logged = "asker=\"the administrator\"";
    assert!(
        network.taps.iter().all(|(tap, _)| tap.has_printed(logged) && tap.has_printed("address=10.0.0.3/32"))
    );
    assert!(network.rig.cluster.nodes.iter().any(|node| node.output().contains("address=10.0.0.3/32")));

    // Any node relays.
    network.rig.cluster.wait_for("have all copies", LIMIT, |status| status.may_restart).unwrap();
    let relay = network.rig.cluster.nodes.iter().position(|node| node.output().contains(logged)).unwrap();
    network.rig.cluster.nodes[relay].kill().unwrap();
    let mut again = network.packets("--address 10.0.0.3 --out some.pcapng");
    let output =
        wait_for("a relay", || Some(again.output().unwrap()).filter(|output| output.status.success()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("24 packets"), "{output:?}");

    network.taps.pop().unwrap().0.process.kill().unwrap();
    let text =
        fail_with(&mut network.packets("--address 10.0.0.3 --out some.pcapng"), "tap near: no packets");
    assert!(text.contains("12 packets") && !text.contains("tap far"), "{text}");

    // A retired tap is missed only for its time of service.
    succeed(&mut network.rig.command("admin retire-tap near"));
    fail_with(&mut network.packets("--address 10.0.0.3 --out some.pcapng"), "tap near: no packets");
    let mut recent = network.packets("--address 10.0.0.3 --from 5s --out some.pcapng");
    wait_for("a time after the retirement", || recent.output().unwrap().status.success().then_some(()));
}

#[test]
fn only_the_administrator_and_a_console_that_names_its_user_get_packets() {
    let mut network = Network::start(1);
    network.download_all();
    let config = &network.rig.cluster.config;
    let node = TargetNode::new(&config.nodes[0].name, &config.nodes[0].address);
    block_on(async {
        let tap = Tls::open(config, &Identity::Tap("far".into())).unwrap();
        assert!(Client::new(tap.clone(), Service::Parked).connect(&node).await.is_ok());
        assert!(Client::new(tap, Service::Packets).connect(&node).await.is_err());
        let console = AdminClient::console(config).unwrap();
        assert!(Client::new(console.tls().clone(), Service::Parked).connect(&node).await.is_err());
    });
    let fetch = |user: Option<&str>| {
        let mut selection = crosstap_evidence::Selection::default();
        let (mut labels, sink) = (Labels::default(), network.rig.sink());
        selection.add(&crosstap_evidence::Connection::of(&read(&sink, &mut labels)[0], &labels));
        block_on(async {
            let fetcher = crosstap_evidence::Fetcher::new(AdminClient::console(config).unwrap());
            fetcher.fetch(selection, user.map(String::from), 1000).await.map_err(|error| error.to_string())
        })
    };
    assert!(fetch(None).err().unwrap().contains("the console must name its user"));
    assert!(!network.taps[1].0.has_printed("asker="));
    assert!(fetch(Some("ada\nforged")).unwrap().taps().any(|(_, name, _)| name == "near"));
    assert!(network.taps[1].0.has_printed("asker=\"the console\" user=\"ada\\nforged\""));
    std::fs::remove_file(config.credentials_path(&Identity::Admin)).unwrap();
    fail_with(&mut network.packets("--out none.pcapng"), "only the administrator's credentials");
}

#[test]
fn explanations_begin_with_a_verdict_only_where_the_packets_show_trouble() {
    let mut network = Network::start(1);
    network.download_all();
    let explain = |network: &Network, client: u8| {
        let words = format!("records --explain --address 10.0.0.{client}");
        succeed(network.rig.command(&words).arg(network.rig.sink()))
    };
    let text = explain(&network, 4);
    let first = text.lines().skip_while(|line| !line.contains('→')).nth(1).unwrap();
    assert_eq!(first, "  Verdict:       Loss: 1 of the server's 8 segments, between far and near.");
    let sound = explain(&network, 3);
    assert!(!sound.to_lowercase().contains("verdict") && !sound.contains("Not judged"), "{sound}");

    network.taps.pop().unwrap().0.process.kill().unwrap();
    let text = explain(&network, 4);
    assert!(
        text.contains("segments, after far.") && text.contains("Not judged:    tap near: no packets"),
        "{text}"
    );
    network.rig.cluster.nodes[0].kill().unwrap();
    let text = explain(&network, 4);
    assert!(text.contains("there are no verdicts") && text.contains("The handshake completed."), "{text}");
}

#[test]
fn a_console_shows_packets_only_if_it_knows_its_users_and_has_no_pseudonyms() {
    fail_with(&mut crosstap("console --config c --show-packets"), "--user-header");
    fail_with(
        &mut crosstap("console --config c --show-packets --user-header X --pseudonym-key k"),
        "cannot be used with",
    );
}

#[test]
fn a_search_that_reaches_its_limit_and_an_agent_that_hangs_are_named() {
    let mut network = Network::start(2);
    network.download(1);
    std::thread::sleep(Duration::from_millis(500));
    network.download(2);
    network.rig.wait_for_export(network.sightings);
    let text = fail_with(&mut network.packets("--max-packets 1 --out some.pcapng"), "the search stopped at");
    assert!(text.contains("of 1 connection to"), "{text}");
    network.taps[1].0.process.signal(Signal::STOP).unwrap();
    let text = fail_with(
        &mut network.packets("--out some.pcapng"),
        "tap near: no packets: its agent does not answer",
    );
    assert!(text.contains("24 packets of 2 connections"), "{text}");
    network.taps[1].0.process.signal(Signal::CONT).unwrap();
    let mut again = network.packets("--established --out some.pcapng");
    let is_whole = |output: &Output| String::from_utf8_lossy(&output.stderr).contains("48 packets");
    wait_for("the agent's return", || Some(again.output().unwrap()).filter(is_whole));
}

#[test]
fn either_address_of_a_nat_brings_both_legs() {
    let nat = Nat {
        name: "cgn".into(),
        inside: vec!["10.0.0.0/24".parse().unwrap()],
        pool: vec!["203.0.113.1/32".parse().unwrap()],
        bypass: Vec::new(),
        nat64: None,
        inside_taps: vec!["near".into()],
        outside_taps: vec!["far".into()],
    };
    let mut network = Network::with_nats(1, vec![nat]);
    network.download_all();
    for filter in ["--address 10.0.0.4", "--endpoint 203.0.113.1:2004", "--address 10.0.0.4 --retransmitted"]
    {
        let text = succeed(&mut network.packets(&format!("{filter} --out some.pcapng")));
        assert!(
            text.contains("27 packets of 1 connection to some.pcapng: far 14, near 13"),
            "{filter}: {text}"
        );
    }
    let explain = |words| succeed(network.rig.command(words).arg(network.rig.sink()));
    let text = explain("records --explain --joined --address 10.0.0.4");
    assert!(text.contains("segments, between far and near.") && !text.contains("Not judged"), "{text}");
    let text = explain("records --explain --address 10.0.0.4");
    assert!(text.contains("the taps on the NAT's other side are left out"), "{text}");
}
