//! Where a connection's full state lies in a [`FlatState`].
//!
//! The groups that change with every packet come first. Where one number
//! predicts another, the lane holds their difference, which seldom changes.

use std::hint::select_unpredictable as select;

use crosstap_timing::{CaptureTime, Micros};

use super::flat::{COMMON_GROUPS, FlatReader, FlatState, LaneGroup, join, split};
use super::{Stored, unzigzag, unzigzag_micros, zigzag, zigzag_micros};
use crate::connection::{FullState, HalfConnection, Payloads, SeenFlags, Traits};
use crate::dedup::same_tap::Fingerprint;
use crate::dedup::vantages::Vantages;
use crate::dormant::Resumed;
use crate::rtt::{Rtt, RttSample, Transit};
use crate::seq::{SeqNumber, ShortTime, Timestamp};
use crate::sequence::{LossLanes, Mss, Stream};

/// Which variant of the connection's state it is. It is read before anything else.
const KIND: (usize, usize) = (5, 7);
const USUAL_KIND: u32 = 1;
const IS_RESUMED: u32 = 1 << 2;
const HAS_TRANSIT: u32 = 1 << 3;
/// Beside an IP ID less the packets, which stays the same if the sender counts its packets.
const HAS_IP_ID: u32 = 1 << 16;
/// The lanes of a direction's fixed group that have its TTL and its MSS in their lowest bytes, and its [`Payloads`] above.
const SHARED_LANES: [usize; 2] = [5, 6];
/// A SYN and a FIN take a sequence number each, and carry no bytes.
const MOST_PHANTOM_BYTES: u32 = 2;

impl FlatState {
    /// Makes it what most connections are near at `now`. Whole states are stored as their change from that.
    pub fn set_typical(&mut self, now: CaptureTime) {
        let (low, high) = split(now.as_micros());
        let (loss, fixed) = ([0, 0, 0, MOST_PHANTOM_BYTES, 0, 0, 0, 0], [0, 0, 0, 0, 0, 0, 0, zigzag(1)]);
        self.clear();
        self.groups.extend([
            [0; 8],
            [0; 8],
            loss,
            [0; 8],
            loss,
            [0, 0, low, high, 0, 0, 0, USUAL_KIND],
            fixed,
            fixed,
        ]);
    }

    pub(crate) fn kind(&self) -> u32 {
        self.groups.get(KIND.0).map_or(0, |group| group[KIND.1] % IS_RESUMED)
    }
}

impl FullState {
    #[inline]
    pub fn flatten(&self, kind: u32, flat: &mut FlatState) {
        let ([low, high], now) = (&self.halves, ShortTime::of(self.last));
        let (first_low, first_high) = split(self.first.as_micros());
        let (span_low, span_high) = split(self.last.wrapping_since(self.first).as_micros());
        let ([sum, count, highest, lowest, min, max], [sum_high, handshake, low_side, high_side]) =
            self.rtt.lanes();
        let kind = kind | if self.resumed.is_some() { IS_RESUMED } else { 0 };
        let kind = kind | if self.rtt.transit != Transit::default() { HAS_TRANSIT } else { 0 };
        // Each group is written in place as soon as it is known, or the compiler would spill them all and copy them.
        flat.groups.resize(COMMON_GROUPS, LaneGroup::default());
        let [timing, low_packets, low_loss, high_packets, high_loss, start, low_fixed, high_fixed] =
            flat.groups.first_chunk_mut().expect("it was just resized");
        *timing = [span_low, sum, count, highest, lowest, min, max, 0];
        *start = [span_high, sum_high, first_low, first_high, handshake, low_side, high_side, kind];
        low.put_groups([low_packets, low_loss, low_fixed], now, &high.stream, &mut flat.rare);
        high.put_groups([high_packets, high_loss, high_fixed], now, &low.stream, &mut flat.rare);
        for (fixed, payloads) in [low_fixed, high_fixed].into_iter().zip(self.payloads) {
            SHARED_LANES
                .into_iter()
                .zip(payloads.lanes())
                .for_each(|(lane, part)| fixed[lane] |= part << u8::BITS);
        }
        if low.vantages.is_some() | high.vantages.is_some() {
            Vantages::flatten_both(&self.halves, flat);
        }
        self.resumed.iter().for_each(|resumed| resumed.put_before(self.first, &mut flat.rare));
        if kind & HAS_TRANSIT != 0 {
            self.rtt.transit.0.put(&mut flat.rare);
        }
    }

