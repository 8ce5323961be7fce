//! The leader deletes the files that have outlived `keep-records` and `keep-summaries`.

use std::time::Duration;

use crosstap_export::layout::minute_of;
use crosstap_sink::{Expirer, Retention, Swept};

use super::{RepeatedTask, UPKEEP_INTERVAL};
use crate::handle::Handle;
use crate::sink::NodeSink;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10 * 60);

pub async fn delete_expired(shared: NodeSink, node: Handle, retention: Retention) {
    let (sink, mut expirer) = (shared.files(), Expirer::new(retention));
    let mut deleting = RepeatedTask::new("delete expired files");
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        if !(shared.may_publish() && node.status().await.is_some_and(|status| status.is_leaders_view())) {
            continue;
        }
        // The clock can only hold deletion back: it keeps traffic that is dated in the future from ageing the rest.
        if let Some(swept) = deleting.note(expirer.sweep(&sink, minute_of(crosstap_clock::wall_us())).await) {
            log(swept);
            tokio::time::sleep(SWEEP_INTERVAL - UPKEEP_INTERVAL).await;
        }
    }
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
