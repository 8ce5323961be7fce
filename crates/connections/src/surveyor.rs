//! Asks all nodes at once.

use std::time::Duration;

use anyhow::{Context, bail};
use crosstap_net::{AdminClient, Client, MAX_ADMIN_FRAME_BYTES, Service};
use crosstap_protocol::messages;
use crosstap_protocol::status::{NodeStatus, Status};
use crosstap_report::{RecordFilter, ReportError};
use futures::future::join_all;
use tokio::time::timeout;

use crate::shards::{ShardFinder, describe_pause};
use crate::taps::is_brief_stall;
use crate::{ANSWER_TIME, NodeAnswer, NodeReply, Question, Survey};

/// All nodes together are asked for at most this many matches.
const MAX_ROWS: usize = 200_000;
/// The time to connect, and again the time for an answer to arrive once it is ready.
const TRANSIT_TIME: Duration = crosstap_timing::STATUS_TIMEOUT.to_duration();

pub struct Surveyor {
    admin: AdminClient,
    client: Client,
    shards: Option<ShardFinder>,
}

impl Surveyor {
    pub fn new(admin: AdminClient) -> Surveyor {
        Surveyor { client: Client::new(admin.tls().clone(), Service::Connections), admin, shards: None }
    }

    /// Lets a look-up of one connection be told of a pause only if its own shard is paused.
    pub fn with_shards(self, shards: ShardFinder) -> Surveyor {
        Surveyor { shards: Some(shards), ..self }
    }

    /// Finds at least `rows` matches if there are so many, within the limits. It fails with a [`ReportError`] for a
    /// wrong filter, and otherwise only if no node answers at all.
    pub async fn ask(&self, filter: &RecordFilter, rows: usize) -> anyhow::Result<Survey> {
        filter.check()?;
        let mut status = self.admin.status_now().await?;
        let taps: Vec<_> = status.taps.iter().map(|tap| tap.name.as_str()).collect();
        if let Some(name) = filter.taps().into_iter().find(|name| !taps.contains(name)) {
            let known = crosstap_config::some_of(&taps);
            bail!(ReportError::UnknownName(format!("the cluster has no tap {name:?}. Its taps: {known}")));
        }
        // Nothing is open after a run, whatever has become of its taps.
        let now = crosstap_host::clock::wall_time().as_capture();
        status.taps.retain(|tap| !status.finished && !is_brief_stall(tap.state, tap.watermark, now));
        // Two legs of a NAT make one row.
        let mut survey = self.ask_all(&status, filter.clone(), rows.saturating_mul(2)).await;
        if let Some(of_legs) = RecordFilter::of_other_legs(survey.pieces.records.iter()) {
            survey.add_other_legs(self.ask_all(&status, of_legs, MAX_ROWS).await);
        }
        survey.doubts.extend(describe_pause(
            self.shards.as_ref().and_then(|shards| shards.shard_of(filter)),
            status.paused_shards,
            status.shards,
        ));
        Ok(survey)
    }

    async fn ask_all(&self, status: &Status, filter: RecordFilter, rows: usize) -> Survey {
        let nodes: Vec<_> = status.nodes.iter().filter(|node| node.up || node.shards > 0).collect();
        let question = &Question { filter, rows: rows.min(MAX_ROWS / nodes.len().max(1)) };
        let answers = nodes.iter().map(|node| async move {
            self.ask_node(node, question).await.map_err(|error| format!("{error:#}"))
        });
        Survey::of(status.shards - status.paused_shards, &status.taps, join_all(answers).await)
    }

    async fn ask_node(&self, node: &NodeStatus, question: &Question) -> anyhow::Result<NodeAnswer> {
        let target = self.admin.target_of(node);
        let (name, silence) = (format!("node {}", node.name), || format!("node {}: no answer", node.name));
        let link = timeout(TRANSIT_TIME, self.client.connect(&target)).await.ok().with_context(silence)??;
        let (mut reader, mut writer) = link.split();
        let exchange = async {
            writer.send(&[messages::encode(question)]).await?;
            let reply = reader.recv(MAX_ADMIN_FRAME_BYTES).await?.context("it closed the link")?;
            messages::decode::<NodeReply>(&reply)?.map_err(anyhow::Error::msg)
        };
        timeout(ANSWER_TIME + TRANSIT_TIME, exchange).await.ok().with_context(silence)?.context(name)
    }
}
