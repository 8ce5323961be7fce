//! Turns one tap's frames into batches, and says for which time they are whole.
//!
//! Every source, be it a ring, a pipe, a file or a generator, gives [`Round`]s. A [`FeedBuilder`] parses their frames,
//! watches for darkness, and lets a [`Cutter`](crosstap_slice::Cutter) cut the packets into steps. All that finds
//! packets missing tells the [`GapLog`]. A batch leaves once that vouches for its end, and reads its gaps there.
//!
//! A [`LiveFeed`] first takes each round through its [`ClockMap`], since a live clock may be wrong at any moment.

mod ahead;
mod batches;
mod builder;
mod clock;
mod darkness;
mod destinations;
mod gaps;
mod live;
mod lost_parts;
mod mirror_counts;
mod mirror_order;
mod overlay;
mod pipe;
mod plateau;
mod round;
mod sides;
mod sources;
mod switch_clock;
mod watches;

pub use ahead::{ParsedAhead, PlainStretch};
pub use builder::{FeedBuilder, ParseCounters};
pub use clock::ClockMap;
pub use gaps::{GapLog, Witness};
pub use live::{LiveFeed, LiveOutput, LiveSettings};
pub use mirror_counts::MirrorCounts;
pub use pipe::{PipeFrame, PipeRounds};
pub use round::{Loss, Round};
