//! What a summary holds about links. Fields and their order are part of the file format.
//!
//! A field that is named `seconds` has bit n set if that happened in second n of the minute.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;
use crosstap_record::{Detour, End, Fate, Leg, LinkBooking, NatLeg, PartialScope, Passage, Record};
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, MINUTE, SECOND};
use serde::{Deserialize, Serialize};

use super::rows::least;
use super::{Bursts, Count, Mean, Merge};

/// This many receivers do not vanish together by chance.
const SEVERAL: usize = 3;
/// Without these low bits, one clock's TCP timestamps have at most two values among connections that stall together.
const CLOCK_BITS: u32 = 20;

/// The way from one tap to another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStats {
    /// The packets of established connections that entered it.
    pub packets: Count,
    /// The part of `packets` of which only the taps' clocks say that they went this way, and not the opposite one.
    pub guessed_packets: Count,
    /// The packets that are not in `packets`, because a tap had a gap.
    pub left_out_packets: Count,
    /// Segments lost on the way.
    pub lost: Count,
    /// The directions of connections that lost them.
    pub lossy_directions: Count,
    /// The row holds loss from version 1, which did not count `packets`.
    pub has_version_1: bool,
    /// The shortest time from a packet at the first tap to its answer at the second, each by its own clock.
    /// The second tap's clock is ahead of the first's by at most this.
    pub least_delay_us: Option<i32>,
    /// The delay from tap to tap, each by its own clock. The sum can be negative.
    pub delay_us: Mean,
    pub delay_extremes_us: Option<(i32, i32)>,
    /// End to end, of the connections that crossed it.
    pub rtt_us: Mean,
    pub rtt_extremes_us: Option<(u32, u32)>,
    pub crossed_seconds: u64,
    pub stopped_seconds: u64,
    /// The stopped directions, by the second in which they stopped.
    pub stops: BTreeMap<u8, Stops>,
    /// How many directions went on without the downstream tap in each booking period.
    pub bypassed: [u32; (MINUTE.as_secs() / BOOKING_PERIOD.as_secs()) as usize],
    /// The fields from here on are stored [after the row](super::extended::Extended).
    #[serde(skip)]
    pub segments: Segments,
    /// The directions with a packet that arrived without the downstream tap's showing it, by the second in which it entered.
    /// Those in `bypassed` add their second and no count.
    #[serde(skip)]
    pub unseen: BTreeMap<u8, u32>,
    /// The shortest delay of a direction whose way was not guessed.
    #[serde(skip)]
    pub least_known_delay_us: Option<i32>,
    #[serde(skip)]
    pub doubts: LinkDoubts,
    /// Of `lost`, where what a direction loses in one booking period is one burst.
    #[serde(skip)]
    pub bursts: Bursts,
}

/// What single directions could not decide of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkDoubts {
    /// Segments lost among taps whose order is unknown, and so perhaps here. They are not in `lost`.
    pub maybe_lost: Count,
    /// The packets of passages that were [unsure](Passage::is_unsure)...
    pub unsure_packets: Count,
    /// ...and of those that [may be sampled](Passage::may_be_sampled).
    pub sampled_packets: Count,
    /// How much of its TTL a packet loses from tap to tap. The sum can be negative.
    pub routers: Mean,
}

/// Counts the packets that entered a link and whose loss would show: those with data or a FIN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Segments {
    pub all: Count,
    /// The segments whose way was guessed, as in [`LinkStats::guessed_packets`].
    pub guessed: Count,
    /// Part of the count is from before version 4, which did not count segments. All packets stand in for them there,
    /// bare ACKs too.
    pub has_acks: bool,
}

impl Merge for LinkStats {
    fn merge(&mut self, other: &LinkStats) {
        self.segments.all.merge(&other.segments.all);
        self.segments.guessed.merge(&other.segments.guessed);
        self.segments.has_acks |= other.segments.has_acks;
        self.packets.merge(&other.packets);
        self.guessed_packets.merge(&other.guessed_packets);
        self.left_out_packets.merge(&other.left_out_packets);
        self.lost.merge(&other.lost);
        self.bursts.merge(&other.bursts);
        self.doubts.maybe_lost.merge(&other.doubts.maybe_lost);
        self.doubts.unsure_packets.merge(&other.doubts.unsure_packets);
        self.doubts.sampled_packets.merge(&other.doubts.sampled_packets);
        self.doubts.routers.merge(&other.doubts.routers);
        self.lossy_directions.merge(&other.lossy_directions);
        self.has_version_1 |= other.has_version_1;
        self.least_delay_us = least(self.least_delay_us, other.least_delay_us);
        self.delay_us.merge(&other.delay_us);
        widen(&mut self.delay_extremes_us, other.delay_extremes_us);
        self.least_known_delay_us = least(self.least_known_delay_us, other.least_known_delay_us);
        self.rtt_us.merge(&other.rtt_us);
        widen(&mut self.rtt_extremes_us, other.rtt_extremes_us);
        self.crossed_seconds |= other.crossed_seconds;
        other.unseen.iter().for_each(|(&second, &directions)| self.add_unseen(second, directions));
        self.stopped_seconds |= other.stopped_seconds;
        other.stops.iter().for_each(|(&second, stops)| self.stops.entry(second).or_default().merge(stops));
        self.bypassed.iter_mut().zip(other.bypassed).for_each(|(sum, more)| *sum = sum.saturating_add(more));
    }
}

