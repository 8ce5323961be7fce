//! The part of a poll that concerns only one ring, so that threads can read the rings side by side.

use std::num::NonZeroU16;

use crosstap_packet::{Frame, FrameNotes, Parsed, Parser, Skip, Wrapping};
use crosstap_timing::CaptureTime;

use super::handlers::Handlers;
use super::job::PollJob;
use super::merge::RingQueue;
use super::offload::is_merged;
use super::ring::Ring;
use super::round::WaitingFrame;
use super::wall_clock_ns;

/// A frame that is stamped this far ahead of the clock was stamped before the clock was set back.
const FUTURE_NS: u64 = 1_000_000_000;

/// The job of finding one ring's new frames.
#[repr(align(64))]
pub(super) struct RingScan<'a> {
    pub(super) ring: &'a mut Ring,
    pub(super) queue: &'a mut RingQueue,
    pub(super) handlers: &'a Handlers,
    pub(super) index: u8,
    pub(super) link_type: u16,
    pub(super) now_ns: u64,
    /// A frame that is stamped before this time, or in the future, is moved to it.
    pub(super) stand_in_ns: u64,
    pub(super) most_frames: usize,
    pub(super) findings: ScanFindings,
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

impl PollJob for RingScan<'_> {
    fn run(&mut self) {
        self.findings.covered_ns = self.ring.collect(self.now_ns, self.most_frames, |found| {
            let (stamp_ns, offset) = (found.stamp_ns, found.offset);
            if let Some(protocol) = found.received_as
                && !self.handlers.had_handler(protocol, stamp_ns)
            {
                self.findings.unhandled.push((protocol, stamp_ns));
            }
            let (link_type, wire_len, data) = (self.link_type, found.wire_len, found.data);
            let frame = Frame { time: CaptureTime::ZERO, link_type, wire_len, data };
            let skip = || Parser::to_depth(0).parse(&frame).err();
            // The reader may have been held up since it read the clock.
            let is_future = stamp_ns >= self.now_ns + FUTURE_NS && stamp_ns >= wall_clock_ns() + FUTURE_NS;
            let restamped = stamp_ns < self.stand_in_ns || is_future;
            let time_ns = if restamped { self.stand_in_ns } else { stamp_ns };
            self.findings.moved_ns = self.findings.moved_ns.max(time_ns.abs_diff(stamp_ns));
            // The host's own LLDP, DHCP or router solicitations would make a dark mirror seem alive. Its tunnels name its peers.
            if found.received_as.is_some()
                || !matches!(skip(), Some(Skip::NotIp | Skip::NotTcp))
                || is_in_named_tunnel(&frame)
            {
                let (len, ring) = (data.len() as u16, self.index);
                let notes = FrameNotes {
                    restamped,
                    is_hosts: found.is_hosts,
                    is_sent: found.received_as.is_none(),
                    has_own_stamp: found.has_own_stamp,
                    stamp_bound_us: None,
                    segment_len: None,
                };
                self.findings.merged += usize::from(is_merged(data.len(), wire_len));
                self.queue.add(WaitingFrame { time_ns, offset, wire_len, len, ring, notes });
            }
            time_ns
        });
    }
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
