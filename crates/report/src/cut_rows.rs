//! Rows by prefix group within a link or an autonomous system: whom it hurts, or what hurts a group.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_export::summary::{Aggregate, GroupOnLink, NO_NAME, NameId, RowKey};

use crate::cut::Cut;
use crate::measures::{Cells, count, figure, is_much, percent, weight};
use crate::text::Value;
use crate::view::{NO_KEY, View};
use crate::{By, ReportKind};

impl View<'_> {
    /// A blank row, and the rows with the worst first.
    pub fn cut_rows(self, cut: Cut) -> (Cells, Vec<Cells>) {
        let (cuts, shown) = (&self.summary.tables.cuts, self.query.limit.unwrap_or(usize::MAX));
        let is_wanted = |group| self.query.group.is_none() || self.query.group.as_deref() == self.name(group);
        match cut {
            Cut::Link => {
                let links = BTreeMap::from_iter(self.links().map(|row| (row.0, row)));
                let mut rows = Vec::from_iter(
                    cuts.links
                        .rows()
                        .filter(|&((link, group), ..)| links.contains_key(&link) && is_wanted(group)),
                );
                rows.sort_by_cached_key(|&((link, group), row, _)| {
                    (Reverse((row.lost, row.segments)), self.names(link), self.name(group))
                });
                let mut known = BTreeMap::new();
                let row = |((link, group), row, error)| {
                    let known = known.entry(link).or_insert_with(|| {
                        let all = Some(links[&link]);
                        let cells = [self.link_measures(all), self.last_link_cells(all)].concat();
                        // Segments that were booked on the opposite link are of unknown groups.
                        let has_own =
                            figure(&cells, "segments") == Some(links[&link].1.segments.all.get() as f64);
                        let has_rate = figure(&cells, "lost_pct").is_some();
                        KnownOfLink { lost: figure(&cells, "lost_between_taps"), has_own, has_rate }
                    });
                    self.link_cut_row((link, group), row, error, *known)
                };
                let blank = self.link_cut_row(
                    (NO_KEY, NO_NAME),
                    &GroupOnLink::default(),
                    [0; 2],
                    KnownOfLink::default(),
                );
                (blank, rows.into_iter().take(shown).map(row).collect())
            }
            Cut::System => {
                let is_asked = |system| self.query.asn.is_none_or(|asked| asked == system);
                let mut rows = Vec::from_iter(
                    cuts.systems.rows().filter(|&((system, group), ..)| is_asked(system) && is_wanted(group)),
                );
                rows.sort_by_cached_key(|&((system, group), row, _)| {
                    (Reverse(weight(self.kind, row)), system, self.name(group))
                });
                let rows = rows
                    .into_iter()
                    .take(shown)
                    .map(|(key, row, error)| self.system_cut_row(key, row, error));
                (self.system_cut_row((0, NO_NAME), &Aggregate::default(), [0; 2]), rows.collect())
            }
        }
    }

    fn link_cut_row(
        self,
        ((up, down), group): (RowKey, NameId),
        row: &GroupOnLink,
        error: [u64; 2],
        link: KnownOfLink,
    ) -> Cells {
        let (segments, lost) = (row.segments.get(), row.lost.get());
        let has_rate = link.has_rate && link.has_own && !is_much(row.left_out_segments.get(), segments);
        let if_known = |value| if link.lost.is_some() { value } else { Value::Null };
        let own = vec![
            ("upstream_tap", self.text(up)),
            ("downstream_tap", self.text(down)),
            ("group", self.text(group)),
            ("lost_between_taps", if_known(Value::Number(row.lost.0))),
            ("directions", if_known(count(row.lossy_directions.get()))),
            ("segments", if link.has_own { count(segments) } else { Value::Null }),
            ("lost_pct", percent(has_rate.then_some(lost.min(segments)), segments)),
            ("share_pct", percent(Some(lost), link.lost.unwrap_or(0.0) as u64)),
            error_cell(error, [segments, lost]),
        ];
        [own, self.missing.cells()].concat()
    }

    fn system_cut_row(self, (system, group): (u32, NameId), row: &Aggregate, error: [u64; 2]) -> Cells {
        // A handshake that succeeds late takes back a count that these rows never had.
        let row = &mut row.clone();
        row.keep_established();
        let sums = ["packets", "retransmissions"].map(|column| row.traffic.sum(column).unwrap_or(0));
        let error = if self.kind == ReportKind::Rtt { [error[0], 0] } else { error };
        let key = vec![("asn", Value::Number(system.into())), ("group", self.text(group))];
        let measures = View { by: By::Server, ..self }.aggregate_row(NO_KEY, row, &[]);
        [key, measures, vec![error_cell(error, sums)], self.missing.cells()].concat()
    }

    pub fn cut_notes(self, cut: Cut) -> Vec<String> {
        let cuts = &self.summary.tables.cuts;
        let ([traffic, loss], [of_traffic, of_loss]) = match cut {
            Cut::Link => (cuts.links.most_unlisted(), ["segments", "lost ones"]),
            Cut::System => (cuts.systems.most_unlisted(), ["packets", "retransmissions"]),
        };
        let unlisted = (traffic > 0 || loss > 0).then(|| {
            format!(
                "Summaries keep only the leading rows. One that they lack can have up to {traffic} {of_traffic} and {loss} {of_loss}."
            )
        });
        let older = "Some minutes have summaries from before version 6, which count neither links nor autonomous systems by \
                     group. Their traffic is in no row.";
        let of_nats = "A NAT's own link is not counted by group. On links outside it, subscribers count in the group of \
                       their pool's address. Rows by autonomous system and group do see through it.";
        let has_nat = cut == Cut::Link && !self.summary.nat_links().is_empty();
        let others = [(self.summary.tables.routes.has_uncounted, older), (has_nat, of_nats)]
            .into_iter()
            .filter(|(holds, _)| *holds);
        unlisted.into_iter().chain(others.map(|(_, text)| text.to_owned())).collect()
    }
}

/// What the link's own row knows. Its groups can know no more.
#[derive(Clone, Copy, Default)]
struct KnownOfLink {
    lost: Option<f64>,
    /// All its segments were booked on it.
    has_own: bool,
    has_rate: bool,
}

/// The most by which the `sums` behind a row's rate can be off.
fn error_cell(error: [u64; 2], sums: [u64; 2]) -> (&'static str, Value) {
    let [traffic, loss] = [0, 1].map(|at| error[at] as f64 / sums[at].max(1) as f64);
    ("error_pct", Value::Decimal(100.0 * traffic.max(loss)))
}
