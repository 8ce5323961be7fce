//! A server whose sequence numbers come in more than one numbering.
//!
//! A SYN proxy, or a firewall that randomises initial sequence numbers, shifts the server's numbers between
//! two taps. A repeated SYN can draw SYN-ACKs with different ones. Either way the client's ISN stays, so it
//! is one connection, and each segment is translated into the numbering that was seen first.

use std::collections::VecDeque;

use crosstap_packet::{Flags, FlowKey, Marks, Segment, Side, TapId};
use crosstap_record::Record;

use crate::Rules;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::fit::timestamps::Timestamps;
use crate::fit::{ANSWER, CLOSE};
use crate::segment_kinds::is_ordinary;
use crate::seq::{MAX_JUMP, SegmentExt, SeqNumber};
use crate::stored::{Stored, stored_struct};

const MAX_NUMBERINGS: usize = 8;
const MAX_VIEWS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shifts {
    server: Side,
    /// The first is the one that the connection is tracked in.
    numberings: VecDeque<Numbering>,
    views: VecDeque<VantageNumbering>,
    /// The numbering that the record reports: the first with a SYN-ACK that a later segment was in.
    reported: Option<u8>,
    /// A proxy made the handshake with each end, so it did not time the whole path.
    proxied: bool,
    /// The latest segment was a step of a handshake.
    in_handshake: bool,
}

/// One set of the server's sequence numbers, as its offset from the first set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Numbering {
    offset: u32,
    /// Without a SYN-ACK, the offset assumes that the client's first acknowledgement was of the SYN alone.
    has_syn_ack: bool,
    is_acknowledged: bool,
}

/// Which numbering one direction uses at one vantage. This decides between numberings that are too close to
/// tell apart by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct VantageNumbering {
    sender: Side,
    tap: TapId,
    ttl: u8,
    numbering: u8,
    /// It has shown more than SYN-ACKs.
    is_settled: bool,
}

stored_struct!(Shifts { server, numberings, views, reported, proxied, in_handshake });
stored_struct!(Numbering { offset, has_syn_ack, is_acknowledged });
stored_struct!(VantageNumbering { sender, tap, ttl, numbering, is_settled });

