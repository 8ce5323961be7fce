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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LastFile {
    sequence: u64,
    path: Arc<str>,
    /// The operator has since moved the sink, or accepted a copy. Nodes do without the file, but readers still miss it.
    is_excused: bool,
}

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
        if epochs.get(&epoch).is_none_or(|last| last.sequence < sequence) {
            epochs.insert(epoch, LastFile { sequence, path: file.path.as_str().into(), is_excused: false });
        }
        if epochs.len() > MOST_EPOCHS {
            epochs.pop_first();
        }
    }

    pub(super) fn excuse(&mut self) {
        let lasts = self.0.values_mut().flat_map(|epochs| Arc::make_mut(epochs).values_mut());
        lasts.for_each(|last| last.is_excused = true);
    }

    /// The files by which any node can tell an older copy of the sink, also while their publishers are off.
    pub fn latest(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let lasts = self.0.iter().filter_map(|(&node, epochs)| Some((node, epochs.values().next_back()?)));
        let mut paths = Vec::from_iter(
            lasts.filter(|(_, last)| !last.is_excused).map(|(node, last)| (node, &*last.path)),
        );
        paths.sort_by_cached_key(|(_, path)| RecordPath::parse(path).map(|file| file.minutes.end));
        paths.into_iter().rev().take(MOST_LOOKED_FOR)
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.0.values().flat_map(|epochs| epochs.values()).map(|last| &*last.path)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::admin::Admin;
    use crosstap_protocol::ids::{Content, ObjectId};

    use super::*;
    use crate::state::{ClusterState, ObjectRef};

    #[test]
    fn readers_are_told_of_last_files_after_a_move_although_nodes_no_longer_look_for_them() {
        let mut cluster = ClusterState::sample(&[]);
        let id = ObjectId {
            commit: CommitId { node: NodeId(0), epoch: 1, sequence: 1 },
            content: Content::File(0),
        };
        let object = ObjectRef { id, len: 1, checksum: 0, holders: Default::default() };
        let path = format!("{RECORDS}/2026-01-01/00/00/n1.1m.parquet");
        cluster.last_files.note_published(&OutboxFile { object, path: path.clone(), deadlines: Vec::new() });
        assert_eq!(cluster.last_files.latest().count(), 1);

        cluster.carry_out(&Admin::MoveSink { address: "/copy".into(), own_addresses: BTreeMap::new() });
        assert_eq!(cluster.last_files.latest().count(), 0);
        assert_eq!(Vec::from_iter(cluster.last_files.paths()), [path]);
    }
}
