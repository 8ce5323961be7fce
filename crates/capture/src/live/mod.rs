//! Live capture from a Linux network interface.

#![allow(unsafe_code, reason = "packet sockets and their memory-mapped rings")]

mod filter;
mod handlers;
mod link;
mod losses;
mod ring;
mod socket;

use std::io;
use std::num::NonZeroU16;
use std::time::{Duration, Instant, SystemTime};

use crosstap_packet::{Frame, Parser, Skip, link_type};

use self::handlers::Handlers;
use self::link::{Counters, Links};
use self::losses::Losses;
use self::ring::{Merged, Ring};
use self::socket::Socket;
use crate::{CaptureError, Fault};

/// Rings are read on a schedule. poll(2) cannot do it: a ring stays readable while the reader holds a block.
const ROUND: Duration = Duration::from_millis(5);
/// How long a frame may take from its timestamp to its ring, and still be put in order.
const IN_FLIGHT_NS: u64 = 20_000_000;
/// ixgbe, like other drivers, fetches its card's drop counters every 2 s, and its timer may be late.
const CARD_COUNTER_DELAY_US: u64 = 2_500_000;
const PREFETCH_FRAMES: usize = 12;

#[derive(Clone, Copy, Debug)]
pub struct InterfaceOptions {
    /// How many rings the kernel's receiving CPUs are spread over.
    pub rings: usize,
    /// Kernel memory for all rings together. It decides how long a pause of the reader loses nothing.
    pub buffer_bytes: usize,
}

impl Default for InterfaceOptions {
    fn default() -> InterfaceOptions {
        InterfaceOptions { rings: 4, buffer_bytes: 256 << 20 }
    }
}

/// An interface in promiscuous mode, whose frames' headers come out in time order.
///
/// ```no_run
/// # use crosstap_capture::{Interface, InterfaceOptions};
/// let mut interface = Interface::open("eth1", InterfaceOptions::default())?;
/// loop {
///     let round = interface.poll()?;
///     if let Some(until_us) = round.gap_until_us { /* first declare the gap */ }
///     for (frame, restamped, segment_len) in round.frames() { /* then parse */ }
///     /* then advance to round.watermark_us */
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
    handlers: Handlers,
    losses: Losses,
    /// Frames in held blocks, in time order. The first `given` were in the last round.
    waiting: Vec<Waiting>,
    given: usize,
    started_us: u64,
    /// Every frame before this time has been given out.
    watermark_ns: u64,
    last_round: Instant,
    last_round_ns: u64,
    was_up: bool,
    removed_ns: Option<u64>,
}

#[derive(Clone, Copy)]
struct Waiting {
    time_ns: u64,
    offset: u32,
    ring: u8,
    restamped: bool,
    segment_len: Option<NonZeroU16>,
}

/// What an interface has to tell since the last round. Take its parts in the order of its fields.
pub struct Round<'a> {
    /// Frames may be missing between the last round's watermark, less [`Interface::counter_delay_us`], and this time.
    pub gap_until_us: Option<u64>,
    /// Frames that the card, its driver or the rings lost.
    pub dropped: u64,
    /// False while the interface is disabled or has no carrier. That time is a gap too.
    pub is_up: bool,
    /// The card merges segments in a way that cannot be undone (LRO). A round with merged frames is then a gap too.
    pub has_lro: bool,
    frames: &'a [Waiting],
    /// No later round has an earlier frame.
    pub watermark_us: u64,
    interface: &'a Interface,
}

