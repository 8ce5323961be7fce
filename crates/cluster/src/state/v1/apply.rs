//! What version 1's commands did, faults included. It calls none of today's rules, since those may change.

use super::*;

const NEW_TAP_MARGIN_US: u64 = 5_000_000;
const FENCED_FEEDS_KEPT: usize = 8;

impl ClusterState {
    pub fn apply(&mut self, Command(command): &Command) {
        self.version += 1;
        match command {
            CommandKind::Boot { node, nonce } => self.boot(*node, *nonce),
            CommandKind::Commit(commit) => self.commit(commit),
            &CommandKind::Published { file, delay_us, late_records } => {
                if self.members[file.commit.node.index()].outbox.remove(&file).is_some() {
                    self.totals.add(&Totals { worst_delay_us: delay_us, late_records, ..Totals::default() });
                }
            }
            CommandKind::Copied { holder, object_ids } => {
                object_ids.iter().for_each(|&id| self.add_holder(id, *holder))
            }
            CommandKind::Place { placed_version, fence, shards }
                if *placed_version == self.placed_version =>
            {
                fence.iter().for_each(|&node| self.fence(node));
                shards.iter().for_each(|placement| self.place(placement));
                self.placed_version = self.version;
            }
            CommandKind::Taps(changes) => {
                changes.iter().for_each(|&(tap, change)| self.change_tap(tap, change))
            }
            CommandKind::Admin(admin) if self.allows(admin) => self.administer(admin),
            CommandKind::Place { .. } | CommandKind::Admin(_) => {}
        }
    }

    fn member(&self, node: NodeId) -> &Member {
        &self.members[node.index()]
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[shard.index()]
    }

