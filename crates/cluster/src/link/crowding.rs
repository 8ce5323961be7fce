//! Makes room on a full link for the copies of other nodes' commits.
//!
//! While taps have a backlog, they fill the link, and the copies get only their streams' share. If that is less than the
//! analysis produces, copies queue up, time out and are sent again, and in the end nothing is committed. So fewer taps may
//! send while many peers' copies arrive without a break.
//!
//! A node that stands still for a few seconds sees the same queue, and then needs its whole link to catch up. So the taps
//! come back quickly at first, and more slowly each time that the copies queue up again.

use std::collections::BTreeMap;

use crosstap_protocol::ids::NodeId;
use crosstap_timing::{COPY_NOTICE, DEFAULT_COMMIT_INTERVAL, HEARTBEAT, Micros, SteadyTime};

/// Copies are queueing up if they keep arriving for longer than the time between two commits.
const QUEUEING: Micros = DEFAULT_COMMIT_INTERVAL;
/// A longer time between two notices is a break. One is left out where a copy ends and the next begins.
const BREAK: Micros = COPY_NOTICE.times(5).divided_by(2);
/// The number of senders is halved this often while copies queue up.
const HALVING: Micros = Micros::from_millis(500);
const MOST_HALVINGS: u32 = 2;
/// It is doubled this often while they do not: after their first queue, their second, and any later one.
const DOUBLING: [Micros; 3] = [Micros::from_secs(1), Micros::from_secs(3), Micros::from_secs(8)];
/// Earlier queues are forgotten once all taps have been back for this long.
const CALM: Micros = Micros::from_secs(20);
/// A full link holds up more than one in this many of the peers that send copies. Fewer are slow for reasons of their own.
const QUEUEING_ONE_IN: usize = 4;
/// A peer counts as one that sends copies for this long after its last notice.
const SENDING: Micros = Micros::from_secs(6);

#[derive(Default)]
pub(super) struct Crowding {
    /// For each peer, the first and the last notice since a break.
    arriving: BTreeMap<NodeId, (SteadyTime, SteadyTime)>,
    halvings: u32,
    changed_at: SteadyTime,
    /// How often copies have queued up again after a doubling.
    relapses: usize,
    is_recovering: bool,
    polled_at: SteadyTime,
}

impl Crowding {
    /// The present copy has been arriving `duration`. A starved one trickles in so slowly that most notices are left out.
    pub fn handle_arriving(&mut self, from: NodeId, duration: Micros, now: SteadyTime) {
        let (first, last) = self.arriving.entry(from).or_insert((now, now));
        if now - std::mem::replace(last, now) > BREAK.max(duration) {
            *first = now;
        }
        if now - *first >= QUEUEING && now - self.changed_at >= HALVING && self.are_many_queueing(now) {
            self.relapses += usize::from(std::mem::take(&mut self.is_recovering));
            (self.halvings, self.changed_at) = (MOST_HALVINGS.min(self.halvings + 1), now);
        }
    }

    fn are_many_queueing(&self, now: SteadyTime) -> bool {
        let sending = self.arriving.values().filter(|&&(_, last)| now - last < SENDING);
        let queueing = sending.clone().filter(|&&(first, last)| last - first >= QUEUEING);
        queueing.count() * QUEUEING_ONE_IN > sending.count()
    }

    pub fn tick(&mut self, now: SteadyTime) {
        let unchanged = now - self.changed_at;
        if self.halvings > 0 && unchanged >= DOUBLING[self.relapses.min(DOUBLING.len() - 1)] {
            (self.halvings, self.changed_at, self.is_recovering) = (self.halvings - 1, now, true);
        } else if unchanged >= CALM {
            (self.relapses, self.is_recovering) = (0, false);
        }
    }

    /// For how long the link has been full since the last answer. It answers once for each of the taps' heartbeats.
    pub fn poll_full(&mut self, now: SteadyTime) -> Option<Micros> {
        let duration = Some(now - self.polled_at).filter(|&duration| duration >= HEARTBEAT)?;
        self.polled_at = now;
        self.is_in_force().then_some(duration)
    }

    /// Whether copies have lately queued up.
    pub fn is_recent(&self) -> bool {
        self.is_in_force() || self.is_recovering
    }

    pub fn is_in_force(&self) -> bool {
        self.halvings > 0
    }

    /// How many taps may send at once, in place of the `usual` number.
    pub fn senders(&self, usual: u64) -> u64 {
        (usual >> self.halvings).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::SECOND;

    /// Of 24 senders, how many are left after each of these seconds. `arriving` names the peer whose copy is on its way.
    fn senders<const N: usize>(seconds: [u64; N], arriving: impl Fn(u64) -> Option<u16>) -> [u64; N] {
        seconds.map(|until_s| {
            let mut copies = Crowding::default();
            for time in (0..=until_s * SECOND / COPY_NOTICE).map(|notice| notice * COPY_NOTICE) {
                let now = SteadyTime::ZERO + time;
                arriving(time / SECOND)
                    .inspect(|&peer| copies.handle_arriving(NodeId(peer), COPY_NOTICE, now));
                copies.tick(now);
            }
            copies.senders(24)
        })
    }

    #[test]
    fn taps_give_way_while_a_peers_copies_queue_up() {
        assert_eq!(senders([1, 2, 9], |second| (second < 10).then_some(1)), [24, 12, 6]);
    }

    #[test]
    fn taps_are_back_within_2_s_of_a_single_queue() {
        assert_eq!(senders([4, 6, 7], |second| (second < 5).then_some(1)), [6, 12, 24]);
    }

    #[test]
    fn taps_come_back_slowly_while_the_queue_keeps_returning_and_quickly_after_a_calm() {
        let queues = |second| [0..5, 10..15, 20..25, 70..75].iter().any(|queue| queue.contains(&second));
        let seconds = [17, 18, 31, 33, 41, 74, 77];
        assert_eq!(senders(seconds, |second| queues(second).then_some(1)), [6, 12, 6, 12, 24, 6, 24]);
    }

    #[test]
    fn taps_give_way_to_a_copy_that_only_trickles() {
        let mut copies = Crowding::default();
        (1..=3).for_each(|second| {
            copies.handle_arriving(NodeId(1), second * SECOND, SteadyTime::from_secs(second))
        });
        assert!(copies.is_in_force());
    }

    #[test]
    fn a_few_slow_peers_among_many_do_not_pass_for_a_full_link() {
        let is_in_force = |slow_peers: u16| {
            let mut copies = Crowding::default();
            for tick in 0..50 {
                let now = SteadyTime::ZERO + tick * COPY_NOTICE;
                // The other peers' copies take a fifth of each commit interval.
                let arriving = if tick % 10 < 2 { 18 } else { slow_peers };
                (0..arriving).for_each(|peer| copies.handle_arriving(NodeId(peer), COPY_NOTICE, now));
            }
            copies.is_in_force()
        };
        assert_eq!([1, 4, 5].map(is_in_force), [false, false, true]);
    }

    #[test]
    fn copies_that_keep_up_change_nothing_though_one_is_always_on_its_way() {
        assert_eq!(senders([30], |second| Some(second as u16 % 2)), [24]);
    }
}
