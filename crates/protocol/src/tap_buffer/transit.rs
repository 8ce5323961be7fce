//! The data messages on their way to a node, and whether they take longer than distance explains.

use std::collections::VecDeque;

use crosstap_timing::{ROUND_TRIP_US, SteadyTime};

/// A message that takes longer has spent more time in a queue than on the longest round trip.
const OVERDUE_US: u64 = 2 * ROUND_TRIP_US;

/// One link's messages.
#[derive(Default)]
pub(super) struct Transit {
    /// When each was sent that the node has yet to confirm, and the start of its step. The oldest is first.
    unconfirmed: VecDeque<(SteadyTime, u64)>,
    confirmed: u64,
    has_new_credit: bool,
    /// The step of the last message that was overdue.
    overdue_step_us: Option<u64>,
}

impl Transit {
    pub fn handle_sent(&mut self, step_start_us: u64, now: SteadyTime) {
        self.unconfirmed.push_back((now, step_start_us));
    }

    pub fn handle_credit(&mut self, received_messages: u64) {
        while self.confirmed < received_messages && self.unconfirmed.pop_front().is_some() {
            self.confirmed += 1;
        }
        self.has_new_credit = true;
    }

    /// Only a new credit shows that a message is overdue. Between two, it may have arrived.
    pub fn review(&mut self, now: SteadyTime) {
        if std::mem::take(&mut self.has_new_credit)
            && let Some(&(sent_at, step_start_us)) = self.unconfirmed.front()
            && now > sent_at + OVERDUE_US
        {
            self.overdue_step_us = Some(step_start_us);
        }
    }

    pub fn messages(&self) -> usize {
        self.unconfirmed.len()
    }

    /// Whether no message of the steps from `from_us` on has been overdue.
    pub fn is_prompt_since(&self, from_us: u64) -> bool {
        self.overdue_step_us < Some(from_us)
    }
}
