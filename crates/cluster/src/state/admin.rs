//! What an operator can change.

use std::ops::Range;
use std::sync::Arc;

use crosstap_export::layout::{RecordPath, minute_of, minutes_until, summary_minute};
use crosstap_packet::TapId;
use crosstap_protocol::admin::{Admin, AdminCommand};

use super::*;
use crate::copies::rule::{CopyRule, holders_where};

/// What a shard's open connections did in this time before its position may be in no summary yet.
const UNBOOKED: Micros = Micros::from_secs(20);

impl Shard {
    fn open_connections(&self) -> u64 {
        self.chain.last().map_or(0, |delta| delta.open_connections)
    }

    /// The minutes whose summaries lack some of its open connections, until it has gone `further`.
    fn unbooked_minutes(&self, further: Micros) -> Range<u64> {
        let end = minutes_until(self.position.saturating_add(further));
        if self.open_connections() == 0 {
            0..0
        } else {
            minute_of(self.position.saturating_sub(UNBOOKED))..end
        }
    }
}

impl ClusterState {
    /// Why `admin` would be refused, in words for the operator.
    pub fn refusal_reason(&self, admin: &Admin) -> Option<String> {
        match admin {
            Admin::AddNode(spec) => {
                let other = |(_, m): &(NodeId, &Member)| m.spec.name != spec.name;
                if let Some((_, m)) = self.nodes().filter(other).find(|(_, m)| m.spec.address == spec.address)
                {
                    return Some(format!("node {} already has the address {}", m.spec.name, spec.address));
                }
                if self
                    .members
                    .iter()
                    .any(|m| m.spec.name == spec.name && m.membership == Membership::Retired)
                {
                    return Some(format!("node {} was retired; give the new node another name", spec.name));
                }
                if !spec.voter && !self.nodes().filter(other).any(|(_, m)| m.spec.voter) {
                    return Some(format!("node {} is the only voter", spec.name));
                }
                (self.members.len() >= usize::from(u16::MAX)).then(|| "the list of nodes is full".into())
            }
            Admin::AdmitNode(name) => {
                self.node_named(name).is_none().then(|| format!("there is no node {name}"))
            }
            Admin::DrainNode(name) | Admin::RetireNode(name) | Admin::RetireLostNode(name) => {
                let Some(node) = self.node_named(name) else {
                    return Some(format!("there is no node {name}"));
                };
                let others = || self.nodes().filter(|&(other, _)| other != node).map(|(_, member)| member);
                if !others().any(|member| member.membership == Membership::Active) {
                    return Some(format!("node {name} is the last active node"));
                }
                if matches!(admin, Admin::DrainNode(_)) {
                    return None;
                }
                if !others().any(|member| member.spec.voter) {
                    return Some(format!("node {name} is the only voter; make another node a voter first"));
                }
                (self.member(node).up && !self.is_drained_if(node, |_, _| true))
                    .then(|| format!("node {name} still holds shards or copies; drain it first"))
            }
            Admin::AddTaps(specs) | Admin::Replay { declared: specs, .. } => {
                let lowest = self.lowest_settled();
                let mut leaving = self.taps.iter().filter(|tap| tap.retired && !tap.is_over(lowest));
                if let Some(tap) = leaving.find(|tap| specs.iter().any(|spec| spec.name == tap.spec.name)) {
                    let name = &tap.spec.name;
                    return Some(format!("tap {name} is still being retired; try again in a few seconds"));
                }
                (self.taps.len() + specs.len() > usize::from(TapId::MAX))
                    .then(|| format!("a cluster has at most {} taps", TapId::MAX))
            }
            Admin::RetireTap(name) | Admin::RetireTapAt { name, .. } => {
                self.tap_named(name).is_none().then(|| format!("there is no tap {name}"))
            }
            Admin::RetireTaps(names)
            | Admin::RetireTapsAt { names, .. }
            | Admin::ForgetMirrors(names)
            | Admin::ForgetMirrorsAt { names, .. } => {
                let unknown = names.iter().find(|name| self.tap_named(name).is_none());
                unknown.map(|name| format!("there is no tap {name}"))
            }
            Admin::MoveSink { own_addresses, .. } | Admin::MoveFromLostSink { own_addresses, .. } => {
                let unknown = own_addresses.keys().find(|name| self.node_named(name).is_none());
                unknown.map(|name| format!("there is no node {name}"))
            }
            Admin::ResumeShards | Admin::Set(_) => None,
            Admin::SetCopies(count) => (!matches!(count, 2 | 3)).then(|| "copies must be 2 or 3".into()),
            Admin::ResetTime(_) | Admin::ResetTimeV2(_) if !self.is_finished() => {
                Some("a tap is still declared, or records have yet to reach the sink".into())
            }
            Admin::ResetTime(specs) | Admin::ResetTimeV2(specs) => {
                self.refusal_reason(&Admin::AddTaps(specs.clone()))
            }
            Admin::Abandon { shards, files } => {
                (shards.iter().any(|&(shard, _)| shard.0 >= self.layout.shards)
                    || files.iter().any(|file| file.commit.node.index() >= self.members.len()))
                .then(|| "there is no such shard or file".into())
            }
        }
    }

