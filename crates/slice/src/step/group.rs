//! The loops that take a group of packets to their directions.
//!
//! A loop over lanes reads and writes only local arrays of 32-bit words. Then the compiler makes it one pass of
//! vector instructions.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Brief, Parsed, prefetch, prefetch_far, set_bits};
use fearless_simd::Simd;

use super::Clock;
use super::lanes::{Columns, LANES, bits, equal};
use super::table::{Counts, Direction, Head, LOOK_AHEAD, Table, fetch, push};
use super::tail::Tail;
use crate::darkness::Activity;
use crate::fold::{Front, follows, may_be_forgotten};

pub const GROUP_PACKETS: usize = u64::BITS as usize;

type Each<T> = [T; GROUP_PACKETS];

/// Packets on their way. Only the first `len` count.
#[repr(C, align(64))]
pub struct Group {
    pub packets: Each<Parsed>,
    hashes: Each<u32>,
    /// At first a guess.
    directions: Each<u32>,
    pub len: usize,
}

/// What one loop of the last stage leaves about each packet for the next.
#[repr(C, align(64))]
pub struct Scratch {
    /// Its direction's two packets before it.
    before: Each<u32>,
    previous: Each<Brief>,
    counts: Each<Counts>,
    /// A bit for each that has a new direction, and for each that has a stand-in.
    opened: u64,
    forgotten: u64,
    /// For the [`Activity`].
    places: Each<u32>,
    notes: Each<u32>,
}

/// A bit for each packet of a group.
#[derive(Clone, Copy)]
pub struct Verdicts {
    /// It cannot follow its direction's previous packet.
    breaks: u64,
    /// Its stretch may be full, or its direction's front is not level or would change.
    doubts: u64,
}

impl Default for Group {
    fn default() -> Group {
        Group { packets: [Parsed::default(); _], hashes: [0; _], directions: [0; _], len: 0 }
    }
}

impl Default for Scratch {
    fn default() -> Scratch {
        let (previous, counts) = ([Brief::default(); _], [Counts::default(); _]);
        Scratch { before: [0; _], previous, counts, opened: 0, forgotten: 0, places: [0; _], notes: [0; _] }
    }
}

#[inline(always)]
fn lanes<T>(all: &mut Each<T>, chunk: usize) -> &mut [T; LANES] {
    &mut all.as_chunks_mut().0[chunk]
}

impl Group {
    #[inline(always)]
    fn places(&self) -> std::ops::Range<usize> {
        0..self.len.min(GROUP_PACKETS)
    }

    /// A bit for each packet.
    #[inline(always)]
    fn all(&self) -> u64 {
        u64::MAX.unbounded_shr((GROUP_PACKETS - self.len) as u32)
    }

    #[inline(always)]
    fn chunks(&self) -> std::ops::Range<usize> {
        0..self.places().end.div_ceil(LANES)
    }

    /// Also starts fetching the buckets.
    #[inline(always)]
    pub fn hash<S: Simd>(&mut self, simd: S, table: &Table) {
        let (hasher, index) = (table.hasher, table.index.reader());
        for at in self.places() {
            self.hashes[at] = hasher.hash(simd, &self.packets[at].flow);
            index.fetch(self.hashes[at]);
        }
    }

    #[inline(always)]
    pub fn guess<S: Simd>(&mut self, simd: S, table: &Table) {
        let index = table.index.reader();
        for at in self.places() {
            self.directions[at] = index.guess(simd, self.hashes[at]);
        }
    }

    /// Starts fetching the directions of one chunk of packets.
    #[inline(always)]
    fn fetch(&self, chunk: usize, directions: &[Direction]) {
        for &guess in &self.directions.as_chunks::<LANES>().0[chunk] {
            fetch(directions, guess as usize, prefetch_far);
        }
    }
}

impl Scratch {
    /// Makes each packet its direction's latest.
    #[inline(always)]
    pub fn visit_directions<S: Simd>(&mut self, simd: S, group: &mut Group, clock: Clock, table: &mut Table) {
        let mut directions = &mut table.directions[..];
        (self.opened, self.forgotten) = (0, 0);
        group.directions[..LOOK_AHEAD].iter().for_each(|&guess| fetch(directions, guess as usize, prefetch));
        for at in group.places() {
            fetch(directions, group.directions[(at + LOOK_AHEAD) % GROUP_PACKETS] as usize, prefetch);
            let packet = &group.packets[at];
            let direction = match directions.get_mut(group.directions[at] as usize) {
                Some(direction)
                    if direction.flow == packet.flow
                        && !(may_be_forgotten(&packet.brief)
                            & (direction.latest.time < clock.window_start)) =>
                {
                    direction
                }
                _ => {
                    std::hint::cold_path();
                    let (flow, hash) = (&packet.flow, group.hashes[at]);
                    if may_be_forgotten(&packet.brief)
                        && !table.has_seen(simd, flow, hash, clock.window_start)
                    {
                        (group.directions[at], self.counts[at]) = (at as u32, Counts::of(flow));
                        self.forgotten |= 1 << at;
                        directions = &mut table.directions;
                        continue;
                    }
                    let (found, is_new) = table.find_or_open(simd, flow, hash);
                    group.directions[at] = found;
                    self.opened |= u64::from(is_new) << at;
                    directions = &mut table.directions;
                    &mut directions[found as usize]
                }
            };
            self.before[at] = std::mem::replace(&mut direction.before, direction.latest.time);
            self.previous[at] = direction.latest;
            direction.latest = packet.brief;
            direction.counts = direction.counts.with_next_packet();
            self.counts[at] = direction.counts;
        }
    }

