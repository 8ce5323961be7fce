//! Decides about a direction that a whole tap has lost. The tap still shows the other one, so its own connections tell.
//!
//! Endpoints go on without a mirror, but stall before a dead link. Stalled connections thus say nothing against the mirror.

use std::collections::BTreeSet;
use std::ops::AddAssign;

use crosstap_packet::TapId;
use crosstap_record::{Direction, Ending, Path, Record};
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use super::finding::{FEW, Finding, ONSET, SURE, Verdict};

/// More connections than this lack a direction only if something is wrong.
const MOST_LACKING_PERCENT: u64 = 25;
/// A gap ends only once under one part in so many of the tap's two-way connections lack the direction.
const LEFTOVER: u64 = 16;

/// Where the tap's connections have the direction that it has lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub elsewhere: u64,
    pub nowhere: u64,
    /// New connections that the tap shows both ways after all.
    pub here: u64,
    /// Those whose endpoints are themselves waiting for a packet. They are in none of the above.
    pub stalled: u64,
    /// Those that it showed both ways until the loss, and which have ended with nothing missing or have not.
    pub ended: u64,
    pub broken: u64,
    /// Those that it showed one way before the loss.
    pub earlier_elsewhere: u64,
    pub earlier_nowhere: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WholeCase {
    /// The tap showed so many percent of its connections both ways.
    percent: u8,
    /// The counts that have decided nothing since the last that did.
    unsure: Whereabouts,
    /// If its two-way traffic was simply over: how many of how many of the other connections always lacked a direction.
    usual: Option<(u64, u64)>,
    /// So many of its connections in a million lacked a direction before the loss. `None` until the first count.
    lacked_ppm: Option<u64>,
    found: Option<Found>,
}

/// How things stood while the direction was elsewhere.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Found {
    /// So many connections in a million lacked a direction all the same, at first. A slow rise must not become usual.
    lacking_ppm: u64,
    /// The taps that lacked packets.
    missing: BTreeSet<TapId>,
}

pub fn is_stray(record: &Record) -> bool {
    record.path == Path::NoReply || record.c2s.packets + record.s2c.packets < 2
}

impl Whereabouts {
    /// Counts a connection for a `tap` that has lacked a direction `since` some time, if it has had a packet `from` another on.
    pub fn add(&mut self, record: &Record, is_stalled: bool, tap: TapId, [since, from]: [CaptureTime; 2]) {
        let Record { c2s, s2c, .. } = record;
        let is_here = |side: &Direction| side.taps.contains(&tap);
        if !(is_here(c2s) || is_here(s2c)) {
            return;
        }
        if is_stray(record) {
            self.stalled += u64::from(is_stalled && c2s.packets > 1 && record.last_seen >= from);
            return;
        }
        // A tap in series with this one has always shown the lost direction. One that shares its packets may have all now.
        let is_elsewhere = |(kept, lost): (&Direction, &Direction)| {
            let is_sprayed = kept.taps.len() > 1 && 2 * kept.sightings < 3 * kept.packets;
            let shows_it =
                |other| !kept.taps.contains(other) || (*other != tap && is_sprayed && !record.lacks_bytes());
            is_here(kept) && lost.taps.iter().any(shows_it)
        };
        let is_elsewhere = [(c2s, s2c), (s2c, c2s)].into_iter().any(is_elsewhere);
        let (has_both, is_new) =
            (is_here(c2s) && is_here(s2c), record.first_seen >= since.saturating_add(ONSET));
        if has_both && !is_new && record.last_seen >= since {
            let has_ended = record.ending != Ending::Idle && !record.lacks_bytes() && record.last_seen < from;
            *if has_ended { &mut self.ended } else { &mut self.broken } += 1;
        } else if !has_both && record.first_seen < since {
            *if is_elsewhere { &mut self.earlier_elsewhere } else { &mut self.earlier_nowhere } += 1;
        }
        *match () {
            _ if record.last_seen < from => return,
            _ if is_stalled => &mut self.stalled,
            _ if is_elsewhere => &mut self.elsewhere,
            _ if is_new && has_both && !record.lacks_bytes() => &mut self.here,
            _ => &mut self.nowhere,
        } += 1;
    }
}

