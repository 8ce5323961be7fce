//! The summary file: a magic word, a version byte, a postcard [`FileBody`], and a CRC-32 of all that.

use std::collections::BTreeMap;

use crosstap_timing::{CaptureTime, SignedMicros};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::append::{PLAIN_DATA, append, at_once, compress, each_at_once};
use super::extended::Extended;
use super::version_1::{AggregateV1, LinkStatsV1};
use super::version_2::LinkStatsV2;
use super::{
    Aggregate, HealthSample, LinkStats, Merge, NO_NAME, NameId, NameTable, Pauses, Revisions, RowKey, SCOPES,
    Scope, Summary, SummaryTable, SummaryTables, Wanted,
};
use crate::{ExportFile, FormatError, Labels, layout};

const MAGIC: &[u8] = b"crosstap summary";
const VERSION: u8 = 7;

/// Each table is a series of postcard (key, row) pairs, so a reader skips the ones it does not want.
/// Keys are positions in `names` plus one, or zero for no name.
#[derive(Serialize, Deserialize)]
struct FileBody<'a> {
    /// The file's own path in the sink, which older files lack. In a roll-up, the names of the files that it stands for
    /// follow.
    covers: Vec<&'a str>,
    names: Vec<&'a str>,
    sites: Vec<RowKey>,
    #[serde(serialize_with = "each_at_once")]
    aggregates: [&'a [u8]; SCOPES],
    #[serde(serialize_with = "at_once")]
    links: &'a [u8],
    health: &'a [u8],
    /// A tap's name, and what was taken off its timestamps. Version 1 ends before it.
    clock_corrections: Vec<(NameId, SignedMicros)>,
    absences: &'a [u8],
    /// Version 2 has one more table after it, which is not read.
    #[serde(serialize_with = "at_once")]
    servers: &'a [u8],
    #[serde(skip)]
    later: LaterTables<'a>,
    #[serde(skip)]
    newest: NewestTables<'a>,
    /// Says how to read the rows.
    #[serde(skip)]
    version: u8,
}

/// The tables that follow the others since version 4.
#[derive(Default, Serialize, Deserialize)]
struct LaterTables<'a> {
    drops: &'a [u8],
    #[serde(serialize_with = "each_at_once")]
    round_trips: [&'a [u8]; SCOPES],
    victims: &'a [u8],
    missed_bytes: &'a [u8],
    /// A number stands in place of each key. It can have 100,000 rows, mostly of zeros, so it is compressed with zstd.
    systems: &'a [u8],
    pauses: Option<Box<Pauses>>,
}

/// The tables that follow those since version 6. An earlier file has the defaults.
#[derive(Default, Serialize, Deserialize)]
struct NewestTables<'a> {
    precedes_version_5: bool,
    revisions: &'a [u8],
    nats: &'a [u8],
    nat_taps: &'a [u8],
    paired: &'a [u8],
    suspects: &'a [u8],
    #[serde(serialize_with = "at_once")]
    routes: &'a [u8],
    #[serde(serialize_with = "at_once")]
    cuts: &'a [u8],
}

pub fn summary_path(minute: u64, name: &str) -> String {
    format!("{}/{name}.summary", layout::minute_folder(layout::SUMMARIES, minute))
}

/// A commit's summary of a minute, from those that its workers have just encoded.
pub fn commit_file(minute: u64, name: &str, files: Vec<Vec<u8>>) -> ExportFile {
    const JUST_ENCODED: &str = "a summary decodes as it was encoded";
    let path = summary_path(minute, name);
    let bytes = if let [file] = &files[..] {
        FileBody { covers: vec![&path], ..decode(file).expect(JUST_ENCODED) }.encode()
    } else {
        let mut summary = Summary::default();
        files.iter().for_each(|file| summary.add_file(file, None, Wanted::ALL).expect(JUST_ENCODED));
        summary.encode(&[&path])
    };
    ExportFile { path, bytes: bytes.into() }
}

