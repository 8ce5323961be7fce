//! Many minutes' summaries in one file, so that a long report reads few.
//!
//! Sums merge. But reports also follow gaps, feeds and links from minute to minute, so a digest keeps those *events* in
//! their minutes. Of a stretch in which nothing changed, it keeps the beginning and the end.

use std::collections::BTreeMap;

use super::{HealthSample, LinkStats, RowKey, SampledShare, Summary, SummaryTables, Wanted, file};
use crate::FormatError;
use crate::layout::minute_of;

const MAGIC: &[u8] = b"crosstap digest";
const ALL_SECONDS: u64 = (1 << 60) - 1;

/// The sums as a summary file, and such a file for each minute that has events.
type DigestBody<'a> = (&'a [u8], Vec<(u64, &'a [u8])>);

/// A digest as it is read.
pub struct Digest {
    pub sums: Summary,
    /// The minutes that have events, in order. Events are absences, health, drops, what became of packets on links, and
    /// each link's loss in its worst minute.
    pub events: Vec<(u64, Summary)>,
}

impl Digest {
    /// `path` is where the file was found, and `wanted` chooses among the sums.
    pub fn decode(file: &[u8], path: &str, wanted: Wanted) -> Result<Digest, FormatError> {
        let (sums, events): DigestBody =
            postcard::from_bytes(file::unframe(MAGIC, file)?.1).map_err(FormatError::damaged)?;
        let read = |file, wanted| {
            let mut summary = Summary::default();
            summary.add_file(file, Some(path), wanted).map(|()| summary)
        };
        let events = events.into_iter().map(|(minute, file)| Ok((minute, read(file, Wanted::ALL)?)));
        Ok(Digest { sums: read(sums, wanted)?, events: events.collect::<Result<_, FormatError>>()? })
    }
}

/// Builds a digest from minutes, or from the digests of shorter spans, which must come in order. All keys are names of
/// `sums`.
#[derive(Default)]
pub struct DigestBuilder {
    sums: Summary,
    /// The events that are all kept. The first minute is here even if it has none.
    minutes: BTreeMap<u64, SummaryTables>,
    last_minute: u64,
    /// The last minute's events. They include the drops of all minutes, since reports only add those up.
    last: SummaryTables,
    samples: BTreeMap<RowKey, Samples>,
    fates: BTreeMap<RowKey, Fates>,
    /// Each link's worst minute, the first in which it lost the most, and that loss.
    worst: BTreeMap<RowKey, (u64, i64)>,
    has_moved_tap: bool,
}

impl DigestBuilder {
    pub fn with_minute(mut self, minute: u64, mut summary: Summary) -> DigestBuilder {
        summary.apply_debts();
        summary.tables.pauses.unseen = SampledShare::of_minute(minute, &summary).unseen;
        summary.tables.routes.date(minute);
        self.add_events(minute, &summary);
        self.add_sums(summary);
        self
    }

    pub fn with_digest(mut self, digest: Digest) -> DigestBuilder {
        digest.events.iter().for_each(|(minute, events)| self.add_events(*minute, events));
        self.add_sums(digest.sums);
        self
    }

    /// The digest's file. `None` if a tap changed its site, since a report must then be able to name the minute.
    pub fn encode(mut self, path: &str) -> Option<Vec<u8>> {
        if self.has_moved_tap {
            return None;
        }
        self.minutes.entry(self.last_minute).or_default().drops = self.last.drops;
        for (tap, samples) in self.samples {
            for sample in samples.finish() {
                self.minutes.entry(minute_of(sample.time)).or_default().health.row(tap).push(sample);
            }
        }
        for (link, fates) in self.fates {
            for (minute, fate) in fates.kept {
                *self.minutes.entry(minute).or_default().links.row(link) = fate;
            }
        }
        for (link, (minute, lost)) in self.worst {
            self.minutes.entry(minute).or_default().links.row(link).lost.0 = lost;
        }
        let site_of = |tap| self.sums.sites.get(&tap).copied();
        let encode = |tables| file::encode(tables, &self.sums.names, site_of, &BTreeMap::new(), &[]);
        let files = Vec::from_iter(self.minutes.values().map(encode));
        let events = self.minutes.keys().copied().zip(files.iter().map(Vec::as_slice)).collect();
        Some(file::frame::<DigestBody>(MAGIC, &(&self.sums.encode(&[path]), events)))
    }

    fn add_sums(&mut self, mut summary: Summary) {
        let own = self.sums.names.translate(&summary.names);
        let has_moved = |(&tap, &site)| self.sums.sites.get(&own(tap)).is_some_and(|&old| old != own(site));
        self.has_moved_tap |= summary.sites.iter().any(has_moved);
        let tables = &mut summary.tables;
        (tables.health, tables.drops) = Default::default();
        tables.links.rows.iter_mut().for_each(|(_, link)| (link.stops, link.unseen) = Default::default());
        // Its servers are of no use once there are more than a file has.
        self.sums.tables.servers.keep_within(0);
        self.sums.merge(&summary);
    }

    fn add_events(&mut self, minute: u64, summary: &Summary) {
        let (own, tables) = (self.sums.names.translate(&summary.names), &summary.tables);
        let own_key = |&(first, second): &RowKey| (own(first), own(second));
        if self.minutes.is_empty() || !tables.absences.rows.is_empty() {
            self.minutes.entry(minute).or_default().absences.merge(&tables.absences, &own);
        }
        self.last_minute = minute;
        for (tap, feeds) in &tables.drops.rows {
            let sums = self.last.drops.row(own_key(tap));
            feeds.iter().for_each(|(&feed, drops)| sums.entry(feed).or_default().add_later(drops));
        }
        for (tap, samples) in &tables.health.rows {
            let (kept, mut samples) = (self.samples.entry(own_key(tap)).or_default(), samples.clone());
            samples.sort_unstable();
            samples.into_iter().for_each(|sample| kept.push(sample));
        }
        for (link, stats) in &tables.links.rows {
            if stats.has_fates() {
                self.fates.entry(own_key(link)).or_default().push(minute, stats);
            }
        }
        for (ends, lost) in summary.link_losses() {
            let worst = self.worst.entry(ends.map(|end| self.sums.names.id(&end)).into()).or_default();
            if lost > worst.1 {
                *worst = (minute, lost);
            }
        }
    }
}

/// One tap's samples: those around each change of its totals, and the one with the most lag.
#[derive(Default)]
struct Samples {
    kept: Vec<HealthSample>,
    slowest: Option<HealthSample>,
}

impl Samples {
    fn push(&mut self, sample: HealthSample) {
        let state = |own: &HealthSample| (own.gap, own.refused, own.dropped, own.is_opening());
        if self.kept.last_chunk::<2>().is_some_and(|last| last.iter().all(|own| state(own) == state(&sample)))
        {
            self.kept.pop();
        }
        self.kept.push(sample);
        if self.slowest.is_none_or(|slowest| sample.lag > slowest.lag) {
            self.slowest = Some(sample);
        }
    }

    fn finish(mut self) -> Vec<HealthSample> {
        self.kept.extend(self.slowest.filter(|slowest| !self.kept.contains(slowest)));
        self.kept
    }
}

/// What became of packets on one link, by minute. A minute that shows it alive, between two that do, is left out.
#[derive(Default)]
struct Fates {
    kept: Vec<(u64, LinkStats)>,
    /// The link's first minute with a stop. It is always kept, since a stall means something else on a link that has
    /// never had a stop.
    first_with_stops: Option<u64>,
}

impl Fates {
    fn push(&mut self, minute: u64, link: &LinkStats) {
        if let [.., (_, before), (last_minute, last)] = &self.kept[..]
            && [before, last, link].into_iter().all(shows_life)
            && self.first_with_stops != Some(*last_minute)
        {
            self.kept.pop();
        }
        if !link.stops.is_empty() {
            self.first_with_stops.get_or_insert(minute);
        }
        let &LinkStats { crossed_seconds, stopped_seconds, bypassed, .. } = link;
        let (stops, unseen) = (link.stops.clone(), link.unseen.clone());
        self.kept.push((
            minute,
            LinkStats { crossed_seconds, stopped_seconds, bypassed, stops, unseen, ..LinkStats::default() },
        ));
    }
}

/// Whether packets crossed in this minute, and no dead spell can have begun in it.
fn shows_life(link: &LinkStats) -> bool {
    link.crossed_seconds == ALL_SECONDS
        || (link.crossed_seconds != 0
            && link.stops.is_empty()
            && link.stopped_seconds & !link.crossed_seconds == 0)
}
