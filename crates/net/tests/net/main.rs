//! Links over loopback, with credentials made the way `crosstap init` makes them.

mod admin;
mod client;
mod direct;
mod relay;
mod trust;

use std::io::{self, ErrorKind};

use bytes::Bytes;
use crosstap_config::{Config, Credentials, NodeEntry, TapEntry};
use crosstap_net::{Identity, Service, Tls, TlsLink};
use futures::FutureExt;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

struct Cluster {
    config: Config,
    _dir: tempfile::TempDir,
}

impl Cluster {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let node = |(name, port): (&str, u16)| NodeEntry {
            name: name.into(),
            site: "main".into(),
            address: format!("127.0.0.1:{port}"),
            voter: port == 1,
            metrics: None,
        };
        let tap = |name: &str| TapEntry { name: name.into(), site: "main".into() };
        let nodes = [("n1", 1), ("N1", 2)].map(node).into();
        let taps = ["tap-A", "tap-a", "n1", "_x_1.b"].map(tap).into();
        crosstap_config::create(dir.path(), &Config { nodes, taps, ..Config::default() }).unwrap();
        Self { config: Config::load(dir.path()).unwrap(), _dir: dir }
    }

    fn credentials(&self, identity: &Identity) -> Credentials {
        self.config.credentials(identity).unwrap()
    }

    fn tls(&self, identity: &Identity) -> Tls {
        Tls::new(&self.credentials(identity)).unwrap()
    }

    async fn link(&self) -> (TlsLink, TlsLink) {
        let (near, far) = meet(&self.tls(&tap("tap-A")), &self.tls(&node("n1")), Service::Feed).await;
        (near.unwrap(), far.unwrap().2)
    }
}

fn node(name: &str) -> Identity {
    Identity::Node(name.into())
}

fn tap(name: &str) -> Identity {
    Identity::Tap(name.into())
}

/// `client` dials what it takes for node n1, and `server` answers.
async fn meet(
    client: &Tls,
    server: &Tls,
    service: Service,
) -> (io::Result<TlsLink>, io::Result<(Identity, Service, TlsLink)>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::join!(client.connect(&address, "n1", service), async {
        server.accept(listener.accept().await.unwrap().0).await
    })
}

#[tokio::test]
async fn each_party_is_known_by_its_certificate_and_gets_only_its_own_services() {
    use Service::*;
    let cluster = Cluster::new();
    let server = cluster.tls(&node("n1"));
    for identity in cluster.config.identities() {
        let allowed: &[Service] = match identity {
            Identity::Node(_) => &[Raft, Control, Copies],
            Identity::Tap(_) => &[Feed, Relay],
            Identity::Admin | Identity::Console => &[Admin, Connections],
        };
        for service in [Raft, Control, Copies, Feed, Admin, Connections, Relay] {
            let (near, far) = meet(&cluster.tls(&identity), &server, service).await;
            let expected = allowed.contains(&service).then(|| (identity.clone(), service));
            assert_eq!(
                near.err().map(|e| e.kind()),
                expected.is_none().then_some(ErrorKind::PermissionDenied)
            );
            assert_eq!(far.ok().map(|(identity, service, _)| (identity, service)), expected);
        }
    }
}

#[tokio::test]
async fn another_clusters_peer_is_turned_away() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (near, far) = meet(&ours.tls(&tap("tap-A")), &theirs.tls(&node("n1")), Service::Feed).await;
    assert!(near.unwrap_err().to_string().contains("another cluster"));
    assert!(far.is_err());

    // Trusting our authority gets a stranger as far as showing its own certificate.
    let mut stranger = theirs.credentials(&tap("tap-A"));
    stranger.authority = ours.credentials(&Identity::Admin).authority;
    let (near, far) = meet(&Tls::new(&stranger).unwrap(), &ours.tls(&node("n1")), Service::Feed).await;
    assert!(near.is_err());
    assert_eq!(far.unwrap_err().kind(), ErrorKind::PermissionDenied);
}

#[tokio::test]
async fn a_damaged_hash_key_opens_no_link_and_is_not_passed_on_by_a_renewal() {
    let damage = |path: std::path::PathBuf| {
        let mut text = std::fs::read_to_string(&path).unwrap();
        let at = text.rfind("\n-----END").unwrap() - 10;
        text.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
        std::fs::write(path, text).unwrap();
    };
    let (cluster, party) = (Cluster::new(), tap("tap-A"));
    let renew = || crosstap_config::renew(&cluster.config.dir, &party, crosstap_config::DEFAULT_VALIDITY);
    damage(cluster.config.credentials_path(&party));
    let (near, far) = meet(&cluster.tls(&party), &cluster.tls(&node("n1")), Service::Feed).await;
    assert!(far.is_err() && near.unwrap_err().to_string().contains("differ in their hash key"));
    renew().unwrap();
    cluster.link().await;

    damage(cluster.config.dir.join("ca/authority.pem"));
    assert!(renew().unwrap_err().to_string().contains("hash key"));
    cluster.link().await;
}

