//! From frames to packets and batches, with every frame accounted for.

mod ahead;
mod mirror_order;
mod switch_clock;
mod tunnel_watch;

use std::num::NonZeroU16;
use std::ops::Range;

use crosstap_packet::{
    BusiestTunnels, Erspan, Frame, Parsed, Parser, Skip, SkipCounts, Stations, Wrapping, tunnel_ends,
};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use fearless_simd::{Simd, dispatch};
use serde::{Deserialize, Serialize};

pub use self::ahead::{ParsedAhead, PlainStretch};
use self::mirror_order::{HeldPacket, MirrorOrder};
use self::tunnel_watch::TunnelWatch;
use crate::darkness::Darkness;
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
    /// Where the frames that were skipped as [`Skip::Tunnel`] came from.
    pub unnamed: BusiestTunnels,
}

impl ParseCounters {
    pub fn read(&self) -> u64 {
        self.packets + self.skipped.total()
    }

    pub fn merge(&mut self, other: &ParseCounters) {
        self.packets += other.packets;
        self.skipped.merge(&other.skipped);
        self.restamped += other.restamped;
        self.unnamed.merge(&other.unnamed);
    }
}

/// Turns one tap's frames into batches, and watches for darkness. Push frames and advance here. At the end,
/// [`flush`](Self::flush) it. Finish and poll on `batcher`.
pub struct FeedBuilder<C = Batcher> {
    parser: Parser,
    counters: ParseCounters,
    /// Those of the last packet.
    stations: Stations,
    darkness: Darkness,
    /// From the first packet that came in a tunnel.
    tunnels: Option<Box<TunnelWatch>>,
    mirror_order: MirrorOrder,
    /// False if the capture leaves out the frames that its own host sends.
    pub may_have_hosts_frames: bool,
    pub batcher: C,
}

impl FeedBuilder {
    pub fn new(sharding: Sharding, step: Micros) -> FeedBuilder {
        FeedBuilder::with(Batcher::new(sharding, step))
    }

    /// Says that every frame before `now` has been pushed. The batches stop short of a silence that may
    /// yet turn out to be darkness, and of frames that wait to be put in order. Returns whether the tap is dark.
    pub fn advance(&mut self, now: CaptureTime) -> bool {
        self.release_due(now);
        let activity = self.batcher.open_step().sorter.activity();
        let link = self.darkness.at(now, || self.darkness.is_busy(activity));
        let tunnels = self.tunnels.as_mut().map(|tunnels| tunnels.at(now));
        let (mut watermark, mut is_dark) = (self.mirror_order.released().unwrap_or(now), false);
        for (until, dark) in tunnels.into_iter().chain([link]) {
            (watermark, is_dark) = (watermark.min(until), is_dark || dark.is_some());
            self.add_gap(dark);
        }
        self.batcher.advance(watermark);
        is_dark
    }

    /// Says whether the tap was busy before this feed began. Its first traffic then need not last to be busy.
    pub fn set_was_busy(&mut self, was_busy: bool) {
        self.darkness.was_busy = was_busy;
    }

    /// Whether a silence after the last frame is darkness.
    pub fn is_busy(&mut self) -> bool {
        self.darkness.is_busy(self.batcher.open_step().sorter.activity())
            || self.tunnels.as_ref().is_some_and(|tunnels| tunnels.is_busy())
    }

    /// The time of the first frame that showed the mirror to work.
    pub fn first_frame(&self) -> Option<CaptureTime> {
        self.darkness.first_frame
    }

    /// The time of the last such frame, or zero.
    pub fn last_frame(&self) -> CaptureTime {
        self.darkness.last_frame
    }
}

impl<C: Cutter> FeedBuilder<C> {
    pub fn with(batcher: C) -> FeedBuilder<C> {
        FeedBuilder {
            parser: Parser::to_depth(0),
            counters: ParseCounters::default(),
            stations: Stations::default(),
            darkness: Darkness::new(),
            tunnels: None,
            mirror_order: MirrorOrder::default(),
            may_have_hosts_frames: true,
            batcher,
        }
    }

