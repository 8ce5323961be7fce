//! Infers one connection's quality from its segments.
