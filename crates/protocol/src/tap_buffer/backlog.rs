//! How much of the capture time that a node has yet to be sent is the fault of the tap's own host or link.

/// One node's account, which outlives its links. Time that is captured is charged to the tap, and time that is sent
/// for the first time is credited. So is time that is [`excuse`](Self::excuse)d, since the tap could have used it to catch up.
#[derive(Default)]
pub(super) struct Backlog {
    own_us: u64,
    /// How far the capture and the sending had come when the account was last settled.
    captured_us: u64,
    sent_us: u64,
    is_excused: bool,
}

impl Backlog {
    /// What has been captured since the last settlement waits because of the cluster.
    pub fn excuse(&mut self) {
        self.is_excused = true;
    }

    /// All that was sent has arrived promptly, and the node is busy with an earlier step. If the account holds only one
    /// batch, that was charged before this could be known.
    pub fn handle_idle_link(&mut self, step_us: u64) {
        if self.own_us <= step_us {
            self.own_us = 0;
        }
    }

    /// A shard was assigned to the node, which now lacks the time from `sent_us` on.
    pub fn handle_assignment(&mut self, sent_us: u64) {
        (self.sent_us, self.is_excused) = (sent_us, true);
    }

    /// The time without a link is judged by the tap's silence. It is charged too only if the tap was behind already,
    /// or a link that keeps breaking would never show as too narrow.
    pub fn handle_disconnected(&mut self, step_us: u64) {
        self.is_excused |= self.captured_us.saturating_sub(self.sent_us) <= step_us;
    }

    /// The tap's share of `sent_us..captured_us`.
    pub fn own_us(&self, sent_us: u64, captured_us: u64) -> u64 {
        let grown_us = captured_us.saturating_sub(self.captured_us);
        // The first batch reaches back to time zero.
        let is_charged = !self.is_excused && self.sent_us > 0;
        let own_us = if is_charged { self.own_us + grown_us } else { self.own_us.saturating_sub(grown_us) };
        own_us.saturating_sub(sent_us.saturating_sub(self.sent_us)).min(captured_us - sent_us)
    }

    pub fn settled_own_us(&self) -> u64 {
        self.own_us
    }

    /// Call it whenever the node is heard, since a silence may yet turn out to be a broken link.
    pub fn settle(&mut self, sent_us: u64, captured_us: u64) {
        let own_us = self.own_us(sent_us, captured_us);
        *self = Backlog { own_us, captured_us, sent_us: self.sent_us.max(sent_us), is_excused: false };
    }
}
