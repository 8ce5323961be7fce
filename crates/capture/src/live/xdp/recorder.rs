//! One agent's program, which appends each frame's headers to the [lane](super::lane) of the CPU that it runs on.
//!
//! It uses no stack: without `CAP_PERFMON`, the kernel puts a barrier against speculation behind stores to it.

use libc::{BPF_ADD, BPF_AND, BPF_H, BPF_JEQ, BPF_JGT, BPF_LSH, BPF_OR, BPF_SUB, BPF_W};

use super::gate::{self, Board, DESK};
use super::lane::{CHUNK_BYTES, ENTRY_BYTES, FIRST_ENTRY, NOTES_SHIFT, Pool, entry, state};
use super::measure::{KEPT, LIMIT, load_bounds, measure};
use crate::live::bpf::Operand::{In, Number};
use crate::live::bpf::{
    ARGUMENTS, BPF_DW, BPF_JLE, BPF_JLT, BPF_JNE, FRAME, Label, Program, RESULT, Register, helper,
};
use crate::live::filter::OTHER_BYTES;

/// So many bytes are copied without a helper, whose call costs as much as all else.
const INLINE_BYTES: i16 = 208;
/// Every frame with TCP has these words.
const LEAST_BYTES: i16 = 48;

const LANE: Register = Register(9);
/// The chunk, and then the place for the frame's bytes.
const TARGET: Register = Register(8);
/// The [`state::USED`] and [`state::PLACE`] that the frame has found.
const USED: Register = ARGUMENTS[3];
const PLACE: Register = ARGUMENTS[4];

pub fn recorder(board: &Board, pool: &Pool, seat: u32) -> Program {
    let ([first, ..], mut program) = (ARGUMENTS, Program::default());
    let [full, copied, done] = program.labels();
    board.find_desk(program.set(FRAME, In(first)));
    program.set_address(LANE, &pool.states, 0).compute(BPF_ADD, LANE, In(RESULT));
    program.set(first, In(FRAME)).call(helper::XDP_GET_BUFF_LEN).set(LIMIT, In(RESULT));
    program.store(BPF_W, (LANE, state::WIRE_LEN), In(LIMIT));
    measure(&mut program);
    // The verifier forgets what passes through a map, and so checks the rest only once.
    program.store(BPF_W, (LANE, state::KEPT), In(KEPT));

    find_room(&mut program, pool, full);
    add_entry(&mut program, full);
    copy(&mut program, copied);
    program.place(copied).count((LANE, state::HEAD), Number(1)).jump(done);
    program.place(full).count((LANE, state::DROPS), Number(1));
    board.hand_on(program.place(done), seat + 1);
    program
}

/// Points `TARGET` to the lane's chunk, and sets `USED` and `PLACE`. It takes a new chunk if the longest frame would not fit.
fn find_room(program: &mut Program, pool: &Pool, full: Label) {
    let [first, second, ..] = ARGUMENTS;
    let look = |program: &mut Program| {
        program.set_map(first, &pool.chunks).set_sum(second, LANE, state::CHUNK.into());
        program
            .call(helper::MAP_LOOKUP_ELEM)
            .jump_if((RESULT, BPF_JEQ, Number(0)), full)
            .set(TARGET, In(RESULT));
        program.load(BPF_H, USED, (LANE, state::USED)).load(BPF_H, PLACE, (LANE, state::PLACE));
    };
    look(program);
    program.set_sum(first, USED, OTHER_BYTES as i32).unless((first, BPF_JLE, In(PLACE)), |program| {
        program.set_map(first, &pool.free).set_sum(second, LANE, state::SPARE.into());
        program.call(helper::MAP_POP_ELEM).jump_if((RESULT, BPF_JNE, Number(0)), full);
        program.load(BPF_W, first, (LANE, state::SPARE)).store(BPF_W, (LANE, state::CHUNK), In(first));
        // The old chunk ends in the new one's number, and its own number of frames.
        program.compute(BPF_LSH, first, Number(32)).load(BPF_DW, second, (LANE, state::HEAD));
        program.compute(BPF_AND, second, Number(0xffff)).compute(BPF_OR, second, In(first));
        program.compute(BPF_ADD, TARGET, Number((FIRST_ENTRY + ENTRY_BYTES) as i32));
        program.store(BPF_DW, (TARGET, 0), In(second)).publish((LANE, state::HEAD), first);
        program.store(BPF_H, (LANE, state::USED), Number(0));
        look(program.store(BPF_H, (LANE, state::PLACE), Number(FIRST_ENTRY as i32)));
        program
    });
}

