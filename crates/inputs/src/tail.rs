//! Watches the last frames of a tap that is too long to be looked at beforehand.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crosstap_packet::Frame;

use crate::flows::{BUSY_DIRECTIONS, Flows};
use crate::packets::Packets;
use crate::tap::{CapturedTap, End};

/// How much of the end is watched, not counting compression.
const TAIL_BYTES: u64 = 2 << 20;
/// How often room is made for new directions.
const FORGET_FRAMES: u64 = 1024;

pub struct Tail {
    read_bytes: Arc<AtomicU64>,
    /// The watch begins once this much has been read.
    from_bytes: u64,
    /// A pipe's length is not known beforehand, so the traffic at its start is used in place of that at its
    /// end.
    until_bytes: u64,
    is_watching: bool,
    margin_us: u64,
    packets: Packets,
    flows: Flows,
    /// Since it last made room in `flows`.
    frames: u64,
}

impl Tail {
    pub fn new(tap: &CapturedTap) -> Tail {
        let (from_bytes, until_bytes) = match tap.end {
            End::Unseen if tap.files.iter().all(|file| file.is_repeatable()) => {
                (tap.plain_bytes().saturating_sub(TAIL_BYTES), u64::MAX)
            }
            End::Unseen => (0, TAIL_BYTES),
            _ => (u64::MAX, u64::MAX),
        };
        let (read_bytes, is_watching, packets, flows) = Default::default();
        Tail {
            read_bytes,
            from_bytes,
            until_bytes,
            is_watching,
            margin_us: tap.margin_us,
            packets,
            flows,
            frames: 0,
        }
    }

    /// Wraps one of the tap's files, of which each byte stands for `weight`.
    pub fn counting(&self, reader: Box<dyn Read + Send>, weight: u64) -> Box<dyn Read + Send> {
        Box::new(Counting { reader, weight, read_bytes: self.read_bytes.clone() })
    }

    /// Whether the next frames are to be [added](Tail::add).
    pub fn is_watching(&mut self) -> bool {
        self.is_watching =
            (self.from_bytes..self.until_bytes).contains(&self.read_bytes.load(Ordering::Relaxed));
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

struct Counting {
    reader: Box<dyn Read + Send>,
    weight: u64,
    read_bytes: Arc<AtomicU64>,
}

impl Read for Counting {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.reader.read(buffer)?;
        self.read_bytes.fetch_add(len as u64 * self.weight, Ordering::Relaxed);
        Ok(len)
    }
}
