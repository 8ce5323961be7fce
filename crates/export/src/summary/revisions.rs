//! Changes to the counts of connections that began long ago. They lie in the summary of the minute in which they showed, so
//! that no commit writes into days of minutes, and a reader adds them to the minutes that they name.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_record::{Booking, Handshake, Opening, PartialScope, Path};
use serde::{Deserialize, Serialize};

use super::nats::LegBooking;
use super::scope::each_place;
use super::{Count, NO_NAME, NameId, RowKey, Scope, Summary, Unsure};
use crate::Labels;
use crate::layout::minute_of;

/// How many connections each count has gained. Fields and their order are part of the file format.
#[derive(Default, Serialize, Deserialize)]
pub struct Revisions(BTreeMap<RevisedCount, i64>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RevisedCount {
    minute: u64,
    scope: Scope,
    key: RowKey,
    handshake: Handshake,
    path: Path,
    partial: Option<PartialScope>,
    may_be_two_way: bool,
    is_unsure: bool,
}

impl Revisions {
    /// Takes a booking's count, and nothing else of it.
    pub(super) fn book(&mut self, booking: &Booking, labels: &Labels) {
        let mut rows = Vec::new();
        each_place(booking, labels, |scope, name| rows.push((scope, (name, NO_NAME))));
        rows.extend(pairs(booking, labels));
        if let Some(systems) = labels.groups().systems() {
            let numbers = systems.of_either([booking.client.ip(), booking.server.ip()]);
            rows.extend(numbers.map(|number| (Scope::System, (number, NO_NAME))));
        }
        self.book_rows(booking, &rows);
    }

    pub(super) fn book_leg(&mut self, booking: &LegBooking, labels: &Labels) {
        self.book_rows(booking.whole, &pairs(booking.whole, labels));
        let mut book = |scope, name, part| self.book_rows(booking.part(part), &[(scope, (name, NO_NAME))]);
        booking.each_place(labels, &mut book);
        booking.each_system(labels, |number, part| book(Scope::System, number, part));
    }

    fn book_rows(&mut self, booking: &Booking, rows: &[(Scope, RowKey)]) {
        let (minute, partial) = (minute_of(booking.time), booking.scope);
        for (opening, sign) in [(booking.counted, 1), (booking.replaced, -1)] {
            let Some(Opening { handshake, path, may_be_two_way, is_unsure, .. }) = opening else { continue };
            for &(scope, key) in rows {
                // One gap puts all old connections in doubt, which would take a row for each pair and first minute. So
                // pairs get that doubt from their taps, in `doubt_pairs`.
                let is_unsure = is_unsure && scope != Scope::Pair;
                self.add(
                    RevisedCount { minute, scope, key, handshake, path, partial, may_be_two_way, is_unsure },
                    sign,
                );
            }
        }
    }

    fn add(&mut self, count: RevisedCount, change: i64) {
        let sum = self.0.remove(&count).unwrap_or(0).saturating_add(change);
        self.0.extend((sum != 0).then_some((count, sum)));
    }

    /// Adds the `other`'s, whose names `own` turns into this one's.
    pub(super) fn merge(&mut self, other: &Revisions, mut own: impl FnMut(RowKey) -> RowKey) {
        for (&count, &change) in &other.0 {
            let key = if count.scope == Scope::System { count.key } else { own(count.key) };
            self.add(RevisedCount { key, ..count }, change);
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(RevisedCount, i64)>()
    }
}

fn pairs(booking: &Booking, labels: &Labels) -> Vec<(Scope, RowKey)> {
    let [c2s, s2c] = booking.taps.map(|taps| match taps {
        [] => vec![NO_NAME],
        _ => taps.iter().map(|&tap| labels.name_ids(tap).tap).collect(),
    });
    c2s.iter().flat_map(|&out| s2c.iter().map(move |&back| (Scope::Pair, (out, back)))).collect()
}

impl Summary {
    /// Gathers the revisions that `later` has for these `minutes`, in the table of `scope` and that of the taps.
    pub fn gather_revisions(&mut self, mut later: Summary, minutes: &Range<u64>, scope: Scope) {
        self.gather_route_revisions(&later, minutes);
        let own = self.names.translate(&later.names);
        self.sites.extend(later.sites.iter().map(|(&tap, &site)| (own(tap), own(site))));
        let revisions = &mut later.tables.revisions;
        revisions
            .0
            .retain(|count, _| minutes.contains(&count.minute) && [scope, Scope::Tap].contains(&count.scope));
        self.tables.revisions.merge(revisions, |(first, second)| (own(first), own(second)));
    }

    /// If the `gathered` revisions put connections in doubt, gives each pair of taps as many as both taps have.
    pub fn doubt_pairs(&mut self, gathered: &Summary) {
        if !gathered.tables.revisions.0.keys().any(|count| count.is_unsure) {
            return;
        }
        let [taps, pairs] = (self.tables.aggregates)
            .get_disjoint_mut([Scope::Tap as usize, Scope::Pair as usize])
            .expect("the scopes differ");
        for ((out, back), row) in &mut pairs.rows {
            let asymmetric = row.paths[Path::Asymmetric as usize].get();
            let own = [asymmetric, row.connections().saturating_sub(asymmetric), row.connections()];
            let of_taps = [*out, *back].into_iter().filter_map(|tap| taps.get((tap, NO_NAME)));
            let [asymmetric, others, unanswered] = of_taps
                .fold(own, |most, tap| {
                    let Unsure { asymmetric, others, unanswered } = tap.unsure;
                    [most[0].min(asymmetric.get()), most[1].min(others.get()), most[2].min(unanswered.get())]
                })
                .map(|count| Count(count.cast_signed()));
            row.unsure = Unsure { asymmetric, others, unanswered };
        }
    }

    /// Adds to this summary of `minutes` what has been `gathered` for them.
    pub fn revise(&mut self, gathered: &Summary, minutes: &Range<u64>) {
        let first = RevisedCount {
            minute: minutes.start,
            scope: Scope::Total,
            key: (0, 0),
            handshake: Handshake::ALL[0],
            path: Path::ALL[0],
            partial: None,
            may_be_two_way: false,
            is_unsure: false,
        };
        let counts =
            gathered.tables.revisions.0.range(first..).take_while(|(count, _)| count.minute < minutes.end);
        for (count, &change) in counts {
            let mut own = |id: NameId| {
                let tap = gathered.names.get(id).map_or(NO_NAME, |name| self.names.id(name));
                if let Some(site) = gathered.sites.get(&id).and_then(|&site| gathered.names.get(site)) {
                    self.sites.entry(tap).or_insert(self.names.id(site));
                }
                tap
            };
            let row = match count.scope {
                Scope::System => self.tables.systems.row(count.key),
                scope => self.tables.row(scope, (own(count.key.0), own(count.key.1))),
            };
            let RevisedCount { handshake, path, partial, may_be_two_way, is_unsure, .. } = *count;
            let opening = Opening { may_be_two_way, is_unsure, ..Opening::untimed(handshake, path) };
            row.count(&opening, partial, change);
        }
    }
}
