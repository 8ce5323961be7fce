//! A node, apart from its workers: it follows the cluster state, talks to taps, and commits.

mod clocks;
mod commit;
mod copies;
mod credit;
mod deadlines;
mod failures;
mod fetch;
mod io;
mod lag;
mod outbox;
mod refusals;
mod replicate;
mod report;
mod scrub;
mod sessions;
mod shards;
mod status;

use std::cell::LazyCell;
use std::sync::Arc;

use commit::InFlight;
use copies::Copies;
use credit::Credits;
use crosstap_export::{Labels, PrefixGroups};
use crosstap_packet::TapId;
use failures::Failures;
use fetch::Fetcher;
use io::Context;
pub use io::{Input, LinkId, Output, PackId, RequestId};
use lag::LagTracker;
use outbox::Outbox;
use refusals::Refusals;
use replicate::SlowDisks;
use sessions::{RegisteredFeed, TapSessions};
use shards::Shards;

use self::clocks::NodeClocks;
use crate::controller::Controller;
use crate::settings::Tuning;
use crate::state::{ClusterState, Command, Member, Tap};
use crate::worker::{Done, Job, Outcome, Progress};
use crosstap_protocol::ids::{CommitId, NodeId, ShardId};
use crosstap_protocol::messages::{ToNode, ToTap};
use crosstap_timing::{HEARTBEAT_US, PAUSE_US, RETRY_US, SECOND, SteadyTime};

/// After a takeover or a give-up, records are short of time: for a while, commits come this often.
const HURRY_INTERVAL_US: u64 = SECOND / 2;
const HURRY_US: u64 = 3 * SECOND;

/// Keeps the cluster state small through a sink outage. At two files a commit it lasts over an hour.
const OUTBOX_FILES: usize = 4096;

/// The driver passes everything that happens to `handle`, and then carries out all that `poll` yields.
pub struct Node {
    cx: Context,
    tuning: Tuning,
    groups: PrefixGroups,
    labels: Arc<Labels>,
    leader: Option<NodeId>,
    /// Asked for in `Boot`. It also tells workers' results from those of an abandoned epoch.
    nonce: u64,
    /// Known once the cluster state shows the nonce, which proves that the cluster state is no older than this process.
    epoch: Option<u64>,
    has_booted: bool,
    next_boot: SteadyTime,
    next_report: SteadyTime,
    next_commit: SteadyTime,
    hurry_until: SteadyTime,
    progress: Vec<Progress>,
    credits: Credits,
    /// Shards that are loaded, but not yet claimed from the taps.
    unannounced: Vec<ShardId>,
    /// Taps whose give-ups this node does not use. They are back, and a shard that the cluster has held up
    /// would otherwise pass over all that they have kept for it.
    returned: Vec<TapId>,
    commit: Option<InFlight>,
    failures: Failures,
    slow_disks: SlowDisks,
    shards: Shards,
    sessions: TapSessions,
    lags: LagTracker,
    refusals: Refusals,
    clocks: NodeClocks,
    fetcher: Fetcher,
    copies: Copies,
    outbox: Outbox,
    controller: Controller,
}

impl Node {
    /// `nonce` must be random, and `now` is any monotonic clock.
    pub fn new(
        me: NodeId,
        cluster: Arc<ClusterState>,
        tuning: Tuning,
        groups: PrefixGroups,
        nonce: u64,
        now: SteadyTime,
    ) -> Node {
        let mut node = Node {
            labels: labels(&cluster.taps, &groups),
            cx: Context { me, now, cluster, outputs: Default::default(), last_request: 0 },
            tuning,
            groups,
            leader: None,
            nonce,
            epoch: None,
            has_booted: false,
            next_boot: SteadyTime::ZERO,
            next_report: SteadyTime::ZERO,
            next_commit: SteadyTime::ZERO,
            hurry_until: SteadyTime::ZERO,
            progress: Vec::new(),
            credits: Credits::default(),
            unannounced: Vec::new(),
            returned: Vec::new(),
            commit: None,
            failures: Failures::default(),
            slow_disks: SlowDisks::new(),
            shards: Shards::new(tuning),
            sessions: TapSessions::default(),
            lags: LagTracker::new(tuning.max_lag_us),
            refusals: Refusals::default(),
            clocks: NodeClocks::default(),
            fetcher: Fetcher::default(),
            copies: Copies::default(),
            outbox: Outbox::new(tuning.commit_bytes()),
            controller: Controller::new(&tuning),
        };
        node.start_over();
        node.wake();
        node.share_taps();
        node
    }

    pub fn cluster(&self) -> &Arc<ClusterState> {
        &self.cx.cluster
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.cx.outputs.pop_front()
    }

