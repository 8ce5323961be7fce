//! Entries and numbers as bytes.

use std::num::NonZeroU32;

use crosstap_tcp::{Connection, FIRST_FLAT_VERSION, FlatState, HalfOpen, STATE_VERSION};

use crate::booking::Baseline;
use crate::bytes::{put, put_with_length, take, take_with_length};
use crate::changes::patches::{Patch, Patches};
use crate::table::Stored;
use crate::table::arena::Arena;
use crate::table::entry::{Compact, EarlyReasons, Entry, Full, MAX_SIBLINGS};

/// An entry starts with its sibling id and these flags, which announce optional fields in its body.
const HAS_REASONS: u8 = 0x40;
const HAS_EXPOSURE: u8 = 0x80;
const _: () = assert!(MAX_SIBLINGS == HAS_REASONS as usize);

pub(super) trait Coded: Stored {
    const TYPICAL_BYTES: usize;
    /// Whether its entries have serials.
    const IS_NUMBERED: bool;

    /// Writes it whole.
    fn encode(&mut self, patches: &mut Patches, out: &mut Vec<u8>);
    /// Leaves the newest baseline in `input`, and the newest `reasons`.
    fn decode<'a>(
        input: &mut &'a [u8],
        reasons: &mut EarlyReasons,
        exposed_since_us: Option<u64>,
        source: Source<'a, '_>,
    ) -> Option<Self>;
}

/// What it takes to decode an entry, beside its own bytes.
pub(super) struct Source<'a, 'b> {
    pub version: u8,
    /// That of its delta.
    pub horizon_us: u64,
    pub serial: Option<NonZeroU32>,
    pub patches: &'b [Patch<'a>],
    /// Working memory.
    pub flat: &'b mut FlatState,
}

impl Coded for Compact {
    const TYPICAL_BYTES: usize = 26;
    const IS_NUMBERED: bool = false;

    #[inline]
    fn encode(&mut self, _: &mut Patches, out: &mut Vec<u8>) {
        { self.0 }.encode(out);
    }

    fn decode(
        input: &mut &[u8],
        _: &mut EarlyReasons,
        exposed_since_us: Option<u64>,
        source: Source,
    ) -> Option<Compact> {
        HalfOpen::decode(input, source.version).filter(|_| exposed_since_us.is_none()).map(Compact)
    }
}

impl Coded for Full {
    /// With a margin: a delta that outgrows its estimate is copied into twice the room.
    const TYPICAL_BYTES: usize = 160;
    const IS_NUMBERED: bool = true;

    #[inline]
    fn encode(&mut self, patches: &mut Patches, out: &mut Vec<u8>) {
        self.serial = patches.take_serial();
        self.connection.flatten(&mut patches.after);
        patches.after.put_change(&patches.before, out);
    }

    fn decode<'a>(
        input: &mut &'a [u8],
        reasons: &mut EarlyReasons,
        exposed_since_us: Option<u64>,
        source: Source<'a, '_>,
    ) -> Option<Full> {
        let Source { version, horizon_us, serial, patches, flat } = source;
        let connection = if version < FIRST_FLAT_VERSION {
            Connection::decode(input, version)?
        } else {
            flat.set_typical(horizon_us);
            flat.apply(input)?;
            for &(_, mut patch) in patches {
                flat.apply(&mut patch)?;
                if let [newer, baseline @ ..] = patch {
                    (*reasons, *input) = (EarlyReasons(*newer), baseline);
                }
            }
            Connection::unflatten(flat, version)?
        };
        Some(Full {
            exposed_since_us: exposed_since_us.unwrap_or(connection.first_seen_us()),
            // A patch is read in the version of its whole entry, so an older entry takes none.
            serial: serial.filter(|_| version == STATE_VERSION),
            ..Full::new(connection)
        })
    }
}

/// Writes sibling id and flags, key, length, and then the body, which ends with the baseline if there is one.
#[inline]
pub(super) fn put_entry<const N: usize, S: Coded>(
    entry: &mut Entry<N, S>,
    patches: &mut Patches,
    baselines: &Arena,
    out: &mut Vec<u8>,
) {
    let has_reasons = entry.reasons != EarlyReasons::default();
    let has_exposure = entry.conn.exposed_since_us() != entry.conn.first_seen_us();
    out.push(
        entry.sibling_id | (u8::from(has_reasons) * HAS_REASONS) | (u8::from(has_exposure) * HAS_EXPOSURE),
    );
    out.extend_from_slice(&entry.key);
    put_with_length(out, |out| {
        if has_reasons {
            out.push(entry.reasons.0);
        }
        if has_exposure {
            put(out, [entry.conn.exposed_since_us()]);
        }
        entry.conn.encode(patches, out);
        if let Some(baseline) = entry.conn.baseline().and_then(|place| baselines.get(place)) {
            out.extend_from_slice(baseline);
        }
    });
}

/// An entry whose body is still coded: a restore skips most of them.
pub(super) struct CodedEntry<'a, const N: usize> {
    pub key: [u8; N],
    head: u8,
    body: &'a [u8],
}

impl<'a, const N: usize> CodedEntry<'a, N> {
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        let head = *input.split_off_first()?;
        let key = take_key(input)?;
        Some(CodedEntry { key, head, body: take_with_length(input)? })
    }

    pub fn sibling_id(&self) -> u8 {
        self.head % MAX_SIBLINGS as u8
    }

    /// The entry, and its coded baseline, which is empty if it has none.
    pub fn decode<S: Coded>(&self, source: Source<'a, '_>) -> Option<(Entry<N, S>, &'a [u8])> {
        let body = &mut { self.body };
        let mut reasons =
            EarlyReasons(if self.head & HAS_REASONS != 0 { *body.split_off_first()? } else { 0 });
        let exposed_since_us = if self.head & HAS_EXPOSURE != 0 { Some(take::<1>(body)?[0]) } else { None };
        let conn = S::decode(body, &mut reasons, exposed_since_us, source)?;
        let entry = Entry { key: self.key, sibling_id: self.sibling_id(), reasons, conn };
        (body.is_empty() || Baseline::decode(body).is_some()).then_some((entry, *body))
    }
}

pub(super) fn take_key<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
