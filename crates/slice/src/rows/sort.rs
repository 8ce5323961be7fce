//! Puts one shard's rows in order: by run, by lane, and then as they came. It is a counting sort.

use std::hash::BuildHasher;

use crosstap_packet::{Extra, Packet, Row, prefetch, prefetch_bytes};
use crosstap_timing::CaptureTime;
use fearless_simd::{Level, dispatch};
use foldhash::fast::RandomState;

use super::Sorted;
use super::join::JoinedRuns;
use super::log::{DirectionOpening, RowLog};

const AHEAD_ROWS: usize = 256;
/// A log is dense if its rows are at most so many microseconds apart on average, as an elephant's are.
const DENSE_US: usize = 8;

/// Working memory for sorting one shard after another.
#[derive(Default)]
pub struct Sorter {
    joined: JoinedRuns,
    /// For each lane: how many rows it has, then where its next one goes, and so at last where it ends.
    places: Vec<[u32; Sorted::LANES]>,
    /// For each run: its latest row that shares a microsecond with the next in the log.
    latest: Vec<SeenRow>,
    /// Each logged row's lane. This and `rows` are as long as any shard has needed, so that they need no clearing.
    lanes: Vec<u32>,
    rows: Vec<Row>,
    extras: Vec<(Extra, u32)>,
}

#[derive(Clone, Copy)]
struct SeenRow {
    time: u32,
    /// Counted over all runs.
    lane: u32,
    tie: u32,
}

impl SeenRow {
    const NEVER: SeenRow = SeenRow { time: u32::MAX, lane: 0, tie: 0 };

    #[inline(always)]
    fn run(self) -> usize {
        self.lane as usize / Sorted::LANES
    }

    /// Sets the tie, given the run's previous row if that has the same time.
    #[inline(always)]
    fn follow(&mut self, before: SeenRow) {
        let tie = before.tie + u32::from(self.lane <= before.lane);
        self.tie = std::hint::select_unpredictable(before.time == self.time, tie, 0);
    }
}

impl Sorter {
    /// For callers that do their own batching. The packets lie within [`Row::TIME`] of `step_start`, and each key's
    /// are in time order.
    pub fn sort_packets(&mut self, packets: &[Packet], step_start: CaptureTime) -> Sorted<'_> {
        let (mut packets, hasher) = (Vec::from_iter(packets), RandomState::default());
        packets.sort_by_key(|packet| packet.segment.time);
        let (mut rows, mut openings, mut extras) = (Vec::new(), Vec::new(), Vec::new());
        for (Packet { key, segment }, opening) in packets.into_iter().zip(0..) {
            let (time, words) = (segment.time.wrapping_since(step_start).as_narrow(), key.words());
            let (mut row, extra) = Row::new(segment, time, words.v6().is_some());
            row.0[Row::NUMBER] = opening;
            rows.push(row);
            extras.extend(row.has(Row::EXTRA).then_some(extra));
            openings.push(DirectionOpening {
                key: words,
                key_hash: hasher.hash_one(key) as u32,
                sender: segment.sender,
            });
        }
        let mut log = RowLog::default();
        log.rows.push(rows);
        log.openings.push(openings);
        log.extras.push(extras);
        self.sort(Level::new(), &log)
    }

    pub(crate) fn sort(&mut self, level: Level, log: &RowLog) -> Sorted<'_> {
        let packets = log.packets();
        let len = packets + Sorted::PADDING;
        self.rows.resize(self.rows.len().max(len), Row::default());
        self.lanes.resize(self.rows.len(), 0);
        self.joined.join(level, &log.openings);
        dispatch!(level, _ => self.count(log));
        match log.span_us() <= DENSE_US * packets {
            true => dispatch!(level, _ => self.scatter::<true>(log)),
            false => dispatch!(level, _ => self.scatter::<false>(log)),
        }
        self.rows[packets..len].fill(Row::default());
        Sorted {
            keys: &self.joined.keys,
            ends: &self.places,
            rows: &self.rows[..len],
            packets,
            extras: &self.extras,
        }
    }

    /// Finds each row's lane, and where each lane starts. This is what fetches the log from memory.
    #[inline(always)]
    fn count(&mut self, log: &RowLog) {
        self.places.clear();
        self.places.resize(self.joined.keys.len(), [0; _]);
        let (places, firsts, mut lanes) =
            (self.places.as_flattened_mut(), &self.joined.lanes[..], &mut self.lanes[..]);
        let pieces = log.rows.chunks().flat_map(|chunk| chunk.chunks(AHEAD_ROWS));
        let mut later = pieces.clone().skip(1);
        for piece in pieces {
            let next = later.next().unwrap_or(piece).as_ptr();
            let lanes = lanes.split_off_mut(..piece.len()).expect("there is one for each row");
            for (at, (row, lane)) in piece.iter().zip(lanes).enumerate() {
                prefetch(next.wrapping_add(at));
                *lane = firsts[row.0[Row::NUMBER] as usize] + 2 * u32::from(row.ttl() & 1);
                places[*lane as usize] += 1;
            }
        }
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    }

    /// In a dense log no predictor can guess which rows tie, but most follow one of their own run.
    #[inline(always)]
    fn scatter<const IS_DENSE: bool>(&mut self, log: &RowLog) {
        self.latest.clear();
        self.latest.resize(self.places.len(), SeenRow::NEVER);
        self.extras.clear();
        for (chunk, next) in log.extras.with_next() {
            prefetch_bytes(next.cast(), size_of_val(chunk));
            self.extras.extend(chunk.iter().map(|&extra| (extra, 0)));
        }
        let (places, mut lanes, rows) = (self.places.as_flattened_mut(), &self.lanes[..], &mut self.rows[..]);
        let (mut extras, mut last) = (0, SeenRow::NEVER);
        for chunk in log.rows.chunks() {
            let lanes = lanes.split_off(..chunk.len()).expect("there is one for each row");
            for (row, &lane) in chunk.iter().zip(lanes) {
                let (mut seen, has_extra) = (SeenRow { time: row.time(), lane, tie: 0 }, row.has(Row::EXTRA));
                if IS_DENSE && seen.run() == last.run() {
                    seen.follow(last);
                } else if seen.time == last.time {
                    std::hint::cold_path();
                    self.latest[last.run()] = last;
                    seen.follow(self.latest[seen.run()]);
                }
                if has_extra & (seen.tie != 0) {
                    self.extras[extras as usize].1 = seen.tie;
                }
                let place = &mut places[lane as usize];
                let out = &mut rows[std::mem::replace(place, *place + 1) as usize];
                *out = *row;
                out.0[Row::NUMBER] = std::hint::select_unpredictable(has_extra, extras, seen.tie);
                (extras, last) = (extras + u32::from(has_extra), seen);
            }
        }
    }
}
