//! Live capture from a Linux network interface.

#![allow(unsafe_code, reason = "packet sockets and their memory-mapped rings")]

mod below;
mod bpf;
mod cards;
mod clock;
mod ethtool;
mod filter;
mod handlers;
mod host_addresses;
mod job;
mod link;
mod losses;
mod mapping;
mod members;
mod merge;
mod offload;
mod open;
mod pace;
mod path;
mod ring;
mod round;
mod scan;
mod slot;
mod socket;
mod ties;
mod witness;
mod xdp;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, Micros};

use self::below::{Below, unless_removed};
use self::cards::Cards;
use self::clock::{IN_FLIGHT_NS, wall_clock_ns};
use self::handlers::Handlers;
pub use self::host_addresses::HostAddresses;
pub use self::job::PollJob;
use self::job::{RunAll, as_jobs};
use self::link::{Counters, LinkId, Links};
use self::losses::Losses;
use self::mapping::Mapping;
use self::members::Members;
use self::merge::RingMerge;
use self::offload::{MERGED_BYTES, SegmentSizes};
use self::pace::Pace;
pub use self::path::{CapturePath, NoXdp};
use self::ring::Ring;
pub use self::round::PollRound;
use self::round::{RingFrames, WaitingFrame};
use self::scan::{FrameRing, Progress, RingScan, ScanTerms, hides_tunnelled_frames};
pub use self::socket::ArrivalStamps;
use self::witness::Witness;
use self::xdp::Xdp;
use crate::{CaptureError, CaptureFault};

/// ixgbe, like other drivers, fetches its card's drop counters every 2 s, and its timer may be late.
const CARD_COUNTER_DELAY: Micros = Micros::from_millis(2_500);

#[derive(Clone, Copy, Debug)]
pub struct InterfaceOptions {
    pub path: CapturePath,
    /// How many packet rings the kernel spreads the frames over.
    pub rings: usize,
    /// Kernel memory for all rings together. It decides how long a pause of the reader loses nothing.
    pub buffer_bytes: usize,
}

impl Default for InterfaceOptions {
    fn default() -> InterfaceOptions {
        InterfaceOptions { path: CapturePath::Auto, rings: 4, buffer_bytes: 1 << 30 }
    }
}

/// An interface in promiscuous mode, whose frames' headers come out in time order.
///
/// ```no_run
/// # use crosstap_capture::{Interface, InterfaceOptions};
/// let mut interface = Interface::open("eth1", InterfaceOptions::default())?;
/// loop {
///     let round = interface.poll()?;
///     if let Some(until_us) = round.gap_until { /* first declare the gap */ }
///     for (frame, notes) in round.frames() { /* then parse */ }
///     /* then advance to round.watermark */
/// }
/// # Ok::<(), crosstap_capture::CaptureError>(())
/// ```
pub struct Interface {
    name: String,
    options: InterfaceOptions,
    index: i32,
    link_type: u16,
    /// Beside XDP, they have only what the host sends.
    rings: Vec<Ring>,
    xdp: Result<Xdp, NoXdp>,
    /// Each ring's, and then XDP's.
    memories: Arc<[Arc<Mapping>]>,
    /// The XDP program that the interface had at the last round.
    xdp_program: Option<u32>,
    /// Whether the agents that were there at the start stamp frames in XDP, and so earlier than these rings.
    is_beside_xdp: bool,
    bounds_stamps: bool,
    /// Whether no other capture ran at the last round.
    is_alone: bool,
    /// How many frames a veth's other end has failed to send. With XDP, only that end counts a full queue.
    peer_unsent: Option<u64>,
    links: Links,
    /// As they were last read.
    counters: Counters,
    is_card: bool,
    below: Below,
    cards: Cards,
    members: Members,
    segment_sizes: SegmentSizes,
    /// How many of the waiting frames are merged ones.
    waiting_merged: usize,
    handlers: Handlers,
    losses: Losses,
    witness: Option<Witness>,
    /// The frames in held slots that have yet to be given out.
    waiting: RingMerge,
    /// Those of the rounds that may still be in use, each with its watermark.
    given: VecDeque<(Arc<RingFrames>, u64)>,
    started: CaptureTime,
    /// Every frame before this time has been given out.
    watermark_ns: u64,
    pace: Pace,
    last_round_ns: u64,
    was_up: bool,
    /// When it was found that no more frames can come, and why.
    end: Option<(u64, fn() -> CaptureFault)>,
}

