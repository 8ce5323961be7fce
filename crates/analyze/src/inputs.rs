//! From the user's files to taps.

use crosstap_feed::FeedBuilder;
use crosstap_inputs::{CaptureEvent, CapturedTap, Grouped, Inputs, PrescanReader, Prescanned, TapReader};
use crosstap_timing::CaptureTime;

use crate::queue::{ReadQuota, TapQueue};
use crate::steps::Steps;
use crate::{Inlet, Rules, TapInput, spools};

/// What an open capture holds: its buffers, and the few frames that wait to be judged.
const READER_BYTES: usize = 120 << 10;

/// An [`Analysis`](crate::Analysis) of these taps must keep to `rules`, since small ones have been read by them.
pub fn open_taps(grouped: Grouped, rules: Rules) -> anyhow::Result<Vec<TapInput>> {
    let (Inputs { captured, spooled }, prescanned) =
        grouped.align_reading(&IntoBlocks(Steps::new(rules.into())));
    let spooled = spooled.into_iter().map(|(name, paths)| spools::open(name, paths.into_iter()));
    captured
        .into_iter()
        .zip(prescanned)
        .map(|(tap, prescanned)| Ok(open_captured(tap, prescanned)))
        .chain(spooled)
        .collect()
}

struct IntoBlocks(Steps);

impl PrescanReader for IntoBlocks {
    type Cutter = TapQueue;
    type Output = Inlet;

    fn start(&self, tap: &CapturedTap) -> Option<FeedBuilder<TapQueue>> {
        let mut queue = TapQueue::new();
        queue.steps = Some(self.0.clone());
        queue.set_quota(ReadQuota::ALL);
        let mut feed = FeedBuilder::with(queue);
        feed.set_tunnel_depth(tap.tunnel_depth);
        Some(feed)
    }

    fn finish(&self, tap: &CapturedTap, mut feed: FeedBuilder<TapQueue>) -> Option<Inlet> {
        feed.flush();
        feed.cutter.finish();
        (feed.cutter.held_bytes() <= tap.plain_bytes() as usize + READER_BYTES).then(|| Inlet::with(feed))
    }
}

fn open_captured(captured: CapturedTap, prescanned: Prescanned<Inlet>) -> TapInput {
    let (clock_correction, span, depth) =
        (captured.largest_clock_offset(), captured.span(), captured.tunnel_depth);
    let clock_moves = captured.clock_moves.clone().into();
    let (mut inlet, end) = prescanned.unzip();
    let block_bytes = inlet.as_mut().map_or(0, |inlet| inlet.queue().held_bytes());
    let (name, buffer_bytes) = (captured.name.clone(), READER_BYTES.max(block_bytes) + captured.held_bytes());
    let mut reader = match end {
        Some(end) => TapReader::new(captured).after(end),
        None => TapReader::new(captured),
    };
    let mut tap = TapInput::new(name, move |inlet| {
        reader.read(
            #[inline(always)]
            |event| {
                match event {
                    CaptureEvent::Burst(burst) => {
                        let (frames, before) = inlet.room();
                        inlet.frames(burst.at_most(frames).before(before));
                    }
                    CaptureEvent::Frame(frame, restamped) => inlet.frame(frame, restamped),
                    CaptureEvent::Gap(gap) => inlet.feed.gaps.lose(gap),
                    CaptureEvent::Fault(fault) => inlet.faults.push(fault),
                    CaptureEvent::End(end) => {
                        inlet.covers_until = end.covers_until;
                        inlet.feed.gaps.lose(end.missing_from.unwrap_or(CaptureTime::MAX)..CaptureTime::MAX);
                    }
                }
                !inlet.is_full()
            },
        )
    });
    (tap.buffer_bytes, tap.clock_correction, tap.span) = (buffer_bytes, clock_correction, span);
    tap.clock_moves = clock_moves;
    tap.inlet.feed.set_tunnel_depth(depth);
    if let Some(inlet) = inlet {
        tap.take_over(inlet);
    }
    tap
}
