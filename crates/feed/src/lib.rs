//! Turns one tap's frames into batches, and says for which time they are whole.

mod ahead;
mod builder;
mod darkness;
mod destinations;
mod guard;
mod lost_parts;
mod mirror_order;
mod overlay;
mod sides;
mod sources;
mod switch_clock;

pub use ahead::{ParsedAhead, PlainStretch};
pub use builder::{FeedBuilder, ParseCounters};
pub use guard::{ClockGuard, Guarded};
