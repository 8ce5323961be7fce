//! Feeds the node's logic and carries out what it asks for.

mod advances;
mod dark_taps;
mod proposals;

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crosstap_cluster::node::{Input, LinkId, Node, Output, RequestId};
use crosstap_cluster::object::Object;
use crosstap_cluster::publish::{MarkOutcome, SinkEvent, SinkJob};
use crosstap_cluster::state::{ClusterState, Command, StoredCommand};
use crosstap_cluster::worker::Job;
use crosstap_protocol::clock::HostClock;
use crosstap_protocol::ids::{NodeId, ObjectKey};
use crosstap_protocol::messages::ToTap;
use crosstap_protocol::status::Membership;
use crosstap_timing::Micros;
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

pub use self::advances::Advances;
use self::proposals::Proposals;
use crate::copies::Peers;
use crate::data_dir::keep_claim;
use crate::handle::DriverEvent;
use crate::listener::Services;
use crate::pack::Pack;
use crate::reports::Reporter;
use crate::sink::NodeSink;
use crate::workers::Threads;

const TICK: Duration = crosstap_timing::TICK.to_duration();

pub struct Driver {
    pub me: NodeId,
    pub node: Node,
    pub data_dir: PathBuf,
    pub marker: String,

    pub clock: HostClock,
    pub services: Services,
    pub workers: std::sync::Arc<Threads>,
    pub peers: Peers,
    /// Links of their own, since a slow sink's answers must hold up no fetch.
    pub witnesses: Peers,
    pub sink: NodeSink,
    /// Why the node must not run.
    pub refusal: Option<String>,
    pub reporter: Reporter,
    pub taps: HashMap<LinkId, mpsc::Sender<ToTap>>,
    pub advances: Advances,
    /// All other commands.
    pub proposals: Proposals,
}

