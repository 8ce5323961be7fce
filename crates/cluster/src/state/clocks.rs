//! What the leader has ordered of the taps' clocks.

use std::sync::Arc;

use crosstap_clocks::ClockOrder;
use crosstap_packet::TapId;
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use super::ClusterState;

/// It is void unless the tap still has the order that was [made](ClockOrder::made) at `replaces`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockChange {
    pub tap: TapId,
    pub replaces: CaptureTime,
    pub order: ClockOrder,
}

impl ClusterState {
    pub fn clock_order(&self, tap: TapId) -> ClockOrder {
        self.clock_orders.get(&tap).cloned().unwrap_or_default()
    }

    pub(super) fn change_clock(&mut self, ClockChange { tap, replaces, order }: &ClockChange) {
        if self.clock_order(*tap).made == *replaces {
            Arc::make_mut(&mut self.clock_orders).insert(*tap, order.clone());
        }
    }
}
