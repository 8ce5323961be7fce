//! Capture through XDP, which copies a received frame's headers in the driver, before the kernel has spent anything on it.
//! See journal/capture-through-xdp.md.

mod gate;
mod keeper;
mod lane;
mod measure;
mod recorder;
mod seat;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use libc::c_int;

use self::gate::{Board, SEATS};
use self::keeper::Keeper;
pub(super) use self::keeper::LEASE;
pub(super) use self::lane::Lane;
use self::lane::Pool;
pub(super) use self::seat::is_any_taken as has_agents;
use self::seat::{SHARED, Seat};
use super::bpf::{self, Map};
use super::mapping::Mapping;
use super::socket::Socket;
use super::wall_clock_ns;

/// One agent's capture of what a port receives.
pub(super) struct Xdp {
    keeper: Keeper,
    port: Arc<Port>,
    pub memory: Arc<Mapping>,
    /// One for each CPU.
    pub lanes: Vec<Lane>,
    offset_ns: u64,
}

/// What all agents of a port hold.
pub(super) struct Port {
    board: Board,
    attachment: OwnedFd,
    /// A packet socket that gets no frames, and keeps the port in promiscuous mode.
    promiscuity: OwnedFd,
    cpus: usize,
}

impl Port {
    /// Attaches a new gate. A card then restarts its queues.
    pub fn open(index: c_int) -> io::Result<Port> {
        let (cpus, socket) = (possible_cpus()?, Socket::new(true)?);
        let board = Board::new(cpus)?;
        let attachment = bpf::attach_xdp(&board.gate().load_as_xdp()?, index)?;
        socket.set_promiscuous(index)?;
        Ok(Port { board, attachment, promiscuity: socket.into(), cpus })
    }

    /// That of the agents that are there. `None` if none of them answers.
    pub fn join(index: c_int) -> io::Result<Option<Port>> {
        let Some([board, recorders, attachment, promiscuity]) = seat::ask(index) else { return Ok(None) };
        let cpus = possible_cpus()?;
        Ok(Some(Port { board: Board::of(Map(board), Map(recorders), cpus)?, attachment, promiscuity, cpus }))
    }

    fn descriptors(&self) -> [BorrowedFd<'_>; SHARED] {
        [&self.board.map.0, &self.board.recorders.0, &self.attachment, &self.promiscuity].map(AsFd::as_fd)
    }
}

impl Xdp {
    /// Every frame that is stamped after it has returned is recorded or counted.
    pub fn start(port: Port, index: c_int, bytes: usize) -> io::Result<Xdp> {
        let (pool, port) = (Arc::new(Pool::new(bytes, port.cpus)?), Arc::new(port));
        let seat = (0..SEATS).find_map(|number| Seat::take(index, number));
        let seat = seat.ok_or_else(|| io::Error::other(format!("{SEATS} agents capture it already")))?;
        let recorder = recorder::recorder(&port.board, &pool, seat.number).load_as_xdp()?;
        port.board.add_mirror_ports();
        port.board.recorders.put_program(seat.number, &recorder)?;
        Ok(Xdp {
            keeper: Keeper::start(&port, seat, index)?,
            memory: Arc::clone(&pool.memory),
            lanes: (0..port.cpus).map(|cpu| Lane::new(&pool, cpu)).collect(),
            port,
            offset_ns: clock_offset_ns(),
        })
    }

    /// Prepares the lanes for a round whose clock has shown `now_ns`. Returns how many frames have found no room, and
    /// whether those that wait may get wrong times.
    pub fn look(&mut self, now_ns: u64) -> (u64, bool) {
        let before_ns = std::mem::replace(&mut self.offset_ns, clock_offset_ns());
        let dropped =
            self.lanes.iter_mut().map(|lane| lane.look(&self.port.board, now_ns, self.offset_ns)).sum();
        (dropped, before_ns != self.offset_ns)
    }

    /// Whether all frames also go up the host's stack, since something else wants them.
    pub fn is_shared(&self) -> bool {
        self.keeper.is_shared()
    }
}

/// The only clock that XDP can read and that steps with the wall clock is TAI.
fn stamp_clock_ns() -> u64 {
    // SAFETY: an all-zero time is valid, and the kernel writes only to it.
    let time = unsafe {
        let mut time = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_TAI, &mut time);
        time
    };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// How far that is ahead of the wall clock. It is whole seconds, so all agents find the same.
fn clock_offset_ns() -> u64 {
    const SECOND_NS: u64 = 1_000_000_000;
    loop {
        let (before_ns, stamp_ns, after_ns) = (wall_clock_ns(), stamp_clock_ns(), wall_clock_ns());
        if after_ns.abs_diff(before_ns) < SECOND_NS / 4 {
            return (stamp_ns + SECOND_NS / 2).saturating_sub(before_ns) / SECOND_NS * SECOND_NS;
        }
    }
}

/// One more than the highest number that a CPU may ever have.
fn possible_cpus() -> io::Result<usize> {
    let list = std::fs::read_to_string("/sys/devices/system/cpu/possible")?;
    let last = list.trim().rsplit(['-', ',']).next().unwrap_or_default();
    last.parse().map(|last: usize| last + 1).map_err(io::Error::other)
}
