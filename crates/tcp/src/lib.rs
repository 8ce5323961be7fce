//! Infers one connection's quality from its segments.

use crosstap_packet::{Flags, FlowKey, Segment, Side, TapId};
use crosstap_record::{Direction, Ending, Handshake, Path, Record, Taps};
use serde::{Deserialize, Serialize};

/// The settings that the inference depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    pub idle_timeout_us: u64,
    pub max_skew_us: u64,
}

/// How well a segment matches a connection. Greater is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fit(u32);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sent {
    sightings: u64,
    bytes: u64,
    taps: Taps,
    isn: Option<u32>,
    next: Option<u32>,
    flags: u8,
}

/// One connection's state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Connection {
    first_us: u64,
    last_us: u64,
    client: Option<bool>,
    sent: [Sent; 2],
}

impl Connection {
    pub fn open(tap: TapId, segment: &Segment, rules: &Rules) -> Connection {
        let mut connection = Connection { first_us: segment.time_us, ..Connection::default() };
        connection.observe(tap, segment, rules);
        connection
    }

    pub fn fit(&self, _tap: TapId, segment: &Segment, _rules: &Rules) -> Option<Fit> {
        let sent = &self.sent[segment.sender as usize];
        if segment.flags.any(Flags::SYN) && sent.isn.is_some_and(|isn| isn != segment.seq) {
            return None;
        }
        Some(Fit(sent.next.map_or(0, |next| !(segment.seq.wrapping_sub(next) as i32).unsigned_abs())))
    }

    pub fn observe(&mut self, tap: TapId, segment: &Segment, _rules: &Rules) {
        self.last_us = self.last_us.max(segment.time_us);
        let sent = &mut self.sent[segment.sender as usize];
        sent.sightings = sent.sightings.saturating_add(1);
        sent.bytes = sent.bytes.saturating_add(segment.len.into());
        if let Err(at) = sent.taps.binary_search(&tap) {
            sent.taps.insert(at, tap);
        }
        sent.flags |= segment.flags.0;
        sent.next = Some(segment.seq.wrapping_add(segment.len));
        if segment.flags.any(Flags::SYN) {
            sent.isn = Some(segment.seq);
            self.client = Some((segment.sender == Side::High) != segment.flags.any(Flags::ACK));
        }
    }

    pub fn first_seen_us(&self) -> u64 {
        self.first_us
    }

    pub fn last_seen_us(&self) -> u64 {
        self.last_us
    }

    pub fn is_closed(&self) -> bool {
        self.sent.iter().any(|sent| Flags(sent.flags).any(Flags::RST))
            || self.sent.iter().all(|sent| Flags(sent.flags).any(Flags::FIN))
    }

    pub fn heap_bytes(&self) -> usize {
        self.sent.iter().filter(|sent| sent.taps.spilled()).map(|sent| sent.taps.capacity() * 2).sum()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        *out = postcard::to_extend(self, std::mem::take(out)).expect("a Vec grows");
    }

    pub fn decode(input: &mut &[u8]) -> Option<Connection> {
        let (connection, rest) = postcard::take_from_bytes(input).ok()?;
        *input = rest;
        Some(connection)
    }

    pub fn record(&self, key: &FlowKey, _rules: &Rules) -> Record {
        let client = if self.client == Some(true) { Side::High } else { Side::Low };
        let [c2s, s2c] = [client, client.other()].map(|side| &self.sent[side as usize]);
        let direction = |sent: &Sent| Direction {
            sightings: sent.sightings,
            sighted_bytes: sent.bytes,
            packets: sent.sightings,
            bytes: sent.bytes,
            taps: sent.taps.clone(),
            ..Direction::default()
        };
        let reset = Flags(c2s.flags | s2c.flags).any(Flags::RST);
        Record {
            client: key.endpoint(client),
            server: key.endpoint(client.other()),
            roles_guessed: self.client.is_none(),
            client_isn: c2s.isn,
            first_seen_us: self.first_us,
            last_seen_us: self.last_us,
            handshake: match (c2s.isn, s2c.isn, Flags(c2s.flags).any(Flags::ACK)) {
                (None, None, _) => Handshake::Midstream,
                (Some(_), Some(_), true) => Handshake::Complete,
                (_, _, true) => Handshake::Inferred,
                (_, Some(_), _) => Handshake::HalfOpen,
                _ if reset => Handshake::Refused,
                _ => Handshake::Unanswered,
            },
            ending: match (reset, self.is_closed()) {
                (true, _) => Ending::Reset,
                (_, true) => Ending::Fin,
                _ => Ending::Idle,
            },
            path: match s2c.sightings {
                0 => Path::NoReply,
                _ if c2s.taps == s2c.taps => Path::Symmetric,
                _ => Path::Asymmetric,
            },
            partial_reasons: Default::default(),
            missing_taps: Taps::new(),
            handshake_rtt_us: None,
            rtt_min_us: None,
            rtt_mean_us: None,
            rtt_max_us: None,
            rtt_samples: 0,
            client_rtt_us: None,
            server_rtt_us: None,
            rtt_mixes_clocks: None,
            rtt_taps: None,
            c2s: direction(c2s),
            s2c: direction(s2c),
        }
    }
}

/// A handshake without data, in few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HalfOpen {
    time_us: u64,
    isn: u32,
    tap: TapId,
    high: bool,
}

impl HalfOpen {
    pub fn open(tap: TapId, segment: &Segment, _rules: &Rules) -> Option<HalfOpen> {
        let high = segment.sender == Side::High;
        (segment.flags == Flags::SYN && segment.len == 0).then_some(HalfOpen {
            time_us: segment.time_us,
            isn: segment.seq,
            tap,
            high,
        })
    }

    pub fn try_observe(&mut self, _tap: TapId, _segment: &Segment, _rules: &Rules) -> bool {
        false
    }

    pub fn promote(&self, rules: &Rules) -> Connection {
        let sender = if self.high { Side::High } else { Side::Low };
        let syn =
            Segment { time_us: self.time_us, seq: self.isn, flags: Flags::SYN, sender, ..Segment::default() };
        Connection::open(self.tap, &syn, rules)
    }

    pub fn last_seen_us(&self) -> u64 {
        self.time_us
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        *out = postcard::to_extend(self, std::mem::take(out)).expect("a Vec grows");
    }

    pub fn decode(input: &mut &[u8]) -> Option<HalfOpen> {
        let (half_open, rest) = postcard::take_from_bytes(input).ok()?;
        *input = rest;
        Some(half_open)
    }

    pub fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        self.promote(rules).record(key, rules)
    }
}
