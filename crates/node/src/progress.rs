//! The leader keeps its statement of the cluster's [`Progress`] in the sink, and its counts of files. By those,
//! readers judge their answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crosstap_cluster::state::{ClusterState, PublishedFiles, SinkId};
use crosstap_export::late_gaps;
use crosstap_export::layout::{COUNTS, RecordPath, minute_start, summary_minute};
use crosstap_protocol::status::Status;
use crosstap_sink::{Pace, Progress, Sink, closed_page, off_thread, open_page, state_minutes_at_stake};
use crosstap_timing::{
    CaptureTime, DEFAULT_BATCH, DEFAULT_COMMIT_INTERVAL, DEFAULT_IDLE_TIMEOUT, Micros, STATUS_TIMEOUT,
};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::handle::Handle;
use crate::sink::NodeSink;
use crate::unpublished::Unpublished;

/// It leaves the caller time to get its answer.
const LONGEST_WAIT: Duration = STATUS_TIMEOUT.divided_by(4).to_duration();

#[derive(Default)]
pub struct ProgressWriter {
    hurry: Notify,
    /// The version of the cluster state for which the sink's statement holds.
    stated: watch::Sender<u64>,
}

impl ProgressWriter {
    /// Runs until the node stops. `cluster_id` is the number that was drawn at the founding.
    pub async fn run(self: Arc<Self>, sink: NodeSink, node: Handle, cluster_id: u64) -> Option<()> {
        // Nothing shows for how long these have waited.
        let inherited = node.ask(|node| Unpublished::of(node.cluster(), |_| true)).await?;
        let mut published = PublishedTime::default();
        let mut waiting = WaitingFiles::default();
        let mut owing = OwingTaps::default();
        let mut at_stake = StakeWriter::default();
        let mut counts = CountsWriter { cluster_id, written: None };
        loop {
            let (cluster, status) = node.ask(|node| (node.cluster().clone(), node.status())).await?;
            let gaps_before = published.advance(&cluster);
            let owing_taps = owing.follow(&cluster, gaps_before);
            let has_stuck_file = waiting.have_stuck(&cluster, Instant::now());
            if status.is_leaders_view() {
                let is_late = status.overdue_records > 0
                    || status.outcomes.outbox_wait.is_some()
                    || has_stuck_file
                    || !inherited.are_published(&cluster);
                let (version, id, files) = (cluster.version, cluster.sink.id(), cluster.published.clone());
                let minutes = cluster.minutes_at_stake(StakeWriter::REACH);
                // After a long outage the outbox has many files.
                let progress = off_thread(move || progress(&cluster, &status, is_late, gaps_before)).await;
                let progress = Progress { owing_taps, ..progress };
                let write = sink.put_statement(id, async move |sink| progress.write(sink).await);
                if tokio::join!(write, counts.write(&sink, id, files), at_stake.write(&sink, id, minutes)).0 {
                    self.stated.send_replace(version);
                }
            } else {
                (counts.written, at_stake.written) = (None, None);
            }
            _ = timeout(Progress::INTERVAL, self.hurry.notified()).await;
        }
    }

    /// Whoever learns that the cluster has finished may switch it off at once. By then the sink should say so too.
    pub async fn catch_up(&self, version: u64) {
        if *self.stated.borrow() < version {
            self.hurry.notify_one();
            _ = timeout(LONGEST_WAIT, self.stated.subscribe().wait_for(|&stated| stated >= version)).await;
        }
    }
}

struct CountsWriter {
    cluster_id: u64,
    /// What that sink has got from this leader.
    written: Option<(SinkId, Arc<PublishedFiles>)>,
}

impl CountsWriter {
    async fn write(&mut self, sink: &NodeSink, id: SinkId, files: Arc<PublishedFiles>) {
        let before =
            self.written.clone().filter(|(own, before)| *own == id && before.series() == files.series());
        let before = before.map(|(_, before)| before);
        if before.as_ref().map_or(files.open() == (0, &Default::default()), |before| *before == files) {
            return;
        }
        let (name, pages) = (format!("{:016x}-{}", self.cluster_id, files.series()), files.clone());
        let write = async move |sink: &Sink| {
            let ((number, open), mut due) = (pages.open(), Vec::new());
            if number > before.map_or(0, |before| before.open().0) {
                let present = sink.list(COUNTS).await?;
                due.extend(pages.closed().map(|(number, page)| closed_page(&name, number, page)));
                due.retain(|file| !present.contains(&file.path));
            }
            due.push(open_page(&name, number, open));
            for file in due {
                sink.try_put(&file.path, file.bytes, Duration::ZERO).await?;
            }
            Ok(())
        };
        if sink.put_statement(id, write).await {
            self.written = Some((id, files));
        }
    }
}

#[derive(Default)]
struct StakeWriter {
    /// What that sink has got from this leader.
    written: Option<(SinkId, BTreeSet<u64>)>,
}

