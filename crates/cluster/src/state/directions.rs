//! The verdicts on the directions that taps have lost.

use std::sync::Arc;

use crosstap_conntrack::{Count, Loss};
use crosstap_packet::TrafficSource;
use crosstap_protocol::ids::NodeId;

use super::ClusterState;

impl ClusterState {
    pub(super) fn judge_directions(&mut self, node: NodeId, counts: &[Count]) {
        let position = self.lowest_position();
        let verdicts = Arc::make_mut(&mut self.directions);
        counts.iter().for_each(|count| verdicts.handle_count(node.0, count, self.shards.len()));
        // A tap's next agent goes on with a lost part, however late it comes.
        verdicts.forget(position, |loss: &Loss| {
            let mut sources = self.taps[usize::from(loss.tap)].busy.sources.iter();
            sources
                .any(|source| matches!(source, TrafficSource::LostPart { since, .. } if *since == loss.since))
        });
    }
}
