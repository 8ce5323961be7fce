//! A handshake without data, in 44 bytes, so that a SYN flood takes little memory.
//!
//! It holds the regular patterns only: a SYN, a SYN-ACK or refusal, retries of them and the client's reset,
//! with each direction at up to three taps in series. Anything else needs the full state.
//!
//! A *round* is one transmission of a packet, with all its sightings. A *refusal* is the reset that answers a
//! SYN to a closed port.

mod expand;
mod outline;
mod packing;
mod record;
mod single;

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_timing::{CaptureTime, Micros, ShortMicros};

use self::packing::{
    HeaderHash, MAX_PACKETS, MAX_SIGHTINGS, MAX_TAPS, PackedHalf, PackedHead, REPLY_BITS, SPAN_BITS,
    TAP_BITS, TIME_BITS, TTL_BITS,
};
use crate::dedup::same_tap::{COPY_DELAY, LATE_COPY_DELAY, lacks_id_and_timestamp};
use crate::dedup::vantages::TimedPassage;
use crate::segment_kinds::{is_linux_syn, is_next_probe, is_ordinary, is_refusal};
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::Mss;
use crate::stored::{StateReader, Stored, get_array};
use crate::{Connection, Fit, Rules};

pub use self::single::SingleSyn;

const CLIENT: usize = 0;
const SERVER: usize = 1;
/// Set in the stored length if the high bits of the taps follow. Stored since version 3.
const HAS_HIGH_TAPS: u8 = 0x80;
/// Set in the stored length if the SYN's passage follows. Stored since version 6.
const HAS_PASSAGE: u8 = 0x40;
const SPAN_MASK: u32 = (1 << SPAN_BITS) - 1;
/// Stands for any later reply. Its time is then known only as the last packet's, so no packet may follow it.
const UNTIMED: Micros = Micros::from_micros((1 << REPLY_BITS) - 1);

/// A retry this soon after a resent SYN-ACK has crossed it, since timers wait for a second (RFC 6298, section 2.1).
const CROSSING_RETRIES: Micros = Micros::from_millis(500);

/// A connection that has shown nothing but a SYN, its answer and their retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct HalfOpen {
    head: PackedHead,
    halves: [PackedHalf; 2],
    /// The server's is the sequence number of its reset if it refused.
    isns: [SeqNumber; 2],
    /// The low [`SPAN_BITS`] are the time from the first packet to the last. The rest is a part of
    /// `reply`.
    span: u32,
    /// The low [`SPAN_BITS`] are the time that the first SYN took to its last tap, and the rest is that tap's index.
    passage: u32,
}

const _: () = assert!(size_of::<HalfOpen>() == 44);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HandshakeStep {
    Syn,
    SynAck,
    Refusal,
    ClientReset,
}

/// How a sighting relates to its direction's latest round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Repeat {
    Differs,
    Copy {
        same_ttl: bool,
    },
    /// It counts as a retry until a mirror shows itself.
    QuickRetry,
    /// A later retry has come twice as well, so both that and the earlier quick one were copies.
    SecondQuickRetry,
    /// A retry that follows too closely to mean loss. Only the full state counts those.
    Queued,
    Retry,
}

impl HandshakeStep {
    #[inline]
    fn of(segment: &Segment) -> Option<HandshakeStep> {
        let flags = Flags(segment.flags.0 & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0);
        let step = match flags {
            Flags::SYN if segment.window != 0 => HandshakeStep::Syn,
            Flags::RST => HandshakeStep::ClientReset,
            _ if flags == Flags::SYN | Flags::ACK && segment.window != 0 => HandshakeStep::SynAck,
            _ if flags == Flags::RST | Flags::ACK => HandshakeStep::Refusal,
            _ => return None,
        };
        (segment.len == 0 && !segment.marks.any(Marks::RESTAMPED | Marks::DSACK)).then_some(step)
    }

