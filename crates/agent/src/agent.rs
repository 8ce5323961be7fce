//! Runs one tap: starts its source and its links to the nodes, writes its spool, and reports how it ended.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use crosstap_config::{Config, Identity};
use crosstap_host::clock::wall_time;
use crosstap_net::{Client, Service, Tls};
use crosstap_protocol::messages::{Hello, NodeAddress, TapCounters};
use crosstap_protocol::tap_buffer::{Capacity, DiskUse, MAX_SLICE_BYTES, TapBuffer};
use crosstap_slice::{Sharding, StepRoom};
use crosstap_store::Reader;
use crosstap_timing::Micros;
use futures::future::{OptionFuture, join};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::bequest::GapFolder;
use crate::company::Presence;
use crate::detour::Detours;
use crate::history::{History, HistoryEvent};
use crate::hold_note::{HoldFile, HoldNote};
use crate::keeper::{Keep, Keeper};
use crate::link::NodeLink;
use crate::parked::Searcher;
use crate::scribe::Scribe;
use crate::shared::{SharedTap, SharedTapState};
use crate::source::{Slicing, Source};
use crate::spool;

/// How often the supervisor looks at the request to stop, and the scribe at the spool. All else wakes them.
pub(crate) const ROUND: Duration = crosstap_timing::HEARTBEAT.to_duration();
/// How long a live tap that has stopped waits for its acks. A failover fits in it.
const FINAL_ACK_WAIT: Duration = crosstap_timing::FINAL_ACK_WAIT.to_duration();
/// How long a recorded tap tries to reach its first node. A live one never gives up.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Settings that apply to each tap.
#[derive(Clone, Debug)]
pub struct Options {
    pub capacity: Capacity,
    pub spool_dir: PathBuf,
    /// The most that the tap's spool files may take together. Zero keeps no spool.
    pub spool_bytes: u64,
    /// The most that a live tap's batches may take on the disk while they wait for answers. With zero none go there.
    pub outage_bytes: u64,
    pub keep: Option<Keep>,
    pub history: Option<PathBuf>,
    /// Makes each tap a successor, which captures beside the tap's running agent until it can replace it with no gap.
    /// The function is called just before it does.
    pub take_over: Option<fn()>,
}

/// How a tap ended.
#[derive(Debug)]
pub struct TapResult {
    pub name: String,
    pub counters: TapCounters,
    /// Refused and dropped packets that are in the spool.
    pub spooled_lost: u64,
    /// Pending packets that are in the spool. The cluster may have counted them.
    pub spooled_unacked: u64,
    /// The CPU time that went into making up traffic.
    pub generator_cpu: Duration,
    pub failure: Option<anyhow::Error>,
}

pub(crate) struct Agent {
    pub shared: Arc<SharedTap>,
    source: Source,
    slicing: Slicing,
    client: Client,
    searcher: Option<Searcher>,
    options: Options,
    presence: Option<Presence>,
    hold_file: Option<HoldFile>,
}

