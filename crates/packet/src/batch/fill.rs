//! Fills a batch from runs of whole packets.

use std::hint::select_unpredictable as select;

use crosstap_timing::{CaptureTime, Micros};

use super::{Column, FIRST_SLOT, Lane, RunSource, SLOTS, SegmentBatch};
use crate::{FlowKey, Segment, Side, TapId};

/// Two senders, each with odd and even TTLs.
const LANES_OF_TAP: usize = 4;
/// With more taps than this, one sort is faster than merging them one after the other.
const MOST_MERGED: usize = 8;

impl SegmentBatch {
    /// Adds a key from its `runs`: each tap's packets in time order, the taps in order, and at least one packet in all.
    ///
    /// False means that the batch is full. `runs` then hold what it has not taken, for a call on the emptied batch.
    /// It chooses slots by itself, so a reader that stores lanes of its own must not call it on the same batch.
    #[inline(always)]
    pub fn push_runs(&mut self, key: &FlowKey, runs: &mut [(TapId, impl RunSource)]) -> bool {
        let packets: usize = runs.iter().map(|(_, run)| run.items().len()).sum();
        if packets >= Self::FEWEST_IN_LANES {
            return self.push_runs_as_lanes(key, runs);
        }
        let has_room = self.segments.len() + packets <= Self::ENOUGH_SEGMENTS;
        if has_room {
            for (tap, run) in runs {
                self.segments.extend(run.segments().map(|segment| (*tap, segment)));
            }
            self.end_segments(key, packets);
        }
        has_room
    }

    /// As [`push_runs`](Self::push_runs), however few the packets are.
    #[inline(never)]
    pub fn push_runs_as_lanes(&mut self, key: &FlowKey, runs: &mut [(TapId, impl RunSource)]) -> bool {
        let packets: usize = runs.iter().map(|(_, run)| run.items().len()).sum();
        if !self.keys.is_empty() && self.used_slots + packets > Self::ENOUGH_SLOTS {
            return false;
        }
        // Each lane takes a spare slot, and has a packet.
        let free = SLOTS - FIRST_SLOT - self.used_slots;
        let room = free.saturating_sub(LANES_OF_TAP * by_tap(runs).count()).max(free / 2);
        if packets <= room {
            self.lay_out(key, runs);
        } else if self.keys.is_empty() {
            self.lay_out(key, &split_off_earliest(runs, room));
        }
        packets <= room
    }

    #[inline(always)]
    fn lay_out(&mut self, key: &FlowKey, runs: &[(TapId, impl RunSource)]) {
        let (first, mut order, base) = (self.lanes.len(), 0, self.base);
        let (columns, [sort_keys, spare]) = (&mut *self.columns, &mut self.sort_keys);
        // A word holds one number for each of a tap's lanes, so that they stay in a register.
        let shift = |item: &Segment| u16::BITS * (item.sender as u32 + 2 * u32::from(item.ttl % 2));
        sort_keys.clear();
        let taps = by_tap(runs).count();
        for own in by_tap(runs) {
            let (tap, mut counts, mut slots) = (own[0].0, 0u64, 0);
            for (_, run) in own {
                counts += run.segments().map(|item| 1 << shift(&item)).sum::<u64>();
            }
            for (number, sender) in (0..).zip([Side::Low, Side::High, Side::Low, Side::High]) {
                let (start, len) = (FIRST_SLOT + self.used_slots, (counts >> (u16::BITS * number)) as u16);
                if len > 0 {
                    slots |= (start as u64) << (u16::BITS * number);
                    self.lanes.push(Lane::new(tap, sender, start..start + usize::from(len)));
                    self.used_slots += usize::from(len) + 1;
                }
            }
            let sorted = sort_keys.len();
            for (_, run) in own {
                for item in run.items() {
                    let item = &run.segment(item);
                    let slot = usize::from((slots >> shift(item)) as u16);
                    columns.set_segment(slot, order, item, base);
                    if taps > 1 {
                        // It sorts by time and then by order, and ends in the slot.
                        let time = item.time.wrapping_since(base);
                        sort_keys.push(time.as_micros() << 32 | u64::from(order) << u16::BITS | slot as u64);
                    }
                    (slots, order) = (slots + (1 << shift(item)), order + 1);
                }
            }
            if taps <= MOST_MERGED {
                merge_tail(sort_keys, sorted, spare);
            }
        }
        if taps > MOST_MERGED {
            sort_keys.sort_unstable();
        }
        (0..).zip(&*sort_keys).for_each(|(rank, &key)| columns.set(Column::Order, (key as u16).into(), rank));
        self.end_lanes(key, first);
    }
}

/// Joins the runs that carry on at the same tap, so that the batch does not depend on how a capture was divided.
#[inline(always)]
fn by_tap<R: RunSource>(runs: &[(TapId, R)]) -> impl Iterator<Item = &[(TapId, R)]> {
    runs.chunk_by(|(tap, run), (next_tap, next)| {
        tap == next_tap
            && run.segments().next_back().zip(next.segments().next()).is_some_and(|(a, b)| a.time <= b.time)
    })
}

/// Merges the first `sorted` of `keys` with the others, which ascend too. It has no branch to mispredict.
#[inline(always)]
fn merge_tail(keys: &mut [u64], mut sorted: usize, tail: &mut Vec<u64>) {
    if sorted == 0 {
        return;
    }
    tail.clear();
    tail.extend_from_slice(&keys[sorted..]);
    let mut left = tail.len();
    while sorted > 0 && left > 0 {
        let (a, b) = (keys[sorted - 1], tail[left - 1]);
        keys[sorted + left - 1] = select(a > b, a, b);
        (sorted, left) = (sorted - usize::from(a > b), left - usize::from(a <= b));
    }
    keys[..left].copy_from_slice(&tail[..left]);
}

/// Takes the first `count` packets in (time, tap, position) order out of `runs`, which have more.
#[cold]
fn split_off_earliest<R: RunSource>(runs: &mut [(TapId, R)], count: usize) -> Vec<(TapId, R)> {
    let all_before = |time| runs.iter().map(|(_, run)| run.count_before(time)).sum::<usize>();
    // The latest time that has no more than `count` packets before it, found bit by bit.
    let cut = (0..u64::BITS).rev().fold(CaptureTime::ZERO, |cut, bit| {
        let later = cut + Micros::from_micros(1 << bit);
        if all_before(later) <= count { later } else { cut }
    });
    let mut ties = count - all_before(cut);
    Vec::from_iter(runs.iter_mut().map(|(tap, run)| {
        let earlier = run.count_before(cut);
        let tied = run.segments().skip(earlier).take(ties).take_while(|item| item.time == cut).count();
        ties -= tied;
        let earliest;
        (earliest, *run) = run.divide(earlier + tied);
        (*tap, earliest)
    }))
}
