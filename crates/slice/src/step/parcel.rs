//! Packets that one thread has parsed for others, in columns, so that each thread fetches only what it needs.

use std::sync::Arc;

use crosstap_packet::{Flow, Parsed, prefetch_far};
use fearless_simd::Simd;

use super::columns::{RowContents, extend, lines};
use super::group::{Each, GROUP_PACKETS};
use super::packets::LentGroup;
use super::{directions, survey};
use crate::unrolled::for_each_place;

/// Reuse it.
#[derive(Default)]
pub struct Parcel {
    flows: Vec<Flow>,
    hashes: Vec<u32>,
    summaries: Vec<u32>,
    contents: Arc<RowContents>,
    /// Earlier ones, which had yet to be filed when the parcel was cleared.
    lent: Vec<Arc<RowContents>>,
}

/// Fills a parcel.
pub struct ParcelPacker<'a> {
    flows: &'a mut Vec<Flow>,
    hashes: &'a mut Vec<u32>,
    summaries: &'a mut Vec<u32>,
    contents: &'a mut RowContents,
}

impl Parcel {
    pub fn clear(&mut self) -> ParcelPacker<'_> {
        if Arc::strong_count(&self.contents) > 1 {
            let free = self.lent.iter().position(|contents| Arc::strong_count(contents) == 1);
            let next = free.map(|at| self.lent.swap_remove(at)).unwrap_or_default();
            self.lent.push(std::mem::replace(&mut self.contents, next));
        }
        let Parcel { flows, hashes, summaries, contents, .. } = self;
        let contents = Arc::get_mut(contents).expect("nobody else has the contents");
        flows.clear();
        hashes.clear();
        summaries.clear();
        contents.clear();
        ParcelPacker { flows, hashes, summaries, contents }
    }

    #[inline(always)]
    pub fn packet(&self, at: usize) -> Parsed {
        Parsed { row: self.contents.rows[at], flow: self.flows[at], extra: *self.contents.extra(at) }
    }

    #[inline(always)]
    pub(super) fn lend(&self, first: usize, delay: u32) -> LentGroup<'_> {
        const WHOLE: &str = "the group is whole";
        LentGroup {
            flows: self.flows[first..].first_chunk().expect(WHOLE),
            hashes: self.hashes[first..].first_chunk().expect(WHOLE),
            summaries: self.summaries[first..].first_chunk().expect(WHOLE),
            contents: &self.contents,
            first,
            delay,
        }
    }

    /// Starts fetching what is needed to route so many packets.
    #[inline(always)]
    pub(super) fn expect(&self, first: usize, count: usize) {
        lines(&self.hashes, first, count).for_each(prefetch_far);
        lines(&self.summaries, first, count).for_each(prefetch_far);
        lines(&self.flows, first, count).for_each(prefetch_far);
    }

    /// Starts fetching what is needed to copy so many packets.
    #[inline(always)]
    pub(super) fn expect_whole(&self, first: usize, count: usize) {
        lines(&self.flows, first, count).for_each(prefetch_far);
        lines(&self.contents.rows, first, count).for_each(prefetch_far);
    }
}

impl ParcelPacker<'_> {
    /// Adds the first so many packets.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, packets: &Each<Parsed>, count: usize) {
        let (summaries, with_extras) = survey::summaries(simd, packets, count);
        extend(self.summaries, summaries[..count].iter().copied());
        // The compiler would gather their words into vectors, which is slower.
        let mut hashes = [0; GROUP_PACKETS];
        for_each_place(
            count,
            #[inline(always)]
            |at| hashes[at] = directions::hash(std::hint::black_box(&packets[at])),
        );
        extend(self.hashes, hashes[..count].iter().copied());
        extend(self.flows, packets[..count].iter().map(|packet| packet.flow));
        self.contents.add(&packets[..count], with_extras);
    }
}
