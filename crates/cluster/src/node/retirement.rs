//! When an order to retire a tap may be proposed.
//!
//! A retirement holds from the committed position. Connections between that and the order would pass for whole without
//! the tap, so the order waits until the position has passed the time at which it was given.

use super::Node;
use crate::state::{Command, Tap, TapChange};
use crosstap_protocol::admin::Admin;
use crosstap_timing::{RECONNECT_US, RETIREMENT_BEHIND_US, SECOND, SteadyTime};

pub enum Retirement {
    Ready,
    /// It comes with what to propose meanwhile.
    Waits(Option<Box<Command>>),
}

/// The capture time of a packet that passes a tap now.
enum CaptureTime {
    /// Recorded traffic has none, and a time in the future is about to be reset.
    Irrelevant,
    NotYetKnown,
    Is(u64),
}

impl Node {
    /// Where the order stands that was given at `ordered_at`.
    pub fn retirement(&self, name: &str, ordered_at: SteadyTime) -> Retirement {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let present_us = match self.capture_time(name) {
            CaptureTime::Irrelevant => return Retirement::Ready,
            CaptureTime::NotYetKnown => return Retirement::Waits(None),
            CaptureTime::Is(present_us) => present_us,
        };
        let before_us = cluster.layout.ceil(present_us.saturating_sub(now.saturating_since(ordered_at)));
        // A tap that has broken off keeps its end, and each shard ceases to miss it from where that shard stands.
        let has_ended = cluster.taps.iter().any(|tap| tap.spec.name == name && tap.until_us.is_some());
        if before_us <= if has_ended { cluster.lowest_position_us() } else { cluster.highest_position_us() } {
            return Retirement::Ready;
        }
        // The order ends the wait for its own tap. Those that are given up on already may be so only up to a time that
        // trails the clock, since a node that hears no tap does not count the time for which it was down.
        let is_left_behind = |(id, tap): &(u16, &Tap)| {
            let wait_us = if tap.spec.name == name { RECONNECT_US } else { self.lags.max_lag_us };
            (self.lags.silence_us((*id).into(), now) > wait_us || self.lags.of((*id).into()).is_given_up)
                && (tap.given_up_us + 1..=present_us).contains(&before_us)
                && tap.feed.is_none_or(|feed| feed.live)
                && tap.until_us.is_none_or(|until_us| until_us > cluster.highest_position_us())
        };
        let taps = (0..).zip(cluster.taps.iter()).filter(is_left_behind);
        let changes = Vec::from_iter(taps.map(|(id, _)| (id, TapChange::GiveUp { before_us })));
        let seen_version = cluster.version;
        Retirement::Waits((!changes.is_empty()).then(|| Box::new(Command::Taps { seen_version, changes })))
    }

    /// Why it is not worth waiting, if `admin` retires a tap.
    pub(super) fn backdating(&self, admin: &Admin) -> Option<String> {
        let (Admin::RetireTap(name), cluster) = (admin, &self.cx.cluster) else { return None };
        let CaptureTime::Is(present_us) = self.capture_time(name) else { return None };
        let position_us = cluster.highest_position_us();
        let behind_us = present_us.saturating_sub(position_us);
        let mut running = cluster.taps.iter().enumerate().filter(|(_, tap)| tap.until_us.is_none());
        let waits_for_a_tap = running.any(|(id, _)| !self.lags.of(id).is_given_up);
        (position_us > 0 && behind_us > RETIREMENT_BEHIND_US && waits_for_a_tap)
            .then(|| Retirement::refusal(name, &format!("is {} s behind its taps", behind_us / SECOND)))
    }

    fn capture_time(&self, name: &str) -> CaptureTime {
        let (cluster, now) = (&self.cx.cluster, self.cx.now);
        let (lowest_us, highest_us) = (cluster.lowest_position_us(), cluster.highest_position_us());
        let is_fed_live = |tap: &Tap| tap.feed.is_some_and(|feed| feed.live) && !tap.is_over(lowest_us);
        if cluster.tap_named(name).is_none_or(|id| cluster.taps[usize::from(id)].retired)
            || !cluster.taps.iter().any(is_fed_live)
            || self.clocks.ahead_us(cluster, highest_us, now).is_some()
        {
            return CaptureTime::Irrelevant;
        }
        let wall_us = self.clocks.deadline_time_us(now).filter(|_| self.lags.has_heard(now));
        // A node that has loaded no commit and heard no tap has only the clock to go by.
        let are_gone = (0..cluster.taps.len()).all(|id| self.lags.silence_us(id, now) > self.lags.max_lag_us);
        let time_us = wall_us.and_then(|wall_us| self.lags.capture_time_us(cluster, now, wall_us));
        let time_us = time_us.or(wall_us.filter(|_| are_gone));
        time_us.map_or(CaptureTime::NotYetKnown, CaptureTime::Is)
    }
}

impl Retirement {
    /// `state` says how the cluster trails.
    pub fn refusal(name: &str, state: &str) -> String {
        format!(
            "the cluster {state}, and records of that time would pass for whole without {name}; \
             let it catch up first, and if it waits for a tap, lower max-lag with `crosstap admin set`"
        )
    }
}
