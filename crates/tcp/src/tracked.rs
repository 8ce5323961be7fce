//! The full state of a connection: both directions, and the timing between them.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};

use crate::Rules;
use crate::cause::Newest;
use crate::codec::{Reader, Wire};
use crate::holes::Opener;
use crate::rtt::Rtt;
use crate::seen::Data;
use crate::sender::{Sender, Shown, is_ordinary};
use crate::seq::{self, MAX_JUMP};
use crate::sprayed::{BACK_TO_BACK_US, Before};
use crate::stream::{Context, Stream};
use crate::tally::Mss;

/// Across two taps, a side this long shows that acknowledgements are not stamped before their data.
const TIMELY_SIDE_US: i32 = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tracked {
    pub last_us: u64,
    pub senders: [Sender; 2],
    pub rtt: Rtt,
    pub first_us: u64,
}

/// A connection as one segment's sender sees it.
pub struct Sides<'a> {
    pub side: Side,
    pub sender: &'a mut Sender,
    pub peer: &'a mut Sender,
    pub rtt: &'a mut Rtt,
}

impl Tracked {
    pub fn starting_at(time_us: u64) -> Tracked {
        Tracked { first_us: time_us, last_us: time_us, ..Tracked::default() }
    }

    /// A side's state, and the other one's.
    #[inline]
    pub fn pair(&self, side: Side) -> (&Sender, &Sender) {
        (&self.senders[side as usize], &self.senders[side.other() as usize])
    }

    #[inline(always)]
    pub fn sides(&mut self, side: Side) -> Sides<'_> {
        let [low, high] = &mut self.senders;
        let (sender, peer) = if side == Side::Low { (low, high) } else { (high, low) };
        Sides { side, sender, peer, rtt: &mut self.rtt }
    }

    #[inline]
    pub fn observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if self.short_cut(&[(tap, segment)], rules) == 0 {
            self.observe_any(tap, segment, rules);
        }
    }

    #[inline(never)]
    pub fn observe_any(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        let opens = self.senders.iter().all(|sender| sender.sightings == 0);
        let misfits = segment.flags.any(Flags::SYN | Flags::RST)
            && !opens
            && self.mismatch(tap, segment, rules).is_none();
        self.last_us = self.last_us.max(segment.time_us);
        let first_us = self.first_us as u32;
        let mut sides = self.sides(segment.sender);
        let context = sides.context(segment, first_us, rules);
        if misfits {
            return sides.count_only(tap, segment, &context);
        }
        if opens {
            sides.sender.shown.insert(Shown::SPOKE_FIRST);
        }
        let mut segment = *segment;
        sides.follow_isn(&segment);
        sides.sender.check_crossing_syns(&mut segment);
        sides.sender.check_sack(&mut segment, sides.peer);
        let segment = &segment;
        let ack_jumps = segment.flags.any(Flags::ACK)
            && sides.sender.highest_ack().is_some_and(|ack| seq::distance(segment.ack, ack) > MAX_JUMP);
        let handshake_us =
            sides.handshake_rtt_us(segment).or_else(|| sides.request_rtt_us(segment, first_us));
        let peer_next = sides.peer.has(Shown::POSITION).then_some(sides.peer.stream.next);
        let resent_before = segment.flags.any(Flags::SYN).then(|| sides.sender.stream.tally().resent);
        let (before, had_refused) = (Before::of(sides.sender, sides.peer), sides.sender.has(Shown::REFUSAL));
        let mut seen = sides.sender.observe(tap, segment, peer_next, &context);
        sides.sender.follow_jumps(segment, ack_jumps, sides.peer);
        seen.timed &= !segment.marks.any(Marks::RESTAMPED);
        if seen.moved {
            sides.rtt.forget(Side::Low);
            sides.rtt.forget(Side::High);
        }
        if seen.moved || (segment.marks.any(Marks::RESTAMPED) && sides.sender.has(Shown::PLAIN_ACK)) {
            (sides.sender.probe, sides.peer.probe) = Default::default();
        }
        if had_refused && !sides.sender.has(Shown::REFUSAL) {
            // The server has answered after all, so the reset was someone else's.
            sides.rtt.forget(sides.side.other());
        }
        if resent_before.is_some_and(|before| {
            sides.sender.stream.tally().resent > before || segment.marks.any(Marks::RESTAMPED)
        }) {
            sides.sender.shown.insert(Shown::SYN_UNTIMED);
            sides.rtt.forget(sides.side);
            seen.data = Data::OutOfOrder;
        }
        if let Some(handshake_us) = handshake_us.filter(|_| seen.timed) {
            sides.rtt.note_handshake(handshake_us, sides.sender.has(Shown::SYN));
        }
        sides.time(segment, seen, context.silence_us, rules);
        if sides.sender.has(Shown::SPRAYED) || sides.sender.begins_spraying() {
            self.time_sprayed(tap, segment, seen, before, rules);
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.senders.iter().map(Sender::heap_bytes).sum()
    }
}

