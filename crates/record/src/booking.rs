//! What a connection adds to the summaries of one minute.

use std::net::SocketAddr;
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, MINUTE, Micros};

use crate::{Direction, Handshake, Inferred, PartialScope, Path, Record, TapOrder};

/// What is added to one minute's sums. Its traffic is signed, since later packets can revise a cause of loss.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Booking<'a> {
    /// The connection so far. It may lack its marks, for which `scope` stands.
    pub record: &'a Record,
    /// A time in the minute.
    pub time: CaptureTime,
    /// For a count that is replaced after [`Booking::REVISED_IN_PLACE`], a time in the minute whose summary holds that.
    pub revised_at: Option<CaptureTime>,
    pub client: SocketAddr,
    pub server: SocketAddr,
    /// Client to server, then server to client, as in `traffic`.
    pub taps: [&'a [TapId]; 2],
    /// The order among each direction's `taps`. Only a count needs it.
    pub order: [TapOrder; 2],
    /// In what way the booking is partial, or `None` if no tap was missing. What has [`PartialScope::OwnTaps`] is left
    /// out of the reports' rates.
    pub scope: Option<PartialScope>,
    /// See [`Record::is_attempt`].
    pub is_attempt: bool,
    /// Counts the connection.
    pub counted: Option<Opening>,
    /// Takes back the count of a connection that has shown more, in the minute and the rows in which it was made.
    pub replaced: Option<Opening>,
    pub traffic: [Traffic; 2],
    pub rtt: RttTerms,
}

impl<'a> Booking<'a> {
    /// An established connection of up to this age has its count replaced in its first minute's files.
    pub const REVISED_IN_PLACE: Micros = MINUTE.times(10);

    /// All of a record at once, in the minute of its last packet.
    #[inline(always)]
    pub fn of(record: &'a Record) -> Booking<'a> {
        let (scope, counted) = (record.partial_scope(), Opening::of(record));
        Booking {
            scope,
            counted,
            traffic: Traffic::of(record),
            rtt: RttTerms::of(record),
            ..Booking::blank(record)
        }
    }

    /// Nothing, in the rows of a record's endpoints and taps.
    #[inline(always)]
    pub fn blank(record: &'a Record) -> Booking<'a> {
        Booking {
            record,
            time: record.last_seen,
            revised_at: None,
            client: record.client,
            server: record.server,
            taps: [&record.c2s.taps, &record.s2c.taps],
            order: Default::default(),
            scope: None,
            is_attempt: record.is_attempt(),
            counted: None,
            replaced: None,
            traffic: Default::default(),
            rtt: RttTerms::default(),
        }
    }
}

/// What is counted once for each connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    pub handshake: Handshake,
    pub path: Path,
    pub handshake_rtt_us: Option<u32>,
    pub rtt_min_us: Option<u32>,
    pub sides: Sides,
    /// The connection is `one_way` so far, but the taps may yet see its other side, which may only have been silent.
    pub may_be_two_way: bool,
    /// See [`Standing::is_unsure`].
    pub is_unsure: bool,
}

/// How a connection is counted, apart from its handshake, path and taps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    pub scope: Option<PartialScope>,
    /// It has become partial since it got that scope, so a change of its path may have gone unseen.
    pub is_unsure: bool,
    /// It was picked up midway and is `one_way`, and has shown that its unseen side was not merely silent.
    pub is_surely_one_way: bool,
}

impl Standing {
    #[inline]
    pub const fn of(scope: Option<PartialScope>) -> Standing {
        Standing { scope, is_unsure: false, is_surely_one_way: false }
    }

    /// `opening`, with the doubts that this gives it.
    #[inline]
    pub fn apply(self, opening: Opening) -> Opening {
        let is_picked_up_one_way = (opening.handshake, opening.path) == (Handshake::Midstream, Path::OneWay);
        Opening {
            may_be_two_way: is_picked_up_one_way && !self.is_surely_one_way,
            is_unsure: self.is_unsure,
            ..opening
        }
    }
}

/// The shortest round trips from the taps to each endpoint, as in the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sides {
    pub client_us: Option<i32>,
    pub server_us: Option<i32>,
    pub mixes_clocks: bool,
}