#[tokio::test]
async fn credentials_issued_later_are_accepted() {
    let cluster = Cluster::new();
    crosstap_config::issue(&cluster.config.dir, &tap("late"), crosstap_config::DEFAULT_VALIDITY).unwrap();
    let (_, far) = meet(&cluster.tls(&tap("late")), &cluster.tls(&node("n1")), Service::Feed).await;
    assert_eq!(far.unwrap().0, tap("late"));
}

#[tokio::test]
async fn plain_text_is_turned_away() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let refusal = Cluster::new().tls(&node("n1")).accept(listener.accept().await.unwrap().0).await;
    assert_eq!(refusal.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn only_the_named_node_can_be_the_server() {
    let cluster = Cluster::new();
    for impostor in [tap("n1"), Identity::Admin, node("N1")] {
        let (near, _) = meet(&cluster.tls(&tap("tap-A")), &cluster.tls(&impostor), Service::Feed).await;
        assert_eq!(near.unwrap_err().kind(), ErrorKind::PermissionDenied, "{impostor}");
    }
}

#[test]
fn a_tap_cannot_use_its_key_under_another_name() {
    let cluster = Cluster::new();
    for other in [tap("tap-a"), node("n1"), Identity::Admin] {
        let mut renamed = cluster.credentials(&tap("tap-A"));
        renamed.identity = other.clone();
        assert!(Tls::new(&renamed).err().unwrap().to_string().contains("issued to tap tap-A"));

        let mut borrowed = cluster.credentials(&other);
        borrowed.private_key = renamed.private_key;
        assert!(Tls::new(&borrowed).is_err());
    }
}

#[tokio::test]
async fn frames_of_any_size_arrive_whole_though_reads_are_cancelled() {
    let (near, far) = Cluster::new().link().await;
    let ((_, mut writer), (mut reader, _)) = (near.split(), far.split());
    let data: Bytes = (0..5_000_000u32).map(|at| (at % 251) as u8).collect();
    let lengths = [0, 1, 16_384, 5_000_000, 70_001];
    let send = async {
        for length in lengths {
            writer
                .send(&[data.slice(..length / 3), Bytes::new(), data.slice(length / 3..length)])
                .await
                .unwrap();
        }
        drop(writer);
    };
    let receive = async {
        let mut frames = Vec::new();
        loop {
            match reader.recv(data.len()).now_or_never().transpose().unwrap() {
                Some(Some(frame)) => frames.push(frame),
                Some(None) => return frames,
                None => tokio::task::yield_now().await,
            }
        }
    };
    assert!(tokio::join!(send, receive).1 == lengths.map(|length| data.slice(..length)));
}

#[tokio::test]
async fn an_oversized_frame_is_refused_from_its_header_alone() {
    let (near, far) = Cluster::new().link().await;
    let ((_, mut writer), (mut reader, _)) = (near.split(), far.split());
    // One poll sends the header of a frame of nearly 4 GiB, and what little of it the socket takes.
    let parts = vec![Bytes::from(vec![0; 1 << 20]); 4095];
    assert!(writer.send(&parts).now_or_never().is_none());
    let refusal = reader.recv(1 << 20).await.unwrap_err();
    assert_eq!(refusal.to_string(), "a frame of 4293918720 bytes exceeds the limit of 1048576");
}

#[tokio::test]
async fn a_frame_cut_short_is_an_error() {
    let (near, far) = Cluster::new().link().await;
    let ((_, mut writer), (mut reader, _)) = (near.split(), far.split());
    assert!(writer.send(&vec![Bytes::from(vec![0; 1 << 20]); 256]).now_or_never().is_none());
    drop(writer);
    assert_eq!(reader.recv(usize::MAX).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn a_link_that_is_given_up_ends_in_a_reset() {
    let cluster = Cluster::new();
    for (is_given_up, expected) in [(true, Err(ErrorKind::ConnectionReset)), (false, Ok(None))] {
        let (near, far) = cluster.link().await;
        let reset = near.resetter().unwrap();
        drop(near);
        if is_given_up {
            reset().unwrap()
        } else {
            drop(reset)
        }
        assert_eq!(far.split().0.recv(1).await.map_err(|error| error.kind()), expected);
    }
}
