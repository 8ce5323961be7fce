//! What a connection has done since it was exported early: its record, less what has been exported.

use crosstap_record::{Direction, Handshake, PartialReason, Path, Record, Taps};
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use super::{add_taps, mark};

/// Deltas hold it in postcard encoding.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LaterPiece {
    first_seen: CaptureTime,
    /// `None` if the connection itself was not exported, but took over the packets of one that was.
    origin: Option<FirstPiece>,
    /// The taps that were waited for.
    pub taps: Taps,
    /// Of the lower endpoint and the higher one, since later packets can swap the roles.
    exported: [Exported; 2],
    rtt_samples: u32,
}

/// What a later piece keeps of the first.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FirstPiece {
    first_seen: CaptureTime,
    client_is_lower: bool,
    client_isn: Option<u32>,
}

/// The columns of a direction that add up over pieces, and where its sequence numbers stood.
#[derive(Default, Serialize, Deserialize)]
struct Exported {
    totals: [u64; 4],
    events: [u32; 9],
    event_bytes: [u64; 2],
    last_seq: Option<u32>,
}

/// Borrows those columns of a [`Direction`].
struct CountsMut<'a> {
    totals: [&'a mut u64; 4],
    events: [&'a mut Option<u32>; 9],
    event_bytes: [&'a mut Option<u64>; 2],
}

impl LaterPiece {
    /// The piece that begins at `now`, after `record` has been exported: as the `previous` piece, if there was one.
    pub fn after(record: &Record, previous: Option<LaterPiece>, taps: &Taps, now: CaptureTime) -> LaterPiece {
        let client_is_lower = record.client < record.server;
        let own = FirstPiece {
            first_seen: record.resumed_from.unwrap_or(record.first_seen),
            client_is_lower,
            client_isn: record.client_isn,
        };
        let mut exported = [Exported::of(&record.c2s), Exported::of(&record.s2c)];
        exported.rotate_left(usize::from(!client_is_lower));
        LaterPiece {
            first_seen: now,
            origin: previous.and_then(|piece| piece.origin).or(Some(own)),
            taps: taps.clone(),
            exported,
            rtt_samples: record.rtt_samples,
        }
    }

    /// The piece of a connection of which nothing has been exported.
    pub fn whole(first_seen: CaptureTime) -> LaterPiece {
        LaterPiece { first_seen, ..LaterPiece::default() }
    }

    /// The piece of a connection that takes over a direction from the connection whose piece is `other`.
    pub fn joined_with(mut self, other: LaterPiece) -> LaterPiece {
        self.first_seen = self.first_seen.min(other.first_seen);
        add_taps(&mut self.taps, &other.taps);
        for (own, other) in self.exported.iter_mut().zip(other.exported) {
            if other.totals[0] > 0 {
                *own = other;
            }
        }
        self
    }

    /// Turns the record of the whole connection into that of this piece.
    pub fn cut_from(&self, record: &mut Record) {
        if let Some(FirstPiece { first_seen, client_is_lower, client_isn }) = self.origin {
            if client_is_lower != (record.client < record.server) {
                swap_roles(record);
            }
            (record.resumed_from, record.first_seen) = (Some(first_seen), self.first_seen);
            (record.client_isn, record.roles_guessed) = (client_isn, client_isn.is_none());
            (record.handshake, record.handshake_rtt_us) = (Handshake::Midstream, None);
        }
        let client = usize::from(record.client > record.server);
        for (direction, sender) in [(&mut record.c2s, client), (&mut record.s2c, 1 - client)] {
            if self.exported[sender].exceeds(direction) {
                record.partial_reasons.insert(PartialReason::Ambiguous);
            }
            self.exported[sender].take_from(direction);
            if direction.sightings == 0 && !direction.taps.is_empty() {
                direction.taps.clear();
                record.path = Path::NoReply;
            }
        }
        record.rtt_samples = record.rtt_samples.saturating_sub(self.rtt_samples);
        if record.rtt_samples == 0 {
            (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us) = (None, None, None);
        }
        mark(record, &self.taps);
    }
}

impl Exported {
    fn of(direction: &Direction) -> Exported {
        let mut copy = direction.clone();
        let CountsMut { totals, events, event_bytes } = CountsMut::of(&mut copy);
        Exported {
            totals: totals.map(|total| *total),
            events: events.map(|count| count.unwrap_or(0)),
            event_bytes: event_bytes.map(|bytes| bytes.unwrap_or(0)),
            last_seq: direction.last_seq,
        }
    }

    /// Whether it has more of any count than the whole direction, so that the pieces add up to too much.
    fn exceeds(&self, direction: &Direction) -> bool {
        let counts =
            |own: &Exported| own.totals.into_iter().chain(own.events.map(u64::from)).chain(own.event_bytes);
        counts(self).zip(counts(&Exported::of(direction))).any(|(exported, all)| exported > all)
    }

    /// Later packets can show that less happened than was exported. That cannot be taken back, so counts stop at 0.
    fn take_from(&self, direction: &mut Direction) {
        // Of a sender that stayed silent, only what its peer's packets showed is known.
        let has_sent = direction.sightings > self.totals[0];
        let CountsMut { totals, events, event_bytes } = CountsMut::of(direction);
        for (total, exported) in totals.into_iter().zip(self.totals) {
            *total = total.saturating_sub(exported);
        }
        for (count, exported) in events.into_iter().zip(self.events) {
            *count = count.map(|all| all.saturating_sub(exported)).filter(|&new| has_sent || new > 0);
        }
        for (bytes, exported) in event_bytes.into_iter().zip(self.event_bytes) {
            *bytes = bytes.map(|all| all.saturating_sub(exported)).filter(|&new| has_sent || new > 0);
        }
        direction.lost_between.take_if(|_| direction.lost_between_taps.unwrap_or(0) == 0);
        direction.first_seq = self.last_seq.or(direction.first_seq);
    }
}

impl CountsMut<'_> {
    fn of(direction: &mut Direction) -> CountsMut<'_> {
        // No field is left to a `..`, so that a new column has to be decided on.
        let Direction {
            sightings,
            sighted_bytes,
            packets,
            bytes,
            taps: _,
            retransmissions,
            retransmitted_bytes,
            spurious_retransmissions,
            reordered,
            unclassified,
            gaps,
            gap_bytes,
            lost_before_tap,
            lost_between_taps,
            lost_after_tap,
            lost_between: _,
            zero_windows,
            first_seq: _,
            last_seq: _,
        } = direction;
        CountsMut {
            totals: [sightings, sighted_bytes, packets, bytes],
            events: [
                retransmissions,
                spurious_retransmissions,
                reordered,
                unclassified,
                gaps,
                lost_before_tap,
                lost_between_taps,
                lost_after_tap,
                zero_windows,
            ],
            event_bytes: [retransmitted_bytes, gap_bytes],
        }
    }
}

fn swap_roles(record: &mut Record) {
    std::mem::swap(&mut record.client, &mut record.server);
    std::mem::swap(&mut record.c2s, &mut record.s2c);
    std::mem::swap(&mut record.client_rtt_us, &mut record.server_rtt_us);
    record.rtt_taps = record.rtt_taps.map(|(c2s, s2c)| (s2c, c2s));
}
