//! Analyses one step: the packets of all taps in one interval of capture time.

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::TrackerOutput;
use crosstap_slice::{KeyUniqueness, PlainRun};
use crosstap_timing::CaptureTime;

use super::batch::{RunScratch, TrackerScratch};
use super::outlet::{Emit, RecordOutlet};
use super::tracker::Tracker;

impl Tracker {
    /// Takes all taps' slices of one step, in the order of the taps' names, which breaks ties in time. Steps ascend,
    /// and each slice has passed [`crosstap_slice::check`]. It advances to the step's start first.
    pub fn analyse(
        &mut self,
        scratch: &mut TrackerScratch,
        step: Range<CaptureTime>,
        slices: &[(TapId, &[u8])],
        out: &mut impl TrackerOutput,
    ) {
        RecordOutlet::with(out, |out| {
            self.begin_step(&step, out);
            let TrackerScratch { reader, batch, queue } = scratch;
            reader.read(step, slices, batch, |batch| self.absorb_batch(batch, queue, out));
        });
    }

    /// As [`analyse`](Self::analyse), for a step's `runs` in (tap, position) order.
    pub fn analyse_runs(
        &mut self,
        RunScratch { reader, batch, queue }: &mut RunScratch,
        step: Range<CaptureTime>,
        runs: &[PlainRun],
        keys: KeyUniqueness,
        out: &mut impl TrackerOutput,
    ) {
        RecordOutlet::with(out, |out| {
            self.begin_step(&step, out);
            self.expect_single_syns(runs);
            reader.read(step.start, runs, keys, batch, |batch| self.absorb_batch(batch, queue, out));
            self.v4.brief.shrink(&self.state.hasher);
            self.v6.brief.shrink(&self.state.hasher);
        });
    }

    pub(super) fn begin_step(&mut self, step: &Range<CaptureTime>, out: Emit) {
        self.advance_to(step.start, out);
        self.follow_schedule(step.end, out);
        self.state.time.advance_clock(step.end);
        self.state.patches.begin_step();
    }
}
