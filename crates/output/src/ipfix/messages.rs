//! Records in sets that fit in a datagram, and the messages that carry them.

use std::num::NonZero;

use crosstap_export::Labels;
use crosstap_record::Record;

use super::template::Template;
use crate::target::Packer;

/// With the headers, its template and the sampling rate, a set this long fits in IPv6's least MTU of 1,280 bytes.
const MOST_SET_BYTES: usize = 1040;
const VERSION: u16 = 10;
const TEMPLATES: u16 = 2;
const OPTIONS_TEMPLATES: u16 = 3;
const SAMPLING_ID: u16 = 256 + Template::COUNT as u16;

/// Records of one template.
pub struct Set {
    template: Template,
    bytes: Vec<u8>,
    pub records: u32,
}

#[derive(Default)]
pub struct Sets {
    all: Vec<Set>,
    /// By template: the one that is being filled.
    open: [Option<usize>; Template::COUNT],
    record: Vec<u8>,
}

impl Packer for Sets {
    type Batch = Vec<Set>;
    /// About 2 MB.
    const MOST_RECORDS: usize = super::MOST_REPEATS;

    fn push(&mut self, record: &Record, labels: &Labels) {
        let template = Template::of(record);
        self.record.clear();
        template.write_record(&mut self.record, record, labels);
        let open = &mut self.open[template.index()];
        open.take_if(|&mut index| self.all[index].bytes.len() + self.record.len() > MOST_SET_BYTES);
        let index = *open.get_or_insert_with(|| {
            self.all.push(Set { template, bytes: Vec::with_capacity(MOST_SET_BYTES), records: 0 });
            self.all.len() - 1
        });
        self.all[index].bytes.extend_from_slice(&self.record);
        self.all[index].records += 1;
    }

    fn finish(self, _: &str) -> Vec<Set> {
        self.all
    }
}

/// What a shipper says of itself.
#[derive(Clone, Copy)]
pub struct Exporter {
    /// Collectors count the sequence of each host and domain, so each share has its own.
    pub domain: u32,
    /// One connection in so many is shipped.
    pub sample: NonZero<u32>,
}

/// What one socket has told its collector.
pub struct Session {
    exporter: Exporter,
    /// The data records so far, by which a collector counts what it has missed.
    sequence: u32,
    has_begun: bool,
    defined: [bool; Template::COUNT],
}

impl Session {
    pub fn new(exporter: Exporter) -> Session {
        Session { exporter, sequence: 0, has_begun: false, defined: [false; Template::COUNT] }
    }

    /// Makes the next message readable by itself.
    pub fn forget_templates(&mut self) {
        (self.has_begun, self.defined) = (false, [false; Template::COUNT]);
    }

    /// `now_s` is in seconds since 1970. A message without a set only asks whether somebody listens.
    pub fn write_message(&mut self, out: &mut Vec<u8>, set: Option<&Set>, now_s: u32) {
        with_length(out, VERSION, |out| {
            out.extend_from_slice(
                [now_s, self.sequence, self.exporter.domain].map(u32::to_be_bytes).as_flattened(),
            );
            let Some(Set { template, bytes, records }) = set else { return };
            if !std::mem::replace(&mut self.has_begun, true) && self.exporter.sample.get() > 1 {
                write_sampling(out, self.exporter);
                self.sequence = self.sequence.wrapping_add(1);
            }
            if !std::mem::replace(&mut self.defined[template.index()], true) {
                with_length(out, TEMPLATES, |out| template.write_definition(out));
            }
            with_length(out, template.id(), |out| out.extend_from_slice(bytes));
            self.sequence = self.sequence.wrapping_add(*records);
        });
    }
}

/// For the observation domain: `samplingInterval`, and `samplingAlgorithm` as random. Collectors scale their totals by it.
fn write_sampling(out: &mut Vec<u8>, Exporter { domain, sample }: Exporter) {
    let definition = [SAMPLING_ID, 3, 1, 149, 4, 34, 4, 35, 1];
    with_length(out, OPTIONS_TEMPLATES, |out| {
        out.extend_from_slice(definition.map(u16::to_be_bytes).as_flattened())
    });
    with_length(out, SAMPLING_ID, |out| {
        out.extend([domain, sample.get()].map(u32::to_be_bytes).as_flattened().iter().chain(&[2]))
    });
}

/// A message and a set both begin with a number and their whole length.
fn with_length(out: &mut Vec<u8>, number: u16, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice([number, 0].map(u16::to_be_bytes).as_flattened());
    write(out);
    let length = (out.len() - start) as u16;
    out[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
}

#[cfg(test)]
mod tests {
    use crosstap_testkit::RecordMaker;

    use super::*;

    #[test]
    fn every_datagram_fits_the_least_mtu_and_counts_the_records_before_it() {
        let maker = RecordMaker::new(1, 40);
        let long_names =
            maker.tap_names_and_sites().into_iter().map(|(name, site)| (format!("{name:-<90}"), site));
        let (labels, mut sets) =
            (Labels::new(Vec::from_iter(long_names), Default::default()), Sets::default());
        for (index, mut record) in maker.take(5000).enumerate() {
            record.c2s.taps = (0..index as u16 % 9).collect();
            sets.push(&record, &labels);
        }
        let (mut session, mut told) =
            (Session::new(Exporter { domain: 3, sample: NonZero::new(7).unwrap() }), 0u32);
        for (messages, set) in (0..).zip(sets.finish("")) {
            let mut message = Vec::new();
            session.forget_templates();
            session.write_message(&mut message, Some(&set), 0);
            assert!(message.len() <= 1280 - 48, "{}", message.len());
            assert_eq!(message[8..12], (told + messages).to_be_bytes());
            told += set.records;
        }
        assert_eq!(told, 5000);
    }
}
