//! The taps' counters, in words.

use std::io::Write;

use crosstap_agent::TapResult;
use crosstap_packet::SkipCounts;
use crosstap_protocol::messages::TapCounters;

/// With more taps than this, only the total of the counters is shown.
pub const MAX_TAPS_LISTED: usize = 20;

pub fn total(outcomes: &[TapResult]) -> TapCounters {
    let none = TapCounters { capture_drops: Some(0), ..TapCounters::default() };
    outcomes.iter().fold(none, |mut total, TapResult { counters, .. }| {
        total.read += counters.read;
        total.skipped.merge(&counters.skipped);
        total.counted += counters.counted;
        total.refused += counters.refused;
        total.dropped += counters.dropped;
        total.overlap += counters.overlap;
        total.pending += counters.pending;
        total.capture_drops = total.capture_drops.zip(counters.capture_drops).map(|(a, b)| a + b);
        total.sent_bytes += counters.sent_bytes;
        total
    })
}

/// The taps have done their work by now, so a terminal that is gone is no failure.
pub fn print(outcomes: &[TapResult]) {
    let say = |line: String| _ = writeln!(std::io::stdout(), "{line}");
    if outcomes.len() <= MAX_TAPS_LISTED {
        outcomes.iter().for_each(|outcome| say(format!("{}: {}", outcome.name, describe(&outcome.counters))));
    }
    if outcomes.len() > 1 {
        say(format!("all {} taps: {}", outcomes.len(), describe(&total(outcomes))));
    }
    let lost: u64 = outcomes.iter().map(|outcome| outcome.spooled_lost).sum();
    let unanswered: u64 = outcomes.iter().map(|outcome| outcome.spooled_unacked).sum();
    if lost + unanswered > 0 {
        say(format!("spooled: {lost} refused or dropped, {unanswered} pending"));
    }
}

fn describe(counters: &TapCounters) -> String {
    let TapCounters { read, skipped, counted, refused, dropped, pending, capture_drops, .. } = counters;
    let mut text = describe_reading(*read, skipped);
    text += &format!(", counted {counted}, refused {refused}, dropped {dropped}, pending {pending}");
    match capture_drops {
        Some(0) => {}
        Some(frames) => text += &format!("; the capture lost {frames} more"),
        None if *read == 0 => {}
        None => text += "; what the capture lost is unknown",
    }
    if counters.overlap > 0 {
        text += &format!("; {} more were left to the tap's other agent", counters.overlap);
    }
    text
}

/// How many frames were read, and how many of them were skipped for each reason.
pub fn describe_reading(read: u64, skipped: &SkipCounts) -> String {
    let mut text = format!("read {read}, skipped {}", skipped.total());
    let skips = skipped.iter().filter(|(_, count)| *count > 0);
    let skips: Vec<_> = skips.map(|(skip, count)| format!("{} {count}", skip.as_str())).collect();
    if !skips.is_empty() {
        text += &format!(" ({})", skips.join(", "));
    }
    text
}
