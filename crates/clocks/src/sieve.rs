//! Thins a tap's sightings to a bounded number. It chooses by hash, so that every tap keeps the same packets.

use std::hash::BuildHasher;

use crosstap_packet::{Flags, Marks, SegmentIdentity};
use crosstap_timing::{CaptureTime, Micros};
use foldhash::HashSet;
use foldhash::fast::RandomState;
use foldhash::quality::FixedState;
use hashbrown::HashTable;

use crate::flows::FlowName;

/// Two sightings with one hash that are further apart than this are a retransmission, and not a mirror port's
/// duplicates.
const REPEAT: Micros = Micros::from_millis(50);
/// So many packets are noted at a time.
const CHOSEN_PACKETS: usize = 32;

/// A hash stands for a sequence number, a TCP timestamp or a whole packet. This is how a packet relates to
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashRole {
    /// It sends a sequence number or a TCP timestamp.
    Question,
    /// It acknowledges or echoes one.
    Answer,
    /// It is that very packet.
    Itself,
}

#[derive(Clone, Copy)]
pub struct HashSighting {
    pub hash: u64,
    pub role: HashRole,
    pub time: CaptureTime,
    pub ttl: u8,
    /// Nobody can tell which of its sendings another tap saw (Karn's rule, RFC 6298 section 3).
    pub is_repeated: bool,
    /// Its packet has an IP ID or a timestamp, so a retransmission would not look the same.
    pub is_distinct: bool,
    /// That timestamp, or else that IP ID.
    pub sending: u32,
    /// Its own tap shows that what the hash stands for was not sent before.
    pub is_original: bool,
    /// It follows at once on what it answers or copies. An echo, or a direction's first packet at this
    /// tap, may come after any length of silence.
    pub is_prompt: bool,
    /// Its packet has no data.
    pub is_bare: bool,
    /// Its packet acknowledges, and is no SYN or reset. So its connection is established.
    pub is_plain_ack: bool,
    /// The hash stands for a TCP timestamp, which many packets may share.
    pub is_timestamp: bool,
    pub connection: u32,
}

pub struct Sieve {
    /// Only hashes up to `highest_hash` are kept, so that all taps sample the same packets.
    sightings: HashTable<HashSighting>,
    hasher: RandomState,
    highest_hash: u64,
    is_guessed: bool,
    max_sightings: usize,
    /// It keeps only the other direction of these [`series`].
    pub opposite_of: Option<HashSet<u32>>,
    /// Packets that may have a number to keep.
    chosen: [Sighted; CHOSEN_PACKETS],
    chosen_len: usize,
}

impl Sieve {
    /// Most of the work is on sightings that are dropped later. So it starts about as coarse as `expected_frames`
    /// would make it, of which each has one and a half or more.
    pub fn new(max_sightings: usize, expected_frames: u64) -> Sieve {
        let halvings = (expected_frames * 3 / 2 / max_sightings as u64).max(1).ilog2();
        Sieve {
            sightings: HashTable::with_capacity(2 * max_sightings),
            hasher: RandomState::default(),
            highest_hash: u64::MAX >> halvings,
            is_guessed: halvings > 0,
            max_sightings,
            opposite_of: None,
            chosen: Default::default(),
            chosen_len: 0,
        }
    }

    /// No predictor can guess which packets have a number that is kept, so this has no branch on that.
    #[inline(always)]
    pub fn add(&mut self, packet: Sighted) {
        if self.opposite_of.as_ref().is_some_and(|all| !has_any_series(packet.name, all)) {
            return;
        }
        self.chosen[self.chosen_len % CHOSEN_PACKETS] = packet;
        let lowest = u64::from(MatchNumbers::of(&packet.segment).lowest_rank(packet.name)) << 32;
        self.chosen_len += usize::from(lowest <= self.highest_hash);
        if self.chosen_len == CHOSEN_PACKETS {
            self.note_chosen();
        }
    }

    /// Whether the sieve has kept too few sightings, because it expected more frames than came. Ask after the last.
    pub fn was_too_coarse(&self) -> bool {
        self.is_guessed && self.sightings.len() < self.max_sightings / 2
    }

    pub fn finish(&mut self) -> Vec<HashSighting> {
        self.note_chosen();
        self.sightings.iter().copied().collect()
    }

    #[inline(never)]
    fn note_chosen(&mut self) {
        for at in 0..std::mem::take(&mut self.chosen_len) {
            self.note_numbers(self.chosen[at]);
        }
    }

