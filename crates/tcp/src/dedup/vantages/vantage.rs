//! One view of a direction: what a tap, or one TTL at a tap, has shown of it and has missed.

use crosstap_packet::{Marks, Segment, TapId};
use crosstap_timing::ShortMicros;

use super::delay::Timing;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::{SegmentExt, SeqNumber, ShortTime, Timestamp};
use crate::sequence::{AckEffect, Stream};

/// So many retransmissions in a row are not lost by chance on a link that still works.
const VAIN_RETRIES: u8 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Vantage {
    pub(super) stream: Stream,
    pub(super) ack: SeqNumber,
    /// The newest TSval that it has shown, or zero.
    pub(super) ts_val: Timestamp,
    pub(super) fingerprint: Fingerprint,
    /// The time of its latest packet or, once it has missed one, of that one.
    pub(super) since: ShortTime,
    /// The time of its latest packet.
    pub(super) latest: ShortTime,
    /// Packets that were counted at other vantages and may yet show up here.
    pub(super) pending_copies: u32,
    pub(super) tap: TapId,
    pub(super) ttl: u8,
    /// Packets counted at other vantages since its latest one.
    pub(super) missed: u8,
    /// In parallel, how far its stamps trail the leading vantage's, in units of 4 ms.
    pub(super) lag: u8,
    /// False before its first packet, and once it has been retired for falling silent.
    pub(super) active: bool,
    pub(super) has_position: bool,
    pub(super) has_ack: bool,
    pub(super) silence: SilenceBits,
    /// Segments that other vantages have repeated since its latest packet.
    pub(super) missed_repeats: u8,

    pub(super) timing: Timing,
}

impl Vantage {
    pub(super) fn highest_ack(&self) -> Option<SeqNumber> {
        self.has_ack.then_some(self.ack)
    }

    /// Whether it shows neither IP IDs nor timestamps.
    pub(super) fn has_bare_headers(&self) -> bool {
        self.fingerprint.ip_id == 0 && self.ts_val.0 == 0
    }

    #[inline(always)]
    pub(super) fn note_latest(&mut self, segment: &Segment, fingerprint: Fingerprint) {
        (self.fingerprint, self.since, self.missed) = (fingerprint, segment.short_time(), 0);
        (self.latest, self.silence, self.missed_repeats) = (self.since, SilenceBits::default(), 0);
        self.timing.note_second(segment.time);
        if segment.marks.any(Marks::TIMESTAMPS)
            && (self.ts_val.0 == 0 || segment.ts_val().is_after(self.ts_val))
        {
            self.ts_val = segment.ts_val();
        }
        if AckEffect::of(segment, self.highest_ack()) == AckEffect::Advances {
            (self.ack, self.has_ack) = (segment.ack(), true);
        }
    }

    /// Whether a sighting is the copy of a packet that was counted at another vantage in series. A queue
    /// between the two can hold it for any time.
    #[inline(always)]
    pub(super) fn expects_copy(&self, is_new: bool) -> bool {
        !is_new && self.pending_copies > 0
    }

    /// Whether it should by now have shown a packet that another vantage did.
    #[inline(always)]
    pub(super) fn is_overdue(&self, now: ShortTime, lag: ShortMicros) -> bool {
        self.missed > 0 && now - self.since > lag
    }

    /// Notes that another vantage has counted packets.
    #[inline]
    pub(super) fn miss(&mut self, now: ShortTime, packets: u32) {
        if self.missed == 0 {
            self.since = now;
        }
        self.missed = self.missed.saturating_add(packets.min(u8::MAX.into()) as u8);
        self.pending_copies = self.pending_copies.saturating_add(packets);
    }

    /// Whether retransmissions have shown that what it missed did not arrive either.
    pub(super) fn is_cut_off(&self) -> bool {
        self.silence.vain_retries() == VAIN_RETRIES
    }

    /// Whether it has shown retries that cut off `next`. Otherwise they stop earlier, and `next` has only lost one last packet.
    pub(super) fn has_shown_retries_before(&self, next: &Vantage) -> bool {
        !self.is_cut_off()
            && (self.missed < VAIN_RETRIES || next.missed.saturating_sub(self.missed) >= VAIN_RETRIES)
    }

    pub(super) fn has_missed_retry(&self) -> bool {
        self.silence.vain_retries() > 0
    }

    pub(super) fn count_vain_retry(&mut self, is_vain: bool) {
        self.silence.0 += u8::from(is_vain && !self.is_cut_off());
    }

    /// Whether a byte is its next, or in one of its holes.
    pub(super) fn awaits(&self, seq: SeqNumber) -> bool {
        seq == self.stream.next || self.stream.first_hole_in(seq, seq + 1).is_some()
    }

    /// Whether a byte lies ahead of it, or in one of its holes.
    pub(super) fn has_yet_to_show(&self, seq: SeqNumber) -> bool {
        seq.is_after(self.stream.next) || self.awaits(seq)
    }

    /// Notes a retransmission that was counted at another vantage, while the receiver waits for `awaited`.
    pub(super) fn miss_repeats(&mut self, repeats: u32, awaited: SeqNumber) {
        self.count_vain_retry(self.awaits(awaited));
        self.missed_repeats = self.missed_repeats.saturating_add(repeats.try_into().unwrap_or(u8::MAX));
    }
}

/// What has happened since a vantage's latest packet, in four bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SilenceBits(pub(super) u8);

impl SilenceBits {
    const EARLIER_PIECE: u8 = 4;
    /// The connection has been booked. A dormant one does not keep this.
    pub(super) const EARLIER_PERIOD: u8 = 8;

    /// Retransmissions which show that what it missed has not arrived.
    fn vain_retries(self) -> u8 {
        self.0 % SilenceBits::EARLIER_PIECE
    }

    pub(super) fn without_retries(self) -> SilenceBits {
        SilenceBits(self.0 & (SilenceBits::EARLIER_PIECE | SilenceBits::EARLIER_PERIOD))
    }

    pub(super) fn note_this_piece(&mut self) {
        self.0 &= !SilenceBits::EARLIER_PIECE;
    }

    /// Whether the vantage is only remembered, and has shown nothing of this piece.
    pub(super) fn is_since_earlier_piece(self) -> bool {
        self.0 & SilenceBits::EARLIER_PIECE != 0
    }

    /// Whether the vantage has shown nothing since the connection was last booked.
    pub(super) fn is_since_earlier_period(self) -> bool {
        self.0 & (SilenceBits::EARLIER_PIECE | SilenceBits::EARLIER_PERIOD) != 0
    }

    pub(super) fn since_earlier_piece(self) -> SilenceBits {
        SilenceBits(self.0 | SilenceBits::EARLIER_PIECE)
    }
}

const _: () = assert!(VAIN_RETRIES < SilenceBits::EARLIER_PIECE);
