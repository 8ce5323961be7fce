//! The `Relay` service: a node passes a tap's bytes on to another node, to which that tap has no way of its own.
//!
//! The tap names the other node, and is told whether the relay has reached it. Both then leave their TLS session, and the tap
//! begins one with the other node on the same connection. So a relay can neither read nor change what it carries.

use std::io;

use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::TcpStream;

use crate::stream::{SMALL_BYTES, TlsStream};
use crate::tls::{in_time, tune};
use crate::{Client, Service, TargetNode, Tls, TlsLink, handshake};

const BUFFER_BYTES: usize = 64 << 10;

impl Client {
    /// One attempt to reach the node called `name` through `relay`.
    pub async fn connect_through(&self, relay: &TargetNode, name: &str) -> io::Result<TlsLink> {
        let mut stream = Client::new(self.tls.clone(), Service::Relay).connect(relay).await?.into_stream();
        in_time(async {
            handshake::send(&mut stream, &name).await?;
            if !handshake::receive::<bool>(&mut stream, SMALL_BYTES).await? {
                return Err(io::Error::other(format!("node {} has no way to it either", relay.name)));
            }
            Ok(self.tls.call(into_socket(stream), name, self.service).await?.relayed())
        })
        .await
    }
}

/// Serves a tap's link until either end closes it. `address_of` knows the nodes that may be called.
pub async fn serve_relay(
    tls: &Tls,
    link: TlsLink,
    address_of: impl FnOnce(&str) -> Option<String>,
) -> io::Result<()> {
    let mut stream = link.into_stream();
    let onward = in_time(async {
        let name: String = handshake::receive(&mut stream, SMALL_BYTES).await?;
        let address = address_of(&name).ok_or(io::ErrorKind::NotFound)?;
        // With the usual hop limit, so that the other node does not take this link's end for the agent's.
        tune(TcpStream::connect(&tls.names.addresses(&address).await?[..]).await?)
    })
    .await;
    handshake::send(&mut stream, &onward.is_ok()).await?;
    copy_bidirectional_with_sizes(&mut into_socket(stream), &mut onward?, BUFFER_BYTES, BUFFER_BYTES).await?;
    Ok(())
}

/// The two ends have spoken in turns, so the session has read nothing ahead.
fn into_socket(stream: TlsStream) -> TcpStream {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0,
        TlsStream::Server(stream) => stream.into_inner().0,
    }
}
