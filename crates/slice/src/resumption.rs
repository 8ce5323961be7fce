//! Tells whether a source's connections went on after a pause just where they had stopped. The mirror then missed
//! nothing: the pause was the traffic's own, as between polls, or between the retries before a dead link.
//!
//! It looks at packets only for a few seconds after a pause, so steady traffic costs it nothing. So it can tell only
//! from the second pause on.

use std::ops::RangeInclusive;

use crosstap_packet::Parsed;
use crosstap_timing::CaptureTime;

use crate::steady::{FEW, PAUSE, STEADY};

const PLACES: usize = 256;
/// A direction that has skipped data outweighs so many that have not.
const SKIP_WEIGHT: usize = 8;

#[derive(Clone)]
pub struct Resumption {
    /// The latest time of any packet, or zero.
    pub newest: CaptureTime,
    last_packet: CaptureTime,
    watched_until: CaptureTime,
    /// By their hashes, the last directions that had data before the pause, until they have more.
    before: [Option<Sent>; PLACES],
    /// Likewise since the pause.
    since: [Option<Sent>; PLACES],
    unbroken: usize,
    /// Those of earlier pauses count too, each half as much as the next.
    skipped: usize,
}

#[derive(Clone, Copy)]
struct Sent {
    hash: u32,
    end: u32,
}

impl Default for Resumption {
    fn default() -> Resumption {
        let (last_packet, watched_until) = (CaptureTime::MAX, CaptureTime::ZERO);
        Resumption {
            newest: CaptureTime::ZERO,
            last_packet,
            watched_until,
            before: [None; _],
            since: [None; _],
            unbroken: 0,
            skipped: 0,
        }
    }
}

impl Resumption {
    /// Takes the time of some packets without a pause among them. Returns whether it wants to be shown them.
    #[inline(always)]
    pub fn advance(&mut self, span: RangeInclusive<CaptureTime>) -> bool {
        if span.start().saturating_since(self.last_packet) > PAUSE {
            self.handle_pause(*span.start());
        }
        (self.last_packet, self.newest) = (*span.end(), self.newest.max(*span.end()));
        self.is_watching()
    }

    /// Whether it will be able to tell after the next pause.
    #[inline(always)]
    pub fn is_watching(&self) -> bool {
        self.last_packet < self.watched_until
    }

    #[cold]
    fn handle_pause(&mut self, end: CaptureTime) {
        let was_watched = self.is_watching();
        for (before, since) in self.before.iter_mut().zip(&mut self.since) {
            *before = since.take().or(*before).filter(|_| was_watched);
        }
        (self.watched_until, self.unbroken, self.skipped) = (end.saturating_add(STEADY), 0, self.skipped / 2);
    }

    /// Takes a packet with its direction's hash.
    #[inline(never)]
    pub fn note(&mut self, hash: u32, packet: &Parsed) {
        let (place, packet) = (hash as usize % PLACES, packet.identity());
        if hash == 0 || !packet.has_data() {
            return;
        }
        let is_beyond = |number: u32, sent: &Sent| number.wrapping_sub(sent.end).cast_signed() > 0;
        let earlier = self.before[place].take_if(|sent| sent.hash == hash);
        match earlier {
            Some(sent) if is_beyond(packet.seq(), &sent) => self.skipped += SKIP_WEIGHT,
            Some(_) => self.unbroken += 1,
            None => {}
        }
        let further =
            earlier.or(self.since[place]).filter(|sent| sent.hash == hash && !is_beyond(packet.end, sent));
        self.since[place] = further.or(Some(Sent { hash, end: packet.end }));
    }

    /// Whether that holds for the last pause, and for most of the data since.
    pub fn is_unbroken(&self) -> bool {
        self.is_watching()
            && self.unbroken >= FEW + self.skipped
            && 2 * self.unbroken >= self.since.iter().flatten().count()
    }
}
