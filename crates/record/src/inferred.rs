//! The inferred counts of a direction as signed numbers.
//!
//! Later packets can show that less happened than an early record has said. The next piece then has a negative count, so
//! that the pieces still add up.

use serde::{Deserialize, Serialize};

use crate::Direction;

/// A count that adds up over pieces, and that later packets can revise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inferred {
    Packets,
    Bytes,
    Retransmissions,
    RetransmittedBytes,
    SpuriousRetransmissions,
    Reordered,
    Unclassified,
    Gaps,
    GapBytes,
    LostBeforeTap,
    LostBetweenTaps,
    LostAfterTap,
    ZeroWindows,
}

impl Inferred {
    pub const ALL: [Inferred; 13] = [
        Inferred::Packets,
        Inferred::Bytes,
        Inferred::Retransmissions,
        Inferred::RetransmittedBytes,
        Inferred::SpuriousRetransmissions,
        Inferred::Reordered,
        Inferred::Unclassified,
        Inferred::Gaps,
        Inferred::GapBytes,
        Inferred::LostBeforeTap,
        Inferred::LostBetweenTaps,
        Inferred::LostAfterTap,
        Inferred::ZeroWindows,
    ];
}

/// How far each [`Inferred`] count lies below zero. Hardly any direction has such a count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakenBack(Option<Box<[u64; Inferred::ALL.len()]>>);

impl TakenBack {
    #[inline(always)]
    pub fn get(&self, count: Inferred) -> u64 {
        self.0.as_ref().map_or(0, |all| all[count as usize])
    }

    /// Keeps the part of a count's `value` that lies below zero, and returns the part above.
    #[inline(always)]
    pub fn split<T: TryFrom<i64>>(&mut self, count: Inferred, value: Option<i64>) -> Option<T> {
        let below = value.unwrap_or(0).min(0).unsigned_abs();
        if below != self.get(count) {
            self.set(count, below);
        }
        value?.max(0).try_into().ok()
    }

    #[cold]
    fn set(&mut self, count: Inferred, below: u64) {
        self.0.get_or_insert_default()[count as usize] = below;
        self.0.take_if(|all| all.iter().all(|&below| below == 0));
    }
}

impl Direction {
    /// A count as its column has it.
    #[inline(always)]
    pub fn signed(&self, count: Inferred) -> Option<i64> {
        let above: u64 = match count {
            Inferred::Packets => self.packets,
            Inferred::Bytes => self.bytes,
            Inferred::Retransmissions => self.retransmissions?.into(),
            Inferred::RetransmittedBytes => self.retransmitted_bytes?,
            Inferred::SpuriousRetransmissions => self.spurious_retransmissions?.into(),
            Inferred::Reordered => self.reordered?.into(),
            Inferred::Unclassified => self.unclassified?.into(),
            Inferred::Gaps => self.gaps?.into(),
            Inferred::GapBytes => self.gap_bytes?,
            Inferred::LostBeforeTap => self.lost_before_tap?.into(),
            Inferred::LostBetweenTaps => self.lost_between_taps?.into(),
            Inferred::LostAfterTap => self.lost_after_tap?.into(),
            Inferred::ZeroWindows => self.zero_windows?.into(),
        };
        Some(i64::try_from(above).unwrap_or(i64::MAX).saturating_sub_unsigned(self.taken_back.get(count)))
    }

    /// A count of events stops at the most that it can hold.
    pub fn set_signed(&mut self, count: Inferred, value: Option<i64>) {
        let above: Option<u64> = self.taken_back.split(count, value);
        let events = above.map(|above| above.try_into().unwrap_or(u32::MAX));
        match count {
            Inferred::Packets => self.packets = above.unwrap_or(0),
            Inferred::Bytes => self.bytes = above.unwrap_or(0),
            Inferred::Retransmissions => self.retransmissions = events,
            Inferred::RetransmittedBytes => self.retransmitted_bytes = above,
            Inferred::SpuriousRetransmissions => self.spurious_retransmissions = events,
            Inferred::Reordered => self.reordered = events,
            Inferred::Unclassified => self.unclassified = events,
            Inferred::Gaps => self.gaps = events,
            Inferred::GapBytes => self.gap_bytes = above,
            Inferred::LostBeforeTap => self.lost_before_tap = events,
            Inferred::LostBetweenTaps => self.lost_between_taps = events,
            Inferred::LostAfterTap => self.lost_after_tap = events,
            Inferred::ZeroWindows => self.zero_windows = events,
        }
    }
}
