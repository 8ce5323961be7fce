//! Which shards reached the end of all feeds, and committed that.
//!
//! A shard that reaches it closes its connections, unless it has heard of a further feed by then. That is a race, so the
//! reference has to be told how it went.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_cluster::state::ClusterState;
use crosstap_cluster::worker::{Job, Task, Workers};
use crosstap_protocol::ids::{Content, ObjectId, ShardId};
use crosstap_timing::{CaptureTime, Micros};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    /// The shard had analysed all steps before this.
    pub position: CaptureTime,
    pub at: CaptureTime,
}

#[derive(Default)]
pub struct Ends {
    committed: BTreeMap<ShardId, BTreeSet<End>>,
    /// Those that each delta would commit.
    cut: Vec<(ObjectId, ShardId, BTreeSet<End>)>,
}

/// The same for one node's workers, since they loaded each shard.
#[derive(Default)]
pub struct WorkersEnds {
    /// Where the input ends, while all taps that the workers know have ended.
    known: Option<CaptureTime>,
    /// A shard may have gone past that with the slices of a tap that has been retired since, and then ends where it stands.
    has_retired_tap: bool,
    reached: BTreeMap<ShardId, BTreeSet<End>>,
}

impl Ends {
    pub fn of(&self, shard: ShardId) -> BTreeSet<End> {
        self.committed.get(&shard).cloned().unwrap_or_default()
    }

    /// Call it after each entry of the log.
    pub fn follow(&mut self, cluster: &ClusterState) {
        for (_, shard, ends) in self.cut.extract_if(.., |(delta, ..)| cluster.object(*delta).is_some()) {
            self.committed.entry(shard).or_default().extend(ends);
        }
    }
}

impl WorkersEnds {
    pub fn note_job(&mut self, job: &Job, ends: &mut Ends) {
        match job {
            Job::Taps { taps, .. } => {
                self.known = taps.iter().try_fold(CaptureTime::ZERO, |end, tap| Some(tap.until?.max(end)));
                self.has_retired_tap = taps.iter().any(|tap| tap.retired);
            }
            Job::Reset { .. } => self.reached.clear(),
            Job::LoadShard(state) => drop(self.reached.remove(&state.shard)),
            &Job::Cut { commit, .. } => ends.cut.extend(self.reached.iter().map(|(&shard, reached)| {
                (ObjectId { commit, content: Content::Delta(shard) }, shard, reached.clone())
            })),
            _ => {}
        }
    }

    /// Takes the next task. A shard that ends while its workers know of a running tap is not noted, and so differs from the reference.
    pub fn next_task(&mut self, worker: &mut Workers, step: Micros) -> Option<Task> {
        let Some(known) = self.known else { return worker.next_task() };
        let before: BTreeMap<_, _> = worker.ended_shards().collect();
        let task = worker.next_task();
        for (shard, position) in worker.ended_shards().filter(|(shard, _)| !before.contains_key(shard)) {
            let is_past = self.has_retired_tap && position >= known + step;
            let at = if is_past { position } else { known };
            self.reached.entry(shard).or_default().insert(End { position: position.max(at), at });
        }
        task
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::admin::Admin;
    use crosstap_timing::SECOND;

    use super::*;
    use crate::scenario::Kind;
    use crate::time::at;
    use crate::workload::Workload;
    use crate::world::World;
    use crate::{Scenario, Violation, check};

    #[test]
    fn records_that_were_closed_at_an_end_which_their_shard_never_reached_are_wrong() {
        let mut scenario = Scenario::from_seed(1_860_614);
        scenario.faults.retain(|fault| fault.at < at(21));
        // A tap stays retired until the others have long finished, so every shard reaches that first end.
        let retirement = scenario.faults.iter_mut().find(|fault| fault.kind == Kind::TapRetired);
        retirement.unwrap().duration = 25 * SECOND;
        let workload = Workload::new(&scenario);
        let mut world = World::new(&scenario, &workload, false);
        world.run().unwrap();
        world.orders.push(Admin::AddTaps(vec![world.tap_spec(5)]));
        world.step_operator();
        let feeds = vec![(world.tap_spec(5).name, world.feeds[5])];
        world.orders.push(Admin::Replay { declared: Vec::new(), feeds });
        world.run().unwrap();
        check::promises(&mut world).unwrap();
        world.ends = Ends::default();
        assert!(matches!(check::promises(&mut world), Err(Violation::SilentlyWrong(_))));
    }
}
