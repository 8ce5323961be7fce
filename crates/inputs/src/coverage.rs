//! Tells a capture that starts late or ends early from a link that is merely quiet.
//!
//! A silence alone proves nothing. It takes traffic that is too busy to fall silent by chance and was
//! not routed past another tap, or another tap that shows answers to packets which no tap shows.

use crosstap_packet::Flow;
use foldhash::HashMap;
use rayon::prelude::*;

use crate::census::{Census, lack_after};
use crate::clocks::Steps;
use crate::flows::{BUSY_DIRECTIONS, Direction, ahead};
use crate::moved::has_moved;
use crate::sample::Sample;
use crate::seconds;
use crate::tap::{CapturedTap, End};

/// Round trips and clocks explain a shorter difference between two taps.
const MIN_SILENCE_US: u64 = 1_000_000;

/// One command does not start or stop two captures at the same instant, and a gap marks a whole `idle-timeout`.
pub const TOGETHER_US: u64 = 100_000;

/// A silence is unusual if it is this many times as long as any other.
pub const UNUSUAL: u64 = 4;

pub fn margin_us(tolerance_us: u64) -> u64 {
    MIN_SILENCE_US.max(tolerance_us)
}

pub fn find_gaps(taps: &mut [CapturedTap], samples: &[Sample], tolerance_us: u64) {
    let offsets_us: Vec<_> = taps.iter().map(|tap| tap.clock_offset_us).collect();
    let mut sightings = HashMap::<_, Vec<_>>::default();
    for (tap, sample) in samples.iter().enumerate() {
        for (id, direction) in &sample.flows.directions {
            sightings.entry(*id).or_default().push((tap, direction));
        }
    }
    let margin_us = margin_us(tolerance_us);
    let mut view = AlignedSamples {
        samples,
        sightings,
        offsets_us: &offsets_us,
        tolerance_us,
        margin_us,
        orphans_us: Vec::new(),
        new_orphans_us: Vec::new(),
    };
    (view.orphans_us, view.new_orphans_us) = (view.find_orphans(false), view.find_orphans(true));
    let first_packets_us =
        (0..taps.len()).filter_map(|at| Some(view.time_us(at, samples[at].flows.first_us()?)));
    let Some(earliest_us) = first_packets_us.min() else { return };
    let latest_us = taps.iter().filter_map(CapturedTap::last_us).max().unwrap_or(0);
    let are_ends_known = taps.iter().flat_map(|tap| &tap.files).all(|file| file.is_repeatable());
    let mut census = None;
    for at in 0..taps.len() {
        let Some(first_us) = samples[at].first_us.map(|first_us| view.time_us(at, first_us)) else {
            continue;
        };
        let last_us = taps[at].last_us().unwrap_or(first_us);
        let mut census_shows = |silence_us: u64, is_missing: fn(&Census, usize) -> bool| {
            taps[at].is_long_silence(silence_us, margin_us)
                && census
                    .get_or_insert_with(|| Census::take(taps, margin_us))
                    .as_ref()
                    .is_some_and(|census| is_missing(census, at))
        };
        let starts_late = view.starts_late(at, first_us, earliest_us)
            || census_shows(first_us.saturating_sub(earliest_us), Census::starts_late);
        let end = view.end(at);
        let ends_early =
            end == End::Early || census_shows(latest_us.saturating_sub(last_us), Census::ends_early);
        // A route that has moved may come back to a link which is no longer captured.
        let has_moved = || last_us + margin_us < latest_us && has_moved(taps, at, margin_us);
        // Whole samples have shown already whether bytes lack.
        let are_whole = samples.iter().all(|sample| sample.is_whole);
        let stays_away = |counts_bytes: bool| {
            lack_after(taps, at, margin_us).is_some_and(|lack| !(lack.acks || (lack.bytes && counts_bytes)))
        };
        let end = match end {
            _ if ends_early => End::Early,
            End::Unseen if has_moved() && stays_away(true) => End::Quiet,
            End::Quiet if are_ends_known && has_moved() && !stays_away(!are_whole) => End::Abrupt,
            end => end,
        };
        let tap = &mut taps[at];
        if starts_late {
            let (name, lead) = (&tap.name, seconds(first_us - earliest_us));
            tracing::warn!("tap {name} starts {lead} late; records that it could have touched are partial");
            tap.gaps.push(earliest_us..first_us);
        }
        (tap.end, tap.margin_us, tap.are_ends_known) = (end, margin_us, are_ends_known);
    }
    let may_stop_early = |tap: &CapturedTap| {
        matches!(tap.end, End::Abrupt | End::Unseen)
            && tap.last_us().is_some_and(|last_us| last_us + margin_us < latest_us)
    };
    if taps.iter().any(may_stop_early) {
        // A clock that steps forward only seems to go on for longer.
        let ends_us = taps.par_iter().filter_map(|tap| Some(Steps::of(tap).undo_corrected(tap.last_us()?)));
        let until_us = ends_us.max().unwrap_or(0);
        taps.iter_mut().for_each(|tap| tap.all_until_us = until_us);
    }
}

