//! A small network with steady but uneven traffic, in which a test can stage an incident.

use std::sync::Arc;

use crosstap_export::{AutonomousSystems, Exporter, Labels, PrefixGroups};
use crosstap_record::{
    Booking, Direction, Fate, Handshake, LinkBooking, Passage, Path, Record, RecordBatch, RttTerms,
    TrackerOutput,
};
use crosstap_timing::{MINUTE, SECOND};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::RecordMaker;

const PEERS: u8 = 4;
const GROUPS: u8 = 6;
const DOWNLOADS_PER_MINUTE: u32 = 300;

/// One connection. It comes from the system 64500 + `peer` over the link `peerN>coreN`, to a client in `groupN`.
pub struct Download {
    /// Counted from 2027-01-15 08:00.
    pub minute: u64,
    pub peer: u8,
    pub group: u8,
    /// The peer whose link it takes.
    pub way: u8,
    pub segments: u32,
    pub lost: u32,
    pub rtt_us: u32,
    pub delay_us: i32,
    pub fate: Fate,
    pub is_answered: bool,
    pub is_seen: bool,
}

impl Download {
    /// Books so many `minutes` of downloads, each as `stage` leaves it. Sizes, bursts of loss and round trips have heavy tails.
    pub fn book(seed: u64, minutes: u64, mut stage: impl FnMut(&mut Download, &mut SmallRng)) -> Exporter {
        let (rng, mut maker) = (&mut SmallRng::seed_from_u64(seed), RecordMaker::new(0, 1));
        let (start, model) = (maker.time, maker.next().expect("it has no end"));
        let mut exporter = Exporter::new(Arc::new(labels()));
        for minute in (0..minutes).flat_map(|minute| (0..DOWNLOADS_PER_MINUTE).map(move |_| minute)) {
            let tail = |rng: &mut SmallRng| (1.0 / rng.random_range(1e-4..1.0)) as u32;
            let (peer, segments, time) =
                (rng.random_range(0..PEERS), 20 * tail(rng), start + minute * MINUTE + 30 * SECOND);
            let mut download = Download {
                minute,
                peer,
                group: rng.random_range(0..GROUPS),
                way: peer,
                segments,
                lost: if rng.random_bool(0.03) { tail(rng).min(segments / 2) } else { 0 },
                rtt_us: 20_000 + 1000 * tail(rng).min(2000),
                delay_us: 2000 + rng.random_range(0..500),
                fate: Fate::Crossed { until: time },
                is_answered: rng.random_bool(0.9),
                is_seen: true,
            };
            stage(&mut download, rng);
            if download.is_seen {
                download.add_to(&mut exporter, Record { first_seen: time, last_seen: time, ..model.clone() });
            }
        }
        exporter
    }

    /// Loses each segment with this probability too.
    pub fn lose(&mut self, share: f64, rng: &mut SmallRng) {
        self.lost += (self.lost..self.segments).filter(|_| rng.random_bool(share)).count() as u32;
    }

    fn add_to(&self, exporter: &mut Exporter, mut record: Record) {
        let (up, down) = (2 * u16::from(self.way), 2 * u16::from(self.way) + 1);
        let direction = |packets: u32, lost| Direction {
            packets: packets.into(),
            taps: [up, down][..].into(),
            retransmissions: Some(lost),
            lost_before_tap: Some(0),
            lost_between_taps: Some(lost),
            ..Direction::default()
        };
        (record.client, record.server) =
            (([10, self.group, 0, 1], 4000).into(), ([192, 0, self.peer, 1], 443).into());
        (record.handshake, record.path, record.rtt_taps) = (Handshake::Unanswered, Path::NoReply, None);
        (record.c2s, record.s2c) = (direction(1, 0), Direction::default());
        if self.is_answered {
            (record.handshake, record.path) = (Handshake::Complete, Path::Symmetric);
            record.s2c = direction(self.segments, self.lost);
            [record.rtt_min_us, record.rtt_mean_us, record.rtt_max_us] = [Some(self.rtt_us); 3];
            let passage = Passage {
                packets: self.segments.into(),
                segments: self.segments.into(),
                lost: self.lost.cast_signed(),
                lossy_directions: (self.lost > 0).into(),
                delay_us: Some(self.delay_us),
                fate: self.fate,
                ..Passage::between(up, down)
            };
            let passages = [Default::default(), [passage].into_iter().collect()];
            exporter.book_links(&LinkBooking {
                record: &record,
                passages,
                rtt: RttTerms::of(&record),
                scope: None,
            });
        }
        exporter.book(&Booking::of(&record));
        exporter.write(&RecordBatch::from_iter([record]));
    }
}

fn labels() -> Labels {
    let taps = (0..PEERS)
        .flat_map(|peer| ["peer", "core"].map(|role| (format!("{role}{peer}"), format!("site{peer}"))));
    let groups = String::from_iter((0..GROUPS).map(|group| format!("10.{group}.0.0/16 group{group}\n")));
    let systems = String::from_iter((0..PEERS).map(|peer| format!("192.0.{peer}.0/24 6450{peer}\n")));
    let systems = AutonomousSystems::parse(systems.as_bytes()).expect("a sound table");
    Labels::new(taps.collect(), PrefixGroups::parse(&groups).expect("a sound list").with_systems(systems))
}
