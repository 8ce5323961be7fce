//! What a summary holds about links, and about the directions whose last tap is the end of what can be seen.
//! Fields and their order are part of the file format.
//!
//! A field that is named `seconds` has bit n set if that happened in second n of the minute.

use std::net::SocketAddr;

use crosstap_packet::TapId;
use crosstap_record::{Direction, Fate, Handshake, LinkBooking, PartialScope, Passage, Record};
use crosstap_timing::BOOKING_PERIOD_US;
use serde::{Deserialize, Serialize};

use super::rows::least;
use super::{AddressHash, Count, Mean, Merge, NO_NAME, NameId, Sample, Seen, Tables};
use crate::layout::MINUTE_US;

const SECOND_US: u64 = 1_000_000;
/// One lost SYN is chance.
const RETRIES_OF_A_STOPPED_HANDSHAKE: u32 = 2;

/// The way from one tap to another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStats {
    /// The packets of established connections that entered it.
    pub packets: Count,
    /// Segments lost on the way.
    pub lost: Count,
    /// The directions of connections that lost them.
    pub lossy_directions: Count,
    /// It holds loss from version 1, which did not count `packets`.
    pub has_version_1: bool,
    /// The shortest time from a packet at the first tap to its answer at the second, each by its own clock.
    /// The second tap's clock is ahead of the first's by at most this.
    pub least_delay_us: Option<i32>,
    /// From tap to tap, each by its own clock. The sum can be negative.
    pub delay_us: Mean,
    pub delay_extremes_us: Option<(i32, i32)>,
    /// End to end, of the connections that crossed it.
    pub rtt_us: Mean,
    pub rtt_extremes_us: Option<(u32, u32)>,
    /// For each [`Fate`], when directions met it and how many did.
    pub crossed_seconds: u64,
    pub stopped_seconds: u64,
    pub bypassed_seconds: u64,
    pub stopped: u64,
    pub bypassed: u64,
    /// The earliest packet that was stopped, which may be of an earlier minute.
    pub stopped_since_us: Option<u64>,
    /// Where the packets that crossed it were going.
    pub receivers: Sample,
}

impl Merge for LinkStats {
    fn merge(&mut self, other: &LinkStats) {
        self.packets.merge(&other.packets);
        self.lost.merge(&other.lost);
        self.lossy_directions.merge(&other.lossy_directions);
        self.has_version_1 |= other.has_version_1;
        self.least_delay_us = least(self.least_delay_us, other.least_delay_us);
        self.delay_us.merge(&other.delay_us);
        widen(&mut self.delay_extremes_us, other.delay_extremes_us);
        self.rtt_us.merge(&other.rtt_us);
        widen(&mut self.rtt_extremes_us, other.rtt_extremes_us);
        self.crossed_seconds |= other.crossed_seconds;
        self.stopped_seconds |= other.stopped_seconds;
        self.bypassed_seconds |= other.bypassed_seconds;
        self.stopped = self.stopped.saturating_add(other.stopped);
        self.bypassed = self.bypassed.saturating_add(other.bypassed);
        self.stopped_since_us = least(self.stopped_since_us, other.stopped_since_us);
        self.receivers.merge(&other.receivers);
    }
}

/// What became of the packets that passed a tap. A new connection has no link yet, so its handshake is noted
/// here, and a report compares its receiver with those of the tap's links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Onward {
    /// The receivers to which a SYN or SYN-ACK was sent again and again.
    pub stopped: Sample,
    /// The SYN-ACKs among those. The client went on repeating its SYN, so it is there.
    pub unheard: Seen,
    /// The receivers of handshakes that completed without passing a further tap.
    pub delivered: Sample,
    /// An established connection had packets both ways.
    pub carried_seconds: u64,
}

impl Merge for Onward {
    fn merge(&mut self, other: &Onward) {
        self.stopped.merge(&other.stopped);
        self.unheard.merge(&other.unheard);
        self.delivered.merge(&other.delivered);
        self.carried_seconds |= other.carried_seconds;
    }
}

