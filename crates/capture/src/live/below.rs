//! Watches the interfaces from which a bridge, VLAN, macvlan or the like gets its frames. Linux counts a drop only on the
//! interface where it happens.

use std::collections::BTreeMap;
use std::io;

use libc::c_int;

use super::filter;
use super::handlers::Handlers;
use super::link::{Counters, InterfaceState, LinkId, Links};
use super::socket::Socket;

#[derive(Default)]
pub(super) struct Below(BTreeMap<LinkId, Lower>);

struct Lower {
    counters: Counters,
    is_card: bool,
    /// `None` in another namespace.
    strays: Option<Strays>,
}

/// The frames for which the kernel may find no [handler](super::handlers) on that interface, and so count as dropped.
struct Strays {
    socket: Socket,
    handlers: Handlers,
}

/// How much the counters below have risen since the last reading, and by how many frames they may have without any loss.
#[derive(Default)]
pub(super) struct Reading {
    pub missed: u64,
    pub dropped: u64,
    pub unhandled: u64,
    /// The cards, and the members of bonds and teams.
    pub members: Vec<InterfaceState>,
}

impl Below {
    /// Finds all that are below `top` now. A new one counts from here on.
    pub fn read(&mut self, links: &mut Links, top: &InterfaceState) -> io::Result<Reading> {
        let (mut before, mut reading) = (std::mem::take(&mut self.0), Reading::default());
        let mut unread = links.below(top)?;
        if top.is_bundle {
            reading.members = links.members(top.id)?;
        }
        while let Some(link) = unread.pop() {
            if self.0.contains_key(&link.id) {
                continue;
            }
            unread.extend(links.below(&link)?);
            reading.members.extend(if link.is_bundle {
                links.members(link.id)?
            } else {
                Vec::from_iter(link.is_card.then_some(link))
            });
            let mut lower = match before.remove(&link.id) {
                Some(lower) => lower,
                None => {
                    let strays = link.id.namespace.is_none().then(|| Strays::open(link.id.index));
                    let strays = unless_removed(strays.transpose())?.flatten();
                    Lower { counters: link.counters, is_card: link.is_card, strays }
                }
            };
            let earlier = std::mem::replace(&mut lower.counters, link.counters);
            reading.missed += link.counters.missed.saturating_sub(earlier.missed);
            // Those of cards count with their [own counters](super::cards).
            if !link.is_card {
                reading.missed += link.counters.damaged.saturating_sub(earlier.damaged);
            }
            reading.dropped += link.counters.dropped.saturating_sub(earlier.dropped);
            if let Some(strays) = &mut lower.strays {
                reading.unhandled += unless_removed(strays.take(link.id.index))?.unwrap_or(0);
            }
            self.0.insert(link.id, lower);
        }
        Ok(reading)
    }

    pub fn has_card(&self) -> bool {
        self.0.values().any(|lower| lower.is_card)
    }

    /// The indexes of the cards in this namespace.
    pub fn cards(&self) -> impl Iterator<Item = c_int> {
        self.0.iter().filter(|(id, lower)| lower.is_card && id.namespace.is_none()).map(|(id, _)| id.index)
    }
}

/// An interface may be removed at any time, and the next round will show that.
pub(super) fn unless_removed<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result
        .map(Some)
        .or_else(|error| if error.raw_os_error() == Some(libc::ENODEV) { Ok(None) } else { Err(error) })
}

impl Strays {
    fn open(index: c_int) -> io::Result<Strays> {
        let strays = Strays { socket: Socket::new(false)?, handlers: Handlers::default() };
        strays.socket.set_filter(&filter::received_except(strays.handlers.handled()))?;
        strays.socket.bind(index, libc::ETH_P_ALL as u16).map(|()| strays)
    }

    /// Counts those since the last call, and gives their protocols handlers.
    fn take(&mut self, index: c_int) -> io::Result<u64> {
        /// More than the socket's buffer holds.
        const MOST: u64 = 1000;
        let mut count = 0;
        while count < MOST
            && let Some(protocol) = self.socket.take_protocol()
        {
            self.handlers.add(protocol);
            count += 1;
        }
        if count > 0 {
            self.handlers.bind(index)?;
            self.socket.set_filter(&filter::received_except(self.handlers.handled()))?;
        }
        Ok(count)
    }
}
