//! Finds the links that drop everything, by going through the summaries second by second.
//!
//! Silence proves nothing, since traffic may just have stopped, and one stalled connection may have reasons of its
//! own. A link is dead only if connections to several receivers stop on it together, and nothing crosses it or goes
//! round it. A second is judged from its own booking period and earlier ones, so a spell stays in the history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use crosstap_export::layout::{minute_of, minute_start};
use crosstap_export::summary::{LinkStats, Merge, Stops, Summary};
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, DEFAULT_COMMIT_INTERVAL, MINUTE, Micros, SECOND};

use crate::Query;
use crate::text::Value;

/// How far before a report's range the summaries are read, to learn what had died already.
pub const LOOK_BACK_MINUTES: u64 = 15;

/// Packets that were stopped in this many seconds, with none crossing in between, make a link dead.
const DEAD_SECONDS: u32 = 4;
/// Connections stop together if they do so within this time.
const TOGETHER: Micros = Micros::from_secs(10);
/// For so long after a booking period, some nodes' part of it may be in the sink and others' not.
const SETTLING: Micros = DEFAULT_COMMIT_INTERVAL.times(2).plus(SECOND);
/// A lossy mirror makes a few directions seem to have bypassed a dead link. After a route change, a few
/// stall because their receiver has gone. Only so clear a majority tells the two apart.
const STOPPED_PER_BYPASSED: u64 = 8;

/// A time in which a link dropped everything.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeadLink {
    pub since: CaptureTime,
    /// When packets got through again. `None` if none has been seen to.
    pub until: Option<CaptureTime>,
    pub up: String,
    pub down: String,
}

impl DeadLink {
    pub fn name(&self) -> String {
        format!("{}>{}", self.up, self.down)
    }

    pub fn note(&self) -> String {
        let time = |instant: CaptureTime| Value::Time(instant).for_table();
        let (name, since) = (self.name(), time(self.since));
        match self.until {
            Some(until) => format!("Link {name} was dead from {since} to {}.", time(until)),
            None => format!("Link {name} is dead: it has dropped everything since {since}."),
        }
    }

    pub fn doubtful_note(&self) -> String {
        format!(
            "Link {} may have died by {}. The summaries that would tell are missing, damaged or too far before the range.",
            self.name(),
            Value::Time(self.since).for_table()
        )
    }

    pub fn overlaps(&self, from: CaptureTime, to: CaptureTime) -> bool {
        self.since < to && self.until.is_none_or(|until| until > from)
    }
}

/// Finds dead links in the summaries of minutes, which must be added in order.
#[derive(Default)]
pub struct DeadLinkFinder {
    /// The present, whose summaries are still coming in.
    unsettled: Range<CaptureTime>,
    links: BTreeMap<(String, String), Watch>,
    sites: BTreeMap<String, String>,
    /// The minutes that lack a file.
    doubtful: Vec<Range<u64>>,
}

impl DeadLinkFinder {
    pub fn at(now: CaptureTime) -> DeadLinkFinder {
        let settled = now.saturating_sub(SETTLING);
        DeadLinkFinder { unsettled: settled.floor(BOOKING_PERIOD)..now, ..Default::default() }
    }

    /// What crossed a link in these minutes may be in a missing file, so no link is sure to have died in them.
    pub fn doubt(&mut self, minutes: impl IntoIterator<Item = Range<u64>>) {
        self.doubtful.extend(minutes);
    }

    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    /// The first of these minutes that lacks a file.
    pub fn first_doubtful(&self, minutes: &Range<u64>) -> Option<u64> {
        let overlapping =
            self.doubtful.iter().filter(|own| own.start.max(minutes.start) < own.end.min(minutes.end));
        overlapping.map(|own| own.start.max(minutes.start)).min()
    }

