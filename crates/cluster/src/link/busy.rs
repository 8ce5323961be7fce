//! For how long live slices wait for nothing but room on the link.

use crosstap_timing::{Micros, SteadyTime};

/// The link is saturated if they have waited for nine tenths of this time.
const PERIOD: Micros = Micros::from_secs(2);

#[derive(Default)]
pub(super) struct Busy {
    since: Option<SteadyTime>,
    pub total: Micros,
    /// When the present period began, and the total by then.
    period: (SteadyTime, Micros),
    pub is_saturated: bool,
}

impl Busy {
    pub fn set(&mut self, is_busy: bool, now: SteadyTime) {
        let since = std::mem::replace(&mut self.since, is_busy.then_some(now));
        self.total += since.map_or(Micros::ZERO, |since| now - since);
        let (began_at, before) = self.period;
        if now >= began_at + PERIOD {
            self.is_saturated = 10 * (self.total - before) >= 9 * (now - began_at);
            self.period = (now, self.total);
        }
    }
}