impl<'a> Round<'a> {
    /// The frames in time order, each with whether its time is a stand-in. One that offload has merged
    /// comes with the length to [`split`](crosstap_packet::Packet::split) it by.
    #[inline]
    pub fn frames(&self) -> impl Iterator<Item = (Frame<'a>, bool, Option<NonZeroU16>)> + use<'a> {
        let Interface { rings, link_type, .. } = self.interface;
        let frames = self.frames;
        frames.iter().enumerate().map(move |(index, waiting)| {
            if let Some(later) = frames.get(index + PREFETCH_FRAMES) {
                rings[usize::from(later.ring)].prefetch(later.offset);
            }
            // SAFETY: a block is released only by a `poll` after the one that gave out its last frame.
            let (data, wire_len) = unsafe { rings[usize::from(waiting.ring)].frame(waiting.offset) };
            (
                Frame { time_us: waiting.time_ns / 1000, link_type: *link_type, wire_len, data },
                waiting.restamped,
                waiting.segment_len,
            )
        })
    }
}

impl Interface {
    pub fn open(name: &str, options: InterfaceOptions) -> Result<Interface, CaptureError> {
        Interface::start(name, options).map_err(|fault| CaptureError { name: name.to_owned(), fault })
    }

    fn start(name: &str, options: InterfaceOptions) -> Result<Interface, Fault> {
        let ring_bytes = options.buffer_bytes.checked_div(options.rings).unwrap_or(0);
        if options.rings > 64 || !(1 << 20..=2 << 30).contains(&ring_bytes) {
            return Err(Fault::RingSize);
        }
        let index = socket::interface_index(name).ok_or(Fault::NoSuchInterface)?;
        Socket::new(true).map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => Fault::NotPermitted,
            _ => Fault::Io(error),
        })?;
        let mut links = Links::new()?;
        let link = links.get(index)?.ok_or(Fault::NoSuchInterface)?;
        if !link.is_enabled {
            return Err(Fault::InterfaceDown);
        }
        if (libc::ARPHRD_IEEE80211..=libc::ARPHRD_IEEE80211_RADIOTAP).contains(&link.hardware) {
            return Err(Fault::Wireless);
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
            let ring = Ring::new(Socket::new(link_headers)?, ring_bytes)?;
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
        let link = links.get(index)?.ok_or(Fault::NoSuchInterface)?;
        Ok(Interface {
            name: name.to_owned(),
            index,
            link_type,
            rings,
            links,
            counters: link.counters,
            is_card: link.is_card,
            handlers: Handlers::default(),
            losses: Losses::default(),
            waiting: Vec::new(),
            given: 0,
            started_us: wall_clock_ns() / 1000 + 1,
            watermark_ns: opening_ns,
            last_round: Instant::now(),
            last_round_ns: opening_ns,
            was_up: link.has_carrier,
            removed_ns: None,
        })
    }

    /// The time from which every frame is either captured or in a gap.
    pub fn started_us(&self) -> u64 {
        self.started_us
    }

    /// How long after a loss the interface may report it.
    pub fn counter_delay_us(&self) -> u64 {
        if self.is_card { CARD_COUNTER_DELAY_US } else { 0 }
    }

    /// Waits at most 5 ms and returns the next round, whose watermark moves on a quiet interface too.
    /// A removed interface gives its remaining frames, then [`Fault::InterfaceRemoved`].
    pub fn poll(&mut self) -> Result<Round<'_>, CaptureError> {
        self.waiting.drain(..std::mem::take(&mut self.given));
        self.rings.iter_mut().for_each(|ring| ring.release_before(self.watermark_ns));
        std::thread::sleep(ROUND.saturating_sub(self.last_round.elapsed()));
        self.last_round = Instant::now();

