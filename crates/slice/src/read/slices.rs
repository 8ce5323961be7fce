//! Decodes all taps' slices of one shard's step.
//!
//! It lists the slices' pieces and groups them by key. Then it decodes one key after another, straight into the batch.
//! So beside the batch it needs memory only for the list.

use std::ops::Range;

use crosstap_packet::batch::{Column, FIRST_SLOT, Lane, SLOTS, SegmentBatch};
use crosstap_packet::{FlowKey, Segment, TapId, prefetch, prefetch_bytes};
use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::{Level, Simd, dispatch};

use super::groups::{GroupKey, Groups, KeyUniqueness};
use crate::Sorted;
use crate::codec::{
    Decoder, LaneSink, OrderBits, RunPiece, SegmentSink, StepTimes, prefetch_directory, read_entries,
    read_lone,
};

/// How many pieces ahead their bytes are fetched.
const PIECES_AHEAD: usize = 6;
/// The same among short keys, which take less time each.
const SHORT_PIECES_AHEAD: usize = 20;
/// At each end of a piece, since it is read from both. The processor's own prefetcher takes over in a long one.
const PREFETCH_BYTES: usize = 256;

/// Decodes slices into batches. It carries nothing from step to step but its memory.
pub struct StepReader {
    level: Level,
    v4: Vec<([u8; 12], Listed)>,
    v6: Vec<([u8; 36], Listed)>,
    groups: Groups,
    /// One IP version's pieces by key, and then by their [`place`](Listed::place).
    by_key: Vec<Listed>,
    /// For each key: where its pieces end there, and how many packets they have.
    ends: Vec<(usize, usize)>,
    memory: Memory,
}

#[derive(Default)]
struct Memory {
    decoder: Decoder,
    sink: SegmentSink,
    lanes: Vec<Lane>,
    /// The pieces that go on after the times that have just been added.
    unfinished: Vec<Listed>,
}

#[derive(Clone, Copy, Default)]
struct Listed {
    piece: RunPiece,
    /// The number of its slice.
    slice: u32,
}

impl Listed {
    /// It orders the packets of equal time.
    fn place(&self) -> (u32, u32) {
        (self.slice, self.piece.start)
    }

    /// The most slots that it takes, with a spare one for each lane.
    #[inline(always)]
    fn slots(&self) -> usize {
        usize::from(self.piece.packets) + Sorted::LANES
    }
}

impl Default for StepReader {
    fn default() -> StepReader {
        StepReader::new(Level::new())
    }
}

impl StepReader {
    /// Every `level` reads the same packets.
    pub fn new(level: Level) -> StepReader {
        let (v4, v6, groups, by_key, ends, memory) = Default::default();
        StepReader { level, v4, v6, groups, by_key, ends, memory }
    }

    /// Gives `take` all packets of a step, a batch at a time. `slices` are in the order of their taps, which breaks ties in time.
    pub fn read(
        &mut self,
        step: Range<CaptureTime>,
        slices: &[(TapId, &[u8])],
        batch: &mut SegmentBatch,
        mut take: impl FnMut(&mut SegmentBatch),
    ) {
        self.read_step(step.into(), slices, batch, &mut take);
    }

