//! One direction seen at several taps.
//!
//! A *lane* is one view of the direction: a tap, and a TTL there, since a mirror port may show a router's
//! both sides. Each lane is in order on its own clock, however far the clocks are apart.
//!
//! Lanes *in series* see the same packets. Each keeps its own stream and counts, the direction takes the
//! highest of each count, and the lanes' differences say what was lost between them. Lanes *in parallel*
//! (a route change, per-packet spraying) share the packets out, so only their union is analysed. Nothing is
//! kept per packet: whether lanes are in series is judged from whether they keep showing the same bytes.

mod ack_witness;
mod between;
mod evidence;
mod observe;
mod short_cut;
mod stored;

use crosstap_packet::{Segment, TapId};
use crosstap_record::Taps;
use smallvec::{SmallVec, smallvec};

use self::ack_witness::AckWitness;
use self::between::Between;
use self::evidence::Evidence;
use crate::mirror::{Copied, Latest, Mirror, Print};
use crate::seen::Ack;
use crate::sender::{Sender, Shown};
use crate::seq;
use crate::sprayed::Sprayed;
use crate::stream::{Context, Stream};
use crate::tally::Tally;

const MAX_LANES: usize = 250;
/// Further TTLs at a tap share its last lane.
const MAX_LANES_PER_TAP: usize = 4;

/// A lane in series that has missed fewer packets than this may just be behind a lossy link.
const MISSES_TO_RETIRE: u8 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lanes {
    pub copies: u64,
    pub copied_bytes: u64,
    list: SmallVec<[Lane; 2]>,
    mirror: Option<Box<Mirror>>,
    rare: Option<Box<Rare>>,
    evidence: Evidence,
    /// The first packet of a lane that joined ahead of the others, or with a SACK block. If they are in series, they will show it too.
    witness: Option<Print>,
}

/// What lanes need only if they have not been in series from the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Rare {
    /// Loss between lanes of which one has retired since.
    settled: Option<Between>,
    acks: AckWitness,
    /// The timing of both directions. One of them keeps it.
    sprayed: Option<Sprayed>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lane {
    stream: Stream,
    ack: u32,
    print: Print,
    /// The time of its latest packet or, once it has missed one, of that one.
    since_us: u32,
    /// Packets that were counted at other lanes and may yet show up here.
    owed: u32,
    tap: TapId,
    ttl: u8,
    /// Packets counted at other lanes since its latest one.
    missed: u8,
    /// In parallel, how far its stamps trail the leading lane's, in units of 4 ms.
    lag: u8,
    active: bool,
    has_position: bool,
    has_ack: bool,
}

const _: () = assert!(size_of::<Lanes>() <= 144);

impl Lane {
    fn highest_ack(&self) -> Option<u32> {
        self.has_ack.then_some(self.ack)
    }

    /// Takes over the direction's state, as the lane that has seen all of it.
    fn inherit(&mut self, sender: &Sender) {
        self.stream = sender.stream.clone();
        (self.has_position, self.has_ack) = (sender.has(Shown::POSITION), sender.has(Shown::ACK));
        (self.ack, self.owed) = (sender.ack, 0);
    }

    #[inline]
    fn note_latest(&mut self, segment: &Segment, print: Print) {
        (self.print, self.since_us, self.missed) = (print, seq::clock(segment), 0);
        if Ack::of(segment, self.highest_ack()) == Ack::Advances {
            (self.ack, self.has_ack) = (segment.ack, true);
        }
    }

    /// Whether a sighting is the copy of a packet that was counted at another lane in series. It is `timely` if
    /// it comes soon enough after the direction's latest packet.
    #[inline(always)]
    fn is_owed(&self, is_new: bool, timely: bool) -> bool {
        !is_new && timely && self.owed > 0
    }

    /// What a lane has `passed` without showing, it never will show.
    #[inline(always)]
    fn settle(&mut self, is_copy: bool, passed: bool) {
        self.owed = if is_copy { self.owed - 1 } else { self.owed * u32::from(!passed) };
    }

    #[inline]
    fn is_gone(&self, evidence: Evidence, now_us: u32, lag_us: u32) -> bool {
        let patience = if evidence.says_series() { MISSES_TO_RETIRE } else { 1 };
        self.active && self.missed >= patience && self.is_overdue(now_us, lag_us)
    }

