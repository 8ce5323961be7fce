//! Turns a half-open connection into a full state, by playing its handshake back.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::CaptureTime;

use super::packing::HeaderHash;
use super::{CLIENT, HalfOpen, UNTIMED};
use crate::Rules;
use crate::connection::{FullState, SeenFlags};
use crate::seq::{SeqNumber, ShortTime};
use crate::sequence::Mss;

impl HalfOpen {
    /// The full state, made by playing back packets like the ones that were seen.
    pub(crate) fn expand(&self, rules: &Rules) -> FullState {
        self.play_back::<true>(rules)
    }

    /// Tests hold the `SHORT_CUT` against the general path.
    #[inline(always)]
    pub(super) fn play_back<const SHORT_CUT: bool>(&self, rules: &Rules) -> FullState {
        let (head, halves) = (self.head, self.halves);
        let mut full = FullState::starting_at(self.first_seen());
        let first = head.server_first() as usize;
        let reply_at = self.reply_time();
        self.replay_round::<SHORT_CUT>(&mut full, first, 0, self.first_seen(), rules);
        full.halves[self.client() as usize].adopt_passage(self.passage_of_syn());
        let mut replayed = [1; 2];
        if self.answers_a_retry() {
            replayed[CLIENT] = halves[CLIENT].packets().saturating_sub(head.client_reset()).max(1);
            (1..replayed[CLIENT])
                .for_each(|round| self.replay_round::<SHORT_CUT>(&mut full, CLIENT, round, reply_at, rules));
        }
        if halves[1 - first].packets() > 0 {
            self.replay_round::<SHORT_CUT>(&mut full, 1 - first, 0, reply_at, rules);
        }
        for (at, half) in halves.iter().enumerate() {
            (replayed[at]..half.packets()).for_each(|round| {
                self.replay_round::<SHORT_CUT>(&mut full, at, round, self.last_seen(), rules)
            });
            let side = if at == CLIENT { self.client() } else { self.client().other() };
            let sender = &mut full.halves[side as usize];
            sender.seen.set(SeenFlags::PER_CONNECTION_IP_IDS, half.is_linux() == 1);
            sender.seen.set(
                SeenFlags::QUICK_RETRY,
                half.header_hash() == HeaderHash::QUICK_RETRY && half.mirrored() == 0,
            );
            if half.sightings() > sender.sightings {
                // Only one TTL was kept, so among several a mirror's copy may have passed for a router's.
                let had_several_ttls = half.sightings() > 2 * half.packets();
                sender.seen.set(SeenFlags::SUSPECTED_DUPLICATE, had_several_ttls && half.mirrored() == 0);
                let last = ShortTime::of(self.last_seen());
                sender.add_mirror_copies(half.sightings() - sender.sightings, half.mirrored() == 1, last);
            }
        }
        full.halves[self.client().other() as usize].adopt_passage(self.passage_of_reply());
        full.last = self.last_seen();
        full
    }

    /// Whether the SYN's retries came before its answer, so that they were not spurious. Their times are not
    /// kept, but an answer to the last of them is nearer to the last packet than to the first.
    fn answers_a_retry(&self) -> bool {
        let (head, reply) = (self.head, self.reply());
        let is_late = reply == UNTIMED || 2 * reply > self.last_seen() - self.first_seen();
        head.server_first() == 0 && is_late
    }

    fn replay_round<const SHORT_CUT: bool>(
        &self,
        full: &mut FullState,
        at: usize,
        round: u64,
        time: CaptureTime,
        rules: &Rules,
    ) {
        crate::work::count_step();
        let (head, halves, [client_isn, server_isn]) = (self.head, self.halves, self.isns);
        let (half, after_syn) = (halves[at], client_isn + 1);
        let is_latest = round + 1 == half.packets();
        let (flags, seq, ack) = match at {
            CLIENT if is_latest && head.client_reset() == 1 => (Flags::RST, after_syn, SeqNumber(0)),
            CLIENT => (Flags::SYN, client_isn, SeqNumber(0)),
            _ if head.refused() == 1 => (Flags::RST | Flags::ACK, server_isn, after_syn),
            _ => (Flags::SYN | Flags::ACK, server_isn, after_syn),
        };
        let untimed = round == 0 && at != head.server_first() as usize && self.reply() == UNTIMED;
        let segment = Segment {
            time,
            seq: seq.0,
            ack: ack.0,
            flags,
            sender: if at == CLIENT { self.client() } else { self.client().other() },
            mss: Mss(half.mss() as u8).bytes(),
            // The window differs so that rounds are not taken for each other's copies. The TTL stays unknown.
            window: round as u16 + 1,
            marks: if untimed { Marks::RESTAMPED } else { Marks::default() },
            ..Segment::default()
        };
        let indexes = (0..half.tap_count()).filter(|index| !is_latest || half.seen_at() >> index & 1 == 1);
        let taps = indexes.map(|index| half.tap(index));
        if SHORT_CUT && round == 0 && flags.any(Flags::SYN) && !untimed && head.server_first() == 0 {
            full.observe_first_syn(taps, &segment, rules);
        } else {
            taps.for_each(|tap| full.observe(tap, &segment, rules));
        }
    }
}
