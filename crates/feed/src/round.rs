//! What every source gives its feed.

use std::iter::{Empty, Once};
use std::ops::Range;

use crosstap_packet::{Frame, FrameNotes, LiveFrame};
use crosstap_timing::CaptureTime;

/// What a source has to tell since its last round. A feed takes the fields in this order.
pub struct Round<I> {
    pub loss: Option<Loss>,
    /// In time order.
    pub frames: I,
    /// Where they all came from, if the tap has several interfaces.
    pub interface: Option<u32>,
    /// No later round has an earlier frame. Without it, only frames move the feed on.
    pub reached: Option<CaptureTime>,
    /// No loss from before this time will be told any more. A source that tells its losses in time need not say so.
    pub vouched: Option<CaptureTime>,
}

/// A time in which the source may lack frames.
#[derive(Clone, Debug)]
pub enum Loss {
    During(Range<CaptureTime>),
    /// All time before this that has not left the feed.
    Before(CaptureTime),
}

impl<I> Round<I> {
    #[inline(always)]
    pub fn of(frames: I) -> Round<I> {
        Round { loss: None, frames, interface: None, reached: None, vouched: None }
    }
}

impl<'f> Round<Empty<LiveFrame<'f>>> {
    pub fn empty() -> Self {
        Round::of(std::iter::empty())
    }

    pub fn losing(loss: Loss) -> Self {
        Round { loss: Some(loss), ..Round::empty() }
    }

    pub fn reaching(time: CaptureTime) -> Self {
        Round { reached: Some(time), ..Round::empty() }
    }
}

impl<'f> Round<Once<LiveFrame<'f>>> {
    /// `restamped` says that the frame's time is a stand-in.
    #[inline(always)]
    pub fn single(frame: &Frame<'f>, restamped: bool) -> Self {
        Round::of(std::iter::once((*frame, FrameNotes { restamped, ..FrameNotes::default() })))
    }
}

impl Round<()> {
    /// Frames that need no notes.
    #[inline(always)]
    pub fn plain<'f>(frames: impl Iterator<Item = Frame<'f>>) -> Round<impl Iterator<Item = LiveFrame<'f>>> {
        Round::of(frames.map(|frame| (frame, FrameNotes::default())))
    }
}
