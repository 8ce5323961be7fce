//! Capture through XDP, which copies a received frame's headers in the driver, before the kernel has spent anything on it.
//! See journal/capture-through-xdp.md.

mod alarm;
mod bypass;
mod entries;
mod gate;
mod keeper;
mod lane;
mod measure;
mod port;
mod recorder;
mod seat;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use libc::c_int;

use self::alarm::Alarm;
use self::bypass::{Bypass, Finding};
pub(super) use self::entries::Entries;
pub(super) use self::gate::LEASE;
use self::gate::{Board, SEATS};
use self::keeper::Keeper;
pub(super) use self::lane::Lane;
use self::lane::Pool;
use self::port::NewPort;
pub(super) use self::port::Port;
use self::seat::Seat;
pub(super) use self::seat::is_any_taken as has_agents;
use super::clock::clock_offset_ns;
use super::mapping::Mapping;

/// One agent's capture of what a port receives.
pub(super) struct Xdp {
    keeper: Keeper,
    port: Arc<Port>,
    pub memory: Arc<Mapping>,
    /// One for each CPU.
    pub lanes: Vec<Lane>,
    pub alarm: Alarm,
    offset_ns: u64,
    bypass: Bypass,
    is_bypassed: bool,
    began: Instant,
}

/// What one agent adds to a port's gate.
struct Recording {
    pool: Arc<Pool>,
    seat: Seat,
    alarm: Alarm,
    recorder: OwnedFd,
}

impl Recording {
    fn load(board: &Board, gate: u32, bytes: usize) -> io::Result<Recording> {
        let pool = Arc::new(Pool::new(bytes, board.cpus)?);
        let seat = (0..SEATS).find_map(|number| Seat::take(gate, number));
        let seat = seat.ok_or(io::Error::from_raw_os_error(libc::EUSERS))?;
        let alarm = Alarm::new(pool.count)?;
        let recorder = recorder::recorder(board, &pool, &alarm, seat.number).load_as_xdp()?;
        Ok(Recording { pool, seat, alarm, recorder })
    }
}

impl Xdp {
    /// Captures at a port that it has `joined`, or else attaches a gate, once the kernel has accepted all programs.
    /// Every frame that is stamped after it has returned is recorded or counted.
    pub fn start(joined: Option<Port>, index: c_int, bytes: usize) -> io::Result<Xdp> {
        let (Recording { pool, seat, alarm, recorder }, port) = match joined {
            Some(port) => (Recording::load(&port.board, port.gate, bytes)?, Arc::new(port)),
            None => {
                let port = NewPort::load()?;
                (Recording::load(&port.board, port.gate, bytes)?, Arc::new(port.attach(index)?))
            }
        };
        port.board.add_mirror_ports();
        port.board.put_recorder(seat.number, &recorder)?;
        Ok(Xdp {
            keeper: Keeper::start(&port, seat, index)?,
            memory: Arc::clone(&pool.memory),
            lanes: (0..port.board.cpus).map(|cpu| Lane::new(&pool, cpu)).collect(),
            bypass: Bypass::new(port.board.tallies()),
            is_bypassed: false,
            began: Instant::now(),
            port,
            alarm,
            offset_ns: clock_offset_ns(),
        })
    }

    /// Prepares the lanes for a round whose clock has shown `now_ns`. Returns how many frames were lost, and
    /// whether more may have been, or those that wait may get wrong times.
    pub fn look(&mut self, now_ns: u64) -> (u64, bool) {
        self.alarm.reset();
        let before_ns = std::mem::replace(&mut self.offset_ns, clock_offset_ns());
        let dropped: u64 =
            self.lanes.iter_mut().map(|lane| lane.look(&self.port.board, now_ns, self.offset_ns)).sum();
        let Finding { missed, is_doubtful } = self.bypass.handle_look(self.port.board.tallies());
        // The first may only have been on their way when the gate came.
        self.is_bypassed |= missed > 0 && self.began.elapsed() > Duration::from_secs(1);
        (dropped + missed, is_doubtful || before_ns != self.offset_ns)
    }

    /// Says that the round has found frames lost, perhaps behind the gate.
    pub fn handle_loss(&mut self) {
        self.bypass.handle_loss();
    }

    /// Whether frames reach the port behind the gate.
    pub fn is_bypassed(&self) -> bool {
        self.is_bypassed
    }

    /// Whether all frames also go up the host's stack, since something else wants them.
    pub fn is_shared(&self) -> bool {
        self.keeper.is_shared()
    }
}
