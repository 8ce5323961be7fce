//! The cluster as a node describes it. `status --json` prints [`Status`] as it stands, and its warnings.

use serde::{Deserialize, Serialize};

use crate::certificates::CertificateStatus;
use crate::ids::{ObjectId, ShardId};
use crate::messages::{Load, LongStep, SpoolState, TapCounters, Usage};
pub use crosstap_clocks::Offset;
use crosstap_timing::{CaptureTime, Micros, SECOND, SignedMicros};

/// The cluster as one node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The node that answered.
    pub node: String,
    pub leader: Option<String>,
    /// Whether that node has joined, there is a leader, and every shard has an owner that is up
    /// and can read it, and no live tap is refused because the cluster's time is in the future.
    pub ready: bool,
    /// Whether every tap has ended and every record has reached the sink.
    pub finished: bool,
    pub shards: u16,
    pub settings: SettingsStatus,
    /// All capture time before this is committed by every shard.
    #[serde(rename = "committed_us")]
    pub committed: CaptureTime,
    /// How far the cluster has committed into the future, by the clocks of its nodes and taps.
    #[serde(rename = "time_ahead_us")]
    pub time_ahead: Option<Micros>,
    /// Its late records and worst delay include the overdue ones.
    pub totals: Totals,
    /// Records that are past their deadline, and still in the outbox.
    pub overdue_records: u64,
    pub outbox_files: usize,
    pub outbox_bytes: u64,
    /// Objects with fewer copies than they should have. A copy counts once its running holder has confirmed it.
    pub pieces_short_of_copies: usize,
    /// Shards of whose state no copy can be read, each with the version at which it was assigned. Their holders
    /// are down, or say so themselves.
    pub unreadable_shards: Vec<(ShardId, u64)>,
    pub unreadable_files: Vec<ObjectId>,
    /// They leave `ready` as it is, so that a release with the fix can be rolled out node by node.
    pub stopped_shards: Vec<StoppedShard>,
    /// So many of the highest shards are paused for overload.
    pub paused_shards: u16,
    /// The capture time from which some have been, if any are.
    #[serde(rename = "paused_since_us")]
    pub paused_since: Option<CaptureTime>,
    pub nodes: Vec<NodeStatus>,
    pub taps: Vec<TapStatus>,
    /// How many shards their owners cannot load, although a running node may have their state.
    pub unfetched_shards: usize,
    /// Whether any one node may be restarted now, also on an empty disk, with no record lost or late.
    pub may_restart: bool,
    /// Why not.
    pub restart_obstacle: Option<String>,
    pub outcomes: Outcomes,
    /// Where the node that answered reaches the cluster's sink, once the cluster state says so.
    pub sink: Option<String>,
    /// Why that node publishes nothing, if it is not for an outage.
    pub sink_obstacle: Option<String>,
    /// Those of the node that answered and of its callers. The node's logic knows none, so its driver adds them.
    pub certificates: Vec<CertificateStatus>,
    pub abandoned: Abandoned,
}

/// What operators have given up. The [`Totals`] include its packets and records, which will never reach the sink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// Those that were open in a shard.
    pub connections: u64,
    /// Files of records or summaries.
    pub files: u64,
}

/// The latest values of the settings that `admin set` changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsStatus {
    #[serde(rename = "idle_timeout_us")]
    pub idle_timeout: Micros,
    #[serde(rename = "resume_window_us")]
    pub resume_window: Micros,
    /// The capture time from which those two hold. Zero if they always have.
    #[serde(rename = "from_us")]
    pub from: CaptureTime,
    #[serde(rename = "max_lag_us")]
    pub max_lag: Micros,
    /// Whether `max_lag` is from the configuration file of the node that answered.
    pub max_lag_from_file: bool,
    pub copies: u8,
}

impl Status {
    /// Whether the node that answered is the leader.
    pub fn is_leaders_view(&self) -> bool {
        self.leader.as_ref() == Some(&self.node)
    }

