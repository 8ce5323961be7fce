//! One tap's share of the traffic, made without any knowledge of what other taps do.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{CACHE_LINE_BYTES, TapId, prefetch_far};
use crosstap_timing::{CaptureTime, Micros};

use crate::address::Ends;
use crate::calendar::Calendar;
use crate::connection::Connection;
use crate::frame::{Block, Direction, Sighting};
use crate::lanes::{CHUNK_SIGHTINGS, Lane, Lot, Turn, counts_to_starts};
use crate::mix::Mix;
use crate::nanos::US;
use crate::routes::View;
use crate::transfer::Scratch;
use crate::wire::{CLIENT, Observer, SERVER, Sent};

/// Connections are woken in slots of 2²⁴ ns, about 17 ms.
const WAKE_SHIFT: u32 = 24;
/// This slot holds all that precedes the start.
pub const FIRST_WAKE_SLOT: i64 = -1;
/// Blocks are sized for about this many frames, and stay in the processor's cache.
const BLOCK_FRAMES: f64 = 3000.0;
/// A connection is fetched from memory this many turns before its own.
const PREFETCH_CONNECTIONS: usize = 4;

/// The frames of one tap, block by block.
pub struct TapTraffic {
    mix: Arc<Mix>,
    tap: TapId,
    /// Of both directions of each route that crosses the tap.
    views: Vec<[View; 2]>,
    cursors: Vec<Cursor>,
    /// The connections that have more to send. They stay in their places.
    connections: Vec<Watched>,
    vacant: Vec<u32>,
    /// Their places, by when they wake.
    sleeping: Calendar<u32>,
    /// Sightings of the packets already sent, by block.
    pending: Calendar<Sighting>,
    /// A block is `1 << block_shift` microseconds long.
    block_shift: u32,
    scratch: Scratch,
    /// Set if it simulates only a share of the tap's connections.
    lane: Option<Lane>,
}

/// A connection, and the index of the tap's views of it.
#[repr(align(64))]
struct Watched {
    connection: Connection,
    views: u32,
}

const _: () = assert!(size_of::<Watched>() == 4 * CACHE_LINE_BYTES);

/// The next arrival of a stream whose route crosses the tap.
struct Cursor {
    stream: u32,
    views: u32,
    index: u64,
    due_ns: i64,
}

impl TapTraffic {
    pub(crate) fn new(mix: Arc<Mix>, tap: TapId, routes: &[u32], peak_pps: f64) -> TapTraffic {
        let mut cursors = Vec::new();
        for (&route, views) in routes.iter().zip(0..) {
            let first = mix.streams.partition_point(|stream| stream.route < route);
            let count = mix.streams[first..].iter().take_while(|stream| stream.route == route).count();
            cursors.extend((first..first + count).map(|at| Cursor {
                stream: at as u32,
                views,
                index: 0,
                due_ns: i64::MIN,
            }));
        }
        TapTraffic {
            views: routes
                .iter()
                .map(|&route| {
                    mix.network.routes[route as usize].legs.each_ref().map(|leg| leg.view_from(tap))
                })
                .collect(),
            mix,
            tap,
            cursors,
            connections: Vec::new(),
            vacant: Vec::new(),
            sleeping: Calendar::new(FIRST_WAKE_SLOT, (peak_pps as usize / 10_000).clamp(4, 128)),
            pending: Calendar::new(0, (peak_pps as usize / 2_000).clamp(4, 64)),
            block_shift: ((BLOCK_FRAMES * 1e6 / peak_pps) as u64).max(1).ilog2().clamp(8, 15),
            scratch: Scratch::default(),
            lane: None,
        }
    }

    /// Puts the next frames in `block`; a quiet stretch gives a block without any.
    /// Returns false, and empties `block`, once the traffic has ended.
    pub fn fill(&mut self, block: &mut Block) -> bool {
        let more = !self.next_block_us().is_empty();
        while !self.is_next_block_complete() {
            self.wake_next_slot();
        }
        let (span, chunks) = self.pop_block();
        // The next block's sightings are fetched from memory while this one is rendered.
        let (mut next_chunks, mut lines) = (self.pending.next_addresses().into_iter(), 0..0);
        let fetch = |_: &&Sighting| {
            if lines.is_empty()
                && let Some(chunk) = next_chunks.next()
            {
                lines = chunk;
            }
            prefetch_far(std::ptr::without_provenance::<u8>(lines.start));
            lines.start += size_of::<Sighting>();
        };
        block.render(span, in_time_order(&chunks, self.block_shift).into_iter().inspect(fetch));
        chunks.into_iter().for_each(|chunk| self.pending.recycle(chunk));
        more
    }

