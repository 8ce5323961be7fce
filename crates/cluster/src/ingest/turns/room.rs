//! The memory for slices that wait for the analysis, and how large a turn fits in it.

use std::collections::BTreeMap;

use crosstap_protocol::messages::MAX_FEED_FRAME_BYTES;
use crosstap_protocol::tier::{Precedence, Tiers};
use crosstap_protocol::turn::{Ask, Place};

use super::OutOfTurn;
use crate::settings::Tuning;
use crate::worker::Awaited;

/// What keeping a data message costs beyond its slices.
const MESSAGE_OVERHEAD_BYTES: u64 = 256;
/// All standing turns together are one part in this many of the queue. No more can arrive unasked at once.
const STANDING_ONE_IN: u64 = 32;
/// The awaited step and the next two.
const STEPS_AT_HAND: u64 = 3;

pub(super) struct SliceRoom {
    /// For all standing turns. The two limits below leave it out.
    standing_bytes: u64,
    /// What may always be taken for the sake of later steps than the awaited one.
    queue_bytes: u64,
    /// The most for that step itself. It also leaves out the [shares](Self::share_bytes).
    window_bytes: u64,
    /// Memory that the tables do not need.
    pub spare_bytes: u64,
    taps: u64,
    /// The size of a step: the sum of those that the taps last asked for.
    step_bytes: u64,
    awaited: Awaited,
    held: HeldSlices,
    /// For turns whose slices have yet to arrive.
    reserved_bytes: u64,
}

/// Data messages that have arrived and are not analysed, by their last slices.
#[derive(Default)]
pub(super) struct HeldSlices {
    tiers: Tiers,
    queues: [HeldQueue; 2],
}

#[derive(Default)]
struct HeldQueue {
    by_place: BTreeMap<Place, u64>,
    bytes: u64,
}

impl SliceRoom {
    pub fn new(tuning: &Tuning, taps: u64) -> SliceRoom {
        let standing_bytes = tuning.queue_bytes() / STANDING_ONE_IN;
        let queue_bytes = tuning.queue_bytes() - standing_bytes;
        SliceRoom {
            standing_bytes,
            queue_bytes,
            window_bytes: tuning.window_bytes() - standing_bytes - queue_bytes / 2,
            spare_bytes: 0,
            taps: taps.max(1),
            step_bytes: 0,
            awaited: Awaited::default(),
            held: HeldSlices::default(),
            reserved_bytes: 0,
        }
    }

    pub fn share_among(&mut self, taps: u64) {
        self.taps = taps.max(1);
    }

    pub fn step_bytes(&self) -> u64 {
        self.step_bytes
    }

    /// Whether the analysis has gone on without the slice at `place`.
    pub fn is_owed(&self, (step_start, shard): Place) -> bool {
        self.awaited
            .of_precedence(self.tiers().precedence(shard))
            .is_some_and(|(awaited, _)| step_start < awaited)
    }

    /// One tap's steps have changed in size.
    pub fn resize_step(&mut self, from_bytes: u64, to_bytes: u64) {
        self.step_bytes = self.step_bytes - from_bytes + to_bytes;
    }

    pub fn tiers(&self) -> Tiers {
        self.awaited.tiers()
    }

    pub fn precedence(&self, ask: Ask) -> Precedence {
        self.tiers().precedence(ask.from.1)
    }

    pub fn handle_progress(&mut self, awaited: Awaited) {
        self.awaited = awaited;
        self.held.free(awaited);
    }

