//! The last record file that the sink has got from each of a node's epochs.
//!
//! A file's name tells of the commit before it, so readers miss any other. The leader tells them of these.

use std::collections::BTreeMap;
use std::sync::Arc;

use crosstap_export::layout::{RECORDS, RecordPath};
use crosstap_protocol::ids::{CommitId, NodeId};
use serde::{Deserialize, Serialize};

use super::OutboxFile;

/// Of each node.
const MOST_EPOCHS: usize = 32;
/// Each costs every starting node a request.
const MOST_LOOKED_FOR: usize = 24;

/// A commit's sequence number, and its file's path.
type LastFile = (u64, Arc<str>);

/// By node and epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastFiles(BTreeMap<NodeId, Arc<BTreeMap<u64, LastFile>>>);

impl LastFiles {
    pub(super) fn note_published(&mut self, file: &OutboxFile) {
        if !file.path.starts_with(RECORDS) {
            return;
        }
        let CommitId { node, epoch, sequence } = file.object.id.commit;
        let epochs = Arc::make_mut(self.0.entry(node).or_default());
        if epochs.get(&epoch).is_none_or(|(last, _)| *last < sequence) {
            epochs.insert(epoch, (sequence, file.path.as_str().into()));
        }
        if epochs.len() > MOST_EPOCHS {
            epochs.pop_first();
        }
    }

    /// The files by which any node can tell an older copy of the sink, also while their publishers are off.
    pub fn latest(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let lasts = self.0.iter().filter_map(|(&node, epochs)| Some((node, epochs.values().next_back()?)));
        let mut paths = Vec::from_iter(lasts.map(|(node, (_, path))| (node, &**path)));
        paths.sort_by_cached_key(|(_, path)| RecordPath::parse(path).map(|file| file.minutes.end));
        paths.into_iter().rev().take(MOST_LOOKED_FOR)
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.values().flat_map(|epochs| epochs.values()).map(|(_, path)| &**path)
    }
}
