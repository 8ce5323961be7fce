//! Notices that the node's link drops packets, by heartbeats that come late although no slices were ahead of them.
//!
//! BBR does not slow down for loss, so many streams can make a narrow link drop half of all packets. Raft and the
//! heartbeats then stall for seconds, and sound nodes are fenced. Only fewer senders end that.

use crosstap_timing::{HEARTBEAT, Micros, SteadyTime, TRANSMIT_POLL, relation};

/// A heartbeat that TCP had to send again comes at least this long after the one before.
const LATE: Micros = HEARTBEAT.plus(Micros::from_millis(200));
const _: () = relation!(LATE > HEARTBEAT + TRANSMIT_POLL, "or punctual heartbeats count as late");
/// A verdict rests on at least this much time and so many heartbeats.
const VERDICT: Micros = Micros::from_millis(500);
const VERDICT_HEARTBEATS: u64 = 24;
/// The link stutters if more than one in this many are late. A few taps' own bad links stay below that.
const LATE_ONE_IN: u64 = 8;
/// What each verdict without stutter gives back.
const RECOVERY_PERCENT: u64 = 1;

pub(super) struct Stutter {
    /// How many of the usual senders may send.
    percent: u64,
    judged_at: SteadyTime,
    heartbeats: u64,
    late: u64,
}

impl Default for Stutter {
    fn default() -> Stutter {
        Stutter { percent: 100, judged_at: SteadyTime::ZERO, heartbeats: 0, late: 0 }
    }
}

impl Stutter {
    /// Takes the time between two heartbeats of a tap that sent no slices meanwhile.
    pub fn handle_interval(&mut self, interval: Micros, now: SteadyTime) {
        self.heartbeats += 1;
        self.late += u64::from(interval >= LATE);
        if self.heartbeats >= VERDICT_HEARTBEATS && now - self.judged_at >= VERDICT {
            let stutters = self.late * LATE_ONE_IN > self.heartbeats;
            let percent =
                if stutters { self.percent / 2 } else { (self.percent + RECOVERY_PERCENT).min(100) };
            *self = Stutter { percent, judged_at: now, heartbeats: 0, late: 0 };
        }
    }

    pub fn senders(&self, usual: u64) -> u64 {
        (usual * self.percent).div_ceil(100)
    }
}
