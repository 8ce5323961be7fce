//! The buffer in which a step's packets reach the analysis, grouped by key.
//!
//! A reader fills a [`SegmentBatch`], the tracker empties it, and the reader fills it again, so it stays in the cache.
//!
//! A key's packets lie in [`Columns`], as *lanes*. A lane is one direction at one tap, in the tap's order. Lanes are not
//! merged, because the inference takes most packets many at a time, by comparing each with the one before it in its lane.
//! A key with very few packets gains nothing from that, and may come as whole segments instead.

mod columns;
mod fill;
mod lanes;
mod run;
#[cfg(test)]
mod tests;

use crosstap_timing::CaptureTime;

pub use self::columns::{Column, Columns, FIRST_SLOT, NEVER, SLOTS, WIDTH, misc, shape};
pub use self::lanes::{KeyLanes, Lane};
pub use self::run::RunSource;
use crate::{FlowKey, Segment, TapId};

/// A segment, and the tap that saw it.
pub type TapSegment = (TapId, Segment);

/// Some of a step's keys, each with its packets at all taps.
///
/// The keys are in any order, and none comes twice. One that is too long for a batch is cut at any point of its
/// (time, tap, position) order, and goes on in the next.
#[derive(Default)]
pub struct SegmentBatch {
    /// A reader stores lanes anywhere in here, and then names them in [`push_lanes`](Self::push_lanes).
    pub columns: Box<Columns>,
    base: CaptureTime,
    keys: Vec<BatchKey>,
    lanes: Vec<Lane>,
    segments: Vec<TapSegment>,
    /// The slots after [`FIRST_SLOT`] that [`push_runs`](Self::push_runs) has used.
    used_slots: usize,
    /// The end of the last lane, until the analysis has filled [`Column::Notes`].
    unnoted_end: usize,
    /// Working memory for putting a key's packets in order.
    sort_keys: [Vec<u64>; 2],
}

#[derive(Clone, Copy)]
pub struct BatchKey {
    pub key: FlowKey,
    /// At least one.
    pub packets: u32,
    /// Zero if its packets are whole segments.
    pub lanes: u32,
    /// The position of its first lane or segment.
    first: u32,
}

