//! Writes slices.
//!
//! Each packet is coded as it arrives, onto the end of its key's run, so a step costs memory by its
//! connections and its coded bytes and no packet is kept.

use std::borrow::Borrow;

use crosstap_packet::{FlowKey, Packet};

use super::bits::{BitWriter, WRITE_BYTES, put_varint};
use super::index::Index;
use super::model::Model;
use super::{HEADER_BYTES, VERSION};
use crate::cpu::{prefetch, with_bit_instructions};

/// Packets go through each stage so many at a time, while memory is fetched for the next stage.
pub const GROUP_PACKETS: usize = 64;
/// How many runs ahead a slice's writer fetches.
const LOOK_AHEAD: usize = 8;

/// Holds the runs of one step. It can be used for one step after another.
#[derive(Default)]
pub struct Encoder {
    step_start_us: u64,
    index: Index,
    runs: Vec<OpenRun>,
    /// The runs' coded segments. A run that outgrows its space moves to the end.
    arena: Vec<u8>,
    arena_used: usize,
    directory: Vec<u8>,
    slice: Vec<u8>,
}

#[repr(align(64))]
struct OpenRun {
    model: Model,
    key: FlowKey,
    packets: u32,
    start: usize,
    /// What has been written: whole bytes, and the bits after them.
    bytes: u32,
    bits: u8,
    /// The run owns this power of two of bytes. Zero while it owns only its first segment's.
    space_log2: u8,
}

const _: () = assert!(size_of::<OpenRun>() == 128, "a run fills two cache lines");

impl OpenRun {
    fn coded<'a>(&self, arena: &'a [u8]) -> &'a [u8] {
        &arena[self.start..][..self.bytes as usize + usize::from(self.bits > 0)]
    }
}

impl Encoder {
    /// The slice of `packets`, which must be in time order and in the step that starts at `step_start_us`.
    pub fn encode(&mut self, packets: &[impl Borrow<Packet>], step_start_us: u64) -> &[u8] {
        self.begin(step_start_us, packets.len().min(self.runs.len()));
        packets.chunks(GROUP_PACKETS).for_each(|group| self.add(group));
        self.slice(self.runs.len(), |position| position).0
    }

    /// Forgets all runs.
    pub(crate) fn begin(&mut self, step_start_us: u64, expected_runs: usize) {
        self.step_start_us = step_start_us;
        self.index.reset(expected_runs);
        self.runs.clear();
        self.arena_used = 0;
    }

    /// Gives back memory if the present step needed far less than an earlier one, as after a burst.
    pub(crate) fn shrink(&mut self) {
        if self.runs.capacity() > 8 * self.runs.len().max(1024) {
            self.runs.shrink_to(self.runs.capacity() / 2);
            self.index.shrink();
        }
        if self.arena.len() > 8 * self.arena_used.max(1 << 16) {
            self.arena.truncate(self.arena.len() / 2);
            self.arena.shrink_to_fit();
            self.slice = Vec::new();
        }
    }

    /// The numbers and keys of the runs from number `first` on. Runs are numbered as they are opened.
    pub(crate) fn keys_from(&self, first: usize) -> impl Iterator<Item = (usize, &FlowKey)> {
        (first..).zip(self.runs[first..].iter().map(|run| &run.key))
    }

    /// Takes at most [`GROUP_PACKETS`] packets, in time order.
    pub(crate) fn add<P: Borrow<Packet>>(&mut self, packets: &[P]) {
        let packets = packets.iter().map(P::borrow);
        let mut hashes = [0; GROUP_PACKETS];
        for (hash, packet) in hashes.iter_mut().zip(packets.clone()) {
            *hash = self.index.hash(&packet.key);
        }
        for (&hash, _) in hashes.iter().zip(packets.clone()) {
            let run = self.runs.as_ptr().wrapping_add(self.index.guess(hash));
            prefetch(run);
            prefetch(run.wrapping_byte_add(64));
        }
        let mut found = [0; GROUP_PACKETS];
        for ((run, hash), packet) in found.iter_mut().zip(hashes).zip(packets.clone()) {
            *run = self.find_or_open(hash, &packet.key);
        }
        with_bit_instructions(
            #[inline(always)]
            || {
                for (&run, packet) in found.iter().zip(packets) {
                    self.append(run, packet);
                }
            },
        );
    }

