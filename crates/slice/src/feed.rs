//! From frames to packets and batches, with every frame accounted for.

use std::num::NonZeroU16;
use std::ops::Range;

use crosstap_packet::{Frame, Marks, Parsed, Parser, Skip, SkipCounts, Stations, link_type, parse_plain};
use fearless_simd::{Simd, dispatch};
use serde::{Deserialize, Serialize};

use crate::darkness::{Activity, Darkness};
use crate::open_step::Fill;
use crate::{Batcher, Cutter, Sharding};

/// What became of a tap's frames.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ParseCounters {
    /// Frames that held a TCP segment.
    pub packets: u64,
    pub skipped: SkipCounts,
    /// The packets among `packets` that came with a stand-in for their capture time.
    pub restamped: u64,
}

impl ParseCounters {
    pub fn read(&self) -> u64 {
        self.packets + self.skipped.total()
    }

    pub fn merge(&mut self, other: &ParseCounters) {
        self.packets += other.packets;
        self.skipped.merge(&other.skipped);
        self.restamped += other.restamped;
    }
}

/// Parses one tap's frames, counts what became of them, and finds the gaps that they show.
#[derive(Default)]
struct Intake {
    parser: Parser,
    counters: ParseCounters,
    gap_us: Option<Range<u64>>,
    /// Those of the last packet.
    stations: Stations,
    /// Of the packets that came in a mirror's tunnel.
    mirrored: Option<(Darkness, Activity)>,
    /// When the host that such a tunnel leads to last had a packet of its own that did not count as a frame.
    collectors_us: u64,
}

impl Intake {
    /// Pass the place where the packet is to stay: copying a packet that has just been parsed stalls the CPU for as
    /// long as the parsing took.
    #[inline(always)]
    fn parse(&mut self, frame: &Frame, restamped: bool, packet: &mut Parsed) -> bool {
        if let Err(skip) = self.parser.walk_into(frame, packet) {
            self.counters.skipped.add(skip);
            if skip == Skip::Truncated {
                // It may be a segment of any connection.
                self.gap_us = Some(frame.time_us..frame.time_us.saturating_add(1));
            }
            return false;
        }
        self.counters.packets += 1;
        self.stations.note(frame.link_type, frame.data);
        if self.stations.are_mirrored() {
            let connection = Activity::connection(&packet.flow);
            let (darkness, activity) =
                self.mirrored.get_or_insert_with(|| (Darkness::new(), Activity::default()));
            darkness.handle_frame(frame.time_us, true, activity);
            activity.note(connection, &packet.brief, frame.time_us);
        }
        if restamped {
            self.counters.restamped += 1;
            packet.brief.add_marks(Marks::RESTAMPED);
        }
        true
    }

    #[inline(always)]
    fn add_darkness(&mut self, dark_us: Option<Range<u64>>) {
        if let Some(dark_us) = dark_us {
            self.gap_us = Some(dark_us.start..self.gap_us.take().map_or(dark_us.end, |gap_us| gap_us.end));
        }
    }

    /// The gap that the last frame has shown. It begins no earlier than the packet before that frame.
    #[inline(always)]
    fn take_gap(&mut self) -> Option<Range<u64>> {
        self.gap_us.take().and_then(|gap_us| self.after_last_packet(gap_us))
    }

    /// The batches have gone on with the collector's packets while a darkness was in doubt.
    fn after_last_packet(&self, gap_us: Range<u64>) -> Option<Range<u64>> {
        (self.collectors_us < gap_us.end).then(|| gap_us.start.max(self.collectors_us)..gap_us.end)
    }
}

/// Turns one tap's frames into batches, and watches for darkness. Push frames and advance here; finish and poll on
/// `batcher`.
pub struct Feed<C = Batcher> {
    intake: Intake,
    darkness: Darkness,
    /// False if the capture leaves out the frames that its own host sends.
    pub may_have_hosts_frames: bool,
    pub batcher: C,
}

impl Feed {
    pub fn new(sharding: Sharding, step_us: u64) -> Feed {
        Feed::with(Batcher::new(sharding, step_us))
    }

