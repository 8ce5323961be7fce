//! The tracker in one process, on capture files, spools or any other source of frames.
//!
//! Taps are read side by side, and sorted by the same code as in an agent, into rounds of bounded size. Each round is
//! analysed shard by shard on a pool of threads, by the same tracker as in a cluster. So the records are the same.

mod block;
mod budget;
mod destination;
mod engine;
mod exported;
mod inputs;
mod ordered;
mod portion;
mod queue;
mod round;
mod shard;
mod spools;
mod steps;
mod tap;
mod undecided;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{bail, ensure};
pub use crosstap_conntrack::{Rules, Schedule};
use crosstap_export::{Labels, PrefixGroups};
use crosstap_feed::ParseCounters;
use crosstap_packet::TapId;
use crosstap_record::{Nat, Record};
use crosstap_timing::{CaptureTime, SignedMicros};
pub use destination::RunSink;

use crate::budget::Budget;
pub use crate::inputs::open_taps;
pub use crate::tap::{Inlet, TapInput};

#[derive(Clone, Copy)]
pub struct AnalysisSettings {
    pub rules: Rules,
    /// How many threads to use: at least one.
    pub threads: usize,
    pub memory_bytes: usize,
}

/// How far a run has come.
#[derive(Clone, Copy, Debug)]
pub struct AnalysisProgress {
    pub frames: u64,
    pub records: u64,
    /// The capture time up to which all taps have been analysed.
    pub horizon: CaptureTime,
}

#[derive(Debug)]
pub struct AnalysisResult {
    /// Each tap's name and counters, by tap number.
    pub taps: Vec<(String, ParseCounters)>,
    /// The counters of all taps together.
    pub counters: ParseCounters,
    pub records: u64,
    /// The records that have the reason `unwatched`.
    pub unwatched: u64,
    /// The records that were closed early for want of memory.
    pub evicted: u64,
    /// The dormant connections that were forgotten for want of memory.
    pub evicted_dormant: u64,
    /// When each tap's feed was missing, between the first packet of any tap and the last.
    pub gaps: Vec<(TapId, Range<CaptureTime>)>,
    /// What could not be read. Everything else was counted.
    pub faults: Vec<anyhow::Error>,
    /// The run was told to stop before the end of its input.
    pub stopped: bool,
    /// What to declare for the NATs that the traffic shows. Only an export, which has the labels, looks for them.
    pub undeclared_nats: Vec<Nat>,
}

/// A run that is ready to start. It ends where the longest feed ends.
pub struct Analysis {
    taps: Vec<TapInput>,
    settings: AnalysisSettings,
    schedule: Schedule,
    progress: Box<dyn FnMut(AnalysisProgress) + Send>,
    stop: Arc<AtomicBool>,
}

impl Analysis {
    /// Numbers the taps in name order.
    pub fn new(mut taps: Vec<TapInput>, settings: AnalysisSettings) -> anyhow::Result<Analysis> {
        ensure!(taps.len() < TapId::MAX.into(), "{} taps are too many", taps.len());
        taps.sort_by(|a, b| a.name.cmp(&b.name));
        if let Some(pair) = taps.windows(2).find(|pair| pair[0].name == pair[1].name) {
            bail!("two taps are named {:?}", pair[0].name);
        }
        Ok(Analysis {
            taps,
            settings,
            schedule: settings.rules.into(),
            progress: Box::new(|_| ()),
            stop: Arc::default(),
        })
    }

    /// Replaces the settings' rules, to match a cluster whose timeouts were changed.
    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.schedule = schedule;
    }

    /// Calls `progress` after every round.
    pub fn on_progress(&mut self, progress: impl FnMut(AnalysisProgress) + Send + 'static) {
        self.progress = Box::new(progress);
    }

    /// Setting this flag ends the run early: what was read is counted, and open records are partial.
    pub fn stop_flag(&self) -> Arc<AtomicBool> {
        self.stop.clone()
    }

    /// Names for the records' tap numbers. Files have no site.
    pub fn labels(&self, groups: PrefixGroups) -> Labels {
        let mut labels =
            Labels::new(self.taps.iter().map(|tap| (tap.name.clone(), String::new())).collect(), groups);
        for (id, tap) in (0..).zip(&self.taps).filter(|(_, tap)| tap.clock_correction != SignedMicros::ZERO) {
            labels.set_clock_correction(id, tap.clock_correction);
        }
        labels
    }

    /// Gives every record to `consume`, in an order that depends on the input and the memory alone:
    /// in pages of up to 65,536 records, each sorted by `first_seen`.
    pub fn for_each(
        self,
        mut consume: impl FnMut(&Record) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<AnalysisResult> {
        let budget = Budget::divide(self.settings, &self.taps)?;
        ordered::run(self, &budget, &mut consume)
    }

    /// Writes records and summaries to a directory or S3 address that holds none yet.
    /// It blocks, so it must not be called on an async runtime's thread.
    pub fn export(self, address: &str, labels: Labels) -> anyhow::Result<AnalysisResult> {
        self.export_to(|| RunSink::claim(address), labels)
    }

    /// As [`export`](Self::export). It asks for the `destination` only once the settings have proved sound.
    pub fn export_to(
        self,
        destination: impl FnOnce() -> anyhow::Result<RunSink>,
        labels: Labels,
    ) -> anyhow::Result<AnalysisResult> {
        let budget = Budget::divide(self.settings, &self.taps)?;
        exported::run(self, &budget, destination()?, labels)
    }
}
