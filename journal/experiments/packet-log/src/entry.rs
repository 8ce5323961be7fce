//! What is sent and logged: one tap's slices of one step for one node, or one node's checkpoint.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

use crate::STEP_US;

pub struct Entry {
    pub to_us: u64,
    pub tap: u16,
    pub shards: Vec<(u16, Bytes)>,
}

impl Entry {
    pub fn parts(&self) -> Vec<Bytes> {
        let mut head = self.to_us.to_be_bytes().to_vec();
        head.put_u16(self.tap);
        head.put_u16(self.shards.len() as u16);
        for (shard, bytes) in &self.shards {
            head.put_u16(*shard);
            head.put_u32(bytes.len() as u32);
        }
        [head.into()].into_iter().chain(self.shards.iter().map(|(_, bytes)| bytes.clone())).collect()
    }

    pub fn decode(mut frame: Bytes) -> Entry {
        let (to_us, tap, count) = (frame.get_u64(), frame.get_u16(), frame.get_u16());
        let lengths: Vec<_> = (0..count).map(|_| (frame.get_u16(), frame.get_u32())).collect();
        let shards = lengths.into_iter().map(|(shard, len)| (shard, frame.split_to(len as usize))).collect();
        Entry { to_us, tap, shards }
    }

    pub fn step(&self) -> Range<u64> {
        let start_us = (self.to_us - 1) / STEP_US * STEP_US;
        start_us..start_us + STEP_US
    }
}
