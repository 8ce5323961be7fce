//! Where the tunnels lead that may carry a mirror without being made for it.
//!
//! Mirrors all end at the tap, and traffic on a link does not. Stray frames to another address prove nothing.

use std::net::IpAddr;

use crosstap_timing::{CaptureTime, SECOND};

/// An address is in use once it has had so many packets, each a second after the one before. That is sooner than any
/// source becomes busy.
const IN_USE: u8 = 3;
/// So many addresses are no strays, however little each has had.
const MOST_STRAYS: usize = 8;

#[derive(Default)]
pub(super) struct Destinations {
    /// Each with its count of such packets, and the last one's time.
    addresses: Vec<(IpAddr, u8, CaptureTime)>,
    pub are_several: bool,
}

impl Destinations {
    pub fn handle_packet(&mut self, address: IpAddr, time: CaptureTime) {
        match self.addresses.iter_mut().find(|(known, ..)| *known == address) {
            Some((.., last)) if time.saturating_since(*last) < SECOND => return,
            Some((_, count, last)) => (*count, *last) = (count.saturating_add(1), time),
            None => self.addresses.push((address, 1, time)),
        }
        let in_use = self.addresses.iter().filter(|&&(_, count, _)| count >= IN_USE);
        self.are_several = in_use.count() > 1 || self.addresses.len() > MOST_STRAYS;
    }

    pub fn may_be_one(&self) -> bool {
        !self.are_several && !self.addresses.is_empty()
    }
}
