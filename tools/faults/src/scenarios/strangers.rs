//! Callers with the wrong credentials or malformed messages, aimed at this run's own nodes.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use crosstap_config::{Config, Identity, NodeEntry};
use crosstap_net::{Service, Tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::steps::FAULT_AT;
use crate::rig::Rig;

const HANG_UP: Duration = Duration::from_secs(15);
const NONSENSE: Bytes = Bytes::from_static(&[0xff; 4096]);
/// More than any service takes, as many references to one block.
const OVERSIZED_MIB: usize = 3 << 10;

pub fn call(rig: &mut Rig) -> anyhow::Result<()> {
    let foreign_dir = rig.dir.join("foreign");
    crosstap_config::create(&foreign_dir, &rig.config)?;
    rig.at(FAULT_AT);
    rig.failure("wrong certificates, and malformed and oversized messages")?;
    let (tap, peer) = (Identity::Tap(rig.last_tap()), Identity::Node(rig.config.nodes[0].name.clone()));
    let node_services = [Service::Raft, Service::Control, Service::Copies];
    let tls = |identity| anyhow::Ok(Tls::new(&rig.config.credentials(identity)?)?);
    // The caller trusts the nodes' authority, so any refusal comes from the nodes.
    let mut foreign = Config::load(&foreign_dir)?.credentials(&tap)?;
    foreign.authority = rig.config.credentials(&tap)?.authority;
    let (foreign, own) = (Tls::new(&foreign)?, tls(&tap)?);
    rig.runtime.block_on(async {
        for node in &rig.config.nodes[1..] {
            speak_without_tls(node).await?;
            let trespassers =
                node_services.into_iter().chain([Service::Admin]).map(|service| (&own, service));
            for (tls, service) in trespassers.chain([(&foreign, Service::Feed)]) {
                let link = tls.connect(&node.address, &node.name, service).await;
                ensure!(link.is_err(), "{} let a trespasser use {service:?}", node.name);
            }
            let callers = node_services.map(|service| (&peer, service)).into_iter();
            for (identity, service) in
                callers.chain([(&tap, Service::Feed), (&Identity::Admin, Service::Admin)])
            {
                let oversized = vec![Bytes::from(vec![0; 1 << 20]); OVERSIZED_MIB];
                for frame in [vec![NONSENSE], oversized] {
                    let sent = send_bad_frame(&tls(identity)?, node, service, &frame).await;
                    sent.with_context(|| format!("{} with {service:?}, {} parts", node.name, frame.len()))?;
                }
            }
        }
        Ok(())
    })
}

async fn speak_without_tls(node: &NodeEntry) -> anyhow::Result<()> {
    let mut socket = TcpStream::connect(&node.address).await?;
    socket.write_all(&NONSENSE).await?;
    timeout(HANG_UP, socket.read_to_end(&mut Vec::new())).await.map(drop).context("a plain link stayed open")
}

async fn send_bad_frame(
    tls: &Tls,
    node: &NodeEntry,
    service: Service,
    frame: &[Bytes],
) -> anyhow::Result<()> {
    let (mut reader, mut writer) = tls.connect(&node.address, &node.name, service).await?.split();
    let until_closed = async {
        _ = writer.send(frame).await;
        while let Ok(Some(_)) = reader.recv(1 << 20).await {}
    };
    timeout(HANG_UP, until_closed).await.context("the link stayed open")
}
