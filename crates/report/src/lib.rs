//! Looks up and summarises what was exported.
