//! The lab captures: real Linux TCP over emulated routes, with the truth from the kernels and the links.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use crosstap_record::{Direction, Handshake, PartialScope, Record};

use crate::table::{self, Row};
use crate::{Feed, Records};

/// Longer than any silence in the lab captures, so that each connection is one record.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// One folder of captures with its `truth.csv`.
pub struct Scenario {
    pub name: String,
    pub files: Vec<PathBuf>,
    pub connections: Vec<Truth>,
}

#[derive(Clone, Debug)]
pub struct Truth {
    pub id: Identity,
    pub established: bool,
    pub min_rtt_us: Option<u32>,
    /// The kernel's smoothed RTT, averaged over the time with data in flight. Only long uploads have it.
    pub mean_rtt_us: Option<u32>,
    /// The longest round trip that the packets show. Only the gate works it out.
    pub max_rtt_us: Option<u32>,
    /// Client to server, then back.
    pub ways: [Way; 2],
}

/// The client, the server and the client's initial sequence number.
pub type Identity = (SocketAddr, SocketAddr, Option<u32>);

#[derive(Clone, Debug)]
pub struct Way {
    /// Without the `tap-` of the file names.
    pub taps: BTreeSet<String>,
    pub counts: Counts<u64>,
}

/// The columns that the truth has a value for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts<T> {
    pub packets: T,
    pub bytes: T,
    pub retransmissions: T,
    /// Its truth is the retransmissions less the losses.
    pub spurious: T,
    pub reordered: T,
    pub unclassified: T,
    pub gap_bytes: T,
    pub lost_before: T,
    pub lost_between: T,
    pub lost_after: T,
    pub zero_windows: T,
}

/// The names of [`Counts`], in their order.
const COUNTS: [&str; 11] = [
    "packets",
    "bytes",
    "retransmissions",
    "spurious_retransmissions",
    "reordered",
    "unclassified",
    "gap_bytes",
    "lost_before_tap",
    "lost_between_taps",
    "lost_after_tap",
    "zero_windows",
];

/// One count of one connection.
#[derive(Clone, Copy)]
pub struct Verdict {
    pub id: Identity,
    /// The direction, and the count.
    pub column: [&'static str; 2],
    pub truth: u64,
    pub reported: Option<u64>,
}

/// One column, summed over connections and directions. A null counts as zero, but a null `reordered`,
/// `spurious_retransmissions` or `lost_after_tap` is left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measure {
    pub truth: u64,
    pub reported: u64,
    /// The sum of the absolute errors, so that errors of opposite sign do not cancel.
    pub error: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Score {
    pub connections: usize,
    pub records: usize,
    /// Connections with exactly one record, which reports can use.
    pub matched: usize,
    pub wrong_taps: usize,
    pub wrong_handshakes: usize,
    pub counts: Counts<Measure>,
    /// Directions that a tap saw and whose `reordered` is null, which `counts` leaves out.
    pub null_reordered: usize,
    pub established: usize,
    /// Established connections whose `rtt_min_us` is within 10% or 2 ms of the kernel's.
    pub rtt_close: usize,
    /// `rtt_mean_us`, of the connections that have a truth for it.
    pub mean_rtt_us: Measure,
    /// Established connections whose `rtt_mean_us` is that close to its truth or, without one, to the kernel's minimum.
    pub mean_rtt_close: usize,
    /// `rtt_max_us`, of the connections that have a reference for it.
    pub max_rtt_us: Measure,
}

impl Scenario {
    pub fn all(lab: &Path) -> Result<Vec<Scenario>> {
        entries(lab)?.iter().filter(|path| path.is_dir()).map(|folder| Scenario::load(folder)).collect()
    }

    pub fn load(folder: &Path) -> Result<Scenario> {
        let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Scenario {
            name: name(folder),
            files: entries(folder)?.into_iter().filter(|path| name(path).starts_with("tap-")).collect(),
            connections: table::read(&folder.join("truth.csv"), Truth::parse)?,
        })
    }

    pub fn analyze(&self) -> Result<Records> {
        Records::from_files(&self.files, IDLE_TIMEOUT)
    }

    pub fn feeds(&self) -> Result<Vec<Feed>> {
        let taps = crate::records::open_files(&self.files)?.captured;
        taps.iter().flat_map(|tap| tap.paths().map(|path| Feed::read(&tap.name, path))).collect()
    }

