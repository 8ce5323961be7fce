//! A shard's tracker, and all that a thread does with it. This is the slow part of a node's work, and takes no lock.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crosstap_conntrack::{CaptureSpans, Question, Schedule, Stats, Tracker, TrackerScratch};
use crosstap_export::summary::PausedShard;
use crosstap_packet::TapId;
use crosstap_protocol::ids::ShardId;
use crosstap_slice::Slice;
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, ClockMove, DEFAULT_IDLE_TIMEOUT, Micros};

use super::ShardState;
use super::envelope::EnvelopeHeader;
use super::output::ThreadOutput;
use crate::state::ShardMode;

/// A connection that is picked up after a pause has been counted so long after its first packet.
const COUNTED_WITHIN: Micros = DEFAULT_IDLE_TIMEOUT.plus(BOOKING_PERIOD);

pub struct ShardTables {
    pub tracker: Tracker,
    /// The one that the tracker has.
    schedule: Arc<Schedule>,
    hash_key: [u8; 16],
    /// The next delta must stand alone. Either the tracker is new, or it was frozen. The deltas that hold a frozen one's
    /// connections may become needless by their age, before it has moved and closed them.
    needs_whole_delta: bool,
    /// As of the last step: see [`ThreadOutput::is_near_pause`].
    is_near_pause: bool,
}

#[derive(Clone, Copy)]
pub struct TableSizes {
    pub stats: Stats,
    pub table_bytes: usize,
}

impl TableSizes {
    pub fn open_connections(&self) -> u64 {
        self.stats.half_open + self.stats.established
    }
}

/// A shard's tables, away with a thread.
pub struct Loan {
    pub shard: ShardId,
    pub tables: Box<ShardTables>,
    /// The times of skipped tunnels that the shard has heard of since its last loan.
    pub tunnels: Vec<Range<CaptureTime>>,
    pub clock_moves: Vec<(TapId, CaptureTime, ClockMove)>,
}

/// Work that may close connections.
pub enum Change {
    Step {
        step: Box<Step>,
        budget_bytes: usize,
        spans: CaptureSpans,
        /// To be answered after the step.
        questions: Vec<Question>,
    },
    /// Evicts what does not fit, without waiting for the next step.
    Shrink { position: CaptureTime, budget_bytes: usize },
}

type TapSlices = Vec<(TapId, Slice)>;

/// Takes a shard from one position to the next.
pub struct Step {
    pub from: CaptureTime,
    /// Where the slices' time begins. There is no packet before it.
    pub start: CaptureTime,
    pub to: CaptureTime,
    pub slices: TapSlices,
    /// The slices of earlier steps, which the shard took without them.
    pub late: Vec<(Range<CaptureTime>, TapSlices)>,
    /// Whether any tap owed time before this step.
    pub was_owed: bool,
    /// The taps that owe time after it, each with where that begins.
    pub debts: Vec<(TapId, CaptureTime)>,
    pub gaps: Vec<(TapId, Range<CaptureTime>)>,
    /// The gaps of one direction.
    pub lost_directions: Vec<(TapId, Range<CaptureTime>)>,
    /// The end of all feeds, if this reaches it.
    pub end: Option<CaptureTime>,
    /// If the shard is stopped or paused, it has refused the packets from this time on.
    pub refused_from: Option<CaptureTime>,
    pub paused: Option<PausedShard>,
    /// The end of the last step that was paused, which may be this one. Zero if none was.
    pub paused_until: CaptureTime,
    /// About so many keys are to give evidence of the taps' clocks.
    pub sampled_keys: u32,
    /// Whether several taps are fed from files, whose clocks may be any.
    pub has_several_captures: bool,
}

impl Step {
    pub fn packets(&self) -> u64 {
        let all = self.late.iter().flat_map(|(_, slices)| slices).chain(&self.slices);
        all.map(|(_, slice)| u64::from(slice.packets)).sum()
    }
}

/// How much of the tracker a delta holds.
pub enum Extent {
    Nothing,
    Changes,
    Whole,
}

impl ShardTables {
    /// Rebuilds them from a shard's committed deltas.
    pub fn load(
        state: &ShardState,
        schedule: Arc<Schedule>,
        hash_key: [u8; 16],
    ) -> Result<(Box<ShardTables>, EnvelopeHeader), String> {
        let (envelope, mut changes) = EnvelopeHeader::open(&state.deltas)?;
        // With no delta its state was abandoned, and with an empty one it has been frozen.
        let has_missed_time = changes.last().is_none_or(|change| change.is_empty());
        changes.retain(|change| !change.is_empty() && state.mode != ShardMode::Frozen);
        let mut tracker = Tracker::restore(Schedule::clone(&schedule), hash_key, &changes)
            .map_err(|error| error.to_string())?;
        if has_missed_time {
            tracker.declare_state_lost(CaptureTime::ZERO..state.position);
        }
        tracker.stagger_deltas(state.shard.0);
        let needs_whole_delta = has_missed_time && !changes.is_empty();
        Ok((
            Box::new(ShardTables { tracker, schedule, hash_key, needs_whole_delta, is_near_pause: false }),
            envelope,
        ))
    }

    pub fn sizes(&self) -> TableSizes {
        TableSizes { stats: self.tracker.stats(), table_bytes: self.tracker.memory_bytes() }
    }

