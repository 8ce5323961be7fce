//! What a seed decides: a cluster, its traffic, and what goes wrong when.

mod captures;
mod clocks;
mod families;
mod operations;
mod settings;
mod succession;
mod waiting;

pub use captures::{Capture, CaptureFault, CaptureWay};
pub use clocks::WrongClock;
use crosstap_cluster::settings::{Layout, Rules, Tuning};
use crosstap_protocol::admin::SettingsChange;
use crosstap_protocol::tap_buffer::DiskUse;
use crosstap_timing::{DEFAULT_BATCH, MILLISECOND, Micros, SECOND, SteadyTime};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::time::{RandomTimes, at};

/// Seeds from this one on add the operator's work and other settings to the faults.
pub const FIRST_OPERATIONS_SEED: u64 = 1_000_000;
/// Seeds from this one on keep taps silent for long.
pub const FIRST_WAITING_SEED: u64 = 2_000_000;
/// Seeds from this one on give one host a wrong clock.
pub const FIRST_CLOCKS_SEED: u64 = 3_000_000;
/// Seeds from this one on add silent connections and changes of settings.
pub const FIRST_SETTINGS_SEED: u64 = 4_000_000;
/// Seeds from this one on keep taps silent for long, with the default settings.
pub const FIRST_DEFAULTS_SEED: u64 = 5_000_000;
/// Seeds from this one on have faults in quick succession, and slow disks and processors by degrees.
pub const FIRST_SUCCESSION_SEED: u64 = 6_000_000;
/// Seeds from this one on have faults of the taps' rings and pipes.
pub const FIRST_CAPTURES_SEED: u64 = 7_000_000;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub nodes: usize,
    pub sites: usize,
    pub taps: usize,
    pub layout: Layout,
    /// Those that the cluster starts with.
    pub rules: Rules,
    pub tuning: Tuning,
    pub profile: String,
    /// Whether the taps follow the clock, or read recorded traffic.
    pub live: bool,
    /// How old the traffic is, if live taps replay it at its own pace.
    pub replay_age: Micros,
    /// One that reads recorded traffic although the others are live, and so is turned away.
    pub recorded_tap: Option<usize>,
    pub live_buffer_bytes: u64,
    /// What live taps use their disks for.
    pub tap_disk: DiskUse,
    /// Whether memory is too short for the traffic.
    pub cramped: bool,
    /// How busy an even share of the shards keeps a node's workers.
    pub busy_percent: u64,
    /// Faults that overlap may delay records past their deadline, but never make one wrong.
    pub storm: bool,
    pub faults: Vec<Fault>,
    /// Whether no node may be fenced.
    pub spares_nodes: bool,
    /// Each with the time at which the operator asks for it.
    pub changes: Vec<(SteadyTime, SettingsChange)>,
    /// Whether taps may be added, retired or cut short.
    pub taps_change: bool,
    pub wrong_clock: Option<WrongClock>,
    /// By tap. Without one, it has a sound ring or ready batches.
    pub captures: Vec<Capture>,
    /// Whether TCP sends again what a short cut drops of a store. If not, the link is dead from then on and its sender
    /// is not told, as when a firewall has lost its state.
    pub stores_outlast_cuts: bool,
    pub copies: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at: SteadyTime,
    pub duration: Micros,
    pub kind: Kind,
    /// `None` is whichever node leads at the time.
    pub node: Option<usize>,
    pub tap: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    Pause,
    Isolate,
    /// The node can send, but nothing reaches it.
    OneWay,
    CutFromTaps,
    CutFromOneTap,
    SlowDisk,
    /// Each takes this long, and the node hears of new entries of the log only that often.
    SlowSyncs(Micros),
    /// Each takes this long, one after the other.
    SlowReads(Micros),
    SlowProcessor {
        /// With an even share of the shards.
        busy_percent: u64,
    },
    /// Paused over and over, each time for this long.
    Stutter(Micros),
    FullDisk,
    EmptyDisk,
    RolledBackDisk,
    DamagedDisk,
    CutSite,
    /// Between the node's site and one other.
    CutLink,
    /// No tap reaches any node.
    CutTapsOff,
    PowerCut,
    SinkOutage,
    /// Three seconds late, from then on.
    TapLate,
    /// Eight seconds late at a stroke, from then on.
    TapVeryLate,
    TapStall,
    TapRestart,
    /// A second agent starts while the first still runs.
    TapUsurped,
    TapAndNodeDie,
    TapLosesPackets,
    Join,
    Drain,
    /// Declared, but no agent ever starts.
    TapAbsent,
    /// Not declared until the fault begins.
    TapAdded,
    /// Retired while it runs, and added again when the fault ends.
    TapRetired,
    TapDies,
    AllTapsDie,
    /// Its input is cut short. An agent with the whole input starts when the fault ends.
    TapBreaks,
    /// Its input is cut short, and the agent dies a moment after saying so.
    TapEndsAndDies,
    /// Its links carry half of what it captures.
    TapNarrow,
    /// The disks of a shard's owner and standby, at once.
    BothCopiesLost,
}