    /// Each connection's record, if it has exactly one and reports can use that.
    fn matches<'r>(&self, records: &'r Records) -> impl Iterator<Item = (&Truth, Option<&'r Record>)> {
        let mut by_identity = HashMap::<Identity, Vec<&Record>>::new();
        for record in &records.all {
            by_identity.entry((record.client, record.server, record.client_isn)).or_default().push(record);
        }
        self.connections.iter().map(move |truth| match by_identity.get(&truth.id).map(Vec::as_slice) {
            Some(&[record]) if record.partial_scope() != Some(PartialScope::OwnTaps) => (truth, Some(record)),
            _ => (truth, None),
        })
    }

    /// Every count of each direction. None is reported where it is null, or has no usable record.
    pub fn verdicts(&self, records: &Records) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for (truth, record) in self.matches(records) {
            let directions = [("c2s", record.map(|r| &r.c2s)), ("s2c", record.map(|r| &r.s2c))];
            for (way, (name, direction)) in truth.ways.iter().zip(directions) {
                let pairs =
                    way.counts.each().into_iter().zip(direction.map(Counts::of).unwrap_or_default().each());
                verdicts.extend(pairs.zip(COUNTS).map(|((count, reported), column)| Verdict {
                    id: truth.id,
                    column: [name, column],
                    truth: count,
                    reported,
                }));
            }
        }
        verdicts
    }

    pub fn score(&self, records: &Records) -> Score {
        let mut score =
            Score { connections: self.connections.len(), records: records.all.len(), ..Score::default() };
        for (truth, record) in self.matches(records) {
            score.established += usize::from(truth.established);
            let Some(record) = record else { continue };
            score.matched += 1;
            let established = matches!(record.handshake, Handshake::Complete | Handshake::Inferred);
            score.wrong_handshakes += usize::from(established != truth.established);
            if let (Some(reported), Some(kernel)) = (record.rtt_min_us, truth.min_rtt_us) {
                score.rtt_close += usize::from(truth.established && is_close(reported, kernel));
            }
            if let Some(kernel) = truth.mean_rtt_us {
                score.mean_rtt_us.add(kernel.into(), record.rtt_mean_us.unwrap_or(0).into());
            }
            if let Some(peak_us) = truth.max_rtt_us {
                score.max_rtt_us.add(peak_us.into(), record.rtt_max_us.unwrap_or(0).into());
            }
            if let (Some(reported), Some(kernel)) =
                (record.rtt_mean_us, truth.mean_rtt_us.or(truth.min_rtt_us))
            {
                score.mean_rtt_close += usize::from(truth.established && is_close(reported, kernel));
            }
            for (way, direction) in truth.ways.iter().zip([&record.c2s, &record.s2c]) {
                let names =
                    direction.taps.iter().map(|&tap| records.tap_name(tap).trim_start_matches("tap-").into());
                score.wrong_taps += usize::from(way.taps != names.collect());
                // Where the record says that it cannot know, it is neither right nor wrong.
                let lost_after = direction.lost_after_tap.map_or(0, |_| way.counts.lost_after);
                let reordered = direction.reordered.map_or(0, |_| way.counts.reordered);
                let spurious = direction.spurious_retransmissions.map_or(0, |_| way.counts.spurious);
                score.null_reordered += usize::from(!way.taps.is_empty() && direction.reordered.is_none());
                let pairs = Counts { lost_after, reordered, spurious, ..way.counts }
                    .each()
                    .into_iter()
                    .zip(Counts::of(direction).each());
                for (measure, (truth, reported)) in score.counts.each_mut().into_iter().zip(pairs) {
                    measure.add(truth, reported.unwrap_or(0));
                }
            }
        }
        score
    }
}

