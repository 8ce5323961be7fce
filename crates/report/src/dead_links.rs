//! Finds the links that drop everything, by going through the summaries second by second.
//!
//! Silence proves nothing, since traffic may just have stopped. A link is dead only if packets keep being sent
//! into it, the tap at its far end is there and shows none of them, and they do not arrive another way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use crosstap_export::layout::MINUTE_US;
use crosstap_export::summary::{AddressHash, LinkStats, NO_NAME, Onward, Sample, Seen, Summary};
use crosstap_timing::{BOOKING_PERIOD_US, DEFAULT_COMMIT_INTERVAL_US, DEFAULT_IDLE_TIMEOUT_US};

use crate::Query;
use crate::text::Value;
use crate::witnesses::Witnesses;

/// How far before a report's range the summaries are read, to learn the links and what had died already.
pub const LOOK_BACK_MINUTES: u64 = 15;

const SECOND_US: u64 = 1_000_000;
/// Packets that were stopped in this many seconds, with none crossing in between, make a link dead.
const DEAD_SECONDS: u32 = 4;
/// The same behind a tap. A short connection without a link is booked only as it closes, and may yet show that
/// something got through.
const DEAD_SECONDS_BEHIND_A_TAP: u32 =
    ((DEFAULT_IDLE_TIMEOUT_US + DEFAULT_COMMIT_INTERVAL_US) / SECOND_US) as u32;
/// For so long after a booking period, some nodes' part of it may be in the sink and others' not.
const SETTLING_US: u64 = 2 * DEFAULT_COMMIT_INTERVAL_US + SECOND_US;
/// A lossy mirror makes a few directions seem to have bypassed a dead link. After a route change, a few
/// stall because their receiver has gone. Only so clear a majority tells the two apart.
const STOPPED_PER_BYPASSED: u64 = 8;
/// A link's receivers are remembered from so many of its latest minutes with traffic.
const MINUTES_OF_RECEIVERS: usize = 10;
/// Fewer handshakes than this fail every day, and may have been on another route to the same receiver.
const STOPPED_HANDSHAKES: u32 = 3;

/// A time in which a link dropped everything.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeadLink {
    pub since_us: u64,
    /// `None` if nothing has been seen to get through since.
    pub until_us: Option<u64>,
    pub up: String,
    /// `None` if no packet is known to have reached a further tap before.
    pub down: Option<String>,
}

impl DeadLink {
    pub fn name(&self) -> String {
        format!("{}>{}", self.up, self.down.as_deref().unwrap_or("?"))
    }

    pub fn note(&self) -> String {
        let time = |time_us: u64| Value::Time(time_us as i64).for_table();
        let subject = match self.down {
            Some(_) => format!("Link {}", self.name()),
            None => format!("Link {} (somewhere behind {})", self.name(), self.up),
        };
        match self.until_us {
            Some(until_us) => {
                format!("{subject} was dead from {} to {}.", time(self.since_us), time(until_us))
            }
            None => format!("{subject} is dead: it has dropped everything since {}.", time(self.since_us)),
        }
    }

    pub fn overlaps(&self, from_us: u64, to_us: u64) -> bool {
        self.since_us < to_us && self.until_us.is_none_or(|until_us| until_us > from_us)
    }
}

/// Give it the minutes in order.
#[derive(Default)]
pub struct DeadLinkFinder {
    /// The present, whose summaries are still coming in.
    unsettled_us: Range<u64>,
    links: BTreeMap<(String, String), Link>,
    /// By tap: the way behind it as a whole.
    beyond: BTreeMap<String, Watch>,
    sites: BTreeMap<String, String>,
}

impl DeadLinkFinder {
    pub fn at(now_us: u64) -> DeadLinkFinder {
        let settled_us = now_us.saturating_sub(SETTLING_US);
        DeadLinkFinder {
            unsettled_us: settled_us - settled_us % BOOKING_PERIOD_US..now_us,
            ..Default::default()
        }
    }

