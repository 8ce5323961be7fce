//! Which of several SYN-ACKs arrived.
//!
//! After a lost SYN-ACK, both ends' timers fire together: the server resends it, and the client's SYN draws another. The
//! client's ACK echoes the timestamp of the first that arrived (RFC 3522, section 3.2), so any later one was needless.

use crosstap_packet::{Marks, Segment};

use super::{SequenceCounters, TICK};
use crate::connection::{HalfConnection, SeenFlags};
use crate::rtt::INITIAL_TIMEOUT;
use crate::segment_kinds::is_ordinary;
use crate::seq::{SAME_CLOCK, SegmentExt};

impl HalfConnection {
    /// Whether its next acknowledgement is the first, and the `peer` has sent nothing but several SYN-ACKs.
    #[inline(always)]
    pub fn answers_resent_syn_ack(&self, peer: &HalfConnection) -> bool {
        let needed = SeenFlags::SYN_ACK | SeenFlags::SYN_UNTIMED | SeenFlags::TIMESTAMPS;
        peer.seen & (needed | SeenFlags::PLAIN_ACK) == needed && !self.has(SeenFlags::PLAIN_ACK)
    }

    /// Takes in that acknowledgement.
    #[cold]
    pub fn note_echoed_syn_ack(&mut self, answer: &Segment) {
        let (ticks, repeats) = (self.ts_val - answer.ts_ecr(), self.stream.counters().repeats);
        if !is_ordinary(answer)
            || !answer.marks.any(Marks::TIMESTAMPS)
            || answer.ack() != self.stream.next
            || ticks > SAME_CLOCK
        {
            return;
        }
        // Two that came within a tick share their timestamp.
        if ticks == 0 && !self.has(SeenFlags::QUICK_RETRY) {
            return;
        }
        // A vantage that has yet to show the last one judges that by itself.
        let judge = |counters: &mut SequenceCounters| {
            let needless = u32::from(ticks > 0 && counters.repeats == repeats).min(repeats);
            let is_of_last_round = ticks < INITIAL_TIMEOUT / TICK;
            counters.spurious = if is_of_last_round { needless } else { counters.spurious.max(needless) };
        };
        self.stream.edit_counters(judge);
        self.vantages.iter_mut().for_each(|all| all.edit_counters(judge));
    }
}