    pub fn unflatten(input: &mut FlatReader) -> Option<FullState> {
        let [busy, low_packets, low_loss, high_packets, high_loss, fixed, mut low_fixed, mut high_fixed] =
            std::array::from_fn(|_| input.group());
        let [span_low, sum, count, highest, lowest, min, max, _] = busy;
        let payloads = [&mut low_fixed, &mut high_fixed].map(|fixed| {
            let parts = SHARED_LANES.map(|lane| fixed[lane] >> u8::BITS);
            SHARED_LANES.into_iter().for_each(|lane| fixed[lane] %= 1 << u8::BITS);
            Payloads::from_lanes(parts, input.rare.version)
        });
        let [span_high, sum_high, first_low, first_high, handshake, low_side, high_side, kind] = fixed;
        let first = CaptureTime::from_micros(join(first_low, first_high));
        let last = first.wrapping_add(Micros::from_micros(join(span_low, span_high)));
        let mut rtt = Rtt::from_lanes(
            [sum, count, highest, lowest, min, max],
            [sum_high, handshake, low_side, high_side],
        );
        let groups = [[low_packets, low_loss, low_fixed], [high_packets, high_loss, high_fixed]];
        let streams = [stream_of(&groups[0], input)?, stream_of(&groups[1], input)?];
        let ends = streams.each_ref().map(|stream| (stream.start, stream.next));
        let ([low, high], now) = (streams, ShortTime::of(last));
        // Version 3 has each direction's group of copies just before its vantages.
        let copies = [0; 2].map(|_| (input.rare.version > 3).then(|| input.group()));
        let halves = [
            HalfConnection::unflatten(groups[0], now, low, ends[1], copies[0], input)?,
            HalfConnection::unflatten(groups[1], now, high, ends[0], copies[1], input)?,
        ];
        let resumed = match kind & IS_RESUMED {
            0 => None,
            _ => Some(Box::new(Resumed::get_before(first, &mut input.rare)?)),
        };
        if kind & HAS_TRANSIT != 0 {
            rtt.transit = Transit(u32::get(&mut input.rare)?);
        }
        Some(FullState { first, last, rtt, resumed, halves, payloads })
    }
}

impl HalfConnection {
    #[inline(always)]
    fn put_groups(
        &self,
        [busy, loss, fixed]: [&mut LaneGroup; 3],
        now: ShortTime,
        peer: &Stream,
        rare: &mut Vec<u8>,
    ) {
        let LossLanes([counts, refilled, repeated, rare_counts]) = self.stream.loss_lanes(rare);
        let (copies, copied_bytes) =
            self.vantages.as_ref().map_or((0, 0), |all| (all.copies, all.copied_bytes));
        let (packets, packets_high) = split(self.sightings.wrapping_sub(copies));
        let (bytes, bytes_high) = split(self.sighted_bytes.wrapping_sub(copied_bytes));
        let unexplained = most_length(bytes, repeated).wrapping_sub(self.stream.next - self.stream.start);
        let [awaits, awaited, age] = self.sample.lanes(self.stream.next, self.ts_val, self.last);
        *loss = [counts, repeated, refilled, unexplained, rare_counts, awaits, awaited, age];

        let (now, peer_start, peer_next) = bases(packets, now, (peer.start, peer.next));
        let first_ack = zigzag(self.first_ack.offset_from(peer_start));
        let (tap, ttl, habits) = (self.tap.into(), self.ttl.into(), self.traits.habits_lane());
        let mss = u32::from(self.traits.mss().0) << 1 | u32::from(self.vantages.is_some());
        *fixed = [self.stream.start.0, habits, packets_high, bytes_high, tap, ttl, mss, first_ack];

        let [ip_id, hash] = self.fingerprint.lanes();
        let ip_id = select(ip_id != 0, ip_id.wrapping_sub(packets) | HAS_IP_ID, 0) % (2 * HAS_IP_ID);
        let ts_val = self.ts_val.0.wrapping_sub(ticks(self.seen, self.last));
        let (silence, ack) =
            (zigzag_micros(now.offset_from(self.last)), zigzag(self.ack.offset_from(peer_next)));
        *busy = [packets, bytes, ts_val, ip_id, hash, silence, ack, self.seen.bits()];
    }

