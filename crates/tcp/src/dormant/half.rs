//! The dormant form of a connection's two directions.

use crosstap_packet::{Side, TapId};
use crosstap_timing::Micros;

use crate::connection::{FullState, HalfConnection, SeenFlags, Traits};
use crate::dedup::vantages::Vantages;
use crate::seq::{MAX_WINDOW, SeqNumber, ShortTime, Timestamp};
use crate::sequence::{Mss, Stream};
use crate::stored::{StateReader, Stored, get_array};

/// What stays true of an endpoint. The other flags concern its latest packets, or the counts that are dropped.
const LASTING: SeenFlags = SeenFlags::POSITION
    .union(SeenFlags::ACK)
    .union(SeenFlags::PLAIN_ACK)
    .union(SeenFlags::TIMESTAMPS)
    .union(SeenFlags::ANY_SYN)
    .union(SeenFlags::FIN)
    .union(SeenFlags::ZERO_WINDOW)
    .union(SeenFlags::SYN_DATA)
    .union(SeenFlags::RIVAL_ISNS)
    .union(SeenFlags::WRONG_SYN_ACK)
    .union(SeenFlags::FOLLOWS_SYN)
    .union(SeenFlags::UNRELIABLE_IP_IDS)
    .union(SeenFlags::PLAIN_DUPLICATE)
    .union(SeenFlags::SACK)
    .union(SeenFlags::PER_CONNECTION_IP_IDS)
    .union(SeenFlags::ASSUMED_SHIFT)
    .union(SeenFlags::FALSE_SACK);

/// Every rule treats longer silences alike, and a [`ShortTime`] can hold this one.
const LONGEST_SILENCE: Micros = Micros::from_secs(600);
/// A direction's own silence is kept in units of about a second.
const SILENCE_BITS: u32 = 20;

/// From this version on, a direction's holes and vantages follow their length in bytes.
const FIRST_SKIPPABLE_VERSION: u8 = 3;

/// How much of a dormant connection is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Detail {
    /// Enough to tell whether a segment resumes it: no holes and no vantages, of which there can be thousands.
    Numbers,
    All,
}

/// Where a stream stands when its connection falls dormant.
#[derive(Clone, Copy)]
pub struct StreamStanding {
    start: SeqNumber,
    /// Bytes that were acknowledged and not seen have been counted as a gap, so they lie before this.
    pub next: SeqNumber,
    /// The receiver's acknowledgement. Holes before it have been counted as gaps too.
    pub ack: Option<SeqNumber>,
}

/// What a dormant stream is rebuilt from, besides its own bytes.
#[derive(Clone, Copy)]
pub struct Revival {
    pub start: SeqNumber,
    /// The time of its direction's last packet.
    pub last: ShortTime,
}

impl FullState {
    /// Each side that has been seen also gets the `assumed` flags.
    pub(super) fn put_dormant_halves(&self, assumed: SeenFlags, out: &mut Vec<u8>) {
        // Without the count of bytes, nothing could tell any more whether a long stream has wrapped round to its
        // start. So it goes on like one that was picked up midway.
        let is_long = self.halves.iter().any(|sender| !sender.start_is_comparable());
        let kept = if is_long { LASTING - SeenFlags::ANY_SYN } else { LASTING };
        let standings = [Side::Low, Side::High].map(|side| self.standing(side));
        for (sender, standing) in self.halves.iter().zip(standings) {
            let kept = if sender.has(SeenFlags::POSITION) { kept } else { SeenFlags::WRONG_SYN_ACK };
            ((sender.seen | assumed) & kept).bits().put(out);
            if sender.has(SeenFlags::POSITION) {
                out.extend_from_slice(&standing.next.0.to_le_bytes());
                (standing.next - standing.start).put(out);
            }
        }
        for (at, sender) in self.halves.iter().enumerate() {
            if sender.has(SeenFlags::POSITION) {
                sender.put_dormant(
                    &self.halves[1 - at],
                    ShortTime::of(self.last),
                    standings[at],
                    standings[1 - at],
                    out,
                );
            }
        }
    }

