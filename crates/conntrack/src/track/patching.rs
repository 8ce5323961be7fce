//! Lets [`Patches`](crate::changes::patches::Patches) see a connection before and after a change.

use super::state::TrackerState;
use crate::table::{ConnectionStore, LookUp, is_compact};

impl<const N: usize> ConnectionStore<N> {
    /// Runs `change`, which changes the connections on `key`, and writes a patch for one of them if it can.
    /// Whatever else has changed is stored whole.
    #[inline(always)]
    pub fn with_patch(
        &mut self,
        key: &[u8; N],
        look_up: LookUp,
        state: &mut TrackerState,
        change: impl FnOnce(&mut Self, &mut TrackerState),
    ) {
        let mut highest = None;
        if state.patches.are_written(&state.time) {
            self.find_hinted(key, look_up.hash, look_up.hint, |slot| highest = highest.max(Some(slot)));
        }
        self.with_patch_of(highest, state, change);
    }

    /// The same for the connection in `slot`.
    #[inline(always)]
    pub fn with_patch_of(
        &mut self,
        slot: Option<u32>,
        state: &mut TrackerState,
        change: impl FnOnce(&mut Self, &mut TrackerState),
    ) {
        let slot = slot.filter(|&slot| !is_compact(slot) && state.patches.are_written(&state.time));
        let unpatched = slot.and_then(|slot| state.patches.begin(&self.tables.full, slot, &state.time));
        change(self, state);
        if let Some(unpatched) = unpatched {
            state.patches.end(unpatched, &mut self.tables.full, &state.baselines);
        }
    }
}
