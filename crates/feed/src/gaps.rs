//! The one record of what a tap may have missed, and of how far that is known.

use std::ops::Range;

use crosstap_slice::{Batch, Grid, LostDirection};
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

/// Who may yet find a gap.
#[derive(Clone, Copy)]
pub enum Witness {
    /// The capture's counters of dropped frames, which may be late.
    Capture,
    /// The watch for darkness, which needs some seconds to judge a silence.
    Darkness,
}

/// It keeps each thing until it is taken: by [`mark`](Self::mark) for batches, or else all at once.
pub struct GapLog {
    lost: Spans,
    /// Every truncated frame is a gap, so those this close together are joined.
    joined: Micros,
    /// By witness.
    vouched: [CaptureTime; 2],
    /// The batches before this time have left.
    marked_until: CaptureTime,
    /// The end of the latest time that has left as whole, and has not proved a gap since.
    whole_until: CaptureTime,
    /// Such time that has, for the next batch.
    earlier: Option<Range<CaptureTime>>,
    /// When TCP was skipped in tunnels that may be real. A one-way connection's other direction may have been among it.
    tunnels: Spans,
    tunnels_end: CaptureTime,
    lost_directions: Vec<LostDirection>,
}

impl GapLog {
    /// No reader may be able to tell apart two gaps that are less than `joined` apart.
    pub(crate) fn new(joined: Micros) -> GapLog {
        GapLog {
            lost: Spans::default(),
            joined,
            vouched: [CaptureTime::MAX; 2],
            marked_until: CaptureTime::ZERO,
            whole_until: CaptureTime::ZERO,
            earlier: None,
            tunnels: Spans::default(),
            tunnels_end: CaptureTime::ZERO,
            lost_directions: Vec::new(),
        }
    }

    /// Packets may be missing in this time, which may have left already.
    #[cold]
    pub fn lose(&mut self, gap: Range<CaptureTime>) {
        if gap.start < self.whole_until {
            let known = self.earlier.take().unwrap_or(gap.clone());
            self.earlier = Some(known.start.min(gap.start)..known.end.max(gap.end).min(self.marked_until));
            if gap.end >= self.whole_until {
                self.whole_until = gap.start;
            }
        }
        self.lost.insert_joining(gap.start.max(self.marked_until)..gap.end, self.joined);
    }

    /// The witness will find no gap before this time, or has come to doubt what follows it.
    #[inline(always)]
    pub(crate) fn vouch(&mut self, witness: Witness, until: CaptureTime) {
        self.vouched[witness as usize] = until;
    }

    /// All gaps before this time are known.
    #[inline]
    pub fn vouched(&self) -> CaptureTime {
        self.vouched[0].min(self.vouched[1])
    }

    pub(crate) fn marked_until(&self) -> CaptureTime {
        self.marked_until
    }

    /// The end of the last gap that has not been taken, or zero.
    pub(crate) fn end(&self) -> CaptureTime {
        self.lost.end()
    }

    /// Ends the gaps at this time, since the tap does.
    pub fn cut_off(&mut self, end: CaptureTime) {
        self.lost = self.lost.take_before(end);
    }

    /// A record's window is longer than a second, so none can tell such frames apart.
    pub(crate) fn skip_tunnel(&mut self, time: CaptureTime) {
        self.tunnels_end = self.tunnels_end.max(time.saturating_add(MICROSECOND));
        self.tunnels.insert_joining(time..self.tunnels_end, SECOND);
    }

    /// Just after the last such frame, or zero.
    pub fn tunnels_end(&self) -> CaptureTime {
        self.tunnels_end
    }

    /// It is told again as it goes on.
    pub(crate) fn lose_direction(&mut self, lost: LostDirection) {
        match self.lost_directions.iter_mut().find(|known| known.span.start == lost.span.start) {
            Some(known) => {
                known.span.end = known.span.end.max(lost.span.end);
                known.both_ways_percent = known.both_ways_percent.or(lost.both_ways_percent);
            }
            None => self.lost_directions.push(lost),
        }
    }

    pub fn take_gaps(&mut self) -> Spans {
        std::mem::take(&mut self.lost)
    }

    pub fn take_tunnels(&mut self) -> Spans {
        std::mem::take(&mut self.tunnels)
    }

    pub fn take_lost_directions(&mut self) -> Vec<LostDirection> {
        std::mem::take(&mut self.lost_directions)
    }

    /// Takes the `next` batch and gives it its gaps, if they are known. A quiet one of several steps is lossy only as far
    /// as a gap reaches, so it may leave in parts.
    pub(crate) fn mark(&mut self, next: &mut Option<Batch>, grid: Grid) -> Option<Batch> {
        let &mut Batch { from, to, .. } = next.as_mut()?;
        let steps = |gap: Range<CaptureTime>| grid.floor(gap.start)..grid.ceil(gap.end);
        let mut gaps = self.lost.within(from..to).map(steps).peekable();
        let lossy = gaps.peek().is_some_and(|gap| gap.start <= from);
        let end = match lossy {
            true => gaps.fold(from, |end, gap| if gap.start <= end { gap.end } else { end }).min(to),
            false => { gaps }.next().map_or(to, |gap| gap.start),
        };
        if !lossy && end > self.vouched() {
            return None;
        }
        let batch = if end < to { next.as_mut()?.split_off_quiet(end) } else { next.take()? };
        self.lost.take_before(end);
        (self.marked_until, self.whole_until) = (end, if lossy { self.whole_until } else { end });
        Some(Batch {
            lossy,
            earlier_gap: self.earlier.take(),
            tunnels: self.tunnels.take_before(end).iter().collect(),
            lost_directions: self.take_lost_directions(),
            ..batch
        })
    }
}
