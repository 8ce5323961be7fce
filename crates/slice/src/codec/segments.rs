//! Decodes pieces into whole segments.

use std::collections::HashMap;
use std::ops::Range;

use crosstap_packet::{FlowKey, Segment, Side};
use crosstap_timing::{CaptureTime, MICROSECOND};
use fearless_simd::{Level, Simd, dispatch};

use super::decode::{DecodedPackets, Decoder, PacketSink};
use super::directory::{RunPiece, read_entries};
use super::symbols::{PacketFields, clocks};
use super::{MAX_STEP, PIECE_PACKETS};

/// The runs of a slice, IPv4 first. `step` is the grid step that the slice was cut from. Bytes that fail
/// [`check`](super::check) may give fewer runs or none. A [`StepReader`](crate::StepReader) is much faster.
pub fn runs(bytes: &[u8], step: Range<CaptureTime>) -> impl Iterator<Item = Run<'_>> {
    let (mut runs, mut numbers, step) = (Vec::new(), HashMap::new(), step.into());
    _ = read_entries(bytes, |key, piece| {
        let number = *numbers.entry(key).or_insert(runs.len());
        if number == runs.len() {
            runs.push(Run { key, packets: 0, pieces: Vec::new(), bytes, step });
        }
        runs[number].packets = runs[number].packets.saturating_add(piece.packets.into());
        runs[number].pieces.push(piece);
    });
    runs.into_iter()
}

/// Shows `visit` the key of each of a slice's runs, at least once.
pub fn for_each_key(bytes: &[u8], mut visit: impl FnMut(FlowKey)) {
    _ = read_entries(bytes, |key, _| visit(key));
}

/// One key's packets in a slice.
pub struct Run<'a> {
    pub key: FlowKey,
    /// At least one.
    pub packets: u32,
    pieces: Vec<RunPiece>,
    bytes: &'a [u8],
    step: StepTimes,
}

impl Run<'_> {
    /// Both directions, in the tap's order.
    pub fn segments(&self) -> std::vec::IntoIter<Segment> {
        let (mut decoder, mut sink, mut segments) = (Decoder::default(), SegmentSink::default(), Vec::new());
        for piece in &self.pieces {
            segments.extend(sink.decode(Level::new(), &mut decoder, self.bytes, piece, self.step));
        }
        segments.sort_by_key(|segment| segment.time);
        segments.into_iter()
    }
}

/// The times that a slice's packets may have.
#[derive(Clone, Copy)]
pub struct StepTimes {
    pub start: CaptureTime,
    /// Its last microsecond, counted from the start.
    pub last: u32,
}

impl From<Range<CaptureTime>> for StepTimes {
    fn from(step: Range<CaptureTime>) -> StepTimes {
        StepTimes {
            start: step.start,
            last: step.end.saturating_since(step.start).clamp(MICROSECOND, MAX_STEP).as_narrow() - 1,
        }
    }
}

#[derive(Default)]
pub struct SegmentSink {
    packets: Vec<SunkPacket>,
    /// From the highest bits down: a packet's time, its tie, and its place in that list.
    order: Vec<u64>,
    /// The first and the last time that the piece's packets may have.
    times: [u32; 2],
}

/// A packet's parts lie apart, as the decoder leaves them. A copy across them would stall the processor.
#[repr(C)]
struct SunkPacket {
    shape: [u32; 8],
    sender: Side,
    clocks: [u32; 4],
}

const TIE_SHIFT: u32 = PIECE_PACKETS.ilog2();
const TIME_SHIFT: u32 = TIE_SHIFT + clocks::TIE_BITS as u32;
const _: () = assert!(MAX_STEP.as_micros() - 1 <= u64::MAX >> TIME_SHIFT);

impl SegmentSink {
    /// A piece's segments in the tap's order. None is earlier than the piece, unless that is beyond the step.
    #[inline(always)]
    pub fn decode(
        &mut self,
        level: Level,
        decoder: &mut Decoder,
        slice: &[u8],
        piece: &RunPiece,
        step: StepTimes,
    ) -> impl Iterator<Item = Segment> + use<'_> {
        self.packets.clear();
        self.order.clear();
        self.times = [piece.time, step.last];
        dispatch!(level, simd => decoder.decode(simd, slice, piece, self));
        if !self.order.is_sorted() {
            self.order.sort_unstable();
        }
        let SegmentSink { packets, order, .. } = &*self;
        order.iter().map(move |&order| {
            let SunkPacket { shape, sender, clocks } = packets[order as usize % PIECE_PACKETS];
            let mut packet = PacketFields { shape, clocks };
            packet.clocks[clocks::TIME] = (order >> TIME_SHIFT) as u32;
            packet.segment(sender, step.start)
        })
    }
}

impl PacketSink for SegmentSink {
    #[inline(always)]
    fn take<S: Simd>(&mut self, _: S, _: u32, sender: Side, stretch: &DecodedPackets, packets: usize) {
        for at in 0..packets {
            let ([time, _, _, tie], [first, last]) = (stretch.clocks[at], self.times);
            self.order.push(
                u64::from(time.max(first).min(last)) << TIME_SHIFT
                    | u64::from(tie % (1 << clocks::TIE_BITS)) << TIE_SHIFT
                    | self.packets.len() as u64,
            );
            self.packets.push(SunkPacket { shape: stretch.shapes[at], sender, clocks: stretch.clocks[at] });
        }
    }
}