impl Kind {
    /// What the first family of seeds draws from. Some stand more than once, to be drawn more often.
    const DRAWN: &[Kind] = {
        use Kind::*;
        &[
            Kill,
            Kill,
            Kill,
            Pause,
            Pause,
            Isolate,
            OneWay,
            CutFromTaps,
            CutFromOneTap,
            SlowDisk,
            FullDisk,
            EmptyDisk,
            RolledBackDisk,
            DamagedDisk,
            CutSite,
            PowerCut,
            SinkOutage,
            TapLate,
            TapVeryLate,
            TapStall,
            TapRestart,
            TapUsurped,
            TapAndNodeDie,
            TapLosesPackets,
            Join,
            Drain,
        ]
    };

    /// Whether a live tap misses something, however long the cluster waits.
    pub fn can_make_a_gap(self) -> bool {
        use Kind::*;
        matches!(self, TapRestart | TapUsurped | TapAndNodeDie | TapLosesPackets)
    }

    /// Whether nothing can reach the sink while it lasts.
    pub fn stops_export(self) -> bool {
        matches!(self, Kind::PowerCut | Kind::SinkOutage)
    }

    fn spares_nodes(self) -> bool {
        use Kind::*;
        matches!(
            self,
            SinkOutage | CutTapsOff | TapLate | TapVeryLate | TapStall | TapNarrow | TapRestart | TapDies
        )
    }

    fn loses_a_disk(self) -> bool {
        matches!(self, Kind::EmptyDisk | Kind::RolledBackDisk | Kind::DamagedDisk)
    }
}

impl Scenario {
    fn ordinary(seed: u64) -> Scenario {
        let rng = &mut StdRng::seed_from_u64(seed);
        let nodes = *[1, 3, 3, 3, 4, 5, 6, 7].choose(rng).expect("there are sizes");
        let taps = rng.random_range(3..=6);
        let (storm, cramped) = (nodes == 1 || rng.random_bool(0.5), rng.random_bool(0.1));
        let preset = if rng.random_bool(0.2) { "nat" } else { "carrier,packets=20,data=30%" };
        let mut scenario = Scenario {
            sites: if nodes >= 3 && rng.random_bool(0.7) { 3 } else { 1 },
            profile: format!("{preset},seed={seed},taps={taps},pps=150,duration=80s"),
            live: rng.random_bool(0.85),
            cramped,
            storm,
            ..Scenario::calm(seed, nodes, taps, rng.random_range(4..=16))
        };
        scenario.tuning.workers = rng.random_range(1..=3);
        if cramped {
            let memory_bytes: u64 = rng.random_range(40_000..200_000);
            scenario.tuning.usable_bytes = memory_bytes - memory_bytes / 3;
        }
        let mut start = rng.random_instant(at(8)..at(25));
        while start < at(75) {
            let kind = *Kind::DRAWN.choose(rng).expect("there are kinds");
            let duration = match rng.random_range(0..4) {
                0 => rng.random_duration(50 * MILLISECOND..SECOND),
                1 => rng.random_duration(SECOND..4 * SECOND),
                _ => rng.random_duration(4 * SECOND..if storm { 12 * SECOND } else { 30 * SECOND }),
            };
            let fault = Fault {
                at: start,
                duration,
                kind,
                node: rng.random_bool(0.6).then(|| rng.random_range(0..nodes)),
                tap: rng.random_range(0..taps),
            };
            if scenario.allows(kind) {
                scenario.faults.push(fault);
                start += if storm {
                    rng.random_duration(Micros::ZERO..8 * SECOND)
                } else {
                    duration + rng.random_duration(12 * SECOND..30 * SECOND)
                };
            }
        }
        scenario
    }

