//! Reads stored objects back, so that damage is found while the other copy is still there.
//!
//! Each second's sample is spread over all pack files, and the samples of one [`PASS`] cover every delta. A disk that
//! has damaged one object has probably damaged more, so then everything is read, until that finds no more damage.
//! Everything is also read when the node starts.

use std::collections::BTreeMap;

use crate::node::{Context, Output, PackId};
use crosstap_protocol::ids::{Content, ObjectId, ObjectKey};
use crosstap_timing::{Micros, SECOND, SteadyTime};

/// How long a damaged delta can pass for a copy. That is well within its life, and as long as a dead node's copies lack.
pub(super) const PASS: Micros = Micros::from_secs(10);

/// While that takes no more than `LEAST_BYTES`, one object in this many is read each second.
const ONE_IN: usize = 4;
const LEAST_BYTES: u64 = 8_000_000;

/// A disk that has not returned a sample after this long cannot be counted on.
const HUNG: Micros = Micros::from_secs(10);

/// A place in a pack file, and the pack file. The first objects of all files are read before the second ones.
type Turn = (usize, PackId);

#[derive(Default)]
pub(crate) struct Scrubber {
    next_delta: Turn,
    /// Files have their own turns, so that an outbox which fills the disk takes none from the deltas.
    next_file: Turn,
    due: SteadyTime,
    /// When the reads under way began.
    started_at: Option<SteadyTime>,
    mode: Mode,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    Sampling,
    #[default]
    Alarmed,
    ReadingAll,
}

struct Held {
    turn: Turn,
    id: ObjectId,
    len: u64,
}

impl Scrubber {
    pub fn tick(&mut self, cx: &mut Context, packs: &BTreeMap<PackId, Vec<ObjectKey>>) {
        if packs.is_empty() && self.started_at.is_none() {
            self.mode = Mode::Sampling;
        }
        if self.started_at.is_some() || cx.now < self.due || packs.is_empty() {
            return;
        }
        let len = |id| cx.cluster.object(id).map_or(0, |object| object.len);
        let held = packs.iter().flat_map(|(&pack, keys)| {
            keys.iter().enumerate().map(move |(place, key)| Held {
                turn: (place, pack),
                id: key.id,
                len: len(key.id),
            })
        });
        let (mut deltas, mut files): (Vec<_>, Vec<_>) =
            held.partition(|object| matches!(object.id.content, Content::Delta(_)));
        if self.mode == Mode::Alarmed {
            self.mode = Mode::ReadingAll;
        } else {
            let delta_bytes: u64 = deltas.iter().map(|delta| delta.len).sum();
            let bytes = LEAST_BYTES.max(delta_bytes.div_ceil(PASS / SECOND));
            keep_sample(&mut deltas, &mut self.next_delta, bytes);
            keep_sample(&mut files, &mut self.next_file, bytes);
        }
        (self.started_at, self.due) = (Some(cx.now), cx.now + SECOND);
        let objects = deltas.into_iter().chain(files).map(|object| (object.turn.1, object.id)).collect();
        cx.emit(Output::Scrub { objects });
    }

    /// Whether, for all that is known, every object that is held can be read.
    pub fn is_checked(&self, now: SteadyTime) -> bool {
        self.mode == Mode::Sampling && self.started_at.is_none_or(|started_at| now < started_at + HUNG)
    }

    pub fn handle_damaged(&mut self) {
        if std::mem::replace(&mut self.mode, Mode::Alarmed) == Mode::Sampling {
            self.due = SteadyTime::ZERO;
        }
    }

    /// A slow disk is left alone for half of the time.
    pub fn handle_scrubbed(&mut self, now: SteadyTime) {
        let took = self.started_at.take().map_or(Micros::ZERO, |started_at| now - started_at);
        self.due = self.due.max(now + took);
        if self.mode == Mode::ReadingAll {
            self.mode = Mode::Sampling;
        }
    }
}

