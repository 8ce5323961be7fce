//! Applies committed entries to the application's [`Machine`], and takes and installs its snapshots.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use tokio::sync::watch;

use crate::interface::Machine;
use crate::store::{self, Image, LogRecord, LogStore};
use crate::types::{LogEntry, LogId, Snapshot, SnapshotData, SnapshotMeta, Types, decode, encode};

#[derive(Clone)]
pub struct StateMachine<M> {
    store: LogStore,
    /// The only copy of the state. It is cloned for a change only while a reader holds on to it.
    state: watch::Sender<Arc<M>>,
    applied: SnapshotMeta,
}

impl<M: Machine> StateMachine<M> {
    /// Rebuilds the state from the stored snapshot and the entries known to be committed.
    pub fn restore(store: LogStore, genesis: M) -> io::Result<Self> {
        let image = store.image().clone();
        let mut machine =
            Self { store, state: watch::Sender::new(Arc::new(genesis)), applied: Default::default() };
        if let Some((meta, data)) = &image.snapshot {
            machine.publish(meta, decode(&data.state).map_err(unreadable)?);
        }
        let unapplied = |entry: &&LogEntry| Some(&entry.log_id) > image.snapshot_log_id().as_ref();
        for entry in image.entries.values().filter(unapplied) {
            if Some(&entry.log_id) <= image.committed.as_ref() {
                machine.apply_entry(entry.clone())?;
            }
        }
        Ok(machine)
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<M>> {
        self.state.subscribe()
    }

    /// The state after all entries of the log, committed or not.
    pub fn latest(&self) -> io::Result<M> {
        let state = M::clone(&self.state.borrow());
        with_entries_after(state, &self.applied, &self.store.image())
    }

    fn publish(&mut self, meta: &SnapshotMeta, state: M) {
        self.state.send_replace(Arc::new(state));
        self.applied = meta.clone();
    }

    fn apply_entry(&mut self, entry: LogEntry) -> io::Result<()> {
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(command) => {
                let command = decode(&command.0).map_err(unreadable)?;
                self.state.send_modify(|state| Arc::make_mut(state).apply(&command));
            }
            EntryPayload::Membership(membership) => {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id.clone()), membership);
            }
        }
        self.applied.last_log_id = Some(entry.log_id);
        Ok(())
    }
}

/// The state after all entries of the log in `dir`, committed or not. `None` if it is empty or damaged. It blocks, and
/// fails while a node runs there.
pub fn latest_state<M: Machine>(dir: &Path) -> io::Result<Option<M>> {
    let Some(image) = store::read(dir)? else { return Ok(None) };
    let Some((meta, data)) = &image.snapshot else { return Ok(None) };
    let state = decode(&data.state).map_err(unreadable)?;
    with_entries_after(state, meta, &image).map(Some)
}

fn with_entries_after<M: Machine>(mut state: M, applied: &SnapshotMeta, image: &Image) -> io::Result<M> {
    for entry in image.entries.values().filter(|entry| Some(&entry.log_id) > applied.last_log_id.as_ref()) {
        if let EntryPayload::Normal(command) = &entry.payload {
            state.apply(&decode(&command.0).map_err(unreadable)?);
        }
    }
    Ok(state)
}

fn unreadable(error: io::Error) -> io::Error {
    io::Error::other(format!(
        "the cluster's state was written by a release that this one cannot read: {error}"
    ))
}

impl<M: Machine> RaftStateMachine<Types> for StateMachine<M> {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder<M>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id.clone(), self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder<M> {
        SnapshotBuilder {
            store: self.store.clone(),
            state: self.state.borrow().clone(),
            meta: self.applied.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        // Readers see the state only once the disk has it, and the disk gets none that cannot be read.
        let state = decode(&data.state).map_err(unreadable)?;
        self.store.write_durably(LogRecord::Snapshot(meta.clone(), data)).await?;
        self.publish(meta, state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.image().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

pub struct SnapshotBuilder<M> {
    store: LogStore,
    state: Arc<M>,
    meta: SnapshotMeta,
}

impl<M: Machine> RaftSnapshotBuilder<Types> for SnapshotBuilder<M> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = self.state.clone();
        let state = tokio::task::spawn_blocking(move || encode(&*state)).await??;
        let data = SnapshotData { cluster: self.store.image().cluster().unwrap_or_default(), state };
        self.store.write_durably(LogRecord::Snapshot(self.meta.clone(), data.clone())).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot: data })
    }
}

pub type Raft<M> = openraft::Raft<Types, StateMachine<M>>;
