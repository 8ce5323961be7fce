//! A replicated state machine on Raft, safe against old and empty disks.
//!
//! Every node runs a [`Consensus`]. It keeps a log on disk (`store`), talks to its peers (`rpc`), takes part
//! only once it knows what it may have forgotten (`boot`), and as leader makes the Raft group match the
//! state's own list of peers (`membership`).

mod backlog;
mod boot;
mod driver;
mod machine;
mod membership;
mod propose;
mod resign;
mod rpc;
mod store;
mod types;

use std::fmt::Debug;
use std::path::PathBuf;
use std::sync::Arc;

use crosstap_net::{Link, Tls};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use crate::boot::{Founding, LoggedSink, Marks};
use crate::driver::{Driver, Local};
use crate::machine::StateMachine;
pub use crate::machine::latest_state;
pub use crate::rpc::RaftMessages;
use crate::store::Store;
pub use crate::store::is_damage;

/// The replicated state. It and its commands are stored and sent in the postcard format.
///
/// So that they can change, both should be enums with a variant for each version. What a version 1 log holds is
/// read as the first variant.
pub trait Machine: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Must be deterministic. A proposal that was retried is applied more than once, and a repeat may come
    /// after later commands.
    fn apply(&mut self, command: &Self::Command);

    /// Who should be in the group. Every peer replicates the state, and non-voters do so as learners.
    fn peers(&self) -> Vec<Peer>;

    /// Whether this peer can be given a vote that it does not have yet. One that exits then would count against the quorum.
    fn is_fit_to_vote(&self, _name: &str) -> bool {
        true
    }

    /// Whether this peer has left for good, so that it means nothing if a node's seeds still name it.
    fn has_retired(&self, _name: &str) -> bool {
        false
    }

    /// What the state says of the sink that has the [`Marks`], for this peer.
    fn sink(&self, _name: &str) -> LoggedSink {
        LoggedSink::default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub name: String,
    pub address: String,
    pub voter: bool,
}

pub struct Options<M> {
    /// Where this node keeps its log. It is created if it is missing.
    pub dir: PathBuf,
    pub name: String,
    pub tls: Tls,
    /// Whom to ask for the group. When no cluster exists yet, the voters among them found one.
    pub seeds: Vec<Peer>,
    /// The first state. It counts only if this node founds the cluster.
    pub genesis: M,
    pub founding: Founding,
    pub marks: Arc<dyn Marks>,
    /// The operator's override: do not wait for voters that are gone or have lost their disks, or for the
    /// only voter to prove its seat.
    /// It may lose committed commands.
    pub force_vote: bool,
}

/// How far a node has come since it started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It takes no part yet, for the reason given in words for the operator.
    Waiting(String),
    /// It leaves its name to another process, and does not even answer for it.
    Aside(String),
    CatchingUp,
    /// It may vote, and its state holds every command that was committed before it started.
    Ready,
}

impl Readiness {
    /// Why the node takes no part yet.
    pub fn obstacle(&self) -> Option<&str> {
        match self {
            Self::Waiting(reason) | Self::Aside(reason) => Some(reason),
            Self::CatchingUp | Self::Ready => None,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The proposal's fate is unknown: it may still be committed.
    #[error("the cluster did not confirm the command: {0}")]
    Unconfirmed(String),
    #[error("the command was not sent: {0}")]
    BadCommand(String),
    #[error("consensus has stopped")]
    Stopped,
    /// This node cannot go on.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    fn failed(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }
}

/// A handle to this node's replica. The replica stops when the last handle is dropped.
#[derive(Clone)]
pub struct Consensus<M: Machine> {
    local: Arc<Local<M>>,
    stop: watch::Sender<()>,
    /// Why the replica ended, once it has.
    end: watch::Receiver<Option<Error>>,
}

impl<M: Machine> Consensus<M> {
    /// Loads the log and starts the replica, without waiting for any peer.
    pub async fn start(options: Options<M>) -> Result<Self, Error> {
        let Options { dir, name, tls, seeds, genesis, founding, marks, force_vote } = options;
        let load = tokio::task::spawn_blocking(move || {
            let store = Store::open(&dir)?;
            let machine = StateMachine::restore(store.clone(), genesis)?;
            std::io::Result::Ok((store, machine))
        });
        let (store, machine) = load.await.map_err(Error::failed)?.map_err(Error::failed)?;
        let (name, state) = (name.as_str().into(), machine.subscribe());
        let local = Arc::new(Local::new(name, store, state, tls, seeds, founding, marks));
        let (stop, stopped) = watch::channel(());
        let (ended, end) = watch::channel(None);
        let driver = Driver { local: local.clone(), machine, force_vote };
        tokio::spawn(async move { ended.send_replace(Some(driver.run(stopped).await)) });
        Ok(Self { local, stop, end })
    }

    /// The committed state. Until the node is [`Readiness::Ready`] it may be old, or on an empty disk the
    /// local genesis. After that it only lags.
    pub fn state(&self) -> watch::Receiver<Arc<M>> {
        self.local.state.clone()
    }

    /// The leader, while this node hears it, or is it, hears a quorum and has not stepped down.
    /// This is a hint and no lease.
    pub fn leader(&self) -> watch::Receiver<Option<String>> {
        self.local.leader.subscribe()
    }

    pub fn readiness(&self) -> watch::Receiver<Readiness> {
        self.local.readiness.subscribe()
    }

    /// Commits a command through the leader, retrying for a few seconds. The local state may show it later.
    pub async fn propose(&self, command: M::Command) -> Result<(), Error> {
        let command = propose::encode(&command)?;
        tokio::select! {
            outcome = propose::propose(&self.local, command) => outcome,
            error = self.ended() => Err(error),
        }
    }

    /// Answers a peer's requests until the link closes or the replica stops.
    pub async fn serve(&self, peer_name: impl AsRef<str>, link: Link) {
        tokio::select! {
            biased;
            _ = self.ended() => {}
            served = rpc::serve(&self.local, peer_name.as_ref(), link) => if let Err(error) = served {
                tracing::debug!(peer = peer_name.as_ref(), %error, "a Raft link failed");
            }
        }
    }

    /// Resolves if the replica fails, for example on a disk error, and never after a shutdown.
    pub async fn failed(&self) -> Error {
        match self.ended().await {
            Error::Stopped => std::future::pending().await,
            error => error,
        }
    }

    /// Stops the replica and releases its directory. A leader first hands over to another voter.
    pub async fn shutdown(&self) {
        self.stop.send_replace(());
        self.ended().await;
    }

    async fn ended(&self) -> Error {
        let mut end = self.end.clone();
        let end = end.wait_for(Option::is_some).await.ok().and_then(|end| end.clone());
        end.unwrap_or_else(|| Error::failed("the consensus task ended unexpectedly"))
    }
}
