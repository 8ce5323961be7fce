//! What the leader checks of an order to retire a tap, and the date that it gives it.

use crosstap_protocol::admin::Admin;
use crosstap_timing::{CaptureTime, Micros, SECOND, WallTime};

use super::Node;

/// Well above the default `max-lag`, so that only a stall or a long wait stands in the way of retiring a tap.
const MAX_BACKLOG_US: Micros = Micros::from_secs(60);

impl Node {
    /// A retired tap is not waited for from the committed position on, whatever it still holds.
    pub(super) fn backlog_at_risk(&self, admin: &Admin) -> Option<String> {
        let cluster = &self.cx.cluster;
        let is_live = |name: &&String| {
            cluster.tap_named(name).is_some_and(|id| cluster.taps[usize::from(id)].is_live())
        };
        let (name, position_us) =
            (admin.taps_to_retire().iter().find(is_live)?, cluster.highest_position_us());
        if position_us == CaptureTime::ZERO {
            return None;
        }
        let live = cluster.taps.iter().enumerate().filter(|(_, tap)| tap.is_live());
        let sent_us = live.filter_map(|(id, _)| self.lags.of(id).watermark_us()).max();
        // If no tap is heard, they may all be capturing on. The clock keeps this out of the way of `reset-time`.
        let present_us =
            self.lags.present_us(self.cx.now).min(self.clocks.time_us(self.cx.now).map(WallTime::as_capture));
        let sent_us = sent_us.max(present_us)?;
        let behind_us = sent_us.saturating_since(position_us);
        (behind_us > MAX_BACKLOG_US).then(|| {
            format!(
                "the cluster is {} s behind its taps, and would go through that time without {name}; \
                 let it catch up first, and if it waits for that tap, lower max-lag with `crosstap admin set`",
                behind_us / SECOND
            )
        })
    }

    /// `admin` as it is to be proposed.
    pub fn dated(&self, admin: Admin) -> Admin {
        match (admin.taps_to_retire(), self.capture_time_us()) {
            (names @ [_, ..], Some(at_us)) => Admin::RetireTapsAt { names: names.to_vec(), at_us },
            _ => admin,
        }
    }

    /// Until a tap is heard, the date needs the wall clock, and the lag that a shard still to be loaded may have.
    pub fn is_too_soon_to_date(&self, admin: &Admin) -> bool {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let reports = || cluster.nodes().filter_map(|(node, _)| self.controller.fresh_report(node, now));
        let tried: usize =
            reports().map(|report| report.loaded_shards + report.unreadable_shards.len()).sum();
        let knows_lag =
            reports().any(|report| report.least_lag_us.is_some()) || tried >= cluster.shards.len();
        let retires_taps = !admin.taps_to_retire().is_empty();
        retires_taps
            && cluster.has_live_tap()
            && !self.lags.is_present_fresh()
            && !(knows_lag && self.clocks.deadline_time_us(now).is_some())
    }

    /// How far the live taps may have captured, heard or not. It errs towards late, which only makes records partial.
    fn capture_time_us(&self) -> Option<CaptureTime> {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let latest_us = self.clocks.latest_us(cluster, now);
        let heard_us = self.lags.present_us(now).max(self.lags.front_us(cluster, latest_us));
        // The present stands still while no node runs. The wall clock does not, and the shards keep their lag behind it.
        let reports = cluster.nodes().filter_map(|(node, _)| self.controller.fresh_report(node, now));
        let lag_us = reports.filter_map(|report| report.least_lag_us).min();
        let lag_us = lag_us.or((!self.lags.is_present_fresh()).then_some(Micros::ZERO));
        let wall_us = self.clocks.deadline_time_us(now);
        let clock_us =
            wall_us.zip(lag_us).map(|(wall_us, lag_us)| wall_us.saturating_sub(lag_us).as_capture());
        heard_us
            .max(clock_us)
            .min(latest_us)
            .filter(|_| cluster.has_live_tap() || self.lags.present_us(now).is_some())
    }
}
