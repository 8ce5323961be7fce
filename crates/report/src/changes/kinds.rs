//! The rows that a question is about.

use crosstap_export::summary::{RouteScope, Scope, Wanted};

use crate::load::SMALLEST;
use crate::{By, Query, ReportError};

#[derive(Clone, Copy)]
pub struct Kinds {
    pub links: bool,
    pub routes: &'static [RouteScope],
    pub scopes: &'static [Scope],
}

impl Kinds {
    pub fn of(query: &Query) -> Result<Kinds, ReportError> {
        let has_place = query.tap.is_some() || query.site.is_some();
        let filters = (has_place, query.link.is_some(), query.group.is_some(), query.asn.is_some());
        let (links, routes, scopes): (_, &[_], &[_]) = match (query.by, filters) {
            (None, (false, false, false, false)) => {
                (true, &[RouteScope::Prefix, RouteScope::Total], &[Scope::System, Scope::Group, Scope::Total])
            }
            (None, (true, false, false, false)) => (true, &[], &[Scope::Tap]),
            (None | Some(By::Link), (_, _, false, false)) => (true, &[], &[]),
            (Some(By::Prefix | By::ServerPrefix), (false, false, false, false)) => {
                (false, &[RouteScope::Prefix], &[])
            }
            (Some(By::Tap), (_, false, false, false)) => (false, &[], &[Scope::Tap]),
            (Some(By::Site), (_, false, false, false)) if query.tap.is_none() => (false, &[], &[Scope::Site]),
            (None | Some(By::Group), (false, false, _, false)) => {
                (false, &[RouteScope::Group], &[Scope::Group])
            }
            (None | Some(By::Asn), (false, false, false, _)) => {
                (false, &[RouteScope::System], &[Scope::System])
            }
            (Some(By::Total), (false, false, false, false)) => (false, &[RouteScope::Total], &[Scope::Total]),
            _ => {
                return Err(ReportError::Question(
                    "changes are listed by link, prefix, tap, site, asn, group or total; --tap and --site narrow links and \
                     taps, and any other filter only its own kind",
                ));
            }
        };
        Ok(Kinds { links, routes, scopes })
    }

    pub fn wanted(self) -> Wanted {
        let scope = match self.scopes {
            [] => Some(Scope::Total),
            [only] => Some(*only),
            _ => None,
        };
        let routes = self.routes.first().copied().filter(|_| self.routes.len() == 1);
        Wanted { scope, pairs: false, links: self.links, routes, ..SMALLEST }
    }
}
