//! A replica's life: boot, start openraft, catch up, and run until it is stopped or fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crosstap_timing::{ELECTION_MAX, ELECTION_MIN, Micros, QUIET_LEADER, RAFT_HEARTBEAT};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, SnapshotPolicy};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::boot::Boot;
use crate::interface::{Error, Machine, Readiness};
use crate::local::{Local, publish};
use crate::machine::{Raft, StateMachine};
use crate::membership;
use crate::rpc::Network;
use crate::types::Name;

/// After this much silence, every follower has begun to look for another leader.
const LEADER_SILENCE: Duration = ELECTION_MAX.times(2).to_duration();
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);
/// Together they are shorter than an election timeout.
const FOUNDER_CAMPAIGN_PAUSES: [Duration; 5] = {
    let ms = Duration::from_millis;
    [ms(30), ms(30), ms(60), ms(60), ms(120)]
};
/// A leader that has crashed stays out of elections for this long, which covers its lease and a split vote. If it
/// took office again at each start, a node that crashes over and over would lead for ever.
const SUCCESSION: Duration = ELECTION_MAX.times(4).to_duration();
/// The network gives a snapshot three quarters of this to arrive and be synced.
const SNAPSHOT_TIMEOUT: Micros = Micros::from_secs(14);
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(1);
const POLLS_BEFORE_WARNING: u64 = 10;

pub struct ReplicaDriver<M: Machine> {
    pub local: Arc<Local<M>>,
    pub machine: StateMachine<M>,
    pub force_vote: bool,
}

impl<M: Machine> ReplicaDriver<M> {
    /// Returns why the replica ended, once its directory is free.
    pub async fn run(self, stop: watch::Receiver<()>) -> Error {
        let local = self.local.clone();
        let mut life = std::pin::pin!(self.live_and_leave(stop));
        let end = tokio::select! {
            end = &mut life => end,
            Err(error) = local.store_tenures() => {
                local.fail(error);
                life.await
            }
        };
        local.store.close().await;
        end
    }

    async fn live_and_leave(self, mut stop: watch::Receiver<()>) -> Error {
        let local = self.local.clone();
        let mut failure = local.failure();
        let (end, orderly) = tokio::select! {
            Err(error) = self.live() => (error, false),
            Ok(error) = failure.wait_for(Option::is_some) => (error.clone().unwrap_or(Error::Stopped), false),
            asked = stop.changed() => (Error::Stopped, asked.is_ok()),
        };
        if let Some(raft) = local.raft.get() {
            if orderly && raft.is_leader() && membership::hand_over(raft, None).await {
                let wait = raft.wait(Some(HAND_OVER_TIMEOUT));
                let succeeded = |leader: &Name| *leader != local.name;
                wait.metrics(|metrics| metrics.current_leader.as_ref().is_some_and(succeeded), "hand over")
                    .await
                    .ok();
            }
            raft.shutdown().await.ok();
        }
        publish(&local.leader, None);
        end
    }

    async fn live(mut self) -> Result<Infallible, Error> {
        let local = &*self.local;
        if self.force_vote {
            tracing::warn!("--force-vote is set: committed work may be lost; leave it out of the next start");
        }
        let mut boot = Boot::new(local, self.force_vote);
        let floor = boot.settle(&mut self.machine).await.map_err(Error::failed)?;
        local.set_standing(Readiness::CatchingUp);
        local.gate.lower_to(floor.log.clone());
        let own_log = local.store.image().last_held();
        let (stands_back, has_founded) = (boot.can_be_succeeded, boot.has_founded);
        let config = raft_config(local.gate.try_open(own_log.as_ref()) && !stands_back)?;

        let network = Network::new(local.dialer.clone(), local.voters.subscribe());
        let raft =
            Raft::new(local.name.clone(), config, network, local.store.owned_by(&local.name), self.machine)
                .await;
        let raft = raft.map_err(Error::failed)?;
        let raft = local.raft.get_or_init(|| raft);

        let catch_up = async {
            reach_floor(local, raft, boot).await;
            local.set_standing(Readiness::CatchingUp);
            if stands_back {
                let (wait, is_led) = (raft.wait(Some(SUCCESSION)), |leader: &Name| *leader != local.name);
                wait.metrics(|now| now.current_leader.as_ref().is_some_and(is_led), "succession").await.ok();
            }
            raft.runtime_config().elect(true);
            if has_founded {
                campaign_as_founder(raft).await;
            }
            let held = local.store.image().last_held().min(floor.log);
            let applied =
                raft.wait(None).metrics(|metrics| metrics.last_applied >= held, "catch up").await.is_ok();
            if applied {
                local.set_standing(Readiness::Ready);
            }
            tokio::select! {
                never = membership::reconcile(local, raft) => never,
                never = crate::backlog::watch(local, raft) => never,
            }
        };
        tokio::select! {
            never = catch_up => match never {},
            error = follow_leader(local, raft) => Err(error),
            () = local.dialer.seats.ousted() => Err(Error::failed(format!(
                "another process has started as node {}, and has taken this one's place",
                local.name
            ))),
        }
    }
}

