//! `/metrics`: the traffic of the latest finished minute, for Prometheus. It names no address.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use crosstap_report::{LatestTraffic, TrafficRow, latest_traffic};
use crosstap_sink::Sink;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::Mutex;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// However many scrape, the sink is read at most this often.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// A metric's name, the reports' column that it shows, what that is divided by, and its help.
type Metric = (&'static str, &'static str, f64, &'static str);

const OF_PLACES: [Metric; 17] = [
    ("whole", "whole", 1.0, "0 if some of the minute's traffic is missing, so that counts are too low"),
    ("packets", "all_packets", 1.0, "All packets in the minute"),
    ("attempts", "attempts", 1.0, "Attempts to connect"),
    ("failed_attempts", "failed", 1.0, "Attempts that were refused, unanswered or half-open"),
    ("left_out_connections", "partial", 1.0, "New connections that are partial, and in no other figure"),
    ("left_out_packets", "left_out_packets", 1.0, "Packets that are in no other figure"),
    ("established_ratio", "established_pct", 100.0, "The share of attempts that succeeded"),
    ("established_packets", "packets", 1.0, "Packets of established connections"),
    ("established_bytes", "bytes", 1.0, "Payload of established connections"),
    ("retransmissions", "retransmissions", 1.0, "Retransmissions of established connections"),
    ("retransmitted_ratio", "retransmitted_pct", 100.0, "Their share of those connections' packets"),
    (
        "retransmissions_deviation",
        "deviation",
        1.0,
        "The standard deviation that their bursts give their number",
    ),
    ("capture_gaps", "capture_gaps", 1.0, "What arrived but no tap showed"),
    ("rtt_mean_seconds", "rtt_mean_us", 1e6, "The mean of connections' mean round trips"),
    ("rtt_base_seconds", "rtt_base_us", 1e6, "The mean of new connections' lowest round trips"),
    ("answered_connections", "answered", 1.0, "New established connections that were answered"),
    ("asymmetric_ratio", "asymmetric_pct", 100.0, "The share of those that are asymmetric"),
];

const OF_LINKS: [Metric; 10] = [
    ("link_whole", "whole", 1.0, "0 if some of the minute's traffic is missing, so that counts are too low"),
    ("link_segments", "segments", 1.0, "Segments with data or a FIN that entered the link in the minute"),
    ("link_lost_segments", "lost_between_taps", 1.0, "Segments that were lost on it"),
    ("link_loss_ratio", "lost_pct", 100.0, "Their share"),
    ("link_dead", "dead", 1.0, "Whether it dropped everything at some time in the minute"),
    ("link_delay_seconds", "delay_mean_us", 1e6, "The mean time from tap to tap, with their clocks' offset"),
    ("link_rtt_mean_seconds", "rtt_mean_us", 1e6, "The mean round trip of the connections that crossed it"),
    ("link_syns", "syns", 1.0, "Subscribers' SYNs that entered a NAT in the minute"),
    ("link_dropped_syns", "dropped_syns", 1.0, "Those of them that it dropped"),
    (
        "link_paired_ratio",
        "paired_pct",
        100.0,
        "The share of a NAT's sampled connections that have both legs",
    ),
];

type ScrapeResult = Result<String, String>;

struct Metrics {
    sink: Sink,
    /// The latest answer, and when it was made. Scrapes wait here while one of them reads the sink.
    kept: Mutex<Option<(Instant, ScrapeResult)>>,
}

pub fn routes(sink: Sink) -> Router {
    Router::new()
        .route("/metrics", get(scrape))
        .with_state(Arc::new(Metrics { sink, kept: Mutex::default() }))
}

async fn scrape(State(metrics): State<Arc<Metrics>>) -> impl IntoResponse {
    let mut kept = metrics.kept.lock().await;
    let (made, answer) = match kept.take().filter(|(made, _)| made.elapsed() < KEPT_FOR) {
        Some(kept) => kept,
        None => {
            let now = crosstap_host::clock::wall_time().as_capture();
            let traffic = async { latest_traffic(&metrics.sink.pinned().await?, now).await }.await;
            (Instant::now(), traffic.map(page).map_err(|error| error.to_string()))
        }
    };
    *kept = Some((made, answer.clone()));
    answer
        .map(|page| ([(CONTENT_TYPE, OPEN_METRICS)], page))
        .map_err(|error| (StatusCode::BAD_GATEWAY, error))
}

fn page(traffic: Option<LatestTraffic>) -> String {
    let mut registry = Registry::with_prefix("crosstap_traffic");
    if let Some(LatestTraffic { end: minute_end, sampled_ratio, places, links, omitted }) = traffic {
        let end = [(Vec::new(), minute_end.since_zero().as_secs() as f64)];
        add(
            &mut registry,
            "minute_end_seconds",
            "The end of the minute that all figures are of, as Unix time",
            end,
        );
        let help = "The share of the traffic that all figures rest on; under 1 while shards are paused";
        add(&mut registry, "sampled_ratio", help, [(Vec::new(), sampled_ratio)]);
        let omitted = omitted.into_iter().map(|(by, rows)| (vec![("by", by.to_owned())], rows as f64));
        add(&mut registry, "omitted_rows", "Rows that have no series, to keep their number bounded", omitted);
        for (metrics, rows) in [(&OF_PLACES[..], places), (&OF_LINKS[..], links)] {
            for &(name, column, divisor, help) in metrics {
                let series = |row: &TrafficRow| Some((row.labels.clone(), row.figure(column)? / divisor));
                add(&mut registry, name, help, rows.iter().filter_map(series));
            }
        }
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String takes any text");
    text
}

type MetricLabels = Vec<(&'static str, String)>;

fn add(
    registry: &mut Registry,
    name: &str,
    help: &str,
    series: impl IntoIterator<Item = (MetricLabels, f64)>,
) {
    let family = Family::<MetricLabels, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    series.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
    registry.register(name, help, family);
}
