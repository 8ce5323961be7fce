//! A step that outgrows its memory is coded in parts. Their slices are joined when it ends.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

use crosstap_packet::Segment;
use foldhash::fast::RandomState;

use crate::{RunIndex, Slice, SliceWriter, runs};

/// In time order, each with its slices in shard order.
#[derive(Default)]
pub struct Parts(pub Vec<VecDeque<Slice>>);

impl Parts {
    pub fn bytes(&self) -> u64 {
        self.0.iter().flatten().map(|slice| slice.bytes.len() as u64).sum()
    }

    /// Takes out the first shard that is left, as one slice with one run for each key. Also says how many items that took.
    pub fn join_next(&mut self, step: Range<u64>, writer: &mut SliceWriter) -> Option<(Slice, usize)> {
        let shard = self.0.iter().filter_map(|part| part.front()).map(|slice| slice.shard).min()?;
        let mut slices: Vec<_> =
            self.0.iter_mut().filter_map(|part| part.pop_front_if(|slice| slice.shard == shard)).collect();
        if slices.len() == 1 {
            return slices.pop().map(|slice| (slice, 0));
        }
        let pieces: Vec<_> = slices.iter().flat_map(|slice| runs(&slice.bytes, step.clone())).collect();
        let (hasher, mut index) = (RandomState::default(), RunIndex::default());
        index.reset(pieces.len());
        // Each run's key and length, and each piece's run and place in it.
        let (mut joined, mut places) = (Vec::with_capacity(pieces.len()), Vec::with_capacity(pieces.len()));
        for piece in &pieces {
            let (key, hash) = (piece.key.words(), RunIndex::usable(hasher.hash_one(piece.key) as u32));
            let run = index.find_or_add(
                hash,
                joined.len(),
                |run| matches!(&joined[run], (own, _) if key.matches(own)),
            );
            if run == joined.len() {
                joined.push((key, 0..0));
            }
            places.push((run, joined[run].1.end));
            joined[run].1.end += piece.packets as usize;
        }
        let len = joined.iter_mut().fold(0, |start, (_, items)| {
            *items = start..start + items.end;
            items.end
        });
        let mut items = vec![Segment::default(); len];
        for (piece, (run, place)) in pieces.iter().zip(places) {
            piece.segments().fill(&mut items[joined[run].1.start + place..]);
        }
        let (bytes, packets) =
            writer.write(joined.iter().map(|(key, at)| (key, &items[at.clone()])), step.start);
        Some((Slice { shard, packets, bytes }, len))
    }
}
