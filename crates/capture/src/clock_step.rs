//! Tells a clock that stepped back from frames that were written out of order.
//!
//! Both look the same in the timestamps. But after a step the file has the true order, and sorting it
//! would turn connections' packets around.

use std::cmp::Ordering;
use std::collections::HashMap;

use crosstap_packet::{Frame, Marks, Parser, Segment};

/// Whether the frames `after` a step back carry their connections on from the frames `before` it,
/// newest first, although they are stamped earlier.
pub(crate) fn is_in_true_order<'a>(
    before: impl Iterator<Item = Frame<'a>>,
    after: impl Iterator<Item = Frame<'a>>,
) -> bool {
    let mut parser = Parser::default();
    let mut newest = HashMap::new();
    for packet in before.filter_map(|frame| parser.parse(&frame).ok()) {
        newest.entry(packet.key).or_insert([None; 2])[packet.segment.sender as usize]
            .get_or_insert(packet.segment);
    }
    let mut votes = 0;
    for packet in after.filter_map(|frame| parser.parse(&frame).ok()) {
        let written_before = newest.get(&packet.key).into_iter().flatten().flatten();
        for other in written_before.filter(|other| other.time > packet.segment.time) {
            votes += sending_order(&packet.segment, other) as i32;
        }
    }
    votes > 0
}

/// `Greater` if `a` was sent after `b`, and `Equal` if their headers do not tell.
fn sending_order(a: &Segment, b: &Segment) -> Ordering {
    let compare = |a: u32, b: u32| (a.wrapping_sub(b) as i32).cmp(&0);
    if a.sender != b.sender {
        let answers = |answer: &Segment, data: &Segment| {
            data.len > 0 && answer.ack != 0 && compare(answer.ack, data.seq.wrapping_add(data.len)).is_ge()
        };
        return answers(a, b).cmp(&answers(b, a));
    }
    let timed = a.marks.any(Marks::TIMESTAMPS) && b.marks.any(Marks::TIMESTAMPS);
    let by_timestamp = if timed { compare(a.ts_val, b.ts_val) } else { Ordering::Equal };
    by_timestamp.then(compare(a.seq, b.seq)).then(compare(a.ack, b.ack))
}
