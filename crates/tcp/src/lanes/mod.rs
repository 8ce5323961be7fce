//! One direction seen at several taps.
//!
//! A *lane* is one view of the direction: a tap, and a TTL there, since a mirror port may show a router's
//! both sides. Each lane is in order on its own clock, however far the clocks are apart.
//!
//! Lanes *in series* see the same packets. Each keeps its own stream and counts, the direction takes the
//! highest of each count, and the lanes' differences say what was lost between them. Lanes *in parallel*
//! (a route change, per-packet spraying) share the packets out, so only their union is analysed. Nothing is
//! kept per packet: whether lanes are in series is judged from whether they keep showing the same bytes.

mod between;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::Taps;
use smallvec::{SmallVec, smallvec};

use self::between::Between;
use crate::codec::{Wire, wire_struct};
use crate::mirror::{self, Mirror, Print};
use crate::sender::{Ack, Data, Seen, Sender, Shown};
use crate::seq::{self, after};
use crate::stream::{Context, Cover, Stream};
use crate::tally::Tally;

const MAX_LANES: usize = 250;
/// Further TTLs at a tap share its last lane.
const MAX_LANES_PER_TAP: usize = 4;

/// The evidence at which lanes count as in series for good. Above zero they do for now.
const PROVEN: i8 = 24;
const LEAST_EVIDENCE: i8 = -32;

