//! Takes a command to whoever leads, for a bounded time.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::interface::{Error, Machine};
use crate::local::Local;
use crate::rpc::{CallTimeouts, RaftRequest};
use crate::types::{self, EncodedCommand};

const MAX_COMMAND_BYTES: usize = 16 << 20;
const TIMEOUT: Duration = crosstap_timing::PROPOSAL.to_duration();
const RETRY_PAUSE: Duration = Duration::from_millis(25);

pub fn encode(command: &impl Serialize) -> Result<EncodedCommand, Error> {
    let bytes = types::encode(command).map_err(|error| Error::BadCommand(error.to_string()))?;
    if bytes.len() > MAX_COMMAND_BYTES {
        return Err(Error::BadCommand(format!(
            "{} bytes exceed the limit of {MAX_COMMAND_BYTES}",
            bytes.len()
        )));
    }
    Ok(EncodedCommand(bytes))
}

pub async fn propose<M: Machine>(local: &Local<M>, command: EncodedCommand) -> Result<(), Error> {
    let mut leader = local.leader.subscribe();
    let mut obstacle = String::new();
    let attempts = async {
        loop {
            let Some(name) = leader.borrow_and_update().clone() else {
                obstacle = "there is no leader".into();
                leader.changed().await.ok();
                continue;
            };
            obstacle = format!("the leader, {name}, did not answer");
            tokio::select! {
                biased;
                outcome = submit(local, &name, command.clone()) => match outcome {
                    Ok(()) => return,
                    Err(refusal) => obstacle = refusal,
                },
                _ = leader.changed() => continue,
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    timeout(TIMEOUT, attempts).await.map_err(|_| Error::Unconfirmed(obstacle))
}

async fn submit<M: Machine>(local: &Local<M>, leader: &str, command: EncodedCommand) -> Result<(), String> {
    let raft = local.raft.get().ok_or("this node is still starting")?;
    let leader = leader.into();
    if leader == local.name {
        return raft.client_write(command).await.map(drop).map_err(|error| error.to_string());
    }
    let membership = raft.server_metrics().borrow_watched().membership_config.clone();
    let address = membership.get_node(&leader).ok_or("the leader's address is not known yet")?;
    local
        .dialer
        .call(&leader, address, &RaftRequest::Propose(command), CallTimeouts::PROPOSAL)
        .await
        .map(drop)
        .map_err(|error| error.to_string())
}
