//! The rows of links: two taps in series.

use std::cmp::Reverse;

use crosstap_export::summary::{Key, LinkStats};

use crate::measures::{Cells, count};
use crate::text::Value;
use crate::view::View;

impl<'a> View<'a> {
    /// As `--link` takes it.
    pub fn link_name(self, key: Key) -> String {
        self.names(key).map(Option::unwrap_or_default).join(">")
    }

    /// The links that pass the filters.
    pub fn links(self) -> impl Iterator<Item = &'a (Key, LinkStats)> {
        self.summary.tables.links.rows().iter().filter(move |&&(key @ (up, down), _)| {
            (self.is_wanted_tap(up) || self.is_wanted_tap(down))
                && self.query.link.as_ref().is_none_or(|name| *name == self.link_name(key))
        })
    }

    /// Those that lost segments, worst first.
    pub fn lossy_links(self) -> Vec<&'a (Key, LinkStats)> {
        let mut links: Vec<_> = self.links().filter(|(_, link)| link.lost > 0).collect();
        links.sort_by_key(|(key, link)| (Reverse(link.lost), self.names(*key)));
        links
    }

    /// A link that was asked for by name has a row also if it lost nothing.
    pub fn link_rows(self) -> Vec<Cells> {
        let links = if self.query.link.is_some() { self.links().collect() } else { self.lossy_links() };
        links.into_iter().map(|(key, link)| self.link_row(*key, link)).collect()
    }

    pub fn link_row(self, (up, down): Key, link: &LinkStats) -> Cells {
        let mut cells = vec![("upstream_tap", self.text(up)), ("downstream_tap", self.text(down))];
        cells.extend(self.link_measures(Some(link)));
        cells
    }

    /// Without a link, as in a minute in which one of its taps was missing, nothing is known.
    pub fn link_measures(self, link: Option<&LinkStats>) -> Cells {
        let known = |value: fn(&LinkStats) -> Value| link.map_or(Value::Null, value);
        vec![
            ("lost_between_taps", known(|link| count(link.lost))),
            ("directions", known(|link| count(link.lossy_directions))),
        ]
    }
}
