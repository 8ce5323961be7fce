//! What each connection did and what the taps saw of it, counted from the endpoints and paths.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::Range;

use crosstap_packet::{Flags, FlowKey, TapId};
use crosstap_record::{Handshake, Leg, Taps};
use crosstap_timing::{CaptureTime, Micros};

use crate::address::Ends;
use crate::connection::Connection;
use crate::mix::{Mix, Stream};
use crate::nanos::US;
use crate::random::scramble;
use crate::routes::{MAX_TAPS, Route};
use crate::transfer::Scratch;
use crate::wire::{CLIENT, Observer, Sent};

/// One in so many keys, chosen by a hash of the key that is the same everywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample(pub NonZeroU64);

impl Sample {
    pub const ALL: Sample = Sample(NonZeroU64::MIN);

    #[inline]
    pub fn contains(self, key: &FlowKey) -> bool {
        self == Sample::ALL || key_hash(key) <= u64::MAX / self.0
    }
}

/// The hash by which a [`Sample`] picks keys.
#[inline]
pub fn key_hash(key: &FlowKey) -> u64 {
    let (words, _) = key.as_bytes().as_chunks::<12>();
    words.iter().fold(0, |hash, word| {
        let mut wide = [0; 16];
        wide[..12].copy_from_slice(word);
        let wide = u128::from_le_bytes(wide);
        scramble(scramble(hash ^ wide as u64) ^ (wide >> 64) as u64)
    })
}

/// A connection of which some tap saw something. Only packets stamped within the run count. A NAT gives it one on
/// each side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Truth {
    pub key: FlowKey,
    pub client: SocketAddr,
    pub server: SocketAddr,
    pub client_isn: u32,
    pub first_seen: CaptureTime,
    pub last_seen: CaptureTime,
    /// What the sighted packets prove.
    pub handshake: Handshake,
    /// Whether its first sighted packet repeats a SYN or SYN-ACK, and its first try was before the run's start.
    pub backs_off_at_start: bool,
    /// The path's round-trip time without queues.
    pub rtt_us: u32,
    pub c2s: DirectionTruth,
    pub s2c: DirectionTruth,
    pub silences: Vec<Silence>,
}

/// A second or more in which no tap saw a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Silence {
    pub length: Micros,
    pub sightings_before: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectionTruth {
    /// In path order. Those that saw nothing have no sightings.
    pub at_taps: [TapSightings; MAX_TAPS],
    /// Packets that at least one tap saw, and their payload.
    pub packets: u64,
    pub bytes: u64,
    /// Sighted SYN, data and FIN segments that the sender had sent before.
    pub retransmissions: u32,
    /// Those of them that lie below a sequence number that some tap had seen. The others look like new
    /// segments: nothing followed the lost original, or it was sent before the start.
    pub evident_retransmissions: u32,
    /// Sighted data segments that were held up while later ones passed.
    pub reordered: u32,
    /// SYN, data and FIN segments that the path lost.
    pub lost_before_tap: u32,
    pub lost_between_taps: u32,
    pub lost_after_tap: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TapSightings {
    pub tap: TapId,
    pub sightings: u64,
    /// Payload bytes.
    pub bytes: u64,
}

impl DirectionTruth {
    pub fn sightings(&self) -> u64 {
        self.at_taps.iter().map(|at| at.sightings).sum()
    }

    pub fn sighted_bytes(&self) -> u64 {
        self.at_taps.iter().map(|at| at.bytes).sum()
    }

    /// The taps that saw this direction, in ascending order.
    pub fn taps(&self) -> Taps {
        let mut taps: Taps = self.at_taps.iter().filter(|at| at.sightings > 0).map(|at| at.tap).collect();
        taps.sort_unstable();
        taps
    }
}

/// A share of the truth that can be computed by itself. All connections of one key are in one part.
pub struct TruthPart<'a> {
    pub(crate) mix: &'a Mix,
    pub(crate) stream: &'a Stream,
    pub(crate) arrivals: Range<u64>,
}

impl<'a> TruthPart<'a> {
    /// For each key in `sample`, its connections in time order. Other keys are not simulated.
    pub fn keys(self, sample: Sample) -> impl Iterator<Item = Vec<Truth>> + 'a {
        let TruthPart { mix, stream, arrivals } = self;
        let mut scratch = Scratch::default();
        let nat = mix.network.routes[stream.route as usize].nat;
        let sides: &[_] = if nat.is_some() { &[Some(Leg::Inside), Some(Leg::Outside)] } else { &[None] };
        arrivals.flat_map(move |index| sides.iter().map(move |&side| (index, side))).filter_map(
            move |(index, side)| {
                let mut arrival = stream.arrival(index, mix.settings.seed)?;
                let mut ends = Ends::draw(&mut arrival, mix);
                if let Some(inside) = nat.filter(|_| side == Some(Leg::Outside)) {
                    ends = ends.outside(arrival.serial, inside);
                }
                let key = Some(ends.key()).filter(|key| sample.contains(key))?;
                let mut next = Connection::begin(arrival, ends, mix);
                let mut truths = Vec::new();
                while let Some(mut connection) = next.take() {
                    let mut counter =
                        TruthCounter::new(&mix.network.routes[connection.route as usize], side, mix.end_ns);
                    while !connection.is_over() && connection.wake_ns < mix.end_ns {
                        connection.step(mix, &mut scratch, &mut counter);
                    }
                    truths.extend(counter.finish(key, &connection, mix));
                    if connection.is_over() {
                        next = connection.successor(mix);
                    }
                }
                (!truths.is_empty()).then_some(truths)
            },
        )
    }
}

