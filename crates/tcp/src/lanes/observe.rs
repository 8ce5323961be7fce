//! A sighting's way through the lanes.

use crosstap_packet::{Flags, Segment, TapId};

use super::{Lane, Lanes};
use crate::mirror::{Copied, Print};
use crate::seen::{Ack, Data, Seen};
use crate::sender::{Sender, Shown};
use crate::seq::{self, MAX_WINDOW, after};
use crate::stream::{Context, Cover, Stream};
use crate::tally::Tally;

/// The unit of a lane's `lag`.
const LAG_UNIT_US: u32 = 4_000;

/// A segment, and its place among all that the direction's lanes have shown.
#[derive(Clone, Copy)]
pub(super) struct Sighting<'a> {
    pub segment: &'a Segment,
    pub print: Print,
    /// The index of its lane.
    pub at: usize,
    /// Its lane has shown nothing before.
    pub joins: bool,
    /// Its lane had not shown the direction's latest packets.
    pub was_behind: bool,
    /// Its own lane has shown nothing that follows it in sequence.
    pub in_order_on_lane: bool,
    /// Its own tap has shown nothing that follows it in sequence.
    pub in_order_here: bool,
    /// It comes soon enough after the latest packet to be a copy.
    pub timely: bool,
    /// Its acknowledgement or timestamp is beyond all that was seen.
    pub has_newer_numbers: bool,
    /// Its place in the union of the lanes.
    pub cover: Cover,
}

impl Sighting<'_> {
    /// Whether it was sent after everything seen so far.
    pub fn is_newest(&self) -> bool {
        self.has_newer_numbers || self.cover.ahead > 0 || self.cover.jumped
    }

    pub fn is_new(&self) -> bool {
        self.is_newest() || self.cover.has_news()
    }

    /// Whether it may be the first transmission of bytes whose retransmission a faster clock showed first.
    pub fn may_be_late_original(&self, sender: &Sender) -> bool {
        self.cover.repeated > 0
            && self.in_order_here
            && self.timely
            && !self.is_newest()
            && sender.stream.tally().refills() > 0
            && seq::end(self.segment) != sender.stream.next
    }
}

impl Sender {
    /// Whether a tap and TTL has lately shown an acknowledgement of this side's.
    pub fn has_lane(&self, tap: TapId, ttl: u8) -> bool {
        match &self.lanes {
            Some(lanes) => lanes.active().any(|lane| (lane.tap, lane.ttl) == (tap, ttl) && lane.has_ack),
            None => (self.tap, self.ttl) == (tap, ttl) && self.has(Shown::ACK),
        }
    }

