//! A bounded sample of the start of a tap's traffic, which other taps' samples can be matched with.

use std::hash::BuildHasher;
use std::sync::Arc;

use crosstap_capture::Interfaces;
use crosstap_packet::{Flags, Marks, Packet, Parser};
use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::flows::Flows;
use crate::input::Input;

/// The smallest sample. It has enough connections to show whether traffic is steady.
pub const SAMPLE_FRAMES: u64 = 16_384;
/// Two sightings with one hash that are further apart than this are a retransmission, and not a mirror port's
/// duplicates.
const REPEAT_US: u64 = 50_000;

/// A hash stands for a sequence number, a TCP timestamp or a whole packet. This is how a packet relates to
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// It sends a sequence number or a TCP timestamp.
    Question,
    /// It acknowledges or echoes one.
    Answer,
    /// It is that very packet.
    Itself,
}

#[derive(Clone, Copy)]
pub struct Sighting {
    pub time_us: u64,
    pub ttl: u8,
    /// Nobody can tell which of its sendings another tap saw (Karn's rule, RFC 6298 section 3).
    pub is_repeated: bool,
    /// It follows at once on what it answers or copies. An echo, or a direction's first packet at this
    /// tap, may come after any length of silence.
    pub is_prompt: bool,
}

pub struct Sample {
    /// Only hashes up to `highest_hash` are kept, so that all taps sample the same packets.
    pub sightings: HashMap<(u64, Role), Sighting>,
    highest_hash: u64,
    max_sightings: usize,
    pub flows: Flows,
    /// The first frame of any kind.
    pub first_us: Option<u64>,
    pub longest_silence_us: u64,
    /// There are no more frames to look at, and whether that is because the tap has none.
    pub is_exhausted: bool,
    pub is_whole: bool,
}

impl Sample {
    pub fn take(
        files: &[Arc<Input>],
        interfaces: &Interfaces,
        max_frames: u64,
        max_sightings: usize,
    ) -> Sample {
        Sample::take_from(0, files, interfaces, max_frames, max_sightings)
    }

    /// Leaves out the frames that are stamped before `from_us`.
    pub fn take_from(
        from_us: u64,
        files: &[Arc<Input>],
        interfaces: &Interfaces,
        max_frames: u64,
        max_sightings: usize,
    ) -> Sample {
        let mut sample = Sample {
            sightings: HashMap::default(),
            highest_hash: u64::MAX,
            max_sightings,
            flows: Flows::default(),
            first_us: None,
            longest_silence_us: 0,
            is_exhausted: false,
            is_whole: false,
        };
        let (mut parser, mut frames, mut last_us) = (Parser::default(), 0, u64::MAX);
        let begun =
            files.partition_point(|file| file.head.first_us.is_some_and(|first_us| first_us < from_us));
        for file in &files[begun.saturating_sub(1)..] {
            file.look_at_frames(interfaces, |frame| {
                if frame.time_us < from_us {
                    return true;
                }
                sample.first_us.get_or_insert(frame.time_us);
                let silence_us = frame.time_us.saturating_sub(std::mem::replace(&mut last_us, frame.time_us));
                sample.longest_silence_us = sample.longest_silence_us.max(silence_us);
                if let Ok(packet) = parser.parse(frame) {
                    let is_known = sample.flows.add(&packet);
                    if !file.head.lacks_clock {
                        sample.add(&packet, is_known);
                    }
                }
                frames += 1;
                frames < max_frames
            });
            if frames == max_frames || !file.is_repeatable() {
                return Sample { is_exhausted: frames < max_frames, ..sample };
            }
        }
        Sample { is_exhausted: true, is_whole: true, ..sample }
    }

    /// `is_known` if the packet's direction has been seen before.
    fn add(&mut self, Packet { key, segment: s }: &Packet, is_known: bool) {
        let hasher = FixedState::default();
        let (key, own, other) = (hasher.hash_one(key), s.sender as u8, s.sender.other() as u8);
        let mut note = |role, hash, is_prompt| {
            self.note(hash, role, Sighting { time_us: s.time_us, ttl: s.ttl, is_repeated: false, is_prompt });
        };
        let itself = hasher.hash_one((key, own, s.seq, s.ack, s.len, s.flags.0, s.ip_id, s.ts_val));
        // Without an IP ID or a timestamp, a direction's first packet may be the exact image of one that was
        // sent before the sample, as a retried SYN or a keep-alive is.
        let may_be_resent = !is_known && s.ip_id == 0 && !s.marks.any(Marks::TIMESTAMPS);
        if !may_be_resent {
            note(Role::Itself, itself, true);
        }
        let has_flag = s.flags.any(Flags::SYN | Flags::FIN);
        // A single byte may be a keep-alive, which was acknowledged long ago.
        if has_flag || s.len > 1 {
            let end = s.seq.wrapping_add(s.len + u32::from(has_flag));
            note(Role::Question, hasher.hash_one((key, own, end)), false);
        }
        if s.flags.any(Flags::ACK) {
            let is_refusal = s.flags.any(Flags::RST) && s.seq == 0;
            let is_prompt = is_known || is_refusal || s.flags.any(Flags::SYN);
            note(Role::Answer, hasher.hash_one((key, other, s.ack)), is_prompt);
        }
        // These outlast a firewall that shifts sequence numbers, and time a side that sends only ACKs.
        if s.marks.any(Marks::TIMESTAMPS) {
            note(Role::Question, hasher.hash_one((!key, own, s.ts_val)), false);
            note(Role::Answer, hasher.hash_one((!key, other, s.ts_ecr)), false);
        }
    }

    #[inline]
    fn note(&mut self, hash: u64, role: Role, sighting: Sighting) {
        if hash > self.highest_hash {
            return;
        }
        let first = self.sightings.entry((hash, role)).or_insert(sighting);
        first.is_repeated |= role != Role::Answer && sighting.time_us > first.time_us + REPEAT_US;
        if self.sightings.len() > self.max_sightings {
            self.highest_hash /= 2;
            self.sightings.retain(|&(hash, _), _| hash <= self.highest_hash);
        }
    }
}
