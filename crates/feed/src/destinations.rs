//! Where the tunnels lead that may carry a mirror without being made for it.
//!
//! Mirrors all end at the tap, and traffic on a link does not. Stray frames to another address prove nothing.

use std::net::IpAddr;

use crosstap_timing::{CaptureTime, Micros, SECOND};

/// An address is in use once it has had so many packets, each a second after the one before. That is sooner than any
/// source becomes busy.
const IN_USE: u8 = 3;
/// So many addresses are no strays, however little each has had, if they come before any is in use.
const MOST_STRAYS: usize = 8;
/// An address that is not in use is forgotten after this silence, so that strays do not add up.
const FORGOTTEN: Micros = Micros::from_secs(60);

#[derive(Default)]
pub(super) struct Destinations {
    /// Each with its count of such packets, and the last one's time.
    addresses: Vec<(IpAddr, u8, CaptureTime)>,
    pub are_several: bool,
}

impl Destinations {
    pub fn handle_packet(&mut self, address: IpAddr, time: CaptureTime) {
        self.addresses.retain(|&(_, count, last)| count >= IN_USE || time.saturating_since(last) < FORGOTTEN);
        let is_full = self.addresses.len() > MOST_STRAYS;
        match self.addresses.iter_mut().find(|(known, ..)| *known == address) {
            Some((.., last)) if time.saturating_since(*last) < SECOND => return,
            Some((_, count, last)) => (*count, *last) = (count.saturating_add(1), time),
            None if is_full => return,
            None => self.addresses.push((address, 1, time)),
        }
        let in_use = self.addresses.iter().filter(|&&(_, count, _)| count >= IN_USE).count();
        self.are_several = in_use > 1 || (in_use == 0 && self.addresses.len() > MOST_STRAYS);
    }

    pub fn may_be_one(&self) -> bool {
        !self.are_several && !self.addresses.is_empty()
    }
}
