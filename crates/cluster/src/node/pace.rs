//! How each tap keeps up with the wall clock, as one node hears it.
//!
//! A record is due a fixed time after the watermark passes its last packet, and it cannot close until the
//! watermark is an idle timeout further on. So a tap may be behind by any steady amount up to `max-lag`,
//! but within one idle timeout it may lose no more than [`PATIENCE_US`]. A node only reports what it
//! hears. The leader gives a tap up when most nodes agree.

use std::collections::VecDeque;

use crosstap_packet::TapId;

use crate::ledger::{Ledger, Tap};
use crate::median;
use crate::settings::{HEARTBEAT_US, PATIENCE_US};
use crate::wire::{Heartbeat, Lapse};

#[derive(Default)]
pub(super) struct Paces {
    taps: Vec<Pace>,
    /// Since when the node has been listening without a break.
    awake_us: u64,
    /// Stands in for the taps' clocks when none is heard: their last reading, or else the committed
    /// position.
    anchor: Option<Reading>,
}

/// A capture time, and when this node learnt of it.
#[derive(Clone, Copy)]
struct Reading {
    capture_us: u64,
    at_us: u64,
}

impl Reading {
    /// Where capture time is now if it has run on like the wall clock.
    fn advanced_to(self, now_us: u64) -> u64 {
        self.capture_us + (now_us - self.at_us)
    }
}

/// Where the taps as a whole stand, in capture time.
struct Field {
    /// The median of the taps' clocks.
    clock_us: Option<u64>,
    anchor_clock_us: Option<u64>,
    /// A live tap's watermark must have reached this to be within `max-lag` of the rest.
    least_watermark_us: u64,
}

#[derive(Default)]
pub(super) struct Pace {
    /// This and `incarnation` are the tap's when it was last heard.
    declared_version: u64,
    incarnation: u32,
    pub last: Option<Heartbeat>,
    heard_us: u64,
    /// Recent advances of the watermark, keeping only those that no later one
    /// matches in promptness. The first is the promptest.
    advances: VecDeque<Reading>,
    /// Since when the node has expected a tap whose watermark it has not seen move.
    expected_us: Option<u64>,
}

impl Pace {
    /// Where the watermark would be now, had the tap kept its best recent pace.
    fn clock_us(&self, now_us: u64) -> Option<u64> {
        self.advances.front().map(|advance| advance.advanced_to(now_us))
    }

    pub fn watermark_us(&self) -> Option<u64> {
        self.last.as_ref().map(|beat| beat.watermark_us).filter(|&watermark_us| watermark_us > 0)
    }

    fn has_ended(&self) -> bool {
        self.last.as_ref().is_some_and(|beat| beat.end.is_some_and(|end| end.until_us == beat.watermark_us))
    }
}

impl Paces {
    /// Starts afresh: while this node could not listen, it learnt nothing against any tap.
    pub fn wake(&mut self, now_us: u64) {
        (self.awake_us, self.anchor) = (now_us, None);
        for pace in &mut self.taps {
            pace.advances.clear();
            pace.expected_us = None;
        }
    }

    /// Makes room for new taps, and forgets the past of those that were declared anew.
    pub fn sync(&mut self, ledger: &Ledger, now_us: u64) {
        self.taps.resize_with(ledger.taps.len(), Pace::default);
        for (pace, tap) in self.taps.iter_mut().zip(ledger.taps.iter()) {
            if pace.declared_version != tap.declared_version {
                *pace = Pace { declared_version: tap.declared_version, heard_us: now_us, ..Pace::default() };
            }
        }
    }

    pub fn handle_heartbeat(&mut self, ledger: &Ledger, now_us: u64, tap: TapId, beat: Heartbeat) {
        let Tap { incarnation, feed, .. } = ledger.taps[usize::from(tap)];
        let pace = &mut self.taps[usize::from(tap)];
        let watermark_us = beat.watermark_us;
        if watermark_us > 0 && std::mem::replace(&mut pace.incarnation, incarnation) != incarnation {
            pace.advances.clear();
        }
        let advanced = pace.advances.back().map_or(0, |latest| latest.capture_us) < watermark_us;
        if advanced && feed.is_some_and(|feed| feed.live) {
            let window_us = ledger.layout.idle_timeout_us + PATIENCE_US;
            pace.advances.retain(|earlier| {
                now_us - earlier.at_us <= window_us && earlier.advanced_to(now_us) > watermark_us
            });
            pace.advances.push_back(Reading { capture_us: watermark_us, at_us: now_us });
        }
        (pace.last, pace.heard_us) = (Some(beat), now_us);
    }

    pub fn of(&self, tap: usize) -> &Pace {
        &self.taps[tap]
    }

    pub fn silence_us(&self, tap: usize, now_us: u64) -> u64 {
        now_us - self.taps[tap].heard_us.max(self.awake_us)
    }

