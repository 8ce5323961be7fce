//! `/metrics` for Prometheus and `/health`, on the node's `metrics` address.
//!
//! Every node describes itself. Only the leader describes the cluster and the taps, so that a sum over
//! all scraped nodes counts each of them once.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use crosstap_consensus::Readiness;
use crosstap_net::Tls;
use crosstap_protocol::certificates::CertificateStatus;
use crosstap_protocol::messages::TapCounters;
use crosstap_protocol::status::{NodeStatus, Status, TapStatus};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, lookup_host};
use tokio::sync::watch;

use crate::handle::Handle;
use crate::sink::NodeSink;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Well within Prometheus's default of 10 s, so that a stuck node still says that it is.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// An address as it is written, and what it stands for.
pub struct ResolvedAddress<'a>(&'a str, Vec<SocketAddr>);

pub async fn look_up(address: &str) -> anyhow::Result<ResolvedAddress<'_>> {
    Ok(ResolvedAddress(
        address,
        lookup_host(address).await.with_context(|| cannot_listen(address))?.collect(),
    ))
}

fn cannot_listen(address: &str) -> String {
    format!("metrics: cannot listen on {address}")
}

/// Serves for as long as the runtime lives.
pub async fn start(
    ResolvedAddress(address, found): ResolvedAddress<'_>,
    node: Handle,
    readiness: watch::Receiver<Readiness>,
    sink: NodeSink,
    tls: Tls,
) -> anyhow::Result<()> {
    let listener = TcpListener::bind(&found[..]).await.with_context(|| cannot_listen(address))?;
    let router = Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
        .route("/health/data", get(data_health));
    tokio::spawn(crosstap_host::http::serve(
        listener,
        router.with_state(MetricsSource { node, readiness, sink, tls }),
    ));
    Ok(())
}

#[derive(Clone)]
struct MetricsSource {
    node: Handle,
    readiness: watch::Receiver<Readiness>,
    sink: NodeSink,
    tls: Tls,
}

impl MetricsSource {
    /// The node's view, or why it has none.
    async fn status(&self) -> Result<Status, String> {
        let readiness = self.readiness.borrow().clone();
        match readiness {
            Readiness::Waiting(reason) | Readiness::Aside(reason) => Err(reason),
            Readiness::CatchingUp => Err("it is catching up with the cluster's log".into()),
            Readiness::Ready => (tokio::time::timeout(STATUS_TIMEOUT, self.node.status()).await.ok())
                .flatten()
                .map(|status| crate::certificates::add_to(status, &self.tls))
                .ok_or_else(|| "it is starting, or is stalled".into()),
        }
    }
}

/// Warnings do not fail it, or one tap could take every node out of a load balancer or halt a rolling upgrade.
async fn health(State(source): State<MetricsSource>) -> impl IntoResponse {
    report_health(source.status().await, StatusCode::OK)
}

async fn data_health(State(source): State<MetricsSource>) -> impl IntoResponse {
    report_health(source.status().await, StatusCode::SERVICE_UNAVAILABLE)
}

