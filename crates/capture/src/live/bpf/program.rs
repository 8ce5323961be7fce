//! An assembler for eBPF (RFC 9669).

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::{
    BPF_ABS, BPF_ADD, BPF_AND, BPF_H, BPF_IMM, BPF_JA, BPF_JGT, BPF_JMP, BPF_K, BPF_LD, BPF_LDX, BPF_MEM,
    BPF_ST, BPF_STX, BPF_X, c_int,
};

use self::Operand::{In, Number};
use super::{Map, create};

/// The verifier logs only the path that it rejects. Before Linux 6.4 it would cut off the end of a longer log.
const LOG_BYTES: usize = 4 << 20;

const BPF_ALU64: u32 = 0x07;
const BPF_ATOMIC: u32 = 0xc0;
const BPF_MOV: u32 = 0xb0;
pub const BPF_DW: u32 = 0x18;
pub const BPF_JNE: u32 = 0x50;
pub const BPF_JSGT: u32 = 0x60;
pub const BPF_JLT: u32 = 0xa0;
pub const BPF_JLE: u32 = 0xb0;

/// The kernel's functions, by their places in `enum bpf_func_id`. None is reserved for programs under the GPL.
pub mod helper {
    pub const MAP_LOOKUP_ELEM: i32 = 1;
    pub const KTIME_GET_NS: i32 = 5;
    pub const GET_SMP_PROCESSOR_ID: i32 = 8;
    pub const TAIL_CALL: i32 = 12;
    pub const SKB_LOAD_BYTES: i32 = 26;
    pub const SK_LOOKUP_UDP: i32 = 85;
    pub const SK_RELEASE: i32 = 86;
    pub const MAP_POP_ELEM: i32 = 88;
    pub const RINGBUF_OUTPUT: i32 = 130;
    pub const XDP_GET_BUFF_LEN: i32 = 188;
    pub const XDP_LOAD_BYTES: i32 = 189;
}

#[derive(Clone, Copy)]
pub struct Register(pub u8);

/// What a helper returns, and what the program does.
pub const RESULT: Register = Register(0);
/// A call spoils them.
pub const ARGUMENTS: [Register; 5] = [Register(1), Register(2), Register(3), Register(4), Register(5)];
/// The frame's `struct __sk_buff` or `struct xdp_md`. The kernel wants it here for [`Program::load_from_frame`].
pub const FRAME: Register = Register(6);
pub const STACK: Register = Register(10);

/// Where a `struct __sk_buff` says whom the frame is for.
pub const PKT_TYPE: i16 = 4;

/// An instruction's second operand.
#[derive(Clone, Copy)]
pub enum Operand {
    Number(i32),
    In(Register),
}

impl Operand {
    fn source(self) -> u32 {
        if matches!(self, In(_)) { BPF_X } else { BPF_K }
    }
}

/// A register, one of the `BPF_J` tests, and what to compare with.
type Test = (Register, u32, Operand);

/// A [place](Program::place) to jump to.
#[derive(Clone, Copy, PartialEq)]
pub struct Label(usize);

/// A `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    number: i32,
}

#[derive(Default)]
pub struct Program {
    /// They are loaded one after another. Each has what was put [aside](Program::aside) from the one before.
    sections: Vec<Vec<Instruction>>,
    section: usize,
    labels: Vec<Option<Position>>,
    jumps: Vec<(Position, Label)>,
}

/// A section, and an instruction in it.
type Position = (usize, usize);

impl Program {
    fn add(&mut self, code: u32, to: Register, operand: Operand, offset: i16) -> &mut Program {
        match operand {
            Number(number) => self.add_whole(code, to, RESULT, offset, number),
            In(from) => self.add_whole(code, to, from, offset, 0),
        }
    }

    fn add_whole(
        &mut self,
        code: u32,
        to: Register,
        from: Register,
        offset: i16,
        number: i32,
    ) -> &mut Program {
        let registers = if cfg!(target_endian = "little") { from.0 << 4 | to.0 } else { to.0 << 4 | from.0 };
        let (section, _) = self.position();
        self.sections[section].push(Instruction { code: code as u8, registers, offset, number });
        self
    }

    fn position(&mut self) -> Position {
        self.sections.resize(self.sections.len().max(self.section + 1), Vec::new());
        (self.section, self.sections[self.section].len())
    }

    /// The instruction of twice the length. `kind` says how the kernel is to read the halves.
    fn add_wide(&mut self, to: Register, kind: u8, low: i32, high: i32) -> &mut Program {
        self.add_whole(BPF_LD | BPF_DW | BPF_IMM, to, Register(kind), 0, low).add(0, RESULT, Number(high), 0)
    }

    /// Does one of the `BPF_` operations on all 64 bits.
    pub fn compute(&mut self, operation: u32, to: Register, operand: Operand) -> &mut Program {
        self.add(BPF_ALU64 | operation | operand.source(), to, operand, 0)
    }