pub fn is_close(rtt_us: u32, kernel_us: u32) -> bool {
    rtt_us.abs_diff(kernel_us) <= (kernel_us / 10).max(2_000)
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let listing = std::fs::read_dir(folder).with_context(|| folder.display().to_string())?;
    let mut paths = listing.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

impl Truth {
    fn parse(row: &Row) -> Result<Truth> {
        let (client, server) =
            (row.endpoint("client_ip", "client_port")?, row.endpoint("server_ip", "server_port")?);
        Ok(Truth {
            id: (client, server, row.optional("client_isn")?),
            established: row.get::<String>("handshake")? == "established",
            min_rtt_us: row.optional("c2s_min_rtt_us")?,
            mean_rtt_us: if row.has("c2s_mean_rtt_us") { row.optional("c2s_mean_rtt_us")? } else { None },
            max_rtt_us: None,
            ways: [Way::parse(row, "c2s")?, Way::parse(row, "s2c")?],
        })
    }
}

impl Way {
    fn parse(row: &Row, prefix: &str) -> Result<Way> {
        let taps: String = row.get(&format!("{prefix}_taps"))?;
        let taps: BTreeSet<_> = taps.split_terminator('+').map(String::from).collect();
        // Nothing can be said of a direction that no tap saw.
        let count =
            |column: &str| if taps.is_empty() { Ok(0) } else { row.get(&format!("{prefix}_{column}")) };
        let counts = Counts {
            packets: count("tap_packets")?,
            bytes: count("tap_bytes")?,
            retransmissions: count("tap_retrans")?,
            reordered: count("reordered_before_tap_seq")?,
            spurious: 0,
            unclassified: 0,
            gap_bytes: count("tap_missing_bytes")?,
            lost_before: count("dropped_before_tap_seq")?,
            lost_between: count("dropped_between_taps_seq")?,
            lost_after: count("dropped_after_tap_seq")?,
            zero_windows: count("zero_windows")?,
        };
        Ok(Way { taps, counts: counts.with_spurious_of(counts.retransmissions) })
    }
}

impl<T: Copy> Counts<T> {
    /// In the order of the fields.
    pub fn each(&self) -> [T; 11] {
        { *self }.each_mut().map(|count| *count)
    }

    fn each_mut(&mut self) -> [&mut T; 11] {
        let Counts {
            packets,
            bytes,
            retransmissions,
            spurious,
            reordered,
            unclassified,
            gap_bytes,
            lost_before,
            lost_between,
            lost_after,
            zero_windows,
        } = self;
        [
            packets,
            bytes,
            retransmissions,
            spurious,
            reordered,
            unclassified,
            gap_bytes,
            lost_before,
            lost_between,
            lost_after,
            zero_windows,
        ]
    }
}

impl Counts<u64> {
    /// Each loss needs one retransmission. The other `retransmissions` were spurious.
    pub(crate) fn with_spurious_of(self, retransmissions: u64) -> Counts<u64> {
        let lost = self.lost_before + self.lost_between + self.lost_after;
        Counts { spurious: retransmissions.saturating_sub(lost), ..self }
    }
}

impl Counts<Option<u64>> {
    fn of(direction: &Direction) -> Self {
        let wide = |count: Option<u32>| count.map(u64::from);
        Counts {
            packets: Some(direction.packets),
            bytes: Some(direction.bytes),
            retransmissions: wide(direction.retransmissions),
            spurious: wide(direction.spurious_retransmissions),
            reordered: wide(direction.reordered),
            unclassified: wide(direction.unclassified),
            gap_bytes: direction.gap_bytes,
            lost_before: wide(direction.lost_before_tap),
            lost_between: wide(direction.lost_between_taps),
            lost_after: wide(direction.lost_after_tap),
            zero_windows: wide(direction.zero_windows),
        }
    }
}

impl Measure {
    pub fn add(&mut self, truth: u64, reported: u64) {
        self.truth += truth;
        self.reported += reported;
        self.error += truth.abs_diff(reported);
    }

    fn merge(&mut self, other: Measure) {
        self.truth += other.truth;
        self.reported += other.reported;
        self.error += other.error;
    }

    /// Whether the error is at most 6% or 12 segments.
    pub fn is_close(&self) -> bool {
        self.error <= 12 || self.error * 100 <= self.truth * 6
    }
}

impl Score {
    pub fn add(&mut self, other: &Score) {
        self.connections += other.connections;
        self.records += other.records;
        self.matched += other.matched;
        self.wrong_taps += other.wrong_taps;
        self.wrong_handshakes += other.wrong_handshakes;
        self.null_reordered += other.null_reordered;
        self.established += other.established;
        self.rtt_close += other.rtt_close;
        self.mean_rtt_close += other.mean_rtt_close;
        self.mean_rtt_us.merge(other.mean_rtt_us);
        self.max_rtt_us.merge(other.max_rtt_us);
        for (sum, measure) in self.counts.each_mut().into_iter().zip(other.counts.each()) {
            sum.merge(measure);
        }
    }

    /// The requirements that the records miss.
    pub fn faults(&self) -> Vec<&'static str> {
        let checks = [
            (self.matched == self.connections && self.records == self.connections, "connections"),
            (self.wrong_taps == 0, "taps"),
            (self.wrong_handshakes == 0, "handshakes"),
            (self.counts.bytes.error == 0, "bytes"),
            (self.counts.retransmissions.is_close(), "retransmissions"),
            (self.counts.reordered.is_close(), "reordered"),
            (self.rtt_close * 10 >= self.established * 9, "rtt_min_us"),
        ];
        checks.into_iter().filter(|(met, _)| !met).map(|(_, what)| what).collect()
    }
}
