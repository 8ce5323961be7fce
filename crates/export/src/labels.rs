//! The names that users see in place of numbers.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use crosstap_packet::TapId;
use crosstap_record::Taps;
use crosstap_timing::SignedMicros;

use crate::PrefixGroups;
use crate::summary::{NameId, NameTable};

/// Each tap's name and site, by [`TapId`], and the operator's prefix groups.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    taps: Vec<TapLabel>,
    ids: foldhash::HashMap<String, TapId>,
    groups: PrefixGroups,
    /// The groups first, so that a group's index is its id; then taps and sites as they were added.
    names: NameTable,
    /// The numbers of each tap's name and site.
    name_ids: Vec<NameIds>,
    clock_corrections: BTreeMap<NameId, SignedMicros>,
    /// Each tap's place in the order of the names.
    ranks: OnceLock<Vec<u16>>,
}

#[derive(Clone, Debug)]
struct TapLabel {
    name: String,
    site: String,
}

/// The ids of a tap's name and of its site's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NameIds {
    pub tap: NameId,
    pub site: NameId,
}

impl Labels {
    /// `taps` holds each tap's name and site, in the order of their ids.
    pub fn new(taps: Vec<(String, String)>, groups: PrefixGroups) -> Labels {
        let mut labels = Labels { groups, ..Labels::default() };
        for name in labels.groups.names() {
            labels.names.id(name);
        }
        taps.into_iter().for_each(|(name, site)| labels.add(name, site));
        labels
    }

    fn add(&mut self, name: String, site: String) {
        self.ids.insert(name.clone(), self.taps.len() as TapId);
        self.name_ids.push(NameIds { tap: self.names.id(&name), site: self.names.id(&site) });
        self.taps.push(TapLabel { name, site });
        self.ranks.take();
    }

    /// Notes for the summaries that `correction` was taken off the tap's timestamps.
    pub fn set_clock_correction(&mut self, tap: TapId, correction: SignedMicros) {
        self.clock_corrections.insert(self.name_ids(tap).tap, correction);
    }

    pub(crate) fn clock_corrections(&self) -> &BTreeMap<NameId, SignedMicros> {
        &self.clock_corrections
    }

    pub(crate) fn names(&self) -> &NameTable {
        &self.names
    }

    pub(crate) fn name_ids(&self, tap: TapId) -> NameIds {
        self.name_ids[usize::from(tap)]
    }

    pub fn tap_name(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].name
    }

    pub fn site(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].site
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

    pub fn sorted_by_name(&self, taps: &[TapId]) -> Taps {
        let mut sorted = Taps::from_slice(taps);
        sorted.sort_unstable_by_key(|&tap| self.tap_name(tap));
        sorted
    }

    /// A number for each tap that sorts as its name does.
    pub(crate) fn ranks(&self) -> &[u16] {
        self.ranks.get_or_init(|| {
            let (all, mut ranks) =
                (Vec::from_iter((0..=TapId::MAX).take(self.taps.len())), vec![0; self.taps.len()]);
            self.sorted_by_name(&all)
                .into_iter()
                .zip(0..=u16::MAX)
                .for_each(|(tap, rank)| ranks[usize::from(tap)] = rank);
            ranks
        })
    }

    /// The id of the tap with this name, which is appended, without a site, if it is new.
    pub(crate) fn find_or_add(&mut self, name: &str) -> Option<TapId> {
        if let Some(id) = self.tap_id(name) {
            return Some(id);
        }
        let id = TapId::try_from(self.taps.len()).ok()?;
        self.add(name.to_owned(), String::new());
        Some(id)
    }
}
