//! Which samples of the taps' health the leader leaves in the sink.

use crosstap_cluster::node::LossHistory;
use crosstap_export::TapHealth;
use crosstap_export::layout::{MINUTE_US, minute_of};

/// For the samples that say how a minute ended, after its last one.
const ROOM_US: u64 = 2 * LossHistory::KEPT as u64 + 1;

/// The taps' health at one capture time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    pub time_us: u64,
    pub taps: Vec<TapHealth>,
    losses: LossHistory,
}

impl Sample {
    /// A minute's very start is kept for openings, and its very end for what is learnt after its last sample.
    pub fn before(committed_us: u64, taps: Vec<TapHealth>) -> Sample {
        let start_us = minute_of(committed_us - 1) * MINUTE_US;
        let time_us = (committed_us - 1).clamp(start_us + ROOM_US, start_us + MINUTE_US - ROOM_US);
        Sample { time_us, taps, losses: LossHistory::default() }
    }

    /// Takes the refusals and drops from there. Taps are ahead of the commits, and those of a later minute are left out.
    pub fn with_losses(mut self, losses: LossHistory) -> Sample {
        for (id, tap) in self.taps.iter_mut().enumerate() {
            if let Some(own) = losses.until(id, minute_of(self.time_us)).last() {
                (tap.refused, tap.dropped) = (Some(own.refused), own.dropped);
            }
        }
        Sample { losses, ..self }
    }

    /// What the sink has once its [`news`](Self::news) are written.
    pub fn written_after(self, last: Option<Sample>) -> Sample {
        match last {
            Some(last) if last.time_us == self.time_us => self.with_losses(last.losses),
            _ => self,
        }
    }

    /// What to write of this sample, given the one written last.
    pub fn news(&self, last: Option<&Sample>) -> Vec<Sample> {
        let Some(last) = last else { return vec![self.clone()] };
        if last.time_us == self.time_us {
            // A tap that is waited for holds the time still, while its lag grows. The other totals are left for a later
            // time, since samples of one time have no order.
            let has_grown = self.taps.iter().zip(&last.taps).any(|(now, last)| now.lag_us > last.lag_us);
            let lags = self.edited(self.time_us, |tap| (tap.refused, tap.dropped) = (None, None));
            return has_grown.then_some(lags).into_iter().collect();
        }
        // With the totals that it began with, a minute needs no earlier one, which may be removed.
        let start_us = self.time_us - self.time_us % MINUTE_US;
        let is_just_before = (start_us.saturating_sub(TapHealth::REACH_US)..start_us).contains(&last.time_us);
        if !is_just_before {
            return self.since(last);
        }
        // That minute is over, so its totals are known.
        let closed =
            Sample { time_us: last.time_us + ROOM_US - 1, ..last.clone() }.with_losses(self.losses.clone());
        let mut samples = closed.since(last);
        if samples.len() == 1 && closed.taps == last.taps {
            samples.clear();
        }
        samples.push(closed.edited(start_us, |tap| tap.lag_us = None));
        samples.extend(self.since(&closed));
        samples
    }

    /// This sample. In the microseconds before it come the final totals of each agent that has been replaced since
    /// `last`, and then zeros. A reader would otherwise miss a new start if the next agent's totals are higher already.
    fn since(&self, last: &Sample) -> Vec<Sample> {
        let mut samples = vec![self.clone()];
        for (id, tap) in self.taps.iter().enumerate().filter(|(_, tap)| !tap.retired) {
            let ended = self.losses.until(id, minute_of(self.time_us)).windows(2).filter_map(|pair| {
                let (own, next) = (pair[0], pair[1]);
                let has_losses = own.refused > 0 || own.dropped > Some(0);
                (own.incarnation < next.incarnation
                    && Some(own.incarnation) >= last.incarnation(id)
                    && has_losses)
                    .then_some([(own.refused, own.dropped), (0, own.dropped.and(Some(0)))])
            });
            for (back, (refused, dropped)) in (1..).zip(ended.flatten().rev()) {
                if back == samples.len() {
                    let time_us = self.time_us - back as u64;
                    samples.push(Sample { time_us, taps: Vec::new(), losses: LossHistory::default() });
                }
                samples[back].taps.push(TapHealth { refused: Some(refused), dropped, ..tap.clone() });
            }
        }
        samples.reverse();
        samples
    }

    /// Which of the tap's agents its totals are from.
    fn incarnation(&self, tap: usize) -> Option<u32> {
        self.losses.until(tap, minute_of(self.time_us)).last().map(|losses| losses.incarnation)
    }

    /// Says that a new cluster's totals began at zero: as `first_minute` opened or, if it has no minute to itself, just
    /// before this sample.
    pub fn beginning(&self, first_minute: Option<u64>) -> Sample {
        self.edited(first_minute.map_or(self.time_us - 1, |minute| minute * MINUTE_US), |tap| {
            (tap.lag_us, tap.gap_us, tap.refused, tap.dropped, tap.retired) =
                (None, 0, Some(0), Some(0), false);
        })
    }

