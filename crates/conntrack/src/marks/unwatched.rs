//! Decides which records are `unwatched`: those that may lack packets because one capture had not begun, or had ended,
//! while another ran.
//!
//! Captures that begin or end within the clocks' tolerance of each other may have done so together. A run is always cut
//! somewhere, so then only the records with a packet that near are in doubt.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_record::Path;
use crosstap_slice::CaptureSpan;
use crosstap_timing::{CaptureTime, Micros};

/// The spans of all the taps of one run. It is cheap to clone.
#[derive(Clone, Default)]
pub struct CaptureSpans(Option<Arc<SpansByTap>>);

struct SpansByTap {
    by_tap: Vec<(TapId, Range<CaptureTime>)>,
    /// The time that all taps cover.
    common: Range<CaptureTime>,
    /// The first frame of any tap.
    first: CaptureTime,
}

impl FromIterator<(TapId, CaptureSpan)> for CaptureSpans {
    fn from_iter<I: IntoIterator<Item = (TapId, CaptureSpan)>>(spans: I) -> CaptureSpans {
        let mut run = SpansByTap {
            by_tap: Vec::new(),
            common: CaptureTime::ZERO..CaptureTime::MAX,
            first: CaptureTime::MAX,
        };
        for (tap, CaptureSpan { from, until, first }) in spans {
            run.by_tap.push((tap, from..until));
            run.common = run.common.start.max(from)..run.common.end.min(until);
            run.first = run.first.min(first);
        }
        // A lone capture is the whole run.
        let can_mark = run.by_tap.len() > 1 && run.common != (CaptureTime::ZERO..CaptureTime::MAX);
        CaptureSpans(can_mark.then(|| Arc::new(run)))
    }
}

/// The times that matter of one record.
#[derive(Clone)]
pub(crate) struct Exposure {
    /// Its first and last packet.
    seen: (CaptureTime, CaptureTime),
    /// When a packet could have belonged to it.
    window: Range<CaptureTime>,
}

impl Exposure {
    #[inline]
    pub fn new(path: Path, seen: (CaptureTime, CaptureTime), window: Range<CaptureTime>) -> Exposure {
        // Nothing dates the direction that a one-way record lacks.
        let seen = if path == Path::OneWay { (window.start, window.end) } else { seen };
        Exposure { seen, window }
    }
}

#[derive(Default)]
pub(crate) struct Unwatched {
    spans: CaptureSpans,
    /// How far two taps' clocks may differ.
    tolerance: Micros,
    /// Set while the end of the run closes the records that are still open.
    pub is_finishing: bool,
}

impl Unwatched {
    pub fn new(spans: CaptureSpans, tolerance: Micros) -> Unwatched {
        Unwatched { spans, tolerance, is_finishing: false }
    }

    #[inline]
    pub fn touches(&self, record: impl FnOnce() -> Exposure) -> bool {
        self.spans.0.as_deref().is_some_and(|run| self.exceeds(run, &run.common, &record()))
    }

    /// The taps that may have missed packets of a record.
    pub fn taps(&self, record: &Exposure) -> Vec<TapId> {
        let Some(run) = self.spans.0.as_deref() else { return Vec::new() };
        // Most records of a short run name most taps, so the list starts with room for all.
        let (mut taps, mut len) = (vec![0; run.by_tap.len()], 0);
        for (tap, span) in &run.by_tap {
            taps[len] = *tap;
            len += usize::from(self.exceeds(run, span, record));
        }
        taps.truncate(len);
        taps
    }

    /// Whether a tap's capture had ended by `time`, and yet may have done so together with the run, at `end`.
    pub fn was_cut_before(&self, tap: TapId, time: CaptureTime, end: CaptureTime) -> bool {
        let mut spans = self.spans.0.iter().flat_map(|run| &run.by_tap);
        spans
            .any(|(own, span)| *own == tap && (end.saturating_sub(self.tolerance)..=time).contains(&span.end))
    }

    /// When the last capture began, if it did so too late for clocks to explain.
    #[inline]
    pub fn late_start(&self) -> Option<CaptureTime> {
        let run = self.spans.0.as_deref()?;
        self.is_late(run, &run.common).then_some(run.common.start)
    }

    #[inline]
    fn is_late(&self, run: &SpansByTap, span: &Range<CaptureTime>) -> bool {
        span.start > run.first.saturating_add(self.tolerance)
    }

    #[inline]
    fn exceeds(&self, run: &SpansByTap, span: &Range<CaptureTime>, record: &Exposure) -> bool {
        let (Exposure { seen: (first, last), window }, tolerance) = (record, self.tolerance);
        let is_near_start =
            span.start > CaptureTime::ZERO && window.start.max(*first) < span.start.saturating_add(tolerance);
        let is_before_start = window.start < span.start && self.is_late(run, span);
        // A capture's end is sure to be known only once the analysis has passed it. Heeding it sooner would make the
        // records depend on how far ahead the files were read.
        let knows_end = self.is_finishing || window.end > span.end;
        let is_near_end = knows_end && last.saturating_add(tolerance) >= span.end;
        let is_after_end = window.end > span.end.saturating_add(tolerance);
        is_near_start || is_before_start || is_near_end || is_after_end
    }
}
