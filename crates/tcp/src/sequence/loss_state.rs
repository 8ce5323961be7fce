//! Where a stream keeps its counts and holes.
//!
//! Most connections meet a little loss, so small counts stay in place, and a few [`Unmatched`] runs take a small box.
//! The full one is held only while there are holes or many runs, or once there are gaps, large counts, runs of
//! retransmissions without SACK, a flight that was cut anew, SACKs that the capture cuts off, or acknowledgements that
//! must be looked at one by one.

use crosstap_packet::Segment;

use super::counters::SequenceCounters;
use super::dsack::{CutSacks, PackedRuns, ResentRun, ResentRuns, Unmatched};
use super::holes::{CaptureLoss, Holes};
use super::recut::{Recut, ResentFrame};
use super::syn_acks::SynAckAnswers;
use crate::seq::SeqNumber;
use crate::spare::Spares;
use crate::stored::flat::FlatReader;
use crate::stored::{StateReader, Stored, stored_struct};

/// A stream's counters and holes, in 16 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LossState {
    Inline { counts: [u8; 7], retransmitted_bytes: u32, repeated_bytes: u32 },
    Resent { counts: [u8; 7], rest: Box<Resent> },
    Boxed(Box<Boxed>),
}

/// What a state with small counts and a few runs has no room for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resent {
    retransmitted_bytes: u32,
    repeated_bytes: u32,
    runs: PackedRuns,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Boxed {
    pub(super) holes: Holes,
    pub(super) capture_loss: CaptureLoss,
    counters: SequenceCounters,
    unmatched: Unmatched,
    pub(super) recut: Option<Recut>,
    pub(super) has_merged_parts: bool,
    /// Of the acknowledgements that this stream's sender has sent.
    pub(super) cut_sacks: CutSacks,
    pub(super) syn_ack_answers: Option<SynAckAnswers>,
    /// The peer's frame that those acknowledgements have yet to cover.
    pub(super) awaited_frame: Option<ResentFrame>,
}

/// Seven counts, the retransmitted bytes and the repeated bytes.
type Small = ([u8; 7], u32, u32);

const _: () = assert!(size_of::<LossState>() == 16);

stored_struct!(Boxed {
    holes,
    capture_loss,
    counters,
    unmatched @ 4,
    recut @ 6,
    cut_sacks @ 6,
    has_merged_parts @ 6,
    syn_ack_answers @ 6,
    awaited_frame @ 6
});

const NONE: LossState = LossState::Inline { counts: [0; 7], retransmitted_bytes: 0, repeated_bytes: 0 };

thread_local! {
    static SPARE_RESENT: Spares<Box<Resent>> = const { Spares::new() };
    static SPARE_BOXED: Spares<Box<Boxed>> = const { Spares::new() };
}

impl Default for LossState {
    fn default() -> LossState {
        NONE
    }
}

impl LossState {
    #[inline]
    pub(super) fn boxed(&self) -> Option<&Boxed> {
        match self {
            LossState::Boxed(boxed) => Some(boxed),
            _ => None,
        }
    }

    /// Its counters, or else the full box that has them.
    #[inline(always)]
    fn small(&self) -> Result<Small, &Boxed> {
        match self {
            &LossState::Inline { counts, retransmitted_bytes, repeated_bytes } => {
                Ok((counts, retransmitted_bytes, repeated_bytes))
            }
            LossState::Resent { counts, rest } => {
                Ok((*counts, rest.retransmitted_bytes, rest.repeated_bytes))
            }
            LossState::Boxed(boxed) => Err(boxed),
        }
    }

    #[inline]
    fn of((counts, retransmitted_bytes, repeated_bytes): Small, runs: PackedRuns) -> LossState {
        match runs.is_empty() {
            true => LossState::Inline { counts, retransmitted_bytes, repeated_bytes },
            false => LossState::Resent {
                counts,
                rest: SPARE_RESENT
                    .with(|spares| spares.boxed(Resent { retransmitted_bytes, repeated_bytes, runs })),
            },
        }
    }

    #[inline]
    pub(super) fn counters(&self) -> SequenceCounters {
        let (counts, retransmitted_bytes, repeated_bytes) = match self.small() {
            Ok(small) => small,
            Err(boxed) => return boxed.counters,
        };
        let [retransmissions, repeats, spurious, reordered, unclassified, dsacks, zero_windows] =
            counts.map(u32::from);
        SequenceCounters {
            retransmissions,
            repeats,
            spurious,
            reordered,
            unclassified,
            dsacks,
            zero_windows,
            retransmitted_bytes: retransmitted_bytes.into(),
            repeated_bytes: repeated_bytes.into(),
            ..SequenceCounters::default()
        }
    }

    #[inline]
    pub(super) fn edit_counters(&mut self, edit: impl FnOnce(&mut SequenceCounters)) {
        if let LossState::Boxed(boxed) = self {
            return edit(&mut boxed.counters);
        }
        let mut counters = self.counters();
        edit(&mut counters);
        match (small(&counters), self) {
            (Some(small), LossState::Resent { counts, rest }) => {
                (*counts, rest.retransmitted_bytes, rest.repeated_bytes) = small;
            }
            (Some(small), inline) => *inline = LossState::of(small, PackedRuns::default()),
            (None, state) => state.edit(|boxed| boxed.counters = counters),
        }
    }

