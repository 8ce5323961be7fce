//! Compares the clock of a long pipe with the others once it has ended, since only its start was known beforehand.
//!
//! That is too late to correct or mark anything, so a clock that proves wrong is a fault.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::anyhow;
use crosstap_packet::Frame;

use super::network::Offset;
use super::pair::Comparison;
use super::{discord, far_ties, undo_steps};
use crate::early::Attempt;
use crate::sample::Sample;
use crate::sieve::{Sieve, Sighting};
use crate::tap::CapturedTap;

/// What each tap keeps until the end.
const SIGHTINGS: usize = 1 << 14;

/// A long pipe's part in the comparison.
pub struct Recheck {
    tap: usize,
    sample: Sample,
    sieve: Sieve,
    attempt: Attempt,
    all: Arc<Mutex<AllTaps>>,
}

/// By tap, on the corrected clock.
struct AllTaps {
    names: Vec<String>,
    starts_us: Vec<Range<i64>>,
    wholes: Vec<Sample>,
    /// Only how far each correction may be off.
    offsets: Vec<Option<Offset>>,
    long_pipes: Vec<usize>,
    ended_pipes: usize,
    tolerance_us: i64,
}

/// Gives each long pipe its part. `wholes` are right for the other taps.
pub fn prepare(
    taps: &mut [CapturedTap],
    starts: &[Sample],
    mut wholes: Vec<Sample>,
    mut offsets: Vec<Option<Offset>>,
    tolerance_us: i64,
) {
    if taps.iter().flat_map(|tap| &tap.gaps).any(|gap| gap.end == u64::MAX) {
        // All later records are partial already.
        return;
    }
    let long_pipes = Vec::from_iter((0..taps.len()).filter(|&at| taps[at].has_long_pipe()));
    for (sample, tap) in wholes.iter_mut().zip(&*taps) {
        // Sieves keep the lowest hashes.
        sample.sightings.sort_unstable_by_key(|sighting| sighting.hash);
        sample.sightings.truncate(SIGHTINGS);
        sample.sightings.shrink_to_fit();
        undo_steps(sample, tap);
        sample.sightings.iter_mut().for_each(|sighting| sighting.time_us = tap.corrected(sighting.time_us));
    }
    offsets.iter_mut().flatten().for_each(|offset| offset.ahead_us = 0);
    let start_us = |(sample, tap): (&Sample, &CapturedTap)| {
        let span_us = far_ties::span_us(sample);
        span_us.start - tap.clock_offset_us..span_us.end - tap.clock_offset_us
    };
    let all = Arc::new(Mutex::new(AllTaps {
        names: taps.iter().map(|tap| tap.name.clone()).collect(),
        starts_us: starts.iter().zip(&*taps).map(start_us).collect(),
        wholes,
        offsets,
        long_pipes: long_pipes.clone(),
        ended_pipes: 0,
        tolerance_us,
    }));
    for tap in long_pipes {
        let (sample, sieve, attempt) = (Sample::default(), Sieve::new(SIGHTINGS, 0), Attempt::without_feed());
        taps[tap].recheck = Some(Box::new(Recheck { tap, sample, sieve, attempt, all: all.clone() }));
    }
}

impl Recheck {
    /// Its sieve's table is at most a quarter full, and is copied out at the end.
    pub const BYTES: usize = 5 * SIGHTINGS * size_of::<Sighting>();

    /// Takes all of the pipe's frames, on the corrected clock.
    pub fn add<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        self.sample.add_all(frames, &mut self.attempt, Some(&mut self.sieve));
    }

    /// The last pipe to end reports the fault.
    pub fn finish(mut self) -> Option<anyhow::Error> {
        let all = &mut *self.all.lock().unwrap();
        all.wholes[self.tap] = Sample { sightings: self.sieve.finish(), ..self.sample };
        all.ended_pipes += 1;
        if all.ended_pipes < all.long_pipes.len() {
            return None;
        }
        let (a, b) = all.wrong_pair()?;
        Some(anyhow!(
            "the clocks of taps {} and {} differ by more than max-skew, which a pipe tells too late: records \
             may be wrong. Give them as files",
            all.names[a],
            all.names[b]
        ))
    }
}

impl AllTaps {
    /// It takes the evidence that files need beyond their starts.
    fn wrong_pair(&self) -> Option<(usize, usize)> {
        let error_us = |tap: usize| self.offsets[tap].as_ref().map_or(0, |offset| offset.error_us.abs());
        let mut far_offsets = far_ties::find(&self.starts_us, &self.wholes, self.tolerance_us);
        far_offsets.retain(|&(a, b), comparison| {
            matches!(comparison, Comparison::Offset { ahead_us, .. }
                if ahead_us.abs() > self.tolerance_us + error_us(a) + error_us(b))
        });
        let lasting = discord::lasting(&self.wholes, &self.offsets, self.tolerance_us);
        far_offsets
            .into_keys()
            .chain(lasting)
            .find(|(a, b)| self.long_pipes.contains(a) || self.long_pipes.contains(b))
    }
}
