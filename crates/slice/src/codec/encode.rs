//! Writes slices.
//!
//! Each packet is coded as it arrives, into a small buffer beside its run's state. Full buffers go to
//! one log, and are put in their places when the step is sealed. So no packet is kept, and each
//! touches one place in memory besides the index.

use std::ops::Range;

use crosstap_packet::{KeyWords, Packet, Segment, prefetch};

use super::bytes::Output;
use super::directory::Directory;
use super::model::Model;
use super::{HEADER_BYTES, VERSION};
use crate::{RunIndex, Sharding, Slice};

/// Packets go through each stage so many at a time, while memory is fetched for the next stage.
pub const GROUP_PACKETS: usize = 64;
/// How many runs or parts ahead memory is fetched while sealing.
const LOOK_AHEAD: usize = 12;
const PART_BYTES: usize = 55;

/// Encodes single slices, for callers that do their own batching.
pub struct Encoder {
    step: StepEncoder,
    slice: Option<Slice>,
}

impl Default for Encoder {
    fn default() -> Encoder {
        Encoder { step: StepEncoder::new(Sharding::new([0; 16], 1)), slice: None }
    }
}

impl Encoder {
    /// The slice of `packets`, which must be in time order and in the step that starts at `step_start_us`.
    pub fn encode(&mut self, packets: &[Packet], step_start_us: u64) -> &[u8] {
        packets.chunks(GROUP_PACKETS).for_each(|group| self.step.add(group, step_start_us));
        self.slice = self.step.seal().pop();
        self.slice.as_ref().map_or(&[VERSION, HEADER_BYTES as u8, 0, 0, 0], |slice| &slice.bytes)
    }
}

/// Holds the runs of one step after another.
pub struct StepEncoder {
    sharding: Sharding,
    index: RunIndex,
    lookups: Vec<Lookup>,
    runs: Vec<OpenRun>,
    /// Each run's shard.
    shards: Vec<u16>,
    log: Vec<RunPart>,
    /// While sealing: the runs in shard order, each run's place, and one slice's directory.
    order: Vec<u32>,
    places: Vec<Place>,
    directory: Buffer,
}

/// A packet on its way to its run.
#[derive(Clone)]
struct Lookup {
    key: KeyWords,
    hash: u32,
    guess: u32,
}

/// Three cache lines. Sealing reads only the last two.
#[repr(C, align(64))]
struct OpenRun {
    model: Model,
    packets: u32,
    key: KeyWords,
    tail: RunPart,
}

impl OpenRun {
    const BLANK: OpenRun = OpenRun {
        model: Model::BLANK,
        packets: 0,
        key: KeyWords::BLANK,
        tail: RunPart { bytes: [0; PART_BYTES], len: 0, run: 0, offset: 0 },
    };

    #[inline(always)]
    fn write(&mut self, segment: &Segment, step_start_us: u64, log: &mut Vec<RunPart>) {
        self.packets += 1;
        self.model.write(segment, step_start_us, Tail { part: &mut self.tail, log });
    }
}

/// Some of a run's coded bytes.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct RunPart {
    bytes: [u8; PART_BYTES],
    len: u8,
    run: u32,
    /// How many of the run's bytes precede these.
    offset: u32,
}

const _: () = assert!(size_of::<OpenRun>() == 192 && size_of::<RunPart>() == 64);

/// A slice with holes for the parts in the log.
struct UnfinishedSlice {
    shard: u16,
    packets: u32,
    bytes: Vec<u8>,
}

/// Where a run starts.
#[derive(Clone, Copy, Default)]
struct Place {
    slice: u32,
    offset: u32,
}

impl StepEncoder {
    pub fn new(sharding: Sharding) -> StepEncoder {
        StepEncoder {
            sharding,
            index: RunIndex::default(),
            lookups: vec![Lookup { key: KeyWords::BLANK, hash: 0, guess: 0 }; GROUP_PACKETS],
            runs: Vec::new(),
            shards: Vec::new(),
            log: Vec::new(),
            order: Vec::new(),
            places: Vec::new(),
            directory: Buffer::default(),
        }
    }

