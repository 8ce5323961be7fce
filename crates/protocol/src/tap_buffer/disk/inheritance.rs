//! Takes over the batches that earlier agents of the tap have left waiting on the disk, and sends them before its own.
//!
//! No lock guards them. They belong to the agent that the cluster has welcomed last, since that fences all others.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros, SteadyTime};

use super::{BatchId, BatchList, HUNG_AFTER, Note, RETRY_AFTER, ReadJob, Reading, Stored, Stray};
use crate::spans::Spans;
use crate::tap_buffer::{AckStatus, TapBuffer};

/// A tap goes on without the list after this long. If the cluster has a backlog, it counts from the list's last progress.
const LIST_WAIT: Micros = Micros::from_secs(10);
/// A cluster that trails by this much has been away. That is more than `LIST_WAIT` and a commit.
const BACKLOG: Micros = Micros::from_secs(20);
/// How long a listing that fails may hold up a punctual cluster. A stall of this length marks no record.
const FAILED_LIST_WAIT: Micros = Micros::from_secs(2);

/// The disk is listed at the start, which warms it up during an outage, and once the feed is welcomed. It is listed again until
/// that meets no I/O error.
#[derive(Default)]
pub(super) struct Inheritance {
    /// Since when it could have sent, or the list's last progress.
    ready_at: Option<SteadyTime>,
    /// Set during a listing: whether that began after the welcome.
    is_final: Option<bool>,
    has_listed: bool,
    failing_since: Option<SteadyTime>,
    retry_at: SteadyTime,
    /// What it has dealt with.
    found: BTreeSet<BatchId>,
    /// The tap has gone on, so all that it finds goes to the spool.
    pub is_late: bool,
}

impl TapBuffer {
    pub(super) fn review_inheritance(&mut self, now: SteadyTime) {
        let is_ready = self.is_welcome_anywhere() && !self.is_provisional && self.lead_in.is_some();
        if let Some(own) = &mut self.disk.inheritance {
            own.ready_at = own.ready_at.or(is_ready.then_some(now));
            own.is_late |= own.ready_at.is_some_and(|ready_at| now >= ready_at + LIST_WAIT);
        }
    }

    /// Whether the shards should wait for this tap's list. If they are punctual, they are past most of it.
    pub(in crate::tap_buffer) fn is_cluster_behind(&self) -> bool {
        self.committed() + BACKLOG < self.captured
    }

    pub(super) fn poll_list(&mut self, now: SteadyTime) -> Option<ReadJob> {
        self.review_inheritance(now);
        let is_due =
            |own: &&mut Inheritance| (own.ready_at.is_some() || !own.has_listed) && now >= own.retry_at;
        let own = self.disk.inheritance.as_mut().filter(is_due)?;
        own.is_final.get_or_insert(own.ready_at.is_some());
        self.disk.reading = Some(Reading::List);
        Some(ReadJob::List)
    }

    /// `None` if the listing has not ended yet. Returns how many batches have come too late to be sent.
    pub fn handle_listed(&mut self, list: Option<BatchList>, now: SteadyTime) -> usize {
        assert!(matches!(self.disk.reading.take(), Some(Reading::List)), "no list was asked for");
        let is_behind = self.is_cluster_behind();
        let own = self.disk.inheritance.as_mut().expect("it has asked for the list");
        own.ready_at = own.ready_at.map(|since| if is_behind { now } else { since });
        let Some(BatchList { batches: mut left, has_failed }) = list else { return 0 };
        own.has_listed = true;
        if own.is_final.take() != Some(true) {
            return 0;
        }
        if has_failed {
            own.retry_at = now + if own.is_late { LIST_WAIT } else { RETRY_AFTER };
            let patience = if is_behind { HUNG_AFTER } else { FAILED_LIST_WAIT };
            if !own.is_late && now < *own.failing_since.get_or_insert(now) + patience {
                return 0;
            }
        }
        left.retain(|&(id, _)| own.found.insert(id));
        let (is_late, count) = (std::mem::replace(&mut own.is_late, true), left.len());
        self.disk.inheritance.take_if(|_| !has_failed);
        self.send_heartbeats();
        if count > 0 {
            self.inherit(left, is_late);
        }
        if is_late { count } else { 0 }
    }

