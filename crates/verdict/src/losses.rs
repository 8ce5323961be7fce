//! Which transmissions were lost, and where.
//!
//! A mirror may drop a packet that arrives, and a sender may repeat one. So one is lost only if its bytes were sent again or
//! never acknowledged, and no answer shows that it arrived.

use std::collections::BTreeMap;

use crosstap_packet::{Flags, Marks};
use crosstap_timing::Micros;

use crate::finding::{Finding, Place};
use crate::flow::{Flow, Piece, Sent};
use crate::stalls::{self, Stall};

/// A loss is a finding from one segment in so many. Below that it is how TCP finds its rate.
const NOTABLE_ONE_IN: usize = 200;

/// What the SACKs say of one piece.
#[derive(Clone, Copy, Default)]
struct Receipt {
    /// The rung that first has it in a block.
    sacked_by: Option<usize>,
    duplicates: usize,
}

/// Their places in the ladder.
pub(crate) fn lost(flow: &Flow) -> Vec<usize> {
    let is_stuck = flow
        .pieces
        .iter()
        .any(|piece| stalls::is_stalled(flow, piece) && flow.answer_to(piece.span.end).is_none());
    let round_trip = |piece: &Piece| {
        let answer = flow.answer_to(piece.span.end).filter(|_| piece.tries.len() == 1)?;
        Some(answer.rung.first().time.saturating_since(piece.tries[0].rung.last().time))
    };
    let quickest = flow.pieces.iter().filter_map(round_trip).min().unwrap_or(Micros::ZERO);
    let pieces = flow.pieces.iter().zip(receipts(flow));
    pieces
        .flat_map(|(piece, receipt)| lost_tries(flow, piece, receipt, is_stuck, quickest))
        .map(|sent| sent.index)
        .collect()
}

fn receipts(flow: &Flow) -> Vec<Receipt> {
    let mut receipts = vec![Receipt::default(); flow.pieces.len()];
    let mut unsacked =
        BTreeMap::from_iter(flow.pieces.iter().zip(0..).map(|(piece, index)| (piece.span.start, index)));
    for (answer, block) in flow.answers.iter().filter_map(|answer| Some((answer, answer.sack.clone()?))) {
        if answer.rung.segment.marks.any(Marks::DSACK) {
            let end = answer.rung.segment.dsack_len().map_or(block.end, |len| block.start + i64::from(len));
            let first = flow.pieces.partition_point(|piece| piece.span.start < block.start);
            // One segment has few pieces, and a forged block must not cost more.
            let within =
                (first..flow.pieces.len()).take(64).take_while(|&index| flow.pieces[index].span.end <= end);
            within.for_each(|index| receipts[index].duplicates += 1);
        } else {
            while let Some((&start, &index)) = unsacked.range(block.start..block.end.max(block.start)).next()
            {
                unsacked.remove(&start);
                receipts[index].sacked_by = Some(answer.index);
            }
        }
    }
    receipts
}

fn lost_tries<'a>(
    flow: &Flow,
    piece: &'a Piece,
    receipt: Receipt,
    is_stuck: bool,
    quickest: Micros,
) -> Vec<Sent<'a>> {
    if flow.met_old_connection && piece.tries[0].rung.segment.flags.any(Flags::SYN) {
        return Vec::new();
    }
    let answer = flow.answer_to(piece.span.end);
    let Some(arrived_by) = answer.map(|answer| answer.index).into_iter().chain(receipt.sacked_by).min()
    else {
        // In a stall nothing more arrives. Otherwise the last try may be on its way.
        let judged = &piece.tries[..piece.tries.len() - usize::from(!is_stuck)];
        let is_lost = |sent: &&Sent| {
            flow.fell_short(sent.rung)
                || stalls::is_stalled(flow, piece) && !flow.may_have_drawn_reset(sent.rung)
        };
        return judged.iter().filter(is_lost).copied().collect();
    };
    // The answer echoes the stamp of the try that caused it, or an earlier one's.
    let echo =
        answer.map(|answer| &answer.rung.segment).filter(|segment| segment.marks.any(Marks::TIMESTAMPS));
    let precedes_answer = |sent: &&Sent| {
        sent.index < arrived_by
            && echo.is_none_or(|echo| echo.ts_ecr.wrapping_sub(sent.rung.segment.ts_val).cast_signed() >= 0)
    };
    let before = piece.tries.iter().take_while(precedes_answer).count();
    // One of those arrived, and so did one more for each duplicate that the later tries do not explain.
    let arrived = 1 + receipt.duplicates.saturating_sub(piece.tries.len() - before);
    let mut suspects = piece.tries[..before].to_vec();
    suspects.sort_by_key(|sent| !flow.fell_short(sent.rung));
    suspects.truncate(before.saturating_sub(arrived));
    suspects.retain(|sent| flow.fell_short(sent.rung) || was_missed(flow, piece, quickest));
    suspects
        .extend(stalls::unheard(flow, piece).into_iter().flatten().filter(|sent| flow.fell_short(sent.rung)));
    suspects
}

