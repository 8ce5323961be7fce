//! Scores records against the truth of the lab and public captures.
//!
//! Every check takes [`Records`], which come from a sink. So the same check serves for `crosstap analyze`
//! and for a cluster.

mod feeds;
pub mod gate;
mod generated;
pub mod lab;
pub mod pcap;
mod peaks;
pub mod peers;
pub mod public;
mod records;
mod table;
pub mod variants;

pub use feeds::Feed;
pub use records::{Program, Records};
