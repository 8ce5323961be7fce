//! The JSON that the page asks for. Parameters are the options of `crosstap report`, `records` and `connections`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use clap::ValueEnum;
use crosstap_connections::Survey;
use crosstap_evidence::{Connection, Fetched, Selection};
use crosstap_export::Problem;
use crosstap_export::layout::minute_start;
use crosstap_report::text::Value;
use crosstap_report::{
    RecordFilter, RecordStore, ReportError, ReportKind, ReportTable, TimeRange, Verdict, first_minute,
    lack_notes, latest_minute, port_of, reached, report_with_open,
};
use crosstap_sink::{Sink, SinkError};
use crosstap_timing::Micros;
use futures::future::OptionFuture;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::latest::{Latest, RECORDS_SHOWN, columns};
use crate::packets::{self, ConnectionOptions, PacketSource};
use crate::period::{PageRange, ShownMinutes, silent_for};
use crate::users::{Asker, log_look_up};
use crate::{OpenSource, StatusSource};

/// A search stops after this long, and says that it has.
const SEARCH_TIME: Duration = Duration::from_secs(15);
/// Joining reads the whole range twice before it has an answer, so it gives up sooner.
const JOIN_TIME: Duration = Duration::from_secs(6);
/// For how long a search of a table looks for files that were not shipped, from the newest back.
const RECEIPTS_TIME: Duration = Duration::from_secs(2);
/// How many queries run at once, since each may take a few hundred megabytes. Further ones wait.
const QUERIES_AT_ONCE: usize = 4;

struct Api {
    sink: Sink,
    table: Option<crosstap_output::TableSearch>,
    status: Option<StatusSource>,
    open: Option<OpenSource>,
    packets: Option<PacketSource>,
    turns: Semaphore,
}

type Parameters = Query<Vec<(String, String)>>;

pub fn routes(
    sink: Sink,
    table: Option<crosstap_output::TableSearch>,
    status: Option<StatusSource>,
    open: Option<OpenSource>,
    packets: Option<PacketSource>,
) -> Router {
    Router::new()
        .route("/api/sink", get(describe_sink))
        .route("/api/status", get(cluster_status))
        .route("/api/report/{kind}", get(report))
        .route("/api/records", get(records))
        .route("/api/connections", get(open_connections))
        .route("/api/packets", get(ladder))
        .route("/api/packets.pcapng", get(packet_file))
        .with_state(Arc::new(Api {
            sink,
            table,
            status,
            open,
            packets,
            turns: Semaphore::new(QUERIES_AT_ONCE),
        }))
}

async fn describe_sink(
    State(api): State<Arc<Api>>,
    parameters: Parameters,
) -> Result<Json<serde_json::Value>, ErrorResponse> {
    let asked: PageRange = options(parameters)?;
    let sink = api.sink.pinned().await?;
    let latest = latest_minute(&sink).await?;
    let reached = OptionFuture::from(latest.map(|minute| reached(&sink, minute))).await.transpose()?;
    let now = crosstap_host::clock::wall_time().as_capture();
    let ShownMinutes { minutes, finished } =
        asked.resolve(latest, now).map_err(|why| ErrorResponse(StatusCode::BAD_REQUEST, why))?;
    let text = Value::Time;
    let span = |minutes: Range<u64>| json!({ "from": text(minute_start(minutes.start)), "to": text(minute_start(minutes.end)) });
    Ok(Json(json!({
        "address": api.sink.address(),
        "first_minute": first_minute(&sink).await?.map(text),
        "latest_minute": latest.map(text),
        "period": minutes.map(span),
        "pin": finished.map(span),
        "silent_seconds": reached.and_then(|reached| silent_for(reached, now)).map(Micros::as_secs),
    })))
}

/// The cluster's status, or null if the console was given no cluster.
async fn cluster_status(State(api): State<Arc<Api>>) -> Result<Json<serde_json::Value>, ErrorResponse> {
    let Some(status) = &api.status else { return Ok(Json(serde_json::Value::Null)) };
    status().await.map(Json).map_err(|problem| ErrorResponse(StatusCode::BAD_GATEWAY, problem))
}

fn unlogged(error: std::io::Error) -> ErrorResponse {
    ErrorResponse(StatusCode::SERVICE_UNAVAILABLE, format!("The console cannot log this look-up: {error}."))
}

async fn report(
    State(api): State<Arc<Api>>,
    Path(kind): Path<String>,
    asker: Asker,
    parameters: Parameters,
) -> Result<Json<ReportTable>, ErrorResponse> {
    let kind = ReportKind::from_str(&kind, false)
        .map_err(|problem| ErrorResponse(StatusCode::NOT_FOUND, problem))?;
    let query: crosstap_report::Query = options(parameters)?;
    let ranked = query.ranked_connections();
    log_look_up(asker.filter(|_| ranked.is_some())).await.map_err(unlogged)?;
    let _turn = api.turns.acquire().await;
    let open = match api.open.as_ref().zip(ranked) {
        Some((ask, filter)) => Some(Survey::for_ranking(ask(filter, Survey::RANKED).await)),
        None => None,
    };
    Ok(Json(report_with_open(&api.sink.pinned().await?, kind, &query, open).await?))
}