/// A lane in series that has missed fewer packets than this may just be behind a lossy link.
const MISSES_TO_RETIRE: u8 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lanes {
    pub copies: u64,
    pub copied_bytes: u64,
    list: SmallVec<[Lane; 2]>,
    mirror: Option<Box<Mirror>>,
    /// Loss between lanes of which one has retired since.
    settled: Option<Box<Between>>,
    evidence: i8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lane {
    stream: Stream,
    ack: u32,
    print: Print,
    /// The time of its latest packet or, once it has missed one, of that one.
    since_us: u32,
    /// Packets that were counted at other lanes and may yet show up here.
    owed: u32,
    tap: TapId,
    ttl: u8,
    /// Packets counted at other lanes since its latest one.
    missed: u8,
    active: bool,
    has_position: bool,
    has_ack: bool,
}

wire_struct!(Lanes { copies, copied_bytes, list, mirror, settled, evidence });
wire_struct!(Lane { stream, ack, print, since_us, owed, tap, ttl, missed, active, has_position, has_ack });

/// A sighting's place among all that the direction's lanes have shown.
struct Standing {
    cover: Cover,
    /// It was sent after everything seen so far.
    newest: bool,
    /// Its own lane has shown nothing that follows it in sequence.
    in_order_here: bool,
    /// It comes soon enough after the latest packet to be a copy.
    timely: bool,
    /// Its lane has shown nothing before.
    joins: bool,
}

impl Standing {
    fn is_new(&self) -> bool {
        self.newest || self.cover.has_news()
    }
}

impl Lane {
    fn highest_ack(&self) -> Option<u32> {
        self.has_ack.then_some(self.ack)
    }

    /// Takes over the direction's state, as the lane that has seen all of it.
    fn inherit(&mut self, sender: &Sender) {
        self.stream = sender.stream.clone();
        (self.has_position, self.has_ack) = (sender.has(Shown::POSITION), sender.has(Shown::ACK));
        (self.ack, self.owed) = (sender.ack, 0);
    }

    #[inline]
    fn note_latest(&mut self, segment: &Segment, print: Print) {
        (self.print, self.since_us, self.missed) = (print, seq::clock(segment), 0);
        if Ack::of(segment, self.highest_ack()) == Ack::Advances {
            (self.ack, self.has_ack) = (segment.ack, true);
        }
    }

    #[inline]
    fn miss(&mut self, now_us: u32) {
        if self.missed == 0 {
            self.since_us = now_us;
        }
        self.missed = self.missed.saturating_add(1);
        self.owed = self.owed.saturating_add(1);
    }
}

impl Lanes {
    fn of(sender: &Sender) -> Lanes {
        let (tap, ttl, print, since_us) = (sender.tap, sender.ttl, sender.print, sender.last_us);
        let first = Lane { tap, ttl, print, since_us, active: true, ..Lane::default() };
        Lanes { list: smallvec![first], ..Lanes::default() }
    }

    pub fn taps(&self) -> Taps {
        let mut taps: Taps = self.list.iter().map(|lane| lane.tap).collect();
        taps.sort_unstable();
        taps.dedup();
        taps
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Lanes>()
            + if self.list.spilled() { self.list.capacity() * size_of::<Lane>() } else { 0 }
            + self.list.iter().map(|lane| lane.stream.heap_bytes()).sum::<usize>()
            + self.mirror.as_ref().map_or(0, |mirror| size_of::<Mirror>() + mirror.heap_bytes())
            + self.settled.as_ref().map_or(0, |_| size_of::<Between>())
    }

    pub fn restart_at(&mut self, stream: &Stream) {
        for lane in &mut self.list {
            (lane.stream.start, lane.stream.next) = (stream.start, stream.next);
        }
    }

    fn in_series(&self) -> bool {
        self.evidence > 0
    }

    fn active(&self) -> impl Iterator<Item = &Lane> {
        self.list.iter().filter(|lane| lane.active)
    }

    /// The index of a sighting's lane, which is inactive if new. `None` if there is no room for it.
    fn find(&mut self, tap: TapId, ttl: u8) -> Option<usize> {
        let (mut at_tap, mut last) = (0, None);
        for (at, lane) in self.list.iter_mut().enumerate().filter(|(_, lane)| lane.tap == tap) {
            if lane.ttl == ttl || lane.ttl == 0 {
                lane.ttl = ttl;
                return Some(at);
            }
            (at_tap, last) = (at_tap + 1, Some(at));
        }
        if at_tap >= MAX_LANES_PER_TAP || self.list.len() >= MAX_LANES {
            return last;
        }
        self.list.push(Lane { tap, ttl, ..Lane::default() });
        Some(self.list.len() - 1)
    }

    fn is_mirror_copy(&mut self, at: usize, segment: &Segment, print: Print, shared: &Stream) -> bool {
        let lane = &self.list[at];
        let stream = if self.in_series() && self.active().count() > 1 { &lane.stream } else { shared };
        let since_us = seq::clock(segment).wrapping_sub(lane.since_us);
        let betrayed = lane.active && mirror::betrays_mirror(segment, print, lane.print, since_us, stream);
        if betrayed && self.mirror.is_none() {
            self.mirror = Some(Box::new(Mirror::starting_with(lane.print, lane.since_us, at as u8)));
        }
        self.mirror.as_mut().is_some_and(|mirror| mirror.is_copy(segment, print, at as u8)) || betrayed
    }

    fn count_copy(&mut self, is_copy: bool, bytes: u32) {
        self.copies = self.copies.wrapping_add(is_copy.into());
        self.copied_bytes = self.copied_bytes.wrapping_add(bytes.into());
    }

    /// Makes every lane's counts the direction's, so that only later events tell them apart.
    fn level(&mut self, tally: Tally) {
        self.list.iter_mut().filter(|lane| lane.active).for_each(|lane| lane.stream.set_tally(tally));
    }

    /// Owes a counted packet to the other lanes, and retires those that have fallen silent.
    fn pass_over_others(&mut self, at: usize, now_us: u32, lag_us: u32, sender: &Sender) {
        let patience = if self.in_series() { MISSES_TO_RETIRE } else { 1 };
        let is_gone = |lane: &Lane| {
            lane.active && lane.missed >= patience && now_us.wrapping_sub(lane.since_us) > lag_us
        };
        for (_, lane) in self.list.iter_mut().enumerate().filter(|(other, lane)| *other != at && lane.active)
        {
            lane.miss(now_us);
        }
        if !self.list.iter().any(is_gone) {
            return;
        }
        self.settled = self.between().map(Box::new);
        for lane in self.list.iter_mut().filter(|lane| is_gone(lane)) {
            *lane = Lane { tap: lane.tap, ttl: lane.ttl, ..Lane::default() };
        }
        let owed_by_all = self.active().map(|lane| lane.owed).min().unwrap_or(0);
        self.list.iter_mut().for_each(|lane| lane.owed = lane.owed.saturating_sub(owed_by_all));
        if self.active().count() > 1 {
            self.level(sender.stream.tally());
        } else {
            self.list[at].stream = Stream::default();
        }
    }
}

impl Sender {
    /// The short cut for two lanes in series: the leader brings the next segment, or the follower its copy.
    #[inline]
    pub fn try_observe_ordinary_in_series(&mut self, tap: TapId, segment: &Segment) -> Option<Seen> {
        let lanes = self.lanes.as_deref_mut()?;
        let [a, b] = &mut lanes.list[..] else { return None };
        let (lane, other) = if (a.tap, a.ttl) == (tap, segment.ttl) { (a, b) } else { (b, a) };
        if (lane.tap, lane.ttl) != (tap, segment.ttl)
            || !(lane.active && other.active && lane.has_position && lane.has_ack)
            || lanes.evidence < PROVEN
            || lanes.mirror.is_some()
        {
            return None;
        }
        let seen = Seen::of_ordinary(segment, &lane.stream, lane.ack)?;
        let (print, end) = (Print::of(segment), segment.seq.wrapping_add(segment.len));
        let leads = segment.seq == self.stream.next && lane.ack == self.ack;
        let follows = lane.owed > 0
            && !after(end, self.stream.next)
            && !after(segment.ack, self.ack)
            && !after(segment.ts_val, self.ts_val)
            && (segment.len == 0 || !self.stream.has_holes());
        if leads && other.missed < MISSES_TO_RETIRE - 1 {
            lane.owed = 0;
            other.miss(seq::clock(segment));
        } else if follows {
            lane.owed -= 1;
            lanes.copies = lanes.copies.wrapping_add(1);
            lanes.copied_bytes = lanes.copied_bytes.wrapping_add(segment.len.into());
        } else {
            return None;
        }
        lane.stream.next = end;
        lane.note_latest(segment, print);
        if leads {
            self.advance(segment, print);
        }
        Some(if (tap, segment.ttl) == (self.tap, self.ttl) { seen } else { Seen::default() })
    }

    /// Adds sightings that were copies at their own tap. `same_ttl` says that more such copies will come.
    pub fn add_mirror_copies(&mut self, copies: u64, same_ttl: bool) {
        let mut lanes = self.lanes.take().unwrap_or_else(|| Box::new(Lanes::of(self)));
        if same_ttl {
            let packets = self.sightings.max(1);
            let fold = u8::try_from(copies.div_ceil(packets) + 1).unwrap_or(u8::MAX);
            lanes.mirror = Some(Box::new(Mirror::folding(fold)));
        }
        lanes.copies = lanes.copies.wrapping_add(copies);
        self.sightings = self.sightings.wrapping_add(copies);
        self.lanes = Some(lanes);
    }

    /// The analysis of a segment that may be a copy. Also returns whether it counts as a packet.
    pub fn observe_in_lanes(
        &mut self,
        tap: TapId,
        segment: &Segment,
        print: Print,
        context: &Context,
    ) -> (Seen, bool) {
        let mut lanes = self.lanes.take().unwrap_or_else(|| Box::new(Lanes::of(self)));
        let outcome = match lanes.find(tap, segment.ttl) {
            Some(at) if lanes.is_mirror_copy(at, segment, print, &self.stream) => {
                lanes.count_copy(true, segment.len);
                (Seen::default(), false)
            }
            Some(at) => self.observe_in_lane(&mut lanes, at, segment, print, context),
            None => {
                self.shown.insert(Shown::OVERFLOW);
                (Seen { timed: false, ..self.observe_alone(segment, context) }, true)
            }
        };
        self.lanes = Some(lanes);
        outcome
    }

    fn observe_in_lane(
        &mut self,
        lanes: &mut Lanes,
        at: usize,
        segment: &Segment,
        print: Print,
        context: &Context,
    ) -> (Seen, bool) {
        let (tap, ttl, joins) = (lanes.list[at].tap, lanes.list[at].ttl, !lanes.list[at].active);
        if (self.tap, self.ttl) == (tap, 0) {
            self.ttl = ttl;
        }
        if lanes.active().count() == 1 {
            if !joins {
                lanes.list[at].note_latest(segment, print);
                return (self.observe_alone(segment, context), true);
            }
            lanes.list.iter_mut().filter(|lane| lane.active).for_each(|lane| lane.inherit(self));
        }
        let was_behind = (lanes.list[at].stream.next, lanes.list[at].ack) != (self.stream.next, self.ack);
        let in_order_here = lanes.active().all(|lane| {
            lane.tap != tap
                || (lane.ttl != ttl && lanes.in_series())
                || !lane.has_position
                || !after(lane.stream.next, segment.seq)
        });
        let in_order_here = in_order_here || joins;
        let newest = self.is_newest(segment);
        let cover = self.cover(segment, in_order_here && !joins, context);
        let standing = Standing {
            cover,
            newest: newest || cover.ahead > 0 || cover.jumped,
            in_order_here,
            timely: seq::clock(segment).wrapping_sub(self.last_us) <= context.lag_us,
            joins,
        };
        if lanes.evidence < PROVEN {
            let echoes =
                !newest && standing.timely && self.echoes(lanes, at, segment, print, &standing, context);
            let was_in_series = lanes.in_series();
            lanes.evidence = match lanes.evidence {
                _ if echoes && joins && segment.flags.any(Flags::SYN) => PROVEN,
                evidence if echoes && evidence < 0 => evidence / 2 + 4,
                evidence if echoes => evidence + 4,
                evidence if standing.is_new() && was_behind && !joins => {
                    evidence.saturating_sub(1).max(LEAST_EVIDENCE)
                }
                evidence => evidence,
            };
            if lanes.in_series() && !was_in_series {
                lanes.level(self.stream.tally());
            }
        }
        let (mut seen, counted) = if lanes.in_series() && !(joins && standing.newest && cover.repeated == 0) {
            self.observe_in_series(lanes, at, segment, &standing, context)
        } else {
            (self.observe_in_parallel(&mut lanes.list[at], segment, &standing, context), true)
        };
        lanes.list[at].active = true;
        lanes.list[at].note_latest(segment, print);
        if counted {
            lanes.pass_over_others(at, seq::clock(segment), context.lag_us, self);
            if !lanes.active().any(|lane| (lane.tap, lane.ttl) == (self.tap, self.ttl)) {
                seen.moved = tap != self.tap;
                (self.tap, self.ttl) = (tap, ttl);
            }
        }
        (seen, counted)
    }

    /// Whether a sighting looks like the copy of one at another lane.
    fn echoes(
        &self,
        lanes: &Lanes,
        at: usize,
        segment: &Segment,
        print: Print,
        standing: &Standing,
        context: &Context,
    ) -> bool {
        let lane = &lanes.list[at];
        let repeats_print = lanes
            .list
            .iter()
            .enumerate()
            .any(|(other, lane)| other != at && lane.active && lane.print == print);
        if seq::span(segment) > 0 {
            let maybe_original = lanes.evidence < 0 && self.may_be_late_original(segment);
            return standing.cover.repeated > 0
                && !maybe_original
                && (standing.in_order_here || repeats_print);
        }
        // Picked up midway, a stream of bare acknowledgements offers nothing better than a second lane
        // that appears at once and says nothing new.
        let appears_at_once = standing.joins
            && !self.has(Shown::ANY_SYN)
            && seq::clock(segment).wrapping_sub(context.origin.time_us) <= context.lag_us;
        let distinctive =
            mirror::is_distinctive(segment) || Ack::of(segment, lane.highest_ack()) == Ack::Advances;
        !standing.is_new() && (appears_at_once || (repeats_print && (distinctive || standing.joins)))
    }

    /// Whether a segment may be the first transmission of bytes whose retransmission a faster clock showed first.
    fn may_be_late_original(&self, segment: &Segment) -> bool {
        self.stream.tally().refills() > 0 && seq::end(segment) != self.stream.next
    }

    fn observe_in_parallel(
        &mut self,
        lane: &mut Lane,
        segment: &Segment,
        standing: &Standing,
        context: &Context,
    ) -> Seen {
        let Standing { cover, in_order_here, .. } = standing;
        if cover.repeated > 0
            && *in_order_here
            && standing.timely
            && !standing.newest
            && self.may_be_late_original(segment)
        {
            let tally = self.stream.tally_mut();
            tally.repeats = tally.repeats.saturating_add(1);
        } else {
            self.stream.count(segment, cover, *in_order_here, context);
        }
        let ack = Ack::of(segment, lane.highest_ack());
        if standing.joins && standing.newest {
            lane.inherit(self);
        } else if !segment.flags.any(Flags::RST) {
            if !lane.has_position {
                (lane.stream, lane.has_position) = (Stream::at(segment.seq), true);
            }
            lane.stream.next = seq::later(lane.stream.next, seq::end(segment));
        }
        lane.owed = match (standing.newest, standing.joins) {
            (true, _) => 0,
            (false, true) => u32::MAX / 2,
            (false, false) => lane.owed,
        };
        let data = if *in_order_here && cover.has_news() && cover.repeated == 0 {
            Data::InOrder
        } else {
            Data::of(cover)
        };
        Seen { timed: lane.tap == self.tap, data, ack, moved: false }
    }

    fn observe_in_series(
        &mut self,
        lanes: &mut Lanes,
        at: usize,
        segment: &Segment,
        standing: &Standing,
        context: &Context,
    ) -> (Seen, bool) {
        let lane = &mut lanes.list[at];
        if standing.joins {
            // A follower that is there from the start will show all that was counted; a later one, an unknown part.
            let from_start = segment.flags.any(Flags::SYN)
                || seq::clock(segment).wrapping_sub(context.origin.time_us) <= context.lag_us;
            lane.stream.set_tally(if from_start { Tally::default() } else { self.stream.tally() });
            lane.owed = u32::try_from(self.sightings.wrapping_sub(lanes.copies)).unwrap_or(u32::MAX);
        }
        if !lane.has_position && !segment.flags.any(Flags::RST) {
            (lane.stream.start, lane.stream.next, lane.has_position) = (segment.seq, segment.seq, true);
        }
        let timed = (lane.tap, lane.ttl) == (self.tap, self.ttl);
        let context = Context { ack_is_timely: context.ack_is_timely && timed, ..*context };
        let own = lane.stream.cover(segment, lane.print.ip_id, false, &context);
        let mut new_bytes = segment.len - standing.cover.repeated_bytes(segment);
        if Tally::concerns(segment, &own) {
            lane.stream.count(segment, &own, false, &context);
            let tally = self.stream.tally_mut();
            let repeated_before = tally.repeated_bytes;
            tally.raise_to(&lane.stream.tally());
            new_bytes = new_bytes.saturating_add((tally.repeated_bytes - repeated_before) as u32);
        }
        // What a lane has passed without showing, it never will show.
        if !standing.timely || (standing.newest && !own.jumped) {
            lane.owed = 0;
        }
        let counted = standing.is_new() || lane.owed == 0;
        lane.owed -= u32::from(!counted);
        if segment.flags.any(Flags::RST) && !counted {
            new_bytes = 0;
        }
        let seen =
            Seen { timed, data: Data::of(&own), ack: Ack::of(segment, lane.highest_ack()), moved: false };
        lanes.count_copy(!counted, segment.len.saturating_sub(new_bytes));
        (if timed { seen } else { Seen::default() }, counted)
    }
}
