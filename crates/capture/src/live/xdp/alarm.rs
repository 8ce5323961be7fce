//! Wakes a reader early, once the lanes have taken a share of the pool since its last look.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

use crate::live::bpf::Operand::Number;
use crate::live::bpf::{ARGUMENTS, BPF_JNE, Map, Program, RingBuffer, helper};
use crate::live::mapping::Mapping;
use crate::live::pace::FLOODED_SHARE;

/// The chunks that may yet be taken, and a word more, so that they make a record of the bell's.
const BYTES: usize = size_of::<[u64; 2]>();

pub struct Alarm {
    bell: RingBuffer,
    left: Map,
    memory: Mapping,
    allowed: u64,
}

impl Alarm {
    /// For a pool of so many chunks.
    pub fn new(chunks: usize) -> io::Result<Alarm> {
        let (left, allowed) = (Map::array(BYTES, 1)?, (FLOODED_SHARE * chunks as f64).ceil() as u64);
        let mut alarm = Alarm { bell: RingBuffer::new(1)?, memory: left.mapped(BYTES)?, left, allowed };
        alarm.reset();
        Ok(alarm)
    }

    /// Counts a chunk that has been taken. It spoils what a call does.
    pub fn count_chunk<'a>(&self, program: &'a mut Program) -> &'a mut Program {
        const FORCE_WAKEUP: i32 = 2;
        let [first, second, third, fourth, _] = ARGUMENTS;
        program.set_address(second, &self.left, 0).set(third, Number(-1)).fetch_add((second, 0), third);
        program.unless((third, BPF_JNE, Number(1)), |program| {
            program.set_map(first, &self.bell.map).set(third, Number(BYTES as i32));
            program.set(fourth, Number(FORCE_WAKEUP)).call(helper::RINGBUF_OUTPUT)
        })
    }

    /// Call it before each look at the lanes.
    pub fn reset(&mut self) {
        self.bell.drain(|_| ());
        self.memory.word(0).store(self.allowed, Ordering::SeqCst);
    }

    pub fn sleep(&self, time: Duration) {
        // A signal only makes the round shorter.
        _ = poll(&mut [PollFd::new(&self.bell.map.0, PollFlags::IN)], time.try_into().ok().as_ref());
    }
}
