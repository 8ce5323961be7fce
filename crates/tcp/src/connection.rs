//! One connection, as the tracker holds it.

use crosstap_packet::{Flags, FlowKey, Segment, TapId};
use crosstap_record::{Ending, Record};

use crate::codec::{Reader, Wire};
use crate::fit::Resemblance;
use crate::middlebox::Intercepted;
use crate::sender::Shown;
use crate::tracked::Tracked;
use crate::{Fit, HalfOpen, Rules, Sighting};

/// The state of one connection. Give it the segments that [`Connection::fit`] accepts, in the order of
/// their capture time, and ask for its [`Connection::record`] at the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Connection(State);

/// A connection that begins like a [`HalfOpen`] is one for as long as it can be. So the records do not depend
/// on which of the two types the tracker keeps it in.
#[derive(Clone, Debug, PartialEq, Eq)]
enum State {
    Opening(HalfOpen),
    Tracked(Tracked),
    Intercepted(Box<Intercepted>),
}

const _: () = assert!(size_of::<Connection>() <= 224);

impl Connection {
    pub fn open(tap: TapId, segment: &Segment, rules: &Rules) -> Connection {
        if let Some(half_open) = HalfOpen::open(tap, segment, rules) {
            return half_open.promote(rules);
        }
        let mut tracked = Tracked::starting_at(segment.time_us);
        tracked.note_echo(segment);
        tracked.observe(tap, segment, rules);
        Connection(State::Tracked(tracked))
    }

    pub(crate) fn opening(half_open: HalfOpen) -> Connection {
        Connection(State::Opening(half_open))
    }

    /// How well a segment matches. `None` means that it belongs to another connection between the same ports.
    #[inline]
    pub fn fit(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        match &self.0 {
            State::Opening(half_open) => half_open.fit(tap, segment, rules),
            _ if rules.has_expired(self.last_seen_us(), segment.time_us) => None,
            State::Tracked(tracked) => tracked.fit(tap, segment, rules),
            State::Intercepted(intercepted) => intercepted.fit(tap, segment, rules),
        }
    }

