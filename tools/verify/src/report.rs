//! The outcome of a check against the truth.

use std::fmt;
use std::ops::AddAssign;

use crosstap_record::{Handshake, Record};

/// How many faults of each kind are described.
const EXAMPLES: usize = 3;
const HANDSHAKES: usize = Handshake::ALL.len();

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Missing,
    Extra,
    Split,
    Roles,
    Counts,
    Chain,
    NotResumed,
    WronglyResumed,
}

/// Headers do not always tell whether a packet resumes a connection. So the last two faults fail a check only
/// if together they exceed one in so many connections.
const CONNECTIONS_PER_MISCOUNT: u64 = 1000;

const FAULTS: [&str; 8] = [
    "connections without a record",
    "records of no connection",
    "connections in several records, with neither a long silence nor partial marks to explain it",
    "connections with client and server swapped, though not marked as guessed",
    "connections with the wrong sightings, sighted bytes or taps",
    "records whose resumed_from names no first record with their roles and ISN",
    "later pieces without resumed_from, though within the resume window",
    "records that resume another connection than their own",
];

/// A column that the tracker infers. Differences are reported, and fail no check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Packets,
    Bytes,
    Retransmissions,
    /// The same column, against only the retransmissions that sequence numbers give away.
    EvidentRetransmissions,
    Reordered,
    Gaps,
    LostBeforeTap,
    LostBetweenTaps,
    LostAfterTap,
}

const MEASURES: [&str; 9] = [
    "packets",
    "bytes",
    "retransmissions",
    "  against evident",
    "reordered",
    "gaps",
    "lost_before_tap",
    "lost_between_taps",
    "lost_after_tap",
];

/// Sums over records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub records: u64,
    pub partial: u64,
    pub sightings: u64,
    pub sighted_bytes: u64,
}

/// How one column compares with the truth, over whole connections with the right sightings.
#[derive(Clone, Debug, Default)]
pub struct Agreement {
    pub truth: u64,
    pub reported: u64,
    /// The absolute error, summed over connections and directions.
    pub error: u64,
    /// The part of `truth` for which records have null. It is not in `error`.
    pub unknown: u64,
    /// The sightings and description of the smallest connection that differs.
    smallest: Option<(u64, String)>,
}

/// Everything except `all` covers only the sampled keys. `{:#}` adds an example of each inferred difference.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Every record read, sampled or not. Its sightings should equal the sum of the taps' `counted`.
    pub all: Totals,
    pub sampled: Totals,
    pub connections: u64,
    /// Records without `resumed_from`, which is how users count connections.
    pub counted: u64,
    /// Later pieces among those that could not have had it.
    pub forgotten: u64,
    /// And those that follow single tries of a handshake whose first tries were before the run's start.
    pub after_unseen_tries: u64,
    pub true_sightings: u64,
    pub true_sighted_bytes: u64,
    /// Connections that are one record with the right sightings, sighted bytes and taps.
    pub exact: u64,
    /// Connections whose several records add up to that, and are partial or lie a long silence apart.
    pub in_pieces: u64,
    /// Connections that differ or are absent, where a partial mark or a feed's gap allows it.
    pub excused: u64,
    /// Whole records by true, then reported, handshake.
    pub handshakes: [[u64; HANDSHAKES]; HANDSHAKES],
    /// Whole records with an `rtt_min_us`, and those within 10% or 2 ms of the path's.
    pub with_rtt: u64,
    pub rtt_close: u64,
    pub(crate) measures: [Agreement; MEASURES.len()],
    faults: [(u64, Vec<String>); FAULTS.len()],
}

impl Report {
    /// Whether every promise held. If so, and no feed had gaps, the records' totals equal the taps'.
    pub fn passed(&self) -> bool {
        self.faults[..Fault::NotResumed as usize].iter().all(|(count, _)| *count == 0)
            && self.miscounted() * CONNECTIONS_PER_MISCOUNT <= self.connections
            && (self.sampled.records > 0 || self.connections == 0)
    }

    /// Connections counted once too often, plus those counted once too seldom.
    pub fn miscounted(&self) -> u64 {
        self.faults(Fault::NotResumed) + self.faults(Fault::WronglyResumed)
    }

    pub fn faults(&self, fault: Fault) -> u64 {
        self.faults[fault as usize].0
    }

    pub fn agreement(&self, measure: Measure) -> &Agreement {
        &self.measures[measure as usize]
    }

