//! Entries and numbers as bytes.

use crosstap_tcp::{Connection, HalfOpen};

use crate::booking::{Arena, Baseline};
use crate::table::Stored;
use crate::table::entry::{Compact, EarlyReasons, Entry, Full, MAX_SIBLINGS};

/// An entry starts with its sibling id and these flags, which announce optional fields in its body.
const HAS_REASONS: u8 = 0x40;
const HAS_EXPOSURE: u8 = 0x80;
const _: () = assert!(MAX_SIBLINGS == HAS_REASONS as usize);
/// In place of the length byte, says that the length follows as a `u64`.
const LONG: u8 = u8::MAX;

pub(super) trait Coded: Stored {
    const TYPICAL_BYTES: usize;

    fn encode(&self, out: &mut Vec<u8>);
    fn decode(input: &mut &[u8], version: u8, exposed_since_us: Option<u64>) -> Option<Self>;
}

impl Coded for Compact {
    const TYPICAL_BYTES: usize = 26;

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        { self.0 }.encode(out);
    }

    fn decode(input: &mut &[u8], version: u8, exposed_since_us: Option<u64>) -> Option<Compact> {
        HalfOpen::decode(input, version).filter(|_| exposed_since_us.is_none()).map(Compact)
    }
}

impl Coded for Full {
    /// With its baseline, and a margin: a delta that outgrows its estimate is copied into twice the room.
    const TYPICAL_BYTES: usize = 190;

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.connection.encode(out);
    }

    fn decode(input: &mut &[u8], version: u8, exposed_since_us: Option<u64>) -> Option<Full> {
        let connection = Connection::decode(input, version)?;
        Some(Full {
            exposed_since_us: exposed_since_us.unwrap_or(connection.first_seen_us()),
            ..Full::new(connection)
        })
    }
}

/// Writes sibling id and flags, key, length, and then the body, which ends with the baseline if there is one.
#[inline]
pub(super) fn put_entry<const N: usize, S: Coded>(entry: &Entry<N, S>, baselines: &Arena, out: &mut Vec<u8>) {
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
        entry.conn.encode(out);
        if let Some(baseline) = entry.conn.baseline().and_then(|place| baselines.get(place)) {
            out.extend_from_slice(baseline);
        }
    });
}

#[inline]
pub(crate) fn put_with_length(out: &mut Vec<u8>, put_body: impl FnOnce(&mut Vec<u8>)) {
    out.push(LONG);
    let body = out.len();
    put_body(out);
    match out.len() - body {
        len if len < usize::from(LONG) => out[body - 1] = len as u8,
        len => drop(out.splice(body..body, (len as u64).to_le_bytes())),
    }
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
    pub fn decode<S: Coded>(&self, version: u8) -> Option<(Entry<N, S>, &'a [u8])> {
        let body = &mut { self.body };
        let reasons = EarlyReasons(if self.head & HAS_REASONS != 0 { *body.split_off_first()? } else { 0 });
        let exposed_since_us = if self.head & HAS_EXPOSURE != 0 { Some(take::<1>(body)?[0]) } else { None };
        let conn = S::decode(body, version, exposed_since_us)?;
        let entry = Entry { key: self.key, sibling_id: self.sibling_id(), reasons, conn };
        (body.is_empty() || Baseline::decode(body).is_some()).then_some((entry, *body))
    }
}

#[inline]
pub(crate) fn take_with_length<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = match *input.split_off_first()? {
        LONG => take::<1>(input)?[0].try_into().ok()?,
        len => usize::from(len),
    };
    input.split_off(..len)
}

pub(super) fn take_key<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

pub(crate) fn put<const COUNT: usize>(out: &mut Vec<u8>, numbers: [u64; COUNT]) {
    out.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
}

pub(super) fn take<const COUNT: usize>(input: &mut &[u8]) -> Option<[u64; COUNT]> {
    let numbers = input.split_off(..8 * COUNT)?.as_chunks().0;
    Some(std::array::from_fn(|at| u64::from_le_bytes(numbers[at])))
}
