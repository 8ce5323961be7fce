//! A sender that repeats one segment, and gets no further.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crosstap_packet::Flags;
use crosstap_timing::{Micros, SECOND};

use crate::finding::{Finding, Place, Size};
use crate::flow::{Flow, Piece, Sent};

/// Fewer or quicker tries are an ordinary recovery.
const LEAST_TRIES: usize = 3;
const LEAST_DURATION: Micros = SECOND;
/// Every path carries a payload this large.
const SMALL_BYTES: u32 = 536;

pub(crate) struct Stall {
    pub finding: Finding,
    /// The ladder's rungs that it covers.
    pub rungs: RangeInclusive<usize>,
}

/// Whether it was the next thing that the receiver needed and had room for, and was repeated in vain.
pub(crate) fn is_stalled(flow: &Flow, piece: &Piece) -> bool {
    let tries = in_vain(flow, piece);
    let [first, .., last] = tries else { return false };
    let latest = flow.answers[..flow.answers.partition_point(|answer| answer.index < last.index)].last();
    first.rung.segment.len > 0
        && !first.rung.segment.flags.any(Flags::SYN)
        && tries.len() >= LEAST_TRIES
        && duration(first, last) >= LEAST_DURATION
        && latest.is_some_and(|answer| piece.span.contains(&answer.highest) && answer.rung.segment.window > 0)
}

/// The tries that were made before any tap saw its ACK.
fn unanswered<'a>(flow: &Flow, piece: &'a Piece) -> &'a [Sent<'a>] {
    let answer = flow.answer_to(piece.span.end);
    &piece.tries[..piece.tries.partition_point(|sent| answer.is_none_or(|answer| sent.index < answer.index))]
}

/// The same, less a last one that may have been answered by a reset.
fn in_vain<'a>(flow: &Flow, piece: &'a Piece) -> &'a [Sent<'a>] {
    match unanswered(flow, piece) {
        [earlier @ .., last]
            if flow.answer_to(piece.span.end).is_none() && flow.may_have_drawn_reset(last.rung) =>
        {
            earlier
        }
        tries => tries,
    }
}

fn duration(first: &Sent, last: &Sent) -> Micros {
    last.rung.segment.time.saturating_since(first.rung.segment.time)
}

/// A stall that never ended goes before any that did.
pub(crate) fn longest(flow: &Flow) -> Option<Stall> {
    let stalled =
        flow.pieces.iter().filter(|piece| is_stalled(flow, piece)).map(|piece| of_data(flow, piece));
    let length = |stall: &Stall| match stall.finding {
        Finding::Stalled { lasted: Some(lasted), .. } | Finding::AcksLost { lasted: Some(lasted), .. } => {
            lasted
        }
        _ => Micros::MAX,
    };
    stalled.chain(flow.data().filter_map(|piece| of_answers(flow, piece))).max_by_key(length)
}

fn of_data(flow: &Flow, piece: &Piece) -> Stall {
    let (tries, has_ended) = (in_vain(flow, piece), flow.answer_to(piece.span.end).is_some());
    let (first, last) = (&tries[0], &tries[tries.len() - 1]);
    // Where most were lost. The very last may have got through, with its answer still to come.
    let (lost, mut counts) = (&tries[..tries.len() - usize::from(has_ended)], BTreeMap::<_, usize>::new());
    lost.iter().for_each(|sent| *counts.entry(sent.rung.last().column).or_default() += 1);
    let last_lost = lost.iter().max_by_key(|sent| counts[&sent.rung.last().column]).expect("it has stalled");
    let finding = Finding::Stalled {
        is_from_client: flow.is_from_client,
        since: since_start(flow, first),
        lasted: has_ended.then(|| duration(first, last)),
        tries: tries.len(),
        place: flow.place_after(last_lost.rung),
        size: size(flow, first, last_lost),
    };
    Stall { finding, rungs: first.index..=if has_ended { last.index } else { usize::MAX } }
}

