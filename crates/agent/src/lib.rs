//! Tap agents: the threads, sockets and files around [`TapBuffer`](crosstap_protocol::tap_buffer::TapBuffer).
//!
//! Each tap has a [`Source`] thread that makes batches, one task per node that sends them, a thread
//! that writes the spool and the history, one that works in its store, and a supervising one that decides when the tap is done. A
//! [`Fleet`] runs any number of taps in one process.

mod agent;
mod bequest;
mod busy_mark;
mod company;
mod detour;
mod fleet;
pub mod history;
mod hold_note;
mod keeper;
mod last_report;
mod link;
mod link_log;
mod mark;
mod open_watch;
mod parked;
mod scribe;
mod shared;
mod source;
mod spool;
mod spool_file;
mod spool_queue;
mod unnamed_tunnels;

pub use agent::{Options, TapResult};
pub use crosstap_host::clock::wall_time;
pub use crosstap_store::Retention;
pub use fleet::Fleet;
pub use hold_note::HoldNote;
pub use keeper::Keep;
pub use source::{Crew, Faults, FrameSink, FrameSource, PlaybackPace, Recording, Source};
