//! The columns that each report works out from an aggregate.

pub use crosstap_export::summary::is_much;
use crosstap_export::summary::{Aggregate, Mean, RoundTrips, Undetermined, Unsure};
use crosstap_record::{Handshake, Path};
use crosstap_timing::Micros;

use crate::ReportKind;
use crate::text::Value;

pub type Cells = Vec<(&'static str, Value)>;

/// `asymmetric_pct` is unknown once there is an open `one_way` connection for this many asymmetric ones.
const ASYMMETRIC_PER_OPEN: u64 = 4;

/// The rates and means, which say nothing once an unknown share of the traffic is gone.
const RATES: [&str; 11] = [
    "asymmetric_pct",
    "asymmetric_min_pct",
    "asymmetric_max_pct",
    "retransmitted_pct",
    "lost_pct",
    "established_pct",
    "rtt_base_us",
    "rtt_mean_us",
    "handshake_rtt_us",
    "delay_mean_us",
    "missed_pct",
];

const PERCENTS: [u64; 3] = [50, 90, 99];
/// End to end, on the client's side and on the server's, each for all of [`PERCENTS`].
const PERCENTILES: [[&str; 3]; 3] = [
    ["rtt_p50_us", "rtt_p90_us", "rtt_p99_us"],
    ["client_rtt_p50_us", "client_rtt_p90_us", "client_rtt_p99_us"],
    ["server_rtt_p50_us", "server_rtt_p90_us", "server_rtt_p99_us"],
];

/// The connections that belong in a row, and that missing taps may have kept out of it. There can be any number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hidden {
    Nothing,
    /// Up to so many are in no row, because a pause in a later minute has cut them.
    Cut(u64),
    /// Only connections that one tap alone would have seen may be hidden, so none of them is asymmetric.
    AtOneTap,
    Anything,
}

pub fn forget_rates(cells: &mut Cells) {
    let is_rate = |column: &str| RATES.contains(&column) || PERCENTILES.as_flattened().contains(&column);
    cells.iter_mut().filter(|(column, _)| is_rate(column)).for_each(|(_, value)| *value = Value::Null);
}

/// `has_retired` says whether a tap was retired in the aggregate's time.
pub fn measures(kind: ReportKind, aggregate: &Aggregate, has_retired: bool) -> Cells {
    let mut cells = vec![("connections", count(aggregate.connections()))];
    cells.extend(match kind {
        ReportKind::Asymmetry => asymmetry(aggregate, has_retired),
        ReportKind::Loss | ReportKind::Links | ReportKind::Changes => loss(aggregate),
        ReportKind::Rtt => rtt(aggregate),
        ReportKind::Handshakes => handshakes(aggregate),
        ReportKind::Taps | ReportKind::Gaps | ReportKind::Routes => traffic(aggregate),
    });
    for (_, value) in cells.iter_mut().filter(|(column, _)| is_biased(column, aggregate)) {
        *value = Value::Null;
    }
    cells.push(("partial", count(aggregate.left_out.get())));
    cells
}

/// Whether what is left out keeps the row from speaking for the whole.
pub fn leaves_out_much(aggregate: &Aggregate) -> bool {
    is_biased("established_pct", aggregate)
}

/// The connections of which `asymmetric_pct` is a share.
pub fn answered(aggregate: &Aggregate) -> u64 {
    [Path::Symmetric, Path::Asymmetric, Path::OneWay]
        .iter()
        .map(|&path| aggregate.paths[path as usize].get())
        .sum()
}

/// Whether the column is a rate or a mean, of a remainder that is too small to speak for the whole.
fn is_biased(column: &str, aggregate: &Aggregate) -> bool {
    let connections = is_much(aggregate.left_out.get(), aggregate.connections());
    // Version 1 did not count the packets that it left out.
    let packets = match aggregate.left_out_traffic.sum("packets") {
        Some(left_out) => is_much(left_out, aggregate.traffic.sum("packets").unwrap_or(0)),
        None => aggregate.has_version_1 && connections,
    };
    match column {
        "retransmitted_pct" | "rtt_mean_us" | "missed_pct" => packets,
        // Lone SYNs are most connections, so only the packets show that most of the answered ones are left out.
        "asymmetric_pct" | "established_pct" | "rtt_base_us" | "handshake_rtt_us" => connections || packets,
        _ => false,
    }
}

