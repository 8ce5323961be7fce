//! One tap's traffic made on several threads, with the same frames in the same order as on one.
//!
//! Each *lane* simulates a share of the connections, and waits for no other. Frames of one microsecond come in the
//! order of their simulation, which no lane knows by itself. So the lanes log what they did, and a [`Merger`] replays
//! the logs in the order that a single thread would have taken. The caller's thread renders the frames, and so finds
//! them in its cache.

use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{Builder, Scope, ScopedJoinHandle};
use std::time::Duration;

use crosstap_packet::prefetch_far;
use crosstap_timing::CaptureTime;

use crate::Traffic;
use crate::calendar::Calendar;
use crate::frame::{Block, Sighting};
use crate::tap::{FIRST_WAKE_SLOT, TapTraffic};

/// A lane makes this many frames a second with about an eighth of a core.
const LANE_PPS: f64 = 1.5e6;
/// More would only wait for the caller's thread.
const MOST_LANES: u8 = 8;
/// How many lots a lane may be ahead of the caller. That is 0.27 s, and 110 MB for all lanes of a full tap.
const LOTS_AHEAD: usize = 16;
/// The sightings in each chunk of a lane's block, but for the last.
pub const CHUNK_SIGHTINGS: usize = 64;
/// The items in a chunk of the merger's calendars.
const MERGER_CHUNK_ITEMS: usize = 256;
/// A sighting is fetched from memory this many frames before its own.
const PREFETCH_SIGHTINGS: usize = 48;

/// A share of a tap's connections, and the log of the slot that it is simulating.
pub struct Lane {
    index: u8,
    count: u8,
    pub log: Log,
}

impl Lane {
    pub fn owns(&self, serial: u64) -> bool {
        serial % u64::from(self.count) == u64::from(self.index)
    }
}

/// What a lane did in one wake slot, in order.
#[derive(Default)]
pub struct Log {
    /// Those of the connections that slept, and then those of the new ones.
    pub turns: Vec<Turn>,
    pub new_serials: Vec<u64>,
    /// The time of each sighting.
    pub stamps_us: Vec<u64>,
}

impl Log {
    /// Leaves an empty log in the same memory, which is in this thread's cache and in no other's.
    pub fn take(&mut self) -> Log {
        Log {
            turns: self.turns.split_off(0),
            new_serials: self.new_serials.split_off(0),
            stamps_us: self.stamps_us.split_off(0),
        }
    }
}

/// One connection's part of a [`Log`].
#[derive(Clone, Copy)]
pub struct Turn {
    /// Where its `stamps_us` end.
    pub stamps_end: usize,
    pub next_slot: Option<i64>,
}

/// A lane's log of one wake slot, and its share of the blocks which that completed. It goes back to be reused.
#[derive(Default)]
pub struct Lot {
    pub log: Log,
    pub blocks: Vec<(Range<CaptureTime>, Vec<Vec<Sighting>>)>,
}

impl Traffic {
    /// How many lanes make a tap in real time with ease. Zero if it is too light to need a thread.
    pub fn lanes_for(&self, tap: usize) -> u8 {
        ((self.peak_pps(tap) / LANE_PPS) as u8).min(MOST_LANES)
    }

    /// Passes the blocks of [`Traffic::tap`] to `each` until that returns false. There must be at least one lane.
    /// Returns the CPU time that making them took, by `thread_cpu`, which tells the calling thread's.
    pub fn run_in_lanes(
        &self,
        tap: usize,
        count: u8,
        thread_cpu: fn() -> Duration,
        mut each: impl FnMut(&Block) -> bool,
    ) -> Duration {
        std::thread::scope(|scope| {
            let (mut threads, mut from_lanes, mut to_lanes) = (Vec::new(), Vec::new(), Vec::new());
            for index in 0..count {
                let ((used, reused), (made, taken)) = (channel(), channel());
                (0..LOTS_AHEAD).for_each(|_| _ = used.send(Lot::default()));
                let lane = self.tap(tap).into_lane(Lane { index, count, log: Log::default() });
                threads.push(spawn_timed(scope, "lane", thread_cpu, || fill_lots(lane, reused, made)));
                from_lanes.push(taken);
                to_lanes.push(used);
            }
            let (merger, (merged, rounds)) = (Merger::new(self.tap(tap).block_shift()), channel());
            threads.push(spawn_timed(scope, "merger", thread_cpu, || merger.run(from_lanes, merged)));
            let (mut block, mut cpu, mut before) = (Block::default(), Duration::ZERO, thread_cpu());
            for round in rounds {
                let is_open = round.render(&mut block, &mut |block| {
                    cpu += thread_cpu() - before;
                    let is_open = each(block);
                    before = thread_cpu();
                    is_open
                });
                if !is_open {
                    break;
                }
                to_lanes.iter().zip(round.lots).for_each(|(lane, lot)| _ = lane.send(lot));
            }
            drop(to_lanes);
            cpu + threads.into_iter().map(|thread| thread.join().expect("the generator panicked")).sum()
        })
    }
}

fn spawn_timed<'s>(
    scope: &'s Scope<'s, '_>,
    name: &str,
    thread_cpu: fn() -> Duration,
    work: impl FnOnce() + Send + 's,
) -> ScopedJoinHandle<'s, Duration> {
    let timed = move || {
        work();
        thread_cpu()
    };
    Builder::new().name(name.into()).spawn_scoped(scope, timed).expect("cannot start a thread")
}

