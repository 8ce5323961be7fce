//! The `Copies` service: nodes store objects on each other's disks and read them back.
//!
//! A request is a frame with a [`CopyRequest`], and for a store a second frame with a stripe of the pack file. Requests are
//! pipelined and answered in order, each by one frame: a pack file for yes, and an empty frame for no. Of a
//! pack file's stripes only the last to arrive can get a yes. While a stripe comes in slowly, [`ARRIVING`] frames go ahead
//! of its answer.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use crosstap_cluster::node::STRIPES_AT_ONCE;
use crosstap_cluster::object::Object;
use crosstap_cluster::publish::MarkAnswer;
use crosstap_consensus::Consensus;
use crosstap_net::{Client, LinkReader, Retry, Service, Session, TargetNode, Tls, TlsLink};
use crosstap_protocol::admin::NodeSpec;
use crosstap_protocol::ids::ObjectKey;
use crosstap_protocol::messages;
use crosstap_timing::{COPY_NOTICE, Micros};
use futures::future::{FutureExt, join_all, try_join_all};
use futures::stream::{Stream, StreamExt, try_unfold};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::disk::Disk;
use crate::pack::{self, Pack};
use crate::replica::Replica;
use crate::sink::NodeSink;
use crate::stripes::{self, Joiner, Stripe};

const MAX_REQUEST_BYTES: usize = 1 << 10;
const MAX_PACK_BYTES: usize = u32::MAX as usize;

/// How many of one peer's requests are worked on at once.
const SERVED_AT_ONCE: usize = 8;

/// One commit's deltas and its files. While the disk has not taken them, the peer's next pack file stays unread.
const STORED_AT_ONCE: usize = 2;

/// A link that has had no call for this long is closed, or every pair of nodes would keep several.
const IDLE_LIMIT: Duration = Duration::from_secs(3);
/// The same for stores. It outlasts a wait for a tap, so that the commit after one needs no handshake.
const STORES_IDLE_LIMIT: Duration = Duration::from_secs(120);

/// Tells the asking side that its store is making progress, which starts its time limit afresh. To send it again would
/// only add to the load on a full link.
const ARRIVING: &[u8] = b"arriving";
/// Progress excuses no call that is older than this, or stores would pile up for a peer whose link only trickles.
const MOST_EXCUSED: Duration = Duration::from_secs(90);
/// A stripe that is unanswered for so long is not on the link.
const LONGEST_PLACE: Duration = crosstap_timing::OLD_LINK.to_duration();

#[derive(Serialize, Deserialize)]
pub enum CopyRequest {
    Store(Stripe),
    Fetch(ObjectKey),
    /// The reply is a [`MarkAnswer`], and no pack file.
    CheckMark(u64),
}

