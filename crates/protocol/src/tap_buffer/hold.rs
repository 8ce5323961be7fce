//! Keeps a new agent, the *successor*, waiting beside the tap's running agent until it can replace that one without a
//! gap.
//!
//! Once a new feed is registered, any shard may ask it for all time since the shard's last commit. So the successor
//! captures and holds its batches, and registers only when every shard has committed the time that it lacks.

use std::collections::BTreeMap;

use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, Micros, NEW_LINK, SteadyTime};

use crate::messages::Predecessor;

/// A capture that keeps losing frames, or whose mirror is dark, never becomes whole. It takes over all the same once
/// the cluster has committed this much of its time.
const PATIENCE: Micros = Micros::from_secs(60);

pub(super) struct Hold {
    /// The [host](crate::clock::ClockId::host) whose clock stamps this agent's frames.
    host: u64,
    /// The end of the first batch.
    began: Option<CaptureTime>,
    /// The start of the first whole batch.
    first_whole: Option<CaptureTime>,
    /// The end of the latest batch.
    captured: CaptureTime,
    /// The end of the latest time that the buffer lacks.
    lacks_until: CaptureTime,
    /// Until then the two agents have given packets different times. That passes once they have seen the same delays.
    pub differs_until: CaptureTime,
    /// Until then its correction has changed, and may not have been the predecessor's.
    slews_until: CaptureTime,
    /// The most that any node has said.
    committed: CaptureTime,
    /// For each connected node that has answered, whether it counts on the predecessor.
    answers: BTreeMap<usize, bool>,
    first_answer_at: SteadyTime,
    has_other_clock: bool,
}

impl Hold {
    pub fn new(host: u64) -> Hold {
        Hold {
            host,
            began: None,
            first_whole: None,
            captured: CaptureTime::ZERO,
            lacks_until: CaptureTime::ZERO,
            differs_until: CaptureTime::ZERO,
            slews_until: CaptureTime::ZERO,
            committed: CaptureTime::ZERO,
            answers: BTreeMap::new(),
            first_answer_at: SteadyTime::ZERO,
            has_other_clock: false,
        }
    }

    /// The first batch never counts as whole, since the capture began somewhere within it.
    pub fn handle_batch(&mut self, batch: &Batch) {
        if self.began.is_none() || batch.lossy {
            self.handle_lack(batch.to);
        } else {
            self.first_whole.get_or_insert(batch.from);
        }
        self.began.get_or_insert(batch.to);
        self.captured = batch.to;
    }

    /// The buffer lacks packets from before `until`.
    pub fn handle_lack(&mut self, until: CaptureTime) {
        self.lacks_until = self.lacks_until.max(until);
    }

    pub fn handle_slew(&mut self, until: CaptureTime) {
        self.slews_until = until;
    }

    /// The batches so far were on a wrong clock, and are gone.
    pub fn start_over(&mut self) {
        (self.began, self.first_whole) = (None, None);
        self.differs_until = CaptureTime::ZERO;
        (self.captured, self.lacks_until) = (CaptureTime::ZERO, CaptureTime::ZERO);
    }

    /// From when on the buffer has every packet. `None` unless the latest batch is whole, since a lack may go on in
    /// the open one. The lack before the capture's start always does.
    pub fn whole_from(&self) -> Option<CaptureTime> {
        (self.captured > self.lacks_until).then_some(self.lacks_until)
    }

    /// From when on it may have run beside a predecessor. One that stopped just before this agent began has closed the
    /// step of that start without all its packets.
    pub fn beside_from(&self) -> CaptureTime {
        self.first_whole
            .map_or(CaptureTime::MAX, |whole| if whole < self.committed { CaptureTime::ZERO } else { whole })
    }

    pub fn handle_answer(&mut self, node: usize, predecessor: Predecessor, now: SteadyTime) {
        if self.answers.is_empty() {
            self.first_answer_at = now;
        }
        self.answers.insert(node, predecessor.is_running);
        self.committed = self.committed.max(predecessor.committed);
        self.has_other_clock |= predecessor.host.is_some_and(|host| host != self.host);
    }

    pub fn handle_disconnected(&mut self, node: usize) {
        self.answers.remove(&node);
    }

    /// Whether the predecessor is known to have answered for the time before `until`.
    pub fn is_delivered(&self, until: CaptureTime) -> bool {
        self.has_running_predecessor() && until <= self.committed
    }

    pub fn has_running_predecessor(&self) -> bool {
        self.answers.values().any(|&is_running| is_running)
    }

    /// Whether the predecessor stamps its frames by another host's clock, or may have corrected them otherwise.
    pub fn has_other_clock(&self) -> bool {
        self.has_other_clock || !self.has_passed_slew()
    }

    fn has_passed_slew(&self) -> bool {
        self.slews_until <= self.committed.max(self.began.unwrap_or_default())
    }

    /// Whether there is nothing left to wait for. `nodes` is how many the agent knows.
    pub fn is_over(&self, nodes: usize, now: SteadyTime) -> bool {
        // One whole batch has to be committed too, so that the two agents have one to compare.
        let is_covered = self.whole_from().is_some_and(|from| from < self.committed)
            && self.differs_until < self.committed.min(self.captured);
        let has_waited = self.began.is_some_and(|began| began + PATIENCE < self.committed);
        // The first node to answer may be the only one that has lost the predecessor.
        let has_heard_enough = 2 * self.answers.len() > nodes || now >= self.first_answer_at + NEW_LINK;
        let is_vacant = has_heard_enough && !self.has_running_predecessor();
        !self.answers.is_empty() && ((is_covered || has_waited) && self.has_passed_slew() || is_vacant)
    }
}