        // The clock is read first: the counters then tell of every loss before the watermark.
        let now_ns = wall_clock_ns();
        let (dropped, is_up) =
            self.check_link(now_ns).map_err(|fault| CaptureError { name: self.name.clone(), fault })?;
        let dropped = dropped + self.collect(now_ns);
        let (frames, watermark_us) =
            (&self.waiting[..self.given], self.watermark_ns.saturating_sub(1) / 1000);
        let has_lro = self.rings[0].socket.has_lro(self.index);
        let is_inexact = has_lro && frames.iter().any(|frame| frame.segment_len.is_some());
        let is_gap = dropped > 0 || !is_up || !self.was_up || is_inexact;
        let gap_until_us = is_gap.then(|| wall_clock_ns() / 1000 + 1);
        self.was_up = is_up;
        Ok(Round { gap_until_us, dropped, is_up, has_lro, frames, watermark_us, interface: self })
    }

    /// The frames known to be lost since the last round, and whether the interface stayed up.
    fn check_link(&mut self, now_ns: u64) -> Result<(u64, bool), Fault> {
        if self.removed_ns.is_some_and(|removed_ns| removed_ns <= self.watermark_ns) {
            return Err(Fault::InterfaceRemoved);
        }
        let dropped: u64 =
            self.rings.iter().map(|ring| ring.socket.take_drops().map(u64::from)).sum::<io::Result<_>>()?;
        let had_outage = self.rings[0].socket.take_outage()?;
        let Some(link) = self.links.get(self.index)? else {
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
        let is_up = !had_outage && link.has_carrier && now.carrier_changes == before.carrier_changes;
        Ok((dropped + now.missed.saturating_sub(before.missed), is_up))
    }

    /// Merges the rings' new frames into `waiting`, and moves the watermark over those that are due.
    /// Returns how many frames turned out to be lost.
    fn collect(&mut self, now_ns: u64) -> u64 {
        // A frame that comes after its time has passed, or from the future, is due at once.
        let stand_in_ns = self.watermark_ns.saturating_sub(1);
        let future_ns = now_ns + 1_000_000_000;
        let (mut covered_ns, mut lost) = (now_ns, 0);
        for (index, ring) in self.rings.iter_mut().enumerate() {
            covered_ns = covered_ns.min(ring.collect(now_ns, |found| {
                let (stamp_ns, offset) = (found.stamp_ns, found.offset);
                if found.received_as.is_some_and(|protocol| !self.handlers.handle_frame(protocol, stamp_ns)) {
                    self.losses.handle_unhandled(stamp_ns);
                }
                let (link_type, wire_len, data) = (self.link_type, found.wire_len, found.data);
                let skip =
                    || Parser::to_depth(0).parse(&Frame { time_us: 0, link_type, wire_len, data }).err();
                let segment_len = match found.merged {
                    Merged::Nothing => None,
                    Merged::Segments(len) => Some(len),
                    Merged::UdpDatagrams => {
                        // If they are a tunnel's, only the first one's inner headers were copied.
                        lost += u64::from(skip().is_none());
                        None
                    }
                };
                let restamped = !(stand_in_ns..future_ns).contains(&stamp_ns);
                let time_ns = if restamped { stand_in_ns } else { stamp_ns };
                // The host's own LLDP, DHCP or router solicitations would make a dark mirror seem alive.
                if found.received_as.is_some() || !matches!(skip(), Some(Skip::NotIp | Skip::NotTcp)) {
                    self.waiting.push(Waiting { time_ns, offset, ring: index as u8, restamped, segment_len });
                }
                time_ns
            }));
        }
        // This sort merges the runs that it finds, and each ring is nearly one run.
        self.waiting.sort_by_key(|waiting| waiting.time_ns);
        let has_stepped_back = now_ns < self.last_round_ns;
        lost += self.losses.settle(if has_stepped_back { u64::MAX } else { covered_ns });
        let due_ns = match self.waiting.last() {
            // The clock has stepped back. Waiting for it to catch up would fill the rings.
            Some(last) if has_stepped_back => last.time_ns + 1,
            _ => covered_ns.min(self.losses.unsettled_from_ns()).saturating_sub(IN_FLIGHT_NS),
        };
        self.last_round_ns = now_ns;
        self.watermark_ns = self.watermark_ns.max(due_ns);
        self.given = self.waiting.partition_point(|waiting| waiting.time_ns < self.watermark_ns);
        lost
    }
}

/// The clock that the kernel stamps frames with.
fn wall_clock_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}
