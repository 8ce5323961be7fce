//! Some of one step's brief connections, as a column of keys and a column of states.
//!
//! | stored part | content |
//! |---|---|
//! | count | of those that are not gone |
//! | base | of the single SYNs' times, or all ones if the states are whole |
//! | keys | end to end |
//! | states | the same |

use std::ops::Range;

use crosstap_packet::prefetch_bytes;
use crosstap_tcp::{HalfOpen, SingleSyn};
use crosstap_timing::CaptureTime;

use crate::bytes::{put, put_times, take, take_times};
use crate::cpu::{prefetch, set_bits};
use crate::table::entry::allocated_bytes;

/// The index names a row by one byte. With twice as many, the allocator wastes up to 5 B more for each.
pub(super) const ROWS: usize = u128::BITS as usize;
const WHOLE: CaptureTime = CaptureTime::MAX;

pub(super) struct BriefBlock<const N: usize> {
    keys: Vec<[u8; N]>,
    states: States,
    /// Includes those that have left, since the index has them for as long as the block is in the log.
    pub rows: usize,
    /// A bit for each row that has not left.
    present: [u64; ROWS / 64],
    /// None of those began before this, and none was last seen after the other.
    pub earliest: CaptureTime,
    pub latest: CaptureTime,
    /// Whether no further delta need hold it.
    pub is_stored: bool,
}

enum States {
    Single { base: CaptureTime, syns: Vec<SingleSyn> },
    Whole(Vec<HalfOpen>),
}

impl<const N: usize> BriefBlock<N> {
    /// An empty block. Given a `base`, it holds single SYNs, whose times are offsets from that.
    pub fn new(base: Option<CaptureTime>) -> BriefBlock<N> {
        BriefBlock {
            keys: Vec::new(),
            states: base.map_or(States::Whole(Vec::new()), |base| States::Single { base, syns: Vec::new() }),
            rows: 0,
            present: [0; ROWS / 64],
            earliest: CaptureTime::MAX,
            latest: CaptureTime::ZERO,
            is_stored: false,
        }
    }

    pub fn len(&self) -> usize {
        self.present.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let state_bytes = match &self.states {
            States::Single { syns, .. } => syns.capacity() * size_of::<SingleSyn>(),
            States::Whole(states) => states.capacity() * size_of::<HalfOpen>(),
        };
        allocated_bytes(self.keys.capacity() * N) + allocated_bytes(state_bytes)
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.keys.len() < self.keys.capacity()
    }

    pub fn reserve(&mut self, rows: usize) {
        fn reserve_and_fetch<T>(column: &mut Vec<T>, rows: usize) {
            column.reserve_exact(rows);
            prefetch_bytes(column.as_ptr_range().end.cast(), rows * size_of::<T>());
        }
        reserve_and_fetch(&mut self.keys, rows);
        match &mut self.states {
            States::Single { syns, .. } => reserve_and_fetch(syns, rows),
            States::Whole(states) => reserve_and_fetch(states, rows),
        }
    }

    /// Frees the room that no row needs.
    pub fn trim(&mut self) {
        if self.len() == 0 {
            *self = BriefBlock { rows: self.rows, is_stored: true, ..BriefBlock::new(None) };
        }
        self.keys.shrink_to_fit();
        match &mut self.states {
            States::Single { syns, .. } => syns.shrink_to_fit(),
            States::Whole(states) => states.shrink_to_fit(),
        }
    }

    /// `single` is there if the block holds such. Returns the new row.
    #[inline(always)]
    pub fn push(&mut self, key: &[u8; N], half_open: HalfOpen, single: Option<SingleSyn>) -> usize {
        match &mut self.states {
            States::Single { syns, .. } => syns.push(single.expect("it goes to a block of its form")),
            States::Whole(states) => states.push(half_open),
        }
        let row = self.keys.len();
        self.keys.push(*key);
        self.rows += 1;
        self.present[row / 64] |= 1 << (row % 64);
        self.earliest = self.earliest.min(half_open.first_seen());
        self.latest = self.latest.max(half_open.last_seen());
        row
    }

