//! What a node does with the sink besides publishing records.

use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_cluster::ledger::NodeSpec;
use crosstap_cluster::status::{Status, TapState};
use crosstap_export::{Sink, SinkError, TapHealth, health_file, layout, roll_up};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::copies::Peers;
use crate::handle::Handle;

const UPKEEP_INTERVAL: Duration = Duration::from_secs(10);

/// How long the start waits for an S3 sink. An outage must not keep nodes from restarting.
const S3_PATIENCE: Duration = Duration::from_secs(2);

fn mark_path(node: &str) -> String {
    format!("{}/{node}.mark", layout::NODES)
}

/// Proves that the sink can be written, and that the nodes that are running see the same one.
pub async fn check_shared(
    sink: &Sink,
    name: &str,
    others: &[NodeSpec],
    peers: &mut Peers,
) -> anyhow::Result<()> {
    let mark: u64 = rand::random();
    let path = mark_path(name);
    let put = sink.put(&path, mark.to_string().into());
    if sink.address().starts_with("s3://") {
        let outcome = tokio::time::timeout(S3_PATIENCE, put).await.context("no answer");
        if let Err(error) = outcome.and_then(|put| Ok(put?)) {
            tracing::warn!(
                "cannot write to the sink {} yet, so records will wait: {error:#}",
                sink.address()
            );
            return Ok(());
        }
    } else {
        put.await?;
    }
    let answers = others.iter().map(|node| {
        let answer = peers.find_mark(node, mark);
        async move { Some((answer.await?, node)) }
    });
    // One peer that sees the mark settles it, so a peer that hangs does not hold up the start.
    let mut answers: FuturesUnordered<_> = answers.collect();
    let mut strangers = Vec::new();
    while let Some(answer) = answers.next().await {
        match answer {
            Some((true, _)) => return Ok(()),
            Some((false, node)) => strangers.push(node.name.as_str()),
            None => {}
        }
    }
    ensure!(
        strangers.is_empty(),
        "the sink {} is not the one that {} can see; all nodes must share one directory or bucket",
        sink.address(),
        strangers.join(", ")
    );
    Ok(())
}

/// False only if the sink can be read and lacks the mark.
pub async fn may_have_mark(sink: &Sink, node: &str, mark: u64) -> bool {
    sink.get(&mark_path(node))
        .await
        .map_or_else(|error| !error.is_not_found(), |bytes| bytes == mark.to_string())
}

/// While this node leads, records the taps' health for `report taps` and rolls up the summaries.
pub async fn keep_up(sink: Sink, node: Handle) {
    let mut recorded = None;
    let (mut recording, mut rolling_up) =
        (Chore::new("record the taps' health"), Chore::new("roll up summaries"));
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        let Some(status) = node.status().await.filter(Status::is_leaders_view) else {
            continue;
        };
        if status.committed_us > 0 && recorded != Some(status.committed_us) {
            let file = health_file(
                &format!("{}-{}", status.node, status.committed_us),
                status.committed_us - 1,
                &health(&status),
            );
            recorded = recording.note(sink.put(&file.path, file.bytes).await).map(|()| status.committed_us);
        }
        rolling_up.note(roll_up(&sink).await);
    }
}

/// Work that is repeated. The log says when it starts to fail and when it works again.
struct Chore {
    what: &'static str,
    failing: bool,
}

impl Chore {
    fn new(what: &'static str) -> Chore {
        Chore { what, failing: false }
    }

    fn note<T>(&mut self, outcome: Result<T, SinkError>) -> Option<T> {
        match (&outcome, std::mem::replace(&mut self.failing, outcome.is_err())) {
            (Err(error), false) => tracing::warn!("cannot {}, and will keep trying: {error}", self.what),
            (Ok(_), true) => tracing::info!("can {} again", self.what),
            _ => {}
        }
        outcome.ok()
    }
}

fn health(status: &Status) -> Vec<TapHealth> {
    let taps = status.taps.iter().filter(|tap| tap.state != TapState::Retired).map(|tap| {
        let books = tap.books.as_ref();
        TapHealth {
            tap: tap.name.clone(),
            site: tap.site.clone(),
            lag_us: tap.lag_us,
            gap_us: tap.gap_us,
            refused: books.map(|books| books.refused),
            dropped: books.map(|books| books.dropped + books.capture_drops),
        }
    });
    taps.collect()
}
