//! Speed and commit traffic on generated traffic. Figures cover the time after `--warm-up`.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use bytesize::ByteSize;
use crosstap_conntrack::{Rules, Tracker, TrackerOutput, TrackerScratch};
use crosstap_export::{Exporter, Labels, Nats, PrefixGroups};
use crosstap_feed::{FeedBuilder, Round};
use crosstap_packet::TapId;
use crosstap_record::{Booking, Ending, Handshake, LinkBooking, PartialReason, Record, RecordBatch};
use crosstap_slice::{Batch, Sharding, Slice};
use crosstap_timing::{CaptureTime, Micros};
use crosstap_traffic::{Block, Profile, Traffic};

use crate::{Cost, HASH_KEY, RULES};

#[derive(clap::Args)]
pub struct Args {
    /// Full load has 1,024 shards, so `scale` times 1,024 shards are as full as real ones.
    profile: Profile,
    #[arg(long, default_value_t = 8)]
    shards: u16,
    /// Each interval gets its own set of trackers.
    #[arg(long, value_delimiter = ',', default_value = "2s", value_parser = humantime::parse_duration)]
    commit: Vec<Duration>,
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    step: Duration,
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    resume_window: Duration,
    /// Per shard.
    #[arg(long)]
    budget: Option<ByteSize>,
    // Brings the figure closer to a worker's whole cost. Off, so that the tracker is timed alone. Turn it on
    // to time the encoders. It only picks what is timed, so no gain was measured. See
    // journal/parquet-encoding.md.
    /// Encodes the records and the summaries too, as a worker does.
    #[arg(long)]
    export: bool,
    /// Does not declare the profile's NATs, which shows what declaring them costs.
    #[arg(long)]
    undeclared: bool,
    /// One site of seven is cut off for this long after the warm-up. Its packets then come late, four steps with each.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    cut: Duration,
    /// Writes the first shard's last deltas into this directory.
    #[arg(long)]
    dump: Option<PathBuf>,
    /// Threads that generate and encode the traffic. Their time is not counted.
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

type StepSlices = Vec<(TapId, Slice)>;

const SITES: usize = 7;

/// What the taps of the site that is cut off have yet to send, or send late with a step.
#[derive(Default)]
struct Backlog {
    owed: VecDeque<(Range<CaptureTime>, StepSlices)>,
    late: Vec<(Range<CaptureTime>, StepSlices)>,
    debts: Vec<(TapId, CaptureTime)>,
    late_packets: u64,
}

impl Backlog {
    fn step(&mut self, args: &Args, step: Range<CaptureTime>, slices: &mut StepSlices) {
        let cut_from = args.profile.start() + Micros::from_duration(args.warm_up);
        let is_cut = (cut_from..cut_from + Micros::from_duration(args.cut)).contains(&step.start);
        self.late = self.owed.drain(..if is_cut { 0 } else { self.owed.len().min(4) }).collect();
        self.late_packets += self.late.iter().map(|(_, slices)| packets_in(slices)).sum::<u64>();
        if is_cut || !self.owed.is_empty() {
            self.owed
                .push_back((step, slices.extract_if(.., |own| usize::from(own.0) % SITES == 0).collect()));
        }
        let taps = (0..args.profile.taps() as TapId).step_by(SITES);
        self.debts = taps.filter_map(|tap| Some((tap, self.owed.front()?.0.start))).collect();
    }
}

fn packets_in(slices: &StepSlices) -> u64 {
    slices.iter().map(|(_, slice)| u64::from(slice.packets)).sum()
}

fn of_shard(slices: &StepSlices, shard: usize) -> Vec<(TapId, &[u8])> {
    let own = slices.iter().filter(|(_, slice)| usize::from(slice.shard) == shard);
    own.map(|(tap, slice)| (*tap, &slice.bytes[..])).collect()
}

pub fn run(args: &Args) {
    let step = Micros::from_duration(args.step);
    let first = crosstap_slice::Grid::new(step).floor(args.profile.start());
    let starts: Vec<CaptureTime> = first.steps_until(args.profile.end(), step).collect();
    let feeds: Vec<_> = (0..args.threads).map(|thread| generate(args, thread, starts.clone())).collect();
    let mut nodes: Vec<_> = args.commit.iter().map(|&interval| Node::new(args, interval)).collect();
    let mut scratch = TrackerScratch::default();
    let (mut packets, mut warm_packets, mut backlog) = (0, 0, Backlog::default());
    for &start in &starts {
        if start - first == Micros::from_duration(args.warm_up) {
            warm_packets = packets;
            nodes.iter_mut().for_each(|node| node.totals = Totals::default());
        }
        let mut slices: StepSlices = feeds.iter().flat_map(|feed| feed.recv().unwrap()).collect();
        slices.sort_by_key(|(tap, slice)| (slice.shard, *tap));
        packets += packets_in(&slices);
        backlog.step(args, start..start + step, &mut slices);
        for node in &mut nodes {
            node.step(&mut scratch, start..start + step, &slices, &backlog);
        }
    }
    let seconds = (args.profile.duration() - args.warm_up).as_secs_f64();
    println!(
        "{} packets in {seconds} s; scratch {}",
        packets - warm_packets,
        ByteSize(scratch.memory_bytes() as u64)
    );
    if !args.cut.is_zero() {
        println!("{} of them late", backlog.late_packets);
    }
    let trackers = || nodes.iter().flat_map(|node| &node.shards).map(|shard| &shard.tracker);
    println!(
        "{} half-open and {} established in {} B counted",
        trackers().map(|tracker| tracker.stats().half_open).sum::<u64>(),
        trackers().map(|tracker| tracker.stats().established).sum::<u64>(),
        trackers().map(Tracker::memory_bytes).sum::<usize>(),
    );
    for mut node in nodes {
        node.report((packets - warm_packets) as f64, seconds);
        if let Some(dir) = &args.dump {
            for (taken, delta) in &node.shards[0].deltas {
                std::fs::write(
                    dir.join(format!("{}ms-{}", node.commit.as_millis(), taken.as_micros())),
                    delta,
                )
                .unwrap();
            }
        }
        for shard in &mut node.shards {
            let mut out =
                Export { totals: &mut node.totals, sightings: &mut node.sightings, exporter: &mut None };
            shard.tracker.finish(CaptureTime::MAX, &mut out);
        }
        assert_eq!(node.sightings, packets, "every packet is in one record");
    }
}

/// Starts a thread that sends its share of the taps' slices, a step at a time.
fn generate(args: &Args, thread: usize, starts: Vec<CaptureTime>) -> Receiver<StepSlices> {
    let (sender, receiver) = sync_channel(4);
    let (profile, threads, step_length) =
        (args.profile.clone(), args.threads, Micros::from_duration(args.step));
    let sharding = Sharding::new(HASH_KEY, args.shards);
    std::thread::spawn(move || {
        let traffic = Traffic::new(&profile);
        let mut taps: Vec<_> = (thread..profile.taps())
            .step_by(threads)
            .map(|tap| {
                (
                    tap as TapId,
                    traffic.tap(tap),
                    FeedBuilder::new(sharding.clone(), step_length),
                    CaptureTime::ZERO,
                )
            })
            .collect();
        let (mut block, mut batches) = (Block::default(), Vec::new());
        let mut ready: Vec<StepSlices> = vec![Vec::new(); starts.len()];
        for (step, start) in starts.iter().enumerate() {
            for (tap, source, feed, sealed) in &mut taps {
                while *sealed < *start + step_length {
                    let block = source.fill(&mut block).then_some(&block);
                    *sealed = block.map_or(CaptureTime::MAX, Block::watermark);
                    run_tap(feed, block, &mut batches);
                }
                for batch in batches.drain(..) {
                    let start = batch.step(step_length).start;
                    for slice in batch.slices {
                        ready[((start - starts[0]) / step_length) as usize].push((*tap, slice));
                    }
                }
            }
            sender.send(std::mem::take(&mut ready[step])).unwrap();
        }
    });
    receiver
}

/// `None` ends the feed. `.ci/count-instructions.py` finds this function by its name, and [`Node::step`] too.
#[inline(never)]
fn run_tap(feed: &mut FeedBuilder, block: Option<&Block>, batches: &mut Vec<Batch>) {
    match block {
        Some(block) => {
            feed.handle_round(Round::plain(block.frames()));
            feed.skip_to(block.watermark());
        }
        None => batches.extend(feed.finish()),
    }
    batches.extend(std::iter::from_fn(|| feed.poll_batch()));
}

struct Node {
    rules: Rules,
    commit: Micros,
    shards: Vec<Shard>,
    exporter: Option<Exporter>,
    sightings: u64,
    totals: Totals,
}

struct Export<'a> {
    totals: &'a mut Totals,
    sightings: &'a mut u64,
    exporter: &'a mut Option<Exporter>,
}

