//! How much memory an open step takes, and how much it may take before it is coded.

use crosstap_packet::{Extra, Row};

use super::directions::Directions;
use crate::rows::DirectionOpening;

/// How much memory a step may take before it is coded.
#[derive(Clone, Copy, Debug)]
pub struct StepRoom {
    /// Beyond this it is coded when its [window](crate::WINDOW) ends.
    pub enough_bytes: usize,
    /// Beyond this it is coded at once.
    pub most_bytes: usize,
}

impl StepRoom {
    /// A full tap's step fits. The rest is more than one core can add in a window, so only a recording reaches the most.
    pub const DEFAULT: StepRoom = StepRoom { enough_bytes: 512 << 20, most_bytes: 1280 << 20 };

    /// A room in proportion to the buffer that the batches go to.
    pub fn beside(buffer_bytes: u64) -> StepRoom {
        let enough_bytes = (buffer_bytes / 2).clamp(64 << 20, StepRoom::DEFAULT.enough_bytes as u64) as usize;
        StepRoom { enough_bytes, ..StepRoom::DEFAULT }
    }
}

/// How much a step holds.
#[derive(Clone, Copy, Default)]
pub struct StepSize {
    pub(super) cache_bytes: usize,
    pub(super) extras: usize,
    /// There are no more runs than this.
    pub openings: usize,
    pub items: usize,
}

impl StepSize {
    /// The most that one packet adds to [`bytes`](Self::bytes).
    pub const MOST_PACKET_BYTES: usize =
        StepSize { cache_bytes: Directions::BYTES_EACH, extras: 1, openings: 1, items: 1 }.bytes();

    pub const fn bytes(self) -> usize {
        self.cache_bytes
            + self.extras * size_of::<Extra>()
            + self.openings * size_of::<DirectionOpening>()
            + self.items * size_of::<Row>()
    }
}

const _: () = {
    // Two seconds of 40 Gb/s, of which a tenth are misses and a tenth have extras.
    let items = 12_500_000;
    let size =
        StepSize { cache_bytes: Directions::MOST_BYTES, extras: items / 10, openings: items / 10, items };
    assert!(size.bytes() < StepRoom::DEFAULT.enough_bytes, "a full tap's step is coded in one part");
};
