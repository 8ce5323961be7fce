//! How far the running shards have come together.

use crosstap_timing::{CaptureTime, Micros};

use crate::state::ClusterState;

/// All leave out the last few shards. Those may be stuck, or too busy for any thread, and would gain nothing by a pause.
pub struct Positions {
    /// Where the slowest node's shards are, or would be if none were deferred.
    pub trailing: CaptureTime,
    pub mean: CaptureTime,
    /// Where the slowest node's prompt shards are.
    pub of_prompt: CaptureTime,
}

impl Positions {
    pub fn of(cluster: &ClusterState) -> Positions {
        let (tiers, nodes) = (cluster.tiers(), cluster.nodes().count().max(1));
        let mut running =
            Vec::from_iter(cluster.shards[..tiers.first_paused.index()].iter().map(|shard| shard.position));
        let (prompt, deferred) = running.split_at_mut(tiers.first_deferred.index());
        let of_prompt = trailing_and_mean(prompt, nodes);
        let of_deferred = if deferred.is_empty() { of_prompt } else { trailing_and_mean(deferred, nodes) };
        let [trailing, mean] = [0, 1].map(|which| {
            let (prompt, deferred) = running.split_at_mut(tiers.first_deferred.index());
            prompt.fill(of_prompt[which]);
            deferred.fill(of_deferred[which]);
            mean(&running)
        });
        Positions { trailing, mean, of_prompt: of_prompt[0] }
    }
}

fn trailing_and_mean(positions: &mut [CaptureTime], nodes: usize) -> [CaptureTime; 2] {
    let half_a_node = positions.len() / (2 * nodes);
    [*positions.select_nth_unstable(half_a_node).1, mean(&positions[half_a_node..])]
}

fn mean(positions: &[CaptureTime]) -> CaptureTime {
    let least = positions.iter().copied().min().unwrap_or(CaptureTime::ZERO);
    least + positions.iter().map(|&position| (position - least) / positions.len() as u64).sum::<Micros>()
}