    pub fn add(&mut self, minute: u64, summary: &Summary) {
        let (tables, name) = (&summary.tables, |id| summary.names.get(id).unwrap_or_default().to_owned());
        for ((up, down), _) in
            tables.links.rows().iter().filter(|(_, link)| link.crossed_seconds | link.stopped_seconds != 0)
        {
            self.links.entry((name(*up), name(*down))).or_default();
        }
        self.sites.extend(summary.sites.iter().map(|(&tap, &site)| (name(tap), name(site))));
        let is_unsettled =
            |second: &u64| self.unsettled_us.contains(&(minute * MINUTE_US + second * SECOND_US));
        let unsettled =
            (0..MINUTE_US / SECOND_US).filter(is_unsettled).fold(0, |seconds, second| seconds | 1 << second);
        let (no_link, nothing) = (LinkStats::default(), Onward::default());
        for ((up, down), link) in &mut self.links {
            let [up, down] = [up, down].map(|tap| summary.names.find(tap));
            let stats = up.zip(down).and_then(|key| tables.links.get(key)).unwrap_or(&no_link);
            let onward = [up, down]
                .map(|tap| tap.and_then(|tap| tables.onward.get((tap, NO_NAME))).unwrap_or(&nothing));
            let absence = down.and_then(|tap| tables.absences.get((tap, NO_NAME)));
            let missing =
                absence.map_or(0, |absence| if absence.retired { u64::MAX } else { absence.missing_seconds });
            link.add(minute, stats, onward, missing | unsettled);
        }

        let mut crossed = BTreeMap::new();
        for ((up, _), link) in tables.links.rows() {
            *crossed.entry(*up).or_default() |= link.crossed_seconds;
        }
        for &((tap, _), ref onward) in tables.onward.rows() {
            let crossed = onward.carried_seconds | crossed.remove(&tap).unwrap_or(0);
            self.beyond.entry(name(tap)).or_default().add(
                minute,
                &Evidence { crossed, unheard: onward.unheard, ..Evidence::default() },
                DEAD_SECONDS_BEHIND_A_TAP,
            );
        }
        for (tap, crossed) in crossed {
            self.beyond.entry(name(tap)).or_default().add(
                minute,
                &Evidence { crossed, ..Evidence::default() },
                DEAD_SECONDS_BEHIND_A_TAP,
            );
        }
    }

    /// Those that a question is about, in the order in which they died.
    pub fn finish(self, query: &Query) -> Vec<DeadLink> {
        let dead = |up: String, down: Option<String>, watch: Watch| {
            watch.spells.into_iter().map(move |(since_us, until_us)| DeadLink {
                since_us,
                until_us,
                up: up.clone(),
                down: down.clone(),
            })
        };
        let known: BTreeSet<_> = self.links.keys().cloned().collect();
        let mut found: Vec<_> =
            self.links.into_iter().flat_map(|((up, down), link)| dead(up, Some(down), link.watch)).collect();
        let unexplained = |vague: &DeadLink| {
            let is_behind = |link: &&DeadLink| {
                link.up == vague.up || known.contains(&(vague.up.clone(), link.up.clone()))
            };
            !found
                .iter()
                .filter(is_behind)
                .any(|link| link.overlaps(vague.since_us, vague.until_us.unwrap_or(u64::MAX)))
        };
        let vague = self.beyond.into_iter().flat_map(|(tap, watch)| dead(tap, None, watch));
        let vague: Vec<_> = vague.filter(unexplained).collect();
        found.extend(vague);
        let passes =
            |filter: &Option<String>, name: Option<&String>| filter.is_none() || filter.as_ref() == name;
        let is_wanted =
            |tap: &String| passes(&query.tap, Some(tap)) && passes(&query.site, self.sites.get(tap));
        found.retain(|link| {
            link.overlaps(query.time.minutes().start * MINUTE_US, u64::MAX)
                && (is_wanted(&link.up) || link.down.as_ref().is_some_and(is_wanted))
                && passes(&query.link, Some(&link.name()))
        });
        found.sort();
        found
    }
}

#[derive(Default)]
struct Link {
    receivers: VecDeque<Sample>,
    watch: Watch,
}

impl Link {
    /// `missing` are the seconds in which nothing can be concluded from the downstream tap's silence.
    fn add(&mut self, minute: u64, stats: &LinkStats, [up, down]: [&Onward; 2], missing: u64) {
        if !stats.receivers.entries().is_empty() {
            self.receivers.push_front(stats.receivers.clone());
            self.receivers.truncate(MINUTES_OF_RECEIVERS);
        }
        let known: BTreeSet<_> =
            self.receivers.iter().flat_map(Sample::entries).map(|entry| entry.0).collect();
        // A handshake that the downstream tap showed too was stopped further on.
        let stopped_here = |&(hash, seen): &(AddressHash, Seen)| {
            let further = down.stopped.seconds_of(hash).filter(|_| known.contains(&hash))?;
            Some((hash, Seen { seconds: seen.seconds & !further & !missing, ..seen }))
        };
        let evidence = Evidence {
            handshakes: up.stopped.entries().iter().filter_map(stopped_here).collect(),
            unheard: Seen::default(),
            crossed: stats.crossed_seconds,
            stopped: stats.stopped_seconds & !missing,
            delivered: seconds_of(&up.delivered, |hash| known.contains(&hash)) & !missing,
            bypassed: stats.bypassed_seconds & !missing,
            stopped_directions: stats.stopped,
            bypassed_directions: stats.bypassed,
            stopped_since_us: stats.stopped_since_us,
        };
        self.watch.add(minute, &evidence, DEAD_SECONDS);
    }
}

