//! A connection whose first piece left the handshake pending is counted as its pieces together show it.

use crosstap_record::{Booking, Opening, Outcome, Record, RttTerms};
use crosstap_tcp::Recount;

use super::difference::{book_pair, counting_time_us};
use crate::state::Emit;

/// Corrects the count for what a later piece's `record` shows, and returns the new one if it has changed.
#[cold]
pub(super) fn book(recount: &Recount, record: &Record, out: Emit) -> Option<Outcome> {
    let (old, new) = (recount.counted(), recount.earlier.followed_by(record));
    if *old == new {
        return None;
    }
    let began_us = record.resumed_from_us?;
    let blank = Booking {
        time_us: counting_time_us(
            began_us,
            record.last_seen_us.saturating_sub(began_us),
            record.last_seen_us,
        ),
        client: record.client,
        server: record.server,
        taps: [&[]; 2],
        scope: recount.scope,
        counted: None,
        retracted: None,
        traffic: Default::default(),
        rtt: RttTerms::default(),
    };
    book_pair(
        Booking { taps: [&old.taps[0], &old.taps[1]], retracted: Some(opening(old)), ..blank },
        Booking { taps: [&new.taps[0], &new.taps[1]], counted: Some(opening(&new)), ..blank },
        out,
    );
    Some(new)
}

fn opening(&Outcome { handshake, path, .. }: &Outcome) -> Opening {
    Opening { handshake, path, handshake_rtt_us: None, rtt_min_us: None }
}
