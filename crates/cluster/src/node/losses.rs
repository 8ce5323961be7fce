//! What each tap's agents had refused and dropped by the end of each minute, for the samples of the taps' health.

use std::collections::BTreeMap;

use crosstap_export::layout::minute_of;
use crosstap_packet::TapId;
use crosstap_protocol::messages::TapCounters;

/// One agent's running totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Losses {
    pub incarnation: u32,
    /// The minute of capture time in which they came to this.
    pub minute: u64,
    pub refused: u64,
    /// In the capture or the buffer. `None` if the capture does not tell.
    pub dropped: Option<u64>,
}

/// By tap, oldest first. Each minute in which an agent's totals changed has its last ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LossHistory(BTreeMap<TapId, Vec<Losses>>);

impl LossHistory {
    /// Enough for the minutes by which a tap is ahead of the commits, and for a few restarts.
    pub const KEPT: usize = 16;

    /// `counters` are those of the capture time before `reached_us`.
    pub fn add(&mut self, tap: TapId, incarnation: u32, reached_us: u64, counters: &TapCounters) {
        let new = Losses {
            incarnation,
            minute: minute_of(reached_us.saturating_sub(1)),
            refused: counters.refused,
            dropped: counters.capture_drops.map(|drops| drops.saturating_add(counters.dropped)),
        };
        let own = self.0.entry(tap).or_default();
        match own.last_mut() {
            Some(last) if last.incarnation > incarnation => {}
            Some(last) if last.incarnation == incarnation && last.minute >= new.minute => *last = new,
            Some(last) if *last == (Losses { minute: last.minute, ..new }) => {}
            _ => {
                own.push(new);
                own.drain(..own.len().saturating_sub(Self::KEPT));
            }
        }
    }

    /// A tap's totals up to the end of `minute`.
    pub fn until(&self, tap: usize, minute: u64) -> &[Losses] {
        let own = self.0.get(&(tap as TapId)).map_or(&[][..], Vec::as_slice);
        &own[..own.iter().rposition(|losses| losses.minute <= minute).map_or(0, |last| last + 1)]
    }
}
