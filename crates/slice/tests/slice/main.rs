//! Seeded property tests of the slice codec and of batching.

mod batching;
mod codec;
mod packets;
mod sharding;
mod spool;
mod step;
