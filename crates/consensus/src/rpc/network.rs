//! openraft's outgoing requests.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::{Dialer, Request, Response};
use crate::boot::CAMPAIGN_LIMIT;
use crate::types::{Address, Name, Snapshot, SnapshotData, Types, Vote};

#[derive(Clone)]
pub struct Network {
    dialer: Arc<Dialer>,
    /// This node's latest candidacy, and when it first asked anyone for that vote.
    campaign: Arc<Mutex<Option<(Vote, Instant)>>>,
}

impl Network {
    pub fn new(dialer: Arc<Dialer>) -> Self {
        Self { dialer, campaign: Arc::default() }
    }

    /// Whether answers to this candidacy still count. The first call for it starts its clock.
    fn campaign_is_open(&self, vote: &Vote) -> bool {
        let mut campaign = self.campaign.lock().expect("no panic happens under this lock");
        if campaign.as_ref().is_none_or(|(latest, _)| latest < vote) {
            *campaign = Some((vote.clone(), Instant::now()));
        }
        campaign.as_ref().is_some_and(|(latest, start)| latest == vote && start.elapsed() < CAMPAIGN_LIMIT)
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, peer: Name, address: &Address) -> Client {
        Client { network: self.clone(), peer, address: address.clone() }
    }
}

pub struct Client {
    network: Network,
    peer: Name,
    address: Address,
}

impl Client {
    async fn call(&self, request: Request) -> Result<Response, Unreachable<Types>> {
        self.network
            .dialer
            .call(&self.peer, &self.address, &request)
            .await
            .map_err(|error| Unreachable::new(&error))
    }

    async fn ask_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request).await? {
            Response::Vote(response) => Ok(response),
            _ => Err(mismatched().into()),
        }
    }
}

fn mismatched() -> Unreachable<Types> {
    Unreachable::new(&io::Error::other("the response does not match the request"))
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(Request::Append(request)).await? {
            Response::Append { result, has_slow_disk } => {
                if has_slow_disk {
                    self.network.dialer.slow_disks.note(&self.peer);
                }
                Ok(result.map_err(Into::into))
            }
            _ => Err(mismatched().into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Request::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote.clone();
        if self.network.campaign_is_open(&vote) {
            let response = self.ask_vote(Request::Vote(request)).await?;
            if self.network.campaign_is_open(&vote) {
                return Ok(response);
            }
        }
        Err(Unreachable::new(&io::Error::other("the campaign is over")).into())
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.call(Request::Snapshot(vote, snapshot.meta, snapshot.snapshot)) => match response? {
                Response::Snapshot(response) => Ok(response),
                _ => Err(mismatched().into()),
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::TransferLeader(request)).await? {
            Response::TransferLeader(response) => Ok(response),
            _ => Err(mismatched().into()),
        }
    }
}