    /// The size of the turn that `ask` can have now, if the tap's whole step has `whole_bytes`. `is_alone` says that no
    /// other tap is waiting.
    pub fn turn_bytes(&self, ask: Ask, whole_bytes: u64, is_alone: bool) -> Option<u64> {
        if self.awaited.has_enough_late && self.is_owed(ask.from) {
            return None;
        }
        let precedence = self.precedence(ask);
        let (awaited, share_bytes) = (self.awaited.of_precedence(precedence)?, self.share_bytes());
        // A shard needs every tap's slice. So of a step that does not fit, each tap sends the same part at a time.
        // Two such parts fit, and one travels while the other is analysed.
        let part_bytes =
            u128::from(whole_bytes) * u128::from(self.window_bytes / 2) / u128::from(self.step_bytes.max(1));
        let step_bytes = u128::from(ask.step_bytes).min(part_bytes.max(share_bytes.into())) as u64;
        // Sparse traffic passes thousands of steps a second, which cannot each take a round trip.
        let least_bytes = if is_alone { share_bytes } else { self.standing_bytes() };
        let wanted_bytes = if ask.has_more { step_bytes.max(least_bytes) } else { step_bytes };
        let limit_bytes = if ask.from.0 <= awaited.0 { self.window_bytes } else { self.later_bytes() };
        let [first_bytes, second_bytes] = self.held.queues.each_ref().map(|queue| queue.bytes);
        // Deferred slices may wait for long. So each precedence has a queue of its own, and both fit in the window.
        let (precedence_bytes, others_bytes) = match precedence {
            Precedence::First => (limit_bytes, second_bytes),
            Precedence::Second => (self.queue_bytes, first_bytes),
        };
        let most_bytes = (precedence_bytes + others_bytes).min(self.window_bytes);
        let mut free_bytes = most_bytes.saturating_sub(self.held.bytes() + self.reserved_bytes);
        // Only the awaited slices can free any memory, so they never wait for it.
        if ask.from <= awaited {
            free_bytes = free_bytes.max(share_bytes);
        }
        (free_bytes >= wanted_bytes.min(share_bytes)).then_some(wanted_bytes.min(free_bytes))
    }

    pub fn standing_bytes(&self) -> u64 {
        self.standing_bytes / self.taps
    }

    /// Whether standing turns may be renewed. They must not take the memory that a tap in line is waiting for.
    pub fn has_room_for_standing_turns(&self) -> bool {
        self.held.bytes() + self.reserved_bytes + self.share_bytes() <= self.queue_bytes
    }

    pub fn reserve(&mut self, bytes: u64) {
        self.reserved_bytes += bytes;
    }

    pub fn release(&mut self, bytes: u64) {
        self.reserved_bytes -= bytes;
    }

    /// Adds a message to the memory of the node and of its link. It fails if the link holds more than any turns allow,
    /// which takes a tap that asks for the awaited slices and then sends later ones.
    pub fn hold(&mut self, of_link: &mut HeldSlices, place: Place, bytes: u64) -> Result<(), OutOfTurn> {
        of_link.free(self.awaited);
        if of_link.bytes() > 2 * self.window_bytes + MAX_FEED_FRAME_BYTES as u64 {
            return Err(OutOfTurn);
        }
        for held in [of_link, &mut self.held] {
            held.add(place, bytes + MESSAGE_OVERHEAD_BYTES);
        }
        Ok(())
    }

    /// The most that may be taken for the sake of later steps. With too few at hand, receiving and analysing would take turns.
    fn later_bytes(&self) -> u64 {
        let wanted_bytes =
            (STEPS_AT_HAND * self.step_bytes).min(self.window_bytes.saturating_sub(self.step_bytes));
        wanted_bytes.clamp(self.queue_bytes, self.queue_bytes + self.spare_bytes)
    }

    /// What each tap can always send from the awaited slice on. No turn is cut to less.
    fn share_bytes(&self) -> u64 {
        (self.queue_bytes / 2 / self.taps).max(1)
    }
}

impl HeldSlices {
    fn bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.bytes).sum()
    }

    fn add(&mut self, place: Place, bytes: u64) {
        let queue = &mut self.queues[self.tiers.precedence(place.1) as usize];
        *queue.by_place.entry(place).or_default() += bytes;
        queue.bytes += bytes;
    }

    fn free(&mut self, awaited: Awaited) {
        if std::mem::replace(&mut self.tiers, awaited.tiers()) != awaited.tiers() {
            let all = std::mem::take(&mut self.queues).into_iter().flat_map(|queue| queue.by_place);
            all.for_each(|(place, bytes)| self.add(place, bytes));
        }
        for precedence in Precedence::BOTH {
            self.queues[precedence as usize].free(awaited.of_precedence(precedence));
        }
    }
}

impl HeldQueue {
    /// Frees what comes before `awaited`. A precedence without shards holds nothing.
    fn free(&mut self, awaited: Option<Place>) {
        while let Some(first) = self.by_place.first_entry()
            && awaited.is_none_or(|awaited| *first.key() < awaited)
        {
            self.bytes -= first.remove();
        }
    }
}