    pub fn set(&mut self, to: Register, operand: Operand) -> &mut Program {
        self.compute(BPF_MOV, to, operand)
    }

    pub fn set_sum(&mut self, to: Register, from: Register, number: i32) -> &mut Program {
        self.set(to, In(from)).compute(BPF_ADD, to, Number(number))
    }

    pub fn set_wide(&mut self, to: Register, number: u64) -> &mut Program {
        self.add_wide(to, 0, number as i32, (number >> 32) as i32)
    }

    pub fn set_map(&mut self, to: Register, map: &Map) -> &mut Program {
        const PSEUDO_MAP_FD: u8 = 1;
        self.add_wide(to, PSEUDO_MAP_FD, map.0.as_raw_fd(), 0)
    }

    /// Points into the value of an array that has only one.
    pub fn set_address(&mut self, to: Register, map: &Map, offset: usize) -> &mut Program {
        const PSEUDO_MAP_VALUE: u8 = 2;
        self.add_wide(to, PSEUDO_MAP_VALUE, map.0.as_raw_fd(), offset as i32)
    }

    pub fn load(&mut self, width: u32, to: Register, (base, offset): (Register, i16)) -> &mut Program {
        self.add(BPF_LDX | width | BPF_MEM, to, In(base), offset)
    }

    /// Reads two bytes in the network's order.
    pub fn load_be16(&mut self, to: Register, place: (Register, i16)) -> &mut Program {
        const TO_BIG_ENDIAN: u32 = 0xdc;
        self.load(BPF_H, to, place).add(TO_BIG_ENDIAN, to, Number(16), 0)
    }

    /// Reads some of a socket's frame into [`RESULT`].
    pub fn load_from_frame(&mut self, width: u32, offset: i32) -> &mut Program {
        self.add(BPF_LD | width | BPF_ABS, RESULT, Number(offset), 0)
    }

    pub fn store(&mut self, width: u32, (base, offset): (Register, i16), operand: Operand) -> &mut Program {
        let class = if matches!(operand, In(_)) { BPF_STX } else { BPF_ST };
        self.add(class | width | BPF_MEM, base, operand, offset)
    }

    /// Stores a word that other CPUs see only after all earlier stores. It may spoil `from`.
    pub fn publish(&mut self, (base, offset): (Register, i16), from: Register) -> &mut Program {
        const EXCHANGE: i32 = 0xe1;
        match cfg!(target_arch = "x86_64") {
            true => self.store(BPF_DW, (base, offset), In(from)),
            false => self.add_whole(BPF_STX | BPF_DW | BPF_ATOMIC, base, from, offset, EXCHANGE),
        }
    }

    /// Adds a register to a word that all CPUs write, and leaves in it what the word was.
    pub fn fetch_add(&mut self, (base, offset): (Register, i16), register: Register) -> &mut Program {
        const FETCH_ADD: i32 = 0x01;
        self.add_whole(BPF_STX | BPF_DW | BPF_ATOMIC, base, register, offset, FETCH_ADD)
    }

    /// Adds to a word that only this CPU writes, and publishes it. It spoils [`RESULT`].
    pub fn count(&mut self, place: (Register, i16), more: Operand) -> &mut Program {
        self.load(BPF_DW, RESULT, place).compute(BPF_ADD, RESULT, more).publish(place, RESULT)
    }

    /// Changes no number from 1 to `most`, which is a power of two, and puts any other in that range.
    ///
    /// A helper's length needs this. Without `CAP_PERFMON`, the verifier also follows branches that the processor may guess
    /// wrongly, and before Linux 6.17 it rejects a program that only a branch keeps safe.
    pub fn confine(&mut self, length: Register, most: u32) -> &mut Program {
        assert!(most.is_power_of_two());
        self.compute(BPF_ADD, length, Number(-1)).compute(BPF_AND, length, Number(most as i32 - 1));
        self.compute(BPF_ADD, length, Number(1))
    }

    pub fn labels<const N: usize>(&mut self) -> [Label; N] {
        self.labels.extend([None; N]);
        std::array::from_fn(|number| Label(self.labels.len() - N + number))
    }

    pub fn jump_if(&mut self, (register, test, operand): Test, label: Label) -> &mut Program {
        let position = self.position();
        self.jumps.push((position, label));
        self.add(BPF_JMP | test | operand.source(), register, operand, 0)
    }

    pub fn jump(&mut self, label: Label) -> &mut Program {
        self.jump_if((RESULT, BPF_JA, Number(0)), label)
    }

    /// Jumps unless so many bytes lie between two pointers into a frame. It spoils [`RESULT`].
    pub fn jump_if_short(&mut self, [start, end]: [Register; 2], bytes: i32, label: Label) -> &mut Program {
        self.set_sum(RESULT, start, bytes).jump_if((RESULT, BPF_JGT, In(end)), label)
    }

