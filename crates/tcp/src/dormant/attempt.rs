//! Remembers how a connection with a pending handshake was counted, so that a later piece can replace that count.

use crosstap_packet::TapId;
use crosstap_record::{Handshake, HandshakeOutcome, PartialScope, Path, Record, Taps};

use crate::stored::{StateReader, Stored};

/// The count that a later piece replaces if the handshake gets further.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub scope: Option<PartialScope>,
    pub outcome: HandshakeOutcome,
    /// The packets and the retries of the earlier pieces: client to server, then server to client.
    pub tries: [(u32, u32); 2],
}

impl Attempt {
    /// For the piece after `record`, whose `own` attempt is given. The count has `scope`.
    pub(super) fn after(
        record: &Record,
        own: Option<&Attempt>,
        scope: Option<PartialScope>,
    ) -> Option<Attempt> {
        let outcome = own.map_or_else(|| HandshakeOutcome::of(record), |own| own.outcome.followed_by(record));
        let tries = [(0, &record.c2s), (1, &record.s2c)].map(|(at, direction)| {
            let (packets, retries) = own.map_or((0, 0), |own| own.tries[at]);
            (
                packets.saturating_add(direction.packets.try_into().unwrap_or(u32::MAX)),
                retries.saturating_add(direction.retransmissions.unwrap_or(0)),
            )
        });
        outcome.handshake.is_pending().then(|| Attempt {
            scope: own.map_or(scope, |own| own.scope),
            outcome,
            tries,
        })
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let spilled = self.outcome.taps.iter().filter(|taps| taps.len() > taps.inline_size());
        size_of::<Attempt>() + spilled.map(|taps| taps.len() * size_of::<TapId>()).sum::<usize>()
    }
}

impl Stored for Attempt {
    fn put(&self, out: &mut Vec<u8>) {
        self.scope.put(out);
        self.outcome.put(out);
        self.tries.iter().for_each(|tries| tries.put(out));
    }

    fn get(input: &mut StateReader) -> Option<Attempt> {
        let (scope, earlier) = Stored::get(input)?;
        // Version 2 kept what the open piece had changed apart.
        let changed: Option<HandshakeOutcome> = if input.version == 2 { Stored::get(input)? } else { None };
        let tries =
            if input.version >= 5 { [Stored::get(input)?, Stored::get(input)?] } else { Default::default() };
        Some(Attempt { scope, outcome: changed.unwrap_or(earlier), tries })
    }
}

impl Stored for HandshakeOutcome {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.path as u8 | (self.handshake as u8) << 4);
        self.taps.iter().for_each(|taps| taps.to_vec().put(out));
    }

    fn get(input: &mut StateReader) -> Option<HandshakeOutcome> {
        let kinds = usize::from(u8::get(input)?);
        let (c2s, s2c): (Vec<TapId>, Vec<TapId>) = Stored::get(input)?;
        Some(HandshakeOutcome {
            handshake: *Handshake::ALL.get(kinds >> 4)?,
            path: *Path::ALL.get(kinds & 15)?,
            taps: [Taps::from_slice(&c2s), Taps::from_slice(&s2c)],
        })
    }
}

impl Stored for PartialScope {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(*self as u8);
    }

    fn get(input: &mut StateReader) -> Option<PartialScope> {
        PartialScope::ALL.get(usize::from(u8::get(input)?)).copied()
    }
}