    pub fn handle(&mut self, now: SteadyTime, input: Input) {
        if now - std::mem::replace(&mut self.cx.now, now) > PAUSE_US {
            self.wake();
        }
        let cx = &mut self.cx;
        match input {
            Input::Tick => self.tick(),
            Input::Clock(sample) => self.clocks.handle_own(sample, now),
            Input::ClusterState(cluster) => self.handle_state(cluster),
            Input::Leader(leader) => {
                self.leader = leader.filter(|&node| node.index() < cx.cluster.members.len())
            }
            Input::TapOpened { link, name } => {
                self.sessions.open(link, name);
                if let Some(clocks) = self.clocks.for_taps(&cx.cluster, now) {
                    cx.emit(Output::ToTap { link, message: ToTap::Clocks(clocks) });
                }
            }
            Input::FromTap { link, message } => self.handle_tap(link, message),
            Input::TapClosed { link } => {
                if let Some(RegisteredFeed { tap, .. }) = self.sessions.registered(link) {
                    self.lags.handle_closed(now, tap);
                }
                self.sessions.close(link)
            }
            Input::Report { from, report } => {
                self.clocks.handle_node(from, report.clock, now);
                self.controller.handle_report(from, report, now)
            }
            Input::FromWorker { worker, done } => self.handle_worker(worker, done),
            Input::Holding { pack, object_ids } => self.copies.handle_holding(pack, object_ids),
            Input::Damaged { pack, object_id } => self.copies.handle_damaged(pack, object_id),
            Input::Scrubbed => self.copies.scrubber.handle_scrubbed(now),
            Input::Stored { request, synced } => {
                self.copies.handle_stored(request);
                self.commit.iter_mut().for_each(|commit| commit.handle_stored(cx, request, synced));
                self.drive_commit();
            }
            Input::Fetched { request, object } => {
                if let Some(object) = self.fetcher.handle_fetched(cx, request, object) {
                    self.shards.handle_fetched(cx, &object);
                    self.copies.handle_fetched(&object);
                    self.outbox.handle_fetched(cx, object);
                }
            }
            Input::Published { request, durable } => {
                self.outbox.handle_published(cx, request, durable);
                self.poll_outbox();
            }
        }
    }

    fn wake(&mut self) {
        self.lags.wake(self.cx.now);
        self.controller.wake(self.cx.now);
    }

    /// Drops everything that is not committed, and asks for a new epoch.
    fn start_over(&mut self) {
        self.nonce = self.nonce.wrapping_add(1).max(1);
        (self.epoch, self.commit, self.failures) = (None, None, Failures::default());
        self.shards = Shards::new(self.tuning);
        self.progress = vec![Progress::default(); self.tuning.workers];
        self.unannounced.clear();
        for worker in 0..self.tuning.workers {
            self.cx.emit(Output::ToWorker { worker, job: Job::Reset { generation: self.nonce } });
        }
    }

    fn tick(&mut self) {
        let (now, cx) = (self.cx.now, &mut self.cx);
        if self.epoch.is_none() && now >= self.next_boot && self.leader.is_some() {
            self.next_boot = now + RETRY_US;
            let epoch = cx.cluster.member(cx.me).epoch;
            cx.emit(Output::Propose(Command::Boot { node: cx.me, epoch, nonce: self.nonce }));
        }
        self.failures.tick(cx);
        self.fetcher.tick(cx);
        if self.epoch.is_some() {
            self.shards.start_loading(cx, &mut self.fetcher);
            let spare_bytes =
                self.tuning.commit_bytes().saturating_sub(self.shards.loading_bytes(cx, &self.fetcher));
            self.copies.tick(cx, &mut self.fetcher, spare_bytes);
            self.poll_outbox();
        }
        let cx = &mut self.cx;
        self.sessions.send_acks(cx, &self.shards, &std::mem::take(&mut self.unannounced));
        if now >= self.next_report {
            self.next_report = now + HEARTBEAT_US;
            self.copies.collect_garbage(cx);
            self.report();
            self.send_credit();
        }
        self.renew_credit();
        self.review_sessions();
        self.drive_commit();
        let leading = self.leader == Some(self.cx.me);
        for command in self.controller.tick(&self.cx.cluster, leading, now) {
            self.cx.emit(Output::Propose(command));
        }
    }

    fn handle_state(&mut self, cluster: Arc<ClusterState>) {
        let before = std::mem::replace(&mut self.cx.cluster, cluster.clone());
        if cluster.highest_position_us() < before.highest_position_us() {
            // The operator has reset the cluster's time.
            self.lags = LagTracker::new(self.tuning.max_lag_us);
            self.wake();
        }
        if !Arc::ptr_eq(&before.taps, &cluster.taps) {
            self.follow_taps(&before.taps);
        }
        self.outbox.sync(&self.cx);
        let me = cluster.member(self.cx.me);
        self.follow_epoch(me);
        if self.epoch.is_none() {
            return;
        }
        if let Some(commit) = self.commit.take_if(|commit| commit.id.sequence <= me.last_commit) {
            let ids: Vec<_> = commit.shards.iter().map(|cut| cut.shard).collect();
            self.shards.handle_committed(commit.shards);
            self.sessions.send_acks(&mut self.cx, &self.shards, &ids);
        }
        if self.failures.are_decided(&cluster) || !self.shards.sync(&mut self.cx) {
            return self.start_over();
        }
        self.shards.start_loading(&mut self.cx, &mut self.fetcher);
        self.poll_outbox();
        self.drive_commit();
    }

