//! The full state of a connection: both directions, and the timing between them.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_timing::{CaptureTime, ShortMicros, SignedShortMicros};

use super::{HalfConnection, Payloads, SeenFlags, is_segment};
use crate::Rules;
use crate::dormant::Resumed;
use crate::rtt::{BACK_TO_BACK, PriorState, Rtt};
use crate::segment_kinds::is_ordinary;
use crate::seq::{MAX_JUMP, MAX_LEAD, SegmentExt, SeqNumber, ShortTime};
use crate::sequence::{
    Cut, DataOrder, HoleOpener, LONG_HOLD, SegmentContext, SegmentSize, StreamFront, may_hide_dsack,
};

/// Across two taps, a side this long shows that acknowledgements are not stamped before their data.
const TIMELY_SIDE: SignedShortMicros = SignedShortMicros::from_millis(1);

/// A connection that needs more than a [`crate::HalfOpen`] can hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FullState {
    pub last: CaptureTime,
    /// Indexed by [`Side`].
    pub halves: [HalfConnection; 2],
    pub payloads: [Payloads; 2],
    pub rtt: Rtt,
    pub first: CaptureTime,
    /// Present in a later piece. Its halves then have positions before they have sightings.
    pub resumed: Option<Box<Resumed>>,
}

/// A connection's two halves, as the sender of the segment in hand and its peer.
pub struct PairMut<'a> {
    pub side: Side,
    pub sender: &'a mut HalfConnection,
    pub peer: &'a mut HalfConnection,
    pub rtt: &'a mut Rtt,
    pub resumed: Option<&'a Resumed>,
}

impl FullState {
    pub fn starting_at(time: CaptureTime) -> FullState {
        FullState { first: time, last: time, ..FullState::default() }
    }

    /// A side's state, and the other one's.
    #[inline]
    pub fn pair(&self, side: Side) -> (&HalfConnection, &HalfConnection) {
        (&self.halves[side as usize], &self.halves[side.other() as usize])
    }

