//! How kept packets are asked for. Agents only dial out, so each parks a link at every node, and any node can relay.
//!
//! | from | to | frames |
//! |---|---|---|
//! | asker | node | one [`PacketRequest`] |
//! | node | asker | one [`Admission`], then [`RelayedPart`]s until it closes the link. A tap that is not parked there has none |
//! | node | agent | a [`RelayedQuestion`], once the one before has been answered |
//! | agent | node | [`AnswerPart::Begun`], any slices, and a part that [ends the answer](AnswerPart::is_last) |

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use crate::tap_buffer::MAX_SLICE_BYTES;

/// A question names no more, and the log lists them all.
pub const MAX_CONNECTIONS: usize = 2000;
/// An agent stops at so many, whatever it is asked. It holds them until they are sent, in 4 to 40 bytes each.
pub const MAX_PACKETS: u64 = 5_000_000;
/// After this long an agent answers with the time that it has searched.
pub const SEARCH_TIME: Micros = Micros::from_secs(20);
/// After this long it says that its disk does not answer.
pub const DISK_TIME: Micros = SEARCH_TIME.plus(Micros::from_secs(10));
pub const MAX_QUESTION_BYTES: usize = 1 << 20;
/// A part is sent once it has this many bytes of slices.
pub const FULL_PART_BYTES: usize = 256 << 10;
pub const MAX_PART_BYTES: usize = MAX_SLICE_BYTES + 8 * FULL_PART_BYTES;

/// It selects the listed connections, and those that pass `ends`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Whom the console asks for.
    pub user: Option<String>,
    pub time: Range<CaptureTime>,
    /// Each with a part of that time.
    pub connections: Vec<([SocketAddr; 2], Range<CaptureTime>)>,
    pub ends: Option<Ends>,
    /// For each tap.
    pub most_packets: u64,
}

/// A connection passes if it has an end in each of the prefixes, and one with each of the ports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ends {
    pub prefixes: Vec<(IpAddr, u8)>,
    pub ports: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PacketRequest {
    pub taps: Vec<String>,
    pub question: Question,
}

/// Whether the node has logged the request and passes it on, or why not.
pub type Admission = Result<(), String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayedQuestion {
    /// Whose key has asked.
    pub asker: String,
    pub question: Question,
}

/// The tap's place in the request, and a part of its answer.
pub type RelayedPart = (u32, AnswerPart);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AnswerPart {
    Begun,
    /// In time order.
    Slices(Vec<KeptSlice>),
    End(Coverage),
    Refused(String),
    /// From the node: the agent's link has failed. Another node's may work.
    Lost(String),
}

impl AnswerPart {
    pub fn is_last(&self) -> bool {
        !matches!(self, AnswerPart::Begun | AnswerPart::Slices(_))
    }
}

/// The selected connections of one slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptSlice {
    pub step: Range<CaptureTime>,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// Here the answer has every selected packet that the tap has captured.
    pub kept: Spans,
    /// Here the capture itself may have missed packets.
    pub lossy: Spans,
    /// Where the search ended early, at its limit of packets or of time.
    pub stopped_at: Option<CaptureTime>,
}

/// What it selects, for a log.
impl fmt::Display for Question {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Range { start, end } = self.time;
        write!(out, "from_us={} to_us={}", start.as_micros(), end.as_micros())?;
        if let Some(Ends { prefixes, ports }) = &self.ends {
            out.write_str(if prefixes.is_empty() { " address=any" } else { "" })?;
            prefixes.iter().try_for_each(|(address, bits)| write!(out, " address={address}/{bits}"))?;
            ports.iter().try_for_each(|port| write!(out, " port={port}"))?;
        }
        self.connections.iter().try_for_each(|([one, other], _)| write!(out, " connection={one},{other}"))
    }
}
