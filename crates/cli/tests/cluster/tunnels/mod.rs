//! Tunnels and remote mirrors. Their options hold for a whole process, so these tests run the binary.

mod build;
mod darkness;
mod ends;
mod erspan;
mod ports;
