//! An endpoint's MSS and what else is known of its habits, in the one byte that its state has room for.

use crate::dedup::same_tap::MAX_IDS_APART;
use crate::sequence::Mss;

const MSS: u8 = 0x0f;
/// How many more packets must have an IP ID near the one before, until the IDs are believed to count.
const ID_DOUBTS: u8 = 0x30;
const ONE_ID_DOUBT: u8 = 0x10;
/// Its latest repeat ended before the newest byte.
const IN_RUN: u8 = 0x40;
/// An earlier run of repeats ended so.
const STOPPED_SHORT: u8 = 0x80;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traits(u8);

impl Traits {
    #[inline(always)]
    pub fn of(mss: Mss) -> Traits {
        Traits(mss.0 & MSS)
    }

    /// The largest segment that this endpoint offered to receive.
    #[inline(always)]
    pub fn mss(self) -> Mss {
        Mss(self.0 & MSS)
    }

    #[inline(always)]
    pub fn set_mss(&mut self, mss: Mss) {
        *self = Traits::from_lanes(mss, self.habits_lane());
    }

    /// The stored lane for all but the MSS. Release 0.3.0 wrote zero in this lane, and does not read it.
    #[inline(always)]
    pub fn habits_lane(self) -> u32 {
        (self.0 >> MSS.count_ones()).into()
    }

    #[inline(always)]
    pub fn from_lanes(mss: Mss, habits: u32) -> Traits {
        Traits(Traits::of(mss).0 | (habits as u8) << MSS.count_ones())
    }

    /// Takes in the IP IDs of two successive packets. A counter's are near each other, even if other connections
    /// share it. Random ones are so three times in a row once in 4,000.
    #[inline(always)]
    pub fn note_ids(&mut self, earlier: u16, later: u16) {
        let step = later.wrapping_sub(earlier).cast_signed().unsigned_abs();
        let is_far = (step > MAX_IDS_APART) & (earlier != 0) & (later != 0);
        let doubts = if is_far { ID_DOUBTS } else { (self.0 & ID_DOUBTS).saturating_sub(ONE_ID_DOUBT) };
        self.0 = self.0 & !ID_DOUBTS | doubts;
    }

    /// Takes in a repeat. It `reaches_front` if it ends with the newest byte at its tap.
    pub fn note_repeat(&mut self, continues_run: bool, reaches_front: bool) {
        if self.0 & IN_RUN != 0 && !continues_run {
            self.0 |= STOPPED_SHORT;
        }
        self.0 = if reaches_front { self.0 & !IN_RUN } else { self.0 | IN_RUN };
    }

    /// Whether it has repeated a segment and not all that followed it.
    pub fn repeats_selectively(self) -> bool {
        self.0 & (IN_RUN | STOPPED_SHORT) != 0
    }

    /// Whether one of its last three steps between IP IDs was too long for a counter.
    #[inline]
    pub fn ids_may_be_random(self) -> bool {
        self.0 & ID_DOUBTS != 0
    }
}
