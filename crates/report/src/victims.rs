//! The servers' prefixes with the most failed handshakes. Neighbours that are hit alike are shown as one.

use std::cmp::Reverse;

use crosstap_export::summary::Victim;

use crate::measures::{Cells, count, failed_handshakes, percent};
use crate::text::Value;
use crate::view::View;

/// Two halves of a prefix are hit alike if neither has over so many times the other's failures.
const ALIKE: u64 = 3;

impl View<'_> {
    /// A blank row, and the rows with the worst first.
    pub fn victim_rows(self) -> (Cells, Vec<Cells>) {
        let all = self.aggregates().map(|(_, total)| failed_handshakes(total)).sum();
        let mut victims =
            widen(self.summary.tables.victims.rows().filter(|_| !self.query.established).collect());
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
            high = Victim {
                prefix,
                failed: low.failed.saturating_add(high.failed),
                error: low.error.saturating_add(high.error),
            };
        }
        widened.push(high);
    }
    widened
}
