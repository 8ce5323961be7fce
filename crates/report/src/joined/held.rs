//! Pieces that wait in memory for the rest of their connections.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use crosstap_export::columns::Vocabulary;
use crosstap_export::{Labels, NumberSet};
use crosstap_record::Record;
use crosstap_timing::CaptureTime;

use super::sieve::Needs;
use super::{halves, version_1};

pub struct Piece {
    pub record: Record,
    pub is_version_1: bool,
    /// What the pieces of a connection have in common: its family is its endpoints and this beginning. Version 1 does
    /// not say, so all connections of a key that may have begun there are one family.
    pub began: Option<CaptureTime>,
    /// The hash of the piece's endpoints.
    pub digest: u64,
}

impl Piece {
    pub fn new(record: Record, is_version_1: bool, version_1_reach: CaptureTime) -> Piece {
        let began = Some(began(&record)).filter(|&time| !is_version_1 && time >= version_1_reach);
        Piece { digest: digest(&record), record, is_version_1, began }
    }

    /// Whether the piece is sure to be its connection's first.
    pub fn is_first(&self) -> bool {
        self.began.is_some() && self.record.resumed_from.is_none() && !halves::may_be_half(&self.record)
    }
}

pub fn began(record: &Record) -> CaptureTime {
    record.resumed_from.unwrap_or(record.first_seen)
}

pub fn endpoints(record: &Record) -> [SocketAddr; 2] {
    [record.client.min(record.server), record.client.max(record.server)]
}

/// The hash of a record's endpoints.
pub fn digest(record: &Record) -> u64 {
    let mut hasher = DefaultHasher::new();
    endpoints(record).hash(&mut hasher);
    hasher.finish()
}

/// Gives the record's taps and NAT the ids that their names have in `to`. `None` if that has too many.
pub fn relabel(record: &mut Record, from: &Labels, to: &mut Labels) -> Option<()> {
    let Record { missing_taps, rtt_taps, c2s, s2c, nat, .. } = record;
    let sets = [&mut *missing_taps, &mut c2s.taps, &mut s2c.taps].into_iter().flatten();
    let pairs = [rtt_taps, &mut c2s.lost_between, &mut s2c.lost_between].into_iter().flatten();
    for tap in sets.chain(pairs.flat_map(|(first, second)| [first, second])) {
        *tap = Vocabulary::Tap.number(from.tap_name(*tap), to)?;
    }
    for taps in [missing_taps, &mut c2s.taps, &mut s2c.taps] {
        taps.sort_unstable();
    }
    if let Some(leg) = nat {
        leg.nat = Vocabulary::Nat.number(from.nat_name(leg.nat), to)?;
    }
    Some(())
}

/// A piece in a third of the memory.
struct Packed {
    digest: u64,
    /// When the piece's family began, or zero if that is unknown.
    began: CaptureTime,
    bytes: Box<[u8]>,
}

impl Packed {
    fn unpack(self) -> Piece {
        let (record, is_version_1, began) = postcard::from_bytes(&self.bytes).expect("it was packed here");
        Piece { record, is_version_1, began, digest: self.digest }
    }
}

/// The pieces of the families whose digests lie in one share of all digests.
pub struct HeldPieces {
    pub share: RangeInclusive<u64>,
    /// Names the taps of all its pieces.
    pub labels: Labels,
    pieces: Vec<Packed>,
    /// Each by its digest and its beginning.
    families: HashSet<(u64, CaptureTime)>,
    /// The digests of endpoints with early records, each with the higher port. Two of their families may be one connection.
    early: HashMap<u64, u16>,
    scratch: Vec<u8>,
}

impl HeldPieces {
    pub fn new(share: RangeInclusive<u64>) -> HeldPieces {
        HeldPieces {
            share,
            labels: Labels::default(),
            pieces: Vec::new(),
            families: HashSet::new(),
            early: HashMap::new(),
            scratch: Vec::new(),
        }
    }

