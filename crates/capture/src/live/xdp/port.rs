//! What all agents of a port hold together.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use libc::c_int;

use super::gate::{Board, LEASE};
use super::seat::{self, SHARED};
use crate::live::bpf::{self, Map};
use crate::live::clock::stamp_clock_ns;
use crate::live::socket::Socket;

pub struct Port {
    pub board: Board,
    attachment: OwnedFd,
    /// A packet socket that keeps the port in promiscuous mode, and has the board's [tally](Board::tally).
    promiscuity: OwnedFd,
    /// The number by which the kernel knows the gate.
    pub gate: u32,
}

/// A port's programs, which the kernel has accepted, and which the port does not have yet.
pub struct NewPort {
    pub board: Board,
    program: OwnedFd,
    socket: Socket,
    pub gate: u32,
}

impl NewPort {
    pub fn load() -> io::Result<NewPort> {
        let (board, socket) = (Board::new(possible_cpus()?)?, Socket::new(true)?);
        socket.set_loaded_filter(&board.tally().load_as_socket_filter()?)?;
        let program = board.gate().load_as_xdp()?;
        Ok(NewPort { board, gate: bpf::program_id(&program)?, program, socket })
    }

    /// A card then restarts its queues.
    pub fn attach(self, index: c_int) -> io::Result<Port> {
        let NewPort { board, program, socket, gate } = self;
        // A frame that passes before the socket is bound would hide one that misses the gate.
        board.drop_until(stamp_clock_ns() + LEASE.as_nanos() as u64);
        let attachment = bpf::attach_xdp(&program, index)?;
        socket.bind(index, libc::ETH_P_ALL as u16)?;
        board.drop_until(0);
        socket.set_promiscuous(index)?;
        Ok(Port { board, attachment, promiscuity: socket.into(), gate })
    }
}

impl Port {
    /// That of the agents that share this gate. `None` if none of them answers.
    pub fn join(gate: u32) -> io::Result<Option<Port>> {
        let Some([board, recorders, attachment, promiscuity]) = seat::ask(gate) else { return Ok(None) };
        let board = Board::of(Map(board), Map(recorders), possible_cpus()?)?;
        Ok(Some(Port { board, attachment, promiscuity, gate }))
    }

    pub fn descriptors(&self) -> [BorrowedFd<'_>; SHARED] {
        [&self.board.map.0, &self.board.recorders.0, &self.attachment, &self.promiscuity].map(AsFd::as_fd)
    }
}

/// One more than the highest number that a CPU may ever have.
fn possible_cpus() -> io::Result<usize> {
    let list = std::fs::read_to_string("/sys/devices/system/cpu/possible")?;
    let last = list.trim().rsplit(['-', ',']).next().unwrap_or_default();
    last.parse().map(|last: usize| last + 1).map_err(io::Error::other)
}
