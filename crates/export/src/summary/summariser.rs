//! Adds one worker's records to the tables of their minutes.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_record::{Direction, Record};
use smallvec::SmallVec;

use super::{Flow, Link, Merge, NO_NAME, NameId, Scope, Table, Tables, Tally, file};
use crate::Labels;

/// Tables larger than this are encoded, which makes them ten times smaller, and started afresh.
const TABLE_BYTES: usize = 1_500_000;
const RECORDS_BETWEEN_CHECKS: u32 = 256;

/// Keys are ids in [`Labels::names`].
#[derive(Default)]
pub struct Summariser {
    minutes: BTreeMap<u64, Tables>,
    /// A minute, and a summary file for it.
    encoded: Vec<(u64, Vec<u8>)>,
    encoded_bytes: usize,
    table_bytes: usize,
    records: u32,
}

impl Summariser {
    pub fn push(&mut self, minute: u64, record: &Record, labels: &Labels) {
        add_record(self.minutes.entry(minute).or_default(), record, labels);
        if self.records.is_multiple_of(RECORDS_BETWEEN_CHECKS) {
            self.table_bytes = self.minutes.values().map(Tables::memory_bytes).sum();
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

    fn encode(&mut self, labels: &Labels) {
        for (minute, tables) in std::mem::take(&mut self.minutes) {
            let site_of = |tap| labels.tap_id(labels.names().get(tap)?).map(|tap| labels.name_ids(tap).1);
            let file = file::encode(&tables, labels.names(), site_of, &[]);
            self.encoded_bytes += file.capacity();
            self.encoded.push((minute, file));
        }
        self.table_bytes = 0;
    }
}

fn add_record(tables: &mut Tables, record: &Record, labels: &Labels) {
    let whole = record.partial_reasons.is_empty();
    let flow_of = |direction| if whole { Flow::of(direction) } else { Flow::default() };
    let (c2s, s2c) = (flow_of(&record.c2s), flow_of(&record.s2c));
    let mut both = c2s.clone();
    both.merge(&s2c);
    let tap_name = |tap: TapId| labels.name_ids(tap).0;
    let site_name = |tap: TapId| labels.name_ids(tap).1;

    let mut add_whole = |scope: Scope, key| {
        let tally = tables.tallies[scope as usize].row(key);
        tally.add_connection(record);
        tally.flow.merge(&both);
    };
    add_whole(Scope::Total, (NO_NAME, NO_NAME));
    let name_at =
        |direction: &Direction, index| direction.taps.get(index).map_or(NO_NAME, |&tap| tap_name(tap));
    for out in 0..record.c2s.taps.len().max(1) {
        for back in 0..record.s2c.taps.len().max(1) {
            add_whole(Scope::Pair, (name_at(&record.c2s, out), name_at(&record.s2c, back)));
        }
    }
    if !labels.groups().names().is_empty() {
        let [client, server] = [record.client, record.server].map(|end| labels.groups().group_of(end.ip()));
        for group in client.into_iter().chain(server.filter(|_| server != client)) {
            add_whole(Scope::Group, (group.into(), NO_NAME));
        }
    }

    add_places(&mut tables.tallies[Scope::Tap as usize], record, [&c2s, &s2c], tap_name);
    add_places(&mut tables.tallies[Scope::Site as usize], record, [&c2s, &s2c], site_name);
    if whole {
        add_links(&mut tables.links, record, tap_name);
    }
}

/// Adds the record once to each place, a tap or a site, that saw it, with the directions seen there.
#[inline(always)]
fn add_places(
    table: &mut Table<Tally>,
    record: &Record,
    flows: [&Flow; 2],
    place_of: impl Fn(TapId) -> NameId,
) {
    let is_among = |taps: &[TapId], place| taps.iter().any(|&tap| place_of(tap) == place);
    for (taps, earlier, flow) in
        [(&record.c2s.taps[..], &[][..], flows[0]), (&record.s2c.taps, &record.c2s.taps, flows[1])]
    {
        for (index, &tap) in taps.iter().enumerate() {
            let place = place_of(tap);
            if !is_among(&taps[..index], place) {
                let tally = table.row((place, NO_NAME));
                tally.flow.merge(flow);
                if !is_among(earlier, place) {
                    tally.add_connection(record);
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

fn add_links(links: &mut Table<Link>, record: &Record, name: impl Fn(TapId) -> NameId) {
    for direction in [&record.c2s, &record.s2c] {
        if let (Some((up, down)), Some(lost @ 1..)) = (direction.lost_between, direction.lost_between_taps) {
            let link = Link { lost: lost.into(), lossy_directions: 1, least_delay_us: None };
            links.row((name(up), name(down))).merge(&link);
        }
    }
    if let Some((out, back)) = record.rtt_taps.filter(|(out, back)| out != back) {
        for (from, to, delay_us) in [(out, back, record.server_rtt_us), (back, out, record.client_rtt_us)] {
            if delay_us.is_some() {
                links
                    .row((name(from), name(to)))
                    .merge(&Link { least_delay_us: delay_us, ..Link::default() });
            }
        }
    }
}
