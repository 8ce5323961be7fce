//! One direction of a ladder: the bytes that were sent, each with its tries, and the answers that came back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_packet::{Flags, Marks, TapId};
use crosstap_timing::{CaptureTime, SECOND};

use crate::finding::Place;
use crate::ladder::{Ladder, Rung};

/// A mirror that misses fewer cannot move enough losses to make a finding.
const LEAKY_ONE_IN: usize = 100;

pub(crate) struct Flow<'a> {
    pub is_from_client: bool,
    taps: &'a [TapId],
    /// Everything that the sender sent, ACKs too.
    pub sent: Vec<Sent<'a>>,
    /// What takes up sequence numbers, in their order.
    pub pieces: Vec<Piece<'a>>,
    /// The receiver's segments with an ACK.
    pub answers: Vec<Answer<'a>>,
    pub has_sacks: bool,
    /// The sender's first reset.
    pub reset: Option<&'a Rung>,
    /// When the receiver's first reset was first seen.
    answering_reset: Option<CaptureTime>,
    /// Whether the receiver spoke before its SYN, as it does to a SYN on ports that are still in use.
    pub met_old_connection: bool,
    /// By column: the one that nearly all packets pass next, if they go on.
    next: BTreeMap<usize, usize>,
    /// The columns whose mirror misses so much that a segment which it lacks may have passed.
    leaky: BTreeSet<usize>,
}

/// Sequence numbers are unwrapped here.
#[derive(Clone, Copy)]
pub(crate) struct Sent<'a> {
    /// Its place in the ladder.
    pub index: usize,
    pub rung: &'a Rung,
    pub start: i64,
}

pub(crate) struct Piece<'a> {
    pub span: Range<i64>,
    /// There is at least one.
    pub tries: Vec<Sent<'a>>,
}

pub(crate) struct Answer<'a> {
    pub index: usize,
    pub rung: &'a Rung,
    pub ack: i64,
    /// The highest of all answers so far.
    pub highest: i64,
    pub sack: Option<Range<i64>>,
}

