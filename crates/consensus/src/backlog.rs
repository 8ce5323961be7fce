//! A leader whose entries do not commit leaves its office.
//!
//! Raft keeps a leader for as long as its heartbeats arrive. Those are small, and still pass a link that is too
//! narrow for its entries or that drops large packets.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;

use crate::boot::is_quorum;
use crate::interface::Machine;
use crate::local::Local;
use crate::machine::Raft;
use crate::membership::{hand_over, has_answered};
use crate::resign::{await_successor, resign};
use crate::slow_disks::SlowDiskReports;
use crate::types::Types;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long an entry may take to commit. A sound link needs two round trips at most.
const PATIENCE: Duration = Duration::from_secs(1);
/// The first entry of a term may take this much longer, since it waits for new links and for the logs to be compared.
const FIRST_ENTRY: Duration = crosstap_timing::NEW_LINK.times(2).to_duration();
/// It may also take this many times as long as the leader's own disk did. Where all disks are slow, nobody would do
/// better, and an election might not finish.
const DISK_FACTOR: u32 = 4;
/// Patience doubles with each stepping down, in case every leader fares the same, until no entry was slow for this long.
const MEMORY: Duration = Duration::from_secs(300);
/// For how long a voter counts as running after its last answer. On a narrow link, answers cease before an entry is overdue.
const ANSWER_MEMORY: Duration = Duration::from_secs(3);

pub async fn watch<M: Machine>(local: &Local<M>, raft: &Raft<M>) -> Infallible {
    let mut backlog = PendingEntries::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let own = metrics.replication.as_ref().and_then(|held| held.get(&metrics.id));
        let log = own.map(|own| LogIndexes {
            last: metrics.last_log_index,
            on_disk: own.as_ref().map(|entry| entry.index),
            applied: metrics.last_applied.as_ref().map(|entry| entry.index),
        });
        if !backlog.check(log) {
            continue;
        }
        if others_could_lead(&metrics, &local.dialer.slow_disks) && resign(local, raft) {
            tracing::warn!("this node leads, and steps down: its entries do not reach most voters in time");
            backlog.step_down();
            hand_over(raft, None).await;
            await_successor(local, raft, Duration::ZERO).await;
        }
    }
}

/// A voter that is far behind counts, since it can vote, and the leader's link may be why it is behind.
pub fn others_could_lead(metrics: &RaftMetrics<Types>, slow_disks: &SlowDiskReports) -> bool {
    is_quorum(metrics.membership_config.membership(), |name| {
        *name != metrics.id && has_answered(metrics, name, ANSWER_MEMORY) && !slow_disks.contains(name)
    })
}

/// A leader's entries, by index.
#[derive(Clone, Copy)]
struct LogIndexes {
    last: Option<u64>,
    on_disk: Option<u64>,
    applied: Option<u64>,
}

/// Counts time in checks, so that a pause of this process is none.
#[derive(Default)]
struct PendingEntries {
    /// The last entry at each check that found a new one, until it is applied.
    awaited: VecDeque<BacklogEntry>,
    /// An entry has been applied since this node took office.
    is_settled: bool,
    steps_down: u32,
    since_slow: Duration,
}

#[derive(Clone, Copy, Default)]
struct BacklogEntry {
    index: Option<u64>,
    age: Duration,
    for_own_disk: Duration,
}

impl PendingEntries {
    /// Call this every [`CHECK_INTERVAL`], with the log while this node leads. Says whether an entry is overdue.
    fn check(&mut self, log: Option<LogIndexes>) -> bool {
        self.since_slow += CHECK_INTERVAL;
        if self.since_slow > MEMORY {
            self.steps_down = 0;
        }
        let Some(log) = log else {
            self.awaited.clear();
            self.is_settled = false;
            return false;
        };
        if self.awaited.back().is_none_or(|entry| entry.index < log.last) {
            self.awaited.push_back(BacklogEntry { index: log.last, ..BacklogEntry::default() });
        }
        if !self.is_settled && self.awaited.front().is_some_and(|first| log.applied >= first.index) {
            // Those behind it have waited for the same.
            self.is_settled = true;
            self.awaited
                .iter_mut()
                .for_each(|entry| *entry = BacklogEntry { index: entry.index, ..BacklogEntry::default() });
        }
        self.awaited.retain(|entry| log.applied < entry.index);
        for entry in &mut self.awaited {
            entry.age += CHECK_INTERVAL;
            if log.on_disk < entry.index {
                entry.for_own_disk = entry.age;
            }
        }
        let Some(entry) = self.awaited.front() else { return false };
        let age = entry.age.saturating_sub(if self.is_settled { Duration::ZERO } else { FIRST_ENTRY });
        if age > PATIENCE {
            self.since_slow = Duration::ZERO;
        }
        age > PATIENCE.saturating_mul(2u32.saturating_pow(self.steps_down)) + DISK_FACTOR * entry.for_own_disk
    }

