//! A shipper's figures, for Prometheus. They name no subscriber's address.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Default)]
pub struct ShipperMetrics {
    pub(super) records: Counter,
    pub(super) files: Counter,
    pub(super) failures: Counter,
    pub(super) waiting_files: Gauge,
    pub(super) unreadable_files: Gauge,
    pub(super) missing_blocks: Gauge,
}

type ByServer<M> = Family<Vec<(&'static str, String)>, M>;

/// Those of all shippers in a process.
#[derive(Clone, Default)]
pub struct TeamMetrics {
    records: ByServer<Counter>,
    files: ByServer<Counter>,
    failures: ByServer<Counter>,
    waiting_files: ByServer<Gauge>,
    unreadable_files: ByServer<Gauge>,
    missing_blocks: ByServer<Gauge>,
}

impl TeamMetrics {
    /// The `server` is given where there are several.
    pub(super) fn of(&self, server: Option<&str>) -> ShipperMetrics {
        let labels = Vec::from_iter(server.map(|server| ("server", server.to_owned())));
        ShipperMetrics {
            records: self.records.get_or_create_owned(&labels),
            files: self.files.get_or_create_owned(&labels),
            failures: self.failures.get_or_create_owned(&labels),
            waiting_files: self.waiting_files.get_or_create_owned(&labels),
            unreadable_files: self.unreadable_files.get_or_create_owned(&labels),
            missing_blocks: self.missing_blocks.get_or_create_owned(&labels),
        }
    }

    /// Serves `/metrics` until the future is dropped.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        let mut registry = Registry::with_prefix("crosstap_ship");
        registry.register("records", "Records that the target has confirmed", self.records);
        registry.register("files", "Files that were delivered whole", self.files);
        registry.register("failures", "Requests to the sink or the target that failed", self.failures);
        registry.register(
            "waiting_files",
            "Files that were found and are not yet delivered",
            self.waiting_files,
        );
        registry.register(
            "unreadable_files",
            "Files that are passed over because they cannot be read",
            self.unreadable_files,
        );
        registry.register(
            "missing_blocks",
            "Blocks that were shipped, and that the table lacks or has twice",
            self.missing_blocks,
        );
        let registry = Arc::new(registry);
        let answer = move || async move {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry)
                .expect("a string takes every write");
            ([(CONTENT_TYPE, OPEN_METRICS)], text)
        };
        crosstap_host::http::serve(listener, Router::new().route("/metrics", get(answer))).await
    }
}
