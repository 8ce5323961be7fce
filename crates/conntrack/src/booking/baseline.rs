//! A connection's record as it was last booked.

use crosstap_record::{Handshake, Opening, Path, Record, Taps, Traffic};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::difference::{is_short, is_young};
use crate::cpu::set_bits;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Baseline {
    /// From the connection's first packet to the last that was booked.
    pub age_us: u64,
    /// Later packets can show that the roles are the other way round.
    pub client_is_lower: bool,
    /// Its RTTs are kept only while the connection is young.
    pub opening: Option<Opening>,
    pub taps: [Taps; 2],
    pub traffic: [Traffic; 2],
    /// The sum of the RTT samples, and their number.
    pub rtt_samples: (u64, u32),
    pub rtt_min_us: Option<u32>,
    pub rtt_max_us: Option<u32>,
    /// Kept only while the connection is short.
    pub rtt_mean_us: Option<u32>,
}

impl Baseline {
    pub fn of(record: &Record, rtt_samples: (u64, u32)) -> Baseline {
        let age_us = record.last_seen_us.saturating_sub(record.first_seen_us);
        let is_young = is_young(record.first_seen_us, age_us);
        Baseline {
            age_us,
            client_is_lower: record.client < record.server,
            opening: Opening::of(record)
                .map(|opening| if is_young { opening } else { without_rtts(opening) }),
            taps: [Taps::from_slice(&record.c2s.taps), Taps::from_slice(&record.s2c.taps)],
            traffic: Traffic::of(record),
            rtt_samples,
            rtt_min_us: record.rtt_min_us,
            rtt_max_us: record.rtt_max_us,
            rtt_mean_us: record.rtt_mean_us.filter(|_| is_short(record.first_seen_us, age_us)),
        }
    }

    /// As the arena and deltas hold it.
    pub fn encode(self) -> SmallVec<[u8; 256]> {
        let or_zero = |time_us: Option<u32>| time_us.map_or(0, |time_us| u64::from(time_us) + 1);
        let rtts: [u64; RTTS] = [
            self.rtt_samples.0,
            self.rtt_samples.1.into(),
            or_zero(self.rtt_min_us),
            or_zero(self.rtt_max_us),
            or_zero(self.rtt_mean_us),
            or_zero(self.opening.and_then(|opening| opening.handshake_rtt_us)),
            self.opening.is_some_and(|opening| opening.rtt_min_us.is_some()).into(),
        ];
        let numbers: [u64; NUMBERS] = std::array::from_fn(|at| match at.checked_sub(RTTS) {
            None => rtts[at],
            Some(count) => self.traffic[count % 2].counts[count / 2].cast_unsigned(),
        });
        let nonzero = numbers.iter().rev().fold(0, |bits, &number| bits << 1 | u32::from(number != 0));
        let opening =
            self.opening.map_or(0, |opening| 2 | (opening.path as u8) << 2 | (opening.handshake as u8) << 4);
        let head = Head {
            flags: opening | u8::from(self.client_is_lower),
            age_us: self.age_us,
            taps: self.taps,
            nonzero,
        };
        // Writing into room that is known to suffice is much faster than growing byte by byte.
        const FITS: &str = "there is room for the longest numbers";
        let count = HEAD_NUMBERS + head.taps[0].len() + head.taps[1].len() + nonzero.count_ones() as usize;
        let mut bytes = SmallVec::from_elem(0, count * LONGEST_NUMBER_BYTES);
        let mut len = postcard::to_slice(&head, &mut bytes).expect(FITS).len();
        for at in set_bits(nonzero.into()) {
            len += postcard::to_slice(&numbers[at], &mut bytes[len..]).expect(FITS).len();
        }
        bytes.truncate(len);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Baseline> {
        let (Head { flags, age_us, taps, nonzero }, mut rest) =
            postcard::take_from_bytes::<Head>(bytes).ok()?;
        let mut numbers = [0u64; NUMBERS];
        for at in set_bits(nonzero.into()) {
            (*numbers.get_mut(at)?, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        let time_us = |at: usize| numbers[at].checked_sub(1).map(|time_us| time_us as u32);
        let opening = Opening {
            handshake: *Handshake::ALL.get(usize::from(flags >> 4))?,
            path: *Path::ALL.get(usize::from(flags >> 2 & 3))?,
            handshake_rtt_us: time_us(5),
            rtt_min_us: time_us(2).filter(|_| numbers[6] != 0),
        };
        let traffic = |direction: usize| Traffic {
            counts: std::array::from_fn(|column| numbers[RTTS + 2 * column + direction].cast_signed()),
            known: 0,
        };
        rest.is_empty().then(|| Baseline {
            age_us,
            client_is_lower: flags & 1 != 0,
            opening: (flags & 2 != 0).then_some(opening),
            taps,
            traffic: [traffic(0), traffic(1)],
            rtt_samples: (numbers[0], numbers[1] as u32),
            rtt_min_us: time_us(2),
            rtt_max_us: time_us(3),
            rtt_mean_us: time_us(4),
        })
    }
}

pub(super) fn without_rtts(opening: Opening) -> Opening {
    Opening { handshake_rtt_us: None, rtt_min_us: None, ..opening }
}

/// The numbers about RTT, which come before the two directions' counts.
const RTTS: usize = 7;
const NUMBERS: usize = RTTS + 2 * Traffic::COLUMNS.len();
const _: () = assert!(NUMBERS <= u32::BITS as usize && Path::ALL.len() <= 4);

/// Of a `u64` in postcard's encoding.
const LONGEST_NUMBER_BYTES: usize = 10;
/// Those in a [`Head`] beside the taps, with the two lists' lengths.
const HEAD_NUMBERS: usize = 5;

/// The start of a coded baseline. The numbers that are not zero follow.
#[derive(Serialize, Deserialize)]
struct Head {
    /// From the lowest bit: `client_is_lower`, whether there is an opening, its path and its handshake.
    flags: u8,
    age_us: u64,
    taps: [Taps; 2],
    nonzero: u32,
}