/// The names of the files that a roll-up stands for. Refuses one that was made for another minute.
pub fn covers(file: &[u8], minute: u64) -> Result<Vec<&str>, FormatError> {
    let FileBody { mut covers, mut health, .. } = decode(file)?;
    let folder = |minute| layout::minute_folder(layout::SUMMARIES, minute);
    let mut own = covers.first().and_then(|path| path.rsplit_once('/')).map(|(folder, _)| folder.to_owned());
    if own.is_some() {
        covers.remove(0);
    }
    // Before version 3, only its samples tell.
    while own.is_none() && !health.is_empty() {
        let ((_, samples), rest): ((RowKey, Vec<HealthSample>), _) =
            postcard::take_from_bytes(health).map_err(FormatError::damaged)?;
        (own, health) = (samples.first().map(|sample| folder(layout::minute_of(sample.time))), rest);
    }
    match own.filter(|own| *own != folder(minute)) {
        Some(own) => Err(FormatError::Moved(format!("a roll-up in {own}"))),
        None => Ok(covers),
    }
}

impl Summary {
    /// Encodes the summary as a file that stands for no records.
    pub fn health_file(&self, name: &str, minute: u64) -> ExportFile {
        let path = summary_path(minute, &format!("{name}.health"));
        ExportFile { bytes: self.encode(&[&path]).into(), path }
    }

    pub fn encode(&self, covers: &[&str]) -> Vec<u8> {
        encode(
            &self.tables,
            &self.names,
            |tap| self.sites.get(&tap).copied(),
            &self.clock_corrections,
            covers,
        )
    }

    fn last_sample(&self) -> Option<CaptureTime> {
        self.tables.health.rows().iter().flat_map(|(_, samples)| samples).map(|own| own.time).max()
    }

