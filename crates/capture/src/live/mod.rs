//! Live capture from a Linux network interface.

#![allow(unsafe_code, reason = "packet sockets and their memory-mapped rings")]

mod filter;
mod handlers;
mod host_addresses;
mod job;
mod link;
mod losses;
mod members;
mod merge;
mod ring;
mod round;
mod scan;
mod slot;
mod socket;
mod ties;
mod witness;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crosstap_packet::{Frame, link_type};
use crosstap_timing::{CaptureTime, Micros};

use self::handlers::Handlers;
pub use self::host_addresses::HostAddresses;
pub use self::job::PollJob;
use self::job::{RunAll, run_with};
use self::link::{Counters, Links};
use self::losses::Losses;
use self::members::Members;
use self::merge::RingMerge;
use self::ring::Ring;
pub use self::round::PollRound;
use self::round::{RingFrames, WaitingFrame};
use self::scan::{RingScan, ScanFindings};
pub use self::socket::ArrivalStamps;
use self::socket::Socket;
use self::witness::Witness;
use crate::{CaptureError, CaptureFault};

/// Rings are read on a schedule. poll(2) cannot do it: a ring stays readable while the reader holds a slot.
const ROUND: Duration = Duration::from_millis(5);
/// How long a frame may take from its timestamp to its ring, and still be put in order.
const IN_FLIGHT_NS: u64 = 20_000_000;
/// ixgbe, like other drivers, fetches its card's drop counters every 2 s, and its timer may be late.
const CARD_COUNTER_DELAY: Micros = Micros::from_millis(2_500);
/// A round takes at most so many of a ring's frames, so that the kernel gets the first of a backlog back early.
const ROUND_FRAMES: usize = 32_768;
/// A ring that has been read this far ahead of another gives few frames a round, since they would only wait.
/// That happens once a full ring has spilled into it.
const FAR_AHEAD_NS: u64 = 100_000_000;

#[derive(Clone, Copy, Debug)]
pub struct InterfaceOptions {
    /// How many rings the kernel spreads the frames over.
    pub rings: usize,
    /// Kernel memory for all rings together. It decides how long a pause of the reader loses nothing.
    pub buffer_bytes: usize,
}

impl Default for InterfaceOptions {
    fn default() -> InterfaceOptions {
        InterfaceOptions { rings: 4, buffer_bytes: 1 << 30 }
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
    index: i32,
    link_type: u16,
    rings: Vec<Ring>,
    links: Links,
    /// As they were last read.
    counters: Counters,
    is_card: bool,
    members: Members,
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
    last_round: Instant,
    last_round_ns: u64,
    was_up: bool,
    removed_ns: Option<u64>,
}

impl Interface {
    pub fn open(name: &str, options: InterfaceOptions) -> Result<Interface, CaptureError> {
        Interface::start(name, options).map_err(|fault| CaptureError { name: name.to_owned(), fault })
    }

