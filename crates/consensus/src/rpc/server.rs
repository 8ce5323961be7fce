//! Incoming requests, and the checks that stand between them and openraft.

use std::io;

use crosstap_net::TlsLink;

use super::{Envelope, KnownTenures, MAX_FRAME_BYTES, RaftRequest, RaftResponse, RaftResult};
use crate::boot;
use crate::interface::{Error, Machine, Readiness};
use crate::local::Local;
use crate::types::{LogId, Name, Snapshot, decode, encode};

pub async fn serve<M: Machine>(local: &Local<M>, caller: &str, link: TlsLink) -> io::Result<()> {
    let (mut reader, mut writer) = link.split();
    while let Some(frame) = reader.recv(MAX_FRAME_BYTES).await? {
        let answer = tokio::select! {
            biased;
            answer = answer_if_seated(local, caller.into(), decode(&frame)?) => answer,
            // The caller has given up, or has broken the rule of one request at a time.
            _ = reader.recv(0) => break,
        };
        writer.send(&[encode(&answer)?]).await?;
    }
    Ok(())
}

/// A refusal completes the sentence "node NAME ...".
async fn answer_if_seated<M: Machine>(
    local: &Local<M>,
    caller: Name,
    envelope: Envelope<RaftRequest>,
) -> (KnownTenures, RaftResult) {
    let Envelope { cluster, address, seats: word, request } = envelope;
    let (own_cluster, seats) = (local.store.image().cluster(), &local.dialer.seats);
    if cluster.zip(own_cluster).is_some_and(|(theirs, own)| theirs != own) {
        let answer = match request {
            RaftRequest::Report => answer(local, request).await,
            _ => Err("belongs to another cluster that was founded with the same credentials".into()),
        };
        return (KnownTenures::default(), answer);
    }
    if is_shut_out(local, &caller, &request) {
        // It may still ask for a report, which is how it finds that out.
        let answer = match request {
            RaftRequest::Report => answer(local, request).await,
            _ => Err("knows that this node is retired".into()),
        };
        return (seats.tell(&caller, false), answer);
    }
    seats.hear(&word);
    let refusal = || {
        if seats.is_ousted() || matches!(*local.readiness.borrow(), Readiness::Aside(_)) {
            return Some(Ok(RaftResponse::Aside));
        }
        seats.has_lost(&caller, word.own).then(|| Err("knows a later process of this node's name".into()))
    };
    let of_all = request.tells_of_all_seats();
    let answer = match refusal() {
        Some(refusal) => refusal,
        None => {
            // It takes a leader to change an address in the group, and electing one may take the voter that has moved.
            if let Some(address) = address.filter(|_| local.leader.borrow().is_none()) {
                local.dialer.also_call(caller.clone(), address);
            }
            let answer = answer(local, request).await;
            // The caller's successor may have got a report meanwhile that lacks what this answer would promise.
            refusal().unwrap_or(answer)
        }
    };
    (seats.tell(&caller, of_all), answer)
}

/// A retired node's commands are refused at once. The change of the group may need its vote, so that counts until it has left.
fn is_shut_out<M: Machine>(local: &Local<M>, caller: &Name, request: &RaftRequest) -> bool {
    let has_left =
        || local.store.image().membership().is_some_and(|(group, _)| group.get_node(caller).is_none());
    let has_retired = local.state.borrow().has_retired(caller.as_str());
    has_retired && (matches!(request, RaftRequest::Propose(_)) || has_left())
}

async fn answer<M: Machine>(local: &Local<M>, request: RaftRequest) -> RaftResult {
    let raft = local.raft.get().ok_or("is still starting");
    Ok(match request {
        RaftRequest::Report => {
            // The caller's floor takes it that this node will never count the process before, even after a restart.
            local.await_stored_tenures().await;
            RaftResponse::Report(Box::new(boot::report(local)))
        }
        RaftRequest::Append(request) => {
            let raft = raft?;
            check_history(
                local,
                request.prev_log_id.iter().chain(request.entries.iter().map(|entry| &entry.log_id)),
            )?;
            let result = raft.append_entries(request).await.map_err(failed)?.map_err(Into::into);
            RaftResponse::Append { result, has_slow_disk: local.store.is_slow() }
        }
        RaftRequest::PreVote(request) | RaftRequest::Vote(request)
            if !local.gate.admits(request.last_log_id.as_ref()) =>
        {
            return Err("may have held entries that the candidate lacks".into());
        }
        // openraft grants pre-votes during an election, and each new one would undo the last.
        RaftRequest::PreVote(_) if local.store.is_in_election() => return Err("is in an election".into()),
        RaftRequest::PreVote(request) => RaftResponse::Vote(raft?.pre_vote(request).await.map_err(failed)?),
        RaftRequest::Vote(request) => RaftResponse::Vote(raft?.vote(request).await.map_err(failed)?),
        RaftRequest::Snapshot(vote, meta, snapshot) => {
            let raft = raft?;
            check_history(local, meta.last_log_id.iter())?;
            RaftResponse::Snapshot(
                raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.map_err(failed)?,
            )
        }
        RaftRequest::TransferLeader(_) if !local.gate.is_open() => return Err("is still catching up".into()),
        RaftRequest::TransferLeader(request) => {
            RaftResponse::TransferLeader(raft?.handle_transfer_leader(request).await.map_err(failed)?)
        }
        RaftRequest::Propose(command) => {
            raft?.client_write(command).await.map_err(failed)?;
            RaftResponse::Committed
        }
    })
}

fn failed(error: impl std::fmt::Display) -> String {
    format!("answered: {error}")
}

/// Stops this node if a later leader has put other entries where this node has committed ones. That takes
/// `force_vote` or the loss of most disks, and openraft would carry on with a state that differs.
fn check_history<'a, M: Machine>(
    local: &Local<M>,
    mut leaders: impl Iterator<Item = &'a LogId>,
) -> Result<(), String> {
    let Some(committed) = local.store.image().last_committed() else { return Ok(()) };
    if leaders.any(|log_id| log_id.index <= committed.index && *log_id > committed) {
        local.fail(Error::failed(
            "this node holds commands that the cluster has since lost; if it is one of two nodes, stop the other and \
             copy this node's raft/raft.log to it, which keeps them; otherwise move this node's Raft directory away; then \
             start it again",
        ));
        return Err("has another history".into());
    }
    Ok(())
}
