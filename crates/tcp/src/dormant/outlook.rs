//! Which connections are worth remembering when their record closes.

use crosstap_record::{Ending, Handshake, Path, Record};

use crate::connection::SeenFlags;
use crate::{Connection, Rules};

/// No stack waits longer between two SYNs or SYN-ACKs: Linux caps its timer at 120 s, and may fire an eighth late.
pub const MAX_RETRY_SILENCE_US: u64 = 136_000_000;
/// A sender whose timer has backed off to the idle timeout has retransmitted at least this often.
const BACKED_OFF: u32 = 3;

/// Whether a record's ending leaves room for more packets. With one direction unseen, the other's FIN is taken
/// for the end. Nearly always it is, but not if it is being retransmitted. After a silence, or with no handshake
/// seen, such records are few enough to keep in any case.
#[inline]
pub fn may_go_on(record: &Record) -> bool {
    match record.ending {
        Ending::Idle => true,
        Ending::Fin if matches!(record.path, Path::OneWay | Path::NoReply) => {
            record.handshake == Handshake::Midstream
                || record.c2s.retransmissions.max(record.s2c.retransmissions) >= Some(BACKED_OFF)
        }
        _ => false,
    }
}

impl Connection {
    pub fn has_shown_both_fins(&self) -> bool {
        self.full().is_ok_and(|full| full.halves.iter().all(|sender| sender.has(SeenFlags::FIN)))
    }
}

/// Whether an attempt's next retry can come after its record has closed. Its timer doubles (RFC 6298, section
/// 5.5), so the next wait is as long as all those before it and the first again. But BSD's second is four times
/// its first.
#[inline]
pub fn is_retry_due(record: &Record, rules: &Rules) -> bool {
    let span_us = record.last_seen_us.saturating_sub(record.resumed_from_us.unwrap_or(record.first_seen_us));
    let longest_wait_us = match record.c2s.packets.max(record.s2c.packets) {
        ..=2 => span_us.saturating_mul(4),
        3..=4 => span_us.saturating_mul(2),
        _ => span_us.saturating_add(span_us / 8),
    };
    longest_wait_us.min(MAX_RETRY_SILENCE_US) >= rules.idle_timeout_us
}
