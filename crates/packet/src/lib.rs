//! Turns captured frames into TCP segment summaries.

pub mod batch;
mod bits;
mod depths;
mod fragments;
mod guess;
mod host;
mod ip;
mod key;
mod layer;
mod link;
mod merged;
mod mirror;
mod parsed;
mod parser;
mod plain;
mod possible_mirror;
mod prefetch;
mod rebuild;
mod row;
mod segment;
mod skip;
mod tag;
mod tcp;
mod tunnel;
mod tunnel_ends;
mod tunnel_ports;
mod unread;
mod way;

use crosstap_timing::CaptureTime;

pub use bits::set_bits;
pub use depths::{DepthFinder, TcpDepths};
pub use host::{Stations, capture_hosts, name_capture_hosts};
pub use key::{FlowKey, KeyWords, Side};
pub use link::{link_type, nflog_time};
pub use mirror::{Erspan, Granularity, MirrorSession};
pub use parsed::{Flow, Parsed, SegmentIdentity};
pub use parser::Parser;
pub use plain::{parse_plain, vector_levels};
pub use prefetch::{CACHE_LINE_BYTES, prefetch, prefetch_bytes, prefetch_far, prefetch_to_write};
pub use row::{Extra, Row};
pub use segment::{Flags, Marks, Packet, Segment, TapId};
pub use skip::{Skip, SkipCounts};
pub use tag::ether_type::BEFORE_IP;
pub use tunnel_ends::{BusiestTunnels, TunnelCount, name_tunnel_ends, tunnel_ends};
pub use tunnel_ports::{UdpTunnel, name_tunnel_ports, tunnel_ports};
pub use unread::{ParserStop, TcpSearch};
pub use way::{TrafficSource, Way, Wrapping};

/// One captured frame, borrowed from the file buffer or ring that holds it.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// Capture time in microseconds since the Unix epoch.
    pub time: CaptureTime,
    /// The pcap `LINKTYPE_` number; 1 is Ethernet.
    pub link_type: u16,
    /// The frame's length on the wire, which `data` may fall short of.
    pub wire_len: u32,
    pub data: &'a [u8],
}

/// The pcapng comment on a frame whose time is a stand-in. Files hold these very words, and are read by them.
pub const STAND_IN_COMMENT: &str = "The capture's clock misbehaved, and this time is a stand-in.";

/// A frame of a live feed.
pub type LiveFrame<'a> = (Frame<'a>, FrameNotes);

/// What a capture knows of a frame besides its bytes. Nearly all frames have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameNotes {
    /// Its time is a stand-in.
    pub restamped: bool,
    /// The capturing host sent it, or it is addressed to that host.
    pub is_hosts: bool,
    /// It is the former.
    pub is_sent: bool,
    /// It came without a timestamp, so each capture has read the clock for itself.
    pub has_own_stamp: bool,
    /// An older capture then has a time that is later by less than this, if that is known.
    pub stamp_bound_us: Option<std::num::NonZeroU16>,
    /// If offload has merged it, the length to [`split`](Packet::split) it by.
    pub segment_len: Option<std::num::NonZeroU16>,
}
