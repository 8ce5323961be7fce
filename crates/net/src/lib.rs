//! Mutual TLS and length-prefixed frames.
//!
//! Every party holds a certificate from the cluster's authority. [`Tls`] turns a TCP connection into a
//! [`TlsLink`] whose far end is known, and allowed to use the [`Service`] that it asked for. A link outlasts the
//! renewal and the expiry of a certificate, and ends with its revocation.
//!
//! A [`Client`] connects and reconnects: for a long-lived [`Session`], or for the requests of a [`Pool`].
//! [`AdminClient`] speaks the `Admin` service.

mod admin;
mod background;
mod client;
mod direct;
mod handshake;
mod link;
mod pool;
mod relay;
mod revoke;
mod service;
mod stream;
mod tls;
mod trust;

pub use admin::{AdminClient, MAX_ADMIN_FRAME_BYTES};
pub use background::Background;
pub use client::{Client, Retry, Session, TargetNode};
pub use crosstap_config::Identity;
pub use handshake::LinkMessages;
pub use link::{LinkReader, LinkWriter, TlsLink};
pub use pool::Pool;
pub use relay::serve_relay;
pub use service::{Service, WIRE_VERSION};
pub use tls::Tls;
