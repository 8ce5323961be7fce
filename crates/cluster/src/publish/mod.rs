//! Gets committed files into the sink. The sink check decides where they may go, and the outbox uploads them.

mod outbox;
mod sink_check;
mod uploads;

pub(crate) use outbox::Outbox;
pub(crate) use sink_check::SinkCheck;
pub use sink_check::{LONGEST_ANSWER, MarkAnswer, MarkOutcome, SinkEvent, SinkJob, SinkUse};
