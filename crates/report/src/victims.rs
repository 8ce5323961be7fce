//! The servers' prefixes with the most failed handshakes. Neighbours that are hit alike are shown as one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_export::summary::Victim;
use ipnet::IpNet;

use crate::ReportTable;
use crate::measures::{Cells, count, failed_handshakes, percent};
use crate::text::Value;
use crate::view::View;

/// Two halves of a prefix are hit alike if neither has over so many times the other's failures.
const ALIKE: u64 = 3;

impl View<'_> {
    /// A blank row, and the rows with the worst first. Each of the prefixes `given`, which are in order, is one row.
    pub fn victim_rows(self, given: &[IpNet]) -> (Cells, Vec<Cells>) {
        let all = self.aggregates().map(|(_, total)| failed_handshakes(total)).sum();
        let (mut within, mut others) = (BTreeMap::new(), Vec::new());
        for victim in self.summary.tables.victims.rows().filter(|_| !self.query.established) {
            let begun = &given[..given.partition_point(|prefix| prefix.network() <= victim.prefix.network())];
            match begun.last().filter(|prefix| prefix.contains(&victim.prefix)) {
                Some(&prefix) => {
                    let row = within.entry(prefix).or_insert(Victim { prefix, failed: 0, error: 0 });
                    *row = join(prefix, *row, victim);
                }
                None => others.push(victim),
            }
        }
        let mut victims = Vec::from_iter(widen(others).into_iter().chain(within.into_values()));
        victims.sort_by_key(|victim| Reverse(victim.failed));
        let row = |Victim { prefix, failed, error }| {
            let own = vec![
                ("prefix", Value::Text(prefix.to_string())),
                ("failed", count(failed)),
                ("share_pct", percent(Some(failed), all)),
                ("error_pct", percent(Some(error), failed)),
            ];
            [own, self.missing.cells()].concat()
        };
        (
            row(Victim { prefix: Default::default(), failed: 0, error: 0 }),
            victims.into_iter().map(row).collect(),
        )
    }
}

/// Joins the halves of each prefix that are hit alike, again and again. The result is in the order of the addresses.
fn widen(mut victims: Vec<Victim>) -> Vec<Victim> {
    victims.sort_unstable_by_key(|victim| victim.prefix);
    let mut widened = Vec::<Victim>::new();
    for mut high in victims {
        while let Some(prefix) = high.prefix.supernet()
            && let Some(low) = widened.pop_if(|low| {
                low.prefix.supernet() == Some(prefix)
                    && low.failed.max(high.failed) <= low.failed.min(high.failed).saturating_mul(ALIKE)
            })
        {
            high = join(prefix, low, high);
        }
        widened.push(high);
    }
    widened
}

fn join(prefix: IpNet, one: Victim, other: Victim) -> Victim {
    Victim {
        prefix,
        failed: one.failed.saturating_add(other.failed),
        error: one.error.saturating_add(other.error),
    }
}

/// The prefixes that a table's rows stand for, in order.
pub fn prefixes_of(table: &ReportTable) -> Vec<IpNet> {
    let mut prefixes =
        Vec::from_iter(table.rows.iter().filter_map(|row| row.first()?.for_table().parse().ok()));
    prefixes.sort_unstable();
    prefixes
}
