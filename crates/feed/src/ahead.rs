//! The part of a feed's work that needs none of its state, so that other threads can do it ahead of the feed.
//!
//! They cut frames into *stretches*, parse them, and sum up what the feed would check for each frame. The feed takes a
//! stretch whole if none of its frames would have been worth a closer look. Otherwise it is given the frames themselves.

use std::ops::{Range, RangeInclusive};

use crosstap_packet::{Frame, Parsed, Parser, Row, Skip, Stations, capture_hosts};
use crosstap_slice::{Cutter, GROUP_PACKETS, Parcel, ParcelPacker, WINDOW};
use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::{Level, Simd, dispatch};

use super::FeedBuilder;
use crate::darkness::Routine;
use crate::sides::Sampler;

/// Consecutive frames, parsed for a [`FeedBuilder`] whose tunnel depth has not been set. Reuse it.
#[derive(Default)]
pub struct ParsedAhead {
    stretches: Vec<PlainStretch>,
    parcel: Parcel,
    /// Some packets of each [side](crate::sides), by their places in the parcel.
    samples: Vec<(usize, CaptureTime, Stations)>,
    sampler: Sampler,
}

/// Frames in time order that [`Parser::parse_plain`] knows. Either all came in tunnels, or none.
pub struct PlainStretch {
    /// Their places among all that were parsed.
    pub frames: Range<usize>,
    /// From the first frame to the last. The packets count their times from its start.
    pub span: RangeInclusive<CaptureTime>,
    /// The first frame is mirrored, and so is the one at this time. No pause after such a frame is longer.
    pub(super) last_mirrored: CaptureTime,
    longest_pause: Micros,
    pub(super) is_tunnelled: bool,
    /// The other frames hold no TCP.
    packets: Range<usize>,
    /// Those of the last packet.
    stations: Stations,
    last_packet: CaptureTime,
}

impl ParsedAhead {
    /// `None` stands for a frame that no stretch may hold.
    #[inline]
    pub fn parse<'f>(&mut self, frames: impl ExactSizeIterator<Item = Option<Frame<'f>>>) {
        self.stretches.clear();
        self.samples.clear();
        dispatch!(Level::new(), simd => self.parse_with(simd, frames));
    }

    #[inline(always)]
    fn parse_with<'f, S: Simd>(&mut self, simd: S, frames: impl Iterator<Item = Option<Frame<'f>>>) {
        let (parser, mut packer, mut group) =
            (Parser::to_depth(0), self.parcel.clear(), [Parsed::default(); GROUP_PACKETS]);
        // It stays out of the list until it ends, so that it can be in registers.
        let mut stretch = PlainStretch::empty(0, 0, CaptureTime::ZERO, false);
        let has_hosts = !capture_hosts().is_empty();
        for (place, frame) in frames.enumerate() {
            let frame = frame.filter(|frame| !(has_hosts && frame.is_marked_as_hosts()));
            let Some(frame @ Frame { time, .. }) = frame else { continue };
            let packet = &mut group[stretch.packets.end % GROUP_PACKETS];
            let since_first = time.wrapping_since(*stretch.span.start()).as_micros() as u32 & Row::TIME;
            let Some((outcome @ (Ok(()) | Err(Skip::NotTcp)), is_tunnelled)) =
                parser.parse_plain(simd, &frame, since_first, packet)
            else {
                continue;
            };
            let is_mirrored = outcome.is_ok() || is_tunnelled || !frame.is_flooded();
            if !stretch.goes_on_with(place, time, is_tunnelled) {
                std::hint::cold_path();
                if !is_mirrored {
                    continue;
                }
                let next = PlainStretch::empty(place, stretch.packets.end, time, is_tunnelled);
                self.stretches.push(std::mem::replace(&mut stretch, next));
                packet.row.set_time(0);
            }
            stretch.longest_pause = stretch.longest_pause.max(time - stretch.last_mirrored);
            if is_mirrored {
                stretch.last_mirrored = time;
            }
            (stretch.frames.end, stretch.span) = (place + 1, *stretch.span.start()..=time);
            if outcome.is_ok() {
                stretch.stations.note(frame.data);
                if frame.data.first_chunk().is_some_and(|addresses| self.sampler.takes(addresses, time)) {
                    self.samples.push((stretch.packets.end, time, stretch.stations));
                }
                (stretch.last_packet, stretch.packets.end) = (time, stretch.packets.end + 1);
                if stretch.packets.end.is_multiple_of(GROUP_PACKETS) {
                    pack(&mut packer, &group, GROUP_PACKETS);
                }
            }
        }
        pack(&mut packer, &group, stretch.packets.end % GROUP_PACKETS);
        self.stretches.push(stretch);
        self.stretches.retain(|stretch| !stretch.frames.is_empty());
    }

    pub fn stretches(&self) -> &[PlainStretch] {
        &self.stretches
    }
}

#[inline(never)]
fn pack(packer: &mut ParcelPacker, group: &[Parsed; GROUP_PACKETS], count: usize) {
    dispatch!(Level::new(), simd => packer.add(simd, group, count));
}

impl PlainStretch {
    #[inline(always)]
    fn empty(frame: usize, packet: usize, time: CaptureTime, is_tunnelled: bool) -> PlainStretch {
        PlainStretch {
            frames: frame..frame,
            span: time..=time,
            last_mirrored: time,
            longest_pause: Micros::ZERO,
            is_tunnelled,
            packets: packet..packet,
            stations: Stations::default(),
            last_packet: time,
        }
    }

    #[inline(always)]
    fn goes_on_with(&self, place: usize, time: CaptureTime, is_tunnelled: bool) -> bool {
        (place, is_tunnelled) == (self.frames.end, self.is_tunnelled)
            && time >= *self.span.end()
            && time - *self.span.start() < WINDOW
    }

    /// Whether it follows a source's last frame, and neither ends nor holds a silence worth judging.
    pub(super) fn is_routine(&self, routine: Option<Routine>) -> bool {
        routine.is_some_and(|Routine { last, pause, until }| {
            self.span.start().wrapping_since(last).max(self.longest_pause) <= pause
                && *self.span.end() < until
        })
    }
}

impl<C: Cutter> FeedBuilder<C> {
    /// Takes one of the stretches of `parsed`, as it would a round of its frames. If it returns false, it
    /// has taken nothing, and needs the frames.
    pub fn push_stretch(&mut self, parsed: &ParsedAhead, stretch: &PlainStretch) -> bool {
        let (packets, (first, last)) = (stretch.packets.clone(), stretch.span.clone().into_inner());
        let skipped = stretch.frames.len() - packets.len();
        let open = self.cutter.open_step().free_places().0;
        let is_taken = (open.contains(&first) && open.contains(&last))
            && self.mirror_order.released().is_none()
            && self.sources.pass_stretch(stretch, packets.clone().map(|at| parsed.parcel.packet(at)));
        if is_taken {
            self.counters.skipped.add_many(Skip::NotTcp, skipped as u64);
            self.counters.packets += packets.len() as u64;
            if !packets.is_empty() {
                self.sources.stations = stretch.stations;
                for &(at, time, stations) in parsed.samples.iter().filter(|(at, ..)| packets.contains(at)) {
                    self.sources.sides.handle_packet(&parsed.parcel.packet(at), time, stations);
                }
                self.cutter.open_step().accept_all(&parsed.parcel, packets, first..=stretch.last_packet);
            }
        }
        is_taken
    }
}
