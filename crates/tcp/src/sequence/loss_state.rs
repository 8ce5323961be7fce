//! Where a stream keeps its counts and holes.
//!
//! Most connections meet a little loss, so small counts stay in place. A box is held only while there are
//! holes or [`Unmatched`] repeats, or once there are gaps, large counts or runs of retransmissions without SACK.

use super::counters::SequenceCounters;
use super::dsack::Unmatched;
use super::holes::{CaptureLoss, Holes};
use crate::stored::flat::FlatReader;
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
    pub(super) unmatched: Unmatched,
}

const _: () = assert!(size_of::<LossState>() == 16);

stored_struct!(Boxed { holes, capture_loss, counters, unmatched @ 4 });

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
        self.edit(|boxed| edit(&mut boxed.holes, &mut boxed.capture_loss))
    }

    pub(super) fn edit_unmatched<T>(&mut self, edit: impl FnOnce(&mut Unmatched) -> T) -> T {
        self.edit(|boxed| edit(&mut boxed.unmatched))
    }

    fn edit<T>(&mut self, edit: impl FnOnce(&mut Boxed) -> T) -> T {
        let mut boxed = match std::mem::take(self) {
            LossState::Boxed(boxed) => boxed,
            inline => Box::new(Boxed { counters: inline.counters(), ..Boxed::default() }),
        };
        let result = edit(&mut boxed);
        if boxed.holes.is_idle() {
            boxed.holes = Holes::default();
        }
        if boxed.unmatched.is_empty() {
            boxed.unmatched = Unmatched::default();
        }
        let is_plain = !boxed.needs_sweeps() && boxed.capture_loss == CaptureLoss::default();
        *self = is_plain.then(|| inline(&boxed.counters)).flatten().unwrap_or(LossState::Boxed(boxed));
        result
    }
}

impl Boxed {
    #[inline]
    pub(super) fn needs_sweeps(&self) -> bool {
        !self.holes.is_idle() || !self.unmatched.is_empty()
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

/// A [`LossState`] in a flat state: the common counts, the bytes retransmitted into holes, the repeated bytes, and
/// the rare counts.
#[derive(Clone, Copy)]
pub struct LossLanes(pub [u32; 4]);

/// In the last lane, if the state is among the rare parts instead.
const IS_BOXED: u32 = 1 << 24;

impl LossState {
    /// Those of a boxed state say only that it is.
    #[inline(always)]
    pub(super) fn lanes(&self) -> LossLanes {
        LossLanes(match *self {
            LossState::Boxed(_) => [0, 0, 0, IS_BOXED],
            // The rarest counts are the highest bytes, which cost nothing when they are zero.
            LossState::Inline { counts: [a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes } => [
                u32::from_le_bytes([a, b, d, c]),
                retransmitted_bytes.wrapping_sub(repeated_bytes),
                repeated_bytes,
                u32::from_le_bytes([f, g, e, 0]),
            ],
        })
    }

    pub(super) fn from_lanes(LossLanes(lanes): LossLanes, input: &mut FlatReader) -> Option<LossState> {
        let [counts, refilled_bytes, repeated_bytes, rare_counts] = lanes;
        let ([a, b, d, c], [f, g, e, _]) = (counts.to_le_bytes(), rare_counts.to_le_bytes());
        let retransmitted_bytes = refilled_bytes.wrapping_add(repeated_bytes);
        let inline = LossState::Inline { counts: [a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes };
        Some(input.rare_if(rare_counts & IS_BOXED != 0)?.map_or(inline, LossState::Boxed))
    }

    /// As versions 1 and 2 stored it.
    pub(super) fn get_old(input: &mut Reader) -> Option<LossState> {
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
