//! A node's part in pausing shards under overload. `controller/overload` decides how many.

use crosstap_protocol::ids::ShardId;
use crosstap_timing::{DEFAULT_COMMIT_INTERVAL, Micros};

use super::{Node, Output};
use crate::controller::Feeds;
use crate::worker::Job;

/// For how long a commit may lack a copy before the node waits for it.
const MOST_UNSTORED: Micros = DEFAULT_COMMIT_INTERVAL;

impl Node {
    /// Tells the workers and the taps which shards are paused.
    pub(super) fn follow_pause(&mut self) {
        let first_paused = ShardId(self.cx.cluster.unpaused_shards());
        self.cx.emit(Output::ToWorker(Job::PauseFrom(first_paused)));
        self.ingest.send_acks(&mut self.cx, &self.shards, &self.shards.ids());
    }

    /// Those of this node's shards that are not paused.
    pub(super) fn running_shards(&self) -> usize {
        self.shards.count_below(ShardId(self.cx.cluster.unpaused_shards()))
    }

    /// Whether this node should take no more slices until its commits are stored.
    ///
    /// After a pause all nodes work off a long backlog. One that gets ahead sends more copies, which take the others' links
    /// and so let it get further ahead, until its commits wait so long that it is fenced. Without a pause a backlog is short,
    /// and waiting would only leave the link idle.
    pub(super) fn outruns_its_copies(&self) -> bool {
        let cluster = &self.cx.cluster;
        cluster.unpaused_shards() < cluster.layout.shards
            && self.commits.unstored(self.cx.now) > MOST_UNSTORED
    }

    pub(super) fn review_load(&mut self) {
        let cx = &mut self.cx;
        let feeds = Feeds::of(&cx.cluster, &self.lags, cx.now);
        if let Some(command) = self.controller.review_load(&cx.cluster, feeds, cx.now) {
            cx.emit(Output::Propose(command));
        }
    }
}