/// `note_arriving` is called at intervals while a pack file comes in slowly.
pub async fn serve(
    peer: &str,
    link: TlsLink,
    (disk, sink, consensus): (Disk, NodeSink, Consensus<Replica>),
    joiner: &Mutex<Joiner>,
    is_member: impl Fn() -> bool,
    note_arriving: impl Fn(Micros),
) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    let (started, mut replies) = mpsc::channel(SERVED_AT_ONCE);
    let stores = Arc::new(Semaphore::new(STORED_AT_ONCE));
    let read = async move {
        while let Some(frame) = reader.recv(MAX_REQUEST_BYTES).await? {
            // A key outlasts its node's retirement, and so can a link.
            if !is_member() {
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it is no member").into());
            }
            let (disk, sink, peer) = (disk.clone(), sink.clone(), peer.to_owned());
            let reply = match messages::decode(&frame)? {
                CopyRequest::Store(stripe) => {
                    let turn = stores.clone().acquire_owned().await?;
                    let tell_both_ends = |duration| {
                        note_arriving(duration);
                        // A full queue means that the peer still waits for an earlier answer, and not for this one.
                        if let Ok(place) = started.try_reserve() {
                            place.send(tokio::spawn(async { Some(vec![Bytes::from_static(ARRIVING)]) }));
                        }
                    };
                    let frame = receive_pack(&mut reader, tell_both_ends).await?;
                    let whole =
                        joiner.lock().unwrap().add(&peer, stripe, frame, crosstap_host::clock::steady());
                    tokio::spawn(async move {
                        let _turn = turn;
                        keep(whole?, &disk, &peer).await.then(|| pack::encode(&[]))
                    })
                }
                CopyRequest::Fetch(key) => {
                    let consensus = consensus.clone();
                    tokio::spawn(async move {
                        // Objects hold addresses, and the peer's key may have been revoked. A leader passes that on.
                        let has_leader = consensus.leader().borrow().is_some();
                        (has_leader || consensus.reaches_most_voters().await).then_some(())?;
                        Some(pack::encode(&[disk.read(key).await?]))
                    })
                }
                CopyRequest::CheckMark(mark) => {
                    tokio::spawn(
                        async move { Some(vec![messages::encode(&sink.answer(&peer, mark).await?)]) },
                    )
                }
            };
            started.send(reply).await?;
        }
        anyhow::Ok(())
    };
    let write = async move {
        while let Some(reply) = replies.recv().await {
            writer.send(&reply.await?.unwrap_or_default()).await?;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}

async fn receive_pack(reader: &mut LinkReader, note_arriving: impl Fn(Micros)) -> anyhow::Result<Bytes> {
    let began = crosstap_host::clock::steady();
    loop {
        let before_bytes = reader.partial_bytes();
        match timeout(COPY_NOTICE.to_duration(), reader.recv(MAX_PACK_BYTES)).await {
            Ok(frame) => return frame?.context("a pack file is missing"),
            Err(_) if reader.partial_bytes() > before_bytes => {
                note_arriving(crosstap_host::clock::steady() - began)
            }
            Err(_) => {}
        }
    }
}

/// Returns whether a peer's pack file is synced to this node's disk.
async fn keep(stripes: Vec<Bytes>, disk: &Disk, peer: &str) -> bool {
    let stored = async { anyhow::Ok(disk.write(Pack::check(stripes)?).await?) }.await;
    stored.inspect_err(|error| tracing::warn!("cannot store a copy for {peer}: {error}")).is_ok()
}

/// The asking side. Stores have their own links to each peer, so that a repair cannot hold up a commit.
pub struct Peers {
    client: Client,
    queues: HashMap<QueueKey, CallQueue>,
    stripe_places: Arc<Semaphore>,
}

struct CallQueue {
    calls: mpsc::UnboundedSender<Call>,
    session: AbortHandle,
}

#[derive(PartialEq, Eq, Hash)]
struct QueueKey {
    name: String,
    address: String,
    /// `None` for all but stores.
    lane: Option<usize>,
}

struct Call {
    frames: Vec<Vec<Bytes>>,
    patience: SilenceLimit,
    reply: oneshot::Sender<Bytes>,
}

struct SilenceLimit {
    /// How long the peer may be silent once the earlier calls are answered.
    limit: Duration,
    excused_until: Instant,
}

impl SilenceLimit {
    /// Waits for the first frame that is not [`ARRIVING`].
    async fn answer(self, frames: impl Stream<Item = io::Result<Bytes>>) -> anyhow::Result<Bytes> {
        let mut frames = std::pin::pin!(frames);
        loop {
            let frame = timeout(self.limit, frames.next()).await?.context("the peer closed the link")??;
            if frame != ARRIVING {
                return Ok(frame);
            }
            anyhow::ensure!(Instant::now() < self.excused_until, "a store only trickles");
        }
    }
}

impl Peers {
    pub fn new(tls: Tls) -> Peers {
        Peers {
            client: Client::new(tls, Service::Copies),
            queues: HashMap::new(),
            stripe_places: Arc::new(Semaphore::new(STRIPES_AT_ONCE)),
        }
    }

    /// With `stripe_bytes`, all stores together keep only [`STRIPES_AT_ONCE`] stripes of that size on their way.
    pub fn store(
        &mut self,
        node: &NodeSpec,
        objects: &[Object],
        stripe_bytes: Option<u64>,
    ) -> impl Future<Output = bool> + use<> {
        let len = objects.iter().map(|object| object.bytes.len() as u64).sum();
        let lanes =
            Vec::from_iter((0..stripes::lanes(len as usize)).map(|lane| self.queue(node, Some(lane))));
        let (lane_count, limit) = (lanes.len(), time_limit(Duration::from_secs(10), len));
        let send = move |lane: usize, (stripe, body)| {
            call(&lanes[lane], CopyRequest::Store(stripe), Some(body), limit)
        };
        let mut stripes = stripes::cut(rand::random(), pack::encode(objects), stripe_bytes);
        if stripe_bytes.is_none() {
            let replies =
                try_join_all((0..lane_count).cycle().zip(stripes).map(|(lane, stripe)| send(lane, stripe)));
            return async { replies.await.is_ok_and(|frames| frames.iter().any(|frame| !frame.is_empty())) }
                .left_future();
        }
        let (places, last) = (self.stripe_places.clone(), stripes.pop().expect("the empty one"));
        let (stripes, excused_until) = (Mutex::new(stripes.into_iter()), Instant::now() + MOST_EXCUSED);
        async move {
            let next = || stripes.lock().unwrap().next();
            let lane = async |lane| {
                while let Some(stripe) = next() {
                    in_a_place(&places, || send(lane, stripe))
                        .await
                        .ok()
                        .filter(|_| Instant::now() < excused_until)?;
                }
                Some(())
            };
            let are_sent = join_all((0..lane_count).map(lane)).await.iter().all(Option::is_some);
            are_sent && send(0, last).await.is_ok_and(|frame| !frame.is_empty())
        }
        .right_future()
    }

    /// Fails every store that is on its way. A node that comes back from a cut has several void commits to send, just
    /// when the others need their links for catching up.
    pub fn abandon_stores(&mut self) {
        self.queues.extract_if(|key, _| key.lane.is_some()).for_each(|(_, queue)| queue.session.abort());
    }

    pub fn fetch(
        &mut self,
        node: &NodeSpec,
        key: ObjectKey,
        len: u64,
    ) -> impl Future<Output = Option<Object>> + use<> {
        let reply = call(
            &self.queue(node, None),
            CopyRequest::Fetch(key),
            None,
            time_limit(Duration::from_secs(2), len),
        );
        async { pack::decode(reply.await.ok()?).ok()?.pop() }
    }

    /// Asks whether a peer's sink has this node's mark. `None` if the peer does not answer, or cannot read its sink.
    pub fn check_mark(
        &mut self,
        node: &NodeSpec,
        mark: u64,
        limit: Duration,
    ) -> impl Future<Output = Option<MarkAnswer>> + use<> {
        let reply = call(&self.queue(node, None), CopyRequest::CheckMark(mark), None, limit);
        async { messages::decode(&reply.await.ok()?).ok() }
    }

    /// Stores have a lane.
    fn queue(&mut self, node: &NodeSpec, lane: Option<usize>) -> mpsc::UnboundedSender<Call> {
        let key = QueueKey { name: node.name.clone(), address: node.address.clone(), lane };
        let queue = self.queues.entry(key).or_insert_with(|| {
            let (queue, calls) = mpsc::unbounded_channel();
            let idle_limit = if lane.is_some() { STORES_IDLE_LIMIT } else { IDLE_LIMIT };
            let session = CallSession { node: node.clone(), calls, first: None, idle_limit };
            CallQueue { calls: queue, session: tokio::spawn(self.client.clone().run(session)).abort_handle() }
        });
        queue.calls.clone()
    }
}

fn call(
    queue: &mpsc::UnboundedSender<Call>,
    request: CopyRequest,
    body: Option<Vec<Bytes>>,
    limit: Duration,
) -> oneshot::Receiver<Bytes> {
    let (reply, answer) = oneshot::channel();
    let _ = queue.send(Call {
        frames: [vec![messages::encode(&request)]].into_iter().chain(body).collect(),
        patience: SilenceLimit { limit, excused_until: Instant::now() + MOST_EXCUSED },
        reply,
    });
    answer
}

/// Starts a call once a place is free, and keeps that until the answer comes. A silent peer keeps none for long.
async fn in_a_place<F: Future + Unpin>(places: &Semaphore, start: impl FnOnce() -> F) -> F::Output {
    let place = places.acquire().await;
    let mut answer = start();
    if let Ok(answer) = timeout(LONGEST_PLACE, &mut answer).await {
        return answer;
    }
    drop(place);
    answer.await
}

/// Some seconds, and time to move `len` bytes at 10 MB/s.
fn time_limit(base: Duration, len: u64) -> Duration {
    base + Duration::from_micros(len / 10)
}

/// Connects when there is a call. When the link fails, so does every call that waits for it.
struct CallSession {
    node: NodeSpec,
    calls: mpsc::UnboundedReceiver<Call>,
    /// The call for which the link is being made.
    first: Option<Call>,
    idle_limit: Duration,
}

impl Session for CallSession {
    const RETRY: Retry = Retry::OnDemand;

    fn target(&self) -> TargetNode {
        TargetNode::new(&self.node.name, &self.node.address)
    }

    async fn wait_for_demand(&mut self) -> bool {
        self.first = self.calls.recv().await;
        self.first.is_some()
    }

    async fn use_link(&mut self, link: TlsLink, _: Duration) {
        if let Err(error) = send_calls(link, self.first.take(), &mut self.calls, self.idle_limit).await {
            self.fail_calls(error);
        }
    }

    fn handle_connect_error(&mut self, error: io::Error) {
        self.fail_calls(error.into());
    }
}

impl CallSession {
    /// A caller learns of the failure when its reply's sender is dropped.
    fn fail_calls(&mut self, error: anyhow::Error) {
        tracing::debug!("copies link to {}: {error}", self.node.name);
        self.first = None;
        while self.calls.try_recv().is_ok() {}
    }
}

async fn send_calls(
    link: TlsLink,
    first: Option<Call>,
    calls: &mut mpsc::UnboundedReceiver<Call>,
    idle_limit: Duration,
) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    let (sent, mut awaited) = mpsc::unbounded_channel();
    let write = async {
        let mut next = first;
        while let Some(Call { frames, patience, reply }) = next {
            sent.send((patience, reply))?;
            for frame in frames {
                writer.send(&frame).await?;
            }
            next = calls.recv().await;
        }
        anyhow::Ok(())
    };
    let read = async {
        loop {
            // Listening while idle notices a peer that has gone, before a call is lost to it.
            let (patience, reply) = tokio::select! {
                biased;
                Some(call) = awaited.recv() => call,
                _ = reader.recv(0) => anyhow::bail!("the peer closed the link"),
                () = sleep(idle_limit) => return Ok(()),
            };
            let frames = try_unfold(&mut reader, |reader| async move {
                Ok(reader.recv(MAX_PACK_BYTES).await?.map(|frame| (frame, reader)))
            });
            let _ = reply.send(patience.answer(frames).await?);
        }
    };
    tokio::select! {
        result = write => result,
        result = read => result,
    }
}

