//! Tells a mistyped tap or site from one for which there is nothing to show.

use std::collections::BTreeSet;
use std::pin::pin;

use crosstap_export::summary::{Scope, Summary, Wanted};
use crosstap_sink::{Sink, unchecked_stretches};
use futures::TryStreamExt;

use crate::{Query, RecordFilter, ReportError, TimeRange, load};

const NAMES_LISTED: usize = 8;
const NAMES_ONLY: Wanted =
    Wanted { scope: Some(Scope::Site), links: false, servers: false, cuts: false, ..Wanted::ALL };

#[derive(Default)]
struct KnownNames {
    taps: BTreeSet<String>,
    sites: BTreeSet<String>,
    /// A file could not be read, and may have held any name.
    is_doubtful: bool,
}

impl KnownNames {
    fn add(&mut self, summary: &Summary) {
        let name = |&id| summary.names.get(id).map(String::from);
        self.taps.extend(summary.sites.keys().filter_map(name));
        // A tap that changes its site is listed only with the later one.
        let with_rows = summary.tables.aggregates(Scope::Site).rows().iter().map(|((site, _), _)| site);
        self.sites
            .extend(summary.sites.values().chain(with_rows).filter_map(name).filter(|site| !site.is_empty()));
        self.is_doubtful |= !summary.problems.is_empty();
    }

    fn check(&self, taps: &[&str], site: Option<&str>) -> Result<(), ReportError> {
        let asked = taps
            .iter()
            .map(|&tap| ("tap", tap, &self.taps))
            .chain(site.map(|site| ("site", site, &self.sites)));
        let Some((kind, name, known)) = { asked }.find(|(_, name, known)| !known.contains(*name)) else {
            return Ok(());
        };
        let mut listed: Vec<_> = known.iter().take(NAMES_LISTED).map(String::as_str).collect();
        listed.extend((known.len() > NAMES_LISTED).then_some("and more"));
        let listed = if listed.is_empty() { "none".into() } else { listed.join(", ") };
        Err(ReportError::UnknownName(format!(
            "the sink has no {kind} {name:?} in this range. Its {kind}s: {listed}"
        )))
    }
}

/// Fails for a name that is neither in the range's summaries nor in the latest. Without a summary in the range it
/// cannot tell, and passes.
async fn check(sink: &Sink, time: TimeRange, taps: &[&str], site: Option<&str>) -> Result<(), ReportError> {
    let (mut known, mut has_summaries) = (KnownNames::default(), false);
    if known.check(taps, site).is_ok() {
        return Ok(());
    }
    load::latest_before(sink, u64::MAX, NAMES_ONLY).await?.iter().for_each(|(_, latest)| known.add(latest));
    let stretches = unchecked_stretches(sink, time.minutes()).await?;
    let none = load::Amendments::default();
    let mut parts = pin!(load::each_part(sink, stretches, &none, NAMES_ONLY, NAMES_ONLY));
    while known.check(taps, site).is_err()
        && let Some(part) = parts.try_next().await?
    {
        known.add(&part.sums);
        has_summaries = true;
    }
    if has_summaries && !known.is_doubtful { known.check(taps, site) } else { Ok(()) }
}

fn taps_of<'a>(taps: &[&'a Option<String>], link: &'a Option<String>) -> Vec<&'a str> {
    let ends = link
        .iter()
        .filter_map(|link| link.split_once('>'))
        .flat_map(<[_; 2]>::from)
        .flat_map(|end| end.split('+'));
    taps.iter().filter_map(|tap| tap.as_deref()).chain(ends).collect()
}

impl Query {
    pub(crate) async fn check_names(&self, sink: &Sink) -> Result<(), ReportError> {
        check(sink, self.time, &taps_of(&[&self.tap], &self.link), self.site.as_deref()).await
    }
}

impl RecordFilter {
    /// The taps that it names.
    pub fn taps(&self) -> Vec<&str> {
        taps_of(&[&self.tap, &self.c2s_tap, &self.s2c_tap], &self.link)
    }

    /// Refuses a tap name that the sink does not know. Call it only after a search has found nothing, since records may
    /// outlive the summaries that named their taps.
    pub async fn check_names(&self, sink: &Sink) -> Result<(), ReportError> {
        check(sink, self.time, &self.taps(), None).await
    }
}
