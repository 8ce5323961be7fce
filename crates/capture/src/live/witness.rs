//! Bounds the time that an older capture of the interface has given a frame which came without a timestamp.
//!
//! The kernel hands a frame to the captures, newest first, and then to the sockets that are bound to its protocol. Each
//! ring reads the clock. So an older capture's time lies between this one's and that of such a socket, the *witness*.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::num::NonZeroU16;

use libc::c_int;

use super::filter;
use super::ring::Ring;
use super::scan::FrameRing;
use super::socket::Socket;

/// For each protocol. A frame that finds no room has no bound.
const RING_BYTES: usize = 8 << 20;

pub(super) struct Witness {
    rings: Vec<Ring>,
    hasher: RandomState,
    /// By the hash of a frame's first bytes. Equal frames have the latest of their times.
    stamps_ns: HashMap<u64, u64>,
}

impl Witness {
    pub fn open(index: c_int) -> io::Result<Witness> {
        let open = |protocol: c_int| {
            let ring = Ring::new(Socket::new(true)?, RING_BYTES, filter::PLAIN_TCP_BYTES)?;
            ring.socket.set_filter(filter::FIRST_HEADERS)?;
            ring.socket.bind(index, protocol as u16).map(|()| ring)
        };
        let rings = vec![open(libc::ETH_P_IP)?, open(libc::ETH_P_IPV6)?];
        Ok(Witness { rings, hasher: RandomState::new(), stamps_ns: HashMap::new() })
    }

    /// Reads its rings, and forgets the time before `watermark_ns`. Returns the time up to which it has read them.
    pub fn collect(&mut self, watermark_ns: u64, now_ns: u64) -> u64 {
        self.stamps_ns.retain(|_, stamp_ns| *stamp_ns >= watermark_ns);
        let read = |ring: &mut Ring| {
            let covered_ns = ring.collect_each(now_ns, usize::MAX, |found| {
                if found.has_own_stamp {
                    let latest_ns = self.stamps_ns.entry(self.hasher.hash_one(found.data)).or_default();
                    *latest_ns = found.stamp_ns.max(*latest_ns);
                }
                found.stamp_ns
            });
            ring.release_before(u64::MAX);
            covered_ns
        };
        self.rings.iter_mut().map(read).fold(now_ns, u64::min)
    }

    /// See [`FrameNotes::stamp_bound_us`](crosstap_packet::FrameNotes::stamp_bound_us).
    pub fn bound_us(&self, data: &[u8], stamp_ns: u64) -> Option<NonZeroU16> {
        let first_bytes = &data[..data.len().min(filter::PLAIN_TCP_BYTES as usize)];
        let latest_ns =
            self.stamps_ns.get(&self.hasher.hash_one(first_bytes)).filter(|&&ns| ns >= stamp_ns)?;
        NonZeroU16::new((latest_ns / 1000 - stamp_ns / 1000 + 1).try_into().ok()?)
    }
}