impl Driver {
    /// Runs until the node is retired, or fails if it is refused.
    pub async fn run(
        mut self,
        held: Vec<Input>,
        mut events: mpsc::UnboundedReceiver<DriverEvent>,
    ) -> anyhow::Result<()> {
        self.node.recall_dark_taps(dark_taps::read(&self.data_dir));
        held.into_iter().for_each(|input| self.handle(input));
        let Services { disk, consensus, .. } = self.services.clone();
        let (checked, dir, marker) = (consensus.clone(), self.data_dir.clone(), self.marker.clone());
        // The log's check comes first, since it fails if the disk has been unmounted.
        let check =
            move || checked.check_log().and_then(|is_intact| keep_claim(&dir, &marker).map(|()| is_intact));
        let (tests, _while_testing) =
            disk.keep_testing(move || consensus.is_log_stuck(), check).remote_handle();
        tokio::spawn(tests);
        let (mut states, mut leaders) = (self.services.consensus.state(), self.services.consensus.leader());
        let mut voters = self.services.consensus.voters();
        voters.mark_changed();
        states.mark_changed();
        leaders.mark_changed();
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.node.cluster().member(self.me).membership != Membership::Retired {
            if let Some(reason) = self.refusal.take() {
                anyhow::bail!(reason);
            }
            tokio::select! {
                Some(event) = events.recv() => self.handle_event(event),
                _ = ticks.tick() => {
                    let sample = self.clock.sample(crosstap_host::clock::now());
                    self.handle(Input::Clock(sample));
                    self.handle(Input::LongSteps(self.workers.long_steps()?));
                    self.handle(Input::Tick);
                }
                Ok(()) = states.changed() => {
                    let cluster = states.borrow_and_update().0.current();
                    cluster.nodes().for_each(|(_, member)| self.services.tls.prepare(&member.spec.address));
                    self.services.tls.ignore_clocks_of(cluster.retired_names().map(String::from));
                    if cluster.version > self.node.cluster().version {
                        if cluster.members.len() != self.node.cluster().members.len() {
                            leaders.mark_changed();
                            voters.mark_changed();
                        }
                        log_changes(self.node.cluster(), &cluster, self.me);
                        self.handle(Input::ClusterState(cluster));
                    }
                }
                Ok(()) = voters.changed() => {
                    let names = voters.borrow_and_update().clone();
                    let members = NodeId::all().zip(&self.node.cluster().members);
                    let voting = members.filter(|(_, member)| names.contains(&member.spec.name));
                    self.reporter.acting_voters = voting.map(|(node, _)| node).collect();
                    self.handle(Input::Voters(self.reporter.acting_voters.clone()));
                }
                Ok(()) = leaders.changed() => {
                    let leader = leaders.borrow_and_update().clone();
                    self.handle(Input::Leader(leader.and_then(|name| self.node.cluster().node_named(&name))));
                }
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, event: DriverEvent) {
        match event {
            DriverEvent::Input(input) => {
                if let Input::TapClosed { link, .. } = input {
                    self.taps.remove(&link);
                }
                self.handle(input);
            }
            DriverEvent::TapOpened { link, name, outbound } => {
                self.taps.insert(link, outbound);
                self.handle(Input::TapOpened { link, name });
            }
            DriverEvent::Report { from, report } => {
                if let Some(from) = self.node.cluster().node_named(&from) {
                    self.handle(Input::Report { from, report });
                }
            }
            DriverEvent::Ask(question) => question(&self.node),
        }
    }

    fn handle(&mut self, input: Input) {
        self.node.handle(crosstap_host::clock::steady(), input);
        let mut garbage = Vec::new();
        while let Some(output) = self.node.poll() {
            match output {
                Output::ToWorker(job @ Job::Reset { .. }) => {
                    self.peers.abandon_stores();
                    self.workers.handle(job);
                }
                Output::ToWorker(job) => self.workers.handle(job),
                Output::ToTap { link, message } => {
                    if self.taps.get(&link).is_some_and(|tap| tap.try_send(message).is_err()) {
                        self.taps.remove(&link);
                    }
                }
                Output::CloseTap { link } => drop(self.taps.remove(&link)),
                Output::Report(report) => self.reporter.send(self.node.cluster(), self.me, &report),
                Output::Propose(Command::Advance { commits, published }) => {
                    self.advances.add(commits, published)
                }
                Output::Propose(command) => {
                    let consensus = self.services.consensus.clone();
                    self.proposals.start(command, |command| async move {
                        _ = consensus.propose(StoredCommand::from(command)).await
                    });
                }
                Output::StepDown { heir } => {
                    let heir = heir.map(|node| self.node.cluster().member(node).spec.name.clone());
                    let consensus = self.services.consensus.clone();
                    tokio::spawn(async move { consensus.step_down(heir.as_deref()).await });
                }
                Output::Store { request, node, objects } => self.store(request, node, objects),
                Output::Fetch { request, node, key, len } => self.fetch(request, node, key, len),
                Output::Publish { request, path, bytes, allowance, may_be_there } => {
                    let present = self.node.cluster().highest_position();
                    let upload =
                        self.sink.publish(path, bytes, allowance.to_duration(), may_be_there, present);
                    self.answer(async move {
                        let held = upload.await;
                        let held_for = held.map_or(Micros::ZERO, Micros::from_duration);
                        Input::Published { request, durable: held.is_some(), held: held_for }
                    });
                }
                Output::Sink(job) => self.check_sink(job),
                Output::Scrub { mut objects } => {
                    objects.sort_unstable();
                    let scrubbed =
                        self.services.disk.scrub(move |chosen| objects.binary_search(&chosen).is_ok());
                    self.answer(scrubbed.map(|()| Input::Scrubbed));
                }
                Output::ReviewClocks(review) => {
                    let node = self.services.node.clone();
                    tokio::task::spawn_blocking(move || node.input(Input::ClockFindings(review.findings())));
                }
                Output::Keep { name, bytes } => self.keep(name, bytes),
                Output::Delete { pack } => garbage.push(pack),
            }
        }
        if !garbage.is_empty() {
            tokio::spawn(self.services.disk.delete(garbage));
        }
    }

    fn store(&mut self, request: RequestId, node: NodeId, objects: Vec<Object>) {
        let (began, bytes) = (Instant::now(), objects.iter().map(|b| b.bytes.len()).sum::<usize>());
        let synced = if node == self.me {
            let warn = |error: &_| tracing::warn!("cannot write to the data directory: {error}");
            let written = self.services.disk.write(Pack::of(&objects));
            written.map(move |written| written.inspect_err(warn).is_ok()).boxed()
        } else {
            self.peers
                .store(&self.node.cluster().member(node).spec, &objects, self.node.stripe_bytes())
                .boxed()
        };
        self.answer(synced.map(move |synced| {
            tracing::debug!(%node, bytes, synced, ms = began.elapsed().as_millis(), "stored");
            Input::Stored { request, synced }
        }));
    }

    fn fetch(&mut self, request: RequestId, node: NodeId, key: ObjectKey, len: u64) {
        let object = if node == self.me {
            self.services.disk.read(key).boxed()
        } else {
            self.peers.fetch(&self.node.cluster().member(node).spec, key, len).boxed()
        };
        self.answer(object.map(move |object| Input::Fetched { request, object }));
    }

    fn check_sink(&mut self, job: SinkJob) {
        match job {
            SinkJob::Use(using) => self.sink.follow(using),
            SinkJob::Mark { mark } => {
                let (marked, last) = (self.sink.leave_mark(mark), self.node.cluster().last_files.clone());
                let (sink, node) = (self.sink.clone(), self.services.node.clone());
                self.answer(async move {
                    let mut outcome = marked.await;
                    if outcome != MarkOutcome::Failed {
                        match sink.missed_publishers(&last).await {
                            Some(nodes) => node.input(Input::Sink(SinkEvent::Missed { mark, nodes })),
                            None => outcome = MarkOutcome::Failed,
                        }
                    }
                    Input::Sink(SinkEvent::Marked { mark, outcome })
                });
            }
            SinkJob::Ask { mark, node, limit } => {
                let (peer, limit) = (&self.node.cluster().member(node).spec, limit.to_duration());
                let answer = self.witnesses.check_mark(peer, mark, limit);
                self.answer(
                    answer.map(move |answer| Input::Sink(SinkEvent::Answered { mark, node, answer })),
                );
            }
            SinkJob::Refuse(reason) => self.refusal = Some(reason),
        }
    }

    fn keep(&self, name: String, bytes: Bytes) {
        let dir = self.data_dir.join("stopped");
        tokio::spawn(self.services.disk.in_background(move || {
            let path = dir.join(name);
            match fs::create_dir_all(&dir).and_then(|()| fs::write(&path, &bytes)) {
                Ok(()) => tracing::error!("a slice that was being analysed is kept in {}", path.display()),
                Err(error) => tracing::error!("cannot keep a slice in {}: {error}", path.display()),
            }
        }));
    }

    fn answer(&self, input: impl Future<Output = Input> + Send + 'static) {
        let node = self.services.node.clone();
        tokio::spawn(async move { node.input(input.await) });
    }
}

fn log_changes(old: &ClusterState, new: &ClusterState, me: NodeId) {
    if old.placed_version != new.placed_version {
        for (was, is) in old.members.iter().zip(&new.members).filter(|(was, is)| was.up != is.up) {
            tracing::info!("node {} is {}", is.spec.name, if was.up { "down" } else { "up" });
        }
        let [before, after] = [old, new].map(|cluster| cluster.shard_counts()[me.index()]);
        if before != after {
            tracing::info!("this node owns {after} shards");
        }
    }
    for (shard, stop) in new.stopped.iter().filter(|(shard, stop)| old.stopped.get(shard) != Some(stop)) {
        let reason = &stop.reason;
        tracing::error!("shard {shard} refuses its packets until `crosstap admin resume-shards`: {reason}");
    }
    match (old.pause.defers, new.pause.defers) {
        (false, true) => tracing::warn!("the nodes are overloaded, and serve half of the shards first"),
        (true, false) => tracing::info!("no shard is served first any more"),
        _ => {}
    }
    match (new.pause.shards, new.layout.shards) {
        (paused, _) if paused == old.pause.shards => {}
        (0, _) => tracing::info!("no shard is paused any more"),
        (paused, all) => {
            tracing::warn!("{paused} of {all} shards are paused for overload; the taps spool their packets")
        }
    }
    let given_up =
        old.taps.iter().zip(new.taps.iter()).filter(|(was, is)| is.was_given_up_since(was) && !is.retired);
    let names: Vec<_> = given_up.map(|(_, tap)| tap.spec.name.as_str()).collect();
    if !names.is_empty() {
        let names = crosstap_config::some_of(&names);
        tracing::warn!(
            "going on without tap {names}; records are partial, and reports use what the others saw"
        );
    }
}
