//! Consecutive frames of one chunk, which can be put in order straight from their entries.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{FrameNotes, prefetch};

use super::gate::{IS_HOSTS, PASSES};
use super::lane::{ENTRY_BYTES, FIRST_ENTRY, NOTES_SHIFT, entry};
use crate::live::mapping::Mapping;
use crate::live::round::WaitingFrame;
use crate::live::scan::Found;
use crate::live::slot::field;

const PREFETCH_ENTRIES: usize = 64;

pub struct Entries {
    memory: Arc<Mapping>,
    /// Where the chunk begins.
    start: u32,
    /// Their places among the chunk's.
    pub numbers: Range<usize>,
    /// How far the wall clock is ahead of the stamps'.
    offset_ns: u64,
}

type Entry = [u8; ENTRY_BYTES];

impl Entries {
    /// # Safety
    /// The frames are complete, and their chunk is not freed while any of them is read.
    pub unsafe fn new(memory: &Arc<Mapping>, start: u32, numbers: Range<usize>, offset_ns: u64) -> Entries {
        Entries { memory: Arc::clone(memory), start, numbers, offset_ns }
    }

    /// Those with some of its numbers, from the last to the first.
    #[inline(always)]
    fn backwards(&self, numbers: &Range<usize>) -> &[Entry] {
        assert!(self.numbers.start <= numbers.start && numbers.end <= self.numbers.end);
        let at = self.start + (FIRST_ENTRY + ENTRY_BYTES - numbers.end * ENTRY_BYTES) as u32;
        // SAFETY: the kernel does not write them again.
        unsafe { self.memory.bytes(at, numbers.len() * ENTRY_BYTES) }.as_chunks().0
    }

    #[inline(always)]
    fn each(&self, numbers: &Range<usize>) -> impl Iterator<Item = &Entry> {
        let ahead = |entry: &&Entry| prefetch(std::ptr::from_ref(*entry).wrapping_sub(PREFETCH_ENTRIES));
        self.backwards(numbers).iter().rev().inspect(ahead)
    }

    #[inline(always)]
    fn stamp_ns(&self, entry: &Entry) -> u64 {
        u64::from_ne_bytes(field(entry, entry::STAMP as usize)).wrapping_add(self.offset_ns)
    }

    pub fn time_ns(&self, number: usize) -> u64 {
        self.stamp_ns(&self.backwards(&(number..number + 1))[0])
    }

    /// The time of the last, if all ended at the gate, and are in order within these times.
    pub fn last_of_ordinary(&self, timely_ns: &Range<u64>) -> Option<u64> {
        let (last_ns, is_odd) =
            self.each(&self.numbers).fold((timely_ns.start, false), |(last_ns, is_odd), entry| {
                let stamp_ns = self.stamp_ns(entry);
                (stamp_ns, is_odd | (stamp_ns < last_ns) | (notes(entry) & PASSES != 0))
            });
        (!is_odd && last_ns < timely_ns.end).then_some(last_ns)
    }

    /// The first of these numbers whose frame is not from before this time, if they are in order.
    pub fn first_from(&self, numbers: &Range<usize>, time_ns: u64) -> usize {
        numbers.end - self.backwards(numbers).partition_point(|entry| self.stamp_ns(entry) >= time_ns)
    }

    /// Those with these numbers, in the interface's memory `ring`.
    #[inline(always)]
    pub fn waiting(&self, numbers: &Range<usize>, ring: u8) -> impl Iterator<Item = WaitingFrame> {
        self.each(numbers).map(move |entry| self.frame(entry, ring))
    }

    #[inline(always)]
    fn frame(&self, entry: &Entry, ring: u8) -> WaitingFrame {
        WaitingFrame {
            time_ns: self.stamp_ns(entry),
            offset: self.start + u32::from(half(entry, entry::START)),
            wire_len: u32::from_ne_bytes(field(entry, entry::WIRE_LEN as usize)),
            len: half(entry, entry::LEN_AND_NOTES) % (1 << NOTES_SHIFT),
            ring,
            is_merged: false,
            notes: FrameNotes { is_hosts: notes(entry) & IS_HOSTS != 0, ..FrameNotes::default() },
        }
    }

    #[inline(always)]
    pub fn found(&self) -> impl Iterator<Item = Found<'_>> {
        self.each(&self.numbers).map(|entry| {
            let WaitingFrame { time_ns, offset, wire_len, len, notes: own, .. } = self.frame(entry, 0);
            // SAFETY: the kernel does not write these again.
            let data = unsafe { self.memory.bytes(offset, len.into()) };
            Found {
                stamp_ns: time_ns,
                offset,
                data,
                wire_len,
                is_merged: false,
                passed_as: if notes(entry) & PASSES == 0 { None } else { protocol(data) },
                is_sent: false,
                is_hosts: own.is_hosts,
                has_own_stamp: false,
            }
        })
    }
}

#[inline(always)]
fn half(entry: &Entry, at: i16) -> u16 {
    u16::from_ne_bytes(field(entry, at as usize))
}

#[inline(always)]
fn notes(entry: &Entry) -> u16 {
    half(entry, entry::LEN_AND_NOTES) >> NOTES_SHIFT
}

/// What the kernel takes for a frame's protocol, once it has taken off one tag.
#[inline(never)]
fn protocol(frame: &[u8]) -> Option<u16> {
    let word = |at: usize| Some(i32::from(u16::from_be_bytes(*frame.get(at..)?.first_chunk()?)));
    let at = if matches!(word(12)?, libc::ETH_P_8021Q | libc::ETH_P_8021AD) { 16 } else { 12 };
    Some(match word(at)? {
        kind @ libc::ETH_P_802_3_MIN.. => kind,
        _ if word(at + 2) == Some(0xffff) => libc::ETH_P_802_3,
        _ => libc::ETH_P_802_2,
    } as u16)
}