    /// Whether it should by now have shown a packet that another lane did.
    #[inline(always)]
    fn is_overdue(&self, now_us: u32, lag_us: u32) -> bool {
        self.missed > 0 && now_us.wrapping_sub(self.since_us) > lag_us
    }

    #[inline]
    fn miss(&mut self, now_us: u32) {
        if self.missed == 0 {
            self.since_us = now_us;
        }
        self.missed = self.missed.saturating_add(1);
        self.owed = self.owed.saturating_add(1);
    }
}

impl Lanes {
    pub fn taps(&self) -> Taps {
        let mut taps: Taps = self.list.iter().map(|lane| lane.tap).collect();
        taps.sort_unstable();
        taps.dedup();
        taps
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<Lanes>()
            + if self.list.spilled() { self.list.capacity() * size_of::<Lane>() } else { 0 }
            + self.list.iter().map(|lane| lane.stream.heap_bytes()).sum::<usize>()
            + self.mirror.as_ref().map_or(0, |mirror| size_of::<Mirror>() + mirror.heap_bytes())
            + self
                .rare
                .as_ref()
                .map_or(0, |_| size_of::<Rare>() + self.sprayed().map_or(0, Sprayed::heap_bytes))
    }

    pub fn has_mirror(&self) -> bool {
        self.mirror.is_some()
    }

    pub fn sprayed(&self) -> Option<&Sprayed> {
        self.rare.as_ref()?.sprayed.as_ref()
    }

    pub fn take_sprayed(&mut self) -> Option<Sprayed> {
        self.rare.as_ref()?;
        self.edit_rare(|rare| rare.sprayed.take())
    }

    pub fn keep_sprayed(&mut self, sprayed: Sprayed) {
        self.edit_rare(|rare| rare.sprayed = Some(sprayed));
    }

    fn edit_rare<T>(&mut self, edit: impl FnOnce(&mut Rare) -> T) -> T {
        let result = edit(self.rare.get_or_insert_default());
        self.rare.take_if(|rare| **rare == Rare::default());
        result
    }

    /// Whether several taps share the packets out.
    pub fn in_parallel(&self) -> bool {
        let mut taps = self.active().map(|lane| lane.tap);
        !self.in_series() && taps.next().is_some_and(|first| taps.any(|tap| tap != first))
    }

    pub fn restart_at(&mut self, stream: &Stream) {
        for lane in &mut self.list {
            (lane.stream.start, lane.stream.next) = (stream.start, stream.next);
        }
    }

    pub fn in_series(&self) -> bool {
        self.evidence.says_series()
    }

    fn active(&self) -> impl Iterator<Item = &Lane> {
        self.list.iter().filter(|lane| lane.active)
    }

    /// The index of a sighting's lane, which is inactive if new. `None` if there is no room for it.
    fn find(&mut self, tap: TapId, ttl: u8) -> Option<usize> {
        let (mut at_tap, mut last) = (0, None);
        for (at, lane) in self.list.iter_mut().enumerate().filter(|(_, lane)| lane.tap == tap) {
            if lane.ttl == ttl || lane.ttl == 0 {
                lane.ttl = ttl;
                return Some(at);
            }
            (at_tap, last) = (at_tap + 1, Some(at));
        }
        if at_tap >= MAX_LANES_PER_TAP || self.list.len() >= MAX_LANES {
            return last;
        }
        self.list.push(Lane { tap, ttl, ..Lane::default() });
        Some(self.list.len() - 1)
    }

    /// How much of a segment is a copy of what its own lane has shown.
    fn mirrored(&mut self, at: usize, segment: &Segment, sender: &Sender, context: &Context) -> Copied {
        let lane = &self.list[at];
        let stream = if self.active().count() > 1 { &lane.stream } else { &sender.stream };
        let ack = if self.active().count() > 1 { lane.highest_ack() } else { sender.highest_ack() };
        let (time_us, is_timed) = (lane.since_us, (lane.tap, lane.ttl) == (sender.tap, sender.ttl));
        let mut latest = Latest { print: lane.print, time_us, stream, ack, is_timed, sender, context };
        let sign = lane.active.then(|| latest.is_copied_by(segment, Print::of(segment))).flatten();
        if let (Some(sign), None) = (sign, &self.mirror) {
            self.mirror = Some(Box::new(Mirror::found_by(segment, sign, &latest)));
        }
        let Some(mirror) = &mut self.mirror else { return Copied::Nothing };
        // Only a lane in series knows its own holes, and a new lane has shown nothing.
        if !(lane.active && self.evidence.says_series()) {
            latest.stream = &sender.stream;
        }
        let copied = mirror.filter(segment, at as u8, &latest, sign.is_some());
        if lane.active { copied } else { Copied::Nothing }
    }