impl<'a> Flow<'a> {
    pub fn of(ladder: &'a Ladder, is_from_client: bool) -> Flow<'a> {
        let (mut sent, mut answers, mut recent) = (Vec::new(), Vec::<Answer>::new(), None);
        let mut unwrap = |number: u32| {
            let near: i64 = recent.unwrap_or(number.into());
            *recent.insert(near + i64::from(number.wrapping_sub(near as u32).cast_signed()))
        };
        let opens = |end| {
            ladder
                .rungs
                .iter()
                .position(|rung| rung.is_from_client == end && rung.segment.flags.any(Flags::SYN))
        };
        let (syns, mut met_old_connection) = ([false, true].map(opens), false);
        for (index, rung) in ladder.rungs.iter().enumerate() {
            let segment = &rung.segment;
            if Some(index) < syns[usize::from(rung.is_from_client)] {
                met_old_connection |= rung.is_from_client != is_from_client;
            } else if segment.flags.any(Flags::RST) {
                // Its numbers can be anything.
                continue;
            } else if rung.is_from_client == is_from_client {
                sent.push(Sent { index, rung, start: unwrap(segment.seq) });
            } else if segment.flags.any(Flags::ACK) {
                let sack = segment
                    .marks
                    .any(Marks::SACK)
                    .then(|| unwrap(segment.sack_start)..unwrap(segment.sack_end));
                let ack = unwrap(segment.ack);
                let highest = answers.last().map_or(ack, |last| last.highest.max(ack));
                answers.push(Answer { index, rung, ack, highest, sack });
            }
        }
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        for one in sent.iter().filter(|one| one.end() > one.start) {
            pieces.entry((one.start, one.end())).or_default().push(*one);
        }
        let pieces =
            pieces.into_iter().map(|((start, end), tries)| Piece { span: start..end, tries }).collect();
        let [reset, answering_reset] = [is_from_client, !is_from_client].map(|end| {
            ladder.rungs.iter().find(|rung| rung.is_from_client == end && rung.segment.flags.any(Flags::RST))
        });
        let flow = Flow {
            leaky: BTreeSet::new(),
            is_from_client,
            taps: &ladder.taps,
            next: successors(&sent),
            has_sacks: answers.iter().any(|answer| answer.sack.is_some()),
            sent,
            pieces,
            answers,
            reset,
            answering_reset: answering_reset.map(|rung| rung.first().time),
            met_old_connection,
        };
        Flow { leaky: flow.leaky_columns(), ..flow }
    }

    fn leaky_columns(&self) -> BTreeSet<usize> {
        let arrived = Vec::from_iter(self.data().filter(|piece| self.answer_to(piece.span.end).is_some()));
        let has_passed =
            |piece: &Piece, column| piece.tries.iter().any(|sent| sent.rung.time_at(column).is_some());
        let is_leaky = |&(&before, &column): &(&usize, &usize)| {
            let due = Vec::from_iter(arrived.iter().filter(|piece| has_passed(piece, before)));
            let missed = due.iter().filter(|piece| !has_passed(piece, column)).count();
            missed > 0 && missed * LEAKY_ONE_IN >= due.len()
        };
        self.next.iter().filter(is_leaky).map(|(_, &column)| column).collect()
    }

    pub fn tap(&self, column: usize) -> TapId {
        self.taps[column]
    }

    /// Whether its way leads on to another tap.
    pub fn fell_short(&self, rung: &Rung) -> bool {
        self.next.contains_key(&rung.last().column)
    }

    /// Whether it passed all taps, and the receiver's reset may be the answer to it. A closed socket answers so.
    pub fn may_have_drawn_reset(&self, rung: &Rung) -> bool {
        let passed = rung.last().time;
        !self.fell_short(rung)
            && self.answering_reset.is_some_and(|reset| (passed..passed + SECOND).contains(&reset))
    }

    /// The stretch of the way that follows a rung's last pass, up to a tap that would have shown it.
    pub fn place_after(&self, rung: &Rung) -> Place {
        let column = rung.last().column;
        let way = std::iter::successors(self.next.get(&column), |own| self.next.get(own));
        let before = way.take(self.taps.len()).find(|next| !self.leaky.contains(next));
        Place { after: Some(self.tap(column)), before: before.map(|&next| self.tap(next)) }
    }

    /// The first answer that acknowledges all before `end`.
    pub fn answer_to(&self, end: i64) -> Option<&Answer<'a>> {
        self.answers.get(self.answers.partition_point(|answer| answer.highest < end))
    }

    pub fn data(&self) -> impl DoubleEndedIterator<Item = &Piece<'a>> + Clone {
        self.pieces.iter().filter(|piece| piece.tries[0].rung.segment.len > 0)
    }

    pub fn syn(&self) -> Option<&Piece<'a>> {
        self.pieces.iter().find(|piece| piece.tries[0].rung.segment.flags.any(Flags::SYN))
    }
}

impl Sent<'_> {
    pub fn end(&self) -> i64 {
        let segment = &self.rung.segment;
        self.start + i64::from(segment.len) + i64::from(segment.flags.any(Flags::SYN | Flags::FIN))
    }
}

impl<'a> Piece<'a> {
    pub fn last_try(&self) -> Sent<'a> {
        self.tries[self.tries.len() - 1]
    }
}

fn successors(sent: &[Sent]) -> BTreeMap<usize, usize> {
    let mut counts = BTreeMap::<usize, BTreeMap<usize, usize>>::new();
    for pair in sent.iter().flat_map(|one| one.rung.passes.windows(2)) {
        *counts.entry(pair[0].column).or_default().entry(pair[1].column).or_default() += 1;
    }
    let usual = |(column, next): (usize, BTreeMap<usize, usize>)| {
        let all: usize = next.values().sum();
        Some((column, next.into_iter().find(|&(_, count)| 10 * count >= 9 * all)?.0))
    };
    counts.into_iter().filter_map(usual).collect()
}
