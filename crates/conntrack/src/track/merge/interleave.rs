//! Decodes the runs of one key and puts their segments in (time, tap, position) order.
//!
//! Each run is decoded a part at a time into its own row of a buffer, so a run of any length stays in
//! the cache. Only references are merged: copying a freshly decoded segment costs more than decoding it.

use arrayvec::ArrayVec;
use crosstap_packet::{Segment, TapId};
use crosstap_slice::{RunPlace, Segments, Source};
use crosstap_tcp::Sighting;

/// Places in a row. The last is never a segment: reaching it means that the row must be refilled.
const ROW: usize = 64;
/// Each row costs memory, and time for every segment. More runs than this are sorted instead.
const MAX_ROWS: usize = 256;
/// Segments handed over at a time.
const CHUNK: usize = 64;
/// The sort key of a run that has ended.
const NEVER: u64 = u64::MAX;

/// A run, and its slice's position among the step's.
#[derive(Clone, Copy, Default)]
pub(crate) struct ListedRun {
    pub place: RunPlace,
    pub source: u32,
}

/// The memory that is kept from step to step.
#[derive(Default)]
pub(crate) struct Rows {
    segments: Vec<Segment>,
    /// For each place, its time within the step in the upper half, and the place itself in the lower. Rows
    /// are in tap order, so these sort by (time, tap, position).
    sort_keys: Vec<u64>,
    /// The sort key of each run's next segment.
    heads: Vec<u64>,
}

impl Rows {
    pub fn memory_bytes(&self) -> usize {
        self.segments.capacity() * (size_of::<Segment>() + size_of::<u64>())
    }
}

