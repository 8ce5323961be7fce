//! A node's part in pausing shards under overload. `controller/overload` decides how many.

use crosstap_protocol::ids::ShardId;

use super::{Node, Output};
use crate::controller::Feeds;
use crate::worker::Job;

impl Node {
    /// Tells the workers and the taps which shards are deferred or paused.
    pub(super) fn follow_pause(&mut self) {
        self.cx.emit(Output::ToWorker(Job::Tiers(self.cx.cluster.tiers())));
        self.ingest.send_acks(&mut self.cx, &self.shards, &self.shards.ids());
    }

    /// Those of this node's shards that are not paused.
    pub(super) fn running_shards(&self) -> usize {
        self.shards.count_below(ShardId(self.cx.cluster.unpaused_shards()))
    }

    pub(super) fn review_load(&mut self) {
        let cx = &mut self.cx;
        let feeds = Feeds::of(&cx.cluster, &self.lags, cx.now);
        if let Some(command) = self.controller.review_load(&cx.cluster, feeds, cx.now) {
            cx.emit(Output::Propose(command));
        }
    }
}
