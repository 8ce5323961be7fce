//! Retransmissions that are known before their time, as followers.
//!
//! A sender without SACK goes back over all that it has sent, and the receiver's acknowledgements overtake it on the
//! way. What they cover before it passes the tap is spurious, so the followers' times are estimated from their span.

use crosstap_packet::Segment;

use super::stream::Stream;
use crate::connection::HalfConnection;
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::stored::{Stored, stored_struct};
use crate::stretch::Merged;

/// The last so many followers of a run, which no acknowledgement has covered yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EarlyRun {
    segments: u32,
    /// Of the last one.
    end: SeqNumber,
    end_us: ShortTime,
    /// The mean of each.
    bytes: u32,
    gap_us: u32,
}

stored_struct!(EarlyRun { segments, end, end_us, bytes, gap_us });

impl EarlyRun {
    /// Of merged `followers` that begin with so many `repeats`, the first `spurious` of which have been counted.
    pub(super) fn of(followers: &Segment, repeats: u32, spurious: u32) -> Option<EarlyRun> {
        let (bytes, gap_us) =
            (followers.len / followers.count(), followers.followers.span_us / followers.count());
        let new = followers.count().saturating_sub(repeats);
        (repeats > spurious).then(|| EarlyRun {
            segments: repeats - spurious,
            end: followers.end() - new * bytes,
            end_us: ShortTime::of(followers.last_us()) - new * gap_us,
            bytes,
            gap_us,
        })
    }

    /// How many of them an acknowledgement overtakes, and those that are left.
    fn after(self, ack: &Segment) -> (u32, Option<EarlyRun>) {
        let count = |distance: i32, step: u32| {
            distance.max(0).cast_unsigned().div_ceil(step.max(1)).min(self.segments)
        };
        let to_come = count(self.end_us.offset_from(ack.short_time()), self.gap_us);
        let left = count(self.end.offset_from(ack.ack()), self.bytes).min(to_come);
        (to_come - left, (left > 0).then_some(EarlyRun { segments: left, ..self }))
    }
}

impl Stream {
    /// Of taps in series, the one that times the direction finds its early runs, and the direction follows them.
    pub fn hand_early_run_to(&mut self, direction: &mut Stream) {
        if let Some(run) = self.counters().early_run {
            self.edit_counters(|counters| counters.early_run = None);
            direction.edit_counters(|counters| counters.early_run = Some(run));
        }
    }
}

impl HalfConnection {
    /// Whether this side's acknowledgements may overtake followers of the `peer`'s.
    #[inline(always)]
    pub fn may_overtake(&self, peer: &HalfConnection) -> bool {
        self.lacks_sack() && peer.stream.loss.boxed().is_some_and(|boxed| boxed.counters.early_run.is_some())
    }

    /// Takes in an acknowledgement of this side's early run.
    #[cold]
    pub fn note_overtaking(&mut self, ack: &Segment) {
        self.stream.edit_counters(|counters| {
            let (overtaken, left) = counters.early_run.map_or((0, None), |run| run.after(ack));
            (counters.spurious, counters.early_run) = (counters.spurious.saturating_add(overtaken), left);
        });
    }
}
