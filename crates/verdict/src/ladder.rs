//! One connection's transmissions, each with the taps that it passed.

use crosstap_packet::{Segment, TapId};
use crosstap_timing::CaptureTime;

/// One packet at one tap. The two legs of a NAT go together.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub tap: TapId,
    pub is_from_client: bool,
    pub segment: Segment,
}

#[derive(Debug)]
pub struct Ladder {
    /// The columns, from the client to the server.
    pub taps: Vec<TapId>,
    /// In the order in which they were first seen.
    pub rungs: Vec<Rung>,
}

/// One transmission of a segment, with one pass for each tap even if a mirror shows it twice. A merged frame is cut wherever another packet begins or ends.
#[derive(Clone, Debug)]
pub struct Rung {
    pub is_from_client: bool,
    /// As it was first seen.
    pub segment: Segment,
    /// In the order of travel. There is at least one.
    pub passes: Vec<Pass>,
    /// Whether it is shown to have been lost after its last pass.
    pub is_lost: bool,
    /// Whether an earlier rung has the same bytes.
    pub is_repeat: bool,
    /// The shortest payload of the frames that it came in.
    pub(crate) frame_len: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pass {
    pub column: usize,
    pub time: CaptureTime,
}

impl Rung {
    pub(crate) fn first(&self) -> Pass {
        self.passes[0]
    }

    pub(crate) fn last(&self) -> Pass {
        self.passes[self.passes.len() - 1]
    }

    pub(crate) fn time_at(&self, column: usize) -> Option<CaptureTime> {
        self.passes.iter().find(|pass| pass.column == column).map(|pass| pass.time)
    }
}