    fn edited(&self, time_us: u64, edit: impl Fn(&mut TapHealth)) -> Sample {
        let mut taps = self.taps.clone();
        taps.iter_mut().for_each(edit);
        Sample { time_us, taps, losses: LossHistory::default() }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::messages::TapCounters;

    use super::*;

    const SECOND: u64 = 1_000_000;

    fn sample(second: u64, lag_us: u64, dropped: u64) -> Sample {
        let tap = TapHealth { lag_us: Some(lag_us), dropped: Some(dropped), ..TapHealth::default() };
        Sample::before(second * SECOND, vec![tap])
    }

    fn news(last: &Sample, now: &Sample) -> Vec<(u64, Option<u64>, Option<u64>)> {
        let news = now.news(Some(last)).into_iter();
        news.map(|sample| (sample.time_us, sample.taps[0].lag_us, sample.taps[0].dropped)).collect()
    }

    #[test]
    fn a_growing_lag_is_written_while_the_time_stands_still_and_an_idle_cluster_writes_nothing() {
        let last = sample(70, 9 * SECOND, 4);
        assert_eq!(news(&last, &sample(70, 19 * SECOND, 5)), [(last.time_us, Some(19 * SECOND), None)]);
        assert_eq!(news(&last, &last), []);
    }

    #[test]
    fn a_minute_opens_with_the_totals_from_just_before_it() {
        let now = sample(126, 0, 9);
        let own = (now.time_us, Some(0), Some(9));
        assert_eq!(news(&sample(116, 0, 4), &now), [(120 * SECOND, None, Some(4)), own]);
        assert_eq!(news(&sample(122, 0, 4), &now), [own]);
        assert_eq!(news(&sample(30, 0, 4), &now), [own], "the drops may be those of the minute between");
    }

    /// The drops that a reader finds in each of three minutes. The tap is 4 s ahead of the commits, and `agent` gives its
    /// incarnation and its drops before each second. The leader samples at `sampled_s` of committed time, and is new at `new_leader_s`.
    fn drops_by_minute(sampled_s: &[u64], new_leader_s: u64, agent: impl Fn(u64) -> (u32, u64)) -> [u64; 3] {
        let (mut losses, mut last, mut written) = (LossHistory::default(), None, Vec::new());
        for second in (6..184).step_by(2) {
            let (incarnation, drops) = agent(second);
            let counters = TapCounters { capture_drops: Some(drops), ..TapCounters::default() };
            losses.add(0, incarnation, second * SECOND, &counters);
            if sampled_s.contains(&(second - 4)) {
                let now = sample(second - 4, 0, drops).with_losses(losses.clone());
                last.take_if(|_| second - 4 == new_leader_s);
                written.extend(now.news(last.as_ref()).iter().map(|own| (own.time_us, own.taps[0].dropped)));
                last = Some(now.written_after(last));
            }
        }
        written.sort_unstable();
        let (mut minutes, mut before) = ([0; 3], 0);
        for (time_us, total) in written {
            let total = total.unwrap();
            minutes[minute_of(time_us) as usize] +=
                total.checked_sub(std::mem::replace(&mut before, total)).unwrap_or(total);
        }
        minutes
    }

    #[test]
    fn drops_count_in_their_own_minute_whenever_the_samples_are_taken() {
        for first_s in [2, 4, 6, 8, 10] {
            let sampled_s = Vec::from_iter((first_s..180).step_by(10));
            assert_eq!(
                drops_by_minute(&sampled_s, 0, |second| (1, second.min(130))),
                [60, 60, 10],
                "{first_s}"
            );
        }
    }

    #[test]
    fn an_agents_last_drops_count_and_so_do_the_first_of_the_next_however_many() {
        for next in [0, 3, 500] {
            let agent = |second| if second <= 26 { (1, second) } else { (2, next) };
            assert_eq!(drops_by_minute(&[10, 20, 30, 40], 0, agent), [26 + next, 0, 0]);
        }
    }

    #[test]
    fn drops_count_in_their_own_minute_though_their_agent_began_after_its_last_sample() {
        let agent = |second: u64| if second <= 56 { (1, 5) } else { (2, second.min(62) - 50) };
        assert_eq!(drops_by_minute(&[42, 52, 62], 0, agent), [15, 2, 0]);
    }

    /// An open bug: see journal/bugs/drops-booked-on-the-next-minute.md.
    #[test]
    #[should_panic(expected = "booked on the next minute")]
    fn a_new_leader_books_drops_on_their_own_minute() {
        let minutes = drops_by_minute(&[42, 52, 62], 62, |second| (1, second.min(60)));
        assert_eq!(minutes, [60, 0, 0], "booked on the next minute");
    }
}