/// All taps' samples on the corrected clock.
struct AlignedSamples<'a> {
    samples: &'a [Sample],
    /// The taps that show each direction.
    sightings: HashMap<Flow, Vec<(usize, &'a Direction)>>,
    offsets_us: &'a [i64],
    /// Clocks that differ by no more than this are not corrected.
    tolerance_us: u64,
    margin_us: u64,
    orphans_us: Vec<u64>,
    /// Those that show their opening.
    new_orphans_us: Vec<u64>,
}

impl AlignedSamples<'_> {
    fn starts_late(&self, tap: usize, first_us: u64, earliest_us: u64) -> bool {
        let (flows, lead_us) = (&self.samples[tap].flows, first_us.saturating_sub(earliest_us));
        if lead_us <= TOGETHER_US {
            return false;
        }
        let midstream = || flows.directions.iter().filter(|(_, direction)| direction.is_midstream);
        let joined =
            || midstream().filter(|(_, own)| self.time_us(tap, own.first_us) < first_us + self.margin_us);
        // This needs no exact clock, so it can judge a lead that clocks and round trips might explain.
        if lead_us <= self.margin_us
            && (joined().any(|(id, _)| self.lacks_beginning(id, first_us))
                || self.follows_orphans(tap, first_us, earliest_us))
        {
            return true;
        }
        let was_answered_unseen = |(id, _): (&Flow, _)| {
            let answered_us = self.times(id.reversed(), |answers| Some(answers.answered_us?.0)).min();
            let seen_us = self.times(*id, |seen| Some(seen.first_us)).fold(first_us, u64::min);
            answered_us.is_some_and(|answered_us| answered_us + self.margin_us < seen_us)
        };
        let was_rerouted = |(id, own): (&Flow, &Direction)| {
            self.sightings(*id).any(|(other, seen)| {
                let left_us = self.time_us(other, seen.last_us);
                let watched_us = self.samples[other].flows.last_us().map_or(0, |us| self.time_us(other, us));
                // One that ends alike at both taps has not moved from one to the other.
                let goes_on =
                    own.goes_beyond(seen) || self.time_us(tap, own.last_us) > left_us + self.margin_us;
                let has_left = goes_on
                    && left_us <= self.time_us(tap, own.first_us) + self.margin_us
                    && (self.samples[other].is_whole || watched_us > first_us + self.margin_us);
                other != tap && (has_left || own.is_detour_of(seen))
            })
        };
        // Steady traffic that a capture joins is in mid-connection, unless no connection ever gets anywhere.
        let is_joined = is_minority(midstream().map(was_rerouted))
            || flows.directions.values().all(|direction| !direction.is_midstream && !direction.has_data);
        // Long connections can keep a tap busy though few begin.
        let is_busy = lead_us > UNUSUAL * flows.longest_silence_us && joined().count() >= BUSY_DIRECTIONS;
        midstream().any(was_answered_unseen)
            || (is_joined
                && lead_us > self.tolerance_us
                && (is_busy
                    || flows.improbable_silence_us().is_some_and(|improbable_us| lead_us > improbable_us))
                && !self.has_woken(tap, first_us, earliest_us))
    }

    /// Whether other taps show that the connections with which this one begins were asleep until then. They have the
    /// other side of each from then on only, and before it nothing whose other side may have passed this tap.
    fn has_woken(&self, tap: usize, first_us: u64, earliest_us: u64) -> bool {
        let directions = self.samples[tap].flows.directions.iter();
        let firsts =
            directions.filter(|(_, own)| self.time_us(tap, own.first_us) < first_us + self.margin_us);
        let asleep_us = earliest_us + self.margin_us..first_us.saturating_sub(TOGETHER_US);
        let has_watched = |other: usize| {
            self.samples[other].first_us.is_some_and(|us| self.time_us(other, us) < asleep_us.start)
        };
        let has_slept = |(id, own): (&Flow, &Direction)| {
            let answers = || self.sightings(id.reversed());
            !own.opened
                && self.sightings(*id).all(|(other, _)| other == tap)
                && answers().any(|(other, _)| has_watched(other))
                && answers().all(|(other, seen)| {
                    // A side that sends no data has woken to answer some.
                    let lowest_ack = own.lowest_seq.wrapping_add((!seen.has_data).into());
                    self.time_us(other, seen.first_us) + TOGETHER_US >= self.time_us(tap, own.first_us)
                        && seen.acks.is_none_or(|(first, _)| ahead(lowest_ack, first) == 0)
                })
        };
        let lacks_other_side = |id: &Flow| {
            let shown_us = |id: Flow| self.times(id, |seen| Some(seen.first_us)).min();
            let is_lone = shown_us(id.reversed()).is_none_or(|us| us >= first_us);
            // The last packet of a connection that ended as the captures began is lone too.
            is_lone
                && shown_us(*id).is_some_and(|us| us < asleep_us.end)
                && self.times(*id, |seen| Some(seen.last_us)).any(|us| us >= asleep_us.start)
        };
        let shows_all_before = |(other, Sample { flows, is_whole, .. }): (usize, &Sample)| {
            !flows.is_full()
                && (*is_whole || flows.last_us().is_some_and(|us| self.time_us(other, us) >= first_us))
        };
        !asleep_us.is_empty()
            && self.samples.iter().enumerate().filter(|&(other, _)| other != tap).all(shows_all_before)
            && firsts.clone().count() >= BUSY_DIRECTIONS
            && firsts.clone().all(has_slept)
            && !self.sightings.keys().any(lacks_other_side)
    }

    /// Whether a tap shows the other side's SYN or SYN-ACK before this time, and none shows what this side sent next.
    fn lacks_beginning(&self, id: &Flow, before_us: u64) -> bool {
        let Some((_, other)) = self
            .sightings(id.reversed())
            .find(|&(tap, other)| other.opened && self.time_us(tap, other.first_us) < before_us)
        else {
            return false;
        };
        self.sightings(*id).all(|(_, seen)| {
            let has_sent = other.acks.is_some_and(|(first, _)| ahead(seen.lowest_seq, first) > 0);
            let has_acknowledged = seen.acks.is_some_and(|(first, _)| ahead(first, other.lowest_seq) > 1);
            !seen.opened && (has_sent || has_acknowledged)
        })
    }

    /// Whether other taps show new connections that answer packets which no tap shows until this one starts, and only
    /// then its packets.
    fn follows_orphans(&self, tap: usize, first_us: u64, earliest_us: u64) -> bool {
        let until_us = first_us + self.margin_us;
        let partners = self.partners(tap).filter(|own| self.time_us(tap, own.first_us) < until_us);
        let lead_us = earliest_us + TOGETHER_US..first_us;
        partners.count() >= BUSY_DIRECTIONS
            && self.new_orphans_us.last().is_some_and(|&last_us| last_us < until_us)
            && self.new_orphans_us.iter().filter(|us| lead_us.contains(us)).count() >= BUSY_DIRECTIONS
    }

    /// A tap's directions whose other side another tap shows.
    fn partners(&self, tap: usize) -> impl Iterator<Item = &Direction> {
        let directions = self.samples[tap].flows.directions.iter();
        directions
            .filter(move |(id, _)| self.sightings(id.reversed()).any(|(other, _)| other != tap))
            .map(|(_, own)| own)
    }

    /// Whether any tap shows a packet after this time.
    fn is_seen_past(&self, time_us: u64) -> bool {
        self.samples
            .iter()
            .enumerate()
            .any(|(tap, sample)| sample.flows.last_us().is_some_and(|us| self.time_us(tap, us) > time_us))
    }

    fn end(&self, tap: usize) -> End {
        let Sample { flows, is_whole, .. } = &self.samples[tap];
        let Some(last_us) = flows.last_us().filter(|_| *is_whole && !flows.is_full()) else {
            return End::Unseen;
        };
        // Under per-packet spraying, a connection may have been closed at another tap.
        let is_cut_off = |id: &Flow| {
            let both_ways = || self.sightings(*id).chain(self.sightings(id.reversed()));
            let goes_on = |other, seen: &Direction| {
                self.time_us(other, seen.last_us) > self.time_us(tap, last_us) + self.margin_us
            };
            both_ways().all(|(_, seen)| !seen.closed) || both_ways().any(|(other, seen)| goes_on(other, seen))
        };
        // Whether an answer after this time is to something that no tap shows.
        let is_answered_after = |id: &Flow, after_us: u64| {
            self.sightings(id.reversed()).any(|(other, answers)| {
                let is_beyond = |ack| self.sightings(*id).all(|(_, seen)| ahead(ack, seen.next_seq) > 0);
                answers.answered_us.is_some_and(|(_, us)| self.time_us(other, us) > after_us)
                    && answers.acks.is_some_and(|(_, highest)| is_beyond(highest))
            })
        };
        let is_answered_unseen = |id: &Flow| {
            let seen_us =
                self.times(*id, |seen| Some(seen.last_us)).fold(self.time_us(tap, last_us), u64::max);
            is_answered_after(id, seen_us + self.margin_us)
        };
        let is_rerouted = |id: &Flow, own: &Direction| {
            self.sightings(*id).any(|(other, seen)| {
                let first_us = self.time_us(other, seen.first_us);
                let is_new = first_us + self.margin_us > self.time_us(tap, own.last_us)
                    && first_us > self.time_us(tap, own.first_us);
                other != tap
                    && (is_new || own.is_detour_of(seen))
                    && self.time_us(other, seen.last_us) > self.time_us(tap, own.last_us)
            })
        };
        let busy: Vec<_> = flows.busy_at_end(self.margin_us).collect();
        let end_us = self.time_us(tap, last_us);
        if flows.directions.iter().any(|(id, own)| !own.closed && is_answered_unseen(id)) {
            End::Early
        } else if busy.iter().any(|(id, own)| is_answered_after(id, end_us) && !is_rerouted(id, own))
            || self.leaves_orphans(tap, end_us)
        {
            if self.is_seen_past(end_us + TOGETHER_US) { End::Early } else { End::CutOff }
        } else if (self.is_seen_past(end_us + self.tolerance_us.max(TOGETHER_US))
            || self.samples.iter().any(|sample| !sample.is_whole))
            && busy.iter().filter(|(id, _)| is_cut_off(id)).count() >= BUSY_DIRECTIONS
            && is_minority(busy.iter().map(|(id, own)| is_rerouted(id, own)))
        {
            End::Abrupt
        } else {
            End::Quiet
        }
    }

    /// Whether other taps show answers to this one's packets until it ends, and only then to packets that no tap shows.
    fn leaves_orphans(&self, tap: usize, end_us: u64) -> bool {
        self.partners(tap).count() >= BUSY_DIRECTIONS
            && self.orphans_us.first().is_some_and(|first_us| first_us + self.margin_us > end_us)
            && self.orphans_us.iter().rev().nth(BUSY_DIRECTIONS - 1).is_some_and(|&late_us| late_us > end_us)
    }

    /// When the directions began that answer packets which no tap shows, in order. Only whole samples can tell.
    fn find_orphans(&self, only_new: bool) -> Vec<u64> {
        let is_known = self.samples.iter().all(|sample| sample.is_whole && !sample.flows.is_full());
        let lone =
            self.sightings.keys().filter(|id| is_known && !self.sightings.contains_key(&id.reversed()));
        let began_us = |id: &Flow| {
            self.times(*id, |seen| seen.answered_us.and((seen.opened || !only_new).then_some(seen.first_us)))
                .min()
        };
        let mut orphans_us = Vec::from_iter(lone.filter_map(began_us));
        orphans_us.sort_unstable();
        orphans_us
    }

    fn time_us(&self, tap: usize, stamp_us: u64) -> u64 {
        stamp_us.saturating_add_signed(-self.offsets_us[tap])
    }

    fn sightings(&self, id: Flow) -> impl Iterator<Item = (usize, &Direction)> {
        self.sightings.get(&id).into_iter().flatten().copied()
    }

    /// A time from each tap that shows the direction.
    fn times(&self, id: Flow, stamp_us: impl Fn(&Direction) -> Option<u64>) -> impl Iterator<Item = u64> {
        self.sightings(id).filter_map(move |(tap, seen)| Some(self.time_us(tap, stamp_us(seen)?)))
    }
}

/// Whether fewer are true than false.
fn is_minority(votes: impl Iterator<Item = bool>) -> bool {
    votes.map(|vote| if vote { 1 } else { -1 }).sum::<i64>() < 0
}
