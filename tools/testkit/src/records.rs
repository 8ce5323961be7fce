//! Seeded records in a carrier's proportions, made without packets.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crosstap_record::{Direction, Ending, Handshake, PartialReason, Path, Record, Taps};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// An endless iterator of records in order of `last_seen`.
pub struct RecordMaker {
    rng: SmallRng,
    pub taps: u16,
    pub time: CaptureTime,
    /// The mean time between two records.
    pub spacing: Micros,
    /// The share of records that are a lone SYN.
    pub unanswered: f64,
    /// Of the others, the share that carries data.
    pub with_data: f64,
    pub ipv6: f64,
    pub partial: f64,
}

impl RecordMaker {
    pub fn new(seed: u64, taps: u16) -> RecordMaker {
        RecordMaker {
            rng: SmallRng::seed_from_u64(seed),
            taps,
            time: CaptureTime::from_micros(1_800_000_000_000_000),
            spacing: 50 * MICROSECOND,
            unanswered: 0.7,
            with_data: 0.3,
            ipv6: 0.3,
            partial: 0.0,
        }
    }

    /// Seven sites, which take turns.
    pub fn tap_names_and_sites(&self) -> Vec<(String, String)> {
        (0..self.taps)
            .map(|tap| (format!("dc{}-tap{:02}", tap % 7 + 1, tap / 7 + 1), format!("dc{}", tap % 7 + 1)))
            .collect()
    }

    /// How far each tap's clock is ahead: tap 1's by 40 ms, and no other's.
    pub fn clock_offset_us(tap: u16) -> i32 {
        if tap == 1 { 40_000 } else { 0 }
    }

    /// A number below `count`, with Zipf's skew.
    fn skewed(&mut self, count: u32) -> u32 {
        (f64::from(count + 1).powf(self.rng.random()) as u32 - 1).min(count - 1)
    }

    fn tap_set(&mut self) -> Taps {
        let count = if self.rng.random_bool(0.2) { 2 } else { 1 };
        let mut taps: Taps = (0..count).map(|_| self.skewed(self.taps.into()) as u16).collect();
        taps.sort_unstable();
        taps.dedup();
        taps
    }

    fn endpoints(&mut self) -> (SocketAddr, SocketAddr) {
        let server = self.skewed(1_000_000).wrapping_mul(2_654_435_761);
        let (client, server): (IpAddr, IpAddr) = if self.rng.random_bool(self.ipv6) {
            let client = 0x2001_0db8 << 96 | self.rng.random::<u128>() >> 40;
            let server = 0x2a00 << 112 | u128::from(server) << 80 | 1;
            (Ipv6Addr::from_bits(client).into(), Ipv6Addr::from_bits(server).into())
        } else {
            let client = 0x6440_0000 | self.rng.random::<u32>() >> 10;
            (Ipv4Addr::from_bits(client).into(), Ipv4Addr::from_bits(server).into())
        };
        let port = [443, 443, 443, 80, 22, 8080][self.rng.random_range(0..6)];
        (SocketAddr::new(client, self.rng.random_range(1024..=65535)), SocketAddr::new(server, port))
    }

    fn direction(&mut self, taps: Taps, data: bool) -> Direction {
        let packets = u64::from(if data { 3 + self.skewed(3000) } else { 1 });
        let bytes = if data { packets * self.rng.random_range(40..1400) } else { 0 };
        let mut some = |rate: f64| (packets as f64 * rate * 2.0 * self.rng.random::<f64>()) as u32;
        let (before, between, after) = (some(0.004), some(0.002), some(0.004));
        let (spurious, reordered, gaps) = (some(0.001), some(0.003), some(0.001));
        let between = (taps.len() > 1).then_some(between);
        let retransmissions = before + between.unwrap_or(0) + after + spurious;
        let first_seq: u32 = self.rng.random();
        Direction {
            sightings: packets * taps.len() as u64,
            sighted_bytes: bytes * taps.len() as u64,
            packets,
            bytes,
            retransmissions: Some(retransmissions),
            retransmitted_bytes: Some(u64::from(retransmissions) * (bytes / packets)),
            spurious_retransmissions: data.then_some(spurious),
            reordered: Some(reordered),
            unclassified: Some(reordered / 4),
            gaps: data.then_some(gaps),
            gap_bytes: data.then_some(u64::from(gaps) * 1400),
            lost_before_tap: Some(before),
            lost_between_taps: between,
            lost_after_tap: Some(after),
            lost_between: between.filter(|&lost| lost > 0).map(|_| (taps[1], taps[0])),
            zero_windows: Some(gaps / 2),
            first_seq: Some(first_seq),
            last_seq: Some(first_seq.wrapping_add(bytes as u32 + 1)),
            taken_back: Default::default(),
            taps,
        }
    }

