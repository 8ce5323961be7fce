//! A replicated state machine on Raft, safe against old and empty disks.
//!
//! Every node runs a [`Consensus`]. It keeps a log on disk (`store`), talks to its peers (`rpc`), takes part
//! only once it knows what it may have forgotten (`boot`), and as leader makes the Raft group match the
//! state's own list of peers (`membership`).

mod backlog;
mod boot;
mod driver;
mod interface;
mod local;
mod machine;
mod membership;
mod propose;
mod resign;
mod roll_call;
mod rpc;
mod slow_disks;
mod store;
mod types;
mod vote_gate;

use std::path::PathBuf;
use std::sync::Arc;

use crosstap_net::{Tls, TlsLink};
pub use crosstap_protocol::boot::LoggedSink;
use tokio::sync::watch;

pub use crate::boot::{Founding, SinkMarks};
use crate::driver::ReplicaDriver;
pub use crate::interface::{Error, Machine, Peer, Readiness};
use crate::local::Local;
use crate::machine::StateMachine;
pub use crate::machine::latest_state;
pub use crate::rpc::RaftMessages;
use crate::store::LogStore;
pub use crate::store::{is_damage, remake_directory};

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
    pub marks: Arc<dyn SinkMarks>,
    /// The operator's override: do not wait for voters that are gone or have lost their disks, or for the
    /// only voter to prove its seat.
    /// It may lose committed commands.
    pub force_vote: bool,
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
            let store = LogStore::open(&dir)?;
            let machine = StateMachine::restore(store.clone(), genesis)?;
            std::io::Result::Ok((store, machine))
        });
        let (store, machine) = load.await.map_err(Error::failed)?.map_err(Error::failed)?;
        let (name, state) = (name.as_str().into(), machine.subscribe());
        let local = Arc::new(Local::new(name, store, state, tls, seeds, founding, marks));
        let (stop, stopped) = watch::channel(());
        let (ended, end) = watch::channel(None);
        let driver = ReplicaDriver { local: local.clone(), machine, force_vote };
        tokio::spawn(async move { ended.send_replace(Some(driver.run(stopped).await)) });
        Ok(Self { local, stop, end })
    }

    /// The committed state. Until the node is [`Readiness::Ready`] it may be old, or on an empty disk the
    /// local genesis. After that it only lags.
    pub fn state(&self) -> watch::Receiver<Arc<M>> {
        self.local.state.clone()
    }

    /// The number that was drawn when the cluster was founded, once this node's log has it.
    pub fn cluster(&self) -> Option<u64> {
        self.local.store.image().cluster()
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
    pub async fn serve(&self, peer_name: impl AsRef<str>, link: TlsLink) {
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
