//! What a connection has done since it was exported early: its record, less what has been exported.

use crosstap_packet::TapId;
use crosstap_record::{Direction, Handshake, Inferred, PartialReason, Path, Record, Taps};
use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use super::{add_taps, mark};
use crate::table::entry::Tracked;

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
    /// In the order of `exported`, the links that its loss was on. They are stored since version 5.
    links: [Option<(TapId, TapId)>; 2],
    /// The sum of the `rtt_samples`. Earlier states lack it.
    rtt_sum_us: Option<u64>,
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
    sightings: u64,
    sighted_bytes: u64,
    totals: [u64; TOTALS.len()],
    events: [u32; EVENTS.len()],
    event_bytes: [u64; EVENT_BYTES.len()],
    last_seq: Option<u32>,
}

/// The counts that an [`Exported`] has after the sightings and their bytes, in its order.
const TOTALS: [Inferred; 2] = [Inferred::Packets, Inferred::Bytes];
const EVENTS: [Inferred; 9] = [
    Inferred::Retransmissions,
    Inferred::SpuriousRetransmissions,
    Inferred::Reordered,
    Inferred::Unclassified,
    Inferred::Gaps,
    Inferred::LostBeforeTap,
    Inferred::LostBetweenTaps,
    Inferred::LostAfterTap,
    Inferred::ZeroWindows,
];
const EVENT_BYTES: [Inferred; 2] = [Inferred::RetransmittedBytes, Inferred::GapBytes];

const _: () = assert!(TOTALS.len() + EVENTS.len() + EVENT_BYTES.len() == Inferred::ALL.len());

impl LaterPiece {
    pub fn decode(bytes: &[u8]) -> Option<LaterPiece> {
        const NONES: &[u8] = &[0, 0, 0];
        postcard::from_bytes(bytes).or_else(|_| postcard::from_bytes(&[bytes, NONES].concat())).ok()
    }

    /// The piece that begins at `now`, after `record` has been exported: as the `previous` piece, if there was one.
    pub fn after(
        conn: &impl Tracked,
        record: &Record,
        previous: Option<LaterPiece>,
        taps: &Taps,
        now: CaptureTime,
    ) -> LaterPiece {
        let client_is_lower = record.client < record.server;
        let own = FirstPiece {
            first_seen: record.resumed_from.unwrap_or(record.first_seen),
            client_is_lower,
            client_isn: record.client_isn,
        };
        let mut directions = [&record.c2s, &record.s2c];
        directions.rotate_left(usize::from(!client_is_lower));
        LaterPiece {
            first_seen: now,
            origin: previous.and_then(|piece| piece.origin).or(Some(own)),
            taps: taps.clone(),
            exported: directions.map(Exported::of),
            links: directions.map(|direction| direction.lost_between),
            rtt_samples: record.rtt_samples,
            rtt_sum_us: Some(rtt_sum_us(conn, record)),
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
        for (sender, exported) in other.exported.into_iter().enumerate() {
            if exported.sightings > 0 {
                (self.exported[sender], self.links[sender]) = (exported, other.links[sender]);
            }
        }
        self
    }

    /// Turns the record of the whole connection into that of this piece.
    pub fn cut_from(&self, conn: &impl Tracked, record: &mut Record) {
        self.cut_round_trips(conn, record);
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
            if self.exported[sender].has_void_count(direction) {
                record.partial_reasons.insert(PartialReason::Ambiguous);
            }
            self.exported[sender].take_from(direction);
            if direction.taken_back.get(Inferred::LostBetweenTaps) > 0 {
                direction.lost_between = self.links[sender];
            }
            if direction.sightings == 0 && !direction.taps.is_empty() {
                direction.taps.clear();
                record.path = Path::NoReply;
            }
        }
        mark(record, &self.taps);
    }

    /// The mean is of the piece's own samples, so that readers can weigh it by their number. The extremes stay those of all.
    fn cut_round_trips(&self, conn: &impl Tracked, record: &mut Record) {
        let own_sum_us = self.rtt_sum_us.map(|exported| rtt_sum_us(conn, record).saturating_sub(exported));
        record.rtt_samples = record.rtt_samples.saturating_sub(self.rtt_samples);
        if record.rtt_samples == 0 {
            (record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us) = (None, None, None);
        } else if self.rtt_samples > 0 {
            let mean = |(sum_us, (min_us, max_us)): (u64, (u32, u32))| {
                (sum_us / u64::from(record.rtt_samples)).min(max_us.into()).max(min_us.into()) as u32
            };
            record.rtt_mean_us = own_sum_us.zip(record.rtt_min_us.zip(record.rtt_max_us)).map(mean);
            record.rtt_max_us.take_if(|_| record.rtt_mean_us.is_none());
        }
    }
}

/// The sum of the samples of a connection's whole `record`. Beside those of its data, that can have one of its handshake, or
/// one that stands in for all.
fn rtt_sum_us(conn: &impl Tracked, record: &Record) -> u64 {
    let (sum_us, samples) = conn.rtt_samples();
    let further = record.handshake_rtt_us.or(record.rtt_mean_us).filter(|_| record.rtt_samples > samples);
    sum_us.saturating_add(further.unwrap_or(0).into())
}

impl Exported {
    fn of(direction: &Direction) -> Exported {
        let of = |count| direction.signed(count).unwrap_or(0).cast_unsigned();
        Exported {
            sightings: direction.sightings,
            sighted_bytes: direction.sighted_bytes,
            totals: TOTALS.map(of),
            events: EVENTS.map(|count| of(count) as u32),
            event_bytes: EVENT_BYTES.map(of),
            last_seq: direction.last_seq,
        }
    }

    fn counts(&self) -> impl Iterator<Item = (Inferred, u64)> {
        let values = self.totals.into_iter().chain(self.events.map(u64::from)).chain(self.event_bytes);
        TOTALS.into_iter().chain(EVENTS).chain(EVENT_BYTES).zip(values)
    }

    /// Later packets can show that less happened than was exported. That count is then negative.
    fn take_from(&self, direction: &mut Direction) {
        direction.sightings = direction.sightings.saturating_sub(self.sightings);
        direction.sighted_bytes = direction.sighted_bytes.saturating_sub(self.sighted_bytes);
        for (count, exported) in self.counts() {
            direction
                .set_signed(count, direction.signed(count).map(|all| all.saturating_sub_unsigned(exported)));
        }
        // A sender that stayed silent has counts only if its peer's packets have changed one.
        let has_changed = Inferred::ALL.iter().any(|&count| direction.signed(count).unwrap_or(0) != 0);
        if direction.sightings == 0 && !has_changed {
            Inferred::ALL.into_iter().for_each(|count| direction.set_signed(count, None));
        }
        direction.lost_between.take_if(|_| direction.lost_between_taps.unwrap_or(0) == 0);
        direction.first_seq = self.last_seq.or(direction.first_seq);
    }

    /// Whether it has a count that has since proved unknowable, so that no number can correct it.
    fn has_void_count(&self, direction: &Direction) -> bool {
        self.counts().any(|(count, exported)| exported > 0 && direction.signed(count).is_none())
    }
}

fn swap_roles(record: &mut Record) {
    std::mem::swap(&mut record.client, &mut record.server);
    std::mem::swap(&mut record.c2s, &mut record.s2c);
    std::mem::swap(&mut record.client_rtt_us, &mut record.server_rtt_us);
    record.rtt_taps = record.rtt_taps.map(|(c2s, s2c)| (s2c, c2s));
}
