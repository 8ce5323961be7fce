//! What each NAT's own row holds. Fields and their order are part of the file format.

use crosstap_record::{PartialScope, Traffic};
use serde::{Deserialize, Serialize};

use super::share::change;
use super::{LegBalance, LegBooking};
use crate::summary::{Count, Merge};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NatSums {
    pub(super) balance: LegBalance,
    /// The established legs of both sides.
    pub(super) established: Count,
    /// By leg, and then outbound and inbound.
    pub(super) ways: [[Way; 2]; 2],
}

/// Sums over one direction of one side's legs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Way {
    /// All packets and bytes, also those that are left out.
    pub all_packets: Count,
    pub bytes: Count,
    /// The packets that are left out, or whose retransmissions are unknown.
    pub unjudged_packets: Count,
    /// The others that passed while any tap was missing.
    pub partial_packets: Count,
    pub gap_bytes: Count,
    /// The packets of established connections, and those of them that have data or a FIN.
    pub packets: Count,
    pub segments: Count,
    /// Segments whose bytes the leg's first tap had shown before.
    pub repeats: Count,
    pub lost_between_taps: Count,
    /// The SYNs among `repeats`.
    pub syn_repeats: Count,
    /// The packets of clients whose handshake has failed.
    pub failed_syns: Count,
}

/// How a tap stands to a NAT, by leg.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NatTap {
    pub is_declared: [bool; 2],
    /// Rises with the packets of which no tap was nearer to the NAT, and falls with those of which one was.
    pub nearest: [Count; 2],
}

impl NatSums {
    #[inline]
    pub fn add(&mut self, booking: &LegBooking) {
        let (whole, leg) = (booking.whole, booking.leg);
        self.balance.merge(booking.balance());
        let established = change(whole).filter(|(opening, _)| !opening.handshake.is_attempt());
        self.established.add(established.map_or(0, |(_, sign)| sign));
        for (at, traffic) in whole.traffic.iter().enumerate() {
            self.ways[leg.leg as usize][at ^ leg.end as usize].add(traffic, at == 0, whole.scope);
        }
    }

    /// Takes all its traffic to have passed while a tap was missing.
    pub fn doubt(&mut self) {
        self.ways.as_flattened_mut().iter_mut().for_each(|way| way.partial_packets = way.all_packets);
    }
}

impl Way {
    #[inline]
    fn add(&mut self, traffic: &Traffic, is_clients: bool, scope: Option<PartialScope>) {
        let (counts, packets) = (&traffic.counts, traffic.packets());
        self.all_packets.add(packets);
        self.bytes.add(counts[Traffic::BYTES]);
        match scope {
            Some(PartialScope::OwnTaps) => return self.unjudged_packets.add(packets),
            Some(_) => self.partial_packets.add(packets),
            None => {}
        }
        self.unjudged_packets.add(traffic.unjudged_packets);
        self.gap_bytes.add(counts[Traffic::GAP_BYTES]);
        self.packets.add(packets.saturating_sub(counts[Traffic::HANDSHAKE_PACKETS]));
        self.segments.add(packets.clamp(0, traffic.segments.into()));
        self.repeats.add(counts[Traffic::RETRANSMISSIONS].saturating_sub(counts[Traffic::LOST_BEFORE_TAP]));
        self.lost_between_taps.add(counts[Traffic::LOST_BETWEEN_TAPS]);
        if is_clients {
            self.syn_repeats.add(traffic.syn_repeats.into());
            self.failed_syns.add(counts[Traffic::HANDSHAKE_PACKETS]);
        }
    }
}

impl Merge for NatSums {
    fn merge(&mut self, other: &NatSums) {
        self.balance.merge(&other.balance);
        self.established.merge(&other.established);
        let ways = self.ways.as_flattened_mut().iter_mut().zip(other.ways.as_flattened());
        ways.for_each(|(own, other)| own.merge(other));
    }
}

impl Merge for Way {
    fn merge(&mut self, other: &Way) {
        self.all_packets.merge(&other.all_packets);
        self.bytes.merge(&other.bytes);
        self.unjudged_packets.merge(&other.unjudged_packets);
        self.partial_packets.merge(&other.partial_packets);
        self.gap_bytes.merge(&other.gap_bytes);
        self.packets.merge(&other.packets);
        self.segments.merge(&other.segments);
        self.repeats.merge(&other.repeats);
        self.lost_between_taps.merge(&other.lost_between_taps);
        self.syn_repeats.merge(&other.syn_repeats);
        self.failed_syns.merge(&other.failed_syns);
    }
}

impl Merge for NatTap {
    fn merge(&mut self, other: &NatTap) {
        for leg in 0..2 {
            self.is_declared[leg] |= other.is_declared[leg];
            self.nearest[leg].merge(&other.nearest[leg]);
        }
    }
}
