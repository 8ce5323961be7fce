//! Reads stored objects back, so that damage is found while the other copy is still there.
//!
//! Under load there is time to read only a sample, which is spread over all pack files. A disk that has damaged
//! one object has probably damaged more, so then everything is read at once. Everything is also read when the node starts.

use std::collections::BTreeMap;

use crate::node::{Context, Output, PackId};
use crosstap_protocol::ids::ObjectKey;
use crosstap_timing::{MICROSECOND, Micros, SECOND, SteadyTime};

/// Each second, one object in this many is read, but no more than `BYTES_PER_US` allows.
const ONE_IN: usize = 4;
const BYTES_PER_US: u64 = 8;

/// A disk that has not returned a sample after this long cannot be counted on.
const HUNG: Micros = Micros::from_secs(10);

#[derive(Default)]
pub(crate) struct Scrubber {
    /// A place in a pack file, and the pack file. The first objects of all files are read before the second ones.
    next: (usize, PackId),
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

impl Scrubber {
    pub fn tick(&mut self, cx: &mut Context, held: &BTreeMap<PackId, Vec<ObjectKey>>) {
        if held.is_empty() && self.started_at.is_none() {
            self.mode = Mode::Sampling;
        }
        if self.started_at.is_some() || (cx.now < self.due && self.mode == Mode::Sampling) || held.is_empty()
        {
            return;
        }
        let mut all: Vec<_> = (held.iter())
            .flat_map(|(&pack, ids)| ids.iter().enumerate().map(move |(place, key)| ((place, pack), key.id)))
            .collect();
        all.sort_unstable_by_key(|&(turn, _)| (turn < self.next, turn));
        let mut bytes = 0;
        if self.mode == Mode::Alarmed {
            self.mode = Mode::ReadingAll;
        } else {
            all.truncate(all.len().div_ceil(ONE_IN));
            all.retain(|&(_, id)| {
                let has_room = bytes < BYTES_PER_US * SECOND.as_micros();
                bytes += cx.cluster.object(id).filter(|_| has_room).map_or(0, |object| object.len);
                has_room
            });
            self.next = all.last().map_or(self.next, |&((place, pack), _)| (place, pack + 1));
        }
        (self.started_at, self.due) = (Some(cx.now), cx.now + SECOND.max(bytes / BYTES_PER_US * MICROSECOND));
        cx.emit(Output::Scrub { objects: all.into_iter().map(|((_, pack), id)| (pack, id)).collect() });
    }

    /// Whether, for all that is known, every object that is held can be read.
    pub fn is_checked(&self, now: SteadyTime) -> bool {
        self.mode == Mode::Sampling && self.started_at.is_none_or(|started_at| now < started_at + HUNG)
    }

    pub fn handle_damaged(&mut self) {
        if self.mode == Mode::Sampling {
            self.mode = Mode::Alarmed;
        }
    }

    /// A slow disk is left alone for nine tenths of the time.
    pub fn handle_scrubbed(&mut self, now: SteadyTime) {
        let took = self.started_at.take().map_or(Micros::ZERO, |started_at| now - started_at);
        self.due = self.due.max(now + 9 * took);
        if self.mode == Mode::ReadingAll {
            self.mode = Mode::Sampling;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::rule::tests::cluster;
    use crate::state::{Delta, ObjectRef};
    use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
    use crosstap_timing::CaptureTime;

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
        assert_eq!(read_at(scrubber, disk, SECOND).len(), 2);
        assert!(scrubber.is_checked(disk.0.now) && !scrubber.is_checked(disk.0.now + HUNG));
    }

    #[test]
    fn under_load_every_pack_file_is_sampled_soon_and_every_object_read_in_the_end() {
        let (scrubber, disk, mut read) = (&mut sampling(), &mut loaded_disk(), Vec::new());
        for second in 0..50 {
            read.extend(read_at(scrubber, disk, second * SECOND));
            scrubber.handle_scrubbed(disk.0.now);
        }
        assert!(read[..10].iter().map(|&(pack, _)| pack).eq(0..10));
        read.sort();
        assert!(read.iter().map(|(_, id)| id.commit.sequence).eq(0..100));
    }

    #[test]
    fn after_any_damage_everything_is_read_at_once_and_only_once() {
        let (scrubber, disk) = (&mut sampling(), &mut loaded_disk());
        for (now, objects) in [(Micros::ZERO, 2), (MICROSECOND, 100)] {
            assert_eq!(read_at(scrubber, disk, now).len(), objects);
            scrubber.handle_damaged();
            scrubber.handle_scrubbed(disk.0.now);
        }
        assert_eq!(
            [2 * MICROSECOND, SECOND + MICROSECOND].map(|now| read_at(scrubber, disk, now).len()),
            [0, 2]
        );
    }
}
