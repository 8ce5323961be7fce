//! Watches for darkness in the tunnels that a tap reads.
//!
//! They may bring the mirror to the tap's host, whose own traffic then shares the port and goes on when the mirror
//! fails. So plain TCP never shows that they work. A busy tunnel that merely ends looks the same, and is dark too.

use std::ops::Range;

use crosstap_packet::{Frame, Parsed, Wrapping};
use crosstap_timing::{CaptureTime, Micros};

use super::PlainStretch;
use crate::activity::Activity;
use crate::darkness::Darkness;

pub(super) struct TunnelWatch {
    darkness: Darkness,
    activity: Activity,
    /// The last packet came in a tunnel that is made for mirrors.
    is_mirror: bool,
    /// What [`Darkness::is_busy`] has said since the last frame. It is too slow to ask for every plain one.
    was_busy: Option<bool>,
}

impl TunnelWatch {
    pub fn new() -> TunnelWatch {
        TunnelWatch {
            darkness: Darkness::new(),
            activity: Activity::default(),
            is_mirror: false,
            was_busy: None,
        }
    }

    /// Takes a frame that came in a tunnel, and returns the darkness that it ends.
    #[inline(always)]
    pub fn handle_tunnelled(
        &mut self,
        time: CaptureTime,
        wrapping: Wrapping,
        packet: Option<&Parsed>,
    ) -> Option<Range<CaptureTime>> {
        self.was_busy = None;
        let dark = self.darkness.handle_frame(time, packet.is_some(), &self.activity);
        if let Some(packet) = packet {
            self.activity.handle_packet(packet, time);
            self.is_mirror = wrapping == Wrapping::Mirror;
        }
        dark
    }

    /// Takes a stretch that came in tunnels, with its packets, unless a silence in it is worth judging.
    pub fn pass_stretch(&mut self, stretch: &PlainStretch, packets: impl Iterator<Item = Parsed>) -> bool {
        let is_routine = stretch.is_routine(&self.darkness);
        if is_routine {
            self.was_busy = None;
            self.darkness.pass_frames(*stretch.span.end());
            for packet in packets {
                self.handle_tunnelled(
                    *stretch.span.start() + Micros::from_narrow(packet.row.time()),
                    Wrapping::Tunnel,
                    Some(&packet),
                );
            }
        }
        is_routine
    }

    /// Takes a frame with neither TCP nor a tunnel. If the tunnels may be traffic on the mirrored link, it can show
    /// that this is only drained.
    #[inline(always)]
    pub fn handle_other(&mut self, frame: &Frame, may_be_hosts: bool) -> Option<Range<CaptureTime>> {
        if self.is_mirror || (may_be_hosts && frame.may_be_hosts_talk()) {
            return None;
        }
        self.handle_tunnelled(frame.time, Wrapping::None, None)
    }

    /// See [`Darkness::at`].
    #[inline]
    pub fn at(&mut self, now: CaptureTime) -> (CaptureTime, Option<Range<CaptureTime>>) {
        let TunnelWatch { darkness, activity, was_busy, .. } = self;
        darkness.at(now, || *was_busy.get_or_insert_with(|| darkness.is_busy(activity)))
    }

    /// The darkness that goes on at this time.
    #[inline(always)]
    pub fn dark(&mut self, now: CaptureTime) -> Option<Range<CaptureTime>> {
        self.darkness.may_be_dark(now).then(|| self.at(now).1).flatten()
    }

    pub fn is_busy(&self) -> bool {
        self.darkness.is_busy(&self.activity)
    }
}