    /// Takes at most [`GROUP_PACKETS`] packets, in time order.
    pub fn add(&mut self, packets: &[Packet], step_start_us: u64) {
        let mut lookups = std::mem::take(&mut self.lookups);
        look_up(&self.index, &self.runs, packets, &mut lookups);
        for (packet, lookup) in packets.iter().zip(&lookups) {
            match self.runs.get_mut(lookup.guess as usize) {
                Some(run) if run.key.matches(&lookup.key) => {
                    run.write(&packet.segment, step_start_us, &mut self.log)
                }
                _ => self.add_unguessed(packet, lookup, step_start_us),
            }
        }
        self.lookups = lookups;
    }

    #[inline(never)]
    fn add_unguessed(&mut self, packet: &Packet, lookup: &Lookup, step_start_us: u64) {
        let number = self.index.find_or_add(lookup.hash, |run| self.runs[run].key.matches(&lookup.key));
        if let Some(run) = self.runs.get_mut(number) {
            return run.write(&packet.segment, step_start_us, &mut self.log);
        }
        fetch(&self.runs, number + LOOK_AHEAD);
        // Field by field: a run that is put together first and then copied stalls the CPU.
        self.runs.push(OpenRun::BLANK);
        let run = &mut self.runs[number];
        (run.key, run.packets, run.tail.run) = (lookup.key, 1, number as u32);
        let tail = Tail { part: &mut run.tail, log: &mut self.log };
        run.model.write_first(&packet.segment, step_start_us, tail);
        self.shards.push(self.sharding.shard_of(&packet.key));
    }

    /// The slices of the shards that have packets. Afterwards it is ready for the next step.
    pub fn seal(&mut self) -> Vec<Slice> {
        self.places.resize(self.runs.len(), Place::default());
        let mut slices = Vec::new();
        let mut start = 0;
        for (shard, end) in (0..=u16::MAX).zip(self.sort_by_shard()) {
            if end > start {
                slices.push(self.lay_out(shard, start..end, slices.len() as u32));
            }
            start = end;
        }
        for (at, part) in self.log.iter().enumerate() {
            if let Some(ahead) = self.log.get(at + LOOK_AHEAD) {
                let place = self.places[ahead.run as usize];
                let start = slices[place.slice as usize].bytes.as_ptr();
                let start = start.wrapping_add(place.offset as usize + ahead.offset as usize);
                prefetch(start);
                prefetch(start.wrapping_add(PART_BYTES));
            }
            let place = self.places[part.run as usize];
            let bytes = &mut slices[place.slice as usize].bytes[(place.offset + part.offset) as usize..];
            // A part in the log is nearly full, so two copies of a fixed size cover it.
            for start in [0, usize::from(part.len) - 32] {
                bytes[start..][..32].copy_from_slice(&part.bytes[start..][..32]);
            }
        }
        self.index.reset(self.runs.len());
        recycle(&mut self.runs);
        recycle(&mut self.shards);
        recycle(&mut self.log);
        recycle(&mut self.order);
        recycle(&mut self.places);
        slices
            .into_iter()
            .map(|UnfinishedSlice { shard, packets, bytes }| Slice { shard, packets, bytes: bytes.into() })
            .collect()
    }

    /// Fills `order`, and returns where each shard's runs end in it.
    fn sort_by_shard(&mut self) -> Vec<usize> {
        let mut bounds = vec![0; self.sharding.shards().into()];
        self.shards.iter().for_each(|&shard| bounds[usize::from(shard)] += 1);
        bounds.iter_mut().fold(0, |start, bound| start + std::mem::replace(bound, start));
        self.order.resize(self.runs.len(), 0);
        for (number, &shard) in (0..).zip(&self.shards) {
            self.order[bounds[usize::from(shard)]] = number;
            bounds[usize::from(shard)] += 1;
        }
        bounds
    }

