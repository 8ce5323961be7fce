//! Kafka as a target: each record at least once, as one message that all replicas in sync have acknowledged.

mod messages;
mod security;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use futures::future::try_join_all;
use messages::Messages;
use rskafka::BackoffConfig;
use rskafka::client::ClientBuilder;
use rskafka::client::partition::{Compression, PartitionClient, UnknownTopicHandling};
use tokio::sync::Mutex;

use crate::target::{DeliveryFailure, Target};

/// The client repeats a request for about this long, which lets it follow a partition to its new leader.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(1);
/// A request's time limit. It exceeds the 30 s for which the client lets a broker wait for its replicas.
const REQUEST_TIME: Duration = Duration::from_secs(45);

#[derive(Clone, Debug, PartialEq)]
pub struct Topic {
    pub(crate) has_tls: bool,
    /// `HOST:PORT` of those that are asked for the others. Never empty.
    pub(crate) brokers: Vec<String>,
    pub(crate) name: String,
}

pub struct Kafka {
    topic: Topic,
    /// A client for each partition. They are dropped after a failure, since they would keep a connection that has gone
    /// silent.
    partitions: Mutex<Option<Arc<[PartitionClient]>>>,
}

impl Kafka {
    pub async fn connect(topic: &Topic) -> Result<Kafka, DeliveryFailure> {
        let kafka = Kafka { topic: topic.clone(), partitions: Mutex::default() };
        kafka.partitions().await?;
        Ok(kafka)
    }

    async fn partitions(&self) -> Result<Arc<[PartitionClient]>, DeliveryFailure> {
        let mut partitions = self.partitions.lock().await;
        if let Some(partitions) = &*partitions {
            return Ok(partitions.clone());
        }
        let builder = ClientBuilder::new(self.topic.brokers.clone())
            .client_id("crosstap")
            .backoff_config(BackoffConfig { deadline: Some(CLIENTS_PATIENCE), ..BackoffConfig::default() });
        let builder = security::configure(builder, self.topic.has_tls).map_err(DeliveryFailure::Lasting)?;
        Ok(partitions.insert(ask(open_partitions(builder, &self.topic.name)).await?.into()).clone())
    }
}

impl Target for Kafka {
    type Packer = Messages;

    async fn send(&self, messages: &Arc<Messages>) -> Result<(), DeliveryFailure> {
        let (partitions, messages) = (self.partitions().await?, messages.clone());
        // The client compresses as it sends, so each batch gets a task of its own.
        let sending = tokio::spawn(async move { ask(produce(&partitions, &messages)).await });
        let outcome = sending.await.map_err(DeliveryFailure::passing)?;
        if outcome.is_err() {
            *self.partitions.lock().await = None;
        }
        outcome
    }
}

/// A client for each of the topic's partitions, in their order.
async fn open_partitions(builder: ClientBuilder, name: &str) -> anyhow::Result<Vec<PartitionClient>> {
    let client = builder.build().await?;
    let open = |partition| client.partition_client(name, partition, UnknownTopicHandling::Retry);
    // Asking for a topic by name creates it, if the brokers are set to.
    open(0).await?;
    let topic = client
        .list_topics()
        .await?
        .into_iter()
        .find(|topic| topic.name == name && !topic.partitions.is_empty());
    let partitions = topic.with_context(|| format!("the brokers do not list the topic {name}"))?.partitions;
    Ok(try_join_all(partitions.into_iter().map(open)).await?)
}

async fn produce(partitions: &[PartitionClient], messages: &Messages) -> anyhow::Result<()> {
    let requests = messages.requests(partitions.len(), SystemTime::now().into()).into_iter();
    try_join_all(
        requests.map(|(partition, records)| partitions[partition].produce(records, Compression::Zstd)),
    )
    .await?;
    Ok(())
}

async fn ask<T>(request: impl Future<Output = anyhow::Result<T>>) -> Result<T, DeliveryFailure> {
    let answer = tokio::time::timeout(REQUEST_TIME, request)
        .await
        .unwrap_or_else(|_| Err(anyhow!("no answer came in time")));
    // The client's errors already quote their causes.
    answer.map_err(|error| DeliveryFailure::Passing(anyhow!("Kafka: {error}")))
}