    /// Says that every frame before `now_us` has been pushed. The batches stop short of a silence that may
    /// yet turn out to be darkness. Returns whether the tap is dark.
    pub fn advance(&mut self, now_us: u64) -> bool {
        let (watermark_us, dark_us) = self.darkness.at(now_us, self.batcher.open_step().sorter.activity());
        let gap_us = dark_us.clone().and_then(|dark_us| self.intake.after_last_packet(dark_us));
        gap_us.into_iter().for_each(|gap_us| self.batcher.add_gap(gap_us));
        self.batcher.advance(watermark_us);
        dark_us.is_some()
    }

    /// Says whether the tap was busy before this feed began. Its first traffic then need not last to be busy.
    pub fn set_was_busy(&mut self, was_busy: bool) {
        self.darkness.was_busy = was_busy;
    }

    /// Whether a silence after the last frame is darkness.
    pub fn is_busy(&mut self) -> bool {
        self.darkness.is_busy(self.batcher.open_step().sorter.activity())
    }

    /// The time of the first frame that showed the mirror to work.
    pub fn first_frame_us(&self) -> Option<u64> {
        self.darkness.first_frame_us
    }

    /// The time of the last such frame, or zero.
    pub fn last_frame_us(&self) -> u64 {
        self.darkness.last_frame_us
    }
}

impl<C: Cutter> Feed<C> {
    pub fn with(batcher: C) -> Feed<C> {
        Feed { intake: Intake::default(), darkness: Darkness::new(), may_have_hosts_frames: true, batcher }
    }

