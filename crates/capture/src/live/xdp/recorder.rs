//! One agent's program, which appends each frame's headers to the [lane](super::lane) of the CPU that it runs on.
//!
//! Its time goes by calls, branches and lines of code, which the rest of the kernel has pushed out of the caches.
//! It uses no stack: without `CAP_PERFMON`, the kernel puts a barrier against speculation behind stores to it.

use libc::{BPF_ADD, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_LSH, BPF_OR, BPF_RSH, BPF_W};

use super::alarm::Alarm;
use super::gate::{self, Board, DESK};
use super::lane::{CHUNK_BYTES, ENTRY_BYTES, FIRST_ENTRY, NOTES_SHIFT, Pool, USED_SHIFT, entry, state};
use super::measure::{KEPT, LIMIT, load_bounds, measure};
use crate::live::bpf::Operand::{In, Number};
use crate::live::bpf::{
    ARGUMENTS, BPF_DW, BPF_JLE, BPF_JLT, BPF_JNE, BPF_JSGT, FRAME, Label, Program, RESULT, Register, helper,
};
use crate::live::filter::OTHER_BYTES;

/// A shorter frame is kept whole, which is quicker than finding its headers' end. It is copied in such pieces as fit.
const LONG_BYTES: i16 = 144;
const PIECES: [i16; 8] = [64, 32, 16, 16, 8, 4, 2, 1];
/// Of a long frame, the least of these that holds the headers is copied. Few tests mean few wrong guesses of the
/// processor's. More takes a helper, whose call costs as much as all else.
const STEPS: [i16; 3] = [96, LONG_BYTES, 208];

const LANE: Register = Register(9);
/// The chunk, and then the place for the frame's bytes.
const TARGET: Register = Register(8);
/// What the frame has found in [`state::HEAD`]: the bytes that are used, and the place for its entry.
const USED: Register = ARGUMENTS[3];
const PLACE: Register = ARGUMENTS[4];
/// What the head becomes once the frame is complete.
const NEXT_HEAD: Register = ARGUMENTS[4];

pub fn recorder(board: &Board, pool: &Pool, alarm: &Alarm, seat: u32) -> Program {
    let ([first, ..], mut program) = (ARGUMENTS, Program::default());
    let [full, copied, done] = program.labels();
    // Without `CAP_PERFMON`, the verifier checks once more all that follows the addition of a register to a pointer. So
    // the long walk comes first, and borrows those pointers' registers.
    let (cpu, wire_len) = (LANE, DESK);
    board.find_cpu(program.set(FRAME, In(first))).set(cpu, In(RESULT));
    program.set(first, In(FRAME)).call(helper::XDP_GET_BUFF_LEN);
    program.set(LIMIT, In(RESULT)).set(KEPT, In(RESULT)).set(wire_len, In(RESULT));
    program.unless((LIMIT, BPF_JLT, Number(LONG_BYTES.into())), measure);
    // The verifier forgets what passes through a map, and so checks the rest only once.
    program.set_address(first, &pool.states, 0).compute(BPF_ADD, first, In(cpu));
    program.store(BPF_W, (first, state::WIRE_LEN), In(wire_len)).store(BPF_W, (first, state::KEPT), In(KEPT));
    board.point_to_desk(&mut program, cpu);
    program.set(LANE, In(first));

    find_room(&mut program, pool, alarm, full);
    add_entry(&mut program, full);
    copy(&mut program, copied);
    program.place(copied).publish((LANE, state::HEAD), NEXT_HEAD);
    board.hand_on(program.place(done), seat + 1);
    program.place(full).count((LANE, state::DROPS), Number(1)).jump(done);
    program
}

/// Points `TARGET` to the lane's chunk, and sets `USED` and `PLACE`. It takes a new chunk if the longest frame would not fit.
fn find_room(program: &mut Program, pool: &Pool, alarm: &Alarm, full: Label) {
    let [first, second, ..] = ARGUMENTS;
    let look = |program: &mut Program| {
        program.set_map(first, &pool.chunks).set_sum(second, LANE, state::CHUNK.into());
        program.call(helper::MAP_LOOKUP_ELEM).jump_if((RESULT, BPF_JEQ, Number(0)), full);
        program.set(TARGET, In(RESULT)).load(BPF_DW, PLACE, (LANE, state::HEAD)).set(USED, In(PLACE));
        program.compute(BPF_RSH, USED, Number(USED_SHIFT)).compute(BPF_AND, USED, Number(0xffff));
        program.compute(BPF_AND, PLACE, Number((CHUNK_BYTES - ENTRY_BYTES) as i32));
    };
    look(program);
    // Were this a copy of `USED` plus a number, the test would bound `USED` on one way only. Without `CAP_PERFMON`, what
    // is added to a pointer must have the same bounds on all ways.
    program.set(first, Number(OTHER_BYTES as i32)).compute(BPF_ADD, first, In(USED));
    program.rarely((first, BPF_JGT, In(PLACE)), |program| {
        program.set_map(first, &pool.free).set_sum(second, LANE, state::SPARE.into());
        program.call(helper::MAP_POP_ELEM).jump_if((RESULT, BPF_JNE, Number(0)), full);
        // The old chunk ends in the new one's number, and its own last place.
        program.load(BPF_W, first, (LANE, state::SPARE)).compute(BPF_LSH, first, Number(32));
        program.load(BPF_DW, second, (LANE, state::HEAD)).compute(BPF_AND, second, Number(0xffff));
        program.compute(BPF_OR, second, In(first)).compute(
            BPF_ADD,
            TARGET,
            Number((FIRST_ENTRY + ENTRY_BYTES) as i32),
        );
        program.store(BPF_DW, (TARGET, 0), In(second)).compute(BPF_OR, first, Number(FIRST_ENTRY as i32));
        look(alarm.count_chunk(program.publish((LANE, state::HEAD), first)));
        program
    });
}

