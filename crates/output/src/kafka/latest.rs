//! Reads which addresses a topic holds, from the latest message of each partition.

use std::collections::BTreeSet;
use std::time::Instant;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode as Code};
use rdkafka::message::Headers;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use super::{ADDRESSES, QUESTION_TIME, settings};

/// The default is for brokers that let this user only write.
#[derive(Default)]
pub struct Held {
    /// The latest messages' headers [`ADDRESSES`].
    pub addresses: Vec<String>,
    pub has_never_had_any: bool,
}

/// It blocks.
pub fn held(settings: &ClientConfig, topic: &str, partitions: &[i32]) -> KafkaResult<Held> {
    read(&settings::of_reader(settings).create()?, topic, partitions).or_else(|error| {
        if !matches!(
            error.rdkafka_error_code(),
            Some(Code::TopicAuthorizationFailed | Code::UnsupportedFeature)
        ) {
            return Err(error);
        }
        tracing::warn!(
            "the brokers do not let {topic} be read, so only the cursor guards its pseudonyms: {error}"
        );
        Ok(Held::default())
    })
}

fn read(reader: &BaseConsumer, topic: &str, partitions: &[i32]) -> KafkaResult<Held> {
    let (mut ends, mut latest) = (TopicPartitionList::new(), TopicPartitionList::new());
    partitions.iter().try_for_each(|&partition| ends.add_partition_offset(topic, partition, Offset::End))?;
    for end in reader.offsets_for_times(ends, QUESTION_TIME)?.elements() {
        end.error()?;
        if let Offset::Offset(next @ 1..) = end.offset() {
            latest.add_partition_offset(topic, end.partition(), Offset::Offset(next - 1))?;
        }
    }
    reader.assign(&latest)?;
    let mut unread = BTreeSet::from_iter(latest.elements().iter().map(|element| element.partition()));
    let (mut words, deadline) = (Vec::new(), Instant::now() + QUESTION_TIME);
    while !unread.is_empty() {
        match reader.poll(deadline.saturating_duration_since(Instant::now())) {
            Some(Ok(message)) => {
                unread.remove(&message.partition());
                let header =
                    message.headers().and_then(|all| all.iter().find(|header| header.key == ADDRESSES));
                words.extend(
                    header.and_then(|header| header.value).map(|word| String::from_utf8_lossy(word).into()),
                );
            }
            Some(Err(KafkaError::PartitionEOF(partition))) => _ = unread.remove(&partition),
            Some(Err(error)) if error.rdkafka_error_code() == Some(Code::TopicAuthorizationFailed) => {
                return Err(error);
            }
            // The client also tells of brokers and of a group that it does not need.
            Some(Err(error)) => tracing::debug!("{error}"),
            None => return Err(KafkaError::NoMessageReceived),
        }
    }
    Ok(Held { addresses: words, has_never_had_any: latest.count() == 0 })
}
