//! Notices that the link's queue overflows, by taps' links that stall.
//!
//! All taps seal their batches at once, and all nodes commit at once. Such a burst overflows the queue of a link that is
//! half idle on average. TCP then stalls streams for seconds, those of Raft and the heartbeats too.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_timing::{HEARTBEAT, Micros, SteadyTime, TICK, TRANSMIT_POLL, relation};

use super::flights::LinkId;

/// A tap's link that brings nothing for so long has stalled.
const STALLED: Micros = HEARTBEAT.times(2).plus(TICK);
const _: () = relation!(STALLED > HEARTBEAT + TRANSMIT_POLL, "or punctual heartbeats count as a stall");
/// If the node's own ticks are this far apart, it is the one that has stalled.
const OWN_STALL: Micros = TICK.times(4);
/// The link is tight if one tap in this many has stalled within that time, and more than one.
const STALLED_ONE_IN: u64 = 16;
const WITHIN: Micros = Micros::from_secs(4);
/// It counts as tight for so long. Nothing stalls while the traffic is paced, so only a new burst can show that it still is.
const MEMORY: Micros = Micros::from_secs(300);

#[derive(Default)]
pub(super) struct Stalls {
    stalled_at: BTreeMap<LinkId, SteadyTime>,
    tight_until: SteadyTime,
    awake_since: SteadyTime,
    ticked_at: SteadyTime,
}

impl Stalls {
    pub fn is_tight(&self) -> bool {
        self.ticked_at < self.tight_until
    }

    pub fn handle_silence(&mut self, link: LinkId, Range { start, end: now }: Range<SteadyTime>, taps: u64) {
        if now - start < STALLED || start < self.awake_since || now - self.ticked_at > OWN_STALL {
            return;
        }
        self.stalled_at.insert(link, now);
        self.stalled_at.retain(|_, &mut at| now < at + WITHIN);
        if self.stalled_at.len() as u64 >= taps.div_ceil(STALLED_ONE_IN).max(2) {
            if !self.is_tight() {
                tracing::info!("the links of several taps have stalled, so this node paces its traffic");
            }
            self.tight_until = now + MEMORY;
        }
    }

    pub fn tick(&mut self, now: SteadyTime) {
        if now - std::mem::replace(&mut self.ticked_at, now) > OWN_STALL {
            self.awake_since = now;
        }
    }
}
