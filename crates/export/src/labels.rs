//! The names that users see in place of numbers.

use crosstap_packet::TapId;
use crosstap_record::Taps;

use crate::PrefixGroups;

/// Each tap's name and site, by [`TapId`], and the operator's prefix groups.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    taps: Vec<(String, String)>,
    ids: foldhash::HashMap<String, TapId>,
    groups: PrefixGroups,
}

impl Labels {
    /// `taps` holds each tap's name and site, in the order of their ids.
    pub fn new(taps: Vec<(String, String)>, groups: PrefixGroups) -> Labels {
        let ids = taps.iter().zip(0..).map(|((name, _), id)| (name.clone(), id)).collect();
        Labels { taps, ids, groups }
    }

    pub fn tap_name(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].0
    }

    pub fn site(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].1
    }

    pub fn tap_id(&self, name: &str) -> Option<TapId> {
        self.ids.get(name).copied()
    }

    pub fn tap_count(&self) -> usize {
        self.taps.len()
    }

    pub fn groups(&self) -> &PrefixGroups {
        &self.groups
    }

    pub(crate) fn sorted_by_name(&self, taps: &[TapId]) -> Taps {
        let mut sorted = Taps::from_slice(taps);
        sorted.sort_unstable_by_key(|&tap| self.tap_name(tap));
        sorted
    }

    /// The id of the tap with this name, which is appended, without a site, if it is new.
    pub(crate) fn find_or_add(&mut self, name: &str) -> Option<TapId> {
        if let Some(id) = self.tap_id(name) {
            return Some(id);
        }
        let id = TapId::try_from(self.taps.len()).ok()?;
        self.taps.push((name.to_owned(), String::new()));
        self.ids.insert(name.to_owned(), id);
        Some(id)
    }
}
