//! Joins the two legs of each connection through a NAT.
//!
//! The legs that a search finds wait in a queue. A second search, by their clients' ISNs, then finds every leg that may be
//! the other one or a rival.

mod merge;
mod rule;
mod translation;

use std::collections::HashSet;
use std::ops::ControlFlow;

use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_sink::SinkError;
use crosstap_timing::CaptureTime;
pub use merge::NatLink;
pub use rule::{Kin, Pairing, SLACK, Unpaired};
use rule::{family, far_end, is_inside};
pub use translation::Translation;

use super::held::{began, digest, relabel};
use super::pieces::{JoinLimits, PieceSearch, Reading, too_many_names};
use super::rows::{Folded, RowFilter};
use crate::{RecordFilter, TimeRange};

/// The first search for kin is for so many legs, so that the first rows come soon. Each further one is for four times as many.
const FIRST_BATCH: usize = 4096;
/// A waiting leg and its kin take as much memory as so many held pieces.
const PIECES_PER_LEG: usize = 8;

impl Pairing<'_> {
    /// `link` is the filter that the legs were folded for.
    pub fn into_row(self, link: &RecordFilter, labels: &Labels) -> (Folded, Translation) {
        let ends = |leg: &Record| [leg.client, leg.server];
        match self {
            Pairing::Alone { leg, why, candidates } => {
                let outside = (!is_inside(&leg.record)).then(|| ends(&leg.record));
                (leg.clone(), Translation { outside, lost: [None; 2], unpaired: Some(why), candidates })
            }
            Pairing::Joined { inside, outside } => {
                let (mut shown, pieces) = (inside.shown.and(outside.shown), inside.pieces + outside.pieces);
                let (inside, outside) = (&inside.record, &outside.record);
                let in_nat = NatLink::of(link).map_or(0, |link| link.loss(inside, outside, labels).0);
                shown.lost_on_link = shown.lost_on_link.saturating_add(in_nat);
                let lost = merge::crossings(inside, outside).map(merge::Crossing::lost_in_nat);
                let nat = Translation { outside: Some(ends(outside)), lost, ..Translation::default() };
                (Folded { record: merge::merge(inside, outside), pieces, shown }, nat)
            }
        }
    }
}

/// Legs, or pieces of them, that wait for their other legs.
pub struct LegQueue {
    waiting: Vec<Folded>,
    /// Names the taps and NATs of all legs.
    labels: Labels,
    batch: usize,
    largest_batch: usize,
    /// The pairs that have been handed on, each by its inside leg's endpoints and beginning.
    joined: HashSet<(u64, CaptureTime)>,
}

impl LegQueue {
    pub fn new(limits: JoinLimits) -> LegQueue {
        let largest_batch = limits.held_pieces / PIECES_PER_LEG;
        let (waiting, labels, joined) = Default::default();
        LegQueue { waiting, labels, batch: FIRST_BATCH.min(largest_batch), largest_batch, joined }
    }

    /// `None` if there are too many names.
    pub fn push(&mut self, mut leg: Folded, labels: &Labels) -> Option<()> {
        relabel(&mut leg.record, labels, &mut self.labels)?;
        self.waiting.push(leg);
        Some(())
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() > self.batch
    }

