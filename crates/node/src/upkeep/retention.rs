//! The leader deletes the files that have outlived `keep-records` and `keep-summaries`.

use std::time::Duration;

use crosstap_export::layout::minute_of;
use crosstap_protocol::status::{Membership, Status};
use crosstap_sink::{Expirer, Retention, Sink, SinkError, Swept};

use super::{RepeatedTask, UPKEEP_INTERVAL};
use crate::handle::Handle;
use crate::sink::NodeSink;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10 * 60);

/// Every node announces its `own` periods, and the leader applies the longest.
pub async fn delete_expired(shared: NodeSink, node: Handle, own: Retention) {
    let (sink, mut expirer) = (shared.files(), Expirer::new(own));
    let mut announcing = RepeatedTask::new("note in the sink how long files are kept");
    while announcing.note(own.announce(&sink, &next_status(&shared, &node).await.node).await).is_none() {}
    if own == Retention::default() {
        return;
    }
    let mut deleting = RepeatedTask::new("delete expired files");
    loop {
        if let Some(status) =
            node.status().await.filter(|status| shared.may_publish() && status.is_leaders_view())
            && deleting.note(sweep(&sink, &mut expirer, own, status).await).is_some()
        {
            tokio::time::sleep(SWEEP_INTERVAL).await;
        } else {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
        }
    }
}

/// Waits until this node may write to the sink.
async fn next_status(shared: &NodeSink, node: &Handle) -> Status {
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        if let Some(status) = node.status().await.filter(|_| shared.may_publish()) {
            return status;
        }
    }
}

async fn sweep(sink: &Sink, expirer: &mut Expirer, own: Retention, status: Status) -> Result<(), SinkError> {
    let members = status.nodes.into_iter().filter(|node| node.standing != Membership::Retired);
    expirer.retention = own.longest_of(sink, &Vec::from_iter(members.map(|node| node.name))).await?;
    if expirer.retention != own {
        tracing::warn!(
            "not every node runs with this one's keep-records and keep-summaries yet, so the longest count"
        );
    }
    // The clock can only hold deletion back: it keeps traffic that is dated in the future from ageing the rest.
    expirer.sweep(sink, minute_of(crosstap_host::clock::wall_time().as_capture())).await.map(log)
}

fn log(Swept { deleted_files, spared_files, awaiting_shippers }: Swept) {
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
