//! Records as Kafka's keys and values.

use std::collections::VecDeque;
use std::io::Write;
use std::ops::Range;

use crosstap_export::Labels;
use crosstap_record::{PartialReason, Record};
use crosstap_report::text::write_json;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use rdkafka::error::KafkaError;

use crate::target::Packer;

/// A little more than most messages take, so that a batch seldom has to move as it grows.
const MESSAGE_BYTES: usize = 1800;

/// A batch, and how far its messages have come.
pub struct Messages {
    pub(super) text: Vec<u8>,
    pub(super) unsent: VecDeque<Place>,
    pub(super) under_way: FuturesUnordered<BoxFuture<'static, Result<(), (Place, KafkaError)>>>,
}

/// Where a message lies in its batch's text.
#[derive(Clone)]
pub struct Place {
    pub key: Range<usize>,
    pub value: Range<usize>,
}

impl Default for Messages {
    fn default() -> Messages {
        Messages {
            text: Vec::with_capacity(Messages::MOST_RECORDS * MESSAGE_BYTES),
            unsent: VecDeque::new(),
            under_way: FuturesUnordered::new(),
        }
    }
}

impl Packer for Messages {
    type Batch = Messages;
    /// About 12 MB, so that each of a hundred partitions gets enough to compress well.
    const MOST_RECORDS: usize = 8192;

    fn push(&mut self, record: &Record, labels: &Labels) {
        let key_start = self.text.len();
        write_key(&mut self.text, record, labels).expect("a vector takes every write");
        let value_start = self.text.len();
        write_json(&mut self.text, record, labels);
        self.unsent.push_back(Place { key: key_start..value_start, value: value_start..self.text.len() });
    }

    fn finish(self, _: &str) -> Messages {
        self
    }
}

/// The columns that identify a record. Consumers drop repeats by this key, so its form must never change.
fn write_key(out: &mut Vec<u8>, record: &Record, labels: &Labels) -> std::io::Result<()> {
    let Record { client, server, first_seen, client_isn, c2s, s2c, .. } = record;
    match client_isn {
        Some(isn) => write!(out, "{client} {server} {} {isn}", first_seen.as_micros())?,
        None => write!(out, "{client} {server} {} -", first_seen.as_micros())?,
    }
    // A late tap's copies of the same packets make another piece, which can begin and end in the same microseconds. No late gap
    // changes any of this.
    if record.resumed_from.is_some() || record.partial_reasons.contains(PartialReason::TapBehind) {
        write!(out, " {}", record.last_seen.as_micros())?;
        for direction in [c2s, s2c] {
            write!(out, " {}", direction.sightings)?;
            labels
                .sorted_by_name(&direction.taps)
                .iter()
                .try_for_each(|&tap| write!(out, ",{}", labels.tap_name(tap)))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crosstap_testkit::RecordMaker;
    use crosstap_timing::CaptureTime;

    use super::*;

    #[test]
    fn a_batch_holds_each_message_once_under_its_key() {
        let mut maker = RecordMaker::new(1, 4);
        let labels = Labels::new(maker.tap_names_and_sites(), Default::default());
        let (mut first, mut messages) = (maker.next().unwrap(), Messages::default());
        (first.client, first.server) = ("[2001:db8::1]:5".parse().unwrap(), "[::1]:443".parse().unwrap());
        (first.resumed_from, first.partial_reasons) = Default::default();
        (first.first_seen, first.client_isn) = (CaptureTime::from_micros(17), Some(9));
        [first].into_iter().chain(maker).take(3000).for_each(|record| messages.push(&record, &labels));
        let keys = std::collections::BTreeSet::from_iter(
            messages.unsent.iter().map(|place| &messages.text[place.key.clone()]),
        );
        assert_eq!(keys.len(), 3000);
        assert!(keys.contains(&b"[2001:db8::1]:5 [::1]:443 17 9"[..]));
    }
}
