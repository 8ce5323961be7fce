//! What each command does to the cluster state. Every replica must come to the same result, in every release,
//! so all policy is left to the proposers. This only checks each command's conditions and records its effect.

use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_protocol::ids::{CommitId, Content};

use super::*;

/// How far above the committed positions a new feed or timeout starts while taps are feeding, to clear what is
/// analysed but not yet committed.
const UNCOMMITTED_MARGIN: Micros = Micros::from_secs(5);
/// The same for a tap that is added, whose packets are refused until then. With the default batch, the margin above is rounded up to 6 s.
const ADDED_TAP_MARGIN: Micros = Micros::from_secs(4);

impl ClusterState {
    pub fn apply(&mut self, command: &Command) {
        self.version += 1;
        match command {
            Command::Boot { node, epoch, nonce } => self.boot(*node, *epoch, *nonce),
            Command::Advance { commits, published } => {
                commits.iter().for_each(|commit| self.commit(commit));
                published.iter().for_each(|&publication| self.strike_off(publication));
            }
            Command::SinkAddress { sink, node, address } => Arc::make_mut(&mut self.sink).note_address(
                *sink,
                &self.members[node.index()].spec.name,
                address,
            ),
            Command::Copied { holder, object_ids } => {
                object_ids.iter().for_each(|&id| self.add_holder(id, *holder))
            }
            Command::Place { placed_version, fence, shards } => {
                if *placed_version == self.placed_version {
                    fence.iter().for_each(|&node| self.fence(node));
                    shards.iter().for_each(|placement| self.place(placement));
                    self.placed_version = self.version;
                }
            }
            Command::Rate { placed_version, capacities } => {
                if *placed_version == self.placed_version {
                    capacities.iter().for_each(|&(node, capacity)| self.member_mut(node).capacity = capacity);
                    self.placed_version = self.version;
                }
            }
            Command::Pause { changed_version, shards, defers } => {
                self.set_pause(*changed_version, *shards, *defers)
            }
            Command::Taps { seen_version, changes } => {
                changes.iter().for_each(|&(tap, change)| self.change_tap(tap, *seen_version, change))
            }
            Command::Busy(notes) => notes.iter().for_each(|note| self.tap_mut(note.tap).note_busy(note)),
            Command::Clocks(changes) => changes.iter().for_each(|change| self.change_clock(change)),
            Command::Counted { node, counts } => self.judge_directions(*node, counts),
            Command::Marked { minutes } => self.abandoned_minutes.retain(|minute| !minutes.contains(minute)),
            Command::Admit { node, address } => {
                let member = self.member_mut(*node);
                member.admitted |= member.spec.address == *address;
            }
            Command::Admin(command) => self.administer(command),
            Command::Stop(failures) => failures.iter().for_each(|failure| self.stop_shard(failure)),
        }
    }

    pub(super) fn member_mut(&mut self, node: NodeId) -> &mut Member {
        Arc::make_mut(&mut self.members[node.index()])
    }

