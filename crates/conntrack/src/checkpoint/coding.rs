//! Encodes and decodes the table entries that a delta holds whole.

use std::num::NonZeroU32;

use crosstap_tcp::{Code, Connection, FIRST_FLAT_VERSION, FlatState, HalfOpen, Rules, STATE_VERSION};
use crosstap_timing::CaptureTime;

use crate::booking::{Baseline, booked_up_to};
use crate::bytes::{put_times, put_with_length, take_times, take_with_length};
use crate::changes::patches::{Patch, Patches};
use crate::table::InTable;
use crate::table::arena::Arena;
use crate::table::entry::{Compact, Entry, EntryReasons, Full, MAX_SIBLINGS, Tracked, flow_key};

/// An entry starts with its sibling id and these flags, which announce optional fields in its body.
const HAS_REASONS: u8 = 0x40;
const HAS_EXPOSURE: u8 = 0x80;
const _: () = assert!(MAX_SIBLINGS == HAS_REASONS as usize);

pub(super) trait EntryCoding: InTable {
    const TYPICAL_BYTES: usize;
    /// Whether its entries have serials.
    const IS_NUMBERED: bool;

    /// Writes it whole.
    fn encode(&mut self, patches: &mut Patches, out: &mut Vec<u8>);
    /// Reads the rest of an entry's `body`. Leaves the newest `reasons`, and the newest baseline in `source`.
    fn decode(
        body: &[u8],
        reasons: &mut EntryReasons,
        exposed_since: Option<CaptureTime>,
        source: &mut EntrySource,
    ) -> Option<Self>;
}

/// What it takes to decode an entry, beside its own bytes.
pub(super) struct EntrySource<'a> {
    pub key: &'a [u8],
    pub rules: &'a Rules,
    pub version: u8,
    /// That of its delta.
    pub horizon: CaptureTime,
    pub serial: Option<NonZeroU32>,
    pub patches: &'a [Patch<'a>],
    /// Working memory.
    pub flat: &'a mut FlatState,
    pub baseline: &'a mut Vec<u8>,
}

impl EntryCoding for Compact {
    const TYPICAL_BYTES: usize = 26;
    const IS_NUMBERED: bool = false;

    #[inline]
    fn encode(&mut self, _: &mut Patches, out: &mut Vec<u8>) {
        { self.0 }.encode(out);
    }

    fn decode(
        mut body: &[u8],
        _: &mut EntryReasons,
        exposed_since: Option<CaptureTime>,
        source: &mut EntrySource,
    ) -> Option<Compact> {
        HalfOpen::decode(&mut body, source.version)
            .filter(|_| exposed_since.is_none() && body.is_empty())
            .map(Compact)
    }
}

impl EntryCoding for Full {
    /// With a margin: a delta that outgrows its estimate is copied into twice the room.
    const TYPICAL_BYTES: usize = 128;
    const IS_NUMBERED: bool = true;

    #[inline]
    fn encode(&mut self, patches: &mut Patches, out: &mut Vec<u8>) {
        self.serial = patches.take_serial();
        self.connection.flatten(&mut patches.after);
        patches.after.put_change(&patches.before, Code::WHOLE, out);
    }

    fn decode(
        mut body: &[u8],
        reasons: &mut EntryReasons,
        exposed_since: Option<CaptureTime>,
        source: &mut EntrySource,
    ) -> Option<Full> {
        let EntrySource { key, rules, version, horizon, serial, patches, ref mut flat, ref mut baseline } =
            *source;
        let connection = if version < FIRST_FLAT_VERSION {
            let connection = Connection::decode(&mut body, version)?;
            body.clone_into(baseline);
            connection
        } else {
            flat.set_typical(horizon);
            flat.apply(&mut body, Code::WHOLE, version)?;
            body.clone_into(baseline);
            for &Patch { implies_baseline, mut body, .. } in patches {
                if implies_baseline {
                    let conn = Full::new(Connection::unflatten(flat, version)?);
                    let record = conn.record(&flow_key(key), rules);
                    booked_up_to(&conn, reasons.counted(), &record)
                        .encode(|bytes| bytes.clone_into(baseline));
                }
                flat.apply(&mut body, Code::PATCH, version)?;
                if let [newer, rest @ ..] = body {
                    *reasons = EntryReasons(*newer);
                    rest.clone_into(baseline);
                }
            }
            Connection::unflatten(flat, version)?
        };
        Some(Full {
            exposed_since: exposed_since.unwrap_or(connection.first_seen()),
            // A patch is read in the version of its whole entry, so an older entry takes none.
            serial: serial.filter(|_| version == STATE_VERSION),
            ..Full::new(connection)
        })
    }
}

/// Writes sibling id and flags, key, length, and then the body, which ends with the baseline if there is one.
#[inline]
pub(super) fn put_entry<const N: usize, S: EntryCoding>(
    entry: &mut Entry<N, S>,
    patches: &mut Patches,
    baselines: &Arena,
    out: &mut Vec<u8>,
) {
    let has_reasons = entry.reasons != EntryReasons::default();
    let has_exposure = entry.conn.exposed_since() != entry.conn.first_seen();
    out.push(
        entry.sibling_id | (u8::from(has_reasons) * HAS_REASONS) | (u8::from(has_exposure) * HAS_EXPOSURE),
    );
    out.extend_from_slice(&entry.key);
    put_with_length(out, |out| {
        if has_reasons {
            out.push(entry.reasons.0);
        }
        if has_exposure {
            put_times(out, [entry.conn.exposed_since()]);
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

    /// Leaves the entry's coded baseline in `source`. That is empty if it has none.
    pub fn decode<S: EntryCoding>(&self, source: &mut EntrySource) -> Option<Entry<N, S>> {
        let body = &mut { self.body };
        let mut reasons =
            EntryReasons(if self.head & HAS_REASONS != 0 { *body.split_off_first()? } else { 0 });
        let exposed_since =
            if self.head & HAS_EXPOSURE != 0 { Some(take_times::<1>(body)?[0]) } else { None };
        source.baseline.clear();
        let conn = S::decode(body, &mut reasons, exposed_since, source)?;
        let entry = Entry { key: self.key, sibling_id: self.sibling_id(), reasons, conn };
        (source.baseline.is_empty() || Baseline::decode(source.baseline).is_some()).then_some(entry)
    }
}

pub(super) fn take_key<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
