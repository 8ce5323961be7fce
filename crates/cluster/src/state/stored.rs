//! The cluster state and its commands as the Raft log stores them: each begins with the version that wrote it.
//!
//! An old state stays in its own form, under its own rules, until the first new command in the log. All
//! replicas therefore upgrade it at the same entry, wherever their snapshots were taken.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterState, Command, v1, v2, v3, v4, v5};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredCommand {
    V1(v1::Command),
    V2(v2::Command),
    V3(Command),
    V4(Command),
    V5(Command),
    V6(Command),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredState {
    V1(Box<v1::ClusterState>),
    V2(Box<v2::ClusterState>),
    V3(Box<v3::ClusterState>),
    V4(Box<v4::ClusterState>),
    V5(Box<v5::ClusterState>),
    V6(Arc<ClusterState>),
}

impl From<Command> for StoredCommand {
    fn from(command: Command) -> StoredCommand {
        StoredCommand::V6(command)
    }
}

impl From<ClusterState> for StoredState {
    fn from(cluster: ClusterState) -> StoredState {
        StoredState::V6(Arc::new(cluster))
    }
}

impl StoredState {
    pub fn current(&self) -> Arc<ClusterState> {
        match self {
            StoredState::V6(cluster) => cluster.clone(),
            old => old.next_version().current(),
        }
    }

    pub fn apply(&mut self, command: &StoredCommand) {
        match (&mut *self, command) {
            (StoredState::V6(cluster), StoredCommand::V6(command)) => Arc::make_mut(cluster).apply(command),
            (StoredState::V5(old), StoredCommand::V5(command)) => old.apply(command),
            (StoredState::V4(old), StoredCommand::V4(command)) => old.apply(command),
            (StoredState::V3(old), StoredCommand::V3(command)) => old.apply(command),
            (StoredState::V2(old), StoredCommand::V2(command)) => old.apply(command),
            (StoredState::V1(old), StoredCommand::V1(command)) => old.apply(command),
            _ => {
                *self = self.next_version();
                self.apply(command);
            }
        }
    }

    fn next_version(&self) -> StoredState {
        match self {
            StoredState::V1(old) => StoredState::V2(Box::new(old.upgrade())),
            StoredState::V2(old) => StoredState::V3(Box::new((&old.upgrade()).into())),
            StoredState::V3(old) => StoredState::V4(Box::new(old.upgrade().into())),
            StoredState::V4(old) => StoredState::V5(Box::new(old.clone().upgrade().into())),
            StoredState::V5(old) => old.clone().upgrade().into(),
            StoredState::V6(_) => {
                unreachable!("an earlier release can neither read nor be sent a later one's entry")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_protocol::ids::NodeId;
    use crosstap_protocol::messages::{decode, encode};
    use serde::de::DeserializeOwned;

    /// Simulated runs of commits ea96e91 and 80ce08a3: the first state, every command, and the last state.
    const RUNS_1: [&[u8]; 2] = [include_bytes!("v1/taps.run"), include_bytes!("v1/nodes.run")];
    const RUNS_2: [&[u8]; 2] = [include_bytes!("v2/joining.run"), include_bytes!("v2/retiring.run")];

    type Run = (StoredState, Vec<StoredCommand>, StoredState);

    fn read<S: Serialize + DeserializeOwned, C: Serialize + DeserializeOwned>(
        bytes: &[u8],
        state: fn(Box<S>) -> StoredState,
        command: fn(C) -> StoredCommand,
    ) -> Run {
        let run: (Box<S>, Vec<C>, Box<S>) = decode(bytes).unwrap();
        assert!(
            encode(&run) == bytes,
            "a type that an old version shares has changed; copy the old one there"
        );
        (state(run.0), run.1.into_iter().map(command).collect(), state(run.2))
    }

    fn runs() -> impl Iterator<Item = Run> {
        let first = RUNS_1.map(|bytes| read(bytes, StoredState::V1, StoredCommand::V1));
        first.into_iter().chain(RUNS_2.map(|bytes| read(bytes, StoredState::V2, StoredCommand::V2)))
    }

    #[test]
    fn old_commands_do_what_they_did_in_the_release_that_wrote_them() {
        for (mut cluster, commands, last) in runs() {
            commands.iter().for_each(|command| cluster.apply(command));
            assert_eq!(cluster.current(), last.current());
        }
    }

    #[test]
    fn replicas_agree_wherever_their_snapshots_were_taken() {
        for (mut leader, mut log, mut last) in runs() {
            let marked = StoredCommand::V3(Command::Marked { minutes: [1].into() });
            last.apply(&marked);
            log.push(marked);
            let mut expected = Arc::unwrap_or_clone(last.current());
            let boot = Command::Boot { node: NodeId(0), epoch: expected.member(NodeId(0)).epoch, nonce: 7 };
            expected.apply(&boot);
            log.push(boot.into());
            for (index, command) in log.iter().enumerate() {
                leader.apply(command);
                let mut replica: StoredState = decode(&encode(&leader)).unwrap();
                log[index + 1..].iter().for_each(|command| replica.apply(command));
                assert!(matches!(replica, StoredState::V6(_)));
                assert_eq!(*replica.current(), expected, "from a snapshot after entry {index}");
            }
        }
    }
}
