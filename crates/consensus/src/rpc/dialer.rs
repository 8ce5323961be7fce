//! Sends requests to peers, each kind with its own timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crosstap_net::{Client, LinkReader, LinkWriter, Pool, Service, TargetNode, Tls};
use crosstap_timing::{Micros, NEW_LINK, OLD_LINK, PROPOSAL};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Envelope, KnownTenures, MAX_FRAME_BYTES, RaftRequest, RaftResponse, RaftResult, Seats};
use crate::interface::Peer;
use crate::slow_disks::SlowDiskReports;
use crate::store::LogStore;
use crate::types::{Address, Name, decode, encode};

pub struct Dialer {
    client: Client,
    pool: Pool,
    store: LogStore,
    pub seeds: Vec<Peer>,
    pub own_address: Option<Address>,
    pub seats: Seats,
    pub slow_disks: SlowDiskReports,
    /// While it is set, no entry or heartbeat is sent, and those on their way are given up.
    pub is_mute: watch::Sender<bool>,
    /// Where else than in the group peers may be: by the configuration, or as they have said themselves.
    others: Mutex<BTreeMap<Name, BTreeSet<Address>>>,
}

/// How long a call waits on an old link before it also tries a new one, and how long it waits in all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CallTimeouts {
    pub old_link: Duration,
    pub in_all: Duration,
}

impl CallTimeouts {
    pub const REPORT: Self = Self::new(OLD_LINK, NEW_LINK);
    pub const PROPOSAL: Self = Self::new(OLD_LINK.times(2), PROPOSAL);

    const fn new(old_link: Micros, in_all: Micros) -> Self {
        Self { old_link: old_link.to_duration(), in_all: in_all.to_duration() }
    }
}

impl Dialer {
    pub fn new(me: &Name, tls: Tls, store: LogStore, seeds: Vec<Peer>) -> Self {
        let own_address = seeds.iter().find(|seed| seed.name == me.as_str()).map(|seed| seed.address.clone());
        let client = Client::new(tls, Service::Raft);
        let (pool, seats) = (Pool::new(client.clone()), Seats::new(me.clone()));
        let others = seeds.iter().map(|seed| (seed.name.as_str().into(), [seed.address.clone()].into()));
        let others = Mutex::new(others.collect());
        Self {
            client,
            pool,
            store,
            seeds,
            own_address,
            seats,
            slow_disks: SlowDiskReports::default(),
            is_mute: watch::Sender::new(false),
            others,
        }
    }

    /// A wrong address does no harm: the others are still tried, and the certificate says who answers.
    pub fn also_call(&self, peer: Name, address: Address) {
        self.others().entry(peer).or_default().insert(address);
    }

    /// The addresses that peers have in the configuration, or have given themselves.
    pub fn addresses(&self) -> Vec<(Name, Address)> {
        let others = self.others();
        others
            .iter()
            .flat_map(|(name, all)| all.iter().map(|address| (name.clone(), address.clone())))
            .collect()
    }

    fn others(&self) -> MutexGuard<'_, BTreeMap<Name, BTreeSet<Address>>> {
        self.others.lock().expect("no panic happens under this lock")
    }

    /// Sends a request, perhaps twice, and returns the first response. Cancelling it closes the links in use.
    pub async fn call(
        &self,
        peer: &Name,
        address: &str,
        request: &RaftRequest,
        patience: CallTimeouts,
    ) -> io::Result<RaftResponse> {
        let CallTimeouts { old_link, in_all } = patience;
        let target = self.target(peer, address);
        let call = self.pool.call(&target, old_link, |link| self.exchange(link, peer, request));
        let silent =
            |_| io::Error::new(ErrorKind::TimedOut, format!("node {peer} at {address} does not answer"));
        let answer = timeout(in_all, call).await.map_err(silent)??;
        answer.map_err(|refusal| io::Error::other(format!("node {peer} {refusal}")))
    }

    /// Whether a process that has the seat of `name` answers at this very address.
    pub async fn is_seated_at(&self, name: &Name, address: &str) -> bool {
        let ask = async {
            let link = self.client.connect(&TargetNode::new(name.as_str(), address)).await?;
            self.exchange(link.split(), name, &RaftRequest::Report).await
        };
        // Every start waits this long where a host cannot call its own address. Elsewhere an incumbent is likelier.
        let links = if self.own_address.as_deref() == Some(address) { 1 } else { 2 };
        let answer = timeout(NEW_LINK.times(links).to_duration(), ask).await;
        matches!(answer, Ok(Ok((Ok(RaftResponse::Report(report)), _))) if report.tenure.is_some())
    }

    /// Tries the configured address beside the group's, so that a cluster can start after it has moved.
    fn target(&self, peer: &Name, address: &str) -> TargetNode {
        let others = self.others();
        others
            .get(peer)
            .into_iter()
            .flatten()
            .fold(TargetNode::new(peer.as_str(), address), |target, at| target.or_at(at))
    }

    async fn exchange(
        &self,
        (mut reader, mut writer): (LinkReader, LinkWriter),
        peer: &Name,
        request: &RaftRequest,
    ) -> io::Result<(RaftResult, (LinkReader, LinkWriter))> {
        let (cluster, seats) =
            (self.store.image().cluster(), self.seats.tell(peer, request.tells_of_all_seats()));
        let address = self.own_address.clone().filter(|_| seats.own.is_some());
        writer.send(&[encode(&Envelope { cluster, address, seats, request })?]).await?;
        let frame = reader.recv(MAX_FRAME_BYTES).await?.ok_or(ErrorKind::UnexpectedEof)?;
        let (word, answer): (KnownTenures, RaftResult) = decode(&frame)?;
        self.seats.hear(&word);
        if matches!(answer, Ok(RaftResponse::Aside)) || self.seats.has_lost(peer, word.own) {
            // Or it might win every race against the process that has the seat.
            self.others().remove(peer);
            return Err(io::Error::other(format!(
                "a process answered that is not node {peer} any more, or not yet"
            )));
        }
        Ok((answer, (reader, writer)))
    }
}