#[derive(clap::Args)]
struct SearchOptions {
    #[command(flatten)]
    filter: RecordFilter,
    // As `records --joined`, which gives the gain and the cost. Off, as there. The page turns it on, so that
    // it counts connections. See journal/console-search.md.
    #[arg(long)]
    joined: bool,
}

async fn records(
    State(api): State<Arc<Api>>,
    asker: Asker,
    parameters: Parameters,
) -> Result<Json<serde_json::Value>, ErrorResponse> {
    log_look_up(asker).await.map_err(unlogged)?;
    let SearchOptions { filter, joined } = options(with_endpoints(parameters))?;
    let _turn = api.turns.acquire().await;
    let sink = if api.table.is_none() { api.sink.pinned().await? } else { api.sink.clone() };
    let store = api.table.as_ref().map_or(&sink as &dyn RecordStore, |table| table);
    let silence = || Problem { location: store.address().into(), text: "it does not answer".into() };
    let verdict = timeout(SEARCH_TIME, store.verdict(filter.clone(), joined)).await;
    // A store that has stopped answering has used up the search's time.
    let limit = |time| if verdict.is_ok() { time } else { Duration::ZERO };
    let (join_time, search_time) = (limit(JOIN_TIME), limit(SEARCH_TIME));
    let verdict = verdict.unwrap_or_else(|_| Ok(Verdict { problem: Some(silence()), note: None }))?;
    let mut found = Latest::new(false, api.packets.is_some());
    let search = async {
        match joined {
            true => timeout(join_time, found.add_connections(store, filter.clone())).await,
            false => timeout(search_time, found.add_records(api.table.as_ref(), &sink, filter.clone())).await,
        }
    };
    let last_seen = TimeRange { to: filter.time.to.filter(|_| !joined && !filter.active), ..filter.time };
    let (in_time, notes, (unshipped, unchecked)) =
        tokio::join!(search, lack_notes(&sink, filter.time, None), check_shipped(&api, last_seen));
    found.problems.extend(unshipped.or(verdict.problem));
    let stopped_by = match in_time {
        Ok(outcome) => outcome.map(|()| (found.count > RECORDS_SHOWN).then_some("count"))?,
        Err(_) => Some("time"),
    };
    if found.count == 0 && stopped_by.is_none() {
        match &api.table {
            None => filter.check_names(&sink).await?,
            Some(table) => found.problems.extend(
                timeout(SEARCH_TIME, table.unknown_tap(&filter))
                    .await
                    .unwrap_or_else(|_| Ok(Some(silence())))?,
            ),
        }
    }
    let expired = match &api.table {
        Some(table) => timeout(RECEIPTS_TIME, table.expiry_note(filter.time))
            .await
            .unwrap_or_else(|_| Ok(Some("The table did not say in time what has expired.".into())))?,
        None => filter.expiry_note(&sink).await?,
    };
    let keyless = OptionFuture::from(
        api.table.as_ref().map(|table| timeout(RECEIPTS_TIME, table.keyless_doubt(&filter))),
    )
    .await;
    let mut keyless =
        keyless.map(|doubt| doubt.unwrap_or_else(|_| Ok(Some(silence())))).transpose()?.flatten();
    found.problems.extend(keyless.take_if(|_| found.count == 0));
    let unchecked = unchecked.into_iter().chain(keyless.map(|doubt| doubt.text));
    let columns = columns(joined);
    let (rows, words) = found.shown();
    Problem::keep_first_of_each_file(&mut found.problems);
    Ok(Json(json!({
        "columns": columns,
        "rows": rows,
        "words": words,
        "stopped_by": stopped_by,
        "problems": found.problems,
        "notes": Vec::from_iter(verdict.note.into_iter().chain(notes?).chain(unchecked)),
        "expired": expired,
        "table": api.table.as_ref().map(RecordStore::address),
    })))
}

/// A file that the searched table lacks, or else a note if that is not known.
async fn check_shipped(api: &Api, time: TimeRange) -> (Option<Problem>, Option<String>) {
    let Some(table) = &api.table else { return (None, None) };
    let cause = match timeout(RECEIPTS_TIME, table.newest_unshipped(&api.sink, time)).await {
        Ok(Ok(problem)) => return (problem, None),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "there are too many to check".into(),
    };
    (None, Some(format!("It is not known whether all files of this range have been shipped: {cause}.")))
}

