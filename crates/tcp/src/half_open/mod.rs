//! A handshake without data, in 36 bytes.
//!
//! It holds the regular patterns only: a SYN, a SYN-ACK or refusal, retries of them and the client's reset,
//! with each direction at up to three taps in series. Anything else needs the full state.

mod expand;
mod packing;
mod record;

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};

use self::packing::{
    Head, Leg, MAX_PACKETS, MAX_SIGHTINGS, MAX_TAPS, REPLY_BITS, SPAN_BITS, Stamp, TAP_BITS, TIME_BITS,
    TTL_BITS,
};
use crate::codec::{Reader, get_array};
use crate::mirror::{COPY_US, LATE_COPY_US, is_bare};
use crate::sender::{is_ordinary, is_refusal};
use crate::tail::is_linux_syn;
use crate::tally::Mss;
use crate::{Connection, Fit, Rules};

const CLIENT: usize = 0;
const SERVER: usize = 1;
const UNTIMED: u64 = (1 << REPLY_BITS) - 1;

/// A connection that has shown nothing but a SYN, its answer and their retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct HalfOpen {
    head: Head,
    legs: [Leg; 2],
    /// The server's is the sequence number of its reset if it refused.
    isns: [u32; 2],
    /// From the first packet to the last, below a part of the reply's delay.
    span: u32,
}

const _: () = assert!(size_of::<HalfOpen>() == 36);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Syn,
    SynAck,
    Refusal,
    Abandonment,
}

/// How a sighting relates to its leg's latest round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Repeat {
    Differs,
    Copy {
        same_ttl: bool,
    },
    /// It counts as a retry until a mirror shows itself.
    QuickRetry,
    Retry,
}

impl Step {
    #[inline]
    fn of(segment: &Segment) -> Option<Step> {
        let flags = Flags(segment.flags.0 & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0);
        let step = match flags {
            Flags::SYN if segment.window != 0 => Step::Syn,
            Flags::RST => Step::Abandonment,
            _ if flags == Flags::SYN | Flags::ACK && segment.window != 0 => Step::SynAck,
            _ if flags == Flags::RST | Flags::ACK => Step::Refusal,
            _ => return None,
        };
        (segment.len == 0 && !segment.marks.any(Marks::RESTAMPED | Marks::DSACK)).then_some(step)
    }

    #[inline]
    fn leg(self) -> usize {
        if matches!(self, Step::SynAck | Step::Refusal) { SERVER } else { CLIENT }
    }

    /// The client's initial sequence number, as a segment of this step gives it.
    #[inline]
    fn client_isn(self, segment: &Segment) -> u32 {
        match self {
            Step::Syn => segment.seq,
            Step::Abandonment => segment.seq.wrapping_sub(1),
            Step::SynAck | Step::Refusal => segment.ack.wrapping_sub(1),
        }
    }
}

impl HalfOpen {
    /// `None` unless the segment is a SYN or its answer.
    #[inline]
    pub fn open(tap: TapId, segment: &Segment, _rules: &Rules) -> Option<HalfOpen> {
        let step = Step::of(segment).filter(|&step| match step {
            Step::Abandonment => false,
            Step::Refusal => is_refusal(segment),
            Step::Syn | Step::SynAck => true,
        })?;
        if segment.time_us >> TIME_BITS != 0 || tap >> TAP_BITS != 0 {
            return None;
        }
        let from_server = step.leg() == SERVER;
        let mut head = Head::default();
        head.set_first_us(segment.time_us);
        head.set_client_is_high(((segment.sender == Side::High) != from_server).into());
        head.set_server_first(from_server.into());
        head.set_server_last(from_server.into());
        head.set_refused((step == Step::Refusal).into());
        let mut legs = [Leg::default(); 2];
        legs[step.leg()] = first_round(tap, segment);
        let isns = [step.client_isn(segment), if from_server { segment.seq } else { 0 }];
        Some(HalfOpen { head, legs, isns, span: 0 })
    }

