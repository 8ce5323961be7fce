//! The thread that tells the [gate](super::gate) which frames others need, and that lets further agents in.
//!
//! A frame that ends at the gate is hidden from all else on the host, and nothing counts that. So the gate drops frames
//! only under a *lease*, which this thread renews while nothing else wants them. That of a stopped agent runs out.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use libc::c_int;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::gate::LEASE;
use super::port::Port;
use super::seat::Seat;
use crate::live::clock::stamp_clock_ns;
use crate::live::host_addresses::ip_addresses_behind;
use crate::live::link::{LinkChanges, Links};

/// It also wakes at each change of an interface or an address.
const TURN: Timespec = Timespec { tv_sec: 0, tv_nsec: 500_000_000 };

pub struct Keeper {
    watch: Arc<Watch>,
    thread: Option<JoinHandle<()>>,
}

struct Watch {
    port: Arc<Port>,
    seat: Seat,
    index: c_int,
    has_filters: AtomicBool,
    is_shared: AtomicBool,
    is_stopping: AtomicBool,
}

impl Keeper {
    pub fn start(port: &Arc<Port>, seat: Seat, index: c_int) -> io::Result<Keeper> {
        let [has_filters, is_shared, is_stopping] = Default::default();
        let watch =
            Arc::new(Watch { port: Arc::clone(port), seat, index, has_filters, is_shared, is_stopping });
        let mut keeper = Keeper { watch: Arc::clone(&watch), thread: None };
        let (mut links, changes) = (Links::new()?, LinkChanges::new()?);
        // A capture that begins from now on knows that it has to wait for the lease, and an earlier one is seen.
        watch.seat.listen()?;
        watch.look(&mut links, true)?;
        let thread = std::thread::Builder::new().name("xdp-keeper".into());
        keeper.thread = Some(thread.spawn(move || watch.run(links, &changes))?);
        Ok(keeper)
    }

    /// Whether all frames pass, since something else on the host wants them.
    pub fn is_shared(&self) -> bool {
        self.watch.is_shared.load(Ordering::Relaxed)
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let Watch { port, seat, is_stopping, .. } = &*self.watch;
        is_stopping.store(true, Ordering::Release);
        port.board.remove_recorder(seat.number);
        // That wakes the thread.
        _ = rustix::net::shutdown(&seat.socket, rustix::net::Shutdown::Both);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Watch {
    fn run(&self, mut links: Links, changes: &LinkChanges) {
        let mut has_changed = false;
        loop {
            let mut events = [self.seat.socket.as_fd(), changes.as_fd()]
                .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
            _ = poll(&mut events, Some(&TURN));
            if self.is_stopping.load(Ordering::Acquire) {
                return;
            }
            // After a failure the lease runs out, which is safe.
            has_changed = self.look(&mut links, changes.take() || has_changed).is_err();
            self.seat.answer(self.port.descriptors());
            // An agent that was killed has left its recorder.
            let others = self.port.board.seated().filter(|&number| number != self.seat.number);
            for empty in others.filter_map(|number| Seat::take(self.port.gate, number)) {
                self.port.board.remove_recorder(empty.number);
            }
        }
    }

    fn look(&self, links: &mut Links, has_changed: bool) -> io::Result<()> {
        let (board, looked_ns) = (&self.port.board, stamp_clock_ns());
        let Some(link) = links.get_uncounted(self.index)? else { return Ok(()) };
        if has_changed {
            self.has_filters.store(links.has_ingress_qdisc(self.index)?, Ordering::Relaxed);
        }
        // All agents together ask for promiscuous mode once.
        let is_shared = link.captures > 1
            || self.has_filters.load(Ordering::Relaxed)
            || link.has_master
            || links.has_further_addresses(self.index)?;
        if is_shared {
            board.drop_until(0);
        }
        if has_changed {
            board.set_host(link.address, &ip_addresses_behind(link.address)?, links.has_erspan()?);
        }
        if !is_shared {
            board.drop_until(looked_ns + LEASE.as_nanos() as u64);
        }
        self.is_shared.store(is_shared, Ordering::Relaxed);
        Ok(())
    }
}
