//! Just enough reassembly to count a fragmented datagram: its first bytes and its length.

use std::collections::HashMap;

use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::ip::{Addresses, Datagram, Fragment};
use crate::layer::Rest;

/// How much of a datagram's start is put together, for headers that span fragments.
pub(crate) const HEAD_LEN: usize = 256;
/// A datagram waits for its other fragments for one to two generations. Fragments travel back to
/// back, and a long wait would let a reused IP ID join two datagrams.
const GENERATION: Micros = SECOND;
/// A generation also ends at this size, which keeps the table under 25 MB.
const GENERATION_DATAGRAMS: usize = 14_000;

type DatagramKey = (Addresses, u8, u32);

/// Datagrams that wait for fragments. What it forgets never depends on the hasher's seed.
#[derive(Debug, Default)]
pub(crate) struct Fragments {
    young: HashMap<DatagramKey, Partial>,
    old: HashMap<DatagramKey, Partial>,
    young_since: CaptureTime,
}

impl Fragments {
    /// Removes and returns what is known of the fragment's datagram.
    pub fn take(&mut self, datagram: &Datagram<'_>, fragment: Fragment, time: CaptureTime) -> Partial {
        let age = time.abs_diff(self.young_since);
        if age >= GENERATION || self.young.len() >= GENERATION_DATAGRAMS {
            if age >= 2 * GENERATION {
                self.young.clear();
            }
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young_since = time;
        }
        let key = key(datagram, fragment);
        self.young.remove(&key).or_else(|| self.old.remove(&key)).unwrap_or_else(Partial::new)
    }

    pub fn keep(&mut self, datagram: &Datagram<'_>, fragment: Fragment, partial: Partial) {
        self.young.insert(key(datagram, fragment), partial);
    }
}

fn key(datagram: &Datagram<'_>, fragment: Fragment) -> DatagramKey {
    (datagram.addresses, datagram.protocol, fragment.id)
}

/// One datagram. A mirror port may deliver each fragment several times, in any order; every pair of
/// a first and a last fragment is then one sighting.
#[derive(Debug)]
pub(crate) struct Partial {
    head: [u8; HEAD_LEN],
    /// How many bytes were captured of each 8-byte unit of `head`.
    captured: [u8; HEAD_LEN / 8],
    len: u32,
    /// First and last fragments that no sighting has used yet.
    firsts: u8,
    lasts: u8,
}

impl Partial {
    fn new() -> Partial {
        Partial { head: [0; HEAD_LEN], captured: [0; HEAD_LEN / 8], len: 0, firsts: 0, lasts: 0 }
    }

    pub fn add(&mut self, fragment: Fragment, payload: Rest<'_>) {
        let offset = usize::from(fragment.offset);
        let len = u32::from(fragment.offset).saturating_add(payload.len.unwrap_or(0));
        let other_start =
            offset == 0 && self.firsts > 0 && self.head().iter().zip(payload.data).any(|(a, b)| a != b);
        let other_end = fragment.is_last && self.lasts > 0 && self.len != len;
        if other_start || other_end {
            // The IP ID has been reused since a datagram lost a fragment.
            *self = Partial::new();
        }
        for (unit, bytes) in (offset / 8..HEAD_LEN / 8).zip(payload.data.chunks(8)) {
            self.head[unit * 8..][..bytes.len()].copy_from_slice(bytes);
            self.captured[unit] = self.captured[unit].max(bytes.len() as u8);
        }
        if offset == 0 {
            self.firsts = self.firsts.saturating_add(1);
        }
        if fragment.is_last {
            self.lasts = self.lasts.saturating_add(1);
            self.len = len;
        }
    }

    fn head(&self) -> &[u8] {
        let whole_units = self.captured.iter().take_while(|&&bytes| bytes == 8).count();
        let more = self.captured.get(whole_units).map_or(0, |&bytes| usize::from(bytes));
        &self.head[..whole_units * 8 + more]
    }

    /// The datagram's payload as far as it is known, if a first fragment is waiting to be counted.
    pub fn payload(&self) -> Option<Rest<'_>> {
        let rest = Rest::new(self.head(), None);
        (self.firsts > 0).then(|| if self.lasts > 0 { rest.limit(self.len) } else { rest })
    }

    /// Uses up one sighting. Returns whether copies of its fragments are left.
    pub fn count_sighting(&mut self) -> bool {
        self.firsts -= 1;
        self.lasts = self.lasts.saturating_sub(1);
        self.firsts > 0 || self.lasts > 0
    }
}