    fn unflatten(
        [busy, loss, fixed]: [LaneGroup; 3],
        now: ShortTime,
        stream: Stream,
        peer: (SeqNumber, SeqNumber),
        copies: Option<LaneGroup>,
        input: &mut FlatReader,
    ) -> Option<HalfConnection> {
        let [packets, bytes, ts_val, ip_id, hash, silence, ack, seen] = busy;
        let [.., awaits, awaited, age] = loss;
        let [_, habits, packets_high, bytes_high, tap, ttl, mss, first_ack] = fixed;
        let (now, peer_start, peer_next) = bases(packets, now, peer);
        let (seen, last) = (SeenFlags::from_bits(seen)?, now - unzigzag_micros(silence).cast_unsigned());
        let ts_val = Timestamp(ts_val.wrapping_add(ticks(seen, last)));
        let ip_id = select(ip_id != 0, ip_id.wrapping_add(packets), 0);
        let mut sender = HalfConnection {
            sightings: join(packets, packets_high),
            sighted_bytes: join(bytes, bytes_high),
            sample: RttSample::from_lanes([awaits, awaited, age], stream.next, ts_val, last)?,
            stream,
            seen,
            last,
            first_ack: peer_start.offset_by(unzigzag(first_ack)),
            ack: peer_next.offset_by(unzigzag(ack)),
            ts_val,
            fingerprint: Fingerprint::from_lanes([ip_id, hash]),
            tap: tap.try_into().ok()?,
            ttl: ttl.try_into().ok()?,
            traits: Traits::from_lanes(Mss((mss >> 1).try_into().ok()?), habits),
            vantages: None,
        };
        if mss & 1 != 0 {
            let copies = copies.unwrap_or_else(|| input.group());
            sender.vantages = Some(Box::new(Vantages::unflatten(copies, &mut sender, input)?));
        }
        Some(sender)
    }
}

fn stream_of(&[packets, loss, fixed]: &[LaneGroup; 3], input: &mut FlatReader) -> Option<Stream> {
    let ([_, bytes, ..], [start, .., mss, _]) = (packets, fixed);
    let [counts, repeated, refilled, unexplained, rare_counts, ..] = loss;
    // In version 3 the bytes include the copies, so with vantages they predict nothing.
    let is_plain = input.rare.version <= 3 && mss & 1 != 0;
    let length = if is_plain { unexplained } else { most_length(bytes, repeated).wrapping_sub(unexplained) };
    let loss = LossLanes([counts, refilled, repeated, rare_counts]);
    Stream::from_lanes(SeqNumber(start), SeqNumber(start) + length, loss, input)
}

/// Most hosts' timestamps count milliseconds.
#[inline(always)]
fn ticks(seen: SeenFlags, time: ShortTime) -> u32 {
    select(seen.contains(SeenFlags::TIMESTAMPS), time.0 / 1000, 0)
}

/// A stream without holes is no longer than this.
#[inline(always)]
fn most_length(bytes: u32, repeated_bytes: u32) -> u32 {
    bytes.wrapping_sub(repeated_bytes).wrapping_add(MOST_PHANTOM_BYTES)
}

/// What a direction's time and acknowledgements are measured from. Those of one that is unseen stay at zero.
#[inline(always)]
fn bases(
    packets: u32,
    now: ShortTime,
    (peer_start, peer_next): (SeqNumber, SeqNumber),
) -> (ShortTime, SeqNumber, SeqNumber) {
    if packets == 0 { Default::default() } else { (now, peer_start, peer_next) }
}
