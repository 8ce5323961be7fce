//! From frames to packets and batches, with every frame accounted for.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_packet::{
    BusiestTunnels, Erspan, Frame, FrameNotes, LiveFrame, Parsed, Parser, Skip, SkipCounts, Stations,
    TrafficSource, capture_hosts, tunnel_ends,
};
use crosstap_slice::{Batch, Batcher, Cutter, Fill, Grid, Slack, WINDOW};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};
use fearless_simd::{Simd, dispatch};
use serde::{Deserialize, Serialize};

use crate::darkness::Routine;
use crate::mirror_order::{Due, HeldPacket, MirrorOrder};
use crate::overlay::Overlay;
use crate::sources::Sources;
use crate::{GapLog, Loss, Round, Witness};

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

/// Turns one tap's rounds into the steps of a [`Cutter`], and their gaps. With a [`Batcher`], [poll](Self::poll_batch)
/// its batches here.
pub struct FeedBuilder<C = Batcher> {
    parser: Parser,
    pub(crate) counters: ParseCounters,
    pub(crate) sources: Sources,
    overlay: Overlay,
    pub(crate) mirror_order: MirrorOrder,
    /// The time of the frames with an unknown link type that are no gap yet, because the tap has shown no TCP.
    unknown_link: Option<Range<CaptureTime>>,
    /// Up to here the log knows whether a direction is lost.
    told_until: CaptureTime,
    is_one_sided: bool,
    is_dark: bool,
    /// The frames have shown a gap, whatever the capture has told.
    pub has_shown_gap: bool,
    pub gaps: GapLog,
    pub cutter: C,
    /// It has left the batcher, and waits for its gaps.
    pub(crate) next_batch: Option<Batch>,
}

impl<C: Cutter> FeedBuilder<C> {
    pub fn with(cutter: C) -> FeedBuilder<C> {
        FeedBuilder {
            parser: Parser::to_depth(0),
            counters: ParseCounters::default(),
            sources: Sources::new(),
            overlay: Overlay::default(),
            mirror_order: MirrorOrder::default(),
            unknown_link: None,
            told_until: CaptureTime::ZERO,
            is_one_sided: false,
            is_dark: false,
            has_shown_gap: false,
            // No record or report tells apart gaps within a second.
            gaps: GapLog::new(SECOND),
            cutter,
            next_batch: None,
        }
    }

    /// See [`Parser::depth`]. It is zero unless set.
    pub fn set_tunnel_depth(&mut self, depth: u8) {
        self.parser.depth = depth;
    }

    /// Says that the capture tells which frames are its own host's, so that any other unicast IP is mirrored.
    pub fn trust_all_frames(&mut self) {
        self.sources.may_have_hosts_frames = false;
    }

