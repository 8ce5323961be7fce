//! Sends 2 GB over one loopback link, with both ends on one thread, and prints the rate per CPU-second.

use bytes::Bytes;
use crosstap_config::{Config, NodeEntry};
use crosstap_net::{Identity, Service, Tls};
use crosstap_testkit::thread_cpu_time;
use tokio::net::TcpListener;

const TOTAL_BYTES: usize = 2_000_000_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let dir = tempfile::tempdir()?;
    let node = NodeEntry {
        name: "n".into(),
        site: "s".into(),
        address: address.clone(),
        voter: true,
        metrics: None,
    };
    crosstap_config::create(dir.path(), &Config { nodes: vec![node], ..Config::default() })?;
    let tls = Tls::new(&Config::load(dir.path())?.credentials(&Identity::Node("n".into()))?)?;
    let accept = async { tls.accept(listener.accept().await?.0).await };
    let (near, (_, _, far)) = tokio::try_join!(tls.connect(&address, "n", Service::Copies), accept)?;
    let ((_, mut writer), (mut reader, _)) = (near.split(), far.split());

    for (parts, part_bytes) in [(50, 400), (50, 15_000), (1, 8_000_000)] {
        let frame = vec![Bytes::from(vec![1; part_bytes]); parts];
        let began = thread_cpu_time();
        for _ in 0..TOTAL_BYTES / (parts * part_bytes) {
            let ((), received) = tokio::try_join!(writer.send(&frame), reader.recv(usize::MAX))?;
            assert_eq!(received.map(|frame| frame.len()), Some(parts * part_bytes));
        }
        let rate = TOTAL_BYTES as f64 / 1e6 / (thread_cpu_time() - began).as_secs_f64();
        println!(
            "frames of {parts} x {part_bytes} B: {rate:.0} MB per CPU-second, sender and receiver together"
        );
    }
    Ok(())
}
