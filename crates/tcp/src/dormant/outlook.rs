//! Which connections are worth remembering when their record closes.

use crosstap_packet::Side;
use crosstap_record::{Ending, Handshake, Record};
use crosstap_timing::{CaptureTime, Micros};

use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::{Connection, Rules};

/// No stack waits longer between two SYNs or SYN-ACKs: Linux caps its timer at 120 s, and may fire an eighth late.
pub const MAX_RETRY_SILENCE: Micros = Micros::from_secs(136);
/// An attempt's earlier pieces speak for another retry only this long after its first try: Linux's eighth is due after
/// 127 s, and may be an eighth late. With no limit, one missed try could change records for ever.
pub const MAX_BACK_OFF: Micros = Micros::from_secs(144);
/// So no try shows a connection to be older than this, unless it follows a burst of tries that is known by itself.
pub const MAX_HANDSHAKE: Micros = MAX_BACK_OFF.plus(MAX_RETRY_SILENCE);

impl Connection {
    /// Whether its ending leaves room for more packets. A FIN that no tap showed may not have been sent: with one
    /// direction unseen, a connection that is half closed looks just like one that is over.
    #[inline]
    pub fn may_go_on(&self) -> bool {
        let Ok(full) = self.full() else { return !self.is_closed() };
        match full.ending() {
            _ if self.is_flooded() => false,
            Ending::Idle => true,
            Ending::Fin => {
                !full.halves.iter().all(|sender| sender.has(SeenFlags::FIN)) || full.may_retry_close()
            }
            _ => false,
        }
    }

    /// If one direction has gone on for long after the other's last packet, how many of its bytes that one has not
    /// acknowledged.
    pub fn unanswered_bytes(&self) -> Option<u32> {
        const LONG: Micros = Micros::from_millis(1500);
        let [one, other] = &self.full().ok()?.halves;
        let (sender, silent) = if one.last.is_after(other.last) { (one, other) } else { (other, one) };
        let ack = silent.highest_ack().filter(|_| (sender.last - silent.last).widen() >= LONG)?;
        Some(sender.stream.next.later(ack) - ack)
    }

    /// Whether a side has repeated the very byte that the other is still waiting for.
    pub fn is_stalled(&self) -> bool {
        let Ok(full) = self.full() else { return false };
        [Side::Low, Side::High].into_iter().any(|side| {
            let (HalfConnection { stream, .. }, peer) = full.pair(side);
            peer.highest_ack().is_some_and(|ack| stream.next.is_after(ack) && stream.has_resent_byte(ack))
        })
    }

    /// Whether a segment of its handshake could still resume it.
    pub fn may_retry_handshake(&self) -> bool {
        self.full().map_or(true, |full| {
            full.is_half_open() || full.halves.iter().any(HalfConnection::may_repeat_answer)
        })
    }
}

/// No timer backs off beyond a few seconds in fewer retries than this.
const RETRIES_TO_BACK_OFF: u32 = 3;

impl FullState {
    /// Whether a side has been retrying its FIN, or data that is still not acknowledged, with back-off.
    fn may_retry_close(&self) -> bool {
        let is_retrying = |side| {
            let (sender, peer) = self.pair(side);
            let least = if self.resumed.is_some() { 1 } else { RETRIES_TO_BACK_OFF };
            sender.stream.counters().retransmissions >= least
                && (sender.stream.next.is_after(peer.ack)
                    || sender.stream.has_resent_byte(sender.stream.next - 1))
        };
        [Side::Low, Side::High].into_iter().any(is_retrying)
            && !self.halves.iter().any(|sender| sender.has(SeenFlags::RESET))
    }
}

impl HalfConnection {
    /// A server that never got the handshake's last step goes on repeating its SYN-ACK.
    pub(super) fn may_repeat_answer(&self) -> bool {
        self.seen & (SeenFlags::SYN_ACK | SeenFlags::PLAIN_ACK) == SeenFlags::SYN_ACK
    }
}

/// No wait is more than this many times as long as all those before it.
const FASTEST_BACK_OFF: u64 = 4;

/// False if no retry [is due](is_retry_due) of a first piece whose packets span `span`.
#[inline]
pub fn may_retry_late(span: Micros, rules: &Rules) -> bool {
    span.saturating_mul(FASTEST_BACK_OFF) >= rules.idle_timeout
}

/// Whether an attempt's next retry can come after its record has closed. Its timer doubles (RFC 6298, section
/// 5.5), so the next wait is as long as all those before it and the first again. But BSD's second is four times
/// its first. Earlier pieces count only if they began at `known_since` or later, where the resume window of its
/// last packet starts.
#[inline]
pub fn is_retry_due(record: &Record, known_since: CaptureTime, rules: &Rules) -> bool {
    let since = known_since.max(record.last_seen.saturating_sub(MAX_BACK_OFF));
    let first = record.resumed_from.filter(|&first| first >= since);
    let span = record.last_seen.saturating_since(first.unwrap_or(record.first_seen));
    let longest_wait = match record.c2s.packets.max(record.s2c.packets) {
        ..=2 => span.saturating_mul(FASTEST_BACK_OFF),
        3..=4 => span.saturating_mul(2),
        _ => span.saturating_add(span / 8),
    };
    longest_wait.min(MAX_RETRY_SILENCE) >= rules.idle_timeout
}

/// Whether a handshake may have succeeded, although its record is `half_open`: no tap saw the client. It is remembered for as
/// long as an established connection is.
#[inline]
pub fn may_be_established(record: &Record) -> bool {
    (record.handshake, record.c2s.sightings) == (Handshake::HalfOpen, 0)
}