impl Interface {
    /// The time from which every frame is either captured or in a gap.
    pub fn started(&self) -> CaptureTime {
        self.started
    }

    /// Why it reads the packet rings. `None` if it captures through XDP.
    pub fn why_no_xdp(&self) -> Option<&NoXdp> {
        self.xdp.as_ref().err()
    }

    /// Whether XDP lets all frames go up the host's stack, since something else wants them.
    pub fn is_shared(&self) -> bool {
        self.xdp.as_ref().is_ok_and(Xdp::is_shared)
    }

    /// Whether the capture that kept this one from XDP has gone, so that it could be [reopened](Self::reopen).
    pub fn could_take_xdp(&self) -> bool {
        self.is_alone && self.xdp_program.is_none() && self.why_no_xdp().is_some_and(NoXdp::may_pass)
    }

    /// Whether frames reach the port without passing XDP. They count as dropped until it is [reopened](Self::reopen).
    pub fn needs_rings(&self) -> bool {
        self.xdp.as_ref().is_ok_and(Xdp::is_bypassed)
    }

    /// Whether its card drops frames with an 802.1ad tag, because it strips 802.1Q tags. With `CAP_NET_ADMIN`, that has
    /// been turned off.
    pub fn drops_service_tags(&self) -> bool {
        self.cards.drop_service_tags()
    }

    /// How long after a loss the interface may report it.
    pub fn counter_delay(&self) -> Micros {
        if self.is_card || self.below.has_card() { CARD_COUNTER_DELAY } else { Micros::ZERO }
    }

    /// Says whether frames that come without a timestamp need a [bound](crosstap_packet::FrameNotes::stamp_bound_us).
    /// The kernel then copies each frame once more. A card's frames all have a timestamp.
    pub fn set_bounds_stamps(&mut self, bounds_stamps: bool) -> io::Result<()> {
        self.bounds_stamps = bounds_stamps;
        if !bounds_stamps {
            self.witness = None;
        } else if self.witness.is_none() && !self.is_card && self.xdp.is_err() && !self.is_beside_xdp {
            self.witness = Some(Witness::open(self.index)?);
        }
        Ok(())
    }

    /// Waits at most 100 ms and returns the next round, whose watermark moves on a quiet interface too.
    /// A removed interface gives its remaining frames, then [`CaptureFault::InterfaceRemoved`].
    /// Earlier rounds may still be in use, but the rings have that much less room until they are dropped.
    pub fn poll(&mut self) -> Result<PollRound, CaptureError> {
        self.poll_with(|jobs| jobs.iter_mut().for_each(|job| job.run()))
    }

