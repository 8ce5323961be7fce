//! `report changes`: what is worse in one period than in the period before.

mod chance;
mod comparison;
mod figures;
mod periods;
mod ranking;

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::layout::minute_start;
use crosstap_export::summary::{Merge, Pauses, SampledShare, Scope, Summary, Wanted};
use crosstap_sink::{Expired, FileKind, Sink, removal_note, stretches};
use futures::TryStreamExt;

use self::comparison::{Block, Comparison, Side};
use self::periods::Periods;
use crate::dead_links::{DeadLink, DeadLinkFinder, LOOK_BACK_MINUTES};
use crate::late::LateMinutes;
use crate::load::{self, Amendments, SMALLEST};
use crate::missing::MissingTaps;
use crate::surroundings::{inspect_undigested, look_back};
use crate::time::now;
use crate::{By, Evidence, Query, ReportError, ReportTable, TimeRange, pauses};

pub async fn report(sink: &Sink, query: &Query) -> Result<ReportTable, ReportError> {
    let kinds = Kinds::of(query)?;
    let evidence = Evidence::of_sink(sink).await?;
    let periods = Periods::of(query, load::latest_minute(sink).await?)?;
    let query = &Query { established: false, ..query.clone() };
    during(query, periods.before.start..periods.after.end).check_names(sink).await?;

    let mut comparison = Comparison::new(query, kinds, &periods);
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

/// The rows that a question is about.
struct Kinds {
    links: bool,
    scopes: Vec<Scope>,
}

impl Kinds {
    fn of(query: &Query) -> Result<Kinds, ReportError> {
        let has_place = query.tap.is_some() || query.site.is_some();
        let (links, scopes) = match (
            query.by,
            has_place,
            query.link.is_some(),
            query.group.is_some(),
            query.asn.is_some(),
        ) {
            (None, false, false, false, false) => (true, vec![Scope::System, Scope::Group, Scope::Total]),
            (None, true, false, false, false) => (true, vec![Scope::Tap]),
            (None | Some(By::Link), _, _, false, false) => (true, vec![]),
            (Some(By::Tap), _, false, false, false) => (false, vec![Scope::Tap]),
            (Some(By::Site), _, false, false, false) if query.tap.is_none() => (false, vec![Scope::Site]),
            (None | Some(By::Group), false, false, _, false) => (false, vec![Scope::Group]),
            (None | Some(By::Asn), false, false, false, _) => (false, vec![Scope::System]),
            (Some(By::Total), false, false, false, false) => (false, vec![Scope::Total]),
            _ => {
                return Err(ReportError::Question(
                    "changes are listed by link, tap, site, asn, group or total; --tap and --site narrow links and taps, and \
                     any other filter only its own kind",
                ));
            }
        };
        Ok(Kinds { links, scopes })
    }

    fn wanted(&self) -> Wanted {
        let scope = match self.scopes[..] {
            [] => Some(Scope::Total),
            [only] => Some(only),
            _ => None,
        };
        Wanted { scope, pairs: false, links: self.links, ..SMALLEST }
    }
}

/// What a period's summaries say besides their figures.
struct Period {
    missing: MissingTaps,
    dead_links: Vec<DeadLink>,
    notes: Vec<String>,
    problems: Vec<Problem>,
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
    let mut open = None::<Block>;
    let parts =
        load::each_part(sink, stretches.clone(), &amendments, wanted, wanted).try_for_each(|mut part| {
            for (minute, events) in part.events() {
                missing.add(minute, events);
                finder.add(minute, events);
            }
            paused.merge(&part.sums.tables.pauses);
            sample.merge(&part.sample);
            problems.append(&mut part.sums.problems);
            if let Some(block) = open.take_if(|block| block.minutes.end <= part.minutes.start) {
                comparison.add(side, block);
            }
            match &mut open {
                Some(block) => block.sums.merge(&part.sums),
                None => {
                    let minutes = comparison.periods.block_around(part.minutes.start, &range);
                    open = Some(Block { minutes, sums: part.sums })
                }
            }
            std::future::ready(Ok(()))
        });
    let ((), found) = futures::try_join!(parts, inspect_undigested(sink, &stretches))?;
    open.into_iter().for_each(|block| comparison.add(side, block));
    finder.doubt(found.doubtful);
    let [mut dead_links, doubted_links] = finder.finish(&during(comparison.query, minutes));
    dead_links.retain(|_| wanted.links);
    let doubts =
        doubted_links.iter().filter(|_| wanted.links && side == Side::After).map(DeadLink::doubtful_note);
    let notes = doubts.chain(missing.notes(true)).chain(pauses::report_notes(&paused, sample)).collect();
    problems.extend(found.problems.into_iter().chain(amendments.late.problems));
    Ok(Period { missing, dead_links, notes, problems })
}
