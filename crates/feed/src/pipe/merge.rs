//! Puts the frames of a pipe's several interfaces in time order. Tools write each interface's frames in runs.

use std::collections::BTreeMap;

use crosstap_packet::{Frame, FrameNotes};
use crosstap_timing::CaptureTime;

use super::pace::PIPE_DELAY;

/// Beyond this the oldest frames leave early.
const MAX_HELD_BYTES: usize = 64 << 20;
/// No header lies further into a frame.
const KEPT_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct PipeMerge {
    /// By time, and then by arrival.
    held: BTreeMap<(CaptureTime, u64), PipedFrame>,
    held_bytes: usize,
    arrivals: u64,
    /// Each interface's latest stamp.
    newest: Vec<CaptureTime>,
}

pub(super) struct PipedFrame {
    pub interface: u32,
    pub notes: FrameNotes,
    time: CaptureTime,
    link_type: u16,
    wire_len: u32,
    data: Vec<u8>,
}

impl PipeMerge {
    pub fn add_interface(&mut self) {
        self.newest.push(CaptureTime::ZERO);
    }

    pub fn handle_frame(&mut self, frame: &Frame, interface: u32, notes: FrameNotes) {
        let Frame { time, link_type, wire_len, data } = *frame;
        let newest = &mut self.newest[interface as usize];
        *newest = time.max(*newest);
        let (wire_len, data) = (wire_len.max(data.len() as u32), data[..data.len().min(KEPT_BYTES)].to_vec());
        let frame = PipedFrame { interface, notes, time, link_type, wire_len, data };
        (self.held_bytes, self.arrivals) = (self.held_bytes + frame.bytes(), self.arrivals + 1);
        self.held.insert((time, self.arrivals), frame);
    }

    /// The next frame that every interface has passed, that has waited long enough, or that lies before `reached`.
    pub fn poll_frame(&mut self, reached: CaptureTime) -> Option<PipedFrame> {
        let (slowest, fastest) = (*self.newest.iter().min()?, *self.newest.iter().max()?);
        let due = slowest.max(fastest.saturating_sub(PIPE_DELAY)).max(reached);
        let frame = self
            .held
            .first_entry()
            .filter(|first| first.key().0 <= due || self.held_bytes > MAX_HELD_BYTES)?
            .remove();
        self.held_bytes -= frame.bytes();
        Some(frame)
    }
}

impl PipedFrame {
    pub fn frame(&self) -> Frame<'_> {
        Frame { time: self.time, link_type: self.link_type, wire_len: self.wire_len, data: &self.data }
    }

    fn bytes(&self) -> usize {
        size_of::<PipedFrame>() + self.data.len()
    }
}
