//! When a scenario's faults make a tap hold the cluster up, and so allow records to be exported early.

use crosstap_timing::{CaptureTime, Micros};
use crosstap_verify::{EarlyExports, Wait};

use crate::gaps::{UNCOMMITTED, possible_gaps};
use crate::scenario::Kind;
use crate::silence::RECONNECT;
use crate::world::World;

/// How long after a wait records can still be exported early because of it, unless faults overlap.
const CATCH_UP: Micros = Micros::from_secs(12);

impl World<'_> {
    pub fn early_exports(&self) -> EarlyExports {
        let silences = self.silences().into_iter().map(|silence| {
            let [from, until] = [silence.span.start, silence.span.end].map(|time| self.capture_time(time));
            (silence.tap, from - self.tap_lag[silence.tap]..until + RECONNECT)
        });
        let slowed = self.begun.iter().filter_map(|fault| {
            let (at, lag) = (self.capture_time(fault.at), self.tap_lag[fault.tap]);
            match fault.kind {
                Kind::TapVeryLate => Some((fault.tap, at - lag..at + lag)),
                Kind::TapNarrow => Some((fault.tap, at - lag..at + fault.duration + RECONNECT)),
                _ => None,
            }
        });
        // A tap that is away is waited for until it is given up on.
        let away = possible_gaps(self).into_iter().filter(|gap| gap.give_up_from.is_some());
        // A node's full link passes for slow taps.
        let overloaded = (0..self.scenario.taps)
            .filter(|_| self.pauses.are_allowed)
            .map(|tap| (tap, self.workload.start..self.workload.end));
        let waits = silences.chain(slowed).chain(overloaded).chain(away.map(|gap| (gap.tap, gap.span)));
        let lag = self.tap_lag.iter().max().copied().unwrap_or(Micros::ZERO);
        // Shards may still stand where a fault that has just ended has left them. Only one family has such faults.
        let stood = |start: CaptureTime| {
            let spans = self
                .begun
                .iter()
                .filter(|_| self.scenario.seed >= crate::FIRST_SUCCESSION_SEED)
                .map(|fault| [fault.at, fault.at + fault.duration].map(|time| self.capture_time(time)));
            let just_ended = spans.filter(|&[_, end]| (end..end + UNCOMMITTED).contains(&start));
            just_ended.map(|[from, _]| from).fold(start, Ord::min)
        };
        let wait = |(tap, span): (usize, std::ops::Range<CaptureTime>)| Wait {
            tap: tap as _,
            backlog: match self.scenario.storm {
                true => CaptureTime::ZERO..CaptureTime::MAX,
                false => stood(span.start).saturating_sub(lag + UNCOMMITTED)..span.end + CATCH_UP,
            },
            span,
        };
        EarlyExports {
            waits: waits.map(wait).collect(),
            schedule: self.schedule_of_timeouts(),
            deadline: self.deadline(),
            workers: self.workers.clone(),
        }
    }
}
