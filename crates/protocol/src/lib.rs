//! What taps, nodes and operators say to each other, and the tap's side of the exchange. It reads no clock and does
//! no I/O, and knows nothing of how a node works inside.

pub mod admin;
pub mod boot;
pub mod certificates;
pub mod clock;
pub mod ids;
pub mod messages;
pub mod packets;
pub mod seals;
pub mod status;
pub mod tap_buffer;
pub mod tier;
pub mod turn;

pub use crosstap_timing::spans;
