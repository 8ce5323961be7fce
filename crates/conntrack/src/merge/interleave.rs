//! Decodes the runs of one key and puts their segments in (time, tap, position) order.
//!
//! Each run is decoded a stretch at a time into its own row of a buffer, so a run of any length stays in
//! the cache. Only references are merged: copying a freshly decoded segment costs more than decoding it.

use arrayvec::ArrayVec;
use crosstap_packet::{Segment, TapId};
use crosstap_slice::{Run, Segments};
use crosstap_tcp::Sighting;

/// Places in a row. The last is never a segment: reaching it means that the row must be refilled.
const ROW: usize = 64;
/// Each row costs memory, and time for every segment. More runs than this are sorted instead.
const MAX_ROWS: usize = 256;
/// Segments handed over at a time.
const CHUNK: usize = 64;
/// The sort key of a run that has ended.
const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Interleaver {
    segments: Vec<Segment>,
    /// For each place, its time within the step in the upper half, and the place itself in the lower. Rows
    /// are in tap order, so these sort by (time, tap, position).
    sort_keys: Vec<u64>,
    taps: Vec<TapId>,
    /// The sort key of each run's next segment.
    heads: Vec<u64>,
}

impl Interleaver {
    pub fn memory_bytes(&self) -> usize {
        self.segments.capacity() * (size_of::<Segment>() + size_of::<u64>())
    }

    /// `runs` are in tap order.
    #[inline]
    pub fn feed<'a>(
        &mut self,
        runs: impl Iterator<Item = (TapId, &'a Run<'a>)> + Clone,
        mut take: impl FnMut(&[Sighting]),
    ) {
        let mut few = runs.clone();
        if let (Some((tap, run)), None) = (few.next(), few.next()) {
            return self.feed_alone(tap, run, take);
        }
        let mut unfinished = Vec::new();
        self.taps.clear();
        self.heads.clear();
        for (row, (tap, run)) in runs.clone().enumerate() {
            if row == MAX_ROWS {
                return sort_all(runs, take);
            }
            let mut rest = run.segments();
            self.taps.push(tap);
            let head = self.decode(row, &mut rest);
            self.heads.push(head);
            if rest.len() > 0 {
                unfinished.push((row, rest));
            }
        }
        // Up to four heads stay in registers.
        let mut heads = std::mem::take(&mut self.heads);
        match heads[..] {
            [a, b] => self.drain([a.min(b), a.max(b)], &mut unfinished, &mut take),
            [a, b, c] => self.drain(sorted([a, b, c, NEVER]), &mut unfinished, &mut take),
            [a, b, c, d] => self.drain(sorted([a, b, c, d]), &mut unfinished, &mut take),
            _ => self.drain(sorted(&mut heads[..]), &mut unfinished, &mut take),
        }
        self.heads = heads;
    }

    #[inline]
    fn feed_alone(&mut self, tap: TapId, run: &Run, mut take: impl FnMut(&[Sighting])) {
        self.make_row(0);
        let mut rest = run.segments();
        while rest.len() > 0 {
            let len = rest.fill(&mut self.segments[..CHUNK]);
            take(&self.segments[..len].iter().map(|segment| (tap, segment)).collect::<ArrayVec<_, CHUNK>>());
        }
    }

    #[inline]
    fn make_row(&mut self, row: usize) {
        if self.segments.len() <= row * ROW {
            self.segments.resize((row + 1) * ROW, Segment::default());
            self.sort_keys.resize((row + 1) * ROW, NEVER);
        }
    }

    #[inline(always)]
    fn drain(
        &mut self,
        mut heads: impl AsMut<[u64]>,
        unfinished: &mut [(usize, Segments)],
        take: &mut impl FnMut(&[Sighting]),
    ) {
        let heads = heads.as_mut();
        while heads[0] != NEVER {
            let place = heads[0] as u32 as usize;
            if is_refill_mark(place) {
                let at = unfinished.partition_point(|(row, _)| *row < place / ROW);
                replace_least(heads, self.decode(place / ROW, &mut unfinished[at].1));
            }
            let mut chunk = ArrayVec::<Sighting, CHUNK>::new();
            // `NEVER` looks like a refill mark too.
            while !chunk.is_full() && !is_refill_mark(heads[0] as u32 as usize) {
                let place = heads[0] as u32 as usize;
                chunk.push((self.taps[place / ROW], &self.segments[place]));
                replace_least(heads, self.sort_keys[place + 1]);
            }
            take(&chunk);
        }
    }

    /// Fills a row, and returns its first sort key.
    #[inline(never)]
    fn decode(&mut self, row: usize, rest: &mut Segments) -> u64 {
        let first = row * ROW;
        self.make_row(row);
        let len = rest.len().min(ROW - 1);
        let (segments, sort_keys) =
            (&mut self.segments[first..][..len], &mut self.sort_keys[first..][..len + 1]);
        rest.fill_stamping(segments, |at, elapsed_us| {
            sort_keys[at] = u64::from(elapsed_us) << 32 | (first + at) as u64
        });
        // The refill mark sorts right after the row's last segment.
        sort_keys[len] = if rest.len() > 0 { sort_keys[len - 1] + 1 } else { NEVER };
        sort_keys[0]
    }
}

#[cold]
fn sort_all<'a>(runs: impl Iterator<Item = (TapId, &'a Run<'a>)>, mut take: impl FnMut(&[Sighting])) {
    let mut all: Vec<_> =
        runs.flat_map(|(tap, run)| run.segments().map(move |segment| (tap, segment))).collect();
    all.sort_by_key(|(_, segment)| segment.time_us);
    all.iter().for_each(|(tap, segment)| take(&[(*tap, segment)]));
}

#[inline]
fn is_refill_mark(place: usize) -> bool {
    place % ROW == ROW - 1
}

#[inline]
fn sorted<H: AsMut<[u64]>>(mut heads: H) -> H {
    heads.as_mut().sort_unstable();
    heads
}

/// Drops the first of the sorted `heads` and sorts `sort_key` in, without a branch.
#[inline(always)]
fn replace_least(heads: &mut [u64], mut sort_key: u64) {
    for at in 1..heads.len() {
        (heads[at - 1], sort_key) = (sort_key.min(heads[at]), sort_key.max(heads[at]));
    }
    heads[heads.len() - 1] = sort_key;
}
