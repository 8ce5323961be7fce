//! The part of a poll that concerns only one ring, so that threads can read the rings side by side.

use std::num::NonZeroU16;
use std::ops::Range;

use crosstap_packet::{Frame, FrameNotes, Parsed, Parser, Skip, Wrapping};
use crosstap_timing::CaptureTime;

use super::clock::wall_clock_ns;
use super::handlers::Handlers;
use super::job::PollJob;
use super::merge::RingQueue;
use super::round::WaitingFrame;
use super::xdp::Entries;

/// A frame that is stamped this far ahead of the clock was stamped before the clock was set back.
const FUTURE_NS: u64 = 1_000_000_000;
/// A round takes at most so many of a ring's frames, so that the kernel gets the first of a backlog back early.
const ROUND_FRAMES: usize = 32_768;
/// A ring that has been read this far ahead of another gives few frames a round, since they would only wait.
/// That happens once a full ring has spilled into it.
const FAR_AHEAD_NS: u64 = 100_000_000;

/// Frames that the kernel has written, nearly in time order: a packet socket's ring, or a CPU's lane behind XDP.
pub(super) trait FrameRing: Send {
    fn progress(&self) -> Progress;

    /// Takes over up to `most_frames` of those that are new. The `finder` gets each.
    ///
    /// Returns a time, at most `now_ns`, before which no further frame entered the ring.
    fn collect(&mut self, now_ns: u64, most_frames: usize, finder: &mut Finder) -> u64;

    /// Gives back the oldest memory, as far as its frames are from before `time_ns`.
    fn release_before(&mut self, time_ns: u64);
}

/// How far a ring has been read.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// Every frame that entered it before this time has been collected.
    pub covered_ns: u64,
    /// Whether [`FrameRing::collect`] has left frames.
    pub has_backlog: bool,
}

/// A frame in a ring.
pub(super) struct Found<'a> {
    pub stamp_ns: u64,
    /// Where `data` begins in the ring's memory.
    pub offset: u32,
    pub data: &'a [u8],
    pub wire_len: u32,
    /// Offload has merged several segments into it.
    pub is_merged: bool,
    /// The protocol for which the kernel looks for a handler. `None` if the frame does not go up the host's stack.
    pub passed_as: Option<u16>,
    /// The host has sent it.
    pub is_sent: bool,
    /// The host has sent it, or it is addressed to the host.
    pub is_hosts: bool,
    /// The frame had no timestamp, so this ring has read the clock.
    pub has_own_stamp: bool,
}

/// The job of finding one ring's new frames.
#[repr(align(64))]
pub(super) struct RingScan<'a, R> {
    ring: &'a mut R,
    queue: &'a mut RingQueue,
    terms: &'a ScanTerms<'a>,
    /// Which of the interface's memories holds the ring.
    memory: u8,
    pub findings: ScanFindings,
}

/// What holds for all scans of a round.
pub(super) struct ScanTerms<'a> {
    pub handlers: &'a Handlers,
    pub link_type: u16,
    pub now_ns: u64,
    /// A frame that is stamped before this time, or in the future, is moved to it.
    pub stand_in_ns: u64,
    pub has_stepped_back: bool,
    /// How far the slowest ring with a backlog has been read.
    pub slowest_ns: u64,
}

/// What a scan has learnt, besides the frames in its queue.
#[derive(Default)]
pub(super) struct ScanFindings {
    /// No further frame entered the ring before this time.
    pub covered_ns: u64,
    /// How many of those frames are merged ones.
    pub merged: usize,
    /// The furthest that a frame was moved.
    pub moved_ns: u64,
    /// The protocol and timestamp of each received frame for which the kernel may have found no handler.
    pub unhandled: Vec<(u16, u64)>,
}

impl<'a, R> RingScan<'a, R> {
    pub fn new(
        ring: &'a mut R,
        queue: &'a mut RingQueue,
        memory: u8,
        terms: &'a ScanTerms,
    ) -> RingScan<'a, R> {
        RingScan { ring, queue, terms, memory, findings: ScanFindings::default() }
    }
}

