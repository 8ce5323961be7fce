//! Undoes what the network between a switch and the tap has done to an ERSPAN mirror.
//!
//! While such frames come, all of the tap's packets wait here. They leave in the order of their session's sequence
//! numbers, and with the delay taken off that the switch's timestamps show. A number that never comes is a loss.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Range;

use crosstap_clocks::Correction;
use crosstap_packet::{Erspan, MirrorSession, Parsed, prefetch_bytes};
use crosstap_slice::Slack;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};

use super::mirror_counts::NumberedFrame;
use super::switch_clock::{FrameTimes, Leap, SwitchClock};

/// How long a frame waits at least. One that was delayed by more cannot be put back.
const HOLD: Micros = Micros::from_millis(500);
/// How often frames are let go.
const ROUND: Micros = Micros::from_millis(250);
/// With this many frames waiting, which take 5 MiB, the older half goes early.
const MAX_HELD: usize = 1 << 15;
/// A switch may count a session's frames once for each line card or direction. A number that is this far from all the
/// session's counters begins another.
pub(crate) const MAX_LEAP: u64 = 1 << 16;
const MAX_COUNTERS: usize = 8;
/// Beyond this many, the sessions that have no frame waiting are forgotten.
pub(crate) const MAX_SESSIONS: usize = 1024;

/// A frame that waits.
#[derive(Clone, Copy)]
pub(super) struct HeldPacket {
    /// A frame without TCP still has its number.
    pub packet: Option<Parsed>,
    pub time: CaptureTime,
    /// Frames may be missing between this time and its own.
    pub lost_since: Option<CaptureTime>,
    /// By how much another agent may give it another time.
    pub slack: Slack,
    arrival: CaptureTime,
    /// What a correction has taken off its stamp, if it has ticks.
    taken: SignedMicros,
    /// Counts arrivals, to order the frames of one microsecond.
    turn: u64,
    /// Its sequence number, unwrapped.
    number: i64,
    ticks: Option<u32>,
    is_restamped: bool,
}

impl HeldPacket {
    #[inline(always)]
    fn reading(&self) -> Option<FrameTimes> {
        Some(FrameTimes { arrival: self.arrival.saturating_add_signed(self.taken), ticks: self.ticks? })
    }
}

/// The frames that are to leave.
#[derive(Clone, Copy)]
pub(super) enum Due {
    All,
    Before { time: CaptureTime, now: CaptureTime },
}

#[derive(Default)]
pub(super) struct MirrorOrder {
    /// What has been taken off the stamps of the frames that it is given.
    pub correction: Correction,
    /// The operator has said that what has been silent since then is gone, so its session's ID may be used again.
    pub forgotten: CaptureTime,
    sessions: BTreeMap<MirrorSession, Vec<Counter>>,
    /// The frames of no session.
    others: Counter,
    held: usize,
    turns: u64,
    /// `None` while nothing waits. Else all frames before this time have left.
    released: Option<CaptureTime>,
    last_mirrored: CaptureTime,
    /// Half of [`MAX_HELD`] had arrived by this time.
    half_full: CaptureTime,
}

impl MirrorOrder {
    /// While frames wait, the time before which none does.
    #[inline(always)]
    pub fn released(&self) -> Option<CaptureTime> {
        self.released
    }

    /// Takes a frame. `is_lost` says that it may have held a packet that could not be read.
    #[inline(always)]
    pub fn push(
        &mut self,
        time: CaptureTime,
        packet: Option<Parsed>,
        erspan: Option<Erspan>,
        is_lost: bool,
        slack: Slack,
    ) {
        (self.held, self.turns) = (self.held + 1, self.turns + 1);
        if self.held == MAX_HELD / 2 {
            self.half_full = time;
        }
        let ticks = erspan.and_then(|erspan| Some(erspan.stamp?.0));
        let mut frame = HeldPacket {
            packet,
            time,
            lost_since: is_lost.then_some(time),
            arrival: time,
            taken: ticks.map_or(SignedMicros::ZERO, |_| self.correction.taken_at(time)),
            turn: self.turns,
            number: 0,
            ticks,
            slack: if ticks.is_some() { Slack { earlier: HOLD, later: HOLD } } else { slack },
            is_restamped: false,
        };
        let Some(erspan) = erspan else { return self.others.add_last(frame) };
        self.released.get_or_insert(time.saturating_sub(HOLD));
        self.last_mirrored = time;
        let counters = self.sessions.entry(erspan.session).or_default();
        let mut nearest = None;
        for (at, counter) in counters.iter().enumerate() {
            let own = counter.distance(erspan.number, &frame).map(|distance| (distance, at));
            nearest = nearest.into_iter().chain(own).min();
        }
        if let Some((_, at)) = nearest {
            return counters[at].insert(erspan, frame);
        }
        // The switch may have started over, or many frames may be missing.
        let last = counters.iter().map(|counter| counter.last).max();
        frame.lost_since = last.filter(|&last| last >= self.forgotten).or(frame.lost_since);
        if counters.len() == MAX_COUNTERS {
            counters.retain(|counter| !counter.held.is_empty());
        }
        match counters.len() {
            MAX_COUNTERS => self.others.add_last(frame),
            _ => counters.push_mut(Counter::new(erspan.number)).insert(erspan, frame),
        }
    }