impl Sides {
    /// A handshake that has not succeeded has none.
    #[inline]
    fn of(record: &Record) -> Sides {
        if record.handshake.is_attempt() {
            return Sides::default();
        }
        Sides {
            client_us: record.client_rtt_us,
            server_us: record.server_rtt_us,
            mixes_clocks: record.rtt_mixes_clocks == Some(true),
        }
    }
}

impl Opening {
    /// What the record adds once for its connection. `None` for a later piece, whose connection has been counted.
    #[inline]
    pub fn of(record: &Record) -> Option<Opening> {
        let Record { handshake, path, handshake_rtt_us, rtt_min_us, .. } = *record;
        let sides = Sides::of(record);
        let opening = Opening {
            handshake,
            path,
            handshake_rtt_us,
            rtt_min_us,
            sides,
            may_be_two_way: false,
            is_unsure: false,
        };
        record.resumed_from.is_none().then_some(opening)
    }

    /// An opening without round-trip times. Those are added once, and never taken back.
    #[inline]
    pub fn untimed(handshake: Handshake, path: Path) -> Opening {
        Opening {
            handshake,
            path,
            handshake_rtt_us: None,
            rtt_min_us: None,
            sides: Sides::default(),
            may_be_two_way: false,
            is_unsure: false,
        }
    }
}

/// Terms of the mean RTT, each of which is one connection's mean over one period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RttTerms {
    pub count: i64,
    pub sum_us: i64,
    /// The lowest and the highest RTT.
    pub extremes_us: Option<(u32, u32)>,
}

impl RttTerms {
    #[inline]
    pub fn of(record: &Record) -> RttTerms {
        RttTerms {
            count: record.rtt_mean_us.is_some().into(),
            sum_us: record.rtt_mean_us.unwrap_or(0).into(),
            extremes_us: record.rtt_min_us.zip(record.rtt_max_us),
        }
    }
}

/// Counts of one direction, or sums of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The sums, in the order of [`Traffic::COLUMNS`].
    pub counts: [i64; Traffic::COLUMNS.len()],
    /// A bit for each count that is not null.
    pub known: u16,
    /// At least so many segments are not among the packets, because their frames were merged (GRO, TSO).
    pub merged_segments: i64,
    /// The packets of established directions whose retransmissions are null.
    pub unjudged_packets: i64,
    /// At most so many of a booking's packets have data or a FIN.
    pub segments: u32,
    /// The client's SYNs among a booking's retransmissions.
    pub syn_repeats: u16,
}

impl Traffic {
    /// The first ten are the record's columns, without their prefix. The last two are the packets and the
    /// retransmissions of [attempts](Record::is_attempt): the first are in `packets` too, but the second are not
    /// in `retransmissions`.
    pub const COLUMNS: [&str; 12] = [
        "packets",
        "bytes",
        "retransmissions",
        "spurious_retransmissions",
        "reordered",
        "gaps",
        "gap_bytes",
        "lost_before_tap",
        "lost_between_taps",
        "lost_after_tap",
        "handshake_packets",
        "handshake_retries",
    ];
    /// Positions in [`Traffic::COLUMNS`].
    pub const PACKETS: usize = 0;
    pub const BYTES: usize = 1;
    pub const RETRANSMISSIONS: usize = 2;
    pub const GAPS: usize = 5;
    pub const GAP_BYTES: usize = 6;
    pub const LOST_BEFORE_TAP: usize = 7;
    pub const LOST_BETWEEN_TAPS: usize = 8;
    pub const LOST_AFTER_TAP: usize = 9;
    pub const HANDSHAKE_PACKETS: usize = 10;
    pub const HANDSHAKE_RETRIES: usize = 11;
    /// The counts that a further tap's packets can show to be too high: from the spurious retransmissions to the loss.
    pub const JUDGED: Range<usize> = 3..Traffic::LOST_AFTER_TAP + 1;
    /// Why bytes that a tap had seen were sent again: lost between taps, lost after them, or not at all.
    pub const CAUSES: [usize; 3] = [Traffic::LOST_BETWEEN_TAPS, Traffic::LOST_AFTER_TAP, 3];

    /// Client to server, then server to client.
    #[inline(always)]
    pub fn of(record: &Record) -> [Traffic; 2] {
        let is_attempt = record.is_attempt();
        [Traffic::of_direction(&record.c2s, is_attempt), Traffic::of_direction(&record.s2c, is_attempt)]
    }

