//! Finds a tap that joined or left a site within a report's range. The tap's row sums what it saw at both sites, so
//! `--site` cannot select the right part of it.

use std::collections::BTreeMap;

use crosstap_export::layout::minute_start;
use crosstap_export::summary::Summary;

use crate::ReportError;
use crate::text::Value;

/// Follows the taps of a site. Minutes must be added in order, from the one before the range.
#[derive(Default)]
pub struct SiteMoves {
    /// Whether each tap was at the site when it was last named.
    was_there: BTreeMap<String, bool>,
    latest: Option<(String, u64)>,
}

impl SiteMoves {
    pub fn add(&mut self, site: &str, minute: u64, summary: &Summary) {
        for (&tap, &own) in &summary.sites {
            let (tap, own) = (summary.names.get(tap).unwrap_or_default(), summary.names.get(own));
            let is_there = own == Some(site);
            if self.was_there.insert(tap.to_owned(), is_there) == Some(!is_there) {
                self.latest = Some((tap.to_owned(), minute));
            }
        }
    }

    pub fn check(self) -> Result<(), ReportError> {
        self.latest.map_or(Ok(()), |(tap, minute)| {
            let time = Value::Time(minute_start(minute)).for_table();
            Err(ReportError::MovedTap(format!(
                "tap {tap} changed its site by the minute {time}, so a site cannot select its rows; \
                 ask for a range before or after that minute, or for rows by site, total or minute"
            )))
        })
    }
}
