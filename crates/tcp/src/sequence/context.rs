//! What sequence analysis is told about the rest of the connection, which it cannot see itself.

use crosstap_timing::ShortMicros;

use super::cause::StreamFront;
use super::holes::HoleOpener;
use super::segment_size::SegmentSize;
use crate::rtt::RttEstimate;
use crate::seq::SeqNumber;

/// What the rest of the connection knows at the moment a segment arrives.
#[derive(Clone, Copy, Debug)]
pub struct SegmentContext {
    pub lag: ShortMicros,
    pub rtt: RttEstimate,
    pub mss: SegmentSize,
    /// The receiver's highest acknowledgement.
    pub ack: Option<SeqNumber>,
    /// Whether `ack` is free of answers to segments that are yet to be shown.
    pub ack_is_timely: bool,
    /// The segment's own tap has shown an acknowledgement of it.
    pub is_acked_here: bool,
    /// That tap shows acknowledgements, but none of it.
    pub is_unacked_here: bool,
    /// The highest that it has shown asks for this segment, whatever an optimiser has told another tap.
    pub is_awaited_here: bool,
    /// Neither direction's acknowledgements are stamped before their data.
    pub clocks_agree: bool,
    /// No parallel tap, whose clock may be any other, shows the receiver's acknowledgements.
    pub ack_has_one_clock: bool,
    /// The receiver seems to lack SACK. Of taps in series, only the one that times the direction goes by
    /// this.
    pub peer_lacks_sack: bool,
    /// The receiver's latest acknowledgement asks for a retransmission.
    pub peer_repeats_ack: bool,
    /// One of its acknowledgements has.
    pub peer_has_asked: bool,
    /// Bytes of the segment in hand have lately been retransmitted.
    pub was_resent: bool,
    /// It is the [rest](super::rests) of a packet whose start has been retransmitted.
    pub is_rest: bool,
    /// How many rests a tap has merged into it.
    pub merged_rests: u32,
    /// It is [shorter than the packet](super::recut) that first had its bytes, and so neither that nor its copy.
    pub is_recut: bool,
    /// It has the D-SACK of a repeat that has not been reported yet.
    pub is_owed_report: bool,
    /// How many of the direction's repeats were SYNs.
    pub syn_repeats: u32,
    /// Some of the direction's frames may have been merged.
    pub has_long_frames: bool,
    /// It is the sender's latest packet, a single byte, over again, and too soon for a keep-alive.
    pub retries_byte: bool,
    /// It repeats bytes with headers as old as a copy's.
    pub may_be_copy: bool,
    /// The other direction has proved the segment's tap to be in series with the one that times this direction.
    pub peer_proves_series: bool,
    pub peer_has_zero_window: bool,
    pub peer_had_zero_window: bool,
    /// The receiver's acknowledgement when it last answered a probe of its closed window.
    pub probed: Option<SeqNumber>,
    /// Either side has retransmitted its SYN after a timeout.
    pub handshake_retried: bool,
    /// The peer has sent a SYN-ACK and gone on, which an early clock shows before the client's own ACK.
    pub peer_is_established: bool,
    /// The stream has not come near wrapping, so its start can still be compared with.
    pub start_is_comparable: bool,
    /// An earlier piece has shown the direction, so no tap sees it from its start.
    pub is_resumed: bool,
    pub silence: ShortMicros,
    /// Stands in for the [`HoleOpener`] of everything before the stream's start, which no segment opened.
    pub origin: HoleOpener,
    /// `None` if another tap may have shown the newest packets, so that their order proves nothing.
    pub newest: Option<StreamFront>,
}
