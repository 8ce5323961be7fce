//! The part of a record that the truth can judge, small enough to keep tens of millions.

use std::fmt;

use crosstap_packet::{FlowKey, Side, TapId};
use crosstap_record::{Direction, Handshake, PartialReason, Record};
use crosstap_timing::CaptureTime;
use crosstap_traffic::{Sample, key_hash};

use crate::Totals;

/// Stands for a count that the record leaves null.
pub const UNKNOWN: u32 = u32::MAX;
const NO_TAP: TapId = TapId::MAX;

pub struct Entry {
    pub hash: u64,
    /// `None` if the addresses are of different families.
    pub key: Option<FlowKey>,
    pub client_side: Side,
    pub roles_guessed: bool,
    pub partial: bool,
    /// Its only doubt is that some capture may not have covered its time.
    pub is_only_unwatched: bool,
    /// Its only doubt is that some tap had a gap, in its time or before.
    pub is_only_for_gaps: bool,
    pub handshake: Handshake,
    pub client_isn: Option<u32>,
    pub rtt_min_us: Option<u32>,
    pub first_seen: CaptureTime,
    pub last_seen: CaptureTime,
    pub resumed_from: Option<CaptureTime>,
    /// Whether its file has no `resumed_from`.
    pub version_1: bool,
    /// From the record's client, then from its server.
    pub ways: [Way; 2],
}

pub struct Way {
    pub sightings: u64,
    pub sighted_bytes: u64,
    pub packets: u64,
    pub bytes: u64,
    /// One more than any true direction has, so that a surplus shows.
    taps: [TapId; 4],
    pub retransmissions: u32,
    pub reordered: u32,
    pub gaps: u32,
    pub lost_before_tap: u32,
    pub lost_between_taps: u32,
    pub lost_after_tap: u32,
}

pub fn key_of(record: &Record) -> Option<FlowKey> {
    FlowKey::of(record.client, record.server).map(|(key, _)| key)
}

/// A capture's late start also gives `after_gap`.
fn is_only_unwatched(record: &Record) -> bool {
    let is_of_spans = |reason| matches!(reason, PartialReason::Unwatched | PartialReason::AfterGap);
    record.partial_reasons.contains(PartialReason::Unwatched)
        && record.partial_reasons.iter().all(is_of_spans)
}

impl Entry {
    pub fn sampled(record: &Record, sample: Sample) -> Option<Entry> {
        let (key, client_side) = FlowKey::of(record.client, record.server).unzip();
        key.is_none_or(|key| sample.contains(&key)).then(|| Entry {
            hash: key.as_ref().map_or(0, key_hash),
            key,
            client_side: client_side.unwrap_or_default(),
            roles_guessed: record.roles_guessed,
            partial: !record.partial_reasons.is_empty(),
            is_only_unwatched: is_only_unwatched(record),
            is_only_for_gaps: record.partial_reasons.iter().all(|reason| {
                matches!(reason, PartialReason::TapGap | PartialReason::AfterGap | PartialReason::Unwatched)
            }),
            handshake: record.handshake,
            client_isn: record.client_isn,
            rtt_min_us: record.rtt_min_us,
            first_seen: record.first_seen,
            last_seen: record.last_seen,
            resumed_from: record.resumed_from,
            version_1: false,
            ways: [&record.c2s, &record.s2c].map(Way::of),
        })
    }

    pub fn totals(&self) -> Totals {
        let [c2s, s2c] = &self.ways;
        Totals {
            records: 1,
            partial: self.partial.into(),
            sightings: c2s.sightings + s2c.sightings,
            sighted_bytes: c2s.sighted_bytes + s2c.sighted_bytes,
        }
    }
}

impl Way {
    fn of(direction: &Direction) -> Way {
        Way {
            sightings: direction.sightings,
            sighted_bytes: direction.sighted_bytes,
            packets: direction.packets,
            bytes: direction.bytes,
            taps: std::array::from_fn(|place| direction.taps.get(place).copied().unwrap_or(NO_TAP)),
            retransmissions: direction.retransmissions.unwrap_or(UNKNOWN),
            reordered: direction.reordered.unwrap_or(UNKNOWN),
            gaps: direction.gaps.unwrap_or(UNKNOWN),
            lost_before_tap: direction.lost_before_tap.unwrap_or(UNKNOWN),
            lost_between_taps: direction.lost_between_taps.unwrap_or(UNKNOWN),
            lost_after_tap: direction.lost_after_tap.unwrap_or(UNKNOWN),
        }
    }

    pub fn taps(&self) -> impl Iterator<Item = TapId> {
        self.taps.into_iter().filter(|&tap| tap != NO_TAP)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key {
            Some(key) => {
                write!(f, "{} > {}", key.endpoint(self.client_side), key.endpoint(self.client_side.other()))?
            }
            None => f.write_str("addresses of two families")?,
        }
        write!(
            f,
            " at {}..{}, {}",
            self.first_seen.as_micros(),
            self.last_seen.as_micros(),
            self.handshake.as_str()
        )?;
        if let Some(resumed_from) = self.resumed_from {
            write!(f, ", resumed from {}", resumed_from.as_micros())?;
        }
        for way in &self.ways {
            let taps: Vec<_> = way.taps().collect();
            write!(f, ", {} sightings of {} B at taps {taps:?}", way.sightings, way.sighted_bytes)?;
        }
        f.write_str(if self.partial { ", partial" } else { "" })
    }
}
