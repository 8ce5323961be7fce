//! Makes every tap's packets again, to learn what the records must hold.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crosstap_analyze::{Analysis, AnalysisSettings, TapInput};
use crosstap_conntrack::Schedule;
use crosstap_export::decode_records;
use crosstap_packet::{FlowKey, Packet, Parser, Segment, TapId};
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_record::Record;
use crosstap_sink::Sink;
use crosstap_slice::{Grid, Slice, runs};
use crosstap_timing::CaptureTime;
use crosstap_traffic::Block;
use crosstap_verify::{LateTaps, PacketTimes, Summaries};

use super::acks::{Sent, SliceId, name};
use super::excuses::Excuses;
use super::verdict::{Check, Verdict};
use crate::evidence::Evidence;

/// Enough that the fault-free run never evicts.
const REFERENCE_MEMORY_BYTES: usize = 16 << 30;

/// Sightings and then their bytes, from a key's low endpoint and then from its high one.
pub type Sightings = [u64; 4];

#[derive(Default)]
pub struct ExpectedSightings {
    /// The packets that were acknowledged.
    pub least: Sightings,
    /// Those, and the packets of an agent that died before it heard their answer.
    pub most: Sightings,
    /// The key may have been open in a shard that an operator abandoned.
    pub abandoned: bool,
}

pub struct Expected {
    pub schedule: Schedule,
    pub owed: HashMap<FlowKey, ExpectedSightings>,
    /// By shard and tap, in order: for each slice that lost packets, the time of one of them.
    pub lost: BTreeMap<(u16, TapId), Vec<CaptureTime>>,
    /// The same for the slices that a paused shard refused.
    pub paused: BTreeMap<(u16, TapId), Vec<CaptureTime>>,
    /// The records and summaries of the fault-free run.
    pub reference: Vec<Record>,
    pub summaries: Summaries,
    /// Of the acknowledged packets.
    pub packet_times: PacketTimes,
    pub late: LateTaps,
}

impl Expected {
    pub fn regenerate(
        evidence: &Evidence,
        slices: &HashMap<SliceId, Sent>,
        excuses: &Excuses,
        verdict: &mut Verdict,
    ) -> anyhow::Result<Expected> {
        let mut expected = Expected {
            schedule: evidence.schedule(),
            owed: HashMap::new(),
            lost: BTreeMap::new(),
            paused: BTreeMap::new(),
            reference: Vec::new(),
            summaries: Summaries::default(),
            packet_times: PacketTimes::default(),
            late: excuses.late_taps(evidence.schedule()),
        };
        let mut unseen = slices.clone();
        let mut declared = Vec::new();
        let mut spooled: HashMap<_, Vec<_>> = HashMap::new();
        evidence.spooled.iter().for_each(|one| spooled.entry(SliceId::of(one)).or_default().push(&one.slice));
        for (tap, name) in (0..).zip(evidence.traffic.tap_names()) {
            let declared_times = declared_range(evidence, tap, slices, excuses);
            for_each_slice(evidence, tap, |id, packets| {
                let sent = unseen.remove(&id);
                for slice in spooled.remove(&id).unwrap_or_default() {
                    verdict.require(
                        is_among(slice, id.step..id.step + evidence.step(), packets),
                        Check::Spool,
                        || format!("{} has other packets in the spool", self::name(evidence, id)),
                    );
                }
                if declared_times.contains(&id.step) || sent.is_some_and(|sent| sent.ack.is_none()) {
                    expected.take_slice(evidence, id, packets, sent, excuses, verdict);
                }
            });
            declared.push((tap, name, declared_times));
        }
        for id in unseen.into_keys() {
            verdict.require(false, Check::Books, || format!("{} is not in the traffic", name(evidence, id)));
        }
        let taps = declared
            .into_iter()
            .map(|(tap, name, declared_times)| reference_tap(evidence, tap, name, declared_times));
        (expected.reference, expected.summaries) =
            analyse(evidence, taps.collect(), expected.schedule.clone())?;
        Ok(expected)
    }

    fn take_slice(
        &mut self,
        evidence: &Evidence,
        id @ SliceId { tap, shard, step }: SliceId,
        packets: &[Packet],
        sent: Option<Sent>,
        excuses: &Excuses,
        verdict: &mut Verdict,
    ) {
        let (count, ack) =
            sent.map_or((0, Some(AckStatus::Dropped)), |sent| (sent.packets as usize, sent.ack));
        let fits = count == packets.len() || (count < packets.len() && sent.is_none_or(|sent| sent.lossy));
        verdict.require(fits, Check::Books, || {
            format!("{} has {count} packets, not {}", name(evidence, id), packets.len())
        });
        let is_complete = count == packets.len() && ack == Some(AckStatus::Counted);
        let span = step..step + evidence.step();
        let is_of_pause = ack == Some(AckStatus::Refused) && excuses.was_paused(shard, &span);
        let is_excused = || is_of_pause || excuses.allows_gap(tap, &span);
        verdict.require(is_complete || is_excused(), Check::PartialHasCause, || {
            format!("{} was not acknowledged, though its tap was up: {sent:?}", name(evidence, id))
        });
        // An agent that starts within a step has the step's last packets.
        let kept = if matches!(ack, None | Some(AckStatus::Counted)) { count.min(packets.len()) } else { 0 };
        let (lost, kept) = packets.split_at(packets.len() - kept);
        if let Some(packet) = lost.first() {
            let times = if is_of_pause { &mut self.paused } else { &mut self.lost };
            times.entry((shard, tap)).or_default().push(packet.segment.time);
        }
        for Packet { key, segment } in kept {
            if ack.is_some() {
                self.packet_times.add(key, segment, self.late.heard(id.tap, segment.time));
            }
            let owed = self.owed.entry(*key).or_default();
            let open = segment.time..self.schedule.deadline(segment.time);
            owed.abandoned |= excuses.allows_lost_state(shard, &open);
            let side = segment.sender as usize;
            for tally in [Some(&mut owed.most), ack.map(|_| &mut owed.least)].into_iter().flatten() {
                tally[side] += 1;
                tally[2 + side] += u64::from(segment.len);
            }
        }
    }
}

