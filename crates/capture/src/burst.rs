//! Iterates quickly over frames that are already buffered and whose timestamps need no repair. Nearly all are such.

use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use crate::records::{Buffered, PacketRecord};
use crate::timeline::FastPass;

/// An iterator over buffered frames, which ends before the first that needs a closer look. Frames that it has not given
/// out stay in the capture.
pub struct Burst<'a> {
    records: Buffered<'a>,
    passage: FastPass<'a>,
    /// Taken off the times that it gives out.
    offset: SignedMicros,
}

impl<'a> Burst<'a> {
    #[inline(always)]
    pub(crate) fn new(records: Buffered<'a>, passage: FastPass<'a>) -> Burst<'a> {
        Burst { records, passage, offset: SignedMicros::ZERO }
    }

    /// Takes this much off every time, those of later calls included.
    #[inline(always)]
    pub fn corrected(self, offset: SignedMicros) -> Burst<'a> {
        Burst { offset, ..self }
    }

    #[inline(always)]
    pub fn at_most(mut self, frames: u64) -> Burst<'a> {
        self.records.limit(frames);
        self
    }

    #[inline(always)]
    pub fn before(mut self, time: CaptureTime) -> Burst<'a> {
        self.passage.end = self.passage.end.min(time.saturating_add_signed(self.offset));
        self
    }

    /// Ends at any longer silence.
    #[inline(always)]
    pub fn with_silences_up_to(mut self, silence: Micros) -> Burst<'a> {
        self.passage.silence = self.passage.silence.min(silence);
        self
    }
}

impl<'a> Iterator for Burst<'a> {
    type Item = Frame<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Frame<'a>> {
        let record = self.records.front()?;
        let time = self.passage.pass(record.time?)?.wrapping_add_signed(-self.offset);
        let PacketRecord { link_type, wire_len, .. } = record;
        Some(Frame { time, link_type, wire_len, data: self.records.take(&record) })
    }
}
