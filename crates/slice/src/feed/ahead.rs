//! The part of a feed's work that needs none of its state, so that other threads can do it ahead of the feed.
//!
//! They cut frames into *stretches*, parse them, and sum up what the feed would check for each frame. The feed takes a
//! stretch whole if none of its frames would have been worth a closer look. Otherwise it is given the frames themselves.

use std::ops::{Range, RangeInclusive};

use crosstap_packet::{Frame, Parsed, Parser, Skip, Stations, prefetch_far};
use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::{Level, Simd, dispatch};

use super::Feed;
use crate::darkness::Darkness;
use crate::{Cutter, WINDOW};

/// Another core has written a stretch's packets, so the feed fetches them this far ahead.
const PREFETCH_PACKETS: usize = 64;

/// Consecutive frames, parsed for a [`Feed`] whose tunnel depth has not been set. Reuse it.
#[derive(Default)]
pub struct ParsedAhead {
    stretches: Vec<Stretch>,
    packets: Vec<Parsed>,
}

/// Frames in time order that [`Parser::parse_plain`] knows. Either all came in tunnels, or none.
pub struct Stretch {
    /// Their places among all that were parsed.
    pub frames: Range<usize>,
    /// From the first frame to the last. The packets count their times from its start.
    pub span: RangeInclusive<CaptureTime>,
    longest_pause: Micros,
    is_tunnelled: bool,
    /// The other frames hold no TCP.
    packets: Range<usize>,
    /// Those of the last packet.
    stations: Stations,
}

impl ParsedAhead {
    /// `None` stands for a frame that no stretch may hold.
    #[inline]
    pub fn parse<'f>(&mut self, frames: impl ExactSizeIterator<Item = Option<Frame<'f>>>) {
        self.stretches.clear();
        self.packets.resize(frames.len().max(self.packets.len()), Parsed::default());
        dispatch!(Level::new(), simd => self.parse_with(simd, frames));
    }

    #[inline(always)]
    fn parse_with<'f, S: Simd>(&mut self, simd: S, frames: impl Iterator<Item = Option<Frame<'f>>>) {
        let (parser, mut packets) = (Parser::to_depth(0), 0);
        for (place, frame) in frames.enumerate() {
            let (Some(frame @ Frame { time, .. }), packet) = (frame, &mut self.packets[packets]) else {
                continue;
            };
            let Some((outcome @ (Ok(()) | Err(Skip::NotTcp)), is_tunnelled)) =
                parser.parse_plain(simd, &frame, 0, packet)
            else {
                continue;
            };
            let stretch = match self.stretches.last_mut() {
                Some(last) if last.goes_on_with(place, time, is_tunnelled) => last,
                _ => self.stretches.push_mut(Stretch {
                    frames: place..place,
                    span: time..=time,
                    longest_pause: Micros::ZERO,
                    is_tunnelled,
                    packets: packets..packets,
                    stations: Stations::default(),
                }),
            };
            let (first, last_time) = stretch.span.clone().into_inner();
            stretch.longest_pause = stretch.longest_pause.max(time - last_time);
            (stretch.frames.end, stretch.span) = (place + 1, first..=time);
            if outcome.is_ok() {
                packet.row.set_time((time - first).as_narrow());
                stretch.stations.note(frame.data);
                packets += 1;
                stretch.packets.end = packets;
            }
        }
    }

    pub fn stretches(&self) -> &[Stretch] {
        &self.stretches
    }
}

impl Stretch {
    #[inline(always)]
    fn goes_on_with(&self, place: usize, time: CaptureTime, is_tunnelled: bool) -> bool {
        (place, is_tunnelled) == (self.frames.end, self.is_tunnelled)
            && time >= *self.span.end()
            && time - *self.span.start() < WINDOW
    }

    /// Whether it follows the last frame that `darkness` knows, and neither ends nor holds a silence worth judging.
    pub(super) fn is_routine(&self, darkness: &Darkness) -> bool {
        darkness.routine().is_some_and(|(last, pause)| {
            self.span.start().wrapping_since(last).max(self.longest_pause) <= pause
        })
    }
}

impl<C: Cutter> Feed<C> {
    /// Takes one of the stretches of `parsed`, as [`push_all`](Self::push_all) would its frames. If it returns false, it
    /// has taken nothing, and needs the frames.
    pub fn push_stretch(&mut self, parsed: &ParsedAhead, stretch: &Stretch) -> bool {
        let (packets, (first, last)) =
            (&parsed.packets[stretch.packets.clone()], stretch.span.clone().into_inner());
        let skipped = stretch.frames.len() - packets.len();
        let open = self.batcher.open_step().free_places().0;
        let is_taken = (open.contains(&first) && open.contains(&last))
            && self.mirror_order.released().is_none()
            && stretch.is_routine(&self.darkness)
            && match &mut self.tunnels {
                Some(tunnels) if stretch.is_tunnelled => tunnels.pass_stretch(stretch, packets),
                Some(_) => skipped == 0,
                None => !stretch.is_tunnelled,
            };
        if is_taken {
            self.darkness.pass_frames(last);
            self.counters.skipped.add_many(Skip::NotTcp, skipped as u64);
            self.counters.packets += packets.len() as u64;
            if !packets.is_empty() {
                self.stations = stretch.stations;
            }
            dispatch!(self.batcher.open_step().sorter.level, _ => self.accept_all(packets, first));
        }
        is_taken
    }

    /// The packets lie in the open window, and count their times from `first`.
    #[inline(always)]
    fn accept_all(&mut self, mut packets: &[Parsed], first: CaptureTime) {
        let step = self.batcher.open_step();
        while !packets.is_empty() {
            let (_, origin, places) = step.free_places();
            let (some, rest) = packets.split_at(places.len().min(packets.len()));
            for (place, packet) in places.iter_mut().zip(some) {
                let later = std::ptr::from_ref(packet).wrapping_add(PREFETCH_PACKETS);
                prefetch_far(later);
                prefetch_far(later.wrapping_byte_add(size_of::<Parsed>() / 2));
                *place = *packet;
                place.row.set_time(packet.row.time() + (first - origin).as_narrow());
            }
            step.accept_many(some.len(), first + Micros::from_narrow(some[some.len() - 1].row.time()));
            packets = rest;
        }
    }
}