impl WholeCase {
    pub fn new(percent: u8) -> WholeCase {
        WholeCase { percent, unsure: Whereabouts::default(), usual: None, lacked_ppm: None, found: None }
    }

    /// The `missing` taps lacked packets during the count.
    pub fn judge(&mut self, mut count: Whereabouts, missing: BTreeSet<TapId>, verdict: Verdict) -> Finding {
        // The direction may be among those.
        let is_new = |tap| self.found.as_ref().is_none_or(|found| !found.missing.contains(tap));
        if verdict == Verdict::Elsewhere && missing.iter().any(is_new) {
            return Finding::Unsure;
        }
        // A return after a short loss must not make up for it.
        count.here *= u64::from(!verdict.is_undecided());
        let mut sum = std::mem::take(&mut self.unsure);
        sum += count;
        let (nowhere, all) = (sum.nowhere, sum.nowhere + sum.here + sum.elsewhere);
        // Some connections always had a direction at no tap. A failure adds all that the tap showed both ways.
        let half = u64::from(self.percent / 2).max(1);
        let one_way_ppm = u64::from(100u8.saturating_sub(self.percent)) * 10_000;
        let earlier = (count.earlier_nowhere + count.earlier_elsewhere).max(1);
        let lacked_ppm = *self.lacked_ppm.get_or_insert(one_way_ppm * count.earlier_nowhere / earlier);
        let found_ppm = self.found.as_ref().map(|found| found.lacking_ppm);
        let first_ppm = half.min(MOST_LACKING_PERCENT) * 10_000;
        let allowed_ppm = found_ppm.map_or(first_ppm, |ppm| ppm + half * 10_000);
        // A lull in the traffic that needs the direction must not pass for its move.
        let leftover_ppm =
            found_ppm.unwrap_or(lacked_ppm) * 3 / 2 + u64::from(self.percent) * 10_000 / LEFTOVER;
        let allowed = all
            * if verdict == Verdict::Lost { allowed_ppm.min(leftover_ppm) } else { allowed_ppm }
            / 1_000_000;
        // Two-way traffic may simply be over, and leave those.
        if verdict.is_undecided() && sum.broken == 0 && sum.ended >= FEW && sum.earlier_nowhere >= SURE {
            self.usual = Some((sum.earlier_nowhere, sum.earlier_nowhere + sum.earlier_elsewhere));
        }
        let is_as_before = self.usual.is_some_and(|(lacking, of)| 2 * nowhere * of <= 3 * lacking * all);
        let is_blocked = verdict != Verdict::Lost && sum.stalled >= FEW.max(allowed);
        let are_enough =
            all * first_ppm / 1_000_000 >= SURE || (nowhere == 0 && count.elsewhere + count.here >= SURE);
        let finding = match () {
            _ if nowhere <= allowed && (are_enough || is_blocked) => Finding::Found,
            _ if is_as_before && (verdict.is_undecided() || all >= SURE) => Finding::Found,
            _ if nowhere > allowed && nowhere >= verdict.least_lacking() => Finding::Lost,
            _ if nowhere <= allowed && all > 0 && verdict == Verdict::Overdue => Finding::Unopposed,
            _ => Finding::Unsure,
        };
        if finding == Finding::Unsure && !verdict.is_undecided() {
            self.unsure = sum;
        }
        if finding == Finding::Found && verdict != Verdict::Lost || finding == Finding::Unopposed {
            let lacking_ppm = found_ppm.unwrap_or(1_000_000 * nowhere / all.max(1));
            self.found = Some(Found { lacking_ppm, missing });
        }
        finding
    }
}

impl AddAssign for Whereabouts {
    fn add_assign(&mut self, other: Whereabouts) {
        self.elsewhere += other.elsewhere;
        self.nowhere += other.nowhere;
        self.here += other.here;
        self.stalled += other.stalled;
        self.ended += other.ended;
        self.broken += other.broken;
        self.earlier_elsewhere += other.earlier_elsewhere;
        self.earlier_nowhere += other.earlier_nowhere;
    }
}
