//! openraft's outgoing requests.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use crosstap_net::Background;
use crosstap_timing::{NEW_LINK, ROUND_TRIP};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::watch;

use super::{CallTimeouts, Dialer, RaftRequest, RaftResponse};
use crate::boot::CAMPAIGN_LIMIT;
use crate::types::{Address, Name, Snapshot, SnapshotData, Types, Vote};

#[derive(Clone)]
pub struct Network {
    dialer: Arc<Dialer>,
    voters: watch::Receiver<Vec<String>>,
    /// Calls to nodes without a vote give way, since a leader keeps its office only while its calls to voters are quick.
    learner_calls: Arc<Background>,
    /// This node's latest candidacy, and when it first asked anyone for that vote.
    campaign: Arc<Mutex<Option<(Vote, Instant)>>>,
}

impl Network {
    pub fn new(dialer: Arc<Dialer>, voters: watch::Receiver<Vec<String>>) -> Self {
        Self { dialer, voters, learner_calls: Arc::default(), campaign: Arc::default() }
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
    type Network = RaftClient;

    async fn new_client(&mut self, peer: Name, address: &Address) -> RaftClient {
        RaftClient { network: self.clone(), peer, address: address.clone(), most_entries: usize::MAX }
    }
}

pub struct RaftClient {
    network: Network,
    peer: Name,
    address: Address,
    /// For one request. It falls when one runs out of time, since the link may be too slow for it.
    most_entries: usize,
}

impl RaftClient {
    async fn call(
        &self,
        request: RaftRequest,
        option: &RPCOption,
    ) -> Result<RaftResponse, Unreachable<Types>> {
        let Network { dialer, voters, learner_calls, .. } = &self.network;
        let call = dialer.call(&self.peer, &self.address, &request, patience(&request, option));
        let is_voter = voters.borrow().iter().any(|voter| voter == self.peer.as_str());
        let response = if is_voter { call.await } else { learner_calls.run(call).await };
        response.map_err(|error| Unreachable::new(&error))
    }

    async fn ask_vote(
        &self,
        request: RaftRequest,
        option: &RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request, option).await? {
            RaftResponse::Vote(response) => Ok(response),
            _ => Err(mismatched().into()),
        }
    }
}

/// Applies openraft's time limit for a request.
///
/// A snapshot's limit is a setting of its own, and ends the call. The others follow from the heartbeat and the election
/// timeout, and are too short for a distant peer or a new link. So once such a limit and a round trip have passed, a new
/// link is tried too. openraft still counts an answer that comes late.
fn patience(request: &RaftRequest, option: &RPCOption) -> CallTimeouts {
    let limit = option.soft_ttl();
    if matches!(request, RaftRequest::Snapshot(..)) {
        return CallTimeouts { in_all: limit, ..CallTimeouts::PROPOSAL };
    }
    let old_link = limit + ROUND_TRIP.to_duration();
    CallTimeouts { old_link, in_all: old_link + NEW_LINK.times(2).to_duration() }
}

fn mismatched() -> Unreachable<Types> {
    Unreachable::new(&io::Error::other("the response does not match the request"))
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        mut request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // openraft sends the rest once the answer shows how far the peer has got.
        request.entries.truncate(self.most_entries);
        let entries = request.entries.len();
        let mut is_mute = self.network.dialer.is_mute.subscribe();
        let began = Instant::now();
        let muted = async { drop(is_mute.wait_for(|&is_mute| is_mute).await) };
        let response = tokio::select! {
            biased;
            () = muted => Err(Unreachable::new(&io::Error::other("this leader has stepped down"))),
            response = self.call(RaftRequest::Append(request), &option) => response,
        };
        match (&response, began.elapsed() > NEW_LINK.to_duration()) {
            (Err(_), true) if entries > 1 => self.most_entries = entries.div_ceil(4),
            (Ok(_), false) => self.most_entries = self.most_entries.saturating_mul(2),
            _ => {}
        }
        match response? {
            RaftResponse::Append { result, has_slow_disk } => {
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
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(RaftRequest::PreVote(request), &option).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote.clone();
        if self.network.campaign_is_open(&vote) {
            let response = self.ask_vote(RaftRequest::Vote(request), &option).await?;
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
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.call(RaftRequest::Snapshot(vote, snapshot.meta, snapshot.snapshot), &option) => match response? {
                RaftResponse::Snapshot(response) => Ok(response),
                _ => Err(mismatched().into()),
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(RaftRequest::TransferLeader(request), &option).await? {
            RaftResponse::TransferLeader(response) => Ok(response),
            _ => Err(mismatched().into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn openrafts_limit_ends_a_snapshot_and_gets_other_requests_a_new_link() {
        let (vote, state) = (Vote::new(1, "n1".into()), Default::default());
        let snapshot =
            RaftRequest::Snapshot(vote.clone(), Default::default(), SnapshotData { cluster: 1, state });
        let ballot = RaftRequest::Vote(VoteRequest::new(vote, None));
        for option in [100, 60_000].map(Duration::from_millis).map(RPCOption::new) {
            assert_eq!(patience(&snapshot, &option).in_all, option.soft_ttl());
            let CallTimeouts { old_link, in_all } = patience(&ballot, &option);
            assert_eq!(old_link - option.soft_ttl(), ROUND_TRIP.to_duration());
            assert!(in_all - old_link > NEW_LINK.to_duration());
        }
    }
}
