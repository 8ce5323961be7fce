//! The later pieces that are open, in memory and in deltas.
//!
//! A piece does not change with its connection. So a delta holds it when it is new, and again when that delta is no
//! longer needed. A restore keeps those whose connections are still open.

use crosstap_packet::FlowKey;
use crosstap_timing::CaptureTime;

use super::EarlyExports;
use super::piece::LaterPiece;
use crate::bytes::{put_times, put_with_length, take_times, take_with_length};
use crate::table::entry::{Entry, Tracked, allocated_bytes, flow_key};
use crate::table::hash::KeyHasher;
use crate::table::{ConnectionStore, in_table};

/// Only a piece that names hundreds of taps is longer.
const USUAL_PIECE_BYTES: usize = 512;

/// Tells a connection from any other, also from those that had its key and sibling id before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ConnectionName {
    key: FlowKey,
    sibling_id: u8,
    pub first_seen: CaptureTime,
}

impl ConnectionName {
    pub fn of<const N: usize, S: Tracked>(entry: &Entry<N, S>) -> ConnectionName {
        let (key, first_seen) = (flow_key(&entry.key), entry.conn.first_seen());
        ConnectionName { key, sibling_id: entry.sibling_id, first_seen }
    }

    fn is_in<const N: usize>(&self, store: &ConnectionStore<N>, key: &[u8; N], hasher: &KeyHasher) -> bool {
        let mut is_open = false;
        store.find(key, hasher.hash(key), |slot| {
            is_open |= in_table!(&store.tables, slot, |table| ConnectionName::of(table.get(slot))) == *self
        });
        is_open
    }
}

#[derive(Default)]
pub(super) struct LaterPieces {
    by_name: foldhash::HashMap<ConnectionName, Kept>,
    bytes: usize,
    /// Of those that no delta holds yet.
    new_bytes: usize,
}

struct Kept {
    /// Encoded, which takes a quarter of the room.
    piece: Box<[u8]>,
    /// The horizon of the delta that holds it.
    stored: Option<CaptureTime>,
}

impl Kept {
    /// The map is about half empty.
    fn memory_bytes(&self) -> usize {
        2 * size_of::<(ConnectionName, Kept)>() + allocated_bytes(self.piece.len())
    }

    fn decode(&self) -> Option<LaterPiece> {
        LaterPiece::decode(&self.piece)
    }
}

impl LaterPieces {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    #[inline(never)]
    pub fn contains(&self, name: &ConnectionName) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn get(&self, name: &ConnectionName) -> Option<LaterPiece> {
        self.by_name.get(name)?.decode()
    }

    pub fn insert(&mut self, name: ConnectionName, piece: &LaterPiece) {
        let mut room = [0; USUAL_PIECE_BYTES];
        let piece = match postcard::to_slice(piece, &mut room) {
            Ok(bytes) => (*bytes).into(),
            Err(_) => postcard::to_stdvec(piece).expect("a piece has no unserialisable parts").into(),
        };
        let kept = Kept { piece, stored: None };
        self.new_bytes += kept.memory_bytes();
        self.keep(name, kept);
    }

    #[inline(never)]
    pub fn remove(&mut self, name: &ConnectionName) -> Option<LaterPiece> {
        let kept = self.by_name.remove(name)?;
        self.bytes -= kept.memory_bytes();
        if 3 * self.by_name.len() < self.by_name.capacity() {
            self.by_name.shrink_to_fit();
        }
        kept.decode()
    }

    fn keep(&mut self, name: ConnectionName, kept: Kept) {
        self.bytes += kept.memory_bytes();
        self.bytes -= self.by_name.insert(name, kept).map_or(0, |old| old.memory_bytes());
    }
}

impl EarlyExports {
    pub fn delta_bytes_estimate(&self) -> usize {
        self.pieces.new_bytes
    }

    /// Appends its part of the delta at `horizon`, which makes those before `needed_from` needless.
    pub fn put(&mut self, needed_from: CaptureTime, horizon: CaptureTime, out: &mut Vec<u8>) {
        let put_value = |out: &mut Vec<u8>, bytes: &[u8]| put_with_length(out, |out| out.extend(bytes));
        let head = postcard::to_extend(&(self.before, &self.taps, self.brief_count()), Vec::new());
        put_value(out, &head.expect("numbers can be serialised"));
        self.pieces.new_bytes = 0;
        let is_due = |kept: &Kept| kept.stored.is_none_or(|stored| stored < needed_from);
        let mut due = Vec::from_iter(
            self.pieces
                .by_name
                .iter_mut()
                .filter(|(_, kept)| is_due(kept))
                .map(|(name, kept)| (name.first_seen, name, kept)),
        );
        // The map's order differs from run to run, and a delta must not.
        due.sort_unstable_by_key(|&(first_seen, name, _)| (first_seen, name));
        put_with_length(out, |out| {
            for (first_seen, name, kept) in due {
                kept.stored = Some(horizon);
                put_value(out, name.key.as_bytes());
                out.push(name.sibling_id);
                put_times(out, [first_seen]);
                put_value(out, &kept.piece);
            }
        });
    }

    /// Reads its part of the delta that was taken at `stored`, after those of all newer ones.
    pub fn load(&mut self, input: &mut &[u8], stored: CaptureTime, is_newest: bool) -> Option<()> {
        let (head, rest) = postcard::take_from_bytes(take_with_length(input)?).ok()?;
        // Version 3 has no more in its head.
        let brief =
            if rest.is_empty() { (CaptureTime::ZERO, false) } else { postcard::from_bytes(rest).ok()? };
        if is_newest {
            (self.before, self.taps) = head;
            (self.brief_before, self.is_brief_partial) = brief;
        }
        let pieces = &mut take_with_length(input)?;
        while !pieces.is_empty() {
            let key = flow_key(take_with_length(pieces).filter(|key| matches!(key.len(), 12 | 36))?);
            let sibling_id = *pieces.split_off_first()?;
            let [first_seen] = take_times(pieces)?;
            let name = ConnectionName { key, sibling_id, first_seen };
            let kept = Kept { piece: take_with_length(pieces)?.into(), stored: Some(stored) };
            kept.decode()?;
            if !self.pieces.by_name.contains_key(&name) {
                self.pieces.keep(name, kept);
            }
        }
        Some(())
    }

    /// Ends a restore, by dropping the pieces of connections that have closed.
    pub fn settle(&mut self, v4: &ConnectionStore<12>, v6: &ConnectionStore<36>, hasher: &KeyHasher) {
        let pieces = &mut self.pieces;
        for (name, kept) in std::mem::take(pieces).by_name {
            let is_open = match &name.key {
                FlowKey::V4(key) => name.is_in(v4, key, hasher),
                FlowKey::V6(key) => name.is_in(v6, key, hasher),
            };
            if is_open {
                pieces.keep(name, kept);
            }
        }
    }
}
