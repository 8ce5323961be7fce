//! What a ledger counts.

use std::ops::{Add, Sub};

use crate::stored::{Stored, stored_struct};

/// A number of packets, their payload, and the retransmitted segments in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Volume {
    pub packets: i64,
    pub bytes: i64,
    pub repeats: i64,
}

stored_struct!(Volume { packets, bytes, repeats });

impl Volume {
    pub(super) const NONE: Volume = Volume { packets: 0, bytes: 0, repeats: 0 };

    pub(super) fn of(packets: u64, bytes: u64) -> Volume {
        Volume { packets: packets.cast_signed(), bytes: bytes.cast_signed(), repeats: 0 }
    }

    pub(super) fn at_most(self, other: Volume) -> Volume {
        self.zip(other, i64::min)
    }

    pub(super) fn at_least(self, other: Volume) -> Volume {
        self.zip(other, i64::max)
    }

    fn zip(self, other: Volume, of: fn(i64, i64) -> i64) -> Volume {
        Volume {
            packets: of(self.packets, other.packets),
            bytes: of(self.bytes, other.bytes),
            repeats: of(self.repeats, other.repeats),
        }
    }
}

impl Add for Volume {
    type Output = Volume;

    fn add(self, other: Volume) -> Volume {
        self.zip(other, i64::wrapping_add)
    }
}

impl Sub for Volume {
    type Output = Volume;

    fn sub(self, other: Volume) -> Volume {
        self.zip(other, i64::wrapping_sub)
    }
}
