//! The stored form of a tracker: what changed between two commits.
//!
//! | part | content |
//! |---|---|
//! | versions | one byte for this layout, one for the connections' own |
//! | header | horizon, clock, evictions so far, and the times before which earlier deltas' entries are void |
//! | gaps | all of them |
//! | filter | the generations that changed |
//! | removals | key and lane of each connection that left early, IPv4 then IPv6 |
//! | entries | the changed ones, whole: IPv4 compact, IPv4 full, IPv6 compact, IPv6 full |
//!
//! Numbers are little-endian `u64`, and each list starts with its length. Storage checks for damage;
//! this module only promises not to panic on it.

use crosstap_record::PartialReasons;
use crosstap_tcp::{Connection, HalfOpen, Rules, STATE_VERSION};

use crate::Tracker;
use crate::books::Books;
use crate::entry::{Compact, Entry, Full, LANES, State};
use crate::filter::{Block, Generation};
use crate::gaps::Gap;
use crate::store::{Store, Stored, in_table};
use crate::table::Table;

const VERSION: u8 = 1;

/// An entry starts with its lane and these flags, which announce optional fields after the key.
const HAS_MARKS: u8 = 0x40;
const HAS_EXPOSURE: u8 = 0x80;
const _: () = assert!(LANES == HAS_MARKS as usize);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    #[error("a tracker delta has format version {0}, and this release reads only version {VERSION}")]
    UnknownVersion(u8),
    #[error(
        "a tracker delta has connection state of version {0}, and this release reads only version {STATE_VERSION}"
    )]
    UnknownStateVersion(u8),
    #[error("a tracker delta is damaged")]
    Damaged,
    #[error("the tracker deltas are not in the order in which they were taken")]
    OutOfOrder,
}

/// The connections that left before their time since the last delta, which a restore must not bring back.
#[derive(Default)]
pub(crate) struct Removals {
    /// No delta holds a connection that began at or after this time. Zero unless deltas are kept.
    stored_before_us: u64,
    /// Every compact entry last seen before this time is gone. Eviction takes the oldest first, so this one
    /// number stands for nearly all the removals of a SYN burst.
    compact_before_us: u64,
    everything: bool,
    /// Key and lane of each of the rest, for IPv4 and IPv6.
    named: [Vec<u8>; 2],
}

impl Removals {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.named[0].capacity() + self.named[1].capacity()
    }

    #[inline]
    pub fn note<const N: usize, S: State>(&mut self, entry: &Entry<N, S>) {
        let is_implied =
            S::FIRST_SLOT == Compact::FIRST_SLOT && entry.state.last_seen_us() < self.compact_before_us;
        if entry.state.first_seen_us() < self.stored_before_us && !is_implied {
            let named = &mut self.named[usize::from(N > 12)];
            if named.capacity() - named.len() <= N {
                named.reserve_exact(named.len() / 8 + N + 1);
            }
            named.extend_from_slice(&entry.key);
            named.push(entry.lane);
        }
    }

    pub fn half_open_gone_before(&mut self, time_us: u64) {
        self.compact_before_us = self.compact_before_us.max(time_us);
    }

    pub fn everything_gone(&mut self) {
        *self = Removals { everything: true, ..Removals::default() };
    }
}

impl Tracker {
    /// Switches on the change tracking that [`Tracker::take_delta`] needs. Call it before the first delta.
    pub fn keep_deltas(&mut self) {
        self.keeps_deltas = true;
    }

    /// Roughly what [`Tracker::take_delta`] would append now.
    pub fn delta_bytes_estimate(&self) -> usize {
        fn entries<const N: usize, S: Coded>(table: &Table<N, S>) -> usize {
            table.changed() * (1 + N + S::TYPICAL_BYTES)
        }
        let Books { gaps, filter, removals, .. } = &self.books;
        let changed = filter.generations.iter().filter(|generation| generation.changed);
        128 + size_of_val(gaps.all())
            + changed.map(|generation| size_of_val(&*generation.blocks)).sum::<usize>()
            + removals.memory_bytes()
            + entries(&self.v4.tables.compact)
            + entries(&self.v4.tables.full)
            + entries(&self.v6.tables.compact)
            + entries(&self.v6.tables.full)
    }

