//! Watches each side of a mirrored link as a source of its own.
//!
//! Under asymmetric routing a tap shows hardly any connection both ways, so only the Ethernet addresses tell that one
//! direction has stopped. A *side* is what one station sends to another. If it is [dark](crate::darkness) while
//! another is busy, it has been lost or has taken another route.
//!
//! Darkness needs only about a hundred packets a second of each, so the sides get a sample.

use crosstap_packet::{Parsed, Stations};
use crosstap_slice::steady::PAUSE;
use crosstap_slice::{Activity, LostDirection};
use crosstap_timing::CaptureTime;

use crate::darkness::{DARK, Darkness};

/// Each takes 22 KiB. The busiest are the likeliest to be sampled first.
pub(crate) const MAX_SIDES: usize = 64;
/// So many packets are sampled between two reviews for each side...
const SAMPLES: u32 = 32;
/// ...but at most so many, as while a side is overdue, since a flood on another may have crowded it out of the sample.
const SEARCHING_SAMPLES: u32 = 1024;
/// A side is forgotten once so many reviews have found only others' frames.
const IDLE_REVIEWS: u32 = 32;

pub(crate) struct Sides {
    sides: Vec<Side>,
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

pub(crate) struct Side {
    pub stations: Stations,
    darkness: Darkness,
    activity: Box<Activity>,
    idle_reviews: u32,
    /// These are as of the last review.
    pub lost_since: Option<CaptureTime>,
    /// It is busy, or its darkness has just ended.
    pub is_whole: bool,
    /// It is busy, or so lately was that it may yet turn out lost.
    pub is_expected: bool,
}

impl Sides {
    pub fn new() -> Sides {
        Sides {
            sides: Vec::new(),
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
        let side = match self.sides.iter().position(|side| side.stations == stations) {
            Some(at) => &mut self.sides[at],
            None if self.sides.len() == MAX_SIDES || !stations.are_two() => return,
            None => self.sides.push_mut(Side::new(stations)),
        };
        side.idle_reviews = 0;
        side.darkness.handle_frame(time, true, || &side.activity);
        side.activity.handle_packet(&packet, time);
    }

    /// Whether it needs the mirrored frames without TCP.
    #[inline(always)]
    pub fn has_silent_side(&self) -> bool {
        self.has_silent_side
    }

    /// Takes such a frame. It shows that its side is only drained. A router may send from one address on all its links.
    pub fn handle_other_frame(&mut self, time: CaptureTime, stations: Stations) {
        if let Some(side) = self.sides.iter_mut().find(|side| side.stations == stations) {
            side.idle_reviews = 0;
            side.darkness.handle_frame(time, false, || &side.activity);
        }
    }

    /// Call it at the first frame of each window. A tap `is_symmetric` if it shows most connections both ways. Two
    /// stations that stop together then leave no connection without a direction.
    pub fn review(&mut self, now: CaptureTime, is_symmetric: bool) {
        let (has_samples, has_room) = (std::mem::take(&mut self.samples) > 0, self.sides.len() < MAX_SIDES);
        self.sides.iter_mut().for_each(|side| side.idle_reviews += u32::from(has_samples));
        self.sides.retain(|side| side.idle_reviews < IDLE_REVIEWS || (has_room && side.lost_since.is_some()));
        self.has_silent_side = false;
        self.wanted_samples = (SAMPLES * self.sides.len() as u32).clamp(SAMPLES, SEARCHING_SAMPLES);
        let is_busy = |side: &Side| side.darkness.has_crowd(now);
        let is_any_busy = self.sides.iter().any(is_busy);
        for at in 0..self.sides.len() {
            // A router that is addressed by a virtual address answers from its own, so a side may have no reverse.
            let reverse = self.sides.iter().find(|side| side.stations == self.sides[at].stations.reversed());
            let is_other_busy = reverse.filter(|_| is_symmetric).map_or(is_any_busy, is_busy);
            let is_replaced =
                self.sides.iter().any(|other| is_busy(other) && other.replaces(&self.sides[at], now));
            let Side { darkness, activity, lost_since, is_whole, is_expected, .. } = &mut self.sides[at];
            if is_replaced {
                darkness.forgive(now, activity);
            }
            let (silence, has_crowd) = (now.saturating_since(darkness.last_frame), darkness.has_crowd(now));
            let owes = darkness.owes(|| activity);
            *is_expected =
                owes && now.saturating_since(activity.resumption.newest) < LostDirection::TOLD_WITHIN;
            let is_dark = !has_crowd && darkness.verdict(now, || activity).is_dark;
            self.has_silent_side |= owes && !has_crowd && !is_dark;
            if owes && (PAUSE..DARK).contains(&silence) {
                self.wanted_samples = SEARCHING_SAMPLES;
            }
            *is_whole = has_crowd || (lost_since.is_some() && !is_dark);
            let begins = (is_other_busy && silence >= DARK).then(|| start_of_loss(darkness.last_frame, now));
            *lost_since = lost_since.or(begins).filter(|_| is_dark);
        }
        let stride = std::mem::take(&mut self.packets) / u64::from(self.wanted_samples);
        self.stride = stride.clamp(1, u64::from(u32::MAX / 2)) as u32;
        self.until_sample = self.until_sample.min(2 * self.stride);
    }

    pub fn all(&self) -> &[Side] {
        &self.sides
    }

    /// Takes the lost sides for ones that never were busy.
    pub fn forgive(&mut self) {
        self.sides.retain(|side| side.lost_since.is_none());
    }
}

/// Of a side that is found lost `now`. Any earlier silence was the whole tap's.
pub(crate) fn start_of_loss(silent_since: CaptureTime, now: CaptureTime) -> CaptureTime {
    silent_since.max(now.saturating_sub(LostDirection::TOLD_WITHIN))
}

impl Side {
    /// Whether it began as the other stopped, with one of its stations: the router at the other end has changed.
    fn replaces(&self, other: &Side, now: CaptureTime) -> bool {
        let latest = other.lost_since.unwrap_or(now).saturating_add(LostDirection::TOLD_WITHIN);
        let change = other.darkness.last_frame.saturating_sub(PAUSE)..latest;
        self.stations.share_an_end(&other.stations)
            && self.darkness.first_frame.is_some_and(|first| change.contains(&first))
    }

    fn new(stations: Stations) -> Side {
        let (darkness, activity) = (Darkness::new(), Box::default());
        Side {
            stations,
            darkness,
            activity,
            idle_reviews: 0,
            lost_since: None,
            is_whole: false,
            is_expected: false,
        }
    }
}
