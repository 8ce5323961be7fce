//! Watches each side of a mirrored link as a source of its own.
//!
//! Under asymmetric routing a tap shows hardly any connection both ways, so only the Ethernet addresses tell that one
//! direction has stopped. A *side* is what one station sends to another. If it is [dark](crate::darkness) while the
//! other side is busy, it has been lost or has taken another route.
//!
//! Darkness needs only about a hundred packets a second, so the sides get a sample.

use crosstap_packet::{Parsed, Stations};
use crosstap_slice::steady::PAUSE;
use crosstap_slice::{Activity, LostDirection};
use crosstap_timing::CaptureTime;

use crate::darkness::{DARK, Darkness};

/// Each takes 45 KiB. The busiest are the likeliest to be sampled first.
const MAX_LINKS: usize = 32;
/// So many packets are sampled between two reviews...
const SAMPLES: u32 = 32;
/// ...and so many while a side is overdue, since a flood on another may have crowded it out of the sample.
const SEARCHING_SAMPLES: u32 = 1024;
/// A link is forgotten once so many reviews have found only other links' packets.
const IDLE_REVIEWS: u32 = 16;

pub(crate) struct Sides {
    links: Vec<Link>,
    /// Counts down to the next sampled packet.
    until_sample: u32,
    /// The mean distance between samples. It varies, or traffic that alternates would show one side only.
    stride: u32,
    random: u32,
    wanted_samples: u32,
    /// Since the last review.
    samples: u32,
    packets: u64,
    has_silent_side: bool,
}

struct Link {
    sides: Box<[Side; 2]>,
    idle_reviews: u32,
}

struct Side {
    stations: Stations,
    darkness: Darkness,
    activity: Activity,
    lost_since: Option<CaptureTime>,
}

impl Sides {
    pub fn new() -> Sides {
        Sides {
            links: Vec::new(),
            until_sample: 1,
            stride: 1,
            random: 1,
            wanted_samples: SAMPLES,
            samples: 0,
            packets: 0,
            has_silent_side: false,
        }
    }

    /// So many packets may come before the next call of [`handle_packets`](Self::handle_packets). It is never zero.
    #[inline(always)]
    pub fn until_sample(&self) -> usize {
        self.until_sample as usize
    }

    /// Takes so many packets, of which `last` gives the last, with its time and its frame's addresses.
    #[inline(always)]
    pub fn handle_packets(&mut self, count: usize, last: impl FnOnce() -> (Parsed, CaptureTime, Stations)) {
        self.packets += count as u64;
        self.until_sample = self.until_sample.saturating_sub(count as u32);
        if self.until_sample == 0 {
            self.sample(last());
        }
    }

    #[inline(never)]
    fn sample(&mut self, (packet, time, stations): (Parsed, CaptureTime, Stations)) {
        self.samples += 1;
        if self.samples.is_multiple_of(2 * self.wanted_samples) {
            self.stride = self.stride.saturating_mul(4).min(u32::MAX / 2);
        }
        self.random = self.random.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        self.until_sample = 1 + ((u64::from(self.random) * u64::from(2 * self.stride - 1)) >> 32) as u32;
        let has_side = |link: &Link| link.sides.iter().any(|side| side.stations == stations);
        let link = match self.links.iter().position(has_side) {
            Some(at) => &mut self.links[at],
            None if self.links.len() == MAX_LINKS || !stations.are_two() => return,
            None => self.links.push_mut(Link::between(stations)),
        };
        link.idle_reviews = 0;
        let side = &mut link.sides[usize::from(link.sides[1].stations == stations)];
        side.darkness.handle_frame(time, true, || &side.activity);
        side.activity.handle_packet(&packet, time);
    }

    /// Whether it needs the mirrored frames without TCP.
    #[inline(always)]
    pub fn has_silent_side(&self) -> bool {
        self.has_silent_side
    }

    /// Takes such a frame. It shows that its sender's sides are only drained.
    pub fn handle_other_frame(&mut self, time: CaptureTime, stations: Stations) {
        for side in self.links.iter_mut().flat_map(|link| link.sides.iter_mut()) {
            if side.stations.sender() == stations.sender() && side.darkness.first_frame.is_some() {
                side.darkness.handle_frame(time, false, || &side.activity);
            }
        }
    }

    /// Call it at the first frame of each window.
    pub fn review(&mut self, now: CaptureTime) {
        let has_samples = std::mem::take(&mut self.samples) > 0;
        self.links.iter_mut().for_each(|link| link.idle_reviews += u32::from(has_samples));
        self.links.retain(|link| link.idle_reviews < IDLE_REVIEWS);
        (self.has_silent_side, self.wanted_samples) = (false, SAMPLES);
        for link in &mut self.links {
            for at in 0..2 {
                let is_other_busy = link.sides[1 - at].darkness.has_crowd(now);
                let Side { darkness, activity, lost_since, .. } = &mut link.sides[at];
                let silence = now.saturating_since(darkness.last_frame);
                let is_silent = !darkness.has_crowd(now) && darkness.owes(|| activity);
                self.has_silent_side |= is_silent;
                if is_silent && (PAUSE..DARK).contains(&silence) {
                    self.wanted_samples = SEARCHING_SAMPLES;
                }
                let is_dark = is_silent && darkness.verdict(now, || activity).is_dark;
                // Any earlier silence was the whole link's.
                let start = darkness.last_frame.max(now.saturating_sub(LostDirection::TOLD_WITHIN));
                let begins = (is_other_busy && silence >= DARK).then_some(start);
                *lost_since = lost_since.or(begins).filter(|_| is_dark);
            }
        }
        let stride = std::mem::take(&mut self.packets) / u64::from(self.wanted_samples);
        self.stride = stride.clamp(1, u64::from(u32::MAX / 2)) as u32;
        self.until_sample = self.until_sample.min(2 * self.stride);
    }

    /// Each side, since when it is lost, and whether it is busy at this time.
    pub fn all(&self, now: CaptureTime) -> impl Iterator<Item = (Stations, Option<CaptureTime>, bool)> {
        let sides = self.links.iter().flat_map(|link| link.sides.iter());
        sides.map(move |side| (side.stations, side.lost_since, side.darkness.has_crowd(now)))
    }

    /// Takes the lost sides for ones that never were busy.
    pub fn forgive(&mut self) {
        self.links.retain(|link| link.sides.iter().all(|side| side.lost_since.is_none()));
    }
}

impl Link {
    fn between(stations: Stations) -> Link {
        let side = |stations| Side {
            stations,
            darkness: Darkness::new(),
            activity: Activity::default(),
            lost_since: None,
        };
        Link { sides: Box::new([stations, stations.reversed()].map(side)), idle_reviews: 0 }
    }
}
