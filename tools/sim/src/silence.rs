//! When a scenario keeps live taps from being heard, and whether the cluster has to wait that out.

use std::ops::Range;

use crosstap_timing::SECOND;

use crate::network::Party;
use crate::scenario::{Fault, Kind};
use crate::world::{TRAFFIC_STARTS_US, World};

/// A watermark trails the clock by up to a batch, and then it takes this long to be heard again.
pub const RECONNECT_US: u64 = SECOND;
/// A link that a fault has broken can stay silent for this long into the next.
const LINK_TIMEOUT_US: u64 = 6 * SECOND;

pub struct Silence {
    pub tap: usize,
    /// On the simulation's clock.
    pub span_us: Range<u64>,
    /// When the tap may fall `max-lag` behind, and so be given up on, if it stays silent for so long.
    pub too_long_us: Option<u64>,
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
                    Some(last) if last.tap == tap && span_us.start < last.span_us.end + LINK_TIMEOUT_US => {
                        last.span_us.end = last.span_us.end.max(span_us.end)
                    }
                    _ => silences.push(Silence { tap, span_us, too_long_us: None }),
                }
            }
        }
        for Silence { tap, span_us, too_long_us } in &mut silences {
            let behind_us = self.tap_lag_us[*tap] + scenario.layout.step_us + RECONNECT_US;
            let (reached_us, _) = self.max_lag_reached_us(span_us.start, behind_us);
            *too_long_us = (reached_us < span_us.end).then_some(reached_us);
        }
        silences
    }

    fn span_us(&self, fault: &Fault, tap: usize) -> Option<Range<u64>> {
        let site = |party| self.network.site(party);
        let (is_own, storm) = (fault.tap == tap, self.scenario.storm);
        let silences = match fault.kind {
            Kind::TapAbsent if is_own => return Some(TRAFFIC_STARTS_US..u64::MAX / 4),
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
