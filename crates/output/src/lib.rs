//! Ships a sink's records to other systems, and searches those in ClickHouse.
//!
//! A shipper follows the published files, so no target can hold up the cluster. It is the one delivery loop: it finds
//! files, cuts them into batches, repeats what fails and keeps the cursor. A target only packs and sends a batch.

mod clickhouse;
mod destination;
mod ipfix;
mod kafka;
mod lines;
mod pseudonyms;
mod selection;
mod shipper;
mod target;
mod unshipped;

pub use self::clickhouse::{TableAddress, TableSearch, Tables};
pub use destination::Destination;
pub use pseudonyms::Pseudonyms;
pub use selection::Selection;
pub use shipper::{Cure, Displaced, Options, Share, Team};

/// Maps an IPv4 address into `::ffff:0:0/96`.
fn as_ipv6(address: std::net::IpAddr) -> std::net::Ipv6Addr {
    match address {
        std::net::IpAddr::V4(address) => address.to_ipv6_mapped(),
        std::net::IpAddr::V6(address) => address,
    }
}

fn lock<T>(shared: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().expect("no panic happens under this lock")
}
