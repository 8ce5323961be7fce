//! Where a stream keeps its counts and holes.
//!
//! Most connections meet a little loss, so small counts stay in place. A box is held only while there are
//! holes, or once there are gaps, large counts or runs of retransmissions without SACK.

use crate::codec::{Reader, Wire, wire_struct};
use crate::holes::{Gaps, Holes};
use crate::tally::Tally;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    Slight { counts: [u8; 7], resent_bytes: u32, repeated_bytes: u32 },
    Boxed(Box<Boxed>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Boxed {
    pub holes: Holes,
    pub gaps: Gaps,
    tally: Tally,
}

const _: () = assert!(size_of::<Trouble>() == 16);

wire_struct!(Boxed { holes, gaps, tally });

const NONE: Trouble = Trouble::Slight { counts: [0; 7], resent_bytes: 0, repeated_bytes: 0 };

impl Default for Trouble {
    fn default() -> Trouble {
        NONE
    }
}

impl Trouble {
    #[inline]
    pub fn boxed(&self) -> Option<&Boxed> {
        match self {
            Trouble::Slight { .. } => None,
            Trouble::Boxed(boxed) => Some(boxed),
        }
    }

    #[inline]
    pub fn tally(&self) -> Tally {
        match *self {
            Trouble::Boxed(ref boxed) => boxed.tally,
            Trouble::Slight { counts, resent_bytes, repeated_bytes } => {
                let [resent, repeats, needless, reordered, unclassified, dsacks, zero_windows] =
                    counts.map(u32::from);
                let (resent_bytes, repeated_bytes) = (resent_bytes.into(), repeated_bytes.into());
                Tally {
                    resent,
                    repeats,
                    needless,
                    reordered,
                    unclassified,
                    dsacks,
                    zero_windows,
                    resent_bytes,
                    repeated_bytes,
                    ..Tally::default()
                }
            }
        }
    }

    #[inline]
    pub fn edit_tally(&mut self, edit: impl FnOnce(&mut Tally)) {
        if let Trouble::Boxed(boxed) = self {
            return edit(&mut boxed.tally);
        }
        let mut tally = self.tally();
        edit(&mut tally);
        *self = slight(&tally).unwrap_or_else(|| boxed(tally));
    }

    pub fn edit_holes<T>(&mut self, edit: impl FnOnce(&mut Holes, &mut Gaps) -> T) -> T {
        let mut boxed = match std::mem::take(self) {
            Trouble::Boxed(boxed) => boxed,
            slight => Box::new(Boxed { tally: slight.tally(), ..Boxed::default() }),
        };
        let result = edit(&mut boxed.holes, &mut boxed.gaps);
        let mut unboxed = None;
        if boxed.holes.is_idle() {
            boxed.holes = Holes::default();
            unboxed = slight(&boxed.tally).filter(|_| boxed.gaps == Gaps::default());
        }
        *self = unboxed.unwrap_or(Trouble::Boxed(boxed));
        result
    }
}

fn boxed(tally: Tally) -> Trouble {
    Trouble::Boxed(Box::new(Boxed { tally, ..Boxed::default() }))
}

#[inline]
fn slight(tally: &Tally) -> Option<Trouble> {
    if tally.unasked > 0 || tally.run.is_some() {
        return None;
    }
    let Tally { resent, repeats, needless, reordered, unclassified, dsacks, zero_windows, .. } = *tally;
    let counts = [resent, repeats, needless, reordered, unclassified, dsacks, zero_windows];
    u8::try_from(counts.iter().fold(0, |all, count| all | count)).ok()?;
    Some(Trouble::Slight {
        counts: counts.map(|count| count as u8),
        resent_bytes: tally.resent_bytes.try_into().ok()?,
        repeated_bytes: tally.repeated_bytes.try_into().ok()?,
    })
}

impl Wire for Trouble {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        match self {
            Trouble::Boxed(boxed) => {
                2u8.put(out);
                boxed.put(out);
            }
            _ if *self == NONE => 0u8.put(out),
            &Trouble::Slight { counts: [a, b, c, d, e, f, g], resent_bytes, repeated_bytes } => {
                1u8.put(out);
                // The rarest counts are the highest bytes, which cost nothing when they are zero.
                (u64::from_le_bytes([a, b, d, c, f, g, e, 0]), (resent_bytes, repeated_bytes)).put(out);
            }
        }
    }

    fn get(input: &mut Reader) -> Option<Trouble> {
        match u8::get(input)? {
            0 => Some(NONE),
            1 => {
                let (counts, (resent_bytes, repeated_bytes)): (u64, _) = Wire::get(input)?;
                let [a, b, d, c, f, g, e, _] = counts.to_le_bytes();
                Some(Trouble::Slight { counts: [a, b, c, d, e, f, g], resent_bytes, repeated_bytes })
            }
            2 => Wire::get(input).map(Trouble::Boxed),
            _ => None,
        }
    }
}
