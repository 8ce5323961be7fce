//! Reads a connection's full state as versions 1 and 2 stored it: its fields in order.

use crosstap_timing::{CaptureTime, Micros, SignedShortMicros};

use super::{StateReader, Stored, get_array};
use crate::connection::{FullState, HalfConnection, SeenFlags, Traits};
use crate::dedup::vantages::Vantages;
use crate::dormant::Resumed;
use crate::rtt::{Rtt, RttSample};
use crate::seq::{SeqNumber, ShortTime, Timestamp};
use crate::sequence::{Mss, Stream};

impl FullState {
    pub fn get_old(input: &mut StateReader) -> Option<FullState> {
        let (first, span): (CaptureTime, Micros) = Stored::get(input)?;
        let last = first.wrapping_add(span);
        let rtt = Rtt::get_old(input)?;
        let (low, high) = (Stream::get_old(input)?, Stream::get_old(input)?);
        let (low_ends, high_ends) = ((low.start, low.next), (high.start, high.next));
        let low = HalfConnection::get(ShortTime::of(last), low, high_ends, input)?;
        let high = HalfConnection::get(ShortTime::of(last), high, low_ends, input)?;
        let resumed = if input.since(2)? { Some(Box::new(Resumed::get_before(first, input)?)) } else { None };
        Some(FullState { first, last, rtt, resumed, halves: [low, high], payloads: Default::default() })
    }
}

impl HalfConnection {
    /// Times are stored as distances from the connection's last one, and acknowledgements as distances from
    /// the other direction's stream, which the caller has read.
    fn get(
        now: ShortTime,
        stream: Stream,
        peer: (SeqNumber, SeqNumber),
        input: &mut StateReader,
    ) -> Option<HalfConnection> {
        let (sightings, sighted_bytes) = Stored::get(input)?;
        let (seen, silence): (u32, SignedShortMicros) = Stored::get(input)?;
        let (first_ack, ack) = Stored::get(input)?;
        let ts_val = Timestamp(u32::from_le_bytes(get_array(input)?));
        let fingerprint = Stored::get(input)?;
        let (tap, (ttl, mss)) = Stored::get(input)?;
        let mut sender = HalfConnection {
            sightings,
            sighted_bytes,
            stream,
            seen: SeenFlags::from_bits(seen)?,
            last: now - silence.cast_unsigned(),
            first_ack: peer.0.offset_by(first_ack),
            ack: peer.1.offset_by(ack),
            ts_val,
            fingerprint,
            tap,
            ttl,
            traits: Traits::of(Mss(mss)),
            sample: RttSample::get_near(now - silence.cast_unsigned(), input)?,
            vantages: None,
        };
        if input.version == 1 {
            sender.sample.widen_stamp(ts_val);
        }
        if bool::get(input)? {
            sender.vantages = Some(Box::new(Vantages::get_old(&sender, input)?));
        }
        Some(sender)
    }
}