    /// Fills in the halves of a new state, whose first segment ends a silence of `silence`.
    pub(super) fn get_dormant_halves(
        &mut self,
        silence: Micros,
        detail: Detail,
        input: &mut StateReader,
    ) -> Option<()> {
        for sender in &mut self.halves {
            sender.seen = SeenFlags::from_bits(u32::get(input)?)? & LASTING;
            if sender.has(SeenFlags::POSITION) {
                sender.stream.next = SeqNumber(u32::from_le_bytes(get_array(input)?));
                sender.stream.start = sender.stream.next - u32::get(input)?;
            }
        }
        let now = ShortTime::of(self.first);
        for side in [Side::Low, Side::High] {
            let pair = self.pair_mut(side);
            if pair.sender.has(SeenFlags::POSITION) {
                pair.sender.get_dormant(now, silence, &pair.peer.stream, detail, input)?;
            }
        }
        Some(())
    }

    fn standing(&self, side: Side) -> StreamStanding {
        let (sender, peer) = self.pair(side);
        let Stream { mut start, mut next, .. } = sender.stream;
        let ack = peer.highest_ack().filter(|_| !peer.has(SeenFlags::ASSUMED_SHIFT));
        if !sender.has(SeenFlags::POSITION) {
            return StreamStanding { start: SeqNumber(0), next: SeqNumber(0), ack };
        }
        if !sender.has(SeenFlags::FIN) {
            next = ack.map_or(next, |ack| next.later(ack));
        }
        if !sender.start_is_comparable() {
            start = next - MAX_WINDOW / 2;
        } else if !sender.has(SeenFlags::ANY_SYN) && peer.has(SeenFlags::ANY_SYN) && ack.is_some() {
            // The bytes between the handshake and its first segment have been counted as a gap.
            start = start.earlier(peer.first_ack);
        }
        StreamStanding { start, next, ack }
    }
}

impl HalfConnection {
    fn put_dormant(
        &self,
        other: &HalfConnection,
        now: ShortTime,
        own: StreamStanding,
        peer: StreamStanding,
        out: &mut Vec<u8>,
    ) {
        ((now - self.last).as_micros() >> SILENCE_BITS, (self.tap, self.traits.mss().0)).put(out);
        if self.has(SeenFlags::ACK) {
            (self.first_ack.offset_from(peer.start), self.ack.offset_from(peer.next)).put(out);
        }
        if self.has(SeenFlags::TIMESTAMPS) {
            out.extend_from_slice(&self.ts_val.0.to_le_bytes());
        }
        let start = out.len();
        self.stream.put_open_holes(own.next, own.ack, out);
        Vantages::put_dormant(self, other, own, out);
        let end = out.len();
        ((end - start) as u32).put(out);
        out[start..].rotate_left(end - start);
    }

    fn get_dormant(
        &mut self,
        now: ShortTime,
        silence: Micros,
        peer: &Stream,
        detail: Detail,
        input: &mut StateReader,
    ) -> Option<()> {
        let (own_silence, (tap, mss)): (u32, (TapId, _)) = Stored::get(input)?;
        let silence = silence.saturating_add(Micros::from_micros(u64::from(own_silence) << SILENCE_BITS));
        (self.last, self.tap, self.traits) =
            (now - silence.min(LONGEST_SILENCE).shorten(), tap, Traits::of(Mss(mss)));
        if self.has(SeenFlags::ACK) {
            let (first_ack, ack) = Stored::get(input)?;
            (self.first_ack, self.ack) = (peer.start.offset_by(first_ack), peer.next.offset_by(ack));
        }
        if self.has(SeenFlags::TIMESTAMPS) {
            self.ts_val = Timestamp(u32::from_le_bytes(get_array(input)?));
        }
        self.seen.set(SeenFlags::SYN_UNTIMED, self.has(SeenFlags::ANY_SYN));
        if input.version >= FIRST_SKIPPABLE_VERSION {
            let len = u32::get(input)? as usize;
            if detail == Detail::Numbers {
                return input.bytes.split_off(..len).map(drop);
            }
        }
        let revival = Revival { start: self.stream.start, last: self.last };
        self.stream = Stream::get_open_holes(self.stream.next, revival, input)?;
        Vantages::get_dormant(self, revival, input)
    }
}
