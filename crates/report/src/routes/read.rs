//! Reads the routes of a range from its summaries.

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::layout::{SUMMARIES, minute_folder, minute_start, minutes_text};
use crosstap_export::summary::{Merge, Pauses, RouteScope, SampledShare, Scope, Summary, Wanted};
use crosstap_sink::{Expired, FileKind, Sink, removal_note, stretches};
use futures::{TryFutureExt, TryStreamExt};

use crate::late::LateMinutes;
use crate::load::{self, Amendments, SMALLEST};
use crate::missing::MissingTaps;
use crate::notes::Doubts;
use crate::surroundings::{inspect_undigested, look_ahead, trace_gaps};
use crate::time_rows::TimeUnit;
use crate::{Evidence, ReportError, pauses, revisions};

/// One unit of time, or all of a range.
#[derive(Default)]
pub struct Period {
    pub minutes: Range<u64>,
    /// Its routes are dated and revised.
    pub sums: Summary,
    pub sample: SampledShare,
    pub missing: MissingTaps,
}

/// What a range's routes leave open.
pub struct Reading {
    pub notes: Vec<String>,
    pub problems: Vec<Problem>,
}

/// Gives `take` each `unit` of the `asked` minutes that has summaries, in order, or without a unit all of them at once.
pub async fn read(
    sink: &Sink,
    asked: Range<u64>,
    (scope, unit): (RouteScope, Option<TimeUnit>),
    mut take: impl FnMut(&Period),
) -> Result<Reading, ReportError> {
    let evidence = Evidence::of_sink(sink).await?;
    let verdict = evidence.of_minutes(asked.clone());
    let range = Expired::read(sink).await?.kept(FileKind::Summaries, &asked);
    let wanted = Wanted { routes: Some(scope), ..SMALLEST };
    let amendments = Amendments { late: LateMinutes::read(sink, &range).await?, ..Amendments::default() };
    let revisions = revisions::gather_with(sink, &range, Scope::Total, wanted).await?;
    let longest = unit.map_or(u64::MAX, |unit| unit.minutes);
    let stretches =
        stretches(sink, range.clone(), longest, |minutes| !amendments.late.touch(minutes)).await?;

    let mut missing = MissingTaps::within(range.clone());
    missing.written_before = evidence.progress().unwrap_or_default().gaps_before;
    let (mut doubts, mut paused, mut sample) =
        (Doubts::default(), Pauses::default(), SampledShare::default());
    let (mut open, mut uncounted, mut problems) = (None::<Period>, None::<Range<u64>>, Vec::new());
    let mut close = |mut period: Period, missing: &MissingTaps| {
        let Range { start, end } = period.minutes;
        period.sums.revise_routes(&revisions, &period.minutes);
        period.missing = missing.part(minute_start(start)..minute_start(end));
        take(&period);
    };
    let parts = load::each_part(sink, stretches.clone(), &amendments, wanted, wanted);
    let all_read = parts.err_into().try_for_each(|mut part| {
        let Range { start, end } = part.minutes;
        let minutes = unit.map_or(range.clone(), |unit| unit.around(start));
        open.take_if(|open| open.minutes != minutes).into_iter().for_each(|period| close(period, &missing));
        part.events().for_each(|(minute, events)| missing.add(minute, events));
        doubts.add(start, &part.sums);
        paused.merge(&part.sums.tables.pauses);
        sample.merge(&part.sample);
        problems.append(&mut part.sums.problems);
        if part.sums.tables.routes.has_uncounted {
            uncounted.get_or_insert(start..end).end = end;
        }
        if end - start == 1 {
            part.sums.tables.routes.date(start);
        }
        // The samples would grow with the range.
        (part.sums.tables.health, part.sums.tables.drops) = Default::default();
        let period = open.get_or_insert_with(|| Period { minutes, ..Period::default() });
        period.sums.merge(&part.sums);
        period.sample.merge(&part.sample);
        std::future::ready(Ok::<_, ReportError>(()))
    });
    let ((), found) = futures::try_join!(all_read, inspect_undigested(sink, &stretches).err_into())?;
    look_ahead(sink, range.end, &mut missing).await?;
    trace_gaps(sink, &mut missing).await?;
    open.into_iter().for_each(|period| close(period, &missing));

    let mut notes = Vec::from_iter(verdict.note);
    notes.extend(doubts.route_notes(&missing));
    notes.extend(pauses::report_notes(&paused, sample));
    notes.extend(revisions::note(&revisions, &problems));
    notes.extend(removal_note(sink, FileKind::Summaries, &asked).await?);
    problems.extend(found.problems.into_iter().chain(amendments.late.problems).chain(verdict.problem));
    problems.extend(uncounted.map(|minutes| Problem {
        location: format!("{}/{}", sink.address(), minute_folder(SUMMARIES, minutes.start)),
        text: format!(
            "summaries of {} were written before 0.9.0 and have no routes, so those minutes are in no row",
            minutes_text(minutes)
        ),
    }));
    Problem::keep_first_of_each_file(&mut problems);
    Ok(Reading { notes, problems })
}
