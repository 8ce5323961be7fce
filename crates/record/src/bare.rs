//! The record of a *bare* connection: a SYN, its answer, their retries, and nothing else. Most connections are such.
//!
//! Such a record is a narrow row, so that the rows of one [`BareShape`] can be exported column by column and booked as a sum.

use std::net::IpAddr;

use crosstap_packet::{FlowKey, Side, TapId};
use crosstap_timing::{CaptureTime, Micros};

use crate::{Booking, Direction, Ending, Handshake, PartialReasons, PartialScope, Path, Record, Taps};

/// Pairs are client, then server.
#[derive(Clone, Copy, Debug)]
pub struct Bare {
    pub shape: BareShape,
    pub key: FlowKey,
    pub client: Side,
    /// The server's counts only if the handshake is half open.
    pub isns: [u32; 2],
    pub first_seen: CaptureTime,
    /// The time from the first packet to the last.
    pub span_us: u32,
    /// The time from the SYN to its answer. This and `rtt_taps` mean something only if the shape is timed.
    pub server_rtt_us: i32,
    pub rtt_taps: [TapId; 2],
    /// Each direction's taps: as many as the shape says, in ascending order. The rest are zero.
    pub taps: [[TapId; 3]; 2],
}

/// All of a bare connection but its endpoints, sequence numbers, times and taps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BareShape {
    pub handshake: Handshake,
    pub ending: Ending,
    pub path: Path,
    /// Whether the SYN and its answer were timed by different taps' clocks. `None` if the answer was not timed.
    pub rtt_mixes_clocks: Option<bool>,
    pub partial_reasons: PartialReasons,
    /// If so, the row stands for no record.
    pub is_only_booking: bool,
    /// If not, all of it is to be booked in the minute of its last packet, with this scope.
    pub is_booked: bool,
    pub scope: Option<PartialScope>,
    pub sides: [BareSide; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BareSide {
    pub sightings: u8,
    pub packets: u8,
    pub retransmissions: u8,
    pub taps: u8,
}

impl BareShape {
    /// Equal only for equal shapes. The highest byte is zero.
    #[inline(always)]
    pub fn number(&self) -> u128 {
        let BareShape {
            handshake,
            ending,
            path,
            rtt_mixes_clocks,
            partial_reasons,
            is_only_booking,
            is_booked,
            scope,
            sides,
        } = *self;
        let (rtt, scope) = (rtt_mixes_clocks.map_or(2, u8::from), scope.map_or(0, |scope| 1 + scope as u8));
        let flags = u8::from(is_only_booking) | u8::from(is_booked) << 1 | rtt << 2 | scope << 4;
        let [low_reasons, high_reasons] = partial_reasons.0.to_le_bytes();
        let kind = [handshake as u8, ending as u8, path as u8, flags, low_reasons, high_reasons, 0, 0];
        let [client, server] = sides.map(|BareSide { sightings, packets, retransmissions, taps }| {
            u32::from_le_bytes([sightings, packets, retransmissions, taps])
        });
        u128::from(u64::from_le_bytes(kind)) << 64 | u128::from(server) << 32 | u128::from(client)
    }
}

impl Bare {
    #[inline(always)]
    pub fn client(&self) -> (IpAddr, u16) {
        self.key.address_and_port(self.client)
    }

    #[inline(always)]
    pub fn server(&self) -> (IpAddr, u16) {
        self.key.address_and_port(self.client.other())
    }

    #[inline(always)]
    pub fn last_seen(&self) -> CaptureTime {
        self.first_seen + Micros::from_micros(self.span_us.into())
    }

    /// The taps of both directions, and those of the RTT.
    #[inline(always)]
    pub fn route(&self) -> [TapId; 8] {
        let ([[a, b, c], [d, e, f]], [g, h]) = (self.taps, self.rtt_taps);
        [a, b, c, d, e, f, g, h]
    }

    /// The same as [`Record::partial_scope_under`].
    #[inline(always)]
    pub fn partial_scope_under(
        &self,
        reasons: PartialReasons,
        missing_taps: &[TapId],
    ) -> Option<PartialScope> {
        reasons.scope(|| {
            reasons.names_gaps() && self.all_taps().any(|tap| missing_taps.binary_search(&tap).is_ok())
        })
    }

    /// Those of one direction, and then those of the other.
    #[inline(always)]
    pub fn all_taps(&self) -> impl Iterator<Item = TapId> {
        let taps = |at: usize| self.taps[at].into_iter().take(self.shape.sides[at].taps.into());
        taps(0).chain(taps(1))
    }

    /// The `missing_taps` are those of its run in a [`RecordBatch`](crate::RecordBatch).
    #[inline]
    pub fn record(&self, missing_taps: Taps) -> Record {
        let BareShape { handshake, ending, path, rtt_mixes_clocks, .. } = self.shape;
        Record {
            client: self.client().into(),
            server: self.server().into(),
            roles_guessed: false,
            client_isn: Some(self.isns[0]),
            first_seen: self.first_seen,
            last_seen: self.last_seen(),
            handshake,
            ending,
            path,
            partial_reasons: self.shape.partial_reasons,
            resumed_from: None,
            nat: None,
            missing_taps,
            handshake_rtt_us: None,
            rtt_min_us: None,
            rtt_mean_us: None,
            rtt_max_us: None,
            rtt_samples: 0,
            client_rtt_us: None,
            server_rtt_us: rtt_mixes_clocks.map(|_| self.server_rtt_us),
            rtt_mixes_clocks,
            rtt_taps: rtt_mixes_clocks.map(|_| self.rtt_taps.into()),
            // Built last and in place: they are large.
            c2s: self.direction(0, true),
            s2c: self.direction(1, handshake == Handshake::HalfOpen),
        }
    }

    /// What the connection has yet to book. `record` is this row as a whole record.
    pub fn booking<'a>(&self, record: &'a Record) -> Option<Booking<'a>> {
        (!self.shape.is_booked).then(|| Booking { scope: self.shape.scope, ..Booking::of(record) })
    }

    #[inline(always)]
    fn direction(&self, at: usize, has_isn: bool) -> Direction {
        let (side, [a, b, c]) = (self.shape.sides[at], self.taps[at]);
        let (zero, isn) = ((side.packets > 0).then_some(0), has_isn.then_some(self.isns[at]));
        Direction {
            sightings: side.sightings.into(),
            packets: side.packets.into(),
            taps: Taps::from_buf_and_len([a, b, c, 0, 0, 0, 0, 0], side.taps.into()),
            retransmissions: zero.map(|_| side.retransmissions.into()),
            retransmitted_bytes: zero.map(u64::from),
            reordered: zero,
            unclassified: zero,
            zero_windows: zero,
            first_seq: isn,
            last_seq: isn.map(|isn| isn.wrapping_add(1)),
            ..Direction::default()
        }
    }
}
