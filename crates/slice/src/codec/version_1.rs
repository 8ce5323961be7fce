//! Reads the slices in the spools of earlier releases. Nothing writes them any more.
//!
//! A slice is the version, the directory's offset (4 bytes), each run's opening and segments, and the directory. An entry
//! there is two varints and the key: the run's packets × 2, plus 1 for IPv6, and its length in bytes. Each segment is its
//! difference from what is expected of its sender, with a control bit for each field that is present.

use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment, Side};

use super::SliceError;
use super::bytes::{FieldReader, read_varint, window};
use super::directory::V6Keys;

pub const VERSION: u8 = 1;

/// The slice's packets, run by run. Their times count from the start of the step, and are at most `last_us`.
pub fn packets(slice: &[u8], last_us: u64) -> Result<Vec<Packet>, SliceError> {
    let directory_at = u32::from_le_bytes(*window(slice, 1, &mut None)) as usize;
    let (mut packets, mut v6_keys) = (Vec::new(), V6Keys::default());
    let (mut run_at, mut entry_at) = (5, directory_at);
    while entry_at < slice.len() {
        let [head, bytes] = [(); 2].map(|()| read_varint(slice, &mut entry_at) as usize);
        let key = if head % 2 == 0 {
            entry_at += 12;
            FlowKey::V4(*window(slice, entry_at - 12, &mut None))
        } else {
            FlowKey::V6(v6_keys.read(slice, &mut entry_at))
        };
        let coded = slice[..directory_at].get(run_at..).and_then(|rest| rest.get(..bytes));
        let coded = coded.filter(|_| (1..=bytes / 2).contains(&(head / 2))).ok_or(SliceError::Malformed)?;
        let mut run = Run::open(coded);
        packets.extend((0..head / 2).map(|_| Packet { key, segment: run.next(last_us) }));
        run_at += bytes;
    }
    if (run_at, entry_at) == (directory_at, slice.len()) { Ok(packets) } else { Err(SliceError::Malformed) }
}

struct Run<'a> {
    coded: &'a [u8],
    at: usize,
    time_us: u64,
    sides: [Expected; 2],
}

/// An endpoint's last segment with the next sequence number, and how its ACK and IP ID advanced.
#[derive(Clone, Copy)]
struct Expected {
    segment: Segment,
    ack_step: u16,
    ip_id_step: u16,
}

impl<'a> Run<'a> {
    /// The opening has the first sender's numbers. The other endpoint is expected to mirror them.
    fn open(coded: &'a [u8]) -> Run<'a> {
        let spare = &mut None;
        let mut fields = FieldReader::<18>::new(window(coded, 0, spare));
        let ([ttl], seq) = (fields.always(), u32::from_le_bytes(fields.always()));
        let (ack, timestamps) = (fields.optional::<4>(0x02) as u32, fields.optional::<8>(0x04));
        let (ts_val, ts_ecr) = (timestamps as u32, (timestamps >> 32) as u32);
        let marks = if timestamps == 0 { Marks::default() } else { Marks::TIMESTAMPS };
        let both = Segment { flags: Flags::ACK, ttl, marks, ..Segment::default() };
        let mut sides =
            [(seq, ack, ts_val, ts_ecr), (ack, seq, ts_ecr, ts_val)].map(|(seq, ack, ts_val, ts_ecr)| {
                Expected { segment: Segment { seq, ack, ts_val, ts_ecr, ..both }, ack_step: 0, ip_id_step: 0 }
            });
        sides.rotate_left(fields.control as usize & 1);
        Run { coded, at: fields.len, time_us: u64::from(fields.control >> 3) << 16, sides }
    }

    fn next(&mut self, last_us: u64) -> Segment {
        let spare = &mut None;
        let mut fields = FieldReader::<13>::new(window(self.coded, self.at, spare));
        let sender = if fields.control & 1 == 0 { Side::Low } else { Side::High };
        self.time_us += u64::from(fields.always::<1>()[0]) | fields.optional::<1>(0x02) << 8;
        let [ack, len_flags, timestamps, ip_id, window] =
            [0x04, 0x08, 0x10, 0x20, 0x40].map(|bit| fields.optional::<2>(bit) as u16);
        self.at += fields.len;

        // A second control byte lists varints, for what did not fit.
        let has_more = fields.control & 0x80 != 0;
        let listed = self.coded.get(self.at).filter(|_| has_more).copied().unwrap_or(0);
        self.at += usize::from(has_more);
        let [time, seq, ack_high, len, rest, mss, ts_val, ts_ecr, sack_start, sack_len] =
            [0, 1, 2, 3, 4, 5, 6, 6, 7, 7]
                .map(|bit| if listed >> bit & 1 == 0 { 0 } else { read_varint(self.coded, &mut self.at) });
        let signed = |zigzag: u32| zigzag >> 1 ^ (zigzag & 1).wrapping_neg();
        let [ttl, marks, high_flags, _] = rest.to_le_bytes();

        let Expected { segment: last, ack_step, ip_id_step } = &mut self.sides[sender as usize];
        self.time_us = (self.time_us + u64::from(time << 16)).min(last_us);
        *ack_step ^= ack;
        let ack = last.ack.wrapping_add(signed(ack_high) << 16 | u32::from(*ack_step));
        let sack_start = if listed & 0x80 == 0 { 0 } else { ack.wrapping_add(signed(sack_start)) };
        let segment = Segment {
            time_us: self.time_us,
            seq: last.seq.wrapping_add(signed(seq)),
            ack,
            ts_val: last.ts_val.wrapping_add(signed(ts_val) << 8 | u32::from(timestamps & 0xff)),
            ts_ecr: last.ts_ecr.wrapping_add(signed(ts_ecr) << 8 | u32::from(timestamps >> 8)),
            len: last.len ^ (len << 11 | u32::from(len_flags & 0x7ff)),
            window: last.window ^ window,
            flags: Flags(last.flags.0 ^ (high_flags << 5 | (len_flags >> 11) as u8)),
            ttl: last.ttl ^ ttl,
            sack_start,
            sack_end: sack_start.wrapping_add(sack_len),
            mss: mss as u16,
            ip_id: last.ip_id.wrapping_add(ip_id).wrapping_add(*ip_id_step),
            marks: Marks(last.marks.0 ^ marks),
            sender,
        };
        let span = segment.len.wrapping_add(segment.flags.any(Flags::SYN | Flags::FIN).into());
        *ip_id_step = (segment.ip_id != last.ip_id).into();
        *last = Segment { seq: segment.seq.wrapping_add(span), ..segment };
        segment
    }
}
