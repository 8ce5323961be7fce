//! Notices a rise of the delay from a sender to the taps that no sample shows.
//!
//! While the receiver sends no data, only echoes time the sender's side, and their bounds lie a whole pause apart. But
//! a sender's timestamps mostly tick each millisecond, so a segment's capture time less its timestamp rises with the delay.
//! It also rises if the sender's clock stands or the tap's leaps. So it gives no sample, and only voids the mean and the maximum.

use crosstap_packet::Segment;
use crosstap_timing::ShortMicros;

use crate::seq::SegmentExt;
use crate::sequence::TICK;

/// A smaller rise may come from a clock that moves in steps.
const LEAST_RISE: ShortMicros = ShortMicros::from_millis(20);
/// Delays are kept in units of 2 to this power of microseconds.
const UNIT_BITS: u32 = 10;
/// In an era of 2 to this power of microseconds, the sender's clock may lose a unit. That is 490 in a million.
const ERA_BITS: u32 = 21;

/// A field's lowest bit, and how many it has.
type Field = (u32, u32);
/// The least capture time less timestamp. It wraps.
const OFFSET: Field = (0, 12);
/// The era in which that was last updated. It wraps.
const ERA: Field = (12, 5);
/// Whose segments those were: zero, one more than the side, or [`NO_CLOCK`].
const SENDER: Field = (17, 2);
/// The timestamps have proved not to tick each millisecond, so they show nothing.
const NO_CLOCK: u32 = 3;
/// The highest rise that an echo allowed and did not show.
const PEAK: Field = (19, 12);
/// There has been such a rise since the connection was last booked.
const IS_RECENT: Field = (31, 1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Transit(pub u32);

impl Transit {
    fn get(self, (lowest, bits): Field) -> u32 {
        (self.0 >> lowest) % (1 << bits)
    }

    fn set(&mut self, field @ (lowest, bits): Field, value: u32) {
        self.0 ^= (self.get(field) ^ (value % (1 << bits))) << lowest;
    }

    /// Takes in new data, whose echo shows that its side took from `shown` to `most` longer than at best.
    #[inline]
    pub(super) fn note(&mut self, segment: &Segment, shown: ShortMicros, most: ShortMicros) {
        if self.get(SENDER) == NO_CLOCK {
            return;
        }
        let (now, sender) = (segment.short_time().0, segment.sender as u32 + 1);
        let offset = now.wrapping_sub(segment.ts_val.wrapping_mul(TICK.as_micros())) >> UNIT_BITS;
        let eras = (now >> ERA_BITS).wrapping_sub(self.get(ERA)) % (1 << ERA.1);
        let spare_bits = u32::BITS - OFFSET.1;
        let units = (offset.wrapping_sub(self.get(OFFSET) + eras) << spare_bits).cast_signed() >> spare_bits;
        let mut rise = ShortMicros::from_micros(units.max(0).cast_unsigned() << UNIT_BITS);
        if self.get(SENDER) != sender {
            rise = ShortMicros::ZERO;
        }
        // No queue explains more than the echo allows. So the clock is slow, and the rises before were its doing.
        if rise > most.saturating_add(LEAST_RISE) {
            *self = Transit::default();
            return self.set(SENDER, NO_CLOCK);
        }
        self.set(OFFSET, offset.wrapping_sub(rise.as_micros() >> UNIT_BITS));
        self.set(ERA, now >> ERA_BITS);
        self.set(SENDER, sender);
        if rise.min(most) >= shown.saturating_add(LEAST_RISE) {
            self.set(PEAK, self.get(PEAK).max(rise.min(most).as_micros() >> UNIT_BITS));
            self.set(IS_RECENT, 1);
        }
    }

    /// Whether the round trip may have been well above `max`, the highest sample.
    pub(super) fn exceeds(self, min: ShortMicros, max: ShortMicros) -> bool {
        let peak = min.saturating_add(ShortMicros::from_micros(self.get(PEAK) << UNIT_BITS));
        peak >= max.saturating_add(LEAST_RISE.max(max / 4))
    }

    pub(super) fn is_recent(self) -> bool {
        self.get(IS_RECENT) != 0
    }

    pub(super) fn begin_period(&mut self) {
        self.set(IS_RECENT, 0);
    }

    /// Call it when the clocks may have changed.
    pub fn forget_offset(&mut self) {
        self.set(SENDER, 0);
    }
}