    #[inline(always)]
    pub fn pair_mut(&mut self, side: Side) -> PairMut<'_> {
        let [low, high] = &mut self.halves;
        let (sender, peer) = if side == Side::Low { (low, high) } else { (high, low) };
        PairMut { side, sender, peer, rtt: &mut self.rtt, resumed: self.resumed.as_deref() }
    }

    #[inline]
    pub fn observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if !self.observe_next(tap, segment, rules) {
            self.observe_general(tap, segment, rules);
        }
    }

    /// The general path, which takes any segment: corrects it, has the sender's half analyse it, and times it.
    #[inline(never)]
    pub(super) fn observe_general(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        let (side, is_syn) = (segment.sender as usize, segment.flags.any(Flags::SYN));
        let repeats_before = is_syn.then(|| self.halves[side].stream.counters().repeats);
        self.analyse(tap, segment, rules);
        let (sender, payloads) = (&mut self.halves[side], &mut self.payloads[side]);
        payloads.note(segment.len, sender.vantages.is_none() && is_segment(segment));
        if let Some(before) = repeats_before {
            payloads.add_syn_repeats(sender.stream.counters().repeats.saturating_sub(before));
        }
        if let Some(vantages) = &mut sender.vantages {
            // A second tap that comes any later is on a new route, which the earlier segments have not taken.
            let is_from_start = is_syn || segment.time.saturating_since(self.first) <= rules.lag();
            vantages.count_segments(payloads.take_unshared().min(if is_from_start { u32::MAX } else { 1 }));
        }
    }

    #[inline(always)]
    fn analyse(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        let opens = self.halves.iter().all(|sender| sender.sightings == 0);
        let misfits = segment.flags.any(Flags::SYN | Flags::RST)
            && !opens
            && self.mismatch(tap, segment, rules).is_none();
        self.advance_to(segment.time);
        let first = self.short_first(segment.time);
        let (rtt, outruns) = (self.rtt_estimate_for(segment), self.outruns_peer(segment));
        let is_resumed = self.resumed.as_ref().is_some_and(|resumed| resumed.continues(segment.sender));
        let (sender, peer) = self.pair(segment.sender);
        let payloads = self.payloads[segment.sender as usize];
        let peer_payloads = self.payloads[segment.sender.other() as usize];
        let is_of_earlier_piece = self.resumed.as_ref().is_some_and(|resumed| resumed.had_sent(segment));
        let is_rest =
            sender.sends_rest(segment, peer, Some(payloads.longest()).filter(|_| !is_of_earlier_piece));
        let mss = self.segment_size(segment);
        let peer_silence = segment.short_time() - peer.last;
        if sender.sightings == 0
            && sender.tap != tap
            && let Some(resumed) = &mut self.resumed
        {
            resumed.side_rtts = [None; 2];
        }
        // No answer to this segment is stamped further ahead of it.
        // A SYN's side may have been timed to the answer to this very retry.
        let longest_lead = || {
            let lead = self.ack_lead(segment.sender).filter(|_| !segment.flags.any(Flags::SYN));
            lead.map_or(rules.short_lag(), |lead| lead.saturating_add(LONG_HOLD))
        };
        let has_no_early_answer =
            peer_silence > LONG_HOLD.min(rules.short_lag()) && peer_silence > longest_lead();
        let mut pair = self.pair_mut(segment.sender);
        if pair.sender.sightings == 0 && !pair.sender.has(SeenFlags::POSITION) {
            pair.sender.last = segment.short_time().long_before();
            let is_late = pair.was_answered_long_ago(tap, segment, first, rules);
            pair.sender.seen |= SeenFlags::AMBIGUOUS.only_if(is_late && !misfits);
        }
        pair.follow_resent_frames(tap, segment, payloads);
        let cut = pair.sender.follow_recut(tap, segment, pair.peer, payloads);
        let (mss, merged_rests) = pair.sender.merged_parts(segment, mss).unwrap_or((mss, 0));
        let mut context = SegmentContext {
            merged_rests,
            rtt,
            is_resumed,
            is_rest: cut == Cut::Rest || (cut == Cut::AsBefore && is_rest),
            is_recut: cut != Cut::AsBefore,
            mss,
            syn_repeats: payloads.syn_repeats(),
            has_long_frames: payloads.has_longer_frames(),
            ..pair.context(tap, segment, first, rules)
        };
        context.ack_is_timely |= has_no_early_answer;
        if misfits {
            return pair.count_only(tap, segment, &context);
        }
        pair.sender.seen |= SeenFlags::OVERFLOW.only_if(outruns);
        if opens {
            pair.sender.seen.insert(SeenFlags::SENT_FIRST);
        }
        let mut segment = *segment;
        pair.follow_isn(&segment);
        pair.sender.check_crossing_syns(&mut segment);
        pair.sender.check_sack(&segment, pair.peer, &context);
        if segment.marks.any(Marks::DSACK) {
            pair.peer.look_for_hidden_part(&segment, pair.sender, peer_payloads);
        }
        let segment = &segment;
        let ack_jumps = segment.flags.any(Flags::ACK)
            && pair.sender.highest_ack().is_some_and(|ack| segment.ack().distance_to(ack) > MAX_JUMP);
        let handshake = pair.handshake_rtt(segment, first);
        let peer_next = pair.peer.has(SeenFlags::POSITION).then_some(pair.peer.stream.next);
        let (counted_before, next_before) = (pair.sender.stream.counters(), pair.sender.stream.next);
        let (before, had_refused) =
            (PriorState::of(pair.sender, pair.peer), pair.sender.has(SeenFlags::REFUSAL));
        let timed_silence = segment.short_time() - pair.sender.last_timed();
        let copied_bytes =
            |sender: &HalfConnection| sender.vantages.as_ref().map_or(0, |own| own.copied_bytes);
        let (copies_before, copied_bytes_before) = (pair.sender.copies(), copied_bytes(pair.sender));
        let fills_hole = pair.sender.stream.first_hole_in(segment.seq(), segment.end()).is_some()
            || pair.sender.stream.start.is_after(segment.seq());
        let is_new_tap = segment.flags.any(Flags::SYN) && !pair.sender.taps().contains(&tap);
        let has_sack = segment.marks.any(Marks::SACK) || may_hide_dsack(segment, pair.sender.ack);
        let may_answer_again = pair.sender.may_answer_syn_ack_again();
        if pair.sender.answers_resent_syn_ack(pair.peer) {
            pair.note_first_answer(segment);
        }
        let timing_ttl = pair.sender.ttl;
        let in_layer = |sender: &HalfConnection| sender.vantages.as_ref()?.counters_of_layer(timing_ttl);
        let in_layer_before = in_layer(pair.sender);
        let mut observed = pair.sender.observe(tap, segment, peer_next, &context);
        let (counted, is_copy) = (pair.sender.stream.counters(), pair.sender.copies() != copies_before);
        if may_answer_again && !is_copy {
            pair.sender.note_further_answer(segment, context.silence);
        }
        // The copy from a tap that trails far behind has an old acknowledgement, which has not jumped.
        pair.sender.follow_jumps(segment, ack_jumps && !is_copy, pair.peer);
        let is_retransmission = counted.retransmissions > counted_before.retransmissions;
        let (counted_before, counted) = in_layer_before
            .and_then(|before| Some((before, in_layer(pair.sender)?)))
            .unwrap_or((counted_before, counted));
        let is_resent = counted.retransmissions > counted_before.retransmissions;
        let repeats = counted.repeats.saturating_sub(counted_before.repeats);
        let needless = counted.spurious.saturating_sub(counted_before.spurious);
        // Behind a lossy link, the first tap to show a repeat may not raise the direction's count of them.
        let repeats = if is_copy || is_resent { repeats } else { repeats.max(needless) };
        if is_resent || repeats > 0 {
            // Offload can merge it with a mirror's copy of the segment before.
            let head = copied_bytes(pair.sender).wrapping_sub(copied_bytes_before) as u32;
            let start = segment.seq() + if head < segment.len { head } else { 0 };
            // A hole at its own tap is none if another tap has shown the original.
            pair.note_resent(
                segment,
                start..segment.end().earlier(next_before),
                repeats.max((!fills_hole && !context.is_rest).into()),
            );
        }
        if needless > 0 {
            pair.note_needless(segment, next_before, needless);
        }
        if has_sack {
            let is_heard = observed.timed || pair.sender.is_heard_untimed(segment.ttl, is_copy);
            pair.note_sack(tap, segment, is_heard, &context);
        }
        observed.timed &= !segment.marks.any(Marks::RESTAMPED);
        // The tap that missed the first try leads now. At one that trails, answers may be stamped before their data.
        if is_new_tap && is_retransmission && !pair.sender.has(SeenFlags::PLAIN_ACK) {
            (pair.sender.tap, pair.sender.ttl, observed.moved) = (tap, segment.ttl, true);
        }
        // Times on the old tap's clock cannot be combined with times on the new one's.
        if observed.moved {
            pair.forget_side(Side::Low);
            pair.forget_side(Side::High);
        }
        if observed.moved || (segment.marks.any(Marks::RESTAMPED) && pair.sender.has(SeenFlags::PLAIN_ACK)) {
            (pair.sender.sample, pair.peer.sample) = Default::default();
        }
        if had_refused && !pair.sender.has(SeenFlags::REFUSAL) {
            // The server has answered after all, so the reset was someone else's.
            pair.forget_side(pair.side.other());
        }
        if is_retransmission {
            pair.note_retransmission(segment);
        }
        // Karn's algorithm (RFC 6298, section 3), applied to the SYN.
        if segment.flags.any(Flags::SYN) && (is_retransmission || segment.marks.any(Marks::RESTAMPED)) {
            pair.sender.seen.insert(SeenFlags::SYN_UNTIMED);
            pair.forget_side(pair.side);
            observed.data = DataOrder::OutOfOrder;
        }
        if let Some(handshake) = handshake.filter(|_| observed.timed) {
            pair.rtt.note_handshake(handshake, pair.sender.has(SeenFlags::SYN));
        }
        pair.sender.note_passage(tap, segment, pair.peer);
        pair.time(segment, observed, timed_silence, rules);
        if pair.sender.has(SeenFlags::TIMING_PARALLEL) || pair.sender.needs_parallel_timing() {
            self.time_parallel(tap, segment, observed, before, rules);
        }
    }

    /// Whether a segment takes its stream or its acknowledgement so far beyond the other direction's that the two
    /// will soon be compared the wrong way round. No window allows that, but a clock offset or a blind tap does.
    #[inline(always)]
    pub fn outruns_peer(&self, segment: &Segment) -> bool {
        let (sender, peer) = self.pair(segment.sender);
        let passes = |from: SeqNumber, to: SeqNumber, other: SeqNumber| {
            (other + MAX_LEAD).is_within(from, to) && to - from <= MAX_JUMP
        };
        let is_compared = |data: &HalfConnection, acks: &HalfConnection| {
            data.has(SeenFlags::POSITION) && acks.has(SeenFlags::ACK)
        };
        (passes(sender.stream.next, segment.end(), peer.ack) && is_compared(sender, peer))
            || (passes(sender.ack, segment.ack(), peer.stream.next)
                && is_compared(peer, sender)
                && segment.flags.any(Flags::ACK))
    }

    pub fn heap_bytes(&self) -> usize {
        self.halves.iter().map(HalfConnection::heap_bytes).sum::<usize>()
            + self.resumed.as_deref().map_or(0, Resumed::heap_bytes)
    }
}

