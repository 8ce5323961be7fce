//! When a scenario's faults make a tap hold the cluster up, and so allow the shards to go on without it.

use crosstap_timing::{CaptureTime, DEFAULT_IDLE_TIMEOUT, Micros};
use crosstap_verify::{LateTaps, Wait};

use crate::gaps::{UNCOMMITTED, possible_gaps};
use crate::parts::history::GiveUp;
use crate::scenario::Kind;
use crate::silence::{LINK_TIMEOUT, RECONNECT};
use crate::world::World;

/// How long after a wait the tap may still owe time, unless faults overlap.
const CATCH_UP: Micros = Micros::from_secs(12);

impl World<'_> {
    pub fn late_taps(&self) -> LateTaps {
        let silences = self.silences().into_iter().map(|silence| {
            let [from, until] = [silence.span.start, silence.span.end].map(|time| self.capture_time(time));
            let is_given_up =
                |give_up: &GiveUp| give_up.tap == silence.tap && give_up.at + LINK_TIMEOUT < silence.span.end;
            let is_in_time =
                !self.give_ups.iter().filter(|give_up| give_up.at > silence.span.start).any(is_given_up);
            ((silence.tap, from - self.tap_lag[silence.tap]..until + RECONNECT), is_in_time)
        });
        let schedule = self.schedule_of_timeouts();
        let slowed = self.begun.iter().filter_map(|fault| {
            let (at, lag) = (self.capture_time(fault.at), self.tap_lag[fault.tap]);
            match fault.kind {
                // The records and bookings from before it fell behind cannot wait for it.
                Kind::TapVeryLate => {
                    let last = schedule.deadline(at).max(at + DEFAULT_IDLE_TIMEOUT);
                    Some((fault.tap, at - lag..last + lag))
                }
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
        let others = slowed.chain(overloaded).chain(away.map(|gap| (gap.tap, gap.span)));
        let waits = silences.chain(others.map(|wait| (wait, false)));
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
        let wait = |((tap, span), is_silence): ((usize, std::ops::Range<CaptureTime>), bool)| Wait {
            is_silence,
            tap: tap as _,
            backlog: match self.scenario.storm {
                true => CaptureTime::ZERO..CaptureTime::MAX,
                false => stood(span.start).saturating_sub(lag + UNCOMMITTED)..span.end + CATCH_UP,
            },
            span,
        };
        LateTaps {
            waits: waits.map(wait).collect(),
            schedule: schedule.clone(),
            is_memory_short: self.scenario.cramped,
        }
    }
}
