//! Keeps a live feed's time on the cluster's, when the clock that stamps its frames is wrong.

use std::ops::Range;

use crosstap_clocks::Correction;
use crosstap_protocol::clock::{CLOCK_JUMP, ClockReading};
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros};

/// Turns a live capture's stamps into capture time, and says which of those can be trusted.
pub struct ClockMap {
    step: Micros,
    max_skew: Micros,
    pub(crate) clocks: ClockReading,
    pub(crate) correction: Correction,
    skew: Option<SignedMicros>,
    reached: CaptureTime,
}

impl ClockMap {
    pub(crate) fn new(step: Micros, max_skew: Micros, clocks: ClockReading) -> ClockMap {
        let correction = Correction::default();
        ClockMap { step, max_skew, clocks, correction, skew: None, reached: CaptureTime::ZERO }
    }

    /// Returns whether the time since the last reading is in doubt.
    pub(crate) fn handle_clocks(&mut self, clocks: ClockReading) -> bool {
        let expected = self.clocks.wall + (clocks.steady - self.clocks.steady);
        let (stepped, was_skewed) = (clocks.wall.abs_diff(expected) > CLOCK_JUMP, self.skew.is_some());
        self.clocks = clocks;
        // If the cluster's clock has been set back, frames would pile up in one step until it reached the watermark.
        let allowance = self.latest() - clocks.cluster() + self.step;
        let cluster = clocks.cluster().max(self.watermark().saturating_sub(allowance));
        let trusted = cluster.saturating_sub(self.max_skew)..=clocks.latest(self.max_skew);
        let stamp = clocks.wall.as_capture();
        self.skew = (!trusted.contains(&stamp)).then(|| stamp.signed_since(cluster));
        if self.skew.is_some() {
            self.reached = self.reached.max(clocks.cluster());
        }
        stepped || was_skewed || self.skew.is_some()
    }

    /// Takes any correction that the cluster has ordered. Returns whether that has moved the present.
    pub(crate) fn follow_order(&mut self, buffer: &mut TapBuffer) -> bool {
        let latest = self.latest();
        let pending = self.reached.saturating_add_signed(self.correction.target)..latest;
        let Some(new) = buffer.poll_correction(pending) else { return false };
        std::mem::replace(&mut self.correction, new).at(latest) != new.at(latest)
    }

    /// The capture has come to this stamp. Returns its time, if that is trusted.
    pub(crate) fn reach(&mut self, stamp: CaptureTime) -> Option<CaptureTime> {
        let time = Some(self.time_of(stamp)).filter(|&time| time < self.trusted().end)?;
        self.reached = self.reached.max(time);
        Some(time)
    }

    #[inline]
    pub(crate) fn time_of(&self, stamp: CaptureTime) -> CaptureTime {
        self.correction.apply(stamp)
    }

    /// Frames from before these times count at the watermark and show a gap. Later ones do not count.
    pub(crate) fn trusted(&self) -> Range<CaptureTime> {
        let end = self.skew.map_or(self.latest().saturating_add(MICROSECOND), |_| CaptureTime::ZERO);
        self.watermark().saturating_sub(self.max_skew)..end
    }

    /// How far the host's clock is from the cluster's, while that is too far.
    pub fn skew(&self) -> Option<SignedMicros> {
        self.skew
    }

    /// Whether the cluster has found the stamps to be off by all that it may correct, and so probably by more.
    pub fn is_beyond_correction(&self) -> bool {
        !self.correction.target.is_zero() && self.correction.target.unsigned_abs() >= self.max_skew
    }

    /// How far the capture has come, by a clock that is trusted.
    pub(crate) fn reached(&self) -> CaptureTime {
        self.reached
    }

    /// No frame from before this time is expected any more.
    pub(crate) fn watermark(&self) -> CaptureTime {
        Grid::new(self.step).floor(self.reached)
    }

    /// Any later frame would come from the future.
    #[inline]
    pub fn latest(&self) -> CaptureTime {
        let forward = (-self.correction.before.min(self.correction.target)).positive_part();
        self.clocks.latest(self.max_skew).saturating_add(forward)
    }
}