impl StakeWriter {
    /// How far live taps' commits can go before the next turn.
    const REACH: Micros = DEFAULT_COMMIT_INTERVAL.plus(DEFAULT_BATCH);

    async fn write(&mut self, sink: &NodeSink, id: SinkId, minutes: BTreeSet<u64>) {
        let due = (id, minutes);
        if self.written.as_ref() == Some(&due) {
            return;
        }
        let minutes = due.1.clone();
        let is_written =
            sink.put_statement(id, async move |sink| state_minutes_at_stake(sink, &minutes).await).await;
        // A write that has failed may still arrive.
        self.written = is_written.then_some(due);
    }
}

/// What the outbox held at each of the latest turns.
#[derive(Default)]
struct WaitingFiles(VecDeque<(Instant, Unpublished)>);

impl WaitingFiles {
    /// A file enters the outbox up to 21 s into its records' 30, and readers must be told before those are over.
    const PATIENCE: Duration = Duration::from_secs(5);

    fn have_stuck(&mut self, cluster: &ClusterState, now: Instant) -> bool {
        self.0.retain(|(_, files)| !files.are_published(cluster));
        let have_stuck = self.0.front().is_some_and(|(since, _)| now - *since >= Self::PATIENCE);
        if !have_stuck {
            self.0.push_back((now, Unpublished::of(cluster, |_| true)));
        }
        have_stuck
    }
}

/// Follows the committed time of which the sink has every file.
#[derive(Default)]
struct PublishedTime {
    reached: CaptureTime,
    /// A later time, and the files that it waits for.
    next: Option<(CaptureTime, Unpublished)>,
}

impl PublishedTime {
    fn advance(&mut self, cluster: &ClusterState) -> CaptureTime {
        let committed = cluster.lowest_settled();
        if let Some((time, _)) = self.next.take_if(|(_, files)| files.are_published(cluster)) {
            self.reached = time;
        }
        self.next.get_or_insert_with(|| (committed, Unpublished::of(cluster, |_| true)));
        // The time can be set back.
        self.reached = self.reached.min(committed);
        self.reached
    }
}

/// The time that each tap has owed, by its name. It counts until the sink has the files of the commits that paid it.
#[derive(Default)]
struct OwingTaps(BTreeMap<String, Range<CaptureTime>>);

impl OwingTaps {
    /// Returns where each tap's time begins. The sink has every file of the time before `published`.
    fn follow(&mut self, cluster: &ClusterState, published: CaptureTime) -> BTreeMap<String, CaptureTime> {
        // The time can be set back.
        let highest = cluster.highest_position();
        self.0.retain(|_, owed| published < owed.end && owed.end <= highest && !cluster.is_finished());
        for (&shard, debts) in &cluster.owed {
            let position = cluster.shard(shard).position;
            for &tap in &debts.taps {
                let name = cluster.taps[usize::from(tap)].spec.name.clone();
                let owed = self.0.entry(name).or_insert(debts.from..position);
                *owed = owed.start.min(debts.from).max(published.min(debts.from))..owed.end.max(position);
            }
        }
        self.0.iter().map(|(name, owed)| (name.clone(), owed.start)).collect()
    }
}

fn progress(
    cluster: &ClusterState,
    status: &Status,
    is_outbox_late: bool,
    gaps_before: CaptureTime,
) -> Progress {
    // A connection is counted within the default timeout, also if its record takes less.
    let unexported = status.settings.idle_timeout.max(DEFAULT_IDLE_TIMEOUT);
    let mut progress = Progress {
        pace: match status.outcomes.commits_trail {
            _ if cluster.is_finished() => Pace::Finished,
            None if status.stopped_shards.iter().all(|shard| !shard.frozen) => Pace::OnTime,
            _ => Pace::Behind,
        },
        gaps_before: if cluster.is_idle() { CaptureTime::ZERO } else { gaps_before },
        last_files: cluster.last_files.paths().map(String::from).collect(),
        latest_gaps: (0..)
            .zip(cluster.taps.iter())
            .filter_map(|(id, tap)| Some((tap.spec.name.clone(), cluster.latest_gap(id)?)))
            .collect(),
        ..Progress::default()
    };
    let frozen = status.stopped_shards.iter().filter(|shard| shard.frozen).map(|shard| shard.since);
    progress.open_from = frozen.fold(status.committed, Ord::min).saturating_sub(unexported);
    for file in cluster.outbox() {
        let of_gap = late_gaps::minutes_of_path(&file.path);
        let records = RecordPath::parse(&file.path).map(|file| file.minutes).or(of_gap.clone());
        let summaries = summary_minute(&file.path).map(|minute| minute..minute + 1).or(of_gap);
        for (late, minutes) in
            [(&mut progress.late_records, records), (&mut progress.late_summaries, summaries)]
        {
            let Some(times) = minutes.map(|minutes| minute_start(minutes.start)..minute_start(minutes.end))
            else {
                continue;
            };
            if is_outbox_late {
                late.insert(times);
            } else {
                progress.open_from = progress.open_from.min(times.start);
            }
        }
    }
    progress
}
