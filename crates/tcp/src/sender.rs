//! The state of one direction: what an endpoint has sent, over all taps.

use bitflags::bitflags;
use crosstap_packet::{Flags, Marks, Segment, TapId};
use crosstap_record::Taps;

use crate::codec::{Reader, Wire, get_array};
use crate::lanes::Lanes;
use crate::mirror::{Latest, Print};
use crate::probe::Probe;
use crate::seen::{Ack, Data, Seen};
use crate::seq::{self, MAX_JUMP, MAX_WINDOW, after, past};
use crate::stream::{Context, Cover, Stream};
use crate::tail::is_linux_syn;
use crate::tally::{Mss, is_zero_window};
use crate::timing::TIMEOUT_US;

/// A direction that has shown this many packets and no copy is unlikely to cross a mirror.
const PACKETS_WITHOUT_COPIES: u64 = 8;
/// A SYN and its copy, an ACK, and an initial window (RFC 6928) with room to spare.
const PACKETS_BEFORE_LATE_COPY: u64 = 32;

bitflags! {
    /// What an endpoint has shown so far.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Shown: u32 {
        /// A segment other than a reset, so the stream has a position. Until then it stands at the last reset.
        const POSITION = 1;
        /// An acknowledgement, so `ack` and `first_ack` are set.
        const ACK = 1 << 1;
        /// An acknowledgement on something other than a SYN or reset.
        const PLAIN_ACK = 1 << 2;
        const TIMESTAMPS = 1 << 3;
        const SYN = 1 << 4;
        const SYN_ACK = 1 << 5;
        const FIN = 1 << 6;
        const RESET = 1 << 7;
        const ZERO_WINDOW = 1 << 8;
        /// The latest acknowledgement was a duplicate.
        const DUPLICATE_ACK = 1 << 9;
        /// The SYN was resent or badly stamped, so it times nothing.
        const SYN_UNTIMED = 1 << 10;
        const SYN_DATA = 1 << 11;
        /// This side sent the first of two SYNs that crossed, or the first segment of a connection picked up midway.
        const SPOKE_FIRST = 1 << 12;
        /// SYN-ACKs with different sequence numbers, none of them taken up yet. Only state of version 1 has it.
        const RIVAL_ISNS = 1 << 13;
        /// A SYN-ACK that does not answer the SYN.
        const WRONG_SYN_ACK = 1 << 14;
        /// The reset that answers a SYN to a closed port.
        const REFUSAL = 1 << 15;
        /// A bounded list lost information.
        const OVERFLOW = 1 << 16;
        /// An acknowledgement whose sequence number directly follows the SYN's.
        const FOLLOWS_SYN = 1 << 17;
        /// IP IDs that skipped for no visible reason, so they do not count this connection's packets.
        const LOOSE_IDS = 1 << 18;
        /// A packet that looked like a mirror's copy, and was not believed to be one.
        const TWIN = 1 << 19;
        /// A duplicate acknowledgement without SACK.
        const PLAIN_DUPLICATE = 1 << 20;
        /// A duplicate acknowledgement with SACK, or with options cut off that may have held one.
        const SACK = 1 << 21;
        /// The connection is being timed at every tap, which only the general path does.
        const SPRAYED = 1 << 22;
        /// That has gone on for long enough.
        const SPRAY_TIMED = 1 << 23;
        /// Its SYN was that of Linux, which counts IP IDs for each connection apart.
        const OWN_IDS = 1 << 24;
        /// Its SYN came again so soon that it may have been a mirror's copy. It was counted as a retransmission.
        const QUICK_RETRY = 1 << 25;
        /// Picked up midway, it skipped sequence numbers at once.
        const EARLY_JUMP = 1 << 26;
        /// Its acknowledgements are in another numbering than the peer's segments, by an offset that was assumed.
        const ASSUMED_SHIFT = 1 << 28;
        /// A SACK block in another numbering than its acknowledgement.
        const UNSHIFTED_SACK = 1 << 29;
        /// Packets of this connection and of another on the same ports may have been mixed up.
        const AMBIGUOUS = 1 << 30;
        /// A FIN far from the stream, which nothing has borne out yet.
        const STRAY_FIN = 1 << 31;

        const ANY_SYN = Shown::SYN.bits() | Shown::SYN_ACK.bits();
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sender {
    pub sightings: u64,
    pub sighted_bytes: u64,
    pub stream: Stream,
    /// Present once the direction has shown a second tap, a second TTL or a mirror copy.
    pub lanes: Option<Box<Lanes>>,
    pub shown: Shown,
    pub ack: u32,
    pub first_ack: u32,
    pub ts_val: u32,
    /// The print and time of the latest packet that was not a copy.
    pub print: Print,
    pub last_us: u32,
    pub probe: Probe,
    /// The lane whose clock times this direction. A TTL of zero is not known yet.
    pub tap: TapId,
    pub ttl: u8,
    /// The largest segment that this endpoint offered to receive.
    pub mss: Mss,
}

/// Whether a segment has ACK and none of SYN, FIN and RST.
#[inline]
pub fn is_ordinary(segment: &Segment) -> bool {
    segment.flags.0 & (Flags::SYN | Flags::FIN | Flags::RST | Flags::ACK).0 == Flags::ACK.0
}

/// Whether a segment is the reset that answers a SYN: only that one has ACK and sequence number zero
/// (RFC 9293, section 3.10.7.1).
#[inline]
pub fn is_refusal(segment: &Segment) -> bool {
    segment.flags.any(Flags::RST) && segment.flags.any(Flags::ACK) && segment.seq == 0
}

impl Sender {
    #[inline]
    pub fn has(&self, any_of: Shown) -> bool {
        self.shown.intersects(any_of)
    }

    #[inline]
    pub fn highest_ack(&self) -> Option<u32> {
        self.has(Shown::ACK).then_some(self.ack)
    }

    /// Whether its duplicate acknowledgements never said what had arrived.
    #[inline]
    pub fn lacks_sack(&self) -> bool {
        self.has(Shown::PLAIN_DUPLICATE) && !self.has(Shown::SACK)
    }

    /// Whether the stream is short enough for its start to be compared with new sequence numbers.
    #[inline]
    pub fn is_young(&self) -> bool {
        self.sighted_bytes.saturating_add(self.stream.gaps().bytes) < u64::from(MAX_WINDOW)
            && self.stream.next.wrapping_sub(self.stream.start) < MAX_WINDOW
    }

    /// Whether its SYN may have been copied late, and no packet has come since that a mirror would have shown.
    #[inline(always)]
    pub fn awaits_late_copy(&self) -> bool {
        self.has(Shown::QUICK_RETRY) && self.sightings <= PACKETS_BEFORE_LATE_COPY
    }

    #[inline]
    pub fn begins_spraying(&self) -> bool {
        !self.has(Shown::SPRAY_TIMED) && self.lanes.as_ref().is_some_and(|lanes| lanes.in_parallel())
    }

    pub fn taps(&self) -> Taps {
        match &self.lanes {
            Some(lanes) => lanes.taps(),
            None if self.sightings > 0 => Taps::from_slice(&[self.tap]),
            None => Taps::new(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.stream.heap_bytes() + self.lanes.as_ref().map_or(0, |lanes| lanes.heap_bytes())
    }

    /// Takes in any segment. `peer_next` is the other direction's position.
    pub fn observe(
        &mut self,
        tap: TapId,
        segment: &Segment,
        peer_next: Option<u32>,
        context: &Context,
    ) -> Seen {
        let first = self.sightings == 0;
        if first {
            self.tap = tap;
        }
        let print = Print::of(segment);
        let latest = Latest {
            print: self.print,
            time_us: self.last_us,
            stream: &self.stream,
            ack: self.highest_ack(),
            is_timed: true,
            sender: self,
            context,
        };
        let alone = self.lanes.is_none()
            && tap == self.tap
            && (self.ttl == segment.ttl || self.ttl == 0)
            && (first || latest.is_copied_by(segment, print).is_none() || self.excuses_twin(segment));
        let (seen, counted) = if alone {
            self.ttl = segment.ttl;
            self.check_ip_id(segment, context);
            (self.observe_alone(segment, context), true)
        } else {
            self.observe_in_lanes(tap, segment, print, context)
        };
        self.count_sighting(segment);
        self.note_flags(segment);
        if counted {
            self.note_ack(segment, peer_next);
            self.note_latest(segment, print);
        }
        seen
    }

    /// Without an IP ID, a retransmission that queued behind its original looks like a copy. A mirror will
    /// show more of them, so the first is let through.
    #[cold]
    fn excuses_twin(&mut self, segment: &Segment) -> bool {
        let excused = segment.ip_id == 0
            && !segment.flags.any(Flags::SYN)
            && !self.awaits_late_copy()
            && self.sightings >= PACKETS_WITHOUT_COPIES
            && self.has(Shown::ANY_SYN)
            && !self.has(Shown::TWIN);
        self.shown.set(Shown::TWIN, excused);
        excused
    }

    /// The analysis of a segment that cannot be a copy.
    #[inline]
    pub fn observe_alone(&mut self, segment: &Segment, context: &Context) -> Seen {
        let cover = self.cover(segment, false, context);
        self.stream.count(segment, &cover, false, context);
        Seen { timed: true, data: Data::of(&cover), ack: Ack::of(segment, self.highest_ack()), moved: false }
    }

    #[inline]
    pub fn cover(&mut self, segment: &Segment, lagging: bool, context: &Context) -> Cover {
        if !self.has(Shown::POSITION) {
            self.shown.set(Shown::POSITION, !segment.flags.any(Flags::RST));
            (self.stream.start, self.stream.next) = (segment.seq, segment.seq);
        }
        let cover = self.stream.cover(segment, self.print.ip_id, lagging, context);
        if cover.jumped
            && !self.has(Shown::ANY_SYN)
            && seq::clock(segment).wrapping_sub(context.origin.time_us) <= TIMEOUT_US
        {
            self.shown.insert(Shown::EARLY_JUMP);
        }
        if cover.unsure {
            self.shown.insert(Shown::OVERFLOW);
        }
        cover
    }

    /// Whether a segment's acknowledgement or timestamp shows that it was sent after all that was seen.
    #[inline]
    pub fn has_older_numbers_than(&self, segment: &Segment) -> bool {
        Ack::of(segment, self.highest_ack()) == Ack::Advances || self.has_older_timestamp_than(segment)
    }

    #[inline]
    pub fn has_older_timestamp_than(&self, segment: &Segment) -> bool {
        segment.marks.any(Marks::TIMESTAMPS)
            && self.has(Shown::TIMESTAMPS)
            && after(segment.ts_val, self.ts_val)
    }

    /// Whether a segment brings the stream's next bytes, or newer numbers than all that was seen.
    #[inline(always)]
    pub fn is_extended_by(&self, segment: &Segment) -> bool {
        (segment.seq == self.stream.next && segment.len > 0) || self.has_older_numbers_than(segment)
    }

    #[inline(always)]
    pub fn is_first_to_follow_syn(&self, segment: &Segment) -> bool {
        self.shown & (Shown::SYN | Shown::FOLLOWS_SYN) == Shown::SYN
            && segment.seq == self.stream.start.wrapping_add(1)
    }

    /// Settles rival SYN-ACKs in favour of the one that `next` follows.
    pub fn adopt_isn(&mut self, next: u32) {
        self.shown.remove(Shown::RIVAL_ISNS);
        (self.stream.start, self.stream.next) = (next.wrapping_sub(1), next);
        if let Some(lanes) = &mut self.lanes {
            lanes.restart_at(&self.stream);
        }
    }

    #[inline(always)]
    pub fn count_sighting(&mut self, segment: &Segment) {
        self.sightings = self.sightings.wrapping_add(1);
        self.sighted_bytes = self.sighted_bytes.wrapping_add(segment.len.into());
    }

    #[inline(always)]
    pub fn note_latest(&mut self, segment: &Segment, print: Print) {
        self.print = print;
        self.note_times(segment);
    }

    #[inline(always)]
    pub fn note_times(&mut self, segment: &Segment) {
        self.last_us = seq::clock(segment);
        if segment.marks.any(Marks::TIMESTAMPS) {
            let known = self.has(Shown::TIMESTAMPS);
            self.ts_val = if known { seq::later(self.ts_val, segment.ts_val) } else { segment.ts_val };
            self.shown.insert(Shown::TIMESTAMPS);
        }
    }

    fn note_flags(&mut self, segment: &Segment) {
        let acks = segment.flags.any(Flags::ACK);
        if segment.flags.any(Flags::RST) {
            self.shown.insert(Shown::RESET);
            if is_refusal(segment) && !self.has(Shown::POSITION) {
                self.shown.insert(Shown::REFUSAL);
            }
        } else if segment.flags.any(Flags::SYN) {
            if acks && self.has(Shown::REFUSAL) {
                self.shown.remove(Shown::REFUSAL | Shown::RESET);
            }
            if acks && !self.has(Shown::SYN_ACK) {
                self.first_ack = segment.ack;
            }
            if !self.has(Shown::ANY_SYN) {
                self.mss = Mss::of(segment.mss);
                self.shown.set(Shown::OWN_IDS, is_linux_syn(segment));
            }
            self.shown.insert(if acks { Shown::SYN_ACK } else { Shown::SYN });
            if segment.len > 0 {
                self.shown.insert(Shown::SYN_DATA);
            }
        } else if acks && (after(segment.seq, self.stream.start) || !self.has(Shown::ANY_SYN)) {
            self.shown.insert(Shown::PLAIN_ACK);
            if self.is_first_to_follow_syn(segment) {
                self.shown.insert(Shown::FOLLOWS_SYN);
            }
        }
        if is_zero_window(segment) {
            self.shown.insert(Shown::ZERO_WINDOW);
        }
        if segment.flags.any(Flags::FIN) && seq::end(segment) == self.stream.next {
            self.shown.insert(Shown::FIN);
        }
    }

    fn note_ack(&mut self, segment: &Segment, peer_next: Option<u32>) {
        let ack = segment.ack;
        if !segment.flags.any(Flags::ACK) {
            return;
        }
        if !self.has(Shown::ACK) {
            self.shown.insert(Shown::ACK);
            (self.first_ack, self.ack) = (ack, ack);
        } else if seq::distance(ack, self.ack) <= MAX_JUMP {
            self.ack = seq::later(self.ack, ack);
            let overtaken = self.shown & Shown::ANY_SYN == Shown::SYN && self.sightings < 1 << 10;
            if overtaken && self.first_ack.wrapping_sub(ack) <= MAX_JUMP {
                self.first_ack = ack;
            }
        } else if peer_next.map_or(after(ack, self.ack), |next| seq::distance(ack, next) <= MAX_JUMP) {
            self.ack = ack;
        }
    }

    /// Times are stored as distances from the connection's last one, and acknowledgements as distances from
    /// the other direction's stream, which the caller stores.
    #[inline]
    pub fn put(&self, now_us: u32, peer: &Stream, out: &mut Vec<u8>) {
        (self.sightings, self.sighted_bytes).put(out);
        (self.shown.bits(), past(now_us, self.last_us)).put(out);
        (past(self.first_ack, peer.start), past(self.ack, peer.next)).put(out);
        out.extend_from_slice(&self.ts_val.to_le_bytes());
        self.print.put(out);
        (self.tap, (self.ttl, self.mss.0)).put(out);
        self.probe.put_near(self.last_us, out);
        self.lanes.is_some().put(out);
        self.lanes.iter().for_each(|lanes| lanes.put(self, out));
    }

    pub fn get(now_us: u32, stream: Stream, peer: (u32, u32), input: &mut Reader) -> Option<Sender> {
        let (sightings, sighted_bytes) = Wire::get(input)?;
        let (shown, silence_us): (u32, i32) = Wire::get(input)?;
        let (first_ack, ack) = Wire::get(input)?;
        let ts_val = u32::from_le_bytes(get_array(input)?);
        let print = Wire::get(input)?;
        let (tap, (ttl, mss)) = Wire::get(input)?;
        let mut sender = Sender {
            sightings,
            sighted_bytes,
            stream,
            shown: Shown::from_bits(shown)?,
            last_us: now_us.wrapping_sub(silence_us as u32),
            first_ack: peer.0.wrapping_add_signed(first_ack),
            ack: peer.1.wrapping_add_signed(ack),
            ts_val,
            print,
            tap,
            ttl,
            mss: Mss(mss),
            probe: Probe::get_near(now_us.wrapping_sub(silence_us as u32), input)?,
            lanes: None,
        };
        if input.version == 1 {
            sender.probe.widen_stamp(ts_val);
        }
        if bool::get(input)? {
            sender.lanes = Some(Box::new(Lanes::get(&sender, input)?));
        }
        Some(sender)
    }
}
