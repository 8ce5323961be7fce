//! Nodes that are as far apart as they may be.

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use crosstap_config::{Config, NodeEntry, TapEntry};
use crosstap_export::Labels;
use crosstap_net::AdminClient;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::*;

const ROUND_TRIP: Duration = Duration::from_millis(300);

/// Passes connections on to `target` as a long line would. TCP's own handshake costs a round trip too.
async fn relay(listener: TcpListener, target: SocketAddr) {
    while let Ok((near, _)) = listener.accept().await {
        tokio::spawn(async move {
            sleep(ROUND_TRIP).await;
            let far = TcpStream::connect(target).await?;
            near.set_nodelay(true).and(far.set_nodelay(true))?;
            let (near, far) = (near.into_split(), far.into_split());
            tokio::join!(delay(near.0, far.1), delay(far.0, near.1));
            std::io::Result::Ok(())
        });
    }
}

async fn delay(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
    let (line, mut arriving) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        let mut bytes = vec![0; 64 << 10];
        while let Ok(len @ 1..) = from.read(&mut bytes).await
            && line.send((Instant::now() + ROUND_TRIP / 2, bytes[..len].to_vec())).is_ok()
        {}
    };
    let write = async move {
        while let Some((due, bytes)) = arriving.recv().await {
            sleep_until(due).await;
            if to.write_all(&bytes).await.is_err() {
                break;
            }
        }
    };
    tokio::join!(read, write);
}

#[test]
fn a_cluster_forms_and_outlives_its_leader_at_a_300_ms_round_trip() {
    let (runtime, dir) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let ports = [(); 3].map(|()| crosstap_local::reserve_port().unwrap());
    let entry = |node: usize| {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        runtime.spawn(relay(listener, ports[node].local_addr().unwrap()));
        NodeEntry { name: format!("n{node}"), site: format!("s{node}"), address, voter: true, metrics: None }
    };
    let profile = "carrier,taps=2,pps=2k,packets=20,duration=3s";
    let taps = crosstap_traffic::Traffic::new(&profile.parse().unwrap()).tap_names();
    let taps = taps.into_iter().map(|name| TapEntry { name, site: "s0".into() }).collect();
    let cluster = dir.path().join("cluster");
    let settings = Config { shards: 12, nodes: (0..3).map(entry).collect(), taps, ..Config::default() };
    crosstap_config::create(&cluster, &settings).unwrap();
    let config = Config::load(&cluster).unwrap();
    let start = |node: usize| {
        let listen = ports[node].local_addr().unwrap();
        let mut command =
            crosstap(&format!("node --name n{node} --listen {listen} --memory 256MiB --workers 1"));
        command.arg("--config").arg(&cluster).arg("--data").arg(dir.path().join(format!("n{node}")));
        Job::start(command.arg("--exit-with-parent").stdin(Stdio::piped()))
    };
    let mut nodes: Vec<_> = (0..3).map(start).collect();
    let admin = AdminClient::new(&config).unwrap();
    let wait_for = |what: &str, up: usize, finished: bool| {
        let polling = async {
            loop {
                match admin.status_now().await {
                    Ok(status)
                        if status.ready
                            && status.nodes.iter().filter(|node| node.up).count() == up
                            && status.finished == finished =>
                    {
                        return status;
                    }
                    _ => sleep(ROUND_TRIP).await,
                }
            }
        };
        runtime.block_on(async { timeout(LIMIT, polling).await }).expect(what)
    };

    let leader = wait_for("the cluster forms", 3, false).leader.unwrap();
    drop(nodes.remove(config.nodes.iter().position(|node| node.name == leader).unwrap()));
    let counters = succeed(crosstap(&format!("replay --generate {profile} --config")).arg(&cluster));
    let totals = wait_for("the other two export everything", 2, true).totals;
    let records = read(config.sink.as_ref(), &mut Labels::default());
    assert!(totals.packets > 1000 && totals.partial_records == 0, "{totals:?}");
    assert_eq!([printed_counter(&counters, "read"), sightings(&records)], [totals.packets; 2]);
}
