//! Segments that a tap has folded into one item.
//!
//! A stretch is a whole segment, its *head*, and a summary of the *followers* that simply carried on from it. The head
//! alone decides which connection they belong to, and only heads are timed. The general path takes the head, and then
//! the followers as one merged frame with a count. So they are known from the head's time on, a little early.

use crosstap_packet::{Followers, Marks, Segment};

use crate::seq::{SegmentExt, SeqNumber};

/// What a stretch comes to. For a whole segment, that is its own numbers.
pub trait Stretch {
    fn all_bytes(&self) -> u32;
    /// The sequence number that follows the last segment.
    fn all_end(&self) -> SeqNumber;
    /// How far the followers move the acknowledgement.
    fn followers_acked(&self) -> u32;
    /// The last segment's numbers, with `seq` at its end and no `len`.
    fn last(&self) -> Segment;
    /// The head alone, and the followers merged.
    fn split(&self) -> (Segment, Segment);
}

impl Stretch for Segment {
    #[inline(always)]
    fn all_bytes(&self) -> u32 {
        self.len.saturating_add(self.followers.bytes.into())
    }

    #[inline(always)]
    fn all_end(&self) -> SeqNumber {
        self.end() + self.followers.bytes.into()
    }

    #[inline(always)]
    fn followers_acked(&self) -> u32 {
        if self.marks.any(Marks::SACK) { 0 } else { self.followers.acked.into() }
    }

    #[inline(always)]
    fn last(&self) -> Segment {
        let (followers, acked) = (&self.followers, self.followers_acked());
        Segment {
            seq: self.seq.wrapping_add(self.all_bytes()),
            len: 0,
            ack: self.ack.wrapping_add(acked),
            sack_end: self.sack_end.wrapping_add(u32::from(followers.acked) - acked),
            ts_val: self.ts_val.wrapping_add(followers.ts_val.into()),
            ts_ecr: self.ts_ecr.wrapping_add(followers.ts_ecr.into()),
            ip_id: self.ip_id.wrapping_add(followers.ip_id),
            ..*self
        }
    }

    #[inline(always)]
    fn split(&self) -> (Segment, Segment) {
        let head = Segment { folded: 0, followers: Followers::default(), ..*self };
        (
            head,
            Segment { seq: self.seq.wrapping_add(self.len), len: self.followers.bytes.into(), ..self.last() },
        )
    }
}

/// A segment in the general path, which is a whole one or merged followers. Those have the last one's numbers, and
/// their `followers` say how far back the head's are.
pub trait Merged {
    fn is_followers(&self) -> bool;
    /// How many sightings it stands for.
    fn count(&self) -> u32;
    /// About how many of them `bytes` of its payload make.
    fn count_in(&self, bytes: u32) -> u32;
    /// A number that rises from each segment of a stretch to the next.
    fn position(&self) -> SeqNumber;
}

impl Merged for Segment {
    #[inline(always)]
    fn is_followers(&self) -> bool {
        self.folded > 0
    }

    #[inline(always)]
    fn count(&self) -> u32 {
        self.folded.max(1).into()
    }

    #[inline]
    fn count_in(&self, bytes: u32) -> u32 {
        let (bytes, len) = (u64::from(bytes.min(self.len)), u64::from(self.len.max(1)));
        (((bytes * u64::from(self.count()) + len / 2) / len) as u32).max((bytes > 0).into())
    }

    #[inline]
    fn position(&self) -> SeqNumber {
        self.end() + if self.marks.any(Marks::SACK) { self.sack_end } else { self.ack }
    }
}