    /// Returns whether there is anything new to commit.
    pub fn change(&mut self, change: &Change, scratch: &mut TrackerScratch, out: &mut ThreadOutput) -> bool {
        let evicted_dormant = self.tracker.stats().evicted_dormant;
        if let Change::Step { step, .. } = change {
            self.is_near_pause = step.paused_until > CaptureTime::ZERO
                && step.start < self.schedule.deadline(step.paused_until) + COUNTED_WITHIN;
        }
        out.is_near_pause = self.is_near_pause;
        let has_changed = match change {
            Change::Step { step, budget_bytes, spans, .. } => {
                self.tracker.set_budget(*budget_bytes);
                self.tracker.set_spans(spans);
                self.tracker.remember_closed(step.has_several_captures);
                self.step(step, scratch, out)
            }
            &Change::Shrink { position, budget_bytes } => {
                let records = out.counters.totals.records;
                self.tracker.set_budget(budget_bytes);
                self.tracker.advance(position, out);
                out.counters.totals.records > records
            }
        };
        // Dormant connections leave no record that could be counted.
        let evicted = self.tracker.stats().evicted_dormant - evicted_dormant;
        out.counters.totals.evicted_dormant += evicted;
        if let Change::Step { step, .. } = change
            && let Step { paused: Some(paused), to, .. } = &**step
        {
            self.forget_dormant(paused.shard, *to, out);
        }
        has_changed || evicted > 0
    }

    /// Starts a paused shard afresh once its last connection has closed. All that were open have become dormant, and
    /// would go on costing memory and copies for the whole resume window. Their later pieces are partial either way.
    fn forget_dormant(&mut self, shard: u16, position: CaptureTime, out: &mut ThreadOutput) {
        let sizes = self.sizes();
        if sizes.open_connections() == 0 && sizes.stats.dormant > 0 {
            let no_deltas: &[&[u8]] = &[];
            self.tracker = Tracker::restore(Schedule::clone(&self.schedule), self.hash_key, no_deltas)
                .expect("no delta is damaged");
            self.tracker.declare_state_lost(CaptureTime::ZERO..position);
            self.tracker.stagger_deltas(shard);
            self.tracker.advance(position, out);
            self.needs_whole_delta = true;
        }
    }

    fn step(&mut self, step: &Step, scratch: &mut TrackerScratch, out: &mut ThreadOutput) -> bool {
        let &Step { from, start, to, .. } = step;
        for (tap, gap) in &step.gaps {
            out.note_gap(*tap, gap.clone());
            self.tracker.declare_gap(*tap, gap.clone()).inspect(|late| out.note_late_gap(late));
        }
        for (tap, gap) in &step.lost_directions {
            let Some(gap) = self.tracker.untold_loss(*tap, gap.clone()) else { continue };
            out.note_gap(*tap, gap.clone());
            self.tracker.declare_lost_direction(*tap, gap).inspect(|late| out.note_late_gap(late));
        }
        if let Some(from) = step.refused_from {
            self.tracker.declare_state_lost(from..to);
        }
        if let Some(shard) = step.paused {
            out.note_pause(shard, from..to);
        }
        out.counters.totals.packets += step.packets();
        // The cluster has only just had these, so their records are no more overdue than the others of this step.
        out.counters.oldest =
            if step.late.is_empty() { CaptureTime::ZERO } else { self.schedule.silent_before(from) };
        for (span, slices) in &step.late {
            self.tracker.analyse_late(scratch, span.clone(), &bytes_of(slices), out);
        }
        self.tracker.set_owed(&step.debts);
        if !step.slices.is_empty() {
            self.tracker.clock_sampler.begin_step(step.sampled_keys);
            self.tracker.analyse(scratch, start..to, &bytes_of(&step.slices), out);
        }
        let mut has_changed = to > from || step.was_owed;
        if let Some(end) = step.end {
            has_changed |= self.sizes().open_connections() > 0;
            self.tracker.finish(if end > start { end } else { to }, out);
        }
        self.tracker.advance(to, out);
        out.counters.oldest = CaptureTime::ZERO;
        has_changed
    }

    /// Gives the delta, and whether it needs no earlier one.
    pub fn take_delta(&mut self, envelope: &EnvelopeHeader, extent: Extent) -> (Bytes, bool) {
        let extent = if std::mem::take(&mut self.needs_whole_delta) { Extent::Whole } else { extent };
        let mut delta = envelope.encode();
        match extent {
            Extent::Nothing => {}
            Extent::Changes => self.tracker.take_delta(&mut delta),
            Extent::Whole => self.tracker.take_whole_delta(&mut delta),
        }
        (delta.into(), matches!(extent, Extent::Whole))
    }
}

fn bytes_of(slices: &[(TapId, Slice)]) -> Vec<(TapId, &[u8])> {
    slices.iter().map(|(tap, slice)| (*tap, &slice.bytes[..])).collect()
}

impl Loan {
    /// Tells the tracker what has happened since it last worked.
    pub fn catch_up(&mut self, schedule: &Arc<Schedule>) -> &mut ShardTables {
        let tables = &mut *self.tables;
        self.tunnels.drain(..).for_each(|span| tables.tracker.declare_skipped_tunnels(span));
        for (tap, from, clock_move) in self.clock_moves.drain(..) {
            tables.tracker.declare_clock_move(tap, clock_move, from);
        }
        if !Arc::ptr_eq(schedule, &tables.schedule) {
            tables.schedule = schedule.clone();
            tables.tracker.set_schedule(Schedule::clone(schedule));
        }
        tables
    }
}
