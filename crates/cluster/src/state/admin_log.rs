//! Makes each of the operator's changes apply once, and remembers how the latest ones ended.
//!
//! Changes are numbered. A request names the number that its sender found to be next, and only the first
//! request to arrive with that number counts. So one counter is enough to make every later copy of a request
//! void.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crosstap_protocol::admin::{AdminCommand, AdminOutcome};

/// A sender that has been away for more changes than this cannot learn how its own ended.
const OUTCOMES_KEPT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdminLog {
    next_sequence: u64,
    /// The latest commands' ids, each with the reason if it was refused. The newest is first.
    latest: VecDeque<(u64, Option<String>)>,
}

impl AdminLog {
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// `None` while the command may yet be applied.
    pub fn outcome(&self, command: &AdminCommand) -> Option<AdminOutcome> {
        let age = self.next_sequence.checked_sub(command.sequence)?.checked_sub(1)?;
        Some(match self.latest.get(age as usize) {
            None => AdminOutcome::Forgotten,
            Some((id, _)) if *id != command.id => {
                AdminOutcome::Overtaken { next_sequence: self.next_sequence }
            }
            Some((_, refusal_reason)) => {
                refusal_reason.clone().map_or(AdminOutcome::Done, AdminOutcome::Refused)
            }
        })
    }

    /// A refusal uses up its number too, or a copy could succeed after the operator was told that it failed.
    pub(super) fn record(&mut self, id: u64, refusal_reason: Option<String>) {
        self.next_sequence += 1;
        self.latest.push_front((id, refusal_reason));
        self.latest.truncate(OUTCOMES_KEPT);
    }
}
