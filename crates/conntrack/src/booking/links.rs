//! What a connection books for the links that it crosses.

use crosstap_packet::Side;
use crosstap_record::{LinkBooking, PartialScope, Passages, Record, RttTerms};
use crosstap_tcp::{BookedDirection, Rules};

use crate::state::Emit;
use crate::table::entry::{Entry, Tracked, flow_key};

/// What a connection has done since it was last booked.
#[derive(Clone, Copy)]
pub(super) struct Since {
    /// Client to server, then server to client.
    pub packets: [u64; 2],
    pub rtt: RttTerms,
    pub scope: Option<PartialScope>,
}

impl Since {
    /// For a connection that has booked nothing yet.
    #[inline]
    pub fn start(record: &Record, scope: Option<PartialScope>) -> Since {
        Since { packets: [record.c2s.packets, record.s2c.packets], rtt: RttTerms::of(record), scope }
    }
}

/// `line_us` is the line up to which the other connections have been booked. Returns what it booked, with each direction's sender.
pub(super) fn book<const N: usize, S: Tracked>(
    entry: &Entry<N, S>,
    record: &Record,
    Since { packets, rtt, scope }: Since,
    line_us: u64,
    rules: &Rules,
    out: Emit,
) -> [(Side, Passages); 2] {
    let client =
        if flow_key(&entry.key).endpoint(Side::Low) == record.client { Side::Low } else { Side::High };
    let passages = |sender, at: usize| {
        let counts_loss = [&record.c2s, &record.s2c][at].lost_between_taps.is_some();
        let direction = BookedDirection { sender, packets: packets[at], counts_loss, open_after_us: line_us };
        entry.conn.connection().map_or_else(Passages::new, |connection| connection.passages(direction, rules))
    };
    let passages = [passages(client, 0), passages(client.other(), 1)];
    // A compact entry books each packet at once, but its handshake must not be judged ahead of the others.
    let until_us = if record.is_attempt() {
        record.last_seen_us.min(line_us.saturating_sub(1))
    } else {
        record.last_seen_us
    };
    let booking = LinkBooking { record, until_us, passages, packets, rtt, scope };
    let has_news = packets != [0; 2] || booking.passages.iter().flatten().any(|passage| passage.lost != 0);
    if has_news && LinkBooking::concerns(record) {
        out.book_links(&booking);
    }
    let [c2s, s2c] = booking.passages;
    [(client, c2s), (client.other(), s2c)]
}
