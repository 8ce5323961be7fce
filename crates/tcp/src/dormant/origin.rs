//! What all pieces of a connection share, and what a later piece knows of the earlier ones.

use crosstap_packet::{FlowKey, Segment, Side, TapId};
use crosstap_record::{PartialReasons, Record};
use crosstap_timing::{CaptureTime, Micros, ShortMicros, SignedShortMicros};

use super::EarlierCount;
use crate::connection::FullState;
use crate::seq::SeqNumber;
use crate::stored::{StateReader, Stored};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionOrigin {
    /// When the first piece began.
    pub(super) first: CaptureTime,
    /// When any piece began. Only late packets make that earlier.
    pub(super) earliest: CaptureTime,
    pub client: Side,
    /// `None` if the roles are guessed.
    pub(crate) client_isn: Option<u32>,
    /// A piece builds on those before it, so it shares their doubts.
    pub(super) reasons: PartialReasons,
}

/// What a later piece knows of those before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resumed {
    pub origin: ConnectionOrigin,
    pub(super) silence: Micros,
    /// For how long they went on after its first packet, which was late.
    pub(super) overlap: Micros,
    /// By side: where its stream stood when this piece began.
    pub(super) positions: [Option<SeqNumber>; 2],
    /// By side: whether that position is the end of a half that it has been [united](crate::Connection::unite) with.
    pub(super) carries_half: [bool; 2],
    /// By side: the earlier pieces' [`FullState::known_side_rtt`], while the same taps time the connection.
    pub side_rtts: [Option<SignedShortMicros>; 2],
    pub(super) earlier_taps: Vec<TapId>,
    pub(super) count: Option<Box<EarlierCount>>,
}

impl ConnectionOrigin {
    pub(super) fn of(key: &FlowKey, record: &Record, earliest: CaptureTime) -> ConnectionOrigin {
        ConnectionOrigin {
            earliest,
            first: record.resumed_from.unwrap_or(record.first_seen),
            client: if record.client == key.endpoint(Side::Low) { Side::Low } else { Side::High },
            client_isn: record.client_isn,
            reasons: record.partial_reasons,
        }
    }

    pub fn has_client_isn(&self) -> bool {
        self.client_isn.is_some()
    }

    pub(super) fn put_before(&self, now: CaptureTime, out: &mut Vec<u8>) {
        (now.wrapping_since(self.first), self.client).put(out);
        (self.client_isn, u32::from(self.reasons.0)).put(out);
        self.first.wrapping_since(self.earliest).put(out);
    }

    pub(super) fn get_before(now: CaptureTime, input: &mut StateReader) -> Option<ConnectionOrigin> {
        let (age, client) = Stored::get(input)?;
        let (client_isn, reasons): (_, u32) = Stored::get(input)?;
        let reasons = PartialReasons(reasons.try_into().ok()?);
        let first = now.wrapping_sub(age);
        Some(ConnectionOrigin {
            first,
            earliest: first.wrapping_sub(input.since(6)?),
            client,
            client_isn,
            reasons,
        })
    }
}

impl Resumed {
    /// The last packet of the pieces before one that begins at `first`.
    #[inline]
    pub(super) fn earlier_last(&self, first: CaptureTime) -> CaptureTime {
        first.saturating_sub(self.silence).saturating_add(self.overlap)
    }

    pub(super) fn begin_at(&mut self, first: CaptureTime, earlier_last: CaptureTime) {
        (self.silence, self.overlap) =
            (first.saturating_since(earlier_last), earlier_last.saturating_since(first));
        self.origin.earliest = self.origin.earliest.min(first);
    }

    /// Whether the earlier pieces left no handshake pending. No stray SYN-ACK makes the connection an attempt again.
    pub fn is_past_handshake(&self) -> bool {
        self.count.as_ref().is_none_or(|count| !count.outcome.handshake.is_pending())
    }

    /// Whether the earlier pieces have ended the handshake.
    #[inline]
    pub fn follows_handshake(&self) -> bool {
        self.count.as_ref().is_none_or(|count| !count.outcome.handshake.is_pending())
    }

    /// Whether a side's stream began before this piece.
    pub fn continues(&self, side: Side) -> bool {
        self.positions[side as usize].is_some()
    }

    /// Whether a segment begins with bytes that were first sent before this piece.
    pub fn had_sent(&self, segment: &Segment) -> bool {
        self.positions[segment.sender as usize].is_some_and(|next| next.is_after(SeqNumber(segment.seq)))
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Resumed>()
            + self.earlier_taps.capacity() * size_of::<TapId>()
            + self.count.as_deref().map_or(0, EarlierCount::heap_bytes)
    }

    pub fn put_before(&self, now: CaptureTime, out: &mut Vec<u8>) {
        self.origin.put_before(now, out);
        self.silence.put(out);
        self.positions.iter().for_each(|position| position.put(out));
        self.earlier_taps.put(out);
        self.count.put(out);
        put_side_rtts(self.side_rtts, out);
        self.overlap.put(out);
        <(bool, bool)>::from(self.carries_half).put(out);
    }

    pub fn get_before(now: CaptureTime, input: &mut StateReader) -> Option<Resumed> {
        let origin = ConnectionOrigin::get_before(now, input)?;
        let silence = Stored::get(input)?;
        let positions = [Stored::get(input)?, Stored::get(input)?];
        let (earlier_taps, count) = Stored::get(input)?;
        let (side_rtts, overlap) = (get_side_rtts(input)?, input.since(6)?);
        let carries_half = input.since::<(bool, bool)>(6)?.into();
        Some(Resumed { origin, silence, overlap, positions, carries_half, side_rtts, earlier_taps, count })
    }
}

impl FullState {
    /// The shortest time from a side's segment to its acknowledgement, as this piece or an earlier one has shown.
    pub fn known_side_rtt(&self, side: Side) -> Option<SignedShortMicros> {
        let earlier = || self.resumed.as_ref()?.side_rtts[side as usize];
        self.rtt
            .side_rtt(side)
            .or_else(earlier)
            .filter(|_| !self.halves.iter().any(|half| half.has_parallel_taps()))
    }

    /// How long before one of a side's segments its acknowledgement can be stamped.
    pub fn ack_lead(&self, side: Side) -> Option<ShortMicros> {
        self.known_side_rtt(side).map(|side_rtt| side_rtt.min(SignedShortMicros::ZERO).unsigned_abs())
    }
}

pub(super) fn put_side_rtts([low, high]: [Option<SignedShortMicros>; 2], out: &mut Vec<u8>) {
    (low, high).put(out);
}

/// They are stored since version 5.
pub(super) fn get_side_rtts(input: &mut StateReader) -> Option<[Option<SignedShortMicros>; 2]> {
    input.since(5).map(|(low, high)| [low, high])
}
