//! What the key of a retired tap or node can still do to a node.

use std::time::Duration;

use crosstap_config::Identity;
use crosstap_net::{Client, LinkReader, LinkWriter, Service, TargetNode, Tls};
use crosstap_protocol::clock::{ClockId, ClockSample};
use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ObjectKey, ShardId};
use crosstap_protocol::messages::{self, Data, Heartbeat, Hello, Introduction, Part, ToNode, ToTap};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};
use tokio::time::timeout;

use crate::harness::*;

fn rig() -> Rig {
    let rig = Rig::start(1, &["good", "retired"], Duration::from_secs(2));
    succeed(&mut rig.command("admin retire-tap retired"));
    rig
}

async fn connect(rig: &Rig, tap: &str) -> (LinkReader, LinkWriter) {
    let config = &rig.cluster.config;
    let tls = Tls::new(&config.credentials(&Identity::Tap(tap.into())).unwrap()).unwrap();
    let target = TargetNode::new(&config.nodes[0].name, &config.nodes[0].address);
    let (mut reader, writer) = Client::new(tls, Service::Feed).connect(&target).await.unwrap().split();
    let _: Introduction = messages::decode(&reader.recv(1 << 20).await.unwrap().unwrap()).unwrap();
    (reader, writer)
}

/// `None` once the link has ended.
async fn next(reader: &mut LinkReader) -> Option<ToTap> {
    let frame = timeout(LIMIT, reader.recv(1 << 20)).await.unwrap().ok()??;
    Some(messages::decode(&frame).unwrap())
}

async fn ends(mut reader: LinkReader) {
    timeout(LIMIT, async { while next(&mut reader).await.is_some() {} }).await.expect("the link stays open");
}

fn hello(rig: &Rig) -> ToNode {
    let config = &rig.cluster.config;
    ToNode::Hello(Hello {
        feed: 1,
        live: true,
        shards: config.shards,
        step: Micros::from_duration(config.batch),
        max_skew: Micros::from_duration(config.max_skew),
        span: None,
    })
}

fn clock_of(host: u64) -> ToNode {
    let clock = ClockSample {
        id: ClockId { host, process: host },
        wall: crosstap_agent::wall_time(),
        jump: SignedMicros::ZERO,
        steady_for: Micros::ZERO,
    };
    ToNode::Heartbeat(Heartbeat { clock: Some(clock), ..Heartbeat::default() })
}

#[test]
fn it_has_no_say_in_the_time() {
    let rig = rig();
    block_on(async {
        let mut links = Vec::new();
        for (tap, says_hello) in [("retired", false), ("retired", true), ("good", true)] {
            let (reader, mut writer) = connect(&rig, tap).await;
            if says_hello {
                writer.send(&hello(&rig).encode()).await.unwrap();
            }
            links.push((reader, writer));
        }
        let mut heard = 0;
        while heard < 4 {
            for (host, (_, writer)) in (0..).zip(&mut links) {
                _ = writer.send(&clock_of(host).encode()).await;
            }
            if let ToTap::Clocks(clocks) = next(&mut links[2].0).await.unwrap() {
                assert!(clocks.taps.iter().all(|tap| tap.id.host == 2), "{clocks:?}");
                heard += clocks.taps.len();
            }
        }
    });
}