    /// What shows that data is being lost or delayed now, although the cluster may be ready.
    pub fn harms(&self) -> Vec<String> {
        let Outcomes {
            taps_losing_packets,
            taps_with_new_gaps,
            is_evicting,
            commits_trail,
            outbox_wait,
            oldest_debt,
        } = self.outcomes;
        let counts = nonzero([
            (self.stopped_shards.len() as u64, "shards stopped by a panic or a hang"),
            (self.paused_shards.into(), "shards paused for overload"),
            (
                self.time_ahead.unwrap_or(Micros::ZERO) / SECOND,
                "seconds by which the cluster's time is ahead",
            ),
            (self.overdue_records, "records overdue in the outbox"),
            (self.count_taps(|tap| tap.state == TapState::Missing), "taps missing"),
            (taps_losing_packets as u64, "taps whose packets are refused or dropped"),
            (taps_with_new_gaps as u64, "live taps with new gaps"),
            (commits_trail.unwrap_or(Micros::ZERO) / SECOND, "seconds by which commits trail"),
            (oldest_debt.unwrap_or(Micros::ZERO) / SECOND, "seconds for which a tap has owed packets"),
            (
                outbox_wait.unwrap_or(Micros::ZERO) / SECOND,
                "seconds for which a file has waited for the sink",
            ),
            (self.unreadable_files.len() as u64, "unpublished files that cannot be read"),
            (self.count_taps(|tap| tap.all_refused), "taps with all packets refused"),
            (
                self.count_taps(TapStatus::needs_tunnel_ends),
                "live taps that skip a tenth of their frames for unnamed tunnels",
            ),
        ]);
        is_evicting
            .then(|| "connections are being evicted for want of memory".into())
            .into_iter()
            .chain(counts)
            .chain(
                self.sink_obstacle.iter().map(|why| format!("node {} publishes nothing: {why}", self.node)),
            )
            .collect()
    }

    /// The [`harms`](Self::harms), and what may soon lead to some.
    pub fn warnings(&self) -> Vec<String> {
        let expiring = self.certificates.iter().filter(|used| used.needs_renewal()).count() as u64;
        let risks = nonzero([
            (self.count_taps(TapStatus::has_full_spool), "taps with a full spool"),
            (
                self.nodes.iter().filter(|node| node.disk_fault.is_some()).count() as u64,
                "nodes whose disk is full or failing",
            ),
            (expiring, "certificates that need renewal"),
        ]);
        [self.harms(), risks].concat()
    }

    /// What `status --json` prints.
    pub fn with_warnings(&self) -> impl Serialize {
        #[derive(Serialize)]
        struct WithWarnings<'a> {
            #[serde(flatten)]
            status: &'a Status,
            warnings: Vec<String>,
        }
        let copies = nonzero([
            (self.unreadable_shards.len() as u64, "shards stopped for want of a readable copy"),
            (self.pieces_short_of_copies as u64, "pieces short of copies"),
        ]);
        WithWarnings { status: self, warnings: [self.warnings(), copies].concat() }
    }

    fn count_taps(&self, is_chosen: fn(&TapStatus) -> bool) -> u64 {
        self.taps.iter().filter(|tap| tap.state != TapState::Retired && is_chosen(tap)).count() as u64
    }

    /// All that can hold a subscriber's address.
    pub fn texts_with_addresses(&mut self) -> impl Iterator<Item = &mut String> {
        let keys = self.nodes.iter_mut().filter_map(|node| Some(&mut node.long_step.as_mut()?.key));
        keys.chain(self.stopped_shards.iter_mut().map(|shard| &mut shard.reason))
    }

    pub fn leading_node(&self) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| self.leader.as_ref() == Some(&node.name))
    }
}

fn nonzero<const N: usize>(counts: [(u64, &str); N]) -> Vec<String> {
    counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{what}: {count}")).collect()
}

/// What has become of the data in the last seconds, whatever the cause. The default is a sound cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes {
    pub taps_losing_packets: usize,
    pub taps_with_new_gaps: usize,
    pub is_evicting: bool,
    /// How far commits are behind, if that is too far.
    #[serde(rename = "commits_trail_us")]
    pub commits_trail: Option<Micros>,
    /// How long the oldest file has been in the outbox, if that is too long.
    #[serde(rename = "outbox_wait_us")]
    pub outbox_wait: Option<Micros>,
    /// The age of the oldest time that the shards have passed without a tap's packets and still await, if that is too old.
    #[serde(rename = "oldest_debt_us")]
    pub oldest_debt: Option<Micros>,
}

