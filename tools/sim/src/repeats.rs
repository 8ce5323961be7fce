//! Copies of proposals that arrive long after them, and the check that no command takes effect twice.

use std::collections::BTreeSet;

use bytes::Bytes;
use crosstap_cluster::state::{ClusterState, Command, TapChange};
use crosstap_protocol::messages::encode;
use crosstap_timing::Micros;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Violation;
use crate::time::RandomTimes;

/// As long as a run's traffic, so that a copy may come after anything.
const LONGEST_DELAY: Micros = Micros::from_secs(80);

pub struct Repeats {
    /// Its own, so that a seed's other draws stay as they are.
    rng: StdRng,
    /// The commands that must have no effect if they arrive again.
    spent: BTreeSet<Bytes>,
}

impl Repeats {
    pub fn new(seed: u64) -> Repeats {
        Repeats { rng: StdRng::seed_from_u64(seed.rotate_left(17)), spent: BTreeSet::new() }
    }

    /// When copies of a proposal arrive. Those that are rare in a run always get some.
    pub fn delays(&mut self, command: &Command) -> Vec<Micros> {
        let is_rare = match command {
            Command::Advance { .. } | Command::Copied { .. } => false,
            Command::Taps { changes, .. } => changes.iter().any(|(_, change)| !is_give_up(change)),
            _ => true,
        };
        let copies = if is_rare { 3 } else { usize::from(self.rng.random_bool(0.1)) };
        (0..copies).map(|_| self.rng.random_duration(Micros::ZERO..LONGEST_DELAY)).collect()
    }

    /// Call it with the cluster state before the command is applied.
    pub fn check(&mut self, cluster: &ClusterState, command: &Command) -> Result<(), Violation> {
        if let Command::Taps { seen_version, changes } = command
            && changes.len() > 1
        {
            let mut cluster = cluster.clone();
            return changes.iter().try_for_each(|&change| {
                let single = Command::Taps { seen_version: *seen_version, changes: vec![change] };
                self.check(&cluster, &single).map(|()| cluster.apply(&single))
            });
        }
        let has_effect = || {
            let mut after = cluster.clone();
            after.apply(command);
            ClusterState { version: cluster.version, ..after } != *cluster
        };
        let bytes = encode(command);
        if self.spent.contains(&bytes) && has_effect() {
            return Err(Violation::Repeated(format!("{command:?}")));
        }
        // A feed that is registered before its predecessor's end has been reached may succeed later.
        if !matches!(command, Command::Taps { .. }) || has_effect() {
            self.spent.insert(bytes);
        }
        Ok(())
    }
}

fn is_give_up(change: &TapChange) -> bool {
    matches!(change, TapChange::GiveUp { .. } | TapChange::GiveUpCutOff { .. })
}