    #[inline]
    fn half(self) -> usize {
        if matches!(self, HandshakeStep::SynAck | HandshakeStep::Refusal) { SERVER } else { CLIENT }
    }

    /// The client's initial sequence number, as a segment of this step gives it.
    #[inline]
    fn client_isn(self, segment: &Segment) -> SeqNumber {
        match self {
            HandshakeStep::Syn => segment.seq(),
            HandshakeStep::ClientReset => segment.seq() - 1,
            HandshakeStep::SynAck | HandshakeStep::Refusal => segment.ack() - 1,
        }
    }
}

impl HalfOpen {
    /// `None` unless the segment is a SYN or its answer.
    #[inline(always)]
    pub fn open(tap: TapId, segment: &Segment, _rules: &Rules) -> Option<HalfOpen> {
        let step = HandshakeStep::of(segment).filter(|&step| match step {
            HandshakeStep::ClientReset => false,
            HandshakeStep::Refusal => is_refusal(segment),
            HandshakeStep::Syn | HandshakeStep::SynAck => true,
        })?;
        if segment.time.as_micros() >> TIME_BITS != 0 || tap >> TAP_BITS != 0 {
            return None;
        }
        let from_server = step.half() == SERVER;
        let mut head = PackedHead::default();
        head.set_first_us(segment.time.as_micros());
        head.set_client_is_high(((segment.sender == Side::High) != from_server).into());
        head.set_server_first(from_server.into());
        head.set_server_last(from_server.into());
        head.set_refused((step == HandshakeStep::Refusal).into());
        let mut halves = [PackedHalf::default(); 2];
        halves[step.half()] = first_round(tap, segment);
        let isns = [step.client_isn(segment), if from_server { segment.seq() } else { SeqNumber(0) }];
        Some(HalfOpen { head, halves, isns, span: 0, passage: 0 })
    }