impl Sides<'_> {
    #[inline]
    fn context(&self, segment: &Segment, first_us: u32, rules: &Rules) -> Context {
        let (sender, peer) = (&*self.sender, &*self.peer);
        let ts_val = sender.has(Shown::TIMESTAMPS).then_some(sender.ts_val);
        Context {
            lag_us: rules.lag_us(),
            rtt: self.rtt.estimate(),
            mss: if peer.mss == Mss::default() { sender.mss } else { peer.mss },
            ack: peer.highest_ack(),
            ack_is_timely: sender.tap == peer.tap || self.rtt.side_us(self.side) > Some(TIMELY_SIDE_US),
            clocks_agree: sender.tap == peer.tap
                || [Side::Low, Side::High].iter().all(|&side| self.rtt.side_us(side) > Some(0)),
            peer_lacks_sack: peer.lacks_sack(),
            peer_finished: peer.has(Shown::FIN),
            peer_ever_stalled: peer.has(Shown::ZERO_WINDOW),
            handshake_retried: [sender, peer]
                .iter()
                .any(|side| side.shown & (Shown::SYN_UNTIMED | Shown::QUICK_RETRY) == Shown::SYN_UNTIMED),
            peer_is_established: peer.shown.contains(Shown::SYN_ACK | Shown::PLAIN_ACK),
            young: sender.is_young(),
            silence_us: seq::clock(segment).wrapping_sub(sender.last_us),
            origin: Opener { time_us: first_us, ts_val, ..Opener::default() },
            newest: Some(Newest { next: sender.stream.next, ts_val, ip_id: sender.print.ip_id }),
        }
    }

    /// Counts a SYN or reset whose numbers do not match, and believes nothing that it says.
    #[cold]
    fn count_only(&mut self, tap: TapId, segment: &Segment, context: &Context) {
        let kept = self.sender.shown;
        let inert = Segment { flags: Flags::RST, marks: Marks::default(), ..*segment };
        self.sender.observe(tap, &inert, None, context);
        self.sender.shown = kept | (self.sender.shown & Shown::OVERFLOW);
        if !segment.flags.any(Flags::RST) {
            self.sender.shown.insert(Shown::WRONG_SYN_ACK);
        }
    }

    /// The first segment that takes up one of several SYN-ACKs decides where the stream starts.
    #[inline]
    fn follow_isn(&mut self, segment: &Segment) {
        if segment.flags.any(Flags::SYN | Flags::RST) {
            return;
        }
        if self.sender.has(Shown::RIVAL_ISNS) {
            self.sender.adopt_isn(segment.seq);
        }
        if self.peer.has(Shown::RIVAL_ISNS) && segment.flags.any(Flags::ACK) {
            self.peer.adopt_isn(segment.ack);
        }
    }

    /// The time since the sender's SYN, if this segment shows that the answer to it has arrived: the client's
    /// bare acknowledgement, or whatever the server sends next.
    #[inline]
    fn handshake_rtt_us(&self, segment: &Segment) -> Option<u32> {
        let sender = &*self.sender;
        let answered = match sender.shown & (Shown::ANY_SYN | Shown::PLAIN_ACK | Shown::RESET) {
            Shown::SYN => segment.len == 0 && segment.seq == sender.stream.next,
            Shown::SYN_ACK => true,
            _ => false,
        };
        (answered && is_ordinary(segment)).then_some(seq::clock(segment).wrapping_sub(sender.last_us))
    }

    /// The time since the client's SYN, if this is a request that was sent together with the bare
    /// acknowledgement, and that one crossed another tap than the SYN.
    #[inline]
    fn request_rtt_us(&self, segment: &Segment, first_us: u32) -> Option<u32> {
        let (sender, now_us) = (&*self.sender, seq::clock(segment));
        let follows_at_once = sender.sightings == 2
            && sender.lanes.is_some()
            && sender.shown.contains(Shown::SYN | Shown::SPOKE_FIRST | Shown::FOLLOWS_SYN)
            && (segment.seq, segment.ack) == (sender.stream.start.wrapping_add(1), sender.first_ack)
            && now_us.wrapping_sub(sender.last_us) <= BACK_TO_BACK_US;
        (follows_at_once && is_ordinary(segment)).then_some(now_us.wrapping_sub(first_us))
    }
}

impl Wire for Tracked {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        let [low, high] = &self.senders;
        (self.first_us, self.last_us.wrapping_sub(self.first_us)).put(out);
        self.rtt.put(out);
        low.stream.put(out);
        high.stream.put(out);
        low.put(self.last_us as u32, &high.stream, out);
        high.put(self.last_us as u32, &low.stream, out);
    }

    fn get(input: &mut Reader) -> Option<Tracked> {
        let (first_us, span_us): (u64, u64) = Wire::get(input)?;
        let last_us = first_us.wrapping_add(span_us);
        let rtt = Rtt::get(input)?;
        let (low, high): (Stream, Stream) = Wire::get(input)?;
        let (low_ends, high_ends) = ((low.start, low.next), (high.start, high.next));
        let low = Sender::get(last_us as u32, low, high_ends, input)?;
        let high = Sender::get(last_us as u32, high, low_ends, input)?;
        Some(Tracked { first_us, last_us, rtt, senders: [low, high] })
    }
}
