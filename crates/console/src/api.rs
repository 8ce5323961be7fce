//! The JSON that the page asks for. Parameters are the options of `crosstap report` and `crosstap records`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use clap::ValueEnum;
use crosstap_export::Problem;
use crosstap_report::text::{Value, record_columns, record_values};
use crosstap_report::{Kind, ReportError, Table, community_id, find_records, latest_minute_us};
use crosstap_sink::{Order, Sink, SinkError};
use futures::TryStreamExt;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::StatusSource;

const RECORDS_SHOWN: usize = 200;
/// A search stops after this long, and says that it has.
const SEARCH_TIME: Duration = Duration::from_secs(15);
/// Each may take a few hundred megabytes; further ones wait.
const QUERIES_AT_ONCE: usize = 4;

struct Api {
    sink: Sink,
    status: Option<StatusSource>,
    turns: Semaphore,
}

type Parameters = Query<Vec<(String, String)>>;

pub fn routes(sink: Sink, status: Option<StatusSource>) -> Router {
    Router::new()
        .route("/api/sink", get(describe_sink))
        .route("/api/status", get(cluster_status))
        .route("/api/report/{kind}", get(report))
        .route("/api/records", get(records))
        .with_state(Arc::new(Api { sink, status, turns: Semaphore::new(QUERIES_AT_ONCE) }))
}

async fn describe_sink(State(api): State<Arc<Api>>) -> Result<Json<serde_json::Value>, Refusal> {
    let latest = latest_minute_us(&api.sink).await?.map(|time_us| Value::Time(time_us as i64));
    Ok(Json(json!({ "address": api.sink.address(), "latest_minute": latest })))
}

/// Null if the console was given no cluster.
async fn cluster_status(State(api): State<Arc<Api>>) -> Result<Json<serde_json::Value>, Refusal> {
    let Some(status) = &api.status else { return Ok(Json(serde_json::Value::Null)) };
    status().await.map(Json).map_err(|problem| Refusal(StatusCode::BAD_GATEWAY, problem))
}

async fn report(
    State(api): State<Arc<Api>>,
    Path(kind): Path<String>,
    parameters: Parameters,
) -> Result<Json<Table>, Refusal> {
    let kind = Kind::from_str(&kind, false).map_err(|problem| Refusal(StatusCode::NOT_FOUND, problem))?;
    let query = options(parameters)?;
    let _turn = api.turns.acquire().await;
    Ok(Json(crosstap_report::report(&api.sink, kind, &query).await?))
}

async fn records(
    State(api): State<Arc<Api>>,
    parameters: Parameters,
) -> Result<Json<serde_json::Value>, Refusal> {
    let mut search = Box::pin(find_records(&api.sink, options(parameters)?, Order::NewestFirst)?);
    let _turn = api.turns.acquire().await;
    let (mut rows, deadline) = (Vec::new(), Instant::now() + SEARCH_TIME);
    let mut problems = Vec::new();
    let stopped_by = loop {
        let Ok(found) = timeout_at(deadline, search.try_next()).await else { break Some("time") };
        let Some(found) = found? else { break None };
        problems.extend(found.problems);
        let room = RECORDS_SHOWN - rows.len();
        rows.extend(found.records.iter().rev().take(room).map(|record| {
            let id = Value::Text(community_id(record.client, record.server));
            [record_values(record, &found.labels), vec![id]].concat()
        }));
        if found.records.len() > room {
            break Some("count");
        }
    };
    let columns: Vec<&str> = record_columns().chain(["community_id"]).collect();
    Problem::keep_first_of_each_file(&mut problems);
    Ok(Json(json!({ "columns": columns, "rows": rows, "stopped_by": stopped_by, "problems": problems })))
}

/// Reads `name=value` as `--name=value`, and `name` alone as `--name`.
fn options<T: clap::Args + clap::FromArgMatches>(Query(parameters): Parameters) -> Result<T, Refusal> {
    let option = |(name, value): (String, String)| {
        if value.is_empty() { format!("--{name}") } else { format!("--{name}={value}") }
    };
    let command = T::augment_args(clap::Command::new("").no_binary_name(true).disable_help_flag(true));
    let matches = command.try_get_matches_from(parameters.into_iter().map(option));
    matches.and_then(|matches| T::from_arg_matches(&matches)).map_err(|error| {
        let message = error.to_string();
        Refusal(
            StatusCode::BAD_REQUEST,
            message.lines().next().unwrap_or_default().replacen("error: ", "", 1),
        )
    })
}

struct Refusal(StatusCode, String);

impl From<SinkError> for Refusal {
    fn from(error: SinkError) -> Refusal {
        Refusal(StatusCode::BAD_GATEWAY, error.to_string())
    }
}

impl From<ReportError> for Refusal {
    fn from(error: ReportError) -> Refusal {
        match error {
            ReportError::Question(problem) => Refusal(StatusCode::BAD_REQUEST, problem.to_owned()),
            ReportError::Sink(error) => error.into(),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