    /// Adds the file's rows. `path` is where a commit's file was found.
    pub fn add_file(&mut self, file: &[u8], path: Option<&str>, wanted: Wanted) -> Result<(), FormatError> {
        let contents = decode(file)?;
        path.map_or(Ok(()), |path| FormatError::check_path(contents.covers.first().copied(), path))?;
        let ids: Vec<NameId> =
            [NO_NAME].into_iter().chain(contents.names.iter().map(|name| self.names.id(name))).collect();
        for key in contents.sites {
            let (tap, site) = own_key(key, &ids)?;
            self.sites.insert(tap, site);
        }
        let is_wanted = |scope| match wanted.scope {
            Some(wanted) => wanted as usize == scope,
            None => wanted.pairs || scope != Scope::Pair as usize,
        };
        let add_aggregates = |table: &mut SummaryTable<Aggregate>, rows| match contents.version {
            1 => add_rows_as(table, rows, &ids, <AggregateV1>::into),
            version => add_extended_rows(table, rows, &ids, version),
        };
        for (scope, (table, rows)) in self.tables.aggregates.iter_mut().zip(contents.aggregates).enumerate() {
            if is_wanted(scope) || scope == Scope::Tap as usize {
                add_aggregates(table, rows)?;
            }
        }
        if wanted.links {
            let (table, rows) = (&mut self.tables.links, contents.links);
            match contents.version {
                1 => add_rows_as(table, rows, &ids, <LinkStatsV1>::into)?,
                2 => {
                    add_rows_as(table, rows, &ids, |old: LinkStatsV2| LinkStats::from(old).with(None, None))?
                }
                4 => add_rows_as(table, rows, &ids, |(row, segments)| LinkStats { segments, ..row })?,
                version => add_extended_rows(table, rows, &ids, version)?,
            }
        }
        // A minute's files come in any order, and the corrections of its latest sample count.
        let sampled = self.last_sample();
        add_rows(&mut self.tables.health, contents.health, &ids)?;
        let is_latest = self.last_sample() > sampled;
        for (place, correction) in contents.clock_corrections {
            let known = self.clock_corrections.entry(own_key((place, 0), &ids)?.0).or_insert(correction);
            *known = if is_latest { correction } else { *known };
        }
        add_rows(&mut self.tables.missed_bytes, contents.later.missed_bytes, &ids)?;
        add_rows(&mut self.tables.drops, contents.later.drops, &ids)?;
        add_rows(&mut self.tables.nats, contents.newest.nats, &ids)?;
        add_rows(&mut self.tables.nat_taps, contents.newest.nat_taps, &ids)?;
        let own = |place| ids.get(place as usize).copied().unwrap_or(NO_NAME);
        self.tables.suspects.add_encoded(contents.newest.suspects, own).map_err(FormatError::damaged)?;
        if wanted.links || is_wanted(Scope::Group as usize) {
            self.tables.paired.add_encoded(contents.newest.paired, own).map_err(FormatError::damaged)?;
        }
        contents.later.pauses.iter().for_each(|pauses| self.tables.pauses.merge(pauses));
        for (scope, (table, rows)) in
            self.tables.round_trips.iter_mut().zip(contents.later.round_trips).enumerate()
        {
            if is_wanted(scope) {
                add_rows(table, rows, &ids)?;
            }
        }
        if is_wanted(Scope::System as usize) {
            add_systems(&mut self.tables.systems, contents.later.systems, contents.version)?;
        }
        if contents.version > 6 {
            add_rows(&mut self.tables.absences, contents.absences, &ids)?;
        } else if contents.version > 2 {
            add_rows_as(&mut self.tables.absences, contents.absences, &ids, <(u64, bool, bool, u64)>::into)?;
        } else {
            add_rows_as(&mut self.tables.absences, contents.absences, &ids, <(u64, bool)>::into)?;
            // Once merged, the records that a gap of version 1 made partial cannot be told from later ones.
            let mut taps = SummaryTable::default();
            add_aggregates(&mut taps, contents.aggregates[Scope::Tap as usize])?;
            for (tap, _) in taps.rows.iter().filter(|(_, row)| row.has_version_1 && row.made_partial > 0) {
                self.tables.absences.row(*tap).has_untimed_gap = true;
            }
        }
        let has_traffic = !contents.aggregates[Scope::Tap as usize].is_empty();
        self.tables.precedes_version_5 |=
            contents.newest.precedes_version_5 || (contents.version < 5 && has_traffic);
        match contents.version {
            6.. => self
                .tables
                .routes
                .add_encoded(contents.newest.routes, wanted, own)
                .map_err(FormatError::damaged)?,
            _ => self.tables.routes.has_uncounted |= has_traffic,
        }
        if wanted.revisions && contents.version > 5 {
            let revisions = postcard::from_bytes(contents.newest.revisions).map_err(FormatError::damaged)?;
            self.tables.revisions.merge(&revisions, |key| own_key(key, &ids).unwrap_or((NO_NAME, NO_NAME)));
        }
        if wanted.cuts {
            self.tables.cuts.add_encoded(contents.newest.cuts, own)?;
        }
        if wanted.servers {
            self.tables.servers.keep_within(wanted.server_bytes);
            self.tables.servers.add_encoded(contents.servers).map_err(FormatError::damaged)?;
        }
        if wanted.servers && contents.version > 3 {
            self.tables.victims.add_encoded(contents.later.victims).map_err(FormatError::damaged)?;
        }
        Ok(())
    }
}

/// Encodes tables whose keys are ids in [`Labels::names`].
pub(super) fn encode_labelled(tables: &SummaryTables, labels: &Labels) -> Vec<u8> {
    let site_of = |tap| labels.tap_id(labels.names().get(tap)?).map(|tap| labels.name_ids(tap).site);
    encode(tables, labels.names(), site_of, labels.clock_corrections(), &[])
}