    /// Not generic, so that it is compiled once for each instruction set.
    fn read_step(
        &mut self,
        step: StepTimes,
        slices: &[(TapId, &[u8])],
        batch: &mut SegmentBatch,
        take: Take,
    ) {
        let &mut StepReader {
            level,
            ref mut v4,
            ref mut v6,
            ref mut groups,
            ref mut by_key,
            ref mut ends,
            ref mut memory,
        } = self;
        v4.clear();
        v6.clear();
        slices.iter().for_each(|(_, bytes)| prefetch(bytes.as_ptr()));
        dispatch!(level, _ => for (&(_, bytes), slice) in slices.iter().zip(0..) {
            if let Some((_, next)) = slices.get(slice as usize + 1) {
                prefetch_directory(next);
            }
            _ = read_entries(bytes, #[inline(always)] |key, piece| match key {
                FlowKey::V4(key) => v4.push((key, Listed { piece, slice })),
                FlowKey::V6(key) => v6.push((key, Listed { piece, slice })),
            });
        });
        batch.clear(step.start);
        let mut filler = Filler { level, step, slices, batch, take, memory, slot: FIRST_SLOT, segments: 0 };
        // One IP version at a time, so that no branch depends on it.
        group(level, groups, v4);
        dispatch!(level, _ => filler.add_keys(v4, groups, by_key, ends, FlowKey::V4));
        group(level, groups, v6);
        dispatch!(level, _ => filler.add_keys(v6, groups, by_key, ends, FlowKey::V6));
        filler.hand_over();
    }

    pub fn memory_bytes(&self) -> usize {
        fn bytes<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        self.groups.memory_bytes()
            + bytes(&self.v4)
            + bytes(&self.v6)
            + bytes(&self.by_key)
            + bytes(&self.ends)
    }
}

fn group<K: GroupKey>(level: Level, groups: &mut Groups, list: &[(K, Listed)]) {
    let packets = |piece: usize| list[piece].1.piece.packets.into();
    dispatch!(level, simd => groups.find(simd, list.len(), KeyUniqueness::Repeated, |piece| &list[piece].0, packets));
}

type Take<'a> = &'a mut dyn FnMut(&mut SegmentBatch);

/// Fills batch after batch with one step's keys.
struct Filler<'a> {
    level: Level,
    step: StepTimes,
    slices: &'a [(TapId, &'a [u8])],
    batch: &'a mut SegmentBatch,
    take: Take<'a>,
    memory: &'a mut Memory,
    /// The batch's first free slot, and how many whole segments it has.
    slot: usize,
    segments: usize,
}

