//! Takes over the batches that earlier agents of the tap have left waiting on the disk, and sends them before its own.
//!
//! No lock guards them. They belong to the agent that the cluster has welcomed last, since that fences all others.

use std::cmp::Reverse;

use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros, SteadyTime};

use super::{BatchId, BatchRead, DiskJob, Note, Running, Stored};
use crate::spans::Spans;
use crate::tap_buffer::{Ack, AckStatus, TapBuffer};

/// A tap goes on without the list after this long. If the cluster has a backlog, it counts from the list's last progress.
const LIST_WAIT: Micros = Micros::from_secs(10);
/// A cluster that trails by this much has been away. That is more than `LIST_WAIT` and a commit.
const BACKLOG: Micros = Micros::from_secs(20);

/// The disk is listed twice: at the start, which warms it up during an outage, and once the feed is welcomed.
#[derive(Default)]
pub(super) struct Inheritance {
    /// Since when it could have sent, or the list's last progress.
    ready_at: Option<SteadyTime>,
    /// Set during a listing: whether that began after the welcome.
    is_final: Option<bool>,
    has_listed: bool,
    /// The tap has gone on, so all that it finds goes to the spool.
    pub is_late: bool,
}

/// A waiting batch that this feed does not send. It goes to the spool.
pub(super) struct Stray {
    pub id: BatchId,
    /// Those that have yet to be read.
    pub shards: Vec<u16>,
    /// It stays until every shard has committed this. Its own agent may still be running, and take the tap back.
    pub stays_until: CaptureTime,
}

impl Stray {
    pub fn empty(id: BatchId) -> Stray {
        Stray { id, shards: Vec::new(), stays_until: CaptureTime::ZERO }
    }
}

impl TapBuffer {
    pub(super) fn review_inheritance(&mut self, now: SteadyTime) {
        let is_ready = self.is_welcome_anywhere() && !self.is_provisional && self.lead_in.is_some();
        if let Some(own) = &mut self.disk.inheritance {
            own.ready_at = own.ready_at.or(is_ready.then_some(now));
            own.is_late |= own.ready_at.is_some_and(|ready_at| now >= ready_at + LIST_WAIT);
        }
    }

    /// Whether no node has ever welcomed it, and none is in reach.
    pub(super) fn has_begun_in_outage(&self) -> bool {
        self.sessions.iter().all(Option::is_none)
            && self.disk.inheritance.as_ref().is_some_and(|own| own.ready_at.is_none())
    }

    /// Whether the shards should wait for this tap's list. If they are punctual, they are past most of it.
    pub(in crate::tap_buffer) fn is_cluster_behind(&self) -> bool {
        self.committed() + BACKLOG < self.captured
    }

    pub(super) fn poll_list(&mut self, now: SteadyTime) -> Option<DiskJob> {
        self.review_inheritance(now);
        let own = self.disk.inheritance.as_mut().filter(|own| own.ready_at.is_some() || !own.has_listed)?;
        own.is_final.get_or_insert(own.ready_at.is_some());
        self.disk.running = Some(Running::List);
        Some(DiskJob::List)
    }

    /// `None` if the list is not complete yet. Its batches must have this feed's sharding and step.
    /// Returns how many of them have come too late to be sent.
    pub fn handle_listed(&mut self, left: Option<Vec<(BatchId, Note)>>, now: SteadyTime) -> usize {
        assert!(matches!(self.disk.running.take(), Some(Running::List)), "no list was asked for");
        let is_behind = self.is_cluster_behind();
        let own = self.disk.inheritance.as_mut().expect("it has asked for the list");
        own.ready_at = own.ready_at.map(|since| if is_behind { now } else { since });
        let Some(left) = left else { return 0 };
        own.has_listed = true;
        if own.is_final.take() != Some(true) {
            return 0;
        }
        let (is_late, count) = (own.is_late, left.len());
        self.disk.inheritance = None;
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
            if !may_send(&note) || id.to > began || last.is_some_and(|last| id.from < last.to) {
                let shards = shards.map(|(shard, _)| shard as u16).collect();
                // No running agent needs a file from the future.
                let stays_until = id.to.min(self.captured + MINUTE);
                self.disk.strays.push_back(Stray { id, shards, stays_until });
                continue;
            }
            let is_seam = last.replace(id).is_some_and(|last| last.feed != id.feed);
            let is_on_time = self.is_on_time(&note);
            for (shard, own) in shards {
                self.queues[shard].away.insert(id.from..id.to);
                if is_on_time {
                    sound[shard].insert(id.from + u64::from(is_seam) * MICROSECOND..id.to);
                    own.gaps.iter().for_each(|gap| sound[shard].remove(gap));
                }
            }
            note.earlier_gap.iter().for_each(|gap| earlier_gaps.insert(gap.clone()));
            self.adopt(id, note);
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
            let id = self.forget_stored(to, AckStatus::Overlap);
            self.disk.strays.push_front(Stray::empty(id));
        }
        if self.disk.unwritten.front().is_some_and(|own| own.batch.to == to) {
            self.disk.pop_unwritten();
        }
        true
    }

    /// Whether its agent's clock was checked, or is the one that this agent has checked.
    fn is_on_time(&self, note: &Note) -> bool {
        let own = self.boot_time;
        note.guessed.is_none_or(|guessed| {
            guessed.host == own.host && guessed.at.abs_diff(own.at) <= self.hello.max_skew
        })
    }

    fn adopt(&mut self, id: BatchId, note: Note) {
        for queue in &mut self.queues {
            note.tunnels.iter().for_each(|span| queue.tunnels.insert(span.clone()));
            note.lost_directions.iter().for_each(|lost| queue.add_lost_direction(lost.clone(), id.to));
            queue.clock_moves.extend(note.clock_moves.iter().cloned());
        }
        self.disk.stored.insert(id.to, Stored { id, away_packets: note.packets, away_bytes: note.bytes });
        self.disk.away_bytes += note.bytes;
        self.disk.inherited_packets += note.packets;
        self.counters.read += note.packets;
        self.counters.pending += note.packets;
    }

    pub(super) fn pop_stray(&mut self, is_wanted: impl Fn(&Stray) -> bool) -> Option<Stray> {
        self.disk.strays.front().filter(|stray| is_wanted(stray) && stray.stays_until <= self.committed())?;
        self.disk.strays.pop_front()
    }

    pub(super) fn poll_stray(&mut self) -> Option<DiskJob> {
        let stray = self.pop_stray(|stray| !stray.shards.is_empty())?;
        let job = DiskJob::Read { id: stray.id, shards: stray.shards.clone() };
        self.disk.running = Some(Running::Stray(stray));
        Some(job)
    }

    /// Its own are in the books already, and other agents' never are.
    pub(super) fn handle_stray(&mut self, Stray { id, .. }: Stray, read: Option<BatchRead>) {
        let (step_start, is_doubtful) = (self.step_of(id.to - MICROSECOND), id.feed != self.hello.feed);
        let status = if is_doubtful { AckStatus::Overlap } else { AckStatus::Dropped };
        let slices = read.into_iter().flat_map(|read| read.slices);
        self.acks.extend(slices.map(|slice| Ack { step_start, slice, status, is_doubtful }));
        self.disk.strays.push_front(Stray::empty(id));
    }
}
