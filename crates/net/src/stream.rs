//! The TLS stream under a link, and what the handshake and the link both need in order to read it.

use std::io;
use std::io::ErrorKind;

use tokio::net::TcpStream;

pub(crate) type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// Room for a greeting, or for a certificate and its proof.
pub const SMALL_BYTES: usize = 4 << 10;

/// Room for a revocation of every party of the largest cluster.
pub const LIST_BYTES: usize = 64 << 20;

pub fn invalid(message: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.to_string())
}
