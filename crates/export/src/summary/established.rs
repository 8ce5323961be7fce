//! What established connections add to a row. Fields and their order are part of the file format.
//!
//! Only what a failed handshake can add to is kept twice. Loss and round trips are of established connections anyway.

use crosstap_record::{Booking, Handshake, Opening, PartialScope, Path, Traffic};
use serde::{Deserialize, Serialize};

use super::{Aggregate, Count, Merge, Undetermined};

/// Each count is a part of the one of its name in [`Aggregate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Established {
    pub(super) paths: [Count; Path::ALL.len()],
    undetermined_one_way: Count,
    undetermined_no_reply: Count,
    partial: Count,
    left_out: Count,
    packets: Count,
    bytes: Count,
    left_out_packets: Count,
    /// A bit for each sum of traffic that had a term.
    known: u16,
    /// Part of the row is from before version 4, which did not tell established connections apart.
    pub is_unknown: bool,
}

/// Counts handshakes that were not seen to succeed, and may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Undecided {
    /// Those that are left out, or whose answer a missing tap may have seen.
    pub partial: Count,
    /// The others that were not refused. A retired tap may have seen their answer.
    pub pending: Count,
}

impl Established {
    pub(super) fn unknown() -> Established {
        Established { is_unknown: true, ..Established::default() }
    }

    /// The connections, used or not.
    pub(super) fn all(&self) -> u64 {
        let mut sum = self.left_out;
        self.paths.iter().for_each(|count| sum.merge(count));
        sum.get()
    }

    #[inline(always)]
    pub(super) fn count(&mut self, opening: &Opening, scope: Option<PartialScope>, sign: i64) {
        if opening.handshake.is_attempt() {
            return;
        }
        if let Some(scope) = scope {
            self.partial.add(sign);
            if scope == PartialScope::OwnTaps {
                return self.left_out.add(sign);
            } else if scope == PartialScope::OtherTaps {
                self.undetermined_one_way.add(sign * i64::from(opening.path == Path::OneWay));
                self.undetermined_no_reply.add(sign * i64::from(opening.path == Path::NoReply));
            }
        }
        self.paths[opening.path as usize].add(sign);
    }

    #[inline(always)]
    pub(super) fn add_direction(&mut self, booking: &Booking, direction: usize) {
        if booking.is_attempt {
            return;
        }
        // An attempt that succeeds takes its handshake packets back, and so they are added here.
        let counts = &booking.traffic[direction].counts;
        let packets = counts[Traffic::PACKETS].saturating_sub(counts[Traffic::HANDSHAKE_PACKETS]);
        if booking.scope == Some(PartialScope::OwnTaps) {
            self.left_out_packets.add(packets);
        } else {
            self.known |= booking.traffic[direction].known;
            self.packets.add(packets);
            self.bytes.add(counts[Traffic::BYTES]);
        }
    }
}

impl Established {
    /// Moves what is used of `part` to what is left out.
    pub(super) fn leave_out(&mut self, part: &Established) {
        for (own, part) in self.paths.iter_mut().zip(part.paths) {
            own.add(part.0.saturating_neg());
            self.left_out.merge(&part);
        }
        self.left_out_packets.merge(&part.packets);
        self.packets.add(part.packets.0.saturating_neg());
        self.bytes.add(part.bytes.0.saturating_neg());
    }

    /// Makes all that is used partial because of other taps.
    pub(super) fn doubt_all(&mut self) {
        self.undetermined_one_way = self.paths[Path::OneWay as usize];
        self.undetermined_no_reply = self.paths[Path::NoReply as usize];
        self.partial = self.left_out;
        self.paths.iter().for_each(|count| self.partial.merge(count));
    }
}

impl Merge for Established {
    #[inline(always)]
    fn merge(&mut self, other: &Established) {
        self.paths.iter_mut().zip(&other.paths).for_each(|(own, other)| own.merge(other));
        self.undetermined_one_way.merge(&other.undetermined_one_way);
        self.undetermined_no_reply.merge(&other.undetermined_no_reply);
        self.partial.merge(&other.partial);
        self.left_out.merge(&other.left_out);
        self.packets.merge(&other.packets);
        self.bytes.merge(&other.bytes);
        self.left_out_packets.merge(&other.left_out_packets);
        self.known |= other.known;
        self.is_unknown |= other.is_unknown;
    }
}

impl Aggregate {
    /// Takes out the handshakes that failed or were refused. The result is wrong if [`Established::is_unknown`].
    pub fn keep_established(&mut self) {
        let own = self.established;
        let open = self.undetermined.unanswered.0.saturating_add(self.undetermined.half_open.0);
        let pending =
            [Handshake::Unanswered, Handshake::HalfOpen].map(|kind| self.handshakes[kind as usize].0);
        self.undecided = Undecided {
            partial: Count(self.left_out.0.saturating_sub(own.left_out.0).saturating_add(open)),
            pending: Count(pending[0].saturating_add(pending[1]).saturating_sub(open)),
        };
        for &handshake in Handshake::ALL.iter().filter(|handshake| handshake.is_attempt()) {
            self.handshakes[handshake as usize] = Count(0);
        }
        (self.paths, self.partial, self.left_out) = (own.paths, own.partial, own.left_out);
        self.undetermined = Undetermined {
            one_way: own.undetermined_one_way,
            no_reply: own.undetermined_no_reply,
            ..Undetermined::default()
        };
        self.left_out_traffic.sums[Traffic::PACKETS] = own.left_out_packets.0;
        let sums = &mut self.traffic.sums;
        (sums[Traffic::PACKETS], sums[Traffic::BYTES]) = (own.packets.0, own.bytes.0);
        (sums[Traffic::HANDSHAKE_PACKETS], sums[Traffic::HANDSHAKE_RETRIES]) = (0, 0);
        self.traffic.known = own.known;
    }
}