    fn inherit(&mut self, mut left: Vec<(BatchId, Note)>, is_late: bool) {
        let cluster = self.roster.cluster();
        let may_send = |note: &Note| !is_late && note.cluster.is_none_or(|own| Some(own) == cluster);
        let began = self.yield_first_steps(left.iter().filter(|(_, note)| may_send(note)));
        let mut answered = vec![CaptureTime::ZERO; self.queues.len()];
        for (_, note) in left.iter().filter(|(_, note)| may_send(note)) {
            answered.iter_mut().zip(note.shards()).for_each(|(time, own)| *time = own.committed.max(*time));
        }
        // In a takeover two agents write the same time, and a shard takes only one slice of it.
        left.sort_by_key(|(id, note)| (id.to, Reverse(note.packets), id.feed));
        let (mut last, mut sound) = (None::<BatchId>, vec![Spans::default(); self.queues.len()]);
        let mut earlier_gaps = Spans::default();
        for (id, note) in left {
            let is_awaited = |shard: usize| !may_send(&note) || answered[shard] < id.to;
            let shards = (0..).zip(note.shards().take(self.queues.len()));
            let shards = shards.filter(|&(shard, own)| !own.is_settled && is_awaited(shard));
            let (mut stray, is_on_time) = (Stray::empty(id), self.is_on_time(&note));
            (stray.is_doubtful, stray.release.is_mistimed) = (true, !is_on_time);
            if !may_send(&note) || id.to > began || last.is_some_and(|last| id.from < last.to) {
                stray.add_shards(shards.map(|(shard, _)| shard as u16));
                // No running agent needs a file from the future.
                stray.stays_until = id.to.min(self.captured + MINUTE);
                self.disk.strays.push_back(stray);
                continue;
            }
            let is_seam = last.replace(id).is_some_and(|last| last.feed != id.feed);
            for (shard, own) in shards {
                self.queues[shard].away.insert(id.from..id.to);
                if is_on_time {
                    sound[shard].insert(id.from + u64::from(is_seam) * MICROSECOND..id.to);
                    own.gaps.iter().for_each(|gap| sound[shard].remove(gap));
                }
            }
            note.earlier_gap.iter().for_each(|gap| earlier_gaps.insert(gap.clone()));
            self.adopt(stray, note);
        }
        let Some(BatchId { to: until, .. }) = last else { return };
        for (queue, sound) in self.queues.iter_mut().zip(sound) {
            queue.inherit(until, &sound, &earlier_gaps);
            queue.gaps.insert(until..began.max(until + MICROSECOND));
        }
        // Their records' deadlines run from when they were sealed, and not from this agent's start.
        self.seals.add_earlier(*self.disk.stored.keys().next().expect("it has adopted one")..=until);
        self.note_settled();
    }

    /// An agent begins somewhere within a step, and may vouch only for later ones. Returns from when on it sends its own batches.
    fn yield_first_steps<'a>(
        &mut self,
        left: impl Iterator<Item = &'a (BatchId, Note)> + Clone,
    ) -> CaptureTime {
        let mut from = self.lead_in.expect("it was ready");
        while self.yield_step(from, left.clone()) {
            from += self.hello.step;
        }
        from
    }

    /// Leaves a step that begins in a gap to an earlier agent, if that has all of it, or this one has no packet there.
    fn yield_step<'a>(
        &mut self,
        from: CaptureTime,
        mut left: impl Iterator<Item = &'a (BatchId, Note)>,
    ) -> bool {
        let to = from + self.hello.step;
        let is_whole =
            |note: &Note| self.is_on_time(note) && note.shards().all(|own| own.gaps.iter().next().is_none());
        let is_empty = self.queues.iter().all(|queue| queue.slice_at(from).is_none())
            && self.disk.stored.get(&to).is_none_or(|own| own.away_packets == 0);
        if to > self.captured
            || !self.queues.iter().all(|queue| queue.gaps.contains(from))
            || !left.any(|(id, note)| id.from <= from && id.to == to && (is_empty || is_whole(note)))
        {
            return false;
        }
        self.release_overlap(from..to, false);
        if self.disk.stored.contains_key(&to) {
            self.forget_stored(to, AckStatus::Overlap);
        }
        self.void_write(|id| id.to == to);
        if self.disk.unwritten.front().is_some_and(|own| own.batch.to == to) {
            self.disk.pop_unwritten();
        }
        true
    }

    /// Whether its agent's clock was checked, or is the one that this agent has checked.
    pub fn is_on_time(&self, note: &Note) -> bool {
        let own = self.boot_time;
        note.guessed.is_none_or(|guessed| {
            !self.is_provisional
                && guessed.host == own.host
                && guessed.at.abs_diff(own.at) <= self.hello.max_skew
        })
    }

    fn adopt(&mut self, remains: Stray, note: Note) {
        let id = remains.release.id;
        for queue in &mut self.queues {
            note.tunnels.iter().for_each(|span| queue.tunnels.insert(span.clone()));
            note.lost_directions.iter().for_each(|lost| queue.add_lost_direction(lost.clone(), id.to));
            queue.clock_moves.extend(note.clock_moves.iter().cloned());
        }
        self.disk.stored.insert(
            id.to,
            Stored { away_packets: note.packets, away_bytes: note.bytes, remains, ..Stored::new(id) },
        );
        self.disk.away_bytes += note.bytes;
        self.disk.inherited_packets += note.packets;
        self.counters.read += note.packets;
        self.counters.pending += note.packets;
    }
}