/// Writes only the names that the tables use.
pub(super) fn encode(
    tables: &SummaryTables,
    names: &NameTable,
    site_of: impl Fn(NameId) -> Option<NameId>,
    clock_corrections: &BTreeMap<NameId, SignedMicros>,
    covers: &[&str],
) -> Vec<u8> {
    let mut used = UsedNames { places: vec![0; names.list.len()], ids: Vec::new() };
    let aggregates = tables.aggregates.each_ref().map(|table| encode_rows(table, &mut used, Extended::more));
    let links = encode_rows(&tables.links, &mut used, Extended::more);
    let health = encode_rows(&tables.health, &mut used, |_| ());
    let absences = encode_rows(&tables.absences, &mut used, |_| ());
    let drops = encode_rows(&tables.drops, &mut used, |_| ());
    let missed_bytes = encode_rows(&tables.missed_bytes, &mut used, |_| ());
    let round_trips = tables.round_trips.each_ref().map(|table| encode_rows(table, &mut used, |_| ()));
    let nats = encode_rows(&tables.nats, &mut used, |_| ());
    let nat_taps = encode_rows(&tables.nat_taps, &mut used, |_| ());
    let paired = tables.paired.encode(|id| used.key((id, NO_NAME)).0).expect(PLAIN_DATA);
    let suspects = tables.suspects.encode(|id| used.key((id, NO_NAME)).0).expect(PLAIN_DATA);
    let cuts = tables.cuts.encode(|id| used.key((id, NO_NAME)).0);
    let routes = tables.routes.encode(|id| used.key((id, NO_NAME)).0).expect(PLAIN_DATA);
    let mut revisions = Revisions::default();
    revisions.merge(&tables.revisions, |key| used.key(key));
    let revisions = postcard::to_stdvec(&revisions).expect(PLAIN_DATA);
    let taps: Vec<RowKey> = used.ids.iter().filter_map(|&tap| Some((tap, site_of(tap)?))).collect();
    let contents = FileBody {
        covers: covers.to_vec(),
        clock_corrections: clock_corrections
            .iter()
            .map(|(&tap, &duration)| (used.key((tap, NO_NAME)).0, duration))
            .collect(),
        sites: taps.into_iter().map(|key| used.key(key)).collect(),
        names: used.ids.iter().filter_map(|&id| names.get(id)).collect(),
        aggregates: aggregates.each_ref().map(Vec::as_slice),
        links: &links,
        health: &health,
        absences: &absences,
        servers: &tables.servers.encode().expect(PLAIN_DATA),
        later: LaterTables {
            drops: &drops,
            missed_bytes: &missed_bytes,
            round_trips: round_trips.each_ref().map(Vec::as_slice),
            victims: &tables.victims.encode().expect(PLAIN_DATA),
            systems: &encode_systems(&tables.systems),
            pauses: (tables.pauses != Pauses::default()).then(|| tables.pauses.clone().into()),
        },
        newest: NewestTables {
            precedes_version_5: tables.precedes_version_5,
            revisions: &revisions,
            nats: &nats,
            nat_taps: &nat_taps,
            paired: &paired,
            suspects: &suspects,
            routes: &routes,
            cuts: &cuts,
        },
        version: VERSION,
    };
    contents.encode()
}

impl FileBody<'_> {
    fn encode(&self) -> Vec<u8> {
        frame(MAGIC, &(self, &self.later, &self.newest))
    }
}

/// Puts `contents` between a magic word with the version, and a checksum.
pub(super) fn frame<T: Serialize>(magic: &[u8], contents: &T) -> Vec<u8> {
    let mut file = append(contents, [magic, &[VERSION]].concat()).expect(PLAIN_DATA);
    file.extend_from_slice(&crc32fast::hash(&file).to_le_bytes());
    file.shrink_to_fit();
    file
}

/// A sound file's version and contents.
pub(super) fn unframe<'a>(magic: &[u8], file: &'a [u8]) -> Result<(u8, &'a [u8]), FormatError> {
    let (checked, checksum) =
        file.split_last_chunk().ok_or_else(|| FormatError::damaged("it is too short"))?;
    match checked.strip_prefix(magic) {
        Some([1..=VERSION, ..]) if crc32fast::hash(checked) != u32::from_le_bytes(*checksum) => {
            Err(FormatError::damaged("its checksum is wrong"))
        }
        Some([version @ 1..=VERSION, contents @ ..]) => Ok((*version, contents)),
        Some([version, ..]) => Err(FormatError::Version(version.to_string())),
        _ => Err(FormatError::damaged("it is not a summary")),
    }
}

fn encode_systems(table: &SummaryTable<Aggregate>) -> Vec<u8> {
    if table.rows.is_empty() {
        return Vec::new();
    }
    let add_row = |out, ((number, _), row): &(RowKey, Aggregate)| {
        append(&(number, row, row.more()), out).expect(PLAIN_DATA)
    };
    compress(&table.rows.iter().fold(Vec::new(), add_row))
}

