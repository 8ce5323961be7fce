//! One dormant connection as bytes, the same in memory and in deltas.
//!
//! After their length come its sibling id with two flags, its key, the time of its last packet, how long before
//! that its exposure began, the version of its state, and that state.
//!
//! A *tombstone* has no state. It stands for the connections up to its time that a full key has dropped.
//! A *trace* has no state either, but an exposure. It stands for a connection that might be dormant but for an outage.

use crosstap_tcp::{DormantState, STATE_VERSION};
use crosstap_timing::{CaptureTime, Micros};

use crate::bytes::{put_times, put_with_length, take_with_length};
use crate::table::entry::MAX_SIBLINGS;
use crate::table::hash::KeyHasher;

const IS_GONE: u8 = 0x40;
const IS_V6: u8 = 0x80;
const _: () = assert!(MAX_SIBLINGS == IS_GONE as usize);

#[derive(Clone, Copy)]
pub(crate) struct DormantEntry<'a> {
    /// All of it.
    pub bytes: &'a [u8],
    /// Its sibling id, its key and the time of its last packet, which tell it from any other.
    pub name: &'a [u8],
    exposure: &'a [u8],
    pub version: u8,
    pub state: &'a [u8],
}

impl<'a> DormantEntry<'a> {
    pub fn put<const N: usize>(
        (key, sibling_id): (&[u8; N], u8),
        last_seen: CaptureTime,
        exposed_since: CaptureTime,
        out: &mut Vec<u8>,
        put_state: impl FnOnce(&mut Vec<u8>),
    ) {
        put_with_length(out, |out| {
            out.push(sibling_id | if N > 12 { IS_V6 } else { 0 });
            out.extend_from_slice(key);
            put_times(out, [last_seen]);
            let exposed_us = last_seen.wrapping_since(exposed_since).as_micros();
            let len = size_of::<u64>() - exposed_us.leading_zeros() as usize / 8;
            put_with_length(out, |out| out.extend_from_slice(&exposed_us.to_le_bytes()[..len]));
            out.push(STATE_VERSION);
            put_state(out);
        });
    }

    #[inline]
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        let all = *input;
        let body = &mut take_with_length(input)?;
        let (name, exposure) = (take_name(body)?, take_with_length(body)?);
        let (&version, state) = body.split_first()?;
        Some(DormantEntry { bytes: &all[..all.len() - input.len()], name, exposure, version, state })
    }

    /// Marks the entry that starts `bytes` as one that only takes up room.
    pub fn mark_gone(bytes: &mut [u8]) {
        let rest = &mut &*bytes;
        let body = take_with_length(rest).expect("an entry starts here");
        let head = bytes.len() - rest.len() - body.len();
        bytes[head] |= IS_GONE;
    }

    /// The tombstone that takes its place.
    pub fn tombstone(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_with_length(&mut bytes, |out| {
            out.extend_from_slice(self.name);
            put_with_length(out, |_| {});
            out.push(self.version);
        });
        bytes
    }

    pub fn connection(&self) -> DormantState<'a> {
        DormantState { bytes: self.state, version: self.version, last_seen: self.last_seen() }
    }

    pub fn is_tombstone(&self) -> bool {
        self.state.is_empty() && self.exposure.is_empty()
    }

    pub fn is_trace(&self) -> bool {
        self.state.is_empty() && !self.exposure.is_empty()
    }

    /// Orders a key's entries by their last packets, whatever order they were stored in.
    pub fn age_order(&self) -> (CaptureTime, &'a [u8]) {
        (self.last_seen(), self.state)
    }

    pub fn is_gone(&self) -> bool {
        self.name[0] & IS_GONE != 0
    }

    pub fn key(&self) -> &'a [u8] {
        &self.name[1..self.name.len() - size_of::<u64>()]
    }

    pub fn hash(&self, hasher: &KeyHasher) -> u64 {
        match <&[u8; 12]>::try_from(self.key()) {
            Ok(v4) => hasher.hash(v4),
            Err(_) => hasher.hash::<36>(self.key().try_into().expect("a key is IPv4 or IPv6")),
        }
    }

    pub fn last_seen(&self) -> CaptureTime {
        CaptureTime::from_micros(u64::from_le_bytes(*self.name.last_chunk().expect("a name ends in a time")))
    }

    pub fn exposed_since(&self) -> CaptureTime {
        let exposed_us = self.exposure.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
        self.last_seen().wrapping_sub(Micros::from_micros(exposed_us))
    }
}

pub(crate) fn take_name<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let key_len = if input.first()? & IS_V6 != 0 { 36 } else { 12 };
    input.split_off(..1 + key_len + size_of::<u64>())
}