    pub(crate) fn into_lane(self, lane: Lane) -> TapTraffic {
        TapTraffic { lane: Some(lane), pending: Calendar::new(0, CHUNK_SIGHTINGS), ..self }
    }

    pub(crate) fn block_shift(&self) -> u32 {
        self.block_shift
    }

    /// Simulates a lane's next wake slot. Returns false once the traffic has ended.
    pub(crate) fn fill_lot(&mut self, lot: &mut Lot) -> bool {
        if self.next_block_us().is_empty() {
            return false;
        }
        lot.blocks.drain(..).flat_map(|(_, chunks)| chunks).for_each(|chunk| self.pending.recycle(chunk));
        self.wake_next_slot();
        lot.log = self.lane.as_mut().expect("only a lane fills lots").log.take();
        while !self.next_block_us().is_empty() && self.is_next_block_complete() {
            lot.blocks.push(self.pop_block());
        }
        true
    }

    /// Empty once the traffic has ended.
    fn next_block_us(&self) -> Range<i64> {
        let start_us = |block: i64| (block << self.block_shift).min(self.mix.end_ns / US);
        start_us(self.pending.next_slot())..start_us(self.pending.next_slot() + 1)
    }

    fn is_next_block_complete(&self) -> bool {
        self.sleeping.next_slot() << WAKE_SHIFT >= self.next_block_us().end * US
    }

    fn pop_block(&mut self) -> (Range<CaptureTime>, Vec<Vec<Sighting>>) {
        let origin = CaptureTime::ZERO + Micros::from_duration(self.mix.settings.start);
        let time = |us: i64| origin + Micros::from_micros(us as u64);
        let Range { start, end } = self.next_block_us();
        (time(start)..time(end), self.pending.pop())
    }

    /// Sends every packet that is due in the next slot.
    fn wake_next_slot(&mut self) {
        let chunks = self.sleeping.pop();
        let due = chunks.concat();
        chunks.into_iter().for_each(|chunk| self.sleeping.recycle(chunk));
        let until_ns = self.sleeping.next_slot() << WAKE_SHIFT;
        let mix = Arc::clone(&self.mix);
        for (index, &place) in due.iter().enumerate() {
            if let Some(&later) = due.get(index + PREFETCH_CONNECTIONS) {
                let later = std::ptr::from_ref(&self.connections[later as usize]);
                (0..4).for_each(|line| prefetch_far(later.wrapping_byte_add(line * CACHE_LINE_BYTES)));
            }
            self.run(place, until_ns, &mix);
        }
        for at in 0..self.cursors.len() {
            while self.cursors[at].due_ns < until_ns {
                let cursor = &mut self.cursors[at];
                let stream = &mix.streams[cursor.stream as usize];
                let arrival =
                    (cursor.index < stream.count).then(|| stream.arrival(cursor.index, mix.settings.seed));
                cursor.due_ns =
                    arrival.as_ref().and_then(Option::as_ref).map_or(i64::MAX, |arrival| arrival.at_ns);
                if let Some(Some(mut arrival)) = arrival
                    && arrival.at_ns < until_ns
                {
                    cursor.index += 1;
                    let serial = arrival.serial;
                    if self.lane.as_ref().is_some_and(|lane| !lane.owns(serial)) {
                        continue;
                    }
                    let mut ends = Ends::draw(&mut arrival, &mix);
                    if let Some(inside) =
                        mix.network.routes[stream.route as usize].nat.filter(|&own| own != self.tap)
                    {
                        ends = ends.outside(serial, inside);
                    }
                    if let Some(connection) = Connection::begin(arrival, ends, &mix) {
                        if let Some(lane) = &mut self.lane {
                            lane.log.new_serials.push(serial);
                        }
                        let entry = Watched { connection, views: cursor.views };
                        let place = self.vacant.pop().unwrap_or(self.connections.len() as u32);
                        match self.connections.get_mut(place as usize) {
                            Some(vacant) => *vacant = entry,
                            None => self.connections.push(entry),
                        }
                        self.run(place, until_ns, &mix);
                    }
                }
            }
        }
    }

