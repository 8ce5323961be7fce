//! What has been seen of one endpoint, as a set of flags. Their values are stored, so they must not change.

use bitflags::bitflags;

bitflags! {
    /// What an endpoint has shown so far.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct SeenFlags: u32 {
        /// A segment other than a reset, so the stream has a position. Until then it stands at the last
        /// reset.
        const POSITION = 1;
        /// An acknowledgement, so `ack` and `first_ack` are set.
        const ACK = 1 << 1;
        /// An acknowledgement on something other than a SYN or reset.
        const PLAIN_ACK = 1 << 2;
        const TIMESTAMPS = 1 << 3;
        const SYN = 1 << 4;
        const SYN_ACK = 1 << 5;
        const FIN = 1 << 6;
        const RESET = 1 << 7;
        /// Its window is closed.
        const ZERO_WINDOW = 1 << 8;
        /// The latest acknowledgement was a duplicate, or had a SACK block.
        const DUPLICATE_ACK = 1 << 9;
        /// The SYN was retransmitted or its capture time is unreliable, so it gives no RTT sample.
        const SYN_UNTIMED = 1 << 10;
        const SYN_DATA = 1 << 11;
        /// This side sent the first of two SYNs that crossed, or the first segment of a connection picked up
        /// midway.
        const SENT_FIRST = 1 << 12;
        /// SYN-ACKs with different sequence numbers, none of them taken up yet. Only state of version 1 has
        /// it.
        const RIVAL_ISNS = 1 << 13;
        /// A SYN-ACK that does not answer the SYN.
        const WRONG_SYN_ACK = 1 << 14;
        /// The reset that answers a SYN to a closed port.
        const REFUSAL = 1 << 15;
        /// A bounded list or a window lost information.
        const OVERFLOW = 1 << 16;
        /// An acknowledgement whose sequence number directly follows the SYN's.
        const FOLLOWS_SYN = 1 << 17;
        /// IP IDs that skipped for no visible reason, so they do not count this connection's packets.
        const UNRELIABLE_IP_IDS = 1 << 18;
        /// A packet that looked like a mirror's copy, and was not believed to be one.
        const SUSPECTED_DUPLICATE = 1 << 19;
        /// A duplicate acknowledgement without SACK.
        const PLAIN_DUPLICATE = 1 << 20;
        /// A duplicate acknowledgement with SACK, or with options cut off that may have held one.
        const SACK = 1 << 21;
        /// The connection is being timed at every one of its parallel taps, which only the general path does.
        const TIMING_PARALLEL = 1 << 22;
        /// The timing at parallel taps has enough samples, and has ended.
        const PARALLEL_TIMED = 1 << 23;
        /// Its SYN was that of Linux, which counts IP IDs for each connection apart.
        const PER_CONNECTION_IP_IDS = 1 << 24;
        /// Its SYN came again so soon that it may have been a mirror's copy. It was counted as a
        /// retransmission.
        const QUICK_RETRY = 1 << 25;
        /// Picked up midway, it skipped sequence numbers at once.
        const EARLY_JUMP = 1 << 26;
        /// Parallel taps have shown its segments by turns, and out of sequence.
        const SPRAYED = 1 << 27;
        /// Its acknowledgements are in another numbering than the peer's segments, by an offset that was
        /// assumed.
        const ASSUMED_SHIFT = 1 << 28;
        /// A D-SACK block that cannot be true, so that none is believed.
        const FALSE_SACK = 1 << 29;
        /// Packets of this connection and of another on the same ports may have been mixed up.
        const AMBIGUOUS = 1 << 30;
        /// A FIN far from the stream, which nothing has confirmed yet.
        const OUTLIER_FIN = 1 << 31;

        const ANY_SYN = SeenFlags::SYN.bits() | SeenFlags::SYN_ACK.bits();
        const DOUBTED_COPY = SeenFlags::QUICK_RETRY.bits() | SeenFlags::SUSPECTED_DUPLICATE.bits();
    }
}

impl SeenFlags {
    /// These flags or none, without a branch.
    #[inline(always)]
    pub fn only_if(self, condition: bool) -> SeenFlags {
        SeenFlags::from_bits_retain(self.bits() * u32::from(condition))
    }
}
