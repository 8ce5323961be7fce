//! Remembers how a connection was counted, so that a later piece can replace that count.

use crosstap_packet::TapId;
use crosstap_record::{Handshake, HandshakeOutcome, PartialScope, Path, Record, Standing, Taps};

use crate::stored::{StateReader, Stored};

/// The count that a later piece replaces if the handshake gets further, or the connection shows at other taps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierCount {
    pub standing: Standing,
    pub outcome: HandshakeOutcome,
    /// Empty unless the handshake is pending.
    pub tries: Vec<Tries>,
}

/// The earlier pieces that the same taps saw. Each array is client to server, then server to client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tries {
    pub taps: [Taps; 2],
    /// Their packets and their retries.
    pub counts: [(u32, u32); 2],
}

impl EarlierCount {
    /// For the piece after `record`, whose `own` count is given. `None` if the count is final.
    pub(super) fn after(
        record: &Record,
        own: Option<&EarlierCount>,
        standing: Option<Standing>,
    ) -> Option<EarlierCount> {
        let outcome = own.map_or_else(|| HandshakeOutcome::of(record), |own| own.outcome.followed_by(record));
        if !outcome.handshake.is_pending() {
            return Some(EarlierCount { standing: standing?, outcome, tries: Vec::new() });
        }
        let mut tries = own.map(|own| own.tries.clone()).unwrap_or_default();
        let directions = [&record.c2s, &record.s2c];
        let taps = directions.map(|direction| direction.taps.clone());
        let at = tries.iter().position(|earlier| earlier.taps == taps).unwrap_or_else(|| {
            tries.push(Tries { taps, counts: Default::default() });
            tries.len() - 1
        });
        for ((packets, retries), direction) in tries[at].counts.iter_mut().zip(directions) {
            *packets = packets.saturating_add(direction.packets.try_into().unwrap_or(u32::MAX));
            *retries = retries.saturating_add(direction.retransmissions.unwrap_or(0));
        }
        // Earlier releases made the count of a pending handshake final only if they left it out.
        Some(EarlierCount {
            standing: standing.unwrap_or(Standing::of(Some(PartialScope::OwnTaps))),
            outcome,
            tries,
        })
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let spilled = self
            .outcome
            .taps
            .iter()
            .chain(self.tries.iter().flat_map(|tries| &tries.taps))
            .filter(|taps| taps.len() > taps.inline_size());
        size_of::<EarlierCount>()
            + self.tries.len() * size_of::<Tries>()
            + spilled.map(|taps| taps.len() * size_of::<TapId>()).sum::<usize>()
    }
}

impl Stored for EarlierCount {
    fn put(&self, out: &mut Vec<u8>) {
        self.standing.scope.put(out);
        self.outcome.put(out);
        self.tries.put(out);
        out.push(u8::from(self.standing.is_unsure) | u8::from(self.standing.is_surely_one_way) << 1);
    }

    fn get(input: &mut StateReader) -> Option<EarlierCount> {
        let (scope, earlier) = Stored::get(input)?;
        // Version 2 kept what the open piece had changed apart.
        let changed: Option<HandshakeOutcome> = if input.version == 2 { Stored::get(input)? } else { None };
        let tries = input.since(5)?;
        let flags: u8 = input.since(6)?;
        let standing = Standing { scope, is_unsure: flags & 1 != 0, is_surely_one_way: flags & 2 != 0 };
        Some(EarlierCount { standing, outcome: changed.unwrap_or(earlier), tries })
    }
}

impl Stored for Tries {
    fn put(&self, out: &mut Vec<u8>) {
        self.taps.iter().for_each(|taps| taps.to_vec().put(out));
        self.counts.iter().for_each(|counts| counts.put(out));
    }

    fn get(input: &mut StateReader) -> Option<Tries> {
        Some(Tries { taps: get_taps(input)?, counts: [Stored::get(input)?, Stored::get(input)?] })
    }
}

fn get_taps(input: &mut StateReader) -> Option<[Taps; 2]> {
    let (c2s, s2c): (Vec<TapId>, Vec<TapId>) = Stored::get(input)?;
    Some([Taps::from_slice(&c2s), Taps::from_slice(&s2c)])
}

impl Stored for HandshakeOutcome {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.path as u8 | (self.handshake as u8) << 4);
        self.taps.iter().for_each(|taps| taps.to_vec().put(out));
    }

    fn get(input: &mut StateReader) -> Option<HandshakeOutcome> {
        let kinds = usize::from(u8::get(input)?);
        Some(HandshakeOutcome {
            handshake: *Handshake::ALL.get(kinds >> 4)?,
            path: *Path::ALL.get(kinds & 15)?,
            taps: get_taps(input)?,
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