    /// See [`Parser::depth`]. It is zero unless set.
    pub fn set_tunnel_depth(&mut self, depth: u8) {
        self.parser.depth = depth;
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

    /// As [`push_all`](Self::push_all), and it shows `each` every packet with its frame's time.
    #[inline(always)]
    pub fn push_all_showing<'f>(
        &mut self,
        frames: impl Iterator<Item = Frame<'f>>,
        each: impl FnMut(&Parsed, CaptureTime),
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
        mut each: impl FnMut(&Parsed, CaptureTime),
    ) {
        loop {
            let (open, origin, places) = self.batcher.open_step().free_places();
            let is_plain = self.mirror_order.released().is_none();
            let routine =
                self.darkness.routine().filter(|&(last_time, _)| is_plain && last_time >= open.start);
            let (mut last_time, pause, end) =
                routine.map_or(Default::default(), |(last_time, pause)| (last_time, pause, open.end));
            let (first, mut free, mut last_packet) = (last_time, &mut *places, None::<&[u8; 12]>);
            let mut dark = None;
            let interruption = loop {
                let Some(out) = free.first_mut() else { break None };
                let Some(frame) = frames.next() else { break Some(None) };
                let is_routine = frame.time.wrapping_since(last_time) <= pause && frame.time < end;
                let time = frame.time.wrapping_since(origin).as_narrow();
                let parsed = if is_routine { self.parser.parse_plain(simd, &frame, time, out) } else { None };
                match (parsed, &mut self.tunnels) {
                    (Some((Ok(()), false)), _) => {
                        (free, last_packet) = (&mut free[1..], frame.data.first_chunk())
                    }
                    (Some((Err(skip), false)), None) => self.counters.skipped.add(skip),
                    (Some((outcome, is_tunnelled)), Some(tunnels)) => {
                        std::hint::cold_path();
                        dark = match is_tunnelled {
                            true => tunnels.handle_tunnelled(
                                frame.time,
                                Wrapping::Tunnel,
                                outcome.ok().map(|()| &*out),
                            ),
                            false => tunnels.handle_other(&Frame { ..frame }, self.may_have_hosts_frames),
                        };
                        match outcome {
                            Ok(()) => (free, last_packet) = (&mut free[1..], frame.data.first_chunk()),
                            Err(skip) => self.counters.skipped.add(skip),
                        }
                        if dark.is_some() {
                            last_time = frame.time;
                            break None;
                        }
                    }
                    _ => {
                        std::hint::cold_path();
                        break Some(Some(frame));
                    }
                }
                last_time = frame.time;
            };
            self.stations.note(last_packet.map_or(&[], |addresses| addresses));
            let left = free.len();
            let taken = places.len() - left;
            if last_time > first {
                self.darkness.pass_frames(last_time);
            }
            for packet in &places[..taken] {
                each(packet, origin.wrapping_add(Micros::from_narrow(packet.row.time())));
            }
            if let Some(last) = places[..taken].last() {
                let last_time = origin.wrapping_add(Micros::from_narrow(last.row.time()));
                self.counters.packets += taken as u64;
                self.batcher.open_step().accept_many(taken, last_time);
            }
            self.add_gap(dark);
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
        Frame { time, link_type, wire_len, data }: Frame,
        restamped: bool,
        each: &mut impl FnMut(&Parsed, CaptureTime),
    ) {
        self.push_fields(time, link_type, wire_len, data, restamped, each);
    }

    /// Passing the fields one by one lets the caller keep the frame in registers.
    #[inline(never)]
    fn push_fields(
        &mut self,
        time: CaptureTime,
        link_type: u16,
        wire_len: u32,
        data: &[u8],
        restamped: bool,
        each: &mut impl FnMut(&Parsed, CaptureTime),
    ) {
        let outcome = self.take(&Frame { time, link_type, wire_len, data }, restamped);
        if outcome.is_ok() {
            each(self.batcher.next_place(), time);
        }
        self.pass_on(time, outcome);
    }

    /// Takes a frame that offload has merged, and counts each of its segments as a frame of its own.
    pub fn push_merged(&mut self, frame: &Frame, restamped: bool, segment_len: NonZeroU16) {
        if let skipped @ Err(_) = self.take(frame, restamped) {
            return self.pass_on(frame.time, skipped);
        }
        let parsed = *self.batcher.next_place();
        for (packet, index) in parsed.packet(frame.time).split(segment_len).zip(0..) {
            self.counters.packets += u64::from(index > 0);
            self.counters.restamped += u64::from(index > 0 && restamped);
            let place = self.batcher.next_place();
            place.flow = parsed.flow;
            place.set_segment(&packet.segment);
            // The kernel merges nothing under a GRE sequence number, so these need no order.
            self.hold_or_accept(frame.time, Ok(()), None);
        }
    }

    /// Parses and counts a frame, and declares the darkness that it shows. Its packet is left in the batcher's next
    /// place, since copying a packet that has just been parsed stalls the CPU for as long as the parsing took.
    #[inline(always)]
    fn take(&mut self, frame: &Frame, restamped: bool) -> Result<(), Skip> {
        let time = frame.time;
        self.release_due(time);
        let packet = self.batcher.next_place();
        let outcome = self.parser.walk_into(frame, packet);
        let wrapping = self.parser.way().wrapping;
        if outcome.is_ok() && wrapping != Wrapping::None {
            self.tunnels.get_or_insert_with(|| Box::new(TunnelWatch::new()));
        }
        let tunnels_dark = self.tunnels.as_mut().and_then(|tunnels| match (wrapping, outcome) {
            (Wrapping::None, Ok(())) => tunnels.dark(time),
            (Wrapping::None, Err(_)) => {
                tunnels.handle_other(frame, self.may_have_hosts_frames).or_else(|| tunnels.dark(time))
            }
            _ => tunnels.handle_tunnelled(time, wrapping, outcome.ok().map(|()| &*packet)),
        });
        match outcome {
            Ok(()) => {
                self.counters.packets += 1;
                self.stations.note(frame.data);
                if restamped {
                    self.counters.restamped += 1;
                    packet.row.mark_restamped();
                }
            }
            Err(skip) => self.count_skip(skip, time),
        }
        if !self.darkness.pass_frame(time) || tunnels_dark.is_some() {
            self.judge_silence(frame, outcome.is_ok(), tunnels_dark);
        }
        outcome
    }

    #[inline(always)]
    fn count_skip(&mut self, skip: Skip, time: CaptureTime) {
        self.counters.skipped.add(skip);
        if skip == Skip::Tunnel {
            self.parser.way().unnamed_ends().for_each(|ends| self.counters.unnamed.add(ends, 1));
            // An operator who gives a list says that all other tunnels are strangers'.
            if tunnel_ends().is_none() {
                self.batcher.add_skipped_tunnel(time);
            }
        }
    }

    #[inline(never)]
    fn judge_silence(&mut self, frame: &Frame, is_packet: bool, tunnels_dark: Option<Range<CaptureTime>>) {
        let packet = *self.batcher.next_place();
        let activity = self.batcher.open_step().sorter.activity();
        let is_mirrors = is_packet || self.parser.way().wrapping != Wrapping::None;
        let dark = if !is_mirrors && self.may_have_hosts_frames && frame.may_be_hosts_own(&self.stations) {
            // It shows that time has passed, but not that the mirror works.
            self.darkness.at(frame.time, || self.darkness.is_busy(activity)).1
        } else {
            self.darkness.handle_frame(frame.time, is_packet, activity)
        };
        self.add_gap(tunnels_dark);
        self.add_gap(dark);
        *self.batcher.next_place() = packet;
    }

    #[inline(always)]
    fn pass_on(&mut self, time: CaptureTime, outcome: Result<(), Skip>) {
        self.hold_or_accept(time, outcome, self.parser.way().erspan);
    }

    #[inline(always)]
    fn hold_or_accept(&mut self, time: CaptureTime, outcome: Result<(), Skip>, erspan: Option<Erspan>) {
        // It may be a segment of any connection.
        let is_lost = outcome == Err(Skip::Truncated);
        if erspan.is_some() || (self.mirror_order.released().is_some() && (outcome.is_ok() || is_lost)) {
            let packet = outcome.ok().map(|()| *self.batcher.next_place());
            self.mirror_order.push(time, packet, erspan, is_lost);
        } else if outcome.is_ok() {
            self.batcher.accept(time);
        } else if is_lost {
            self.add_gap(Some(time..time.saturating_add(MICROSECOND)));
        }
    }

    /// Gives the batcher the packets that wait to be put in order. Call it before the batcher is finished, or is moved
    /// on to a gap.
    pub fn flush(&mut self) {
        let frames = self.mirror_order.flush();
        self.release(frames);
    }

    #[inline(always)]
    fn release_due(&mut self, now: CaptureTime) {
        if self.mirror_order.released().is_some() {
            let frames = self.mirror_order.poll(now);
            self.release(frames);
        }
    }

    #[inline(never)]
    fn release(&mut self, frames: Vec<HeldPacket>) {
        for HeldPacket { packet, time, lost_since, .. } in frames {
            self.add_gap(lost_since.map(|since| since..time.saturating_add(MICROSECOND)));
            packet.iter().for_each(|packet| self.batcher.push_parsed(packet, time));
        }
    }

    /// A gap cannot begin before the last packet, which may have gone on while the gap was in doubt.
    #[inline(always)]
    fn add_gap(&mut self, gap: Option<Range<CaptureTime>>) {
        if let Some(gap) = gap {
            let start = gap.start.max(self.batcher.open_step().end().saturating_sub(MICROSECOND));
            self.batcher.add_gap(start..gap.end.max(start.saturating_add(MICROSECOND)));
        }
    }

    pub fn counters_mut(&mut self) -> &mut ParseCounters {
        &mut self.counters
    }

    pub fn counters(&self) -> &ParseCounters {
        &self.counters
    }
}
