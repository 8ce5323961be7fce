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
const INLINE_BYTES: i16 = 192;

const LANE: Register = Register(9);
/// The chunk, and then the place for the frame's bytes.
const TARGET: Register = Register(8);

pub fn recorder(board: &Board, pool: &Pool, seat: u32) -> Program {
    let ([first, second, ..], mut program) = (ARGUMENTS, Program::default());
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
    publish_head(program.place(copied));
    program.jump(done).place(full).load(BPF_DW, second, (LANE, state::DROPS));
    program.compute(BPF_ADD, second, Number(1)).publish((LANE, state::DROPS), second);
    board.hand_on(program.place(done), seat + 1);
    program
}

/// Points `TARGET` to the lane's chunk. It takes a new one if the longest frame would not fit.
fn find_room(program: &mut Program, pool: &Pool, full: Label) {
    let [first, second, ..] = ARGUMENTS;
    let look_up = |program: &mut Program| {
        program.set_map(first, &pool.chunks).set_sum(second, LANE, state::CHUNK.into());
        program
            .call(helper::MAP_LOOKUP_ELEM)
            .jump_if((RESULT, BPF_JEQ, Number(0)), full)
            .set(TARGET, In(RESULT));
    };
    look_up(program);
    program.load(BPF_W, first, (LANE, state::USED)).load(BPF_W, second, (LANE, state::COUNT));
    program.compute(BPF_LSH, second, Number(ENTRY_BYTES.ilog2() as i32)).compute(BPF_ADD, first, In(second));
    program.unless((first, BPF_JLE, Number(FIRST_ENTRY as i32 - OTHER_BYTES as i32)), |program| {
        program.set_map(first, &pool.free).set_sum(second, LANE, state::SPARE.into());
        program.call(helper::MAP_POP_ELEM).jump_if((RESULT, BPF_JNE, Number(0)), full);
        // The old chunk ends in the new one's number, and its own number of frames.
        program.load(BPF_W, first, (LANE, state::SPARE)).store(BPF_W, (LANE, state::CHUNK), In(first));
        load_head(program).compute(BPF_ADD, TARGET, Number((FIRST_ENTRY + ENTRY_BYTES) as i32));
        program.store(BPF_DW, (TARGET, 0), In(first));
        program.store(BPF_W, (LANE, state::COUNT), Number(0)).store(BPF_W, (LANE, state::USED), Number(0));
        look_up(program);
        program
    });
}

/// Writes the frame's entry, bounds `KEPT`, and moves `TARGET` to where the bytes belong.
fn add_entry(program: &mut Program, full: Label) {
    let [entry, used, _, word, count] = ARGUMENTS;
    program.load(BPF_W, used, (LANE, state::USED));
    // It never is, but the kernel wants that proved.
    program.jump_if((used, BPF_JGT, Number(CHUNK_BYTES as i32 - OTHER_BYTES as i32 - 8)), full);
    program.load(BPF_W, count, (LANE, state::COUNT)).set_sum(word, count, 1).store(
        BPF_W,
        (LANE, state::COUNT),
        In(word),
    );
    program.compute(BPF_LSH, count, Number(ENTRY_BYTES.ilog2() as i32)).set(word, Number(FIRST_ENTRY as i32));
    program.compute(BPF_SUB, word, In(count)).compute(
        BPF_AND,
        word,
        Number((CHUNK_BYTES - ENTRY_BYTES) as i32),
    );
    program.set(entry, In(TARGET)).compute(BPF_ADD, entry, In(word)).compute(BPF_ADD, TARGET, In(used));

    program.load(BPF_DW, word, (DESK, gate::STAMP)).store(BPF_DW, (entry, entry::STAMP), In(word));
    program.load(BPF_W, word, (LANE, state::WIRE_LEN)).store(BPF_W, (entry, entry::WIRE_LEN), In(word));
    program.load(BPF_W, KEPT, (LANE, state::KEPT));
    for most in [In(word), Number(OTHER_BYTES as i32)] {
        program.unless((KEPT, BPF_JLE, most), |program| program.set(KEPT, most));
    }
    program.load(BPF_H, word, (DESK, gate::NOTES)).compute(BPF_LSH, word, Number(NOTES_SHIFT));
    program.compute(BPF_OR, word, In(KEPT)).store(BPF_H, (entry, entry::LEN_AND_NOTES), In(word));
    program.store(BPF_H, (entry, entry::START), In(used)).set_sum(word, KEPT, 7).compute(
        BPF_AND,
        word,
        Number(!7),
    );
    program.compute(BPF_ADD, word, In(used)).store(BPF_W, (LANE, state::USED), In(word));
}

/// Copies at least `KEPT` bytes to `TARGET`. What goes beyond them is overwritten by the next frame.
fn copy(program: &mut Program, copied: Label) {
    let ([data, end, _, word, _], [by_helper]) = (ARGUMENTS, program.labels());
    let mut tails = Vec::new();
    load_bounds(program, [data, end]).jump_if((KEPT, BPF_JGT, Number(INLINE_BYTES.into())), by_helper);
    for at in (0..INLINE_BYTES).step_by(8) {
        // Few tests mean few wrong guesses of the processor's.
        if at >= 96 && at % 32 == 0 {
            program.jump_if((KEPT, BPF_JLE, Number(at.into())), copied);
        }
        let [tail] = program.labels();
        tails.push((at, tail));
        program.jump_if_short([data, end], (at + 8).into(), tail);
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

/// Puts the lane's chunk and number of frames into the first argument, in the form of a [`state::HEAD`].
fn load_head(program: &mut Program) -> &mut Program {
    let [head, count, ..] = ARGUMENTS;
    program.load(BPF_W, head, (LANE, state::CHUNK)).compute(BPF_LSH, head, Number(32));
    program.load(BPF_W, count, (LANE, state::COUNT)).compute(BPF_OR, head, In(count))
}

fn publish_head(program: &mut Program) {
    load_head(program).publish((LANE, state::HEAD), ARGUMENTS[0]);
}
