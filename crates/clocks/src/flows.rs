//! Sums up each direction of the connections in some frames, for comparing clocks and for noticing missing files.

use std::hash::BuildHasher;
use std::ops::Range;

use crosstap_packet::{Flags, Flow, Parsed, SegmentIdentity, Side};
use crosstap_timing::{CaptureTime, Micros};
use foldhash::HashMap;
use foldhash::quality::FixedState;

/// Further directions are not followed.
const MAX_DIRECTIONS: usize = 2048;
/// Traffic is steady if it shows this many connections. A silence long enough for as many more is taken for a
/// stopped capture.
const STEADY_CONNECTIONS: u64 = 20;
/// A direction that is silent for this long may have stalled, or have taken another path.
const STALL: Micros = Micros::from_millis(400);
/// A sender whose path has moved resends what the old one lost within this time.
const RESENT_WITHIN: Micros = Micros::from_secs(3);

#[derive(Default)]
pub struct Flows {
    pub directions: HashMap<Flow, FlowTrace>,
    /// SYNs and SYN-ACKs.
    openings: [u64; 2],
    span: Option<(CaptureTime, CaptureTime)>,
    pub longest_silence: Micros,
}

/// Stands for a direction, alike at every tap.
#[derive(Clone, Copy, Default)]
pub struct FlowName {
    pub key_hash: u64,
    pub sender: Side,
}

impl FlowName {
    #[inline(never)]
    pub fn of(flow: &Flow) -> FlowName {
        let (key, sender) = flow.key();
        FlowName { key_hash: FixedState::default().hash_one(key.numbers()), sender }
    }
}

/// What the earlier packets of its direction say of a packet.
#[derive(Clone, Copy)]
pub struct Known {
    pub name: FlowName,
    pub is_stale: bool,
    /// It is no retransmission, not even of a packet that took another path.
    pub is_original: bool,
}

pub struct FlowTrace {
    pub(crate) name: FlowName,
    /// It has shown a SYN, and payload.
    pub opened: bool,
    pub has_data: bool,
    pub lowest_seq: u32,
    pub next_seq: u32,
    /// The most bytes that it has passed over at once, as it does when others take another path.
    pub longest_skip: u32,
    /// Its first and highest acknowledgement, and the most by which one advanced.
    pub acks: Option<(u32, u32)>,
    pub longest_ack_step: u32,
    /// The time and the TTL of its first packet, if that is a SYN or a SYN-ACK. Its number is then the `lowest_seq`.
    pub(crate) opening: Option<(CaptureTime, u8)>,
    last: CaptureTime,
    /// Before this time it may resend what this tap has not seen.
    settled: CaptureTime,
    /// When it sent the flights that then waited out a silence for a retransmission.
    stalls: Vec<Range<CaptureTime>>,
}

/// How far `a` is beyond `b`, modulo 2^32.
#[inline(always)]
pub fn ahead(a: u32, b: u32) -> u32 {
    (a.wrapping_sub(b) as i32).max(0) as u32
}

impl FlowTrace {
    /// Adds a packet that is not the first.
    #[inline(always)]
    fn follow(&mut self, segment: &SegmentIdentity, time: CaptureTime) -> Known {
        let has_data = segment.end.wrapping_sub(segment.seq()) > 1;
        let last = std::mem::replace(&mut self.last, time);
        if time > last + STALL {
            if has_data && ahead(self.next_seq, segment.seq()) > 0 {
                self.stalls.push(last.saturating_sub(RESENT_WITHIN)..time);
            }
            if ahead(segment.seq(), self.next_seq) > 0 && !segment.flags().any(Flags::SYN) {
                self.settled = time + RESENT_WITHIN;
            }
        }
        let before = (self.next_seq, self.acks);
        self.add(segment);
        let is_stale = before == (self.next_seq, self.acks);
        let is_bare_ack = segment.end == segment.seq() && !segment.flags().any(Flags::SYN | Flags::FIN);
        let is_original =
            if is_bare_ack { !is_stale } else { self.next_seq != before.0 && time >= self.settled };
        Known { name: self.name, is_stale, is_original }
    }

