//! Kafka as a target: each record at least once, as one message that all replicas in sync have acknowledged.

mod latest;
mod messages;
mod settings;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::anyhow;
use crosstap_export::late_gaps;
use crosstap_record::LateGap;
use crosstap_sink::{Block, off_thread};
use futures::{FutureExt, StreamExt};
use messages::Messages;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{FutureProducer, FutureRecord, Producer};
use tokio::time::timeout;

use crate::target::{DeliveryFailure, Needs, Target};

/// The header that says whether a message has real addresses, or which pseudonyms.
const ADDRESSES: &str = "addresses";
/// Follows the records' topic in the name of the one for late gaps. Consumers of the first expect only records.
const LATE_GAPS: &str = ".late-gaps";
/// The time limit of each question at the start.
const QUESTION_TIME: Duration = Duration::from_secs(10);
/// Sending fails if no message is acknowledged for so long. It exceeds the 30 s for which a broker may wait for its replicas.
const SILENCE: Duration = Duration::from_secs(45);

#[derive(Clone, Debug, PartialEq)]
pub struct Topic {
    pub(crate) has_tls: bool,
    /// `HOST:PORT` of those that are asked for the others. Never empty.
    pub(crate) brokers: Vec<String>,
    pub(crate) name: String,
}

pub struct Kafka {
    /// It differs for a topic of the same name in another cluster, and fits in a file's name.
    pub id: String,
    pub was_empty: bool,
    producer: FutureProducer,
    topic: String,
    addresses: String,
    acknowledged: AtomicU64,
}

impl Kafka {
    pub async fn connect(topic: &Topic, needs: &Needs) -> Result<Kafka, DeliveryFailure> {
        let settings = settings::of_any_client(topic).map_err(DeliveryFailure::Lasting)?;
        let producer: FutureProducer = settings::of_producer(&settings)
            .create()
            .map_err(|error| DeliveryFailure::Lasting(explain(error)))?;
        let (asked, name) = (producer.clone(), topic.name.clone());
        let held = off_thread(move || {
            let held = latest::held(&settings, &name, &partitions(&asked, &name)?)?;
            Ok((held, asked.client().fetch_cluster_id(QUESTION_TIME).unwrap_or_default()))
        });
        let (held, cluster) = held.await.map_err(|error| DeliveryFailure::Passing(explain(error)))?;
        if let Some(other) = held.addresses.iter().find(|&held| *held != needs.addresses) {
            return Err(DeliveryFailure::Lasting(anyhow!(
                "the topic {} began with another --pseudonym-key or other --subscribers: its addresses are {other:?}. \
                 Give the same as then, or ship to a new topic",
                topic.name
            )));
        }
        let cluster = cluster.replace(|sign: char| !sign.is_ascii_alphanumeric(), "_");
        Ok(Kafka {
            id: format!("topic-{cluster:.40}-{:.190}", topic.name),
            was_empty: held.has_never_had_any,
            producer,
            topic: topic.name.clone(),
            addresses: needs.addresses.clone(),
            acknowledged: 0.into(),
        })
    }

    /// Hands the unsent messages to the client, which repeats each until a broker takes or refuses it.
    fn enqueue(&self, messages: &mut Messages) -> KafkaResult<()> {
        while let Some(place) = messages.unsent.front().cloned() {
            let header = Header { key: ADDRESSES, value: Some(&self.addresses) };
            let message = FutureRecord::to(&self.topic)
                .key(&messages.text[place.key.clone()])
                .payload(&messages.text[place.value.clone()])
                .headers(OwnedHeaders::new_with_capacity(1).insert(header));
            let answer = self.producer.send_result(message).map_err(|(error, _)| error)?;
            messages.unsent.pop_front();
            messages.under_way.push(Box::pin(answer.map(|answer| match answer {
                Ok(Ok(_)) => Ok(()),
                Ok(Err((error, _))) => Err((place, error)),
                Err(_) => Err((place, KafkaError::Canceled)),
            })));
        }
        Ok(())
    }
}

impl Target for Kafka {
    type Packer = Messages;

    /// Another try sends only the messages that were refused, and waits on for the others.
    async fn send(&self, messages: &mut Messages) -> Result<Option<Block>, DeliveryFailure> {
        let mut outcome = self.enqueue(messages);
        loop {
            let before = self.acknowledged.load(Ordering::Relaxed);
            match timeout(SILENCE, messages.under_way.next()).await {
                Ok(None) => {
                    return outcome.map(|()| None).map_err(|error| DeliveryFailure::Passing(explain(error)));
                }
                Ok(Some(Ok(()))) => _ = self.acknowledged.fetch_add(1, Ordering::Relaxed),
                Ok(Some(Err((place, error)))) => {
                    messages.unsent.push_back(place);
                    outcome = Err(error);
                }
                // Under a quota, other batches may be ahead in the queue.
                Err(_) if self.acknowledged.load(Ordering::Relaxed) > before => {}
                Err(_) => {
                    return Err(DeliveryFailure::Passing(anyhow!(
                        "Kafka: no message was acknowledged in time. The brokers are silent, or keep refusing, as with too few replicas in sync"
                    )));
                }
            }
        }
    }

    async fn send_late_gap(&self, gap: &LateGap<String>) -> Result<(), DeliveryFailure> {
        let (topic, path, line) =
            (format!("{}{LATE_GAPS}", self.topic), late_gaps::file(gap).path, late_gaps::line(gap));
        let sent = self.producer.send(FutureRecord::to(&topic).key(&path).payload(&line), Duration::ZERO);
        let cause = match timeout(SILENCE, sent).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err((error, _))) => explain(error),
            Err(_) => anyhow!("it was not acknowledged in time"),
        };
        Err(DeliveryFailure::Passing(cause.context(format!("cannot put a late gap in the topic {topic}"))))
    }
}

/// It blocks. Asking for a topic by name creates it, if the brokers are set to.
fn partitions(producer: &FutureProducer, name: &str) -> KafkaResult<Vec<i32>> {
    let metadata = producer.client().fetch_metadata(Some(name), QUESTION_TIME)?;
    let topic = metadata.topics().first().ok_or(KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownTopic))?;
    match topic.error() {
        Some(error) => Err(KafkaError::MetadataFetch(error.into())),
        None => Ok(topic.partitions().iter().map(|partition| partition.id()).collect()),
    }
}

/// The client's errors already quote their causes.
fn explain(error: KafkaError) -> anyhow::Error {
    anyhow!("Kafka: {error}")
}