/// Keeps the objects whose turn has come, up to the first that passes `bytes`.
fn keep_sample(objects: &mut Vec<Held>, next: &mut Turn, mut bytes: u64) {
    objects.sort_unstable_by_key(|object| (object.turn < *next, object.turn));
    objects.truncate(objects.len().div_ceil(ONE_IN));
    objects.retain(|object| {
        let has_room = bytes > 0;
        bytes = bytes.saturating_sub(object.len);
        has_room
    });
    *next = objects.last().map_or(*next, |&Held { turn: (place, pack), .. }| (place, pack + 1));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::rule::tests::cluster;
    use crate::state::{Delta, ObjectRef};
    use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
    use crosstap_timing::{CaptureTime, MICROSECOND};

    /// Ten pack files, each of ten deltas of 4 MB.
    fn loaded_disk() -> (Context, BTreeMap<PackId, Vec<ObjectKey>>) {
        let id = |sequence| ObjectId {
            commit: CommitId { node: NodeId(0), epoch: 0, sequence },
            content: Content::Delta(ShardId(0)),
        };
        let object = |id| ObjectRef { id, len: 4_000_000, checksum: 0, holders: Default::default() };
        let delta = |id| Delta { object: object(id), position: CaptureTime::ZERO, open_connections: 0 };
        let mut cluster = cluster("a");
        std::sync::Arc::make_mut(&mut cluster.shards[0]).chain = (0..100).map(id).map(delta).collect();
        let held =
            (0..10).map(|pack| (pack, (10 * pack..10 * pack + 10).map(|at| object(id(at)).key()).collect()));
        (Context::for_test(NodeId(0), cluster), held.collect())
    }

    fn read_at(
        scrubber: &mut Scrubber,
        (cx, held): &mut (Context, BTreeMap<PackId, Vec<ObjectKey>>),
        now: Micros,
    ) -> Vec<(PackId, ObjectId)> {
        cx.now = SteadyTime::ZERO + now;
        scrubber.tick(cx, held);
        match cx.outputs.pop_front() {
            Some(Output::Scrub { objects }) => objects,
            _ => Vec::new(),
        }
    }

    fn sampling() -> Scrubber {
        Scrubber { mode: Mode::Sampling, ..Scrubber::default() }
    }

    #[test]
    fn a_disk_is_vouched_for_once_all_is_read_back_and_until_it_hangs() {
        let (scrubber, disk) = (&mut Scrubber::default(), &mut loaded_disk());
        assert_eq!(read_at(scrubber, disk, Micros::ZERO).len(), 100);
        assert!(!scrubber.is_checked(disk.0.now));
        scrubber.handle_scrubbed(disk.0.now);
        assert_eq!(read_at(scrubber, disk, SECOND).len(), 10);
        assert!(scrubber.is_checked(disk.0.now) && !scrubber.is_checked(disk.0.now + HUNG));
    }

    #[test]
    fn under_load_every_pack_file_is_sampled_soon_and_every_delta_read_within_10_s() {
        let (scrubber, disk, mut read) = (&mut sampling(), &mut loaded_disk(), Vec::new());
        for second in 0..10 {
            read.extend(read_at(scrubber, disk, second * SECOND));
            scrubber.handle_scrubbed(disk.0.now);
        }
        assert!(read[..10].iter().map(|&(pack, _)| pack).eq(0..10));
        read.sort();
        assert!(read.iter().map(|(_, id)| id.commit.sequence).eq(0..100));
    }

    #[test]
    fn after_any_damage_everything_is_read_until_no_more_is_found() {
        let (scrubber, disk) = (&mut sampling(), &mut loaded_disk());
        let reads = [
            (Micros::ZERO, 10, true),
            (MICROSECOND, 100, true),
            (2 * SECOND, 100, false),
            (3 * SECOND, 10, false),
        ];
        for (now, objects, finds_damage) in reads {
            assert_eq!(read_at(scrubber, disk, now).len(), objects);
            if finds_damage {
                scrubber.handle_damaged();
            }
            scrubber.handle_scrubbed(disk.0.now);
            assert_eq!(scrubber.is_checked(disk.0.now), !finds_damage);
        }
    }
}