/// Directions that were stopped on a link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops {
    pub directions: u32,
    /// The lowest hashes of their [receivers](receiver). Which those are does not depend on the order of merging.
    receivers: BTreeSet<u32>,
}

impl Stops {
    fn of(receiver: &str) -> Stops {
        Stops { directions: 1, receivers: [crc32fast::hash(receiver.as_bytes())].into() }
    }

    /// Stops from a summary that was written before receivers were kept, when any stop could make a link dead.
    pub(super) fn of_any_receivers(directions: u32) -> Stops {
        Stops { directions, receivers: (0..).take(SEVERAL).collect() }
    }

    pub fn has_several_receivers(&self) -> bool {
        self.receivers.len() >= SEVERAL
    }
}

impl Merge for Stops {
    fn merge(&mut self, other: &Stops) {
        self.directions = self.directions.saturating_add(other.directions);
        self.receivers = self.receivers.union(&other.receivers).copied().take(SEVERAL).collect();
    }
}

/// Names the host that a direction goes to. Subscribers behind a NAT share an address, and one host has many ports. So
/// a client's ports count apart only if their timestamps come from different clocks or, without any, their servers differ.
/// A declared pool's ports are all taken for hosts.
fn receiver(record: &Record, is_client: bool, passage: &Passage, leg: Option<NatLeg>) -> String {
    let (end, endpoint) = if is_client { (End::Client, record.client) } else { (End::Server, record.server) };
    if leg.is_some_and(|own| (own.leg, own.end) == (Leg::Outside, end)) {
        return endpoint.to_string();
    }
    let (client, server) = (record.client.ip(), record.server.ip());
    match passage.receiver_timestamp {
        _ if !is_client => server.to_string(),
        Some(timestamp) => format!("{client} {}", timestamp >> CLOCK_BITS),
        None => format!("{client} {server}"),
    }
}

/// `edit` applies a change to the row of the link from one tap to another, in the minute of a time.
///
/// What became of packets stays true if others were missed, so it is always added. Counts need the connection's own
/// taps to have been whole, unless they are a stall's.
pub(super) fn book(
    booking: &LinkBooking,
    leg: Option<NatLeg>,
    mut edit: impl FnMut(CaptureTime, TapId, TapId, &dyn Fn(&mut LinkStats)),
) {
    let (record, last) = (booking.record, booking.record.last_seen);
    let first = record.first_seen.max(last.floor(BOOKING_PERIOD));
    for (passages, is_to_client) in booking.passages.iter().zip([false, true]) {
        for passage @ &Passage { up, down, .. } in passages {
            let counts = booking.scope != Some(PartialScope::OwnTaps) || passage.is_of_stall();
            edit(last, up, down, &|link| {
                link.add_fate(passage, first, last);
                if let Some((since, until)) = passage.ended_stall {
                    link.stopped_seconds |= seconds(since.max(first), until.min(last));
                }
                // A bypass is counted by its period, and leaves only its second here.
                let unseen = match passage.fate {
                    Fate::Bypassed => Some((passage.unseen.unwrap_or(first), 0)),
                    _ => passage.unseen.zip(Some(1)),
                };
                unseen
                    .into_iter()
                    .for_each(|(time, directions)| link.add_unseen(second_of(time), directions));
                match counts {
                    true => link.add_traffic(passage, booking),
                    false => link.left_out_packets.add(passage.packets.cast_signed()),
                }
            });
            if let Some(Detour { from, routers, delay_us }) = passage.detour.filter(|_| counts) {
                edit(last, from, down, &|link| link.add_length(routers, delay_us, false));
            }
            if passage.is_guessed && matches!(passage.fate, Fate::Crossed { .. }) {
                edit(last, down, up, &|link| link.add_fate(passage, first, last));
            }
            if let Some(since) = passage.new_stop() {
                let stop = Stops::of(&receiver(record, is_to_client, passage, leg));
                edit(since, up, down, &|link| {
                    link.stops.entry(second_of(since)).or_default().merge(&stop);
                    // In earlier periods it had too few retries to be known as stopped.
                    let minutes_end = since.floor(MINUTE) + MINUTE - SECOND;
                    link.stopped_seconds |=
                        seconds(since.floor(SECOND), first.saturating_sub(SECOND).min(minutes_end));
                });
            }
            if counts && passage.lost != 0 {
                edit(passage.lost_earlier().unwrap_or(last), up, down, &|link| {
                    link.lost.add(passage.lost.into());
                    link.lossy_directions.add(passage.lossy_directions.into());
                    if passage.lost > 0 {
                        link.bursts.add(passage.lost.into(), 0);
                    }
                });
            }
        }
    }
}

