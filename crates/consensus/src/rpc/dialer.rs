//! Sends requests to peers, each kind with its own timeouts.

use std::io::{self, ErrorKind};
use std::time::Duration;

use crosstap_net::{Client, Pool, Reader, Service, Target, Tls, Writer};
use crosstap_timing::{NEW_LINK_US, OLD_LINK_US, PROPOSAL_US, SECOND};
use tokio::time::timeout;

use super::{Answer, Envelope, MAX_FRAME_BYTES, Request, Response};
use crate::Peer;
use crate::store::Store;
use crate::types::{Name, decode, encode};

pub struct Dialer {
    pool: Pool,
    store: Store,
    pub seeds: Vec<Peer>,
}

impl Request {
    /// How long to wait on an old link before also trying a new one, and how long to wait in all.
    fn timeouts(&self) -> (Duration, Duration) {
        let (old_link_us, in_all_us) = match self {
            Self::Report => (OLD_LINK_US, NEW_LINK_US),
            Self::Propose(_) => (2 * OLD_LINK_US, PROPOSAL_US),
            Self::Snapshot(..) => (2 * OLD_LINK_US, 10 * SECOND),
            Self::Append(_) | Self::PreVote(_) | Self::Vote(_) | Self::TransferLeader(_) => {
                (OLD_LINK_US, 2 * NEW_LINK_US)
            }
        };
        (Duration::from_micros(old_link_us), Duration::from_micros(in_all_us))
    }
}

impl Dialer {
    pub fn new(tls: Tls, store: Store, seeds: Vec<Peer>) -> Self {
        Self { pool: Pool::new(Client::new(tls, Service::Raft)), store, seeds }
    }

    /// Sends a request, perhaps twice, and returns the first response. Cancelling it closes the links in use.
    pub async fn call(&self, peer: &Name, address: &str, request: &Request) -> io::Result<Response> {
        let (old_link, in_all) = request.timeouts();
        let target = self.target(peer, address);
        let call = self.pool.call(&target, old_link, |link| self.exchange(link, request));
        let silent =
            |_| io::Error::new(ErrorKind::TimedOut, format!("node {peer} at {address} does not answer"));
        let answer = timeout(in_all, call).await.map_err(silent)??;
        answer.map_err(|refusal| io::Error::other(format!("node {peer} {refusal}")))
    }

    /// Tries the configured address beside the group's, so that a cluster can start after it has moved.
    fn target(&self, peer: &Name, address: &str) -> Target {
        let seeds = self.seeds.iter().filter(|seed| seed.name == peer.as_str());
        seeds.fold(Target::new(peer.as_str(), address), |target, seed| target.or_at(&seed.address))
    }

    async fn exchange(
        &self,
        (mut reader, mut writer): (Reader, Writer),
        request: &Request,
    ) -> io::Result<(Answer, (Reader, Writer))> {
        let cluster = self.store.image().cluster();
        writer.send(&[encode(&Envelope { cluster, request })?]).await?;
        let frame = reader.recv(MAX_FRAME_BYTES).await?.ok_or(ErrorKind::UnexpectedEof)?;
        Ok((decode(&frame)?, (reader, writer)))
    }
}
