//! Lab captures altered in ways that leave their truth known: other clocks, more taps, merged frames.

use std::collections::HashMap;
use std::fmt;

use anyhow::Result;
use crosstap_packet::{Flags, Packet, Side};
use crosstap_timing::{MICROSECOND, MILLISECOND, Micros, SignedMicros};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::lab::{IDLE_TIMEOUT, Scenario, Score};
use crate::{Feed, Records};

/// The delay from a tap to one that is added behind it.
const HOP: Micros = Micros::from_micros(1_500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    None,
    /// Every tap gets a twin one router downstream, which clamps the MSS.
    Series,
    /// The same, and the twin merges segments as GRO does.
    MergingSeries,
    /// The same, and the twin misses 2% of the packets.
    LeakySeries,
    /// Every tap's packets are dealt out at random between it and a twin.
    Spraying,
    /// Every tap's traffic moves to a twin halfway through the capture.
    RouteChange,
    /// Every tap shows each packet twice, with the same TTL.
    Mirror,
    /// The same, with each connection's copies 1 to 49 ms late.
    LateMirror,
    /// Every tap shows each packet twice, and merges what it can of that as GRO does.
    MergedMirror,
}

/// A change, and an offset for the clocks of the twins or, without twins, of the last tap.
#[derive(Clone, Copy, Debug)]
pub struct Variant {
    pub change: Change,
    pub offset_ms: i64,
}

impl Change {
    pub const ALL: [Change; 9] = [
        Change::None,
        Change::Series,
        Change::MergingSeries,
        Change::LeakySeries,
        Change::Spraying,
        Change::RouteChange,
        Change::Mirror,
        Change::LateMirror,
        Change::MergedMirror,
    ];

    /// Changes that treat packets one by one would part a packet from its copy, which no network does.
    pub fn suits(self, scenario: &Scenario) -> bool {
        let has = |word| scenario.name.contains(word);
        match self {
            Change::Spraying | Change::RouteChange => !has("series") && !has("mirror"),
            Change::MergingSeries | Change::LateMirror | Change::MergedMirror => !has("mirror"),
            _ => true,
        }
    }
}

impl fmt::Display for Variant {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?} {:+} ms", self.change, self.offset_ms)
    }
}

impl Variant {
    /// Twins are not in the truth, so the score leaves out which taps saw what.
    pub fn score(self, scenario: &Scenario, feeds: &[Feed]) -> Result<Score> {
        Ok(Score { wrong_taps: 0, ..scenario.score(&self.records(feeds)?) })
    }

    pub fn records(self, feeds: &[Feed]) -> Result<Records> {
        Records::from_taps(self.apply(feeds).into_iter().map(Feed::into_tap).collect(), IDLE_TIMEOUT)
    }

    pub fn apply(self, feeds: &[Feed]) -> Vec<Feed> {
        let mut rng = StdRng::seed_from_u64(1);
        let mut feeds = feeds.to_vec();
        let mut twins: Vec<Feed> = feeds
            .iter_mut()
            .filter_map(|feed| {
                Some(Feed { packets: self.twin(feed, &mut rng)?, name: format!("{}2", feed.name) })
            })
            .collect();
        let last = feeds.len().saturating_sub(1);
        let shifted = if twins.is_empty() { &mut feeds[last..] } else { &mut twins[..] };
        for packet in shifted.iter_mut().flat_map(|feed| &mut feed.packets) {
            packet.segment.time =
                packet.segment.time.saturating_add_signed(SignedMicros::from_millis(self.offset_ms));
        }
        feeds.extend(twins);
        feeds
    }

    /// Changes a feed, and returns its twin's packets.
    fn twin(self, feed: &mut Feed, rng: &mut StdRng) -> Option<Vec<Packet>> {
        let downstream = feed.packets.iter().map(routed);
        match self.change {
            Change::None => None,
            Change::Series => Some(downstream.collect()),
            Change::MergingSeries => Some(merged(downstream)),
            Change::LeakySeries => Some(downstream.filter(|_| !rng.random_bool(0.02)).collect()),
            Change::Spraying => Some(feed.packets.extract_if(.., |_| rng.random()).collect()),
            Change::RouteChange => Some(feed.packets.split_off(feed.packets.len() / 2)),
            Change::Mirror | Change::LateMirror | Change::MergedMirror => {
                let later = |mut packet: Packet| {
                    let ports =
                        [Side::Low, Side::High].map(|side| u64::from(packet.key.endpoint(side).port()));
                    packet.segment.time += match self.change {
                        Change::LateMirror => MILLISECOND * (1 + (ports[0] + ports[1]) % 49),
                        Change::MergedMirror => Micros::ZERO,
                        _ => 20 * MICROSECOND,
                    };
                    packet
                };
                let end = feed.packets.iter().map(|packet| packet.segment.time).max()?;
                feed.packets = feed.packets.iter().flat_map(|&packet| [packet, later(packet)]).collect();
                // A capture that went on for the late copies would have shown further originals too.
                feed.packets.retain(|packet| self.change != Change::LateMirror || packet.segment.time <= end);
                feed.packets.sort_by_key(|packet| packet.segment.time);
                if self.change == Change::MergedMirror {
                    feed.packets = merged(feed.packets.drain(..));
                }
                None
            }
        }
    }
}

fn routed(packet: &Packet) -> Packet {
    let mut segment = packet.segment;
    segment.time += HOP;
    segment.ttl = segment.ttl.saturating_sub(1);
    segment.mss = segment.mss.min(1_452);
    Packet { segment, ..*packet }
}

/// Joins each run of back-to-back segments into one frame, which keeps the first one's headers.
fn merged(packets: impl Iterator<Item = Packet>) -> Vec<Packet> {
    let (mut frames, mut latest) = (Vec::<Packet>::new(), HashMap::new());
    for packet in packets {
        let (segment, flow) = (packet.segment, (packet.key, packet.segment.sender as u8));
        let is_data = |flags: Flags, len: u32| len > 0 && !flags.any(Flags::SYN | Flags::FIN | Flags::RST);
        if let Some(frame) = latest.get(&flow).map(|&at: &usize| &mut frames[at].segment)
            && is_data(frame.flags, frame.len)
            && is_data(segment.flags, segment.len)
            && (frame.seq.wrapping_add(frame.len), frame.ack, frame.ts_val)
                == (segment.seq, segment.ack, segment.ts_val)
            && segment.time - frame.time < MILLISECOND
        {
            frame.len += segment.len;
        } else {
            latest.insert(flow, frames.len());
            frames.push(packet);
        }
    }
    frames
}
