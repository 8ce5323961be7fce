//! Numbers the names of taps, sites and groups, so that a row's key is two small integers.

use std::sync::Arc;

/// A name's number in a [`NameTable`].
pub type NameId = u32;
/// Stands for no tap in a pair, and fills the rest of a key with fewer than two names.
pub const NO_NAME: NameId = NameId::MAX;
pub type RowKey = (NameId, NameId);

/// Numbers names in the order of their first use.
#[derive(Clone, Debug, Default)]
pub struct NameTable {
    pub(super) list: Vec<Arc<str>>,
    ids: foldhash::HashMap<Arc<str>, NameId>,
}

impl NameTable {
    pub fn id(&mut self, name: &str) -> NameId {
        self.find(name).unwrap_or_else(|| {
            let (name, id) = (Arc::<str>::from(name), self.list.len() as NameId);
            self.list.push(name.clone());
            self.ids.insert(name, id);
            id
        })
    }

    /// Turns the numbers of `other` into its own.
    pub(super) fn translate(&mut self, other: &NameTable) -> impl Fn(NameId) -> NameId + use<> {
        let ids: Vec<NameId> = other.list.iter().map(|name| self.id(name)).collect();
        move |id| ids.get(id as usize).copied().unwrap_or(NO_NAME)
    }

    pub fn find(&self, name: &str) -> Option<NameId> {
        self.ids.get(name).copied()
    }

    /// The name that has this number. `None` for [`NO_NAME`].
    pub fn get(&self, id: NameId) -> Option<&str> {
        self.list.get(id as usize).map(|name| &**name)
    }
}
