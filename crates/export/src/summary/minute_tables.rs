//! The tables of one minute that a worker encodes whenever they outgrow their room.

use crosstap_packet::TapId;
use crosstap_record::{Booking, PartialScope, Record, Taps};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;

use super::routes::{RouteTable, RouteTerm};
use super::{Aggregate, LinkStats, Merge, NO_NAME, NameId, Scope, SummaryTable, SummaryTables};
use crate::labels::{Labels, NameIds};

/// One minute's tables.
#[derive(Default)]
pub struct MinuteTables {
    pub tables: SummaryTables,
    /// For each tap, the sum of the bookings of which that tap alone saw the client's packets, and no tap saw the
    /// server's. Most bookings are like that and add the same to four tables, so that is done once for all of them.
    unanswered: Vec<Aggregate>,
    /// Like `unanswered`, for the bookings of which one tap alone saw both directions. Keys are [`TapId`]s.
    symmetric: SummaryTable<Aggregate>,
    /// The bookings of the first other routes that have come.
    routes: RouteTable,
    /// What the other bookings add to a tap and to its site alike, because no other tap of that site saw
    /// them. Keys are [`TapId`]s.
    alone_in_site: SummaryTable<Aggregate>,
    /// The latest list of missing taps, which seldom changes, and how many records had it that are not counted yet.
    missing: (Taps, u64),
}

impl MinuteTables {
    #[inline]
    pub fn book_groups(&mut self, booking: &Booking, labels: &Labels) {
        if !labels.groups().names().is_empty() {
            for group in labels.groups().of_either([booking.client.ip(), booking.server.ip()]) {
                add_both_directions(self.tables.row(Scope::Group, (group, NO_NAME)), booking, 1);
            }
        }
    }

    /// The booking's traffic is that of all the `connections`.
    pub fn book_taps(&mut self, booking: &Booking, connections: i64, labels: &Labels) {
        // The sums saturate, which the oldest x86-64 cannot do in vectors.
        dispatch!(Level::new(), _ => self.add_to_taps(booking, connections, labels));
    }

    #[inline(always)]
    fn add_to_taps(&mut self, booking: &Booking, connections: i64, labels: &Labels) {
        // Some rows get their names only at the cut, where a panic would end the process and not just stop a shard.
        booking.taps[0].iter().for_each(|&tap| _ = labels.name_ids(tap));
        match booking.taps {
            [[tap], []] => {
                let tap = usize::from(*tap);
                if tap >= self.unanswered.len() {
                    self.unanswered.resize(tap + 1, Aggregate::default());
                }
                self.unanswered[tap].add(booking, connections);
            }
            [[out], [back]] if out == back => {
                add_both_directions(self.symmetric.row(((*out).into(), NO_NAME)), booking, connections)
            }
            taps => {
                if !self.routes.add(booking, connections, |tap| _ = labels.name_ids(tap)) {
                    self.add_to_route(taps, &(booking, connections), labels);
                }
            }
        }
    }

    #[inline(always)]
    fn add_to_route(&mut self, [c2s, s2c]: [&[TapId]; 2], term: &impl RouteTerm, labels: &Labels) {
        let tables = &mut self.tables;
        let tap_name = |tap: TapId| labels.name_ids(tap).tap;
        let name_at = |taps: &[TapId], index| taps.get(index).map_or(NO_NAME, |&tap| tap_name(tap));
        // Their rows are seldom in the cache, so they are fetched while the other tables take the booking.
        let (table, mut pairs) =
            (&mut tables.aggregates[Scope::Pair as usize], SmallVec::<[usize; 9]>::new());
        for out in 0..c2s.len().max(1) {
            for back in 0..s2c.len().max(1) {
                let at = table.position((name_at(c2s, out), name_at(s2c, back)));
                table.rows[at].1.prefetch();
                pairs.push(at);
            }
        }
        term.add_to(tables.row(Scope::Total, (NO_NAME, NO_NAME)));
        let site_name = |tap: TapId| labels.name_ids(tap).site;
        let taps = || c2s.iter().chain(s2c).copied();
        if taps().any(|tap| taps().any(|other| tap < other && site_name(tap) == site_name(other))) {
            add_places(&mut tables.aggregates[Scope::Tap as usize], [c2s, s2c], term, tap_name);
            add_places(&mut tables.aggregates[Scope::Site as usize], [c2s, s2c], term, site_name);
        } else {
            add_places(&mut self.alone_in_site, [c2s, s2c], term, NameId::from);
        }
        for at in pairs {
            let (_, pair) = &mut tables.aggregates[Scope::Pair as usize].rows[at];
            term.add_to(pair);
        }
    }

    pub fn note_record(&mut self, record: &Record, connections: u32, labels: &Labels) {
        let tap_name = |tap: TapId| labels.name_ids(tap).tap;
        if record.partial_scope() != Some(PartialScope::OwnTaps) {
            add_clock_bounds(&mut self.tables.links, record, tap_name);
        }
        if !record.missing_taps.is_empty() {
            if record.missing_taps != self.missing.0 {
                record.missing_taps.iter().for_each(|&tap| _ = labels.name_ids(tap));
                self.count_missing(labels);
                self.missing.0.clone_from(&record.missing_taps);
            }
            self.missing.1 += u64::from(connections);
        }
    }

