//! Leaves a mark in the sink for each minute of which an operator has abandoned traffic.

use std::time::Duration;

use crosstap_cluster::state::{Command, StoredCommand};
use crosstap_consensus::Consensus;
use crosstap_export::layout::{abandoned_path, minute_of};

use super::RepeatedTask;
use crate::handle::Handle;
use crate::replica::Replica;
use crate::sink::{NodeSink, withdraw_digests_if_settled};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The minutes stay in the cluster state until their marks are written, so any later leader finishes the job.
pub async fn mark_minutes(sink: NodeSink, node: Handle, consensus: Consensus<Replica>) {
    let (mut state, mut marking) = (consensus.state(), RepeatedTask::new("mark the abandoned minutes"));
    while state.wait_for(|replica| !replica.0.current().abandoned_minutes.is_empty()).await.is_ok() {
        let minutes = state.borrow().0.current().abandoned_minutes.clone();
        let present = minute_of(state.borrow().0.current().highest_position());
        if sink.may_publish() && node.status().await.is_some_and(|status| status.is_leaders_view()) {
            let mark = async {
                for &minute in &minutes {
                    sink.files().put(&abandoned_path(minute), Default::default()).await?;
                    withdraw_digests_if_settled(&sink.files(), minute, present).await;
                }
                Ok::<_, crosstap_sink::SinkError>(())
            };
            if marking.note(mark.await).is_some() {
                // If this fails, the minutes are still there, and are marked again.
                _ = consensus.propose(StoredCommand::from(Command::Marked { minutes })).await;
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
