//! One tap from start to end.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use crosstap_clock::wall_us;
use crosstap_config::{Config, Identity};
use crosstap_net::{Client, Service, Tls};
use crosstap_protocol::messages::{Hello, NodeAddress, SpoolState, TapCounters};
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_slice::Sharding;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::desk::{Desk, Paperwork, State};
use crate::history::{Event, History};
use crate::link::NodeSession;
use crate::source::{Grid, Source};
use crate::spool::{self, Spool};

const ROUND: Duration = Duration::from_millis(100);
/// How long a live tap that has stopped waits for its answers. A failover fits in it.
const LAST_ANSWERS: Duration = Duration::from_micros(crosstap_timing::LAST_ANSWERS_US);
/// Long enough for one more heartbeat to every node, which leaves the final books in the cluster's status.
const LAST_HEARTBEAT: Duration = Duration::from_micros(crosstap_timing::LAST_HEARTBEAT_US);
/// How long a recorded tap tries to reach its first node. A live one never gives up.
const FIRST_CONTACT: Duration = Duration::from_secs(60);

/// Settings that apply to each tap.
#[derive(Clone, Debug)]
pub struct Options {
    pub buffer_bytes: u64,
    pub spool_dir: PathBuf,
    /// Zero keeps no spool.
    pub spool_bytes: u64,
    pub history: Option<PathBuf>,
}

/// How a tap ended.
#[derive(Debug)]
pub struct Outcome {
    pub name: String,
    pub books: TapCounters,
    /// Refused and dropped packets that are in the spool.
    pub spooled_lost: u64,
    /// Pending packets that are in the spool. The cluster may have counted them.
    pub spooled_unanswered: u64,
    /// The CPU time that went into making up traffic.
    pub generator_cpu: Duration,
    pub failure: Option<anyhow::Error>,
}

pub(crate) struct Agent {
    pub desk: Arc<Desk>,
    source: Source,
    grid: Grid,
    client: Client,
    options: Options,
}

impl Agent {
    pub fn new(config: &Config, name: &str, source: Source, options: &Options) -> anyhow::Result<Agent> {
        let credentials = config.credentials(&Identity::Tap(name.into()));
        let credentials = credentials.with_context(|| format!("no credentials for tap {name}"))?;
        let grid = Grid {
            sharding: Sharding::new(credentials.hash_key(), config.shards),
            step_us: config.batch.as_micros() as u64,
            max_skew_us: config.max_skew.as_micros() as u64,
        };
        let hello = Hello {
            feed: source.feed(),
            live: source.is_live(),
            shards: config.shards,
            step_us: grid.step_us,
        };
        if hello.live && options.spool_bytes > 0 {
            spool::prepare(&options.spool_dir)?;
        }
        let nodes = config
            .nodes
            .iter()
            .map(|node| NodeAddress { name: node.name.clone(), address: node.address.clone() });
        let buffer = TapBuffer::new(hello, nodes.collect(), options.buffer_bytes);
        let history = options.history.as_ref().map(|path| History::open(path, name, hello)).transpose()?;
        let desk = Arc::new(Desk::new(name, hello, buffer, history, grid.max_skew_us));
        Ok(Agent {
            desk,
            source,
            grid,
            client: Client::new(Tls::new(&credentials)?, Service::Feed),
            options: options.clone(),
        })
    }

    /// Runs the tap until it is done or `stop` is set. A recorded tap that has to give up sets `stop` itself,
    /// since the cluster would keep its fellows waiting for it. A `vocal` tap warns of lost nodes.
    pub fn run(self, runtime: &Handle, stop: &AtomicBool, vocal: bool) -> Outcome {
        let Agent { desk, source, grid, client, options } = self;
        let mut supervisor = Supervisor::new(&desk, &options, source.is_repeatable());
        let source_desk = Arc::clone(&desk);
        // This thread is never joined: it may be blocked on a pipe.
        std::thread::spawn(move || {
            let end = source.run(&source_desk, &grid);
            source_desk.state.lock().source_end = Some(end);
            source_desk.changed.notify_all();
        });

        let mut links = JoinSet::new();
        let verdict = supervisor.supervise(stop, vocal, |nodes| {
            for node in links.len()..nodes {
                let session = NodeSession::new(Arc::clone(&desk), node, vocal);
                links.spawn_on(client.clone().run(session), runtime);
            }
        });
        if verdict.is_err() && !desk.hello.live {
            stop.store(true, Ordering::Relaxed);
        }
        if verdict.is_ok() {
            std::thread::sleep(LAST_HEARTBEAT);
        }
        runtime.block_on(links.shutdown());
        supervisor.wind_up(verdict)
    }
}

