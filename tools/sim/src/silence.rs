//! When a scenario keeps live taps from being heard, and whether the cluster has to wait that out.

use std::ops::Range;

use crosstap_timing::{Micros, SECOND, SteadyTime};
use crosstap_verify::HARMLESS;

use crate::network::Party;
use crate::scenario::{Fault, Kind};
use crate::time::{FOR_EVER, TRAFFIC_STARTS};
use crate::world::World;

/// A watermark trails the clock by up to a batch, and then it takes this long to be heard again.
pub const RECONNECT: Micros = SECOND;
/// However long a batch is, it may shorten the wait for a tap by no more than this.
const RUNS_ON: Micros = Micros::from_millis(750);
/// A link that a fault has broken can stay silent for this long into the next.
pub const LINK_TIMEOUT: Micros = Micros::from_secs(6);

pub struct Silence {
    pub tap: usize,
    pub span: Range<SteadyTime>,
    /// When the tap may fall `max-lag` behind, and so be given up on, if it stays silent for so long.
    pub too_long: Option<SteadyTime>,
}

impl World<'_> {
    pub fn silences(&self) -> Vec<Silence> {
        let (scenario, mut silences) = (self.scenario, Vec::<Silence>::new());
        for tap in (0..scenario.taps).filter(|&tap| scenario.is_live(tap)) {
            let mut spans: Vec<_> = self.begun.iter().filter_map(|fault| self.span(fault, tap)).collect();
            spans.sort_by_key(|span| span.start);
            for span in spans {
                match silences.last_mut() {
                    Some(last) if last.tap == tap && self.goes_on_at(last, span.start) => {
                        last.span.end = last.span.end.max(span.end)
                    }
                    _ => silences.push(Silence { tap, span, too_long: None }),
                }
            }
        }
        for Silence { tap, span, too_long } in &mut silences {
            let behind = self.tap_lag[*tap] + scenario.layout.step.min(RUNS_ON) + RECONNECT;
            // A late tap may have been waited for when the last node stopped. That wait goes on after the restart,
            // unless the tap was heard in between.
            let goes_on = |time: &&Range<SteadyTime>| {
                (time.start..time.end + RECONNECT).contains(&span.start)
                    && self.heard_again.get(&(*tap, time.end)).is_none_or(|&at| at > span.start)
            };
            let blackout = self.blackouts.iter().find(goes_on);
            let from =
                blackout.filter(|_| self.tap_lag[*tap] > HARMLESS).map_or(span.start, |time| time.start);
            let (reached, _) = self.max_lag_reached(from, behind);
            *too_long = (reached < span.end).then_some(reached);
        }
        silences
    }

    /// Whether another silence from `from` on is the same one to the cluster. A wait that it has committed outlasts
    /// a time in which no node runs, since nobody can tell what the tap did then.
    fn goes_on_at(&self, Silence { tap, span, .. }: &Silence, from: SteadyTime) -> bool {
        let was_awaited = span.end - span.start + self.tap_lag[*tap] > HARMLESS;
        let between =
            |time: &Range<SteadyTime>| time.end.min(from).saturating_since(time.start.max(span.end));
        let unseen: Micros = self.blackouts.iter().filter(|_| was_awaited).map(between).sum();
        from < span.end + unseen + LINK_TIMEOUT
    }

    pub fn span(&self, fault: &Fault, tap: usize) -> Option<Range<SteadyTime>> {
        let site = |party| self.network.site(party);
        let (is_own, storm) = (fault.tap == tap, self.scenario.storm);
        let silences = match fault.kind {
            Kind::TapAbsent if is_own => return Some(TRAFFIC_STARTS..SteadyTime::ZERO + FOR_EVER / 2),
            Kind::TapStall => is_own,
            Kind::CutSite => storm || fault.node.map(Party::Node).map(site) == Some(site(Party::Tap(tap))),
            Kind::CutTapsOff => true,
            // With other faults beside it, a few cut links can be most of the cluster's.
            Kind::CutFromTaps | Kind::Isolate | Kind::OneWay => storm,
            Kind::CutFromOneTap | Kind::TapNarrow => storm && is_own,
            _ => false,
        };
        silences.then_some(fault.at..fault.at + fault.duration)
    }
}