    fn note_numbers(
        &mut self,
        Sighted { ref segment, time, name, is_known, is_stale, is_original }: Sighted,
    ) {
        let (own, other, numbers) = (name.sender as u8, name.sender.other() as u8, MatchNumbers::of(segment));
        let keeps_itself = u64::from(rank(name, numbers.itself)) << 32 <= self.highest_hash;
        let (flags, has_timestamps) = (segment.flags(), segment.marks().any(Marks::TIMESTAMPS));
        let is_distinct = segment.ip_id() != 0 || has_timestamps;
        // The kind tells numbers apart that are equal by chance.
        let mut note = |role, kind: u64, number, is_prompt, is_original| {
            let rank = u64::from(rank(name, number)) << 32;
            let is_opposite = |all: &HashSet<u32>| all.contains(&series(name, kind ^ 1));
            if rank <= self.highest_hash && self.opposite_of.as_ref().is_none_or(is_opposite) {
                let hash = rank | u64::from(series(name, kind));
                self.note(HashSighting {
                    hash,
                    role,
                    time,
                    ttl: segment.ttl(),
                    // Nothing tells it from an earlier packet that the sample may lack, as with keep-alives.
                    is_repeated: role == HashRole::Itself && is_stale && !is_distinct,
                    is_distinct,
                    sending: if has_timestamps { segment.ts_val } else { segment.ip_id().into() },
                    is_original,
                    is_prompt,
                    is_bare: segment.end == segment.seq(),
                    is_plain_ack: flags.any(Flags::ACK) && !flags.any(Flags::SYN | Flags::RST),
                    is_timestamp: role != HashRole::Itself && kind > 1,
                    connection: (name.key_hash >> 32) as u32,
                });
            }
        };
        // Without an IP ID or a timestamp, a direction's first packet may be the exact image of one that was
        // sent before the sample, as a retried SYN or a keep-alive is.
        if keeps_itself && (is_known || is_distinct) {
            let fields =
                (own, segment.seq(), segment.ack, segment.end, flags.0, segment.ip_id(), segment.ts_val);
            note(
                HashRole::Itself,
                FixedState::default().hash_one(fields),
                numbers.itself,
                true,
                is_distinct || is_original,
            );
        }
        // A single byte may be a keep-alive, which was acknowledged long ago.
        if flags.any(Flags::SYN | Flags::FIN) || segment.end.wrapping_sub(segment.seq()) > 1 {
            note(HashRole::Question, own.into(), numbers.end, false, is_original);
        }
        if flags.any(Flags::ACK) {
            let is_refusal = flags.any(Flags::RST) && segment.seq() == 0;
            note(
                HashRole::Answer,
                other.into(),
                numbers.ack,
                is_known || is_refusal || flags.any(Flags::SYN),
                is_original,
            );
        }
        // These outlast a firewall that shifts sequence numbers, and time a side that sends only ACKs.
        if has_timestamps {
            note(HashRole::Question, (!own).into(), numbers.ts_val, false, true);
            note(HashRole::Answer, (!other).into(), numbers.ts_ecr, false, true);
        }
    }

    #[inline(always)]
    fn note(&mut self, new: HashSighting) {
        let is_alike = |old: &HashSighting| (old.hash == new.hash) & (old.role == new.role);
        let entry = self
            .sightings
            .entry(self.hasher.hash_one(new.hash), is_alike, |old| self.hasher.hash_one(old.hash));
        let first = entry.or_insert(new).into_mut();
        first.is_repeated |= (new.role != HashRole::Answer) & (new.time > first.time + REPEAT);
        if self.sightings.len() > self.max_sightings {
            self.halve();
        }
    }

    #[cold]
    fn halve(&mut self) {
        (self.highest_hash, self.is_guessed) = (self.highest_hash / 2, false);
        self.sightings.retain(|sighting| sighting.hash <= self.highest_hash);
    }
}

#[derive(Clone, Copy, Default)]
pub struct Sighted {
    pub segment: SegmentIdentity,
    pub time: CaptureTime,
    pub name: FlowName,
    /// Its direction has had an earlier packet.
    pub is_known: bool,
    /// It sends and acknowledges no more than those.
    pub is_stale: bool,
    /// Those show it to be no retransmission.
    pub is_original: bool,
}

/// What a packet may be matched by.
struct MatchNumbers {
    itself: u32,
    end: u32,
    ack: u32,
    ts_val: u32,
    ts_ecr: u32,
}

impl MatchNumbers {
    #[inline(always)]
    fn of(segment: &SegmentIdentity) -> MatchNumbers {
        let &SegmentIdentity { end, ack, ts_val, ts_ecr, .. } = segment;
        let end = end.wrapping_add(segment.flags().any(Flags::SYN | Flags::FIN).into());
        MatchNumbers { itself: end.wrapping_add(ack), end, ack, ts_val, ts_ecr }
    }

    #[inline(always)]
    fn lowest_rank(&self, name: FlowName) -> u32 {
        let numbers = [self.end, self.ack, self.ts_val, self.ts_ecr];
        numbers.into_iter().fold(rank(name, self.itself), |lowest, number| lowest.min(rank(name, number)))
    }
}

/// The upper half of a number's hash. It alone decides whether the number is kept, and costs one multiplication.
#[inline(always)]
fn rank(name: FlowName, number: u32) -> u32 {
    (number ^ name.key_hash as u32).wrapping_mul(0x9e37_79b9)
}

/// The lower half of the hash, which one kind of numbers of one connection shares. The kind of sequence numbers is their
/// sender's side.
#[inline(always)]
pub fn series(name: FlowName, kind: u64) -> u32 {
    (FixedState::default().hash_one((name.key_hash, kind)) >> 32) as u32
}

/// Whether a direction's connection has one of these series of sequence numbers or timestamps.
#[inline(never)]
pub fn has_any_series(name: FlowName, all: &HashSet<u32>) -> bool {
    [0, 1, !0, !1].into_iter().any(|kind: u8| all.contains(&series(name, kind.into())))
}
