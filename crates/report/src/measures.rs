//! The columns that each report works out from a tally.

use crosstap_export::summary::Tally;
use crosstap_record::{Handshake, Path};

use crate::Kind;
use crate::text::Value;

pub type Cells = Vec<(&'static str, Value)>;

pub fn measures(kind: Kind, tally: &Tally) -> Cells {
    let mut cells = vec![("connections", count(tally.connections()))];
    cells.extend(match kind {
        Kind::Asymmetry => asymmetry(tally),
        Kind::Loss => loss(tally),
        Kind::Rtt => rtt(tally),
        Kind::Handshakes => handshakes(tally),
        Kind::Taps => traffic(tally),
    });
    cells.push(("partial", count(tally.partial)));
    cells
}

/// Rows with more of this come first.
pub fn weight(kind: Kind, tally: &Tally) -> (u64, u64) {
    match kind {
        Kind::Asymmetry => (tally.paths[Path::Asymmetric as usize], tally.connections()),
        Kind::Loss => (tally.flow.sum("retransmissions").unwrap_or(0), tally.connections()),
        Kind::Rtt => (tally.rtts, tally.connections()),
        Kind::Handshakes => (tally.connections(), 0),
        Kind::Taps => (0, 0),
    }
}

fn asymmetry(tally: &Tally) -> Cells {
    let paths = |path: Path| tally.paths[path as usize];
    let answered = tally.connections() - paths(Path::NoReply);
    let mut cells: Cells = Path::ALL.iter().map(|&path| (path.as_str(), count(paths(path)))).collect();
    cells.push(("asymmetric_pct", percent(Some(paths(Path::Asymmetric)), answered)));
    cells.push(("bytes", sum(tally, "bytes")));
    cells
}

fn loss(tally: &Tally) -> Cells {
    let packets = tally.flow.sum("packets").unwrap_or(0);
    vec![
        ("packets", sum(tally, "packets")),
        ("retransmissions", sum(tally, "retransmissions")),
        ("retransmitted_pct", percent(tally.flow.sum("retransmissions"), packets)),
        ("spurious", sum(tally, "spurious_retransmissions")),
        ("reordered", sum(tally, "reordered")),
        ("lost_before_tap", sum(tally, "lost_before_tap")),
        ("lost_between_taps", sum(tally, "lost_between_taps")),
        ("lost_after_tap", sum(tally, "lost_after_tap")),
        ("capture_gaps", sum(tally, "gaps")),
        ("capture_gap_bytes", sum(tally, "gap_bytes")),
    ]
}

fn rtt(tally: &Tally) -> Cells {
    let extreme = |time_us: Option<u32>| time_us.map_or(Value::Null, |time_us| count(time_us.into()));
    vec![
        ("measured", count(tally.rtts)),
        ("rtt_min_us", extreme(tally.rtt_min_us)),
        ("rtt_base_us", mean(tally.rtt_min_sum_us, tally.rtts)),
        ("rtt_mean_us", mean(tally.rtt_mean_sum_us, tally.rtts)),
        ("rtt_max_us", extreme(tally.rtt_max_us)),
        ("handshake_rtt_us", mean(tally.handshake_rtt_sum_us, tally.handshake_rtts)),
    ]
}

fn handshakes(tally: &Tally) -> Cells {
    let ended = |handshake: Handshake| tally.handshakes[handshake as usize];
    let attempts = tally.connections() - ended(Handshake::Midstream);
    let established = ended(Handshake::Complete) + ended(Handshake::Inferred);
    let mut cells =
        vec![("attempts", count(attempts)), ("established_pct", percent(Some(established), attempts))];
    cells.extend(Handshake::ALL.iter().map(|&handshake| (handshake.as_str(), count(ended(handshake)))));
    cells
}

fn traffic(tally: &Tally) -> Cells {
    vec![
        ("packets", sum(tally, "packets")),
        ("bytes", sum(tally, "bytes")),
        ("capture_gaps", sum(tally, "gaps")),
        ("made_partial", count(tally.made_partial)),
    ]
}

pub fn count(count: u64) -> Value {
    Value::Number(count.try_into().unwrap_or(i64::MAX))
}

fn sum(tally: &Tally, column: &str) -> Value {
    tally.flow.sum(column).map_or(Value::Null, count)
}

/// Rounded down.
fn mean(sum: u64, terms: u64) -> Value {
    sum.checked_div(terms).map_or(Value::Null, count)
}

fn percent(part: Option<u64>, whole: u64) -> Value {
    part.filter(|_| whole > 0).map_or(Value::Null, |part| Value::Decimal(100.0 * part as f64 / whole as f64))
}
