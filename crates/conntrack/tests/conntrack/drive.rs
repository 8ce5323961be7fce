//! Feeds trackers the way a node does.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use crosstap_conntrack::{Period, Rules, Schedule, Tracker, TrackerOutput, TrackerScratch};
use crosstap_packet::{Packet, TapId};
use crosstap_record::{Booking, LinkBooking, Record, RecordBatch};
use crosstap_slice::{Encoder, Grid, Sharding};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use rand::prelude::*;

use crate::sums::Sums;
use crate::traffic::Sighting;
use crate::{HASH_KEY, IDLE, MS, RULES};

/// One tracker, the deltas that a cluster would still hold, and its records and bookings so far.
pub struct Shard {
    pub tracker: Tracker,
    pub deltas: VecDeque<(CaptureTime, Vec<u8>)>,
    pub records: Vec<Record>,
    pub sums: Sums,
    /// How many bare connections have come as narrow rows.
    pub batched: usize,
    schedule: Schedule,
    budget_bytes: usize,
    scratch: TrackerScratch,
}

type Analysis = fn(&mut Tracker, &mut TrackerScratch, Range<CaptureTime>, &[(TapId, &[u8])], &mut Collect);

struct Collect<'a>(&'a mut Vec<Record>, &'a mut Sums, &'a mut usize);

impl TrackerOutput for Collect<'_> {
    fn write(&mut self, batch: &RecordBatch) {
        self.0.write(batch);
        batch.book_narrow(|booking| self.1.book(booking));
        *self.2 += batch.narrow().len();
    }

    fn book(&mut self, booking: &Booking) {
        self.1.book(booking);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.1.book_links(booking);
    }
}

impl Shard {
    pub fn new() -> Shard {
        Shard::with_rules(RULES)
    }

    pub fn with_rules(rules: impl Into<Schedule>) -> Shard {
        let schedule = rules.into();
        let mut tracker = Tracker::new(schedule.clone(), HASH_KEY);
        tracker.keep_deltas();
        Shard {
            tracker,
            schedule,
            deltas: VecDeque::new(),
            records: Vec::new(),
            sums: Sums::default(),
            batched: 0,
            budget_bytes: usize::MAX,
            scratch: TrackerScratch::default(),
        }
    }

    pub fn set_budget(&mut self, bytes: usize) {
        self.budget_bytes = bytes;
        self.tracker.set_budget(bytes);
    }

    pub fn analyse(&mut self, step: Range<CaptureTime>, sightings: &[Sighting]) {
        self.analyse_by(
            |tracker, scratch, step, slices, out| tracker.analyse(scratch, step, slices, out),
            step,
            sightings,
        );
    }

    pub fn analyse_late(&mut self, step: Range<CaptureTime>, sightings: &[Sighting]) {
        self.analyse_by(
            |tracker, scratch, step, slices, out| tracker.analyse_late(scratch, step, slices, out),
            step,
            sightings,
        );
    }

    fn analyse_by(&mut self, analyse: Analysis, step: Range<CaptureTime>, sightings: &[Sighting]) {
        let mut by_tap: BTreeMap<TapId, Vec<Packet>> = BTreeMap::new();
        sightings.iter().for_each(|&(tap, packet)| by_tap.entry(tap).or_default().push(packet));
        let mut encoder = Encoder::default();
        let encoded: Vec<_> = by_tap
            .iter()
            .map(|(&tap, packets)| (tap, encoder.encode(packets, step.start).to_vec()))
            .collect();
        let slices: Vec<_> = encoded.iter().map(|(tap, bytes)| (*tap, &bytes[..])).collect();
        let out = &mut Collect(&mut self.records, &mut self.sums, &mut self.batched);
        analyse(&mut self.tracker, &mut self.scratch, step, &slices, out);
        assert!(self.tracker.memory_bytes() <= self.budget_bytes);
    }

    /// Analyses in steps of 100 ms, and commits after each.
    pub fn feed(&mut self, sightings: &[Sighting]) {
        for (step, sightings) in steps(sightings, 100 * MS) {
            self.analyse(step.clone(), sightings);
            self.commit(step.end);
        }
    }

    pub fn advance(&mut self, horizon: CaptureTime) {
        self.tracker.advance(horizon, &mut Collect(&mut self.records, &mut self.sums, &mut self.batched));
        assert!(self.tracker.memory_bytes() <= self.budget_bytes);
    }

    pub fn commit(&mut self, horizon: CaptureTime) {
        self.advance(horizon);
        let mut delta = Vec::new();
        self.tracker.take_delta(&mut delta);
        self.deltas.push_back((horizon, delta));
        self.deltas.retain(|(taken, _)| *taken >= self.schedule.silent_before(horizon));
    }

    /// Replaces the tracker by one restored from the deltas. Call it right after a commit.
    pub fn fail_over(&mut self) {
        let deltas: Vec<&[u8]> = self.deltas.iter().map(|(_, delta)| &delta[..]).collect();
        let restored = Tracker::restore(self.schedule.clone(), HASH_KEY, &deltas).unwrap();
        assert_eq!(restored.stats(), self.tracker.stats());
        self.tracker = restored;
        self.tracker.set_budget(self.budget_bytes);
    }

    pub fn finish(&mut self, end: CaptureTime) -> Vec<Record> {
        self.tracker.finish(end, &mut Collect(&mut self.records, &mut self.sums, &mut self.batched));
        std::mem::take(&mut self.records)
    }
}

