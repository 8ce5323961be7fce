//! Places where a capture can be entered, so that a look at a later time need not read all that comes before it.

use std::ops::Range;

use crosstap_timing::CaptureTime;

/// Bookmarks start this far apart. Whenever there are too many, the spacing doubles.
const FIRST_SPACING_BYTES: u64 = 64 << 10;
const MAX_BOOKMARKS: usize = 256;

/// Offsets count the stream's bytes after decompression.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bookmarks {
    /// Records' timestamps and offsets. The first is the stream's first record.
    places: Vec<(CaptureTime, u64)>,
    /// How many headers and other blocks precede that record.
    leading_blocks: u64,
    thinnings: u32,
}

impl Bookmarks {
    /// Offers a record that follows so many `blocks` which are no records. The stream's first record must be offered.
    /// Such a block may change how later records are read, so no bookmark lies beyond one that follows a record.
    pub fn offer(&mut self, time: CaptureTime, offset: u64, blocks: u64) {
        match self.places.last() {
            None => self.leading_blocks = blocks,
            Some(&(_, last)) if offset - last < FIRST_SPACING_BYTES << self.thinnings => return,
            Some(_) if blocks > self.leading_blocks => return,
            Some(_) => {}
        }
        self.places.push((time, offset));
        while self.places.len() == MAX_BOOKMARKS {
            self.thinnings += 1;
            self.places.dedup_by_key(|&mut (_, offset)| offset / (FIRST_SPACING_BYTES << self.thinnings));
        }
    }

    /// Bytes that hold only whole records from before `time`. The stream's timestamps must be in order.
    pub fn bytes_before(&self, time: CaptureTime) -> Option<Range<u64>> {
        let earlier = &self.places[..self.places.partition_point(|&(instant, _)| instant < time)];
        Some(earlier.first()?.1..earlier.last()?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn instant(micros: u64) -> CaptureTime {
        CaptureTime::from_micros(micros)
    }

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_huge_stream_keeps_few_bookmarks_that_are_spread_over_all_of_it() {
        let mut bookmarks = Bookmarks::default();
        (1..=100_000).for_each(|at| bookmarks.offer(instant(at), at * MIB, 1));
        assert!(bookmarks.places.len() < MAX_BOOKMARKS);
        assert_eq!(bookmarks.bytes_before(instant(1)), None);
        for time_us in 2000..100_000 {
            let bytes = bookmarks.bytes_before(instant(time_us)).unwrap();
            assert!(bytes.start == MIB && (time_us - 2000..time_us).contains(&(bytes.end / MIB)));
        }
    }

    #[test]
    fn a_stream_is_not_entered_beyond_a_late_header() {
        let mut bookmarks = Bookmarks::default();
        bookmarks.offer(instant(1), 24, 1);
        bookmarks.offer(instant(10), MIB, 1);
        bookmarks.offer(instant(30), 3 * MIB, 2);
        assert_eq!(bookmarks.bytes_before(instant(40)), Some(24..MIB));
    }
}
