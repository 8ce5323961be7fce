//! Units of time in nanoseconds, in which the generator counts from a profile's start.

pub const US: i64 = 1_000;
pub const MS: i64 = 1_000 * US;
pub const SECOND: i64 = 1_000 * MS;