impl TrackerOutput for Export<'_> {
    fn write(&mut self, batch: &RecordBatch) {
        let sides = batch.narrow().iter().flat_map(|row| row.shape.sides);
        *self.sightings += sides.map(|side| u64::from(side.sightings)).sum::<u64>();
        *self.sightings += batch.wide().iter().map(sightings).sum::<u64>();
        self.totals.records += batch.narrow().len() as u64;
        batch.wide().iter().for_each(|record| self.totals.count(record));
        self.exporter.iter_mut().for_each(|exporter| exporter.write(batch));
    }

    fn book(&mut self, booking: &Booking) {
        self.exporter.iter_mut().for_each(|exporter| exporter.book(booking));
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.exporter.iter_mut().for_each(|exporter| exporter.book_links(booking));
    }
}

struct Shard {
    tracker: Tracker,
    /// Kept for the first shard only, to time its restore.
    deltas: VecDeque<(CaptureTime, Vec<u8>)>,
}

#[derive(Default)]
struct Totals {
    analyse: Cost,
    advance: Cost,
    delta: Cost,
    cut: Cost,
    file_bytes: usize,
    delta_bytes: usize,
    /// Of all shards' deltas in one commit.
    most_delta_bytes: usize,
    estimated_bytes: usize,
    peak_bytes: usize,
    records: u64,
    evicted: u64,
    evicted_established: u64,
    after_eviction: u64,
    established_after_eviction: u64,
    established: u64,
}