/// The connections that are partial, and used.
fn other_taps(aggregate: &Aggregate) -> u64 {
    aggregate.partial.get().saturating_sub(aggregate.left_out.get())
}

/// The columns that follow the first release's, so that those keep their places in CSV.
pub fn later_measures(kind: ReportKind, aggregate: &Aggregate, has_retired: bool, hidden: Hidden) -> Cells {
    let Undetermined { unanswered, half_open, no_reply, .. } = aggregate.undetermined;
    let mut cells = match kind {
        ReportKind::Asymmetry => {
            let [least, most] = PathCounts::of(aggregate, has_retired).bounds(aggregate, hidden);
            vec![
                ("undetermined", count(maybe_one_way(aggregate) + no_reply.get())),
                ("maybe_one_way", count(maybe_one_way(aggregate))),
                ("maybe_no_reply", count(no_reply.get())),
                ("asymmetric_min_pct", least),
                ("asymmetric_max_pct", most),
            ]
        }
        ReportKind::Handshakes => vec![
            ("undetermined", count(unanswered.get() + half_open.get())),
            ("maybe_unanswered", count(unanswered.get())),
            ("maybe_half_open", count(half_open.get())),
            ("handshake_retries", sum(aggregate, "handshake_retries")),
        ],
        ReportKind::Loss => vec![
            ("handshake_retries", sum(aggregate, "handshake_retries")),
            ("left_out_packets", left_out_packets(aggregate)),
        ],
        ReportKind::Rtt
        | ReportKind::Taps
        | ReportKind::Gaps
        | ReportKind::Links
        | ReportKind::Routes
        | ReportKind::Changes => Vec::new(),
    };
    cells.push(("other_taps", count(other_taps(aggregate))));
    cells
}

/// The last columns of the RTT report. Summaries before version 4 have no `round_trips`.
pub fn percentiles(round_trips: Option<&RoundTrips>, aggregate: &Aggregate) -> Cells {
    let (is_known, none) =
        (!aggregate.established.is_unknown && !is_biased("rtt_mean_us", aggregate), RoundTrips::default());
    let RoundTrips { end_to_end, client, server, on_two_clocks } =
        round_trips.filter(|_| is_known).unwrap_or(&none);
    let mut cells = Vec::new();
    for (columns, times) in PERCENTILES.into_iter().zip([end_to_end, client, server]) {
        cells.extend(
            columns.into_iter().zip(
                PERCENTS.map(|percent| {
                    times.percentile(percent).map(Micros::as_micros).map_or(Value::Null, count)
                }),
            ),
        );
    }
    cells.push((
        "two_clocks_pct",
        percent(Some(*on_two_clocks), client.count().saturating_add(server.count())),
    ));
    cells
}

/// What a tap did not show of the bytes that arrived. `shown_elsewhere` is the part that a tap in series with it did.
pub fn mirror_loss(aggregate: &Aggregate, shown_elsewhere: u64) -> Cells {
    let shown_nowhere = aggregate.traffic.sum("gap_bytes").filter(|_| !aggregate.established.is_unknown);
    let missed = shown_nowhere.map(|bytes| bytes + shown_elsewhere);
    let passed = aggregate.traffic.sum("bytes").map_or(0, |bytes| bytes + shown_nowhere.unwrap_or(0));
    vec![
        ("missed_bytes", missed.map_or(Value::Null, count)),
        ("missed_pct", percent(missed.filter(|_| !is_biased("missed_pct", aggregate)), passed)),
    ]
}

