//! Tells further sightings of one packet from retransmissions, so that each packet is counted once.
//!
//! A packet can be seen twice at one tap ([`same_tap`]), and at several taps along its path ([`vantages`]).

pub mod same_tap;
pub mod vantages;
