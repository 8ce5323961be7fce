//! Decides when a node commits, and takes in what its workers produce. `commit.rs` has the stages of one commit.

use std::cell::LazyCell;

use crosstap_protocol::ids::CommitId;
use crosstap_timing::SECOND;

use super::commit::InFlight;
use super::{HURRY_US, Node, deadlines};
use crate::state::ClusterState;
use crate::worker::{Done, Outcome};

/// The commit interval while the node hurries: see [`HURRY_US`].
const HURRY_INTERVAL_US: u64 = SECOND / 2;
/// Keeps the cluster state small through a sink outage. At two and a half files a commit it lasts over an hour.
const OUTBOX_FILES: usize = 5120;

impl Node {
    pub(super) fn handle_worker(&mut self, worker: usize, Done { boot_nonce, outcome }: Done) {
        if boot_nonce != self.boot_nonce {
            return;
        }
        let cx = &mut self.cx;
        match outcome {
            Outcome::Loaded { shard, ack_states } => {
                self.shards.handle_loaded(cx, shard, worker, ack_states);
                self.unannounced.push(shard);
                self.hurry_until = cx.now + HURRY_US;
                return;
            }
            Outcome::Progress(progress) => {
                self.progress[worker] = progress;
                self.renew_credit();
            }
            Outcome::Overtaken => return self.start_over(),
            Outcome::Failed(failure) => {
                let assigned_version = self.shards.assigned_version_of(failure.shard);
                self.failures.add(cx, failure, assigned_version);
                self.commit = None;
            }
            Outcome::Cut(_) | Outcome::Sealed(_) if !self.failures.is_empty() => {}
            Outcome::Cut(cut) => {
                self.commit.as_mut().expect("cuts are asked for").handle_cut(cx, worker, *cut)
            }
            Outcome::Sealed(files) => {
                self.commit.as_mut().expect("seals are asked for").handle_sealed(cx, files)
            }
        }
        self.drive_commit();
    }

    /// Moves the commit in flight on, or starts the next one. A node has one at a time.
    pub(super) fn drive_commit(&mut self) {
        if let Some(commit) = &mut self.commit {
            let now = self.cx.now;
            let wall_us = LazyCell::new(|| self.clocks.time_us(now));
            let start_us = |cluster: &ClusterState, last_seen_us| {
                deadlines::start_us(
                    cluster,
                    &self.lags,
                    deadlines::BothClocks { steady: now, wall_us: (*wall_us)? },
                    last_seen_us,
                )
            };
            commit.poll(
                &mut self.cx,
                &mut self.slow_disks,
                |shard| self.shards.assigned_version_of(shard),
                start_us,
            );
        } else {
            self.start_commit_if_due();
        }
    }

    fn start_commit_if_due(&mut self) {
        let Some(epoch) = self.epoch.filter(|_| self.failures.is_empty()) else { return };
        let (now, cx) = (self.cx.now, &mut self.cx);
        let interval_us = self.tuning.commit_interval_us;
        let early_us = if now < self.hurry_until { interval_us.saturating_sub(HURRY_INTERVAL_US) } else { 0 };
        let due = now + early_us >= self.next_commit;
        let leaving = self.shards.leaving(cx);
        let wanted = !leaving.is_empty() || self.progress.iter().any(|p| p.urgent || (p.changed && due));
        let me = cx.cluster.member(cx.me);
        let backlog_bytes = || me.outbox.values().map(|file| file.object.len).sum::<u64>();
        if wanted && me.outbox.len() < OUTBOX_FILES && backlog_bytes() < self.tuning.outbox_bytes {
            let id = CommitId { node: cx.me, epoch, sequence: me.last_commit + 1 };
            self.shards.release(&leaving);
            self.commit = Some(InFlight::start(cx, id, self.tuning.workers, leaving));
            self.next_commit = now + interval_us;
        }
    }
}
