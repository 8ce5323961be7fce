//! Whether a sink that a node has confirmed is still the others'.
//!
//! They can have left it only by a restart or in an outage. So the first question is one that they answer from memory,
//! which costs a round trip however slow the sink is. A new mark is written only if that leaves a doubt.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crosstap_cluster::state::ClusterState;
use crosstap_protocol::ids::NodeId;
use tokio::time::timeout;

use super::{ANSWER_TIMEOUT, CHECK_INTERVAL, NodeSink, Witnesses};
use crate::agreement::{Answer, Question, Verdict, is_backed, judge_return};

/// Publishing waits while a review is due.
#[derive(Default)]
pub(super) struct Reviews {
    asked: u64,
    done: u64,
}

impl Reviews {
    fn is_due(&self) -> bool {
        self.done < self.asked
    }
}

impl NodeSink {
    /// Asks for a review if this node has been fenced, and so was away, or if another has booted.
    pub fn follow(&self, old: &ClusterState, new: &ClusterState, me: NodeId) {
        let is_fenced = old.member(me).epoch != new.member(me).epoch && !new.member(me).up;
        let has_booted = new.nodes().filter(|&(node, _)| node != me).any(|(node, member)| {
            old.members.get(node.index()).map_or(0, |was| was.boot_nonce) != member.boot_nonce
        });
        if is_fenced {
            self.0.doubted.notify_one();
        }
        if is_fenced || has_booted {
            self.0.reviews.send_modify(|reviews| reviews.asked += 1);
        }
    }

    /// Whether the node may publish, once a review that is due has ended.
    pub(super) async fn is_cleared(&self) -> bool {
        let mut reviews = self.0.reviews.subscribe();
        self.may_publish()
            && timeout(ANSWER_TIMEOUT, reviews.wait_for(|reviews| !reviews.is_due())).await.is_ok()
            && self.may_publish()
    }

    /// The answer to [`Question::Recall`].
    pub(super) fn recall(&self, node: &str, mark: u64, found: Option<u64>) -> Answer {
        let sees_mark =
            self.0.mark_reads.found(node) == Some(mark) || found == Some(self.0.mark.load(Relaxed));
        Answer { sees_mark, is_sure: self.may_publish() }
    }

    async fn poll_memories(&self, cluster: &ClusterState, peers: &mut impl Witnesses) -> Vec<Answer> {
        let question = |peer: &str| Question::Recall {
            mark: self.0.mark.load(Relaxed),
            found: self.0.mark_reads.found(peer),
        };
        let nodes = cluster.counted_nodes().count();
        self.poll(cluster, peers, question, ANSWER_TIMEOUT, |answers| is_backed(answers, nodes)).await.0
    }

    /// Unless most nodes remember it, the sink has to be confirmed as at a start.
    pub(super) async fn review_after_fencing(&self, cluster: &ClusterState, peers: &mut impl Witnesses) {
        let asked = self.0.reviews.borrow().asked;
        let nodes = cluster.counted_nodes().count();
        if !(self.may_publish() && is_backed(&self.poll_memories(cluster, peers).await, nodes)) {
            self.0.health.lock().unwrap().is_shared = false;
            self.0.mark.store(rand::random(), Relaxed);
        }
        self.0.reviews.send_modify(|reviews| reviews.done = asked);
    }

    /// Makes the reviews that follow a boot or a long outage.
    pub(super) async fn keep_reviewing(
        &self,
        cluster: &impl Fn() -> Arc<ClusterState>,
        peers: &mut impl Witnesses,
    ) -> Infallible {
        let (mut reviews, mut is_open) = (self.0.reviews.subscribe(), false);
        loop {
            if !self.may_publish() {
                self.await_consent(cluster, peers).await;
            }
            let asked = reviews.borrow_and_update().asked;
            if is_open || reviews.borrow().is_due() {
                let cluster = cluster();
                let answers = self.poll_memories(&cluster, peers).await;
                let is_alone = cluster.counted_nodes().all(|node| node.spec.name == self.0.node);
                // Those that have moved may not have confirmed their sink yet.
                let verdict = if is_alone { Verdict::Shared } else { judge_return(&answers) };
                is_open = verdict == Verdict::Unknown;
                self.0.health.lock().unwrap().is_outvoted = verdict == Verdict::Foreign;
                // Some node has just told this one of the boot, so silence will not last.
                if is_alone || !answers.is_empty() {
                    self.0.reviews.send_modify(|reviews| reviews.done = asked);
                }
            }
            _ = timeout(CHECK_INTERVAL, reviews.wait_for(|reviews| reviews.asked > asked)).await;
        }
    }

    /// Returns once the sink takes a new mark, unless the others have moved to another. After a mere outage silence does
    /// not hold it up, since this may be the only node that can reach the sink.
    async fn await_consent(&self, cluster: &impl Fn() -> Arc<ClusterState>, peers: &mut impl Witnesses) {
        self.0.mark.store(rand::random(), Relaxed);
        self.0.mark_reads.forget();
        let (is_outvoted, mut was_denied) = (self.0.health.lock().unwrap().is_outvoted, false);
        loop {
            if let Err(error) = self.write_mark().await {
                self.note(Err(error));
            } else {
                let cluster = cluster();
                let nodes = cluster.counted_nodes().count();
                let is_settled = |answers: &[Answer]| is_backed(answers, nodes);
                let (answers, strangers) =
                    self.poll(&cluster, peers, |_| self.question(), ANSWER_TIMEOUT, is_settled).await;
                match judge_return(&answers) {
                    Verdict::Foreign if !was_denied => {
                        was_denied = true;
                        tracing::warn!("records wait in the outbox: {}", self.foreign(&strangers, ""));
                    }
                    Verdict::Foreign | Verdict::Unknown if (was_denied || is_outvoted) && nodes > 1 => {}
                    _ => break,
                }
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        self.0.health.lock().unwrap().note_consent();
    }
}
