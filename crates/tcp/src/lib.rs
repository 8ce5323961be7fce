//! Infers one connection's quality from its segments. It reads no clock and does no I/O.
//!
//! A segment passes through these layers:
//!
//! | module | question |
//! |---|---|
//! | `fit` | Does it belong to this connection, or to another one on the same ports? Is that in doubt? |
//! | `short_cut` | Does it simply continue its stream, as nearly all do? |
//! | `half_open` | Is it part of a bare handshake, which 36 bytes can hold? |
//! | `middlebox` | Has a proxy or firewall shifted its numbers? Does it show that a reset was ignored? |
//! | `mirror`, `lanes` | Is it a copy of a packet that was already counted? |
//! | `stream`, `holes`, `jump`, `cause`, `tail`, `tally` | Is it new, resent or overtaken? |
//! | `timing`, `probe`, `sprayed`, `rtt` | Does it time a round trip? |
//! | `handshake`, `outcome` | What does the record say in the end? |
//!
//! Captures and stored state are untrusted, so all arithmetic wraps or saturates and nothing relies on
//! an invariant to avoid a panic.

mod cause;
mod codec;
mod connection;
mod fit;
mod half_open;
mod handshake;
mod holes;
mod jump;
mod lanes;
mod middlebox;
mod mirror;
mod outcome;
mod probe;
mod rtt;
mod sack;
mod seen;
mod sender;
mod seq;
mod short_cut;
mod sprayed;
mod stream;
mod tail;
mod tally;
mod timestamps;
mod timing;
mod tracked;
mod trouble;

pub use connection::Connection;
use crosstap_packet::{Segment, TapId};
pub use fit::{Fit, Siblings};
pub use half_open::HalfOpen;

/// A segment, and the tap that saw it.
pub type Sighting<'a> = (TapId, &'a Segment);

/// The version of what [`Connection::encode`] and [`HalfOpen::encode`] write. Whoever stores those bytes
/// stores this number with them, and gives it to the decoders, which read every version from 1 on.
pub const STATE_VERSION: u8 = 2;

/// The longest that a packet takes from one tap to the next.
const MAX_TAP_DISTANCE_US: u64 = 100_000;

/// The address and size of a value, found without reading it.
#[inline]
fn block_of<T>(value: &T) -> (*const u8, usize) {
    (std::ptr::from_ref(value).cast(), size_of::<T>())
}

/// The settings that the inference depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// Silence this long ends a connection.
    pub idle_timeout_us: u64,
    /// How far any tap's clock may be from true time.
    pub max_skew_us: u64,
}

impl Rules {
    /// How far apart two taps can stamp one packet: their clocks may err in opposite directions.
    #[inline]
    fn lag_us(&self) -> u32 {
        self.max_skew_us.saturating_mul(2).saturating_add(MAX_TAP_DISTANCE_US).min(1 << 30) as u32
    }

    #[inline]
    fn has_expired(&self, last_seen_us: u64, now_us: u64) -> bool {
        now_us.saturating_sub(last_seen_us) >= self.idle_timeout_us
    }
}
