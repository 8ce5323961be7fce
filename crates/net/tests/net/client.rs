//! When a client connects again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crosstap_net::{Client, Pool, Retry, Service, Session, TargetNode, TlsLink};
use crosstap_timing::NEW_LINK;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{Cluster, node, tap};

/// What the server does with a connection.
#[derive(Clone, Copy)]
enum Treatment {
    Close,
    /// Keeps it open, and never starts the handshake.
    Hang,
    /// Answers this many frames with the connection's number, and then falls silent.
    Answer(usize),
}

/// A node n1 that treats its connections as listed, and the number of connections that it has had.
async fn serve(treatments: &'static [Treatment]) -> (Client, TargetNode, Arc<AtomicUsize>) {
    let (cluster, listener) = (Cluster::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let target = TargetNode::new("n1", &listener.local_addr().unwrap().to_string());
    let (tls, accepted) = (cluster.tls(&node("n1")), Arc::new(AtomicUsize::new(0)));
    let count = accepted.clone();
    tokio::spawn(async move {
        loop {
            let (socket, tls) = (listener.accept().await.unwrap().0, tls.clone());
            let number = count.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(async move {
                match treatments[number.min(treatments.len() - 1)] {
                    Treatment::Close => {}
                    Treatment::Hang => std::future::pending().await,
                    Treatment::Answer(frames) => {
                        let (mut reader, mut writer) = tls.accept(socket).await.unwrap().2.split();
                        for _ in 0..frames {
                            reader.recv(0).await.unwrap();
                            writer.send(&[vec![number as u8].into()]).await.unwrap();
                        }
                        std::future::pending().await
                    }
                }
            });
        }
    });
    (Client::new(cluster.tls(&tap("tap-A")), Service::Feed), target, accepted)
}

/// Asks for a link `demands` times, and notes what it gets.
struct Recorder<'a, const PERSISTENT: bool> {
    target: TargetNode,
    demands: usize,
    events: &'a mut Vec<&'static str>,
}

impl<const PERSISTENT: bool> Session for Recorder<'_, PERSISTENT> {
    const RETRY: Retry = if PERSISTENT { Retry::Persistent } else { Retry::OnDemand };

    fn target(&self) -> TargetNode {
        self.target.clone()
    }

    async fn wait_for_demand(&mut self) -> bool {
        self.demands.checked_sub(1).map(|left| self.demands = left).is_some()
    }

    async fn use_link(&mut self, _: TlsLink, _: Duration) {
        self.events.push("link");
    }

    fn handle_connect_error(&mut self, error: io::Error) {
        self.events.push(if error.kind() == io::ErrorKind::TimedOut { "timeout" } else { "error" });
    }
}

const FLAKY: &[Treatment] = &[Treatment::Close, Treatment::Hang, Treatment::Answer(0)];

#[tokio::test]
async fn on_demand_each_demand_gets_one_attempt() {
    let ((client, target, _), mut events) = (serve(FLAKY).await, Vec::new());
    client.run(Recorder::<false> { target, demands: 3, events: &mut events }).await;
    assert_eq!(events, ["error", "timeout", "link"]);
}

#[tokio::test]
async fn a_persistent_client_does_not_wait_for_an_attempt_that_hangs() {
    let ((client, target, _), mut events) = (serve(FLAKY).await, Vec::new());
    client.run(Recorder::<true> { target, demands: 2, events: &mut events }).await;
    assert_eq!(events, ["error", "link", "link"]);
}

#[tokio::test]
async fn attempts_that_hang_do_not_pile_up() {
    let ((client, target, accepted), mut events) = (serve(&[Treatment::Hang]).await, Vec::new());
    let run = client.run(Recorder::<true> { target, demands: 1, events: &mut events });
    assert!(tokio::time::timeout(Duration::from_millis(3800), run).await.is_err());
    assert!(accepted.load(Ordering::Relaxed) <= 2);
}

#[tokio::test]
async fn a_cut_that_heals_brings_one_handshake_and_a_second_only_once_that_is_overdue() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    // While this one waits to be accepted, the kernel drops further SYNs.
    let waiting = TcpStream::connect(address).await.unwrap();
    let client = Client::new(Cluster::new().tls(&tap("tap-A")), Service::Feed);
    let (target, mut events) = (TargetNode::new("n1", &address.to_string()), Vec::new());
    let heal = async {
        tokio::time::sleep(NEW_LINK.to_duration() + Duration::from_millis(200)).await;
        drop(waiting);
        let (healed_at, mut handshakes) = (Instant::now(), Vec::new());
        while handshakes.len() < 2 {
            let (link, _) = listener.accept().await.unwrap();
            handshakes.extend(matches!(link.peek(&mut [0]).await, Ok(1)).then_some(link));
        }
        healed_at.elapsed()
    };
    tokio::select! {
        () = client.run(Recorder::<true> { target, demands: 1, events: &mut events }) => unreachable!(),
        second_after = heal => assert!(second_after >= NEW_LINK.to_duration(), "{second_after:?}"),
    }
}

#[tokio::test]
async fn a_pool_uses_a_link_again_and_replaces_one_that_falls_silent() {
    let (client, target, accepted) = serve(&[Treatment::Answer(2)]).await;
    let pool = Pool::new(client);
    let call = |old_link_wait| {
        pool.call(&target, old_link_wait, |(mut reader, mut writer)| async move {
            writer.send(&[Bytes::new()]).await?;
            Ok((reader.recv(1).await?.unwrap()[0], (reader, writer)))
        })
    };
    let (long, short) = (Duration::from_secs(60), Duration::from_millis(10));
    let mut answered_on = Vec::new();
    for old_link_wait in [long, long, short, long] {
        answered_on.push(call(old_link_wait).await.unwrap());
    }
    assert_eq!((answered_on, accepted.load(Ordering::Relaxed)), (vec![0, 0, 1, 1], 2));
}

#[tokio::test]
async fn a_pool_closes_its_link_to_a_node_that_has_left() {
    let (cluster, listener) = (Cluster::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let pool = Pool::new(Client::new(cluster.tls(&tap("tap-A")), Service::Feed));
    let address = listener.local_addr().unwrap().to_string();
    let call = async |name| {
        let (target, keep) = (TargetNode::new(name, &address), |link| async { Ok(((), link)) });
        pool.call(&target, Duration::from_secs(60), keep).await.unwrap();
    };
    let accept = async |name| {
        cluster.tls(&node(name)).accept(listener.accept().await.unwrap().0).await.unwrap().2.split()
    };
    let ((), (mut reader, mut writer)) = tokio::join!(call("n1"), accept("n1"));
    let ((), _stays) = tokio::join!(call("N1"), accept("N1"));
    writer.finish().await.unwrap();
    let calls = async {
        for _ in 0..2000 {
            call("N1").await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        frame = reader.recv(0) => assert!(!matches!(frame, Ok(Some(_)))),
        () = calls => panic!("the link stays open"),
    }
}