pub enum KeyPackets<'a> {
    /// In (tap, position) order.
    Segments(&'a [TapSegment]),
    Lanes(KeyLanes<'a>),
}

impl SegmentBatch {
    /// The most packets that a key may have as whole segments.
    pub const MAX_KEY_SEGMENTS: usize = 64;
    /// A shorter key is analysed faster as whole segments.
    pub const FEWEST_IN_LANES: usize = 8;
    /// A reader hands it over once it has so many slots or whole segments, so that it stays in the cache beside the
    /// tables. Only a single key takes more.
    pub const ENOUGH_SLOTS: usize = SLOTS / 8;
    pub const ENOUGH_SEGMENTS: usize = 512;
    /// What a memory budget sets aside for one.
    pub const RESERVED_BYTES: usize = Columns::BYTES + (512 << 10);

    /// Empties it, for packets from `base` up to 2^32 µs later.
    pub fn clear(&mut self, base: CaptureTime) {
        (self.base, self.used_slots, self.unnoted_end) = (base, 0, 0);
        self.keys.clear();
        self.lanes.clear();
        self.segments.clear();
    }

    /// Gives the batch to `take` unless it is empty, and then empties it.
    #[inline]
    pub fn hand_over(&mut self, take: &mut impl FnMut(&mut SegmentBatch)) {
        if !self.keys.is_empty() {
            take(self);
            self.clear(self.base);
        }
    }

    /// Adds a key whose packets are in the columns. Empty lanes are ignored, but there is at least one packet.
    #[inline(always)]
    pub fn push_lanes(&mut self, key: &FlowKey, lanes: &[Lane]) {
        let first = self.lanes.len();
        self.lanes.extend(lanes.iter().filter(|lane| !lane.is_empty()));
        self.end_lanes(key, first);
    }

    /// Makes a key of the lanes from `first` on.
    #[inline(always)]
    fn end_lanes(&mut self, key: &FlowKey, first: usize) {
        let mut packets = 0;
        for lane in &self.lanes[first..] {
            self.columns.set(Column::Order, lane.end(), NEVER);
            packets += lane.len() as u32;
            self.unnoted_end = self.unnoted_end.max(lane.end());
        }
        let lanes = (self.lanes.len() - first) as u32;
        self.keys.push(BatchKey { key: *key, packets, lanes, first: first as u32 });
    }

    /// Adds a key with one to [`MAX_KEY_SEGMENTS`](Self::MAX_KEY_SEGMENTS) `segments`, in (tap, position) order.
    #[inline(always)]
    pub fn push_segments(&mut self, key: &FlowKey, segments: impl IntoIterator<Item = TapSegment>) {
        let first = self.segments.len();
        segments.into_iter().for_each(|packet| self.segments.push(packet));
        self.end_segments(key, self.segments.len() - first);
    }

    /// Adds a segment of the key that [`end_segments`](Self::end_segments) will name, for the caller to fill in.
    #[inline(always)]
    pub fn push_segment(&mut self, tap: TapId) -> &mut Segment {
        &mut self.segments.push_mut((tap, Segment::default())).1
    }

    /// Makes a key of the last so many `packets` that were pushed singly.
    #[inline(always)]
    pub fn end_segments(&mut self, key: &FlowKey, packets: usize) {
        let first = self.segments.len() - packets;
        debug_assert!((1..=Self::MAX_KEY_SEGMENTS).contains(&packets));
        self.keys.push(BatchKey { key: *key, packets: packets as u32, lanes: 0, first: first as u32 });
    }

    #[inline(always)]
    pub fn keys(&self) -> &[BatchKey] {
        &self.keys
    }

    /// A key's only packet, if that is a whole segment.
    #[inline(always)]
    pub fn only_segment(&self, key: &BatchKey) -> Option<&TapSegment> {
        ((key.packets, key.lanes) == (1, 0)).then(|| &self.segments[key.first as usize])
    }

    /// Up to so many of the first packets in each of a key's lanes, if several taps show it. Ask before any is taken.
    pub fn shared_packets(&self, at: usize, most: usize) -> Option<impl Iterator<Item = TapSegment>> {
        let BatchKey { packets, lanes, first, .. } = self.keys[at];
        let (lanes, segments) = match lanes as usize {
            0 => (&[][..], &self.segments[first as usize..][..packets as usize]),
            lanes => (&self.lanes[first as usize..][..lanes], &[][..]),
        };
        let mut taps = lanes.iter().map(|lane| lane.tap).chain(segments.iter().map(|own| own.0));
        let first_tap = taps.next()?;
        let of_lane = move |&lane: &Lane| {
            (lane.start()..lane.end())
                .take(most)
                .map(move |slot| (lane.tap, self.columns.segment(slot, lane.sender, self.base)))
        };
        taps.any(|tap| tap != first_tap)
            .then(|| lanes.iter().flat_map(of_lane).chain(segments.iter().copied()))
    }

    /// The packets of the key at position `at` that have not been taken yet.
    #[inline(always)]
    pub fn packets(&mut self, at: usize) -> (&FlowKey, KeyPackets<'_>) {
        let BatchKey { key, packets, lanes, first } = &self.keys[at];
        let (first, packets) = (*first as usize, *packets as usize);
        match *lanes as usize {
            0 => (key, KeyPackets::Segments(&self.segments[first..][..packets])),
            lanes => {
                let lanes = &mut self.lanes[first..][..lanes];
                (
                    key,
                    KeyPackets::Lanes(KeyLanes::new(
                        &mut self.columns,
                        lanes,
                        self.base,
                        &mut self.sort_keys[0],
                        &mut self.unnoted_end,
                    )),
                )
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        fn bytes<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        let sort_keys: usize = self.sort_keys.iter().map(bytes).sum();
        Columns::BYTES + bytes(&self.keys) + bytes(&self.lanes) + bytes(&self.segments) + sort_keys
    }
}
