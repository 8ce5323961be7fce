//! The connections that have closed, for captures whose clocks nobody has compared.
//!
//! If one clock errs by over the idle timeout, its tap shows a connection after the other tap's record has left. Only the
//! second record can be marked. A live tap needs none of this, since its agent refuses such stamps.

use std::hash::BuildHasher;

use crosstap_packet::TapId;
use crosstap_record::Record;
use foldhash::HashMap;
use foldhash::quality::FixedState;

/// What a connection takes, with the map's spare room.
const ENTRY_BYTES: usize = 40;

/// By endpoints and ISN, a tap that saw the connection. No delta holds them.
#[derive(Default)]
pub(crate) struct ClosedConnections {
    /// The newer generation is first.
    generations: [HashMap<u64, TapId>; 2],
    /// Of each generation. Zero if none is kept.
    most: usize,
}

impl ClosedConnections {
    pub fn set_room(&mut self, bytes: usize) {
        self.most = bytes / ENTRY_BYTES / 2;
    }

    #[inline]
    pub fn add(&mut self, record: &Record) {
        let Some((name, &tap)) = self.name(record).zip(taps(record).next()) else { return };
        if self.generations[0].len() >= self.most {
            self.generations = [HashMap::default(), std::mem::take(&mut self.generations[0])];
        }
        self.generations[0].entry(name).or_insert(tap);
    }

    /// Whether another tap has shown the same connection in an earlier record.
    #[inline]
    pub fn is_repeated_by(&self, record: &Record) -> bool {
        let earlier =
            self.name(record).and_then(|name| self.generations.iter().find_map(|all| all.get(&name)));
        earlier.is_some_and(|earlier| taps(record).all(|tap| tap != earlier))
    }

    pub fn memory_bytes(&self) -> usize {
        self.generations.iter().map(|all| all.capacity() * (size_of::<(u64, TapId)>() + 1)).sum()
    }

    #[inline]
    fn name(&self, record: &Record) -> Option<u64> {
        let is_first_piece = self.most > 0 && record.resumed_from.is_none() && !record.is_attempt();
        let isn = record.client_isn.filter(|_| is_first_piece)?;
        Some(FixedState::default().hash_one((record.client, record.server, isn)))
    }
}

fn taps(record: &Record) -> impl Iterator<Item = &TapId> {
    record.c2s.taps.iter().chain(&record.s2c.taps)
}
