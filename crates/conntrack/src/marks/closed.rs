//! The connections that have closed, for captures whose clocks nobody has compared.
//!
//! If one clock errs by over the idle timeout, its tap shows a connection after the other tap's record has left. Only the
//! second record can be marked. A live tap needs none of this, since its agent refuses such stamps.

use std::collections::hash_map::Entry;
use std::hash::Hasher;
use std::net::IpAddr;

use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_timing::CaptureTime;
use foldhash::HashMap;
use siphasher::sip::SipHasher13;

use crate::bytes::{put, put_with_length, take, take_with_length};

/// What a connection takes, with the map's spare room.
const ENTRY_BYTES: usize = 40;
/// What it takes in a delta.
const STORED_BYTES: usize = size_of::<u64>() + size_of::<TapId>();

/// By endpoints and ISN, a tap that saw the connection.
#[derive(Default)]
pub(crate) struct ClosedConnections {
    /// The newer generation is first.
    generations: [HashMap<u64, TapId>; 2],
    /// Of each generation. Zero if none is kept.
    most: usize,
    /// When a delta last held both generations. Later ones hold only what was `added` since the one before.
    stored: Option<CaptureTime>,
    added: Vec<(u64, TapId)>,
}

impl ClosedConnections {
    pub fn set_room(&mut self, bytes: usize) {
        if bytes == 0 && self.most > 0 {
            *self = ClosedConnections::default();
        }
        self.most = bytes / ENTRY_BYTES / 2;
    }

    #[inline]
    pub fn add(&mut self, record: &Record) {
        let Some((name, &tap)) = self.name(record).zip(taps(record).next()) else { return };
        if self.generations[0].len() >= self.most {
            self.generations = [HashMap::default(), std::mem::take(&mut self.generations[0])];
            (self.stored, self.added) = (None, Vec::new());
        }
        if let Entry::Vacant(entry) = self.generations[0].entry(name) {
            entry.insert(tap);
            self.added.extend(self.stored.map(|_| (name, tap)));
        }
    }

    /// Whether another tap has shown the same connection in an earlier record.
    #[inline]
    pub fn is_repeated_by(&self, record: &Record) -> bool {
        let earlier =
            self.name(record).and_then(|name| self.generations.iter().find_map(|all| all.get(&name)));
        earlier.is_some_and(|earlier| taps(record).all(|tap| tap != earlier))
    }

    pub fn memory_bytes(&self) -> usize {
        self.generations.iter().map(|all| all.capacity() * (size_of::<(u64, TapId)>() + 1)).sum::<usize>()
            + self.added.capacity() * size_of::<(u64, TapId)>()
    }

    fn is_due_whole(&self, needed_from: CaptureTime) -> bool {
        self.stored.is_none_or(|stored| stored < needed_from)
    }

    pub fn delta_bytes_estimate(&self, needed_from: CaptureTime) -> usize {
        let all = self.generations.iter().map(HashMap::len).sum();
        18 + STORED_BYTES * if self.is_due_whole(needed_from) { all } else { self.added.len() }
    }

    /// Appends its part of the delta at `horizon`, which makes those before `needed_from` needless: the room,
    /// whether it is whole, and a list for each generation.
    pub fn put(&mut self, needed_from: CaptureTime, horizon: CaptureTime, out: &mut Vec<u8>) {
        let (is_whole, mut lists) =
            (self.is_due_whole(needed_from), [std::mem::take(&mut self.added), Vec::new()]);
        if is_whole {
            lists =
                self.generations.each_ref().map(|all| all.iter().map(|(&name, &tap)| (name, tap)).collect());
            self.stored = Some(horizon);
        }
        put(out, [self.most as u64, is_whole.into()]);
        for mut list in lists {
            list.sort_unstable();
            put_with_length(out, |out| {
                for (name, tap) in list {
                    out.extend(name.to_le_bytes().into_iter().chain(tap.to_le_bytes()));
                }
            });
        }
    }

    /// Reads its part of the delta that was `taken` then. Deltas come newest first, and none before a whole one counts.
    pub fn load(&mut self, input: &mut &[u8], taken: CaptureTime, is_newest: bool) -> Option<()> {
        let [most, is_whole] = take(input)?;
        if is_newest {
            self.most = most.try_into().ok()?;
        }
        let lists = [take_with_length(input)?, take_with_length(input)?];
        if self.stored.is_none() {
            for (generation, list) in self.generations.iter_mut().zip(lists) {
                let entries = list.as_chunks::<STORED_BYTES>().0.iter();
                generation.extend(entries.map(|&[name @ .., low, high]| {
                    (u64::from_le_bytes(name), TapId::from_le_bytes([low, high]))
                }));
            }
            self.stored = (is_whole != 0).then_some(taken);
        }
        Some(())
    }

    #[inline]
    fn name(&self, record: &Record) -> Option<u64> {
        let is_first_piece = self.most > 0 && record.resumed_from.is_none() && !record.is_attempt();
        let isn = record.client_isn.filter(|_| is_first_piece)?;
        // Deltas hold it, so it is the same in every build.
        let mut hasher = SipHasher13::new();
        for endpoint in [record.client, record.server] {
            match endpoint.ip() {
                IpAddr::V4(address) => hasher.write(&address.octets()),
                IpAddr::V6(address) => hasher.write(&address.octets()),
            }
            hasher.write(&endpoint.port().to_le_bytes());
        }
        hasher.write(&isn.to_le_bytes());
        Some(hasher.finish())
    }
}

fn taps(record: &Record) -> impl Iterator<Item = &TapId> {
    record.c2s.taps.iter().chain(&record.s2c.taps)
}