    fn answer(&mut self, record: &mut Record, data: bool) {
        record.handshake = match (data, self.rng.random_range(0..10)) {
            (false, 0..5) => Handshake::Refused,
            (false, _) => Handshake::HalfOpen,
            (true, 0) => Handshake::Midstream,
            (true, _) => Handshake::Complete,
        };
        record.ending = if data { Ending::Fin } else { Ending::Reset };
        record.first_seen -= Micros::from_narrow(self.skewed(if data { 60_000_000 } else { 100_000 }));
        if record.handshake == Handshake::Midstream {
            (record.client_isn, record.roles_guessed) = (None, true);
        } else if data && self.rng.random_bool(0.05) {
            (record.handshake, record.path) = (Handshake::Inferred, Path::OneWay);
            return;
        }
        let taps = if self.rng.random_bool(0.5) { record.c2s.taps.clone() } else { self.tap_set() };
        record.path = if taps == record.c2s.taps { Path::Symmetric } else { Path::Asymmetric };
        let (out, back) = (record.c2s.taps[0], taps[0]);
        record.s2c = self.direction(taps, data);
        let offset_us = Self::clock_offset_us(back) - Self::clock_offset_us(out);
        let (client_us, server_us) = (200 + self.skewed(80_000), 200 + self.skewed(80_000));
        record.server_rtt_us = Some(server_us as i32 + offset_us);
        (record.rtt_taps, record.rtt_mixes_clocks) = (Some((out, back)), Some(out != back));
        if data {
            let least = client_us + server_us;
            record.client_rtt_us = Some(client_us as i32 - offset_us);
            record.handshake_rtt_us = record.client_isn.map(|_| least + self.skewed(5000));
            record.rtt_min_us = Some(least);
            record.rtt_mean_us = Some(least + self.skewed(10_000));
            record.rtt_max_us = Some(least + 10_000 + self.skewed(200_000));
            record.rtt_samples = 1 + self.skewed(100);
        }
    }
}

impl Iterator for RecordMaker {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        self.time += Micros::from_micros(self.rng.random_range(0..=2 * self.spacing.as_micros()));
        let (client, server) = self.endpoints();
        let answered = !self.rng.random_bool(self.unanswered);
        let data = answered && self.rng.random_bool(self.with_data);
        let taps = self.tap_set();
        let c2s = self.direction(taps, data);
        let mut record = Record {
            client,
            server,
            roles_guessed: false,
            client_isn: c2s.first_seq,
            first_seen: self.time,
            last_seen: self.time,
            handshake: Handshake::Unanswered,
            ending: Ending::Idle,
            path: Path::NoReply,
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
            c2s,
            s2c: Direction::default(),
            resumed_from: None,
            nat: None,
        };
        if answered {
            self.answer(&mut record, data);
        }
        if self.rng.random_bool(self.partial) {
            record.partial_reasons.insert(PartialReason::TapGap);
            record.missing_taps = self.tap_set();
            if self.rng.random() {
                record.partial_reasons.insert(PartialReason::Evicted);
            }
        }
        Some(record)
    }
}

/// Ordinary records, long runs of one record, and the extremes of every type. They name 300 taps.
pub fn awkward_records(count: usize) -> Vec<Record> {
    let mut maker = RecordMaker::new(count as u64, 300);
    let mut records: Vec<Record> = maker.by_ref().take(count).collect();
    maker.partial = 0.3;
    for run in [1, 255, 256, 2049, 5000].into_iter().filter(|&run| run < count) {
        records.extend(std::iter::repeat_n(maker.next().unwrap(), run));
        records.extend(maker.by_ref().take(100));
    }
    let mut extreme = records[0].clone();
    (extreme.first_seen, extreme.client_rtt_us, extreme.rtt_samples) =
        (CaptureTime::ZERO, Some(i32::MIN), u32::MAX);
    (extreme.c2s.sightings, extreme.c2s.taps) = (i64::MAX as u64, (0..300).collect());
    extreme.resumed_from = Some(CaptureTime::from_micros(1));
    records.insert(count / 2, extreme);
    records
}