    fn start(name: &str, options: InterfaceOptions) -> Result<Interface, CaptureFault> {
        let ring_bytes = options.buffer_bytes.checked_div(options.rings).unwrap_or(0);
        if options.rings > 64 || !(1 << 20..=2 << 30).contains(&ring_bytes) {
            return Err(CaptureFault::RingSize);
        }
        let index = socket::interface_index(name).ok_or(CaptureFault::NoSuchInterface)?;
        Socket::new(true).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => CaptureFault::NotPermitted,
            _ => CaptureFault::Io(error),
        })?;
        let mut links = Links::new()?;
        let link = links.get(index)?.ok_or(CaptureFault::NoSuchInterface)?;
        if !link.is_enabled {
            return Err(CaptureFault::InterfaceDown);
        }
        if (libc::ARPHRD_IEEE80211..=libc::ARPHRD_IEEE80211_RADIOTAP).contains(&link.hardware) {
            return Err(CaptureFault::Wireless);
        }
        let is_ethernet = matches!(link.hardware, libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK);
        // Only a socket with link headers is told of merged frames, and a tun device has no headers to keep.
        let link_headers = is_ethernet || link.hardware == libc::ARPHRD_NONE;
        let (link_type, program) = if is_ethernet {
            (link_type::ETHERNET, filter::ETHERNET)
        } else {
            (link_type::RAW, filter::RAW_IP)
        };
        let (mut rings, mut group) = (Vec::new(), None);
        for _ in 0..options.rings {
            let ring = Ring::new(Socket::new(link_headers)?, ring_bytes, filter::OTHER_BYTES)?;
            // Between binding and joining the group, a socket would get its own copy of every frame.
            ring.socket.set_filter(filter::NOTHING)?;
            ring.socket.bind(index, libc::ETH_P_ALL as u16)?;
            group = Some(ring.socket.join_fanout(group)?);
            rings.push(ring);
        }
        rings[0].socket.set_promiscuous(index)?;
        let opening_ns = wall_clock_ns();
        rings.iter().try_for_each(|ring| ring.socket.set_filter(program))?;
        // Until now, the kernel counted as dropped every frame of a protocol that the host does not speak.
        let link = links.get(index)?.ok_or(CaptureFault::NoSuchInterface)?;
        Ok(Interface {
            name: name.to_owned(),
            index,
            link_type,
            rings,
            links,
            counters: link.counters,
            is_card: link.is_card,
            members: Members::default(),
            handlers: Handlers::default(),
            losses: Losses::default(),
            witness: None,
            waiting: RingMerge::new(options.rings),
            given: VecDeque::new(),
            started: CaptureTime::from_micros(wall_clock_ns() / 1000 + 1),
            watermark_ns: opening_ns,
            last_round: Instant::now(),
            last_round_ns: opening_ns,
            was_up: link.has_carrier,
            removed_ns: None,
        })
    }

    /// The time from which every frame is either captured or in a gap.
    pub fn started(&self) -> CaptureTime {
        self.started
    }

    /// How long after a loss the interface may report it.
    pub fn counter_delay(&self) -> Micros {
        if self.is_card { CARD_COUNTER_DELAY } else { Micros::ZERO }
    }

    /// Says whether frames that come without a timestamp need a [bound](crosstap_packet::FrameNotes::stamp_bound_us).
    /// The kernel then copies each frame once more. A card's frames all have a timestamp.
    pub fn set_bounds_stamps(&mut self, bounds_stamps: bool) -> io::Result<()> {
        if !bounds_stamps {
            self.witness = None;
        } else if self.witness.is_none() && !self.is_card {
            self.witness = Some(Witness::open(self.index)?);
        }
        Ok(())
    }

    /// Waits at most 5 ms and returns the next round, whose watermark moves on a quiet interface too.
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
        if !self.rings.iter().any(|ring| ring.has_backlog) {
            std::thread::sleep(ROUND.saturating_sub(self.last_round.elapsed()));
        }
        self.last_round = Instant::now();

        // The clock is read first: the counters then tell of every loss before the watermark.
        let now_ns = wall_clock_ns();
        let (dropped, is_up) =
            self.check_link(now_ns).map_err(|fault| CaptureError { name: self.name.clone(), fault })?;
        let (lost, moved) = self.collect(now_ns, &run_all);
        let dropped = dropped + lost;
        self.waiting.take_before(self.watermark_ns, &mut list, &run_all);
        // SAFETY: the ring has found the frame, and holds its slot until this round is dropped.
        let data = |frame: &WaitingFrame| unsafe {
            self.rings[usize::from(frame.ring)].memory.bytes(frame.offset, frame.len.into())
        };
        ties::order_pieces(&mut list, |parser, frame| {
            let (link_type, wire_len) = (self.link_type, frame.wire_len);
            parser.parse(&Frame { time: CaptureTime::ZERO, link_type, wire_len, data: data(frame) }).ok()
        });
        if let Some(witness) = &self.witness {
            for frame in list.iter_mut().filter(|frame| frame.notes.has_own_stamp) {
                frame.notes.stamp_bound_us = witness.bound_us(data(frame), frame.time_ns);
            }
        }
        let watermark = CaptureTime::from_micros(self.watermark_ns.saturating_sub(1) / 1000);
        let has_lro = self.rings[0].socket.has_lro(self.index);
        let is_inexact = has_lro && list.iter().any(|frame| frame.notes.segment_len.is_some());
        let is_gap = dropped > 0 || !is_up || !self.was_up || is_inexact;
        let gap_until = is_gap.then(|| CaptureTime::from_micros(wall_clock_ns() / 1000 + 1));
        self.was_up = is_up;
        let rings = self.rings.iter().map(|ring| Arc::clone(&ring.memory)).collect();
        let frames = Arc::new(RingFrames { list, rings, link_type: self.link_type });
        self.given.push_back((Arc::clone(&frames), self.watermark_ns));
        let is_jammed = self.rings.iter().any(Ring::is_jammed);
        Ok(PollRound { gap_until, dropped, is_up, has_lro, is_jammed, moved, frames, watermark })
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
        list
    }

    /// The frames known to be lost since the last round, and whether the interface stayed up.
    fn check_link(&mut self, now_ns: u64) -> Result<(u64, bool), CaptureFault> {
        if self.removed_ns.is_some_and(|removed_ns| removed_ns <= self.watermark_ns) {
            return Err(CaptureFault::InterfaceRemoved);
        }
        let dropped: u64 = self.rings.iter_mut().map(Ring::take_drops).sum::<io::Result<_>>()?;
        let had_outage = self.rings[0].socket.take_outage()?;
        // A removal unbinds the sockets, even if an interface has the same index again by now.
        let is_bound = self.rings[0].socket.bound_index()? == self.index;
        let Some(link) = self.links.get(self.index)?.filter(|_| is_bound) else {
            self.removed_ns.get_or_insert(now_ns);
            return Ok((dropped, false));
        };
        // The interface may be removed just now, and the next round will show that.
        self.handlers.bind(self.index).or_else(|error| match error.raw_os_error() {
            Some(libc::ENODEV) => Ok(()),
            _ => Err(error),
        })?;
        // A driver may reset its counters, which comes with an outage.
        let (before, now) = (std::mem::replace(&mut self.counters, link.counters), link.counters);
        self.losses.handle_reading(now.dropped.saturating_sub(before.dropped), now_ns, wall_clock_ns());
        let has_members = !link.is_bundle || self.members.have_stayed_up(&mut self.links, self.index)?;
        let is_up =
            has_members && !had_outage && link.has_carrier && now.carrier_changes == before.carrier_changes;
        Ok((dropped + now.missed.saturating_sub(before.missed), is_up))
    }

    /// Merges the rings' new frames into `waiting`, and moves the watermark over those that are due.
    /// Returns how many frames turned out to be lost, and the furthest that one was moved in time.
    fn collect(&mut self, now_ns: u64, run_all: &RunAll) -> (u64, Micros) {
        // A frame that comes after its time has passed, or from the future, is due at once.
        let stand_in_ns = self.watermark_ns.saturating_sub(1);
        let has_stepped_back = now_ns < self.last_round_ns;
        let backlogs = self.rings.iter().filter(|ring| ring.has_backlog);
        let far_ns = backlogs.map(|ring| ring.covered_ns + FAR_AHEAD_NS).min().unwrap_or(u64::MAX);
        let mut scans = Vec::new();
        for (index, (ring, queue)) in (0..).zip(self.rings.iter_mut().zip(self.waiting.queues())) {
            let most_frames = match () {
                _ if has_stepped_back => usize::MAX,
                _ if ring.covered_ns > far_ns => ROUND_FRAMES / 128,
                _ => ROUND_FRAMES,
            };
            scans.push(RingScan {
                ring,
                queue,
                handlers: &self.handlers,
                index,
                link_type: self.link_type,
                now_ns,
                stand_in_ns,
                most_frames,
                findings: ScanFindings::default(),
            });
        }
        run_with(run_all, &mut scans);
        let (mut covered_ns, mut lost, mut moved_ns) = (now_ns, 0, 0);
        for findings in Vec::from_iter(scans.into_iter().map(|scan| scan.findings)) {
            covered_ns = covered_ns.min(findings.covered_ns);
            lost += findings.lost;
            moved_ns = moved_ns.max(findings.moved_ns);
            for (protocol, stamp_ns) in findings.unhandled {
                self.handlers.add(protocol);
                self.losses.handle_unhandled(stamp_ns);
            }
        }
        if let Some(witness) = &mut self.witness {
            covered_ns = covered_ns.min(witness.collect(self.watermark_ns, now_ns));
        }
        lost += self.losses.settle(if has_stepped_back { u64::MAX } else { covered_ns });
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

/// The clock that the kernel stamps frames with.
fn wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}