fn seconds_of(sample: &Sample, is_wanted: impl Fn(AddressHash) -> bool) -> u64 {
    sample.entries().iter().filter(|entry| is_wanted(entry.0)).fold(0, |all, entry| all | entry.1.seconds)
}

/// One minute of one link. The first four have a bit for each second.
#[derive(Default)]
struct Evidence {
    crossed: u64,
    stopped: u64,
    /// A new connection reached one of its receivers without it.
    delivered: u64,
    bypassed: u64,
    /// Those that were stopped, by receiver.
    handshakes: Vec<(AddressHash, Seen)>,
    /// Behind a tap, where no receivers are known: the SYN-ACKs that did not arrive.
    unheard: Seen,
    stopped_directions: u64,
    bypassed_directions: u64,
    stopped_since_us: Option<u64>,
}

#[derive(Default)]
struct Watch {
    /// Since when, and until when.
    spells: Vec<(u64, Option<u64>)>,
    silence: Silence,
    witnesses: Witnesses,
}

/// What has happened since a packet last crossed.
#[derive(Default)]
struct Silence {
    /// The second in which it did.
    start_us: u64,
    first_stop_us: Option<u64>,
    stopped_seconds: u32,
    stopped_directions: u64,
    bypassed_directions: u64,
    /// As [`Seen::connections`].
    handshakes: u16,
    is_delivered: bool,
    is_dead: bool,
}

impl Watch {
    fn add(&mut self, minute: u64, evidence: &Evidence, dead_seconds: u32) {
        let mut is_counted = false;
        for second in 0..MINUTE_US / SECOND_US {
            let (now_us, has) =
                (minute * MINUTE_US + second * SECOND_US, |seconds: u64| seconds >> second & 1 == 1);
            let stopped_now = evidence.handshakes.iter().filter(|(_, seen)| has(seen.seconds));
            self.witnesses.begin_second(stopped_now.clone().map(|(receiver, _)| *receiver));
            if has(evidence.crossed) {
                self.witnesses.note_crossing(self.silence.is_dead);
                self.revive(now_us);
                (self.silence, is_counted) = (Silence { start_us: now_us, ..Silence::default() }, false);
                continue;
            }
            let silence = &mut self.silence;
            if has(evidence.stopped | evidence.bypassed) && !std::mem::replace(&mut is_counted, true) {
                let count =
                    |seconds: u64, directions: u64| if seconds >> second != 0 { directions } else { 0 };
                silence.stopped_directions = silence
                    .stopped_directions
                    .saturating_add(count(evidence.stopped, evidence.stopped_directions));
                silence.bypassed_directions = silence
                    .bypassed_directions
                    .saturating_add(count(evidence.bypassed, evidence.bypassed_directions));
            }
            silence.is_delivered |= has(evidence.delivered);
            let unheard = if has(evidence.unheard.seconds) { evidence.unheard.connections } else { 0 };
            let handshakes = stopped_now
                .filter(|(receiver, _)| self.witnesses.includes(*receiver))
                .fold(unheard, |all, (_, seen)| all | seen.connections);
            if silence.gets_round() {
                if has(evidence.delivered | evidence.bypassed) {
                    self.revive(now_us);
                }
            } else if has(evidence.stopped) || handshakes != 0 {
                let earliest_us = evidence.stopped_since_us.map_or(now_us, |since_us| since_us.min(now_us));
                // A connection may have stalled for reasons of its own while others still crossed.
                let since_us = *silence.first_stop_us.get_or_insert(earliest_us.max(silence.start_us));
                silence.stopped_seconds += 1;
                silence.handshakes |= handshakes;
                let has_proof =
                    silence.stopped_directions > 0 || silence.handshakes.count_ones() >= STOPPED_HANDSHAKES;
                if silence.stopped_seconds >= dead_seconds
                    && has_proof
                    && !std::mem::replace(&mut silence.is_dead, true)
                {
                    self.spells.push((since_us - since_us % SECOND_US, None));
                }
            }
        }
    }

    fn revive(&mut self, now_us: u64) {
        if let Some((_, until_us)) = self.spells.last_mut() {
            until_us.get_or_insert(now_us);
        }
    }
}

impl Silence {
    /// Whether the traffic arrives without the downstream tap's seeing it.
    fn gets_round(&self) -> bool {
        let outweighed = self.bypassed_directions.saturating_mul(STOPPED_PER_BYPASSED);
        self.is_delivered || (outweighed > 0 && outweighed >= self.stopped_directions)
    }
}
