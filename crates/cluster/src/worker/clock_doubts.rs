//! Tells all of a node's shards at once when their evidence contradicts the taps' clocks.

use std::collections::BTreeSet;

use crosstap_clocks::{Doubts, Precedence};
use crosstap_packet::TapId;
use crosstap_protocol::messages::Data;

use super::Workers;
use super::tables::Change;
use super::task::TrackingResult;

#[derive(Default)]
pub(super) struct ClockDoubts {
    doubts: Doubts,
    /// The other taps play traffic, and have said all that is known of its clocks.
    steered: BTreeSet<TapId>,
}

impl ClockDoubts {
    pub fn handle_data(&mut self, tap: TapId, data: &Data) {
        match data.is_steered {
            true => self.steered.insert(tap),
            false => self.steered.remove(&tap),
        };
    }
}

impl Workers {
    /// Passes a step's evidence on to the commit, and so to the leader.
    pub(super) fn take_clock_evidence(&mut self, tracked: &mut TrackingResult) {
        let Change::Step { step, .. } = &tracked.change else { return };
        let evidence = tracked.loan.tables.tracker.clock_sampler.take_evidence();
        let ClockDoubts { doubts, steered } = &mut self.clock_doubts;
        let is_steered = |own: &&Precedence| steered.contains(&own.from) && steered.contains(&own.to);
        for &own in evidence.precedences.iter().filter(is_steered) {
            if let Some((tap, doubt)) = doubts.add(own, step.to, self.layout.step) {
                self.shards.values_mut().for_each(|shard| shard.declare_clock_move(tap, doubt.clone()));
            }
        }
        tracked.output.counters.clock_evidence.merge(evidence);
    }
}