#[test]
fn it_gets_a_small_frame_and_a_deadline() {
    let rig = rig();
    block_on(async {
        let (silent, _writer) = connect(&rig, "retired").await;
        let (rejected, mut greeter) = connect(&rig, "retired").await;
        greeter.send(&hello(&rig).encode()).await.unwrap();
        let (large, mut writer) = connect(&rig, "retired").await;
        let (gaps, slice) = Default::default();
        let parts = vec![Part { shard: ShardId(0), covers: MICROSECOND, gaps, slice, packets: 0 }; 10_000];
        _ = writer
            .send(
                &ToNode::Data(Data {
                    step_start: CaptureTime::ZERO,
                    settled: CaptureTime::ZERO,
                    is_steered: false,
                    parts,
                })
                .encode(),
            )
            .await;
        for reader in [large, silent, rejected] {
            ends(reader).await;
        }
    });
    let began = std::time::Instant::now();
    while !rig.cluster.nodes[0].output().contains("exceeds the limit of 4096") {
        assert!(began.elapsed() < LIMIT, "the large frame was read");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_nodes_key_fetches_nothing_once_it_is_retired_even_on_an_open_link() {
    let mut rig = Rig::start(2, &[""; 0], Duration::from_secs(1));
    succeed(&mut rig.command("admin drain-node n2"));
    rig.cluster.nodes[1].kill().unwrap();
    let config = &rig.cluster.config;
    let tls = Tls::new(&config.credentials(&Identity::Node("n2".into())).unwrap()).unwrap();
    let (client, target) =
        (Client::new(tls, Service::Copies), TargetNode::new("n1", &config.nodes[0].address));
    let is_answered = async |(reader, writer): &mut (LinkReader, LinkWriter)| {
        let commit = CommitId { node: NodeId(0), epoch: 0, sequence: 1 };
        let key = ObjectKey { id: ObjectId { commit, content: Content::File(0) }, checksum: 0 };
        // A fetch is the second kind of request.
        _ = writer.send(&[messages::encode(&(1u8, key))]).await;
        matches!(timeout(LIMIT, reader.recv(1 << 20)).await.unwrap(), Ok(Some(_)))
    };
    rig.cluster.block_on(async {
        let mut open = client.connect(&target).await.unwrap().split();
        assert!(is_answered(&mut open).await);
        succeed(&mut rig.command("admin retire-node n2"));
        assert!(!is_answered(&mut open).await);
        assert!(!is_answered(&mut client.connect(&target).await.unwrap().split()).await);
    });
}

#[test]
fn an_agent_that_restarts_in_an_outage_does_not_feed_a_cluster_that_a_retired_node_has_founded() {
    let mut rig = Rig::start(2, &["a"], Duration::from_secs(1));
    succeed(&mut rig.command("admin drain-node n2"));
    succeed(&mut rig.command("admin retire-node n2"));
    rig.cluster.nodes[1].kill().unwrap();
    let start_agent = |rig: &Rig| {
        Job::start(
            &mut rig
                .command("tap --name a --generate demo,taps=1,pps=1k,established=10 --live --spool spool"),
        )
    };
    let agent = start_agent(&rig);
    rig.cluster.wait_for("hear its tap", LIMIT, |status| status.totals.packets > 0).unwrap();
    let counted = rig.cluster.status().unwrap().totals.packets;
    drop(agent);
    rig.cluster.nodes[0].kill().unwrap();

    let (config, trial) = (&rig.cluster.config, rig.dir.path().join("trial"));
    let init = format!("--shards {} --tap a --node n2={}", config.shards, config.nodes[1].address);
    succeed(crosstap(&format!("init {init}")).arg(&trial));
    succeed(std::process::Command::new("cp").arg("-a").args([&config.dir.join("credentials"), &trial]));
    let _stranger = Job::start(crosstap("node --name n2 --workers 1 --memory 256MiB --config").arg(&trial));
    let agent = start_agent(&rig);
    let began = std::time::Instant::now();
    while !agent.has_printed("it is in another cluster than this tap feeds") {
        let said = agent.process.output();
        assert!(
            !said.contains("reached the cluster") && !said.contains("turned"),
            "it obeys the stranger: {said}"
        );
        assert!(began.elapsed() < LIMIT, "{said}");
        std::thread::sleep(Duration::from_millis(50));
    }
    rig.cluster.nodes[0].start().unwrap();
    rig.cluster
        .wait_for("hear its tap again", LIMIT, |status| status.totals.packets > counted + 3000)
        .unwrap();
}