    /// Whether a piece may belong with one that is held, or that will be.
    pub fn may_need(&self, piece: &Piece) -> bool {
        self.families.contains(&(piece.digest, piece.began.unwrap_or(CaptureTime::ZERO)))
            || self.early.contains_key(&piece.digest)
            || halves::may_be_half(&piece.record)
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// What each first piece has that it [may need](Self::may_need) now.
    pub fn needs(&self) -> Needs {
        let beginnings = self.families.iter().map(|(_, began)| began.as_micros().cast_signed());
        let ports = self.early.values().map(|&port| i64::from(port));
        Needs { beginnings: NumberSet::new(beginnings.collect()), ports: NumberSet::new(ports.collect()) }
    }

    /// `labels` are the piece's own. `None` if there are too many names.
    pub fn add(&mut self, mut piece: Piece, labels: &Labels) -> Option<()> {
        let record = &mut piece.record;
        relabel(record, labels, &mut self.labels)?;
        self.early.extend(
            halves::is_early(record)
                .then_some((piece.digest, record.client.port().max(record.server.port()))),
        );
        self.scratch.clear();
        postcard::to_io(&(&piece.record, piece.is_version_1, piece.began), &mut self.scratch)
            .expect("memory takes any record");
        let began = piece.began.unwrap_or(CaptureTime::ZERO);
        self.families.insert((piece.digest, began));
        self.pieces.push(Packed { digest: piece.digest, began, bytes: self.scratch[..].into() });
        Some(())
    }

    /// If over `most` pieces are held, narrows the share until about three quarters of that number are left.
    pub fn shrink_to(&mut self, most: usize) {
        if self.pieces.len() > most {
            let mut digests: Vec<_> = self.pieces.iter().map(|piece| piece.digest).collect();
            let last = *digests.select_nth_unstable(most / 4 * 3).1;
            self.share = *self.share.start()..=last;
            self.pieces.retain(|piece| piece.digest <= last);
            self.families.retain(|&(digest, _)| digest <= last);
            self.early.retain(|&digest, _| digest <= last);
        }
    }

    /// Each connection's pieces, in time order and with the same roles.
    pub fn take_connections(&mut self) -> impl Iterator<Item = Vec<Record>> + use<> {
        let mut packed = std::mem::take(&mut self.pieces);
        for piece in packed.iter_mut().filter(|piece| self.early.contains_key(&piece.digest)) {
            piece.began = CaptureTime::ZERO;
        }
        packed.sort_unstable_by_key(|piece| (piece.began, piece.digest));
        let mut packed = packed.into_iter().peekable();
        let alike = std::iter::from_fn(move || {
            let &Packed { began, digest, .. } = packed.peek()?;
            Some(
                std::iter::from_fn(|| packed.next_if(|piece| (piece.began, piece.digest) == (began, digest)))
                    .map(Packed::unpack)
                    .collect(),
            )
        });
        alike.flat_map(connections)
    }
}

/// Sorts pieces into their connections.
fn connections(mut pieces: Vec<Piece>) -> Vec<Vec<Record>> {
    pieces.sort_unstable_by_key(|Piece { record, .. }| {
        (endpoints(record), began(record), record.first_seen, record.last_seen)
    });
    let of_keys = pieces.chunk_by(|previous, next| endpoints(&previous.record) == endpoints(&next.record));
    let mut connections = Vec::from_iter(of_keys.flat_map(|of_key| {
        let families =
            of_key.chunk_by(|Piece { record: previous, is_version_1, .. }, next| match is_version_1 {
                true => version_1::continues(previous, next),
                false => began(previous) == began(&next.record),
            });
        halves::unite(families.map(|family| family.iter().map(|piece| piece.record.clone()).collect()))
    }));
    connections.iter_mut().for_each(|pieces| version_1::align_roles(pieces));
    connections
}