struct TruthCounter<'a> {
    route: &'a Route,
    /// The side of the route's NAT whose taps count.
    side: Option<Leg>,
    end_ns: i64,
    ways: [DirectionTruth; 2],
    seen_ns: Option<(i64, i64)>,
    /// For each direction, whether a tap saw a SYN, and a packet that is neither SYN nor RST.
    syn: [bool; 2],
    later: [bool; 2],
    /// Whether a tap saw the RST that answers a SYN.
    refusal: bool,
    starts_with_retry: Option<bool>,
    tried_before_start: bool,
    /// For each direction, the end of the highest segment seen.
    edges: [Option<u32>; 2],
    silences: Vec<Silence>,
}

impl<'a> TruthCounter<'a> {
    fn new(route: &'a Route, side: Option<Leg>, end_ns: i64) -> TruthCounter<'a> {
        let (ways, no) = (Default::default(), [false; 2]);
        TruthCounter {
            route,
            side,
            end_ns,
            ways,
            seen_ns: None,
            syn: no,
            later: no,
            refusal: false,
            starts_with_retry: None,
            tried_before_start: false,
            edges: [None; 2],
            silences: Vec::new(),
        }
    }

    fn finish(self, key: FlowKey, connection: &Connection, mix: &Mix) -> Option<Truth> {
        let (first_ns, last_ns) = self.seen_ns?;
        let start = CaptureTime::ZERO + Micros::from_duration(mix.settings.start);
        let handshake = match (self.syn, self.later) {
            ([true, true], [true, _]) => Handshake::Complete,
            _ if self.refusal => Handshake::Refused,
            ([false, false], _) => Handshake::Midstream,
            (_, [true, _] | [_, true]) => Handshake::Inferred,
            ([_, true], _) => Handshake::HalfOpen,
            _ => Handshake::Unanswered,
        };
        let [c2s, s2c] = self.ways;
        Some(Truth {
            key,
            client: connection.ends.endpoint(0),
            server: connection.ends.endpoint(1),
            client_isn: connection.client_isn,
            first_seen: start + Micros::from_micros((first_ns / US) as u64),
            last_seen: start + Micros::from_micros((last_ns / US) as u64),
            handshake,
            backs_off_at_start: self.starts_with_retry? && self.tried_before_start,
            rtt_us: (connection.rtt_ns() / US) as u32,
            c2s,
            s2c,
            silences: self.silences,
        })
    }
}

impl Observer for TruthCounter<'_> {
    #[inline]
    fn packet(&mut self, sent: &Sent) {
        let opposite_sightings = self.ways[sent.sender ^ 1].sightings();
        let (leg, way) = (&self.route.legs[sent.sender], &mut self.ways[sent.sender]);
        let (flags, len) = (sent.header.flags, u64::from(sent.header.len));
        self.tried_before_start |= sent.at_ns < 0 && flags.any(Flags::SYN);
        let mut seen = false;
        // A NAT stands between a direction's two taps.
        let only = self.side.map(|side| side as u8 ^ sent.sender as u8);
        for (place, &tap) in
            leg.taps().iter().enumerate().filter(|(place, _)| only.is_none_or(|only| only == *place as u8))
        {
            let stamp_ns = leg.stamp_ns(place, sent.at_ns, sent.passed, sent.link);
            let Some(stamp_ns) = stamp_ns.filter(|stamp_ns| (0..self.end_ns).contains(stamp_ns)) else {
                continue;
            };
            let (first_ns, last_ns) = self.seen_ns.unwrap_or((stamp_ns, stamp_ns));
            if let length_us @ 1_000_000.. = stamp_ns / US - last_ns / US {
                let sightings_before = way.sightings() + opposite_sightings;
                self.silences
                    .push(Silence { length: Micros::from_micros(length_us as u64), sightings_before });
            }
            let at = &mut way.at_taps[place];
            *at = TapSightings { tap, sightings: at.sightings + 1, bytes: at.bytes + len };
            self.seen_ns = Some((first_ns.min(stamp_ns), last_ns.max(stamp_ns)));
            seen = true;
        }
        if seen {
            self.starts_with_retry.get_or_insert(sent.resent && flags.any(Flags::SYN));
            way.packets += 1;
            way.bytes += len;
            way.retransmissions += u32::from(sent.resent);
            way.reordered += u32::from(sent.overtaken);
            let (seq, edge) = (sent.header.seq, &mut self.edges[sent.sender]);
            let below =
                |seq: u32, edge: Option<u32>| edge.is_some_and(|edge| (seq.wrapping_sub(edge) as i32) < 0);
            way.evident_retransmissions += u32::from(sent.resent && below(seq, *edge));
            let end = seq.wrapping_add(len as u32 + u32::from(flags.any(Flags::SYN | Flags::FIN)));
            if !below(end, *edge) {
                *edge = Some(end);
            }
            match () {
                _ if flags.any(Flags::SYN) => self.syn[sent.sender] = true,
                _ if !flags.any(Flags::RST) => self.later[sent.sender] = true,
                _ => self.refusal |= sent.sender != CLIENT && seq == 0,
            }
        }
        let in_sequence = len > 0 || flags.any(Flags::SYN | Flags::FIN);
        if sent.lost && in_sequence && leg.hops() > 0 && (0..self.end_ns).contains(&sent.at_ns) {
            match sent.passed {
                passed if passed <= only.unwrap_or(0) => way.lost_before_tap += 1,
                passed if passed < leg.hops() && only.is_none() => way.lost_between_taps += 1,
                _ => way.lost_after_tap += 1,
            }
        }
    }
}
