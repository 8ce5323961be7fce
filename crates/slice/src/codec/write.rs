//! Writes slices: it cuts runs into pieces, has their packets classified, and writes the bits.

use std::ops::Range;

use bytemuck::zeroed_box;
use bytes::Bytes;
use crosstap_packet::{Packet, Segment, Side};
use crosstap_timing::CaptureTime;
use fearless_simd::{Level, Simd, dispatch};

use super::bits::BitWriter;
use super::block::{Block, ENOUGH_PACKETS, FIRST_SLOT, symbol};
use super::directory::{Assembler, RunPiece};
use super::head::Head;
use super::stream::{BitStream, StreamPacker};
use super::symbols::clocks;
use super::write_tables::WRITE_TABLES;
use super::{MAX_STEP, PIECE_PACKETS, lone};
use crate::{Sorted, Sorter};

/// Encodes single slices, for callers that do their own batching.
#[derive(Default)]
pub struct Encoder {
    sorter: Sorter,
    writer: SliceWriter,
    slice: Bytes,
}

impl Encoder {
    /// The slice of `packets`, which must be in the step that starts at `step_start`, and each key's in time order.
    pub fn encode(&mut self, packets: &[Packet], step_start: CaptureTime) -> &[u8] {
        let fits = |packet: &Packet| packet.segment.time.wrapping_since(step_start) < MAX_STEP;
        assert!(packets.iter().all(fits), "a packet lies outside the longest step");
        self.slice = self.writer.write_sorted(&self.sorter.sort_packets(packets, step_start));
        &self.slice
    }
}

/// Working memory for writing one slice after another.
pub struct SliceWriter {
    level: Level,
    block: Box<Block>,
    /// The pieces in the block.
    planned: Vec<Planned>,
    /// The slots of those lanes in the block that have more than a head.
    long_lanes: Vec<Range<usize>>,
    packer: Box<StreamPacker>,
    shapes: Box<BitStream>,
    clocks: Box<BitStream>,
    assembler: Assembler,
}

struct Planned {
    key: u32,
    /// The slots where its lanes begin, and where the last ends.
    bounds: [u32; Sorted::LANES + 1],
}

impl Planned {
    /// A bit for each lane that has packets.
    #[inline(always)]
    fn lanes(&self) -> u64 {
        (0..Sorted::LANES).fold(0, |all, lane| all | u64::from(!self.slots(lane).is_empty()) << lane)
    }

    #[inline(always)]
    fn slots(&self, lane: usize) -> Range<usize> {
        self.bounds[lane % Sorted::LANES] as usize..self.bounds[lane % Sorted::LANES + 1] as usize
    }

    #[inline(always)]
    fn head(&self, block: &Block, lane: usize) -> Head {
        let slots = self.slots(lane);
        Head {
            first: block.packet(slots.start),
            sender: sender(lane),
            unit: block.units[slots.start] * u32::from(slots.len() > 1),
            rest: self.bounds[Sorted::LANES] - slots.end as u32,
        }
    }
}

#[inline(always)]
fn sender(lane: usize) -> Side {
    if lane.is_multiple_of(2) { Side::Low } else { Side::High }
}

impl Default for SliceWriter {
    fn default() -> SliceWriter {
        SliceWriter::new(Level::new())
    }
}

/// Is shown a lane's [`Head::summary`], and the symbols of its later packets' shapes and clocks.
type Observer<'a> = &'a mut dyn FnMut(usize, &[u32], &[u32]);

impl SliceWriter {
    /// Every `level` writes the same bytes.
    pub fn new(level: Level) -> SliceWriter {
        let (planned, long_lanes, assembler) = Default::default();
        let (block, packer, shapes, clocks) = (zeroed_box(), zeroed_box(), zeroed_box(), zeroed_box());
        SliceWriter { level, block, planned, long_lanes, packer, shapes, clocks, assembler }
    }

    pub fn write_sorted(&mut self, sorted: &Sorted) -> Bytes {
        self.write_observed(sorted, None)
    }

