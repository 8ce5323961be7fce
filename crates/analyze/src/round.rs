//! Cuts the taps' packets into rounds of bounded size, whatever their rates and timestamps.

use std::ops::Range;

use crosstap_packet::TapId;

use crate::Tap;
use crate::block::BlockRange;

/// Every tap may read this many packets ahead, however slow it has been.
pub const MIN_READ_PACKETS: usize = 128;

/// The next packets in (time, tap, position) order.
#[derive(Default)]
pub struct Round {
    /// The taps that have packets in it, in order.
    pub packets: Vec<(TapId, Vec<BlockRange>)>,
    /// From the first packet's time to just after the last one's.
    pub span_us: Range<u64>,
    pub gaps: Vec<(TapId, Range<u64>)>,
    /// No later round has a packet before this time. In the last round, the end of the feeds.
    pub horizon_us: u64,
    pub is_last: bool,
}

impl Round {
    /// Takes from the taps every packet that no unread packet can precede.
    pub fn cut(taps: &mut [Tap]) -> Round {
        let slowest = (0..).zip(&*taps).filter_map(|(id, tap)| Some((tap.watermark_us()?, id))).min();
        let end_us = taps.iter().map(|tap| tap.inlet.until_us).max().unwrap_or(0);
        let (horizon_us, last_id) = slowest.unwrap_or((end_us, TapId::MAX));
        let mut round = Round { horizon_us, is_last: slowest.is_none(), ..Round::default() };
        for (id, tap) in (0..).zip(taps) {
            // The horizon's own microsecond is split between rounds, since it may hold any number of packets.
            let ranges = tap.inlet.take_before(horizon_us.saturating_add((id <= last_id).into()));
            if !ranges.is_empty() {
                round.packets.push((id, ranges));
            }
            round.gaps.extend(tap.inlet.gaps.drain(..).map(|gap| (id, gap)));
        }
        let spans = round.packets.iter().flat_map(|(_, ranges)| ranges).map(BlockRange::span_us);
        round.span_us = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        round
    }

    /// How many packets each tap should read for the next round. The room goes to the taps in
    /// proportion to their part of this one, so that they all reach about the same time.
    pub fn next_reads(&self, taps: &[Tap], room_packets: usize) -> Vec<usize> {
        let mut used = vec![0; taps.len()];
        for (id, ranges) in &self.packets {
            used[usize::from(*id)] = ranges.iter().map(BlockRange::len).sum();
        }
        let queued: Vec<usize> = taps.iter().map(|tap| tap.inlet.queued()).collect();
        let aim = shrink_to_sum(used.iter().map(|used| 4 * used).collect(), room_packets);
        let free =
            room_packets.saturating_sub(queued.iter().map(|n| n.saturating_sub(MIN_READ_PACKETS)).sum());
        let extra =
            shrink_to_sum(aim.iter().zip(&queued).map(|(aim, n)| aim.saturating_sub(*n)).collect(), free);
        extra.iter().zip(&queued).map(|(extra, n)| extra + MIN_READ_PACKETS.saturating_sub(*n)).collect()
    }
}

fn shrink_to_sum(mut counts: Vec<usize>, limit: usize) -> Vec<usize> {
    let sum: usize = counts.iter().sum();
    if sum > limit {
        counts.iter_mut().for_each(|count| *count = *count * limit / sum);
    }
    counts
}
