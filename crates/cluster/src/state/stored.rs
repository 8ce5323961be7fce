//! The cluster state and its commands as the Raft log stores them: each begins with the version that wrote it.
//!
//! An old state stays in its own form, under its own rules, until the first new command in the log. All
//! replicas therefore upgrade it at the same entry, wherever their snapshots were taken.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Command, v1};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredCommand {
    V1(v1::Command),
    V2(Command),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredState {
    V1(Box<v1::ClusterState>),
    V2(Arc<ClusterState>),
}

impl StoredState {
    pub fn current(&self) -> Arc<ClusterState> {
        match self {
            StoredState::V1(old) => Arc::new(old.upgrade()),
            StoredState::V2(cluster) => cluster.clone(),
        }
    }

    pub fn apply(&mut self, command: &StoredCommand) {
        match (&mut *self, command) {
            (StoredState::V2(cluster), StoredCommand::V2(command)) => Arc::make_mut(cluster).apply(command),
            (StoredState::V1(old), StoredCommand::V1(command)) => old.apply(command),
            (StoredState::V1(_), StoredCommand::V2(_)) => {
                *self = StoredState::V2(self.current());
                self.apply(command);
            }
            (StoredState::V2(_), StoredCommand::V1(_)) => {
                unreachable!("a release that writes version 1 can neither read nor be sent a later entry")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_protocol::ids::NodeId;
    use crosstap_protocol::messages::{decode, encode};

    /// Simulated runs of commit ea96e91: the first state, every command, and the last state.
    const RUNS: [&[u8]; 2] = [include_bytes!("v1/taps.run"), include_bytes!("v1/nodes.run")];

    type Run = (v1::ClusterState, Vec<v1::Command>, v1::ClusterState);

    #[test]
    fn old_commands_do_what_they_did_in_the_release_that_wrote_them() {
        for bytes in RUNS {
            let run: Run = decode(bytes).unwrap();
            assert!(
                encode(&run) == bytes,
                "a type that version 1 shares has changed; copy the old one to v1"
            );
            let (mut cluster, commands, last) = run;
            commands.iter().for_each(|command| cluster.apply(command));
            assert_eq!(cluster, last);
        }
    }

    #[test]
    fn replicas_agree_wherever_their_snapshots_were_taken() {
        let (first, commands, last): Run = decode(RUNS[0]).unwrap();
        let mut expected = last.upgrade();
        let boot = Command::Boot { node: NodeId(0), epoch: expected.member(NodeId(0)).epoch, nonce: 7 };
        expected.apply(&boot);
        assert_eq!(expected.member(NodeId(0)).boot_nonce, 7);

        let log: Vec<_> =
            commands.into_iter().map(StoredCommand::V1).chain([StoredCommand::V2(boot)]).collect();
        let mut leader = StoredState::V1(Box::new(first));
        for (index, command) in log.iter().enumerate() {
            leader.apply(command);
            let mut replica: StoredState = decode(&encode(&leader)).unwrap();
            log[index + 1..].iter().for_each(|command| replica.apply(command));
            assert_eq!(*replica.current(), expected, "from a snapshot after entry {index}");
        }
    }
}
