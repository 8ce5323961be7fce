//! How the agents of one port find each other. A driver takes one program, so they share the [gate](super::gate).
//!
//! Each has a *seat*: a name among the namespace's abstract sockets, made of the number that the kernel gave the gate. There it gives any
//! newcomer the descriptors that keep the gate attached. So the gate goes when the last agent has gone, in whatever way.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::net::sockopt::{self, Timeout};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use super::gate::{SEATS, VERSION};

/// How many descriptors the agents share.
pub const SHARED: usize = 4;
/// An agent that takes longer to answer has been stopped.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Seat {
    pub number: u32,
    pub socket: OwnedFd,
}

impl Seat {
    /// `None` if it is taken.
    pub fn take(gate: u32, number: u32) -> Option<Seat> {
        let socket = new_socket().ok()?;
        net::bind(&socket, &name(gate, number).ok()?).ok()?;
        Some(Seat { number, socket })
    }

    pub fn listen(&self) -> io::Result<()> {
        Ok(net::listen(&self.socket, 16)?)
    }

    /// Serves the newcomers that wait.
    pub fn answer(&self, shared: [BorrowedFd; SHARED]) {
        while let Ok(newcomer) = net::accept_with(&self.socket, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK)
        {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SHARED))];
            let mut rights = SendAncillaryBuffer::new(&mut space);
            if is_trusted(&newcomer) && rights.push(SendAncillaryMessage::ScmRights(&shared)) {
                // One that has given up needs no answer.
                _ = net::sendmsg(&newcomer, &[IoSlice::new(&[VERSION])], &mut rights, SendFlags::NOSIGNAL);
            }
        }
    }
}

/// Whether an agent has a seat at the port, even a stopped one or one of another user.
pub fn is_any_taken(gate: u32) -> bool {
    (0..SEATS).any(|number| call(gate, number).is_ok())
}

/// What the port's agents share, from the first that answers.
pub fn ask(gate: u32) -> Option<[OwnedFd; SHARED]> {
    (0..SEATS).find_map(|number| {
        let socket = call(gate, number).ok().filter(is_trusted)?;
        rustix::io::ioctl_fionbio(&socket, false).ok()?;
        sockopt::set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE)).ok()?;
        let (mut space, mut version) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SHARED))], [0]);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let mut text = [IoSliceMut::new(&mut version)];
        rustix::io::retry_on_intr(|| net::recvmsg(&socket, &mut text, &mut rights, RecvFlags::CMSG_CLOEXEC))
            .ok()?;
        let RecvAncillaryMessage::ScmRights(shared) = rights.drain().next()? else { return None };
        Vec::from_iter(shared).try_into().ok().filter(|_| version == [VERSION])
    })
}

fn call(gate: u32, number: u32) -> io::Result<OwnedFd> {
    let socket = new_socket()?;
    net::connect(&socket, &name(gate, number)?)?;
    Ok(socket)
}

/// Any user can reach an abstract socket, or take its name.
fn is_trusted(peer: &impl AsFd) -> bool {
    sockopt::socket_peercred(peer)
        .is_ok_and(|peer| peer.uid.is_root() || peer.uid == rustix::process::geteuid())
}

fn new_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(
        AddressFamily::UNIX,
        SocketType::STREAM,
        SocketFlags::CLOEXEC | SocketFlags::NONBLOCK,
        None,
    )?)
}

fn name(gate: u32, number: u32) -> io::Result<SocketAddrUnix> {
    Ok(SocketAddrUnix::new_abstract_name(format!("crosstap-xdp/{gate}/{number}").as_bytes())?)
}