impl<R: FrameRing> PollJob for RingScan<'_, R> {
    fn run(&mut self) {
        let RingScan { ring, queue, terms, memory, findings } = self;
        let most_frames = match () {
            _ if terms.has_stepped_back => usize::MAX,
            _ if ring.progress().covered_ns.saturating_sub(terms.slowest_ns) > FAR_AHEAD_NS => {
                ROUND_FRAMES / 128
            }
            _ => ROUND_FRAMES,
        };
        let timely_ns = terms.stand_in_ns..terms.now_ns + FUTURE_NS;
        let mut finder = Finder { queue, terms, memory: *memory, timely_ns, findings };
        finder.findings.covered_ns = ring.collect(terms.now_ns, most_frames, &mut finder);
    }
}

/// What a scan does with its ring's new frames.
pub(super) struct Finder<'a> {
    queue: &'a mut RingQueue,
    terms: &'a ScanTerms<'a>,
    memory: u8,
    timely_ns: Range<u64>,
    findings: &'a mut ScanFindings,
}

impl Finder<'_> {
    /// Returns the time that it gives the frame.
    #[inline(always)]
    pub fn take(&mut self, found: Found) -> u64 {
        let Finder { queue, terms, memory, timely_ns, findings } = self;
        let Found { stamp_ns, offset, data, wire_len, is_merged, is_sent, is_hosts, has_own_stamp, .. } =
            found;
        if let Some(protocol) = found.passed_as
            && !terms.handlers.had_handler(protocol, stamp_ns)
        {
            findings.unhandled.push((protocol, stamp_ns));
        }
        let restamped = !timely_ns.contains(&stamp_ns) && terms.restamps(stamp_ns, findings);
        let time_ns = if restamped { timely_ns.start } else { stamp_ns };
        if !(is_sent && is_hosts_chatter(terms.link_type, wire_len, data)) {
            let notes = FrameNotes { restamped, is_hosts, is_sent, has_own_stamp, ..FrameNotes::default() };
            let len = data.len() as u16;
            findings.merged += usize::from(is_merged);
            queue.add(WaitingFrame { time_ns, offset, wire_len, len, ring: *memory, is_merged, notes });
        }
        time_ns
    }

    /// The same for a lane's frames, with the latest time. Those that need nothing done wait where they are.
    pub fn take_all(&mut self, entries: Entries) -> u64 {
        match entries.last_of_ordinary(&self.timely_ns) {
            Some(last_ns) => {
                self.queue.lend(entries, self.memory, last_ns);
                last_ns
            }
            None => entries.found().fold(0, |latest_ns, found| latest_ns.max(self.take(found))),
        }
    }
}

impl ScanTerms<'_> {
    /// Whether a frame that seems late, or from the future, is to be moved. It notes how far.
    #[cold]
    #[inline(never)]
    fn restamps(&self, stamp_ns: u64, findings: &mut ScanFindings) -> bool {
        // The reader may have been held up since it read the clock.
        let restamps = stamp_ns < self.stand_in_ns || stamp_ns >= wall_clock_ns() + FUTURE_NS;
        if restamps {
            findings.moved_ns = findings.moved_ns.max(self.stand_in_ns.abs_diff(stamp_ns));
        }
        restamps
    }
}

/// The host's own LLDP, DHCP or router solicitations would make a dark mirror seem alive. Its tunnels name its peers.
#[inline(never)]
fn is_hosts_chatter(link_type: u16, wire_len: u32, data: &[u8]) -> bool {
    let frame = Frame { time: CaptureTime::ZERO, link_type, wire_len, data };
    matches!(Parser::to_depth(0).parse(&frame), Err(Skip::NotIp | Skip::NotTcp))
        && !is_in_named_tunnel(&frame)
}

/// Whether a merged frame holds a tunnel's datagrams, of which only the first one's inner headers were copied. Merged TCP
/// has one header for more than `size`.
pub(super) fn hides_tunnelled_frames(frame: &Frame, size: NonZeroU16) -> bool {
    let is_merged_tcp =
        || Parser::to_depth(0).parse(frame).is_ok_and(|packet| packet.segment.len > size.get().into());
    is_in_named_tunnel(frame) && !is_merged_tcp()
}

fn is_in_named_tunnel(frame: &Frame) -> bool {
    let mut parser = Parser::to_depth(0);
    _ = parser.walk_into(frame, &mut Parsed::default());
    parser.way().wrapping != Wrapping::None
}
