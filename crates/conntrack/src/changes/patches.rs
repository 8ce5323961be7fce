//! Stores what a step has changed in a connection, in place of the whole connection.
//!
//! A *patch* is the difference between a connection's state before and after a step or a booking. It is worked out at once,
//! while the connection is in the cache, so no old state is kept. It names the connection by the *serial* of its
//! last whole entry: each delta numbers its full entries, going on from the delta before.
//!
//! Patches need that whole entry, which a cluster deletes after an idle timeout. So they come in *rounds* that are a
//! little shorter, and at the end of each the patched connections are stored whole again.
//!
//! | part | content |
//! |---|---|
//! | head | in two or three bytes, two flags, and how far the serial lies before the first of the patch's own delta |
//! | length | of the rest |
//! | state | its change |
//! | reasons and baseline | if either has changed, unless the baseline is implied |

use std::num::NonZeroU32;

use crosstap_tcp::{Code, FlatState};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::bytes::{put, put_times, put_with_length, take, take_times, take_with_length};
use crate::schedule::timeline::Timeline;
use crate::table::arena::{Arena, ArenaOffset};
use crate::table::entry::{EntryReasons, Full};
use crate::table::paged::Table;

const HEAD_BYTES: usize = 3;
/// Without this flag, the head's last byte is zero and left out.
const IS_LONG: u32 = 1;
/// The connection has got the baseline that its state before the patch gives.
const IMPLIES_BASELINE: u32 = 2;
const FLAG_BITS: u32 = 2;
const DISTANCE_BITS: u32 = u8::BITS * HEAD_BYTES as u32 - FLAG_BITS;
/// Few patches are longer.
const LONG_PATCH_BYTES: usize = 1024;
/// With more steps between two deltas, a patch for each costs more than one whole entry.
const MOST_STEPS: u32 = 2;

#[derive(Default)]
pub(crate) struct Patches {
    /// The end of the round. Zero from then until the next delta, and unless deltas are kept.
    until: CaptureTime,
    /// How far this tracker's rounds are shifted, in 65,536ths of one.
    phase: u16,
    /// The first serial of the delta that began the round.
    round_serial: u32,
    /// That of the next whole entry. It wraps, and an entry that gets zero takes no patches.
    next_serial: u32,
    /// The steps since the last delta, and between it and the one before.
    steps: [u32; 2],
    /// The patches since the last delta.
    log: Vec<u8>,
    /// What they took in the last delta that had any.
    expected_bytes: usize,
    /// The latest baseline that follows from a stored state.
    implied_baseline: Option<ArenaOffset>,
    /// Working memory. While a delta is written, `before` is what its entries are measured from.
    pub before: FlatState,
    pub after: FlatState,
}

/// What a connection had before a step, beside its flat state.
#[derive(Clone, Copy)]
pub(crate) struct Unpatched {
    slot: u32,
    serial: NonZeroU32,
    reasons: EntryReasons,
    exposed_since: CaptureTime,
    baseline: Option<ArenaOffset>,
}

impl Patches {
    /// Shards with different numbers end their rounds at different times.
    pub fn stagger(&mut self, shard: u16) {
        /// Multiples of the golden ratio are spread evenly, however many are taken.
        const GOLDEN: u16 = 40_503;
        self.phase = shard.wrapping_mul(GOLDEN);
    }

    /// The caller sees to it that the next delta stores every patched connection whole.
    pub fn end_round(&mut self) {
        (self.until, self.log) = (CaptureTime::ZERO, Vec::new());
    }

