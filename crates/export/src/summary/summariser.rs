//! Adds one worker's records to the tables of their minutes.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_record::{Direction, Record};
use smallvec::SmallVec;

use super::rows::Terms;
use super::{Aggregate, LinkStats, Merge, NO_NAME, NameId, Scope, Table, Tables, file};
use crate::labels::{Labels, NameIds};

/// Tables larger than this are encoded, which makes them ten times smaller, and started afresh.
const TABLE_BYTES: usize = 1_500_000;
const RECORDS_BETWEEN_CHECKS: u32 = 256;

/// Keys are ids in [`Labels::names`].
#[derive(Default)]
pub struct Summariser {
    minutes: BTreeMap<u64, Minute>,
    /// A minute, and a summary file for it.
    encoded: Vec<(u64, Vec<u8>)>,
    encoded_bytes: usize,
    table_bytes: usize,
    records: u32,
}

impl Summariser {
    pub fn push(&mut self, minute: u64, record: &Record, labels: &Labels) {
        self.minutes.entry(minute).or_default().add(record, labels);
        if self.records.is_multiple_of(RECORDS_BETWEEN_CHECKS) {
            self.table_bytes = self.minutes.values().map(Minute::memory_bytes).sum();
            if self.table_bytes > TABLE_BYTES {
                self.encode(labels);
            }
        }
        self.records = self.records.wrapping_add(1);
    }

    pub fn memory_bytes(&self) -> usize {
        self.table_bytes + self.encoded_bytes
    }

    /// Summary files with their minutes; a minute may have several.
    pub fn finish(mut self, labels: &Labels) -> Vec<(u64, Vec<u8>)> {
        self.encode(labels);
        self.encoded
    }

    /// Encodes the tables, after which records may be pushed with other labels.
    pub fn encode(&mut self, labels: &Labels) {
        for (minute, tables) in std::mem::take(&mut self.minutes) {
            let file = file::encode_labelled(&tables.finish(labels), labels);
            self.encoded_bytes += file.capacity();
            self.encoded.push((minute, file));
        }
        self.table_bytes = 0;
    }
}

/// One minute's tables.
#[derive(Default)]
struct Minute {
    tables: Tables,
    /// By tap: the records of which that tap alone saw the client's packets, and none the server's.
    /// They are most records, and add the same to four tables, so that is done once for all of them.
    unanswered: Vec<Aggregate>,
}

impl Minute {
    fn add(&mut self, record: &Record, labels: &Labels) {
        let tables = &mut self.tables;
        let whole = record.partial_reasons.is_empty();
        let terms = if whole { [Terms::of(&record.c2s), Terms::of(&record.s2c)] } else { Default::default() };
        let add_to = |aggregate: &mut Aggregate| {
            aggregate.add_connection(record);
            aggregate.traffic.add(&terms[0]);
            aggregate.traffic.add(&terms[1]);
        };
        if !labels.groups().names().is_empty() {
            let [client, server] =
                [record.client, record.server].map(|end| labels.groups().group_of(end.ip()));
            for group in client.into_iter().chain(server.filter(|_| server != client)) {
                add_to(tables.row(Scope::Group, (group.into(), NO_NAME)));
            }
        }
        let tap_name = |tap: TapId| labels.name_ids(tap).tap;
        if whole {
            add_links(&mut tables.links, record, tap_name);
        }
        if let ([tap], [], []) = (&record.c2s.taps[..], &record.s2c.taps[..], &record.missing_taps[..])
            && terms[1].is_nothing()
        {
            let tap = usize::from(*tap);
            if tap >= self.unanswered.len() {
                self.unanswered.resize(tap + 1, Aggregate::default());
            }
            return add_to(&mut self.unanswered[tap]);
        }
        add_to(tables.row(Scope::Total, (NO_NAME, NO_NAME)));
        let name_at =
            |direction: &Direction, index| direction.taps.get(index).map_or(NO_NAME, |&tap| tap_name(tap));
        for out in 0..record.c2s.taps.len().max(1) {
            for back in 0..record.s2c.taps.len().max(1) {
                add_to(tables.row(Scope::Pair, (name_at(&record.c2s, out), name_at(&record.s2c, back))));
            }
        }
        add_places(&mut tables.aggregates[Scope::Tap as usize], record, &terms, tap_name);
        add_places(&mut tables.aggregates[Scope::Site as usize], record, &terms, |tap| {
            labels.name_ids(tap).site
        });
    }

    fn memory_bytes(&self) -> usize {
        self.tables.memory_bytes() + self.unanswered.capacity() * size_of::<Aggregate>()
    }

    fn finish(mut self, labels: &Labels) -> Tables {
        for (aggregate, tap) in
            self.unanswered.iter().zip(0..).filter(|(aggregate, _)| **aggregate != Aggregate::default())
        {
            let NameIds { tap: name, site } = labels.name_ids(tap);
            for (scope, name) in
                [(Scope::Total, NO_NAME), (Scope::Pair, name), (Scope::Tap, name), (Scope::Site, site)]
            {
                self.tables.row(scope, (name, NO_NAME)).merge(aggregate);
            }
        }
        self.tables
    }
}

/// Adds the record once to each place, a tap or a site, that saw it, with the directions seen there.
#[inline(always)]
fn add_places(
    table: &mut Table<Aggregate>,
    record: &Record,
    terms: &[Terms; 2],
    place_of: impl Fn(TapId) -> NameId,
) {
    let is_among = |taps: &[TapId], place| taps.iter().any(|&tap| place_of(tap) == place);
    for (taps, earlier, terms) in
        [(&record.c2s.taps[..], &[][..], &terms[0]), (&record.s2c.taps, &record.c2s.taps, &terms[1])]
    {
        for (index, &tap) in taps.iter().enumerate() {
            let place = place_of(tap);
            if !is_among(&taps[..index], place) {
                let aggregate = table.row((place, NO_NAME));
                aggregate.traffic.add(terms);
                if !is_among(earlier, place) {
                    aggregate.add_connection(record);
                }
            }
        }
    }
    if !record.missing_taps.is_empty() {
        let mut places: SmallVec<[NameId; 8]> =
            record.missing_taps.iter().map(|&tap| place_of(tap)).collect();
        places.sort_unstable();
        places.dedup();
        places.into_iter().for_each(|place| table.row((place, NO_NAME)).made_partial += 1);
    }
}

fn add_links(links: &mut Table<LinkStats>, record: &Record, name: impl Fn(TapId) -> NameId) {
    for direction in [&record.c2s, &record.s2c] {
        if let (Some((up, down)), Some(lost @ 1..)) = (direction.lost_between, direction.lost_between_taps) {
            let link = LinkStats { lost: lost.into(), lossy_directions: 1, least_delay_us: None };
            links.row((name(up), name(down))).merge(&link);
        }
    }
    if let Some((out, back)) = record.rtt_taps.filter(|(out, back)| out != back) {
        for (from, to, delay_us) in [(out, back, record.server_rtt_us), (back, out, record.client_rtt_us)] {
            if delay_us.is_some() {
                links
                    .row((name(from), name(to)))
                    .merge(&LinkStats { least_delay_us: delay_us, ..LinkStats::default() });
            }
        }
    }
}