    #[inline]
    fn run(&mut self, place: u32, until_ns: i64, mix: &Mix) {
        let Watched { connection, views } = &mut self.connections[place as usize];
        let mut observer = TapObserver {
            views: self.views[*views as usize],
            directions: [Direction::new(&connection.ends, CLIENT), Direction::new(&connection.ends, SERVER)],
            ipv6: connection.ends.ipv6,
            end_ns: mix.end_ns,
            block_shift: self.block_shift,
            pending: &mut self.pending,
            stamps_us: self.lane.as_mut().map(|lane| &mut lane.log.stamps_us),
        };
        let next_slot = loop {
            if connection.wake_ns >= until_ns {
                break (connection.wake_ns < mix.end_ns).then_some(connection.wake_ns >> WAKE_SHIFT);
            }
            connection.step(mix, &mut self.scratch, &mut observer);
            if connection.is_over() {
                let Some(successor) = connection.successor(mix) else { break None };
                *connection = successor;
            }
        };
        match next_slot {
            Some(slot) => self.sleeping.push(slot, || place),
            None => self.vacant.push(place),
        }
        if let Some(Lane { log, .. }) = &mut self.lane {
            log.turns.push(Turn { stamps_end: log.stamps_us.len(), next_slot });
        }
    }
}

/// Copies the packets of one connection that pass the tap.
struct TapObserver<'a> {
    views: [View; 2],
    directions: [Direction; 2],
    ipv6: bool,
    end_ns: i64,
    block_shift: u32,
    pending: &'a mut Calendar<Sighting>,
    /// A lane's log of the sightings.
    stamps_us: Option<&'a mut Vec<u64>>,
}

impl Observer for TapObserver<'_> {
    #[inline(always)]
    fn packet(&mut self, sent: &Sent) {
        let view = &self.views[sent.sender];
        // A time before the start becomes a large one.
        if let Some(stamp_ns) = view.stamp_ns(sent.at_ns, sent.passed, sent.link)
            && (stamp_ns as u64) < self.end_ns as u64
        {
            let stamp_us = stamp_ns as u64 / US as u64;
            let offset_us = (stamp_us & ((1 << self.block_shift) - 1)) as u16;
            if let Some(stamps_us) = &mut self.stamps_us {
                stamps_us.push(stamp_us);
            }
            let mut header = sent.header;
            header.ttl -= view.routers_before;
            let direction = &self.directions[sent.sender];
            self.pending.push(
                (stamp_us >> self.block_shift) as i64,
                #[inline(always)]
                || Sighting::new(direction, self.ipv6, &header, offset_us),
            );
        }
    }
}

/// Sorts by offsets of `bits` bits. Sightings of one microsecond stay in the order of their sending.
fn in_time_order(chunks: &[Vec<Sighting>], bits: u32) -> Vec<&Sighting> {
    /// With more microseconds than this for each sighting, comparing is quicker than counting.
    const SPARSE_US: usize = 32;
    let count: usize = chunks.iter().map(Vec::len).sum();
    if count * SPARSE_US < 1 << bits {
        let mut order: Vec<_> = chunks.iter().flatten().collect();
        order.sort_by_key(|sighting| sighting.offset_us);
        return order;
    }
    let (mut starts, mut order) = (vec![0u32; 1 << bits], vec![&chunks[0][0]; count]);
    for chunk in chunks {
        chunk.iter().for_each(|sighting| starts[usize::from(sighting.offset_us)] += 1);
    }
    counts_to_starts(&mut starts);
    for chunk in chunks {
        for sighting in chunk {
            let start = &mut starts[usize::from(sighting.offset_us)];
            order[*start as usize] = sighting;
            *start += 1;
        }
    }
    order
}