    /// `None` if there is no such row, or it has left.
    #[inline]
    pub fn key(&self, row: usize) -> Option<&[u8; N]> {
        self.keys.get(row).filter(|_| self.present[row / 64] >> (row % 64) & 1 == 1)
    }

    #[inline]
    pub fn prefetch(&self, row: usize) {
        self.keys.get(row).into_iter().for_each(prefetch);
        match &self.states {
            States::Single { syns, .. } => syns.get(row).map_or((), prefetch),
            States::Whole(states) => states.get(row).map_or((), prefetch),
        }
    }

    #[inline]
    pub fn remove(&mut self, row: usize) -> HalfOpen {
        self.present[row / 64] &= !(1 << (row % 64));
        self.state(row)
    }

    #[inline]
    pub fn state(&self, row: usize) -> HalfOpen {
        match &self.states {
            States::Single { base, syns } => syns[row].half_open(*base),
            States::Whole(states) => states[row],
        }
    }

    /// The rows that have not left.
    #[inline(always)]
    pub fn each_row(&self, mut visit: impl FnMut(usize)) {
        for (word, &bits) in self.present.iter().enumerate() {
            set_bits(bits).for_each(|bit| visit(64 * word + bit));
        }
    }

    /// The same rows, in runs of neighbours.
    fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        let mut left = u128::from(self.present[0]) | u128::from(self.present[1]) << u64::BITS;
        std::iter::from_fn(move || {
            let start = left.trailing_zeros();
            let end = start + left.checked_shr(start)?.trailing_ones();
            left &= u128::MAX.unbounded_shl(end);
            Some(start as usize..end as usize)
        })
    }

    /// Shows `leaves` each connection, and removes those for which it is true.
    #[inline(always)]
    pub fn drain(&mut self, mut leaves: impl FnMut(&[u8; N], HalfOpen) -> bool) {
        let BriefBlock { keys, states, present, earliest, .. } = self;
        *earliest = CaptureTime::MAX;
        // Apart for the two forms, so that the compiler knows what a single SYN lacks.
        macro_rules! drain {
            (|$row:ident| $half_open:expr) => {
                for (word, bits) in present.iter_mut().enumerate() {
                    for bit in set_bits(std::mem::take(bits)) {
                        let $row = 64 * word + bit;
                        let half_open = $half_open;
                        if !leaves(&keys[$row], half_open) {
                            *bits |= 1 << bit;
                            *earliest = half_open.first_seen().min(*earliest);
                        }
                    }
                }
            };
        }
        match states {
            States::Single { base, syns } => drain!(|row| syns[row].half_open(*base)),
            States::Whole(states) => drain!(|row| states[row]),
        }
    }

    /// An upper bound of what [`put`](Self::put) appends, unless a tap's number is 1,024 or more.
    pub fn stored_bytes(&self) -> usize {
        let state_bytes = match self.states {
            States::Single { .. } => size_of::<SingleSyn>(),
            States::Whole(_) => 37,
        };
        16 + self.len() * (N + state_bytes)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        let base = if let States::Single { base, .. } = self.states { base } else { WHOLE };
        put(out, [self.len() as u64]);
        put_times(out, [base]);
        self.runs().for_each(|rows| out.extend_from_slice(self.keys[rows].as_flattened()));
        match &self.states {
            States::Single { syns, .. } => {
                self.runs().for_each(|rows| out.extend(syns[rows].iter().flat_map(|syn| syn.0)))
            }
            States::Whole(states) => self.each_row(|row| states[row].encode(out)),
        }
    }

    /// Reads what [`put`](Self::put) wrote, with states of `version`.
    pub fn load(input: &mut &[u8], version: u8, mut each: impl FnMut(&[u8; N], HalfOpen)) -> Option<()> {
        let [count] = take(input)?;
        let [base] = take_times(input)?;
        let keys = input.split_off(..usize::try_from(count).ok()?.checked_mul(N)?)?;
        for key in keys.as_chunks().0 {
            let half_open = match base {
                WHOLE => HalfOpen::decode(input, version)?,
                _ => SingleSyn(input.split_off(..size_of::<SingleSyn>())?.try_into().ok()?).half_open(base),
            };
            each(key, half_open);
        }
        Some(())
    }
}
