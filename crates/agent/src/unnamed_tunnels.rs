//! Tells the operator of tunnelled TCP that a tap skips because no tunnel ends are named.

use crosstap_feed::ParseCounters;
use crosstap_packet::TcpDepths;
use crosstap_timing::{Micros, SteadyTime};

/// The share is that of the last one to two such periods.
const PERIOD: Micros = Micros::from_secs(10);

#[derive(Default)]
pub(crate) struct UnnamedTunnels {
    /// The frames read and those skipped, when the last period and the one before it began.
    earlier: [(u64, u64); 2],
    period_began: SteadyTime,
    /// How many frames the last warning was about.
    warned: u64,
    is_much: bool,
}

impl UnnamedTunnels {
    /// Returns whether they are a tenth of a live tap's recent frames.
    pub fn handle_counters(
        &mut self,
        tap: &str,
        is_live: bool,
        counters: &ParseCounters,
        now: SteadyTime,
    ) -> bool {
        let (read, skipped) = (counters.read(), counters.skipped.tunnels());
        let (lately_read, lately_skipped) = (read - self.earlier[1].0, skipped - self.earlier[1].1);
        if now >= self.period_began + PERIOD {
            (self.earlier, self.period_began) = ([(read, skipped), self.earlier[0]], now);
        }
        let is_much = is_live && 100 * lately_skipped / lately_read.max(1) >= TcpDepths::MUCH_PERCENT;
        // Anyone can send such frames, so warnings get rarer as they add up.
        let is_news = skipped.checked_ilog10() > self.warned.checked_ilog10();
        if !std::mem::replace(&mut self.is_much, is_much) && is_much {
            let advice = counters.unnamed.advice();
            tracing::error!(
                tap,
                "over a tenth of its frames are TCP in tunnels that are not named, and are skipped. {advice}"
            );
            self.warned = skipped;
        } else if is_news {
            let advice = counters.unnamed.advice();
            tracing::warn!(
                tap,
                "it skips TCP in tunnels that are not named, so one-way records are partial. {advice}"
            );
            self.warned = skipped;
        }
        is_much
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn only_recent_frames_decide_whether_much_is_skipped() {
        let (mut watch, mut counters) = (UnnamedTunnels::default(), ParseCounters::default());
        let mut after = |seconds: std::ops::Range<u64>, percent: u64| {
            seconds.fold(false, |_, second| {
                counters.packets += 100 - percent;
                (0..percent).for_each(|_| counters.skipped.add(crosstap_packet::Skip::Tunnel));
                watch.handle_counters("a", true, &counters, SteadyTime::from_secs(second))
            })
        };
        assert_eq!([after(0..1000, 9), after(1000..1025, 10), after(1025..1030, 90)], [false, true, true]);
        assert!(!after(1030..1055, 0));
    }
}
