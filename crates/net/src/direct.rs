//! Tells a TCP connection that the caller's own host has made from one that a proxy has made for it.
//!
//! A proxy can keep the caller's address and port. But it sends packets of its own, and so with its own hop limit.
//! Routers and NATs only count that down.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};

/// Systems start at 64, 128 or 255.
const HOP_LIMIT: u32 = 200;
/// What is left of it after up to 40 routers.
const ON_ARRIVAL: RangeInclusive<u32> = HOP_LIMIT - 40..=HOP_LIMIT;

/// Opens a connection that [`is_direct`] can recognise.
pub(crate) async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.ip().to_canonical().is_ipv4() {
        SockRef::from(&socket).set_ttl_v4(HOP_LIMIT)?;
    } else {
        SockRef::from(&socket).set_unicast_hops_v6(HOP_LIMIT)?;
    }
    socket.connect(address).await
}

/// Whether an accepted socket's connection ends at the peer's own host. False in any doubt. Linux keeps the hop limit
/// of the handshake's last packet in its multicast options, which TCP has no other use for.
pub(crate) fn is_direct(socket: &TcpStream) -> bool {
    let (options, is_v4) = (SockRef::from(socket), socket.local_addr().is_ok_and(|own| own.is_ipv4()));
    let hop_limit = if is_v4 { options.multicast_ttl_v4() } else { options.multicast_hops_v6() };
    hop_limit.is_ok_and(|hop_limit| ON_ARRIVAL.contains(&hop_limit))
}
