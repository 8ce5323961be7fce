//! Two ways from frames to records: the analysis, and batches through bare trackers as in a cluster.

use std::collections::BTreeMap;

use crosstap_analyze::{Analysis, AnalysisResult, AnalysisSettings, Rules, TapInput};
use crosstap_conntrack::{Tracker, TrackerScratch};
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_slice::{Batch, Sharding};
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Traffic};

/// Short, so that short traffic has connections that close, and some that resume.
pub const RULES: Rules = Rules {
    idle_timeout: Micros::from_millis(1_500),
    resume_window: Micros::from_secs(3),
    max_skew: Micros::from_millis(250),
};
pub const AMPLE_BYTES: usize = 1 << 30;

pub fn traffic(profile: &str) -> Traffic {
    Traffic::new(&profile.parse().unwrap())
}

pub fn taps(traffic: &Traffic) -> Vec<TapInput> {
    let tap = |(index, name): (usize, String)| {
        let (mut tap, mut block) = (traffic.tap(index), Block::default());
        TapInput::new(name, move |inlet| {
            let more = tap.fill(&mut block);
            inlet.frames(block.frames());
            more
        })
    };
    traffic.tap_names().into_iter().enumerate().map(tap).collect()
}

/// The records in the order in which they came.
pub fn analyse(taps: Vec<TapInput>, threads: usize, memory_bytes: usize) -> (Vec<Record>, AnalysisResult) {
    let mut records = Vec::new();
    let analysis = Analysis::new(taps, AnalysisSettings { rules: RULES, threads, memory_bytes }).unwrap();
    let outcome = analysis.for_each(|record| {
        records.push(record.clone());
        Ok(())
    });
    let outcome = outcome.unwrap();
    assert_eq!(
        records.iter().map(|r| r.c2s.sightings + r.s2c.sightings).sum::<u64>(),
        outcome.counters.packets
    );
    assert_eq!(records.len() as u64, outcome.records);
    (records, outcome)
}

pub fn batches(traffic: &Traffic, tap: usize, shards: u16, step: Micros) -> Vec<Batch> {
    let mut feed = FeedBuilder::new(Sharding::new([7; 16], shards), step);
    let (mut tap, mut block, mut more) = (traffic.tap(tap), Block::default(), true);
    while more {
        more = tap.fill(&mut block);
        block.frames().for_each(|frame| feed.handle_round(Round::single(&frame, false)));
    }
    feed.finish()
}

pub fn through_slices(traffic: &Traffic, shards: u16, step: Micros) -> Vec<Record> {
    let feeds: Vec<_> =
        (0..traffic.tap_names().len()).map(|tap| batches(traffic, tap, shards, step)).collect();
    let mut work = BTreeMap::<(u16, CaptureTime), Vec<(TapId, &[u8])>>::new();
    for (tap, batch) in (0..).zip(&feeds).flat_map(|(tap, feed)| feed.iter().map(move |batch| (tap, batch))) {
        for slice in &batch.slices {
            work.entry((slice.shard, batch.step(step).start)).or_default().push((tap, &slice.bytes));
        }
    }
    let end = feeds.iter().flatten().map(|batch| batch.to).max().unwrap();
    let (mut records, mut scratch) = (Vec::new(), TrackerScratch::default());
    let out = &mut |record: &Record| records.push(record.clone());
    for shard in 0..shards {
        let mut tracker = Tracker::new(RULES, [9; 16]);
        for (&(_, start), slices) in work.range((shard, CaptureTime::ZERO)..(shard + 1, CaptureTime::ZERO)) {
            tracker.analyse(&mut scratch, start..start + step, slices, out);
        }
        tracker.finish(end, out);
    }
    records
}

#[track_caller]
pub fn assert_same_records(mut left: Vec<Record>, mut right: Vec<Record>) {
    for records in [&mut left, &mut right] {
        records.sort_by_key(|r| (r.first_seen, r.client, r.server, r.client_isn, r.last_seen));
    }
    left.iter().zip(&right).for_each(|(left, right)| assert_eq!(left, right));
    assert_eq!(left.len(), right.len());
}
