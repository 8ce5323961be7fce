//! The rings' filter, which keeps each frame's headers and tells the size of the segments that offload has merged into it.
//!
//! A ring has no field for that size, unless it is asked for `PACKET_VNET_HDR`. But then most kernels jam it for good
//! on a frame whose offload that header cannot describe. So the filter marks a merged frame by how many bytes it keeps,
//! and notes the size in a buffer of its own, under a hash of the frame.

use std::collections::HashMap;
use std::io;
use std::num::NonZeroU16;
use std::os::fd::OwnedFd;

use libc::{BPF_ADD, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_MUL, BPF_RSH, BPF_W, BPF_XOR};

use super::bpf::Operand::{In, Number};
use super::bpf::{
    ARGUMENTS, BPF_DW, BPF_JLE, BPF_JNE, FRAME, PKT_TYPE, Program, RESULT, Register, RingBuffer, STACK,
    helper,
};
use super::clock::IN_FLIGHT_NS;
use super::filter::{OTHER_BYTES, PLAIN_TCP_BYTES};

/// What is kept of a merged frame that is plain TCP, and of another. A shorter one loses its last byte or two.
pub(super) const MERGED_BYTES: [u32; 2] = [PLAIN_TCP_BYTES + 1, OTHER_BYTES - 1];
/// These reach the sequence number of TCP, also in a usual tunnel.
const HASHED_BYTES: usize = 128;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Whether the filter has marked a frame as merged, by its lengths in the ring and on the wire.
#[inline]
pub(super) fn is_merged(len: usize, wire_len: u32) -> bool {
    len < wire_len as usize && ![PLAIN_TCP_BYTES, OTHER_BYTES].contains(&(len as u32))
}

pub(super) struct SegmentSizes {
    notes: RingBuffer,
    /// By each frame's hash. `None` if two frames with different sizes share one. The second has the older notes.
    sizes: [HashMap<u64, Option<NonZeroU16>>; 2],
    /// The older notes were all read before this time.
    older_until_ns: u64,
}

impl SegmentSizes {
    /// For rings with so many slots in all. It also returns their filter, for an interface of this `ARPHRD_` type.
    /// That may keep only what the host sends.
    pub fn new(slots: usize, hardware: u16, only_sent: bool) -> io::Result<(SegmentSizes, OwnedFd)> {
        let notes = RingBuffer::new(slots)?;
        let filter = filter(hardware, only_sent, &notes).load_as_socket_filter()?;
        Ok((SegmentSizes { notes, sizes: Default::default(), older_until_ns: 0 }, filter))
    }

    /// Reads the notes of all frames that are in the rings. None from before `given_ns` will be asked about any more.
    pub fn collect(&mut self, given_ns: u64, now_ns: impl FnOnce() -> u64) {
        let [newer, older] = &mut self.sizes;
        let is_turning = given_ns > self.older_until_ns;
        if is_turning {
            older.clear();
            std::mem::swap(newer, older);
        }
        self.notes.drain(|[hash, size]| {
            let size = size.try_into().ok().and_then(NonZeroU16::new);
            newer.entry(hash).and_modify(|known| *known = size.filter(|_| size == *known)).or_insert(size);
        });
        if is_turning {
            // A frame without a timestamp gets one after its note.
            self.older_until_ns = now_ns() + IN_FLIGHT_NS;
        }
    }

    /// The payload of each segment or datagram in a merged frame, the last aside. `None` if its note is lost.
    pub fn of(&self, data: &[u8], wire_len: u32) -> Option<NonZeroU16> {
        let (mut first, len) = ([0; HASHED_BYTES], data.len().min(HASHED_BYTES));
        first[..len].copy_from_slice(&data[..len]);
        let hash = first.as_chunks().0.iter().fold(u64::from(wire_len), |hash, &word| {
            let product = (hash.wrapping_mul(ODD) ^ u64::from_ne_bytes(word)).wrapping_mul(ODD);
            product ^ product >> 32
        });
        match self.sizes.each_ref().map(|sizes| sizes.get(&hash)) {
            [Some(newer), Some(older)] if newer != older => None,
            [newer, older] => *newer.or(older)?,
        }
    }
}