fn report_health(status: Result<Status, String>, with_harm: StatusCode) -> (StatusCode, String) {
    match status.and_then(|status| Ok(check(&status).map(|()| status)?)) {
        Ok(status) => {
            let warnings: String =
                status.warnings().iter().map(|text| format!("warning: {text}\n")).collect();
            match status.harms().is_empty() {
                true => (StatusCode::OK, format!("ready\n{warnings}")),
                false => (with_harm, format!("degraded\n{warnings}")),
            }
        }
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

fn check(status: &Status) -> Result<(), &'static str> {
    if status.leader.is_none() {
        Err("it hears no leader")
    } else if !status.unreadable_shards.is_empty() {
        Err("shards have stopped, because no copy of their state can be read")
    } else if !status.ready && status.time_ahead.is_some() {
        Err("the cluster's time is ahead of the clocks; see `crosstap status`")
    } else if !status.ready {
        Err("it is joining, or a shard has no running owner")
    } else {
        Ok(())
    }
}

async fn metrics(State(source): State<MetricsSource>) -> impl IntoResponse {
    let status = source.status().await.ok();
    let mut page = MetricsPage(Registry::with_prefix("crosstap"));
    let version = vec![("version", env!("CARGO_PKG_VERSION").into())];
    page.gauges("build_info", "The running release", [(version, 1.0)]);
    let ready = status.as_ref().is_some_and(|status| check(status).is_ok());
    page.gauge("node_ready", "Whether this node's health check passes", ready.into());
    let leads = status.as_ref().filter(|status| status.is_leaders_view());
    page.gauge("node_leader", "Whether this node leads", leads.is_some().into());
    if let Some(status) = &status {
        page.gauge("node_sink_up", "Whether this node can write to the sink", source.sink.is_up().into());
        page.add_node(status);
    }
    if let Some(status) = leads {
        let is_failing = source.sink.is_retention_failing();
        page.gauge(
            "cluster_retention_failing",
            "Whether the leader cannot delete expired files",
            is_failing.into(),
        );
        page.add_cluster(status);
        page.add_taps(&status.taps);
        page.add_certificates(&status.certificates);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &page.0).expect("a String takes any text");
    ([(CONTENT_TYPE, OPEN_METRICS)], text)
}

/// Values are names, which hold nothing that would need escaping.
type SeriesLabels = Vec<(&'static str, String)>;

/// One scrape's metrics. Counters get `_total` appended to their names.
struct MetricsPage(Registry);

impl MetricsPage {
    fn add_node(&mut self, status: &Status) {
        let Some(me) = status.nodes.iter().find(|node| node.name == status.node) else { return };
        self.gauge("node_shards", "Shards that this node owns", me.shards as f64);
        self.gauge(
            "node_capacity_ratio",
            "Its rated share of a typical node's shards",
            f64::from(me.capacity_percent) / 100.0,
        );
        let busy = me
            .usage
            .iter()
            .flat_map(|usage| [("workers", usage.workers_percent), ("link", usage.link_percent)]);
        let busy = busy.map(|(part, percent)| (vec![("part", part.into())], percent as f64 / 100.0));
        self.gauges("node_busy_ratio", "How busy its shards keep it", busy);
        let Some(load) = me.load else { return };
        let by_state = [("half_open", load.half_open), ("established", load.established)];
        let by_state = by_state.map(|(state, count)| (vec![("state", state.into())], count as f64));
        self.gauges("node_connections", "Open connections", by_state);
        self.gauge("node_dormant_connections", "Silent connections that are remembered", load.dormant as f64);
        self.gauge("node_table_bytes", "Memory in connection tables", load.table_bytes as f64);
        self.gauge("node_queued_bytes", "Memory in slices that await analysis", load.queued_bytes as f64);
        self.gauge("node_budget_bytes", "The memory budget", load.budget_bytes as f64);
        self.counter("node_analysed_packets", "Packets analysed by this process", load.packets);
    }

    fn add_cluster(&mut self, status: &Status) {
        let totals = &status.totals;
        self.counter("cluster_packets", "Packets committed", totals.packets);
        self.counter("cluster_records", "Records committed", totals.records);
        self.counter("cluster_partial_records", "Records marked partial", totals.partial_records);
        self.counter("cluster_evicted_records", "Records closed by eviction", totals.evicted_records);
        self.counter(
            "cluster_evicted_dormant",
            "Silent connections forgotten by eviction",
            totals.evicted_dormant,
        );
        // A file that seems overdue may just have arrived in time, and a counter must not fall.
        let arrived_late = totals.late_records - status.overdue_records;
        self.counter(
            "cluster_late_records",
            "Records that reached the sink after their deadline",
            arrived_late,
        );
        self.counter("cluster_committed_bytes", "Bytes committed, one copy of each", totals.committed_bytes);
        let gauges = [
            ("worst_delay_seconds", "The longest that a record has taken", totals.worst_delay.as_secs_f64()),
            (
                "committed_seconds",
                "Capture time that every shard has committed",
                status.committed.since_zero().as_secs_f64(),
            ),
            (
                "time_ahead_seconds",
                "How far that is in the future",
                status.time_ahead.unwrap_or_default().as_secs_f64(),
            ),
            ("overdue_records", "Records past their deadline in the outbox", status.overdue_records as f64),
            ("outbox_files", "Files that the sink does not have yet", status.outbox_files as f64),
            ("outbox_bytes", "The size of those files", status.outbox_bytes as f64),
            ("pieces_short_of_copies", "Pieces that lack a copy", status.pieces_short_of_copies as f64),
            ("unreadable_shards", "Shards with no readable state", status.unreadable_shards.len() as f64),
            ("stopped_shards", "Shards that a panic has stopped", status.stopped_shards.len() as f64),
            ("paused_shards", "Shards that are paused for overload", status.paused_shards.into()),
            ("unreadable_files", "Outbox files with no readable copy", status.unreadable_files.len() as f64),
        ];
        for (name, help, value) in gauges {
            self.gauge(&format!("cluster_{name}"), help, value);
        }
        let members = status
            .nodes
            .iter()
            .filter(|node| node.standing != crosstap_protocol::status::Membership::Retired);
        let labels = |node: &NodeStatus| vec![("node", node.name.clone()), ("site", node.site.clone())];
        let up = members.clone().map(|node| (labels(node), node.up.into()));
        self.gauges("cluster_member_up", "Whether the cluster counts on this node", up);
        let errors = members.map(|node| (labels(node), node.clock_error.unwrap_or_default().as_secs_f64()));
        self.gauges(
            "cluster_member_clock_error_seconds",
            "How far a wrong clock is ahead, or else 0",
            errors,
        );
    }

    fn add_certificates(&mut self, certificates: &[CertificateStatus]) {
        // Of a party's several, the one that is set last counts.
        let mut certificates = Vec::from_iter(certificates);
        certificates.sort_by_key(|used| std::cmp::Reverse(used.left_s));
        let left = certificates.iter().map(|used| (vec![("party", used.party.clone())], used.left_s as f64));
        self.gauges("cluster_certificate_left_seconds", "The time until a certificate in use expires", left);
    }

    fn add_taps(&mut self, taps: &[TapStatus]) {
        let labels = |tap: &TapStatus| vec![("tap", tap.name.clone()), ("site", tap.site.clone())];
        let with = |tap, key, value: &str| [labels(tap), vec![(key, value.into())]].concat();
        let states = taps.iter().map(|tap| (with(tap, "state", tap.state.as_str()), 1.0));
        self.gauges("tap_state", "1 for the state that the tap is in", states);
        let lags = taps.iter().filter_map(|tap| Some((labels(tap), tap.lag?.as_secs_f64())));
        self.gauges("tap_lag_seconds", "How far the tap is behind the others", lags);
        let gaps = taps.iter().map(|tap| (labels(tap), tap.gap.as_secs_f64()));
        self.counters("tap_gap_seconds", "Capture time in which any of the tap's packets are missing", gaps);

        let offsets = || taps.iter().filter_map(|tap| Some((labels(tap), tap.clock_offset?)));
        let ahead = offsets().map(|(labels, offset)| (labels, offset.ahead.as_secs_f64()));
        self.gauges(
            "tap_clock_offset_seconds",
            "How far the tap's clock is ahead of those that agree",
            ahead,
        );
        let errors =
            offsets().map(|(labels, offset)| (labels, offset.error.unwrap_or_default().as_secs_f64()));
        self.gauges("tap_clock_error_seconds", "How far that may be from the truth", errors);

        let refused = taps.iter().map(|tap| (labels(tap), tap.all_refused.into()));
        self.gauges("tap_all_refused", "Whether none of the tap's packets is being counted", refused);
        let full = taps.iter().map(|tap| (labels(tap), tap.has_full_spool().into()));
        self.gauges("tap_spool_full", "Whether the tap's spool takes no more", full);
        let unspooled = taps.iter().filter_map(|tap| Some((labels(tap), tap.spool?.unspooled as f64)));
        self.counters("tap_unspooled_packets", "Uncounted packets that the spool could not keep", unspooled);

        let counted_taps = || taps.iter().filter_map(|tap| Some((tap, tap.books.as_ref()?)));
        let each = |entry: fn(&TapCounters) -> u64| {
            counted_taps().map(move |(tap, counters)| (labels(tap), entry(counters) as f64))
        };
        let outcomes = counted_taps().flat_map(|(tap, counters)| {
            let TapCounters { counted, refused, dropped, .. } = *counters;
            [
                ("counted", counted),
                ("skipped", counters.skipped.total()),
                ("refused", refused),
                ("dropped", dropped),
            ]
            .map(|(outcome, packets)| (with(tap, "outcome", outcome), packets as f64))
        });
        self.counters("tap_packets", "What became of the frames that the agent read", outcomes);
        self.counters(
            "tap_skipped_tunnel_packets",
            "Skipped frames with TCP in a tunnel that is not named",
            each(|counters| counters.skipped.tunnels()),
        );
        self.gauges("tap_pending_packets", "Packets with no answer yet", each(|counters| counters.pending));
        let drops =
            counted_taps().filter_map(|(tap, counters)| Some((labels(tap), counters.capture_drops? as f64)));
        self.counters("tap_capture_drops", "Frames lost before the agent", drops);
        self.counters(
            "tap_sent_bytes",
            "Slice bytes sent, resends included",
            each(|counters| counters.sent_bytes),
        );
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.gauges(name, help, [(SeriesLabels::new(), value)]);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.counters(name, help, [(SeriesLabels::new(), value as f64)]);
    }

    fn gauges(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (SeriesLabels, f64)>) {
        let family = Family::<SeriesLabels, Gauge<f64, AtomicU64>>::default();
        values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    fn counters(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (SeriesLabels, f64)>) {
        let family = Family::<SeriesLabels, Counter<f64, AtomicU64>>::default();
        values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }
}
