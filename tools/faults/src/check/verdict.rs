//! What the checks have found in a run, and how that is printed.

use std::collections::BTreeMap;
use std::fmt;

use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

use crate::evidence::Evidence;

pub const EXAMPLES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Check {
    /// Every tap's counters balance, and agree with its history and its traffic.
    Books,
    /// Every acknowledged packet is in exactly one record, and no other packet is in any.
    CountedOnce,
    /// Every connection has one record, and a file in the sink never changes.
    OneRecord,
    /// A record that is not partial equals the fault-free run's.
    WholeIsRight,
    /// A record whose time lacks some tap's packets is partial, and names the tap.
    GapIsMarked,
    /// Only a tap that was down or `max-lag` behind loses packets or is given up on, and only near its gap are records partial.
    PartialHasCause,
    /// Silent connections are known again through every fault, and a gap marks none for longer than `resume-window`.
    Resumption,
    /// A tap that stayed silent for longer than `max-lag` is given up on, and has packets refused.
    GiveUp,
    /// The spools of lost packets hold exactly those that were refused or dropped.
    Spool,
    /// Evictions happen only when memory is short, and show in the record and in `status`.
    Evictions,
    /// The totals in `status` are those of the sink, late records included.
    Status,
    /// Every record is in the sink on time.
    Deadline,
    /// The summaries add up to the records, and equal the fault-free run's where no tap had a gap.
    Summaries,
    /// Packets and connections are in a summary in the sink on time.
    SummaryDeadline,
    /// Every shard answers taps again soon after a node has failed.
    Failover,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub acknowledged_packets: u64,
    pub records: u64,
    pub partial_records: u64,
    /// From a record's last packet to the sink.
    #[serde(rename = "worst_delay_us")]
    pub worst_delay: Micros,
    /// From a packet to its summary in the sink.
    #[serde(rename = "worst_booking_delay_us")]
    pub worst_booking_delay: Micros,
    pub resumed_records: u64,
    /// Those with the reason `tap_behind`.
    pub behind_records: u64,
    /// As `status` counts them.
    pub late_records: u64,
    pub spooled_packets: u64,
    pub faults: Vec<Recovery>,
    /// For each check that failed: how often, and the first few cases.
    pub failures: BTreeMap<Check, (u64, Vec<String>)>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.failures.is_empty()
    }

    pub(crate) fn require(&mut self, holds: bool, check: Check, describe: impl FnOnce() -> String) {
        if !holds {
            let (count, examples) = self.failures.entry(check).or_default();
            *count += 1;
            examples.extend((examples.len() < EXAMPLES).then(describe));
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { acknowledged_packets, records, partial_records, .. } = self;
        write!(
            f,
            "{}: {acknowledged_packets} packets, {records} records, {partial_records} partial, {} resumed, worst delay {:.1} s, of a summary {:.1} s",
            if self.passed() { "passed" } else { "FAILED" },
            self.resumed_records,
            self.worst_delay.as_secs_f64(),
            self.worst_booking_delay.as_secs_f64()
        )?;
        if self.late_records + self.spooled_packets > 0 {
            write!(f, "\n  {} records late, {} packets spooled", self.late_records, self.spooled_packets)?;
        }
        if self.behind_records > 0 {
            write!(f, "\n  {} records are partial because a tap was behind", self.behind_records)?;
        }
        for Recovery { what, silence, worst_delay } in &self.faults {
            let (silence, delay) = (silence.as_secs_f64(), worst_delay.as_secs_f64());
            write!(f, "\n  {what}: no answers for {silence:.1} s, worst delay {delay:.1} s")?;
        }
        for (check, (count, examples)) in &self.failures {
            write!(f, "\n  {check:?} failed {count} times:\n    {}", examples.join("\n    "))?;
        }
        Ok(())
    }
}

/// How the cluster came through one fault.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub what: String,
    /// The longest that any shard left taps without an answer.
    #[serde(rename = "silence_us")]
    pub silence: Micros,
    /// Among the records that arrived between this fault and the next.
    #[serde(rename = "worst_delay_us")]
    pub worst_delay: Micros,
}

/// A time as seconds into the traffic.
pub fn into_run(evidence: &Evidence, time: CaptureTime) -> String {
    format!("{:.3} s", time.signed_since(evidence.profile.start()).as_secs_f64())
}
