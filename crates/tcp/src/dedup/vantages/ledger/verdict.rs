//! Whether a ledger's count is believed, and when it is no longer needed.

use std::ops::Add;

use super::lane::Lane;
use super::volume::Volume;
use super::{Findings, LEAST_LAYERED, Ledger, MAX_LANES};
use crate::stored::{Stored, stored_struct};

/// Fewer packets with other headers than this may be retransmissions, even if their lane has shown little else.
const LEAST_REWRITTEN: u32 = 4;
/// Spraying seldom gives a lane so many segments in a row...
const LEAST_RUN: u8 = 6;
/// ...or under one packet in this many.
pub(super) const PACKETS_PER_SAMPLE: i64 = 5;
/// Bare packets in parallel lanes may match a few times.
pub(super) const LEAST_BARE_MATCHES: u32 = 4;
/// A series has shown by so many sightings whether it is sprayed or sampled.
const PLAIN_SIGHTINGS: u8 = 16;
/// Or by so many packets that each lane has shown, without one that a lane has missed.
const PLAIN_PACKETS: usize = 3;
/// A lossy link or mirror misses fewer than one packet in this many.
const PACKETS_PER_MISS: usize = 8;

/// What the vantages have counted too much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Correction {
    pub surplus: Volume,
    /// The vantages and a ledger disagree on the retransmissions, and either may be right.
    pub doubts_repeats: bool,
}

stored_struct!(Correction { surplus, doubts_repeats });

impl Add for Correction {
    type Output = Correction;

    fn add(self, other: Correction) -> Correction {
        Correction {
            surplus: self.surplus + other.surplus,
            doubts_repeats: self.doubts_repeats || other.doubts_repeats,
        }
    }
}

/// What is known apart from a ledger of whether its lanes are in series.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SeriesEvidence {
    None,
    /// The other direction, or an earlier ledger, has shown a series.
    Hint,
    Proof,
}

impl Ledger {
    /// `None` if the vantages' count may be the better one.
    pub(super) fn correction(&self, evidence: SeriesEvidence) -> Option<Correction> {
        self.difference(evidence).filter(|_| !self.has(Findings::BARE))
    }

    /// What the vantages have counted too much, if all that looks like a copy is one.
    pub(super) fn surplus_in_series(&self) -> Volume {
        match self.has(Findings::VOID) {
            true => Volume::NONE,
            false => self.surplus + self.alike + self.recalled + self.recalled_if_unmoved,
        }
    }

    /// Whether it counts other packets than the vantages, but by headers that are too bare to decide.
    pub(super) fn doubts_packets(&self, evidence: SeriesEvidence) -> bool {
        if !self.has(Findings::BARE) || self.has_loop_or_reroute() {
            return false;
        }
        // The vantages count a lossy series, or parallel taps, at least as well.
        let is_series = self.shows_series() || self.lanes.iter().any(|lane| lane.is_proven);
        let most = self.lanes.iter().map(|lane| lane.fresh).max().unwrap_or(0);
        let surplus = self.difference(evidence).map_or(Volume::NONE, |own| own.surplus);
        let is_unusual = match () {
            _ if self.has_two_sided_tap() => self.lanes.len() % 2 == 1,
            _ if self.has_moved() || self.lanes.len() >= LEAST_LAYERED => is_series,
            // A lone sample can only add a packet. A tap that trails far is just as sparse at first.
            _ => {
                evidence != SeriesEvidence::None
                    && self
                        .lanes
                        .iter()
                        .any(|lane| lane.fresh <= most - most / 4 && (lane.fresh > 1 || surplus.packets >= 0))
            }
        };
        is_unusual && surplus != Volume::NONE
    }

    /// `None` if it has no count of its own.
    pub(super) fn difference(&self, evidence: SeriesEvidence) -> Option<Correction> {
        let shows_series = self.shows_series();
        let least_misfits = |lane: &Lane| match () {
            _ if lane.is_late => 2 * LEAST_REWRITTEN,
            _ if shows_series => LEAST_REWRITTEN,
            _ => 1,
        };
        let is_rewritten = |lane: &Lane| lane.misfits >= least_misfits(lane) && lane.misfits > lane.fresh / 2;
        if self.has(Findings::PLAIN | Findings::VOID) || self.lanes.iter().any(is_rewritten) {
            return None;
        }
        let (has_moved, shares_out, has_alike) =
            (self.has_moved(), self.shares_out(), self.alike.packets > 0);
        let is_series = match evidence {
            SeriesEvidence::None => false,
            SeriesEvidence::Hint => has_alike || !shares_out,
            SeriesEvidence::Proof => true,
        };
        let copies = match is_series || shows_series || self.shows_samples() {
            true => {
                self.alike + self.recalled + if has_moved { Volume::NONE } else { self.recalled_if_unmoved }
            }
            false => (shares_out && !has_alike).then_some(Volume::NONE)?,
        };
        // Among parallel lanes alone, and beside a sampled mirror, the vantages have rules for the retransmissions.
        let knows_repeats = (has_moved
            || self.lanes.len() >= LEAST_LAYERED
            || (self.has_two_sided_tap() && self.lanes.len() > 2 && !self.has_loop_or_reroute()))
            && (shows_series || self.lanes.iter().any(|lane| lane.is_proven))
            && !self.has(Findings::ODD_REPEATS);
        let mut surplus = self.surplus + copies;
        surplus.repeats *= i64::from(knows_repeats);
        Some(Correction {
            surplus,
            doubts_repeats: knows_repeats
                && self.has(Findings::FILLS)
                && (surplus.repeats != 0 || self.has(Findings::LATE_ORIGINAL)),
        })
    }