    /// Takes in a segment if it can. If not, nothing changes: promote the connection, and ask that one.
    #[inline]
    pub fn try_observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        self.observe_if_regular(tap, segment, rules).is_some()
    }

    /// The same as [`Connection::fit`] of the promoted connection.
    pub fn fit(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        let (head, [client, server], [client_isn, server_isn]) = (self.head, self.halves, self.isns);
        if rules.has_expired(self.last_seen(), segment.time) {
            return None;
        }
        let from_client = segment.sender == self.client();
        let completes = is_ordinary(segment)
            && from_client
            && server.packets() > 0
            && (segment.seq(), segment.ack()) == (client_isn + 1, server_isn + 1)
            && head.refused() == 0;
        match HandshakeStep::of(segment) {
            _ if completes => Some(Fit::EXACT),
            Some(step) if self.matches_isn(step, segment) => Some(Fit::EXACT),
            Some(HandshakeStep::Syn) if from_client && client.packets() > 0 => None,
            _ => self.outline().fit(tap, segment, rules),
        }
    }

    pub fn promote(&self, _rules: &Rules) -> Connection {
        Connection::opening(*self)
    }

    #[inline]
    pub fn first_seen(&self) -> CaptureTime {
        CaptureTime::from_micros(self.head.first())
    }

    #[inline]
    pub fn last_seen(&self) -> CaptureTime {
        self.first_seen() + Micros::from_narrow(self.span & SPAN_MASK)
    }

    /// Appends the state, in the format of [`crate::STATE_VERSION`]. A lone SYN takes 21 bytes.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (head, [client, server], [client_isn, server_isn], span) =
            (self.head, self.halves, self.isns, self.span);
        let mut bytes = [0; 37];
        bytes[1..9].copy_from_slice(&head.0.to_le_bytes());
        bytes[9..17].copy_from_slice(&client.0.to_le_bytes());
        bytes[17..21].copy_from_slice(&client_isn.0.to_le_bytes());
        bytes[21..25].copy_from_slice(&span.to_le_bytes());
        bytes[25..33].copy_from_slice(&server.0.to_le_bytes());
        bytes[33..].copy_from_slice(&server_isn.0.to_le_bytes());
        // The parts that a lone SYN leaves at zero come last, and are left off.
        let len = if server.0 != 0 || server_isn.0 != 0 {
            37
        } else if span != 0 {
            25
        } else {
            21
        };
        let has_high_taps = client.1 | server.1 != 0;
        bytes[0] = len
            | if has_high_taps { HAS_HIGH_TAPS } else { 0 }
            | if self.passage != 0 { HAS_PASSAGE } else { 0 };
        let end = out.len() + usize::from(len);
        out.extend_from_slice(&bytes);
        out.truncate(end);
        if has_high_taps {
            (client.1, server.1).put(out);
        }
        if self.passage != 0 {
            self.passage.rotate_left(u32::BITS - SPAN_BITS).put(out);
        }
    }

    /// Reads what [`HalfOpen::encode`] wrote in `version`, and moves `input` past it.
    pub fn decode(input: &mut &[u8], version: u8) -> Option<HalfOpen> {
        let first = *input.first()?;
        let len = Some(first & !(HAS_HIGH_TAPS | HAS_PASSAGE)).filter(|len| [21, 25, 37].contains(len))?;
        let (stored, rest) = input.split_at_checked(len.into())?;
        let rest = &mut StateReader { bytes: rest, version };
        let (client_high, server_high) = if first & HAS_HIGH_TAPS == 0 { (0, 0) } else { Stored::get(rest)? };
        let passage =
            if first & HAS_PASSAGE == 0 { 0 } else { u32::get(rest)?.rotate_right(u32::BITS - SPAN_BITS) };
        *input = rest.bytes;
        let mut bytes = [0; 37];
        bytes[..stored.len()].copy_from_slice(stored);
        let input = &mut StateReader { bytes: &bytes[1..], version };
        let (head, client) = (u64::from_le_bytes(get_array(input)?), u64::from_le_bytes(get_array(input)?));
        let (client_isn, span) =
            (u32::from_le_bytes(get_array(input)?), u32::from_le_bytes(get_array(input)?));
        let (server, server_isn) =
            (u64::from_le_bytes(get_array(input)?), u32::from_le_bytes(get_array(input)?));
        let mut halves = [PackedHalf(client, client_high), PackedHalf(server, server_high)];
        if version == 1 {
            // In version 1, this bit was the highest of the TTL.
            halves.iter_mut().for_each(|half| half.set_is_linux(0));
        }
        Some(HalfOpen {
            head: PackedHead(head),
            halves,
            isns: [client_isn, server_isn].map(SeqNumber),
            span,
            passage,
        })
    }

    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.head.refused() | self.head.client_reset() == 1
    }

    #[inline]
    fn client(&self) -> Side {
        if self.head.client_is_high() == 1 { Side::High } else { Side::Low }
    }

    /// From the first packet to the other side's first one.
    #[inline]
    fn reply(&self) -> Micros {
        let [client, server] = self.halves;
        Micros::from_micros(
            u64::from(self.span >> SPAN_BITS)
                | client.reply_part() << 4
                | server.reply_part() << 10
                | self.head.reply_part() << 16,
        )
    }

    #[inline]
    fn reply_time(&self) -> CaptureTime {
        if self.reply() == UNTIMED { self.last_seen() } else { self.first_seen() + self.reply() }
    }

    /// How long the first SYN took to its last tap. The TTLs are not kept.
    #[inline]
    fn passage_of_syn(&self) -> Option<TimedPassage> {
        let took = ShortMicros::from_micros(self.passage & SPAN_MASK);
        let tap = self.halves[CLIENT].tap(u64::from(self.passage >> SPAN_BITS) % MAX_TAPS);
        // A copy that is stamped after the answer comes too late to be taken off.
        let is_in_time = self.halves[SERVER].packets() == 0 || took.widen() <= self.reply();
        (!took.is_zero() && is_in_time).then_some(TimedPassage { took, tap, ttl: u8::MAX, is_merged: false })
    }

    /// The same of the answer, if its last copy is the last packet so far.
    fn passage_of_reply(&self) -> Option<TimedPassage> {
        let (head, server) = (self.head, self.halves[SERVER]);
        let is_known = (server.packets(), server.sightings()) == (1, server.tap_count())
            && (server.tap_count() > 1 && head.server_last() == 1);
        let first = if head.server_first() == 1 { self.first_seen() } else { self.reply_time() };
        is_known.then(|| {
            let took = (self.last_seen() - first).shorten();
            TimedPassage { took, tap: server.tap(server.tap_count() - 1), ttl: u8::MAX, is_merged: false }
        })
    }

    #[inline(always)]
    fn set_reply(&mut self, reply: Micros) {
        let (reply_us, mut head) = (reply.as_micros(), self.head);
        head.set_reply_part(reply_us >> 16);
        self.halves[SERVER].set_reply_part(reply_us >> 10);
        self.halves[CLIENT].set_reply_part(reply_us >> 4);
        (self.head, self.span) = (head, self.span & SPAN_MASK | (reply_us as u32) << SPAN_BITS);
    }

    #[inline]
    fn matches_isn(&self, step: HandshakeStep, segment: &Segment) -> bool {
        let [client_isn, _] = self.isns;
        (segment.sender == self.client()) == (step.half() == CLIENT) && step.client_isn(segment) == client_isn
    }

    /// What a segment is if its tap has already shown the direction's latest round, at most `repeat` ago.
    #[inline]
    fn judge_repeat(&self, at: usize, segment: &Segment, repeat: Micros) -> Repeat {
        let (half, client) = (self.halves[at], self.halves[CLIENT]);
        // Only the latest TTL is kept. If that may be another tap's, a difference proves nothing. But without
        // IP IDs or timestamps, wrongly assuming a mirror would turn quick retransmissions into copies.
        let may_be_mirror = half.tap_count() > 1 && !lacks_id_and_timestamp(segment);
        let same_ttl = u64::from(segment.ttl) % (1 << TTL_BITS) == half.ttl() || may_be_mirror;
        let is_known = ![HeaderHash::UNKNOWN, HeaderHash::QUICK_RETRY].contains(&half.header_hash());
        let differs = is_known && half.header_hash() != HeaderHash::of(segment);
        // A router lowers the TTL of a copy, and a traceroute raises that of its next probe.
        let is_no_further = same_ttl || u64::from(segment.ttl) % (1 << TTL_BITS) > half.ttl();
        let is_probe = lacks_id_and_timestamp(segment) && is_next_probe(segment, half.ttl() as u8);
        if at == CLIENT && is_no_further && (differs || is_probe) && repeat <= LATE_COPY_DELAY.widen() {
            return Repeat::Queued;
        }
        if repeat <= (if same_ttl { COPY_DELAY } else { LATE_COPY_DELAY }).widen() {
            return Repeat::Copy { same_ttl };
        }
        if repeat <= LATE_COPY_DELAY.widen() && half.has_retried_since_quick_retry() {
            return Repeat::SecondQuickRetry;
        }
        if repeat > LATE_COPY_DELAY.widen() || half.header_hash() != HeaderHash::of(segment) {
            return Repeat::Retry;
        }
        // Without IP ID or timestamp, a retry looks like a copy. One comes this soon only from a client that
        // got a challenge ACK, or from a server whose timer fires just as a retransmitted SYN arrives.
        let may_be_one_syn =
            client.packets() <= 1 + u64::from(client.header_hash() == HeaderHash::QUICK_RETRY);
        let is_first_answer = at == SERVER && (may_be_one_syn || client.mirrored() > half.mirrored());
        let lacks_copy = half.mirrored() == 1 && half.sightings() < 2 * half.packets() * half.tap_count();
        match half.header_hash() != HeaderHash::NEITHER
            || (is_first_answer && half.packets() == 1)
            || lacks_copy
        {
            true => Repeat::Copy { same_ttl },
            false if half.packets() == 1 && half.mirrored() == 0 => Repeat::QuickRetry,
            false => Repeat::Retry,
        }
    }

    /// Whether a sighting that makes a direction `next` means two SYN-ACKs in one round of retries. Only the full state
    /// can tell which of them was needed.
    #[inline]
    fn crosses_resent_answer(&self, at: usize, next: PackedHalf, since: Micros) -> bool {
        let (head, [client, server]) = (self.head, self.halves);
        if server.packets() < 2 || head.refused() == 1 || server.header_hash() == HeaderHash::QUICK_RETRY {
            return false;
        }
        // The full state would not know the original of a mirror's copy that is still to come.
        let awaits_copy =
            |half: PackedHalf| !half.sightings().is_multiple_of(half.packets() * half.tap_count());
        let has_copies = server.sightings() > server.packets() * server.tap_count();
        if has_copies && (awaits_copy(client) || awaits_copy(server)) {
            return false;
        }
        let is_new_round = next.packets() > self.halves[at].packets();
        // Without a sign of a mirror, what seems to be a copy at the same tap is likelier the second answer.
        let answers_again =
            at == SERVER && (is_new_round || (next.seen_at() == server.seen_at() && !has_copies));
        match head.server_last() {
            1 => {
                (answers_again || (is_new_round && server.packets() > client.packets()))
                    && since <= CROSSING_RETRIES
            }
            // The SYN was between two taps when the server's timer fired.
            _ => {
                answers_again
                    && client.tap_count() > 1
                    && server.packets() >= client.packets()
                    && since <= LATE_COPY_DELAY.widen()
            }
        }
    }

    /// Takes in a segment if the pattern stays regular. `None` leaves the state unchanged.
    #[inline]
    fn observe_if_regular(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<()> {
        let step = HandshakeStep::of(segment).filter(|&step| self.matches_isn(step, segment))?;
        let (at, mut head) = (step.half(), self.head);
        let span = segment
            .time
            .checked_since(self.first_seen())
            .filter(|span| span.as_micros() >> SPAN_BITS == 0)?;
        let since = segment.time.checked_since(self.last_seen())?;
        if since >= rules.idle_timeout || tap >> TAP_BITS != 0 || self.reply() == UNTIMED {
            return None;
        }

        let half = self.halves[at];
        if half.packets() == 0 {
            if step == HandshakeStep::ClientReset || head.client_reset() == 1 {
                return None;
            }
            if at == SERVER {
                self.isns[SERVER] = segment.seq();
                head.set_refused((step == HandshakeStep::Refusal).into());
            }
            self.halves[at] = first_round(tap, segment);
            self.set_reply(span.min(UNTIMED));
        } else {
            let latest = match (at, head.refused(), head.client_reset()) {
                (SERVER, 1, _) => HandshakeStep::Refusal,
                (SERVER, ..) => HandshakeStep::SynAck,
                (_, _, 1) => HandshakeStep::ClientReset,
                _ => HandshakeStep::Syn,
            };
            let abandons = (latest, step) == (HandshakeStep::Syn, HandshakeStep::ClientReset);
            if (step != latest && !abandons) || (at == SERVER && segment.seq() != self.isns[SERVER]) {
                return None;
            }
            let half_age =
                if head.server_first() == at as u64 { span } else { span.saturating_sub(self.reply()) };
            let waited = if half.packets() == 1 { half_age } else { since };
            // The time since this direction's last sighting is only known if the other direction has not come
            // between. At a known mirror, a matching header hash shows that the round is the latest all the
            // same.
            let is_latest_round = half.has_retried_since_quick_retry()
                || (half.mirrored() == 1
                    && !lacks_id_and_timestamp(segment)
                    && half.header_hash() == HeaderHash::of(segment));
            let round_age = if head.server_last() == at as u64 || is_latest_round { since } else { half_age };
            let repeat =
                || if abandons { Repeat::Differs } else { self.judge_repeat(at, segment, round_age) };
            let next = next_sighting(half, tap, segment, abandons, repeat, waited <= rules.lag())?;
            if !abandons && self.crosses_resent_answer(at, next, since) {
                return None;
            }
            self.halves[at] = next;
            let is_further = u64::from(segment.ttl) % (1 << TTL_BITS) <= half.ttl();
            if (at, head.server_first()) == (CLIENT, 0)
                && self.halves[at].tap_count() > half.tap_count()
                && is_further
            {
                self.passage = span.as_narrow() | (half.tap_count() as u32) << SPAN_BITS;
            }
            head.set_client_reset(head.client_reset() | u64::from(abandons));
        }
        head.set_server_last(at as u64);
        head.set_reply_part(self.head.reply_part());
        (self.head, self.span) = (head, self.span & !SPAN_MASK | span.as_narrow());
        Some(())
    }
}