    #[inline(always)]
    fn count_copy(&mut self, is_copy: bool, bytes: u32) {
        self.copies = self.copies.wrapping_add(is_copy.into());
        self.copied_bytes = self.copied_bytes.wrapping_add(bytes.into());
    }

    /// Makes every lane's counts the direction's, so that only later events tell them apart.
    fn level(&mut self, tally: Tally) {
        self.list
            .iter_mut()
            .filter(|lane| lane.active)
            .for_each(|lane| lane.stream.edit_tally(|own| *own = tally));
    }

    /// Owes a counted packet to the other lanes, and retires those that have fallen silent.
    fn pass_over_others(&mut self, at: usize, now_us: u32, lag_us: u32, sender: &Sender) {
        let evidence = self.evidence;
        let is_gone = |lane: &Lane| lane.is_gone(evidence, now_us, lag_us);
        for (_, lane) in self.list.iter_mut().enumerate().filter(|(other, lane)| *other != at && lane.active)
        {
            lane.miss(now_us);
        }
        if !self.list.iter().any(is_gone) {
            return;
        }
        let settled = self.between();
        self.edit_rare(|rare| (rare.settled, rare.acks) = (settled, AckWitness::default()));
        for lane in self.list.iter_mut().filter(|lane| is_gone(lane)) {
            *lane = Lane { tap: lane.tap, ttl: lane.ttl, ..Lane::default() };
        }
        let owed_by_all = self.active().map(|lane| lane.owed).min().unwrap_or(0);
        self.list.iter_mut().for_each(|lane| lane.owed = lane.owed.saturating_sub(owed_by_all));
        if self.active().count() > 1 {
            self.level(sender.stream.tally());
        } else {
            self.list[at].stream = Stream::default();
        }
    }
}

impl Sender {
    /// Whether a segment comes soon enough after the latest packet to be a copy at another tap.
    #[inline(always)]
    fn is_timely(&self, segment: &Segment, lag_us: u32) -> bool {
        seq::clock(segment).wrapping_sub(self.last_us) <= lag_us
    }

    /// The next sequence number and the highest acknowledgement at each lane, which may lag the direction's.
    pub fn lane_positions(&self) -> impl Iterator<Item = (u32, u32)> {
        let lanes = self.lanes.iter().flat_map(|lanes| lanes.active());
        lanes.filter(|lane| lane.has_position).map(|lane| (lane.stream.next, lane.ack))
    }

    /// Bytes that were taken for a copy at another tap, although nothing bore it out. With neither IP IDs nor
    /// timestamps, a retransmission on another route looks the same.
    pub fn doubtful_copied_bytes(&self) -> u64 {
        let is_bare = self.has(Shown::ANY_SYN) && !self.has(Shown::TIMESTAMPS) && self.print.ip_id == 0;
        let lanes = self.lanes.as_ref().filter(|lanes| lanes.evidence.is_slight() && lanes.mirror.is_none());
        lanes.filter(|lanes| is_bare && lanes.copies > 0).map_or(0, |lanes| lanes.copied_bytes)
    }

    /// Adds sightings that were copies at their own tap. With another TTL, they prove a lane in series.
    pub fn add_mirror_copies(&mut self, copies: u64, same_ttl: bool) {
        let mut lanes = self.take_lanes();
        if same_ttl {
            let fold = u8::try_from(copies.div_ceil(self.sightings.max(1)) + 1).unwrap_or(u8::MAX);
            lanes.mirror = Some(Box::new(Mirror::folding(fold)));
        } else {
            lanes.evidence = Evidence::PROOF;
        }
        lanes.copies = lanes.copies.wrapping_add(copies);
        self.sightings = self.sightings.wrapping_add(copies);
        self.lanes = Some(lanes);
    }

    fn take_lanes(&mut self) -> Box<Lanes> {
        self.lanes.take().unwrap_or_else(|| {
            let (tap, ttl, print, since_us) = (self.tap, self.ttl, self.print, self.last_us);
            let first = Lane { tap, ttl, print, since_us, active: true, ..Lane::default() };
            Box::new(Lanes { list: smallvec![first], ..Lanes::default() })
        })
    }
}