impl LinkStats {
    /// Whether the row says what became of any packet.
    pub fn has_fates(&self) -> bool {
        self.crossed_seconds | self.stopped_seconds != 0
            || !self.stops.is_empty()
            || self.bypassed.iter().any(|&directions| directions > 0)
    }

    /// The times bound the part of a booking period in which the connection had packets.
    fn add_fate(&mut self, passage: &Passage, first: CaptureTime, last: CaptureTime) {
        let idle = u64::from(passage.idle_seconds) << second_of(last.floor(BOOKING_PERIOD));
        match passage.fate {
            Fate::Crossed { until } => self.crossed_seconds |= seconds(first, until.min(last)) & !idle,
            Fate::Stopped { since } => self.stopped_seconds |= seconds(since.max(first), last),
            Fate::Bypassed => self.bypassed[(last.since_zero() % MINUTE / BOOKING_PERIOD) as usize] += 1,
            Fate::Unknown => {}
        }
    }

    fn add_unseen(&mut self, second: u8, directions: u32) {
        let sum = self.unseen.entry(second).or_default();
        *sum = sum.saturating_add(directions);
    }

    fn add_length(&mut self, routers: Option<i16>, delay_us: Option<i32>, is_guessed: bool) {
        if let Some(routers) = routers {
            self.doubts.routers.merge(&Mean { terms: Count(1), sum: Count(routers.into()) });
        }
        if let Some(delay_us) = delay_us {
            self.delay_us.merge(&Mean { terms: Count(1), sum: Count(delay_us.into()) });
            widen(&mut self.delay_extremes_us, Some((delay_us, delay_us)));
            self.least_known_delay_us = least(self.least_known_delay_us, (!is_guessed).then_some(delay_us));
        }
    }

    fn add_traffic(&mut self, passage: &Passage, booking: &LinkBooking) {
        self.packets.add(passage.packets.cast_signed());
        let packets_if = |holds: bool| if holds { passage.packets.cast_signed() } else { 0 };
        self.doubts.maybe_lost.add(passage.maybe_lost.into());
        self.doubts.unsure_packets.add(packets_if(passage.is_unsure));
        self.doubts.sampled_packets.add(packets_if(passage.may_be_sampled));
        self.guessed_packets.add(packets_if(passage.is_guessed));
        self.segments.all.add(passage.segments.cast_signed());
        self.segments.guessed.add(if passage.is_guessed { passage.segments.cast_signed() } else { 0 });
        self.add_length(
            passage.routers.filter(|_| passage.packets > 0),
            passage.delay_us,
            passage.is_guessed,
        );
        if passage.packets > 0 {
            self.rtt_us.merge(&Mean { terms: Count(booking.rtt.count), sum: Count(booking.rtt.sum_us) });
            widen(&mut self.rtt_extremes_us, booking.rtt.extremes_us);
        }
    }
}

fn second_of(time: CaptureTime) -> u8 {
    (time.since_zero() % MINUTE / SECOND) as u8
}

/// The seconds from one time to another in the same minute, both included.
fn seconds(from: CaptureTime, to: CaptureTime) -> u64 {
    if from <= to { (2 << second_of(to)) - (1 << second_of(from)) } else { 0 }
}

pub(super) fn widen<T: Ord + Copy>(extremes: &mut Option<(T, T)>, other: Option<(T, T)>) {
    if let Some((low, high)) = other {
        *extremes = Some(extremes.map_or((low, high), |own| (own.0.min(low), own.1.max(high))));
    }
}
