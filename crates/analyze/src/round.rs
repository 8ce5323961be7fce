//! Cuts the taps' items into rounds of bounded size, whatever their rates and timestamps.

use std::ops::{Range, RangeInclusive};

use crosstap_conntrack::CaptureSpans;
use crosstap_packet::TapId;
use crosstap_slice::WINDOW_US;
use crosstap_timing::{CaptureTime, MICROSECOND};

use crate::Tap;
use crate::part::Part;
use crate::queue::{Quota, WINDOWS};
use crate::steps::Steps;

/// Every tap may hold this much, however slow it has been.
pub const MIN_TAP_BYTES: usize = 12 << 10;
/// Larger rounds fall out of the cache. Smaller ones have shorter runs, and each run costs two look-ups. So rounds
/// grow with the number of connections.
const ROUND_BYTES: RangeInclusive<usize> = 4 << 20..=24 << 20;
const ROUND_BYTES_PER_CONNECTION: usize = 288;
/// A round takes at most this many times as long as the one before.
const GROWTH: u64 = 4;

/// The next items in (time, tap, position) order.
#[derive(Default)]
pub struct Round {
    pub steps: Vec<RoundStep>,
    pub gaps: Vec<(TapId, Range<CaptureTime>)>,
    /// See [`SkippedTunnels`](crosstap_slice::SkippedTunnels).
    pub tunnels_us: Vec<Range<CaptureTime>>,
    /// No later round has an item before this time. In the last round, the end of the feeds.
    pub horizon_us: CaptureTime,
    pub is_last: bool,
    pub spans: CaptureSpans,
}

/// What a round has of one of the [`Steps`].
pub struct RoundStep {
    pub span_us: Range<CaptureTime>,
    /// In (tap, position) order.
    pub parts: Vec<(TapId, Part)>,
}

impl Round {
    /// Takes from the taps every item that no unread one can precede.
    pub fn cut(taps: &mut [Tap], steps: &Steps) -> Round {
        let slowest = (0..).zip(&*taps).filter_map(|(id, tap)| Some((tap.watermark_us()?, id))).min();
        let end_us = taps
            .iter()
            .map(|tap| tap.inlet.end_us().max(tap.inlet.feed.batcher.skipped_tunnels.end_us()))
            .max()
            .unwrap_or(CaptureTime::ZERO);
        let (horizon_us, last_id) = slowest.unwrap_or((end_us, TapId::MAX));
        let spans = (0..).zip(taps.iter().map(Tap::span)).collect();
        let mut round = Round { horizon_us, is_last: slowest.is_none(), spans, ..Round::default() };
        let mut parts = Vec::new();
        for (id, tap) in (0..).zip(taps) {
            // The horizon's own microsecond is split between rounds, since it may hold any number of packets.
            let taken = tap
                .inlet
                .queue()
                .take_before(horizon_us.saturating_add(u64::from(id <= last_id) * MICROSECOND));
            parts.extend(taken.into_iter().map(|part| (steps.at(part.span_us.start).start, id, part)));
            round.tunnels_us.extend(tap.inlet.queue().skipped_tunnels.take_before(CaptureTime::MAX));
            round.gaps.extend(tap.inlet.gaps().drain(..).map(|gap| (id, gap)));
        }
        parts.sort_by_key(|&(step_us, ..)| step_us);
        let mut latest_us = None;
        for (step_us, id, part) in parts {
            if latest_us.replace(step_us) != Some(step_us) {
                round.steps.push(RoundStep { span_us: part.span_us.clone(), parts: Vec::new() });
            }
            let RoundStep { span_us, parts } = round.steps.last_mut().expect("just pushed");
            *span_us = span_us.start.min(part.span_us.start)..span_us.end.max(part.span_us.end);
            parts.push((id, part));
        }
        round
    }
}

/// Has all taps read up to the same time, and chooses it so that rounds have a good size.
pub struct Pace {
    held_bytes: usize,
    /// Where the latest round was to begin, and how many windows it was to have.
    from_us: CaptureTime,
    windows: u64,
}

impl Pace {
    /// All taps together may hold `held_bytes`.
    pub fn new(held_bytes: usize) -> Pace {
        Pace { held_bytes, from_us: CaptureTime::ZERO, windows: 0 }
    }

    /// What each tap is to read for the round after this one. Half of the memory is shared equally, and the rest
    /// goes to the taps in proportion to their part of this round.
    pub fn quotas(&mut self, round: &Round, connections: u64, taps: &mut [Tap]) -> Vec<Quota> {
        let mut used = vec![0; taps.len()];
        for (id, part) in round.steps.iter().flat_map(|step| &step.parts) {
            used[usize::from(*id)] += part.bytes;
        }
        let all_used = used.iter().sum::<usize>().max(1);
        let wanted_bytes = (connections as usize * ROUND_BYTES_PER_CONNECTION)
            .clamp(*ROUND_BYTES.start(), *ROUND_BYTES.end());
        // An open step may be larger than its block, and no tap should stop before the others.
        let until_us = self.next_end_us(
            WINDOWS.floor(round.horizon_us),
            all_used,
            wanted_bytes.min(self.held_bytes / 8),
        );
        let equal = MIN_TAP_BYTES + self.held_bytes / 2 / taps.len().max(1);
        let held = Vec::from_iter(taps.iter_mut().map(|tap| tap.inlet.queue().held_bytes().max(equal)));
        let free = (self.held_bytes / 2).saturating_sub(held.iter().map(|held| held - equal).sum());
        let quota = |(used, held): (usize, usize)| {
            let most_bytes = held + (free as u128 * used as u128 / all_used as u128) as usize;
            Quota { until_us, enough_bytes: (most_bytes / 2).min(8 * wanted_bytes), most_bytes }
        };
        used.into_iter().zip(held).map(quota).collect()
    }

    fn next_end_us(&mut self, from_us: CaptureTime, used_bytes: usize, wanted_bytes: usize) -> CaptureTime {
        let done = (from_us.saturating_since(self.from_us) / WINDOW_US).min(self.windows);
        let fitting = done.saturating_mul(wanted_bytes as u64) / used_bytes as u64;
        (self.from_us, self.windows) = (from_us, fitting.min(GROWTH * done).max(1));
        from_us.saturating_add(WINDOW_US.saturating_mul(self.windows))
    }
}
