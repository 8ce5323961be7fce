//! Evidence of taps in series, in a direction that carries only acknowledgements.
//!
//! It has no bytes to show twice. But an acknowledgement that moved the direction on reaches every tap in series,
//! and only one of several in parallel.

use super::Lane;
use super::observe::Sighting;
use crate::codec::{Wire, wire_struct};
use crate::mirror::Print;
use crate::seen::Ack;
use crate::sender::Sender;
use crate::seq::{self, after};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AckWitness {
    /// The packet that another lane is expected to show, and its acknowledgement number.
    awaited: Option<(Print, u32)>,
    /// Bare acknowledgements that one lane has shown behind the others, since it last passed the awaited one by.
    /// They were counted as packets.
    pub trailing: u32,
    trailing_lane: u8,
}

wire_struct!(AckWitness { awaited, trailing, trailing_lane });

impl AckWitness {
    /// Whether a lane that has reached the awaited packet showed it. `None` if the sighting proves nothing.
    pub(super) fn check(&mut self, sighting: &Sighting, lane: &Lane, sender: &Sender) -> Option<bool> {
        let segment = sighting.segment;
        let (is_bare, advances) =
            (seq::span(segment) == 0, Ack::of(segment, lane.highest_ack()) == Ack::Advances);
        let reached = self.awaited.take_if(|&mut (_, ack)| {
            advances && !after(ack, segment.ack) && lane.highest_ack().is_none_or(|own| after(ack, own))
        });
        let shown = reached.map(|(print, _)| print == sighting.print);
        let trails = is_bare && !sighting.is_new() && (advances || after(sender.ack, segment.ack));
        if shown == Some(false) || (trails && usize::from(self.trailing_lane) != sighting.at) {
            (self.trailing, self.trailing_lane) = (0, sighting.at as u8);
        }
        self.trailing = self.trailing.saturating_add(trails.into());
        if self.awaited.is_none() && is_bare && Ack::of(segment, sender.highest_ack()) == Ack::Advances {
            self.awaited = Some((sighting.print, segment.ack));
        }
        // Until the direction has moved on, it may as well be a duplicate ACK.
        shown.filter(|&shown| !shown || after(sender.ack, segment.ack))
    }
}