    /// Takes in a segment if it can. If not, nothing changes: promote the connection, and ask that one.
    #[inline]
    pub fn try_observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        self.after(tap, segment, rules).map(|next| *self = next).is_some()
    }

    /// The same as [`Connection::fit`] of the promoted connection.
    pub fn fit(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        let (head, [client, server], [client_isn, server_isn]) = (self.head, self.legs, self.isns);
        if rules.has_expired(self.last_seen_us(), segment.time_us) {
            return None;
        }
        let from_client = segment.sender == self.client();
        let completes = is_ordinary(segment)
            && from_client
            && server.packets() > 0
            && (segment.seq, segment.ack) == (client_isn.wrapping_add(1), server_isn.wrapping_add(1))
            && head.refused() == 0;
        match Step::of(segment) {
            _ if completes => Some(Fit::EXACT),
            Some(step) if self.is_its(step, segment) => Some(Fit::EXACT),
            Some(Step::Syn) if from_client && client.packets() > 0 => None,
            _ => self.expand(rules).fit(tap, segment, rules),
        }
    }

    pub fn promote(&self, _rules: &Rules) -> Connection {
        Connection::opening(*self)
    }

    #[inline]
    pub fn first_seen_us(&self) -> u64 {
        self.head.first_us()
    }

    #[inline]
    pub fn last_seen_us(&self) -> u64 {
        self.first_seen_us() + u64::from(self.span & ((1 << SPAN_BITS) - 1))
    }

    /// Appends the state, in the format of [`crate::STATE_VERSION`]. A lone SYN takes 21 bytes.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (head, [client, server], [client_isn, server_isn], span) =
            (self.head, self.legs, self.isns, self.span);
        let mut bytes = [0; 37];
        bytes[1..9].copy_from_slice(&head.0.to_le_bytes());
        bytes[9..17].copy_from_slice(&client.0.to_le_bytes());
        bytes[17..21].copy_from_slice(&client_isn.to_le_bytes());
        bytes[21..25].copy_from_slice(&span.to_le_bytes());
        bytes[25..33].copy_from_slice(&server.0.to_le_bytes());
        bytes[33..].copy_from_slice(&server_isn.to_le_bytes());
        // The parts that a lone SYN leaves at zero come last, and are left off.
        let len = if server.0 != 0 || server_isn != 0 {
            37
        } else if span != 0 {
            25
        } else {
            21
        };
        bytes[0] = len;
        let end = out.len() + usize::from(len);
        out.extend_from_slice(&bytes);
        out.truncate(end);
    }

    /// Reads what [`HalfOpen::encode`] wrote in `version`, and moves `input` past it.
    pub fn decode(input: &mut &[u8], version: u8) -> Option<HalfOpen> {
        let len = *input.first().filter(|len| [21, 25, 37].contains(len))?;
        let (stored, rest) = input.split_at_checked(len.into())?;
        *input = rest;
        let mut bytes = [0; 37];
        bytes[..stored.len()].copy_from_slice(stored);
        let input = &mut Reader { bytes: &bytes[1..], version };
        let (head, client) = (u64::from_le_bytes(get_array(input)?), u64::from_le_bytes(get_array(input)?));
        let (client_isn, span) =
            (u32::from_le_bytes(get_array(input)?), u32::from_le_bytes(get_array(input)?));
        let (server, server_isn) =
            (u64::from_le_bytes(get_array(input)?), u32::from_le_bytes(get_array(input)?));
        let mut legs = [Leg(client), Leg(server)];
        if version == 1 {
            // This was the TTL's highest bit.
            legs.iter_mut().for_each(|leg| leg.set_is_linux(0));
        }
        Some(HalfOpen { head: Head(head), legs, isns: [client_isn, server_isn], span })
    }

    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.head.refused() | self.head.abandoned() == 1
    }

    #[inline]
    fn client(&self) -> Side {
        if self.head.client_is_high() == 1 { Side::High } else { Side::Low }
    }

    /// From the first packet to the other side's first one.
    #[inline]
    fn reply_us(&self) -> u64 {
        let [client, server] = self.legs;
        u64::from(self.span >> SPAN_BITS)
            | client.reply_part() << 4
            | server.reply_part() << 10
            | self.head.reply_part() << 16
    }

    #[inline]
    fn is_its(&self, step: Step, segment: &Segment) -> bool {
        let [client_isn, _] = self.isns;
        (segment.sender == self.client()) == (step.leg() == CLIENT) && step.client_isn(segment) == client_isn
    }

    /// What a segment is if its tap has already shown the leg's latest round, at most `repeat_us` ago.
    #[inline]
    fn judge_repeat(&self, at: usize, segment: &Segment, repeat_us: u64) -> Repeat {
        let (leg, client) = (self.legs[at], self.legs[CLIENT]);
        // Only the latest TTL is kept. If that may be another tap's, a difference proves nothing. But a mirror
        // that is wrongly assumed would take a bare sender's quick retransmissions for copies.
        let may_be_mirror = leg.tap_count() > 1 && !is_bare(segment);
        let same_ttl = u64::from(segment.ttl) % (1 << TTL_BITS) == leg.ttl() || may_be_mirror;
        if repeat_us <= u64::from(if same_ttl { COPY_US } else { LATE_COPY_US }) {
            return Repeat::Copy { same_ttl };
        }
        if repeat_us > LATE_COPY_US.into() || leg.stamp() != Stamp::of(segment) {
            return Repeat::Retry;
        }
        // A bare packet is sent again this soon only by a client that got a challenge ACK, or by a server whose
        // timer and a resent SYN coincide.
        let may_be_one_syn = client.packets() <= 1 || client.stamp() == Stamp::QUICK_RETRY;
        let is_first_answer = at == SERVER && (may_be_one_syn || client.mirrored() > leg.mirrored());
        let lacks_copy = leg.mirrored() == 1 && leg.sightings() < 2 * leg.packets() * leg.tap_count();
        match leg.stamp() != Stamp::BARE || (is_first_answer && leg.packets() == 1) || lacks_copy {
            true => Repeat::Copy { same_ttl },
            false if at == CLIENT && leg.packets() == 1 && leg.mirrored() == 0 => Repeat::QuickRetry,
            false => Repeat::Retry,
        }
    }

    /// The state after a segment, if the pattern stays regular.
    #[inline]
    fn after(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<HalfOpen> {
        let step = Step::of(segment).filter(|&step| self.is_its(step, segment))?;
        let (mut head, mut legs, mut isns) = (self.head, self.legs, self.isns);
        let span_us =
            segment.time_us.checked_sub(head.first_us()).filter(|span_us| span_us >> SPAN_BITS == 0)?;
        let since_us = segment.time_us.checked_sub(self.last_seen_us())?;
        if since_us >= rules.idle_timeout_us || tap >> TAP_BITS != 0 {
            return None;
        }
        let (at, mut reply_us) = (step.leg(), self.reply_us());
        if legs[at].packets() == 0 {
            if step == Step::Abandonment || head.abandoned() == 1 {
                return None;
            }
            if at == SERVER {
                isns[SERVER] = segment.seq;
                head.set_refused((step == Step::Refusal).into());
            }
            legs[at] = first_round(tap, segment);
            reply_us = span_us.min(UNTIMED);
        } else {
            let latest = match (at, head.refused(), head.abandoned()) {
                (SERVER, 1, _) => Step::Refusal,
                (SERVER, ..) => Step::SynAck,
                (_, _, 1) => Step::Abandonment,
                _ => Step::Syn,
            };
            let abandons = (latest, step) == (Step::Syn, Step::Abandonment);
            if (step != latest && !abandons) || (at == SERVER && segment.seq != isns[SERVER]) {
                return None;
            }
            let leg_age_us =
                if head.server_first() == at as u64 { span_us } else { span_us.saturating_sub(reply_us) };
            let waited_us = if legs[at].packets() == 1 { leg_age_us } else { since_us };
            // The time since this leg's last sighting is only known if the other leg has not come between.
            // At a known mirror, the latest round's own stamp stands in for it.
            let is_latest_round =
                legs[at].mirrored() == 1 && !is_bare(segment) && legs[at].stamp() == Stamp::of(segment);
            let repeat_us =
                if head.server_last() == at as u64 || is_latest_round { since_us } else { leg_age_us };
            let repeat = if abandons { Repeat::Differs } else { self.judge_repeat(at, segment, repeat_us) };
            legs[at] = next_sighting(legs[at], tap, segment, repeat, waited_us <= rules.lag_us().into())?;
            head.set_abandoned(head.abandoned() | u64::from(abandons));
        }
        head.set_server_last(at as u64);
        head.set_reply_part(reply_us >> 16);
        legs[SERVER].set_reply_part(reply_us >> 10);
        legs[CLIENT].set_reply_part(reply_us >> 4);
        Some(HalfOpen { head, legs, isns, span: span_us as u32 | (reply_us as u32) << SPAN_BITS })
    }
}