impl PairMut<'_> {
    #[inline]
    fn context(&self, tap: TapId, segment: &Segment, first: ShortTime, rules: &Rules) -> SegmentContext {
        let (sender, peer) = (&*self.sender, &*self.peer);
        let ts_val = sender.has(SeenFlags::TIMESTAMPS).then_some(sender.ts_val);
        let (silence, ack_here) = (segment.short_time() - sender.last, peer.ack_at(tap));
        // On any clock, the answer to a SYN is nearer to it than to the SYN before or after.
        let is_timely = |side_rtt: SignedShortMicros| match segment.flags.any(Flags::SYN) {
            true => side_rtt.signed() * 2 <= silence.signed(),
            false => side_rtt > TIMELY_SIDE,
        };

        SegmentContext {
            lag: rules.short_lag(),
            rtt: self.rtt.estimate(),
            mss: SegmentSize::Whole,
            ack: peer.highest_ack(),
            is_acked_here: ack_here.is_some_and(|ack| !segment.end().is_after(ack)),
            is_unacked_here: ack_here.is_some_and(|ack| segment.end().is_after(ack)),
            is_awaited_here: ack_here == Some(segment.seq()),
            // A peer without sightings can only have acknowledged before a silence.
            ack_is_timely: sender.tap == peer.tap
                || peer.sightings == 0
                || self.rtt.side_rtt(self.side).is_some_and(is_timely),
            clocks_agree: sender.tap == peer.tap
                || [Side::Low, Side::High]
                    .iter()
                    .all(|&side| self.rtt.side_rtt(side) > Some(SignedShortMicros::ZERO)),
            ack_has_one_clock: !peer.vantages.as_ref().is_some_and(|own| own.in_parallel()),
            peer_lacks_sack: peer.lacks_sack(),
            peer_repeats_ack: peer.has(SeenFlags::DUPLICATE_ACK),
            peer_has_asked: peer.has(SeenFlags::SACK | SeenFlags::PLAIN_DUPLICATE),
            was_resent: segment.seq_len() > 0 && sender.stream.has_resent(segment),
            is_rest: false,
            is_recut: false,
            merged_rests: 0,
            is_owed_report: peer.is_owed(segment),
            syn_repeats: 0,
            has_long_frames: false,
            retries_byte: sender.fingerprint.is_retried_byte(segment, ts_val, silence),
            may_be_copy: false,
            peer_proves_series: peer.vantages.as_ref().is_some_and(|own| own.proves_series(tap, sender.tap)),
            peer_has_zero_window: peer.has(SeenFlags::ZERO_WINDOW),
            peer_had_zero_window: peer.stream.counters().zero_windows > 0,
            probed: peer.stream.counters().probed,
            handshake_retried: [sender, peer].iter().any(|side| {
                side.seen & (SeenFlags::SYN_UNTIMED | SeenFlags::QUICK_RETRY) == SeenFlags::SYN_UNTIMED
            }),
            peer_is_established: peer.seen.contains(SeenFlags::SYN_ACK | SeenFlags::PLAIN_ACK),
            start_is_comparable: sender.start_is_comparable(),
            is_resumed: false,
            silence,
            origin: HoleOpener { time: first, ts_val, ..HoleOpener::default() },
            newest: Some(StreamFront { next: sender.stream.next, ts_val, ip_id: sender.fingerprint.ip_id }),
        }
    }

    /// Whether another tap showed the answer to a direction's first segment longer ago than clocks explain. The RTT
    /// samples find that of later segments.
    fn was_answered_long_ago(&self, tap: TapId, segment: &Segment, first: ShortTime, rules: &Rules) -> bool {
        let peer = &*self.peer;
        let covers = |ack: SeqNumber, since: ShortTime| {
            ack.is_after(segment.seq()) && segment.short_time() - since > rules.short_lag()
        };
        // A keep-alive repeats one byte. A client's first packet acknowledges nothing.
        (tap != peer.tap && peer.sightings > 0 && peer.has(SeenFlags::PLAIN_ACK))
            && (segment.seq_len() > 0 && segment.len != 1)
            && (covers(peer.ack, peer.last) || (!peer.has(SeenFlags::SYN) && covers(peer.first_ack, first)))
    }

    /// Counts a SYN or reset whose numbers do not match, and ignores its flags and numbers.
    #[cold]
    fn count_only(&mut self, tap: TapId, segment: &Segment, context: &SegmentContext) {
        let kept = self.sender.seen;
        let inert = Segment { flags: Flags::RST, marks: Marks::default(), ..*segment };
        self.sender.observe(tap, &inert, None, context);
        self.sender.seen = kept | (self.sender.seen & SeenFlags::OVERFLOW);
        if !segment.flags.any(Flags::RST) {
            self.sender.seen.insert(SeenFlags::WRONG_SYN_ACK);
        }
    }

    /// The first segment that takes up one of several SYN-ACKs decides where the stream starts.
    #[inline]
    fn follow_isn(&mut self, segment: &Segment) {
        if segment.flags.any(Flags::SYN | Flags::RST) {
            return;
        }
        if self.sender.has(SeenFlags::RIVAL_ISNS) {
            self.sender.adopt_isn(segment.seq());
        }
        if self.peer.has(SeenFlags::RIVAL_ISNS) && segment.flags.any(Flags::ACK) {
            self.peer.adopt_isn(segment.ack());
        }
    }

    /// The time since the sender's SYN, if this segment shows that the answer to it has arrived: the client's
    /// pure ACK, or whatever the server sends next.
    #[inline]
    pub fn handshake_rtt(&self, segment: &Segment, first: ShortTime) -> Option<ShortMicros> {
        let sender = &*self.sender;
        let answered = match sender.seen & (SeenFlags::ANY_SYN | SeenFlags::PLAIN_ACK | SeenFlags::RESET) {
            SeenFlags::SYN => segment.len == 0 && segment.seq() == sender.stream.next,
            SeenFlags::SYN_ACK => true,
            _ => false,
        };
        // No timer has sent a quick retry, so the first try is the one that was answered.
        let sent = || if sender.has(SeenFlags::QUICK_RETRY) { first } else { sender.last };
        let direct = (answered && is_ordinary(segment)).then(|| segment.short_time() - sent());
        direct.or_else(|| self.request_rtt(segment, first))
    }

    /// The time since the client's SYN, if this is a request that was sent together with the pure
    /// ACK, and that one crossed another tap than the SYN.
    #[inline]
    fn request_rtt(&self, segment: &Segment, first: ShortTime) -> Option<ShortMicros> {
        let (sender, now) = (&*self.sender, segment.short_time());
        let follows_at_once = sender.sightings == 2
            && sender.vantages.is_some()
            && sender.seen.contains(SeenFlags::SYN | SeenFlags::SENT_FIRST | SeenFlags::FOLLOWS_SYN)
            && (segment.seq(), segment.ack()) == (sender.stream.start + 1, sender.first_ack)
            && now - sender.last <= BACK_TO_BACK;
        (follows_at_once && is_ordinary(segment)).then_some(now - first)
    }
}