    pub fn add(&mut self, minute: u64, summary: &Summary) {
        self.doubt((summary.is_abandoned || !summary.problems.is_empty()).then_some(minute..minute + 1));
        let name = |id| summary.names.get(id).unwrap_or_default().to_owned();
        self.sites.extend(summary.sites.iter().map(|(&tap, &site)| (name(tap), name(site))));
        for ((up, down), link) in summary.tables.links.rows().iter().filter(|(_, link)| link.has_fates()) {
            let watch = self.links.entry((name(*up), name(*down))).or_default();
            for now in telling_seconds(link).map(|second| minute_start(minute) + second * SECOND) {
                watch.add_second(now, link, !self.unsettled.contains(&now));
            }
            if link.stopped_seconds != 0 {
                let absences = summary.tables.absences.rows().iter();
                let missing = absences.filter(|(_, own)| own.missing_seconds | own.behind_seconds != 0);
                watch.missing_taps.extend(missing.map(|&((tap, _), _)| name(tap)));
            }
        }
        self.end_spells_across_returned_taps(minute, summary);
    }

    /// While a tap is missing, its neighbours seem to have a link of their own. Nothing crosses that once the tap is back.
    fn end_spells_across_returned_taps(&mut self, minute: u64, summary: &Summary) {
        let crossed_seconds = |up: &str, down: &str| {
            let key = summary.names.find(up).zip(summary.names.find(down));
            key.and_then(|key| summary.tables.links.get(key)).map_or(0, |link| link.crossed_seconds)
        };
        for ((up, down), watch) in &mut self.links {
            let Some(since) =
                watch.spells.last().filter(|spell| spell.until.is_none()).map(|spell| spell.since)
            else {
                continue;
            };
            let ways =
                watch.missing_taps.iter().map(|tap| crossed_seconds(up, tap) & crossed_seconds(tap, down));
            let seconds = ways.fold(0, |all, own| all | own);
            let times = (0..60).filter(|second| seconds >> second & 1 == 1);
            if let Some(now) =
                times.map(|second| minute_start(minute) + second * SECOND).find(|&now| now > since)
            {
                watch.end_spell(now);
                (watch.silence, watch.missing_taps) =
                    (LinkSilence { start: now, ..Default::default() }, BTreeSet::new());
            }
        }
    }

    /// The dead links that a question is about, in the order in which they died: first the sure ones, and then those
    /// for which summaries are lacking.
    pub fn finish(&self, query: &Query) -> [Vec<DeadLink>; 2] {
        let passes =
            |filter: &Option<String>, name: Option<&String>| filter.is_none() || filter.as_ref() == name;
        let is_wanted =
            |tap: &String| passes(&query.tap, Some(tap)) && passes(&query.site, self.sites.get(tap));
        let is_whole = |spell: &DeadSpell| self.first_doubtful(&spell.evidence).is_none();
        let mut found = [Vec::new(), Vec::new()];
        for ((up, down), watch) in
            self.links.iter().filter(|((up, down), _)| is_wanted(up) || is_wanted(down))
        {
            // Connections that are stopped have begun to be. If no summary says when, the one that did is not there.
            let stall = watch.stall().filter(|stall| !(watch.has_stops && is_whole(stall)));
            let spells = watch.spells.iter().map(|spell| (spell, is_whole(spell)));
            for (&DeadSpell { since, until, .. }, is_sure) in spells.chain(stall.iter().zip([false])) {
                let link = DeadLink { since, until, up: up.clone(), down: down.clone() };
                if link.overlaps(minute_start(query.time.minutes().start), CaptureTime::MAX)
                    && passes(&query.link, Some(&link.name()))
                {
                    found[usize::from(!is_sure)].push(link);
                }
            }
        }
        found.iter_mut().for_each(|links| links.sort());
        found
    }
}

/// The seconds of a minute that can change a [`Watch`]. If nothing was stopped, those between two crossings cannot.
fn telling_seconds(link: &LinkStats) -> impl Iterator<Item = u64> {
    let is_calm = link.stops.is_empty() && link.stopped_seconds == 0;
    let first = link.crossed_seconds.trailing_zeros();
    let skipped = link
        .crossed_seconds
        .checked_ilog2()
        .filter(|&last| is_calm && last > first)
        .map_or(0..0, |last| first + 1..last);
    (0..skipped.start).chain(skipped.end..60).map(u64::from)
}

#[derive(Default)]
struct Watch {
    spells: Vec<DeadSpell>,
    /// The latest stops, with the seconds in which they began.
    recent: VecDeque<(CaptureTime, Stops)>,
    /// Whether any has been seen.
    has_stops: bool,
    /// The taps that had a gap, or were behind, in a minute in which it stopped packets.
    missing_taps: BTreeSet<String>,
    silence: LinkSilence,
}

