//! The `Connections` service: searches the workers' shards. Its client is [`crosstap_connections::Surveyor`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use crosstap_cluster::node::Input;
use crosstap_cluster::worker::{Inspection, Inspector, Scan, Scanned};
use crosstap_connections::{ANSWER_TIME, MAX_ROWS_PER_NODE, NodeAnswer, NodeReply, Question, ShardAnswer};
use crosstap_export::Labels;
use crosstap_export::layout::RECORDS;
use crosstap_net::TlsLink;
use crosstap_packet::{FlowKey, Side, TapId};
use crosstap_protocol::messages;
use crosstap_record::Record;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::listener::Services;
use crate::replica::Replica;
use crate::unpublished::Unpublished;

/// It may name the ISN of each row that all nodes have sent.
const MAX_QUESTION_BYTES: usize = 4 << 20;
/// Further questions wait for their turn, within their time.
const QUESTIONS_AT_ONCE: usize = 2;
static TURNS: Semaphore = Semaphore::const_new(QUESTIONS_AT_ONCE);
/// A row lies in a half-empty tree, then in a list, and then in the answer.
const ROW_BYTES: usize = 3 * size_of::<Record>();
/// Even a node with no room answers the console's searches.
const LEAST_ROWS: usize = 256;
/// An answer this small waits for the sink without holding up other questions.
const FEW_ROWS: usize = 1000;

pub async fn serve(link: TlsLink, services: &Services) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    let deadline = Instant::now() + ANSWER_TIME;
    let Some(frame) = timeout_at(deadline, reader.recv(MAX_QUESTION_BYTES)).await?? else { return Ok(()) };
    let question = messages::decode(&frame)?;
    // The caller's key may have been revoked on the other side of a cut. If that is learnt here, the link ends.
    if !services.consensus.reaches_most_voters().await {
        let refusal: NodeReply = Err("it reaches too few voters to know which keys are revoked".into());
        return Ok(timeout(ANSWER_TIME, writer.send(&[messages::encode(&refusal)])).await??);
    }
    let mut turn =
        timeout_at(deadline, TURNS.acquire()).await.context("too many searches are under way")?.ok();
    let answer = tokio::select! {
        answer = answer(question, services, deadline, &mut turn) => answer,
        // The caller has left.
        _ = reader.recv(0) => return Ok(()),
    };
    // This may take tens of milliseconds, and the runtime's threads also serve commits.
    let bytes = tokio::task::spawn_blocking(move || messages::encode(&NodeReply::Ok(answer))).await?;
    Ok(timeout(ANSWER_TIME, writer.send(&[bytes])).await??)
}

async fn answer(
    question: Question,
    services: &Services,
    deadline: Instant,
    turn: &mut Option<SemaphorePermit<'_>>,
) -> NodeAnswer {
    let rows = affordable_rows(crosstap_host::memory::unused_bytes(services.memory_bytes));
    let [matches, to_join] = [question.rows.min(rows), rows].map(RowLimit::new);
    let query = Arc::new(SharedQuestion { question, matches, to_join });
    let (sender, mut finished) = mpsc::unbounded_channel();
    if let Some(workers) = services.workers.get() {
        workers.search(|scan| Search {
            query: query.clone(),
            scan,
            found: BTreeMap::new(),
            finished: sender.clone(),
        });
    }
    drop(sender);
    let mut shards = Vec::new();
    while let Ok(Some(shard)) = timeout_at(deadline, finished.recv()).await {
        shards.push(shard);
    }
    drop(finished);
    drop(turn.take_if(|_| shards.iter().map(|shard| shard.records.len()).sum::<usize>() <= FEW_ROWS));
    services.node.input(Input::Hasten);
    let state = services.consensus.state();
    let is_sink_behind = timeout_at(deadline, await_closed(&shards, state.clone())).await != Ok(Some(()));
    let cluster = state.borrow().0.current();
    let has_gap = |&tap: &TapId| {
        let closed_at = cluster.latest_gap(tap).map(|gap| cluster.settings.schedule.deadline(gap.end));
        !cluster.is_finished() && shards.iter().any(|shard| Some(shard.position) < closed_at)
    };
    NodeAnswer {
        taps: cluster.taps.iter().map(|tap| tap.spec.name.clone()).collect(),
        with_gaps: (0..cluster.taps.len() as TapId).filter(has_gap).collect(),
        shards,
        has_more: query.matches.is_exceeded(),
        has_more_to_join: query.to_join.is_exceeded(),
        is_sink_behind,
    }
}

