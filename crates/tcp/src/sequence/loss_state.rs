//! Where a stream keeps its counts and holes.
//!
//! Most connections meet a little loss, so small counts stay in place. A box is held only while there are
//! holes, or once there are gaps, large counts or runs of retransmissions without SACK.

use super::counters::SequenceCounters;
use super::holes::{CaptureLoss, Holes};
use crate::stored::{Reader, Stored, stored_struct};

/// A stream's counters and holes, in 16 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LossState {
    Inline { counts: [u8; 7], retransmitted_bytes: u32, repeated_bytes: u32 },
    Boxed(Box<Boxed>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Boxed {
    pub(super) holes: Holes,
    pub(super) capture_loss: CaptureLoss,
    counters: SequenceCounters,
}

const _: () = assert!(size_of::<LossState>() == 16);

stored_struct!(Boxed { holes, capture_loss, counters });

const NONE: LossState = LossState::Inline { counts: [0; 7], retransmitted_bytes: 0, repeated_bytes: 0 };

impl Default for LossState {
    fn default() -> LossState {
        NONE
    }
}

impl LossState {
    #[inline]
    pub(super) fn boxed(&self) -> Option<&Boxed> {
        match self {
            LossState::Inline { .. } => None,
            LossState::Boxed(boxed) => Some(boxed),
        }
    }

    #[inline]
    pub(super) fn counters(&self) -> SequenceCounters {
        match *self {
            LossState::Boxed(ref boxed) => boxed.counters,
            LossState::Inline { counts, retransmitted_bytes, repeated_bytes } => {
                let [retransmissions, repeats, spurious, reordered, unclassified, dsacks, zero_windows] =
                    counts.map(u32::from);
                let (retransmitted_bytes, repeated_bytes) =
                    (retransmitted_bytes.into(), repeated_bytes.into());
                SequenceCounters {
                    retransmissions,
                    repeats,
                    spurious,
                    reordered,
                    unclassified,
                    dsacks,
                    zero_windows,
                    retransmitted_bytes,
                    repeated_bytes,
                    ..SequenceCounters::default()
                }
            }
        }
    }

    #[inline]
    pub(super) fn edit_counters(&mut self, edit: impl FnOnce(&mut SequenceCounters)) {
        if let LossState::Boxed(boxed) = self {
            return edit(&mut boxed.counters);
        }
        let mut counters = self.counters();
        edit(&mut counters);
        *self = inline(&counters).unwrap_or_else(|| boxed(counters));
    }

    pub(super) fn edit_holes<T>(&mut self, edit: impl FnOnce(&mut Holes, &mut CaptureLoss) -> T) -> T {
        let mut boxed = match std::mem::take(self) {
            LossState::Boxed(boxed) => boxed,
            inline => Box::new(Boxed { counters: inline.counters(), ..Boxed::default() }),
        };
        let result = edit(&mut boxed.holes, &mut boxed.capture_loss);
        let mut unboxed = None;
        if boxed.holes.is_idle() {
            boxed.holes = Holes::default();
            unboxed = inline(&boxed.counters).filter(|_| boxed.capture_loss == CaptureLoss::default());
        }
        *self = unboxed.unwrap_or(LossState::Boxed(boxed));
        result
    }
}

fn boxed(counters: SequenceCounters) -> LossState {
    LossState::Boxed(Box::new(Boxed { counters, ..Boxed::default() }))
}

#[inline]
fn inline(counters: &SequenceCounters) -> Option<LossState> {
    if counters.unrequested > 0 || counters.run.is_some() {
        return None;
    }
    let SequenceCounters {
        retransmissions,
        repeats,
        spurious,
        reordered,
        unclassified,
        dsacks,
        zero_windows,
        ..
    } = *counters;
    let counts = [retransmissions, repeats, spurious, reordered, unclassified, dsacks, zero_windows];
    u8::try_from(counts.iter().fold(0, |all, count| all | count)).ok()?;
    Some(LossState::Inline {
        counts: counts.map(|count| count as u8),
        retransmitted_bytes: counters.retransmitted_bytes.try_into().ok()?,
        repeated_bytes: counters.repeated_bytes.try_into().ok()?,
    })
}

impl Stored for LossState {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        match self {
            LossState::Boxed(boxed) => {
                2u8.put(out);
                boxed.put(out);
            }
            _ if *self == NONE => 0u8.put(out),
            &LossState::Inline { counts: [a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes } => {
                1u8.put(out);
                // The rarest counts are the highest bytes, which cost nothing when they are zero.
                (u64::from_le_bytes([a, b, d, c, f, g, e, 0]), (retransmitted_bytes, repeated_bytes))
                    .put(out);
            }
        }
    }

    fn get(input: &mut Reader) -> Option<LossState> {
        match u8::get(input)? {
            0 => Some(NONE),
            1 => {
                let (counts, (retransmitted_bytes, repeated_bytes)): (u64, _) = Stored::get(input)?;
                let [a, b, d, c, f, g, e, _] = counts.to_le_bytes();
                Some(LossState::Inline { counts: [a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes })
            }
            2 => Stored::get(input).map(LossState::Boxed),
            _ => None,
        }
    }
}
