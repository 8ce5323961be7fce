//! The state that a replica's tasks and handles share.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use crosstap_net::Tls;
use tokio::sync::watch;

use crate::boot::{Founding, SinkMarks};
use crate::interface::{Error, Machine, Peer, Readiness};
use crate::machine::Raft;
use crate::rpc::{Dialer, Tenures};
use crate::store::{LogRecord, LogStore};
use crate::types::Name;
use crate::vote_gate::VoteGate;

/// What the replica's tasks and handles share.
pub struct Local<M: Machine> {
    pub name: Name,
    pub store: LogStore,
    pub dialer: Arc<Dialer>,
    pub gate: VoteGate,
    pub state: watch::Receiver<Arc<M>>,
    pub founding: Founding,
    pub marks: Arc<dyn SinkMarks>,
    /// Set once the node has a floor.
    pub raft: OnceLock<Raft<M>>,
    pub leader: watch::Sender<Option<String>>,
    /// Set from when this node steps down until Raft has another leader.
    pub has_resigned: watch::Sender<bool>,
    pub voters: watch::Sender<Vec<String>>,
    pub readiness: watch::Sender<Readiness>,
    /// The tenures that the store has confirmed.
    stored_tenures: watch::Sender<Tenures>,
    failure: watch::Sender<Option<Error>>,
}

impl<M: Machine> Local<M> {
    pub fn new(
        name: Name,
        store: LogStore,
        state: watch::Receiver<Arc<M>>,
        tls: Tls,
        seeds: Vec<Peer>,
        founding: Founding,
        marks: Arc<dyn SinkMarks>,
    ) -> Self {
        let dialer = Arc::new(Dialer::new(&name, tls, store.clone(), seeds));
        let tenures = store.image().tenures.clone();
        dialer.seats.learn(&tenures);
        Self {
            dialer,
            name,
            store,
            gate: VoteGate::default(),
            state,
            founding,
            marks,
            stored_tenures: watch::Sender::new(tenures),
            raft: OnceLock::new(),
            leader: watch::Sender::new(None),
            has_resigned: watch::Sender::new(false),
            voters: watch::Sender::default(),
            readiness: watch::Sender::new(Readiness::Waiting("the node has only just started".into())),
            failure: watch::Sender::new(None),
        }
    }

    pub fn fail(&self, error: Error) {
        self.failure.send_replace(Some(error));
    }

    /// Shows the error that was last given to [`Self::fail`].
    pub fn failure(&self) -> watch::Receiver<Option<Error>> {
        self.failure.subscribe()
    }

    pub fn publish_leader(&self, leader: Option<&Name>) {
        let has_resigned = self.has_resigned.borrow();
        let leader = leader.filter(|&name| *name != self.name || !*has_resigned).map(Name::to_string);
        if publish(&self.leader, leader.clone()) {
            tracing::info!(leader = leader.as_deref().unwrap_or("none"), "the leader changed");
        }
    }

    pub fn set_standing(&self, readiness: Readiness) {
        publish(&self.readiness, readiness);
    }

    /// Waits until the store has every tenure that is known now.
    pub async fn await_stored_tenures(&self) {
        let (known, mut stored) = (self.dialer.seats.latest(), self.stored_tenures.subscribe());
        let has_all = |stored: &Tenures| known.iter().all(|(name, tenure)| stored.get(name) >= Some(tenure));
        stored.wait_for(has_all).await.expect("the sender is borrowed");
    }

    /// Writes the tenures whenever they change, also if the request that waits for them has given up.
    pub async fn store_tenures(&self) -> Result<Infallible, Error> {
        loop {
            let stored = self.stored_tenures.borrow().clone();
            let latest = self.dialer.seats.other_than(&stored).await;
            self.store.write_durably(LogRecord::Tenures(latest.clone())).await.map_err(Error::failed)?;
            self.stored_tenures.send_replace(latest);
        }
    }
}

pub fn publish<T: PartialEq>(channel: &watch::Sender<T>, value: T) -> bool {
    channel.send_if_modified(|current| std::mem::replace(current, value) != *current)
}