    /// Gives the new directions and the stand-ins their shards. In a loop of its own, the hashes' long chains of steps
    /// overlap.
    #[inline(always)]
    pub fn assign_shards(&self, group: &Group, table: &mut Table) {
        for at in set_bits(self.opened | self.forgotten) {
            let (flow, direction) =
                (&group.packets[at % GROUP_PACKETS].flow, group.directions[at % GROUP_PACKETS]);
            match flow.is_v6() {
                false => table.assign_shard(flow, false, direction),
                true => table.assign_shard(flow, true, direction),
            }
        }
    }

    /// Also notes the packets in the `activity`, and starts fetching the directions of a `later` group.
    #[inline(always)]
    pub fn judge<S: Simd>(
        &mut self,
        simd: S,
        group: &mut Group,
        clock: Clock,
        activity: &mut Activity,
        later: &Group,
        directions: &[Direction],
    ) -> Verdicts {
        let (mut breaks, mut doubts) = (0, 0);
        for chunk in group.chunks() {
            later.fetch(chunk, directions);
            let previous = Columns::of(simd, lanes(&mut self.previous, chunk), Brief::words);
            let next = Columns::of(simd, lanes(&mut group.packets, chunk), |packet| packet.brief.words());
            let (before, counts) = (*lanes(&mut self.before, chunk), *lanes(&mut self.counts, chunk));
            let [mut is_break, mut is_doubt, mut places, mut notes] = [[0; LANES]; 4];
            for lane in 0..LANES {
                let (previous, next) =
                    (Brief::from_words(previous.row(lane)), Brief::from_words(next.row(lane)));
                let gap_us =
                    select(before[lane] >= clock.window_start, previous.time.wrapping_sub(before[lane]), 0);
                let (is_first, counts) = (previous.time < clock.window_start, counts[lane]);
                let breaks = is_first | !follows(gap_us, &previous, &next);
                let mut front = Front::level_with(&previous, counts.has_jumped());
                front.take_head(&previous, &next, is_first);
                let stays = front.is_level_with(&next) & (front.has_jumped() == counts.has_jumped());
                is_break[lane] = breaks.into();
                is_doubt[lane] =
                    u32::from(!counts.is_level() | select(breaks, !stays, !counts.has_room(counts)));
                let offset_us = next.time.wrapping_sub(clock.window_start);
                (places[lane], notes[lane]) = Activity::note(counts.connection(), &next, offset_us);
            }
            (*lanes(&mut self.places, chunk), *lanes(&mut self.notes, chunk)) = (places, notes);
            breaks |= u64::from(bits(simd, &is_break)) << (chunk * LANES);
            doubts |= u64::from(bits(simd, &is_doubt)) << (chunk * LANES);
        }
        let window_us = clock.origin_us.wrapping_add(clock.window_start.into());
        activity.keep(window_us, &self.places[group.places()], &self.notes);
        Verdicts {
            breaks: breaks & group.all() | self.forgotten,
            doubts: doubts & group.all() & !self.forgotten,
        }
    }

    #[inline(always)]
    pub fn log_heads<S: Simd>(
        &self,
        simd: S,
        group: &Group,
        verdicts: Verdicts,
        clock: Clock,
        table: &mut Table,
    ) {
        let (directions, logs) = (&mut table.directions[..], &mut table.logs[..]);
        let Verdicts { breaks, mut doubts } = verdicts;
        let mut left = breaks | doubts;
        for at in set_bits(left) {
            let log = &logs[usize::from(directions[group.directions[at] as usize].shard)];
            prefetch(log.as_ptr().wrapping_add(log.len()));
        }
        while left != 0 {
            let at = left.trailing_zeros() as usize % GROUP_PACKETS;
            left &= left - 1;
            let direction = &mut directions[group.directions[at] as usize];
            let (previous, packet) = (&self.previous[at], &group.packets[at]);
            if doubts >> at & 1 != 0 {
                std::hint::cold_path();
                let Direction { counts, front, .. } = direction;
                if counts.is_level() {
                    *front = Front::level_with(previous, counts.has_jumped());
                }
                if breaks >> at & 1 == 0 && self.counts[at].has_room(*counts) && front.is_open() {
                    continue;
                }
                front.take_head(previous, &packet.brief, previous.time < clock.window_start);
                let was = std::mem::replace(
                    counts,
                    counts.with_front(front.is_level_with(&packet.brief), front.has_jumped()),
                );
                if *counts != was {
                    // The direction's later packets were judged by the old front.
                    doubts |= equal(simd, &group.directions, group.directions[at]) & group.all();
                    left |= doubts & !1 << at;
                }
            }
            let since_head = self.counts[at].since_head(direction.counts);
            direction.counts = direction.counts.with_head_at(self.counts[at]);
            direction.heads += 1;
            table.heads += 1;
            let log = &mut logs[usize::from(direction.shard)];
            prefetch_far(log.as_ptr().wrapping_add(log.len() + 4));
            push(log, || Head {
                brief: packet.brief,
                ended: Tail::of(simd, previous, since_head.wrapping_sub(1)),
                options: packet.options,
                direction: direction.number,
            });
        }
    }
}
