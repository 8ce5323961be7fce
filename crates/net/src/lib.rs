//! Mutual TLS and length-prefixed frames.
//!
//! Every party holds a certificate from the cluster's authority. [`Tls`] turns a TCP connection into a
//! [`Link`] whose far end is known, and allowed to use the [`Service`] that it asked for.

mod link;
mod outdated;
mod service;
mod tls;

pub use crosstap_config::Identity;
pub use link::{Link, Reader, Writer};
pub use service::Service;
pub use tls::Tls;
