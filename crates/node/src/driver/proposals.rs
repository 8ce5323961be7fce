//! The commands that are on their way to the leader.
//!
//! The logic repeats a command until its effect shows. While the first is under way, each repeat would need a new link,
//! and so cost a handshake of a leader that is slow already.

use crosstap_cluster::state::Command;
use tokio::task::JoinHandle;

#[derive(Default)]
pub struct Proposals(Vec<(Command, JoinHandle<()>)>);

impl Proposals {
    /// Runs `propose` as a task, unless that of an equal command is still running.
    pub fn start<F>(&mut self, command: Command, propose: impl FnOnce(Command) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.0.retain(|(_, task)| !task.is_finished());
        if self.0.iter().all(|(earlier, _)| *earlier != command) {
            self.0.push((command.clone(), tokio::spawn(propose(command))));
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::NodeId;
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn a_command_is_repeated_only_once_the_leader_has_answered() {
        let (mut proposals, answers, mut sent) = (Proposals::default(), watch::Sender::new(()), Vec::new());
        let mut propose = |nonce| {
            proposals.start(Command::Boot { node: NodeId(0), epoch: 0, nonce }, |_| {
                sent.push(nonce);
                let mut answer = answers.subscribe();
                async move { answer.changed().await.unwrap() }
            })
        };
        [1, 1, 2, 1].into_iter().for_each(&mut propose);
        answers.send_replace(());
        answers.closed().await;
        propose(1);
        assert_eq!(sent, [1, 2, 1]);
    }
}