impl Agent {
    pub fn new(config: &Config, name: &str, source: Source, options: &Options) -> anyhow::Result<Agent> {
        let credentials = config.credentials(&Identity::Tap(name.into()));
        let credentials = credentials.with_context(|| format!("no credentials for tap {name}"))?;
        let slicing = Slicing {
            sharding: Sharding::new(credentials.hash_key(), config.shards),
            step: Micros::from_duration(config.batch),
            room: StepRoom::beside(options.capacity.bytes()),
            max_skew: Micros::from_duration(config.max_skew),
            max_lag: Micros::from_duration(config.max_lag),
        };
        let hello = Hello {
            feed: source.feed(),
            live: source.is_live(),
            shards: config.shards,
            step: slicing.step,
            max_skew: slicing.max_skew,
            span: source.span(),
        };
        let tls = Tls::open(config, &credentials.identity)?;
        if hello.live && options.spool_bytes > 0 {
            spool::prepare(&options.spool_dir)?;
            // The nodes tell it again, so a damaged file must not stop the capture.
            if let Err(error) = tls.keep_revocations_in(options.spool_dir.join(format!(".{name}.revoked"))) {
                tracing::warn!(tap = name, "{error:#}");
            }
        }
        let nodes = config
            .nodes
            .iter()
            .map(|node| NodeAddress { name: node.name.clone(), address: node.address.clone() });
        let mut buffer = TapBuffer::new(hello, nodes.collect(), options.capacity);
        buffer.use_disk(DiskUse {
            waits: hello.live && options.outage_bytes > 0,
            keeps: options.keep.is_some(),
        });
        options.keep.iter().try_for_each(|keep| keep.prepare(name))?;
        if options.take_over.is_some() {
            ensure!(hello.live, "--take-over needs a live source; a recording resumes without it");
            buffer.hold(crosstap_host::clock::id().host);
        }
        let presence = (hello.live && options.spool_bytes > 0)
            .then(|| Presence::announce(&options.spool_dir, name, credentials.hash_key()));
        let hold_file = (buffer.is_holding() && options.spool_bytes > 0)
            .then(|| {
                HoldFile::create(&options.spool_dir, HoldNote::of(name, hello, &buffer, &BTreeSet::new()))
            })
            .transpose()?
            .flatten();
        let history = options.history.as_ref().map(|path| History::open(path, name, hello)).transpose()?;
        let shared = Arc::new(SharedTap::new(name, hello, buffer, history, slicing.max_skew));
        let store = options.keep.as_ref().map(|keep| Reader::new(&keep.dir, name, slicing.sharding.clone()));
        Ok(Agent {
            searcher: store.map(|store| Searcher::new(Arc::clone(&shared), tls.clone(), store)),
            shared,
            source,
            slicing,
            client: Client::new(tls, Service::Feed),
            options: options.clone(),
            presence,
            hold_file,
        })
    }

    /// Runs the tap until it is done or `stop` is set. A recorded tap that has to give up sets `stop` itself,
    /// since the cluster would keep the process's other taps waiting for it. If `warns` is set, it logs lost nodes.
    pub fn run(self, runtime: &Handle, stop: &AtomicBool, warns: bool) -> TapResult {
        let Agent { shared, source, slicing, client, searcher, options, presence, hold_file } = self;
        let (mut scribe, is_resumable) =
            (Scribe::new(&shared, &options, presence, hold_file), source.is_resumable());
        let digest = slicing.sharding.digest();
        let mut keeper =
            Keeper::new(&shared, digest, &options.spool_dir, options.outage_bytes, options.keep.as_ref());
        let source_shared = Arc::clone(&shared);
        // This thread is never joined: it may be blocked on a pipe.
        std::thread::spawn(move || {
            let end = source.run(&source_shared, &slicing);
            source_shared.state.lock().source_end = Some(end);
            source_shared.changed.notify_all();
        });

        let (mut supervisor, is_over) =
            (Supervisor { shared: &shared, before_takeover: options.take_over }, AtomicBool::new(false));
        let result = std::thread::scope(|scope| {
            scope.spawn(|| scribe.run(&is_over));
            if shared.hello.live || options.keep.is_some() {
                keeper.spawn(scope, &is_over);
            }
            let (mut links, mut calls) = (JoinSet::new(), BTreeMap::new());
            let detours = Arc::new(Detours::new(Arc::clone(&shared), client.clone()));
            let review_links = |buffer: &TapBuffer| {
                for node in 0..buffer.nodes().len() {
                    if buffer.is_called(node) {
                        calls.entry(node).or_insert_with(|| {
                            let session =
                                NodeLink::new(Arc::clone(&shared), Arc::clone(&detours), node, warns);
                            let parked = OptionFuture::from(searcher.clone().map(|own| own.park_at(node)));
                            links.spawn_on(join(client.clone().run(session), parked), runtime)
                        });
                    } else if let Some(call) = calls.remove(&node) {
                        call.abort();
                    }
                }
            };
            let result = supervisor.supervise(stop, warns, review_links);
            if result.is_err() && !shared.hello.live {
                stop.store(true, Ordering::Relaxed);
            }
            // A tap that has succeeded has its last counters, and stays until the nodes have them too.
            if result.is_ok() && shared.state.lock().buffer.replaced_from().is_none() {
                shared.leave();
            }
            runtime.block_on(links.shutdown());
            let mut state = shared.state.lock();
            state.closing = true;
            is_over.store(true, Ordering::Relaxed);
            shared.changed.notify_all();
            shared.disk_changed.notify_all();
            result
        });
        let result = supervisor.finish(result, scribe, keeper, is_resumable);
        let mut state = shared.state.lock();
        let (report, is_replaced) = (state.last_report.take(), state.buffer.replaced_from().is_some());
        drop(state);
        let (tap, report) = (&shared.name, report.filter(|_| options.spool_bytes > 0));
        if let Some(gap) = report.and_then(|report| report.wait(tap, is_replaced, stop)) {
            match GapFolder::of(&options.spool_dir, tap).add(gap) {
                Ok(()) => tracing::warn!(
                    tap,
                    "its capture has dropped frames, which the tap's next agent makes a late gap"
                ),
                Err(error) => {
                    tracing::error!(tap, "its capture has dropped frames, which stay unmarked: {error}")
                }
            }
        }
        result
    }
}

