//! Puts one shard's rows in order: by run, by direction, and then as they came.

use std::hash::BuildHasher;

use crosstap_packet::{Extra, Packet, Row, prefetch};
use fearless_simd::{Level, Simd, dispatch};
use foldhash::fast::RandomState;

use super::log::{Log, Opening};
use super::{Sorted, SortedRun};
use crate::RunIndex;

/// Working memory for sorting one shard after another.
#[derive(Default)]
pub struct Sorter {
    index: RunIndex,
    runs: Vec<SortedRun>,
    /// For each opening: twice its run's number, plus one unless it has the run's first sender.
    directions: Vec<u32>,
    /// For each direction: how many rows it has, and later where its next one goes.
    places: Vec<u32>,
    /// For each run: the time and direction of its latest row that has a tie with the next in the log.
    latest: Vec<u32>,
    /// As long as any shard has needed, so that it needs no clearing.
    rows: Vec<Row>,
    extras: Vec<Extra>,
}

impl Sorter {
    /// For callers that do their own batching. The packets lie within [`Row::TIME`] of `step_start_us`, and each key's
    /// are in time order.
    pub fn sort_packets(&mut self, packets: &[Packet], step_start_us: u64) -> Sorted<'_> {
        let (mut packets, hasher) = (Vec::from_iter(packets), RandomState::default());
        packets.sort_by_key(|packet| packet.segment.time_us);
        let mut log = Log { chunks: vec![Vec::new()], ..Log::default() };
        for (Packet { key, segment }, opening) in packets.into_iter().zip(0..) {
            let (time, words) = (segment.time_us.wrapping_sub(step_start_us) as u32, key.words());
            let (mut row, extra) = Row::new(segment, time, words.v6().is_some());
            row.0[Row::NUMBER] = opening;
            log.chunks[0].push(row);
            log.extras.extend(row.has(Row::EXTRA).then_some(extra));
            log.openings.push(Opening {
                key: words,
                key_hash: hasher.hash_one(key) as u32,
                sender: segment.sender,
            });
        }
        self.sort(Level::new(), &log)
    }

    pub(crate) fn sort(&mut self, level: Level, log: &Log) -> Sorted<'_> {
        let packets = log.packets();
        let len = packets.next_multiple_of(Sorted::LANES);
        self.rows.resize(self.rows.len().max(len), Row::default());
        dispatch!(level, simd => self.join(simd, &log.openings));
        self.count(log);
        dispatch!(level, _ => self.scatter(log));
        self.mark_heads(packets..len);
        self.extras.clone_from(&log.extras);
        Sorted { runs: &self.runs, rows: &self.rows[..len], packets, extras: &self.extras }
    }

    /// Makes one run of a key's openings.
    #[inline(always)]
    fn join<S: Simd>(&mut self, simd: S, openings: &[Opening]) {
        let Sorter { index, runs, directions, .. } = self;
        runs.clear();
        directions.clear();
        index.reset(openings.len());
        for opening @ &Opening { key, key_hash, sender } in openings {
            prefetch(std::ptr::from_ref(opening).wrapping_add(16));
            let (hash, new) = (RunIndex::usable(key_hash), runs.len() as u32);
            let run = index.find_or_add_with(simd, hash, new, |run| runs[run as usize].key.matches(&key));
            if run == new {
                runs.push(SortedRun { key, sender, ends: [0; 2] });
            }
            directions.push(2 * run + u32::from(sender != runs[run as usize].sender));
        }
    }

    /// Finds where each direction starts and ends.
    fn count(&mut self, log: &Log) {
        self.places.clear();
        self.places.resize(2 * self.runs.len(), 0);
        let (places, directions) = (&mut self.places[..], &self.directions[..]);
        for row in log.chunks.iter().flatten() {
            places[directions[row.0[Row::NUMBER] as usize] as usize] += 1;
        }
        let mut start = 0;
        for (run, places) in self.runs.iter_mut().zip(places.as_chunks_mut::<2>().0) {
            run.ends = [start + places[0], start + places[0] + places[1]];
            (*places, start) = ([start, run.ends[0]], run.ends[1]);
        }
    }

    #[inline(always)]
    fn scatter(&mut self, log: &Log) {
        self.latest.clear();
        self.latest.resize(self.runs.len(), u32::MAX);
        let (places, directions, rows) = (&mut self.places[..], &self.directions[..], &mut self.rows[..]);
        let (mut extras, mut last_time, mut last_direction) = (0, u32::MAX, 0);
        for chunk in &log.chunks {
            for row in chunk {
                let (time, direction) = (row.time(), directions[row.0[Row::NUMBER] as usize]);
                let place = &mut places[direction as usize];
                let out = &mut rows[std::mem::replace(place, *place + 1) as usize];
                *out = *row;
                out.0[Row::NUMBER] = extras;
                extras += u32::from(row.has(Row::EXTRA));
                if time == last_time {
                    self.latest[last_direction as usize / 2] = time << 1 | last_direction & 1;
                    let is_turn = self.latest[direction as usize / 2] == time << 1 | !direction & 1;
                    out.0[Row::CLOCK] = row.0[Row::CLOCK] | (Row::TURN * u32::from(is_turn));
                }
                (last_time, last_direction) = (time, direction);
            }
        }
    }

    fn mark_heads(&mut self, padding: std::ops::Range<usize>) {
        let mut start = 0;
        for &SortedRun { ends: [middle, end], .. } in &self.runs {
            self.rows[start as usize].0[Row::CLOCK] |= Row::HEAD;
            self.rows[if middle < end { middle } else { start } as usize].0[Row::CLOCK] |= Row::HEAD;
            start = end;
        }
        let mut empty = Row::default();
        empty.0[Row::CLOCK] = Row::HEAD;
        self.rows[padding].fill(empty);
    }
}