#[inline]
fn first_round(tap: TapId, segment: &Segment) -> Leg {
    let mut leg = Leg::default();
    leg.set_taps(tap.into());
    leg.set_tap_count(1);
    leg.set_stamp(Stamp::of(segment));
    leg.set_shown_at(1);
    leg.set_packets(1);
    leg.set_sightings(1);
    leg.set_is_linux((segment.flags.any(Flags::SYN) & is_linux_syn(segment)).into());
    leg.set_mss(Mss::of(segment.mss).0.into());
    leg.set_ttl(segment.ttl.into());
    leg
}

/// A leg after one more sighting: a copy at another tap, a mirror's copy, or a new round. `timely` says
/// that a copy at another tap is still possible.
fn next_sighting(mut leg: Leg, tap: TapId, segment: &Segment, repeat: Repeat, timely: bool) -> Option<Leg> {
    let differs = repeat == Repeat::Differs;
    let index = (0..leg.tap_count()).find(|&index| leg.tap(index) == tap).unwrap_or(leg.tap_count());
    let shown_here = leg.shown_at() >> index & 1 == 1;
    if leg.sightings() == MAX_SIGHTINGS {
        return None;
    }
    if index == leg.tap_count() {
        if differs || !timely || index == MAX_TAPS || leg.packets() > 1 {
            return None;
        }
        leg.set_tap(index, tap);
        leg.set_tap_count(index + 1);
    } else if !shown_here {
        if differs || !timely {
            return None;
        }
    } else if let Repeat::Copy { same_ttl } = repeat {
        leg.set_mirrored(leg.mirrored() | u64::from(same_ttl));
    } else {
        if !leg.is_shown_everywhere() || leg.packets() == MAX_PACKETS {
            return None;
        }
        leg.set_packets(leg.packets() + 1);
        leg.set_shown_at(0);
        leg.set_stamp(if repeat == Repeat::QuickRetry { Stamp::QUICK_RETRY } else { Stamp::of(segment) });
    }
    leg.set_shown_at(leg.shown_at() | 1 << index);
    leg.set_sightings(leg.sightings() + 1);
    leg.set_ttl(segment.ttl.into());
    Some(leg)
}

#[cfg(test)]
mod tests;
