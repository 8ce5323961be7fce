//! Builds just enough of a half-open connection's full state to judge whether a segment fits, which saves a playback.

use super::{CLIENT, HalfOpen, SERVER};
use crate::connection::{FullState, SeenFlags};
use crate::seq::{SeqNumber, ShortTime};

impl HalfOpen {
    /// The flags and numbers of the full state, without its counts, timing and vantages.
    ///
    /// Every connection on a key may be asked about every segment there, so this must not play packets back.
    #[inline]
    pub(crate) fn outline(&self) -> FullState {
        let (head, halves, isns) = (self.head, self.halves, self.isns);
        let mut full = FullState::starting_at(self.first_seen());
        full.last = self.last_seen();
        for (at, side) in [(CLIENT, self.client()), (SERVER, self.client().other())] {
            let (half, sender) = (halves[at], &mut full.halves[side as usize]);
            if half.packets() == 0 {
                continue;
            }
            let is_refusal = at == SERVER && head.refused() == 1;
            sender.seen = match at {
                CLIENT => SeenFlags::SYN | SeenFlags::RESET.only_if(head.client_reset() == 1),
                _ if is_refusal => {
                    SeenFlags::RESET | SeenFlags::ACK | SeenFlags::REFUSAL.only_if(isns[at] == SeqNumber(0))
                }
                _ => SeenFlags::SYN_ACK | SeenFlags::ACK,
            } | SeenFlags::POSITION.only_if(!is_refusal);
            (sender.stream.start, sender.stream.next) = (isns[at], isns[at] + u32::from(!is_refusal));
            if at == SERVER {
                (sender.first_ack, sender.ack) = (isns[CLIENT] + 1, isns[CLIENT] + 1);
            }
            (sender.sightings, sender.tap) = (half.sightings(), half.tap(0));
            sender.last = ShortTime::of(match half.packets() {
                1 if at == head.server_first() as usize => self.first_seen(),
                1 => self.reply_time(),
                _ => self.last_seen(),
            });
        }
        full
    }
}
