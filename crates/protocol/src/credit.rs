//! What both ends of a link count against a tap's credit.

/// Data messages that a node has been sent, and has not analysed.
#[derive(Default)]
pub struct Outstanding(Vec<Sent>);

struct Sent {
    step_start_us: u64,
    bytes: u64,
}

impl Outstanding {
    pub fn push(&mut self, step_start_us: u64, bytes: u64) {
        self.0.push(Sent { step_start_us, bytes });
    }

    pub fn forget_before(&mut self, time_us: u64) {
        self.0.retain(|sent| sent.step_start_us >= time_us);
    }

    pub fn messages(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|sent| sent.bytes).sum()
    }
}