    /// As [`write_sorted`](Self::write_sorted), for the program that trains the codes.
    #[doc(hidden)]
    pub fn write_observed(&mut self, sorted: &Sorted, mut observer: Option<Observer>) -> Bytes {
        let (mut run, mut row) = (0, 0);
        while let Some(&ends) = sorted.ends.get(run) {
            if ends[Sorted::LANES - 1] - row == 1 {
                run = dispatch!(self.level, _ => self.write_lone_runs(sorted, run, row));
            } else if (ends[Sorted::LANES - 1] - row) as usize <= PIECE_PACKETS {
                run = dispatch!(self.level, simd => self.load_whole_runs(simd, sorted, run, row));
                self.write_block(sorted, &mut observer);
            } else {
                let mut starts = [row, ends[0], ends[1], ends[2]];
                while starts != ends {
                    let cuts = cut(sorted, starts, ends);
                    dispatch!(self.level, simd => self.load_piece(simd, sorted, run, starts, cuts));
                    self.write_block(sorted, &mut observer);
                    starts = cuts;
                }
                run += 1;
            }
            row = sorted.ends[run - 1][Sorted::LANES - 1];
        }
        dispatch!(self.level, _ => self.assembler.finish(sorted.keys))
    }

    /// Writes the runs of single packets from this one on, as in a flood of SYNs. Returns the next.
    #[inline(always)]
    fn write_lone_runs(&mut self, sorted: &Sorted, mut run: usize, mut row: u32) -> usize {
        while let Some(&[a, b, c, end]) = sorted.ends.get(run)
            && end - row == 1
        {
            let (own, empty_lanes) = (&sorted.rows[row as usize], (end - a) + (end - b) + (end - c));
            let segment = own.segment(&sorted.extra(own).0, CaptureTime::ZERO, sender(empty_lanes as usize));
            write_lone(&mut self.assembler, sorted, run as u32, &segment);
            (run, row) = (run + 1, end);
        }
        run
    }

    /// Fills the block with runs that need no cutting, from this one on. Returns the next.
    #[inline(always)]
    fn load_whole_runs<S: Simd>(
        &mut self,
        simd: S,
        sorted: &Sorted,
        mut run: usize,
        first_row: u32,
    ) -> usize {
        let mut row = first_row;
        while let Some(&[a, b, c, end]) = sorted.ends.get(run)
            && ((row - first_row) as usize) < ENOUGH_PACKETS
            && (end - row) as usize <= PIECE_PACKETS
        {
            let slot = |row: u32| row - first_row + FIRST_SLOT as u32;
            self.planned
                .push(Planned { key: run as u32, bounds: [slot(row), slot(a), slot(b), slot(c), slot(end)] });
            (run, row) = (run + 1, end);
        }
        self.block.load_rows::<S, false>(simd, sorted, first_row as usize..row as usize, FIRST_SLOT);
        run
    }

    /// Fills the block with the rows from `starts` to `ends` of a long run's lanes.
    #[inline(always)]
    fn load_piece<S: Simd>(&mut self, simd: S, sorted: &Sorted, run: usize, starts: Rows, ends: Rows) {
        let mut bounds = [FIRST_SLOT as u32; _];
        for lane in 0..Sorted::LANES {
            self.block.load_rows::<S, true>(
                simd,
                sorted,
                starts[lane] as usize..ends[lane] as usize,
                bounds[lane] as usize,
            );
            bounds[lane + 1] = bounds[lane] + (ends[lane] - starts[lane]);
        }
        self.planned.push(Planned { key: run as u32, bounds });
    }

    fn write_block(&mut self, sorted: &Sorted, observer: &mut Option<Observer>) {
        let end = self.planned.last().expect("a block has a piece").bounds[Sorted::LANES] as usize;
        dispatch!(self.level, simd => self.begin_lanes(simd));
        // The slot after the last packet goes along, since its start in a stream is where the last lane ends.
        dispatch!(self.level, simd => self.block.classify(simd, end + 1));
        if let Some(observer) = observer {
            let block = &*self.block;
            for Range { start, end } in self.long_lanes.iter().cloned() {
                let head = Head { first: block.packet(start), ..Head::default() };
                let later = |symbols: &[u32]| {
                    Vec::from_iter(symbols[start + 1..end].iter().map(|own| own & symbol::CLASSES))
                };
                observer(head.summary(), &later(&block.shapes.symbols), &later(&block.clocks.symbols));
            }
        }
        dispatch!(self.level, simd => self.block.look_up(simd, &WRITE_TABLES, end + 1));
        dispatch!(self.level, simd => self.packer.pack_shapes(simd, &self.block, end, &mut self.shapes));
        dispatch!(self.level, simd => self.packer.pack_clocks(simd, &self.block, end, &mut self.clocks));
        dispatch!(self.level, simd => self.write_pieces(simd, sorted));
        self.planned.clear();
    }