impl Totals {
    fn count(&mut self, record: &Record) {
        let is_established =
            !matches!(record.handshake, Handshake::Unanswered | Handshake::HalfOpen | Handshake::Refused);
        let is_evicted = record.ending == Ending::Evicted;
        let is_after = record.partial_reasons.contains(PartialReason::AfterEviction);
        self.records += 1;
        self.established += u64::from(is_established);
        self.evicted += u64::from(is_evicted);
        self.evicted_established += u64::from(is_evicted && is_established);
        self.after_eviction += u64::from(is_after);
        self.established_after_eviction += u64::from(is_after && is_established);
    }
}

fn sightings(record: &Record) -> u64 {
    record.c2s.sightings + record.s2c.sightings
}

impl Node {
    fn new(args: &Args, commit: Duration) -> Node {
        let rules = Rules { resume_window: Micros::from_duration(args.resume_window), ..RULES };
        let shards = (0..args.shards).map(|shard| {
            let mut tracker = Tracker::new(rules, HASH_KEY);
            tracker.keep_deltas();
            tracker.stagger_deltas(shard);
            tracker.set_budget(args.budget.map_or(usize::MAX, |budget| budget.as_u64() as usize));
            Shard { tracker, deltas: VecDeque::new() }
        });
        let traffic = Traffic::new(&args.profile);
        let taps = traffic
            .tap_names()
            .into_iter()
            .zip(0..)
            .map(|(name, tap)| (name, format!("site{}", tap % SITES)));
        let nats = Nats::new(if args.undeclared { Vec::new() } else { traffic.nats() });
        Node {
            exporter: args.export.then(|| {
                Exporter::new(Labels::new(taps.collect(), PrefixGroups::default().with_nats(nats)).into())
            }),
            rules,
            commit: Micros::from_duration(commit),
            shards: shards.collect(),
            sightings: 0,
            totals: Totals::default(),
        }
    }