/// The tries that were made although it had arrived, if they are so many that its ACKs cannot be getting back.
pub(crate) fn unheard<'a>(flow: &Flow, piece: &'a Piece) -> Option<&'a [Sent<'a>]> {
    let (first, needless) = (&piece.tries[0], &piece.tries[unanswered(flow, piece).len()..]);
    // A keep-alive repeats at most one byte.
    (first.rung.segment.len > 1
        && needless.len() + 1 >= LEAST_TRIES
        && duration(first, &piece.last_try()) >= LEAST_DURATION)
        .then_some(needless)
}

fn of_answers(flow: &Flow, piece: &Piece) -> Option<Stall> {
    let (first, needless) = (&piece.tries[0], unheard(flow, piece)?);
    let last = &piece.last_try();
    let (lost, later) =
        flow.answers.split_at(flow.answers.partition_point(|answer| answer.index < last.index));
    let lost = lost.last()?.rung;
    // The first answer shows the way, since it came before the fault.
    let way = &flow.answers[0].rung.passes;
    let before = way.iter().skip_while(|pass| pass.column != lost.last().column).nth(1);
    let has_ended = !later.is_empty()
        && flow.sent.iter().any(|sent| sent.index > last.index && sent.end() > piece.span.end);
    let finding = Finding::AcksLost {
        is_from_client: flow.is_from_client,
        since: since_start(flow, first),
        lasted: has_ended.then(|| duration(first, last)),
        tries: piece.tries.len(),
        is_both_ways: flow.place_after(needless[0].rung).before == Some(flow.tap(lost.last().column)),
        place: Place {
            after: Some(flow.tap(lost.last().column)),
            before: before.map(|pass| flow.tap(pass.column)),
        },
    };
    Some(Stall { finding, rungs: first.index..=if has_ended { last.index } else { usize::MAX } })
}

fn since_start(flow: &Flow, sent: &Sent) -> Micros {
    let starts = flow.answers.first().map(|answer| answer.rung).into_iter().chain([flow.sent[0].rung]);
    sent.rung.segment.time.saturating_since(starts.map(|rung| rung.segment.time).min().expect("one was sent"))
}

/// What the other packets say about a limit on size, between the `first` and the `last` try that was lost.
fn size(flow: &Flow, first: &Sent, last: &Sent) -> Size {
    let (bytes, after) = (last.rung.frame_len, last.rung.last().column);
    let is_large = |sent: &Sent| sent.rung.frame_len >= bytes;
    let has_arrived = |piece: &&Piece| flow.answer_to(piece.span.end).is_some();
    let got_past = |sent: &&Sent| sent.rung.time_at(after).is_some() && sent.rung.last().column != after;
    let mut passed =
        Vec::from_iter(flow.sent.iter().filter(|sent| sent.index > first.index).filter(got_past));
    // Once a large one has passed, the fault may be over, and later small ones prove nothing.
    let mended_by = passed.iter().find(|sent| is_large(sent)).map(|sent| sent.index);
    if bytes <= SMALL_BYTES || mended_by.is_some_and(|index| index < last.index) {
        return Size::Unknown;
    }
    passed.retain(|sent| mended_by.is_none() || sent.index < last.index);
    // Past the last tap, a SACK shows what arrived.
    let blocks = flow
        .answers
        .iter()
        .filter(|answer| answer.index > first.index)
        .filter_map(|answer| answer.sack.as_ref());
    let sacked = blocks.filter(|block| block.start >= first.end()).map(|block| block.end - block.start).max();
    let small_one_passed =
        passed.iter().any(|sent| sent.rung.segment.time > first.rung.segment.time + LEAST_DURATION)
            || sacked.is_some_and(|most| most < i64::from(bytes));
    let large_one_arrived = flow.data().filter(has_arrived).any(|piece| is_large(&piece.last_try()));
    if large_one_arrived || sacked.is_some_and(|most| most >= i64::from(bytes)) {
        Size::Unknown
    } else if small_one_passed {
        Size::OnlyLargeAreLost { bytes }
    } else if mended_by.is_some() || flow.syn().is_none() {
        Size::Unknown
    } else {
        Size::NoLargeOneArrived { bytes }
    }
}
