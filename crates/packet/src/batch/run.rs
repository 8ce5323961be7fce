//! The trait for one key's packets at one tap, from which a batch is filled.

use crosstap_timing::CaptureTime;

use crate::Segment;

/// Consecutive packets of one key at one tap, in time order.
pub trait RunSource: Copy {
    /// How a packet is stored.
    type Item;

    fn items(&self) -> &[Self::Item];

    /// `item` is one of its own.
    fn segment(&self, item: &Self::Item) -> Segment;

    /// Its first `count` packets, and the others.
    fn divide(self, count: usize) -> (Self, Self);

    #[inline(always)]
    fn segments(&self) -> impl DoubleEndedIterator<Item = Segment> {
        self.items().iter().map(
            #[inline(always)]
            |item| self.segment(item),
        )
    }

    #[inline(always)]
    fn count_before(&self, time: CaptureTime) -> usize {
        self.items().partition_point(|item| self.segment(item).time < time)
    }
}

impl RunSource for &[Segment] {
    type Item = Segment;

    #[inline(always)]
    fn items(&self) -> &[Segment] {
        self
    }

    #[inline(always)]
    fn segment(&self, item: &Segment) -> Segment {
        *item
    }

    fn divide(self, count: usize) -> (Self, Self) {
        self.split_at(count)
    }
}