    #[inline(always)]
    fn add(&mut self, segment: &SegmentIdentity) {
        let flags = segment.flags();
        self.opened |= flags.any(Flags::SYN);
        if flags.any(Flags::RST) {
            return;
        }
        self.has_data |= segment.end.wrapping_sub(segment.seq()) > 1;
        let end = segment.end.wrapping_add(flags.any(Flags::SYN | Flags::FIN).into());
        self.lowest_seq = self.lowest_seq.wrapping_sub(ahead(self.lowest_seq, segment.seq()));
        let skip = ahead(segment.seq(), self.next_seq);
        self.longest_skip = self.longest_skip.max(skip);
        self.next_seq = self.next_seq.wrapping_add(ahead(end, self.next_seq));
        if flags.any(Flags::ACK) {
            let (_, highest) = self.acks.get_or_insert((segment.ack, segment.ack));
            let step = ahead(segment.ack, *highest);
            *highest = highest.wrapping_add(step);
            self.longest_ack_step = self.longest_ack_step.max(step);
        }
    }
}

impl Flows {
    /// Returns what is known of the packet, if its direction was being followed already.
    #[inline(always)]
    pub fn add(&mut self, packet: &Parsed, time: CaptureTime) -> Option<Known> {
        self.add_if(packet, time, !self.is_full())
    }

    /// Follows only directions that `other` has.
    pub fn add_shared_with(&mut self, packet: &Parsed, time: CaptureTime, other: &Flows) {
        self.add_if(packet, time, other.directions.contains_key(&packet.flow));
    }

    #[inline(always)]
    fn add_if(&mut self, packet: &Parsed, time: CaptureTime, takes_new: bool) -> Option<Known> {
        let (flow, identity) = (&packet.flow, &packet.identity());
        let last = std::mem::replace(&mut self.span.get_or_insert((time, time)).1, time);
        self.longest_silence = self.longest_silence.max(time.saturating_since(last));
        if identity.flags().any(Flags::SYN) {
            self.openings[usize::from(identity.flags().any(Flags::ACK))] += 1;
        }
        if let Some(direction) = self.directions.get_mut(flow) {
            return Some(direction.follow(identity, time));
        }
        if takes_new {
            self.open(flow, identity, time);
        }
        None
    }

    #[inline(never)]
    fn open(&mut self, flow: &Flow, first: &SegmentIdentity, time: CaptureTime) {
        let mut direction = FlowTrace {
            name: FlowName::of(flow),
            opened: false,
            has_data: false,
            lowest_seq: first.seq(),
            next_seq: first.seq(),
            longest_skip: 0,
            acks: None,
            longest_ack_step: 0,
            opening: first.flags().any(Flags::SYN).then_some((time, first.ttl())),
            last: time,
            settled: if first.flags().any(Flags::SYN) { time } else { time + RESENT_WITHIN },
            stalls: Vec::new(),
        };
        direction.add(first);
        self.directions.insert(*flow, direction);
    }

    /// For each direction, when it sent data that may have waited long for its acknowledgement. The times are in order.
    pub fn stalls(&self) -> impl Iterator<Item = (FlowName, &[Range<CaptureTime>])> {
        self.directions.values().filter(|own| !own.stalls.is_empty()).map(|own| (own.name, &own.stalls[..]))
    }

    pub fn names(&self) -> impl Iterator<Item = FlowName> {
        self.directions.values().map(|own| own.name)
    }

    /// Some directions may have been left out.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.directions.len() >= MAX_DIRECTIONS
    }

    pub fn first(&self) -> Option<CaptureTime> {
        self.span.map(|(first, _)| first)
    }

    pub fn last(&self) -> Option<CaptureTime> {
        self.span.map(|(_, last)| last)
    }

    /// The shortest silence that cannot be chance, if traffic is steady. It is a mere burst if it lasts less than `steady`.
    pub fn improbable_silence(&self, steady: Micros) -> Option<Micros> {
        let (first, last) = self.span?;
        let connections = self.openings[0].max(self.openings[1]).max(self.directions.len() as u64 / 2);
        let span = last.saturating_since(first);
        // An idle spell is left out, unless the rest is a mere burst.
        let busy = Some(span.saturating_sub(self.longest_silence)).filter(|&duration| duration >= steady);
        let interval = busy.unwrap_or(span) / connections.max(1);
        (connections >= STEADY_CONNECTIONS).then_some(interval * STEADY_CONNECTIONS)
    }
}
