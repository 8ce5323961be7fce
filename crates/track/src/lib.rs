//! One shard's connection tables: merge, expiry, eviction and deltas.
