//! A sink of made-up records.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use crosstap_export::layout::{RECORDS, minute_folder, minute_of};
use crosstap_export::{Exporter, Labels, Nats, PrefixGroups, seal};
use crosstap_record::{Nat, Record};
use crosstap_sink::{Expirer, Retention};
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::CaptureTime;
use tempfile::TempDir;

use super::json_lines;
use crate::harness::{block_on, crosstap, open, succeed};

/// A tap's name that would break a query if it were pasted in.
pub const AWKWARD_TAP: &str = r"a'?\{é}`--";
/// 2026-01-01 23:59:30
pub const START: CaptureTime = CaptureTime::from_secs(1_767_311_970);

pub struct Source {
    dir: TempDir,
    labels: Arc<Labels>,
    pub maker: RecordMaker,
}

impl Source {
    pub fn new() -> Source {
        let mut taps = RecordMaker::new(0, 300).tap_names_and_sites();
        taps[2].0 = AWKWARD_TAP.into();
        let mut maker = RecordMaker::new(1, 5);
        (maker.time, maker.partial, maker.unanswered) = (START, 0.2, 0.3);
        let dir = TempDir::new().unwrap();
        std::fs::create_dir_all(dir.path().join("sink/connections")).unwrap();
        Source { dir, labels: Arc::new(Labels::new(taps, PrefixGroups::default())), maker }
    }

    /// The files that are published from now on have their legs.
    pub fn declare(&mut self, nats: Vec<Nat>) {
        let groups = PrefixGroups::default().with_nats(Nats::new(nats));
        self.labels = Arc::new(Labels::new(self.maker.tap_names_and_sites(), groups));
    }

    pub fn sink(&self) -> PathBuf {
        self.dir.path().join("sink")
    }

    /// Adds the files of a sink under `tests/`.
    pub fn copy_sample(&self, path: &str) {
        let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(path).join(".");
        succeed(Command::new("cp").arg("-r").arg(sample).arg(self.sink()));
    }

    /// Removes a shipper's registration and leaves its receipts, as a rule by age would.
    pub fn lose_registration(&self, name: &str) {
        let files = block_on(open(&self.sink()).entries(&format!("shippers/{name}"))).unwrap().files;
        files.iter().for_each(|path| std::fs::remove_file(self.sink().join(path)).unwrap());
    }

    /// Lets retention delete what it may of the records before that minute.
    pub fn expire_before(&self, time: CaptureTime) {
        let retention = Retention { records: Some(Duration::from_secs(60)), summaries: None };
        // It counts age in folders, and keeps 62 more than the period.
        let hour = minute_of(time)..minute_of(time) + 63;
        for minute in hour.clone() {
            std::fs::create_dir_all(self.sink().join(minute_folder(RECORDS, minute))).unwrap();
        }
        block_on(Expirer::new(retention).sweep(&open(&self.sink()), hour.end)).unwrap();
    }

    /// Writes a file beside the sink, and returns its path.
    pub fn write(&self, name: &str, text: &str) -> String {
        let path = self.dir.path().join(name);
        std::fs::write(&path, text).unwrap();
        path.to_str().unwrap().into()
    }

    /// Publishes a commit with the maker's next records, and returns its first record file.
    pub fn add(&mut self, name: &str, count: usize) -> PathBuf {
        let records = Vec::from_iter(self.maker.by_ref().take(count));
        self.publish(name, &records)
    }

    pub fn publish(&self, name: &str, records: &[Record]) -> PathBuf {
        let mut exporter = Exporter::new(self.labels.clone());
        records.iter().for_each(|record| exporter.push_whole(record));
        let files = seal(name, vec![exporter.cut()]);
        let path = self.sink().join(&files[0].path);
        block_on(open(&self.sink()).put_all(files)).unwrap();
        path
    }

    pub fn ship(&self, options: &str) -> Command {
        let mut command = crosstap(&format!("ship {options}"));
        // A log line in the middle of a line of JSON would garble it, since a job's two streams share a file.
        command.arg(self.sink()).env("CROSSTAP_LOG", "warn").env_remove("CLICKHOUSE_PASSWORD");
        command
    }

    /// The sink's records, as sorted lines of JSON.
    pub fn lines(&self) -> Vec<String> {
        look_up(self.sink(), "")
    }

    /// How many files have a receipt.
    pub fn receipts(&self) -> usize {
        let receipts = block_on(open(&self.sink()).list("shippers"))
            .unwrap()
            .into_iter()
            .filter(|path| path.ends_with(".delivered"));
        receipts
            // A running shipper may withdraw one meanwhile.
            .filter_map(|path| std::fs::read_to_string(self.sink().join(path)).ok())
            .map(|names| names.matches(".parquet").count())
            .sum()
    }
}

/// What `crosstap records` finds in a sink or a table, as sorted lines of JSON.
#[track_caller]
pub fn look_up(place: impl AsRef<Path>, options: &str) -> Vec<String> {
    json_lines(&succeed(crosstap(&format!("records --format jsonl {options}")).arg(place.as_ref())))
}
