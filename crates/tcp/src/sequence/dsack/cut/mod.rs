//! D-SACKs that a short snap length has cut off.
//!
//! A D-SACK's left edge names one segment. Whatever else a cut option may have reported is a *doubt*, and leaves open which
//! repeats were needless. But if another tap in series shows whole blocks, that one is heard instead.

mod observe;

use crosstap_packet::{Marks, Segment, TapId};

use crate::seq::{SegmentExt, SeqNumber};
use crate::stored::{Stored, stored_struct};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CutSacks {
    /// The acknowledgements that may have reported more repeats than they showed.
    doubts: u32,
    /// Where the next repeat starts that the latest left edge may have stood for too.
    open: Option<SeqNumber>,
    /// The left edges that have been taken for a report, and that `whole_at` has yet to show.
    taken: u32,
    /// The acknowledgement of the latest packet that lacked a whole block.
    blockless: Option<SeqNumber>,
    /// The tap and TTL at which the blocks are whole.
    whole_at: Option<(TapId, u8)>,
}

stored_struct!(CutSacks { doubts, open, taken, blockless, whole_at });

/// Whether a segment may have a D-SACK that the capture does not show in full. If the snap length shows no option at
/// all, only a duplicate ACK is suspected.
#[inline(always)]
pub fn may_hide_dsack(segment: &Segment, ack: SeqNumber) -> bool {
    let is_blind_duplicate =
        || !segment.marks.any(Marks::TIMESTAMPS) && segment.seq_len() == 0 && segment.ack() == ack;
    segment.marks.any(Marks::OPTIONS_CUT) && (segment.marks.any(Marks::SACK) || is_blind_duplicate())
}
