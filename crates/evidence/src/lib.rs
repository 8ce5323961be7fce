//! The asking side of the `Packets` service.
//!
//! A [`Selection`] says which packets are wanted. A [`Fetcher`] gets them from the taps' disks, through the nodes.
//! [`Fetched`] has them and knows what is missing, and [`write_pcapng`] makes a file of it. An [`Account`] is what they show of
//! one connection.

mod account;
mod fetched;
mod fetcher;
mod pcapng;
mod selection;

pub use account::Account;
pub use fetched::{Fetched, TapAnswer};
pub use fetcher::Fetcher;
pub use pcapng::{NOT_ORIGINAL, write_pcapng};
pub use selection::{Connection, Records, Selection};
