//! Cuts the taps' items into rounds of bounded size, whatever their rates and timestamps.

use std::ops::{Range, RangeInclusive};

use crosstap_conntrack::{CaptureSpans, LostDirections};
use crosstap_packet::TapId;
use crosstap_slice::WINDOW;
use crosstap_timing::{CaptureTime, ClockMove, MICROSECOND};

use crate::TapInput;
use crate::portion::Portion;
use crate::queue::{ReadQuota, WINDOWS};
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
    /// The gaps of one direction.
    pub lost_directions: Vec<(TapId, Range<CaptureTime>)>,
    /// A later round may have such a gap from this time on.
    pub undecided_from: CaptureTime,
    /// See [`Batch::tunnels`](crosstap_slice::Batch::tunnels).
    pub tunnels: Vec<Range<CaptureTime>>,
    pub clock_moves: Vec<(TapId, ClockMove)>,
    /// No later round has an item before this time. In the last round, the end of the feeds.
    pub horizon: CaptureTime,
    pub is_last: bool,
    pub spans: CaptureSpans,
}

/// What a round has of one of the [`Steps`].
pub struct RoundStep {
    pub span: Range<CaptureTime>,
    /// The taps' shares of the step, in (tap, position) order.
    pub portions: Vec<(TapId, Portion)>,
}

impl Round {
    /// Takes from the taps every item that no unread one can precede. It stops where the shards have a question to
    /// answer, but not before the `previous` horizon. Shards that `are_empty` have nothing to count before the next item.
    pub fn cut(
        taps: &mut [TapInput],
        steps: &Steps,
        lost_directions: &mut LostDirections,
        (previous, are_empty): (CaptureTime, bool),
    ) -> Round {
        for (id, tap) in (0..).zip(&mut *taps) {
            for lost in tap.inlet.feed.gaps.take_lost_directions() {
                lost_directions.handle_loss(id, &lost);
            }
        }
        let slowest = (0..).zip(&*taps).filter_map(|(id, tap)| Some((tap.watermark()?, id))).min();
        let end = taps
            .iter()
            .map(|tap| tap.inlet.end().max(tap.inlet.feed.gaps.tunnels_end()))
            .max()
            .unwrap_or(CaptureTime::ZERO);
        let next_item = taps.iter_mut().filter_map(|tap| tap.inlet.queue().start()).min();
        let earliest = if are_empty { next_item.unwrap_or(CaptureTime::MAX).max(previous) } else { previous };
        let due = lost_directions.next_due().map(|due| due.max(earliest));
        let due = due.filter(|&due| due < slowest.map_or(end, |(time, _)| time));
        let slowest = due.map(|due| (due, TapId::MAX)).or(slowest);
        let (horizon, last_id) = slowest.unwrap_or((end, TapId::MAX));
        let spans = (0..).zip(taps.iter().map(TapInput::span)).collect();
        let mut round = Round { horizon, is_last: slowest.is_none(), spans, ..Round::default() };
        let mut portions = Vec::new();
        for (id, tap) in (0..).zip(taps) {
            // The horizon's own microsecond is split between rounds, since it may hold any number of packets.
            let taken =
                tap.inlet.queue().take_before(horizon.saturating_add(u64::from(id <= last_id) * MICROSECOND));
            portions
                .extend(taken.into_iter().map(|portion| (steps.at(portion.span.start).start, id, portion)));
            round.tunnels.extend(tap.inlet.feed.gaps.take_tunnels().iter());
            let begun = std::iter::from_fn(|| tap.clock_moves.pop_front_if(|own| own.span.start <= horizon));
            round.clock_moves.extend(begun.map(|own| (id, own)));
            round.gaps.extend(tap.inlet.feed.gaps.take_gaps().iter().map(|gap| (id, gap)));
        }
        round.lost_directions = lost_directions.gaps(0, previous..horizon);
        round.undecided_from =
            if round.is_last { CaptureTime::MAX } else { lost_directions.undecided_from(horizon) };
        portions.sort_by_key(|&(step, ..)| step);
        let mut latest = None;
        for (step, id, portion) in portions {
            if latest.replace(step) != Some(step) {
                round.steps.push(RoundStep { span: portion.span.clone(), portions: Vec::new() });
            }
            let RoundStep { span, portions } = round.steps.last_mut().expect("just pushed");
            *span = span.start.min(portion.span.start)..span.end.max(portion.span.end);
            portions.push((id, portion));
        }
        round
    }
}

/// Has all taps read up to the same time, and chooses it so that rounds have a good size.
pub struct RoundSizer {
    held_bytes: usize,
    /// Where the latest round was to begin, and how many windows it was to have.
    from: CaptureTime,
    windows: u64,
}

impl RoundSizer {
    /// All taps together may hold `held_bytes`.
    pub fn new(held_bytes: usize) -> RoundSizer {
        RoundSizer { held_bytes, from: CaptureTime::ZERO, windows: 0 }
    }

    /// What each tap is to read for the round after this one. Half of the memory is shared equally, and the rest
    /// goes to the taps in proportion to their part of this round.
    pub fn quotas(&mut self, round: &Round, connections: u64, taps: &mut [TapInput]) -> Vec<ReadQuota> {
        let mut used = vec![0; taps.len()];
        for (id, portion) in round.steps.iter().flat_map(|step| &step.portions) {
            used[usize::from(*id)] += portion.bytes;
        }
        let all_used = used.iter().sum::<usize>().max(1);
        let wanted_bytes = (connections as usize * ROUND_BYTES_PER_CONNECTION)
            .clamp(*ROUND_BYTES.start(), *ROUND_BYTES.end());
        // An open step may be larger than its block, and no tap should stop before the others.
        let until =
            self.next_end(WINDOWS.floor(round.horizon), all_used, wanted_bytes.min(self.held_bytes / 8));
        let equal = MIN_TAP_BYTES + self.held_bytes / 2 / taps.len().max(1);
        let held = Vec::from_iter(taps.iter_mut().map(|tap| tap.inlet.queue().held_bytes().max(equal)));
        let free = (self.held_bytes / 2).saturating_sub(held.iter().map(|held| held - equal).sum());
        let quota = |(used, held): (usize, usize)| {
            let most_bytes = held + (free as u128 * used as u128 / all_used as u128) as usize;
            ReadQuota { until, enough_bytes: (most_bytes / 2).min(8 * wanted_bytes), most_bytes }
        };
        used.into_iter().zip(held).map(quota).collect()
    }

    fn next_end(&mut self, from: CaptureTime, used_bytes: usize, wanted_bytes: usize) -> CaptureTime {
        let done = (from.saturating_since(self.from) / WINDOW).min(self.windows);
        let fitting = done.saturating_mul(wanted_bytes as u64) / used_bytes as u64;
        (self.from, self.windows) = (from, fitting.min(GROWTH * done).max(1));
        from.saturating_add(WINDOW.saturating_mul(self.windows))
    }
}
