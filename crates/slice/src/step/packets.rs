//! The two forms in which a group's packets pass through a step's loops.

use std::sync::Arc;

use crosstap_packet::{Extra, Flow, Parsed, Row, Segment, Side};
use crosstap_timing::CaptureTime;

use super::columns::RowContents;
use super::group::Each;

/// A group's packets, in either [`GroupSource`].
pub trait GroupPackets {
    fn flow(&self, at: usize) -> &Flow;
    /// There may be more than the group has.
    fn rows(&self) -> impl Iterator<Item = &Row>;
    fn row(&self, at: usize) -> &Row;
    fn extra(&self, at: usize) -> &Extra;
    fn form(&self) -> GroupSource<'_>;

    #[inline(always)]
    fn segment(&self, at: usize, time: CaptureTime) -> Segment {
        Segment { time, ..self.row(at).segment(self.extra(at), time, Side::Low) }
    }

    #[cold]
    fn packet(&self, at: usize) -> Parsed {
        Parsed { row: *self.row(at), flow: *self.flow(at), extra: *self.extra(at) }
    }
}

#[derive(Clone, Copy)]
pub enum GroupSource<'a> {
    /// By the sorter's own thread.
    Parsed(&'a Each<Parsed>),
    Lent(&'a LentGroup<'a>),
}

/// A whole group of a parcel's packets.
#[derive(Clone, Copy)]
pub struct LentGroup<'a> {
    pub flows: &'a Each<Flow>,
    pub hashes: &'a Each<u32>,
    pub summaries: &'a Each<u32>,
    pub contents: &'a Arc<RowContents>,
    /// The place of its first packet in the contents.
    pub first: usize,
    /// Its times count from so many microseconds after the step's start.
    pub delay: u32,
}

impl GroupPackets for Each<Parsed> {
    #[inline(always)]
    fn flow(&self, at: usize) -> &Flow {
        &self[at].flow
    }

    #[inline(always)]
    fn rows(&self) -> impl Iterator<Item = &Row> {
        self.iter().map(|packet| &packet.row)
    }

    #[inline(always)]
    fn row(&self, at: usize) -> &Row {
        &self[at].row
    }

    #[inline(always)]
    fn extra(&self, at: usize) -> &Extra {
        &self[at].extra
    }

    #[inline(always)]
    fn form(&self) -> GroupSource<'_> {
        GroupSource::Parsed(self)
    }
}

impl GroupPackets for LentGroup<'_> {
    #[inline(always)]
    fn flow(&self, at: usize) -> &Flow {
        &self.flows[at]
    }

    #[inline(always)]
    fn rows(&self) -> impl Iterator<Item = &Row> {
        self.contents.rows[self.first..].iter()
    }

    #[inline(always)]
    fn row(&self, at: usize) -> &Row {
        &self.contents.rows[self.first + at]
    }

    #[inline(always)]
    fn extra(&self, at: usize) -> &Extra {
        self.contents.extra(self.first + at)
    }

    #[inline(always)]
    fn form(&self) -> GroupSource<'_> {
        GroupSource::Lent(self)
    }
}
