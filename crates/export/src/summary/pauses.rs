//! When shards were paused for overload. Fields and their order are part of the file format.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;
use serde::{Deserialize, Serialize};

use super::{Aggregate, Merge};

#[derive(Clone, Copy)]
pub struct PausedShard {
    pub shard: u16,
    /// How many the cluster has.
    pub of: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pauses {
    pub(super) all_shards: u16,
    spans: BTreeMap<u16, Spans>,
    /// The traffic that is left out because a pause began or ended within it. No row has it.
    pub cut: Aggregate,
    /// The estimate of unseen packets. Only a digest has one: the sum of its minutes' [`super::SampledShare::unseen`].
    pub(super) unseen: f64,
}

/// A time throughout which some shards were paused.
#[derive(Debug, PartialEq)]
pub struct PausedSpell {
    pub span: Range<CaptureTime>,
    /// The shards that were paused at any time in the spell, in order.
    pub shards: Vec<u16>,
    pub all_shards: u16,
}

impl Pauses {
    pub fn add(&mut self, PausedShard { shard, of }: PausedShard, span: Range<CaptureTime>) {
        self.all_shards = self.all_shards.max(of);
        self.spans.entry(shard).or_default().insert(span);
    }

    pub fn has_spans(&self) -> bool {
        !self.spans.is_empty()
    }

    pub fn keep_only(&mut self, shard: u16) {
        self.spans.retain(|&other, _| other == shard);
    }

    /// The spells that reach into `window`, in order.
    pub fn spells(&self, window: Range<CaptureTime>) -> Vec<PausedSpell> {
        let mut any = Spans::default();
        self.spans().for_each(|span| any.insert(span));
        let spell = |span: Range<CaptureTime>| {
            let asked = span.start.max(window.start)..span.end.min(window.end);
            let paused = self.spans.iter().filter(|(_, own)| own.within(asked.clone()).next().is_some());
            let shards = Vec::from_iter(paused.map(|(&shard, _)| shard));
            (!shards.is_empty()).then_some(PausedSpell { span, shards, all_shards: self.all_shards })
        };
        any.iter().filter_map(spell).collect()
    }

    pub(super) fn spans(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.spans.values().flat_map(|spans| spans.iter())
    }
}

impl Merge for Pauses {
    fn merge(&mut self, other: &Pauses) {
        for (&shard, spans) in &other.spans {
            let shard = PausedShard { shard, of: other.all_shards };
            spans.iter().for_each(|span| self.add(shard, span));
        }
        self.cut.merge(&other.cut);
        self.unseen += other.unseen;
    }
}
