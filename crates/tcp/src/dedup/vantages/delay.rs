//! How long a packet takes from one tap in series to the next.
//!
//! One packet at a time, the *probe*, is followed along the series. The times are on each tap's own clock,
//! so a link's delay includes the offset between two clocks. A change in it does not.

use crosstap_packet::Segment;

use super::Vantage;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{SegmentExt, ShortTime};
use crate::stored::{Reader, Stored};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Probe {
    mark: u32,
    /// Its first sighting.
    time_us: ShortTime,
}

/// How long after its first sighting a vantage showed the latest probe that reached it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed)]
pub(super) struct Timing {
    after_us: u32,
    awaits_probe: bool,
    /// `after_us` has been measured since the last booking.
    is_fresh: bool,
}

impl Probe {
    /// Takes in a sighting at vantage `at`. A packet's `first` sighting starts a probe, once every vantage
    /// has had time to show the last one.
    #[inline(always)]
    pub(super) fn time(
        &mut self,
        list: &mut [Vantage],
        at: usize,
        segment: &Segment,
        fingerprint: Fingerprint,
        first: bool,
        lag_us: u32,
    ) {
        // A fingerprint alone would match one of the thousands of packets that a long link holds.
        let mark = || segment.seq.wrapping_add(segment.ack.rotate_left(16)) ^ fingerprint.bits();
        let age_us = segment.short_time() - self.time_us;
        if first && age_us > lag_us {
            *self = Probe { mark: mark(), time_us: segment.short_time() };
            list.iter_mut().for_each(|vantage| vantage.timing.awaits_probe = true);
            list[at].timing = Timing { after_us: 0, awaits_probe: false, is_fresh: true };
        } else if list[at].timing.awaits_probe && !first && age_us <= lag_us && mark() == self.mark {
            list[at].timing = Timing { after_us: age_us, awaits_probe: false, is_fresh: true };
        }
    }

    pub(super) fn put_near(&self, now_us: ShortTime, out: &mut Vec<u8>) {
        (self.mark, now_us.offset_from(self.time_us)).put(out);
    }

    pub(super) fn get_near(now_us: ShortTime, input: &mut Reader) -> Option<Probe> {
        let (mark, age_us): (u32, i32) = Stored::get(input)?;
        Some(Probe { mark, time_us: now_us - age_us.cast_unsigned() })
    }
}

impl Timing {
    /// The delay from an upstream vantage, if both have been timed since the last booking.
    pub(super) fn since(self, up: Timing) -> Option<i32> {
        (self.is_fresh && up.is_fresh).then(|| self.after_us.wrapping_sub(up.after_us).cast_signed())
    }

    pub(super) fn mark_booked(&mut self) {
        (self.after_us, self.is_fresh) = (0, false);
    }
}

impl Stored for Timing {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        (u64::from(self.after_us) << 2 | u64::from(self.awaits_probe) << 1 | u64::from(self.is_fresh))
            .put(out);
    }

    fn get(input: &mut Reader) -> Option<Timing> {
        let bits = u64::get(input)?;
        let after_us = (bits >> 2).try_into().ok()?;
        Some(Timing { after_us, awaits_probe: bits & 2 != 0, is_fresh: bits & 1 != 0 })
    }
}
