//! How far ahead of the analysis this node lets taps send.

use std::collections::BTreeMap;

use crosstap_protocol::credit::Turn;
use crosstap_protocol::messages::{Credit, Data, Part, ToTap, Window};
use crosstap_timing::{MILLISECOND, SteadyTime};

use crate::node::{LinkId, Node};
use crate::settings::Tuning;
use crate::worker::Progress;

/// Sparse recorded traffic passes thousands of steps a second, and each credit goes to every tap.
const CREDIT_INTERVAL_US: u64 = 10 * MILLISECOND;

#[derive(Default)]
pub(in crate::node) struct Credits {
    /// Each tap's part of the memory for waiting slices.
    share_bytes: u64,
    /// What the step that the node waits for may take beyond those. It goes to the taps by their traffic.
    extra_bytes: u64,
    taps: u64,
    /// What each link has brought. It is halved whenever the analysis moves to another step.
    recent_bytes: BTreeMap<LinkId, u64>,
    /// Their sum.
    total_bytes: u64,
    /// As of the last credit sent.
    awaited: Option<Turn>,
    sent_at: SteadyTime,
}

/// The credit of all links at one moment.
#[derive(Clone, Copy)]
pub(in crate::node) struct Grant<'a> {
    credits: &'a Credits,
    awaited: Option<Turn>,
}

impl Credits {
    pub fn share_among(&mut self, taps: usize, tuning: &Tuning) {
        self.taps = taps.max(1) as u64;
        self.share_bytes = tuning.queue_bytes() / self.taps;
        self.extra_bytes = tuning.window_bytes() - tuning.queue_bytes();
    }

    pub fn handle_data(&mut self, link: LinkId, data: &Data) {
        let bytes: u64 = data.parts.iter().map(Part::cost_bytes).sum();
        *self.recent_bytes.entry(link).or_default() += bytes;
        self.total_bytes += bytes;
    }

    pub fn grant(&self, progress: &Progress) -> Grant<'_> {
        Grant { credits: self, awaited: progress.awaited() }
    }

    fn window_bytes(&self, link: LinkId) -> u64 {
        // Each tap counts as having sent its share, or the first to send a large step would get all.
        let weight = self.recent_bytes.get(&link).unwrap_or(&0) + self.share_bytes;
        let all = (self.total_bytes + self.taps * self.share_bytes).max(1);
        self.share_bytes + (u128::from(self.extra_bytes) * u128::from(weight) / u128::from(all)) as u64
    }

    /// Progress within a step is news only to a tap that may have filled its window. One that is missed here hears
    /// of it with the next heartbeat.
    fn is_news(&self, awaited: Option<Turn>) -> bool {
        let is_tight = |(&link, &bytes): (&LinkId, &u64)| 2 * bytes >= self.window_bytes(link);
        step_of(awaited) != step_of(self.awaited)
            || (awaited != self.awaited && self.recent_bytes.iter().any(is_tight))
    }

    fn handle_sent(&mut self, awaited: Option<Turn>, now: SteadyTime) {
        if step_of(awaited) != step_of(self.awaited) {
            self.recent_bytes.values_mut().for_each(|bytes| *bytes /= 2);
            self.recent_bytes.retain(|_, bytes| *bytes > 0);
            self.total_bytes = self.recent_bytes.values().sum();
        }
        (self.awaited, self.sent_at) = (awaited, now);
    }
}

fn step_of(awaited: Option<Turn>) -> u64 {
    awaited.map_or(0, |(step_start_us, _)| step_start_us)
}

impl Grant<'_> {
    pub fn credit(self) -> Credit {
        Credit {
            analysed_us: step_of(self.awaited),
            share_bytes: self.credits.share_bytes,
            received_messages: 0,
        }
    }

    pub fn message(self, link: LinkId, received_messages: u64) -> ToTap {
        let credit = Credit { received_messages, ..self.credit() };
        match self.awaited {
            Some((_, shard)) => {
                ToTap::Awaits(credit, Window { shard, bytes: self.credits.window_bytes(link) })
            }
            None => ToTap::Credit(credit),
        }
    }
}

impl Node {
    pub(in crate::node) fn renew_credit(&mut self) {
        let credits = &self.credits;
        if self.cx.now >= credits.sent_at + CREDIT_INTERVAL_US
            && credits.is_news(credits.grant(&self.progress).awaited)
        {
            self.send_credit();
        }
    }

    pub(in crate::node) fn send_credit(&mut self) {
        let grant = self.credits.grant(&self.progress);
        self.sessions.send_credit(&mut self.cx, grant);
        self.credits.handle_sent(grant.awaited, self.cx.now);
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::ShardId;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn the_windows_fill_the_memory_for_a_step_and_follow_the_taps_traffic() {
        let (tuning, mut credits) = (Tuning::with_usable_bytes(1600 * MIB), Credits::default());
        credits.share_among(4, &tuning);
        let mut windows_mib_after = |steps: std::ops::Range<u64>, busy: LinkId| {
            let slice = vec![0; 400 * MIB as usize].into();
            let part = Part { shard: ShardId(0), covers_us: 1, gaps: Default::default(), slice, packets: 1 };
            let data = Data { step_start_us: 0, settled_us: 0, parts: vec![part] };
            for step in steps {
                credits.handle_sent(Some((step, ShardId(0))), SteadyTime::ZERO);
                credits.handle_data(busy, &data);
            }
            let windows = [0, 1, 2, 3].map(|link| credits.window_bytes(link));
            assert!(tuning.window_bytes() - windows.iter().sum::<u64>() < 4);
            windows.map(|bytes| bytes / MIB)
        };
        assert_eq!(windows_mib_after(0..0, 0), [105; 4]);
        assert_eq!(windows_mib_after(0..40, 0), [318, 33, 33, 33]);
        assert_eq!(windows_mib_after(40..80, 2), [33, 33, 318, 33]);
        assert_eq!(credits.recent_bytes.len(), 1, "a link that has gone is forgotten");
    }
}
