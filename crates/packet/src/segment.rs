//! What the analysis needs to know about one packet.

use crosstap_timing::CaptureTime;

use crate::{FlowKey, Side};

/// A tap's index in the cluster's list of taps. Taps declared together are numbered in name order.
pub type TapId = u16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Packet {
    pub key: FlowKey,
    pub segment: Segment,
}

/// One sighting of a TCP segment. Fields that its `marks` do not announce are zero.
///
/// The order of the fields is fixed so that the slice encoder can load several at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct Segment {
    /// Capture time in microseconds since the Unix epoch. It never decreases within one tap.
    pub time: CaptureTime,
    pub seq: u32,
    pub ack: u32,
    pub ts_val: u32,
    pub ts_ecr: u32,
    /// Payload bytes. Merged frames can exceed 64 KiB.
    pub len: u32,
    /// The window as sent, unscaled.
    pub window: u16,
    pub flags: Flags,
    pub ttl: u8,
    /// The first SACK block. A D-SACK that lies within the second block has that one's end, so that both can be
    /// checked against what was sent. If the snap length has cut off its end, that equals its start. If that is cut off
    /// too, both equal `ack`.
    pub sack_start: u32,
    /// A SYN without a SACK keeps its [`Segment::window_scale`] here.
    pub sack_end: u32,
    /// The MSS option of a SYN or SYN-ACK; zero if absent. Other segments keep their [`Segment::dsack_len`] here.
    pub mss: u16,
    /// Zero in IPv6.
    pub ip_id: u16,
    pub marks: Marks,
    pub sender: Side,
}

impl Segment {
    /// The length of a D-SACK that lies within the second SACK block, up to 65,535. Releases up to 0.6.0 kept none.
    #[inline]
    pub fn dsack_len(&self) -> Option<u32> {
        (self.mss != 0 && !self.flags.any(Flags::SYN)).then_some(self.mss.into())
    }

    /// The shift that a SYN or SYN-ACK offers for its sender's later windows (RFC 7323), as it was sent. Without
    /// [`Marks::OPTIONS_CUT`], `None` means that it offers none. Releases up to 0.8.0 kept none.
    #[inline]
    pub fn window_scale(&self) -> Option<u8> {
        let has_room = self.flags.any(Flags::SYN) && !self.marks.any(Marks::SACK);
        self.sack_end.checked_sub(1).filter(|_| has_room).map(|shift| shift as u8)
    }

    /// Does nothing unless this is a SYN without a SACK.
    #[inline]
    pub fn set_window_scale(&mut self, shift: u8) {
        if self.flags.any(Flags::SYN) && !self.marks.any(Marks::SACK) {
            self.sack_end = u32::from(shift) + 1;
        }
    }

    /// The end of the SACK block, or zero without one. Copies of a SYN agree in it, even where a firewall or the snap
    /// length has taken the window scale from one.
    #[inline(always)]
    pub fn sack_end_or_zero(&self) -> u32 {
        std::hint::select_unpredictable(self.marks.any(Marks::SACK), self.sack_end, 0)
    }
}

macro_rules! bit_set {
    ($(#[$doc:meta])* $name:ident { $($(#[$bit_doc:meta])* $bit:ident = $value:expr,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
        pub struct $name(pub u8);

        impl $name {
            $($(#[$bit_doc])* pub const $bit: $name = $name($value);)*

            /// Whether any of `bits` is set.
            #[inline]
            pub fn any(self, bits: $name) -> bool {
                self.0 & bits.0 != 0
            }
        }

        impl std::ops::BitOr for $name {
            type Output = $name;
            #[inline]
            fn bitor(self, other: $name) -> $name {
                $name(self.0 | other.0)
            }
        }
    };
}

bit_set! {
    /// The TCP header's flag byte.
    Flags {
        FIN = 0x01,
        SYN = 0x02,
        RST = 0x04,
        PSH = 0x08,
        ACK = 0x10,
    }
}

bit_set! {
    /// What the tap noticed about a segment.
    Marks {
        TIMESTAMPS = 0x01,
        SACK = 0x02,
        /// The first SACK block reports a duplicate (RFC 2883).
        DSACK = 0x04,
        /// The snap length cut the options off, so an absent option proves nothing. With `SACK` and without `DSACK`, the
        /// block may be a D-SACK all the same.
        OPTIONS_CUT = 0x08,
        /// The capture's clock misbehaved and `time` is a stand-in: take no RTT sample from it.
        RESTAMPED = 0x10,
    }
}
