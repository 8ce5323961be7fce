//! Version 1.
//!
//! A slice is the version, the directory's offset (4 bytes), each run's opening and segments, and the directory. An entry
//! there is two varints and the key: the run's packets × 2, plus 1 for IPv6, and its length in bytes. Each segment is its
//! difference from what is expected of its sender, with a control bit for each field that is present.

use crosstap_packet::{Flags, Marks, Packet, Segment, Side};
use crosstap_timing::CaptureTime;

use super::{ByteReader, DirectoryKeys, SliceError, unzigzag};

pub fn packets(slice: &[u8], last_us: u64) -> Result<Vec<Packet>, SliceError> {
    let directory_at = ByteReader { bytes: slice, at: 1 }.number(4) as usize;
    let (mut packets, mut keys) = (Vec::new(), DirectoryKeys::default());
    let (mut run_at, mut directory) = (5, ByteReader { bytes: slice, at: directory_at });
    while directory.at < slice.len() {
        let [head, bytes] = [(); 2].map(|()| directory.varint() as usize);
        let key = keys.read(&mut directory, head % 2 == 1);
        let coded = slice[..directory_at].get(run_at..).and_then(|rest| rest.get(..bytes));
        let coded = coded.filter(|_| (1..=bytes / 2).contains(&(head / 2))).ok_or(SliceError::Malformed)?;
        let mut run = RunDecoder::open(ByteReader { bytes: coded, at: 0 });
        packets.extend((0..head / 2).map(|_| Packet { key, segment: run.next(last_us) }));
        run_at += bytes;
    }
    if (run_at, directory.at) == (directory_at, slice.len()) {
        Ok(packets)
    } else {
        Err(SliceError::Malformed)
    }
}

struct RunDecoder<'a> {
    coded: ByteReader<'a>,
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

impl<'a> RunDecoder<'a> {
    /// The opening has the first sender's numbers. The other endpoint is expected to mirror them.
    fn open(mut coded: ByteReader<'a>) -> RunDecoder<'a> {
        let (control, ttl, seq) = (coded.number(1), coded.number(1) as u8, coded.number(4));
        let [ack, ts_val, ts_ecr] = [0x02, 0x04, 0x04].map(|bit| coded.optional(control & bit, 4));
        let marks = if ts_val | ts_ecr == 0 { Marks::default() } else { Marks::TIMESTAMPS };
        let both = Segment { flags: Flags::ACK, ttl, marks, ..Segment::default() };
        let mut sides =
            [(seq, ack, ts_val, ts_ecr), (ack, seq, ts_ecr, ts_val)].map(|(seq, ack, ts_val, ts_ecr)| {
                Expected { segment: Segment { seq, ack, ts_val, ts_ecr, ..both }, ack_step: 0, ip_id_step: 0 }
            });
        sides.rotate_left(control as usize & 1);
        RunDecoder { coded, time_us: u64::from(control >> 3) << 16, sides }
    }

    fn next(&mut self, last_us: u64) -> Segment {
        let coded = &mut self.coded;
        let control = coded.number(1);
        let sender = if control & 1 == 0 { Side::Low } else { Side::High };
        self.time_us += u64::from(coded.number(1) | coded.optional(control & 0x02, 1) << 8);
        let [ack, len_flags, timestamps, ip_id, window] =
            [0x04, 0x08, 0x10, 0x20, 0x40].map(|bit| coded.optional(control & bit, 2) as u16);

        // A second control byte lists varints, for what did not fit.
        let listed = coded.optional(control & 0x80, 1);
        let [time, seq, ack_high, len, rest, mss, ts_val, ts_ecr, sack_start, sack_len] =
            [0, 1, 2, 3, 4, 5, 6, 6, 7, 7].map(|bit| if listed >> bit & 1 == 0 { 0 } else { coded.varint() });
        let [ttl, marks, high_flags, _] = rest.to_le_bytes();

        let Expected { segment: last, ack_step, ip_id_step } = &mut self.sides[sender as usize];
        self.time_us = (self.time_us + u64::from(time << 16)).min(last_us);
        *ack_step ^= ack;
        let ack = last.ack.wrapping_add(unzigzag(ack_high) << 16 | u32::from(*ack_step));
        let sack_start = if listed & 0x80 == 0 { 0 } else { ack.wrapping_add(unzigzag(sack_start)) };
        let segment = Segment {
            time: CaptureTime::from_micros(self.time_us),
            seq: last.seq.wrapping_add(unzigzag(seq)),
            ack,
            ts_val: last.ts_val.wrapping_add(unzigzag(ts_val) << 8 | u32::from(timestamps & 0xff)),
            ts_ecr: last.ts_ecr.wrapping_add(unzigzag(ts_ecr) << 8 | u32::from(timestamps >> 8)),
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
