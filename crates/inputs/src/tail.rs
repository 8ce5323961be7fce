//! Watches the last frames of a tap that is too long to be looked at beforehand.

use std::ops::Range;

use crosstap_packet::Frame;

use crate::flows::{BUSY_DIRECTIONS, Flows};
use crate::packets::Packets;
use crate::tap::{CapturedTap, End};

/// How much of the end is watched.
const TAIL_FRAMES: u64 = 32_768;
/// How often room is made for new directions.
const FORGET_FRAMES: u64 = 1024;

pub struct Tail {
    /// By file: how many of the tap's frames come before it.
    frames_before: Vec<u64>,
    /// A pipe's length is not known beforehand, so the traffic at its start is used in place of that at its
    /// end.
    watched_frames: Range<u64>,
    is_watching: bool,
    margin_us: u64,
    packets: Packets,
    flows: Flows,
    /// Since it last made room in `flows`.
    frames: u64,
}

impl Tail {
    pub fn new(tap: &CapturedTap) -> Tail {
        let mut all = 0;
        let frames_before = Vec::from_iter(tap.frames().map(|frames| {
            all += frames;
            all - frames
        }));
        let watched_frames = match tap.end {
            End::Unseen if tap.files.iter().all(|file| file.is_repeatable()) => {
                all.saturating_sub(TAIL_FRAMES)..u64::MAX
            }
            End::Unseen => 0..TAIL_FRAMES,
            _ => 0..0,
        };
        let (is_watching, packets, flows) = Default::default();
        Tail {
            frames_before,
            watched_frames,
            is_watching,
            margin_us: tap.margin_us,
            packets,
            flows,
            frames: 0,
        }
    }

    /// Whether the frames after the first so many of a file are to be [added](Tail::add).
    pub fn is_watching(&mut self, file: usize, frames: u64) -> bool {
        self.is_watching = self.watched_frames.contains(&(self.frames_before[file] + frames));
        self.is_watching
    }

    #[inline(never)]
    pub fn add<'f>(&mut self, frames: impl Iterator<Item = Frame<'f>>) {
        if self.is_watching {
            self.frames += self.packets.parse(
                frames,
                #[inline(always)]
                |packet, time_us| _ = self.flows.add(packet, time_us),
            );
            if self.frames >= FORGET_FRAMES {
                self.frames = 0;
                self.flows.forget_silent(self.margin_us);
            }
        }
    }

    /// Whether the traffic was in full flow at the end.
    pub fn is_abrupt(&self) -> bool {
        self.flows.busy_at_end(self.margin_us).count() >= BUSY_DIRECTIONS
    }
}