/// The open connections that match the request, or null if the console was given no cluster.
async fn open_connections(
    State(api): State<Arc<Api>>,
    asker: Asker,
    parameters: Parameters,
) -> Result<Json<serde_json::Value>, ErrorResponse> {
    log_look_up(asker).await.map_err(unlogged)?;
    let filter: RecordFilter = options(with_endpoints(parameters))?;
    let Some(ask) = &api.open else { return Ok(Json(serde_json::Value::Null)) };
    let _turn = api.turns.acquire().await;
    let Survey { pieces, position, has_more, mut doubts } =
        ask(filter.clone(), RECORDS_SHOWN).await.map_err(|error| match error.downcast::<ReportError>() {
            Ok(error) => error.into(),
            Err(error) => ErrorResponse(StatusCode::BAD_GATEWAY, format!("{error:#}")),
        })?;
    let mut found = Latest::new(true, api.packets.is_some());
    doubts.extend(pieces.join(&api.sink, &filter, |joined| found.add_joined(joined)).await);
    doubts.extend(found.problems.iter().map(Problem::to_string));
    let (rows, words) = found.shown();
    Ok(Json(json!({
        "columns": columns(true),
        "stopped_by": (has_more || found.count > RECORDS_SHOWN).then_some("count"),
        "rows": rows,
        "words": words,
        "as_of": position.map(Value::Time),
        "doubts": doubts,
    })))
}

async fn ladder(
    State(api): State<Arc<Api>>,
    asker: Asker,
    parameters: Parameters,
) -> Result<Response, ErrorResponse> {
    show_packets(&api, asker, parameters, |connection, fetched| {
        packets::ladder(connection, fetched).into_response()
    })
    .await
}

async fn packet_file(
    State(api): State<Arc<Api>>,
    asker: Asker,
    parameters: Parameters,
) -> Result<Response, ErrorResponse> {
    show_packets(&api, asker, parameters, |_, fetched| packets::file(fetched).into_response()).await
}

async fn show_packets(
    api: &Api,
    asker: Asker,
    parameters: Parameters,
    show: fn(&Connection, &Fetched) -> Response,
) -> Result<Response, ErrorResponse> {
    let refusal = |why: &str| ErrorResponse(StatusCode::FORBIDDEN, why.into());
    let user = asker.as_ref().map(|asker| asker.user().to_owned());
    let (fetch, user) =
        api.packets.as_ref().zip(user).ok_or_else(|| refusal("This console shows no packets."))?;
    log_look_up(asker).await.map_err(unlogged)?;
    let connection = options::<ConnectionOptions>(parameters)?.connection();
    let filter = RecordFilter { endpoints: connection.legs.concat(), ..RecordFilter::default() };
    if let Some(table) = &api.table
        && table.keyless_doubt(&filter).await?.is_some()
    {
        return Err(refusal("A console that shows pseudonyms shows no packets."));
    }
    let (_turn, mut selection) = (api.turns.acquire().await, Selection::default());
    selection.add(&connection);
    let failure = |error: anyhow::Error| ErrorResponse(StatusCode::BAD_GATEWAY, format!("{error:#}"));
    let fetched = fetch(selection, user).await.map_err(failure)?;
    tokio::task::spawn_blocking(move || show(&connection, &fetched))
        .await
        .map_err(|error| failure(error.into()))
}

/// Lets an `address` have a port, as the pages show it.
fn with_endpoints(mut parameters: Parameters) -> Parameters {
    for (name, value) in &mut parameters.0 {
        if name == "address" && port_of(value).is_some() {
            *name = "endpoint".into();
        }
    }
    parameters
}

/// Reads `name=value` as `--name=value`, and `name` alone as `--name`.
fn options<T: clap::Args + clap::FromArgMatches>(Query(parameters): Parameters) -> Result<T, ErrorResponse> {
    let option = |(name, value): (String, String)| {
        if value.is_empty() { format!("--{name}") } else { format!("--{name}={value}") }
    };
    let command = T::augment_args(clap::Command::new("").no_binary_name(true).disable_help_flag(true));
    let matches = command.try_get_matches_from(parameters.into_iter().map(option));
    matches.and_then(|matches| T::from_arg_matches(&matches)).map_err(|error| {
        let message = error.to_string();
        ErrorResponse(
            StatusCode::BAD_REQUEST,
            message.lines().next().unwrap_or_default().replacen("error: ", "", 1),
        )
    })
}

struct ErrorResponse(StatusCode, String);

impl From<SinkError> for ErrorResponse {
    fn from(error: SinkError) -> ErrorResponse {
        ErrorResponse(StatusCode::BAD_GATEWAY, error.to_string())
    }
}

impl From<ReportError> for ErrorResponse {
    fn from(error: ReportError) -> ErrorResponse {
        match error {
            ReportError::Question(problem) => ErrorResponse(StatusCode::BAD_REQUEST, problem.to_owned()),
            ReportError::UnknownName(problem) | ReportError::MovedTap(problem) => {
                ErrorResponse(StatusCode::BAD_REQUEST, problem)
            }
            ReportError::Sink(error) => error.into(),
        }
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