    /// Called before a connection changes. `None` if it must be stored whole.
    #[inline(never)]
    pub fn begin<const N: usize>(
        &mut self,
        table: &Table<N, Full>,
        slot: u32,
        time: &Timeline,
    ) -> Option<Unpatched> {
        let entry = table.get(slot);
        let (conn, serial) = (&entry.conn, entry.conn.serial?);
        let Patches { until, round_serial, next_serial, .. } = *self;
        let distance = self.distance(serial);
        // An older whole entry is no older than the last packet, unless an earlier patch has passed this test.
        let is_kept = distance <= next_serial.wrapping_sub(round_serial)
            || time.deadline(conn.connection.last_seen()) >= until;
        (is_kept && distance >> DISTANCE_BITS == 0 && !table.is_changed(slot)).then(|| {
            self.implied_baseline = None;
            conn.connection.flatten(&mut self.before);
            let (reasons, exposed_since, baseline) = (entry.reasons, conn.exposed_since, conn.baseline);
            Unpatched { slot, serial, reasons, exposed_since, baseline }
        })
    }

    /// Says that the baseline at `place` was made of a connection exactly as it is stored, so a restore can make it too.
    pub fn note_implied_baseline(&mut self, place: ArenaOffset) {
        self.implied_baseline = Some(place);
    }

    /// Writes the patch, unless the connection has left its slot.
    #[inline(never)]
    pub fn end<const N: usize>(&mut self, old: Unpatched, table: &mut Table<N, Full>, baselines: &Arena) {
        let Some(entry) = table.try_get(old.slot) else { return };
        let conn = &entry.conn;
        if (conn.serial, conn.exposed_since) != (Some(old.serial), old.exposed_since) {
            return;
        }
        let distance = self.distance(old.serial);
        let implied = self.implied_baseline.take().filter(|_| entry.reasons == old.reasons);
        let implies_baseline = implied.is_some() && implied == conn.baseline;
        let Patches { log, expected_bytes, before, after, .. } = self;
        if log.capacity() - log.len() < LONG_PATCH_BYTES {
            // To double would waste much, since every shard's log outgrows the last at a booking line.
            log.reserve_exact(
                expected_bytes.saturating_sub(log.len()) + log.len() / 4 + 4 * LONG_PATCH_BYTES,
            );
        }
        conn.connection.flatten(after);
        let head = distance << FLAG_BITS | (u32::from(implies_baseline) * IMPLIES_BASELINE);
        let is_long = head > u16::MAX.into();
        log.extend_from_slice(&(head | (u32::from(is_long) * IS_LONG)).to_le_bytes()[..HEAD_BYTES]);
        log.truncate(log.len() - usize::from(!is_long));
        put_with_length(log, |out| {
            after.put_change(before, Code::PATCH, out);
            if !implies_baseline && (entry.reasons, conn.baseline) != (old.reasons, old.baseline) {
                out.push(entry.reasons.0);
                out.extend_from_slice(
                    conn.baseline.and_then(|place| baselines.get(place)).unwrap_or_default(),
                );
            }
        });
        table.mark_patched(old.slot);
    }

    #[inline]
    fn distance(&self, serial: NonZeroU32) -> u32 {
        self.next_serial.wrapping_sub(serial.get())
    }

    pub fn begin_step(&mut self) {
        self.steps[0] = self.steps[0].saturating_add(1);
    }

    pub fn log_bytes(&self) -> usize {
        self.log.len()
    }

    /// Whether a change in the present step is written as a patch.
    #[inline]
    pub fn are_written(&self, time: &Timeline) -> bool {
        time.clock() < self.until && self.steps[0].max(self.steps[1]) <= MOST_STEPS
    }

    /// Whether there is a round that is over by `horizon`.
    #[inline]
    pub fn end_by(&self, horizon: CaptureTime) -> bool {
        self.until != CaptureTime::ZERO && self.until <= horizon
    }

