//! Plays generated traffic into veths, as switches' mirrors would, and times the kernel's capture of it.
//!
//! A veth receives a frame inside the sender's system call, so a sending thread's CPU time holds three things: the
//! sender, the veth, and the capture. To tell the last apart, each [`MirrorPort`] has a twin that drops every frame. Some
//! bursts go to both, one straight after the other, and the difference is the capture. Both halves of a pair meet the
//! same core in the same millisecond, so the machine's changing speed cancels. See journal/from-the-wire.md.

mod encapsulation;
mod kernel;
mod player;
mod port;
mod sender;

pub use encapsulation::{Encapsulation, TUNNEL_ENDS};
pub use player::play;
pub use port::{MirrorPort, enter_namespace};
pub use sender::Sent;
