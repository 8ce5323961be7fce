//! Seeded synthetic traffic with its own truth.
