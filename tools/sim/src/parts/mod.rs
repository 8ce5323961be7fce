//! The state that a `World` is made of. None of these types knows the world; the modules that move them do.

pub mod agent;
pub mod event;
pub mod history;
pub mod host;
pub mod inbound;
pub mod raft;
pub mod sink;
pub mod tap_disk;
