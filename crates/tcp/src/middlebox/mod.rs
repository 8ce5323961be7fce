//! A connection that a middlebox has interfered with.
//!
//! Few connections are, so this state wraps the ordinary one and costs the others nothing.

mod reset;
mod sack;
mod shifts;

use crosstap_packet::{FlowKey, Segment, TapId};
use crosstap_record::Record;

use self::reset::DisputedReset;
use self::shifts::Shifts;
use crate::connection::FullState;
use crate::seq::SegmentExt;
use crate::stored::{StateReader, Stored};
use crate::{Fit, Rules};

/// The full state, and what is known of the middlebox.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Intercepted {
    pub full: FullState,
    pub shifts: Option<Shifts>,
    reset: Option<DisputedReset>,
}

impl FullState {
    /// Whether it takes an [`Intercepted`] to understand a segment. That is never so on the fast path.
    #[inline]
    pub fn shows_middlebox(&self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        self.shows_shift(tap, segment, rules) || reset::is_disputed_by(self, segment)
    }

    #[inline]
    pub fn shows_shift(&self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        shifts::shifted_side(self, tap, segment, rules).is_some()
    }
}

impl Intercepted {
    pub fn new(full: FullState) -> Intercepted {
        Intercepted::with_shifts(full, None)
    }

    pub fn with_shifts(full: FullState, shifts: Option<Shifts>) -> Intercepted {
        Intercepted { full, shifts, reset: None }
    }

    /// Appends what it has beside the full state.
    pub fn put_beside(&self, out: &mut Vec<u8>) {
        self.shifts.put(out);
        self.reset.put(out);
    }

    pub fn get_beside(full: FullState, input: &mut StateReader) -> Option<Intercepted> {
        let (shifts, reset) = Stored::get(input)?;
        Some(Intercepted { full, shifts, reset })
    }

    /// Whether nothing is left to remember of the middlebox, so that the full state alone will do.
    pub fn is_settled(&self) -> bool {
        self.shifts.is_none() && self.reset.is_none()
    }

    pub fn fit(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        self.full.fit(tap, &self.translate(tap, segment), rules)
    }

    pub fn translate(&self, tap: TapId, segment: &Segment) -> Segment {
        self.shifts.as_ref().map_or(*segment, |shifts| shifts.translate(&self.full, tap, segment))
    }

    pub fn observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        let Intercepted { full, shifts, reset } = self;
        if shifts.is_none() {
            *shifts = shifts::shifted_side(full, tap, segment, rules).map(|side| Shifts::new(full, side));
        }
        let is_copy = shifts::is_shifted_copy(full, tap, segment, rules);
        let segment = &shifts.as_mut().map_or(*segment, |shifts| shifts.learn(full, tap, segment, rules));
        if is_copy {
            full.advance_to(segment.time);
            return full.halves[segment.sender as usize].add_mirror_copies(1, false, segment.short_time());
        }
        DisputedReset::update(reset, full, segment, rules);
        full.mark_if_ambiguous(tap, segment);
        full.note_echo(segment);
        full.observe(tap, segment, rules);
        if let Some(shifts) = shifts {
            shifts.limit_handshake_claims(full);
        }
    }

    pub fn record(&self, key: &FlowKey) -> Record {
        let mut record = self.full.record(key);
        if let Some(shifts) = &self.shifts {
            shifts.restore_numbers(key, &mut record);
        }
        record
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Intercepted>() + self.full.heap_bytes() + self.shifts.as_ref().map_or(0, Shifts::heap_bytes)
    }
}
