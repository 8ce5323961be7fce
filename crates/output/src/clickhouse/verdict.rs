//! Decides whether a table has all that a search covers, from what each of its sinks' shippers has stated.

use std::collections::BTreeSet;

use clickhouse::Client;
use clickhouse::error::Error;
use crosstap_export::Problem;
use crosstap_export::layout::{minute_start, minutes_text, minutes_until};
use crosstap_report::{Evidence, RecordFilter, Verdict, Writer, spans_text};
use crosstap_sink::Stated;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, DAY, SECOND};

use super::definition::Definition;
use super::presence::{Comparison, Tallies, times_of};
use super::progress::{self, FoundStatement, Statement};
use super::{TableAddress, query};

const NO_STATEMENT: &str = "It is not known whether all files have been shipped. No shipper has said so in the table \
    crosstap_progress, or this user may not read that. So gaps that were found late may be unmarked too.";

const UNCHECKED: &str =
    "The answer may not be whole: since its start, the shipper has not yet checked all of the sink.";

/// What one server's statements say of a search.
pub struct ServerVerdict {
    location: String,
    /// The ids of the sinks that have a statement there.
    sinks: BTreeSet<String>,
    verdict: Verdict,
}

/// Each server can spoil the answer. So can one that has not heard of a sink which another has.
pub fn of_all(servers: Vec<ServerVerdict>) -> Verdict {
    let sinks = BTreeSet::from_iter(servers.iter().flat_map(|server| server.sinks.clone()));
    let is_one_note = servers.iter().all(|server| server.verdict.note == servers[0].verdict.note);
    let (mut problem, mut notes) = (None, Vec::new());
    for ServerVerdict { location, sinks: stated, verdict } in servers {
        notes.extend(verdict.note.map(|note| if is_one_note { note } else { format!("{location}: {note}") }));
        let unstated = sinks.difference(&stated).next().map(|id| {
            format!(
                "it may lack its part of the sink with the id {id}, which another server has. No shipper of that sink has \
                 written to its crosstap_progress, or this user may not read that"
            )
        });
        problem = problem.or(verdict.problem).or(unstated.map(|text| Problem { location, text }));
    }
    notes.dedup();
    Verdict { problem, note: (!notes.is_empty()).then(|| notes.join(" ")) }
}

/// Each sink can spoil the answer.
pub async fn of_search(
    client: &Client,
    table: &TableAddress,
    filter: &RecordFilter,
    is_joined: bool,
) -> Result<ServerVerdict, Error> {
    let statements = progress::statements(client, table).await?;
    let sinks = statements.iter().map(|found| found.sink_id.clone()).collect();
    let (has_several, mut problem) = (statements.len() > 1, None);
    let mut notes = Vec::from_iter(statements.is_empty().then(|| NO_STATEMENT.to_owned()));
    for FoundStatement { sink_id, age, statement } in statements {
        let (mut location, mut lead) = (table.to_string(), String::new());
        if has_several {
            let sink = statement.as_ref().map_or("", |statement| &statement.sink);
            location += &format!(", for the sink {sink} (id {sink_id})");
            lead = format!("The sink {sink} (id {sink_id}): ");
        }
        let mut stated = Stated::Damaged;
        if let Some(statement) = statement {
            if problem.is_none() {
                let lack = lack(client, table, (&sink_id, &statement), filter.covered(is_joined)).await?;
                let strays = straying(&statement.strays.clipped(filter.covered(is_joined)));
                problem = lack
                    .or(strays.map(|text| format!("it {text}")))
                    .map(|text| Problem { location: location.clone(), text });
            }
            let is_asked = |&minute: &u64| filter.covered(is_joined).start < minute_start(minute);
            let gone = statement.gone_before.filter(is_asked).map(gone_note);
            let left_out = Some(statement.from_minute).filter(is_asked).map(left_out_note);
            notes.extend(gone.or(left_out).map(|note| lead.clone() + &note));
            let expired =
                expired_note(client, table, statement.expired_before, filter.covered(is_joined).start)
                    .await?;
            let unchecked = statement.is_unchecked.then(|| UNCHECKED.into());
            notes.extend(expired.into_iter().chain(unchecked).map(|note| lead.clone() + &note));
            stated = Stated::Progress { progress: statement.progress, age };
        }
        let verdict = Evidence { writer: Writer::Shipper, location, stated }.of_search(filter, is_joined);
        problem = problem.or(verdict.problem);
        notes.extend(verdict.note.map(|note| lead + &note));
    }
    let verdict = Verdict { problem, note: (!notes.is_empty()).then(|| notes.join(" ")) };
    Ok(ServerVerdict { location: table.to_string(), sinks, verdict })
}