    /// Whether bytes of a segment are in a run of retransmissions.
    #[inline]
    pub(super) fn has_resent(&self, segment: &Segment) -> bool {
        match self {
            LossState::Inline { .. } => false,
            LossState::Resent { rest, .. } => rest.runs.has_resent(segment),
            LossState::Boxed(boxed) => boxed.unmatched.has_resent(segment),
        }
    }

    /// Its unmatched runs, newest first.
    pub(super) fn runs(&self) -> impl Iterator<Item = ResentRun> {
        let (packed, list) = match self {
            LossState::Inline { .. } => (None, None),
            LossState::Resent { rest, .. } => (Some(&rest.runs), None),
            LossState::Boxed(boxed) => match &boxed.unmatched {
                Unmatched::Few(packed) => (Some(packed), None),
                Unmatched::Many(list) => (None, Some(list)),
            },
        };
        packed.into_iter().flat_map(PackedRuns::iter).chain(list.into_iter().flat_map(|list| list.iter()))
    }

    /// The number and length of the segments in the latest run of retransmissions that ends at `seq`.
    pub(super) fn resent_up_to(&self, seq: SeqNumber) -> Option<(u32, u32)> {
        match self {
            LossState::Inline { .. } => None,
            LossState::Resent { rest, .. } => rest.runs.resent_up_to(seq),
            LossState::Boxed(boxed) => boxed.unmatched.resent_up_to(seq),
        }
    }

    #[inline]
    pub(super) fn needs_sweeps(&self) -> bool {
        match self {
            LossState::Inline { .. } => false,
            LossState::Resent { .. } => true,
            LossState::Boxed(boxed) => !boxed.holes.is_idle() || !boxed.unmatched.is_empty(),
        }
    }

    #[inline]
    pub(super) fn heap_bytes(&self) -> usize {
        match self {
            LossState::Inline { .. } => 0,
            LossState::Resent { rest, .. } => size_of::<Resent>() + rest.runs.heap_bytes(),
            LossState::Boxed(boxed) => {
                size_of::<Boxed>() + boxed.holes.heap_bytes() + boxed.unmatched.heap_bytes()
            }
        }
    }

    #[inline]
    pub(super) fn heap_block(&self) -> Option<(*const u8, usize)> {
        match self {
            LossState::Inline { .. } => None,
            LossState::Resent { rest, .. } => Some(crate::block_of(&**rest)),
            LossState::Boxed(boxed) => Some(crate::block_of(&**boxed)),
        }
    }

    #[inline]
    pub(super) fn further_heap_block(&self) -> Option<(*const u8, usize)> {
        match self {
            LossState::Resent { rest, .. } => rest.runs.heap_block(),
            _ => None,
        }
    }

    pub(super) fn edit_holes<T>(&mut self, edit: impl FnOnce(&mut Holes, &mut CaptureLoss) -> T) -> T {
        self.edit(|boxed| edit(&mut boxed.holes, &mut boxed.capture_loss))
    }

    #[inline]
    pub(super) fn edit_unmatched<T>(&mut self, edit: impl FnOnce(&mut ResentRuns) -> T) -> T {
        let mut unmatched = self.take_unmatched();
        let result = unmatched.edit(edit);
        self.set_unmatched(unmatched);
        result
    }

    /// A short cut to add a retransmission that no report can match. False if it does not apply.
    pub(super) fn try_append(&mut self, run: ResentRun) -> bool {
        match self {
            LossState::Inline { .. } => false,
            LossState::Resent { rest, .. } => rest.runs.try_append(run),
            LossState::Boxed(boxed) => match &mut boxed.unmatched {
                Unmatched::Few(runs) => runs.try_append(run),
                Unmatched::Many(_) => false,
            },
        }
    }

    #[inline]
    fn take_unmatched(&mut self) -> Unmatched {
        match self {
            LossState::Inline { .. } => Unmatched::default(),
            LossState::Resent { rest, .. } => Unmatched::Few(std::mem::take(&mut rest.runs)),
            LossState::Boxed(boxed) => std::mem::take(&mut boxed.unmatched),
        }
    }

    /// The commonest changes need no full box.
    fn set_unmatched(&mut self, unmatched: Unmatched) {
        match (self.small().ok(), self, unmatched) {
            (_, LossState::Resent { rest, .. }, Unmatched::Few(runs)) if !runs.is_empty() => rest.runs = runs,
            (Some(small), state, Unmatched::Few(runs)) => state.replace(LossState::of(small, runs)),
            (_, state, unmatched) => state.edit(|boxed| boxed.unmatched = unmatched),
        }
    }

