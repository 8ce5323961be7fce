//! Tells a large capture whose connections go on at other taps from one that has stopped.

use rayon::prelude::*;

use crate::flows::{BUSY_DIRECTIONS, Direction, ahead};
use crate::sample::Sample;
use crate::tap::CapturedTap;

/// How much of each tap is looked at.
const FRAMES: u64 = 1 << 18;
/// One direction in this many may fall silent just then, or lose a packet as the route changes.
const UNEXPLAINED_SHARE: usize = 10;

/// Whether the directions that were busy at a tap's end go on at taps that had not shown them, with no bytes left out.
pub fn has_moved(taps: &[CapturedTap], at: usize, margin_us: u64) -> bool {
    let Some(last_us) = taps[at].last_us() else { return false };
    let take = |tap: &CapturedTap, before_us: u64| {
        let from_us = last_us.saturating_sub(before_us).saturating_add_signed(tap.clock_offset_us);
        Sample::take(from_us, &tap.files, &tap.interfaces, FRAMES, 1)
    };
    let own = take(&taps[at], margin_us);
    let busy = Vec::from_iter(own.flows.busy_at_end(margin_us));
    if !own.is_whole || busy.len() < BUSY_DIRECTIONS {
        return false;
    }
    // The other clocks may be a margin behind.
    let others = taps.par_iter().enumerate().filter(|&(other, _)| other != at);
    let others: Vec<_> = others.map(|(_, tap)| take(tap, 2 * margin_us).flows).collect();
    let stayed = busy.iter().filter(|(id, own)| {
        let seen = || others.iter().filter_map(|flows| flows.directions.get(id));
        !seen().all(|seen| is_after(seen, own)) || !seen().any(|seen| seen.lowest_seq == own.next_seq)
    });
    stayed.count() * UNEXPLAINED_SHARE <= busy.len()
}

/// Whether all that one tap shows of a direction was sent after all that another does.
fn is_after(later: &Direction, earlier: &Direction) -> bool {
    let acks = earlier.acks.zip(later.acks);
    ahead(earlier.next_seq, later.lowest_seq) == 0
        && acks.is_none_or(|((_, highest), (first, _))| ahead(highest, first) == 0)
        && later.goes_beyond(earlier)
}
