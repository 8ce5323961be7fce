//! Stands for the nodes: each shard takes the tap's time in order and once, and forgets what it has not committed.

use std::collections::BTreeMap;

use crosstap_protocol::ids::ShardId;
use crosstap_protocol::messages::{Data, ShardAck, ToNode, ToTap};
use crosstap_protocol::spans::Spans;
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_protocol::turn::Turn;
use crosstap_slice::Slice;
use crosstap_timing::{CaptureTime, DEFAULT_MAX_LAG, Micros, SteadyTime};

use super::rig::SHARDS;

#[derive(Clone, Default)]
pub struct Shard {
    position: CaptureTime,
    feed: u64,
    refused: Spans,
    pub gaps: Spans,
    /// By the start of the step.
    pub counted: BTreeMap<CaptureTime, Slice>,
}

#[derive(Default)]
pub struct Cluster {
    is_down: bool,
    /// It takes slices, and commits none.
    pub is_stuck: bool,
    pub max_lag: Option<Micros>,
    /// The most by which a heartbeat's watermark has trailed the capture.
    pub worst_lag: Micros,
    /// Raised whenever the tap has to send again what has no answer.
    version: u64,
    /// The feed and the version of the present link.
    link: Option<(u64, u64)>,
    first_feed: Option<u64>,
    given_up: CaptureTime,
    open: [Shard; SHARDS as usize],
    pub shards: [Shard; SHARDS as usize],
}

impl Cluster {
    pub fn stop(&mut self) {
        (self.is_down, self.open) = (true, self.shards.clone());
        self.version += 1;
    }

    pub fn start(&mut self) {
        (self.is_down, self.is_stuck) = (false, false);
    }

    pub fn give_up(&mut self, before: CaptureTime) {
        for shard in self.open.iter_mut().filter(|shard| shard.position < before && !self.is_down) {
            shard.gaps.insert(shard.position..before);
            shard.refused.insert(shard.position..before);
            (shard.position, self.given_up) = (before, before);
        }
    }

    pub fn committed(&self) -> CaptureTime {
        self.shards.iter().map(|shard| shard.position).min().unwrap()
    }

    /// Takes all that the tap has to send.
    pub fn listen(&mut self, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        if self.is_down {
            return buffer.handle_disconnected(0);
        }
        if self.link != Some((feed, self.version)) {
            self.welcome(buffer, feed, now);
        }
        while let Some(message) = buffer.poll_transmit(0, now) {
            match message {
                ToNode::Ask(ask) => {
                    let turn = ToTap::Turn { turn: Turn::new(ask.step_bytes), waited: Micros::ZERO };
                    buffer.handle_message(0, turn, now);
                }
                ToNode::Data(data) => self.receive(data),
                ToNode::Heartbeat(beat) if beat.watermark > CaptureTime::ZERO => {
                    self.worst_lag = self.worst_lag.max(beat.buffer.captured - beat.watermark);
                }
                _ => {}
            }
        }
    }

    pub fn commit(&mut self, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        if !(self.is_down || self.is_stuck) && self.link == Some((feed, self.version)) {
            self.shards = self.open.clone();
            self.answer(buffer, feed, now);
        }
    }

    fn welcome(&mut self, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        self.version += 1;
        self.link = Some((feed, self.version));
        self.shards = self.open.clone();
        for shard in self.open.iter_mut().filter(|shard| shard.feed != feed) {
            (shard.feed, shard.refused) = (feed, Spans::before(shard.position));
        }
        let took_over = *self.first_feed.get_or_insert(feed) != feed;
        buffer.handle_connected(0);
        let welcome = ToTap::Welcome {
            took_over,
            has_predecessor: took_over,
            given_up: self.given_up,
            from: CaptureTime::ZERO,
            until: None,
            nodes: Vec::new(),
            version: 0,
            max_lag: self.max_lag.unwrap_or(DEFAULT_MAX_LAG),
        };
        buffer.handle_message(0, welcome, now);
        self.answer(buffer, feed, now);
    }

    fn answer(&self, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        let acks = (0..).zip(&self.shards).map(|(id, shard)| ShardAck {
            shard: ShardId(id),
            assigned_version: self.version,
            committed: shard.position,
            refused: if shard.feed == feed { shard.refused.clone() } else { Spans::before(shard.position) },
            tier: Default::default(),
        });
        buffer.handle_message(0, ToTap::ShardAcks(acks.collect()), now);
    }

    fn receive(&mut self, Data { step_start, parts, .. }: Data) {
        for part in parts {
            let (shard, end) = (&mut self.open[part.shard.index()], step_start + part.covers);
            assert!(step_start <= shard.position, "it has skipped time");
            if step_start == shard.position && part.packets > 0 {
                let slice = Slice { shard: part.shard.0, packets: part.packets, bytes: part.slice };
                shard.counted.insert(step_start, slice);
            }
            let new = shard.position..end.max(shard.position);
            part.gaps.missed.within(new.clone()).for_each(|gap| shard.gaps.insert(gap));
            part.gaps.unread.within(new.clone()).for_each(|span| shard.refused.insert(span));
            shard.position = new.end;
        }
    }
}