    fn step_down(&mut self) {
        self.awaited.clear();
        self.steps_down += 1;
    }
}

#[cfg(test)]
mod tests {
    use openraft::type_config::TypeConfigExt;

    use super::*;
    use crate::types::{Name, RaftMembership};

    /// A settled leader appends an entry at each check for a minute. Its disk and the commit each trail by so many checks.
    /// Gives the check at which it is first overdue.
    fn overdue_at(backlog: &mut PendingEntries, disk: u64, commit: u64) -> Option<u64> {
        backlog.check(Some(LogIndexes { last: Some(0), on_disk: Some(0), applied: Some(0) }));
        (1..600u64).find(|&now| {
            backlog.check(Some(LogIndexes {
                last: Some(now),
                on_disk: now.checked_sub(disk),
                applied: now.checked_sub(commit),
            }))
        })
    }

    #[test]
    fn a_leader_steps_down_if_an_entry_is_slow_though_others_trickle_through() {
        assert_eq!(overdue_at(&mut PendingEntries::default(), 0, 10), None);
        assert_eq!(overdue_at(&mut PendingEntries::default(), 0, 11), Some(11));
        assert_eq!(overdue_at(&mut PendingEntries::default(), 0, u64::MAX), Some(11));
    }

    #[test]
    fn a_new_leader_has_time_to_make_its_links_in_each_term() {
        let mut backlog = PendingEntries::default();
        // Nothing commits until that check. Then the first entry does, and half a second later commits trail by as much.
        for (linked_at, expected) in [(30, None), (30, None), (600, Some(41))] {
            backlog.check(None);
            let overdue_at = (1..600u64).find(|&now| {
                let applied = now.checked_sub(linked_at).map(|since| if since < 5 { 1 } else { now - 5 });
                backlog.check(Some(LogIndexes { last: Some(now), on_disk: Some(now), applied }))
            });
            assert_eq!(overdue_at, expected);
        }
    }

    #[test]
    fn it_stays_if_its_own_disk_is_about_as_slow() {
        assert_eq!(overdue_at(&mut PendingEntries::default(), 30, 90), None);
        assert!(overdue_at(&mut PendingEntries::default(), 1, 90).is_some());
    }

    #[test]
    fn leaders_that_all_fare_the_same_come_to_stay() {
        let mut backlog = PendingEntries::default();
        for expected in [Some(11), Some(21), Some(41), None] {
            assert_eq!(overdue_at(&mut backlog, 0, 50), expected);
            backlog.step_down();
        }
        assert!((0..3001).all(|_| !backlog.check(None)));
        assert_eq!(overdue_at(&mut backlog, 0, 50), Some(11), "five minutes later");
    }

    /// The metrics of n0, which leads five voters. All answer, and the others hold none of its entries.
    fn far_ahead() -> (RaftMetrics<Types>, [Name; 5]) {
        let names = ["n0", "n1", "n2", "n3", "n4"].map(Name::from);
        let group = RaftMembership::new_with_defaults(vec![names.iter().cloned().collect()], []);
        let mut metrics = RaftMetrics::<Types>::new_initial(names[0].clone());
        metrics.membership_config = openraft::StoredMembership::new(None, group).into();
        let just_now = Types::now() + Duration::from_secs(3600);
        metrics.heartbeat = Some(names.iter().map(|name| (name.clone(), Some(just_now.into()))).collect());
        metrics.replication = Some(names.iter().map(|name| (name.clone(), None)).collect());
        metrics.last_log_index = Some(1000);
        (metrics, names)
    }

    #[test]
    fn voters_that_it_has_left_far_behind_can_elect_another_if_they_answer() {
        let (mut metrics, names) = far_ahead();
        for (silent, expected) in [(1, true), (2, false)] {
            metrics.heartbeat.as_mut().unwrap().remove(&names[silent]);
            assert_eq!(others_could_lead(&metrics, &SlowDiskReports::default()), expected);
        }
    }

    #[test]
    fn it_stays_if_a_majority_without_it_would_need_a_slow_disk() {
        let ((metrics, names), slow_disks) = (far_ahead(), SlowDiskReports::default());
        for (slow, expected) in [(1, true), (2, false)] {
            slow_disks.note(&names[slow]);
            assert_eq!(others_could_lead(&metrics, &slow_disks), expected);
        }
    }
}