    /// The same, but `run_all` must run each job once. It may do so in any order, and on any threads.
    pub fn poll_with(
        &mut self,
        run_all: impl Fn(&mut [&mut dyn PollJob]),
    ) -> Result<PollRound, CaptureError> {
        let mut list = self.release();
        let has_backlog = self.progress().any(|progress| progress.has_backlog);
        self.pace.begin_round(has_backlog, |time| match &self.xdp {
            Ok(xdp) => _ = xdp.alarm.sleep(time),
            Err(_) => std::thread::sleep(time),
        });

        // The clock is read first: the counters then tell of every loss before the watermark.
        let now_ns = wall_clock_ns();
        let (dropped, is_up) =
            self.check_link(now_ns).map_err(|fault| CaptureError { name: self.name.clone(), fault })?;
        let given_ns = self.watermark_ns;
        let (lost, moved) = self.collect(now_ns, &run_all);
        let mut dropped = dropped + lost;
        self.xdp.iter_mut().filter(|_| dropped > 0).for_each(Xdp::handle_loss);
        self.waiting.take_before(self.watermark_ns, &mut list, &run_all);
        let is_rushed = self.pace.end_round(list.len());
        self.segment_sizes.collect(given_ns, wall_clock_ns);
        // SAFETY: the ring has found the frame, and holds its slot until this round is dropped.
        let data = |frame: &WaitingFrame| unsafe {
            self.memories[usize::from(frame.ring)].bytes(frame.offset, frame.len.into())
        };
        let merged = list.iter_mut().filter(|frame| frame.is_merged);
        for frame in merged.take(self.waiting_merged) {
            let (link_type, wire_len, data) = (self.link_type, frame.wire_len, data(frame));
            let found = Frame { time: CaptureTime::ZERO, link_type, wire_len, data };
            let is_plain = u32::from(frame.len) == MERGED_BYTES[0] && wire_len > MERGED_BYTES[0] + 1;
            let size = self.segment_sizes.of(data, wire_len);
            frame.notes.segment_len = size.filter(|&size| is_plain || !hides_tunnelled_frames(&found, size));
            dropped += u64::from(frame.notes.segment_len.is_none());
            self.waiting_merged -= 1;
        }
        if self.rings.len() > 1 {
            ties::order_pieces(&mut list, |parser, frame| {
                let (link_type, wire_len) = (self.link_type, frame.wire_len);
                parser.parse(&Frame { time: CaptureTime::ZERO, link_type, wire_len, data: data(frame) }).ok()
            });
        }
        if let Some(witness) = &self.witness {
            for frame in list.iter_mut().filter(|frame| frame.notes.has_own_stamp) {
                frame.notes.stamp_bound_us = witness.bound_us(data(frame), frame.time_ns);
            }
        }
        if self.is_beside_xdp && self.bounds_stamps {
            list.iter_mut().for_each(|frame| frame.notes.has_own_stamp |= !frame.notes.is_sent);
        }
        let watermark = CaptureTime::from_micros(self.watermark_ns.saturating_sub(1) / 1000);
        // XDP gets no merged frames: a driver refuses LRO beside it, or turns that off.
        let has_lro = self.xdp.is_err()
            && self
                .below
                .cards()
                .chain([self.index])
                .any(|index| self.cards.ethtool.has_flag(index, ethtool::MERGES));
        let is_inexact = has_lro && list.iter().any(|frame| frame.notes.segment_len.is_some());
        let is_gap = dropped > 0 || !is_up || !self.was_up || is_inexact;
        let gap_until = is_gap.then(|| CaptureTime::from_micros(wall_clock_ns() / 1000 + 1));
        self.was_up = is_up;
        let rings = Arc::clone(&self.memories);
        let frames = Arc::new(RingFrames { list, rings, link_type: self.link_type });
        self.given.push_back((Arc::clone(&frames), self.watermark_ns));
        Ok(PollRound { gap_until, dropped, is_up, has_lro, is_rushed, moved, frames, watermark })
    }

    /// Gives the kernel the slots of the rounds that have been dropped. Returns one's list, for its memory.
    fn release(&mut self) -> Vec<WaitingFrame> {
        let (mut list, mut unused_ns) = (Vec::new(), 0);
        while let Some((frames, watermark_ns)) = self.given.front_mut()
            && let Some(frames) = Arc::get_mut(frames)
        {
            (list, unused_ns) = (std::mem::take(&mut frames.list), *watermark_ns);
            self.given.pop_front();
        }
        // The next round's restamped frames lie just before that watermark.
        let first = self.given.iter().find_map(|(frames, _)| frames.list.first());
        let unused_ns = first.map_or(unused_ns, |first| first.time_ns.min(unused_ns));
        self.rings.iter_mut().for_each(|ring| ring.release_before(unused_ns));
        self.xdp.iter_mut().flat_map(|xdp| &mut xdp.lanes).for_each(|lane| lane.release_before(unused_ns));
        list
    }

    fn progress(&self) -> impl Iterator<Item = Progress> {
        let lanes = self.xdp.iter().flat_map(|xdp| &xdp.lanes);
        self.rings.iter().map(Ring::progress).chain(lanes.map(FrameRing::progress))
    }