    /// Marks the heads, and chooses the units.
    #[inline(always)]
    fn begin_lanes<S: Simd>(&mut self, simd: S) {
        self.long_lanes.clear();
        // Each lane is listed and then kept or overwritten, which needs no branch.
        self.long_lanes.resize(Sorted::LANES * self.planned.len(), 0..0);
        let mut count = 0;
        for piece in &self.planned {
            for lane in 0..Sorted::LANES {
                self.block.is_later[piece.slots(lane).start] = 0;
                self.long_lanes[count] = piece.slots(lane);
                count += usize::from(piece.slots(lane).len() > 1);
            }
        }
        self.long_lanes.truncate(count);
        for slots in &self.long_lanes {
            self.block.choose_unit(simd, slots.clone());
        }
    }

    #[inline(always)]
    fn write_pieces<S: Simd>(&mut self, simd: S, sorted: &Sorted) {
        let block = &*self.block;
        for piece in &self.planned {
            let packets = (piece.bounds[Sorted::LANES] - piece.bounds[0]) as u16;
            if packets == 1 {
                let (packet, lane) = (block.packet(piece.bounds[0] as usize), piece.lanes().trailing_zeros());
                write_lone(
                    &mut self.assembler,
                    sorted,
                    piece.key,
                    &packet.segment(sender(lane as usize), CaptureTime::ZERO),
                );
                continue;
            }
            let room = self.assembler.room(&sorted.keys[piece.key as usize]);
            let mut front = BitWriter::new(room);
            let (lanes, mut time, mut previous) = (piece.lanes(), u32::MAX, None);
            for lane in 0..Sorted::LANES {
                let first = block.packet(piece.slots(lane).start).clocks[clocks::TIME];
                time =
                    time.min(std::hint::select_unpredictable(piece.slots(lane).is_empty(), u32::MAX, first));
            }
            for lane in crosstap_packet::set_bits(lanes) {
                let (head, slots) = (piece.head(block, lane), piece.slots(lane));
                head.write(&mut front, previous.as_ref(), time);
                previous = Some(head);
                self.shapes.copy(simd, slots, &mut front);
            }
            let (front, slots) =
                (front.finish(), piece.bounds[0] as usize..piece.bounds[Sorted::LANES] as usize);
            let back = self.clocks.copy_backwards(simd, slots, &mut room[front..]);
            self.assembler.add(
                sorted.keys,
                piece.key,
                RunPiece { start: 0, bytes: (front + back) as u16, packets, time },
            );
        }
    }
}

/// The time of the `segment` counts from the start of its step.
#[inline(always)]
fn write_lone(assembler: &mut Assembler, sorted: &Sorted, key: u32, segment: &Segment) {
    let bytes = lone::write(assembler.room(&sorted.keys[key as usize]), segment) as u16;
    assembler.add(
        sorted.keys,
        key,
        RunPiece { start: 0, bytes, packets: 1, time: segment.time.since_zero().as_narrow() },
    );
}

/// A place among the sorted rows for each lane of a run.
type Rows = [u32; Sorted::LANES];

/// Where the next piece of a long run ends: after as many of its earliest rows as a piece holds.
fn cut(sorted: &Sorted, starts: Rows, ends: Rows) -> Rows {
    let order = |lane: usize, row: u32| {
        let row = &sorted.rows[row as usize];
        (row.time(), sorted.extra(row).1, lane)
    };
    let (mut cuts, mut room) = (starts, PIECE_PACKETS as u32);
    while room > 0 && cuts != ends {
        // Of equally many next rows in each lane, those that end first are surely among the earliest that have room.
        let open = (0..Sorted::LANES).filter(|&lane| cuts[lane] < ends[lane]);
        let stride = (room / open.clone().count() as u32).max(1);
        let strides = open.map(|lane| (lane, stride.min(ends[lane] - cuts[lane])));
        let (lane, rows) =
            strides.min_by_key(|&(lane, rows)| order(lane, cuts[lane] + rows - 1)).expect("one is open");
        cuts[lane] += rows;
        room -= rows;
    }
    cuts
}