    /// Finds all legs that bear on the waiting ones.
    pub async fn find_kin(&mut self, rows: &RowFilter, reading: &mut Reading<'_>) -> Result<Kin, SinkError> {
        let waiting = || self.waiting.iter().map(|leg| &leg.record);
        let Some(mut filter) = RecordFilter::of_other_legs(waiting()) else { return Ok(Kin::default()) };
        let families = HashSet::<_>::from_iter(waiting().filter_map(family));
        let numbered = || waiting().filter(|leg| leg.client_isn.is_some());
        let mut from = numbered().map(began).min().map(|time| time.saturating_sub(SLACK.times(2)));
        let mut to = numbered().map(|leg| leg.last_seen.saturating_add(SLACK.times(2))).max();
        loop {
            (filter.time, filter.active, filter.began_before) = (TimeRange { from, to }, true, to);
            let (mut search, mut legs) = (PieceSearch::new(&filter, reading), Vec::new());
            while let Some(found) = search.next(reading).await? {
                for pieces in &found.pieces {
                    let mut leg = rows.fold(pieces, &found.labels);
                    relabel(&mut leg.record, &found.labels, &mut self.labels)
                        .ok_or_else(|| too_many_names(reading.store))?;
                    legs.extend(
                        family(&leg.record).is_some_and(|own| families.contains(&own)).then_some(leg),
                    );
                }
            }
            let kin = Kin::new(legs);
            // A leg that began sooner or went on for longer than its partner may have rivals outside this time.
            let needed = || waiting().filter_map(|leg| kin.rests_on(leg));
            let (start, end) =
                (needed().map(|[start, _]| start).chain(from).min(), needed().map(|[_, end]| end).max());
            if start == from && (end < to || to == Some(CaptureTime::MAX)) {
                return Ok(kin);
            }
            (from, to) = (start, to.max(end.map(|end| end.saturating_add(SLACK))));
        }
    }

    /// Calls `each` with each waiting leg, what has become of it, and whether its pair has come before.
    pub fn drain(
        &mut self,
        kin: &Kin,
        mut each: impl FnMut(&Record, Pairing, bool, &Labels) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.batch = self.largest_batch.min(self.batch * 4);
        self.waiting.drain(..).try_for_each(|leg| {
            let pairing = kin.pair(&leg);
            let is_repeat = match pairing {
                Pairing::Joined { inside, .. } => {
                    !self.joined.insert((digest(&inside.record), inside.record.first_seen))
                }
                Pairing::Alone { .. } => false,
            };
            each(&leg.record, pairing, is_repeat, &self.labels)
        })
    }
}

impl RecordFilter {
    /// Finds what may be the other legs of the legs among `records`, or their rivals. `None` if they can have none.
    pub fn of_other_legs<'a>(records: impl Iterator<Item = &'a Record>) -> Option<RecordFilter> {
        let (ports, mut client_isns): (Vec<u16>, Vec<u32>) =
            records.filter_map(family).map(|(_, _, port, isn)| (port, isn)).unzip();
        client_isns.sort_unstable();
        client_isns.dedup();
        let port = Some(*ports.first()?).filter(|first| ports.iter().all(|port| port == first));
        Some(RecordFilter { client_isns, port, ..RecordFilter::default() })
    }

    /// Whether a record with the wanted endpoints, which does not pass by itself, may be part of a row that does.
    pub fn may_pass_joined(&self, record: &Record, labels: &Labels) -> bool {
        self.passes_isn(record)
            && (record.resumed_from.is_some() || record.nat.is_some() && self.may_pass_by(record, labels))
    }

    /// True for at least one leg of each row that passes.
    fn may_pass_by(&self, leg: &Record, labels: &Labels) -> bool {
        let is_only_leg_found = !(self.addresses.is_empty() && self.endpoints.is_empty())
            || self.port.is_some_and(|port| port != far_end(leg).port());
        // Any one of the conditions will do, so take the one that is likely the narrowest.
        let (mut one, tap) = (RecordFilter::default(), self.tap.as_ref().or(self.c2s_tap.as_ref()));
        if is_only_leg_found || NatLink::of(self).is_some_and(|link| link.may_have_hit(leg, labels)) {
            return true;
        } else if self.link.is_some() {
            one.link.clone_from(&self.link);
        } else if self.partial || self.partial_scope.is_some() {
            one.partial = true;
        } else if self.retransmitted {
            one.retransmitted = true;
        } else if let Some(tap) = tap.or(self.s2c_tap.as_ref()) {
            one.tap = Some(tap.clone());
        } else if self.path.is_some() {
            one.path = self.path;
        } else {
            (one.handshake, one.established) = (self.handshake, self.established);
            (one.time, one.active) = (self.time, self.active);
        }
        one.passes(leg, labels)
    }
}
