//! The questions that name prefix groups together with links or autonomous systems.

use crosstap_export::summary::Scope;

use crate::query::{BACKWARDS, ONE_LINK};
use crate::{By, Query, ReportError, ReportKind};

/// What groups are counted within.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cut {
    Link,
    System,
}

impl Cut {
    /// `None` unless the question names groups together with links or systems.
    pub fn of(query: &Query, kind: ReportKind) -> Option<Cut> {
        let is = |by| query.by == Some(by);
        match query.group.is_some() || is(By::Group) {
            true if query.link.is_some() || is(By::Link) || kind == ReportKind::Links => Some(Cut::Link),
            true if query.asn.is_some() || is(By::Asn) => Some(Cut::System),
            _ => None,
        }
    }

    /// As [`Query::plan`].
    pub fn plan(self, query: &Query, kind: ReportKind) -> Result<(By, Scope), ReportError> {
        let has_place = query.tap.is_some() || query.site.is_some();
        let has_rows = |own| query.by.is_none_or(|by| by == own || by == By::Group);
        Err(ReportError::Question(match self {
            _ if query.time.is_backwards() => BACKWARDS,
            Cut::Link if !kind.has_loss() => "only the loss and links reports count a link by group",
            Cut::Link if query.asn.is_some() => "links are not counted by autonomous system; leave that out",
            Cut::Link if query.link.is_some() && has_place => ONE_LINK,
            Cut::Link if !has_rows(By::Link) => "a link's groups go with --by group or link",
            Cut::System if !matches!(kind, ReportKind::Loss | ReportKind::Rtt) => {
                "only the loss and rtt reports count an autonomous system by group"
            }
            Cut::System if has_place => {
                "autonomous systems are not counted by tap or site; leave out one or the other"
            }
            Cut::System if !has_rows(By::Asn) => "an autonomous system's groups go with --by group or asn",
            Cut::Link => return Ok((By::Link, Scope::Total)),
            Cut::System => return Ok((By::Asn, Scope::Total)),
        }))
    }
}