/// Writes the frame's entry, bounds `KEPT`, and moves `TARGET` to where the bytes belong.
fn add_entry(program: &mut Program, full: Label) {
    let [entry, word, ..] = ARGUMENTS;
    // Neither changes anything, but the kernel wants the bounds proved.
    program.jump_if((USED, BPF_JGT, Number(CHUNK_BYTES as i32 - OTHER_BYTES as i32)), full);
    program.compute(BPF_AND, PLACE, Number((CHUNK_BYTES - ENTRY_BYTES) as i32));
    program.set(entry, In(TARGET)).compute(BPF_ADD, entry, In(PLACE)).compute(BPF_ADD, TARGET, In(USED));
    program.compute(BPF_SUB, PLACE, Number(ENTRY_BYTES as i32)).store(BPF_H, (LANE, state::PLACE), In(PLACE));

    program.load(BPF_DW, word, (DESK, gate::STAMP)).store(BPF_DW, (entry, entry::STAMP), In(word));
    program.load(BPF_W, word, (LANE, state::WIRE_LEN)).store(BPF_W, (entry, entry::WIRE_LEN), In(word));
    program.load(BPF_W, KEPT, (LANE, state::KEPT));
    for most in [In(word), Number(OTHER_BYTES as i32)] {
        program.unless((KEPT, BPF_JLE, most), |program| program.set(KEPT, most));
    }
    program.load(BPF_H, word, (DESK, gate::NOTES)).compute(BPF_LSH, word, Number(NOTES_SHIFT));
    program.compute(BPF_OR, word, In(KEPT)).store(BPF_H, (entry, entry::LEN_AND_NOTES), In(word));
    program.store(BPF_H, (entry, entry::START), In(USED)).set_sum(word, KEPT, 7).compute(
        BPF_AND,
        word,
        Number(!7),
    );
    program.compute(BPF_ADD, word, In(USED)).store(BPF_H, (LANE, state::USED), In(word));
}

/// Copies at least `KEPT` bytes to `TARGET`. What goes beyond them is overwritten by the next frame.
fn copy(program: &mut Program, copied: Label) {
    let ([data, end, _, word, _], [by_helper]) = (ARGUMENTS, program.labels());
    let mut tails = Vec::new();
    load_bounds(program, [data, end]).jump_if((KEPT, BPF_JGT, Number(INLINE_BYTES.into())), by_helper);
    program.jump_if_short([data, end], LEAST_BYTES.into(), by_helper);
    for at in (0..INLINE_BYTES).step_by(8) {
        // Few tests mean few wrong guesses of the processor's.
        if at >= 88 && at % 24 == 16 {
            program.jump_if((KEPT, BPF_JLE, Number(at.into())), copied);
        }
        if at >= LEAST_BYTES {
            let [tail] = program.labels();
            tails.push((at, tail));
            program.jump_if_short([data, end], (at + 8).into(), tail);
        }
        program.load(BPF_DW, word, (data, at)).store(BPF_DW, (TARGET, at), In(word));
    }
    program.jump(copied);
    // The frame ends within this word. Headers have even lengths.
    for (start, tail) in tails {
        program.place(tail);
        for at in (start..start + 6).step_by(2) {
            program.jump_if((KEPT, BPF_JLE, Number(at.into())), copied);
            program.jump_if_short([data, end], (at + 2).into(), by_helper);
            program.load(BPF_H, word, (data, at)).store(BPF_H, (TARGET, at), In(word));
        }
        program.jump_if((KEPT, BPF_JLE, Number((start + 6).into())), copied).jump(by_helper);
    }
    let [first, second, third, fourth, _] = ARGUMENTS;
    program.place(by_helper).jump_if((KEPT, BPF_JLT, Number(1)), copied).set(fourth, In(KEPT));
    program.set(first, In(FRAME)).set(second, Number(0)).set(third, In(TARGET)).call(helper::XDP_LOAD_BYTES);
}
