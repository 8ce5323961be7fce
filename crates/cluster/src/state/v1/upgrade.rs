//! From version 1's cluster state to version 2's. A field that is new gets its first value here.
//!
//! Every replica must compute the same, so a value may follow from the old cluster state, but never from a node's
//! configuration or clock.

use std::sync::Arc;

use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, Micros};

use super::*;
use crate::settings;
use crate::state::{self, v2};

/// The default when version 2 was new. It must not follow a later one.
const RESUME_WINDOW: Micros = Micros::from_secs(600);

impl ClusterState {
    pub fn upgrade(&self) -> v2::ClusterState {
        let Layout { shards, step_us, idle_timeout_us, max_skew_us } = self.layout;
        let rules = Rules {
            idle_timeout: Micros::from_micros(idle_timeout_us),
            resume_window: RESUME_WINDOW,
            max_skew: Micros::from_micros(max_skew_us),
        };
        let is_live = self.taps.iter().any(|tap| tap.feed.is_some_and(|feed| feed.live));
        v2::ClusterState {
            layout: settings::Layout { shards, step: Micros::from_micros(step_us) },
            settings: state::Settings::new(rules.into()),
            version: self.version,
            placed_version: self.placed_version,
            members: self.members.iter().map(|member| member.upgrade(is_live, idle_timeout_us)).collect(),
            taps: self.taps.iter().map(Tap::upgrade).collect(),
            shards: self.shards.iter().map(|shard| Arc::new(shard.upgrade())).collect(),
            totals: self.totals.upgrade(),
            gaps_us: self.gaps_us.clone(),
            admin_log: Arc::default(),
            stopped: BTreeMap::new(),
        }
    }
}

impl Member {
    fn upgrade(&self, is_live: bool, idle_us: u64) -> v2::Member {
        let Member { spec, membership, up, epoch, boot_nonce, last_commit, outbox } = self.clone();
        let outbox =
            outbox.into_iter().map(|(id, file)| (id, Arc::new(file.upgrade(is_live, idle_us)))).collect();
        v2::Member { spec, membership, up, epoch, boot_nonce, last_commit, outbox }
    }
}

impl OutboxFile {
    /// A live tap's capture time is the wall clock's, so the last packets stand in for the deadlines' starts.
    fn upgrade(self, is_live: bool, idle_us: u64) -> v2::OutboxFile {
        let starts = self.last_seen.into_iter().filter(|_| is_live);
        let deadlines =
            starts.map(|(start_us, records)| v2::Deadline { start_us, idle_us, records }).collect();
        v2::OutboxFile { object: self.object, path: self.path, deadlines }
    }
}

impl Tap {
    fn upgrade(&self) -> v2::Tap {
        v2::Tap {
            spec: self.spec.clone(),
            from_us: self.from_us,
            until_us: self.until_us,
            declared_version: self.declared_version,
            changed_version: self.declared_version,
            given_up_us: self.given_up_us,
            recovered_from_us: 0,
            broken: self.broken,
            missing_from_us: None,
            retired: self.retired,
            feed: self.feed,
            incarnation: self.incarnation,
            fenced: self.fenced.clone(),
        }
    }
}

impl Shard {
    fn upgrade(&self) -> state::Shard {
        let Shard { owner, epoch, standby, moving_to, position_us, chain } = self.clone();
        let chain = chain.into_iter().map(Delta::upgrade).collect();
        state::Shard {
            owner,
            assigned_version: epoch,
            standby,
            moving_to,
            position: CaptureTime::from_micros(position_us),
            chain,
        }
    }
}

impl Delta {
    fn upgrade(self) -> state::Delta {
        let Delta { object, position_us, open_connections } = self;
        state::Delta { object, position: CaptureTime::from_micros(position_us), open_connections }
    }
}

impl Totals {
    fn upgrade(self) -> state::Totals {
        state::Totals {
            packets: self.packets,
            records: self.records,
            partial_records: self.partial_records,
            evicted_records: self.evicted_records,
            evicted_dormant: 0,
            late_records: self.late_records,
            worst_delay: Micros::from_micros(self.worst_delay_us),
            committed_bytes: self.committed_bytes,
        }
    }
}