    pub(crate) fn fault(&mut self, fault: Fault, describe: impl FnOnce() -> String) {
        let (count, examples) = &mut self.faults[fault as usize];
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(describe());
            examples.dedup();
        }
    }

    /// Joins the judgements of two sets of keys.
    pub(crate) fn merge(mut self, other: Report) -> Report {
        self.connections += other.connections;
        self.true_sightings += other.true_sightings;
        self.true_sighted_bytes += other.true_sighted_bytes;
        self.forgotten += other.forgotten;
        self.after_unseen_tries += other.after_unseen_tries;
        self.exact += other.exact;
        self.in_pieces += other.in_pieces;
        self.excused += other.excused;
        self.with_rtt += other.with_rtt;
        self.rtt_close += other.rtt_close;
        for (count, more) in
            self.handshakes.as_flattened_mut().iter_mut().zip(other.handshakes.as_flattened())
        {
            *count += more;
        }
        for (agreement, more) in self.measures.iter_mut().zip(other.measures) {
            agreement.truth += more.truth;
            agreement.reported += more.reported;
            agreement.error += more.error;
            agreement.unknown += more.unknown;
            agreement.smallest = agreement.smallest.take().into_iter().chain(more.smallest).min();
        }
        for ((count, examples), (more, more_examples)) in self.faults.iter_mut().zip(other.faults) {
            *count += more;
            examples.extend(more_examples);
            examples.truncate(EXAMPLES);
        }
        self
    }
}

impl Agreement {
    pub(crate) fn add(
        &mut self,
        truth: u64,
        reported: Option<u64>,
        size: u64,
        describe: impl FnOnce() -> String,
    ) {
        self.truth += truth;
        let Some(reported) = reported else {
            self.unknown += truth;
            return;
        };
        self.reported += reported;
        self.error += reported.abs_diff(truth);
        if reported != truth && self.smallest.as_ref().is_none_or(|(smallest, _)| size < *smallest) {
            self.smallest = Some((size, describe()));
        }
    }
}

impl Totals {
    pub(crate) fn of(record: &Record) -> Totals {
        Totals {
            records: 1,
            partial: (!record.partial_reasons.is_empty()).into(),
            sightings: record.c2s.sightings + record.s2c.sightings,
            sighted_bytes: record.c2s.sighted_bytes + record.s2c.sighted_bytes,
        }
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        self.records += other.records;
        self.partial += other.partial;
        self.sightings += other.sightings;
        self.sighted_bytes += other.sighted_bytes;
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals { records, partial, sightings, sighted_bytes } = self;
        write!(
            f,
            "{records} records ({partial} partial), {sightings} sightings, {sighted_bytes} sighted bytes"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "read     {}", self.all)?;
        if self.sampled != self.all {
            writeln!(f, "sampled  {}", self.sampled)?;
        }
        let Report { connections, true_sightings, true_sighted_bytes, exact, in_pieces, excused, .. } = self;
        writeln!(
            f,
            "truth    {connections} connections, {true_sightings} sightings, {true_sighted_bytes} sighted bytes"
        )?;
        writeln!(
            f,
            "         {exact} exact, {in_pieces} in pieces that add up, {excused} partial or in a gap"
        )?;
        writeln!(
            f,
            "counted  {} connections ({:+.3}%): {} pieces not known again, {} wrongly known, \
             {} after unseen tries, {} forgotten\n",
            self.counted,
            100.0 * (self.counted as f64 - *connections as f64) / (*connections).max(1) as f64,
            self.faults(Fault::NotResumed),
            self.faults(Fault::WronglyResumed),
            self.after_unseen_tries,
            self.forgotten,
        )?;

        writeln!(f, "{:<18}{:>16}{:>16}{:>12}{:>12}", "inferred", "true", "reported", "error", "null")?;
        for (name, Agreement { truth, reported, error, unknown, smallest }) in
            MEASURES.iter().zip(&self.measures)
        {
            writeln!(f, "{name:<18}{truth:>16}{reported:>16}{error:>12}{unknown:>12}")?;
            if let Some((_, example)) = smallest.as_ref().filter(|_| f.alternate()) {
                writeln!(f, "    {example}")?;
            }
        }
        writeln!(f, "rtt_min_us: {} of {} within 10% or 2 ms", self.rtt_close, self.with_rtt)?;
        let same: u64 = (0..HANDSHAKES).map(|kind| self.handshakes[kind][kind]).sum();
        write!(f, "handshake: {same} of {} agree", self.handshakes.as_flattened().iter().sum::<u64>())?;
        for (truth, row) in Handshake::ALL.iter().zip(&self.handshakes) {
            for (reported, count) in
                Handshake::ALL.iter().zip(row).filter(|&(kind, &n)| kind != truth && n > 0)
            {
                write!(f, "; {count} {} as {}", truth.as_str(), reported.as_str())?;
            }
        }
        writeln!(f, "\n")?;

        for (name, (count, examples)) in FAULTS.iter().zip(&self.faults).filter(|(_, (count, _))| *count > 0)
        {
            writeln!(f, "{count} {name}, such as:")?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        f.write_str(if self.passed() { "PASSED" } else { "FAILED" })
    }
}
