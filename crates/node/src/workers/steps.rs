//! Times the steps that the worker threads are on.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crosstap_cluster::node::RunningStep;
use crosstap_cluster::worker::StepOutline;
use crosstap_host::clock::ThreadClock;
use crosstap_timing::Micros;

/// Nearly all steps are over by then, and their processor time is never read.
const UNTIMED: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Steps(Vec<Step>);

struct Step {
    worker: usize,
    clock: Arc<ThreadClock>,
    outline: StepOutline,
    began: Instant,
    first_reading: Option<Micros>,
    /// Another thread has taken this one's place.
    is_replaced: bool,
}

impl Steps {
    pub fn begin(&mut self, worker: usize, clock: &Arc<ThreadClock>, outline: StepOutline) {
        let (clock, began) = (clock.clone(), Instant::now());
        self.0.push(Step { worker, clock, outline, began, first_reading: None, is_replaced: false });
    }

    /// Says that the thread with this clock is on no step. Returns whether it has been replaced.
    pub fn end(&mut self, clock: &Arc<ThreadClock>) -> bool {
        self.0.extract_if(.., |step| Arc::ptr_eq(&step.clock, clock)).any(|step| step.is_replaced)
    }

    /// The long steps, and the workers that need a new thread.
    pub fn review(&mut self, now: Instant) -> io::Result<(Vec<RunningStep>, Vec<usize>)> {
        let (mut long, mut lost) = (Vec::new(), Vec::new());
        for own in self.0.iter_mut().filter(|own| now - own.began >= UNTIMED) {
            let (reading, taken) = (own.clock.read()?, Micros::from_duration(now - own.began));
            let used = reading.saturating_sub(*own.first_reading.get_or_insert(reading));
            let running = RunningStep { step: own.outline.clone(), taken, used };
            if running.hangs() && !std::mem::replace(&mut own.is_replaced, true) {
                lost.push(own.worker);
            }
            long.extend((taken >= RunningStep::LONG).then_some(running));
        }
        Ok((long, lost))
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::ShardId;
    use crosstap_timing::CaptureTime;

    use super::*;

    #[test]
    fn a_step_is_told_of_from_its_first_second_until_its_end() {
        let (mut steps, clock) = (Steps::default(), Arc::new(ThreadClock::own().unwrap()));
        let outline =
            StepOutline { shard: ShardId(7), start: CaptureTime::ZERO, packets: 4, slices: Vec::new() };
        steps.begin(0, &clock, outline);
        let began = steps.0[0].began;
        let told = |steps: &mut Steps, ms| steps.review(began + Duration::from_millis(ms)).unwrap().0.len();
        assert_eq!([0, 999, 1000].map(|ms| told(&mut steps, ms)), [0, 0, 1]);
        assert!(!steps.end(&clock));
        assert_eq!(told(&mut steps, 2000), 0);
    }
}