    #[inline]
    pub fn observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if let State::Tracked(tracked) = &mut self.0
            && tracked.short_cut(&[(tap, segment)], rules) == 1
        {
            return;
        }
        self.observe_by_general_path(tap, segment, rules);
    }

    /// Observes `sightings`, which are in time order, up to the first that has no [`Connection::fit`]. Returns
    /// how many it took. It is much faster than the two calls for each.
    #[inline]
    pub fn observe_fitting(&mut self, sightings: &[Sighting], rules: &Rules) -> usize {
        let mut taken = 0;
        loop {
            if let State::Tracked(tracked) = &mut self.0 {
                taken += tracked.observe_ordinary(&sightings[taken..], rules);
            }
            match sightings.get(taken) {
                Some(&(tap, segment)) if self.try_observe(tap, segment, rules) => taken += 1,
                _ => return taken,
            }
        }
    }

    #[inline(never)]
    fn try_observe(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        self.fit(tap, segment, rules).map(|_| self.observe_by_general_path(tap, segment, rules)).is_some()
    }

    /// As [`Connection::observe_fitting`], but it may stop early, and takes only segments that simply
    /// continue their streams. Its heap, and whether it is half-open or closed, stay as they are.
    #[inline]
    pub fn observe_ordinary(&mut self, sightings: &[Sighting], rules: &Rules) -> usize {
        match &mut self.0 {
            // After a FIN, a mere acknowledgement can close it.
            State::Tracked(tracked) if !tracked.senders.iter().any(|sender| sender.has(Shown::FIN)) => {
                tracked.observe_ordinary(sightings, rules)
            }
            _ => 0,
        }
    }

    /// As [`Connection::observe`], without the fast path. Tests hold the two against each other.
    #[inline(never)]
    pub fn observe_by_general_path(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if let State::Opening(half_open) = &mut self.0 {
            if half_open.try_observe(tap, segment, rules) {
                return;
            }
            self.0 = State::Tracked(half_open.expand(rules));
        }
        if let State::Tracked(tracked) = &mut self.0 {
            if !tracked.shows_middlebox(tap, segment, rules) {
                tracked.note_doubt(tap, segment);
                tracked.note_echo(segment);
                return tracked.observe_any(tap, segment, rules);
            }
            self.0 = State::Intercepted(Box::new(Intercepted::new(std::mem::take(tracked))));
        }
        if let State::Intercepted(intercepted) = &mut self.0 {
            intercepted.observe(tap, segment, rules);
            if intercepted.is_settled() {
                self.0 = State::Tracked(std::mem::take(&mut intercepted.tracked));
            }
        }
    }

    pub(crate) fn resemblance(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Resemblance> {
        match self.tracked() {
            // A SYN with the one number of a bare handshake would have fitted it.
            Err(_) if segment.flags.any(Flags::SYN) => None,
            _ => self.read(rules, |tracked| tracked.resemblance(tap, segment, rules)),
        }
    }

    pub(crate) fn is_ambiguous(&self) -> bool {
        self.tracked().is_ok_and(|tracked| tracked.senders.iter().any(|sender| sender.has(Shown::AMBIGUOUS)))
    }

    pub(crate) fn is_intercepted(&self) -> bool {
        matches!(self.0, State::Intercepted(_))
    }

    pub(crate) fn read<T>(&self, rules: &Rules, read: impl FnOnce(&Tracked) -> T) -> T {
        match self.tracked() {
            Ok(tracked) => read(tracked),
            Err(half_open) => read(&half_open.expand(rules)),
        }
    }

    pub(crate) fn edit(&mut self, rules: &Rules, edit: impl FnOnce(&mut Tracked)) {
        match &mut self.0 {
            State::Tracked(tracked) => edit(tracked),
            State::Intercepted(intercepted) => edit(&mut intercepted.tracked),
            State::Opening(half_open) => {
                let mut tracked = half_open.expand(rules);
                edit(&mut tracked);
                self.0 = State::Tracked(tracked);
            }
        }
    }

    /// The full state, or else the compact one.
    #[inline(always)]
    fn tracked(&self) -> Result<&Tracked, &HalfOpen> {
        match &self.0 {
            State::Tracked(tracked) => Ok(tracked),
            State::Intercepted(intercepted) => Ok(&intercepted.tracked),
            State::Opening(half_open) => Err(half_open),
        }
    }

    #[inline]
    pub fn first_seen_us(&self) -> u64 {
        self.tracked().map_or_else(HalfOpen::first_seen_us, |tracked| tracked.first_us)
    }

    #[inline]
    pub fn last_seen_us(&self) -> u64 {
        self.tracked().map_or_else(HalfOpen::last_seen_us, |tracked| tracked.last_us)
    }

    /// Whether it was reset, or closed by both sides.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.tracked().map_or_else(HalfOpen::is_closed, |tracked| tracked.ending() != Ending::Idle)
    }

    /// Whether nothing but handshake segments and resets has been seen.
    #[inline]
    pub fn is_half_open(&self) -> bool {
        self.tracked().map_or(true, Tracked::is_half_open)
    }

    /// The memory that it holds beyond its own size.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            State::Tracked(tracked) => tracked.heap_bytes(),
            State::Intercepted(intercepted) => intercepted.heap_bytes(),
            State::Opening(_) => 0,
        }
    }

    /// Gives the address and size of each box that it points to, without reading them, so that they can be
    /// prefetched.
    #[inline]
    pub fn heap_blocks(&self, mut visit: impl FnMut(*const u8, usize)) {
        if let State::Tracked(tracked) = &self.0 {
            for sender in &tracked.senders {
                let blocks = [sender.stream.heap_block(), sender.lanes.as_deref().map(crate::block_of)];
                blocks.into_iter().flatten().for_each(|(address, size)| visit(address, size));
            }
        }
    }

    /// Appends the state, in the format of [`crate::STATE_VERSION`].
    pub fn encode(&self, out: &mut Vec<u8>) {
        match &self.0 {
            State::Tracked(tracked) => {
                1u8.put(out);
                tracked.put(out);
            }
            State::Opening(half_open) => {
                0u8.put(out);
                half_open.encode(out);
            }
            State::Intercepted(intercepted) => {
                2u8.put(out);
                intercepted.put(out);
            }
        }
    }

    /// Reads what [`Connection::encode`] wrote in `version`, and moves `input` past it.
    pub fn decode(input: &mut &[u8], version: u8) -> Option<Connection> {
        let reader = &mut Reader { bytes: input, version };
        let state = match u8::get(reader)? {
            1 => State::Tracked(Tracked::get(reader)?),
            0 => State::Opening(HalfOpen::decode(&mut reader.bytes, version)?),
            2 => State::Intercepted(Wire::get(reader)?),
            _ => return None,
        };
        *input = reader.bytes;
        Some(Connection(state))
    }

    /// The record if the connection ended now. Without a FIN or reset, its ending is `Idle`.
    pub fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        match &self.0 {
            State::Tracked(tracked) => tracked.record(key),
            State::Intercepted(intercepted) => intercepted.record(key),
            State::Opening(half_open) => half_open.record(key, rules),
        }
    }
}