/// The records and summaries that `analyze` writes.
fn analyse(
    evidence: &Evidence,
    taps: Vec<TapInput>,
    schedule: Schedule,
) -> anyhow::Result<(Vec<Record>, Summaries)> {
    let settings = AnalysisSettings {
        rules: schedule.rules_at(CaptureTime::ZERO),
        threads: 1,
        memory_bytes: REFERENCE_MEMORY_BYTES,
    };
    let (mut analysis, dir) = (Analysis::new(taps, settings)?, tempfile::tempdir()?);
    analysis.set_schedule(schedule);
    let (address, mut labels) = (dir.path().to_string_lossy(), crosstap_verify::labels(&evidence.traffic));
    analysis.export(&address, labels.clone())?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let (mut records, mut files) = (Vec::new(), Vec::new());
    for path in runtime.block_on(Sink::open_existing(&address)?.list(""))? {
        let bytes = std::fs::read(dir.path().join(&path))?;
        match path.ends_with(".parquet") {
            true => decode_records(bytes.into(), &mut labels, |record| records.push(record))?,
            false => files.push((path, bytes)),
        }
    }
    records.sort_by_key(|record| record.first_seen);
    let summaries =
        Summaries::of(files.iter().map(|(path, bytes)| (path.as_str(), &bytes[..], CaptureTime::ZERO)));
    Ok((records, summaries.map_err(anyhow::Error::msg)?))
}

/// Whether each packet in the slice is one of `packets`, by its key, time, sequence number and length.
fn is_among(slice: &Slice, step: Range<CaptureTime>, packets: &[Packet]) -> bool {
    let mark = |segment: &Segment| (segment.time, segment.seq, segment.len);
    let mut left = HashMap::<_, Vec<_>>::new();
    for Packet { key, segment } in packets {
        left.entry((*key, segment.sender)).or_default().push(segment);
    }
    runs(&slice.bytes, step).all(|run| {
        let key = run.key;
        run.segments().all(|item| {
            let own = left.entry((key, item.sender)).or_default();
            own.iter().position(|packet| mark(packet) == mark(&item)).map(|at| own.remove(at)).is_some()
        })
    })
}

/// The time in which the cluster was meant to hear the tap.
fn declared_range(
    evidence: &Evidence,
    tap: TapId,
    slices: &HashMap<SliceId, Sent>,
    excuses: &Excuses,
) -> Range<CaptureTime> {
    let counted = slices.iter().filter(|(id, sent)| id.tap == tap && sent.ack == Some(AckStatus::Counted));
    let steps = counted.map(|(id, _)| id.step);
    let first = excuses.added.get(&tap).map(|&latest| steps.clone().fold(latest, Ord::min));
    let last = steps.max().filter(|_| excuses.retired.contains(&tap));
    first.unwrap_or(CaptureTime::ZERO)..last.map_or(CaptureTime::MAX, |last| last + evidence.step())
}

/// Cuts a tap's packets into slices without the agent's batcher.
fn for_each_slice(evidence: &Evidence, tap: TapId, mut each: impl FnMut(SliceId, &[Packet])) {
    let (mut frames, mut block, mut parser) =
        (evidence.traffic.tap(tap.into()), Block::default(), Parser::default());
    let (mut shards, mut step) = (vec![Vec::new(); evidence.config.shards.into()], CaptureTime::ZERO);
    let mut flush = |shards: &mut [Vec<Packet>], step| {
        for (shard, packets) in (0..).zip(shards).filter(|(_, packets)| !packets.is_empty()) {
            each(SliceId { tap, shard, step }, packets);
            packets.clear();
        }
    };
    while frames.fill(&mut block) {
        for frame in block.frames() {
            if frame.time >= step + evidence.step() {
                flush(&mut shards, step);
                step = Grid::new(evidence.step()).floor(frame.time);
            }
            if let Ok(packet) = parser.parse(&frame) {
                shards[usize::from(evidence.sharding.shard_of(&packet.key))].push(packet);
            }
        }
    }
    flush(&mut shards, step);
}

fn reference_tap(
    evidence: &Evidence,
    tap: TapId,
    name: String,
    declared_times: Range<CaptureTime>,
) -> TapInput {
    let (mut frames, mut block) = (evidence.traffic.tap(tap.into()), Block::default());
    TapInput::new(name, move |inlet| {
        let more = frames.fill(&mut block);
        let declared = block.frames().filter(|frame| declared_times.contains(&frame.time));
        inlet.frames(declared);
        more
    })
}