/// Adds a booking to the tables of its minute.
///
/// What shows that packets got through stays true if others were missed, so it is always added. The rest needs
/// the connection's own taps to have been whole.
pub(super) fn book(tables: &mut Tables, booking: &LinkBooking, name: impl Fn(TapId) -> NameId) {
    let (record, is_whole) = (booking.record, booking.scope != Some(PartialScope::OwnTaps));
    let period = Period::of(booking);
    // A client's port changes with each connection. A firewall may stop one port of a server.
    let receivers = [record.server, SocketAddr::new(record.client.ip(), 0)].map(AddressHash::of);
    if record.is_attempt() {
        // At an earlier line it may have had too few retries to be booked.
        let first_us = record.first_seen_us.max(period.last_us - period.last_us % MINUTE_US);
        let since_first_try = Period { first_us, ..period };
        if let Some(at) = stopped_direction(record).filter(|_| is_whole) {
            for &tap in &[&record.c2s, &record.s2c][at].taps {
                let onward = tables.onward.row((name(tap), NO_NAME));
                let seen = Seen::of(since_first_try.all_seconds(), record.client);
                onward.stopped.add(receivers[at], seen);
                if at == 1 {
                    onward.unheard.merge(&seen);
                }
            }
        }
    } else {
        for (at, direction) in [&record.c2s, &record.s2c].into_iter().enumerate() {
            let is_new = record.handshake != Handshake::Midstream && booking.packets[at] == direction.packets;
            for tap in last_taps(direction, &booking.passages[at]).filter(|_| !booking.packets.contains(&0)) {
                let onward = tables.onward.row((name(tap), NO_NAME));
                onward.carried_seconds |= period.all_seconds();
                if is_new {
                    onward
                        .delivered
                        .add(receivers[at], Seen::of(period.seconds(0, record.first_seen_us), record.client));
                }
            }
        }
    }
    for (passages, receiver) in booking.passages.iter().zip(receivers) {
        for passage in passages {
            let link = tables.links.row((name(passage.up), name(passage.down)));
            link.add_fate(passage.fate, period, receiver, is_whole);
            if is_whole {
                link.add_counts(passage, booking);
            }
        }
    }
}

/// The direction whose handshake packet keeps being sent: 0 for the SYN, and 1 for the SYN-ACK. A scanner
/// does not repeat a SYN that has been answered, and a forged address sends nothing at all.
fn stopped_direction(record: &Record) -> Option<usize> {
    let is_retried = record.c2s.retransmissions >= Some(RETRIES_OF_A_STOPPED_HANDSHAKE);
    (is_retried && record.ending != crosstap_record::Ending::Reset)
        .then_some(usize::from(record.s2c.packets > 0))
}

/// The tap behind which no other saw a direction, if that is known.
fn last_taps(direction: &Direction, passages: &[Passage]) -> impl Iterator<Item = TapId> {
    let is_known = direction.taps.len() == 1 || !passages.is_empty();
    direction
        .taps
        .iter()
        .copied()
        .filter(move |&tap| is_known && passages.iter().all(|passage| passage.up != tap))
}

impl LinkStats {
    fn add_fate(&mut self, fate: Fate, period: Period, receiver: AddressHash, is_whole: bool) {
        match fate {
            Fate::Crossed { until_us } => {
                self.crossed_seconds |= period.seconds(0, until_us);
                self.receivers.add(receiver, Seen::default());
            }
            Fate::Stopped { since_us } if is_whole => {
                self.stopped_seconds |= period.seconds(since_us, u64::MAX);
                self.stopped += 1;
                self.stopped_since_us = least(self.stopped_since_us, Some(since_us));
            }
            Fate::Bypassed => {
                self.bypassed_seconds |= period.all_seconds();
                self.bypassed += 1;
            }
            Fate::Stopped { .. } | Fate::Unknown => {}
        }
    }

    fn add_counts(&mut self, passage: &Passage, booking: &LinkBooking) {
        self.packets.add(passage.packets.cast_signed());
        self.lost.add(passage.lost.into());
        self.lossy_directions.add(passage.lossy_directions.into());
        if let Some(delay_us) = passage.delay_us {
            self.delay_us.merge(&Mean { terms: Count(1), sum: Count(delay_us.into()) });
            widen(&mut self.delay_extremes_us, Some((delay_us, delay_us)));
        }
        if passage.packets > 0 {
            self.rtt_us.merge(&Mean { terms: Count(booking.rtt.count), sum: Count(booking.rtt.sum_us) });
            widen(&mut self.rtt_extremes_us, booking.rtt.extremes_us);
        }
    }
}

/// The part of a booking period from a connection's first packet, or the period's start, to its last packet.
#[derive(Clone, Copy)]
struct Period {
    first_us: u64,
    last_us: u64,
}

impl Period {
    fn of(booking: &LinkBooking) -> Period {
        let last_us = booking.until_us;
        Period { first_us: booking.record.first_seen_us.max(last_us - last_us % BOOKING_PERIOD_US), last_us }
    }

    fn all_seconds(self) -> u64 {
        self.seconds(0, u64::MAX)
    }

    /// Its seconds from one time to another, both included.
    fn seconds(self, from_us: u64, to_us: u64) -> u64 {
        let (from_us, to_us) = (from_us.max(self.first_us), to_us.min(self.last_us));
        let second = |time_us| time_us % MINUTE_US / SECOND_US;
        if from_us <= to_us { (2 << second(to_us)) - (1 << second(from_us)) } else { 0 }
    }
}

fn widen<T: Ord + Copy>(extremes: &mut Option<(T, T)>, other: Option<(T, T)>) {
    if let Some((low, high)) = other {
        *extremes = Some(extremes.map_or((low, high), |own| (own.0.min(low), own.1.max(high))));
    }
}
