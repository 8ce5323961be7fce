//! Applies a gap that was found late to a minute's sums, as a report reads them.
//!
//! The bookings were made as if the tap had been whole. Sums cannot tell the seconds or the connections apart, so all of the
//! minute is taken to have been partial, and all that the tap saw is left out.

use crosstap_record::{Handshake, LateGap, Path, Traffic};
use crosstap_timing::MINUTE;

use super::{
    Absence, Aggregate, Count, LinkStats, Merge, NO_NAME, NameId, RoundTrips, Scope, Summary, Undetermined,
    is_much,
};
use crate::layout::minute_start;

impl Summary {
    /// The summary is one `minute`'s, with its pairs and links. The `gaps` are those that bear on it.
    pub fn apply_late_gaps<'a>(&mut self, minute: u64, gaps: impl Iterator<Item = &'a LateGap<String>>) {
        let (start, mut taps) = (minute_start(minute), Vec::new());
        for gap in gaps {
            let tap = self.names.id(&gap.tap);
            let within = gap.missing.start.max(start)..gap.missing.end.min(start + MINUTE);
            let missing_seconds = if within.is_empty() { 0 } else { Absence::seconds_of(within) };
            let absence = Absence { missing_seconds, is_late: true, ..Absence::default() };
            self.tables.absences.row((tap, NO_NAME)).merge(&absence);
            taps.extend((!taps.contains(&tap)).then_some(tap));
        }
        if !taps.is_empty() {
            self.leave_out(&taps);
        }
    }

    /// Makes all that is used partial because of other taps.
    pub(super) fn doubt_all(&mut self) {
        let tables = &mut self.tables;
        tables.routes.leave_out(&[]);
        let rows =
            tables.aggregates.iter_mut().chain([&mut tables.systems]).flat_map(|table| &mut table.rows);
        rows.map(|(_, row)| row)
            .chain(tables.cuts.systems.rows_mut().map(|(_, row)| row))
            .chain(tables.servers.rows_mut().map(|(_, row)| row))
            .for_each(|row| row.doubt(Overlap::Nothing));
    }

    fn leave_out(&mut self, late: &[NameId]) {
        let (tables, sites) = (&mut self.tables, &self.sites);
        let mut seen = Aggregate::default();
        let of_taps = late.iter().filter_map(|&tap| tables.aggregates(Scope::Tap).get((tap, NO_NAME)));
        of_taps.for_each(|row| seen.merge(row));
        let is_late = |(first, second)| late.contains(&first) || late.contains(&second);
        // The taps that shared connections with a late one.
        let pairs = tables.aggregates(Scope::Pair).rows.iter().map(|(key, _)| *key);
        let shared = pairs.chain(tables.links.rows.iter().map(|(key, _)| *key)).filter(|&key| is_late(key));
        let near = Vec::from_iter(shared.flat_map(<[_; 2]>::from).filter(|&tap| tap != NO_NAME));
        let has_site = |taps: &[NameId], site| taps.iter().any(|tap| sites.get(tap) == Some(&site));
        // Several taps' rows may count a connection twice, and a tap's row has all of a NAT's leg.
        let is_exact = late.len() == 1 && tables.nats.rows.is_empty();
        tables.nats.rows.iter_mut().for_each(|(_, sums)| sums.doubt());
        tables.routes.leave_out(late);
        for scope in [Scope::Total, Scope::Tap, Scope::Site, Scope::Pair, Scope::Group] {
            for (key, row) in &mut tables.aggregates[scope as usize].rows {
                row.doubt(match scope {
                    Scope::Tap | Scope::Pair if is_late(*key) => Overlap::All,
                    Scope::Tap if !near.contains(&key.0) => Overlap::Nothing,
                    Scope::Pair if !near.contains(&key.0) && !near.contains(&key.1) => Overlap::Nothing,
                    Scope::Site if !has_site(late, key.0) && !has_site(&near, key.0) => Overlap::Nothing,
                    Scope::Site if is_exact && has_site(late, key.0) => Overlap::Exactly(&seen),
                    Scope::Total if is_exact => Overlap::Exactly(&seen),
                    _ => Overlap::AtMost(&seen),
                });
                if row.traffic.sum("packets") == Some(0) {
                    *tables.round_trips[scope as usize].row(*key) = RoundTrips::default();
                }
            }
        }
        let systems = tables.systems.rows.iter_mut().map(|(_, row)| row);
        systems
            .chain(tables.cuts.systems.rows_mut().map(|(_, row)| row))
            .chain(tables.servers.rows_mut().map(|(_, row)| row))
            .for_each(|row| row.doubt(Overlap::AtMost(&seen)));
        for ((link, _), row) in tables.cuts.links.rows_mut().filter(|((link, _), _)| is_late(*link)) {
            row.leave_out(tables.links.get(link).is_some_and(|link| link.stopped_seconds != 0));
        }
        for (_, link) in tables.links.rows.iter_mut().filter(|(key, _)| is_late(*key)) {
            link.leave_out();
        }
        tables
            .missed_bytes
            .rows
            .iter_mut()
            .filter(|(key, _)| is_late(*key))
            .for_each(|(_, bytes)| *bytes = Count(0));
    }
}

