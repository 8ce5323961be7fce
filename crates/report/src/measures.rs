//! The columns that each report works out from an aggregate.

use crosstap_export::summary::{Aggregate, Mean};
use crosstap_record::{Handshake, Path};

use crate::Kind;
use crate::text::Value;

pub type Cells = Vec<(&'static str, Value)>;

pub fn measures(kind: Kind, aggregate: &Aggregate) -> Cells {
    let mut cells = vec![("connections", count(aggregate.connections()))];
    cells.extend(match kind {
        Kind::Asymmetry => asymmetry(aggregate),
        Kind::Loss => loss(aggregate),
        Kind::Rtt => rtt(aggregate),
        Kind::Handshakes => handshakes(aggregate),
        Kind::Taps => traffic(aggregate),
    });
    cells.push(("partial", count(aggregate.left_out.get())));
    cells
}

/// Rows with more of this come first.
pub fn weight(kind: Kind, aggregate: &Aggregate) -> (u64, u64) {
    match kind {
        Kind::Asymmetry => (aggregate.paths[Path::Asymmetric as usize].get(), aggregate.connections()),
        Kind::Loss => (aggregate.traffic.sum("retransmissions").unwrap_or(0), aggregate.connections()),
        Kind::Rtt => (aggregate.rtt_base_us.terms.get(), aggregate.connections()),
        Kind::Handshakes => (aggregate.connections(), 0),
        Kind::Taps => (0, 0),
    }
}

fn asymmetry(aggregate: &Aggregate) -> Cells {
    let paths = |path: Path| aggregate.paths[path as usize].get();
    let answered = aggregate.connections().saturating_sub(paths(Path::NoReply));
    let mut cells: Cells = Path::ALL.iter().map(|&path| (path.as_str(), count(paths(path)))).collect();
    cells.push(("asymmetric_pct", percent(Some(paths(Path::Asymmetric)), answered)));
    cells.push(("bytes", sum(aggregate, "bytes")));
    cells
}

fn loss(aggregate: &Aggregate) -> Cells {
    let packets = aggregate.traffic.sum("packets").unwrap_or(0);
    vec![
        ("packets", sum(aggregate, "packets")),
        ("retransmissions", sum(aggregate, "retransmissions")),
        ("retransmitted_pct", percent(aggregate.traffic.sum("retransmissions"), packets)),
        ("spurious", sum(aggregate, "spurious_retransmissions")),
        ("reordered", sum(aggregate, "reordered")),
        ("lost_before_tap", sum(aggregate, "lost_before_tap")),
        ("lost_between_taps", sum(aggregate, "lost_between_taps")),
        ("lost_after_tap", sum(aggregate, "lost_after_tap")),
        ("capture_gaps", sum(aggregate, "gaps")),
        ("capture_gap_bytes", sum(aggregate, "gap_bytes")),
    ]
}

fn rtt(aggregate: &Aggregate) -> Cells {
    let extreme = |time_us: Option<u32>| time_us.map_or(Value::Null, |time_us| count(time_us.into()));
    vec![
        ("measured", count(aggregate.rtt_base_us.terms.get())),
        ("rtt_min_us", extreme(aggregate.rtt_min_us)),
        ("rtt_base_us", mean(aggregate.rtt_base_us)),
        ("rtt_mean_us", mean(aggregate.rtt_mean_us)),
        ("rtt_max_us", extreme(aggregate.rtt_max_us)),
        ("handshake_rtt_us", mean(aggregate.handshake_rtt_us)),
    ]
}

fn handshakes(aggregate: &Aggregate) -> Cells {
    let ended = |handshake: Handshake| aggregate.handshakes[handshake as usize].get();
    let attempts = aggregate.connections().saturating_sub(ended(Handshake::Midstream));
    let established = ended(Handshake::Complete) + ended(Handshake::Inferred);
    let mut cells =
        vec![("attempts", count(attempts)), ("established_pct", percent(Some(established), attempts))];
    cells.extend(Handshake::ALL.iter().map(|&handshake| (handshake.as_str(), count(ended(handshake)))));
    cells
}

fn traffic(aggregate: &Aggregate) -> Cells {
    vec![
        ("packets", sum(aggregate, "packets")),
        ("bytes", sum(aggregate, "bytes")),
        ("capture_gaps", sum(aggregate, "gaps")),
        ("made_partial", count(aggregate.made_partial)),
    ]
}

pub fn count(count: u64) -> Value {
    Value::Number(count.try_into().unwrap_or(i64::MAX))
}

fn sum(aggregate: &Aggregate, column: &str) -> Value {
    aggregate.traffic.sum(column).map_or(Value::Null, count)
}

fn mean(mean: Mean) -> Value {
    mean.get().map_or(Value::Null, count)
}

fn percent(part: Option<u64>, whole: u64) -> Value {
    part.filter(|_| whole > 0).map_or(Value::Null, |part| Value::Decimal(100.0 * part as f64 / whole as f64))
}