/// How many matches a question may keep, and how many later pieces.
fn affordable_rows(unused_bytes: u64) -> usize {
    (unused_bytes as usize / (QUESTIONS_AT_ONCE * 2 * ROW_BYTES)).clamp(LEAST_ROWS, MAX_ROWS_PER_NODE)
}

/// Waits until the sink has every record that left `shards` before they were scanned. The commit that reaches a shard's
/// position has put those in the outbox, or an earlier one has.
async fn await_closed(shards: &[ShardAnswer], mut state: watch::Receiver<Arc<Replica>>) -> Option<()> {
    let is_committed = |replica: &Arc<Replica>| {
        let cluster = replica.0.current();
        shards.iter().all(|answer| cluster.shard(answer.shard).position >= answer.position)
    };
    let cluster = state.wait_for(is_committed).await.ok()?.0.current();
    Unpublished::of(&cluster, |path| path.starts_with(RECORDS)).await_publication(state).await
}

/// What all searches share of one question.
struct SharedQuestion {
    question: Question,
    matches: RowLimit,
    /// For later pieces and legs that do not match, but might once they are joined. They must not crowd the matches out.
    to_join: RowLimit,
}

/// Counts rows against a limit.
struct RowLimit {
    rows: usize,
    wanted: AtomicUsize,
}

impl RowLimit {
    fn new(rows: usize) -> RowLimit {
        RowLimit { rows, wanted: AtomicUsize::new(0) }
    }

    fn take(&self) -> bool {
        !self.is_exceeded() && self.wanted.fetch_add(1, Relaxed) < self.rows
    }

    fn is_exceeded(&self) -> bool {
        self.wanted.load(Relaxed) > self.rows
    }
}

/// One question, for some of the shards.
pub struct Search {
    query: Arc<SharedQuestion>,
    pub scan: Scan,
    /// In the shard that is being scanned. A connection that is shown again replaces itself.
    found: BTreeMap<(FlowKey, u8), Record>,
    finished: mpsc::UnboundedSender<ShardAnswer>,
}

impl Search {
    /// Scans a bounded part of one shard. Returns false once nobody waits for it.
    pub fn go_on(&mut self, inspection: &mut Inspection) -> bool {
        let mut part =
            Collector { query: &self.query, labels: &inspection.labels.clone(), found: &mut self.found };
        match inspection.run(&mut self.scan, &mut part) {
            Scanned::Part => {}
            Scanned::Void => self.forget_shard(),
            Scanned::Whole { shard, position } => {
                let records = std::mem::take(&mut self.found).into_values().collect();
                let nats = inspection.labels.nat_names().map(String::from).collect();
                let owing = std::mem::take(&mut inspection.owing);
                _ = self.finished.send(ShardAnswer { shard, position, records, nats, owing });
            }
        }
        !self.finished.is_closed()
    }

    pub fn forget_shard(&mut self) {
        self.found.clear();
    }
}

struct Collector<'a> {
    query: &'a SharedQuestion,
    labels: &'a Labels,
    found: &'a mut BTreeMap<(FlowKey, u8), Record>,
}

impl Inspector for Collector<'_> {
    #[inline]
    fn wants(&self, key: &FlowKey) -> bool {
        let endpoints = [Side::Low, Side::High].map(|side| key.endpoint(side));
        self.query.question.filter.passes_endpoints(endpoints) && !self.query.matches.is_exceeded()
    }

    fn take(&mut self, name: (FlowKey, u8), mut record: Record) {
        record.nat = self.labels.leg_of(&record);
        let SharedQuestion { question, matches, to_join } = self.query;
        let is_kept = match question.filter.passes(&record, self.labels) {
            _ if self.found.contains_key(&name) => true,
            true => matches.take(),
            false => question.filter.may_pass_joined(&record, self.labels) && to_join.take(),
        };
        if is_kept {
            self.found.insert(name, record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_keeps_within_a_small_budget() {
        let unused_bytes = crosstap_cluster::budget::usable_bytes(80 << 20, 96, 4, 1).unwrap() / 16;
        let limit = RowLimit::new(affordable_rows(unused_bytes));
        let rows = std::iter::repeat_with(|| limit.take()).take_while(|&is_kept| is_kept).count();
        assert!(
            (rows * size_of::<Record>() * QUESTIONS_AT_ONCE) as u64 <= unused_bytes,
            "a search does not fit"
        );
        assert_eq!(affordable_rows(350 << 20), MAX_ROWS_PER_NODE);
    }
}