    /// The taps that were given up on, and that this node now hears beyond that time and keeping pace.
    pub fn returned(&self, ledger: &Ledger, now_us: u64, lapses: &[Lapse]) -> Vec<TapId> {
        let is_back = |&(id, (pace, tap)): &(TapId, (&Pace, &Tap))| {
            tap.waived_us > 0
                && !tap.retired
                && now_us - pace.heard_us <= 3 * HEARTBEAT_US
                && pace.watermark_us().is_some_and(|watermark_us| watermark_us > tap.waived_us)
                && lapses.iter().all(|lapse| lapse.tap != id || lapse.waive_us == 0)
        };
        (0..).zip(self.taps.iter().zip(ledger.taps.iter())).filter(is_back).map(|(id, _)| id).collect()
    }

    /// Whether the running taps have had time to show their clocks since the node woke.
    pub fn has_heard(&self, now_us: u64) -> bool {
        now_us >= self.awake_us + 4 * HEARTBEAT_US
    }

    pub fn is_watching(&self, now_us: u64) -> bool {
        now_us >= self.awake_us + PATIENCE_US
    }

    /// The capture time that records' deadlines run against: that of the slowest live tap.
    pub fn deadline_clock_us(&self, now_us: u64) -> Option<u64> {
        self.taps.iter().filter(|pace| !pace.has_ended()).filter_map(|pace| pace.clock_us(now_us)).min()
    }

    /// The watermark of the rest: a median, so that a few wrong clocks cannot drag it along.
    pub fn typical_watermark_us(&self, ledger: &Ledger) -> Option<u64> {
        let running = self.taps.iter().zip(ledger.taps.iter()).filter(|(_, tap)| tap.until_us.is_none());
        median(running.filter_map(|(pace, _)| pace.watermark_us()))
    }

    pub fn lapses(&mut self, ledger: &Ledger, now_us: u64, max_lag_us: u64) -> Vec<Lapse> {
        let lowest_us = ledger.lowest_position_us();
        let open: Vec<_> = (0..self.taps.len()).filter(|&id| !ledger.taps[id].is_over(lowest_us)).collect();
        let typical_clock_us = median(open.iter().filter_map(|&id| self.taps[id].clock_us(now_us)));
        let live = open
            .iter()
            .map(|&id| &self.taps[id])
            .filter(|pace| !pace.advances.is_empty() && !pace.has_ended());
        let rest_us = median(live.filter_map(Pace::watermark_us)).unwrap_or(0);
        self.anchor = match (typical_clock_us, ledger.highest_position_us()) {
            _ if open.is_empty() => None,
            (Some(clock_us), _) => Some(Reading { capture_us: clock_us, at_us: now_us }),
            (None, 0) => None,
            (None, position_us) => self.anchor.or(Some(Reading { capture_us: position_us, at_us: now_us })),
        };
        let field = Field {
            clock_us: typical_clock_us,
            anchor_clock_us: self.anchor.map(|anchor| anchor.advanced_to(now_us)),
            least_watermark_us: rest_us.saturating_sub(max_lag_us),
        };
        open.into_iter().filter_map(|id| self.lapse(ledger, id, &field, now_us)).collect()
    }

    fn lapse(&mut self, ledger: &Ledger, id: usize, field: &Field, now_us: u64) -> Option<Lapse> {
        let (tap, silence_us) = (&ledger.taps[id], self.silence_us(id, now_us));
        let pace = &mut self.taps[id];
        let watermark_us = pace.watermark_us().unwrap_or(0);
        let mut behind_us = if tap.feed.is_some() { silence_us } else { 0 };
        let waive_us = if tap.feed.is_some_and(|feed| !feed.live) {
            // Recorded traffic can wait, so it is never given up on.
            0
        } else if pace.has_ended() && (tap.until_us.is_some() || silence_us <= PATIENCE_US) {
            // One that dies before the ledger has its end is missing like any other.
            if silence_us > PATIENCE_US { ledger.layout.ceil(watermark_us) } else { 0 }
        } else if let Some(clock_us) = pace.clock_us(now_us) {
            behind_us = behind_us.max(clock_us.saturating_sub(watermark_us + ledger.layout.step_us));
            let due_us = clock_us.saturating_sub(PATIENCE_US).max(field.least_watermark_us);
            if due_us > watermark_us { due_us } else { 0 }
        } else {
            // A tap that was never heard may turn out to be a file, unless others are live.
            let was_live = tap.feed.is_some() || tap.waived_us > 0;
            let clock_us = field.clock_us.or(field.anchor_clock_us.filter(|_| was_live));
            pace.expected_us = clock_us.and(pace.expected_us.or(Some(now_us)));
            let is_overdue = pace.expected_us.is_some_and(|expected_us| now_us >= expected_us + PATIENCE_US);
            clock_us.filter(|_| is_overdue).map_or(0, |clock_us| clock_us.saturating_sub(PATIENCE_US))
        };
        (behind_us > 3 * HEARTBEAT_US || waive_us > 0).then_some(Lapse {
            tap: id as TapId,
            behind_us,
            waive_us,
        })
    }
}
