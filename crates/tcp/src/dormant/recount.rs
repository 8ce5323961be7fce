//! How a connection stands in the summaries, if its first piece left the handshake pending.

use crosstap_packet::TapId;
use crosstap_record::{Handshake, Outcome, PartialScope, Path, Record, Taps};

use crate::stored::{Reader, Stored, stored_struct};

/// What a later piece needs in order to correct its connection's count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recount {
    /// The scope under which the first piece was counted.
    pub scope: Option<PartialScope>,
    /// Of the pieces before this one.
    pub earlier: Outcome,
    /// What is counted, if this piece has changed it.
    pub booked: Option<Outcome>,
}
stored_struct!(Recount { scope, earlier, booked });

impl Recount {
    /// For the piece after `record`. `own` is that record's, and `scope` the one under which it was booked.
    pub(super) fn after(
        record: &Record,
        own: Option<&Recount>,
        scope: Option<PartialScope>,
    ) -> Option<Recount> {
        let (scope, earlier) = match own {
            Some(own) => (own.scope, own.earlier.followed_by(record)),
            None => (scope, record.handshake.is_pending().then(|| Outcome::of(record))?),
        };
        Some(Recount { scope, earlier, booked: None })
    }

    /// What the summaries hold now.
    pub fn counted(&self) -> &Outcome {
        self.booked.as_ref().unwrap_or(&self.earlier)
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let taps = self.booked.iter().chain([&self.earlier]).flat_map(|outcome| &outcome.taps);
        let spilled = taps.filter(|taps| taps.len() > taps.inline_size());
        size_of::<Recount>() + spilled.map(|taps| taps.len() * size_of::<TapId>()).sum::<usize>()
    }
}

impl Stored for Outcome {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.path as u8 | (self.handshake as u8) << 4);
        self.taps.iter().for_each(|taps| taps.to_vec().put(out));
    }

    fn get(input: &mut Reader) -> Option<Outcome> {
        let kinds = usize::from(u8::get(input)?);
        let (c2s, s2c): (Vec<TapId>, Vec<TapId>) = Stored::get(input)?;
        Some(Outcome {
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

    fn get(input: &mut Reader) -> Option<PartialScope> {
        PartialScope::ALL.get(usize::from(u8::get(input)?)).copied()
    }
}
