//! Finds what later minutes say of the paths of a range's connections.

use std::ops::Range;

use crosstap_export::Problem;
use crosstap_export::summary::{Scope, Summary, Wanted};
use crosstap_record::Booking;
use crosstap_sink::{Sink, SinkError, unchecked_stretches};
use crosstap_timing::MINUTE;
use futures::TryStreamExt;

use crate::load::{self, Amendments, SMALLEST};

/// Reads on to the end of the sink, since a connection can last for any time. Damage to those files is in the result's
/// `problems`.
pub async fn gather(sink: &Sink, minutes: &Range<u64>, scope: Scope) -> Result<Summary, SinkError> {
    gather_with(sink, minutes, scope, SMALLEST).await
}

/// Also gathers the revisions of the routes that are `wanted`.
pub async fn gather_with(
    sink: &Sink,
    minutes: &Range<u64>,
    scope: Scope,
    wanted: Wanted,
) -> Result<Summary, SinkError> {
    let later = minutes.start.saturating_add(Booking::REVISED_IN_PLACE / MINUTE)..u64::MAX;
    let (wanted, none) = (Wanted { revisions: true, ..wanted }, Amendments::default());
    let parts = load::each_part(sink, unchecked_stretches(sink, later).await?, &none, wanted, wanted);
    let add = |mut gathered: Summary, mut part: load::LoadedMinutes| {
        gathered.problems.append(&mut part.sums.problems);
        gathered.gather_revisions(part.sums, minutes, scope);
        std::future::ready(Ok(gathered))
    };
    parts.try_fold(Summary::default(), add).await
}

/// What to say if a file that [`gather`] read is damaged, and is not among the range's own `problems`.
pub fn note(gathered: &Summary, problems: &[Problem]) -> Option<String> {
    let damaged = gathered.problems.iter().find(|problem| !problems.contains(problem))?;
    Some(format!("Later changes of path may be missing, because {} cannot be read.", damaged.location))
}
