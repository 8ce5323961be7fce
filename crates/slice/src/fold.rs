//! Folds a direction's ordinary segments at one tap into stretches.
//!
//! An *item* is a whole segment, the *head*, with a summary of any segments that simply followed it. It has the head's
//! time and place among the tap's packets. Folding starts afresh in each window of capture time, so a tap keeps nothing
//! between batches, and the items do not depend on the length of a batch.
//!
//! A segment is folded if it [`follows`] the one before it, the [`Front`] is open, and its head has room. A tap runs
//! `follows` on sixteen packets at a time, so it must stay free of branches and of 64-bit numbers.

use std::collections::HashMap;
use std::hint::select_unpredictable as select;

use crosstap_packet::{Brief, Flags, Followers, Marks, Packet, Parsed};

/// No stretch crosses a multiple of this.
pub const FOLD_WINDOW_US: u64 = Followers::MAX_SPAN_US as u64;

/// A segment is a head if its sequence or acknowledgement number passes a multiple of 2 to this power. So a segment
/// and its acknowledgement both keep their times, and taps in series cut alike, without any tap knowing of another.
const CUT_BITS: u32 = 16;
/// A segment that ends a pause is a head. A pause is longer than this, and not within a factor of two of the gap before...
const LEAST_PAUSE_US: u32 = 2_000;
/// ...or longer than this.
const SURE_PAUSE_US: u32 = Followers::MAX_GAP_US;
/// A segment whose echoed timestamp leaps is a head too, since it answers the first acknowledgement after a pause. The
/// echo may run twice as fast as the sender's own timestamp, and by this much more.
const ECHO_SLACK: u32 = 4;
/// From its second jump in a window on, a direction looks sprayed. Then this many heads take no followers after each.
const GUARD: u16 = 4;

/// Whether `next` simply carries on from `previous`, which came `earlier_gap_us` after the segment before it.
/// That gap is zero for the first segment in a window.
#[inline(always)]
pub(crate) fn follows(earlier_gap_us: u32, previous: &Brief, next: &Brief) -> bool {
    // Its high bits are set if the number goes back, or passes a multiple of their value.
    let step = |from: u32, to: u32| (from ^ to) | to.wrapping_sub(from);
    let moved = step(previous.end, next.end) | step(previous.edge(), next.edge());
    let ticked = step(previous.ts_val, next.ts_val) | step(previous.ts_ecr, next.ts_ecr);
    let (ticks, echoed) =
        (next.ts_val.wrapping_sub(previous.ts_val), next.ts_ecr.wrapping_sub(previous.ts_ecr));
    let gap_us = next.time.wrapping_sub(previous.time);
    let is_steady = (gap_us <= earlier_gap_us.wrapping_mul(2)) & (earlier_gap_us <= gap_us.wrapping_mul(2));
    (is_plain(previous) & is_plain(next))
        & next.has_ttl_and_marks_of(previous)
        & (next.has_data() == previous.has_data())
        & (next.seq() == previous.end)
        & (moved != 0)
        & ((moved | ticked) >> CUT_BITS == 0)
        & (echoed <= ticks.wrapping_mul(2).wrapping_add(ECHO_SLACK))
        & (!next.is_bare_sack() | (next.ack == previous.ack))
        & (gap_us <= select(is_steady, SURE_PAUSE_US, LEAST_PAUSE_US))
}

/// Such a segment is an item, but if it is its direction's first in a window, the next one counts as first too. Most
/// connections have no others, and so need no state at a tap.
#[inline(always)]
pub(crate) fn may_be_forgotten(segment: &Brief) -> bool {
    segment.flags().any(Flags::SYN | Flags::RST)
}

/// Whether a segment says nothing but its numbers.
#[inline(always)]
fn is_plain(segment: &Brief) -> bool {
    segment.flags().any(Flags::ACK)
        & segment.has_nothing_but(Flags::ACK | Flags::PSH, Marks::TIMESTAMPS | Marks::SACK)
        & !(segment.has_data() & segment.marks().any(Marks::SACK))
        & (segment.window() != 0)
        & (segment.end.wrapping_sub(segment.seq()) >> CUT_BITS == 0)
}

/// The highest numbers of a direction in a window. Only heads change it. A head that does not go beyond them takes no
/// followers, so repeats and a mirror's copies stay whole.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Front {
    end: u32,
    ack: u32,
    edge: u32,
    /// How many more heads take no followers, the latest included.
    guard: u16,
    has_jumped: bool,
}

