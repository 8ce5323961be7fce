//! Finds the time that each capture of the present run covers. A record is `unwatched` if it may have had packets outside one of them.

use crosstap_conntrack::CaptureSpans;
use crosstap_slice::CaptureSpan;
use crosstap_timing::CaptureTime;

use crate::state::Tap;

/// The spans of the captures that were fed together last. There are none beside a live tap, which has no end.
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

#[cfg(test)]
mod tests {
    use crosstap_conntrack::{Rules, Tracker, TrackerScratch};
    use crosstap_packet::{Flags, Packet, Segment};
    use crosstap_record::{PartialReason, Record};
    use crosstap_slice::Encoder;
    use crosstap_timing::{MINUTE, SECOND};

    use super::*;
    use crate::state::{ClusterState, TapChange};

    /// A feed that an earlier release registered has no span, so it may have begun at any time. Beside it, every capture
    /// seems to have begun late.
    #[test]
    #[should_panic(expected = "a needless after_gap")]
    fn a_recording_that_is_resumed_across_an_upgrade_has_not_begun_late() {
        let start = CaptureTime::from_secs(1000);
        let mut cluster = ClusterState::sample(&[start]);
        cluster.change_tap_now(0, TapChange::Register { feed: 2, live: false });
        let span = CaptureSpan { from: start, ..CaptureSpan::complete(start) };
        let taps = [None, Some(span)].map(|span| Tap { span, ..cluster.taps[0].clone() });

        let rules = Rules { idle_timeout: 18 * SECOND, resume_window: 10 * MINUTE, max_skew: SECOND / 4 };
        let (mut tracker, mut records) = (Tracker::new(rules, [0; 16]), Vec::new());
        tracker.set_spans(&of_present_run(&taps));
        let sent = start + 20 * SECOND;
        let segment = Segment { time: sent, flags: Flags::SYN, ..Segment::default() };
        let slice = Encoder::default().encode(&[Packet { segment, ..Packet::default() }], sent).to_vec();
        let out = &mut |record: &Record| records.push(record.clone());
        tracker.analyse(&mut TrackerScratch::default(), sent..sent + SECOND, &[(1, &slice)], out);
        tracker.finish(sent + MINUTE, out);
        assert!(!records[0].partial_reasons.contains(PartialReason::AfterGap), "a needless after_gap");
    }
}
