//! A piece with a single packet. A flood of SYNs has nothing else, so this form is quicker than a head, and a little longer.
//!
//! It is whole bytes, and its integers are little-endian. The first byte has the bits below, and the second the flags.
//! The TTL, the window and the sequence number follow, and then the fields that those bits announce.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Flags, Marks, Segment, Side};
use crosstap_timing::Micros;

use super::bits::{BitReader, BitWriter, window};
use super::directory::RunPiece;
use super::fields::{FieldGroup, ZERO, near, value};
use super::segments::StepTimes;

/// The bytes of the fields that the lowest bits announce: ACK, TSval, TSecr, IP ID, MSS and the length's lower half.
const OPTIONAL_BYTES: [usize; 6] = [4, 4, 4, 2, 2, 2];
const HIGH_SIDE: usize = 0x40;
/// [`RARE`] follows the fields.
const IS_RARE: usize = 0x80;
/// The marks, if there is more to them than a TSval that is not zero. Then the length's upper half, and the SACK block's
/// start and end, which are expected to be the ACK.
const RARE: FieldGroup<4> = FieldGroup::new([
    &[value(0, 5)],
    &[ZERO, value(0, 16)],
    &[ZERO, near(12), near(18), value(0, 32)],
    &[ZERO, near(12), near(18), value(0, 32)],
]);

const FIXED_BYTES: usize = 9;
/// For all fields, and a word that begins in the last.
const ROOM: usize = 32;

/// Returns how many bytes it took. The time is left to the directory.
#[inline(always)]
pub fn write(out: &mut [u8], segment: &Segment) -> usize {
    let &Segment { seq, ack, ts_val, ts_ecr, len, window, sack_start, sack_end, mss, ip_id, marks, .. } =
        segment;
    let room: &mut [u8; ROOM] = out.first_chunk_mut().expect("it has room for any piece");
    (room[1], room[2]) = (segment.flags.0, segment.ttl);
    room[3..5].copy_from_slice(&window.to_le_bytes());
    room[5..9].copy_from_slice(&seq.to_le_bytes());
    let (mut bits, mut bytes) = (HIGH_SIDE * segment.sender as usize, FIXED_BYTES);
    let optional = [ack, ts_val, ts_ecr, ip_id.into(), mss.into(), len & 0xffff];
    // Each field is stored, and then kept or overwritten.
    unrolled!(for at in 0..6 {
        room[bytes..bytes + 4].copy_from_slice(&optional[at].to_le_bytes());
        bits |= usize::from(optional[at] != 0) << at;
        bytes += OPTIONAL_BYTES[at] * usize::from(optional[at] != 0);
    });
    room[0] = bits as u8;
    if u32::from(marks.0 ^ usual_marks(ts_val).0) | len >> 16 | sack_start | sack_end != 0 {
        room[0] |= IS_RARE as u8;
        let mut out = BitWriter::new(&mut out[bytes..]);
        RARE.write(&mut out, [marks.0.into(), len >> 16, sack_start, sack_end], [ack; _]);
        bytes += out.finish();
    }
    bytes
}

#[inline(always)]
pub fn read(slice: &[u8], piece: &RunPiece, step: StepTimes, out: &mut Segment) {
    let spare = &mut None;
    let room: &[u8; ROOM] = window(slice, piece.start as usize, spare);
    let (bits, mut bytes) = (usize::from(room[0]), FIXED_BYTES);
    let mut optional = |at: usize| {
        let value = select(bits >> at & 1 != 0, number(room, bytes), 0);
        bytes += OPTIONAL_BYTES[at] * (bits >> at & 1);
        value
    };
    out.time = step.start.wrapping_add(Micros::from_narrow(piece.time.min(step.last)));
    (out.flags, out.ttl, out.window, out.seq) =
        (Flags(room[1]), room[2], number(room, 3) as u16, number(room, 5));
    (out.ack, out.ts_val, out.ts_ecr) = (optional(0), optional(1), optional(2));
    (out.ip_id, out.mss, out.len) = (optional(3) as u16, optional(4) as u16, optional(5) & 0xffff);
    (out.marks, out.sack_start, out.sack_end) = (usual_marks(out.ts_val), 0, 0);
    out.sender = if bits & HIGH_SIDE == 0 { Side::Low } else { Side::High };
    if bits & IS_RARE != 0 {
        let bits = &mut BitReader::new(slice, piece.start as usize + bytes);
        let [marks, len_high, sack_start, sack_end] = RARE.read(bits, [out.ack; _]);
        (out.marks, out.sack_start, out.sack_end) = (Marks(marks as u8), sack_start, sack_end);
        out.len |= len_high << 16;
    }
}

#[inline(always)]
fn usual_marks(ts_val: u32) -> Marks {
    Marks(Marks::TIMESTAMPS.0 * u8::from(ts_val != 0))
}

#[inline(always)]
fn number(room: &[u8; ROOM], at: usize) -> u32 {
    u32::from_le_bytes(*room[at..].first_chunk().expect("it has room"))
}