    /// The frames known to be lost since the last round, and whether the interface stayed up.
    fn check_link(&mut self, now_ns: u64) -> Result<(u64, bool), CaptureFault> {
        if let Some((_, fault)) = self.end.filter(|&(end_ns, _)| end_ns <= self.watermark_ns) {
            return Err(fault());
        }
        let (mut dropped, is_doubtful) = self.xdp.as_mut().map_or((0, false), |xdp| xdp.look(now_ns));
        // That makes this round a gap.
        self.was_up &= !is_doubtful;
        dropped +=
            self.rings.iter().map(|ring| ring.socket.take_drops().map(u64::from)).sum::<io::Result<u64>>()?;
        let had_outage = self.rings[0].socket.take_outage()?;
        // A removal unbinds the sockets, even if an interface has the same index again by now.
        let is_bound = self.rings[0].socket.bound_index()? == self.index;
        let Some(link) = self.links.get(LinkId::here(self.index))?.filter(|_| is_bound) else {
            self.end.get_or_insert((now_ns, || CaptureFault::InterfaceRemoved));
            return Ok((dropped, false));
        };
        unless_removed(self.handlers.bind(self.index))?;
        self.is_alone = link.captures == 1;
        let below = self.below.read(&mut self.links, &link)?;
        let cards = self.cards.read(&link, &below.members);
        self.was_up &= cards.failure.is_none();
        // A driver may reset its counters, which comes with an outage.
        let (before, now) = (std::mem::replace(&mut self.counters, link.counters), link.counters);
        let mut unsent = 0;
        if let Some(earlier) = &mut self.peer_unsent
            && let Some(total) = self.links.unsent_by_peer(&link)?
        {
            unsent = total.saturating_sub(std::mem::replace(earlier, total));
        }
        // Both ends of a veth count a frame that is too long.
        self.losses.handle_reading(
            now.dropped.saturating_sub(before.dropped + unsent) + below.dropped,
            now_ns,
            wall_clock_ns(),
        );
        (0..below.unhandled).for_each(|_| self.losses.handle_unhandled(now_ns));
        let has_members = self.members.have_stayed_up(&below.members);
        let has_changed = std::mem::replace(&mut self.xdp_program, link.xdp_program) != link.xdp_program;
        if self.xdp.is_ok() && (has_changed || link.xdp_program.is_none()) {
            self.end.get_or_insert((now_ns, || CaptureFault::XdpDetached));
        }
        // A card restarts its queues when it gains or loses a program. A veth empties its own when it loses one.
        let has_restarted = has_changed && (self.is_card || link.xdp_program.is_none());
        let has_stayed = now.carrier_changes == before.carrier_changes && !has_restarted;
        let is_up = has_members && !had_outage && link.has_carrier && has_stayed && self.end.is_none();
        Ok((dropped + unsent + cards.lost + below.missed + now.missed.saturating_sub(before.missed), is_up))
    }

    /// Merges the rings' new frames into `waiting`, and moves the watermark over those that are due.
    /// Returns how many frames turned out to be lost, and the furthest that one was moved in time.
    fn collect(&mut self, now_ns: u64, run_all: &RunAll) -> (u64, Micros) {
        // A frame that comes after its time has passed, or from the future, is due at once.
        let stand_in_ns = self.watermark_ns.saturating_sub(1);
        let has_stepped_back = now_ns < self.last_round_ns;
        let backlogs = self.progress().filter(|progress| progress.has_backlog);
        let slowest_ns = backlogs.map(|progress| progress.covered_ns).min().unwrap_or(u64::MAX);
        let (handlers, link_type) = (&self.handlers, self.link_type);
        let terms = ScanTerms { handlers, link_type, now_ns, stand_in_ns, has_stepped_back, slowest_ns };
        let (mut queues, pool) = (self.waiting.queues().iter_mut(), self.rings.len() as u8);
        let rings = (0..).zip(self.rings.iter_mut().zip(&mut queues));
        let mut rings =
            Vec::from_iter(rings.map(|(index, (ring, queue))| RingScan::new(ring, queue, index, &terms)));
        let lanes = self.xdp.iter_mut().flat_map(|xdp| &mut xdp.lanes).zip(queues);
        let mut lanes = Vec::from_iter(lanes.map(|(lane, queue)| RingScan::new(lane, queue, pool, &terms)));
        run_all(&mut Vec::from_iter(as_jobs(&mut rings).chain(as_jobs(&mut lanes))));
        let findings =
            rings.into_iter().map(|scan| scan.findings).chain(lanes.into_iter().map(|scan| scan.findings));
        let (mut covered_ns, mut moved_ns) = (now_ns, 0);
        for findings in Vec::from_iter(findings) {
            covered_ns = covered_ns.min(findings.covered_ns);
            self.waiting_merged += findings.merged;
            moved_ns = moved_ns.max(findings.moved_ns);
            for (protocol, stamp_ns) in findings.unhandled {
                self.handlers.add(protocol);
                self.losses.handle_unhandled(stamp_ns);
            }
        }
        if let Some(witness) = &mut self.witness {
            covered_ns = covered_ns.min(witness.collect(self.watermark_ns, now_ns));
        }
        let lost = self.losses.settle(if has_stepped_back { u64::MAX } else { covered_ns });
        let due_ns = match has_stepped_back {
            // The clock has stepped back. Waiting for it to catch up would fill the rings.
            true => self.waiting.latest_ns() + 1,
            false => covered_ns.min(self.losses.unsettled_from_ns()).saturating_sub(IN_FLIGHT_NS),
        };
        self.last_round_ns = now_ns;
        self.watermark_ns = self.watermark_ns.max(due_ns);
        (lost, Micros::from_micros(moved_ns / 1000))
    }
}