fn raft_config(may_campaign: bool) -> Result<Arc<openraft::Config>, Error> {
    let config = openraft::Config {
        heartbeat_interval: RAFT_HEARTBEAT.as_millis(),
        heartbeat_min_interval: Some(RAFT_HEARTBEAT.as_millis()),
        election_timeout_min: ELECTION_MIN.as_millis(),
        election_timeout_max: ELECTION_MAX.as_millis(),
        install_snapshot_timeout: SNAPSHOT_TIMEOUT.as_millis(),
        enable_pre_vote: Some(true),
        enable_elect: may_campaign,
        enable_leader_restore: Some(may_campaign),
        // A leader without a quorum stops its heartbeats, so that the followers it still reaches may vote.
        quorum_loss_probe_interval: Some(QUIET_LEADER.as_millis()),
        // The leader sends a peer what it has lost. The boot rule is what makes that safe.
        allow_log_reversion: Some(true),
        backoff: Some("20ms 50ms 100ms ...100ms".into()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(500),
        max_in_snapshot_log_to_keep: 200,
        ..Default::default()
    };
    config.validate().map(Arc::new).map_err(Error::failed)
}

/// Returns once this node's own log has reached its floor.
async fn reach_floor<M: Machine>(local: &Local<M>, raft: &Raft<M>, mut boot: Boot<'_, M>) {
    let lower = async {
        for round in 1u64.. {
            sleep(POLL_AGAIN_AFTER).await;
            if round == POLLS_BEFORE_WARNING && *local.readiness.borrow() == Readiness::CatchingUp {
                tracing::warn!(
                    "no leader has sent this node what it lacks: is it a member, and can the voters reach it?"
                );
            }
            if let Some(floor) = boot.poll_again().await {
                local.gate.lower_to(floor.log);
            }
        }
    };
    let reach = async {
        let mut progress = raft.data_metrics();
        while !local.gate.try_open(local.store.image().last_held().as_ref()) {
            timeout(RAFT_HEARTBEAT.to_duration(), progress.changed()).await.ok();
        }
    };
    tokio::select! {
        () = lower => {}
        () = reach => {}
    }
}

/// A new cluster has no leader whose silence must be waited out. So its founder asks for pre-votes while the other voters
/// start, until an election has begun. If none does, the usual timeouts take over.
async fn campaign_as_founder<M: Machine>(raft: &Raft<M>) {
    for pause in FOUNDER_CAMPAIGN_PAUSES {
        raft.trigger().elect(true).await.ok();
        if raft.wait(Some(pause)).metrics(|now| now.current_term > 0, "first election").await.is_ok() {
            return;
        }
    }
}

/// Publishes who votes and who leads, until openraft stops on an error.
async fn follow_leader<M: Machine>(local: &Local<M>, raft: &Raft<M>) -> Error {
    let (mut changes, metrics) = (raft.server_metrics(), raft.metrics());
    loop {
        let stopped = matches!(timeout(RAFT_HEARTBEAT.to_duration(), changes.changed()).await, Ok(Err(_)));
        let metrics = metrics.borrow_watched();
        match &metrics.running_state {
            Err(fatal) => return Error::failed(fatal),
            Ok(()) if stopped => return Error::failed("Raft stopped unexpectedly"),
            Ok(()) => {}
        }
        publish(&local.voters, metrics.membership_config.voter_ids().map(|name| name.to_string()).collect());
        let contact =
            if metrics.state.is_leader() { &metrics.last_quorum_acked } else { &metrics.last_leader_contact };
        // A sole voter is its own quorum, and nothing refreshes its time of contact.
        let is_alone = metrics.state.is_leader() && metrics.membership_config.voter_ids().count() == 1;
        let in_touch = is_alone || contact.as_ref().is_some_and(|at| at.elapsed() < LEADER_SILENCE);
        local.publish_leader(metrics.current_leader.as_ref().filter(|_| in_touch));
    }
}
