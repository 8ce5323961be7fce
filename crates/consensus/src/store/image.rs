//! Everything that a node stores, as a value, and the records that change it.

use std::collections::BTreeMap;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::rpc::Tenures;
use crate::types::{ClusterId, LogEntry, LogId, RaftMembership, SnapshotData, SnapshotMeta, Vote};

#[derive(Clone, Serialize, Deserialize)]
pub enum LogRecord {
    Vote(Vote),
    Committed(Option<LogId>),
    Append(Vec<LogEntry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Snapshot(SnapshotMeta, SnapshotData),
    /// Each replaces a lower tenure of its name.
    Tenures(Tenures),
}

#[derive(Clone, Default)]
pub struct Image {
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, LogEntry>,
    pub snapshot: Option<(SnapshotMeta, SnapshotData)>,
    /// Without these, voters that restart together would count a replaced process again while its successor is silent.
    pub tenures: Tenures,
}

impl Image {
    pub fn apply(&mut self, record: LogRecord) {
        match record {
            LogRecord::Vote(vote) => self.vote = Some(vote),
            LogRecord::Committed(log_id) => self.committed = log_id,
            LogRecord::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            LogRecord::TruncateAfter(log_id) => {
                drop(self.entries.split_off(&log_id.map_or(0, |id| id.index + 1)))
            }
            LogRecord::Purge(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.purged = self.purged.take().max(Some(log_id));
            }
            // A snapshot that was built here can finish after a later one has arrived from the leader.
            LogRecord::Snapshot(meta, data) if meta.last_log_id >= self.snapshot_log_id() => {
                self.snapshot = Some((meta, data))
            }
            LogRecord::Snapshot(..) => {}
            LogRecord::Tenures(tenures) => {
                for (name, tenure) in tenures {
                    let known = self.tenures.entry(name).or_insert(tenure);
                    *known = tenure.max(*known);
                }
            }
        }
    }

    /// The records that rebuild this image from nothing.
    pub fn records(&self) -> Vec<LogRecord> {
        let mut records = vec![LogRecord::Append(self.entries.values().cloned().collect())];
        records.push(LogRecord::Committed(self.committed.clone()));
        records.push(LogRecord::Tenures(self.tenures.clone()));
        records.extend(self.vote.clone().map(LogRecord::Vote));
        records.extend(self.purged.clone().map(LogRecord::Purge));
        records.extend(self.snapshot.clone().map(|(meta, data)| LogRecord::Snapshot(meta, data)));
        records
    }

    /// Every log starts with the founder's snapshot, so a node without a cluster has no entries either.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.snapshot.as_ref().map(|(_, data)| data.cluster)
    }

    pub fn snapshot_log_id(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.0.last_log_id.clone()
    }

    /// The last entry, or the last one purged.
    pub fn last_in_log(&self) -> Option<LogId> {
        self.entries.values().next_back().map(|entry| entry.log_id.clone()).or_else(|| self.purged.clone())
    }

    pub fn last_held(&self) -> Option<LogId> {
        self.last_in_log().max(self.snapshot_log_id())
    }

    pub fn last_committed(&self) -> Option<LogId> {
        self.committed.clone().max(self.snapshot_log_id())
    }

    /// The committed memberships that the log still has.
    pub fn committed_groups(&self) -> impl Iterator<Item = &RaftMembership> {
        let committed = self.entries.values().filter(|entry| Some(&entry.log_id) <= self.committed.as_ref());
        let in_entries = committed.filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        in_entries.chain(self.snapshot.iter().map(|(meta, _)| meta.last_membership.membership()))
    }

    /// The latest membership, and whether it is known to be committed.
    pub fn membership(&self) -> Option<(RaftMembership, bool)> {
        let (meta, _) = self.snapshot.as_ref()?;
        let after_snapshot =
            self.entries.values().rev().take_while(|entry| Some(&entry.log_id) > meta.last_log_id.as_ref());
        for entry in after_snapshot {
            if let EntryPayload::Membership(membership) = &entry.payload {
                return Some((membership.clone(), Some(&entry.log_id) <= self.committed.as_ref()));
            }
        }
        Some((meta.last_membership.membership().clone(), true))
    }
}