    /// `restamped` says that the frame's time is a stand-in.
    #[inline(always)]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        if restamped {
            self.push_other(*frame, true, &mut |_, _| ())
        } else {
            self.push_all(std::iter::once(*frame))
        }
    }

    /// Takes frames that have their true times.
    #[inline(always)]
    pub fn push_all<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        self.push_all_showing(frames, |_, _| ());
    }

    /// The same, and it shows `each` every packet with its frame's time.
    #[inline(always)]
    pub fn push_all_showing<'f>(
        &mut self,
        frames: impl Iterator<Item = Frame<'f>>,
        each: impl FnMut(&Parsed, u64),
    ) {
        dispatch!(self.batcher.open_step().sorter.level, simd => self.push_with(simd, frames, each));
    }

    /// Plain frames that come in order, in the open window and after no silence, go through a loop that keeps all it
    /// needs in registers.
    #[inline(always)]
    fn push_with<'f, S: Simd>(
        &mut self,
        simd: S,
        mut frames: impl Iterator<Item = Frame<'f>>,
        mut each: impl FnMut(&Parsed, u64),
    ) {
        loop {
            let (open_us, origin_us, places) = self.batcher.open_step().free_places();
            let is_plain = !self.intake.stations.are_mirrored();
            let routine =
                self.darkness.routine().filter(|&(last_us, _)| is_plain && last_us >= open_us.start);
            let (mut last_us, pause_us, end_us) =
                routine.map_or((0, 0, 0), |(last_us, pause_us)| (last_us, pause_us, open_us.end));
            let (first_us, mut free) = (last_us, places.iter_mut());
            let (mut place, mut last_packet) = (free.next(), &[][..]);
            let interruption = loop {
                let Some(out) = &mut place else { break None };
                let Some(frame) = frames.next() else { break Some(None) };
                let is_routine = frame.time_us.wrapping_sub(last_us) <= pause_us && frame.time_us < end_us;
                let time = frame.time_us.wrapping_sub(origin_us) as u32;
                match if is_routine { parse_plain(simd, &frame, time, out) } else { None } {
                    Some(Ok(())) => (place, last_packet) = (free.next(), frame.data),
                    Some(Err(skip)) => self.intake.counters.skipped.add(skip),
                    None => {
                        std::hint::cold_path();
                        break Some(Some(frame));
                    }
                }
                last_us = frame.time_us;
            };
            self.intake.stations.note(link_type::ETHERNET, last_packet);
            let left = free.len() + usize::from(place.is_some());
            let taken = places.len() - left;
            if last_us > first_us {
                self.darkness.pass_frames(last_us);
            }
            for packet in &places[..taken] {
                each(packet, origin_us.wrapping_add(packet.brief.time.into()));
            }
            if let Some(last) = places[..taken].last() {
                let last_us = origin_us.wrapping_add(last.brief.time.into());
                self.intake.counters.packets += taken as u64;
                self.batcher.open_step().accept_many(taken, last_us);
            }
            match interruption {
                Some(Some(frame)) => self.push_other(frame, false, &mut each),
                Some(None) => return,
                None => {}
            }
        }
    }

    #[inline(always)]
    fn push_other(
        &mut self,
        Frame { time_us, link_type, wire_len, data }: Frame,
        restamped: bool,
        each: &mut impl FnMut(&Parsed, u64),
    ) {
        self.push_fields(time_us, link_type, wire_len, data, restamped, each);
    }

    #[inline(never)]
    fn push_fields(
        &mut self,
        time_us: u64,
        link_type: u16,
        wire_len: u32,
        data: &[u8],
        restamped: bool,
        each: &mut impl FnMut(&Parsed, u64),
    ) {
        if self.is_beside_busy_mirror(&Frame { time_us, link_type, wire_len, data })
            || !self.darkness.pass_frame(time_us)
        {
            if let Some(packet) = self.parse_slowly(time_us, link_type, wire_len, data, restamped) {
                each(&packet, time_us);
                self.batcher.push_parsed(&packet, time_us);
            }
        } else if self.intake.parse(
            &Frame { time_us, link_type, wire_len, data },
            restamped,
            self.batcher.next_place(),
        ) {
            each(self.batcher.next_place(), time_us);
            self.batcher.accept(time_us);
        } else {
            self.declare_shown_gap();
        }
    }

    /// Takes a frame that offload has merged, and counts each of its segments as a frame of its own.
    pub fn push_merged(&mut self, frame: &Frame, restamped: bool, segment_len: NonZeroU16) {
        let &Frame { time_us, link_type, wire_len, data } = frame;
        let Some(parsed) = self.parse_slowly(time_us, link_type, wire_len, data, restamped) else { return };
        for (packet, index) in parsed.packet(time_us).split(segment_len).zip(0..) {
            self.intake.counters.packets += u64::from(index > 0);
            self.intake.counters.restamped += u64::from(index > 0 && restamped);
            let place = self.batcher.next_place();
            place.flow = parsed.flow;
            place.set_segment(&packet.segment);
            self.batcher.accept(time_us);
        }
    }

    /// Passing the fields one by one lets the caller keep the frame in registers.
    #[inline(never)]
    fn parse_slowly(
        &mut self,
        time_us: u64,
        link_type: u16,
        wire_len: u32,
        data: &[u8],
        restamped: bool,
    ) -> Option<Parsed> {
        let mut parsed = Parsed::default();
        let frame = Frame { time_us, link_type, wire_len, data };
        let (is_collectors, stations) = (self.is_beside_busy_mirror(&frame), self.intake.stations);
        let is_packet = self.intake.parse(&frame, restamped, &mut parsed);
        if is_collectors {
            self.intake.stations = stations;
        }
        if is_collectors || !self.darkness.pass_frame(time_us) {
            let activity = self.batcher.open_step().sorter.activity();
            let dark_us = if is_collectors
                || (!is_packet && self.may_have_hosts_frames && frame.may_be_hosts_own(&self.intake.stations))
            {
                // It shows that time has passed, but not that the mirror works.
                self.darkness.at(time_us, activity).1
            } else {
                self.darkness.handle_frame(time_us, is_packet, activity)
            };
            self.intake.add_darkness(dark_us);
        }
        self.declare_shown_gap();
        if is_collectors && is_packet {
            self.intake.collectors_us = time_us;
        }
        is_packet.then_some(parsed)
    }

    /// Whether it is TCP of the host that a mirror is tunnelled to, and the mirror was steady and busy by itself at the
    /// last frame. It then says nothing of the mirror.
    #[inline(always)]
    fn is_beside_busy_mirror(&self, frame: &Frame) -> bool {
        self.intake.stations.are_mirrored()
            && self.intake.stations.is_collectors_tcp(frame)
            && self
                .intake
                .mirrored
                .as_ref()
                .is_some_and(|(own, activity)| own.is_busy(activity) && self.darkness.is_busy(activity))
    }

    #[inline(always)]
    fn declare_shown_gap(&mut self) {
        self.intake.take_gap().into_iter().for_each(|gap_us| self.batcher.add_gap(gap_us));
    }

    pub fn counters_mut(&mut self) -> &mut ParseCounters {
        &mut self.intake.counters
    }

    pub fn counters(&self) -> &ParseCounters {
        &self.intake.counters
    }
}
