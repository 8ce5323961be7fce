//! Mutual TLS and length-prefixed frames.
