//! Reads the summaries that a question needs, and builds its table.

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::layout::{abandoned_path, minute_start, minutes_text};
use crosstap_export::summary::{Aggregate, Merge, NO_NAME, Pauses, SampledShare, Scope, Summary, Wanted};
use crosstap_sink::{Expired, FileKind, Sink, SinkError, inspect, removal_note, stretches};
use futures::{TryFutureExt, TryStreamExt};
use ipnet::IpNet;

use crate::compare::Earlier;
use crate::cut::Cut;
use crate::dead_links::{DeadLinkFinder, LOOK_BACK_MINUTES};
use crate::health::FeedHealth;
use crate::late::LateMinutes;
use crate::load::{Amendments, SMALLEST};
use crate::measures::forget_rates;
use crate::missing::MissingTaps;
use crate::moves::SiteMoves;
use crate::nats::Nats;
use crate::neighbours::FalseLinks;
use crate::notes::Doubts;
use crate::surroundings::{has_traffic, inspect_undigested, look_ahead, look_back, trace_gaps};
use crate::time::now;
use crate::time_rows::TimeRows;
use crate::victims::prefixes_of;
use crate::view::{NO_KEY, View};
use crate::worst_minutes::WorstMinutes;
use crate::{
    By, Evidence, Query, ReportError, ReportKind, ReportTable, StillOpen, affected, load, pauses, revisions,
};

/// For how long a SYN may be retried.
const RETRIED_MINUTES: u64 = 5;

/// Answers from the sink's summaries alone, except for a link's addresses. `docs/reports.md` defines the columns.
pub async fn report(sink: &Sink, kind: ReportKind, query: &Query) -> Result<ReportTable, ReportError> {
    report_with_open(sink, kind, query, None).await
}

/// Like [`report()`], but also ranks the `open` connections, which are the nodes' answer to
/// [`Query::ranked_connections`].
pub async fn report_with_open(
    sink: &Sink,
    kind: ReportKind,
    query: &Query,
    open: Option<StillOpen>,
) -> Result<ReportTable, ReportError> {
    if kind == ReportKind::Routes {
        return crate::routes::report(sink, query).await;
    } else if kind == ReportKind::Changes {
        return crate::changes::report(sink, query).await;
    }
    let (by, scope) = Cut::of(query, kind).map_or_else(|| query.plan(kind), |cut| cut.plan(query, kind))?;
    query.check_names(sink).await?;
    let (summary, missing) = (&Summary::default(), &MissingTaps::default());
    let (false_links, nats) = (&FalseLinks::default(), &Nats::default());
    let blank = View {
        summary,
        kind,
        by,
        scope,
        query,
        missing,
        false_links,
        nats,
        dead_links: &[],
        doubted_links: &[],
    };
    let earlier = Earlier::of(query, by)?;
    let mut table = match query.ranked_connections() {
        Some(filter) => {
            let lacks = crate::lack_notes(sink, filter.time, None).await?;
            let mut table = affected::rank(sink, filter, by, query.limit.unwrap_or(usize::MAX), open).await?;
            table.notes.extend(lacks);
            table
        }
        None => tabulate(sink, blank, &[]).await?,
    };
    if let Some(earlier) = &earlier {
        let answer = tabulate(sink, View { query: &earlier.query, ..blank }, &prefixes_of(&table)).await?;
        earlier.join(&mut table, answer, query.limit, Expired::read(sink).await?);
    }
    Problem::keep_first_of_each_file(&mut table.problems);
    Ok(table)
}

