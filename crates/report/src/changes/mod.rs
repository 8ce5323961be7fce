//! `report changes`: what is worse in one period than in the period before.

mod absences;
mod block;
mod chance;
mod comparison;
mod figures;
mod kinds;
mod moves;
mod notes;
mod periods;
mod ranking;

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;

use crosstap_export::Problem;
use crosstap_export::layout::minute_start;
use crosstap_export::summary::{Merge, Pauses, SampledShare, Summary};
use crosstap_sink::{Expired, FileKind, Sink, removal_note, stretches};
use futures::TryStreamExt;
use tokio::task::spawn_blocking;

use self::block::Block;
use self::chance::Side;
use self::comparison::{Comparison, Period};
use self::kinds::Kinds;
use self::periods::{Periods, times};
use crate::dead_links::{DeadLink, DeadLinkFinder, LOOK_BACK_MINUTES};
use crate::late::LateMinutes;
use crate::load::{self, Amendments};
use crate::missing::MissingTaps;
use crate::surroundings::{inspect_undigested, look_ahead, look_back, trace_gaps};
use crate::time::now;
use crate::{Evidence, Query, ReportError, ReportTable, TimeRange, pauses};

pub async fn report(sink: &Sink, query: &Query) -> Result<ReportTable, ReportError> {
    let kinds = Kinds::of(query)?;
    let evidence = Evidence::of_sink(sink).await?;
    let periods = Periods::of(query, load::latest_minute(sink).await?)?;
    let query = &Query { established: false, ..query.clone() };
    during(query, periods.before.start..periods.after.end).check_names(sink).await?;

    let mut comparison = Comparison::new(query, kinds, &periods, evidence.first_unfinished_minute());
    let before = read(sink, &evidence, Side::Before, &mut comparison).await?;
    let after = read(sink, &evidence, Side::After, &mut comparison).await?;
    let mut table = ranking::table(&comparison, [&before, &after]);
    table.rows.truncate(query.limit.unwrap_or(usize::MAX));

    // A question without an end is judged as one, since the sink may lag behind the present.
    let asked = periods.after.start..query.time.minutes().end;
    for (period, minutes, start) in
        [(after, asked, ""), (before, periods.before.clone(), "In the earlier period: ")]
    {
        let verdict = evidence.of_minutes(minutes.clone());
        let expiry = removal_note(sink, FileKind::Summaries, &minutes).await?;
        let mut notes = period.notes;
        notes.extend(verdict.note.into_iter().chain(expiry));
        notes.retain(|note| !table.notes.contains(note));
        table.notes.extend(notes.iter().map(|note| format!("{start}{note}")));
        table.problems.extend(period.problems.into_iter().chain(verdict.problem));
    }
    Problem::keep_first_of_each_file(&mut table.problems);
    Ok(table)
}

fn during(query: &Query, minutes: Range<u64>) -> Query {
    let time = TimeRange { from: Some(minute_start(minutes.start)), to: Some(minute_start(minutes.end)) };
    Query { time, ..query.clone() }
}

/// Gives the comparison one period's blocks.
async fn read(
    sink: &Sink,
    evidence: &Evidence,
    side: Side,
    comparison: &mut Comparison<'_>,
) -> Result<Period, ReportError> {
    let (minutes, length, wanted) =
        (comparison.minutes(side), comparison.periods.block, comparison.kinds.wanted());
    // An expired minute may be half deleted.
    let expired = Expired::read(sink).await?;
    let range = expired.kept(FileKind::Summaries, &minutes);
    let mut finder = DeadLinkFinder::at(now());
    if wanted.links {
        let earlier = range.start.saturating_sub(LOOK_BACK_MINUTES)..range.start;
        look_back(sink, expired.kept(FileKind::Summaries, &earlier), &mut finder).await?;
    }
    let amendments =
        Amendments { late: LateMinutes::read(sink, &range).await?, revisions: Summary::default() };
    let stretches = stretches(sink, range.clone(), length, |minutes| !amendments.late.touch(minutes)).await?;
    let mut missing = MissingTaps::within(range.clone());
    missing.written_before = evidence.progress().unwrap_or_default().gaps_before;
    let (mut paused, mut sample, mut problems) = (Pauses::default(), SampledShare::default(), Vec::new());
    let (kinds, periods, query) = (comparison.kinds, comparison.periods, comparison.query);
    let summed = async {
        let mut parts = pin!(load::each_part(sink, stretches.clone(), &amendments, wanted, wanted));
        let (mut open, mut boiling) = (None::<(Range<u64>, Summary)>, VecDeque::new());
        loop {
            let part = parts.try_next().await?;
            let next = part.as_ref().map_or(u64::MAX, |part| part.minutes.start);
            if let Some((minutes, sums)) = open.take_if(|(minutes, _)| minutes.end <= next) {
                let (missing, query) = (missing.part(times(&minutes)), query.clone());
                boiling.push_back(spawn_blocking(move || Block::of(minutes, sums, &missing, kinds, &query)));
            }
            let left = if part.is_some() { load::MINUTES_AT_ONCE } else { 0 };
            for block in boiling.drain(..boiling.len().saturating_sub(left)) {
                let block = block.await.expect("boiling down does not panic");
                block.into_iter().for_each(|block| comparison.add(side, block));
            }
            let Some(mut part) = part else { return Ok(()) };
            for (minute, events) in part.events() {
                missing.add(minute, events);
                finder.add(minute, events);
                let sampled =
                    events.tables.health.rows().iter().filter_map(|((tap, _), _)| events.names.get(*tap));
                comparison.coverage[side as usize].taps.extend(sampled.map(String::from));
            }
            paused.merge(&part.sums.tables.pauses);
            sample.merge(&part.sample);
            problems.append(&mut part.sums.problems);
            if part.minutes.end - next == 1 {
                part.sums.tables.routes.date(next);
            }
            match &mut open {
                Some((_, sums)) => sums.merge(&part.sums),
                None => open = Some((periods.block_around(next, &range), part.sums)),
            }
        }
    };
    let ((), found) = futures::try_join!(summed, inspect_undigested(sink, &stretches))?;
    look_ahead(sink, range.end, &mut missing).await?;
    trace_gaps(sink, &mut missing).await?;
    finder.doubt(found.doubtful);
    let [mut dead_links, doubted_links] = finder.finish(&during(comparison.query, minutes));
    dead_links.retain(|_| wanted.links);
    let doubts =
        doubted_links.iter().filter(|_| wanted.links && side == Side::After).map(DeadLink::doubtful_note);
    let notes = doubts.chain(missing.notes(true)).chain(pauses::report_notes(&paused, sample)).collect();
    problems.extend(found.problems.into_iter().chain(amendments.late.problems));
    Ok(Period { missing, dead_links, notes, problems })
}