    #[inline]
    pub(super) fn edit<T>(&mut self, edit: impl FnOnce(&mut Boxed) -> T) -> T {
        let boxed = match &mut *self {
            LossState::Boxed(boxed) => boxed,
            small => small.grow(),
        };
        let result = edit(boxed);
        if boxed.holes.is_idle() {
            self.shrink();
        }
        result
    }

    /// Gives a small state the full box.
    #[inline(never)]
    fn grow(&mut self) -> &mut Boxed {
        let boxed = Boxed { counters: self.counters(), unmatched: self.take_unmatched(), ..Boxed::default() };
        self.replace(LossState::Boxed(SPARE_BOXED.with(|spares| spares.boxed(boxed))));
        let LossState::Boxed(boxed) = self else { unreachable!("it has just got it") };
        boxed
    }

    /// Puts a state whose holes are idle into the least room.
    #[inline(never)]
    fn shrink(&mut self) {
        let LossState::Boxed(boxed) = self else { return };
        boxed.holes.free_list();
        if let (Some(small), Unmatched::Few(runs)) = (small(&boxed.counters), &mut boxed.unmatched)
            && boxed.capture_loss == CaptureLoss::default()
            && (boxed.recut, boxed.cut_sacks, boxed.has_merged_parts) == Default::default()
            && (boxed.syn_ack_answers, boxed.awaited_frame) == (None, None)
        {
            let smaller = LossState::of(small, std::mem::take(runs));
            self.replace(smaller);
        }
    }

    /// Its old box has nothing on the heap any more.
    #[inline(always)]
    fn replace(&mut self, new: LossState) {
        match std::mem::replace(self, new) {
            LossState::Inline { .. } => {}
            LossState::Resent { rest, .. } => SPARE_RESENT.with(|spares| spares.keep(rest)),
            LossState::Boxed(boxed) => SPARE_BOXED.with(|spares| spares.keep(boxed)),
        }
    }
}

#[inline]
fn small(counters: &SequenceCounters) -> Option<Small> {
    if counters.unrequested | counters.doubtful | counters.maybe_twice | counters.rests > 0
        || counters.run.is_some()
        || counters.probed.is_some()
        || counters.unplaced.is_some()
    {
        return None;
    }
    let counts = [
        counters.retransmissions,
        counters.repeats,
        counters.spurious,
        counters.reordered,
        counters.unclassified,
        counters.dsacks,
        counters.zero_windows,
    ];
    u8::try_from(counts.iter().fold(0, |all, count| all | count)).ok()?;
    Some((
        counts.map(|count| count as u8),
        counters.retransmitted_bytes.try_into().ok()?,
        counters.repeated_bytes.try_into().ok()?,
    ))
}

/// A [`LossState`] in a flat state: the common counts, the bytes retransmitted into holes, the repeated bytes, and
/// the rare counts.
#[derive(Clone, Copy)]
pub struct LossLanes(pub [u32; 4]);

/// In the last lane, if the state is among the rare parts instead.
const IS_BOXED: u32 = 1 << 24;
/// In the last lane, if its runs are among the rare parts.
const HAS_RUNS: u32 = 1 << 25;

impl LossState {
    /// The stored lanes. Those of a boxed state say only that it is boxed.
    #[inline(always)]
    pub(super) fn lanes(&self) -> LossLanes {
        LossLanes(match self.small() {
            Err(_) => [0, 0, 0, IS_BOXED],
            // The rarest counts are the highest bytes, which cost nothing when they are zero.
            Ok(([a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes)) => [
                u32::from_le_bytes([a, b, d, c]),
                retransmitted_bytes.wrapping_sub(repeated_bytes),
                repeated_bytes,
                u32::from_le_bytes([f, g, e, 0]),
            ],
        })
    }

    /// The same, and appends to a flat state's `rare` parts what they leave out.
    #[inline(always)]
    pub(super) fn flatten(&self, rare: &mut Vec<u8>) -> LossLanes {
        let LossLanes(mut lanes) = self.lanes();
        match self {
            LossState::Inline { .. } => {}
            LossState::Resent { rest, .. } => {
                rest.runs.put(rare);
                lanes[3] |= HAS_RUNS;
            }
            LossState::Boxed(boxed) => boxed.put(rare),
        }
        LossLanes(lanes)
    }

    pub(super) fn from_lanes(LossLanes(lanes): LossLanes, input: &mut FlatReader) -> Option<LossState> {
        let [counts, refilled_bytes, repeated_bytes, rare_counts] = lanes;
        let ([a, b, d, c], [f, g, e, _]) = (counts.to_le_bytes(), rare_counts.to_le_bytes());
        let retransmitted_bytes = refilled_bytes.wrapping_add(repeated_bytes);
        let small = ([a, b, c, d, e, f, g], retransmitted_bytes, repeated_bytes);
        let unboxed = LossState::of(small, input.rare_if(rare_counts & HAS_RUNS != 0)?.unwrap_or_default());
        Some(input.rare_if(rare_counts & IS_BOXED != 0)?.map_or(unboxed, LossState::Boxed))
    }

    /// Reads the form that versions 1 and 2 stored.
    pub(super) fn get_old(input: &mut StateReader) -> Option<LossState> {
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