    fn nodes(&self) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
        NodeId::all().zip(&self.members).filter(|(_, member)| member.membership != Membership::Retired)
    }

    fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|(_, member)| member.spec.name == name).map(|(node, _)| node)
    }

    /// The lowest and the highest.
    fn positions_us(&self) -> (u64, u64) {
        let positions_us = || self.shards.iter().map(|shard| shard.position_us);
        (positions_us().min().unwrap_or(0), positions_us().max().unwrap_or(0))
    }

    fn boot(&mut self, node: NodeId, nonce: u64) {
        if self.member(node).boot_nonce == nonce || self.member(node).membership == Membership::Retired {
            return;
        }
        self.fence(node);
        let member = &mut self.members[node.index()];
        (member.up, member.boot_nonce) = (true, nonce);
        for shard in (0..self.layout.shards).map(ShardId) {
            if self.shard(shard).owner == Some(node) {
                self.hand_over(shard, Some(node));
            }
        }
    }

    fn fence(&mut self, node: NodeId) {
        let member = &mut self.members[node.index()];
        (member.up, member.epoch, member.last_commit) = (false, member.epoch + 1, 0);
        self.placed_version = self.version;
    }

    fn hand_over(&mut self, shard: ShardId, owner: Option<NodeId>) {
        let shard = &mut self.shards[shard.index()];
        (shard.owner, shard.epoch, shard.moving_to) = (owner, self.version, None);
        self.placed_version = self.version;
    }

    fn place(&mut self, placement: &Placement) {
        let owner = self.shard(placement.shard).owner;
        if owner != placement.owner && owner.is_none_or(|node| !self.member(node).up) {
            self.hand_over(placement.shard, placement.owner);
        }
        let shard = &mut self.shards[placement.shard.index()];
        (shard.standby, shard.moving_to) = (placement.standby, placement.moving_to);
    }

    fn commit(&mut self, commit: &Commit) {
        let CommitId { node, epoch, sequence } = commit.id;
        let member = self.member(node);
        if member.epoch != epoch || sequence <= member.last_commit {
            return;
        }
        if sequence != member.last_commit + 1 || !self.is_valid(commit) {
            return self.fence(node);
        }
        let idle_timeout_us = self.layout.idle_timeout_us;
        for ShardCommit { shard, delta, .. } in &commit.shards {
            let shard = &mut self.shards[shard.index()];
            shard.position_us = delta.position_us;
            shard.chain.retain(|old| old.position_us.saturating_add(idle_timeout_us) > delta.position_us);
            shard.chain.push(delta.clone());
        }
        for &shard in &commit.released {
            let target = self.shard(shard).moving_to.filter(|&target| self.member(target).up);
            self.hand_over(shard, target.or(Some(node)));
        }
        let member = &mut self.members[node.index()];
        member.last_commit = sequence;
        member.outbox.extend(commit.files.iter().map(|file| (file.object.id, file.clone())));
        self.totals.add(&commit.totals);
        for (&tap, &gap_us) in &commit.gaps_us {
            let sum_us = self.gaps_us.entry(tap).or_default();
            *sum_us = sum_us.saturating_add(gap_us);
        }
    }

    fn is_valid(&self, commit: &Commit) -> bool {
        let owns = |shard| self.shard(shard).owner == Some(commit.id.node);
        let unknown_taps = self.taps.iter().filter(|tap| tap.declared_version > commit.state_version);
        let limit_us = unknown_taps.map(|tap| tap.from_us).min().unwrap_or(u64::MAX);
        commit.released.iter().all(|&shard| owns(shard))
            && commit.shards.iter().all(|part| {
                owns(part.shard)
                    && self.shard(part.shard).epoch == part.epoch
                    && part.delta.position_us <= limit_us
            })
    }

    fn add_holder(&mut self, id: ObjectId, holder: NodeId) {
        let object = match id.content {
            Content::Delta(shard) => {
                let chain = &mut self.shards[shard.index()].chain;
                chain.iter_mut().map(|delta| &mut delta.object).find(|object| object.id == id)
            }
            Content::File(_) => {
                self.members[id.commit.node.index()].outbox.get_mut(&id).map(|file| &mut file.object)
            }
        };
        if let Some(object) = object.filter(|object| !object.holders.contains(&holder)) {
            object.holders.push(holder);
        }
    }

    fn change_tap(&mut self, id: TapId, change: TapChange) {
        let ((lowest_us, _), from_us) = (self.positions_us(), self.new_tap_start_us());
        let tap = &mut self.taps[usize::from(id)];
        let current = tap.feed.map(|feed| feed.id);
        match change {
            TapChange::Register { feed, live } => {
                let reopens = tap.until_us.is_some();
                let is_early = reopens && !tap.is_over(lowest_us);
                if tap.retired || tap.fenced.contains(&feed) || current == Some(feed) || is_early {
                    return;
                }
                if tap.broken {
                    (tap.until_us, tap.broken) = (None, false);
                } else if reopens {
                    tap.reopen(from_us, self.version);
                }
                let took_over = tap.feed.is_some();
                tap.fence_feed();
                tap.incarnation += 1;
                tap.feed = Some(Feed { id: feed, live, took_over });
            }
            TapChange::Finish { feed, end } if tap.until_us.is_none() && current == Some(feed) => {
                (tap.until_us, tap.broken) = (Some(end.until_us), end.broken);
            }
            TapChange::GiveUp { before_us } if tap.feed.is_none_or(|feed| feed.live) => {
                tap.given_up_us = tap.given_up_us.max(before_us);
            }
            TapChange::Finish { .. } | TapChange::GiveUp { .. } => {}
        }
    }

    fn new_tap_start_us(&self) -> u64 {
        let (_, highest_us) = self.positions_us();
        let is_live = |tap: &Tap| tap.until_us.is_none() && tap.feed.is_some_and(|feed| feed.live);
        if highest_us > 0 && self.taps.iter().any(is_live) {
            (highest_us + NEW_TAP_MARGIN_US).next_multiple_of(self.layout.step_us)
        } else {
            highest_us
        }
    }

    fn allows(&self, admin: &Admin) -> bool {
        let others = |name: &str| -> Vec<&Member> {
            self.nodes().map(|(_, member)| member).filter(|member| member.spec.name != name).collect()
        };
        let has_active = |name| others(name).iter().any(|member| member.membership == Membership::Active);
        let has_voter = |name| others(name).iter().any(|member| member.spec.voter);
        match admin {
            Admin::AddNode(spec) => {
                others(&spec.name).iter().all(|member| member.spec.address != spec.address)
                    && !self
                        .members
                        .iter()
                        .any(|m| m.spec.name == spec.name && m.membership == Membership::Retired)
                    && (spec.voter || has_voter(&spec.name))
                    && self.members.len() < usize::from(u16::MAX)
            }
            Admin::DrainNode(name) => self.node_named(name).is_some() && has_active(name),
            Admin::RetireNode(name) => self.node_named(name).is_some_and(|node| {
                has_active(name) && has_voter(name) && (!self.member(node).up || self.is_drained(node))
            }),
            Admin::AddTaps(specs) => {
                let (lowest_us, _) = self.positions_us();
                let mut leaving = self.taps.iter().filter(|tap| tap.retired && !tap.is_over(lowest_us));
                !leaving.any(|tap| specs.iter().any(|spec| spec.name == tap.spec.name))
                    && self.taps.len() + specs.len() <= usize::from(TapId::MAX)
            }
            Admin::RetireTap(_) => true,
            Admin::Abandon { shards, files } => {
                shards.iter().all(|&(shard, _)| shard.0 < self.layout.shards)
                    && files.iter().all(|file| file.commit.node.index() < self.members.len())
            }
        }
    }

    fn is_drained(&self, node: NodeId) -> bool {
        let needed = self.nodes().filter(|&(other, _)| other != node).take(2).count();
        let stays =
            |&&holder: &&NodeId| holder != node && self.member(holder).membership == Membership::Active;
        let deltas = self.shards.iter().flat_map(|shard| &shard.chain).map(|delta| &delta.object);
        let files = self.members.iter().flat_map(|member| member.outbox.values()).map(|file| &file.object);
        self.member(node).membership == Membership::Draining
            && self.shards.iter().all(|shard| shard.owner != Some(node))
            && deltas
                .chain(files)
                .all(|p| !p.holders.contains(&node) || p.holders.iter().filter(stays).count() >= needed)
    }

    fn administer(&mut self, admin: &Admin) {
        match admin {
            Admin::AddNode(spec) => self.add_node(spec.clone()),
            Admin::DrainNode(name) => self.set_membership(name, Membership::Draining),
            Admin::RetireNode(name) => self.set_membership(name, Membership::Retired),
            Admin::AddTaps(specs) => self.add_taps(specs.clone()),
            Admin::RetireTap(name) => {
                let (_, highest_us) = self.positions_us();
                if let Some(tap) = self.taps.iter_mut().find(|tap| tap.spec.name == *name) {
                    let until_us = tap.until_us.map_or(highest_us, |until_us| until_us.min(highest_us));
                    (tap.retired, tap.broken) = (true, false);
                    (tap.until_us, tap.given_up_us) = (Some(until_us), until_us);
                }
            }
            Admin::Abandon { shards, files } => {
                for &(shard, epoch) in shards {
                    if self.shard(shard).epoch == epoch {
                        self.shards[shard.index()].chain.clear();
                        self.hand_over(shard, self.shard(shard).owner);
                    }
                }
                for file in files {
                    self.members[file.commit.node.index()].outbox.remove(file);
                }
            }
        }
    }

    fn add_node(&mut self, spec: NodeSpec) {
        self.placed_version = self.version;
        let membership = Membership::Active;
        if let Some(node) = self.node_named(&spec.name) {
            let member = &mut self.members[node.index()];
            (member.spec, member.membership) = (spec, membership);
        } else {
            let outbox = BTreeMap::new();
            self.members.push(Member {
                spec,
                membership,
                up: false,
                epoch: 0,
                boot_nonce: 0,
                last_commit: 0,
                outbox,
            });
        }
    }

    fn set_membership(&mut self, name: &str, membership: Membership) {
        let Some(node) = self.node_named(name) else { return };
        self.members[node.index()].membership = membership;
        self.placed_version = self.version;
        if membership == Membership::Retired {
            self.fence(node);
        }
    }

    fn add_taps(&mut self, mut specs: Vec<TapSpec>) {
        specs.sort_by(|a, b| a.name.cmp(&b.name));
        let ((lowest_us, _), from_us) = (self.positions_us(), self.new_tap_start_us());
        for spec in specs {
            match self.taps.iter_mut().find(|tap| tap.spec.name == spec.name) {
                Some(tap) => {
                    (tap.spec, tap.retired) = (spec, false);
                    if tap.is_over(lowest_us) {
                        tap.reopen(from_us, self.version);
                    }
                }
                None => self.taps.push(Tap {
                    spec,
                    from_us,
                    until_us: None,
                    declared_version: self.version,
                    given_up_us: 0,
                    broken: false,
                    retired: false,
                    feed: None,
                    incarnation: 0,
                    fenced: Vec::new(),
                }),
            }
        }
    }
}

impl Tap {
    fn reopen(&mut self, from_us: u64, version: u64) {
        (self.from_us, self.until_us, self.declared_version) = (from_us, None, version);
        (self.given_up_us, self.broken) = (0, false);
        self.fence_feed();
    }

    fn fence_feed(&mut self) {
        self.fenced.extend(self.feed.take().map(|old| old.id));
        if self.fenced.len() > FENCED_FEEDS_KEPT {
            self.fenced.remove(0);
        }
    }

    fn is_over(&self, lowest_position_us: u64) -> bool {
        self.until_us.is_some_and(|until_us| until_us <= lowest_position_us.max(self.from_us))
    }
}

impl Totals {
    fn add(&mut self, other: &Totals) {
        self.packets += other.packets;
        self.records += other.records;
        self.partial_records += other.partial_records;
        self.evicted_records += other.evicted_records;
        self.late_records += other.late_records;
        self.worst_delay_us = self.worst_delay_us.max(other.worst_delay_us);
        self.committed_bytes += other.committed_bytes;
    }
}