impl LinkStats {
    /// Keeps what a link shows while one of its taps is missing: what became of packets, and the loss of stalls.
    fn leave_out(&mut self) {
        let old = std::mem::take(self);
        (self.crossed_seconds, self.stopped_seconds, self.bypassed) =
            (old.crossed_seconds, old.stopped_seconds, old.bypassed);
        (self.stops, self.unseen, self.least_delay_us) = (old.stops, old.unseen, old.least_delay_us);
        [old.left_out_packets, old.packets].iter().for_each(|packets| self.left_out_packets.merge(packets));
        if old.stopped_seconds != 0 {
            (self.lost, self.lossy_directions) = (old.lost, old.lossy_directions);
        }
    }
}

/// How much of a row the late taps saw.
enum Overlap<'a> {
    Nothing,
    AtMost(&'a Aggregate),
    Exactly(&'a Aggregate),
    All,
}

impl Aggregate {
    fn doubt(&mut self, overlap: Overlap) {
        let packets = |row: &Aggregate| row.traffic.sum("packets").unwrap_or(0);
        let is_much_of = |part, whole: u64| is_much(part, whole.saturating_sub(part));
        match overlap {
            Overlap::Nothing => {}
            Overlap::AtMost(seen)
                if !is_much_of(packets(seen), packets(self))
                    && !is_much_of(seen.connections(), self.connections()) =>
            {
                self.unsure.asymmetric.merge(&seen.paths[Path::Asymmetric as usize]);
            }
            Overlap::Exactly(seen) => self.leave_out(seen),
            Overlap::AtMost(_) | Overlap::All => {
                self.leave_out(&self.clone());
                (self.rtt_min_us, self.rtt_max_us) = (None, None);
            }
        }
        // What is left is partial because of other taps.
        self.undetermined = Undetermined {
            unanswered: self.handshakes[Handshake::Unanswered as usize],
            half_open: self.handshakes[Handshake::HalfOpen as usize],
            one_way: self.paths[Path::OneWay as usize],
            no_reply: self.paths[Path::NoReply as usize],
        };
        (self.may_be_two_way, self.partial) = (Count(0), self.left_out);
        self.paths.iter().for_each(|count| self.partial.merge(count));
        self.established.doubt_all();
    }

    /// Moves what is used of `part` to what is left out.
    fn leave_out(&mut self, part: &Aggregate) {
        let take = |(own, part): (&mut Count, &Count)| own.add(part.0.saturating_neg());
        self.handshakes.iter_mut().zip(&part.handshakes).for_each(take);
        self.paths.iter_mut().zip(&part.paths).for_each(take);
        part.paths.iter().for_each(|count| self.left_out.merge(count));
        for (own, part) in [
            (&mut self.handshake_rtt_us, &part.handshake_rtt_us),
            (&mut self.rtt_base_us, &part.rtt_base_us),
            (&mut self.rtt_mean_us, &part.rtt_mean_us),
        ] {
            [(&mut own.terms, &part.terms), (&mut own.sum, &part.sum)].into_iter().for_each(take);
        }
        self.left_out_traffic.merge(&part.traffic);
        self.traffic.add(&Traffic {
            counts: part.traffic.sums.map(i64::saturating_neg),
            known: 0,
            merged_segments: part.traffic.merged_segments.0.saturating_neg(),
            unjudged_packets: part.traffic.unjudged_packets.0.saturating_neg(),
            ..Traffic::default()
        });
        self.established.leave_out(&part.established);
    }
}
