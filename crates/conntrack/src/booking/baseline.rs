//! A *baseline* is a connection's counts as they stood at its last booking. The next booking adds only the difference.

use crosstap_record::{Handshake, HandshakeOutcome, Path, Record, Taps, Traffic};
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use crate::cpu::set_bits;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Baseline {
    /// From the connection's first packet to the last that was booked.
    pub age: Micros,
    /// Later packets can show that the roles are the other way round.
    pub client_is_lower: bool,
    /// How it is counted, if that may still be replaced, or how an attempt stood that is yet to be counted.
    pub outcome: Option<HandshakeOutcome>,
    pub traffic: [Traffic; 2],
    /// The sum of the RTT samples, and their number. The handshake's is not among them.
    pub rtt_samples: (u64, u32),
    pub has_rtt: bool,
}

impl Baseline {
    pub fn of(record: &Record, rtt_samples: (u64, u32), outcome: Option<HandshakeOutcome>) -> Baseline {
        Baseline {
            age: record.last_seen.saturating_since(record.first_seen),
            client_is_lower: record.client < record.server,
            outcome,
            traffic: Traffic::of(record),
            rtt_samples,
            has_rtt: record.rtt_min_us.is_some(),
        }
    }

    /// The time of the last packet that was booked.
    pub fn booked(&self, record: &Record) -> CaptureTime {
        record.first_seen.saturating_add(self.age)
    }

    pub fn is_turned(&self, record: &Record) -> bool {
        self.client_is_lower != (record.client < record.server)
    }

    /// In the order of `record`'s directions.
    pub fn traffic_of(&self, record: &Record) -> [&Traffic; 2] {
        [0, 1].map(|at| &self.traffic[at ^ usize::from(self.is_turned(record))])
    }

    pub fn add_traffic(&mut self, other: &Baseline) {
        let turn = usize::from(self.client_is_lower != other.client_is_lower);
        (0..2).for_each(|at| self.traffic[at].add(&other.traffic[at ^ turn]));
    }

    /// Gives `take` its bytes, as the arena and deltas hold them.
    #[inline]
    pub fn encode<T>(&self, take: impl FnOnce(&[u8]) -> T) -> T {
        let mut numbers = [0; NUMBERS];
        numbers[..3].copy_from_slice(&[self.rtt_samples.0, self.rtt_samples.1.into(), self.has_rtt.into()]);
        let unjudged = self.traffic.each_ref().map(|traffic| traffic.unjudged_packets.cast_unsigned());
        if unjudged != [0, 0] {
            numbers[2] |= HAS_UNJUDGED;
            numbers[UNJUDGED..][..2].copy_from_slice(&unjudged);
        }
        for (traffic, flag) in self.traffic.iter().zip(LACKS_GAPS) {
            numbers[2] |= if traffic.knows(Traffic::GAP_BYTES) { 0 } else { flag };
        }
        for (column, pair) in numbers[RTTS..].as_chunks_mut().0.iter_mut().enumerate() {
            *pair = [0, 1].map(|direction| self.traffic[direction].counts[column].cast_unsigned());
        }
        let nonzero = numbers.iter().rev().fold(0, |bits, &number| bits << 1 | u32::from(number != 0));
        let (kinds, taps) = self.outcome.as_ref().map_or_else(Default::default, |outcome| {
            (
                2 | (outcome.path as u8) << 2 | (outcome.handshake as u8) << 4,
                [&outcome.taps[0][..], &outcome.taps[1]],
            )
        });
        let head =
            BaselineHead { flags: kinds | u8::from(self.client_is_lower), age: self.age, taps, nonzero };
        // Writing into room that is known to suffice is much faster than growing byte by byte.
        const FITS: &str = "there is room for the longest numbers";
        let count = HEAD_NUMBERS + taps[0].len() + taps[1].len() + nonzero.count_ones() as usize;
        let (mut usual, mut large) = ([0; 256], Vec::new());
        let bytes = usual.get_mut(..count * LONGEST_NUMBER_BYTES).unwrap_or_else(|| {
            large.resize(count * LONGEST_NUMBER_BYTES, 0);
            &mut large
        });
        let mut len = postcard::to_slice(&head, bytes).expect(FITS).len();
        for at in set_bits(nonzero.into()) {
            // The same bytes as postcard's, which would call `memcpy` for each number.
            let mut number = numbers[at];
            while number >= 0x80 {
                (bytes[len], len, number) = (number as u8 | 0x80, len + 1, number >> 7);
            }
            (bytes[len], len) = (number as u8, len + 1);
        }
        take(&bytes[..len])
    }

    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Baseline> {
        let (BaselineHead { flags, age, taps, nonzero }, mut rest) =
            postcard::take_from_bytes::<BaselineHead<Taps>>(bytes).ok()?;
        let mut numbers = [0u64; NUMBERS];
        for at in set_bits(nonzero.into()) {
            (*numbers.get_mut(at)?, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        let handshake = *Handshake::ALL.get(usize::from(flags >> 4))?;
        let outcome =
            HandshakeOutcome { handshake, path: *Path::ALL.get(usize::from(flags >> 2 & 3))?, taps };
        let traffic = |direction: usize| Traffic {
            counts: std::array::from_fn(|column| numbers[RTTS + 2 * column + direction].cast_signed()),
            unjudged_packets: if numbers[2] & HAS_UNJUDGED != 0 {
                numbers[UNJUDGED + direction].cast_signed()
            } else {
                0
            },
            known: u16::from(numbers[2] & LACKS_GAPS[direction] == 0) << Traffic::GAP_BYTES,
            ..Traffic::default()
        };
        rest.is_empty().then(|| Baseline {
            age,
            client_is_lower: flags & 1 != 0,
            outcome: (flags & 2 != 0).then_some(outcome),
            traffic: [traffic(0), traffic(1)],
            rtt_samples: (numbers[0], numbers[1] as u32),
            has_rtt: numbers[2] & 1 != 0,
        })
    }
}

/// The numbers about RTT, which come before the two directions' counts. Only version 2 used the last four.
const RTTS: usize = 7;
/// Two of those four hold the directions' unjudged packets, if [`HAS_UNJUDGED`] is set beside `has_rtt`.
const UNJUDGED: usize = 3;
const HAS_UNJUDGED: u64 = 2;
/// Beside it, by direction, that the gaps are null. It is all that is kept of which counts are known.
const LACKS_GAPS: [u64; 2] = [4, 8];
const NUMBERS: usize = RTTS + 2 * Traffic::COLUMNS.len();
const _: () = assert!(NUMBERS <= u32::BITS as usize && Path::ALL.len() <= 4);

/// Of a `u64` in postcard's encoding.
const LONGEST_NUMBER_BYTES: usize = 10;
/// Those in a [`BaselineHead`] beside the taps, with the two lists' lengths.
const HEAD_NUMBERS: usize = 5;

/// The start of a coded baseline. The numbers that are not zero follow.
#[derive(Serialize, Deserialize)]
struct BaselineHead<T> {
    /// From the lowest bit: `client_is_lower`, whether there is an outcome, its path and its handshake.
    flags: u8,
    age: Micros,
    taps: [T; 2],
    nonzero: u32,
}