    /// Which frames have waited long enough at `now`.
    #[inline(always)]
    pub fn due(&self, now: CaptureTime) -> Option<Due> {
        let released = self.released?;
        match () {
            _ if now.saturating_since(self.last_mirrored) >= HOLD => Some(Due::All),
            _ if self.held >= MAX_HELD => {
                Some(Due::Before { time: self.half_full.saturating_add(MICROSECOND), now })
            }
            _ if now.saturating_since(released) >= HOLD + ROUND => {
                Some(Due::Before { time: now - HOLD, now })
            }
            _ => None,
        }
    }

    /// Gives them to `each` in time order. Returns the spans in which a switch's clock may have stepped.
    pub fn release(&mut self, due: Due, mut each: impl FnMut(&HeldPacket)) -> Vec<Range<CaptureTime>> {
        let (before, now) = match due {
            Due::All => (CaptureTime::MAX, CaptureTime::ZERO),
            Due::Before { time, now } => (time, now),
        };
        let mut counters = Vec::from_iter(self.sessions.values_mut().flatten().chain([&mut self.others]));
        let steps = Vec::from_iter(counters.iter_mut().filter_map(|counter| counter.set_times()));
        let firsts =
            counters.iter().zip(0..).filter_map(|(counter, at)| Some(Reverse((counter.first(before)?, at))));
        let mut firsts = BinaryHeap::<Reverse<(_, usize)>>::from_iter(firsts);
        while let Some(mut earliest) = firsts.peek_mut() {
            let Reverse((first, at)) = &mut *earliest;
            counters[*at].release_first(&mut each);
            self.held -= 1;
            match counters[*at].first(before) {
                Some(next) => *first = next,
                None => _ = PeekMut::pop(earliest),
            }
        }
        counters
            .iter_mut()
            .filter(|counter| counter.held.is_empty())
            .for_each(|counter| counter.held.shrink_to_fit());
        if self.sessions.len() > MAX_SESSIONS {
            self.sessions.retain(|_, counters| counters.iter().any(|counter| !counter.held.is_empty()));
        }
        self.released = self.released.max(Some(before)).filter(|_| !matches!(due, Due::All));
        self.half_full = now;
        steps
    }

    /// The first frame that has left of each new counter, and whether that is its session's first.
    pub fn take_first_frames(&mut self) -> Vec<(NumberedFrame, bool)> {
        let mut frames = Vec::new();
        for (&session, counters) in &mut self.sessions {
            for (place, numbers) in
                counters.iter_mut().filter_map(|counter| counter.numbers.as_mut()).enumerate()
            {
                frames.extend(numbers.first.take().map(|first| (numbered(session, first), place == 0)));
            }
        }
        frames
    }

    /// The last one of each counter that has not been forgotten.
    pub fn last_frames(&self) -> impl Iterator<Item = NumberedFrame> {
        self.sessions.iter().flat_map(|(&session, counters)| {
            let numbers = counters
                .iter()
                .filter(|counter| counter.last >= self.forgotten)
                .filter_map(|counter| counter.numbers);
            numbers.filter_map(move |numbers| Some(numbered(session, numbers.released?)))
        })
    }
}

fn numbered(session: MirrorSession, (number, time): (i64, CaptureTime)) -> NumberedFrame {
    NumberedFrame { session, number: number as u32, time }
}

/// The frames that one counter of a switch has numbered, or frames without numbers.
#[derive(Default)]
struct Counter {
    /// In the order of their numbers.
    held: VecDeque<HeldPacket>,
    numbers: Option<MirrorNumbers>,
    clock: Option<SwitchClock>,
    last: CaptureTime,
    /// A frame that waits may have a switch's timestamp, or have come out of turn. Otherwise each keeps its own time.
    needs_times: bool,
    has_released: bool,
}

#[derive(Clone, Copy)]
struct MirrorNumbers {
    highest: i64,
    /// Switches that do not count leave the field constant.
    has_moved: bool,
    /// The number and time of the last frame that has left.
    released: Option<(i64, CaptureTime)>,
    /// Those of the first, until they are taken.
    first: Option<(i64, CaptureTime)>,
}

impl MirrorNumbers {
    fn unwrapped(&self, number: u32) -> i64 {
        self.highest + i64::from(number.wrapping_sub(self.highest as u32) as i32)
    }
}

impl Counter {
    fn new(number: Option<u32>) -> Counter {
        let numbers = number.map(|number| MirrorNumbers {
            highest: number.into(),
            has_moved: false,
            released: None,
            first: None,
        });
        Counter { numbers, ..Counter::default() }
    }

