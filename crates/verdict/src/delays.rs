//! Time that a server or a queue took.

use std::collections::BTreeMap;

use crosstap_timing::{Micros, SECOND, SignedMicros};

use crate::finding::{Finding, Place};
use crate::flow::Flow;
use crate::median::median;

const SLOW_ANSWER: Micros = SECOND;
/// A queue holds most packets up for longer than this, which is more than a delayed ACK of Linux takes.
const QUEUED: Micros = Micros::from_millis(50);
const LEAST_SAMPLES: usize = 10;

/// Only the first request is judged. Later silences may be a long poll, or wait for the user.
pub(crate) fn slow_server(up: &Flow, down: &Flow) -> Option<Finding> {
    let (start, answer) = (down.syn()?.span.end, down.sent.iter().find(|sent| sent.rung.segment.len > 0)?);
    let request = up.data().rfind(|piece| piece.tries[0].index < answer.index)?;
    let taken = up.answer_to(request.span.end).filter(|taken| taken.index < answer.index)?.rung;
    let before = down.sent.iter().rfind(|sent| sent.index < answer.index)?.rung;
    // Earlier tries may have been lost before the first tap. But they would have used up IP IDs, and a sender that has timed out
    // sends one segment alone.
    let is_next = answer.rung.segment.ip_id == before.segment.ip_id.wrapping_add(1);
    let acked_at = down.answer_to(answer.end()).map_or(0, |ack| ack.index);
    let has_company =
        down.data().any(|piece| piece.span.start >= answer.end() && piece.tries[0].index < acked_at);
    let took = answer.rung.segment.time.saturating_since(taken.segment.time);
    (answer.start == start && took > SLOW_ANSWER).then(|| match is_next || has_company {
        true => Finding::SlowServer { took },
        false => Finding::LateAnswer { took, first_seen_at: down.tap(answer.rung.first().column) },
    })
}

/// Each goes by how far a delay rose above its least, which no offset between two clocks changes.
pub(crate) fn queues(flow: &Flow) -> Vec<Finding> {
    // By the columns at which it begins and ends, and whether it is the round trip from the last tap.
    let mut delays = BTreeMap::<_, Vec<SignedMicros>>::new();
    let pieces = Vec::from_iter(flow.data());
    for (index, piece) in pieces.iter().enumerate() {
        let [sent] = piece.tries[..] else { continue };
        for pair in sent.rung.passes.windows(2) {
            let delay = pair[1].time.signed_since(pair[0].time);
            delays.entry((pair[0].column, pair[1].column, false)).or_default().push(delay);
        }
        let answer = flow
            .answer_to(piece.span.end)
            .filter(|answer| answer.ack == piece.span.end && answer.sack.is_none());
        // A receiver may delay the ACK of a lone segment. And one that waited for a repair says nothing of a queue.
        let is_prompt = |answer_index: usize| {
            let earlier = pieces[..index].iter().rev();
            let mut covered = earlier
                .take_while(|piece| {
                    flow.answer_to(piece.span.end).is_some_and(|answer| answer.index == answer_index)
                })
                .peekable();
            let has_company = covered.peek().is_some()
                || pieces.get(index + 1).is_some_and(|next| next.tries[0].index < answer_index);
            has_company && covered.all(|piece| piece.last_try().index < sent.index)
        };
        if let Some(answer) = answer.filter(|answer| is_prompt(answer.index)) {
            let (from, to) = (sent.rung.last(), answer.rung.first());
            delays.entry((from.column, to.column, true)).or_default().push(to.time.signed_since(from.time));
        }
    }
    let finding = |((from, to, is_round_trip), delays): ((usize, usize, bool), Vec<SignedMicros>)| {
        let least = delays.iter().copied().min().filter(|_| delays.len() >= LEAST_SAMPLES)?;
        let added = median(delays)?.abs_diff(least);
        let place = Place { after: Some(flow.tap(from)), before: (!is_round_trip).then(|| flow.tap(to)) };
        (added > QUEUED).then_some(Finding::Queue { is_from_client: flow.is_from_client, added, place })
    };
    delays.into_iter().filter_map(finding).collect()
}