impl Front {
    /// Whether the latest head takes followers.
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.guard == 0
    }

    /// The front of a direction whose `latest` segment is its highest in every way. Nearly all are so, and then a tap
    /// keeps only whether they have jumped.
    #[inline(always)]
    pub fn level_with(latest: &Brief, has_jumped: bool) -> Front {
        Front { end: latest.end, ack: latest.ack, edge: latest.edge(), guard: 0, has_jumped }
    }

    /// Whether [`level_with`](Self::level_with) can stand for it from this head on, whatever follows the head.
    #[inline(always)]
    pub fn is_level_with(&self, head: &Brief) -> bool {
        let leads = head.end.wrapping_sub(self.end)
            | head.ack.wrapping_sub(self.ack)
            | head.edge().wrapping_sub(self.edge);
        self.is_open() & (leads < 1 << 30)
    }

    #[inline(always)]
    pub fn has_jumped(&self) -> bool {
        self.has_jumped
    }

    /// Takes in a `head`, which has come after `previous` unless it `is_first` in its window.
    #[inline(always)]
    pub fn take_head(&mut self, previous: &Brief, head: &Brief, is_first: bool) {
        let beyond = |number: u32, front: u32| number.wrapping_sub(front).cast_signed();
        let later = |front: u32, number: u32| select(beyond(number, front) > 0, number, front);
        let (end, ack, edge) =
            (later(self.end, previous.end), later(self.ack, previous.ack), later(self.edge, previous.edge()));
        let skipped = beyond(head.seq(), end);
        let moved = beyond(head.edge(), select(head.is_bare_sack(), edge, ack));
        let is_newest = (skipped | beyond(head.ack, ack) | moved >= 0) & ((head.end != end) | (moved != 0));
        // A keep-alive stands one below the next byte.
        let jumps = skipped > 1;
        // Each old head in a row closes two more, so a direction with a mirror's late copies stays closed.
        let guard = select(
            is_newest,
            self.guard.saturating_sub(1),
            self.guard.saturating_add(1 + u16::from(self.guard > 0)),
        );
        let guard = guard.max(select(jumps & self.has_jumped, GUARD, 0));
        // A SYN has no acknowledgement, and may begin another connection on the same ports.
        let restarts = is_first | head.flags().any(Flags::SYN) | (previous.ack == 0);
        // Field by field, since a choice between whole values goes through memory and stalls.
        self.end = select(restarts, head.end, end);
        self.ack = select(restarts, head.ack, ack);
        self.edge = select(restarts, head.edge(), edge);
        self.guard = select(restarts, 0, guard);
        self.has_jumped = !restarts & (self.has_jumped | jumps);
    }
}

/// What the reference remembers of one direction in a window.
#[derive(Default)]
struct Direction {
    head: Brief,
    previous: Brief,
    gap_us: u32,
    front: Front,
    /// The position of its latest item.
    latest: Option<usize>,
}

/// One tap's items, from its packets in time order. This is the plain reference for faster code.
pub fn fold(packets: impl IntoIterator<Item = Packet>) -> Vec<Packet> {
    let (mut items, mut directions, mut window) = (Vec::<Packet>::new(), HashMap::<_, Direction>::new(), 0);
    for packet in packets {
        if std::mem::replace(&mut window, packet.segment.time_us / FOLD_WINDOW_US) != window {
            directions.clear();
        }
        let mut next = Parsed::from(&packet).brief;
        next.time = (packet.segment.time_us % FOLD_WINDOW_US) as u32;
        let Direction { head, previous, gap_us, front, latest } =
            directions.entry((packet.key, packet.segment.sender)).or_default();
        let is_first = latest.is_none();
        if is_first && may_be_forgotten(&next) {
            items.push(packet);
            continue;
        }
        match latest.map(|at| &mut items[at].segment) {
            Some(item) if follows(*gap_us, previous, &next) && front.is_open() && item.folded < u8::MAX => {
                item.folded += 1;
                item.followers = Followers {
                    span_us: next.time - head.time,
                    bytes: (next.end - head.end) as u16,
                    acked: (next.edge() - head.edge()) as u16,
                    ts_val: (next.ts_val - head.ts_val) as u16,
                    ts_ecr: (next.ts_ecr - head.ts_ecr) as u16,
                    ip_id: next.ip_id().wrapping_sub(head.ip_id()),
                };
            }
            _ => {
                front.take_head(previous, &next, is_first);
                (*head, *latest) = (next, Some(items.len()));
                items.push(packet);
            }
        }
        (*gap_us, *previous) = (if is_first { 0 } else { next.time.wrapping_sub(previous.time) }, next);
    }
    items
}