    /// Appends what changed since the last call. Call it right after `advance` or `finish`.
    ///
    /// A delta is needed until the horizon of the newest one is an idle timeout past its own.
    pub fn take_delta(&mut self, out: &mut Vec<u8>) {
        assert!(self.keeps_deltas, "keep_deltas comes first");
        out.reserve(self.delta_bytes_estimate());
        let deleted_us = self.books.deadline_us(self.books.horizon_us);
        let Books { horizon_us, clock_us, gaps, filter, removals, evicted, .. } = &mut self.books;
        let removals =
            std::mem::replace(removals, Removals { stored_before_us: *clock_us, ..Removals::default() });
        let [compact_before_us, full_before_us] =
            if removals.everything { [u64::MAX; 2] } else { [removals.compact_before_us, 0] };
        out.extend([VERSION, STATE_VERSION]);
        put(out, [*horizon_us, *clock_us, *evicted, compact_before_us, full_before_us]);

        put(out, [gaps.all().len() as u64]);
        for gap in gaps.all() {
            put(out, [gap.tap.map_or(u64::MAX, u64::from), gap.start_us, gap.end_us]);
        }
        put(
            out,
            [
                filter.next_id,
                filter.generations.iter().filter(|generation| generation.changed).count() as u64,
            ],
        );
        for generation in &mut filter.generations {
            if generation.changed {
                generation.changed = generation.outlives(deleted_us);
                let Generation { id, begun_us, until_us, keys, ref blocks, .. } = *generation;
                put(out, [id, begun_us, until_us, keys, blocks.len() as u64]);
                blocks.iter().for_each(|&block| put(out, block));
            }
        }
        for named in removals.named {
            put(out, [named.len() as u64]);
            out.extend_from_slice(&named);
        }
        put_entries(&mut self.v4.tables.compact, *horizon_us, out);
        put_entries(&mut self.v4.tables.full, *horizon_us, out);
        put_entries(&mut self.v6.tables.compact, *horizon_us, out);
        put_entries(&mut self.v6.tables.full, *horizon_us, out);
    }

    /// Rebuilds a tracker from the deltas that are still needed, oldest first. Its own deltas continue
    /// the series. It has no budget until it is given one.
    pub fn restore(rules: Rules, hash_key: [u8; 16], deltas: &[&[u8]]) -> Result<Tracker, RestoreError> {
        let mut tracker = Tracker::new(rules, hash_key);
        tracker.keep_deltas();
        let headers = deltas.iter().map(|delta| Header::read(delta)).collect::<Result<Vec<_>, _>>()?;
        let Some(newest) = headers.last() else { return Ok(tracker) };
        if !headers.is_sorted_by_key(|header| header.horizon_us) {
            return Err(RestoreError::OutOfOrder);
        }
        let books = &mut tracker.books;
        (books.horizon_us, books.clock_us, books.evicted) =
            (newest.horizon_us, newest.clock_us, newest.evicted);
        books.removals.stored_before_us = newest.clock_us;
        books.gaps.begin_round(newest.clock_us);

        // Knowing the end, it never loads what a later delta says is overdue or gone wholesale.
        let mut void_before_us = vec![[books.silent_before_us(newest.horizon_us); 2]; headers.len()];
        for at in (1..headers.len()).rev() {
            void_before_us[at - 1] =
                [0, 1].map(|form| void_before_us[at][form].max(headers[at].voids_before_us[form]));
        }
        for (at, header) in headers.iter().enumerate() {
            tracker
                .apply(header.body, void_before_us[at], at + 1 == headers.len())
                .ok_or(RestoreError::Damaged)?;
        }
        tracker.v4.settle(&tracker.books);
        tracker.v6.settle(&tracker.books);
        Ok(tracker)
    }

    fn apply(&mut self, mut input: &[u8], void_before_us: [u64; 2], is_newest: bool) -> Option<()> {
        let (input, books) = (&mut input, &mut self.books);
        for _ in 0..take::<1>(input)?[0] {
            let [tap, start_us, end_us] = take(input)?;
            if is_newest {
                books.gaps.declare(Gap { tap: tap.try_into().ok(), start_us, end_us }, books.horizon_us);
            }
        }
        let [next_id, generations] = take(input)?;
        books.filter.next_id = next_id;
        for _ in 0..generations {
            let [id, begun_us, until_us, keys, blocks] = take(input)?;
            let blocks: Box<[Block]> = (0..blocks).map(|_| take(input)).collect::<Option<_>>()?;
            if !blocks.len().is_power_of_two() {
                return None;
            }
            let mut generation = Generation { id, begun_us, until_us, keys, blocks, changed: false };
            generation.changed = generation.outlives(books.deadline_us(books.horizon_us));
            books.filter.put(generation);
            books.filter.forget(books.horizon_us);
        }
        self.v4.apply_removals(input, books)?;
        self.v6.apply_removals(input, books)?;
        self.v4.apply_entries::<Compact>(input, void_before_us[0], books)?;
        self.v4.apply_entries::<Full>(input, void_before_us[1], books)?;
        self.v6.apply_entries::<Compact>(input, void_before_us[0], books)?;
        self.v6.apply_entries::<Full>(input, void_before_us[1], books)?;
        input.is_empty().then_some(())
    }
}

struct Header<'a> {
    horizon_us: u64,
    clock_us: u64,
    evicted: u64,
    /// Earlier deltas' compact and full entries are void if they were last seen before these times.
    voids_before_us: [u64; 2],
    body: &'a [u8],
}

impl Header<'_> {
    fn read(mut input: &[u8]) -> Result<Header<'_>, RestoreError> {
        match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            VERSION => {}
            other => return Err(RestoreError::UnknownVersion(other)),
        }
        match *input.split_off_first().ok_or(RestoreError::Damaged)? {
            STATE_VERSION => {}
            other => return Err(RestoreError::UnknownStateVersion(other)),
        }
        let [horizon_us, clock_us, evicted, compact_us, full_us] =
            take(&mut input).ok_or(RestoreError::Damaged)?;
        Ok(Header { horizon_us, clock_us, evicted, voids_before_us: [compact_us, full_us], body: input })
    }
}