/// Fills each lot that comes back, until the traffic or the caller ends.
fn fill_lots(mut lane: TapTraffic, reused: Receiver<Lot>, made: Sender<Lot>) {
    for mut lot in reused {
        if !lane.fill_lot(&mut lot) || made.send(lot).is_err() {
            break;
        }
    }
}

/// Keeps the two calendars that a single thread would, but each item only names the lane that holds the real one.
/// A lane has its own items in the same order, so that is enough to find them.
struct Merger {
    sleeping: Calendar<u8>,
    pending: Calendar<Stub>,
    block_shift: u32,
}

/// Stands for a sighting.
struct Stub {
    lane: u8,
    offset_us: u16,
}

impl Merger {
    fn new(block_shift: u32) -> Merger {
        Merger {
            sleeping: Calendar::new(FIRST_WAKE_SLOT, MERGER_CHUNK_ITEMS),
            pending: Calendar::new(0, MERGER_CHUNK_ITEMS),
            block_shift,
        }
    }

    fn run(mut self, lanes: Vec<Receiver<Lot>>, merged: Sender<Round>) {
        while let Some(lots) = lanes.iter().map(|lane| lane.recv().ok()).collect::<Option<Vec<_>>>() {
            self.replay(&lots);
            let orders = (0..lots[0].blocks.len()).map(|block| self.pop_order(&lots, block)).collect();
            if merged.send(Round { lots, orders }).is_err() {
                break;
            }
        }
    }

    /// A single thread wakes connections in the order in which they fell asleep, and then begins new ones by serial
    /// number.
    fn replay(&mut self, lots: &[Lot]) {
        let (due, mut new) = (self.sleeping.pop(), Vec::new());
        for (lot, lane) in lots.iter().zip(0..=u8::MAX) {
            new.extend(lot.log.new_serials.iter().map(|&serial| (serial, lane)));
        }
        new.sort();
        let mut logs = Vec::from_iter(lots.iter().map(|lot| (lot.log.turns.iter(), &lot.log.stamps_us, 0)));
        let shift = self.block_shift;
        for &lane in due.iter().flatten().chain(new.iter().map(|(_, lane)| lane)) {
            let (turns, stamps_us, replayed) = &mut logs[usize::from(lane)];
            let turn = turns.next().expect("a lane logs each connection that it wakes");
            for stamp_us in &stamps_us[std::mem::replace(replayed, turn.stamps_end)..turn.stamps_end] {
                let offset_us = (stamp_us & ((1 << shift) - 1)) as u16;
                self.pending.push((stamp_us >> shift) as i64, || Stub { lane, offset_us });
            }
            if let Some(slot) = turn.next_slot {
                self.sleeping.push(slot, || lane);
            }
        }
        due.into_iter().for_each(|chunk| self.sleeping.recycle(chunk));
    }

    /// Sorts the next block, which is at `block` in each lot, by counting.
    fn pop_order(&mut self, lots: &[Lot], block: usize) -> Vec<u32> {
        let chunks = self.pending.pop();
        let room = |lot: &Lot| (lot.blocks[block].1.len() * CHUNK_SIGHTINGS) as u32;
        let mut places = Vec::from_iter(lots.iter().map(room));
        counts_to_starts(&mut places);
        let mut starts = vec![0; 1 << self.block_shift];
        chunks.iter().flatten().for_each(|stub| starts[usize::from(stub.offset_us)] += 1);
        let mut order = vec![0; counts_to_starts(&mut starts) as usize];
        for chunk in chunks {
            for stub in &chunk {
                let (start, place) =
                    (&mut starts[usize::from(stub.offset_us)], &mut places[usize::from(stub.lane)]);
                order[*start as usize] = *place;
                *start += 1;
                *place += 1;
            }
            self.pending.recycle(chunk);
        }
        order
    }
}

/// Replaces each count by the sum of those before it, and returns the sum of all.
pub fn counts_to_starts(counts: &mut [u32]) -> u32 {
    counts.iter_mut().fold(0, |total, count| total + std::mem::replace(count, total))
}

/// All lanes' lots of one wake slot.
struct Round {
    lots: Vec<Lot>,
    /// Each block's sightings in time order, as places in its chunks, which are counted lane after lane.
    orders: Vec<Vec<u32>>,
}

impl Round {
    /// Returns false as soon as `each` does.
    fn render(&self, block: &mut Block, each: &mut dyn FnMut(&Block) -> bool) -> bool {
        self.orders.iter().enumerate().all(|(index, order)| {
            let chunks =
                Vec::from_iter(self.lots.iter().flat_map(|lot| &lot.blocks[index].1).map(Vec::as_slice));
            let find =
                |place: u32| &chunks[place as usize / CHUNK_SIGHTINGS][place as usize % CHUNK_SIGHTINGS];
            let fetch = |&place: &u32| prefetch_far(std::ptr::from_ref(find(place)));
            order.iter().take(PREFETCH_SIGHTINGS).for_each(fetch);
            let sightings = order.iter().enumerate().map(|(at, &place)| {
                order.get(at + PREFETCH_SIGHTINGS).into_iter().for_each(fetch);
                find(place)
            });
            block.render(self.lots[0].blocks[index].0.clone(), sightings);
            each(block)
        })
    }
}
