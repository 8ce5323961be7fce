//! Boils the sums of one block of time down to what is compared. Blocks do not depend on each other in this.

use std::ops::Range;

use crosstap_export::summary::{Scope, Summary};

use super::figures::Figures;
use super::kinds::Kinds;
use super::moves::PlaceShares;
use crate::missing::MissingTaps;
use crate::nats::Nats;
use crate::neighbours::FalseLinks;
use crate::surroundings::has_traffic;
use crate::view::View;
use crate::{By, Query, ReportKind};

pub struct Block {
    pub minutes: Range<u64>,
    /// The taps that saw a connection begin.
    pub taps: Vec<String>,
    pub rows: Vec<Figures>,
    pub places: Vec<PlaceShares>,
    pub precedes_version_6: bool,
}

impl Block {
    /// `None` if it has no traffic. The routes of `sums` are dated, and `missing` are its own missing taps.
    pub fn of(
        minutes: Range<u64>,
        mut sums: Summary,
        missing: &MissingTaps,
        kinds: Kinds,
        query: &Query,
    ) -> Option<Block> {
        if !has_traffic(&sums) {
            return None;
        }
        let false_links = &FalseLinks::of(&sums);
        let nats = &Nats::settle(&mut sums);
        let view = View {
            summary: &sums,
            kind: ReportKind::Links,
            by: By::Link,
            scope: Scope::Total,
            query,
            missing,
            dead_links: &[],
            doubted_links: &[],
            false_links,
            nats,
        };
        let links = kinds.links.then(|| view.link_figures()).into_iter().flatten();
        let places = kinds.scopes.iter().flat_map(|&scope| View { scope, ..view }.place_figures());
        let mut rows = Vec::from_iter(links.chain(places));
        if sums.is_abandoned {
            rows.iter_mut().flat_map(|(_, figures)| figures).for_each(|(_, sample)| *sample = None);
        }
        let busy = sums.tables.aggregates(Scope::Tap).rows().iter().filter(|(_, row)| row.connections() > 0);
        Some(Block {
            minutes,
            taps: busy.filter_map(|((tap, _), _)| view.name(*tap)).map(String::from).collect(),
            rows,
            places: kinds
                .routes
                .iter()
                .flat_map(|&scope| PlaceShares::all(&sums, missing, scope, query))
                .collect(),
            precedes_version_6: sums.tables.routes.has_uncounted,
        })
    }
}
