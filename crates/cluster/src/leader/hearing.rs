//! Whose fault it is when nodes miss a tap.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;

use crate::ledger::{Ledger, NodeId, TapChange};
use crate::wire::{Lapse, Report};

pub struct Hearing {
    pub waivers: Vec<(TapId, TapChange)>,
    pub deaf: BTreeSet<NodeId>,
}

/// Where most nodes miss a tap, it is the tap's fault and it is waived. Where few do, they are deaf.
pub fn judge(ledger: &Ledger, reports: &[(NodeId, &Report)], failure_timeout_us: u64) -> Hearing {
    let mut lapses: BTreeMap<TapId, Vec<(NodeId, Lapse)>> = BTreeMap::new();
    for &(node, report) in reports {
        report.lapses.iter().for_each(|lapse| lapses.entry(lapse.tap).or_default().push((node, *lapse)));
    }
    let minority = lapses.values().filter(|lapses| lapses.len() * 2 <= reports.len()).flatten();
    let mut deaf: BTreeSet<_> =
        minority.filter(|(_, lapse)| lapse.behind_us > failure_timeout_us).map(|&(node, _)| node).collect();

    let watching: BTreeSet<_> =
        reports.iter().filter(|(_, report)| report.watching).map(|&(node, _)| node).collect();
    let mut votes_needed = (watching.len() / 2 + 1).max(reports.len().div_ceil(2));
    if deaf.len() * 2 > reports.len() {
        // Too few nodes would be left to take over, so the taps have to give way.
        deaf.clear();
        votes_needed = 1;
    }
    let waivers = lapses.iter().filter_map(|(&tap, lapses)| {
        let mut votes: Vec<_> =
            lapses.iter().filter(|(node, _)| watching.contains(node)).map(|(_, l)| l.waive_us).collect();
        votes.sort_by(|a, b| b.cmp(a));
        let before_us = ledger.layout.floor(*votes.get(votes_needed - 1)?);
        (before_us > ledger.taps.get(usize::from(tap))?.waived_us)
            .then_some((tap, TapChange::Waive { before_us }))
    });
    Hearing { waivers: waivers.collect(), deaf }
}