#[inline(always)]
fn first_round(tap: TapId, segment: &Segment) -> PackedHalf {
    let mut half = PackedHalf::first_sighting(tap, HeaderHash::of(segment));
    half.set_is_linux((segment.flags.any(Flags::SYN) & is_linux_syn(segment)).into());
    half.set_mss(Mss::of(segment.mss).0.into());
    half.set_ttl(segment.ttl.into());
    half
}

/// A direction after one more sighting: a copy at another tap, a mirror's copy, or a new round. `timely` says
/// that a copy at another tap is still possible.
#[inline(always)]
fn next_sighting(
    mut half: PackedHalf,
    tap: TapId,
    segment: &Segment,
    differs: bool,
    repeat: impl FnOnce() -> Repeat,
    timely: bool,
) -> Option<PackedHalf> {
    let index = (0..half.tap_count()).find(|&index| half.tap(index) == tap).unwrap_or(half.tap_count());
    let seen_here = half.seen_at() >> index & 1 == 1;
    if half.sightings() == MAX_SIGHTINGS {
        return None;
    }
    // Most sightings are a tap's first of the round, and need no judging.
    let repeat = if seen_here { repeat() } else { Repeat::Differs };
    if index == half.tap_count() {
        if differs || !timely || index == MAX_TAPS || half.packets() > 1 {
            return None;
        }
        half.set_tap(index, tap);
        half.set_tap_count(index + 1);
    } else if !seen_here {
        if differs || !timely {
            return None;
        }
    } else if let Repeat::Copy { same_ttl } = repeat {
        half.set_mirrored(half.mirrored() | u64::from(same_ttl));
    } else if repeat == Repeat::SecondQuickRetry {
        half.set_packets(half.packets() - 1);
        half.set_mirrored(1);
        half.set_header_hash(HeaderHash::of(segment));
    } else {
        if repeat == Repeat::Queued || !half.is_seen_everywhere() || half.packets() == MAX_PACKETS {
            return None;
        }
        half.set_packets(half.packets() + 1);
        half.set_seen_at(0);
        let is_in_doubt = repeat == Repeat::QuickRetry
            || (repeat == Repeat::Retry
                && half.header_hash() == HeaderHash::QUICK_RETRY
                && half.mirrored() == 0);
        half.set_header_hash(if is_in_doubt { HeaderHash::QUICK_RETRY } else { HeaderHash::of(segment) });
    }
    half.set_seen_at(half.seen_at() | 1 << index);
    half.set_sightings(half.sightings() + 1);
    half.set_ttl(segment.ttl.into());
    Some(half)
}

#[cfg(test)]
mod tests;
