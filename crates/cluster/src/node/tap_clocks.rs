//! Gathers what the traffic says of the taps' clocks, and as the leader orders their corrections.
//!
//! Every voter follows the evidence, so that a new leader need not begin afresh.

use crosstap_clocks::{Clock, ClockOrder, Correction, Evidence, Finding, Offset, Steering};
use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};

use super::{Node, Output};
use crate::state::{ClockChange, Command};

const REVIEW_EVERY: Micros = SECOND.times(2);
/// With a thousand taps a review takes seconds. The next begins so many times as long after its start.
const REVIEW_SPACING: u64 = 4;
/// An order has this long to reach the tap's agents.
const LEAD: Micros = SECOND.times(2);
/// A host's clock is known only to within a message's transit, so a smaller error casts no doubt on it.
const DOUBT: Micros = Micros::from_millis(10);

#[derive(Default)]
pub(super) struct TapClocks {
    /// From this node's shards, for its next report.
    pub unreported: Evidence,
    steering: Steering,
    has_news: bool,
    next_review: SteadyTime,
    /// When the review that is under way began, and the time of its latest evidence.
    reviewing: Option<(SteadyTime, CaptureTime)>,
    offsets: Vec<Option<Offset>>,
}

impl Node {
    pub(super) fn handle_clock_evidence(&mut self, evidence: Evidence) {
        if !evidence.is_empty() {
            let taps = 0..self.cx.cluster.taps.len();
            let corrections =
                Vec::from_iter(taps.map(|tap| self.applied_correction(tap).unwrap_or_default()));
            self.tap_clocks.steering.add(evidence, &corrections);
            self.tap_clocks.has_news = true;
        }
    }

    /// What a tap's agent takes off its stamps. `None` if it plays traffic, and so follows no order.
    pub(super) fn applied_correction(&self, tap: usize) -> Option<Correction> {
        self.lags.of(tap).last_heartbeat()?.correction
    }

    /// Without evidence, its correction is all that is known.
    pub(super) fn clock_offset(&self, tap: usize) -> Option<Offset> {
        let corrected = self.applied_correction(tap).filter(|own| !own.target.is_zero());
        let found = self.tap_clocks.offsets.get(tap).copied().flatten();
        found.or(corrected.map(|own| Offset { ahead: own.target, error: None }))
    }

    pub(super) fn review_tap_clocks(&mut self) {
        let (cluster, now) = (self.cx.cluster.clone(), self.cx.now);
        let own = &mut self.tap_clocks;
        if own.reviewing.is_some() || now < own.next_review || !std::mem::take(&mut own.has_news) {
            return;
        }
        own.reviewing = Some((now, own.steering.newest()));
        let wall = self.clocks.time(now);
        let clocks = Vec::from_iter((0..cluster.taps.len()).map(|tap| {
            let host = self.ingest.link_of(tap as TapId).and_then(|link| self.clocks.of_tap(link, now));
            Clock {
                correction: self.applied_correction(tap).unwrap_or_default().target,
                is_unset: false,
                doubt: host.zip(wall).map_or(0, |(host, wall)| host.abs_diff(wall) / DOUBT),
            }
        }));
        let review = self.tap_clocks.steering.review(clocks, cluster.settings.schedule.max_skew);
        self.cx.emit(Output::ReviewClocks(Box::new(review)));
    }

    pub(super) fn handle_clock_findings(&mut self, findings: Vec<Finding>) {
        let (cluster, now) = (self.cx.cluster.clone(), self.cx.now);
        let Some((began, newest)) = self.tap_clocks.reviewing.take() else { return };
        self.tap_clocks.next_review = began + REVIEW_EVERY.max(REVIEW_SPACING * (now - began));
        self.tap_clocks.offsets = findings.iter().map(|finding| finding.offset).collect();

        let Some(latest) = self.clocks.latest(&cluster, now).filter(|_| self.leader == Some(self.cx.me))
        else {
            return;
        };
        let changes = (0..)
            .zip(findings)
            .filter_map(|(tap, finding)| self.clock_change(tap, finding, [newest, latest]));
        let changes = Vec::from_iter(changes);
        if !changes.is_empty() {
            self.cx.emit(Output::Propose(Command::Clocks(changes)));
        }
    }

    /// The finding's evidence ends at `newest`. No right clock reads later than `latest`.
    fn clock_change(
        &self,
        tap: TapId,
        finding: Finding,
        [newest, latest]: [CaptureTime; 2],
    ) -> Option<ClockChange> {
        let (cluster, applied) = (&self.cx.cluster, self.applied_correction(tap.into())?);
        let old = cluster.clock_order(tap);
        let mut order = old.clone();
        order.follow(applied, finding, newest, latest + LEAD);
        if order.correction != old.correction && order.correction.is_large() {
            let (name, taken) = (&cluster.taps[usize::from(tap)].spec.name, order.correction.target);
            tracing::warn!("correcting the clock of tap {name} by {:+.6} s", (-taken).as_secs_f64());
        }
        let order = Some(order).filter(|order| *order != old)?;
        let made = latest.max(old.made + MICROSECOND);
        Some(ClockChange { tap, replaces: old.made, order: ClockOrder { made, ..order } })
    }
}
