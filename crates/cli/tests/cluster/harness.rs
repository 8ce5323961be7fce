//! Runs the binary, and reads what it left in a sink.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crosstap_config::{Config, TapEntry};
use crosstap_export::Labels;
use crosstap_local::{Launch, LocalCluster, Process};
use crosstap_record::Record;
use crosstap_sink::Sink;
use crosstap_timing::CaptureTime;
use rustix::process::Signal;
use tempfile::{NamedTempFile, TempDir};

/// Only a hang takes this long.
pub const LIMIT: Duration = Duration::from_secs(90);

/// `CROSSTAP_PROGRAM` names another build to test, such as an earlier release.
fn program() -> PathBuf {
    std::env::var_os("CROSSTAP_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_crosstap").into()).into()
}

/// The binary with the given words as arguments.
pub fn crosstap(words: &str) -> Command {
    let mut command = Command::new(program());
    command.args(words.split_whitespace()).stdin(Stdio::null());
    command
}

/// A running command, which is killed if the test fails first.
pub struct Job {
    pub process: Process,
    _log: NamedTempFile,
}

impl Job {
    pub fn start(command: &mut Command) -> Job {
        let (log, name) = (NamedTempFile::new().unwrap(), format!("{command:?}"));
        Job { process: Process::spawn_once("command", &name, command, log.path().into()).unwrap(), _log: log }
    }

    pub fn is_running(&mut self) -> bool {
        self.process.is_running()
    }

    pub fn has_printed(&self, text: &str) -> bool {
        self.process.output().contains(text)
    }

    pub fn terminate(&mut self) {
        self.process.signal(Signal::TERM).unwrap();
    }

    /// Waits for a clean exit, and returns all that was printed.
    #[track_caller]
    pub fn succeeds(self) -> String {
        let (success, text) = self.end();
        assert!(success, "{text}");
        text
    }

    #[track_caller]
    pub fn fails(self) -> String {
        let (success, text) = self.end();
        assert!(!success, "{text}");
        text
    }

    #[track_caller]
    fn end(mut self) -> (bool, String) {
        let (status, text) = (self.process.wait(LIMIT), self.process.output());
        let status = status.unwrap_or_else(|error| panic!("{error}\nIt printed:\n{text}"));
        (status.is_some_and(|status| status.success()), text)
    }
}

#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    Job::start(command).succeeds()
}

#[track_caller]
pub fn fail_with(command: &mut Command, expected: &str) -> String {
    let text = Job::start(command).fails();
    assert!(text.contains(expected), "no {expected:?} in:\n{text}");
    text
}

/// Compiles a C file beside this one into `folder`, for `LD_PRELOAD`.
pub fn library(folder: &Path, name: &str) -> PathBuf {
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = folder.join(format!("{name}.so"));
    succeed(Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library));
    library
}

/// A cluster in a directory of its own. A failing test prints the nodes' logs.
pub struct Rig {
    pub cluster: LocalCluster,
    pub dir: TempDir,
}

impl Rig {
    /// Its batches and commits are short, to suit a short idle timeout.
    pub fn start(nodes: usize, taps: &[impl ToString], idle_timeout: Duration) -> Rig {
        let [batch, commit_interval] = [250, 500].map(Duration::from_millis);
        Rig::with_settings(nodes, taps, Config { batch, idle_timeout, commit_interval, ..Config::default() })
    }

    pub fn with_settings(nodes: usize, taps: &[impl ToString], settings: Config) -> Rig {
        let taps = taps.iter().map(|name| TapEntry { name: name.to_string(), site: "lab".into() }).collect();
        let settings = Config { shards: 24, taps, ..settings };
        let launch = Launch { memory_bytes: Some(512 << 20), workers: Some(2), ..Launch::new(program()) };
        let dir = TempDir::new().unwrap();
        Rig {
            cluster: LocalCluster::create(&dir.path().join("cluster"), nodes, settings, &launch).unwrap(),
            dir,
        }
    }

    /// A command that talks to this cluster, and runs in its scratch directory.
    pub fn command(&self, words: &str) -> Command {
        let mut command = crosstap(words);
        command.arg("--config").arg(self.cluster.config_path()).current_dir(&self.dir);
        command
    }

    pub fn library(&self, name: &str) -> PathBuf {
        library(self.dir.path(), name)
    }

    pub fn sink(&self) -> PathBuf {
        self.cluster.config.sink.clone().into()
    }

    /// Waits until the sink holds records of `packets` packets.
    pub fn wait_for_export(&mut self, packets: u64) -> Vec<Record> {
        let (began, sink) = (Instant::now(), self.sink());
        loop {
            let records = read(&sink, &mut Labels::default());
            if sightings(&records) >= packets {
                return records;
            }
            assert!(
                began.elapsed() < LIMIT,
                "only {} of {packets} packets were exported",
                sightings(&records)
            );
            self.cluster.check_nodes().unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for node in self.cluster.nodes.iter().filter(|_| std::thread::panicking()) {
            eprintln!("--- {}\n{}", node.name, node.output());
        }
    }
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(work)
}

pub fn open(sink: &Path) -> Sink {
    Sink::open_existing(sink.to_str().unwrap()).unwrap()
}

pub fn read(sink: &Path, labels: &mut Labels) -> Vec<Record> {
    let mut records = Vec::new();
    block_on(crosstap_sink::read_records(&open(sink), labels, |record| records.push(record))).unwrap();
    records
}

pub fn sightings(records: &[Record]) -> u64 {
    records.iter().map(|record| record.c2s.sightings + record.s2c.sightings).sum()
}

/// Both sinks hold the same records, in every column, and not none.
#[track_caller]
pub fn assert_same_records(first: &Path, second: &Path) {
    let difference = block_on(crosstap_verify::compare_sinks(&open(first), &open(second))).unwrap();
    assert!(difference.is_empty() && difference.first.all.records > 0, "{difference}");
}

/// The number that follows `word` in the last counters that `text` shows.
#[track_caller]
pub fn printed_counter(text: &str, word: &str) -> u64 {
    let counters = text
        .lines()
        .rfind(|line| line.contains(": read "))
        .unwrap_or_else(|| panic!("no counters in {text}"));
    let rest =
        counters.split_once(&format!("{word} ")).unwrap_or_else(|| panic!("no {word} in {counters}")).1;
    rest.split(|c: char| !c.is_ascii_digit()).next().unwrap().parse().unwrap()
}

/// The capture files in `dir`, in name order.
pub fn captures(dir: &Path) -> Vec<PathBuf> {
    let paths = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_string_lossy().contains(".pcap")).collect();
    paths.sort();
    paths
}

/// The timestamp that a packet would get if it were captured now.
pub fn capture_now() -> CaptureTime {
    crosstap_agent::wall_time().as_capture()
}
