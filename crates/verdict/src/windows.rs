//! A receiver whose window holds the sender back.

use std::collections::HashMap;

use crosstap_packet::{Flags, Marks};
use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::finding::Finding;
use crate::flow::{Answer, Flow, Sent};
use crate::median::median;

const LEAST_CLOSED: Micros = SECOND;
const LEAST_SEGMENTS: usize = 30;
/// The largest shift that counts (RFC 7323).
const MOST_SHIFT: u8 = 14;

/// `back` is the other direction.
pub(crate) fn findings(flow: &Flow, back: &Flow) -> Option<Finding> {
    closed(flow).or_else(|| small(flow, back))
}

fn closed(flow: &Flow) -> Option<Finding> {
    let shut = flow.answers.windows(2).filter(|pair| pair[0].rung.segment.window == 0 && !is_syn(&pair[0]));
    let lasted: Micros =
        shut.map(|pair| pair[1].rung.segment.time.saturating_since(pair[0].rung.segment.time)).sum();
    (lasted >= LEAST_CLOSED && flow.data().next().is_some())
        .then_some(Finding::ClosedWindow { is_from_client: flow.is_from_client, lasted })
}

fn is_syn(answer: &Answer) -> bool {
    answer.rung.segment.flags.any(Flags::SYN)
}

/// Whether over a quarter of the segments left no room for another in the window that their sender knew.
fn small(flow: &Flow, back: &Flow) -> Option<Finding> {
    let syns = [flow.syn()?, back.syn()?].map(|syn| &syn.last_try().rung.segment);
    let shift = match syns.map(|syn| syn.window_scale()) {
        [Some(_), Some(shift)] => shift.min(MOST_SHIFT),
        _ if syns.iter().any(|syn| syn.marks.any(Marks::OPTIONS_CUT)) => return None,
        _ => 0,
    };
    let window =
        |answer: &Answer| i64::from(answer.rung.segment.window) << if is_syn(answer) { 0 } else { shift };
    let known = KnownEdges::of(flow, back, |answer| answer.ack + window(answer));
    let sent = flow.data().map(|piece| &piece.tries[0]);
    let full = i64::from(median(sent.clone().map(|sent| sent.rung.segment.len).collect())?);
    let rooms = Vec::from_iter(sent.filter_map(|sent| Some(known.edge(sent)? - sent.end())));
    let held = rooms.iter().filter(|&&room| room < full).count();
    // A sender that goes past the edge has heard of another scale.
    let is_small =
        rooms.len() >= LEAST_SEGMENTS && 4 * held > rooms.len() && rooms.iter().all(|&room| room >= -1);
    let bytes = median(flow.answers.iter().map(window).collect())?.unsigned_abs();
    is_small.then_some(Finding::SmallWindow { is_from_client: flow.is_from_client, bytes })
}

/// The furthest that a sender can have been allowed to send, at each moment.
struct KnownEdges {
    by_stamp: HashMap<u32, i64>,
    /// Each with the time from which a segment at the first tap can know of it.
    by_time: Vec<(CaptureTime, i64)>,
}

impl KnownEdges {
    fn of(flow: &Flow, back: &Flow, edge: impl Fn(&Answer) -> i64) -> KnownEdges {
        // The sender answers the receiver's SYN at once.
        let asked = back.syn().map(|syn| syn.last_try());
        let delay = |asked: Sent| {
            Some(back.answer_to(asked.end())?.rung.first().time.saturating_since(asked.rung.last().time))
        };
        let round_trip = asked.and_then(delay).unwrap_or(Micros::ZERO);
        let (mut known, mut furthest) =
            (KnownEdges { by_stamp: HashMap::new(), by_time: Vec::new() }, i64::MIN);
        for answer in &flow.answers {
            furthest = furthest.max(edge(answer));
            known.by_stamp.insert(answer.rung.segment.ts_val, furthest);
            known.by_time.push((answer.rung.last().time + round_trip * 7 / 8, furthest));
        }
        known
    }

    fn edge(&self, sent: &Sent) -> Option<i64> {
        let segment = &sent.rung.segment;
        if segment.marks.any(Marks::TIMESTAMPS) {
            return self.by_stamp.get(&segment.ts_ecr).copied();
        }
        let known = self.by_time.partition_point(|&(from, _)| from <= sent.rung.first().time);
        self.by_time[..known].last().map(|&(_, edge)| edge)
    }
}
