//! Reads the client's answers to resent SYN-ACKs.

use crosstap_packet::{Marks, Segment};
use crosstap_timing::ShortMicros;

use super::SynAckAnswers;
use crate::connection::{HalfConnection, PairMut, Payloads, SeenFlags};
use crate::rtt::INITIAL_TIMEOUT;
use crate::segment_kinds::is_ordinary;
use crate::seq::{SAME_CLOCK, SegmentExt};
use crate::sequence::{SequenceCounters, TICK};

/// An ACK, an initial window (RFC 6928) and further ACKs, at several taps and with room to spare.
const SIGHTINGS_BEFORE_LAST_ANSWER: u64 = 64;

impl PairMut<'_> {
    /// Takes in the acknowledgement that [answers a resent SYN-ACK](HalfConnection::answers_resent_syn_ack).
    #[cold]
    pub fn note_first_answer(&mut self, answer: &Segment) {
        let server = &mut *self.peer;
        if !is_ordinary(answer) || answer.ack() != server.stream.next {
            return;
        }
        let has_echo = server.has(SeenFlags::TIMESTAMPS) && answer.marks.any(Marks::TIMESTAMPS);
        let ticks = if has_echo { server.ts_val - answer.ts_ecr() } else { 0 };
        // Two that came within a tick share their timestamp.
        if ticks > 0 || (has_echo && server.has(SeenFlags::QUICK_RETRY)) {
            return server.note_echoed_syn_ack(ticks);
        }
        let counters = server.stream.counters();
        let [repeats, guessed] =
            [counters.repeats, counters.spurious].map(|own| own.min(u8::MAX.into()) as u8);
        if let alike @ 1.. = if answer.marks.any(Marks::TIMESTAMPS) { guessed } else { repeats } {
            let answers = SynAckAnswers { repeats, guessed, alike, further_acks: 0 };
            self.sender.stream.loss.edit(|boxed| boxed.syn_ack_answers = Some(answers));
        }
    }
}

impl HalfConnection {
    /// Whether its next acknowledgement is the first, and the `peer` has sent nothing but several SYN-ACKs.
    #[inline(always)]
    pub fn answers_resent_syn_ack(&self, peer: &HalfConnection) -> bool {
        let needed = SeenFlags::SYN_ACK | SeenFlags::SYN_UNTIMED;
        peer.seen & (needed | SeenFlags::PLAIN_ACK) == needed && !self.has(SeenFlags::PLAIN_ACK)
    }

    /// Takes in that the client has echoed a timestamp so many `ticks` before the newest.
    fn note_echoed_syn_ack(&mut self, ticks: u32) {
        if ticks > SAME_CLOCK {
            return;
        }
        let repeats = self.stream.counters().repeats;
        // A vantage that has yet to show the last one judges that by itself.
        let judge = |counters: &mut SequenceCounters| {
            let needless = u32::from(ticks > 0 && counters.repeats == repeats).min(repeats);
            let is_of_last_round = ticks < INITIAL_TIMEOUT / TICK;
            counters.spurious = if is_of_last_round { needless } else { counters.spurious.max(needless) };
        };
        self.stream.edit_counters(judge);
        self.vantages.iter_mut().for_each(|all| all.edit_counters(judge));
    }

    #[inline(always)]
    fn syn_ack_answers(&self) -> Option<SynAckAnswers> {
        self.stream.loss.boxed()?.syn_ack_answers
    }

    /// Whether its ACKs of the SYN-ACKs are being counted. They come before any that acknowledges data.
    #[inline(always)]
    pub fn may_answer_syn_ack_again(&self) -> bool {
        self.syn_ack_answers().is_some()
            && self.ack == self.first_ack
            && self.sightings < SIGHTINGS_BEFORE_LAST_ANSWER
    }

    /// Takes in a packet of that time which is no copy.
    #[cold]
    pub fn note_further_answer(&mut self, segment: &Segment, silence: ShortMicros) {
        if is_ordinary(segment)
            && (segment.len, segment.ack()) == (0, self.first_ack)
            && !segment.marks.any(Marks::SACK)
            && silence < INITIAL_TIMEOUT
        {
            let count = |own: &mut SynAckAnswers| own.further_acks = own.further_acks.saturating_add(1);
            self.stream.loss.edit(|boxed| boxed.syn_ack_answers.iter_mut().for_each(count));
        }
    }

    /// Replaces the guesses among the `server`'s `spurious` retransmissions by what this client's ACKs have shown.
    #[inline]
    pub fn count_needless_syn_acks(&self, server: &HalfConnection, payloads: Payloads, spurious: &mut u32) {
        // A mirror's copy of an ACK looks like a further one.
        let is_mirrored =
            |own: &HalfConnection| own.vantages.as_ref().is_some_and(|all| all.has_duplicates());
        if let Some(answers) = self.syn_ack_answers().filter(|_| !is_mirrored(self) && !is_mirrored(server)) {
            // One that followed the first ACK counts already, and has drawn an ACK too.
            let later = payloads.syn_repeats().saturating_sub(answers.repeats.into());
            let needless = u32::from(answers.further_acks).saturating_sub(later).min(answers.alike.into());
            *spurious = spurious.saturating_sub(answers.guessed.into()).saturating_add(needless);
        }
    }
}