/// A run's rules, and everything about it that must not change its records.
#[derive(Clone, Debug)]
pub struct Plan {
    pub rules: Rules,
    pub step: Micros,
    pub shards: u16,
    /// The chances, after each step, of an advance, of a commit, and of a failover after that commit.
    pub chances: [f64; 3],
    /// How long before it begins an outage is declared.
    pub notice: Micros,
    pub budget_bytes: usize,
    /// Later timeouts, each from a time between steps.
    pub changes: Vec<Period>,
    pub seed: u64,
}

impl Plan {
    pub fn random(rng: &mut StdRng) -> Plan {
        Plan {
            rules: RULES,
            step: *[7 * MS, 100 * MS, 250 * MS, 333_333 * MICROSECOND, IDLE, 7_000 * MS].choose(rng).unwrap(),
            shards: rng.random_range(1..4),
            chances: [rng.random(), rng.random(), rng.random::<f64>().powi(3)],
            notice: *[Micros::ZERO, 500 * MS, 100_000 * MS].choose(rng).unwrap(),
            budget_bytes: usize::MAX,
            changes: Vec::new(),
            seed: rng.random(),
        }
    }

    /// The records in the order in which they came out, shard after shard.
    pub fn run(
        &self,
        sightings: &[Sighting],
        outages: &[(TapId, Range<CaptureTime>)],
        end: CaptureTime,
    ) -> Vec<Record> {
        self.run_booking(sightings, outages, end).0
    }

    /// The records, and the bookings, which must add up to them.
    pub fn run_booking(
        &self,
        sightings: &[Sighting],
        outages: &[(TapId, Range<CaptureTime>)],
        end: CaptureTime,
    ) -> (Vec<Record>, Sums) {
        let (records, sums) = self.run_unchecked(sightings, outages, end);
        let of_records = Sums::of(&records);
        assert_eq!(sums.totals(), of_records.totals(), "{self:?}");
        if outages.is_empty() && self.budget_bytes == usize::MAX {
            let kinds = ["unanswered", "half_open", "symmetric", "asymmetric", "one_way", "no_reply"];
            let counts = |sums: &Sums| kinds.map(|what| sums.sum(what, |_| true));
            assert_eq!(counts(&sums), counts(&of_records), "{self:?}");
        }
        (records, sums)
    }

    pub fn run_unchecked(
        &self,
        sightings: &[Sighting],
        outages: &[(TapId, Range<CaptureTime>)],
        end: CaptureTime,
    ) -> (Vec<Record>, Sums) {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let sharding = Sharding::new(HASH_KEY, self.shards);
        let (mut records, mut sums) = (Vec::new(), Sums::default());
        let mut schedule = Schedule::from(self.rules);
        self.changes.iter().for_each(|&period| schedule.change(period));
        for number in 0..self.shards {
            let own: Vec<_> = sightings
                .iter()
                .copied()
                .filter(|(_, packet)| sharding.shard_of(&packet.key) == number)
                .collect();
            let mut shard = Shard::with_rules(schedule.clone());
            shard.set_budget(self.budget_bytes);
            let mut undeclared = outages.to_vec();
            let mut declare = |shard: &mut Shard, before: CaptureTime| {
                for (tap, outage) in
                    undeclared.extract_if(.., |(_, outage)| outage.start < before + self.notice)
                {
                    shard.tracker.declare_gap(tap, outage);
                }
            };
            for (step, sightings) in steps(&own, self.step) {
                let step = step.start..step.end.min(end);
                declare(&mut shard, step.end);
                shard.analyse(step.clone(), sightings);
                let [advances, commits, fails] = self.chances.map(|chance| rng.random_bool(chance));
                if advances {
                    shard.advance(step.end);
                }
                if commits {
                    // Now and then the horizon is a little behind what has been analysed.
                    let is_change = schedule.period_around(step.start).start == step.start;
                    shard.commit(if advances || rng.random() || is_change { step.end } else { step.start });
                    if fails {
                        shard.fail_over();
                    }
                }
            }
            declare(&mut shard, end);
            records.extend(shard.finish(end));
            sums.merge(&shard.sums);
        }
        (records, sums)
    }
}

/// The steps that have packets.
pub fn steps(
    sightings: &[Sighting],
    step_length: Micros,
) -> impl Iterator<Item = (Range<CaptureTime>, &[Sighting])> {
    let start = move |(_, packet): &Sighting| Grid::new(step_length).floor(packet.segment.time);
    sightings
        .chunk_by(move |a, b| start(a) == start(b))
        .map(move |step| (start(&step[0])..start(&step[0]) + step_length, step))
}

pub fn end_of(sightings: &[Sighting]) -> CaptureTime {
    sightings.last().map_or(CaptureTime::ZERO, |(_, packet)| packet.segment.time + MICROSECOND)
}

pub fn sorted(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by_key(|r| {
        (r.client, r.server, r.first_seen, r.client_isn, r.c2s.first_seq, r.s2c.first_seq, r.last_seen)
    });
    records
}

pub fn sightings_in(records: &[Record]) -> usize {
    records.iter().map(|record| (record.c2s.sightings + record.s2c.sightings) as usize).sum()
}

#[track_caller]
pub fn assert_same(found: &[Record], expected: &[Record], context: impl std::fmt::Debug) {
    found.iter().zip(expected).for_each(|(found, expected)| assert_eq!(found, expected, "{context:?}"));
    assert_eq!(found.len(), expected.len(), "{context:?}");
}