    /// How far a frame's number is from the highest. `None` if this counter cannot have given it.
    #[inline(always)]
    fn distance(&self, number: Option<u32>, frame: &HeldPacket) -> Option<u64> {
        let Some((numbers, number)) = self.numbers.zip(number) else {
            return (self.numbers.is_none() && number.is_none()).then_some(0);
        };
        let number = numbers.unwrapped(number);
        let distance = number.abs_diff(numbers.highest);
        // The network may deliver a frame twice.
        let content = |frame: &HeldPacket| {
            frame.packet.map(|packet| (packet.flow, packet.identity().seq(), packet.identity().ack))
        };
        let is_free = || match self.held.binary_search_by_key(&number, |held| held.number) {
            Ok(at) => content(&self.held[at]) == content(frame),
            Err(_) => numbers.released.is_none_or(|(released, _)| released < number),
        };
        let fits = number > numbers.highest || (distance == 0 && !numbers.has_moved) || is_free();
        (fits && distance < MAX_LEAP).then_some(distance)
    }

    #[inline(always)]
    fn insert(&mut self, erspan: Erspan, mut frame: HeldPacket) {
        self.last = frame.arrival;
        if let Some(((_, granularity), reading)) = erspan.stamp.zip(frame.reading()) {
            self.clock.take_if(|clock| clock.granularity != granularity);
            self.clock.get_or_insert_with(|| SwitchClock::new(granularity, reading)).compare(reading);
        }
        if let Some((numbers, number)) = self.numbers.as_mut().zip(erspan.number) {
            frame.number = numbers.unwrapped(number);
            numbers.has_moved |= frame.number != numbers.highest;
            numbers.highest = numbers.highest.max(frame.number);
        }
        match self.held.back() {
            Some(last) if last.number > frame.number => {
                self.held.insert(self.held.partition_point(|held| held.number <= frame.number), frame);
                self.needs_times = true;
            }
            _ => self.add_last(frame),
        }
    }

    #[inline(always)]
    fn add_last(&mut self, frame: HeldPacket) {
        self.needs_times |=
            frame.ticks.is_some() || self.held.back().is_some_and(|last| last.arrival > frame.arrival);
        prefetch_later(self.held.push_back_mut(frame));
    }

    /// Gives each frame its time by all that has arrived so far, and leaves them in time order. Returns a span across which
    /// times cannot be compared.
    fn set_times(&mut self) -> Option<Range<CaptureTime>> {
        if !self.needs_times {
            return None;
        }
        let readings = self.held.iter().filter_map(HeldPacket::reading);
        let delays = self.clock.as_mut().and_then(|clock| clock.calibrate(readings, HOLD));
        let precision = delays.as_ref().map_or(Micros::ZERO, |delays| delays.precision());
        let is_numbered = self.numbers.is_some_and(|numbers| numbers.has_moved);
        let mut next = (CaptureTime::MAX, u64::MAX);
        for frame in self.held.iter_mut().rev() {
            let delay = delays
                .as_ref()
                .zip(frame.reading())
                .map_or(Micros::ZERO, |(delays, reading)| delays.of(reading));
            frame.is_restamped = delay > HOLD;
            frame.time = frame.arrival.saturating_sub(if frame.is_restamped { Micros::ZERO } else { delay });
            if is_numbered {
                // It passed the switch before its successor did, but nothing tells how long before.
                frame.is_restamped |= frame.time.saturating_since(next.0) > precision;
                next = next.min((frame.time, frame.turn));
                (frame.time, frame.turn) = next;
            }
        }
        if !is_numbered {
            self.held.make_contiguous().sort_by_key(|frame| (frame.time, frame.turn));
        }
        self.needs_times = self.held.iter().any(|frame| frame.ticks.is_some() || frame.time != frame.arrival);
        // Until a frame has left, the fastest is still being looked for.
        let leap = self.clock.as_mut()?.leap.take().filter(|_| self.has_released)?;
        let first = self.held.front()?;
        Some(match leap {
            Leap::Down => first.time..self.last,
            Leap::Up { by, arrival } => {
                arrival.saturating_add_signed(-first.taken).saturating_sub(by)..self.last
            }
        })
    }

    /// The time and turn of its first frame, if that is from `before` a time.
    #[inline(always)]
    fn first(&self, before: CaptureTime) -> Option<(CaptureTime, u64)> {
        let first = self.held.front().filter(|frame| frame.time < before || before == CaptureTime::MAX)?;
        Some((first.time, first.turn))
    }

    #[inline(always)]
    fn release_first(&mut self, each: impl FnOnce(&HeldPacket)) {
        let frame = &mut self.held[0];
        prefetch_later(frame);
        if let Some(numbers) = &mut self.numbers {
            match numbers.released.replace((frame.number, frame.time)) {
                Some((last, last_time)) if frame.number > last + 1 => frame.lost_since = Some(last_time),
                Some(_) => {}
                None => numbers.first = numbers.released,
            }
        }
        if let Some(packet) = frame.packet.as_mut().filter(|_| frame.is_restamped) {
            packet.row.mark_restamped();
        }
        each(frame);
        self.has_released = true;
        self.held.pop_front();
    }
}

/// The frames that wait do not fit the processor's cache.
#[inline(always)]
fn prefetch_later(frame: &HeldPacket) {
    prefetch_bytes(std::ptr::from_ref(frame).wrapping_add(16).cast(), size_of::<HeldPacket>());
}
