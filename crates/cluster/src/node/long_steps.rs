//! Notices when a worker spends long on one batch of one shard.
//!
//! Such a node commits nothing meanwhile, but another node would need as long and would have to start afresh. So the
//! leader [waits for it](crate::controller), for as long as so many packets can take.

use std::collections::BTreeMap;

use crosstap_packet::{FlowKey, Side};
use crosstap_protocol::messages::LongStep;
use crosstap_timing::{CaptureTime, Micros, SECOND, STALL, SteadyTime};

use crate::worker::LargeStep;

/// A step that has taken this long is reported.
const LONG: Micros = SECOND;
/// A worker that takes longer than this for each packet, a hundred times the usual, is taken to hang.
const SLOWEST_PER_PACKET: Micros = Micros::from_micros(10);

#[derive(Default)]
pub(super) struct LongSteps {
    /// By worker.
    running: BTreeMap<usize, Running>,
    /// When a long step last ended. The commit that it held up needs some more time.
    ended_at: Option<SteadyTime>,
}

struct Running {
    step: LargeStep,
    since: SteadyTime,
    /// Looked up only once the step is long.
    busiest_key: Option<String>,
}

impl Running {
    fn hangs(&self, now: SteadyTime) -> bool {
        now - self.since > STALL + self.step.packets * SLOWEST_PER_PACKET
    }
}

impl LongSteps {
    pub fn begin(&mut self, worker: usize, step: LargeStep, now: SteadyTime) {
        self.running.insert(worker, Running { step, since: now, busiest_key: None });
    }

    pub fn end(&mut self, worker: usize, now: SteadyTime) {
        if self.running.remove(&worker).is_some_and(|running| now - running.since >= LONG) {
            self.ended_at = Some(now);
        }
    }

    /// Whether a long step that does not hang is running or has just ended, which excuses a late commit.
    pub fn is_working(&self, now: SteadyTime) -> bool {
        let is_long = |running: &Running| now - running.since >= LONG;
        !self.running.values().any(|running| running.hangs(now))
            && (self.running.values().any(is_long) || self.ended_at.is_some_and(|at| now - at < STALL))
    }

    /// The step that hangs, or else the one that has taken longest.
    pub fn longest(&mut self, now: SteadyTime) -> Option<LongStep> {
        let long = self.running.values_mut().filter(|running| now - running.since >= LONG);
        let running = long.max_by_key(|running| (running.hangs(now), now - running.since))?;
        let key = running.busiest_key.get_or_insert_with(|| busiest_key(&running.step)).clone();
        let LargeStep { shard, start, packets, .. } = running.step;
        Some(LongStep { shard, start, packets, key, taken: now - running.since, hangs: running.hangs(now) })
    }
}

/// The endpoints of the longest run of packets in the step's slices.
fn busiest_key(step: &LargeStep) -> String {
    let runs = step
        .slices
        .iter()
        .flat_map(|slice| crosstap_slice::runs(slice, CaptureTime::ZERO..CaptureTime::from_micros(1)));
    let endpoints = |key: FlowKey| format!("{} and {}", key.endpoint(Side::Low), key.endpoint(Side::High));
    runs.max_by_key(|run| run.packets).map(|run| endpoints(run.key)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use crosstap_packet::Packet;
    use crosstap_protocol::ids::ShardId;

    use super::*;

    fn at(second: u64) -> SteadyTime {
        SteadyTime::from_secs(second)
    }

    fn begun() -> LongSteps {
        let packet = |port| Packet {
            key: FlowKey::V4([192, 0, 2, 1, 0, port, 192, 0, 2, 9, 0, 80]),
            ..Packet::default()
        };
        let slice = |packets: &[Packet]| {
            Bytes::copy_from_slice(crosstap_slice::Encoder::default().encode(packets, CaptureTime::ZERO))
        };
        let slices = vec![slice(&[packet(1)]), slice(&[packet(2); 3])];
        let mut steps = LongSteps::default();
        steps.begin(
            0,
            LargeStep { shard: ShardId(7), start: CaptureTime::ZERO, packets: 1_000_000, slices },
            at(0),
        );
        steps
    }

    #[test]
    fn a_long_step_is_work_for_as_long_as_its_packets_can_take() {
        let mut steps = begun();
        assert_eq!([0, 1, 15, 16].map(|second| steps.is_working(at(second))), [false, true, true, false]);
        assert_eq!(
            [0, 15, 16].map(|second| steps.longest(at(second)).map(|step| step.hangs)),
            [None, Some(false), Some(true)]
        );
        assert_eq!(steps.longest(at(2)).unwrap().key, "192.0.2.1:2 and 192.0.2.9:80");
    }

    #[test]
    fn only_a_long_step_excuses_the_commit_that_follows_it() {
        for (ends_s, excused) in [(0, false), (9, true)] {
            let mut steps = begun();
            steps.end(0, at(ends_s));
            assert_eq!([4, 5].map(|later_s| steps.is_working(at(ends_s + later_s))), [excused, false]);
        }
    }
}