/// Past the last tap, a repeat may also follow a lost ACK or a timeout that was too short. So the receiver must show that it
/// lacked the piece. No ACK has come sooner after its segment than `quickest`.
fn was_missed(flow: &Flow, piece: &Piece, quickest: Micros) -> bool {
    let (retry, Some(answer)) = (piece.last_try().rung, flow.answer_to(piece.span.end)) else { return true };
    let is_too_soon = answer.index > piece.last_try().index
        && answer.rung.first().time.saturating_since(retry.last().time) < quickest * 3 / 4;
    // Without SACK, a sender repeats all that follows a hole.
    let was_next = flow.answer_to(piece.span.start).is_some_and(|answer| answer.ack == piece.span.start);
    let is_syn = retry.segment.flags.any(Flags::SYN);
    (is_syn || (retry.segment.len > 0 && (was_next || flow.has_sacks))) && !is_too_soon
}

/// What `stall` has lost is told there.
pub(crate) fn findings(flow: &Flow, stall: Option<&Stall>) -> Vec<Finding> {
    let is_counted = |sent: &&Sent| stall.is_none_or(|stall| !stall.rungs.contains(&sent.index));
    let tries = Vec::from_iter(flow.pieces.iter().flat_map(|piece| &piece.tries).filter(is_counted));
    let mut counts = BTreeMap::<(bool, Place), usize>::new();
    for Sent { rung, .. } in tries.iter().filter(|sent| sent.rung.is_lost) {
        *counts.entry((rung.segment.flags.any(Flags::SYN), flow.place_after(rung))).or_default() += 1;
    }
    let unseen = Vec::from_iter(lost_before_taps(flow).filter(is_counted));
    for Sent { rung, .. } in &unseen {
        *counts
            .entry((false, Place { after: None, before: Some(flow.tap(rung.first().column)) }))
            .or_default() += 1;
    }
    let segments =
        unseen.len() + tries.iter().filter(|sent| !sent.rung.segment.flags.any(Flags::SYN)).count();
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, lost)| std::cmp::Reverse(lost));
    let is_from_client = flow.is_from_client;
    let finding = |((is_syn, place), lost)| match is_syn {
        true => Some(Finding::LostSyns { is_from_client, lost, place }),
        false => (lost * NOTABLE_ONE_IN >= segments).then_some(Finding::Loss {
            is_from_client,
            lost,
            segments,
            place,
        }),
    };
    counts.into_iter().filter_map(finding).collect()
}

/// First sightings that were sent after higher bytes, by the sender's own clock. One that was only overtaken has an older stamp.
fn lost_before_taps<'a>(flow: &'a Flow) -> impl Iterator<Item = &'a Sent<'a>> {
    let firsts = flow.data().rev().map(|piece| &piece.tries[0]);
    let mut oldest_above: Option<u32> = None;
    firsts.filter(|sent| sent.rung.segment.marks.any(Marks::TIMESTAMPS)).filter(move |sent| {
        let stamp = sent.rung.segment.ts_val;
        let is_later = oldest_above.is_some_and(|above| stamp.wrapping_sub(above).cast_signed() > 0);
        if !is_later {
            oldest_above = Some(stamp);
        }
        // If it was acknowledged before, only the mirror missed the first try.
        is_later && flow.answer_to(sent.end()).is_some_and(|answer| answer.index > sent.index)
    })
}