    #[inline(always)]
    fn of_direction(direction: &Direction, is_attempt: bool) -> Traffic {
        let count = |count| direction.signed(count);
        let if_attempt = |count: Option<i64>| count.filter(|_| is_attempt).or(Some(0));
        let columns = [
            count(Inferred::Packets),
            count(Inferred::Bytes),
            count(Inferred::Retransmissions).map(|count| if is_attempt { 0 } else { count }),
            count(Inferred::SpuriousRetransmissions),
            count(Inferred::Reordered),
            count(Inferred::Gaps),
            count(Inferred::GapBytes),
            count(Inferred::LostBeforeTap),
            count(Inferred::LostBetweenTaps),
            count(Inferred::LostAfterTap),
            if_attempt(count(Inferred::Packets)),
            if_attempt(count(Inferred::Retransmissions)),
        ];
        let known = columns.iter().rev().fold(0, |known, count| known << 1 | u16::from(count.is_some()));
        let counts: [i64; _] = std::array::from_fn(|index| columns[index].unwrap_or(0));
        let is_judged = is_attempt || direction.retransmissions.is_some();
        let unjudged_packets = if is_judged { 0 } else { counts[Traffic::PACKETS] };
        Traffic { counts, known, unjudged_packets, ..Traffic::default() }
    }

    /// What changes when a handshake succeeds whose earlier pieces had so many packets and retries.
    pub fn of_late_success((packets, retries): (u32, u32)) -> Traffic {
        let (mut traffic, packets, retries) = (Traffic::default(), i64::from(packets), i64::from(retries));
        let changes = [
            (Traffic::PACKETS, 0),
            (Traffic::HANDSHAKE_PACKETS, -packets),
            (Traffic::HANDSHAKE_RETRIES, -retries),
            (Traffic::RETRANSMISSIONS, retries),
        ];
        for (column, change) in changes {
            (traffic.counts[column], traffic.known) = (change, traffic.known | 1 << column);
        }
        Traffic { syn_repeats: retries.try_into().unwrap_or(u16::MAX), ..traffic }
    }

    #[inline]
    pub fn packets(&self) -> i64 {
        self.counts[Traffic::PACKETS]
    }

    /// Whether a column's count is not null.
    #[inline]
    pub fn knows(&self, column: usize) -> bool {
        self.known >> column & 1 == 1
    }

    /// Notes the segments that its bytes need beyond its packets.
    #[inline(always)]
    pub fn note_merged_frames(&mut self, largest_segment_bytes: u16) {
        let (bytes, largest) = (self.counts[Traffic::BYTES], i64::from(largest_segment_bytes));
        if bytes > self.packets().saturating_mul(largest) {
            self.merged_segments = (bytes / largest).saturating_sub(self.packets());
        }
    }

    #[inline(always)]
    pub fn add(&mut self, terms: &Traffic) {
        self.known |= terms.known;
        self.unjudged_packets = self.unjudged_packets.wrapping_add(terms.unjudged_packets);
        self.counts.iter_mut().zip(&terms.counts).for_each(|(sum, term)| *sum = sum.wrapping_add(*term));
    }

    /// What has been added since it was `earlier`.
    #[inline]
    pub fn since(&self, earlier: &Traffic) -> Traffic {
        let counts = std::array::from_fn(|index| self.counts[index].wrapping_sub(earlier.counts[index]));
        let unjudged_packets = self.unjudged_packets.wrapping_sub(earlier.unjudged_packets);
        Traffic { counts, unjudged_packets, ..*self }
    }
}

impl Record {
    /// Whether the record shows a handshake that did not complete, or in a later piece nothing but the retries of one.
    #[inline]
    pub fn is_attempt(&self) -> bool {
        // Loss is judged only in an established connection. Around a proxy, only what was spurious is known.
        let has_only_retries = |direction: &Direction| {
            direction.retransmissions.is_some()
                && direction.lost_before_tap.or(direction.spurious_retransmissions).is_none()
        };
        match self.handshake {
            Handshake::Midstream => has_only_retries(&self.c2s) || has_only_retries(&self.s2c),
            seen => seen.is_attempt(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_from_damaged_state_do_not_overflow() {
        let mut traffic = Traffic::default();
        traffic.counts[Traffic::PACKETS] = i64::MIN;
        traffic.note_merged_frames(1460);
        assert_eq!(traffic.merged_segments, i64::MAX);
    }
}
