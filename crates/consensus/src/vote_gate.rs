//! Keeps a node that may have lost entries from voting for a candidate that lacks them.

use std::sync::{Mutex, MutexGuard};

use crate::types::LogId;

/// Limits whom this node may vote for, until its own log has reached its floor.
#[derive(Default)]
pub struct VoteGate(Mutex<GateState>);

impl VoteGate {
    pub fn admits(&self, last_log: Option<&LogId>) -> bool {
        match &*self.passage() {
            GateState::Shut => false,
            GateState::From(floor) => last_log >= floor.as_ref(),
            GateState::Open => true,
        }
    }

    /// Any one floor is enough, so the lowest counts.
    pub fn lower_to(&self, floor: Option<LogId>) {
        if !self.admits(floor.as_ref()) {
            *self.passage() = GateState::From(floor);
        }
    }

    /// Opens the gate for good if this node's own log would pass, and says whether it is open.
    pub fn try_open(&self, own_last_log: Option<&LogId>) -> bool {
        if self.admits(own_last_log) {
            *self.passage() = GateState::Open;
        }
        self.is_open()
    }

    pub fn is_open(&self) -> bool {
        matches!(*self.passage(), GateState::Open)
    }

    fn passage(&self) -> MutexGuard<'_, GateState> {
        self.0.lock().expect("no panic happens under this lock")
    }
}

#[derive(Default)]
pub enum GateState {
    #[default]
    Shut,
    /// Only candidates whose log reaches this far.
    From(Option<LogId>),
    /// This node's own log has reached the floor, so Raft's own check suffices.
    Open,
}