    /// Whether a node can be switched off with no object left short of the copies that `counts`.
    pub(crate) fn is_drained_if(&self, node: NodeId, counts: impl Fn(&ObjectRef, NodeId) -> bool) -> bool {
        let rule = CopyRule::without(self, node);
        let stays = |holder: NodeId| holder != node && self.member(holder).membership == Membership::Active;
        self.member(node).membership == Membership::Draining
            && self.shards.iter().all(|shard| shard.owner != Some(node))
            && self.objects().all(|p| {
                !p.holders.contains(&node)
                    || rule.is_met(&holders_where(p, |holder| stays(holder) && counts(p, holder)))
            })
    }

    pub(super) fn administer(&mut self, command: &AdminCommand) {
        if command.sequence != self.admin_log.next_sequence() {
            return;
        }
        let refusal_reason = self.refusal_reason(&command.change);
        if refusal_reason.is_none() {
            self.carry_out(&command.change);
        }
        Arc::make_mut(&mut self.admin_log).record(command.id, refusal_reason);
    }

    pub(super) fn carry_out(&mut self, admin: &Admin) {
        match admin {
            Admin::AddNode(spec) => self.add_node(spec.clone()),
            Admin::DrainNode(name) => self.set_membership(name, Membership::Draining),
            Admin::RetireNode(name) | Admin::RetireLostNode(name) => {
                self.set_membership(name, Membership::Retired)
            }
            Admin::AdmitNode(name) => {
                if let Some(node) = self.node_named(name) {
                    self.member_mut(node).admitted = true;
                }
            }
            Admin::AddTaps(specs) => self.add_taps(specs.clone()),
            Admin::Replay { declared, feeds } => {
                self.add_taps(declared.clone());
                self.announce_replay(feeds)
            }
            Admin::RetireTap(name) => self.retire_tap(name),
            Admin::RetireTapAt { name, at } => self.retire_tap_at(name, *at),
            Admin::RetireTaps(names) => names.iter().for_each(|name| self.retire_tap(name)),
            Admin::RetireTapsAt { names, at } => names.iter().for_each(|name| self.retire_tap_at(name, *at)),
            Admin::ForgetMirrors(names) => self.forget_mirrors(names, 0),
            Admin::ForgetMirrorsAt { names, at_s } => self.forget_mirrors(names, *at_s),
            Admin::ResumeShards => self.resume_shards(),
            Admin::ResetTime(specs) => {
                // A file's feed has the same id whenever it is sent. A live agent that may still run stays out.
                for tap in Arc::make_mut(&mut self.taps) {
                    tap.fenced.clear();
                    tap.feed.take_if(|feed| !feed.live);
                }
                self.reset_time(specs)
            }
            Admin::ResetTimeV2(specs) => self.reset_time(specs),
            Admin::MoveSink { address, own_addresses }
            | Admin::MoveFromLostSink { address, own_addresses } => {
                let names = self.nodes().map(|(_, member)| &member.spec.name);
                let addresses =
                    names.map(|name| (name.clone(), own_addresses.get(name).unwrap_or(address).clone()));
                let addresses = addresses.collect();
                self.last_files.excuse();
                Arc::make_mut(&mut self.sink).move_to(addresses)
            }
            Admin::Set(change) => self.settings.change(*change, self.version, self.uncommitted_time()),
            Admin::SetCopies(count) => self.copies = WantedCopies { count: *count, is_set: true },
            Admin::Abandon { shards, files } => {
                for &(shard, assigned_version) in shards {
                    if self.shard(shard).assigned_version == assigned_version {
                        self.abandon_shard(shard);
                    }
                }
                for file in files {
                    let file = self.member_mut(file.commit.node).outbox.remove(file);
                    self.abandoned.files += u64::from(file.is_some());
                    self.abandoned_minutes.extend(file.and_then(|file| summary_minute(&file.path)));
                }
            }
        }
    }

    /// The minutes of which the sink would lack traffic if all disks were lost, now or after commits of `further` more.
    pub fn minutes_at_stake(&self, further: Micros) -> BTreeSet<u64> {
        let open = self.shards().flat_map(|(_, shard)| shard.unbooked_minutes(further));
        let waiting = self.outbox().flat_map(|file| {
            let of_records = RecordPath::parse(&file.path).map(|own| own.minutes);
            of_records.into_iter().flatten().chain(summary_minute(&file.path))
        });
        open.chain(waiting).chain(self.abandoned_minutes.iter().copied()).collect()
    }

