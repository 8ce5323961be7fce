//! The `Connections` service, by which an administrator asks the running nodes for their open connections.
//!
//! [`Surveyor`] sends each node one [`Question`] and gets one [`NodeAnswer`]. It merges those into a [`Survey`], whose
//! pieces can then be joined with the earlier ones in the sink.

mod messages;
mod shards;
mod survey;
mod surveyor;
mod taps;

pub use messages::{ANSWER_TIME, MAX_ROWS_PER_NODE, NodeAnswer, NodeReply, Question, ShardAnswer};
pub use shards::ShardFinder;
pub use survey::Survey;
pub use surveyor::Surveyor;