/// Rows with more of this come first.
pub fn weight(kind: ReportKind, aggregate: &Aggregate) -> (u64, u64) {
    match kind {
        ReportKind::Asymmetry => (aggregate.paths[Path::Asymmetric as usize].get(), aggregate.connections()),
        ReportKind::Loss => (aggregate.traffic.sum("retransmissions").unwrap_or(0), aggregate.connections()),
        ReportKind::Rtt => (aggregate.rtt_base_us.terms.get(), aggregate.connections()),
        ReportKind::Handshakes => (aggregate.connections(), 0),
        ReportKind::Taps
        | ReportKind::Gaps
        | ReportKind::Links
        | ReportKind::Routes
        | ReportKind::Changes => (0, 0),
    }
}

/// The counts behind the asymmetric share.
struct PathCounts {
    asymmetric: u64,
    /// Those of them that may be symmetric after all.
    unsure_asymmetric: u64,
    answered: u64,
    /// The connections that are asymmetric too if a missing or retired tap saw one direction alone, or if a side that
    /// was silent speaks at another tap. Summaries do not say which partial connections those are, so this is an upper
    /// bound.
    open_others: u64,
    /// The one-way connections that are asymmetric if such a tap saw their other direction.
    open_one_way: u64,
    open_no_reply: u64,
    /// The failed handshakes that are not in the row, and may have succeeded unseen.
    open_attempts: u64,
}

impl PathCounts {
    fn of(aggregate: &Aggregate, has_retired: bool) -> PathCounts {
        let paths = |path: Path| aggregate.paths[path as usize].get();
        let open = |path, undetermined: u64| if has_retired { paths(path) } else { undetermined };
        let Undetermined { one_way, no_reply, .. } = aggregate.undetermined;
        let open_one_way = open(Path::OneWay, one_way.get());
        let others = paths(Path::Symmetric) + paths(Path::OneWay).saturating_sub(open_one_way);
        let partial_others = other_taps(aggregate).saturating_sub(one_way.get() + no_reply.get());
        PathCounts {
            asymmetric: paths(Path::Asymmetric),
            unsure_asymmetric: aggregate.unsure.asymmetric.get() + aggregate.twice_asymmetric(),
            answered: answered(aggregate),
            open_others: open(Path::Symmetric, partial_others + aggregate.may_be_two_way.get()).min(others),
            open_one_way,
            open_no_reply: open(Path::NoReply, no_reply.get()),
            open_attempts: aggregate.undecided.partial.get()
                + u64::from(has_retired) * aggregate.undecided.pending.get(),
        }
    }

    /// The least and the most that the share can be.
    fn bounds(&self, aggregate: &Aggregate, hidden: Hidden) -> [Value; 2] {
        let (Unsure { others, unanswered, .. }, cut) =
            (aggregate.unsure, if let Hidden::Cut(connections) = hidden { connections } else { 0 });
        // These are not in `answered`, and may all have been answered, by any route.
        let further = aggregate.left_out.get() + self.open_no_reply + self.open_attempts + cut;
        let all = self.answered + further;
        let least = match hidden {
            Hidden::Nothing | Hidden::Cut(_) => self.asymmetric.saturating_sub(self.unsure_asymmetric),
            Hidden::AtOneTap | Hidden::Anything => 0,
        };
        let most = match hidden {
            Hidden::Anything => all,
            _ => all.min(self.asymmetric + self.open_others + self.open_one_way + others.get() + further),
        };
        [percent(Some(least), all + unanswered.get()), percent(Some(most), all)]
    }

    /// A lone SYN is usually just that, so open `no_reply` connections only keep the share from being zero.
    fn is_share_known(&self) -> bool {
        (self.open_one_way + self.unsure_asymmetric) * ASYMMETRIC_PER_OPEN <= self.asymmetric
            && (self.asymmetric > 0 || self.open_no_reply == 0)
    }
}

fn maybe_one_way(aggregate: &Aggregate) -> u64 {
    aggregate.undetermined.one_way.get() + aggregate.may_be_two_way.get()
}