    /// Whether some lanes show the same packets.
    pub(super) fn shows_series(&self) -> bool {
        let least = if self.has(Findings::BARE) { LEAST_BARE_MATCHES } else { 2 };
        let is_matched = |lane: &Lane| lane.matched >= least && lane.matched > lane.fresh / 2;
        let shows_all = |lane: &Lane| {
            lane.is_gapless()
                && lane.segments >= LEAST_RUN
                && !self.lanes.iter().any(|other| other.is_ahead_of(lane))
        };
        self.has(Findings::SURE_MATCH)
            || self.lanes.iter().any(|lane| is_matched(lane) || (self.recalled.bytes > 0 && shows_all(lane)))
    }

    /// Whether one lane has all the new packets, and the others have shown only a few old ones.
    pub(super) fn shows_samples(&self) -> bool {
        let old = (self.recalled + self.recalled_if_unmoved + self.alike).packets;
        let fresh = self.lanes.iter().map(|lane| i64::from(lane.fresh));
        let others = fresh.fold(self.unlisted.volume.packets, i64::saturating_add);
        old > 0 && others / PACKETS_PER_SAMPLE >= old && !self.shares_out()
    }

    fn may_be_layers(&self) -> bool {
        self.lanes.len() > 2
            && (0..self.lanes.len().min(MAX_LANES)).any(|at| !self.layers_of(1 << at).is_power_of_two())
    }

    fn has_two_sided_tap(&self) -> bool {
        self.lanes.iter().any(|own| !self.lanes_where(|other| other.tap == own.tap).is_power_of_two())
    }

    /// Whether a tap has shown several TTLs, and not because it shows both sides of one router. The vantages tell those apart.
    fn has_loop_or_reroute(&self) -> bool {
        let is_odd = |own: &Lane| {
            let at_tap = || self.lanes.iter().filter(|other| other.tap == own.tap);
            let is_steady = |lane: &&Lane| {
                lane.is_proven || lane.segments >= LEAST_RUN || lane.matched >= LEAST_BARE_MATCHES
            };
            let next_ttl = at_tap().map(|other| other.ttl).filter(|&ttl| ttl < own.ttl).max();
            next_ttl.is_some_and(|ttl| own.ttl - ttl > 1 || at_tap().filter(is_steady).count() < 2)
        };
        self.lanes.iter().any(is_odd)
    }

    fn has_moved(&self) -> bool {
        self.lanes_where(|lane| lane.fresh > 0) & !self.old_route != 0
    }

    fn shares_out(&self) -> bool {
        self.has_moved() || self.lanes_where(|lane| lane.fresh > 0).count_ones() > 1
    }

    /// Whether these `lanes` of a proven series show each packet once, so that the vantages can go on alone. Once it `is_old`, the lanes that it has lost can show no more.
    pub(super) fn is_settled(&mut self, lanes: u16, difference: Option<Correction>, is_old: bool) -> bool {
        let (whole, missed) = self.whole_and_missed(lanes);
        if self.has(Findings::PLAIN) && self.sightings >= PLAIN_SIGHTINGS && missed >= PLAIN_PACKETS {
            self.findings.remove(Findings::PLAIN);
            return false;
        }
        // A lane that trails far shows its copies only when they are unlisted.
        let agrees = difference.is_none_or(|own| own.surplus.bytes == 0);
        let recalls = if agrees && !self.has_two_sided_tap() { self.recalls.into() } else { 0 };
        let follows = !self.may_be_layers()
            && ((missed == 0 && whole + recalls >= PLAIN_PACKETS) || self.recalls == u8::MAX);
        let has_all_lanes = lanes.count_ones() as usize == self.lanes.len();
        match difference {
            _ if self.has(Findings::BARE)
                && has_all_lanes
                && self.lanes.len() == 2
                && !self.has_two_sided_tap()
                && missed == 0 =>
            {
                true
            }
            None => follows || self.sightings >= PLAIN_SIGHTINGS || self.has(Findings::VOID),
            Some(_) => (is_old || has_all_lanes) && (follows || whole >= PACKETS_PER_MISS * missed.max(1)),
        }
    }

    /// How many listed packets all of these `lanes` have shown, and how many others are not just on their way.
    fn whole_and_missed(&self, lanes: u16) -> (usize, usize) {
        let (mut whole, mut missed, mut latest, mut leaders) = (0, 0, 0, lanes);
        for entry in self.entries.0.iter().filter(|entry| entry.spared == 0) {
            if entry.shown_by & lanes == lanes {
                (whole, missed, latest, leaders) = (whole + 1, missed + latest, 0, lanes);
            } else {
                (latest, leaders) = (latest + 1, leaders & entry.shown_by);
            }
        }
        (whole, missed + if leaders == 0 { latest } else { 0 })
    }

    /// How many packets the `lane` with this bit has yet to show.
    pub(super) fn unshown(&self, lane: u16) -> u32 {
        let listed =
            self.entries.0.iter().filter(|entry| (entry.shown_by | entry.spared) & lane == 0).count();
        let owed = self.lanes_in(lane).next().map_or(0, |own| own.owed.volume.packets);
        u32::try_from(owed).unwrap_or(u32::MAX).saturating_add(listed as u32)
    }
}
