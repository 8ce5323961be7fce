//! Writes slices: it cuts runs into pieces, has their packets classified, and writes the bits.

use std::ops::Range;

use bytes::Bytes;
use crosstap_packet::{Packet, Side};
use fearless_simd::{Level, Simd, dispatch};

use super::bits::{BitWriter, low_bits};
use super::classify::{Block, ENOUGH_PACKETS, FIRST_SLOT, Part};
use super::codes::{
    CONTEXTS, FIRST_SUMMARY, Listing, NUMBERS, UNLISTED, WRITE_TABLES, WriteTable, WriteTables, hash,
};
use super::directory::{Assembler, Piece};
use super::fields::{Field, numbers_bits};
use super::head::Head;
use super::symbols::{classes, clocks, shape};
use super::{MAX_STEP_US, PIECE_PACKETS};
use crate::{Sorted, Sorter};

/// Encodes single slices, for callers that do their own batching.
#[derive(Default)]
pub struct Encoder {
    sorter: Sorter,
    writer: SliceWriter,
    slice: Bytes,
}

impl Encoder {
    /// The slice of `packets`, which must be in the step that starts at `step_start_us`, and each key's in time order.
    pub fn encode(&mut self, packets: &[Packet], step_start_us: u64) -> &[u8] {
        let fits = |packet: &Packet| packet.segment.time_us.wrapping_sub(step_start_us) < MAX_STEP_US;
        assert!(packets.iter().all(fits), "a packet lies outside the longest step");
        self.slice = self.writer.write_sorted(&self.sorter.sort_packets(packets, step_start_us));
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
    /// A piece's clocks, before they are turned round.
    clocks: Vec<u8>,
    assembler: Assembler,
}

struct Planned {
    key: u32,
    /// The slots where its lanes begin, and where the last ends.
    bounds: [u32; Sorted::LANES + 1],
}

impl Planned {
    /// A bit for each lane that has more than so many `packets`.
    #[inline(always)]
    fn lanes_over(&self, packets: u32) -> u64 {
        (0..Sorted::LANES)
            .fold(0, |all, lane| all | u64::from(self.bounds[lane + 1] - self.bounds[lane] > packets) << lane)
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
            sender: if lane.is_multiple_of(2) { Side::Low } else { Side::High },
            unit: block.units[slots.start] * u32::from(slots.len() > 1),
            rest: self.bounds[Sorted::LANES] - slots.end as u32,
        }
    }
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
        let (block, clocks) = (bytemuck::zeroed_box(), vec![0; Assembler::PIECE_ROOM]);
        SliceWriter { level, block, planned, long_lanes, clocks, assembler }
    }

    pub fn write_sorted(&mut self, sorted: &Sorted) -> Bytes {
        self.write_observed(sorted, None)
    }

    /// As [`write_sorted`](Self::write_sorted), for the program that trains the codes.
    #[doc(hidden)]
    pub fn write_observed(&mut self, sorted: &Sorted, mut observer: Option<Observer>) -> Bytes {
        let (mut run, mut row) = (0, 0);
        while let Some(&ends) = sorted.ends.get(run) {
            if (ends[Sorted::LANES - 1] - row) as usize <= PIECE_PACKETS {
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
        self.block.load_rows(simd, sorted, first_row as usize..row as usize, FIRST_SLOT);
        run
    }

    /// Fills the block with the rows from `starts` to `ends` of a long run's lanes.
    #[inline(always)]
    fn load_piece<S: Simd>(&mut self, simd: S, sorted: &Sorted, run: usize, starts: Rows, ends: Rows) {
        let mut bounds = [FIRST_SLOT as u32; _];
        for lane in 0..Sorted::LANES {
            self.block.load_rows(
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
        dispatch!(self.level, simd => self.classify(simd));
        if let Some(observer) = observer {
            let block = &*self.block;
            for Range { start, end } in self.long_lanes.iter().cloned() {
                let head = Head { first: block.packet(start), ..Head::default() };
                observer(
                    head.summary(),
                    &block.shapes.symbols[start + 1..end],
                    &block.clocks.symbols[start + 1..end],
                );
            }
        }
        dispatch!(self.level, _ => self.write_pieces(sorted));
        self.planned.clear();
    }

    #[inline(always)]
    fn classify<S: Simd>(&mut self, simd: S) {
        let end = self.planned.last().expect("a block has a piece").bounds[Sorted::LANES] as usize;
        self.long_lanes.clear();
        // A flood of SYNs has only heads.
        if end - FIRST_SLOT == self.planned.len() {
            return;
        }
        // Each lane is listed and then kept or overwritten, which needs no branch.
        self.long_lanes.resize(Sorted::LANES * self.planned.len(), 0..0);
        let mut count = 0;
        for piece in &self.planned {
            for lane in 0..Sorted::LANES {
                self.long_lanes[count] = piece.slots(lane);
                count += usize::from(piece.slots(lane).len() > 1);
            }
        }
        self.long_lanes.truncate(count);
        for slots in &self.long_lanes {
            self.block.choose_unit(simd, slots.clone());
        }
        self.block.classify(simd, end);
    }

    #[inline(always)]
    fn write_pieces(&mut self, sorted: &Sorted) {
        let (block, tables) = (&*self.block, &**WRITE_TABLES);
        for piece in &self.planned {
            let room = self.assembler.room(&sorted.keys[piece.key as usize]);
            // Turning them round reads whole words, up to one before their start.
            let turned = &mut self.clocks[..Assembler::PIECE_ROOM];
            let (mut front, mut back) = (BitWriter::new(room), BitWriter::new(&mut turned[TURNED_BYTES..]));
            let (lanes, mut time, mut previous) = (piece.lanes_over(0), u32::MAX, None);
            for lane in 0..Sorted::LANES {
                let first = block.packet(piece.slots(lane).start).clocks[clocks::TIME];
                time =
                    time.min(std::hint::select_unpredictable(piece.slots(lane).is_empty(), u32::MAX, first));
            }
            for lane in crosstap_packet::set_bits(lanes) {
                let (head, slots) = (piece.head(block, lane), piece.slots(lane));
                head.write(&mut front, previous.as_ref(), time);
                previous = Some(head);
                if slots.len() > 1 {
                    write_later(
                        tables,
                        block,
                        head.summary(),
                        slots.start + 1..slots.end,
                        [&mut front, &mut back],
                    );
                }
            }
            let (front, back) = (front.finish(), back.finish());
            for done in (0..back).step_by(TURNED_BYTES) {
                let word: &[u8; TURNED_BYTES] = turned[back - done..].first_chunk().expect("it has room");
                let out = &mut room[front + done..][..TURNED_BYTES];
                out.copy_from_slice(&std::array::from_fn::<_, TURNED_BYTES, _>(|at| {
                    word[TURNED_BYTES - 1 - at]
                }));
            }
            let packets = (piece.bounds[Sorted::LANES] - piece.bounds[0]) as u16;
            self.assembler.add(
                sorted.keys,
                piece.key,
                Piece { start: 0, bytes: (front + back) as u16, packets, time },
            );
        }
    }
}

/// So many of the clocks' bytes are turned round at once.
const TURNED_BYTES: usize = 64;

/// Writes the shapes and the clocks of a lane's packets after its first.
#[inline(always)]
fn write_later(
    tables: &WriteTables,
    block: &Block,
    summary: usize,
    slots: Range<usize>,
    [front, back]: [&mut BitWriter; 2],
) {
    let mut shape_context = tables.shapes.listings[FIRST_SUMMARY + summary].next;
    let mut clocks_contexts = tables.clocks.listings[FIRST_SUMMARY + summary].next;
    assert!(slots.end <= block.units.len());
    for slot in slots {
        let shape = write_part(
            front,
            &tables.shapes,
            shape_context,
            &block.shapes,
            slot,
            #[inline(always)]
            || unlisted_shape(block, slot),
        );
        let context = clocks_contexts.wrapping_shr(shape.kind_shift);
        let clocks = write_part(
            back,
            &tables.clocks,
            context,
            &block.clocks,
            slot,
            #[inline(always)]
            || unlisted_clocks(block, slot),
        );
        (shape_context, clocks_contexts) = (shape.next, clocks.next);
    }
}

/// A symbol that is not listed and then each field's raw bits, with their widths.
type Unlisted<const N: usize> = ((u32, u32), [(u32, u32); N]);

#[inline(always)]
fn write_part<'a, const N: usize>(
    out: &mut BitWriter,
    table: &'a WriteTable,
    context: u32,
    part: &Part<N>,
    slot: usize,
    unlisted: impl FnOnce() -> Unlisted<N>,
) -> &'a Listing {
    let (symbol, context) = (part.symbols[slot], context as usize % CONTEXTS);
    let listing = &table.listings[usize::from(table.numbers[hash(symbol)]) % NUMBERS];
    if listing.symbol == symbol {
        let word = listing.words[context];
        out.put(
            u64::from(word >> 8) | u64::from(part.raws[slot]).wrapping_shl(word),
            (word & 0xff) + listing.raw_bits,
        );
        return listing;
    }
    std::hint::cold_path();
    let (word, (symbol, raws)) = (table.listings[UNLISTED].words[context], unlisted());
    out.put(u64::from(word >> 8) | u64::from(symbol.0).wrapping_shl(word), (word & 0xff) + symbol.1);
    for (raw, width) in raws {
        out.put(raw.into(), width);
    }
    &table.listings[UNLISTED]
}

#[cold]
#[inline(never)]
fn unlisted_shape(block: &Block, slot: usize) -> Unlisted<8> {
    let (mut own, last, unit) =
        (block.packet(slot).shape, block.packet(slot - 1).shape, block.units[slot].max(1));
    own[shape::END] = own[shape::END].wrapping_sub(own[shape::LEN]);
    let scale = |bytes: u32| (bytes as i32 / unit as i32) as u32;
    unlisted(&shape::FIELDS, block.shapes.symbols[slot], [own, last, shape::LASTING], scale)
}

#[cold]
#[inline(never)]
fn unlisted_clocks(block: &Block, slot: usize) -> Unlisted<4> {
    let (own, last) = (block.packet(slot).clocks, block.packet(slot - 1).clocks);
    let ticks = ((own[clocks::TIME] - last[clocks::TIME]) * clocks::TICKS_PER_US.0) >> clocks::TICKS_PER_US.1;
    unlisted(&clocks::FIELDS, block.clocks.symbols[slot], [own, last, [0; _]], |change| {
        change.wrapping_sub(ticks)
    })
}

#[inline(always)]
fn unlisted<const N: usize>(
    fields: &[Field; N],
    symbol: u32,
    [own, last, lasting]: [[u32; N]; 3],
    scale: impl Fn(u32) -> u32,
) -> Unlisted<N> {
    let classes = classes(fields, symbol);
    let raws = std::array::from_fn(|at| {
        let (class, width) = (classes[at], classes[at].width.into());
        let number = own[at].wrapping_sub(last[at] & if class.is_change { u32::MAX } else { lasting[at] });
        let number = if class.is_scaled { scale(number) } else { number };
        (low_bits(number.wrapping_sub(class.base as u32).into(), width), width)
    });
    ((symbol, numbers_bits(fields, N)), raws)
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
        let stride = (room / Sorted::LANES as u32).max(1);
        let open = (0..Sorted::LANES).filter(|&lane| cuts[lane] < ends[lane]);
        let strides = open.map(|lane| (lane, stride.min(ends[lane] - cuts[lane])));
        let (lane, rows) =
            strides.min_by_key(|&(lane, rows)| order(lane, cuts[lane] + rows - 1)).expect("one is open");
        cuts[lane] += rows;
        room -= rows;
    }
    cuts
}