fn asymmetry(aggregate: &Aggregate, has_retired: bool) -> Cells {
    let certain = |path: Path| {
        aggregate.paths[path as usize].get().saturating_sub(match path {
            Path::OneWay => maybe_one_way(aggregate),
            Path::NoReply => aggregate.undetermined.no_reply.get(),
            Path::Symmetric | Path::Asymmetric => 0,
        })
    };
    let routes = PathCounts::of(aggregate, has_retired);
    let mut cells: Cells = Path::ALL.iter().map(|&path| (path.as_str(), count(certain(path)))).collect();
    cells.push((
        "asymmetric_pct",
        percent(routes.is_share_known().then_some(routes.asymmetric), routes.answered),
    ));
    cells.push(("bytes", sum(aggregate, "bytes")));
    cells
}

fn loss(aggregate: &Aggregate) -> Cells {
    let (traffic, unjudged) = (&aggregate.traffic, aggregate.traffic.unjudged_packets);
    let judged = traffic.sum("packets").unwrap_or(0).saturating_add_signed(unjudged.0.saturating_neg());
    let of_judged = |column| traffic.signed_sum(column).filter(|_| !is_much(unjudged.get(), judged));
    let judged_sum = |column| of_judged(column).map_or(Value::Null, |sum| Value::Number(sum.0));
    let comparable = of_judged("retransmissions").and_then(|sum| sum.0.try_into().ok());
    let comparable = comparable.filter(|_| !traffic.has_merged_frames());
    vec![
        ("packets", sum(aggregate, "packets")),
        ("retransmissions", judged_sum("retransmissions")),
        ("retransmitted_pct", percent(comparable, judged)),
        ("spurious", judged_sum("spurious_retransmissions")),
        ("reordered", sum(aggregate, "reordered")),
        ("lost_before_tap", judged_sum("lost_before_tap")),
        ("lost_between_taps", judged_sum("lost_between_taps")),
        ("lost_after_tap", judged_sum("lost_after_tap")),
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

/// No term is below zero, although version 2 took attempts back in later minutes than their own.
pub fn failed_handshakes(aggregate: &Aggregate) -> u64 {
    let failed = Handshake::ALL.iter().filter(|handshake| handshake.is_attempt());
    failed.map(|&handshake| aggregate.handshakes[handshake as usize].get()).sum()
}

fn handshakes(aggregate: &Aggregate) -> Cells {
    let ended = |handshake: Handshake| aggregate.handshakes[handshake as usize].get();
    let established = ended(Handshake::Complete) + ended(Handshake::Inferred);
    let attempts = established + failed_handshakes(aggregate);
    let mut cells =
        vec![("attempts", count(attempts)), ("established_pct", percent(Some(established), attempts))];
    let certain = |handshake| {
        ended(handshake).saturating_sub(match handshake {
            Handshake::Unanswered => aggregate.undetermined.unanswered.get(),
            Handshake::HalfOpen => aggregate.undetermined.half_open.get(),
            _ => 0,
        })
    };
    cells.extend(Handshake::ALL.iter().map(|&handshake| (handshake.as_str(), count(certain(handshake)))));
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

/// Version 1 did not count them.
pub fn left_out_packets(aggregate: &Aggregate) -> Value {
    let packets = aggregate.left_out_traffic.sum("packets");
    let is_known = !aggregate.has_version_1 || aggregate.left_out.get() == 0;
    if is_known { count(packets.unwrap_or(0)) } else { Value::Null }
}

/// The number in a column. `None` if it is unknown.
pub fn figure(cells: &Cells, column: &str) -> Option<f64> {
    match cells.iter().find(|(name, _)| *name == column)?.1 {
        Value::Number(number) => Some(number as f64),
        Value::Decimal(number) => Some(number),
        _ => None,
    }
}

pub fn count(count: u64) -> Value {
    Value::Number(count.try_into().unwrap_or(i64::MAX))
}

/// It is below zero in a range that holds only the correction of an earlier count.
fn sum(aggregate: &Aggregate, column: &str) -> Value {
    aggregate.traffic.signed_sum(column).map_or(Value::Null, |sum| Value::Number(sum.0))
}

fn mean(mean: Mean) -> Value {
    mean.get().map_or(Value::Null, count)
}

pub fn percent(part: Option<u64>, whole: u64) -> Value {
    part.filter(|_| whole > 0).map_or(Value::Null, |part| Value::Decimal(100.0 * part as f64 / whole as f64))
}