fn filter(hardware: u16, only_sent: bool, notes: &RingBuffer) -> Program {
    // Places in `struct __sk_buff`.
    const LEN: i16 = 0;
    const GSO_SIZE: i16 = 176;
    let [len, kept, size] = [7, 8, 9].map(Register);
    let number = |number: u32| Number(number as i32);
    let mut program = Program::default();
    program.set(FRAME, In(ARGUMENTS[0])).load(BPF_W, len, (FRAME, LEN)).set(kept, number(OTHER_BYTES));
    // A loopback interface shows each frame leaving and again arriving.
    if only_sent || hardware == libc::ARPHRD_LOOPBACK {
        let is_kept =
            (RESULT, if only_sent { BPF_JEQ } else { BPF_JNE }, Number(libc::PACKET_OUTGOING.into()));
        program.load(BPF_W, RESULT, (FRAME, PKT_TYPE)).unless(is_kept, |program| program.exit(Number(0)));
    }
    if matches!(hardware, libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK) {
        // A load past a frame's end would drop the frame uncounted. The kernel has already taken off one VLAN tag.
        program.unless((len, BPF_JLE, number(PLAIN_TCP_BYTES)), |program| {
            for (ether_type, protocol_at) in [(libc::ETH_P_IP, 14 + 9), (libc::ETH_P_IPV6, 14 + 6)] {
                program.load_from_frame(BPF_H, 12).unless((RESULT, BPF_JNE, Number(ether_type)), |program| {
                    program.load_from_frame(BPF_B, protocol_at);
                    let other_protocol = (RESULT, BPF_JNE, Number(libc::IPPROTO_TCP));
                    program.unless(other_protocol, |program| program.set(kept, number(PLAIN_TCP_BYTES)))
                });
            }
            program
        });
    }
    program
        .load(BPF_W, size, (FRAME, GSO_SIZE))
        .unless((size, BPF_JGT, Number(0)), |program| program.exit(In(kept)));

    program.set(RESULT, In(kept)).set(kept, number(MERGED_BYTES[0]));
    program
        .unless((RESULT, BPF_JEQ, number(PLAIN_TCP_BYTES)), |program| {
            program.set(kept, number(MERGED_BYTES[1]))
        })
        .unless((len, BPF_JGT, In(kept)), |program| {
            program.set(kept, In(len)).compute(BPF_ADD, kept, Number(-1))
        })
        .unless((kept, BPF_JNE, number(PLAIN_TCP_BYTES)), |program| {
            program.compute(BPF_ADD, kept, Number(-1))
        });
    note_size(&mut program, [len, kept, size], notes);
    program.exit(In(kept));
    program
}

/// Hashes the frame as [`SegmentSizes::of`] does.
fn note_size(program: &mut Program, [len, kept, size]: [Register; 3], notes: &RingBuffer) {
    const NO_WAKEUP: i32 = 1;
    let ([first, second, third, fourth, _], start) = (ARGUMENTS, -(HASHED_BYTES as i16));
    let words = || (start..0).step_by(8);
    program.set(RESULT, Number(0));
    words().for_each(|at| _ = program.store(BPF_DW, (STACK, at), In(RESULT)));
    program.set(first, In(FRAME)).set(second, Number(0));
    program.set_sum(third, STACK, start.into()).set(fourth, In(kept));
    let most = || Number(HASHED_BYTES as i32);
    program
        .unless((fourth, BPF_JLE, most()), |program| program.set(fourth, most()))
        .confine(fourth, HASHED_BYTES as u32)
        .call(helper::SKB_LOAD_BYTES);

    let (hash, odd, word) = (len, first, second);
    program.set_wide(odd, ODD);
    for at in words() {
        program.load(BPF_DW, word, (STACK, at)).compute(BPF_MUL, hash, In(odd)).compute(
            BPF_XOR,
            hash,
            In(word),
        );
        program.compute(BPF_MUL, hash, In(odd)).set(word, In(hash));
        program.compute(BPF_RSH, word, Number(32)).compute(BPF_XOR, hash, In(word));
    }
    program.store(BPF_DW, (STACK, -16), In(hash)).store(BPF_DW, (STACK, -8), In(size));
    program.set_map(first, &notes.map);
    program.set_sum(second, STACK, -16);
    program.set(third, Number(16)).set(fourth, Number(NO_WAKEUP)).call(helper::RINGBUF_OUTPUT);
}
