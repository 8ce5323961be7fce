//! The stored form of a connection's full state.

use super::{Reader, Stored, get_array};
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::dedup::vantages::Vantages;
use crate::dormant::Resumed;
use crate::rtt::{Rtt, RttSample};
use crate::seq::{SeqNumber, ShortTime, Timestamp};
use crate::sequence::{Mss, Stream};

impl Stored for FullState {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        let [low, high] = &self.halves;
        (self.first_us, self.last_us.wrapping_sub(self.first_us)).put(out);
        self.rtt.put(out);
        low.stream.put(out);
        high.stream.put(out);
        low.put(ShortTime::of(self.last_us), &high.stream, out);
        high.put(ShortTime::of(self.last_us), &low.stream, out);
        self.resumed.is_some().put(out);
        self.resumed.iter().for_each(|resumed| resumed.put_before(self.first_us, out));
    }

    fn get(input: &mut Reader) -> Option<FullState> {
        let (first_us, span_us): (u64, u64) = Stored::get(input)?;
        let last_us = first_us.wrapping_add(span_us);
        let rtt = Rtt::get(input)?;
        let (low, high): (Stream, Stream) = Stored::get(input)?;
        let (low_ends, high_ends) = ((low.start, low.next), (high.start, high.next));
        let low = HalfConnection::get(ShortTime::of(last_us), low, high_ends, input)?;
        let high = HalfConnection::get(ShortTime::of(last_us), high, low_ends, input)?;
        let resumed =
            if input.since(2)? { Some(Box::new(Resumed::get_before(first_us, input)?)) } else { None };
        Some(FullState { first_us, last_us, rtt, resumed, halves: [low, high] })
    }
}

impl HalfConnection {
    /// Times are stored as distances from the connection's last one, and acknowledgements as distances from
    /// the other direction's stream, which the caller stores.
    #[inline]
    fn put(&self, now_us: ShortTime, peer: &Stream, out: &mut Vec<u8>) {
        (self.sightings, self.sighted_bytes).put(out);
        (self.seen.bits(), now_us.offset_from(self.last_us)).put(out);
        (self.first_ack.offset_from(peer.start), self.ack.offset_from(peer.next)).put(out);
        out.extend_from_slice(&self.ts_val.0.to_le_bytes());
        self.fingerprint.put(out);
        (self.tap, (self.ttl, self.mss.0)).put(out);
        self.sample.put_near(self.last_us, out);
        self.vantages.is_some().put(out);
        self.vantages.iter().for_each(|vantages| vantages.put(self, out));
    }

    fn get(
        now_us: ShortTime,
        stream: Stream,
        peer: (SeqNumber, SeqNumber),
        input: &mut Reader,
    ) -> Option<HalfConnection> {
        let (sightings, sighted_bytes) = Stored::get(input)?;
        let (seen, silence_us): (u32, i32) = Stored::get(input)?;
        let (first_ack, ack) = Stored::get(input)?;
        let ts_val = Timestamp(u32::from_le_bytes(get_array(input)?));
        let fingerprint = Stored::get(input)?;
        let (tap, (ttl, mss)) = Stored::get(input)?;
        let mut sender = HalfConnection {
            sightings,
            sighted_bytes,
            stream,
            seen: SeenFlags::from_bits(seen)?,
            last_us: now_us - silence_us as u32,
            first_ack: peer.0.offset_by(first_ack),
            ack: peer.1.offset_by(ack),
            ts_val,
            fingerprint,
            tap,
            ttl,
            mss: Mss(mss),
            sample: RttSample::get_near(now_us - silence_us as u32, input)?,
            vantages: None,
        };
        if input.version == 1 {
            sender.sample.widen_stamp(ts_val);
        }
        if bool::get(input)? {
            sender.vantages = Some(Box::new(Vantages::get(&sender, input)?));
        }
        Some(sender)
    }
}
