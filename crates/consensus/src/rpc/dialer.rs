//! Sends requests to peers, over a pool of idle links.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crosstap_net::{Reader, Service, Tls, Writer};
use crosstap_timing::{NEW_LINK_US, OLD_LINK_US, PROPOSAL_US, SECOND};
use futures::future::{Either, select, select_ok};
use tokio::time::timeout;

use super::{Answer, Envelope, MAX_FRAME_BYTES, Request, Response};
use crate::Peer;
use crate::store::Store;
use crate::types::{Name, decode, encode};

const IDLE_LINKS_PER_PEER: usize = 4;

type Channel = (Reader, Writer);

pub struct Dialer {
    tls: Tls,
    store: Store,
    pub seeds: Vec<Peer>,
    idle: Mutex<HashMap<Name, Vec<Channel>>>,
}

impl Request {
    /// How long to wait on an old link before also trying a new one, and how long to wait in all.
    ///
    /// TCP backs off during a partition, so an old link can stay silent for seconds after it has healed.
    fn patience(&self) -> (Duration, Duration) {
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
        Self { tls, store, seeds, idle: Mutex::default() }
    }

    /// Sends a request, perhaps twice, and returns the first response. Cancelling it closes the links in use.
    pub async fn call(&self, peer: &Name, address: &str, request: &Request) -> io::Result<Response> {
        let (old_link, in_all) = request.patience();
        let on_new_link =
            || Box::pin(async { self.exchange(self.dial(peer, address).await?, request).await });
        let attempts = async {
            let Some(channel) = self.idle().get_mut(peer).and_then(Vec::pop) else {
                return on_new_link().await;
            };
            let mut on_old_link = pin!(self.exchange(channel, request));
            let outcome = timeout(old_link, &mut on_old_link).await;
            if let Ok(Ok(answered)) = outcome {
                return Ok(answered);
            }
            self.idle().remove(peer);
            if outcome.is_ok() {
                return on_new_link().await;
            }
            match select(on_old_link, on_new_link()).await {
                Either::Left((Ok(answered), _)) | Either::Right((Ok(answered), _)) => Ok(answered),
                Either::Left((Err(_), on_new_link)) => on_new_link.await,
                Either::Right((Err(error), _)) => Err(error),
            }
        };
        let silent =
            |_| io::Error::new(ErrorKind::TimedOut, format!("node {peer} at {address} does not answer"));
        let (answer, channel) = timeout(in_all, attempts).await.map_err(silent)??;
        let mut idle = self.idle();
        let links = idle.entry(peer.clone()).or_default();
        if links.len() < IDLE_LINKS_PER_PEER {
            links.push(channel);
        }
        answer.map_err(|refusal| io::Error::other(format!("node {peer} {refusal}")))
    }

    /// Tries the configured address beside the group's, so that a cluster can start after it has moved.
    async fn dial(&self, peer: &Name, address: &str) -> io::Result<Channel> {
        let seed = self.seeds.iter().find(|seed| seed.name == peer.as_str() && seed.address != address);
        let addresses = [address].into_iter().chain(seed.map(|seed| seed.address.as_str()));
        let attempts: Vec<_> = addresses
            .map(|address| Box::pin(self.tls.connect(address, peer.as_str(), Service::Raft)))
            .collect();
        Ok(select_ok(attempts).await?.0.split())
    }

    async fn exchange(
        &self,
        (mut reader, mut writer): Channel,
        request: &Request,
    ) -> io::Result<(Answer, Channel)> {
        let cluster = self.store.image().cluster();
        writer.send(&[encode(&Envelope { cluster, request })?]).await?;
        let frame = reader.recv(MAX_FRAME_BYTES).await?.ok_or(ErrorKind::UnexpectedEof)?;
        Ok((decode(&frame)?, (reader, writer)))
    }

    fn idle(&self) -> MutexGuard<'_, HashMap<Name, Vec<Channel>>> {
        self.idle.lock().expect("no panic happens under this lock")
    }
}
