//! What a table holds for one connection.

use std::num::NonZeroU32;

use crosstap_packet::FlowKey;
use crosstap_record::{Bare, PartialReason, PartialReasons, PartialScope, Record, Standing};
use crosstap_tcp::{Connection, HalfOpen, Rules};
use crosstap_timing::CaptureTime;

use crate::cpu::prefetch_bytes;
use crate::table::arena::ArenaOffset;

/// The most connections that can be open on one key at once.
pub(crate) const MAX_SIBLINGS: usize = 64;

#[repr(C)]
pub(crate) struct Entry<const N: usize, S> {
    pub key: [u8; N],
    /// Tells the connections on one key apart: the lowest number that was free when this one opened. Key and
    /// sibling id name a connection in deltas.
    pub sibling_id: u8,
    pub reasons: EntryReasons,
    pub conn: S,
}

impl<const N: usize, S: Tracked> Entry<N, S> {
    /// The entry's record as it stands, with the reasons to be partial that it carries itself.
    #[inline]
    pub fn record(&self, rules: &Rules) -> Record {
        let mut record = self.conn.record(&flow_key(&self.key), rules);
        record.partial_reasons.0 |= self.reasons.get().0;
        record
    }
}

impl<const N: usize> Entry<N, Compact> {
    /// The entry's record as a narrow row, unless it carries a reason to be partial.
    #[inline(always)]
    pub fn bare(&self, rules: &Rules) -> Option<Bare> {
        if self.reasons.get().is_empty() {
            Some({ self.conn.0 }.bare(&flow_key(&self.key), rules))
        } else {
            None
        }
    }
}

/// Reasons for `partial` that are known before the record closes. They are among the first eight, so that an
/// entry spends only a byte on them. The four bits whose reasons arise only as it closes say instead how it is counted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct EntryReasons(pub u8);

/// How a connection stands in the summaries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Counted {
    No,
    /// With the handshake, path and taps that it had at its last booking.
    As(Standing),
    /// By an earlier release, which kept too little to replace that count.
    Finally,
}

impl EntryReasons {
    const KIND: u8 = 1 << PartialReason::TapGap as u8 | 1 << PartialReason::Evicted as u8;
    const IS_UNSURE: u8 = 1 << PartialReason::EarlierTapGap as u8;
    const IS_SURELY_ONE_WAY: u8 = 1 << PartialReason::TapBehind as u8;
    const BOOKED: u8 = Self::KIND | Self::IS_UNSURE | Self::IS_SURELY_ONE_WAY;
    /// What is left out has no doubts.
    const LEFT_OUT: u8 = 2 | Self::IS_UNSURE;

    /// Version 2 has its three scopes in the last three kinds, whatever the handshake.
    #[inline]
    pub fn counted(self) -> Counted {
        let scope = match self.0 & Self::KIND {
            0 => return Counted::No,
            1 => None,
            _ if self.0 & Self::BOOKED == Self::LEFT_OUT => {
                return Counted::As(Standing::of(Some(PartialScope::OwnTaps)));
            }
            2 => return Counted::Finally,
            _ => Some(PartialScope::OtherTaps),
        };
        let [is_unsure, is_surely_one_way] =
            [Self::IS_UNSURE, Self::IS_SURELY_ONE_WAY].map(|bit| self.0 & bit != 0);
        Counted::As(Standing { scope, is_unsure, is_surely_one_way })
    }

    pub fn set_counted(&mut self, counted: Counted) {
        let bits = match counted {
            Counted::No => 0,
            Counted::Finally => 2,
            Counted::As(Standing { scope: Some(PartialScope::OwnTaps), .. }) => Self::LEFT_OUT,
            Counted::As(Standing { scope, is_unsure, is_surely_one_way }) => {
                (if scope.is_none() { 1 } else { 3 })
                    | (u8::from(is_unsure) * Self::IS_UNSURE)
                    | (u8::from(is_surely_one_way) * Self::IS_SURELY_ONE_WAY)
            }
        };
        self.0 = self.0 & !Self::BOOKED | bits;
    }

    #[inline]
    pub fn insert(&mut self, reasons: PartialReasons) {
        self.0 |= u8::try_from(reasons.0).expect("only the first eight reasons are kept in an entry");
    }

    #[inline]
    pub fn get(self) -> PartialReasons {
        PartialReasons((self.0 & !Self::BOOKED).into())
    }
}

/// The order of eviction, first to last. But the first two take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EvictionRank {
    Stray,
    HalfOpen,
    Closed,
    Open,
}

impl EvictionRank {
    pub const COUNT: usize = EvictionRank::Open as usize + 1;
}

/// What the compact and the full form of a connection have in common.
pub(crate) trait Tracked: Sized {
    /// The kinds of table have disjoint slot numbers, starting here.
    const FIRST_SLOT: u32;

    fn first_seen(&self) -> CaptureTime;
    fn last_seen(&self) -> CaptureTime;
    /// An outage that ends within one idle timeout before this time, or later, may have changed the record.
    /// It is the time of the first packet, unless a sibling's taint or an earlier piece moved it back.
    fn exposed_since(&self) -> CaptureTime;
    fn rank(&self) -> EvictionRank;
    fn heap_bytes(&self) -> usize;
    fn prefetch_heap(&self) {}
    /// Call it some time after `prefetch_heap`.
    fn prefetch_further_heap(&self) {}
    fn record(&self, key: &FlowKey, rules: &Rules) -> Record;
    fn read<T>(&self, rules: &Rules, read: impl FnOnce(&Connection) -> T) -> T;