#[cfg(test)]
mod tests {
    use crosstap_config::{Config, NodeEntry};
    use crosstap_net::Identity;
    use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId};
    use tokio::net::TcpListener;

    use super::*;

    /// A peer whose answer takes twice the limit, and who sends so many notices on the way.
    async fn is_answered(notices: u32, excused_for: Duration) -> bool {
        let (start, limit) = (Instant::now(), Duration::from_millis(20));
        let frames = futures::stream::iter(1..=notices + 1).then(|count| async move {
            tokio::time::sleep_until(start + 2 * limit * count / (notices + 1)).await;
            Ok(Bytes::from_static(if count <= notices { ARRIVING } else { b"yes" }))
        });
        let answer = SilenceLimit { limit, excused_until: start + excused_for }.answer(frames).await;
        answer.is_ok_and(|frame| frame == "yes")
    }

    #[tokio::test]
    async fn a_stores_time_limit_does_not_run_while_its_bytes_move() {
        assert!(is_answered(7, MOST_EXCUSED).await);
        assert!(!is_answered(7, Duration::ZERO).await);
    }

    /// A peer on loopback, and the credentials for both ends.
    async fn peer() -> (NodeSpec, TcpListener, Tls) {
        let (listener, dir) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
        let (name, site, address) =
            ("n".to_owned(), "s".to_owned(), listener.local_addr().unwrap().to_string());
        let peer = NodeSpec { name: name.clone(), site: site.clone(), address: address.clone(), voter: true };
        let nodes = vec![NodeEntry { name: name.clone(), site, address, voter: true, metrics: None }];
        crosstap_config::create(dir.path(), &Config { nodes, ..Config::default() }).unwrap();
        let tls =
            Tls::new(&Config::load(dir.path()).unwrap().credentials(&Identity::Node(name)).unwrap()).unwrap();
        (peer, listener, tls)
    }

    #[tokio::test]
    #[should_panic(expected = "the store fails before its time limit")]
    async fn a_store_waits_for_a_peer_whose_disk_is_busy() {
        let (peer, listener, tls) = peer().await;
        let id = ObjectId {
            commit: CommitId { node: NodeId(0), epoch: 0, sequence: 1 },
            content: Content::File(0),
        };
        let mut peers = Peers::new(tls.clone());
        // It is larger than the kernel's buffers, and has a time limit of over 20 s.
        let stored = peers.store(&peer, &[Object::new(id, vec![0; 128 << 20].into())], None);
        tokio::spawn(async move {
            let mut unread = Vec::new();
            loop {
                unread.push(tls.accept(listener.accept().await.unwrap().0).await);
            }
        });
        assert!(
            timeout(Duration::from_secs(20), stored).await.is_err(),
            "the store fails before its time limit"
        );
    }

    #[tokio::test]
    async fn a_paced_store_sends_a_stripe_only_when_the_last_is_answered_and_arrives_whole() {
        let (peer, listener, tls) = peer().await;
        let commit = CommitId { node: NodeId(0), epoch: 1, sequence: 1 };
        let bytes = Bytes::from_iter((0..100_000).map(|at| (at % 251) as u8));
        let objects = [Object::new(ObjectId { commit, content: Content::File(0) }, bytes)];
        let mut peers = Peers::new(tls.clone());
        let stored = tokio::spawn(peers.store(&peer, &objects, Some(10_000)));
        let (_, _, link) = tls.accept(listener.accept().await.unwrap().0).await.unwrap();
        let ((mut reader, mut writer), mut joiner) = (link.split(), Joiner::default());
        let pack = loop {
            let request = messages::decode(&reader.recv(MAX_REQUEST_BYTES).await.unwrap().unwrap());
            let Ok(CopyRequest::Store(stripe)) = request else { panic!("it only stores") };
            let body = reader.recv(10_000).await.unwrap().unwrap();
            assert!(timeout(Duration::from_millis(10), reader.recv(MAX_PACK_BYTES)).await.is_err());
            match joiner.add("n", stripe, body, crosstap_timing::SteadyTime::ZERO) {
                Some(stripes) => break stripes.concat(),
                None => writer.send(&[]).await.unwrap(),
            }
        };
        assert!(pack == pack::encode(&objects).concat());
        writer.send(&pack::encode(&[])).await.unwrap();
        assert!(stored.await.unwrap());
    }

    #[tokio::test]
    async fn an_abandoned_store_fails_and_its_link_is_closed() {
        let (peer, listener, tls) = peer().await;
        let mut peers = Peers::new(tls.clone());
        let stored = peers.store(&peer, &[], None);
        let (_, _, link) = tls.accept(listener.accept().await.unwrap().0).await.unwrap();
        let (mut reader, mut writer) = link.split();
        reader.recv(MAX_PACK_BYTES).await.unwrap().unwrap();
        peers.abandon_stores();
        // A store that still waited would take this for success.
        let _ = writer.send(&[Bytes::from_static(&[1])]).await;
        assert!(!stored.await);
        while let Ok(Some(_)) = reader.recv(MAX_PACK_BYTES).await {}
    }
}
