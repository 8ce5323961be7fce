//! When a scenario's faults make a tap hold the cluster up, and so allow records to be exported early.

use crosstap_timing::{CaptureTime, Micros};
use crosstap_verify::{EarlyExports, Wait};

use crate::gaps::{UNCOMMITTED_US, possible_gaps};
use crate::scenario::Kind;
use crate::silence::RECONNECT_US;
use crate::world::World;

/// How long after a wait records can still be exported early because of it, unless faults overlap.
const CATCH_UP_US: Micros = Micros::from_secs(12);

impl World<'_> {
    pub fn early_exports(&self) -> EarlyExports {
        let silences = self.silences().into_iter().map(|silence| {
            let [from_us, until_us] =
                [silence.span_us.start, silence.span_us.end].map(|us| self.capture_time_us(us));
            (silence.tap, from_us - self.tap_lag_us[silence.tap]..until_us + RECONNECT_US)
        });
        let slowed = self.begun.iter().filter_map(|fault| {
            let (at_us, lag_us) = (self.capture_time_us(fault.at_us), self.tap_lag_us[fault.tap]);
            match fault.kind {
                Kind::TapVeryLate => Some((fault.tap, at_us - lag_us..at_us + lag_us)),
                Kind::TapNarrow => Some((fault.tap, at_us - lag_us..at_us + fault.for_us + RECONNECT_US)),
                _ => None,
            }
        });
        // A tap that is away is waited for until it is given up on.
        let away = possible_gaps(self).into_iter().filter(|gap| gap.give_up_from_us.is_some());
        // A node's full link passes for slow taps.
        let overloaded = (0..self.scenario.taps)
            .filter(|_| self.pauses.are_allowed)
            .map(|tap| (tap, self.workload.start_us..self.workload.end_us));
        let waits = silences.chain(slowed).chain(overloaded).chain(away.map(|gap| (gap.tap, gap.span_us)));
        let lag_us = self.tap_lag_us.iter().max().copied().unwrap_or(Micros::ZERO);
        let wait = |(tap, span_us): (usize, std::ops::Range<CaptureTime>)| Wait {
            tap: tap as _,
            backlog_us: match self.scenario.storm {
                true => CaptureTime::ZERO..CaptureTime::MAX,
                false => span_us.start.saturating_sub(lag_us + UNCOMMITTED_US)..span_us.end + CATCH_UP_US,
            },
            span_us,
        };
        EarlyExports {
            waits: waits.map(wait).collect(),
            schedule: self.schedule_of_timeouts(),
            deadline: self.deadline(),
            has_busy_workers: self.hosts.iter().any(|host| host.has_been_busy),
        }
    }
}