    fn count_missing(&mut self, labels: &Labels) {
        let ((taps, records), mut sites) =
            (std::mem::take(&mut self.missing), SmallVec::<[NameId; 8]>::new());
        for NameIds { tap, site } in taps.iter().map(|&tap| labels.name_ids(tap)) {
            self.tables.row(Scope::Tap, (tap, NO_NAME)).made_partial += records;
            if !sites.contains(&site) {
                sites.push(site);
                self.tables.row(Scope::Site, (site, NO_NAME)).made_partial += records;
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.tables.memory_bytes()
            + self.unanswered.capacity() * size_of::<Aggregate>()
            + self.symmetric.memory_bytes()
            + self.routes.memory_bytes()
            + self.alone_in_site.memory_bytes()
    }

    pub fn finish(mut self, labels: &Labels) -> SummaryTables {
        self.count_missing(labels);
        for sums in std::mem::take(&mut self.routes).sums {
            self.add_to_route(sums.taps(), &sums, labels);
        }
        // `back` is given if the sums are still missing from the total and from that pair of taps.
        let mut spread = |tap: TapId, back: Option<NameId>, aggregate: &Aggregate| {
            let NameIds { tap, site } = labels.name_ids(tap);
            self.tables.row(Scope::Tap, (tap, NO_NAME)).merge(aggregate);
            self.tables.row(Scope::Site, (site, NO_NAME)).merge(aggregate);
            if let Some(back) = back {
                self.tables.row(Scope::Total, (NO_NAME, NO_NAME)).merge(aggregate);
                self.tables.row(Scope::Pair, (tap, back)).merge(aggregate);
            }
        };
        for (aggregate, tap) in
            self.unanswered.iter().zip(0..).filter(|(aggregate, _)| **aggregate != Aggregate::default())
        {
            spread(tap, Some(NO_NAME), aggregate);
        }
        for &((tap, _), ref aggregate) in self.symmetric.rows() {
            spread(tap as TapId, Some(labels.name_ids(tap as TapId).tap), aggregate);
        }
        for &((tap, _), ref aggregate) in self.alone_in_site.rows() {
            spread(tap as TapId, None, aggregate);
        }
        self.tables
    }
}

#[inline(always)]
pub(super) fn add_both_directions(aggregate: &mut Aggregate, booking: &Booking, connections: i64) {
    (booking, connections).add_to(aggregate);
}

/// Adds the booking once to each place, a tap or a site, that saw it, with the directions seen there.
#[inline(always)]
fn add_places(
    table: &mut SummaryTable<Aggregate>,
    [c2s, s2c]: [&[TapId]; 2],
    term: &impl RouteTerm,
    place_of: impl Fn(TapId) -> NameId,
) {
    let is_among = |taps: &[TapId], place| taps.iter().any(|&tap| place_of(tap) == place);
    for (direction, taps, earlier) in [(0, c2s, &[][..]), (1, s2c, c2s)] {
        for (index, &tap) in taps.iter().enumerate() {
            let place = place_of(tap);
            if !is_among(&taps[..index], place) {
                let aggregate = table.row((place, NO_NAME));
                term.add_direction_to(aggregate, direction);
                if !is_among(earlier, place) {
                    term.add_connections_to(aggregate);
                }
            }
        }
    }
}

fn add_clock_bounds(links: &mut SummaryTable<LinkStats>, record: &Record, name: impl Fn(TapId) -> NameId) {
    if let Some((out, back)) = record.rtt_taps.filter(|(out, back)| out != back) {
        let sides =
            [(out, back, record.server_rtt_us, &record.c2s), (back, out, record.client_rtt_us, &record.s2c)];
        for (from, to, delay_us, direction) in sides {
            // With more taps, the side may have been timed from a later one.
            if delay_us.is_some() && direction.taps.len() == 1 {
                links
                    .row((name(from), name(to)))
                    .merge(&LinkStats { least_delay_us: delay_us, ..LinkStats::default() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_testkit::RecordMaker;
    use rand::prelude::*;

    use super::*;
    use crate::PrefixGroups;
    use crate::summary::routes::MOST_ROUTES;

    #[test]
    fn bookings_add_up_alike_through_their_routes_sums_and_past_them() {
        const TAPS: TapId = 12;
        let (rng, maker) = (&mut StdRng::seed_from_u64(1), RecordMaker::new(1, TAPS));
        let labels = Labels::new(maker.tap_names_and_sites(), PrefixGroups::default());
        let (mut summed, mut direct) = (MinuteTables::default(), MinuteTables::default());
        for mut record in maker.take(20_000) {
            for (direction, counts) in [(&mut record.c2s, 2..=4), (&mut record.s2c, 0..=2)] {
                let count = rng.random_range(counts);
                direction.taps = (0..TAPS).choose_multiple(rng, count).into();
                direction.taps.sort_unstable();
            }
            let booking = Booking::of(&record);
            summed.book_taps(&booking, 1, &labels);
            direct.add_to_route(booking.taps, &(&booking, 1), &labels);
        }
        assert_eq!(summed.routes.sums.len(), MOST_ROUTES);
        let [summed, direct] = [summed, direct].map(|tables| tables.finish(&labels));
        for (summed, direct) in summed.aggregates.iter().zip(&direct.aggregates) {
            assert_eq!(summed.rows().len(), direct.rows().len());
            direct.rows().iter().for_each(|(key, row)| assert_eq!(summed.get(*key), Some(row)));
        }
    }
}
