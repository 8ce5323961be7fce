//! The prediction that both losing codecs share: a segment as twelve differences, mostly zero.

use crosstap_packet::{Flags, Marks, Segment, Side};

pub const FIELDS: usize = 12;
pub type Residual = [u32; FIELDS];

#[derive(Default)]
pub struct Model {
    time_us: u64,
    last: [Segment; 2],
    ack_steps: [u32; 2],
    id_steps: [u16; 2],
}

fn zigzag(value: u32) -> u32 {
    value << 1 ^ (value as i32 >> 31) as u32
}

fn unzigzag(value: u32) -> u32 {
    value >> 1 ^ (value & 1).wrapping_neg()
}

fn next_seq(segment: &Segment) -> u32 {
    segment.seq.wrapping_add(segment.len).wrapping_add(segment.flags.any(Flags::SYN | Flags::FIN).into())
}

impl Model {
    #[inline(always)]
    pub fn after(first: &Segment) -> Model {
        let (ts_val, ts_ecr) = (first.ts_ecr, first.ts_val);
        let mut last = [Segment { seq: first.ack, ack: first.seq, len: 0, ts_val, ts_ecr, ..*first }; 2];
        last[first.sender as usize] = *first;
        Model { time_us: first.time_us, last, ack_steps: [0; 2], id_steps: [(first.ip_id != 0).into(); 2] }
    }

    #[inline(always)]
    pub fn subtract(&mut self, s: &Segment) -> Residual {
        let side = s.sender as usize;
        let last = &self.last[side];
        let has_sack = s.marks.any(Marks::SACK);
        let residual = [
            ((s.time_us - self.time_us) as u32) << 1 | side as u32,
            s.ack.wrapping_sub(last.ack) ^ self.ack_steps[side],
            s.len ^ last.len,
            (s.flags.0 ^ last.flags.0).into(),
            zigzag(s.ts_val.wrapping_sub(last.ts_val)),
            zigzag(s.ts_ecr.wrapping_sub(last.ts_ecr)),
            s.ip_id.wrapping_sub(last.ip_id).wrapping_sub(self.id_steps[side]).into(),
            (s.window ^ last.window).into(),
            zigzag(s.seq.wrapping_sub(next_seq(last))),
            u32::from(s.marks.0 ^ last.marks.0) | u32::from(s.ttl ^ last.ttl) << 8 | u32::from(s.mss) << 16,
            if has_sack { zigzag(s.sack_start.wrapping_sub(s.ack)) } else { 0 },
            s.sack_end.wrapping_sub(s.sack_start),
        ];
        self.learn(s);
        residual
    }

    #[inline(always)]
    pub fn add(&mut self, r: &Residual) -> Segment {
        let side = r[0] as usize & 1;
        let last = &self.last[side];
        let ack = last.ack.wrapping_add(r[1] ^ self.ack_steps[side]);
        let marks = Marks(last.marks.0 ^ r[9] as u8);
        let sack_start = if marks.any(Marks::SACK) { ack.wrapping_add(unzigzag(r[10])) } else { 0 };
        let segment = Segment {
            time_us: self.time_us + u64::from(r[0] >> 1),
            seq: next_seq(last).wrapping_add(unzigzag(r[8])),
            ack,
            len: last.len ^ r[2],
            ts_val: last.ts_val.wrapping_add(unzigzag(r[4])),
            ts_ecr: last.ts_ecr.wrapping_add(unzigzag(r[5])),
            sack_start,
            sack_end: sack_start.wrapping_add(r[11]),
            window: last.window ^ r[7] as u16,
            ip_id: last.ip_id.wrapping_add(self.id_steps[side]).wrapping_add(r[6] as u16),
            mss: (r[9] >> 16) as u16,
            ttl: last.ttl ^ (r[9] >> 8) as u8,
            flags: Flags(last.flags.0 ^ r[3] as u8),
            marks,
            sender: if side == 0 { Side::Low } else { Side::High },
        };
        self.learn(&segment);
        segment
    }

    #[inline(always)]
    fn learn(&mut self, segment: &Segment) {
        let side = segment.sender as usize;
        self.ack_steps[side] = segment.ack.wrapping_sub(self.last[side].ack);
        self.id_steps[side] = (segment.ip_id != self.last[side].ip_id).into();
        (self.time_us, self.last[side]) = (segment.time_us, *segment);
    }
}
