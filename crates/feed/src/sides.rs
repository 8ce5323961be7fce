//! Watches each side of a mirrored link as a source of its own.
//!
//! Under asymmetric routing a tap shows hardly any connection both ways, so only the Ethernet addresses tell that one
//! direction has stopped. A *side* is what one station sends to another. If it is [dark](crate::darkness) while
//! another is busy, it has been lost or has taken another route.
//!
//! Darkness needs only about a hundred packets a second of each, so the sides get a sample.

use crosstap_packet::{Frame, Parsed, Stations};
use crosstap_slice::steady::PAUSE;
use crosstap_slice::{Activity, LostDirection};
use crosstap_timing::{CaptureTime, Micros};

use crate::darkness::{DARK, Darkness};

/// Each takes 22 KiB. The busiest are the likeliest to come first.
pub(crate) const MAX_SIDES: usize = 64;
/// Each side has a packet sampled this often, however many the others have. No timer's period is a multiple of it.
const SAMPLE: Micros = Micros::from_micros(7321);
/// Samples that a side has not used can be made up for so long. So a light side has all its packets seen.
const SAVED: Micros = Micros::from_millis(50);
const SAMPLER_BITS: u32 = 10;
/// A side is forgotten once so many reviews have found only others' frames.
const IDLE_REVIEWS: u32 = 32;

#[derive(Default)]
pub(crate) struct Sides {
    sides: Vec<Side>,
    sampler: Sampler,
    /// Since the last review.
    has_samples: bool,
    has_silent_side: bool,
}

/// Up to when each side has had its samples, by a hash of its addresses.
pub(crate) struct Sampler(Box<[CaptureTime; 1 << SAMPLER_BITS]>);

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

impl Default for Sampler {
    fn default() -> Sampler {
        Sampler(Box::new([CaptureTime::ZERO; _]))
    }
}

impl Sampler {
    /// Whether the packet of a frame that begins with these addresses is a sample.
    #[inline(always)]
    pub fn takes(&mut self, addresses: &[u8; 12], time: CaptureTime) -> bool {
        let word = u64::from_le_bytes(*addresses.last_chunk().expect("there are twelve"));
        let last = &mut self.0[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SAMPLER_BITS)) as usize];
        let is_due = time.wrapping_since(*last) >= SAMPLE;
        if is_due {
            std::hint::cold_path();
            *last = last.saturating_add(SAMPLE).clamp(time.saturating_sub(SAVED), time);
        }
        is_due
    }
}

impl Sides {
    pub fn handle_packet(&mut self, packet: &Parsed, time: CaptureTime, stations: Stations) {
        if self.sampler.takes(stations.as_bytes(), time) {
            self.handle_sample(packet, time, stations.as_bytes());
        }
    }

    /// The same, for the packet of an Ethernet frame.
    #[inline(always)]
    pub fn look_at(&mut self, frame: &Frame, packet: &Parsed) {
        if let Some(addresses) = frame.data.first_chunk()
            && self.sampler.takes(addresses, frame.time)
        {
            self.handle_sample(packet, frame.time, addresses);
        }
    }

    #[inline(never)]
    fn handle_sample(&mut self, packet: &Parsed, time: CaptureTime, addresses: &[u8; 12]) {
        let mut stations = Stations::default();
        stations.note(addresses);
        self.has_samples = true;
        let side = match self.sides.iter().position(|side| side.stations == stations) {
            Some(at) => &mut self.sides[at],
            None if self.sides.len() == MAX_SIDES || !stations.are_two() => return,
            None => self.sides.push_mut(Side::new(stations)),
        };
        side.idle_reviews = 0;
        side.darkness.handle_frame(time, true, || &side.activity);
        side.activity.handle_packet(packet, time);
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
        let (has_samples, has_room) = (std::mem::take(&mut self.has_samples), self.sides.len() < MAX_SIDES);
        self.sides.iter_mut().for_each(|side| side.idle_reviews += u32::from(has_samples));
        self.sides.retain(|side| side.idle_reviews < IDLE_REVIEWS || (has_room && side.lost_since.is_some()));
        self.has_silent_side = false;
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
            *is_whole = has_crowd || (lost_since.is_some() && !is_dark);
            let begins = (is_other_busy && silence >= DARK).then(|| start_of_loss(darkness.last_frame, now));
            *lost_since = lost_since.or(begins).filter(|_| is_dark);
        }
    }

    pub fn all(&self) -> &[Side] {
        &self.sides
    }

    pub fn all_mut(&mut self) -> &mut [Side] {
        &mut self.sides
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
    /// Says that it was busy when the feed `began`.
    pub fn inherit(&mut self, began: CaptureTime) {
        self.darkness.inherit(began, false);
    }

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
