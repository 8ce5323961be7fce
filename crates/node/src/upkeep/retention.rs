//! The leader deletes the files that have outlived `keep-records` and `keep-summaries`.

use std::time::{Duration, Instant};

use crosstap_cluster::sink_identity::owner;
use crosstap_cluster::state::Member;
use crosstap_export::layout::minute_of;
use crosstap_sink::{Expirer, Retention, Sink, SinkError, Swept, note_misdated, reopen_expired_minutes};
use crosstap_timing::CaptureTime;

use super::{RepeatedTask, UPKEEP_INTERVAL};
use crate::handle::Handle;
use crate::sink::{NodeSink, RENEWAL_INTERVAL};
use crate::sink_files::Requests;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10 * 60);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);
/// Less than it takes a cluster whose time was reset to publish a file.
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Every node announces its `own` periods, and the leader applies the longest.
pub async fn delete_expired(shared: NodeSink, node: Handle, own: Retention) {
    tokio::join!(announce(shared.clone(), node.clone(), own), lead(shared, node, own));
}

/// It does so again and again, since a rule by age may remove the note.
async fn announce(shared: NodeSink, node: Handle, own: Retention) {
    let (sink, mut announcing) =
        (shared.files(), RepeatedTask::new("note in the sink how long files are kept"));
    let mut noted = None::<(u64, Instant)>;
    while noted.is_none() || own != Retention::default() {
        if let Some(starts) = starts(&node).await
            && let Some(&(_, start)) = starts.iter().find(|(name, _)| name == shared.node())
            && noted.is_none_or(|(earlier, at)| earlier != start || at.elapsed() >= RENEWAL_INTERVAL)
            && shared.is_up()
            && announcing.note(own.announce(&sink, shared.node(), start).await).is_some()
        {
            noted = Some((start, Instant::now()));
        }
        tokio::time::sleep(ANNOUNCE_INTERVAL).await;
    }
}

/// Each node's name, and the nonce of its last boot.
async fn starts(node: &Handle) -> Option<Vec<(String, u64)>> {
    let start = |(_, member): (_, &Member)| (member.spec.name.clone(), member.boot_nonce);
    node.ask(move |node| node.cluster().nodes().map(start).collect()).await
}

/// The leader claims the sink, keeps its marks of expiry behind the cluster's time, and sweeps.
async fn lead(shared: NodeSink, node: Handle, own: Retention) {
    let (sink, mut expirer, mut next_sweep) = (shared.files(), Expirer::new(own), Instant::now());
    let mut deleting = RepeatedTask::new(if own == Retention::default() {
        "claim the sink"
    } else {
        "delete expired files"
    });
    let mut reopening = RepeatedTask::new("check the sink's marks of expiry");
    // Whether the cluster's time has gone back from the future, and the sink may not say so yet.
    let (mut was_reset, mut last_minute) = (false, 0);
    let mut noting = RepeatedTask::new("note in the sink that the time was reset");
    loop {
        let Some(present) = Present::ask(&node).await else {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            continue;
        };
        was_reset |= last_minute > present.cluster.max(present.clock);
        last_minute = if present.has_traffic { present.cluster } else { 0 };
        let turn = async {
            let leading = async || {
                node.status().await.filter(|status| shared.may_publish() && status.is_leaders_view())
            };
            if leading().await.is_some() {
                reopening.note(reopen_expired_minutes(&sink, present.cluster, present.clock).await);
                if was_reset {
                    let first = present.cluster.max(present.clock) + u64::from(present.has_traffic);
                    was_reset = noting.note(note_misdated(&sink, first).await).is_none();
                }
            }
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            let was_held_back = expirer.retention != own;
            if Instant::now() >= next_sweep
                && leading().await.is_some()
                && let Some(starts) = starts(&node).await
                && deleting.note(sweep(&shared, &sink, &mut expirer, own, starts, present).await).is_some()
            {
                // A node that has just started announces its periods within seconds, so the next turn tries once more.
                if was_held_back || expirer.retention == own {
                    next_sweep = Instant::now() + SWEEP_INTERVAL;
                }
            }
            shared.note_retention(deleting.failing && own != Retention::default());
        };
        tokio::select! {
            biased;
            () = present.goes_back(&node) => {}
            () = turn => {}
        }
    }
}

/// The present minute.
#[derive(Clone, Copy)]
struct Present {
    /// That of the shard which is furthest on. Until there is traffic, the clock stands in.
    cluster: u64,
    clock: u64,
    has_traffic: bool,
}

impl Present {
    async fn ask(node: &Handle) -> Option<Present> {
        let (time, clock) = (node.ask(|node| node.cluster().highest_position()).await?, minute_on_clock());
        let has_traffic = time > CaptureTime::ZERO;
        Some(Present { cluster: if has_traffic { minute_of(time) } else { clock }, clock, has_traffic })
    }

    /// Waits until either time is earlier than this. What was old then may be new now.
    async fn goes_back(self, node: &Handle) {
        while minute_on_clock() >= self.clock
            && Present::ask(node).await.is_none_or(|now| now.cluster >= self.cluster)
        {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
    }
}

fn minute_on_clock() -> u64 {
    minute_of(crosstap_host::clock::wall_time().as_capture())
}

async fn sweep(
    shared: &NodeSink,
    sink: &Sink,
    expirer: &mut Expirer,
    own: Retention,
    mut starts: Vec<(String, u64)>,
    present: Present,
) -> Result<(), SinkError> {
    owner::claim(&Requests::retried(sink), &shared.marker_name())
        .await
        .map_err(|problem| SinkError::Open { address: sink.address().into(), problem })?;
    if own == Retention::default() {
        return Ok(());
    }
    starts.retain(|(name, _)| name != shared.node());
    expirer.retention = own.longest_of(sink, &starts).await?;
    if expirer.retention != own {
        tracing::warn!(
            "not every node runs with this one's keep-records and keep-summaries yet, so the longest count"
        );
    }
    // Either time can only hold deletion back: what is dated later than it ages nothing.
    expirer.sweep(sink, present.cluster.min(present.clock)).await.map(log)
}

fn log(Swept { deleted_files, spared_files, awaiting_shippers, held_folders }: Swept) {
    if held_folders > 0 {
        tracing::warn!(
            "{held_folders} folders of expired records are kept for a whole period, since they were replayed, or may await \
             an earlier sink's shippers. To let them go now, delete the sink's expired/*-held-*"
        );
    }
    if deleted_files > 0 {
        tracing::info!("deleted {deleted_files} expired files from the sink");
    }
    if spared_files > 0 {
        tracing::warn!(
            "{spared_files} expired record files are kept until they are shipped by {}. If a shipper is gone for good, \
             delete its folder under the sink's shippers/",
            Vec::from_iter(awaiting_shippers).join(" and "),
        );
    }
}