    #[inline]
    fn is_half_open(&self) -> bool {
        self.connection().is_none_or(Connection::is_half_open)
    }

    #[inline]
    fn is_stray(&self) -> bool {
        self.connection().is_some_and(Connection::is_stray)
    }

    /// The last packet of all its pieces.
    #[inline]
    fn latest(&self) -> CaptureTime {
        self.connection().map_or(self.last_seen(), Connection::latest)
    }

    /// The sum of its RTT samples, and their number.
    fn rtt_samples(&self) -> (u64, u32) {
        (0, 0)
    }

    fn baseline(&self) -> Option<ArenaOffset> {
        None
    }

    /// The compact form never has one.
    fn set_baseline(&mut self, _: Option<ArenaOffset>) {}

    /// `None` for the compact form.
    fn connection(&self) -> Option<&Connection> {
        None
    }

    fn connection_mut(&mut self) -> Option<&mut Connection> {
        None
    }
}

/// A half-open connection. Packed, so that an IPv4 entry needs no padding.
#[derive(Clone, Copy)]
#[repr(C, packed(2))]
pub(crate) struct Compact(pub HalfOpen);

impl Tracked for Compact {
    const FIRST_SLOT: u32 = 0;

    #[inline]
    fn first_seen(&self) -> CaptureTime {
        { self.0 }.first_seen()
    }

    #[inline]
    fn last_seen(&self) -> CaptureTime {
        { self.0 }.last_seen()
    }

    #[inline]
    fn exposed_since(&self) -> CaptureTime {
        self.first_seen()
    }

    #[inline]
    fn rank(&self) -> EvictionRank {
        EvictionRank::HalfOpen
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        0
    }

    #[inline]
    fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        { self.0 }.record(key, rules)
    }

    #[inline]
    fn read<T>(&self, rules: &Rules, read: impl FnOnce(&Connection) -> T) -> T {
        read(&{ self.0 }.promote(rules))
    }
}

/// A connection with all its state.
pub(crate) struct Full {
    pub connection: Connection,
    /// Earlier than the first packet if it is a later piece, or an older connection on its key has tainted it.
    pub exposed_since: CaptureTime,
    /// Present if it has booked traffic, and has had a packet since or is not counted yet.
    pub baseline: Option<ArenaOffset>,
    /// What patches call it, once a delta holds it whole.
    pub serial: Option<NonZeroU32>,
}

impl Full {
    #[inline]
    pub fn new(connection: Connection) -> Full {
        Full { exposed_since: connection.first_seen(), connection, baseline: None, serial: None }
    }
}

impl Tracked for Full {
    const FIRST_SLOT: u32 = 1 << 31;

    #[inline]
    fn first_seen(&self) -> CaptureTime {
        self.connection.first_seen()
    }

    #[inline]
    fn last_seen(&self) -> CaptureTime {
        self.connection.last_seen()
    }

    #[inline]
    fn exposed_since(&self) -> CaptureTime {
        self.exposed_since
    }

    #[inline]
    fn rank(&self) -> EvictionRank {
        if self.connection.is_half_open() {
            EvictionRank::HalfOpen
        } else if self.connection.is_stray() {
            EvictionRank::Stray
        } else if self.connection.is_closed() {
            EvictionRank::Closed
        } else {
            EvictionRank::Open
        }
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        allocated_bytes(self.connection.heap_bytes())
    }

    #[inline]
    fn prefetch_heap(&self) {
        self.connection.heap_blocks(prefetch_bytes);
    }

    #[inline]
    fn prefetch_further_heap(&self) {
        self.connection.further_heap_blocks(prefetch_bytes);
    }

    #[inline]
    fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        self.connection.record(key, rules)
    }

    #[inline]
    fn rtt_samples(&self) -> (u64, u32) {
        self.connection.rtt_samples()
    }

    #[inline]
    fn baseline(&self) -> Option<ArenaOffset> {
        self.baseline
    }

    fn set_baseline(&mut self, place: Option<ArenaOffset>) {
        self.baseline = place;
    }

    #[inline]
    fn connection(&self) -> Option<&Connection> {
        Some(&self.connection)
    }

    #[inline]
    fn connection_mut(&mut self) -> Option<&mut Connection> {
        Some(&mut self.connection)
    }

    #[inline]
    fn read<T>(&self, _: &Rules, read: impl FnOnce(&Connection) -> T) -> T {
        read(&self.connection)
    }
}

/// What an allocation costs, with the allocator's header and rounding.
#[inline]
pub(crate) const fn allocated_bytes(requested: usize) -> usize {
    if requested == 0 { 0 } else { requested + 16 }
}

#[inline]
pub(crate) fn flow_key(bytes: &[u8]) -> FlowKey {
    match bytes.try_into() {
        Ok(v4) => FlowKey::V4(v4),
        Err(_) => FlowKey::V6(bytes.try_into().expect("a key is IPv4 or IPv6")),
    }
}

pub(crate) fn only_reason(reason: PartialReason) -> PartialReasons {
    let mut reasons = PartialReasons::default();
    reasons.insert(reason);
    reasons
}