/// Writes a tap's spools and history while it runs, and closes its books.
struct Supervisor<'a> {
    desk: &'a Desk,
    lost: Spool,
    /// None if a new agent could send those slices again.
    unanswered: Option<Spool>,
}

impl<'a> Supervisor<'a> {
    fn new(desk: &'a Desk, options: &Options, repeatable: bool) -> Supervisor<'a> {
        let spool =
            |kind| Spool::new(&options.spool_dir, &desk.name, kind, desk.hello.step_us, options.spool_bytes);
        Supervisor { desk, lost: spool("lost"), unanswered: (!repeatable).then(|| spool("unanswered")) }
    }

    /// Returns once the tap is over. `link_up` is told in every round how many nodes are known.
    fn supervise(
        &mut self,
        stop: &AtomicBool,
        vocal: bool,
        mut link_up: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        let desk = self.desk;
        let mut watch = Watch { began: Instant::now(), stopped: None, live: desk.hello.live };
        let mut announces = vocal && desk.hello.live;
        loop {
            let mut state = desk.state.lock();
            if state.clock.is_known() && std::mem::take(&mut announces) {
                tracing::info!(tap = desk.name, "reached the cluster, and is capturing");
            }
            link_up(state.buffer.nodes().len());
            if stop.load(Ordering::Relaxed) && !std::mem::replace(&mut state.closing, true) {
                desk.changed.notify_all();
            }
            if let Some(verdict) = watch.verdict(&state) {
                return verdict;
            }
            if state.spool_queue.is_empty() {
                desk.changed.wait_for(&mut state, ROUND);
            }
            let paperwork = state.take_paperwork();
            drop(state);
            let spool = self.file(paperwork);
            desk.state.lock().buffer.spool = spool;
        }
    }

    fn file(&mut self, paperwork: Paperwork) -> SpoolState {
        if let Some(history) = &self.desk.history {
            history.append(paperwork.answers);
        }
        self.lost.keep(paperwork.lost);
        self.lost.review(paperwork.overflow)
    }

    fn wind_up(mut self, verdict: anyhow::Result<()>) -> Outcome {
        let desk = self.desk;
        let mut state = desk.state.lock();
        state.closing = true;
        desk.changed.notify_all();
        if desk.hello.live {
            desk.changed.wait_while_for(&mut state, |state| state.source_end.is_none(), LAST_ANSWERS);
        }
        self.file(state.take_paperwork());
        while !state.spool_queue.is_empty() {
            self.file(state.take_paperwork());
        }
        if let Some(spool) = &mut self.unanswered {
            spool.keep(state.buffer.unacked().cloned().collect());
        }
        let books = state.buffer.counters().clone();
        let mut result = verdict.and(state.source_end.take().unwrap_or(Ok(())));
        if let Some(history) = &desk.history {
            history.append([Event::End { books: books.clone(), wall_us: wall_us() }]);
            result = result.and(history.check());
        }
        if !desk.hello.live && books.refused > 0 {
            result = result.and(Err(anyhow!(
                "{} packets were refused, because the cluster is already past their time or has a stopped \
                 shard (see `crosstap status`); older traffic needs a new cluster, or `crosstap analyze`",
                books.refused
            )));
        }
        Outcome {
            name: desk.name.clone(),
            books,
            spooled_lost: self.lost.packets,
            spooled_unanswered: self.unanswered.map_or(0, |spool| spool.packets),
            generator_cpu: state.generator_cpu,
            failure: result.err(),
        }
    }
}

/// Decides when a tap is over.
struct Watch {
    began: Instant,
    /// When a live tap stopped capturing.
    stopped: Option<Instant>,
    live: bool,
}

impl Watch {
    fn verdict(&mut self, state: &State) -> Option<anyhow::Result<()>> {
        let State { buffer, .. } = state;
        if let Some(reason) = buffer.rejection() {
            return Some(Err(anyhow!("the cluster turned this agent away: {reason}")));
        }
        if !state.clock.has_heard_a_node()
            && (state.strangers.len() == buffer.nodes().len()
                || (!self.live && self.began.elapsed() > FIRST_CONTACT))
        {
            let error = state.connect_error.as_deref().unwrap_or("none has answered");
            return Some(Err(anyhow!("cannot reach any node: {error}")));
        }
        let source_ended = state.source_end.is_some();
        if source_ended && state.finished && buffer.is_settled() {
            return Some(Ok(()));
        }
        if !self.live {
            return state.closing.then(|| Err(anyhow!("stopped before the cluster had all of its input")));
        }
        if state.closing || (source_ended && !state.finished) {
            let overdue = self.stopped.get_or_insert_with(Instant::now).elapsed() > LAST_ANSWERS;
            return (overdue || (source_ended && buffer.counters().pending == 0)).then_some(Ok(()));
        }
        None
    }
}