/// The server's side, if a segment is in a new numbering or is a proxy's SYN.
#[inline]
pub fn shifted_side(full: &FullState, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Side> {
    let (sender, peer) = full.pair(segment.sender);
    if !segment.flags.any(Flags::SYN) {
        return acknowledges_other_syn_ack(full, tap, segment, rules).then_some(segment.sender.other());
    }
    if segment.flags.any(Flags::RST) || full.mismatch(tap, segment, rules).is_none() {
        return None;
    }
    if !segment.flags.any(Flags::ACK) {
        return is_proxy_syn(full, tap, segment, rules).then_some(segment.sender.other());
    }
    let is_new = if sender.has(SeenFlags::SYN_ACK) {
        segment.seq() != sender.stream.start && !sender.has(SeenFlags::SYN)
    } else {
        !sender.has(SeenFlags::POSITION)
            && peer.has(SeenFlags::PLAIN_ACK)
            && peer.stream.start + peer.has(SeenFlags::SYN).into() == segment.ack()
            && peer.first_ack - segment.end() > CLOSE
    };
    is_new.then_some(segment.sender)
}

/// Whether the client's first acknowledgement at some tap has nothing to do with the known numbers.
#[inline]
fn acknowledges_other_syn_ack(full: &FullState, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
    let (client, server) = full.pair(segment.sender);
    let follows_syn = match client.has(SeenFlags::SYN) {
        true => segment.seq() == client.stream.start + 1,
        false => server.has(SeenFlags::SYN_ACK) && segment.seq() == server.first_ack,
    };
    if !follows_syn || !is_ordinary(segment) || server.has(SeenFlags::RIVAL_ISNS) {
        return false;
    }
    let is_far_from = |number: SeqNumber, reach| segment.ack().distance_to(number) > reach;
    let silence = segment.time.saturating_since(full.last);
    // After a longer silence, the taps may just have missed a large transfer.
    if client.has(SeenFlags::PLAIN_ACK) {
        is_other_view(client, tap, segment)
            && silence <= rules.lag()
            && is_far_from(client.ack, MAX_JUMP)
            && is_far_from(first_number(server, client), MAX_JUMP)
            && is_far_from(server.stream.next, MAX_JUMP)
    } else {
        server.has(SeenFlags::SYN_ACK)
            && silence <= ANSWER + rules.lag()
            && (server.stream.start.is_after(segment.ack()) && server.start_is_comparable()
                || is_far_from(server.stream.next, CLOSE))
            && segment.ack() - server.stream.start > CLOSE
            && !server.has_lately_sent(segment.ack())
    }
}

/// A proxy's own SYN has the client's ISN and a later timestamp. No client repeats its SYN so soon, or after
/// the handshake.
fn is_proxy_syn(full: &FullState, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
    let (client, server) = full.pair(segment.sender);
    let is_early = segment.time.saturating_since(full.first) <= rules.lag();
    let is_traceroute = (tap, segment.ttl) == (client.tap, client.ttl.wrapping_add(1));
    client.has(SeenFlags::SYN)
        && !server.has(SeenFlags::SYN)
        && is_other_view(client, tap, segment)
        && !is_traceroute
        && (is_early || client.has(SeenFlags::PLAIN_ACK))
        && (client.has_older_numbers_than(segment) || full.timestamps(segment) == Timestamps::OtherClock)
}

/// Whether a SYN-ACK is the first one again, from the other side of a firewall that one tap mirrors. The
/// compact state keeps no TTL to show it, but a server draws another ISN only for another SYN.
pub fn is_shifted_copy(full: &FullState, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
    let (server, client) = full.pair(segment.sender);
    segment.flags.any(Flags::SYN)
        && segment.len == 0
        && server.has(SeenFlags::SYN_ACK)
        && (server.tap, server.ttl) == (tap, 0)
        && client.stream.counters().retransmissions <= server.stream.counters().retransmissions
        && full.silence(server, segment) <= rules.lag()
        && shifted_side(full, tap, segment, rules).is_some()
}

fn is_other_view(sender: &HalfConnection, tap: TapId, segment: &Segment) -> bool {
    tap != sender.tap || (sender.ttl != 0 && segment.ttl != sender.ttl)
}

/// The number that follows the server's SYN, in the first numbering.
fn first_number(server: &HalfConnection, client: &HalfConnection) -> SeqNumber {
    if server.has(SeenFlags::SYN_ACK) { server.stream.start + 1 } else { client.first_ack }
}

impl Shifts {
    pub(super) fn new(full: &FullState, side: Side) -> Shifts {
        let (server, client) = full.pair(side);
        let (has_syn_ack, is_acknowledged) =
            (server.has(SeenFlags::SYN_ACK), client.has(SeenFlags::PLAIN_ACK));
        Shifts {
            server: side,
            numberings: [Numbering { offset: 0, has_syn_ack, is_acknowledged }].into(),
            views: VecDeque::new(),
            reported: (has_syn_ack && is_acknowledged).then_some(0),
            proxied: false,
            in_handshake: false,
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.numberings.capacity() * size_of::<Numbering>()
            + self.views.capacity() * size_of::<VantageNumbering>()
    }

    /// The segment as it would be in the first numbering.
    pub(super) fn translate(&self, full: &FullState, tap: TapId, segment: &Segment) -> Segment {
        self.translate_from(self.numbering_of(full, tap, segment), full, segment)
    }

    /// Notes what a segment says about the numberings, and translates it.
    pub(super) fn learn(
        &mut self,
        full: &mut FullState,
        tap: TapId,
        segment: &Segment,
        rules: &Rules,
    ) -> Segment {
        let (is_syn, from_server) = (segment.flags.any(Flags::SYN), segment.sender == self.server);
        let mut at = self.numbering_of(full, tap, segment);
        let translated = self.translate_from(at, full, segment);
        self.in_handshake = is_syn;
        if segment.flags.any(Flags::RST) || (is_syn && full.mismatch(tap, segment, rules).is_none()) {
            return translated;
        }
        if !segment.flags.any(Flags::ACK) {
            if is_syn && !from_server && is_proxy_syn(full, tap, segment, rules) {
                self.proxied = true;
                return without_timestamps(segment);
            }
            return translated;
        }
        let is_new_view = !self.views.iter().any(|view| view.shows(segment.sender, tap, segment.ttl))
            && is_other_view(full.pair(segment.sender).0, tap, segment);
        if is_syn && from_server {
            self.follow_early_ack(full, segment);
            at = self.add_syn_ack(full, segment);
            // A proxy keeps its window closed until the server has answered.
            let is_closed =
                segment.window == 0 || full.pair(self.server).0.stream.counters().zero_windows > 0;
            self.proxied |= at != 0 && is_closed;
        } else if !from_server && acknowledges_other_syn_ack(full, tap, &translated, rules) {
            let (server, client) = full.pair(self.server);
            at = self.add(segment.ack() - first_number(server, client), full);
            self.in_handshake = true;
        }
        if let Some(numbering) = self.numberings.get_mut(usize::from(at)).filter(|_| !is_syn) {
            numbering.is_acknowledged |= !from_server;
            self.reported = self.reported.or(numbering.has_syn_ack.then_some(at));
        }
        if !self.note_view(VantageNumbering {
            sender: segment.sender,
            tap,
            ttl: segment.ttl,
            numbering: at,
            is_settled: !is_syn,
        }) {
            full.mark_ambiguous();
        }
        let translated = self.translate_from(at, full, segment);
        // The server's SYN-ACK is stamped later than the proxy's, and is no retransmission of it.
        if is_syn && is_new_view && at != 0 { without_timestamps(&translated) } else { translated }
    }

    /// After each segment, tells `full` how far its handshake is to be believed.
    pub(super) fn limit_handshake_claims(&self, full: &mut FullState) {
        let any = |test: fn(&Numbering) -> bool| self.numberings.iter().any(test);
        let is_assumed = self.numberings.len() > 1
            && any(|numbering| numbering.is_acknowledged)
            && !any(|numbering| numbering.has_syn_ack && numbering.is_acknowledged);
        full.halves[self.server.other() as usize].seen.set(SeenFlags::ASSUMED_SHIFT, is_assumed);
        // The server's segments from two sides are then told from their copies by that guess alone.
        let mut shown = self.views.iter().filter(|view| view.sender == self.server && view.is_settled);
        if is_assumed && shown.next().is_some_and(|first| shown.any(|view| view.numbering != first.numbering))
        {
            full.mark_ambiguous();
        }
        // With each direction tapped on its own side, a proxy cannot be told from a firewall.
        if self.in_handshake && (self.proxied || is_assumed) {
            full.rtt = Default::default();
            for sender in &mut full.halves {
                sender.sample = Default::default();
                sender.seen.insert(SeenFlags::SYN_UNTIMED);
            }
        }
    }

    /// Gives the record sequence numbers that the server's segments really had.
    pub(super) fn restore_numbers(&self, key: &FlowKey, record: &mut Record) {
        let announced = || self.numberings.iter().find(|numbering| numbering.has_syn_ack);
        let numbering = self.reported.and_then(|at| self.numberings.get(usize::from(at))).or_else(announced);
        let direction =
            if record.server == key.endpoint(self.server) { &mut record.s2c } else { &mut record.c2s };
        for number in [&mut direction.first_seq, &mut direction.last_seq].into_iter().flatten() {
            *number = number.wrapping_add(numbering.map_or(0, |numbering| numbering.offset));
        }
    }

    fn numbering_of(&self, full: &FullState, tap: TapId, segment: &Segment) -> u8 {
        let (server, client) = full.pair(self.server);
        let number = if segment.sender == self.server { segment.seq() } else { segment.ack() };
        let first = first_number(server, client);
        let distance_in = |at: u8| {
            let number = number - self.offset(at);
            let next = if server.has(SeenFlags::POSITION) { server.stream.next } else { client.ack };
            number.distance_to(first).min(number.distance_to(next))
        };
        let nearest = (0..self.numberings.len() as u8).min_by_key(|&at| distance_in(at)).unwrap_or(0);
        match self.views.iter().find(|view| view.shows(segment.sender, tap, segment.ttl)) {
            Some(view) if !view.is_settled && distance_in(nearest) == 0 => nearest,
            // A mirror of a transparent firewall's both sides shows two numberings with one TTL. Otherwise a
            // number that is far from all of them has followed a gap.
            Some(view) if distance_in(view.numbering) <= CLOSE || distance_in(nearest) > MAX_JUMP => {
                view.numbering
            }
            _ => nearest,
        }
    }

    fn offset(&self, at: u8) -> u32 {
        self.numberings.get(usize::from(at)).map_or(0, |numbering| numbering.offset)
    }

    fn translate_from(&self, at: u8, full: &FullState, segment: &Segment) -> Segment {
        let offset = self.offset(at);
        // Proxies shift the timestamps as well.
        let mut translated = match full.timestamps(segment) {
            Timestamps::OtherClock | Timestamps::OtherEcho => without_timestamps(segment),
            _ => *segment,
        };
        if segment.sender == self.server {
            translated.seq = (segment.seq() - offset).0;
        } else if segment.flags.any(Flags::ACK) {
            translated.ack = (segment.ack() - offset).0;
            if segment.marks.any(Marks::SACK) {
                translated.sack_start = (segment.sack_start() - offset).0;
                translated.sack_end = (segment.sack_end() - offset).0;
            }
        }
        translated
    }

    /// The client's acknowledgement of this SYN-ACK was stamped before it, and was close enough to an earlier
    /// SYN-ACK to be taken for that one's. So the first numbering is this one's.
    fn follow_early_ack(&mut self, full: &mut FullState, segment: &Segment) {
        let (server, client) = full.pair(self.server);
        let (earlier, next) = (first_number(server, client), segment.seq() + 1);
        let is_early =
            client.has(SeenFlags::PLAIN_ACK) && client.first_ack == next && !server.has(SeenFlags::PLAIN_ACK);
        if is_early && earlier != next && self.numberings.len() == 1 {
            full.halves[self.server as usize].adopt_isn(next);
            self.numberings.push_back(Numbering {
                offset: earlier - next,
                has_syn_ack: true,
                is_acknowledged: false,
            });
        }
    }

    /// Finds or adds a SYN-ACK's numbering. It corrects an offset that an acknowledgement only suggested.
    fn add_syn_ack(&mut self, full: &mut FullState, segment: &Segment) -> u8 {
        let (server, client) = full.pair(self.server);
        let is_first = !server.has(SeenFlags::SYN_ACK) && !client.has(SeenFlags::ACK);
        let offset = (segment.seq() + 1) - first_number(server, client);
        let known = self.numberings.iter().position(|known| match known.has_syn_ack {
            true => known.offset == offset,
            false => is_first || known.offset.wrapping_sub(offset) <= CLOSE,
        });
        let at = known.map_or_else(|| self.add(offset, full), |at| at as u8);
        if let Some(numbering) = self.numberings.get_mut(usize::from(at)) {
            numbering.has_syn_ack = true;
            numbering.offset = if at == 0 { 0 } else { offset };
        }
        at
    }

    /// The latest of too many SYN-ACKs is the likeliest to be taken up.
    fn add(&mut self, offset: u32, full: &mut FullState) -> u8 {
        let drops_used = self.numberings.get(MAX_NUMBERINGS - 1).is_some_and(|last| last.is_acknowledged);
        full.halves[self.server as usize].seen |= SeenFlags::OVERFLOW.only_if(drops_used);
        self.numberings.truncate(MAX_NUMBERINGS - 1);
        self.numberings.push_back(Numbering { offset, ..Numbering::default() });
        self.numberings.len() as u8 - 1
    }

    fn are_apart(&self, one: u8, other: u8) -> bool {
        SeqNumber(self.offset(one)).distance_to(SeqNumber(self.offset(other))) > MAX_JUMP
    }

    /// Returns false if two numberings may be taken for each other: one view shows both, or cannot be kept.
    fn note_view(&mut self, new: VantageNumbering) -> bool {
        let Some(at) = self.views.iter().position(|view| view.shows(new.sender, new.tap, new.ttl)) else {
            let has_room = self.views.len() < MAX_VIEWS;
            self.views.extend(has_room.then_some(new));
            return has_room
                || (0..self.numberings.len() as u8)
                    .all(|at| at == new.numbering || self.are_apart(at, new.numbering));
        };
        let old = self.views[at];
        if new.is_settled || !old.is_settled {
            self.views[at] = new;
        }
        let is_announced = |view: VantageNumbering| {
            self.numberings.get(usize::from(view.numbering)).is_some_and(|n| n.has_syn_ack)
        };
        let are_apart = self.are_apart(old.numbering, new.numbering);
        old.numbering == new.numbering
            || (is_announced(new) && (!old.is_settled || !new.is_settled || (is_announced(old) && are_apart)))
    }
}

impl VantageNumbering {
    fn shows(&self, sender: Side, tap: TapId, ttl: u8) -> bool {
        (self.sender, self.tap, self.ttl) == (sender, tap, ttl)
    }
}

fn without_timestamps(segment: &Segment) -> Segment {
    let marks = Marks(segment.marks.0 & !Marks::TIMESTAMPS.0) | Marks::OPTIONS_CUT;
    Segment { marks, ts_val: 0, ts_ecr: 0, ..*segment }
}
