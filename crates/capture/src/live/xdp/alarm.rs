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

    /// Returns whether it has rung.
    pub fn sleep(&self, time: Duration) -> bool {
        // A signal only makes the round shorter.
        poll(&mut [PollFd::new(&self.bell.map.0, PollFlags::IN)], time.try_into().ok().as_ref()) == Ok(1)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::live::socket::{Socket, interface_index};

    #[test]
    fn it_rings_once_a_tenth_of_the_chunks_are_taken_since_the_last_reset() {
        if !crosstap_testkit::enter_namespace() {
            return;
        }
        let (mut alarm, mut program) = (Alarm::new(100).unwrap(), Program::default());
        alarm.count_chunk(&mut program).exit(Number(0));
        let (counter, udp) = (Socket::new(true).unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        counter.set_loaded_filter(&program.load_as_socket_filter().unwrap()).unwrap();
        counter.bind(interface_index("lo").unwrap(), libc::ETH_P_IP as u16).unwrap();
        udp.connect(udp.local_addr().unwrap()).unwrap();
        let take = || assert_eq!((udp.send(&[0]).unwrap(), udp.recv(&mut [0]).unwrap()), (1, 1));
        for _ in 0..3 {
            (0..9).for_each(|_| take());
            assert!(!alarm.sleep(Duration::ZERO));
            take();
            assert!(alarm.sleep(Duration::from_secs(60)));
            alarm.reset();
        }
    }
}