    fn follow_taps(&mut self, before: &[Tap]) {
        let taps = &self.cx.cluster.taps;
        let mut pairs = before.iter().zip(taps.iter());
        if before.len() != taps.len() || pairs.clone().any(|(old, new)| old.spec != new.spec) {
            self.labels = labels(taps, &self.groups);
        }
        if pairs.any(|(old, new)| new.was_given_up_since(old)) {
            self.hurry_until = self.cx.now + HURRY_US;
        }
        self.share_taps();
        self.review_sessions();
    }

    /// Takes up the epoch that this node has asked for, or starts over if that has ended.
    fn follow_epoch(&mut self, me: &Member) {
        if self.epoch.is_none() && me.boot_nonce == self.nonce && me.up {
            self.epoch = Some(me.epoch);
            if !std::mem::replace(&mut self.has_booted, true) {
                self.lags.wake(self.cx.now);
            }
        } else if self.epoch.map_or(me.boot_nonce == self.nonce, |epoch| epoch != me.epoch) {
            tracing::warn!("this node was fenced; it drops what it has not committed and joins again");
            self.start_over();
        }
    }

    fn share_taps(&mut self) {
        let running = self.cx.cluster.taps.iter().filter(|tap| !tap.retired).count();
        self.credits.share_bytes = self.tuning.queue_bytes() / running.max(1) as u64;
        self.lags.sync(&self.cx.cluster, self.cx.now);
        let mut taps = self.cx.cluster.taps.clone();
        self.returned.iter().for_each(|&id| Arc::make_mut(&mut taps)[usize::from(id)].given_up_us = 0);
        for worker in 0..self.tuning.workers {
            let job = Job::Taps { taps: taps.clone(), labels: self.labels.clone() };
            self.cx.emit(Output::ToWorker { worker, job });
        }
    }

    fn review_sessions(&mut self) {
        let leads =
            self.leader == Some(self.cx.me) && self.controller.hears_quorum(&self.cx.cluster, self.cx.now);
        let credit = self.credit();
        self.sessions.review(&mut self.cx, &self.shards, credit, leads && self.epoch.is_some());
    }

    fn handle_tap(&mut self, link: LinkId, message: ToNode) {
        let (credit, cx) = (self.credit(), &mut self.cx);
        if let ToNode::Heartbeat(beat) = &message {
            self.clocks.handle_tap(link, beat.clock, cx.now);
        }
        match (message, self.sessions.registered(link)) {
            (ToNode::Hello(hello), _) => self.sessions.handle_hello(cx, link, hello),
            (ToNode::Heartbeat(mut beat), Some(RegisteredFeed { tap, .. })) => {
                // A tap that has believed a wrong clock must not make the others look late.
                beat.watermark_us -=
                    self.clocks.ahead_us(&cx.cluster, beat.watermark_us, cx.now).unwrap_or(0);
                self.sessions.handle_end(link, beat.end);
                self.refusals.handle_counters(tap, &beat.counters, cx.now);
                self.lags.handle_heartbeat(&cx.cluster, cx.now, tap, beat);
            }
            (ToNode::Data(data), Some(RegisteredFeed { tap, incarnation })) => {
                if self.sessions.admits(cx, link, &data, credit) {
                    self.shards.route(cx, tap, incarnation, data);
                }
            }
            (_, None) => {}
        }
    }

    fn handle_worker(&mut self, worker: usize, Done { generation, outcome }: Done) {
        if generation != self.nonce {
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
                let epoch = self.shards.epoch_of(failure.shard);
                self.failures.add(cx, failure, epoch);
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

    fn poll_outbox(&mut self) {
        let now = self.cx.now;
        // A node that has only just started knows no clock but its own.
        let wall_us = || self.clocks.time_us(now).filter(|_| self.lags.has_heard(now));
        self.outbox.poll(&mut self.cx, &mut self.fetcher, wall_us);
    }

    fn drive_commit(&mut self) {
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
            return commit.poll(
                &mut self.cx,
                &mut self.slow_disks,
                |shard| self.shards.epoch_of(shard),
                start_us,
            );
        }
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

fn labels(taps: &[Tap], groups: &PrefixGroups) -> Arc<Labels> {
    let names = taps.iter().map(|tap| (tap.spec.name.clone(), tap.spec.site.clone())).collect();
    Arc::new(Labels::new(names, groups.clone()))
}