impl<const N: usize> Store<N> {
    fn apply_removals(&mut self, input: &mut &[u8], books: &Books) -> Option<()> {
        let [bytes] = take(input)?;
        let mut named = input.split_off(..usize::try_from(bytes).ok()?)?;
        while !named.is_empty() {
            let key = take_key(&mut named)?;
            self.forget(&key, books.hasher.hash(&key), *named.split_off_first()?, books);
        }
        Some(())
    }

    fn apply_entries<S: Coded>(
        &mut self,
        input: &mut &[u8],
        void_before_us: u64,
        books: &mut Books,
    ) -> Option<()> {
        for _ in 0..take::<1>(input)?[0] {
            let entry: Entry<N, S> = take_entry(input)?;
            let hash = books.hasher.hash(&entry.key);
            self.forget(&entry.key, hash, entry.lane, books);
            if entry.state.last_seen_us() >= void_before_us {
                books.gaps.note_exposure(entry.state.exposed_since_us());
                self.insert(hash, entry, &books.hasher);
            }
        }
        Some(())
    }

    fn forget(&mut self, key: &[u8; N], hash: u64, lane: u8, books: &Books) {
        let mut found = None;
        self.find(key, hash, |slot| {
            if in_table!(&self.tables, slot, |table| table.get(slot).lane) == lane {
                found = Some(slot);
            }
        });
        if let Some(slot) = found {
            self.remove(hash, slot, &books.hasher);
        }
    }

    /// Ends a restore: what was loaded is stored already.
    fn settle(&mut self, books: &Books) {
        self.tables.compact.take_changed(|entry| outlives_delta(entry, books.horizon_us));
        self.tables.full.take_changed(|entry| outlives_delta(entry, books.horizon_us));
        self.shrink(&books.hasher);
    }
}

/// Whether an entry can still be open when a delta taken at `horizon_us` is deleted, so that the next
/// must hold it too. That takes a packet beyond the horizon.
fn outlives_delta<const N: usize, S: State>(entry: &Entry<N, S>, horizon_us: u64) -> bool {
    entry.state.last_seen_us() > horizon_us
}

trait Coded: Stored {
    const TYPICAL_BYTES: usize;

    fn encode(&self, out: &mut Vec<u8>);
    fn decode(input: &mut &[u8], exposed_since_us: Option<u64>) -> Option<Self>;
}

impl Coded for Compact {
    const TYPICAL_BYTES: usize = 28;

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        { self.0 }.encode(out);
    }

    fn decode(input: &mut &[u8], exposed_since_us: Option<u64>) -> Option<Compact> {
        HalfOpen::decode(input).filter(|_| exposed_since_us.is_none()).map(Compact)
    }
}

impl Coded for Full {
    const TYPICAL_BYTES: usize = 160;

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.connection.encode(out);
    }

    fn decode(input: &mut &[u8], exposed_since_us: Option<u64>) -> Option<Full> {
        let connection = Connection::decode(input)?;
        Some(Full { exposed_since_us: exposed_since_us.unwrap_or(connection.first_seen_us()), connection })
    }
}

fn put_entries<const N: usize, S: Coded>(table: &mut Table<N, S>, horizon_us: u64, out: &mut Vec<u8>) {
    put(out, [table.changed() as u64]);
    table.take_changed(|entry| {
        let has_marks = !entry.marks.is_empty();
        let has_exposure = entry.state.exposed_since_us() != entry.state.first_seen_us();
        out.push(entry.lane | (u8::from(has_marks) * HAS_MARKS) | (u8::from(has_exposure) * HAS_EXPOSURE));
        out.extend_from_slice(&entry.key);
        if has_marks {
            out.push(entry.marks.0);
        }
        if has_exposure {
            put(out, [entry.state.exposed_since_us()]);
        }
        entry.state.encode(out);
        outlives_delta(entry, horizon_us)
    });
}

fn take_entry<const N: usize, S: Coded>(input: &mut &[u8]) -> Option<Entry<N, S>> {
    let head = *input.split_off_first()?;
    let key = take_key(input)?;
    let marks = PartialReasons(if head & HAS_MARKS != 0 { *input.split_off_first()? } else { 0 });
    let exposed_since_us = if head & HAS_EXPOSURE != 0 { Some(take::<1>(input)?[0]) } else { None };
    Some(Entry { key, lane: head % LANES as u8, marks, state: S::decode(input, exposed_since_us)? })
}

fn take_key<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

fn put<const COUNT: usize>(out: &mut Vec<u8>, numbers: [u64; COUNT]) {
    out.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
}

fn take<const COUNT: usize>(input: &mut &[u8]) -> Option<[u64; COUNT]> {
    let numbers = input.split_off(..8 * COUNT)?.as_chunks().0;
    Some(std::array::from_fn(|at| u64::from_le_bytes(numbers[at])))
}
