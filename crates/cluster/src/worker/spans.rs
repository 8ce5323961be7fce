//! Which captures make up the present run, and so may leave each other's records `unwatched`.

use crosstap_conntrack::CaptureSpans;
use crosstap_slice::CaptureSpan;
use crosstap_timing::CaptureTime;

use crate::state::Tap;

/// A live link goes on for good, so beside one no capture's span counts.
pub fn of_present_run(taps: &[Tap]) -> CaptureSpans {
    if taps.iter().all(|tap| tap.span.is_none()) {
        return CaptureSpans::default();
    }
    let begins_run = |from: &CaptureTime| {
        !taps.iter().any(|tap| tap.from < *from && tap.until.is_none_or(|until| until > *from))
    };
    let began = taps.iter().map(|tap| tap.from).filter(begins_run).max().unwrap_or(CaptureTime::ZERO);
    let fed = (0..).zip(taps).filter(|(_, tap)| tap.from >= began).filter_map(|(id, tap)| {
        let span = tap.span.or((!tap.feed?.live).then(|| CaptureSpan::complete(CaptureTime::ZERO)));
        Some(span.map(|span| (id, span)))
    });
    fed.collect::<Option<_>>().unwrap_or_default()
}