/// `blank` is the question's view of an empty summary. Rows by prefix keep to the `prefixes` that they are compared with.
async fn tabulate(sink: &Sink, blank: View<'_>, prefixes: &[IpNet]) -> Result<ReportTable, ReportError> {
    let View { kind, by, scope, query, .. } = blank;
    let is_of_links = by == By::Link || query.link.is_some();
    let names_dead_links = is_of_links || matches!(kind, ReportKind::Loss | ReportKind::Handshakes);
    let links = names_dead_links || kind == ReportKind::Taps;
    let cut = Cut::of(query, kind);
    let wanted = Wanted {
        scope: Some(scope),
        links,
        servers: matches!(by, By::Server | By::Prefix),
        cuts: cut.is_some(),
        ..SMALLEST
    };
    let unit = by.unit();
    let evidence = Evidence::of_sink(sink).await?;
    let verdict = evidence.of_minutes(query.time.minutes());
    // An expired minute may be half deleted.
    let expired = Expired::read(sink).await?;
    let range = expired.kept(FileKind::Summaries, &query.time.minutes());
    let looked_back =
        expired.kept(FileKind::Summaries, &(range.start.saturating_sub(LOOK_BACK_MINUTES)..range.start));
    let mut finder = DeadLinkFinder::at(now());
    if names_dead_links {
        look_back(sink, looked_back.clone(), &mut finder).await?;
    }
    // A site's own rows are kept apart from the start, and a minute's row has one minute's sites.
    let site_of_taps = query.site.as_deref().filter(|_| scope != Scope::Site && by != By::Minute);
    let before = match kind == ReportKind::Taps || site_of_taps.is_some() {
        true => load::latest_before(sink, range.start, SMALLEST).await?,
        false => None,
    };
    let mut moves = SiteMoves::default();
    if let (Some(site), Some((minute, before))) = (site_of_taps, &before) {
        moves.add(site, *minute, before);
    }
    let before = before.filter(|_| kind == ReportKind::Taps);
    let mut feeds = FeedHealth::after(before.as_ref(), minute_start(range.start));

    let (mut all, mut doubts) = (Summary::default(), Doubts::default());
    let (mut paused, mut sample) = (Pauses::default(), SampledShare::default());
    let mut worst_minutes =
        (kind == ReportKind::Links && unit.is_none() && cut.is_none()).then(WorstMinutes::default);
    let mut missing = MissingTaps::within(range.clone());
    missing.written_before = evidence.progress().unwrap_or_default().gaps_before;
    let (mut ends_with_traffic, mut last_minute) = (false, 0);
    let mut time_rows = unit.map(|unit| TimeRows::new(unit, blank));
    let late = LateMinutes::read(sink, &range).await?;
    let revisions = match is_of_links || wanted.servers || wanted.cuts || kind == ReportKind::Gaps {
        true => Summary::default(),
        false => revisions::gather(sink, &range, scope).await?,
    };
    let amendments = Amendments { late, revisions };
    let longest = unit.map_or(u64::MAX, |unit| unit.minutes);
    let stretches =
        stretches(sink, range.clone(), longest, |minutes| !amendments.late.touch(minutes)).await?;
    // A digest has what shows dead links apart from the links' sums, which are many.
    let sums_links = is_of_links || (unit.is_none() && matches!(kind, ReportKind::Loss | ReportKind::Taps));
    let parts =
        load::each_part(sink, stretches.clone(), &amendments, wanted, Wanted { links: sums_links, ..wanted });
    let read = parts.err_into().try_for_each(|mut part| {
        // Links have only ever held established connections.
        if query.established && !is_of_links && !part.sums.keep_established() {
            return std::future::ready(Err(ReportError::Question(
                "summaries before version 4 do not tell established connections apart; ask for a later range, or the records",
            )));
        }
        ends_with_traffic = part.minutes.start + 1 == range.end && has_traffic(&part.sums);
        for (minute, events) in part.events() {
            last_minute = minute;
            missing.add(minute, events);
            if kind == ReportKind::Taps {
                feeds.add(minute, events);
            }
            worst_minutes.iter_mut().for_each(|worst| worst.add(minute, events));
            if names_dead_links {
                finder.add(minute, events);
            }
        }
        paused.merge(&part.sums.tables.pauses);
 sample.merge(&part.sample);
        doubts.add(part.minutes.start, &part.sums);
        site_of_taps.inspect(|site| moves.add(site, part.minutes.start, &part.sums));
        if let Some(time_rows) = &mut time_rows {
            all.problems.append(&mut part.sums.problems);
            time_rows.add(part);
        } else {
            // The samples would grow with the range.
            (part.sums.tables.health, part.sums.tables.drops) = Default::default();
            all.merge(&part.sums);
        }
        std::future::ready(Ok(()))
    });
    let ((), found) = futures::try_join!(read, inspect_undigested(sink, &stretches).err_into())?;
    moves.check()?;
    all.doubt_pairs(&amendments.revisions);
    if !ends_with_traffic {
        look_ahead(sink, range.end, &mut missing).await?;
    }
    trace_gaps(sink, &mut missing).await?;
    // If nothing follows, the run is over, and so are its gaps and drops.
    let (end, mut is_last) = (minute_start(range.end), true);
    if range.end < u64::MAX && (feeds.end_short_of(end) || feeds.has_unsampled_gap()) {
        let later = std::pin::pin!(load::each_minute(sink, range.end..u64::MAX, SMALLEST)).try_next().await?;
        is_last = later.is_none();
        let later = later.filter(|(minute, _)| !feeds.end_with_their_run([last_minute, *minute]));
        feeds.close(end, later.as_ref());
    }
    if is_last {
        feeds.end_with(last_minute);
    }
    finder.doubt(found.doubtful);
    let mut earlier_doubt = None;
    if finder.has_links() && !looked_back.is_empty() {
        finder.doubt(inspect(sink, looked_back.clone(), FileKind::Summaries).await?.doubtful);
        earlier_doubt = finder.first_doubtful(&looked_back).map(|minute| {
            let time = minutes_text(minute..minute + 1);
            format!("The summaries of {time} are not whole, so a link that died before the range may not be named.")
        });
    }

    let problems = before.into_iter().flat_map(|(_, before)| before.problems);
    let unrevised = revisions::note(&amendments.revisions, &all.problems);
    let problems = std::mem::take(&mut all.problems)
        .into_iter()
        .chain(problems)
        .chain(found.problems)
        .chain(amendments.late.problems)
        .chain(verdict.problem)
        .collect();
    let [dead_links, doubted_links] = &finder.finish(query);
    let false_links = &FalseLinks::of(&all);
    let nats = &Nats::settle(&mut all);
    let view =
        View { summary: &all, missing: &missing, false_links, nats, dead_links, doubted_links, ..blank };
    let nothing = Aggregate::default();
    let unfollowed = match kind {
        ReportKind::Handshakes => unfollowed_minutes(sink, &range, doubts.abandoned()).await?,
        _ => Vec::new(),
    };
    let mut nat_notes = view.nat_notes();
    let (mut header, mut rows) = match (kind, by, time_rows) {
        (ReportKind::Gaps, ..) => (MissingTaps::blank_row(), missing.rows(query)),
        (ReportKind::Taps, ..) => (blank.tap_row(NO_NAME, &feeds, None), view.tap_rows(&feeds)),
        _ if let Some(cut) = cut => view.cut_rows(cut),
        (.., Some(time_rows)) => {
            time_rows.finish(view, &unfollowed, evidence.first_unfinished_minute(), &mut nat_notes)
        }
        _ if is_of_links => (blank.link_row([None; 2], None), view.link_rows()),
        (_, By::Server, _) => (blank.server_row(String::new(), &nothing, 0.0), view.server_rows()),
        (_, By::Prefix, _) => view.victim_rows(prefixes),
        _ => (blank.place_row(NO_KEY, &nothing, &[]), view.aggregate_rows()),
    };
    rows.truncate(query.limit.unwrap_or(usize::MAX));
    if let Some(worst) = &worst_minutes {
        rows.iter_mut().chain([&mut header]).for_each(|row| worst.extend(row));
    }
    if all.is_abandoned || (unit.is_none() && !unfollowed.is_empty()) {
        rows.iter_mut().for_each(forget_rates);
    }
    if unit.is_none() && kind != ReportKind::Gaps {
        rows.iter_mut().chain([&mut header]).for_each(|row| {
            row.push(pauses::sampled_cell(sample));
            row.extend(if cut.is_none() { view.nat_cells(row) } else { Vec::new() });
        });
    }
    let unfollowed = (!unfollowed.is_empty()).then(|| UNFOLLOWED.to_owned());
    // More may have expired during the reading.
    let expiry = removal_note(sink, FileKind::Summaries, &query.time.minutes()).await?;
    Ok(ReportTable {
        columns: header.into_iter().map(|(name, _)| name).collect(),
        rows: rows.into_iter().map(|row| row.into_iter().map(|(_, value)| value).collect()).collect(),
        notes: [
            Vec::from_iter(verdict.note),
            view.dead_link_notes(),
            Vec::from_iter(view.unordered_taps_note().filter(|_| is_of_links)),
            doubts.notes(view, is_of_links),
            Vec::from_iter(nat_notes),
            cut.map_or(Vec::new(), |cut| view.cut_notes(cut)),
            pauses::report_notes(&paused, sample),
            earlier_doubt.into_iter().chain(unfollowed).chain(unrevised).chain(expiry).collect(),
        ]
        .concat(),
        problems,
    })
}

/// A handshake's result stays in its first minute, so `abandon` can also take that of a minute which it does not mark.
async fn unfollowed_minutes(
    sink: &Sink,
    range: &Range<u64>,
    abandoned: &[Range<u64>],
) -> Result<Vec<Range<u64>>, SinkError> {
    let mut starts = Vec::from_iter(abandoned.iter().map(|minutes| minutes.start));
    let mut later =
        std::pin::pin!(load::minutes_with_files(sink, range.end..range.end.saturating_add(RETRIED_MINUTES)));
    while let Some(minute) = later.try_next().await? {
        match sink.modified(&abandoned_path(minute)).await {
            Err(error) if error.is_not_found() => {}
            outcome => starts.push(outcome.map(|_| minute)?),
        }
    }
    Ok(starts.into_iter().map(|start| start.saturating_sub(RETRIED_MINUTES)..start).collect())
}

const UNFOLLOWED: &str = "Handshakes that were still being retried when a shard was abandoned count as failed, though \
    they may have succeeded. So the minutes just before have no rates or means.";
