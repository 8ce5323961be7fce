//! Writes down what taps saw, and turns it into records.

use crosstap_packet::{Flags, FlowKey, Marks, Segment, Side, TapId};
use crosstap_record::{Direction, Record};
use crosstap_tcp::{Pieces, Rules, Siblings};
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

pub const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};
/// The client 10.0.0.1:40000, then the server 10.0.0.2:443.
pub const KEY: FlowKey = FlowKey::V4([10, 0, 0, 1, 0x9c, 0x40, 10, 0, 0, 2, 1, 0xbb]);
const EPOCH: CaptureTime = CaptureTime::from_secs(1_800_000_000);

/// The taps that the client's and the server's segments cross unless a test says otherwise.
pub const A: TapId = 0;
pub const B: TapId = 1;
pub const C: TapId = 2;

#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub tap: TapId,
    pub segment: Segment,
}

/// A segment from the client at `ms`, with flags such as "SA".
pub fn client(ms: f64, flags: &str, seq: u32, ack: u32, len: u32) -> Sighting {
    let bit = |letter| 1 << "FSRPAUEC".find(letter).expect("a flag's letter");
    let flags = Flags(flags.chars().map(bit).sum());
    let segment = Segment { time: EPOCH, seq, ack, len, flags, window: 1_000, ttl: 60, ..Segment::default() };
    Sighting { tap: A, segment }.later(ms)
}

pub fn server(ms: f64, flags: &str, seq: u32, ack: u32, len: u32) -> Sighting {
    client(ms, flags, seq, ack, len).at(B).with(|segment| segment.sender = Side::High)
}

/// The client's data starts at 1,000 and the server's at 5,000. The server's side takes 10 ms, the client's 30.
pub fn handshake() -> Vec<Sighting> {
    vec![client(0.0, "S", 999, 0, 0), server(10.0, "SA", 4_999, 1_000, 0), client(40.0, "A", 1_000, 5_000, 0)]
}

pub fn after_handshake(rest: impl IntoIterator<Item = Sighting>) -> Vec<Sighting> {
    handshake().into_iter().chain(rest).collect()
}

/// The client's `index`th segment of 100 bytes.
pub fn data(ms: f64, index: u32) -> Sighting {
    client(ms, "A", 1_000 + index * 100, 5_000, 100)
}

/// The server's acknowledgement of the client's first `count` segments.
pub fn ack(ms: f64, count: u32) -> Sighting {
    server(ms, "A", 5_000, 1_000 + count * 100, 0)
}

impl Sighting {
    pub fn with(mut self, change: impl FnOnce(&mut Segment)) -> Sighting {
        change(&mut self.segment);
        self
    }

    pub fn at(self, tap: TapId) -> Sighting {
        Sighting { tap, ..self }
    }

    pub fn later(self, ms: f64) -> Sighting {
        self.with(|segment| {
            segment.time =
                segment.time.saturating_add_signed(SignedMicros::from_micros((ms * 1e3).round() as i64))
        })
    }

    pub fn stamped(self, ts_val: u32, ts_ecr: u32) -> Sighting {
        self.with(|segment| {
            (segment.ts_val, segment.ts_ecr, segment.marks) =
                (ts_val, ts_ecr, segment.marks | Marks::TIMESTAMPS)
        })
    }

    pub fn id(self, ip_id: u16) -> Sighting {
        self.with(|segment| segment.ip_id = ip_id)
    }

    /// With a SACK block, and [`Marks::DSACK`] if it is to read as a duplicate's.
    pub fn sacking(self, start: u32, end: u32, marks: Marks) -> Sighting {
        self.with(|segment| {
            (segment.sack_start, segment.sack_end, segment.marks) =
                (start, end, segment.marks | Marks::SACK | marks)
        })
    }

    pub fn ms(&self) -> f64 {
        self.segment.time.signed_since(EPOCH).as_micros() as f64 / 1e3
    }

    /// The same packet one router further on.
    pub fn routed(self, tap: TapId, ms: f64) -> Sighting {
        self.at(tap).later(ms).with(|segment| segment.ttl -= 1)
    }
}

/// What a sender's headers offer to tell its packets apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Headers {
    Bare,
    Ids,
    Timestamps,
}

pub const ALL_HEADERS: [Headers; 3] = [Headers::Bare, Headers::Ids, Headers::Timestamps];

pub fn dressed(mut sightings: Vec<Sighting>, headers: Headers) -> Vec<Sighting> {
    sightings.sort_by_key(|sighting| sighting.segment.time);
    let mut ids = [100u16, 7_000];
    let dress = |sighting: Sighting| {
        let id = &mut ids[sighting.segment.sender as usize];
        *id = id.wrapping_add(1);
        match headers {
            Headers::Bare => sighting,
            Headers::Ids => sighting.id(*id),
            Headers::Timestamps => sighting.stamped(sighting.segment.time.since_zero().as_millis() as u32, 0),
        }
    };
    sightings.into_iter().map(dress).collect()
}

/// What a host puts into its headers. One without IP IDs speaks IPv6.
#[derive(Clone, Copy, Debug)]
pub struct Stack {
    pub has_ids: bool,
    pub has_timestamps: bool,
}

impl Stack {
    pub const ALL: [Stack; 4] = [
        Stack { has_ids: true, has_timestamps: true },
        Stack { has_ids: true, has_timestamps: false },
        Stack { has_ids: false, has_timestamps: true },
        Stack { has_ids: false, has_timestamps: false },
    ];

    pub fn dress(self, sighting: Sighting, ip_id: u16, [ts_val, ts_ecr]: [u32; 2]) -> Sighting {
        let sighting = sighting.id(if self.has_ids { ip_id } else { 0 });
        if self.has_timestamps { sighting.stamped(ts_val, ts_ecr) } else { sighting }
    }
}

/// Moves one tap's clock.
pub fn shifted(sightings: &[Sighting], tap: TapId, ms: f64) -> Vec<Sighting> {
    sightings
        .iter()
        .map(|&sighting| if sighting.tap == tap { sighting.later(ms) } else { sighting })
        .collect()
}

/// The records, oldest first. Each segment goes to its best fit, as in the tracker.
pub fn records(sightings: &[Sighting]) -> Vec<Record> {
    records_of(&KEY, sightings)
}

pub fn records_of(key: &FlowKey, sightings: &[Sighting]) -> Vec<Record> {
    pieces_of(key, sightings).records(&RULES).collect()
}

pub fn pieces_of(key: &FlowKey, sightings: &[Sighting]) -> Pieces {
    let mut sightings = sightings.to_vec();
    sightings.sort_by_key(|sighting| (sighting.segment.time, sighting.tap));
    let mut pieces = Pieces::new(*key);
    for Sighting { tap, segment } in &sightings {
        pieces.place(*tap, segment, &RULES);
    }
    pieces
}

#[track_caller]
pub fn record(sightings: &[Sighting]) -> Record {
    let mut records = records(sightings);
    assert_eq!(records.len(), 1, "{records:#?}");
    records.remove(0)
}

/// Its retransmissions, the needless ones, and its loss behind the first tap.
pub fn outcome(own: &Direction) -> [Option<u32>; 3] {
    let lost = own.lost_after_tap.map(|after| after + own.lost_between_taps.unwrap_or(0));
    [own.retransmissions, own.spurious_retransmissions, lost]
}