/// Decides when a tap takes over and when it ends, and makes its [`TapResult`]. It touches no disk before that end.
struct Supervisor<'a> {
    shared: &'a SharedTap,
    before_takeover: Option<fn()>,
}

impl Supervisor<'_> {
    /// Returns once the tap is over. In every round it lets `review_links` start and end links.
    fn supervise(
        &mut self,
        stop: &AtomicBool,
        warns: bool,
        mut review_links: impl FnMut(&TapBuffer),
    ) -> anyhow::Result<()> {
        let shared = self.shared;
        let mut end = EndDetector { began: Instant::now(), stopped: None, live: shared.hello.live };
        let [mut announces, mut tells_of_wait] = [warns && shared.hello.live; 2];
        loop {
            let mut state = shared.state.lock();
            if state.clock.is_known() && std::mem::take(&mut announces) {
                tracing::info!(tap = shared.name, "reached the cluster, and is capturing");
            }
            review_links(&state.buffer);
            if stop.load(Ordering::Relaxed) && !std::mem::replace(&mut state.closing, true) {
                shared.changed.notify_all();
            }
            if let Some(result) = end.check(&state) {
                return result;
            }
            if state.closing && state.buffer.counters().pending > 0 && std::mem::take(&mut tells_of_wait) {
                tracing::info!(
                    tap = shared.name,
                    "stopping: it waits up to {FINAL_ACK_WAIT:?} for answers, and leaves the rest on the disk"
                );
            }
            shared.changed.wait_for(&mut state, ROUND);
            let is_time = !state.closing && state.buffer.may_take_over(crosstap_host::clock::steady());
            drop(state);
            if let Some(before_takeover) = self.before_takeover.take_if(|_| is_time) {
                tracing::info!(tap = shared.name, "taking the tap over");
                before_takeover();
                shared.state.lock().buffer.take_over();
                shared.pushed.send_replace(());
                shared.changed.notify_all();
            }
        }
    }

    /// If the tap `is_resumable`, a new agent could send the slices again that have no ack, so they need no spool.
    fn finish(
        self,
        result: anyhow::Result<()>,
        mut scribe: Scribe,
        mut keeper: Keeper,
        is_resumable: bool,
    ) -> TapResult {
        let shared = self.shared;
        let mut state = shared.state.lock();
        if shared.hello.live {
            shared.changed.wait_while_for(&mut state, |state| state.source_end.is_none(), FINAL_ACK_WAIT);
        }
        if let Some(from) = state.other_agent_from() {
            state.buffer.leave_to_other_agent(from);
            shared.collect_acks(&mut state);
        }
        if state.buffer.replaced_from().is_some() {
            tracing::info!(tap = shared.name, "a successor has taken the tap over");
        }
        let spooled_lost = scribe.finish(&mut state);
        keeper.finish(&mut state);
        let spooled_unacked = if is_resumable { 0 } else { scribe.keep_unanswered(&state.buffer) };
        let counters = state.buffer.counters().clone();
        let mut result = result.and(state.source_end.take().unwrap_or(Ok(())));
        if let Some(history) = &shared.history {
            let inherited = state.buffer.inherited_packets();
            history.append([HistoryEvent::End { counters: counters.clone(), inherited, wall: wall_time() }]);
            result = result.and(history.check());
        }
        if counters.refused > 0 && fails_by_refusals(shared.hello, counters.counted) {
            result = result.and(Err(anyhow!(
                "{} packets were refused, because the cluster is already past their time or has a stopped \
                 shard (see `crosstap status`); older traffic needs a new cluster, or `crosstap analyze`",
                counters.refused
            )));
        }
        if !shared.hello.live && counters.dropped > 0 {
            result = result.and(Err(anyhow!(
                "{} packets were dropped, because one shard's share of one batch took over {} MiB; check the \
                 capture's timestamps, or use `crosstap analyze`",
                counters.dropped,
                MAX_SLICE_BYTES >> 20
            )));
        }
        TapResult {
            name: shared.name.clone(),
            counters,
            spooled_lost,
            spooled_unacked,
            generator_cpu: state.generator_cpu,
            failure: result.err(),
        }
    }
}

