//! Writes slices.

use std::collections::HashMap;

use bytes::Bytes;
use crosstap_packet::{KeyWords, Packet, Segment};
use fearless_simd::{Level, Simd, dispatch};

use super::VERSION;
use super::bytes::Buffer;
use super::directory::{RunSize, V6Keys};
use super::item::RunWriter;

/// Encodes single slices, for callers that do their own batching.
#[derive(Default)]
pub struct Encoder {
    writer: SliceWriter,
    slice: Bytes,
}

impl Encoder {
    /// The slice of `items`, which must be in the step that starts at `step_start_us`, and each key's in time order.
    pub fn encode(&mut self, items: &[Packet], step_start_us: u64) -> &[u8] {
        let (mut runs, mut numbers) = (Vec::new(), HashMap::new());
        for item in items {
            let number = *numbers.entry(item.key).or_insert(runs.len());
            if number == runs.len() {
                runs.push((item.key.words(), Vec::new()));
            }
            runs[number].1.push(item.segment);
        }
        self.slice = self.writer.write(runs.iter().map(|(key, items)| (key, &items[..])), step_start_us).0;
        &self.slice
    }
}

/// Runs of up to this many items are grouped by their length, which makes the ends of their loops predictable.
const LENGTHS: usize = 8;

/// Working memory for writing one slice after another.
#[derive(Default)]
pub struct SliceWriter {
    header: Buffer,
    items: RunWriter,
    directory: Buffer,
    /// The runs' positions, by IP version and length.
    groups: [[Vec<u32>; LENGTHS]; 2],
}

impl SliceWriter {
    /// The slice of these runs, and how many packets it holds. Each run has at least one item, in time order.
    pub fn write<'a>(
        &mut self,
        runs: impl Iterator<Item = (&'a KeyWords, &'a [Segment])>,
        step_start_us: u64,
    ) -> (Bytes, u32) {
        self.write_listed(&runs.collect::<Vec<_>>(), step_start_us)
    }

    /// Not generic, so that it is compiled once for each instruction set.
    fn write_listed(&mut self, runs: &[(&KeyWords, &[Segment])], step_start_us: u64) -> (Bytes, u32) {
        dispatch!(Level::new(), simd => self.write_with(simd, runs, step_start_us))
    }

    #[inline(always)]
    fn write_with<S: Simd>(
        &mut self,
        simd: S,
        runs: &[(&KeyWords, &[Segment])],
        step_start_us: u64,
    ) -> (Bytes, u32) {
        let SliceWriter { header, items: writer, directory, groups } = self;
        (header.len, writer.coded.len, directory.len) = (0, 0, 0);
        groups.as_flattened_mut().iter_mut().for_each(Vec::clear);
        for ((key, items), at) in runs.iter().zip(0..) {
            groups[usize::from(key.v6().is_some())][items.len().min(LENGTHS) - 1].push(at);
        }
        let (mut v6_keys, mut packets) = (V6Keys::default(), 0);
        for group in groups.as_flattened() {
            for &(key, items) in group.iter().map(|&at| &runs[at as usize]) {
                let before = writer.coded.len;
                writer.write(simd, items, step_start_us);
                packets += items.len() as u32;
                RunSize { items: items.len() as u32, bytes: (writer.coded.len - before) as u32 }
                    .write(directory);
                match key.v6() {
                    Some(key) => v6_keys.write(key, directory),
                    None => directory.write(|room| {
                        *room = key.v4();
                        room.len()
                    }),
                }
            }
        }
        let [v4_runs, v6_runs] = groups.each_ref().map(|groups| groups.iter().map(Vec::len).sum());
        for number in [VERSION.into(), v4_runs, v6_runs, writer.coded.len] {
            header.varint(number as u32);
        }
        let bytes = [header.bytes(), writer.coded.bytes(), directory.bytes()].concat();
        assert!(u32::try_from(bytes.len()).is_ok(), "one shard's packets in one step must fit in 4 GiB");
        (bytes.into(), packets)
    }
}