    #[inline(never)]
    fn step(
        &mut self,
        scratch: &mut TrackerScratch,
        step: Range<CaptureTime>,
        slices: &StepSlices,
        backlog: &Backlog,
    ) {
        let totals = &mut self.totals;
        let [mut analyse, mut advance] = [&mut totals.analyse, &mut totals.advance].map(std::mem::take);
        let (mut delta, earlier_bytes) = (Vec::new(), totals.delta_bytes);
        for (number, Shard { tracker, deltas }) in self.shards.iter_mut().enumerate() {
            let own = of_shard(slices, number);
            let mut out = Export { totals, sightings: &mut self.sightings, exporter: &mut self.exporter };
            for (step, slices) in &backlog.late {
                analyse
                    .add(|| tracker.analyse_late(scratch, step.clone(), &of_shard(slices, number), &mut out));
            }
            tracker.set_owed(&backlog.debts);
            analyse.add(|| tracker.analyse(scratch, step.clone(), &own, &mut out));
            advance.add(|| tracker.advance(step.end, &mut out));
            totals.peak_bytes = totals.peak_bytes.max(tracker.memory_bytes());
            if step.end.is_multiple_of(self.commit) {
                delta.clear();
                totals.estimated_bytes += tracker.delta_bytes_estimate();
                totals.delta.add(|| tracker.take_delta(&mut delta));
                totals.delta_bytes += delta.len();
                if number == 0 {
                    deltas.push_back((step.end, delta.clone()));
                    deltas.retain(|(taken, _)| *taken + RULES.idle_timeout > step.end);
                }
            }
        }
        if let Some(exporter) = self.exporter.as_mut().filter(|_| step.end.is_multiple_of(self.commit)) {
            let files = totals.cut.add(|| crosstap_export::seal("load", vec![exporter.cut()]));
            totals.file_bytes += files.iter().map(|file| file.bytes.len()).sum::<usize>();
        }
        totals.most_delta_bytes = totals.most_delta_bytes.max(totals.delta_bytes - earlier_bytes);
        (totals.analyse, totals.advance) = (analyse, advance);
    }

    fn report(&self, packets: f64, seconds: f64) {
        let Totals { analyse, advance, delta, cut, records, .. } = &self.totals;
        let shards = self.shards.len() as f64;
        let total_ns = (analyse.total_ns + advance.total_ns + delta.total_ns + cut.total_ns) as f64;
        println!("commit every {} ms", self.commit.as_millis());
        println!("  {:.1} ns a packet, {:.0} ns a record", total_ns / packets, total_ns / *records as f64);
        for (name, cost) in [("analyse", analyse), ("advance", advance), ("delta", delta), ("files", cut)] {
            let (ns, worst_ms) = (cost.total_ns as f64, cost.worst_ns as f64 / 1e6);
            println!(
                "    {name}: {:.1} ns a packet, {:.0} ns a record, worst call {worst_ms:.1} ms",
                ns / packets,
                ns / *records as f64
            );
        }
        let bytes = self.totals.delta_bytes as f64;
        println!(
            "  deltas: {:.2} MB/s a shard, {:.2} B a packet, {:.0} B a record; estimate {:.2} of that",
            bytes / seconds / shards / 1e6,
            bytes / packets,
            bytes / *records as f64,
            self.totals.estimated_bytes as f64 / bytes,
        );
        let mean_bytes = bytes / seconds * self.commit.as_secs_f64();
        println!(
            "  the largest commit has {:.2} times the mean",
            self.totals.most_delta_bytes as f64 / mean_bytes
        );
        println!("  files: {:.2} B a packet", self.totals.file_bytes as f64 / packets);
        let first = &self.shards[0];
        let deltas: Vec<&[u8]> = first.deltas.iter().map(|(_, delta)| &delta[..]).collect();
        let mut restore = Cost::default();
        restore.add(|| Tracker::restore(self.rules, HASH_KEY, &deltas).unwrap());
        println!(
            "  first shard: {:?} in {} B (peak of any: {} B); restore of {:.1} MB takes {:.0} ms",
            first.tracker.stats(),
            first.tracker.memory_bytes(),
            self.totals.peak_bytes,
            deltas.iter().map(|delta| delta.len()).sum::<usize>() as f64 / 1e6,
            restore.total_ns as f64 / 1e6,
        );
        let Totals {
            established,
            evicted,
            evicted_established,
            after_eviction,
            established_after_eviction,
            ..
        } = self.totals;
        println!(
            "  records (of them established): {records} ({established}), evicted {evicted} ({evicted_established}), \
             after eviction {after_eviction} ({established_after_eviction})"
        );
    }
}