struct DeadSpell {
    since: CaptureTime,
    until: Option<CaptureTime>,
    /// The minutes that showed it to have begun.
    evidence: Range<u64>,
}

/// What has happened since a packet last crossed.
#[derive(Default)]
struct LinkSilence {
    /// The second in which it did.
    start: CaptureTime,
    /// When connections to several receivers began to stop.
    stopped_since: Option<CaptureTime>,
    /// Counted from then on.
    stopped_seconds: u32,
    stopped_directions: u64,
    /// Those that are known only by their booking period count once it is over.
    bypassed_directions: u64,
    /// The first second in which packets were stopped while no receivers were known to have stopped together, and the
    /// number of such seconds.
    stalled: Option<(CaptureTime, u32)>,
}

impl Watch {
    /// The present silence, if it would be a spell but for its stops.
    fn stall(&self) -> Option<DeadSpell> {
        let LinkSilence { start, stopped_since, stalled, .. } = self.silence;
        let (since, _) =
            stalled.filter(|&(_, seconds)| seconds >= DEAD_SECONDS && stopped_since.is_none())?;
        Some(DeadSpell { since, until: None, evidence: minute_of(start)..minute_of(since) + 1 })
    }

    fn add_second(&mut self, now: CaptureTime, link: &LinkStats, is_settled: bool) {
        let second = now.since_zero() % MINUTE / SECOND;
        let has_crossed = link.crossed_seconds >> second & 1 == 1;
        // Two taps' clocks can put the last crossing into the second after the stops.
        let kept = if has_crossed { SECOND } else { TOGETHER };
        self.recent.retain(|&(since, _)| since + kept >= now);
        if has_crossed {
            self.end_spell(now);
            let stopped_directions = self.recent.iter().map(|(_, stops)| u64::from(stops.directions)).sum();
            self.silence = LinkSilence { start: now, stopped_directions, ..LinkSilence::default() };
        }
        let silence = &mut self.silence;
        if let Some(stops) = link.stops.get(&(second as u8)) {
            silence.stopped_directions += u64::from(stops.directions);
            self.recent.push_back((now, stops.clone()));
            self.has_stops = true;
        }
        let mut together = Stops::default();
        self.recent.iter().for_each(|(_, stops)| together.merge(stops));
        if together.has_several_receivers() {
            silence.stopped_since.get_or_insert(self.recent[0].0.max(silence.start));
        }

        // What a lossy mirror missed before the last crossing says nothing of the time since.
        if let Some(&directions) = link.unseen.get(&(second as u8)).filter(|_| !has_crossed) {
            silence.bypassed_directions += u64::from(directions);
        }
        let bypassed_now = u64::from(link.bypassed[(now.since_zero() % MINUTE / BOOKING_PERIOD) as usize]);
        // Older summaries do not say in which second of their period the directions began to go round.
        let period = now.floor(BOOKING_PERIOD).since_zero() % MINUTE / SECOND;
        let first_round = link.unseen.range(period as u8..(period + BOOKING_PERIOD.as_secs()) as u8).next();
        let has_begun = first_round.is_none_or(|(&first, _)| u64::from(first) <= second);
        let bypassed = silence.bypassed_directions + if has_begun { bypassed_now } else { 0 };
        if now + SECOND == now.floor(BOOKING_PERIOD) + BOOKING_PERIOD {
            silence.bypassed_directions = bypassed;
        }
        if bypassed > 0 && bypassed * STOPPED_PER_BYPASSED >= silence.stopped_directions {
            silence.stalled = None;
            self.end_spell(now);
        } else if link.stopped_seconds >> second & 1 == 1 && is_settled && !has_crossed {
            let Some(since) = silence.stopped_since else {
                silence.stalled.get_or_insert((now, 0)).1 += 1;
                return;
            };
            silence.stopped_seconds += 1;
            if silence.stopped_seconds == DEAD_SECONDS {
                let evidence = minute_of(since)..minute_of(now) + 1;
                self.spells.push(DeadSpell { since, until: None, evidence });
            }
        }
    }

    fn end_spell(&mut self, now: CaptureTime) {
        if let Some(spell) = self.spells.last_mut() {
            spell.until.get_or_insert(now);
        }
    }
}