/// A shard that refuses all packets, because its analysis panicked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoppedShard {
    pub shard: ShardId,
    #[serde(rename = "epoch")]
    pub assigned_version: u64,
    #[serde(rename = "since_us")]
    pub since: CaptureTime,
    pub reason: String,
    /// Whether its open connections are held back too.
    pub frozen: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub site: String,
    pub address: String,
    pub voter: bool,
    /// Whether the cluster counts on it. With no leader to decide that, whether it is also heard from.
    pub up: bool,
    pub standing: Membership,
    /// Whether a draining node holds nothing that the others lack.
    pub drained: bool,
    pub shards: usize,
    /// Known to voters for every running node, and to other nodes for themselves.
    pub load: Option<Load>,
    /// Known like `load`.
    pub usage: Option<Usage>,
    /// How much it is rated to carry, beside a typical node.
    pub capacity_percent: u8,
    /// How far its clock is ahead of most others, if that is beyond `max-skew` either way. Known like `load`.
    #[serde(rename = "clock_error_us")]
    pub clock_error: Option<SignedMicros>,
    /// Known like `load`.
    pub long_step: Option<LongStep>,
    /// Whether it may be given shards. It is admitted once every live tap has reached it.
    pub admitted: bool,
    /// Until then, those that it does not hear. Known like `load`.
    pub awaited_taps: Vec<String>,
    /// What is wrong with its disk. Known like `load`.
    pub disk_fault: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TapStatus {
    pub name: String,
    pub site: String,
    pub state: TapState,
    /// The id of its current or latest feed.
    pub feed: Option<u64>,
    #[serde(rename = "watermark_us")]
    pub watermark: Option<CaptureTime>,
    /// How far its watermark is behind that of the other running taps.
    #[serde(rename = "lag_us")]
    pub lag: Option<Micros>,
    /// The cluster has gone on without the tap up to here.
    #[serde(rename = "waived_us")]
    pub waived: Option<CaptureTime>,
    /// The capture time in which any shard lacks some of its packets.
    #[serde(rename = "gap_us")]
    pub gap: Micros,
    /// As of the agent's last heartbeat. They start from zero with each agent.
    pub books: Option<TapCounters>,
    pub spool: Option<SpoolState>,
    /// Whether for some seconds all its packets have been refused or dropped.
    pub all_refused: bool,
    /// Whether its agent runs, and a source that was busy shows no frame.
    #[serde(default)]
    pub dark: bool,
    /// How far its clock is ahead of those that agree, if it shares enough traffic with them.
    #[serde(default)]
    pub clock_offset: Option<Offset>,
    /// What its agent takes off its stamps, or is slewing towards. Only a capturing one has it.
    #[serde(default, rename = "clock_correction_us")]
    pub clock_correction: Option<SignedMicros>,
    /// If it is retired, the capture time at which its service ended.
    #[serde(default, rename = "retired_at_us")]
    pub retired_at: Option<CaptureTime>,
}

impl TapStatus {
    /// Its clock's offset, if that is surely not zero.
    pub fn wrong_clock(&self) -> Option<Offset> {
        self.clock_offset.filter(|offset| offset.ahead.unsigned_abs() > offset.error.unwrap_or_default())
    }

    pub fn needs_tunnel_ends(&self) -> bool {
        self.state == TapState::Live && self.books.as_ref().is_some_and(|books| books.needs_tunnel_ends)
    }

    pub fn has_full_spool(&self) -> bool {
        self.state != TapState::Retired && self.spool.is_some_and(|spool| spool.full)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TapState {
    /// Declared, but no agent has registered for it.
    Awaited,
    Live,
    /// Reading recorded traffic.
    File,
    /// Its agent has gone quiet, and the cluster is waiting for it.
    Silent,
    /// The cluster is going on without it, or its mirror is dark, and records are partial.
    Missing,
    Finished,
    Retired,
}

impl TapState {
    pub fn as_str(self) -> &'static str {
        match self {
            TapState::Awaited => "awaited",
            TapState::Live => "live",
            TapState::File => "file",
            TapState::Silent => "silent",
            TapState::Missing => "missing",
            TapState::Finished => "finished",
            TapState::Retired => "retired",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    Active,
    Draining,
    Retired,
}

/// Sums over all commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub packets: u64,
    pub records: u64,
    pub partial_records: u64,
    pub evicted_records: u64,
    /// Dormant connections that were forgotten before `resume-window` was over, for want of memory.
    pub evicted_dormant: u64,
    /// Records of live taps that reached the sink after their deadline.
    pub late_records: u64,
    /// The longest that a record of live taps took from its last packet to the sink.
    #[serde(rename = "worst_delay_us")]
    pub worst_delay: Micros,
    /// Deltas and files, one copy of each.
    pub committed_bytes: u64,
}

impl Totals {
    pub fn add(&mut self, other: &Totals) {
        self.packets += other.packets;
        self.records += other.records;
        self.partial_records += other.partial_records;
        self.evicted_records += other.evicted_records;
        self.evicted_dormant += other.evicted_dormant;
        self.late_records += other.late_records;
        self.worst_delay = self.worst_delay.max(other.worst_delay);
        self.committed_bytes += other.committed_bytes;
    }
}
