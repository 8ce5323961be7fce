//! One direction's taps, in order as far as that is known.

use std::collections::BTreeSet;
use std::fmt;

use crosstap_export::summary::{NameTable, WayKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Way {
    /// In the order of their names.
    pub taps: Vec<String>,
    /// Upstream and downstream taps.
    links: BTreeSet<(String, String)>,
}

impl Way {
    pub(super) fn named(key: &WayKey, names: &NameTable) -> Way {
        let name = |&tap| names.get(tap).unwrap_or_default().to_owned();
        let mut taps = Vec::from_iter(key.taps.iter().map(name));
        taps.sort_unstable();
        Way { taps, links: key.order.links(&key.taps).map(|(up, down)| (name(up), name(down))).collect() }
    }

    /// Whether it says all that the `other` says of their order.
    pub(super) fn bears_out(&self, other: &Way) -> bool {
        self.links.is_superset(&other.links)
    }

    pub(super) fn links(&self) -> usize {
        self.links.len()
    }

    /// Its taps, and after them those of `next`.
    pub(super) fn then(&self, next: &Way) -> Way {
        let taps = BTreeSet::from_iter(self.taps.iter().chain(&next.taps).cloned());
        let mut links = &self.links | &next.links;
        if let ([own], [next]) = (&self.runs()[..], &next.runs()[..]) {
            links.insert((own[own.len() - 1].to_owned(), next[0].to_owned()));
        }
        Way { taps: taps.into_iter().collect(), links }
    }

    /// Its taps as runs whose order is known, the longest first. Nothing is known of the order among the runs.
    pub(super) fn runs(&self) -> Vec<Vec<&str>> {
        let (mut unused, mut runs) = (Vec::from_iter(&self.links), Vec::new());
        let is_first = |tap: &&String| self.links.iter().all(|(_, down)| down != *tap);
        for first in self.taps.iter().filter(is_first) {
            let next = |tap: &&str| Some(&*unused.remove(unused.iter().position(|(up, _)| up == tap)?).1);
            runs.push(Vec::from_iter(std::iter::successors(Some(&**first), next)));
        }
        // A direction that passes a tap twice can form a circle, which shows no beginning.
        let rest =
            Vec::from_iter(self.taps.iter().filter(|tap| !runs.iter().any(|run| run.contains(&&***tap))));
        runs.extend(rest.into_iter().map(|tap| vec![&**tap]));
        runs.sort_by_key(|run| std::cmp::Reverse(run.len()));
        runs
    }
}

/// `a > b, c`: a comes before b, and the place of c is unknown.
impl fmt::Display for Way {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&Vec::from_iter(self.runs().iter().map(|run| run.join(" > "))).join(", "))
    }
}