    #[inline(always)]
    pub fn handle_round<'f>(&mut self, round: Round<impl Iterator<Item = LiveFrame<'f>>>) {
        let Round { loss, frames, interface, reached, vouched } = round;
        match loss {
            Some(Loss::During(gap)) => self.gaps.lose(gap),
            Some(Loss::Before(time)) => {
                self.gaps.lose(self.gaps.marked_until()..time.max(self.cutter.earliest() + MICROSECOND))
            }
            None => {}
        }
        if interface.is_some() {
            frames.for_each(|(frame, notes)| self.take_noted(&frame, notes, interface));
        } else if frames.size_hint().1 != Some(0) {
            self.take_showing(frames, |_, _| ());
        }
        reached.into_iter().for_each(|now| self.advance(now));
        vouched.into_iter().for_each(|time| self.gaps.vouch(Witness::Capture, time));
    }

    /// The steps stop short of a silence that may yet turn out to be darkness, and of frames that wait to be put in order.
    fn advance(&mut self, now: CaptureTime) {
        self.release_due(now);
        let verdict = self.sources.at(now, self.cutter.open_step().sorter.activity());
        self.declare_darkness();
        self.tell_lost_direction(now);
        self.gaps.vouch(Witness::Darkness, verdict.settled);
        self.cutter.advance(verdict.settled.min(self.mirror_order.released().unwrap_or(now)));
        self.is_dark = verdict.is_dark;
    }

    /// Whether a busy source had fallen silent, and its TCP was not back, by the last time that a round reached.
    pub fn is_dark(&self) -> bool {
        self.is_dark
    }

    /// Takes the [owing sources](Self::owing_sources) of the feed before this one, which `began` at this time.
    pub fn inherit_sources(&mut self, sources: &BTreeSet<TrafficSource>, began: CaptureTime) {
        self.sources.inherit(sources, began, self.cutter.open_step().sorter.activity());
        self.declare_darkness();
    }

    /// The sources whose silence is darkness, and [`TrafficSource::Any`] if one is dark at this time.
    pub fn owing_sources(&mut self, now: CaptureTime) -> BTreeSet<TrafficSource> {
        self.sources.owing(now, self.cutter.open_step().sorter.activity())
    }

    /// Stops expecting the sources that are dark or drained at this time.
    pub fn forget_dark_sources(&mut self, now: CaptureTime) {
        self.sources.forgive(now, self.cutter.open_step().sorter.activity());
    }

    /// For each source that has shown a frame, the time of the first.
    pub fn first_frames(&self) -> impl Iterator<Item = (TrafficSource, CaptureTime)> {
        self.sources.first_frames()
    }

    /// The time of the last such frame of any source, or zero.
    pub fn last_frame(&self) -> CaptureTime {
        self.sources.spans().fold(CaptureTime::ZERO, |last, (_, span)| last.max(span.end))
    }

    /// As a round of these frames, and it shows `each` the packet of every one without notes, with its frame's time.
    #[inline(always)]
    pub fn take_showing<'f>(
        &mut self,
        frames: impl Iterator<Item = LiveFrame<'f>>,
        each: impl FnMut(&Parsed, CaptureTime),
    ) {
        dispatch!(self.cutter.open_step().sorter.level, simd => self.push_with(simd, frames, each));
    }

    /// Plain frames that come in order, in the open window and after no silence, go through a loop that keeps all it
    /// needs in registers.
    #[inline(always)]
    fn push_with<'f, S: Simd>(
        &mut self,
        simd: S,
        mut frames: impl Iterator<Item = LiveFrame<'f>>,
        mut each: impl FnMut(&Parsed, CaptureTime),
    ) {
        let has_hosts = !capture_hosts().is_empty();
        loop {
            let (open, origin, places) = self.cutter.open_step().free_places();
            let is_plain = self.mirror_order.released().is_none();
            let routine = self.sources.routine().filter(|routine| is_plain && routine.last >= open.start);
            let Routine { last: mut last_time, pause, until } = routine.unwrap_or_default();
            let end = until.min(open.end);
            let (first, mut free, mut last_packet) = (last_time, &mut *places, None::<&[u8; 12]>);
            let interruption = loop {
                let Some((out, later)) = free.split_first_mut() else { break None };
                let Some((frame, notes)) = frames.next() else { break Some(None) };
                let is_routine = frame.time.wrapping_since(last_time) <= pause
                    && frame.time < end
                    && notes == FrameNotes::default()
                    && !(has_hosts && frame.is_marked_as_hosts());
                let time = frame.time.wrapping_since(origin).as_narrow();
                let parsed = if is_routine { self.parser.parse_plain(simd, &frame, time, out) } else { None };
                let vouches = match parsed {
                    Some((Ok(()), false)) => {
                        self.sources.sides.look_at(&frame, out);
                        true
                    }
                    Some((outcome, is_tunnelled)) => {
                        std::hint::cold_path();
                        // Only a walk finds the addresses within a tunnel, so some of its packets get one.
                        let is_for_sides = match outcome {
                            Ok(()) => self.sources.may_have_mirror_in_tunnels() && later.len() % 8 == 0,
                            Err(_) => self.sources.sides.has_silent_side(),
                        };
                        if is_for_sides {
                            break Some(Some((frame, notes)));
                        }
                        if outcome.is_ok() && !self.sources.may_have_mirror_in_tunnels() {
                            self.sources.sides.look_at(&frame, out);
                        }
                        let source = if is_tunnelled { TrafficSource::Tunnels } else { TrafficSource::Port };
                        self.sources.stations.note(last_packet.map_or(&[], |addresses| addresses));
                        self.sources.handle_frame(Frame { ..frame }, source, false, outcome.map(|()| &*out))
                    }
                    None => {
                        std::hint::cold_path();
                        break Some(Some((frame, notes)));
                    }
                };
                match parsed {
                    Some((Err(skip), _)) => self.counters.skipped.add(skip),
                    _ => (free, last_packet) = (&mut free[1..], frame.data.first_chunk()),
                }
                if vouches {
                    last_time = frame.time;
                }
            };
            self.sources.stations.note(last_packet.map_or(&[], |addresses| addresses));
            let left = free.len();
            let taken = places.len() - left;
            let time_of = |packet: &Parsed| origin.wrapping_add(Micros::from_narrow(packet.row.time()));
            places[..taken].iter().for_each(|packet| each(packet, time_of(packet)));
            let last_packet = places[..taken].last().map(time_of);
            if last_time > first || last_packet.is_some() {
                self.sources.pass_port_frames(
                    last_time,
                    places[..taken].iter().map(|packet| (*packet, time_of(packet))),
                );
            }
            if let Some(last_packet) = last_packet {
                self.counters.packets += taken as u64;
                self.cutter.open_step().accept_many(taken, last_packet);
            }
            self.declare_darkness();
            match interruption {
                Some(Some((frame, notes))) if notes != FrameNotes::default() => {
                    self.take_noted(&Frame { ..frame }, notes, None)
                }
                Some(Some((Frame { time, link_type, wire_len, data }, _))) => {
                    self.push_fields(time, link_type, wire_len, data, &mut each)
                }
                Some(None) => return,
                None => {}
            }
        }
    }

    /// Passing the fields one by one lets the caller keep the frame in registers.
    #[inline(never)]
    fn push_fields(
        &mut self,
        time: CaptureTime,
        link_type: u16,
        wire_len: u32,
        data: &[u8],
        each: &mut impl FnMut(&Parsed, CaptureTime),
    ) {
        let outcome = self.take(&Frame { time, link_type, wire_len, data }, FrameNotes::default(), None);
        if outcome.is_ok() {
            each(self.cutter.next_place(), time);
        }
        self.pass_on(time, outcome, Slack::NONE);
    }

    /// Takes any frame. If offload has merged it, each of its segments counts as a frame of its own.
    #[inline(never)]
    pub(crate) fn take_noted(&mut self, frame: &Frame, notes: FrameNotes, interface: Option<u32>) {
        let outcome = self.take(frame, notes, interface);
        let slack = Slack::of(notes);
        let (Ok(()), Some(segment_len)) = (outcome, notes.segment_len) else {
            return self.pass_on(frame.time, outcome, slack);
        };
        let parsed = *self.cutter.next_place();
        for (packet, index) in parsed.packet(frame.time).split(segment_len).zip(0..) {
            self.counters.packets += u64::from(index > 0);
            self.counters.restamped += u64::from(index > 0 && notes.restamped);
            let place = self.cutter.next_place();
            place.flow = parsed.flow;
            place.set_segment(&packet.segment);
            // The kernel merges nothing under a GRE sequence number, so these need no order.
            self.hold_or_accept(frame.time, Ok(()), None, slack);
        }
    }

    /// Parses and counts a frame, and declares the darkness that it shows. Its packet is left in the batcher's next
    /// place, since copying a packet that has just been parsed stalls the CPU for as long as the parsing took.
    #[inline(always)]
    fn take(&mut self, frame: &Frame, notes: FrameNotes, interface: Option<u32>) -> Result<(), Skip> {
        let time = frame.time;
        self.release_due(time);
        let packet = self.cutter.next_place();
        let outcome = self.parser.find_way(frame, packet);
        let is_hosts = notes.is_hosts || frame.is_marked_as_hosts();
        let plain = if is_hosts { TrafficSource::Host } else { TrafficSource::Port };
        let mut source = self.parser.way().source().unwrap_or(plain);
        if is_hosts && source == TrafficSource::Tunnels {
            let (is_sent, inner) = (notes.is_sent || frame.is_outgoing(), outcome.ok().map(|()| &*packet));
            // A damaged frame must count against the tunnels, whoever has sent it.
            if self.overlay.handle_frame(frame, is_sent, inner) && outcome != Err(Skip::Malformed) {
                source = TrafficSource::Host;
            }
        }
        let vouches = self.sources.handle_frame(*frame, source, is_hosts, outcome.map(|()| &*packet));
        if vouches {
            let is_mirror = matches!(source, TrafficSource::Mirror { .. })
                || (source == TrafficSource::Tunnels && self.sources.may_have_mirror_in_tunnels());
            let stations = || if is_mirror { self.parser.way().inner_stations } else { Stations::of(frame) };
            if outcome.is_ok() {
                self.sources.sides.handle_packet(packet, time, stations());
            } else if self.sources.sides.has_silent_side() {
                self.sources.sides.handle_other_frame(time, stations());
            }
        }
        if let Some(number) = interface {
            let packet = outcome.ok().map(|()| &*packet);
            let is_hosts = source == TrafficSource::Host && !matches!(outcome, Err(Skip::Malformed));
            if vouches {
                self.sources.vouch(TrafficSource::Interface(number), time, packet, true);
            }
            if vouches || is_hosts {
                self.sources.vouch(
                    TrafficSource::HostInterface(number),
                    time,
                    packet.filter(|_| is_hosts),
                    is_hosts,
                );
            }
        }
        match outcome {
            Ok(()) => {
                self.counters.packets += 1;
                self.sources.stations.note(frame.data);
                if notes.restamped {
                    self.counters.restamped += 1;
                    packet.row.mark_restamped();
                }
            }
            Err(skip) => self.count_skip(skip, time),
        }
        self.judge_time(time, vouches, outcome.is_ok());
        outcome
    }

    #[inline(always)]
    fn judge_time(&mut self, time: CaptureTime, vouches: bool, is_packet: bool) {
        // A look at the activity may move the next place.
        let packet = *self.cutter.next_place();
        if is_packet && (!vouches || self.parser.way().erspan.is_some()) {
            self.sources.part_from_sorter(|| self.cutter.open_step().sorter.activity());
        }
        if vouches {
            self.sources.handle_port_frame(time, is_packet.then_some(&packet), || {
                self.cutter.open_step().sorter.activity()
            });
        }
        let verdict = self.sources.at_frame(time, || self.cutter.open_step().sorter.activity());
        let unknown = self.unknown_link.take_if(|_| self.counters.packets > 0);
        self.sources.gaps.extend(unknown);
        self.declare_darkness();
        self.tell_lost_direction(time);
        self.gaps.vouch(Witness::Darkness, verdict.settled);
        *self.cutter.next_place() = packet;
    }

    /// It does so once in each window, for the whole window.
    #[inline(always)]
    fn tell_lost_direction(&mut self, time: CaptureTime) {
        if time >= self.told_until {
            self.told_until = Grid::new(WINDOW).step_at(time).end;
            let activity = self.cutter.open_step().sorter.activity();
            let lost = self.sources.lost_directions(time..self.told_until, activity);
            self.is_one_sided = !lost.is_empty();
            lost.into_iter().for_each(|lost| self.gaps.lose_direction(lost));
        }
    }

    /// Whether it has [lost a direction](crosstap_slice::LostDirection).
    pub fn is_one_sided(&self) -> bool {
        self.is_one_sided
    }

    #[inline(always)]
    fn count_skip(&mut self, skip: Skip, time: CaptureTime) {
        self.counters.skipped.add(skip);
        if skip == Skip::UnknownLink {
            self.unknown_link.get_or_insert(time..time).end = time.saturating_add(MICROSECOND);
        } else if skip == Skip::Tunnel {
            self.parser.way().unnamed_ends().for_each(|ends| self.counters.unnamed.add(ends, 1));
            // An operator who gives a list says that all other tunnels are strangers'.
            if tunnel_ends().is_none() {
                self.gaps.skip_tunnel(time.max(self.cutter.earliest()));
            }
        }
    }

    #[inline(always)]
    fn pass_on(&mut self, time: CaptureTime, outcome: Result<(), Skip>, slack: Slack) {
        self.hold_or_accept(time, outcome, self.parser.way().erspan, slack);
    }

    #[inline(always)]
    fn hold_or_accept(
        &mut self,
        time: CaptureTime,
        outcome: Result<(), Skip>,
        erspan: Option<Erspan>,
        slack: Slack,
    ) {
        // It may be a segment of any connection.
        let is_lost = outcome == Err(Skip::Truncated);
        if erspan.is_some() || (self.mirror_order.released().is_some() && (outcome.is_ok() || is_lost)) {
            let packet = outcome.ok().map(|()| *self.cutter.next_place());
            self.mirror_order.push(time, packet, erspan, is_lost, slack);
        } else if outcome.is_ok() && slack != Slack::NONE {
            let packet = *self.cutter.next_place();
            self.accept(&packet, time, slack);
        } else if outcome.is_ok() {
            self.cutter.accept(time);
        } else if is_lost {
            self.lose_frames(time, time);
        }
    }

    /// Gives the cutter the packets that wait to be put in order. No later frame will end a silence.
    pub fn flush(&mut self) {
        self.release(Due::All);
        self.sources.flush();
        self.declare_darkness();
        self.gaps.vouch(Witness::Darkness, CaptureTime::MAX);
    }

    #[inline(always)]
    fn release_due(&mut self, now: CaptureTime) {
        if let Some(due) = self.mirror_order.due(now) {
            self.release(due);
        }
    }

    #[inline(never)]
    fn release(&mut self, due: Due) {
        let mut order = std::mem::take(&mut self.mirror_order);
        let steps = order.release(due, |&HeldPacket { ref packet, time, lost_since, slack, .. }| {
            if let Some(since) = lost_since {
                self.lose_frames(since, time);
            }
            packet.iter().for_each(|packet| self.accept(packet, time, slack));
        });
        steps.into_iter().for_each(|step| self.lose_frames(step.start, step.end));
        self.mirror_order = order;
    }

    #[inline(always)]
    fn accept(&mut self, packet: &Parsed, time: CaptureTime, slack: Slack) {
        self.cutter.push_parsed(packet, time);
        if slack != Slack::NONE {
            self.cutter.note_movable(packet, time, slack);
        }
    }

    #[inline(always)]
    fn declare_darkness(&mut self) {
        if !self.sources.gaps.is_empty() {
            self.sources.gaps.sort_by_key(|gap| gap.start);
            self.sources.gaps.drain(..).for_each(|gap| self.gaps.lose(gap));
            self.has_shown_gap = true;
        }
    }

    /// A packet that is stamped too early would have counted in the open step.
    fn lose_frames(&mut self, since: CaptureTime, last: CaptureTime) {
        self.gaps.lose(since.min(last)..last.max(self.cutter.earliest()).saturating_add(MICROSECOND));
        self.has_shown_gap = true;
    }

    pub fn counters_mut(&mut self) -> &mut ParseCounters {
        &mut self.counters
    }

    pub fn counters(&self) -> &ParseCounters {
        &self.counters
    }
}