/// Serves one step.
pub(crate) struct Interleaver<'a> {
    sources: Vec<(TapId, Source<'a>)>,
    /// By row. They are used again and again, because a new one would have to be cleared and moved.
    readers: Vec<(TapId, Segments<'a>)>,
    rows: &'a mut Rows,
}

impl<'a> Interleaver<'a> {
    pub fn new(sources: Vec<(TapId, Source<'a>)>, rows: &'a mut Rows) -> Interleaver<'a> {
        Interleaver { sources, readers: Vec::new(), rows }
    }

    /// See [`Source::start`].
    #[inline(always)]
    pub fn start(&self, run: &ListedRun) -> *const u8 {
        self.sources[run.source as usize].1.start(&run.place)
    }

    /// `runs` are in tap order.
    #[inline]
    pub fn feed(&mut self, runs: &[ListedRun], mut take: impl FnMut(&[Sighting])) {
        if runs.len() > self.readers.len() {
            if runs.len() > MAX_ROWS {
                return self.sort_all(runs, take);
            }
            self.make_rows(runs.len());
        }
        // Up to four heads stay in registers.
        match runs {
            [only] => self.feed_alone(only, take),
            [a, b] => {
                let (a, b) = (self.open(0, a), self.open(1, b));
                self.drain([a.min(b), a.max(b)], &mut take);
            }
            [a, b, c, more @ ..] if more.len() < 2 => {
                let mut heads = [0; 4];
                replace_least(&mut heads, self.open(0, a));
                replace_least(&mut heads, self.open(1, b));
                replace_least(&mut heads, self.open(2, c));
                replace_least(&mut heads, more.first().map_or(NEVER, |d| self.open(3, d)));
                self.drain(heads, &mut take);
            }
            _ => {
                let mut heads = std::mem::take(&mut self.rows.heads);
                heads.clear();
                heads.extend(runs.iter().enumerate().map(|(row, run)| self.open(row, run)));
                heads.sort_unstable();
                self.drain(&mut heads[..], &mut take);
                self.rows.heads = heads;
            }
        }
    }

    #[inline]
    fn feed_alone(&mut self, run: &ListedRun, mut take: impl FnMut(&[Sighting])) {
        let ((tap, source), (_, reader)) = (&self.sources[run.source as usize], &mut self.readers[0]);
        reader.restart(source, &run.place);
        while reader.len() > 0 {
            let len = reader.fill(&mut self.rows.segments[..CHUNK]);
            let mut chunk = ArrayVec::<Sighting, CHUNK>::new();
            chunk.extend(self.rows.segments[..len].iter().map(|segment| (*tap, segment)));
            take(&chunk);
        }
    }

    #[cold]
    fn make_rows(&mut self, rows: usize) {
        self.readers.resize_with(rows, Default::default);
        if self.rows.segments.len() < rows * ROW {
            self.rows.segments.resize(rows * ROW, Segment::default());
            self.rows.sort_keys.resize(rows * ROW, NEVER);
        }
    }

    #[inline(always)]
    fn drain(&mut self, mut heads: impl AsMut<[u64]>, take: &mut impl FnMut(&[Sighting])) {
        let heads = heads.as_mut();
        while heads[0] != NEVER {
            let place = heads[0] as u32 as usize;
            if is_refill_mark(place) {
                replace_least(heads, self.decode(place / ROW));
            }
            let (Rows { segments, sort_keys, .. }, readers) = (&*self.rows, &self.readers[..]);
            let (segments, sort_keys) = (&segments[..], &sort_keys[..]);
            let mut chunk = ArrayVec::<Sighting, CHUNK>::new();
            // `NEVER` looks like a refill mark too.
            while !chunk.is_full() && !is_refill_mark(heads[0] as u32 as usize) {
                let place = heads[0] as u32 as usize;
                chunk.push((readers[place / ROW].0, &segments[place]));
                replace_least(heads, sort_keys[place + 1]);
            }
            take(&chunk);
        }
    }

    /// Begins a run in a row, and returns its first sort key.
    #[inline(always)]
    fn open(&mut self, row: usize, run: &ListedRun) -> u64 {
        let ((tap, source), (own_tap, reader)) = (&self.sources[run.source as usize], &mut self.readers[row]);
        *own_tap = *tap;
        reader.restart(source, &run.place);
        self.decode(row)
    }

    /// Fills a row, and returns its first sort key.
    #[inline(always)]
    fn decode(&mut self, row: usize) -> u64 {
        let (first, rest) = (row * ROW, &mut self.readers[row].1);
        let len = rest.len().min(ROW - 1);
        let (segments, sort_keys) =
            (&mut self.rows.segments[first..][..len], &mut self.rows.sort_keys[first..][..len + 1]);
        let stamped = &mut *sort_keys;
        rest.fill_stamping(segments, move |at, elapsed_us| {
            stamped[at] = u64::from(elapsed_us) << 32 | (first + at) as u64
        });
        // The refill mark sorts right after the row's last segment.
        sort_keys[len] = if rest.len() > 0 { sort_keys[len - 1] + 1 } else { NEVER };
        sort_keys[0]
    }

    #[cold]
    fn sort_all(&self, runs: &[ListedRun], mut take: impl FnMut(&[Sighting])) {
        let mut all = Vec::new();
        for run in runs {
            let (tap, source) = self.sources[run.source as usize];
            all.extend(source.segments(&run.place).map(|segment| (tap, segment)));
        }
        all.sort_by_key(|(_, segment)| segment.time_us);
        all.iter().for_each(|(tap, segment)| take(&[(*tap, segment)]));
    }
}

#[inline]
fn is_refill_mark(place: usize) -> bool {
    place % ROW == ROW - 1
}

/// Drops the first of the sorted `heads` and sorts `sort_key` in, without a branch.
#[inline(always)]
fn replace_least(heads: &mut [u64], mut sort_key: u64) {
    for at in 1..heads.len() {
        (heads[at - 1], sort_key) = (sort_key.min(heads[at]), sort_key.max(heads[at]));
    }
    heads[heads.len() - 1] = sort_key;
}
