//! When a scenario keeps live taps from being heard, and whether the cluster has to wait that out.

use std::ops::Range;

use crosstap_timing::{Micros, SECOND, SteadyTime};
use crosstap_verify::HARMLESS_US;

use crate::network::Party;
use crate::scenario::{Fault, Kind};
use crate::time::FOR_EVER;
use crate::world::{TRAFFIC_STARTS_US, World};

/// A watermark trails the clock by up to a batch, and then it takes this long to be heard again.
pub const RECONNECT_US: Micros = SECOND;
/// However long a batch is, it may shorten the wait for a tap by no more than this.
const RUNS_ON_US: Micros = Micros::from_millis(750);
/// A link that a fault has broken can stay silent for this long into the next.
pub const LINK_TIMEOUT_US: Micros = Micros::from_secs(6);

pub struct Silence {
    pub tap: usize,
    pub span_us: Range<SteadyTime>,
    /// When the tap may fall `max-lag` behind, and so be given up on, if it stays silent for so long.
    pub too_long_us: Option<SteadyTime>,
}

impl World<'_> {
    pub fn silences(&self) -> Vec<Silence> {
        let (scenario, mut silences) = (self.scenario, Vec::<Silence>::new());
        for tap in (0..scenario.taps).filter(|&tap| scenario.is_live(tap)) {
            let mut spans_us: Vec<_> =
                self.begun.iter().filter_map(|fault| self.span_us(fault, tap)).collect();
            spans_us.sort_by_key(|span_us| span_us.start);
            for span_us in spans_us {
                match silences.last_mut() {
                    Some(last) if last.tap == tap && self.goes_on_at(last, span_us.start) => {
                        last.span_us.end = last.span_us.end.max(span_us.end)
                    }
                    _ => silences.push(Silence { tap, span_us, too_long_us: None }),
                }
            }
        }
        for Silence { tap, span_us, too_long_us } in &mut silences {
            let behind_us = self.tap_lag_us[*tap] + scenario.layout.step_us.min(RUNS_ON_US) + RECONNECT_US;
            // A late tap may have been waited for when the last node stopped. That wait goes on after the restart,
            // unless the tap was heard in between.
            let goes_on = |us: &&Range<SteadyTime>| {
                (us.start..us.end + RECONNECT_US).contains(&span_us.start)
                    && self.heard_again_us.get(&(*tap, us.end)).is_none_or(|&at_us| at_us > span_us.start)
            };
            let blackout_us = self.blackouts_us.iter().find(goes_on);
            let from_us = blackout_us
                .filter(|_| self.tap_lag_us[*tap] > HARMLESS_US)
                .map_or(span_us.start, |us| us.start);
            let (reached_us, _) = self.max_lag_reached_us(from_us, behind_us);
            *too_long_us = (reached_us < span_us.end).then_some(reached_us);
        }
        silences
    }

    /// Whether another silence from `from_us` on is the same one to the cluster. A wait that it has committed outlasts
    /// a time in which no node runs, since nobody can tell what the tap did then.
    fn goes_on_at(&self, Silence { tap, span_us, .. }: &Silence, from_us: SteadyTime) -> bool {
        let was_awaited = span_us.end - span_us.start + self.tap_lag_us[*tap] > HARMLESS_US;
        let between_us =
            |us: &Range<SteadyTime>| us.end.min(from_us).saturating_since(us.start.max(span_us.end));
        let unseen_us: Micros = self.blackouts_us.iter().filter(|_| was_awaited).map(between_us).sum();
        from_us < span_us.end + unseen_us + LINK_TIMEOUT_US
    }

    fn span_us(&self, fault: &Fault, tap: usize) -> Option<Range<SteadyTime>> {
        let site = |party| self.network.site(party);
        let (is_own, storm) = (fault.tap == tap, self.scenario.storm);
        let silences = match fault.kind {
            Kind::TapAbsent if is_own => return Some(TRAFFIC_STARTS_US..SteadyTime::ZERO + FOR_EVER / 2),
            Kind::TapStall => is_own,
            Kind::CutSite => storm || fault.node.map(Party::Node).map(site) == Some(site(Party::Tap(tap))),
            Kind::CutTapsOff => true,
            // With other faults beside it, a few cut links can be most of the cluster's.
            Kind::CutFromTaps | Kind::Isolate | Kind::OneWay => storm,
            Kind::CutFromOneTap | Kind::TapNarrow => storm && is_own,
            _ => false,
        };
        silences.then_some(fault.at_us..fault.at_us + fault.for_us)
    }
}