fn add_systems(
    table: &mut SummaryTable<Aggregate>,
    compressed: &[u8],
    version: u8,
) -> Result<(), FormatError> {
    if compressed.is_empty() {
        return Ok(());
    }
    let mut rows = &zstd::decode_all(compressed).map_err(FormatError::damaged)?[..];
    while !rows.is_empty() {
        let ((number, row), rest): ((_, Aggregate), _) =
            postcard::take_from_bytes(rows).map_err(FormatError::damaged)?;
        let (row, rest) = row.completed(rest, version).map_err(FormatError::damaged)?;
        table.row((number, NO_NAME)).merge(&row);
        rows = rest;
    }
    Ok(())
}

struct UsedNames {
    /// Each name's number in the file, or zero if it is unused.
    places: Vec<u32>,
    ids: Vec<NameId>,
}

impl UsedNames {
    fn key(&mut self, key: RowKey) -> RowKey {
        let mut place = |id: NameId| {
            let Some(place) = self.places.get_mut(id as usize) else { return 0 };
            if *place == 0 {
                self.ids.push(id);
                *place = self.ids.len() as u32;
            }
            *place
        };
        (place(key.0), place(key.1))
    }
}

/// `more` gives what follows each row.
fn encode_rows<V: Serialize, M: Serialize>(
    table: &SummaryTable<V>,
    used: &mut UsedNames,
    more: impl Fn(&V) -> M,
) -> Vec<u8> {
    let add_row =
        |out, (key, row): &(RowKey, V)| append(&(used.key(*key), row, more(row)), out).expect(PLAIN_DATA);
    table.rows.iter().fold(Vec::new(), add_row)
}

fn decode(file: &[u8]) -> Result<FileBody<'_>, FormatError> {
    match unframe(MAGIC, file)? {
        (version @ 6.., contents) => {
            let (body, later, newest) = postcard::from_bytes(contents).map_err(FormatError::damaged)?;
            Ok(FileBody { later, newest, version, ..body })
        }
        (version @ (4 | 5), contents) => {
            let (body, later) = postcard::from_bytes(contents).map_err(FormatError::damaged)?;
            Ok(FileBody { later, version, ..body })
        }
        (version @ (2 | 3), contents) => {
            Ok(FileBody { version, ..postcard::from_bytes(contents).map_err(FormatError::damaged)? })
        }
        (_, contents) => {
            let (covers, names, sites, aggregates, links, health) =
                postcard::from_bytes(contents).map_err(FormatError::damaged)?;
            Ok(FileBody {
                covers,
                names,
                sites,
                aggregates,
                links,
                health,
                clock_corrections: Vec::new(),
                absences: &[],
                servers: &[],
                later: LaterTables::default(),
                newest: NewestTables::default(),
                version: 1,
            })
        }
    }
}

fn add_rows<V>(table: &mut SummaryTable<V>, rows: &[u8], ids: &[NameId]) -> Result<(), FormatError>
where
    V: Merge + DeserializeOwned,
{
    add_rows_as(table, rows, ids, std::convert::identity)
}

fn add_extended_rows<V: Extended>(
    table: &mut SummaryTable<V>,
    mut rows: &[u8],
    ids: &[NameId],
    version: u8,
) -> Result<(), FormatError> {
    while !rows.is_empty() {
        let ((key, row), rest) =
            postcard::take_from_bytes::<(RowKey, V)>(rows).map_err(FormatError::damaged)?;
        let (row, rest) = row.completed(rest, version).map_err(FormatError::damaged)?;
        table.row(own_key(key, ids)?).merge(&row);
        rows = rest;
    }
    Ok(())
}

/// Adds rows that are stored as `S`, and converts each.
fn add_rows_as<S: DeserializeOwned, V: Merge>(
    table: &mut SummaryTable<V>,
    mut rows: &[u8],
    ids: &[NameId],
    convert: impl Fn(S) -> V,
) -> Result<(), FormatError> {
    while !rows.is_empty() {
        let ((key, row), rest) =
            postcard::take_from_bytes::<(RowKey, S)>(rows).map_err(FormatError::damaged)?;
        table.row(own_key(key, ids)?).merge(&convert(row));
        rows = rest;
    }
    Ok(())
}

fn own_key((first, second): RowKey, ids: &[NameId]) -> Result<RowKey, FormatError> {
    let id = |place| ids.get(place as usize).copied();
    id(first).zip(id(second)).ok_or_else(|| FormatError::damaged("a row has no name"))
}
