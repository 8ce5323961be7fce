//! Notices when a worker spends long on one batch of one shard.
//!
//! Such a node commits nothing meanwhile, but another node would need as long and would have to start afresh. So the
//! leader [waits for it](crate::controller), unless the batch hangs. That goes by the processor time that it has used,
//! so a starved machine makes no batch hang.

use crosstap_packet::{FlowKey, Side};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::messages::LongStep;
use crosstap_timing::{CaptureTime, Micros, SECOND, STALL, SteadyTime};

use crate::worker::StepOutline;

/// A hundred times the usual, and more than the tracker lets one key's packets take.
const SLOWEST_PER_PACKET: Micros = Micros::from_micros(10);
/// A worker that gets less than one part in so many of a processor is starved or blocked, and another node would be quicker.
const STARVED: u64 = 4;

#[derive(Default)]
pub(super) struct LongSteps {
    running: Vec<RunningStep>,
    /// When a long step was last at work. The commit that it held up needs some more time.
    worked_at: Option<SteadyTime>,
    /// Of the step that was last reported.
    busiest_key: Option<((ShardId, CaptureTime), String)>,
}

pub struct RunningStep {
    pub step: StepOutline,
    pub taken: Micros,
    /// Its thread's processor time since it began.
    pub used: Micros,
}

impl RunningStep {
    pub const LONG: Micros = SECOND;

    /// The driver then leaves it its thread, and starts another for the other shards.
    pub fn hangs(&self) -> bool {
        self.used > STALL + self.step.packets * SLOWEST_PER_PACKET
    }
}

impl LongSteps {
    pub fn handle(&mut self, running: Vec<RunningStep>, now: SteadyTime) {
        if running.iter().any(RunningStep::hangs) {
            self.worked_at = None;
        } else if running.iter().any(|own| STARVED * own.used >= own.taken) {
            self.worked_at = Some(now);
        }
        self.running = running;
    }

    /// Whether a long step that does not hang is at work or has just ended, which excuses a late commit.
    pub fn is_working(&self, now: SteadyTime) -> bool {
        self.worked_at.is_some_and(|at| now - at < STALL)
    }

    /// The step that hangs, or else the one that has taken longest.
    pub fn longest(&mut self) -> Option<LongStep> {
        let running = self.running.iter().max_by_key(|own| (own.hangs(), own.taken))?;
        let StepOutline { shard, start, packets, .. } = running.step;
        self.busiest_key.take_if(|(of, _)| *of != (shard, start));
        let (_, key) = self.busiest_key.get_or_insert_with(|| ((shard, start), busiest_key(&running.step)));
        Some(LongStep {
            shard,
            start,
            packets,
            key: key.clone(),
            taken: running.taken,
            hangs: running.hangs(),
        })
    }
}

/// The endpoints of the longest run of packets in the step's slices.
fn busiest_key(step: &StepOutline) -> String {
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

    use super::*;

    fn at(second: u64) -> SteadyTime {
        SteadyTime::from_secs(second)
    }

    /// A step of so many packets that has had so many percent of a processor for so many seconds.
    fn running(packets: u64, percent: u64, seconds: u64) -> Vec<RunningStep> {
        let packet = |port| Packet {
            key: FlowKey::V4([192, 0, 2, 1, 0, port, 192, 0, 2, 9, 0, 80]),
            ..Packet::default()
        };
        let slice = |packets: &[Packet]| {
            Bytes::copy_from_slice(crosstap_slice::Encoder::default().encode(packets, CaptureTime::ZERO))
        };
        let slices = vec![slice(&[packet(1)]), slice(&[packet(2); 3])];
        let step = StepOutline { shard: ShardId(7), start: CaptureTime::ZERO, packets, slices };
        vec![RunningStep { step, taken: seconds * SECOND, used: seconds * SECOND * percent / 100 }]
    }

    /// Whether such a step excuses its node, and whether it hangs.
    fn judged(packets: u64, percent: u64, seconds: u64) -> (bool, bool) {
        let mut steps = LongSteps::default();
        (1..=seconds).for_each(|second| steps.handle(running(packets, percent, second), at(second)));
        let longest = steps.longest().unwrap();
        assert_eq!(longest.key, "192.0.2.1:2 and 192.0.2.9:80");
        (steps.is_working(at(seconds)), longest.hangs)
    }

    #[test]
    fn a_long_step_is_work_for_as_long_as_its_packets_can_take() {
        let (works, hangs) = ((true, false), (false, true));
        assert_eq!([1, 15, 16].map(|seconds| judged(1_000_000, 100, seconds)), [works, works, hangs]);
        assert_eq!([5, 6].map(|seconds| judged(4, 100, seconds)), [works, hangs]);
    }

    #[test]
    fn a_starved_machine_makes_no_step_hang() {
        assert_eq!(judged(1_000_000, 50, 29), (true, false));
        assert_eq!(judged(1_000_000, 10, 100), (false, false));
    }

    #[test]
    fn only_a_long_step_excuses_the_commit_that_follows_it() {
        for (was_long, excused) in [(false, false), (true, true)] {
            let mut steps = LongSteps::default();
            steps.handle(if was_long { running(1_000_000, 100, 9) } else { Vec::new() }, at(9));
            steps.handle(Vec::new(), at(9));
            assert_eq!([4, 5].map(|later_s| steps.is_working(at(9 + later_s))), [excused, false]);
        }
    }
}