impl Filler<'_> {
    fn hand_over(&mut self) {
        self.batch.hand_over(&mut self.take);
        (self.slot, self.segments) = (FIRST_SLOT, 0);
    }

    #[inline(always)]
    fn add_keys<K: Copy>(
        &mut self,
        list: &[(K, Listed)],
        groups: &Groups,
        by_key: &mut Vec<Listed>,
        ends: &mut Vec<(usize, usize)>,
        flow_key: impl Fn(K) -> FlowKey,
    ) {
        by_key.resize(by_key.len().max(list.len()), Listed::default());
        let (by_key, mut end) = (&mut by_key[..list.len()], 0);
        ends.clear();
        ends.extend((0..groups.len()).map(|group| {
            let mut packets = 0;
            for listed in groups.runs(group).map(|piece| &list[piece].1) {
                by_key[end] = *listed;
                (end, packets) = (end + 1, packets + usize::from(listed.piece.packets));
            }
            (end, packets)
        }));
        let mut start = 0;
        for (group, &(end, packets)) in ends.iter().enumerate() {
            let (pieces, key) = (&by_key[start..end], &list[groups.first_run(group)].0);
            let ahead = by_key.get(start + PIECES_AHEAD..).unwrap_or_default();
            prefetch(&list[groups.first_run((group + SHORT_PIECES_AHEAD).min(ends.len() - 1))].0);
            if packets < SegmentBatch::FEWEST_IN_LANES {
                for Listed { piece, slice } in
                    ahead.iter().skip(SHORT_PIECES_AHEAD - PIECES_AHEAD).take(pieces.len())
                {
                    let bytes = self.slices[*slice as usize].1.as_ptr();
                    prefetch(bytes.wrapping_add(piece.start as usize));
                    prefetch(bytes.wrapping_add(piece.end()));
                }
                self.add_segments(pieces, packets);
                self.batch.end_segments(&flow_key(*key), packets);
            } else {
                self.add_key(&flow_key(*key), pieces, ahead, packets);
            }
            start = end;
        }
    }

    #[inline(always)]
    fn add_segments(&mut self, pieces: &[Listed], packets: usize) {
        if self.segments > SegmentBatch::ENOUGH_SEGMENTS {
            self.hand_over();
        }
        self.segments += packets;
        for Listed { piece, slice } in pieces {
            let (tap, bytes) = self.slices[*slice as usize];
            if piece.packets == 1 {
                read_lone(bytes, piece, self.step, self.batch.push_segment(tap));
            } else {
                self.add_short_piece(tap, bytes, piece);
            }
        }
    }

    #[inline(never)]
    fn add_short_piece(&mut self, tap: TapId, bytes: &[u8], piece: &RunPiece) {
        let Memory { decoder, sink, .. } = self.memory;
        for segment in sink.decode(self.level, decoder, bytes, piece, self.step) {
            *self.batch.push_segment(tap) = segment;
        }
    }

    /// Adds a key whose `pieces` have so many `packets`. Meanwhile it fetches as many of those `ahead`.
    #[inline(always)]
    fn add_key(&mut self, key: &FlowKey, pieces: &[Listed], ahead: &[Listed], packets: usize) {
        let slots = packets + Sorted::LANES * pieces.len();
        if self.slot + slots > SegmentBatch::ENOUGH_SLOTS {
            self.hand_over();
        }
        if self.slot + slots > SLOTS {
            self.add_in_windows(key, pieces.to_vec());
        } else if !self.add_lanes(key, pieces, ahead, 0..self.step.last + 1) {
            self.add_by_sorting(key, pieces.to_vec(), 0);
        }
    }

    /// Adds those packets of the `pieces` that have these `times`.
    ///
    /// False means that it has done nothing, because their order does not fit its column or a time is beyond the step.
    #[inline(never)]
    fn add_lanes(&mut self, key: &FlowKey, pieces: &[Listed], ahead: &[Listed], times: Range<u32>) -> bool {
        let Some(end) = dispatch!(self.level, simd => self.decode_lanes(simd, pieces, ahead, times.clone()))
        else {
            return false;
        };
        self.slot = end;
        let Memory { lanes, .. } = self.memory;
        if times != (0..self.step.last + 1) {
            let column = &self.batch.columns.all_mut()[Column::Time as usize];
            lanes.retain_mut(|lane| {
                let own = &column[lane.start()..lane.end()];
                let slot_of = |time: u32| lane.start() + own.partition_point(|&own| own < time);
                *lane = Lane::new(lane.tap, lane.sender, slot_of(times.start)..slot_of(times.end));
                !lane.is_empty()
            });
        }
        if !lanes.is_empty() {
            self.batch.push_lanes(key, lanes);
        }
        true
    }

    /// Returns the next free slot.
    #[inline(always)]
    fn decode_lanes<S: Simd>(
        &mut self,
        simd: S,
        pieces: &[Listed],
        ahead: &[Listed],
        times: Range<u32>,
    ) -> Option<usize> {
        let Memory { decoder, lanes, unfinished, .. } = self.memory;
        // The count of times is one more than any needs, which keeps every order below `NEVER`.
        let time_shift = (times.end - times.start).max(1).leading_zeros();
        let piece_shift = time_shift.checked_sub(pieces.len().next_power_of_two().ilog2())?;
        let tie_bits = piece_shift.checked_sub(OrderBits::TIE_SHIFT)?;
        lanes.clear();
        unfinished.clear();
        let order = OrderBits { from: times.start, time_shift, piece: 0 };
        let mut sink =
            LaneSink { columns: &mut self.batch.columns, lanes, tap: 0, order, slots: self.slot..self.slot };
        for (at, listed) in pieces.iter().enumerate() {
            if let Some(Listed { piece, slice }) = ahead.get(at) {
                let bytes = self.slices[*slice as usize].1.as_ptr();
                let len = PREFETCH_BYTES.min(usize::from(piece.bytes).div_ceil(2));
                prefetch_bytes(bytes.wrapping_add(piece.start as usize), len);
                prefetch_bytes(bytes.wrapping_add(piece.end() - len), len);
            }
            let (tap, bytes) = self.slices[listed.slice as usize];
            sink.tap = tap;
            let largest = decoder.decode(simd, bytes, &listed.piece, &mut sink);
            if largest.time > self.step.last || largest.tie >> tie_bits != 0 {
                return None;
            }
            if largest.time >= times.end {
                unfinished.push(*listed);
            }
            sink.order.piece += 1 << piece_shift;
        }
        Some(sink.slots.end)
    }

    /// Adds a key that is too long for a batch. Each batch takes the earliest pieces that fit, up to the time at which
    /// the next piece begins. A piece that goes on after that is decoded again for the next batch.
    fn add_in_windows(&mut self, key: &FlowKey, mut all: Vec<Listed>) {
        all.sort_by_key(|listed| listed.piece.time);
        let (mut waiting, mut pieces, mut from) = (all.into_iter().peekable(), Vec::new(), 0);
        while waiting.peek().is_some() {
            let mut room = SLOTS - FIRST_SLOT - pieces.iter().map(Listed::slots).sum::<usize>();
            // With less room, most of the work would be done over and over.
            let gets_on = room >= SLOTS / 8;
            while let Some(listed) = waiting.next_if(|listed| listed.slots() <= room) {
                pieces.push(listed);
                room -= listed.slots();
            }
            pieces.sort_unstable_by_key(Listed::place);
            let until = waiting.peek().map_or(self.step.last + 1, |next| next.piece.time.min(self.step.last));
            if !(gets_on && self.add_lanes(key, &pieces, &[], from..until)) {
                pieces.extend(waiting);
                return self.add_by_sorting(key, pieces, from);
            }
            self.hand_over();
            std::mem::swap(&mut pieces, &mut self.memory.unfinished);
            from = until;
        }
    }

    /// Adds the packets of `all` these pieces from this time on. It is slow, but takes any pieces.
    #[cold]
    fn add_by_sorting(&mut self, key: &FlowKey, mut all: Vec<Listed>, from: u32) {
        let step = self.step;
        let first = |listed: &Listed| {
            (step.start + Micros::from_narrow(listed.piece.time.min(step.last)), listed.place())
        };
        all.sort_unstable_by_key(first);
        let (mut waiting, mut decoded) = (all.iter().peekable(), Vec::new());
        while waiting.peek().is_some() {
            // Doubling what is left over keeps the sorts few.
            let enough = SLOTS.max(2 * decoded.len());
            while let Some(listed) = waiting.next_if(|_| decoded.len() < enough) {
                let (Memory { decoder, sink, .. }, (_, bytes)) =
                    (&mut *self.memory, self.slices[listed.slice as usize]);
                let segments = sink.decode(self.level, decoder, bytes, &listed.piece, step);
                let due = segments.filter(|segment| segment.time - step.start >= Micros::from_narrow(from));
                decoded.extend(due.map(|segment| (listed.place(), segment)));
            }
            decoded.sort_by_key(|&(place, segment)| (segment.time, place));
            let until = waiting.peek().map(|next| first(next));
            let ready =
                decoded.partition_point(|&(place, own)| until.is_none_or(|until| (own.time, place) < until));
            decoded[..ready].chunks_mut(SLOTS / 2).for_each(|packets| self.add_sorted(key, packets));
            decoded.drain(..ready);
        }
    }

    /// Hands over consecutive `packets` of a key, each with the [`place`](Listed::place) of its piece, in batches of their own.
    fn add_sorted(&mut self, key: &FlowKey, packets: &mut [((u32, u32), Segment)]) {
        packets.sort_by_key(|((slice, _), _)| *slice);
        let segments = Vec::from_iter(packets.iter().map(|&(_, segment)| segment));
        let mut rest = &segments[..];
        let mut runs = Vec::from_iter(packets.chunk_by(|((a, _), _), ((b, _), _)| a == b).map(|run| {
            let ((slice, _), _) = run[0];
            (self.slices[slice as usize].0, rest.split_off(..run.len()).expect("they add up"))
        }));
        self.hand_over();
        while !self.batch.push_runs(key, &mut runs) {
            self.hand_over();
        }
        self.hand_over();
    }
}
