//! Finds the nodes that a tap has not reached at their new address.
//!
//! A node that is moved quickly still has its shards. Several such nodes would outvote one that hears the tap.

use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{LagReport, Report};
use crosstap_timing::Micros;

use crate::state::ClusterState;

/// The nodes that are not admitted, and for `timeout` have missed a tap that an admitted node hears.
pub fn cut_off(cluster: &ClusterState, reports: &[(NodeId, &Report)], timeout: Micros) -> Vec<NodeId> {
    let current = reports.iter().filter(|(node, report)| report.epoch == Some(cluster.member(*node).epoch));
    let (admitted, newcomers): (Vec<_>, Vec<_>) =
        current.partition(|(node, _)| cluster.member(*node).admitted);
    let is_heard = |tap| {
        let is_silent = |lag: &LagReport| lag.tap == tap && lag.silent > Micros::ZERO;
        admitted.iter().any(|(_, report): &&(NodeId, &Report)| !report.lags.iter().any(is_silent))
    };
    let misses_a_tap =
        |report: &Report| report.lags.iter().any(|lag| lag.silent > timeout && is_heard(lag.tap));
    newcomers.iter().filter(|(_, report)| misses_a_tap(report)).map(|(node, _)| *node).collect()
}