    pub fn is_live(&self, tap: usize) -> bool {
        self.live && self.recorded_tap != Some(tap)
    }

    pub fn has_fault(&self, tap: usize, kind: Kind) -> bool {
        self.faults.iter().any(|fault| (fault.tap, fault.kind) == (tap, kind))
    }

    /// Whether a tap may be left without an agent before its input has been delivered.
    pub fn kills_for_good(&self, tap: usize) -> bool {
        self.faults.iter().any(|fault| fault.kind == Kind::AllTapsDie)
            || self.recorded_tap == Some(tap)
            || [Kind::TapAbsent, Kind::TapDies, Kind::TapEndsAndDies]
                .iter()
                .any(|&kind| self.has_fault(tap, kind))
    }

    /// A large cluster in seven sites at light load, whose leader is killed.
    pub fn large(nodes: usize, taps: usize) -> Scenario {
        let kill = Fault { at: at(14), duration: 8 * SECOND, kind: Kind::Kill, node: None, tap: 0 };
        Scenario {
            sites: 7,
            profile: format!("carrier,packets=20,data=30%,taps={taps},pps=20k,duration=25s"),
            faults: vec![kill],
            ..Scenario::calm(0, nodes, taps, 1024)
        }
    }

    pub(crate) fn calm(seed: u64, nodes: usize, taps: usize, shards: u16) -> Scenario {
        Scenario {
            seed,
            nodes,
            sites: 1,
            taps,
            layout: Layout { shards, step: DEFAULT_BATCH },
            rules: Rules {
                idle_timeout: 18 * SECOND,
                resume_window: 600 * SECOND,
                max_skew: 250 * MILLISECOND,
            },
            tuning: Tuning {
                max_lag: 30 * SECOND,
                commit_interval: 2 * SECOND,
                failure_timeout: 1500 * MILLISECOND,
                workers: 1,
                memory_bytes: 1 << 30,
                usable_bytes: 936 << 20,
                outbox_bytes: 200_000,
            },
            profile: String::new(),
            live: true,
            replay_age: Micros::ZERO,
            recorded_tap: None,
            live_buffer_bytes: 1 << 30,
            tap_disk: DiskUse { waits: true, keeps: false },
            cramped: false,
            busy_percent: 0,
            storm: false,
            faults: Vec::new(),
            spares_nodes: false,
            changes: Vec::new(),
            taps_change: seed >= FIRST_OPERATIONS_SEED,
            wrong_clock: None,
            captures: Vec::new(),
            stores_outlast_cuts: false,
            copies: 2,
        }
    }

    pub fn voters(&self) -> usize {
        match self.nodes {
            0..3 => 1,
            3..7 => 3,
            _ => 5,
        }
    }

    /// Leaves out what is outside the promises: both copies lost, or a cluster without a majority for good.
    fn allows(&self, kind: Kind) -> bool {
        let earlier = |test: fn(Kind) -> bool| self.faults.iter().any(|fault| test(fault.kind));
        match kind {
            _ if kind.loses_a_disk() => self.nodes > 1 && !earlier(Kind::loses_a_disk),
            Kind::CutSite => self.sites > 1,
            Kind::Join => self.nodes > 1 && !earlier(|kind| kind == Kind::Join),
            Kind::Drain => self.nodes > self.voters() && !earlier(|kind| kind == Kind::Drain),
            Kind::TapLate | Kind::TapVeryLate => {
                !earlier(|kind| matches!(kind, Kind::TapLate | Kind::TapVeryLate))
            }
            _ => true,
        }
    }
}