/// Decides when a tap is over, and whether it succeeded.
struct EndDetector {
    began: Instant,
    /// When a live tap stopped capturing, or was replaced.
    stopped: Option<Instant>,
    live: bool,
}

impl EndDetector {
    fn check(&mut self, state: &SharedTapState) -> Option<anyhow::Result<()>> {
        let SharedTapState { buffer, .. } = state;
        if buffer.replaced_from().is_some() {
            return (!buffer.awaits_last_acks() || self.is_overdue()).then_some(Ok(()));
        }
        if let Some(reason) = buffer.rejection() {
            return Some(Err(anyhow!("the cluster turned this agent away: {reason}")));
        }
        if !state.clock.has_heard_a_node()
            && (state.incompatible_nodes.len() == buffer.nodes().len()
                || (!self.live && self.began.elapsed() > FIRST_CONNECT_TIMEOUT))
        {
            let error = state.connect_error.as_deref().unwrap_or("none has answered");
            return Some(Err(anyhow!("cannot reach any node: {error}")));
        }
        let source_ended = state.source_end.is_some();
        if source_ended && state.finished && buffer.is_settled() {
            return Some(Ok(()));
        }
        if !self.live {
            return state.closing.then(|| {
                Err(anyhow!(
                    "stopped before the cluster had all of its input; the cluster waits for this tap until it is \
                     fed again, or retired with `crosstap admin retire-tap`"
                ))
            });
        }
        if state.closing || (source_ended && !state.finished) {
            let overdue = self.is_overdue();
            // In an outage the next agent sends the rest. It must not begin within this one's last step.
            if source_ended && buffer.is_in_outage() && wall_time().as_capture() >= buffer.captured() {
                return Some(Ok(()));
            }
            // A successor that has yet to take over has no answers to wait for.
            return (overdue || buffer.is_holding() || (source_ended && buffer.counters().pending == 0))
                .then_some(Ok(()));
        }
        None
    }

    /// The first call starts the wait for the last acks.
    fn is_overdue(&mut self) -> bool {
        self.stopped.get_or_insert_with(Instant::now).elapsed() > FINAL_ACK_WAIT
    }
}

/// A live tap that was given up on has still done its work. A replay of which nothing counted has not.
fn fails_by_refusals(hello: Hello, counted: u64) -> bool {
    !hello.live || (crosstap_protocol::ids::is_replay(hello.feed) && counted == 0)
}

#[cfg(test)]
mod tests {
    use crosstap_timing::MICROSECOND;

    use super::*;

    #[test]
    fn a_live_tap_of_which_every_packet_is_refused_ends_well() {
        let fails = |live| {
            fails_by_refusals(
                Hello { feed: 1, live, shards: 1, step: MICROSECOND, max_skew: Micros::ZERO, span: None },
                0,
            )
        };
        assert_eq!([true, false].map(fails), [false, true]);
    }
}
