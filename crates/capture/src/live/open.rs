//! Sets up an interface's capture, on one path or the other.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use crosstap_packet::link_type;
use crosstap_timing::CaptureTime;

use super::below::Below;
use super::cards::Cards;
use super::clock::wall_clock_ns;
use super::handlers::Handlers;
use super::link::{LinkId, Links};
use super::losses::Losses;
use super::members::Members;
use super::merge::RingMerge;
use super::offload::SegmentSizes;
use super::pace::Pace;
use super::path::{self, CapturePath, NoXdp};
use super::ring::Ring;
use super::socket::{self, Socket};
use super::{Interface, InterfaceOptions, filter};
use crate::{CaptureError, CaptureFault};

/// Beside XDP, the ring for what the host sends is so many times smaller than the pool.
const SENT_SHARE: usize = 16;

/// Why an interface is opened. Only at first is it an error that it is down, or refuses the XDP that was asked for.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    First,
    Again,
    Bypassed,
}

impl Interface {
    pub fn open(name: &str, options: InterfaceOptions) -> Result<Interface, CaptureError> {
        Interface::start(name, options, Occasion::First)
            .map_err(|fault| CaptureError { name: name.to_owned(), fault })
    }

    /// Closes it, and opens it on the path that suits it now. All from its last watermark to the new start is a gap.
    pub fn reopen(self) -> Result<Interface, CaptureError> {
        let (name, options) = (self.name.clone(), self.options);
        let occasion = if self.needs_rings() { Occasion::Bypassed } else { Occasion::Again };
        drop(self);
        Interface::start(&name, options, occasion).map_err(|fault| CaptureError { name, fault })
    }

    fn start(name: &str, options: InterfaceOptions, occasion: Occasion) -> Result<Interface, CaptureFault> {
        let ring_bytes = options.buffer_bytes.checked_div(options.rings).unwrap_or(0);
        if options.rings > 64 || !(1 << 20..=2 << 30).contains(&ring_bytes) {
            return Err(CaptureFault::RingSize);
        }
        let index = socket::interface_index(name).ok_or(CaptureFault::NoSuchInterface)?;
        Socket::new(true).map_err(denied_as(CaptureFault::NotPermitted))?;
        let mut links = Links::new()?;
        let link = links.get(LinkId::here(index))?.ok_or(CaptureFault::NoSuchInterface)?;
        if !link.is_enabled && occasion == Occasion::First {
            return Err(CaptureFault::InterfaceDown);
        }
        if (libc::ARPHRD_IEEE80211..=libc::ARPHRD_IEEE80211_RADIOTAP).contains(&link.hardware) {
            return Err(CaptureFault::Wireless);
        }
        let is_ethernet = matches!(link.hardware, libc::ARPHRD_ETHER | libc::ARPHRD_LOOPBACK);
        let link_type = if is_ethernet { link_type::ETHERNET } else { link_type::RAW };
        let load_filter = |slots, only_sent| {
            SegmentSizes::new(slots, link.hardware, only_sent).map_err(|error| match error.kind() {
                io::ErrorKind::PermissionDenied => CaptureFault::NotPermitted,
                _ => CaptureFault::NoFilter(error),
            })
        };
        // XDP does not see what the host sends. That ring's filter comes first, so that its failure disturbs no card.
        let sent_bytes = (options.buffer_bytes / SENT_SHARE).clamp(1 << 20, 2 << 30);
        let sent_filter = load_filter(Ring::slots(sent_bytes, filter::OTHER_BYTES), true)?;
        let xdp = match occasion {
            Occasion::Bypassed => Err(NoXdp::Bypassed),
            _ => path::start_xdp(options.path, &mut links, link, options.buffer_bytes),
        };
        if let Err(why) = &xdp
            && (options.path, occasion, why.may_pass()) == (CapturePath::Xdp, Occasion::First, false)
        {
            return Err(CaptureFault::NoXdp(why.to_string()));
        }
        let slots = options.rings * Ring::slots(ring_bytes, filter::OTHER_BYTES);
        let (count, ring_bytes, (segment_sizes, program)) = match xdp {
            Ok(_) => (1, sent_bytes, sent_filter),
            Err(_) => (options.rings, ring_bytes, load_filter(slots, false)?),
        };
        let (mut rings, mut group) = (Vec::new(), None);
        for _ in 0..count {
            let ring = Ring::new(Socket::new(is_ethernet)?, ring_bytes, filter::OTHER_BYTES)?;
            // Between binding and joining the group, a socket would get its own copy of every frame.
            ring.socket.set_filter(filter::NOTHING)?;
            ring.socket.bind(index, libc::ETH_P_ALL as u16)?;
            group = Some(ring.socket.join_fanout(group)?);
            rings.push(ring);
        }
        let mut is_beside_xdp = false;
        if xdp.is_err() {
            rings[0].socket.set_promiscuous(index)?;
            is_beside_xdp = path::wait_for_other_agents(&mut links, link.id)?;
        }
        let mut below = Below::default();
        below.read(&mut links, &link).map_err(denied_as(CaptureFault::HiddenParent))?;
        let mut handlers = if xdp.is_ok() { Handlers::behind_xdp() } else { Handlers::default() };
        handlers.bind(index)?;
        let opening_ns = wall_clock_ns();
        rings.iter().try_for_each(|ring| ring.socket.set_loaded_filter(&program))?;
        // Until now, the kernel counted as dropped every frame of a protocol that the host does not speak.
        let link = links.get(LinkId::here(index))?.ok_or(CaptureFault::NoSuchInterface)?;
        let mut cards = Cards::new()?;
        let failure = cards.read(&link, &below.read(&mut links, &link)?.members).failure;
        failure.map_or(Ok(()), |error| Err(CaptureFault::NoCounters(error)))?;
        let mut memories = Vec::from_iter(rings.iter().map(|ring| Arc::clone(&ring.memory)));
        memories.extend(xdp.iter().map(|xdp| Arc::clone(&xdp.memory)));
        let queues = rings.len() + xdp.as_ref().map_or(0, |xdp| xdp.lanes.len());
        let peer_unsent = if xdp.is_ok() { links.unsent_by_peer(&link)? } else { None };
        let pace = Pace::new(xdp.is_err().then_some(slots));
        Ok(Interface {
            name: name.to_owned(),
            options,
            index,
            link_type,
            rings,
            xdp,
            memories: memories.into(),
            xdp_program: link.xdp_program,
            is_beside_xdp,
            bounds_stamps: false,
            is_alone: false,
            peer_unsent,
            links,
            counters: link.counters,
            is_card: link.is_card,
            below,
            cards,
            members: Members::default(),
            segment_sizes,
            waiting_merged: 0,
            handlers,
            losses: Losses::default(),
            witness: None,
            waiting: RingMerge::new(queues),
            given: VecDeque::new(),
            started: CaptureTime::from_micros(wall_clock_ns() / 1000 + 1),
            watermark_ns: opening_ns,
            pace,
            last_round_ns: opening_ns,
            was_up: link.has_carrier,
            end: None,
        })
    }
}

fn denied_as(fault: CaptureFault) -> impl FnOnce(io::Error) -> CaptureFault {
    |error| if error.kind() == io::ErrorKind::PermissionDenied { fault } else { error.into() }
}