    fn abandon_shard(&mut self, id: ShardId) {
        let shard = self.shard(id);
        let (owner, open_connections, minutes) =
            (shard.owner, shard.open_connections(), shard.unbooked_minutes(Micros::ZERO));
        self.abandoned.connections += open_connections;
        self.abandoned_minutes.extend(minutes);
        self.shard_mut(id).chain.clear();
        self.stopped.remove(&id);
        self.hand_over(id, owner);
    }

    pub(super) fn add_node(&mut self, spec: NodeSpec) {
        self.placed_version = self.version;
        if let Some(node) = self.node_named(&spec.name) {
            let member = self.member_mut(node);
            member.admitted &= member.spec.address == spec.address;
            (member.spec, member.membership) = (spec, Membership::Active);
        } else {
            self.members.push(Arc::new(Member {
                spec,
                membership: Membership::Active,
                up: false,
                epoch: 0,
                boot_nonce: 0,
                last_commit: 0,
                outbox: BTreeMap::new(),
                admitted: false,
                capacity: super::FULL_CAPACITY,
            }));
        }
    }

    fn set_membership(&mut self, name: &str, membership: Membership) {
        let Some(node) = self.node_named(name) else { return };
        self.member_mut(node).membership = membership;
        self.placed_version = self.version;
        if membership == Membership::Retired {
            self.fence(node);
        }
    }

    pub(super) fn add_taps(&mut self, mut specs: Vec<TapSpec>) {
        specs.sort_by(|a, b| a.name.cmp(&b.name));
        let (from, lowest, declared_version) = (self.added_tap_start(), self.lowest_settled(), self.version);
        for spec in specs {
            match self.tap_named(&spec.name) {
                Some(id) => {
                    let tap = self.changed_tap_mut(id);
                    (tap.spec, tap.retired) = (spec, false);
                    // Waiting for it from now on keeps taps that are added together from missing each other's start.
                    if tap.is_over(lowest) {
                        tap.reopen(from, declared_version);
                    }
                }
                None => Arc::make_mut(&mut self.taps).push(Tap {
                    spec,
                    from,
                    until: None,
                    declared_version,
                    changed_version: declared_version,
                    given_up: CaptureTime::ZERO,
                    recovered_from: CaptureTime::ZERO,
                    broken: false,
                    missing_from: None,
                    retired: false,
                    feed: None,
                    incarnation: 0,
                    fenced: Vec::new(),
                    span: None,
                    rests: false,
                    replayed: None,
                    busy: Default::default(),
                    busy_revision: 0,
                    is_cut_off: false,
                }),
            }
        }
    }

    /// Sets all shards back to time zero. No connection is open, so they lose nothing but the acks of feeds that are over.
    fn reset_time(&mut self, specs: &[TapSpec]) {
        for id in (0..self.layout.shards).map(ShardId) {
            let shard = self.shard_mut(id);
            (shard.position, shard.chain) = (CaptureTime::ZERO, Vec::new());
        }
        self.stopped.clear();
        self.owed.clear();
        self.clock_orders = Arc::default();
        self.directions = Arc::default();
        self.last_files = Default::default();
        Arc::make_mut(&mut self.published).reset_time();
        self.settings.reset_time();
        let running: Vec<_> = self.nodes().filter(|(_, member)| member.up).map(|(node, _)| node).collect();
        running.into_iter().for_each(|node| self.fence(node));
        let version = self.version;
        for id in 0..self.taps.len() as TapId {
            let tap = self.changed_tap_mut(id);
            tap.reopen(CaptureTime::ZERO, version);
            (tap.until, tap.replayed) = (Some(CaptureTime::ZERO), None);
        }
        self.add_taps(specs.to_vec());
    }

    /// Retires a tap, and counts it as missing until `at`. That time moves no shard on, so no other tap's packets are refused.
    fn retire_tap_at(&mut self, name: &str, at: CaptureTime) {
        let Some(id) = self.tap_named(name).filter(|&id| !self.taps[usize::from(id)].retired) else { return };
        let tap = &self.taps[usize::from(id)];
        let end = tap.until.filter(|_| !tap.broken).unwrap_or(CaptureTime::MAX);
        // One that was never fed had no part in the run.
        let missing_until = if tap.feed.is_some() { at.min(end) } else { CaptureTime::ZERO };
        self.retire_tap(name);
        let tap = self.tap_mut(id);
        tap.given_up = tap.given_up.max(missing_until);
    }

    fn forget_mirrors(&mut self, names: &[String], at_s: u32) {
        for id in Vec::from_iter(names.iter().filter_map(|name| self.tap_named(name))) {
            self.tap_mut(id).forget_mirrors(at_s);
        }
    }

    fn retire_tap(&mut self, name: &str) {
        let Some(id) = self.tap_named(name) else { return };
        let highest = self.highest_position();
        let tap = self.changed_tap_mut(id);
        let until = tap.until.map_or(highest, |until| until.min(highest));
        (tap.retired, tap.broken, tap.until, tap.given_up) = (true, false, Some(until), until);
        tap.missing_from = None;
    }
}
