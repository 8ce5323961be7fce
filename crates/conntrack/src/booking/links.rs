//! What a connection books for the links that it crosses.

use crosstap_packet::Side;
use crosstap_record::{LinkBooking, PartialScope, Passage, Passages, Record, RttTerms};
use crosstap_tcp::{BookedDirection, Rules};

use crate::state::Emit;
use crate::table::entry::{Entry, Tracked, flow_key};

/// What a connection has done since it was last booked.
#[derive(Clone, Copy)]
pub(super) struct Since {
    /// Client to server, then server to client.
    pub packets: [u64; 2],
    /// The loss between taps that the totals have had before.
    pub lost_earlier: [i64; 2],
    pub rtt: RttTerms,
    pub scope: Option<PartialScope>,
}

impl Since {
    /// For a connection that has booked nothing yet.
    #[inline]
    pub fn start(record: &Record, scope: Option<PartialScope>) -> Since {
        let packets = [record.c2s.packets, record.s2c.packets];
        Since { packets, lost_earlier: [0; 2], rtt: RttTerms::of(record), scope }
    }

    /// For one that is booked up to date.
    #[inline]
    pub fn end(record: &Record, scope: Option<PartialScope>) -> Since {
        Since { packets: [0; 2], lost_earlier: lost(record), rtt: RttTerms::default(), scope }
    }
}

fn lost(record: &Record) -> [i64; 2] {
    [&record.c2s, &record.s2c].map(|direction| direction.lost_between_taps.unwrap_or(0).into())
}

/// What `passages` have lost beyond the `new` loss of their period, which is what the last line held back.
fn held_back(passages: &[Passage], new: i64) -> Passages {
    let mut rest = passages.iter().map(|passage| i64::from(passage.lost)).sum::<i64>() - new;
    let share = |passage: &Passage| {
        let lost = rest.min(passage.lost.into());
        (lost > 0).then(|| {
            rest -= lost;
            let lossy_directions = passage.lossy_directions;
            Passage { lost: lost as i32, lossy_directions, ..Passage::between(passage.up, passage.down) }
        })
    };
    passages.iter().filter_map(share).collect()
}

/// `line_us` is the line up to which the other connections have been booked. Returns what it booked, with each direction's sender.
pub(super) fn book<const N: usize, S: Tracked>(
    entry: &Entry<N, S>,
    record: &Record,
    Since { packets, lost_earlier, rtt, scope }: Since,
    line_us: u64,
    rules: &Rules,
    out: Emit,
) -> [(Side, Passages); 2] {
    let client =
        if flow_key(&entry.key).endpoint(Side::Low) == record.client { Side::Low } else { Side::High };
    // Loss that waited would be booked with the next period, which may not be left out.
    let is_left_out = scope == Some(PartialScope::OwnTaps);
    let open_after_us = if is_left_out { u64::MAX } else { line_us };
    let passages = |sender, at: usize| {
        let counts_loss = [&record.c2s, &record.s2c][at].lost_between_taps.is_some();
        let direction = BookedDirection { sender, packets: packets[at], counts_loss, open_after_us };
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
        if is_left_out {
            // Only a period that counts holds loss back, so this counts too.
            let passages =
                [0, 1].map(|at| held_back(&booking.passages[at], lost(record)[at] - lost_earlier[at]));
            if passages.iter().any(|passages| !passages.is_empty()) {
                let rtt = RttTerms::default();
                out.book_links(&LinkBooking { passages, packets: [0; 2], rtt, scope: None, ..booking });
            }
        }
    }
    let [c2s, s2c] = booking.passages;
    [(client, c2s), (client.other(), s2c)]
}