    fn lay_out(&mut self, shard: u16, part: Range<usize>, slice: u32) -> UnfinishedSlice {
        let numbers = &self.order[part.clone()];
        let (mut directory, mut offset, mut packets) = (Directory::default(), HEADER_BYTES as u32, 0);
        self.directory.len = 0;
        for (at, &number) in numbers.iter().enumerate() {
            if let Some(&ahead) = self.order.get(part.start + at + LOOK_AHEAD) {
                let ahead = &self.runs[ahead as usize];
                prefetch(&ahead.packets);
                prefetch(&ahead.tail);
            }
            let run = &self.runs[number as usize];
            let bytes = run.tail.offset + u32::from(run.tail.len);
            directory.write(run.packets, bytes, &run.key, &mut self.directory);
            self.places[number as usize] = Place { slice, offset };
            offset = offset.checked_add(bytes).expect(TOO_LARGE);
            packets += run.packets;
        }
        // Each tail is copied at its full fixed size, which is faster. Later writes overwrite the excess.
        let mut bytes = vec![0; offset as usize + self.directory.len.max(PART_BYTES)];
        bytes[0] = VERSION;
        bytes[1..HEADER_BYTES].copy_from_slice(&offset.to_le_bytes());
        let mut end = HEADER_BYTES;
        for &number in numbers {
            let tail = &self.runs[number as usize].tail;
            let start = end + tail.offset as usize;
            bytes[start..][..PART_BYTES].copy_from_slice(&tail.bytes);
            end = start + usize::from(tail.len);
        }
        bytes.truncate(end);
        bytes.extend_from_slice(&self.directory.bytes[..self.directory.len]);
        UnfinishedSlice { shard, packets, bytes }
    }
}

/// Guesses each packet's run and starts fetching it. The loops are tight so that many fetches overlap.
#[inline(never)]
fn look_up(index: &RunIndex, runs: &[OpenRun], packets: &[Packet], lookups: &mut [Lookup]) {
    let lookups = &mut lookups[..packets.len()];
    for (lookup, packet) in lookups.iter_mut().zip(packets) {
        lookup.key = packet.key.words();
        lookup.hash = index.hash(&lookup.key);
    }
    lookups.iter_mut().for_each(|lookup| lookup.guess = index.guess(lookup.hash));
    lookups.iter().for_each(|lookup| fetch(runs, lookup.guess as usize));
}

#[inline(always)]
fn fetch(runs: &[OpenRun], number: usize) {
    let run = runs.as_ptr().wrapping_add(number);
    [0, 64, 128].into_iter().for_each(|line| prefetch(run.wrapping_byte_add(line)));
}

const TOO_LARGE: &str = "one shard's packets in one step must fit in 4 GiB";

/// Empties a list. It gives memory back if an earlier step needed far more, as in a burst.
fn recycle<T>(list: &mut Vec<T>) {
    let used = list.len();
    list.clear();
    if list.capacity() > 4 * used.max(64) {
        list.shrink_to(list.capacity() / 2);
    }
}

/// The end of a run.
struct Tail<'a> {
    part: &'a mut RunPart,
    log: &'a mut Vec<RunPart>,
}

impl Output for Tail<'_> {
    #[inline(always)]
    fn write<const N: usize>(&mut self, write: impl FnOnce(&mut [u8; N]) -> usize) {
        let mut len = usize::from(self.part.len);
        if len > PART_BYTES - N {
            spill(self.part, self.log);
            len = 0;
        }
        let room = self.part.bytes[len..].first_chunk_mut().expect("room was made");
        self.part.len = (len + write(room)) as u8;
    }
}

#[cold]
#[inline(never)]
fn spill(part: &mut RunPart, log: &mut Vec<RunPart>) {
    log.push(*part);
    prefetch(log.as_ptr().wrapping_add(log.len() + LOOK_AHEAD));
    part.offset = part.offset.checked_add(std::mem::take(&mut part.len).into()).expect(TOO_LARGE);
}

/// The first `len` of its bytes count.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    len: usize,
}

impl Output for Buffer {
    #[inline(always)]
    fn write<const N: usize>(&mut self, write: impl FnOnce(&mut [u8; N]) -> usize) {
        if self.bytes.len() < self.len + N {
            self.bytes.resize(2 * (self.len + N), 0);
        }
        self.len += write(self.bytes[self.len..].first_chunk_mut().expect("room was made"));
    }
}