pub fn gone_note(minute: u64) -> String {
    let time = minutes_text(minute..minute + 1);
    format!("Records from before {time} had left the sink when the shipper began, and may be missing.")
}

/// For a search `from` this time, if rules have deleted rows before that `second` which the present ones would keep. A search
/// names the present ones by itself.
async fn expired_note(
    client: &Client,
    table: &TableAddress,
    second: u64,
    from: CaptureTime,
) -> Result<Option<String>, Error> {
    let end = CaptureTime::from_secs(second);
    if end <= from {
        return Ok(None);
    }
    let sql = query::may_have_expired(&Definition::of_existing(client, table).await?, end - SECOND);
    let is_explained = client.query_raw(&sql).fetch_one::<bool>().await?;
    let time = minutes_text(minutes_until(end)..minutes_until(end) + 1);
    Ok((!is_explained)
        .then(|| format!("Records from before {time} may be missing, by an earlier --keep or TTL rule.")))
}

fn left_out_note(minute: u64) -> String {
    let time = minutes_text(minute..minute + 1);
    format!("Records from before {time} were left out by the shipper's --from, and may be missing.")
}

/// What to say of a table that has more rows of these `times` than were sent.
pub fn doubling(times: &Spans) -> Option<String> {
    spans_text(times).map(|minutes| {
        format!(
            "has rows of {minutes} more than once, as when a backup is attached twice. Drop those days, attach the backup once, \
             and run the shipper with --refill"
        )
    })
}

/// What to say of a table that has rows of these `times` from files which its sink no longer knows of.
pub fn straying(times: &Spans) -> Option<String> {
    spans_text(times).map(|minutes| {
        format!(
            "has rows of {minutes} that the sink does not know of, as after a restore of that. So it may have the connections \
             twice that were open in the backup. To keep those rows, run the shipper with --accept-missing. To have only the \
             sink's, drop those days, and run it with --refill"
        )
    })
}

/// What to say of a table that has only some rows of the blocks of these `times`.
pub fn thinning(times: &Spans) -> Option<String> {
    spans_text(times).map(|minutes| {
        format!(
            "has lost some of the rows of {minutes} that were shipped to it. If they were erased on purpose, run the shipper \
             with --accept-missing. Otherwise drop those days, and run it with --refill"
        )
    })
}

/// Says so if the table no longer has all blocks of the `asked` time that a sink's shipper has listed, or has one twice.
async fn lack(
    client: &Client,
    table: &TableAddress,
    (sink_id, statement): (&str, &Statement),
    asked: std::ops::Range<CaptureTime>,
) -> Result<Option<String>, Error> {
    let days = asked.start.since_zero() / DAY..=asked.end.since_zero() / DAY;
    let lists = statement.lists.iter().filter(|(_, list)| list.days.iter().any(|day| days.contains(day)));
    let all_days = lists.clone().flat_map(|(_, list)| list.days.iter().copied());
    let Some((first, last)) = all_days.clone().min().zip(all_days.max()) else { return Ok(None) };
    let tallies = Tallies::read(client, table, first..=last).await?;
    let (mut missing, mut thinned, mut doubled) = (Vec::new(), Vec::new(), Vec::new());
    for (&day, list) in lists.filter(|(_, list)| list.whole_at != Some(tallies.of(&list.days))) {
        let key = progress::list_key(table, sink_id, day);
        let Some(blocks) = progress::differing_blocks(client, table, &key, list).await? else {
            return Ok(Some(
                "crosstap_progress has lost rows, as by a restore. Start the shipper again".into(),
            ));
        };
        let definition = Definition::of_existing(client, table).await?;
        let found = Comparison::make(client, table, &definition, &blocks).await?;
        missing.extend(found.missing.into_values());
        thinned.extend(found.thinned.into_values());
        doubled.extend(found.doubled);
    }
    if let Some(text) = doubling(&times_of(&doubled).clipped(asked.clone())) {
        return Ok(Some(format!("it {text}")));
    }
    let thinned = thinning(&times_of(&thinned).clipped(asked.clone())).map(|text| format!("it {text}"));
    let missing = spans_text(&times_of(&missing).clipped(asked)).map(|minutes| {
        format!(
            "it has lost rows of {minutes} that were shipped to it. After a restore, run its shipper once with --refill. \
             If they were deleted on purpose, run it with --accept-missing"
        )
    });
    Ok(missing.or(thinned))
}
