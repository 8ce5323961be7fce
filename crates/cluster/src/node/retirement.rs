//! Checks an order to retire a tap, and stamps it with the present capture time.
//!
//! Commits trail the capture. Shards skip the tap from the committed position on, so the time up to the stamp is a gap.

use crosstap_protocol::admin::Admin;
use crosstap_timing::{CaptureTime, Micros, SECOND, WallTime};

use super::Node;

/// Well above the default `max-lag`, so that only a stall or a long wait stands in the way of retiring a tap.
const MAX_BACKLOG: Micros = Micros::from_secs(60);

impl Node {
    /// Refuses to retire a live tap while the cluster is far behind, since the tap's backlog would never be counted.
    pub(super) fn backlog_at_risk(&self, admin: &Admin) -> Option<String> {
        let cluster = &self.cx.cluster;
        let is_live = |name: &&String| {
            cluster.tap_named(name).is_some_and(|id| cluster.taps[usize::from(id)].is_live())
        };
        let (name, position) = (admin.taps_to_retire().iter().find(is_live)?, cluster.lowest_settled());
        if position == CaptureTime::ZERO {
            return None;
        }
        let live = cluster.taps.iter().enumerate().filter(|(_, tap)| tap.is_live());
        let sent = live.filter_map(|(id, _)| self.lags.of(id).watermark()).max();
        // If no tap is heard, they may all be capturing on. The clock keeps this out of the way of `reset-time`.
        let present =
            self.lags.present(self.cx.now).min(self.clocks.time(self.cx.now).map(WallTime::as_capture));
        let sent = sent.max(present)?;
        let behind = sent.saturating_since(position);
        (behind > MAX_BACKLOG).then(|| {
            format!(
                "the cluster is {} s behind its taps, and would go through that time without {name}; \
                 let it catch up first, and if it waits for that tap, lower max-lag with `crosstap admin set`",
                behind / SECOND
            )
        })
    }

    /// Stamps an order to retire taps with the present capture time. Other orders stay as they are.
    pub fn dated(&self, admin: Admin) -> Admin {
        match (admin.taps_to_retire(), self.capture_time()) {
            (names @ [_, ..], Some(at)) => Admin::RetireTapsAt { names: names.to_vec(), at },
            _ => admin,
        }
    }

    /// Whether the node cannot [stamp](Self::dated) `admin` yet. With no tap heard, it needs the wall clock, and the taps'
    /// lag behind that clock, which is stored with the shards.
    pub fn is_too_soon_to_date(&self, admin: &Admin) -> bool {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let reports = || cluster.nodes().filter_map(|(node, _)| self.controller.fresh_report(node, now));
        let tried: usize =
            reports().map(|report| report.loaded_shards + report.unreadable_shards.len()).sum();
        let knows_lag = reports().any(|report| report.least_lag.is_some()) || tried >= cluster.shards.len();
        let retires_taps = !admin.taps_to_retire().is_empty();
        retires_taps
            && cluster.has_live_tap()
            && !self.lags.is_present_fresh()
            && !(knows_lag && self.clocks.deadline_time(now).is_some())
    }

    /// How far the live taps may have captured, heard or not. It errs towards late, which only makes records partial.
    fn capture_time(&self) -> Option<CaptureTime> {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let latest = self.clocks.latest(cluster, now);
        let heard = self.lags.present(now).max(self.lags.front(cluster, latest));
        // The present stands still while no node runs. The wall clock does not, and the shards keep their lag behind it.
        let reports = cluster.nodes().filter_map(|(node, _)| self.controller.fresh_report(node, now));
        let lag = reports.filter_map(|report| report.least_lag).min();
        let lag = lag.or((!self.lags.is_present_fresh()).then_some(Micros::ZERO));
        let wall = self.clocks.deadline_time(now);
        let clock = wall.zip(lag).map(|(wall, lag)| wall.saturating_sub(lag).as_capture());
        heard.max(clock).min(latest).filter(|_| cluster.has_live_tap() || self.lags.present(now).is_some())
    }
}
