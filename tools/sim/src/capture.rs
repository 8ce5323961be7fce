//! Agents that make their own batches, from a ring or a pipe that may fail, and the check that each loss is marked.

use crosstap_feed::{LiveFeed, LiveSettings, Loss, PipeFrame, PipeRounds, Round};
use crosstap_packet::{Frame, FrameNotes};
use crosstap_slice::{Batch, Sharding};
use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};

use crate::Violation;
use crate::network::Party;
use crate::parts::agent::AgentCapture;
use crate::scenario::{CaptureFault, CaptureWay};
use crate::workload::HASH_KEY;
use crate::world::World;

/// No gap begins longer before its cause: a batch, and the wait for a pipe's frames and statistics.
const REACH: Micros = Micros::from_secs(7);

impl World<'_> {
    /// Does what a live agent does. Returns the batches, and whether the traffic has ended.
    pub fn capture_frames(&mut self, index: usize) -> (Vec<Batch>, bool) {
        let (tap, scenario, workload) = (self.agents[index].tap, self.scenario, self.workload);
        let (now, true_time) = (self.read_clocks(Party::Tap(tap)), self.capture_time(self.now));
        let steady = |time: CaptureTime| self.now - (true_time - time);
        let stamp =
            |time| CaptureTime::saturating_add_signed(time, self.error(Party::Tap(tap), steady(time)));
        let capture = scenario.captures.get(tap).cloned().unwrap_or_default();
        let fault = capture.fault_at(self.now);
        let shown_until = match (capture.way, fault) {
            (_, Some(CaptureFault::Stalls)) => CaptureTime::ZERO,
            (CaptureWay::Pipe { block }, _) => true_time.floor(block),
            (CaptureWay::Ring { .. }, _) => true_time,
        };
        let own = &self.agents[index].capture;
        let due = workload.frames[tap][own.next_frame..].iter().take_while(|frame| frame.time < shown_until);
        let first_frame = |from: SteadyTime| {
            let frames = &workload.frames[tap];
            steady(frames[frames.partition_point(|frame| frame.time < self.capture_time(from))].time)
        };
        let (lost, kept): (Vec<_>, Vec<_>) =
            due.partition(|frame| capture.loses(steady(frame.time), first_frame));
        let kept =
            Vec::from_iter(kept.iter().map(|frame| Frame { time: stamp(frame.time), ..frame.borrow() }));
        let (began, wall) = (stamp(own.began), now.wall.as_capture());
        let is_counted = |time: &CaptureTime| capture.fault_at(steady(*time)) == Some(CaptureFault::Drops);
        let counted = Vec::from_iter(lost.iter().map(|frame| frame.time).filter(is_counted));

        let agent = &mut self.agents[index];
        let (own, buffer) = (&mut agent.capture, agent.buffer.as_mut().expect("it is running"));
        let Some(reading) = own.cluster.read(now) else { return (Vec::new(), false) };
        own.next_frame += lost.len() + kept.len();
        own.lost.extend(lost.iter().map(|frame| frame.time));
        own.untold.extend(counted);
        let settings = LiveSettings::new(
            Sharding::new(HASH_KEY, scenario.layout.shards),
            scenario.layout.step,
            scenario.rules.max_skew,
        );
        let AgentCapture { feed, pipe, untold, last_fault, statistics_at, .. } = own;
        let feed = feed.get_or_insert_with(|| LiveFeed::new(settings.clone(), reading, began));
        feed.handle_clocks(reading);
        feed.handle_orders(buffer);
        match capture.way {
            CaptureWay::Ring { counter_delay } => {
                // The counter rises as late as it may.
                let has_risen = untold.first().is_some_and(|&time| time + counter_delay <= true_time);
                let loss = has_risen.then(|| untold.clear()).map(|()| Loss::Before(wall));
                let (reached, vouched) = (Some(wall), Some(wall.saturating_sub(counter_delay)));
                feed.handle_round(Round { loss, reached, vouched, ..Round::plain(kept.into_iter()) });
            }
            CaptureWay::Pipe { .. } => {
                let pipe = pipe.get_or_insert_with(|| {
                    PipeRounds::new(&workload.tap_names[tap], &settings, scenario.tuning.max_lag, true, wall)
                });
                if std::mem::replace(last_fault, fault) == Some(CaptureFault::Restarts) && fault.is_none() {
                    pipe.handle_new_capture(feed, wall);
                }
                for frame in kept {
                    let (notes, stamp) = (FrameNotes::default(), Some(frame.time));
                    pipe.handle_frame(
                        feed,
                        PipeFrame { frame, notes, interface: 0, stamp, after_gap: false },
                    );
                }
                if self.now >= *statistics_at && fault.is_none_or(|fault| fault == CaptureFault::Drops) {
                    *statistics_at = self.now + SECOND;
                    pipe.handle_statistics(feed, 0, std::mem::take(untold).len() as u64, wall);
                }
                pipe.handle_time(feed, wall, None);
            }
        }
        feed.report(buffer);
        if feed.clock.skew().is_some() {
            own.dropped = Some(self.now);
        }
        let has_ended = true_time >= workload.end + if pipe.is_some() { SECOND } else { Micros::ZERO };
        if has_ended {
            pipe.iter_mut().for_each(|pipe| pipe.close(feed));
            return (feed.close().batches, true);
        }
        (feed.poll_output(u64::MAX).map_or(Vec::new(), |output| output.batches), false)
    }

    /// Each frame that a capture has lost lies in a gap, and no gap comes before the capture's first fault.
    pub fn captures_mark_their_losses(&self) -> Result<(), Violation> {
        for agent in &self.agents {
            let Some(capture) = self.scenario.captures.get(agent.tap) else { continue };
            let lossy = || agent.pushed.iter().filter(|batch| batch.lossy).map(|batch| batch.from..batch.to);
            let sent_until = agent.pushed.last().map_or(CaptureTime::ZERO, |batch| batch.to);
            let is_unmarked =
                |time: &&CaptureTime| **time < sent_until && !lossy().any(|gap| gap.contains(time));
            if let Some(time) = agent.capture.lost.iter().find(is_unmarked) {
                return Err(Violation::SilentlyWrong(format!("tap {} vouches for {time:?}", agent.tap)));
            }
            let first = capture.faults.first().map_or(SteadyTime::MAX, |(span, _)| span.start);
            let sound_until = self.capture_time(first.min(self.now)).min(self.workload.end) - REACH;
            if let Some(gap) =
                lossy().find(|gap| agent.capture.began + REACH < gap.start && gap.end < sound_until)
            {
                return Err(Violation::NeedlesslyPartial(format!("tap {} has a gap in {gap:?}", agent.tap)));
            }
        }
        Ok(())
    }
}