    pub(super) fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        Arc::make_mut(&mut self.shards[shard.index()])
    }

    pub(super) fn tap_mut(&mut self, tap: TapId) -> &mut Tap {
        &mut Arc::make_mut(&mut self.taps)[usize::from(tap)]
    }

    /// For a change after which earlier proposals about the tap must be void.
    pub(super) fn changed_tap_mut(&mut self, tap: TapId) -> &mut Tap {
        let version = self.version;
        let tap = self.tap_mut(tap);
        tap.changed_version = version;
        tap
    }

    fn boot(&mut self, node: NodeId, epoch: u64, nonce: u64) {
        let member = self.member(node);
        if member.epoch != epoch || member.boot_nonce == nonce || member.membership == Membership::Retired {
            return;
        }
        self.fence(node);
        let has_live_tap = self.has_live_tap();
        let member = self.member_mut(node);
        (member.up, member.boot_nonce) = (true, nonce);
        member.admitted |= !has_live_tap;
        for shard in (0..self.layout.shards).map(ShardId) {
            if self.shard(shard).owner == Some(node) {
                self.hand_over(shard, Some(node));
            }
        }
    }

    pub(super) fn fence(&mut self, node: NodeId) {
        let member = self.member_mut(node);
        (member.up, member.epoch, member.last_commit) = (false, member.epoch + 1, 0);
        self.placed_version = self.version;
    }

    /// Makes `owner` load the shard from its committed state.
    pub(super) fn hand_over(&mut self, shard: ShardId, owner: Option<NodeId>) {
        let version = self.version;
        let shard = self.shard_mut(shard);
        (shard.owner, shard.assigned_version, shard.moving_to) = (owner, version, None);
        self.placed_version = version;
    }

    fn place(&mut self, placement: &Placement) {
        let owner = self.shard(placement.shard).owner;
        if owner != placement.owner && owner.is_none_or(|node| !self.member(node).up) {
            self.hand_over(placement.shard, placement.owner);
        }
        let shard = self.shard_mut(placement.shard);
        (shard.standby, shard.moving_to) = (placement.standby, placement.moving_to);
    }

    fn commit(&mut self, commit: &Commit) {
        let CommitId { node, epoch, sequence } = commit.id;
        let member = self.member(node);
        if member.epoch != epoch || sequence <= member.last_commit {
            return;
        }
        if sequence != member.last_commit + 1 || !self.is_valid(commit) {
            // The node's tables already hold the work of this rejected commit, so it must load its shards
            // again.
            return self.fence(node);
        }
        self.add_missed(&commit.gaps);
        for ShardCommit { shard, delta, is_whole, owed, .. } in &commit.shards {
            match owed {
                Some(debts) => self.owed.insert(*shard, debts.clone()),
                None => self.owed.remove(shard),
            };
            if *is_whole {
                self.shard_mut(*shard).chain = Vec::new();
            }
            self.append_delta(*shard, delta.clone());
        }
        for &shard in &commit.released {
            let target = self.shard(shard).moving_to.filter(|&target| self.member(target).up);
            self.hand_over(shard, target.or(Some(node)));
        }
        let member = self.member_mut(node);
        member.last_commit = sequence;
        member.outbox.extend(commit.files.iter().map(|file| (file.object.id, Arc::new(file.clone()))));
        self.totals.add(&commit.totals);
    }

    /// Adds a committed delta to a shard's chain, and drops those that it makes needless.
    fn append_delta(&mut self, id: ShardId, mut delta: Delta) {
        let frozen_deltas = self.stopped.get(&id).and_then(|stop| stop.frozen_deltas);
        let silent_before = self.settings.schedule.silent_before(delta.position);
        let shard = self.shard_mut(id);
        if let Some(count) = frozen_deltas {
            // A frozen shard's delta holds only ack states. It replaces the last such delta, and those with
            // the connections stay.
            shard.chain.truncate(count);
            delta.open_connections = shard.chain.last().map_or(0, |last| last.open_connections);
        } else {
            shard.chain.retain(|old| old.position >= silent_before);
        }
        shard.position = delta.position;
        // The chain has just been cloned, and `push` alone would double its size.
        shard.chain.reserve_exact(1);
        shard.chain.push(delta);
    }

    fn is_valid(&self, commit: &Commit) -> bool {
        let owns = |shard| self.shard(shard).owner == Some(commit.id.node);
        let unknown_taps = self.taps.iter().filter(|tap| tap.declared_version > commit.state_version);
        let unknown_timeouts_us = self.settings.unknown_from(commit.state_version);
        let limit =
            unknown_taps.map(|tap| tap.from).chain(unknown_timeouts_us).min().unwrap_or(CaptureTime::MAX);
        commit.released.iter().all(|&shard| owns(shard))
            && commit.shards.iter().all(|part| {
                owns(part.shard)
                    && self.shard(part.shard).assigned_version == part.assigned_version
                    && part.delta.position <= limit
            })
    }

    fn strike_off(&mut self, Publication { sink, file, delay, late_records }: Publication) {
        if sink == self.sink.id()
            && let Some(file) = self.member_mut(file.commit.node).outbox.remove(&file)
        {
            self.last_files.note_published(&file);
            Arc::make_mut(&mut self.published).add(&file.path);
            self.totals.add(&Totals { worst_delay: delay, late_records, ..Totals::default() });
        }
    }

    fn add_holder(&mut self, id: ObjectId, holder: NodeId) {
        let object = match id.content {
            Content::Delta(shard) => self
                .shard_mut(shard)
                .chain
                .iter_mut()
                .map(|delta| &mut delta.object)
                .find(|object| object.id == id),
            Content::File(_) => self
                .member_mut(id.commit.node)
                .outbox
                .get_mut(&id)
                .map(|file| &mut Arc::make_mut(file).object),
        };
        if let Some(object) = object.filter(|object| !object.holders.contains(&holder)) {
            object.holders.push(holder);
        }
    }

    fn change_tap(&mut self, id: TapId, seen_version: u64, change: TapChange) {
        let tap = &self.taps[usize::from(id)];
        // A span follows a `Join` that has just changed the tap, and names its feed.
        if tap.changed_version > seen_version && !matches!(change, TapChange::Cover { .. }) {
            return;
        }
        match change {
            TapChange::Register { feed, live } => self.register(id, feed, live),
            TapChange::Admit { feed, live } => self.admit(id, feed, live),
            TapChange::JoinV4 { feed, live, is_vacant } => self.join_v4(id, feed, live, is_vacant),
            TapChange::Join { feed, live, is_vacant } => self.join(id, feed, live, is_vacant),
            TapChange::Finish { feed, end } => {
                if tap.until.is_none() && tap.feed.is_some_and(|current| current.id == feed) {
                    let tap = self.changed_tap_mut(id);
                    (tap.until, tap.broken) = (Some(end.until), end.broken);
                    tap.missing_from = end.missing_from;
                }
            }
            TapChange::Resume { feed } => {
                let is_current =
                    tap.feed.is_some_and(|current| current.id == feed) && !tap.fenced.contains(&feed);
                let is_over = tap.is_over(self.lowest_settled());
                if is_current && is_over && tap.can_resume(self.layout) && !self.has_live_tap() {
                    let tap = self.changed_tap_mut(id);
                    (tap.until, tap.broken) = (None, false);
                }
            }
            TapChange::Skip => {
                if tap.is_expected() && !self.has_live_tap() {
                    let until = tap.from.max(self.highest_position());
                    let tap = self.changed_tap_mut(id);
                    (tap.until, tap.broken, tap.missing_from) = (Some(until), true, None);
                }
            }
            TapChange::Cover { feed, span } => {
                if tap.until.is_none() && tap.feed.is_some_and(|current| current.id == feed) {
                    self.tap_mut(id).span = Some(span);
                }
            }
            TapChange::GiveUp { before } | TapChange::GiveUpCutOff { before } => {
                if before > tap.given_up && tap.feed.is_none_or(|feed| feed.live) {
                    let tap = self.tap_mut(id);
                    (tap.given_up, tap.is_cut_off) =
                        (before, matches!(change, TapChange::GiveUpCutOff { .. }));
                }
            }
        }
    }

    /// Whether any tap has a live feed that has not ended. A recording would be waited for without limit, so there
    /// can be none beside it.
    pub fn has_live_tap(&self) -> bool {
        self.taps.iter().any(Tap::is_live)
    }

    pub(super) fn admit(&mut self, id: TapId, feed: u64, live: bool) {
        if live {
            self.admit_live(id, feed);
        } else if !self.has_live_tap() {
            self.register(id, feed, false);
        }
    }

    fn admit_live(&mut self, id: TapId, feed: u64) {
        let incarnation = self.taps[usize::from(id)].incarnation;
        self.register(id, feed, true);
        let tap = &self.taps[usize::from(id)];
        if tap.incarnation > incarnation {
            (0..self.taps.len() as TapId).for_each(|other| self.turn_recording_away(other));
        } else if !tap.retired && !tap.fenced.contains(&feed) {
            // The feed has to wait until the shards have passed its predecessor's end.
            self.turn_recording_away(id);
        }
    }

    /// Ends a recording where the shards stand, as if its input had broken off there.
    fn turn_recording_away(&mut self, id: TapId) {
        let tap = &self.taps[usize::from(id)];
        let Some(feed) = tap.feed.filter(|feed| !feed.live && !tap.fenced.contains(&feed.id)) else { return };
        if tap.retired || tap.is_over(self.lowest_settled()) {
            return;
        }
        let until = tap.until.unwrap_or(CaptureTime::MAX).min(self.highest_position());
        let tap = self.changed_tap_mut(id);
        (tap.until, tap.given_up, tap.broken, tap.missing_from) = (Some(until), until, true, None);
        tap.fence_feed();
        // A later feed takes over from it, and so declares the time between as a gap.
        tap.feed = Some(feed);
    }

    fn register(&mut self, id: TapId, feed: u64, live: bool) {
        let tap = &self.taps[usize::from(id)];
        let reopens = tap.until.is_some();
        if tap.retired
            || tap.fenced.contains(&feed)
            || tap.feed.is_some_and(|current| current.id == feed)
            || (reopens && !tap.is_over(self.lowest_settled()))
        {
            return;
        }
        let (from, version) = (self.uncommitted_time(), self.version);
        let tap = self.changed_tap_mut(id);
        if tap.broken {
            // It has been missing ever since, so it stays declared and the new feed takes over.
            (tap.until, tap.broken) = (None, false);
        } else if reopens {
            tap.reopen(from, version);
        }
        let took_over = tap.feed.is_some();
        tap.fence_feed();
        tap.incarnation += 1;
        tap.recovered_from = tap.given_up;
        tap.feed = Some(Feed { id: feed, live, took_over });
    }

    /// A time above every shard's horizon. Where a shard turns out to be past it, its commit is refused.
    pub(super) fn uncommitted_time(&self) -> CaptureTime {
        self.past_committed(UNCOMMITTED_MARGIN)
    }

    /// Where an added tap starts: likewise beyond what any shard has analysed, but with a smaller margin.
    pub(super) fn added_tap_start(&self) -> CaptureTime {
        self.past_committed(ADDED_TAP_MARGIN)
    }

    fn past_committed(&self, margin: Micros) -> CaptureTime {
        let highest = self.highest_position();
        if self.has_live_tap() && highest > CaptureTime::ZERO {
            self.layout.ceil(highest + margin)
        } else {
            highest
        }
    }
}
