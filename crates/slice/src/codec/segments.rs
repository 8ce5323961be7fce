//! Decodes pieces into whole segments.

use std::collections::HashMap;
use std::ops::Range;

use crosstap_packet::{FlowKey, Segment, Side};
use crosstap_timing::{CaptureTime, MICROSECOND};
use fearless_simd::{Level, Simd, dispatch};

use super::decode::{DecodedPackets, Decoder, PacketSink};
use super::directory::{Piece, read_entries};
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

/// One key's packets in a slice.
pub struct Run<'a> {
    pub key: FlowKey,
    /// At least one.
    pub packets: u32,
    pieces: Vec<Piece>,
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
    packets: Vec<(PacketFields, Side)>,
    /// From the highest bits down: a packet's time, its tie, and its place in `packets`.
    order: Vec<u64>,
}

const PLACE_BITS: u32 = PIECE_PACKETS.ilog2();

impl SegmentSink {
    /// A piece's segments in the tap's order. None is earlier than the piece, unless that is beyond the step.
    pub fn decode(
        &mut self,
        level: Level,
        decoder: &mut Decoder,
        slice: &[u8],
        piece: &Piece,
        step: StepTimes,
    ) -> impl Iterator<Item = Segment> + use<'_> {
        self.packets.clear();
        self.order.clear();
        dispatch!(level, simd => decoder.decode(simd, slice, piece, self));
        self.order.extend(self.packets.iter_mut().zip(0..).map(|((packet, _), place)| {
            let [time, _, _, tie] = &mut packet.clocks;
            *time = piece.time.max(*time).min(step.last);
            (u64::from(*time) << clocks::TIE_BITS | u64::from(*tie % (1 << clocks::TIE_BITS))) << PLACE_BITS
                | place
        }));
        self.order.sort_unstable();
        let packets = self.order.iter().map(|&order| &self.packets[order as usize % PIECE_PACKETS]);
        packets.map(move |(packet, sender)| packet.segment(*sender, step.start))
    }
}

impl PacketSink for SegmentSink {
    #[inline(always)]
    fn take<S: Simd>(&mut self, _: S, _: u32, sender: Side, stretch: &DecodedPackets, packets: usize) {
        self.packets.extend((0..packets).map(|at| (stretch.packet(at), sender)));
    }
}
