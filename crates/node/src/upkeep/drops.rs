//! Which counts of the taps' refusals and drops the leader has yet to leave in the sink.
//!
//! Readers take the highest count for a tap, feed and minute. So a new leader writes all that it has heard.

use crosstap_cluster::node::DropsByMinute;
use crosstap_export::summary::{FeedDrops, Merge, drops_file};
use crosstap_export::{ExportFile, TapHealth};

#[derive(Default)]
pub struct UnwrittenDrops {
    /// As they were last noted.
    known: DropsByMinute,
    /// They stay here until the sink has them, even if the node forgets them.
    unwritten: DropsByMinute,
}

impl UnwrittenDrops {
    pub fn note(&mut self, known: DropsByMinute) {
        for (key, drops) in known.iter().filter(|&(key, drops)| self.known.get(key) != Some(drops)) {
            Merge::merge(self.unwritten.entry(*key).or_default(), drops);
        }
        self.known = known;
    }

    /// Like [`note`](Self::note), without the taps that have lost nothing.
    pub fn note_losses(&mut self, mut known: DropsByMinute) {
        known.retain(|_, drops| has_losses(drops));
        self.note(known);
    }

    pub fn unwritten(&self) -> &DropsByMinute {
        &self.unwritten
    }

    pub fn is_empty(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// The oldest minute that has news, and its file. Taps are ahead of the commits, so the minutes after `present` wait.
    /// `taps` are in the order of their ids.
    pub fn next(&self, name: &str, present: u64, taps: &[TapHealth]) -> Option<(u64, ExportFile)> {
        let &(minute, _) = self.unwritten.keys().next().filter(|(minute, _)| *minute <= present)?;
        let rows = self.unwritten.iter().take_while(|((own, _), _)| *own == minute);
        let rows = rows.filter_map(|(&(_, tap), drops)| Some((taps.get(usize::from(tap))?, drops)));
        // A retired tap has no row for having lost nothing.
        let rows = rows.filter(|(tap, drops)| !tap.retired || has_losses(drops));
        Some((minute, drops_file(name, minute, rows)))
    }

    pub fn note_written(&mut self, minute: u64) {
        self.unwritten.retain(|(own, _), _| *own != minute);
    }
}

fn has_losses(drops: &FeedDrops) -> bool {
    drops.values().any(|own| own.refused | own.dropped > 0)
}

#[cfg(test)]
mod tests {
    use crosstap_cluster::node::LossHistory;
    use crosstap_export::summary::{Summary, Wanted};
    use crosstap_protocol::messages::{Heartbeat, MinuteLosses};
    use crosstap_timing::{SECOND, SteadyTime};

    use super::*;

    /// The drops that a reader finds in each of three minutes. The tap is 4 s ahead of the commits, and `agent` gives its
    /// feed and its drops before each second. The leader writes at `written_s` of committed time, and is new at
    /// `new_leader_s`.
    fn drops_by_minute(written_s: &[u64], new_leader_s: u64, agent: impl Fn(u64) -> (u64, u64)) -> [u64; 3] {
        let (mut heard, mut leader) = (LossHistory::default(), UnwrittenDrops::default());
        let mut minutes: [Summary; 3] = Default::default();
        for second in (6..184).step_by(2) {
            let ((feed, total), minute) = (agent(second), (second - 1) / 60);
            let before =
                Some(agent(minute * 60)).filter(|&(own, _)| own == feed).map_or(0, |(_, total)| total);
            let losses = vec![MinuteLosses { minute, refused: 0, dropped: total - before }];
            heard.add(
                0,
                feed,
                &Heartbeat { losses, ..Heartbeat::default() },
                SteadyTime::ZERO + second * SECOND,
            );
            if second - 4 == new_leader_s {
                leader = UnwrittenDrops::default();
            }
            if written_s.contains(&(second - 4)) {
                let present = (second - 5) / 60;
                leader.note(heard.drops(present));
                while let Some((minute, file)) = leader.next("n", present, &[TapHealth::default()]) {
                    minutes[minute as usize].add_file(&file.bytes, None, Wanted::ALL).unwrap();
                    leader.note_written(minute);
                }
            }
        }
        minutes.map(|minute| {
            minute
                .tables
                .drops
                .rows()
                .iter()
                .flat_map(|(_, feeds)| feeds.values())
                .map(|own| own.dropped)
                .sum()
        })
    }

    #[test]
    fn drops_count_in_their_own_minute_whenever_they_are_written() {
        for first_s in [2, 4, 6, 8, 10] {
            let written_s = Vec::from_iter((first_s..180).step_by(10));
            assert_eq!(
                drops_by_minute(&written_s, 0, |second| (1, second.min(130))),
                [60, 60, 10],
                "{first_s}"
            );
        }
    }

    #[test]
    fn an_agents_last_drops_count_and_so_do_the_first_of_the_next_whoever_leads() {
        for (next, new_leader_s) in [(0, 0), (3, 0), (500, 0), (3, 30), (500, 30)] {
            let agent = |second| if second <= 26 { (1, second) } else { (2, next) };
            assert_eq!(drops_by_minute(&[10, 20, 30, 40], new_leader_s, agent), [26 + next, 0, 0]);
        }
    }

    #[test]
    fn drops_count_in_their_own_minute_though_their_agent_began_after_its_last_sample() {
        let agent = |second: u64| if second <= 56 { (1, second.min(5)) } else { (2, second.min(62) - 50) };
        assert_eq!(drops_by_minute(&[42, 52, 62], 0, agent), [15, 2, 0]);
    }

    #[test]
    fn a_new_leader_books_drops_on_their_own_minute() {
        assert_eq!(drops_by_minute(&[42, 52, 62], 62, |second| (1, second.min(60))), [60, 0, 0]);
    }
}