    /// The analysis of a segment that may be a copy. Also returns whether it counts as a packet.
    pub fn observe_in_lanes(
        &mut self,
        tap: TapId,
        segment: &Segment,
        print: Print,
        context: &Context,
    ) -> (Seen, bool) {
        let mut lanes = self.take_lanes();
        let outcome = match lanes.find(tap, segment.ttl) {
            Some(at) => match lanes.mirrored(at, segment, self, context) {
                Copied::Nothing => self.observe_in_lane(&mut lanes, at, segment, print, context),
                Copied::Head(head) if head < seq::span(segment) => {
                    lanes.count_copy(false, head.min(segment.len));
                    let (seq, len) = (segment.seq.wrapping_add(head), segment.len.saturating_sub(head));
                    self.observe_in_lane(&mut lanes, at, &Segment { seq, len, ..*segment }, print, context)
                }
                copied => {
                    lanes.count_copy(copied == Copied::Packet, segment.len);
                    (Seen::default(), false)
                }
            },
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
        let (tap, ttl) = (lanes.list[at].tap, lanes.list[at].ttl);
        if (self.tap, self.ttl) == (tap, 0) {
            self.ttl = ttl;
        }
        // A lane that is alone keeps no stream of its own: the direction's is the same.
        if lanes.active().count() == 1 {
            if lanes.list[at].active {
                lanes.list[at].note_latest(segment, print);
                return (self.observe_alone(segment, context), true);
            }
            lanes.list.iter_mut().filter(|lane| lane.active).for_each(|lane| lane.inherit(self));
        }
        let sighting = self.place(lanes, at, segment, print, context);
        lanes.weigh(&sighting, self);
        let joins_in_front = sighting.joins && sighting.is_newest() && sighting.cover.repeated == 0;
        let (mut seen, counted) = if lanes.in_series() && !joins_in_front {
            self.observe_in_series(lanes, &sighting, context)
        } else {
            (self.observe_in_parallel(&mut lanes.list[at], &sighting, context), true)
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

    /// Adds a segment to the union of the lanes.
    fn place<'a>(
        &mut self,
        lanes: &Lanes,
        at: usize,
        segment: &'a Segment,
        print: Print,
        context: &Context,
    ) -> Sighting<'a> {
        let own = &lanes.list[at];
        let joins = !own.active;
        let was_behind = (own.stream.next, own.ack) != (self.stream.next, self.ack);
        let shares_order = |lane: &&Lane| lane.tap == own.tap && (lane.ttl == own.ttl || !lanes.in_series());
        let is_past = |lane: &Lane| lane.has_position && after(lane.stream.next, segment.seq);
        let in_order_here = joins || !lanes.active().filter(shares_order).any(is_past);
        let lagging = own.has_position && seq::distance(segment.seq, own.stream.next) <= MAX_WINDOW;
        Sighting {
            segment,
            print,
            at,
            joins,
            was_behind,
            in_order_on_lane: joins || !is_past(own),
            in_order_here,
            timely: self.is_timely(segment, context.lag_us),
            has_newer_numbers: self.has_older_numbers_than(segment),
            cover: self.cover(segment, lagging, context),
        }
    }

    fn observe_in_parallel(&mut self, lane: &mut Lane, sighting: &Sighting, context: &Context) -> Seen {
        let Sighting { segment, mut cover, in_order_here, joins, .. } = *sighting;
        // A hole is as much younger than it looks as this lane's clock trails the one that opened it.
        match &mut cover.opener {
            Some(opener) if in_order_here => {
                let lag_us = seq::clock(segment).wrapping_sub(opener.time_us).min(context.lag_us);
                lane.lag = u8::try_from(lag_us / LAG_UNIT_US).unwrap_or(u8::MAX);
            }
            Some(opener) => {
                let without_lag = opener.time_us.wrapping_add(u32::from(lane.lag) * LAG_UNIT_US);
                opener.time_us = seq::earlier(without_lag, seq::clock(segment));
            }
            None if sighting.is_newest() => lane.lag = 0,
            None => {}
        }
        if sighting.may_be_late_original(self) {
            self.stream.edit_tally(|tally| tally.repeats = tally.repeats.saturating_add(1));
        } else {
            let ack_is_timely = context.ack_is_timely && lane.tap == self.tap;
            self.stream.count(
                segment,
                &cover,
                in_order_here,
                &Context { ack_is_timely, newest: None, ..*context },
            );
        }
        let ack = Ack::of(segment, lane.highest_ack());
        if joins && sighting.is_newest() {
            lane.inherit(self);
        } else if !segment.flags.any(Flags::RST) {
            if !lane.has_position {
                (lane.stream, lane.has_position) = (Stream::at(segment.seq), true);
            }
            lane.stream.next = seq::later(lane.stream.next, seq::end(segment));
        }
        if sighting.is_newest() {
            lane.owed = 0;
        } else if joins {
            lane.owed = u32::MAX;
        }
        let fills_in_order = in_order_here && cover.has_news() && cover.repeated == 0;
        let data = if fills_in_order { Data::InOrder } else { Data::of(&cover) };
        // A first packet with another TTL may have been injected on the way.
        Seen { timed: lane.tap == self.tap && (lane.ttl == self.ttl || !joins), data, ack, moved: false }
    }

    fn observe_in_series(
        &mut self,
        lanes: &mut Lanes,
        sighting: &Sighting,
        context: &Context,
    ) -> (Seen, bool) {
        let segment = sighting.segment;
        let lane = &mut lanes.list[sighting.at];
        if sighting.joins {
            // A follower that is there from the start will show all that was counted; a later one, an unknown part.
            let from_start = segment.flags.any(Flags::SYN)
                || seq::clock(segment).wrapping_sub(context.origin.time_us) <= context.lag_us;
            lane.stream
                .edit_tally(|tally| *tally = if from_start { Tally::default() } else { self.stream.tally() });
            lane.owed = u32::try_from(self.sightings.wrapping_sub(lanes.copies)).unwrap_or(u32::MAX);
        }
        if !lane.has_position && !segment.flags.any(Flags::RST) {
            (lane.stream.start, lane.stream.next, lane.has_position) = (segment.seq, segment.seq, true);
        }
        let timed = (lane.tap, lane.ttl) == (self.tap, self.ttl);
        // The direction's silence was broken by the leader, which has judged any keep-alive by it.
        let silence_us = if lane.missed > 0 { u32::MAX } else { context.silence_us };
        let context = Context {
            ack_is_timely: context.ack_is_timely && timed,
            peer_lacks_sack: context.peer_lacks_sack && timed,
            silence_us,
            newest: None,
            ..*context
        };
        lane.stream.follow_jump_of(&self.stream, segment);
        let own = lane.stream.cover(segment, lane.print.ip_id, false, &context);
        let mut new_bytes = segment.len - sighting.cover.repeated_bytes(segment);
        if Tally::concerns(segment, &own) {
            lane.stream.count(segment, &own, false, &context);
            let repeated_before = self.stream.tally().repeated_bytes;
            self.stream.edit_tally(|tally| tally.raise_to(&lane.stream.tally()));
            new_bytes =
                new_bytes.saturating_add((self.stream.tally().repeated_bytes - repeated_before) as u32);
        }
        let counted = !lane.is_owed(sighting.is_new(), sighting.timely);
        lane.settle(!counted, !sighting.timely || (sighting.is_newest() && !own.jumped));
        if segment.flags.any(Flags::RST) && !counted {
            new_bytes = 0;
        }
        let seen =
            Seen { timed, data: Data::of(&own), ack: Ack::of(segment, lane.highest_ack()), moved: false };
        lanes.count_copy(!counted, segment.len.saturating_sub(new_bytes));
        (if timed { seen } else { Seen::default() }, counted)
    }
}