    #[inline(always)]
    fn find_or_open(&mut self, hash: u32, key: &FlowKey) -> usize {
        let number = self.index.find_or_add(hash, |run| self.runs[run].key == *key);
        if let Some(run) = self.runs.get(number) {
            let end = self.arena.as_ptr().wrapping_add(run.start + run.bytes as usize);
            prefetch(end);
            prefetch(end.wrapping_add(16));
        } else {
            let model = Model::new();
            self.runs.push(OpenRun {
                model,
                key: *key,
                packets: 0,
                start: 0,
                bytes: 0,
                bits: 0,
                space_log2: 0,
            });
        }
        number
    }

    #[inline(always)]
    fn append(&mut self, run: usize, packet: &Packet) {
        let run = &mut self.runs[run];
        if run.bytes as usize + WRITE_BYTES > 1 << run.space_log2 {
            // Most runs never get a second segment, so the first is given no room to spare.
            let space_log2 = if run.packets == 0 { 0 } else { (run.space_log2 + 1).max(8) };
            assert!(space_log2 < 32, "one connection's packets in one step must fit in 2 GiB");
            let needed = self.arena_used + (1 << space_log2) + WRITE_BYTES;
            if self.arena.len() < needed {
                self.arena.resize(needed + (1 << 12), 0);
            }
            prefetch(self.arena.as_ptr().wrapping_add(needed + 256));
            if run.packets > 0 {
                self.arena.copy_within(run.start..=run.start + run.bytes as usize, self.arena_used);
            }
            (run.start, run.space_log2) = (self.arena_used, space_log2);
            self.arena_used += 1 << space_log2;
        }
        let space = self.arena[run.start + run.bytes as usize..].first_chunk_mut().expect("room was made");
        let mut writer = BitWriter::resume(space, run.bits);
        run.model.write(&packet.segment, self.step_start_us, &mut writer);
        let (bytes, bits) = writer.position();
        (run.bytes, run.bits) = (run.bytes + bytes as u32, bits);
        self.arena_used += if run.packets == 0 { bytes } else { 0 };
        run.packets += 1;
    }

    /// The slice of `count` runs, which `run_at` names by position, and its number of packets.
    pub(crate) fn slice(&mut self, count: usize, run_at: impl Fn(usize) -> usize) -> (&[u8], u32) {
        self.directory.clear();
        let (mut offset, mut packets) = (HEADER_BYTES, 0);
        for position in 0..count {
            let ahead = self.runs.as_ptr().wrapping_add(run_at((position + LOOK_AHEAD).min(count - 1)));
            prefetch(ahead);
            prefetch(ahead.wrapping_byte_add(64));
            let run = &self.runs[run_at(position)];
            let coded = run.coded(&self.arena);
            prefetch(coded.as_ptr());
            prefetch(coded.as_ptr_range().end);
            put_varint(&mut self.directory, run.packets << 1 | u32::from(matches!(run.key, FlowKey::V6(_))));
            put_varint(&mut self.directory, coded.len() as u32);
            match &run.key {
                FlowKey::V4(key) => self.directory.extend_from_slice(key),
                FlowKey::V6(key) => self.directory.extend_from_slice(key),
            }
            offset += coded.len();
            packets += run.packets;
        }
        let slice = &mut self.slice;
        slice.clear();
        slice.push(VERSION);
        slice.extend(u32::try_from(offset).expect("a slice is under 4 GiB").to_le_bytes());
        (0..count)
            .for_each(|position| slice.extend_from_slice(self.runs[run_at(position)].coded(&self.arena)));
        slice.extend_from_slice(&self.directory);
        (slice, packets)
    }
}