    /// Makes the jumps to a label lead here.
    pub fn place(&mut self, label: Label) -> &mut Program {
        self.labels[label.0] = Some(self.position());
        self
    }

    /// Adds what `body` does behind all else, so that the usual path takes few cache lines. It must end in a jump.
    pub fn aside(&mut self, label: Label, body: impl FnOnce(&mut Program) -> &mut Program) -> &mut Program {
        self.section += 1;
        body(self.place(label)).section -= 1;
        self
    }

    /// Does what `body` does if the test holds, which it seldom does.
    pub fn rarely(&mut self, test: Test, body: impl FnOnce(&mut Program) -> &mut Program) -> &mut Program {
        let [start, after] = self.labels();
        self.jump_if(test, start).place(after).aside(start, |program| body(program).jump(after))
    }

    fn assemble(&self) -> Vec<Instruction> {
        let index =
            |(section, at): Position| self.sections[..section].iter().map(Vec::len).sum::<usize>() + at;
        let mut instructions = self.sections.concat();
        for &(from, label) in &self.jumps {
            let to = index(self.labels[label.0].expect("every label has a place"));
            instructions[index(from)].offset = (to as isize - index(from) as isize - 1) as i16;
        }
        instructions
    }

    /// Adds what `body` does, to be skipped if the test holds.
    pub fn unless(&mut self, test: Test, body: impl FnOnce(&mut Program) -> &mut Program) -> &mut Program {
        let [after] = self.labels();
        body(self.jump_if(test, after)).place(after)
    }

    pub fn call(&mut self, helper: i32) -> &mut Program {
        const BPF_CALL: u32 = 0x80;
        self.add(BPF_JMP | BPF_CALL, RESULT, Number(helper), 0)
    }

    pub fn exit(&mut self, result: Operand) -> &mut Program {
        const BPF_EXIT: u32 = 0x90;
        self.set(RESULT, result).add(BPF_JMP | BPF_EXIT, RESULT, Number(0), 0)
    }

    pub fn load_as_socket_filter(&self) -> io::Result<OwnedFd> {
        const SOCKET_FILTER: u32 = 1;
        self.load_as(SOCKET_FILTER, 0)
    }

    /// It also gets the frames that lie in several buffers.
    pub fn load_as_xdp(&self) -> io::Result<OwnedFd> {
        const XDP: u32 = 6;
        const HAS_FRAGS: u32 = 1 << 5;
        self.load_as(XDP, HAS_FRAGS)
    }

    fn load_as(&self, kind: u32, flags: u32) -> io::Result<OwnedFd> {
        // The log slows the verifier down, so only a second try keeps one.
        self.try_load(kind, flags, &mut []).or_else(|_| {
            let mut log = vec![0; LOG_BYTES];
            self.try_load(kind, flags, &mut log).map_err(|error| match reason_in(&log) {
                Some(reason) => io::Error::other(format!("the verifier says: {reason}")),
                None => error,
            })
        })
    }

    fn try_load(&self, kind: u32, flags: u32, log: &mut [u8]) -> io::Result<OwnedFd> {
        const BPF_PROG_LOAD: c_int = 5;
        #[repr(C)]
        struct Request {
            kind: u32,
            count: u32,
            instructions: u64,
            licence: u64,
            log_level: u32,
            log_bytes: u32,
            log: u64,
            version: u32,
            flags: u32,
            name: [u8; 16],
        }
        let instructions = self.assemble();
        let request = Request {
            kind,
            count: instructions.len() as u32,
            instructions: instructions.as_ptr() as u64,
            licence: c"MIT OR Apache-2.0".as_ptr() as u64,
            log_level: (!log.is_empty()).into(),
            log_bytes: log.len() as u32,
            log: if log.is_empty() { 0 } else { log.as_mut_ptr() as u64 },
            version: 0,
            flags,
            name: *b"crosstap\0\0\0\0\0\0\0\0",
        };
        // SAFETY: the instructions, the licence and the log outlive the call.
        unsafe { create(BPF_PROG_LOAD, &request) }
    }
}

/// The last line of a verifier's log, apart from its statistics.
fn reason_in(log: &[u8]) -> Option<&str> {
    let text = CStr::from_bytes_until_nul(log).ok()?.to_str().ok()?;
    text.lines().rfind(|line| !line.is_empty() && !line.starts_with("processed "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_is_rejected_gives_the_verifiers_reason() {
        if crosstap_testkit::enter_namespace() {
            let error = Program::default().exit(In(FRAME)).load_as_socket_filter().unwrap_err();
            assert_eq!(error.to_string(), "the verifier says: R6 !read_ok");
        }
    }
}
