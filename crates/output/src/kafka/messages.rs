//! Records as Kafka's keys and values, and their partitions.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::text::write_json;
use rskafka::chrono::{DateTime, Utc};
use rskafka::record::Record as Message;

use crate::target::Packer;

/// A request ends once it has this much, before compression. A broker takes 1 MiB by default.
const REQUEST_BYTES: usize = 768 << 10;
/// A little more than most messages take, so that a batch seldom has to move as it grows.
const MESSAGE_BYTES: usize = 1800;

pub struct Messages {
    text: Vec<u8>,
    /// Where each key and its value lie in `text`.
    places: Vec<(Range<usize>, Range<usize>)>,
}

impl Default for Messages {
    fn default() -> Messages {
        Messages { text: Vec::with_capacity(Messages::MOST_RECORDS * MESSAGE_BYTES), places: Vec::new() }
    }
}

impl Packer for Messages {
    type Batch = Arc<Messages>;
    /// About 12 MB, so that each of a hundred partitions gets enough to compress well.
    const MOST_RECORDS: usize = 8192;

    fn push(&mut self, record: &Record, labels: &Labels) {
        let key_start = self.text.len();
        write_key(&mut self.text, record);
        let value_start = self.text.len();
        write_json(&mut self.text, record, labels);
        self.places.push((key_start..value_start, value_start..self.text.len()));
    }

    fn finish(self, _: &str) -> Arc<Messages> {
        Arc::new(self)
    }
}

impl Messages {
    /// Divides the messages into requests, each with the number of its partition.
    pub fn requests(&self, partitions: usize, timestamp: DateTime<Utc>) -> Vec<(usize, Vec<Message>)> {
        let (mut requests, mut open) = (Vec::new(), vec![(Vec::new(), 0); partitions]);
        for (key, value) in &self.places {
            let (key, value) = (&self.text[key.clone()], &self.text[value.clone()]);
            let partition = partition_of(key, partitions);
            let (messages, bytes) = &mut open[partition];
            messages.push(Message {
                key: Some(key.into()),
                value: Some(value.into()),
                headers: Default::default(),
                timestamp,
            });
            *bytes += key.len() + value.len();
            if *bytes >= REQUEST_BYTES {
                requests.push((partition, std::mem::take(&mut open[partition]).0));
            }
        }
        let rest = open.into_iter().map(|(messages, _)| messages).enumerate();
        requests.extend(rest.filter(|(_, messages)| !messages.is_empty()));
        requests
    }
}

/// The columns that identify a record. Consumers drop repeats by this key, so its form must never change.
fn write_key(out: &mut Vec<u8>, record: &Record) {
    let Record { client, server, first_seen, client_isn, .. } = record;
    match client_isn {
        Some(isn) => write!(out, "{client} {server} {} {isn}", first_seen.as_micros()),
        None => write!(out, "{client} {server} {} -", first_seen.as_micros()),
    }
    .expect("a vector takes every write");
}

/// The partition of a key, as Kafka's own producer chooses it.
fn partition_of(key: &[u8], partitions: usize) -> usize {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & i32::MAX as u32) as usize % partitions
}

#[cfg(test)]
mod tests {
    use crosstap_testkit::RecordMaker;
    use crosstap_timing::CaptureTime;

    use super::*;

    #[test]
    fn requests_hold_each_message_once_under_its_key_and_fit_a_brokers_limit() {
        let mut maker = RecordMaker::new(1, 4);
        let labels = Labels::new(maker.tap_names_and_sites(), Default::default());
        let (mut first, mut messages) = (maker.next().unwrap(), Messages::default());
        (first.client, first.server) = ("[2001:db8::1]:5".parse().unwrap(), "[::1]:443".parse().unwrap());
        (first.first_seen, first.client_isn) = (CaptureTime::from_micros(17), Some(9));
        [first].into_iter().chain(maker).take(3000).for_each(|record| messages.push(&record, &labels));
        let mut keys = std::collections::BTreeSet::new();
        for (_, request) in messages.requests(2, DateTime::UNIX_EPOCH) {
            assert!(request.iter().map(Message::approximate_size).sum::<usize>() < 900_000);
            assert!(request.into_iter().all(|message| keys.insert(message.key.unwrap())));
        }
        assert_eq!(keys.len(), 3000);
        assert!(keys.contains(&b"[2001:db8::1]:5 [::1]:443 17 9"[..]));
    }
}
