//! Notices when the clock that stamps a live pipe's frames steps forward.
//!
//! A frame that seems younger than those before it may only have been passed on sooner. So it shows a step only if it
//! comes from the future, or if the frames' least age had been steady until then, and its fall lasts.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};

use crate::Loss;
use crate::plateau::Plateau;

/// Frames are looked at once a round, which hides up to a round's length of their lead.
const LEAST_STEP: Micros = Micros::from_millis(30);
/// A lead may grow by one part in so many of the time, as that of a clock that is slewed.
const SLEW: u64 = 2000;
const STEADY_PERIODS: usize = 6;
/// Keep-alives that are in step with a tool's blocks have a steady age, and other frames are younger by chance. The next
/// keep-alive shows that within this time.
const LASTING: Micros = Micros::from_secs(3);
/// In fewer rounds, all frames may be young by chance.
const LASTING_ROUNDS: u32 = 8;

pub(super) struct PipeLead {
    known: Option<KnownLead>,
    ages: Plateau,
    fall: Option<Fall>,
}

/// How far the stamps are known to be ahead of the host's clock.
#[derive(Clone, Copy)]
struct KnownLead {
    /// No frame has had more.
    most: SignedMicros,
    /// It sinks to each level at which the frames' least age settles.
    steady: SignedMicros,
    /// The last round with frames, and its newest stamp.
    round: CaptureTime,
    newest: CaptureTime,
}

/// Frames have come that are younger than the steady level.
struct Fall {
    /// The stamps between which it began.
    stamps: Range<CaptureTime>,
    last_young: CaptureTime,
    /// The rounds since the last frame of the former age.
    run: Option<YoungRun>,
}

struct YoungRun {
    began: CaptureTime,
    first_stamp: CaptureTime,
    rounds: u32,
}

impl Default for PipeLead {
    fn default() -> PipeLead {
        PipeLead { known: None, ages: Plateau::new(STEADY_PERIODS, LEAST_STEP / 2), fall: None }
    }
}

impl PipeLead {
    /// Takes the oldest and newest stamp of a round that has had frames. Returns the gap if the clock has stepped.
    pub fn handle_round(
        &mut self,
        (oldest, newest): (CaptureTime, CaptureTime),
        now: CaptureTime,
    ) -> Option<Loss> {
        let lead = newest.signed_since(now);
        let ahead = lead.max(SignedMicros::ZERO);
        let known = self.known.unwrap_or(KnownLead { most: ahead, steady: ahead, round: now, newest });
        let (young, level) = (known.steady + LEAST_STEP.signed(), self.ages.add(-lead, now).map(|age| -age));
        if lead >= young {
            let stamps = known.newest.min(newest)..newest + MICROSECOND;
            let fall = self.fall.get_or_insert(Fall { stamps, last_young: now, run: None });
            fall.last_young = now;
            fall.run.get_or_insert(YoungRun { began: now, first_stamp: newest, rounds: 0 }).rounds += 1;
        }
        if oldest.signed_since(now) < known.steady + (LEAST_STEP / 2).signed() {
            self.fall.iter_mut().for_each(|fall| fall.run = None);
        }
        self.fall.take_if(|fall| now.abs_diff(fall.last_young) > LASTING);
        let has_settled = level.is_some_and(|level| level >= young);
        let lasting = self.fall.as_ref().and_then(|fall| fall.lasting(now, has_settled));
        let step = (lead >= known.most + LEAST_STEP.signed()).then_some(Loss::Before(newest));
        let step = lasting.map(Loss::During).or(step);
        let (most, steady) = if step.is_some() {
            self.ages.clear();
            self.fall = None;
            (known.most.max(lead), level.unwrap_or(lead).max(lead))
        } else {
            let slew = (now.saturating_since(known.round) / SLEW).signed();
            let [most, steady] = [known.most, known.steady].map(|known| lead.clamp(known, known + slew));
            (most, level.map_or(steady, |level| steady.min(level)))
        };
        self.known = Some(KnownLead { most, steady, round: now, newest });
        step
    }

    /// The stamp from which batches wait, since the next rounds may show a step there.
    pub fn doubts_from(&self, now: CaptureTime) -> Option<CaptureTime> {
        let fall = self.fall.as_ref()?;
        let run = fall.run.as_ref().filter(|run| run.first_stamp < fall.stamps.end)?;
        (now.abs_diff(run.began) <= LASTING).then_some(fall.stamps.start)
    }

    /// The clock has stepped back by so much, and may return at any moment.
    pub fn handle_step_back(&mut self, step: Micros) {
        if let Some(known) = &mut self.known {
            known.most = (known.most - step.signed()).max(SignedMicros::ZERO);
            known.steady -= step.signed();
        }
        self.ages.clear();
    }
}

impl Fall {
    /// The stamps between which the clock has stepped, once all frames stay younger, or their least age `has_settled` anew.
    fn lasting(&self, now: CaptureTime, has_settled: bool) -> Option<Range<CaptureTime>> {
        let run = self
            .run
            .as_ref()
            .filter(|run| run.rounds >= LASTING_ROUNDS && now.abs_diff(run.began) >= LASTING);
        let whole = run.map(|run| self.stamps.start..self.stamps.end.max(run.first_stamp));
        whole.or(has_settled.then(|| self.stamps.clone()))
    }
}