/// Writes the frame's entry, bounds `KEPT`, sets `NEXT_HEAD`, and moves `TARGET` to where the bytes belong.
fn add_entry(program: &mut Program, full: Label) {
    let [entry, word, ..] = ARGUMENTS;
    // It never jumps, but the kernel wants the bound proved.
    program.jump_if((USED, BPF_JGT, Number(CHUNK_BYTES as i32 - OTHER_BYTES as i32)), full);
    program.set(entry, In(TARGET)).compute(BPF_ADD, entry, In(PLACE)).compute(BPF_ADD, TARGET, In(USED));

    program.load(BPF_DW, word, (DESK, gate::STAMP)).store(BPF_DW, (entry, entry::STAMP), In(word));
    program.load(BPF_W, word, (LANE, state::WIRE_LEN)).store(BPF_W, (entry, entry::WIRE_LEN), In(word));
    program.load(BPF_W, KEPT, (LANE, state::KEPT));
    for most in [In(word), Number(OTHER_BYTES as i32)] {
        program.rarely((KEPT, BPF_JGT, most), |program| program.set(KEPT, most));
    }
    program.load(BPF_H, word, (DESK, gate::NOTES)).compute(BPF_LSH, word, Number(NOTES_SHIFT));
    program.compute(BPF_OR, word, In(KEPT)).store(BPF_H, (entry, entry::LEN_AND_NOTES), In(word));
    program.store(BPF_H, (entry, entry::START), In(USED));
    program.set_sum(USED, KEPT, 7).compute(BPF_AND, USED, Number(!7)).compute(
        BPF_LSH,
        USED,
        Number(USED_SHIFT),
    );
    program.load(BPF_DW, NEXT_HEAD, (LANE, state::HEAD)).compute(BPF_ADD, NEXT_HEAD, In(USED));
    program.compute(BPF_ADD, NEXT_HEAD, Number(-(ENTRY_BYTES as i32)));
}

/// Copies at least `KEPT` bytes to `TARGET`. What goes beyond them is overwritten by the next frame.
fn copy(program: &mut Program, copied: Label) {
    let ([data, end, _, word, _], [short, by_helper, further]) = (ARGUMENTS, program.labels());
    let copy_words = |program: &mut Program, to: Register, from: i16, until: i16| {
        let width = match until - from {
            1 => BPF_B,
            2 => BPF_H,
            4 => BPF_W,
            _ => BPF_DW,
        };
        for at in (from..until).step_by(8) {
            program.load(width, RESULT, (data, at)).store(width, (to, at), In(RESULT));
        }
    };
    load_bounds(program, [data, end]).jump_if_short([data, end], LONG_BYTES.into(), short);
    copy_words(program, TARGET, 0, STEPS[0]);
    program.jump_if((KEPT, BPF_JLE, Number(STEPS[0].into())), copied).jump(further);

    // The frame may also be a long one with a short first buffer.
    program.place(short).set(word, In(TARGET));
    for bytes in PIECES {
        let [next] = program.labels();
        copy_words(program.jump_if_short([data, end], bytes.into(), next), word, 0, bytes);
        for (register, sign) in [(data, 1), (word, 1), (KEPT, -1)] {
            program.compute(BPF_ADD, register, Number(sign * i32::from(bytes)));
        }
        program.place(next);
    }
    program.jump_if((KEPT, BPF_JSGT, Number(0)), by_helper);

    program.aside(further, |program| {
        for (from, until) in STEPS.into_iter().zip(STEPS.into_iter().skip(1)) {
            copy_words(program.jump_if_short([data, end], until.into(), by_helper), TARGET, from, until);
            program.jump_if((KEPT, BPF_JLE, Number(until.into())), copied);
        }
        let [first, second, third, len, _] = ARGUMENTS;
        program.place(by_helper).store(BPF_DW, (LANE, state::NEXT_HEAD), In(NEXT_HEAD));
        program.load(BPF_W, len, (LANE, state::KEPT)).load(BPF_W, first, (LANE, state::WIRE_LEN));
        for most in [In(first), Number(OTHER_BYTES as i32)] {
            program.unless((len, BPF_JLE, most), |program| program.set(len, most));
        }
        program.unless((len, BPF_JLT, Number(1)), |program| {
            program
                .set(first, In(FRAME))
                .set(second, Number(0))
                .set(third, In(TARGET))
                .confine(len, OTHER_BYTES)
                .call(helper::XDP_LOAD_BYTES)
        });
        program.load(BPF_DW, NEXT_HEAD, (LANE, state::NEXT_HEAD)).jump(copied)
    });
}