    /// Writes the patches of a delta at `horizon`, before its entries.
    pub fn put(&mut self, horizon: CaptureTime, idle_timeout: Micros, out: &mut Vec<u8>) {
        self.steps = [0, self.steps[0]];
        self.before.set_typical(horizon);
        if self.until == CaptureTime::ZERO {
            // A connection that was last seen up to a ninth of the timeout before a round can have patches all through it.
            let round = (idle_timeout - idle_timeout / 9).max(MICROSECOND);
            let shifted = horizon.wrapping_add(round / (1 << u16::BITS) * u64::from(self.phase));
            self.round_serial = self.next_serial;
            self.until = horizon.saturating_add(round - shifted.since_zero() % round);
        }
        let log = std::mem::take(&mut self.log);
        if !log.is_empty() {
            self.expected_bytes = log.len();
        }
        put_times(out, [self.until]);
        put(out, [self.round_serial.into(), self.next_serial.into(), log.len() as u64]);
        out.extend_from_slice(&log);
    }

    /// The serial of the next full entry in a delta.
    #[inline]
    pub fn take_serial(&mut self) -> Option<NonZeroU32> {
        let serial = NonZeroU32::new(self.next_serial);
        self.next_serial = self.next_serial.wrapping_add(1);
        serial
    }
}

/// What [`Patches::put`] wrote.
#[derive(Clone, Copy)]
pub(crate) struct StoredPatches<'a> {
    version: u8,
    until: CaptureTime,
    round_serial: u32,
    first_serial: u32,
    log: &'a [u8],
}

impl<'a> StoredPatches<'a> {
    pub fn take(input: &mut &'a [u8], version: u8) -> Option<Self> {
        let [until] = take_times(input)?;
        let [round_serial, first_serial, len] = take(input)?;
        let log = input.split_off(..usize::try_from(len).ok()?)?;
        Some(StoredPatches {
            version,
            until,
            round_serial: round_serial.try_into().ok()?,
            first_serial: first_serial.try_into().ok()?,
            log,
        })
    }

    /// The state in which the tracker numbered this delta's entries.
    pub fn numbering(&self) -> Patches {
        Patches {
            until: self.until,
            round_serial: self.round_serial,
            next_serial: self.first_serial,
            ..Patches::default()
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Patch<'a> {
    serial: u32,
    pub implies_baseline: bool,
    /// All after its length.
    pub body: &'a [u8],
}

impl<'a> Patch<'a> {
    /// `first_serial` and `version` are those of its delta.
    fn take(log: &mut &'a [u8], first_serial: u32, version: u8) -> Option<Self> {
        // In version 3, the head is always long and has no flags.
        let has_flags = version > 3;
        let len = HEAD_BYTES - usize::from(has_flags && u32::from(*log.first()?) & IS_LONG == 0);
        let head = log.split_off(..len)?.iter().rev().fold(0, |head, &byte| head << 8 | u32::from(byte));
        Some(Patch {
            serial: first_serial.wrapping_sub(if has_flags { head >> FLAG_BITS } else { head }),
            implies_baseline: has_flags && head & IMPLIES_BASELINE != 0,
            body: take_with_length(log)?,
        })
    }
}

/// The patches that a restore needs: by serial, and then oldest first.
pub(crate) struct SortedPatches<'a>(Vec<Patch<'a>>);

impl<'a> SortedPatches<'a> {
    /// `deltas` are oldest first.
    pub fn of(deltas: &[StoredPatches<'a>]) -> Option<Self> {
        let until = deltas.last().map(|newest| newest.until);
        let mut all = Vec::new();
        for &StoredPatches { version, first_serial, mut log, .. } in
            deltas.iter().filter(|of| Some(of.until) == until)
        {
            while !log.is_empty() {
                all.push(Patch::take(&mut log, first_serial, version)?);
            }
        }
        all.sort_by_key(|patch| patch.serial);
        Some(SortedPatches(all))
    }

    pub fn of_entry(&self, serial: NonZeroU32) -> &[Patch<'a>] {
        let rest = &self.0[self.0.partition_point(|other| other.serial < serial.get())..];
        &rest[..rest.iter().take_while(|other| other.serial == serial.get()).count()]
    }
}
