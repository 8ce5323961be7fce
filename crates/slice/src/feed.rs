//! From frames to packets and batches, with every frame accounted for.

use std::num::NonZeroU16;

use crosstap_packet::{Frame, Marks, Packet, Parser, SkipCounts};
use serde::{Deserialize, Serialize};

use crate::{Batcher, Sharding};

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

/// Parses one tap's frames and counts what became of them.
#[derive(Default)]
pub struct Intake {
    parser: Parser,
    pub counters: ParseCounters,
}

impl Intake {
    /// Parses the frame into `packet`, or counts it as skipped and returns false. `restamped` says that
    /// the frame's time is a stand-in. Pass the place where the packet is to stay: copying a packet
    /// that has just been parsed stalls the CPU for as long as the parsing took.
    #[inline(always)]
    pub fn admit(&mut self, frame: &Frame, restamped: bool, packet: &mut Packet) -> bool {
        if let Err(skip) = self.parser.parse_into(frame, packet) {
            self.counters.skipped.add(skip);
            return false;
        }
        self.counters.packets += 1;
        if restamped {
            self.counters.restamped += 1;
            packet.segment.marks = packet.segment.marks | Marks::RESTAMPED;
        }
        true
    }
}

/// Turns one tap's frames into batches. Push frames here; advance, finish and poll on `batcher`.
pub struct Feed {
    intake: Intake,
    pub batcher: Batcher,
}

impl Feed {
    pub fn new(sharding: Sharding, step_us: u64) -> Feed {
        Feed { intake: Intake::default(), batcher: Batcher::new(sharding, step_us) }
    }

    /// `restamped` says that the frame's time is a stand-in.
    #[inline(always)]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        if self.intake.admit(frame, restamped, self.batcher.next_place()) {
            self.batcher.accept(frame.time_us);
        }
    }

    /// Takes a frame that offload has merged, and counts each of its segments as a frame of its own.
    #[inline(never)]
    pub fn push_merged(&mut self, frame: &Frame, restamped: bool, segment_len: NonZeroU16) {
        let mut merged = Packet::default();
        if self.intake.admit(frame, restamped, &mut merged) {
            for (packet, index) in merged.split(segment_len).zip(0..) {
                self.intake.counters.packets += u64::from(index > 0);
                self.intake.counters.restamped += u64::from(index > 0 && restamped);
                self.batcher.push(&packet);
            }
        }
    }

    pub fn counters(&self) -> &ParseCounters {
        &self.intake.counters
    }
}
