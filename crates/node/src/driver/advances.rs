//! Takes this node's commits and reports of uploads to the leader, each once.
//!
//! The logic repeats them until their effect shows in its own copy of the cluster state. The leader would send each repeat on to
//! every node. On a full link that delays those copies further, which brings more repeats, until the leader steps down.
//! So one command is under way at a time, and the next leaves out what the leader has confirmed.

use std::time::{Duration, Instant};

use crosstap_cluster::state::{Command, Commit, Publication};
use crosstap_protocol::ids::CommitId;
use tokio::sync::mpsc;

/// After this long even what was confirmed may go again, so that nothing depends on its having had an effect.
const CONFIRMATION_MEMORY: Duration = crosstap_timing::PROPOSAL.to_duration();

pub struct Advances(mpsc::UnboundedSender<Advance>);

#[derive(Default)]
struct Advance {
    /// They begin with the oldest in flight.
    commits: Vec<Commit>,
    published: Vec<Publication>,
}

struct Confirmation {
    at: Instant,
    commits: Vec<CommitId>,
    published: Vec<Publication>,
}

impl Advances {
    /// `propose` takes a bounded time, and says whether the leader has committed the command.
    pub fn start<F>(propose: impl FnMut(Command) -> F + Send + 'static) -> Advances
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(propose_in_turn(receiver, CONFIRMATION_MEMORY, propose));
        Advances(sender)
    }

    pub fn add(&self, commits: Vec<Commit>, published: Vec<Publication>) {
        _ = self.0.send(Advance { commits, published });
    }
}

async fn propose_in_turn<F: Future<Output = bool>>(
    mut waiting: mpsc::UnboundedReceiver<Advance>,
    memory: Duration,
    mut propose: impl FnMut(Command) -> F,
) {
    let mut confirmations: Vec<Confirmation> = Vec::new();
    while let Some(mut advance) = waiting.recv().await {
        while let Ok(later) = waiting.try_recv() {
            advance.join(later);
        }
        confirmations.retain(|confirmation| confirmation.at.elapsed() < memory);
        confirmations.iter().for_each(|confirmation| advance.leave_out(confirmation));
        let Advance { commits, published } = advance;
        if commits.is_empty() && published.is_empty() {
            continue;
        }
        let ids = commits.iter().map(|commit| commit.id).collect();
        if propose(Command::Advance { commits, published: published.clone() }).await {
            confirmations.push(Confirmation { at: Instant::now(), commits: ids, published });
        }
    }
}

impl Advance {
    fn join(&mut self, later: Advance) {
        if !later.commits.is_empty() {
            self.commits = later.commits;
        }
        self.published.retain(|publication| !later.published.contains(publication));
        self.published.extend(later.published);
    }

    fn leave_out(&mut self, confirmed: &Confirmation) {
        self.commits.retain(|commit| !confirmed.commits.contains(&commit.id));
        self.published.retain(|publication| !confirmed.published.contains(publication));
    }
}

#[cfg(test)]
mod tests {
    use crosstap_cluster::state::SinkId;
    use crosstap_protocol::ids::{Content, NodeId, ObjectId};
    use crosstap_timing::Micros;
    use tokio::sync::oneshot;

    use super::*;

    /// A node, and the leader's end of its calls. Commits and files are known by their sequence numbers.
    struct Rig {
        advances: Advances,
        calls: mpsc::UnboundedReceiver<(Command, oneshot::Sender<bool>)>,
    }

    fn id(sequence: u64) -> CommitId {
        CommitId { node: NodeId(0), epoch: 1, sequence }
    }

    impl Rig {
        fn new(memory: Duration) -> Rig {
            let (sender, calls) = mpsc::unbounded_channel();
            let (advances, waiting) = mpsc::unbounded_channel();
            tokio::spawn(propose_in_turn(waiting, memory, move |command| {
                let (answer, answered) = oneshot::channel();
                sender.send((command, answer)).unwrap();
                async { answered.await.unwrap_or(false) }
            }));
            Rig { advances: Advances(advances), calls }
        }

        async fn add(&self, commits: &[u64], files: &[u64]) {
            let commit = |&sequence| Commit {
                id: id(sequence),
                state_version: 0,
                shards: Vec::new(),
                released: Vec::new(),
                files: Vec::new(),
                totals: Default::default(),
                gaps: Default::default(),
            };
            let publication = |&sequence| Publication {
                sink: SinkId::FIRST,
                file: ObjectId { commit: id(sequence), content: Content::File(0) },
                delay: Micros::ZERO,
                late_records: 0,
            };
            self.advances.add(commits.iter().map(commit).collect(), files.iter().map(publication).collect());
            tokio::task::yield_now().await;
        }

        /// Answers the call that is under way, if there is one, and returns its commits and files.
        async fn answer(&mut self, is_committed: bool) -> Option<(Vec<u64>, Vec<u64>)> {
            let Ok((Command::Advance { commits, published }, answer)) = self.calls.try_recv() else {
                return None;
            };
            assert!(self.calls.is_empty(), "two calls are under way");
            answer.send(is_committed).unwrap();
            tokio::task::yield_now().await;
            let files = published.iter().map(|publication| publication.file.commit.sequence);
            Some((commits.iter().map(|commit| commit.id.sequence).collect(), files.collect()))
        }
    }

    #[tokio::test]
    async fn a_slow_leader_gets_each_commit_once_and_in_order() {
        let mut rig = Rig::new(Duration::MAX);
        rig.add(&[3], &[1]).await;
        rig.add(&[3, 4], &[]).await;
        rig.add(&[3, 4, 5], &[1, 2]).await;
        rig.add(&[], &[2]).await;
        assert_eq!(rig.answer(true).await, Some((vec![3], vec![1])));
        assert_eq!(rig.answer(true).await, Some((vec![4, 5], vec![2])));
        rig.add(&[3, 4, 5], &[1, 2]).await;
        assert_eq!(rig.answer(true).await, None, "the node's own copy of the state is only behind");
    }

    #[tokio::test]
    async fn what_was_not_confirmed_goes_again_and_so_does_what_has_had_no_effect_for_long() {
        let mut rig = Rig::new(Duration::ZERO);
        rig.add(&[3], &[1]).await;
        rig.add(&[3, 4], &[1]).await;
        assert_eq!(rig.answer(false).await, Some((vec![3], vec![1])));
        assert_eq!(rig.answer(true).await, Some((vec![3, 4], vec![1])));
        rig.add(&[3, 4], &[1]).await;
        assert_eq!(rig.answer(true).await, Some((vec![3, 4], vec![1])));
    }
}
