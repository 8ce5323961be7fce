//! A sink as three nodes would fill it from 2027-01-15 08:00 to 08:06.

use std::process::Command;
use std::sync::Arc;

use crosstap_export::{ExportFile, Exporter, Labels, PrefixGroups, seal};
use crosstap_record::Record;
use crosstap_report::text::TextFormat;
use crosstap_report::{Query, ReportKind, report};
use crosstap_sink::Sink;
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::MILLISECOND;
use tempfile::TempDir;

pub const TAPS: u16 = 12;

const GROUPS: &str =
    "100.64.0.0/10 subscribers\n100.64.0.0/12 business\n2001:db8::/32 subscribers\n128.0.0.0/1 =upper()";

pub struct Fixture {
    pub dir: TempDir,
    pub sink: Sink,
    pub records: Vec<Record>,
    pub labels: Arc<Labels>,
}

impl Fixture {
    pub fn empty() -> Fixture {
        let mut maker = RecordMaker::new(3, TAPS);
        (maker.spacing, maker.unanswered, maker.with_data, maker.partial) =
            (40 * MILLISECOND, 0.4, 0.6, 0.05);
        let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::parse(GROUPS).unwrap()));
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("nodes")).unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        Fixture { dir, sink, records: maker.take(8400).collect(), labels }
    }

    pub async fn full() -> Fixture {
        let fixture = Fixture::empty();
        fixture.publish(&fixture.commits().concat()).await;
        fixture
    }

    /// Commits of half a minute from two workers each, and one that spans all the minutes.
    pub fn commits(&self) -> Vec<Vec<ExportFile>> {
        let (spread, rest): (Vec<&Record>, Vec<_>) =
            self.records.iter().partition(|r| r.client.port() % 10 == 0);
        let commit = |(number, records): (usize, &[&Record])| {
            let mut exporters = [(); 2].map(|()| Exporter::new(self.labels.clone()));
            records.iter().enumerate().for_each(|(index, record)| exporters[index % 2].push_whole(record));
            seal(&format!("n{}-0-{number}", number % 3), exporters.iter_mut().map(Exporter::cut).collect())
        };
        rest.chunks(700).chain([&spread[..]]).enumerate().map(commit).collect()
    }

    pub async fn publish(&self, files: &[ExportFile]) {
        for file in files {
            self.sink.put(&file.path, file.bytes.clone()).await.unwrap();
        }
    }

    /// Adds a sink in `tests/` that released versions wrote.
    pub fn copy_in(&self, sample: &str) {
        let sample = format!("{}/tests/{sample}/.", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("cp").args(["-r", &sample]).arg(self.dir.path()).status().unwrap().success());
    }

    /// A cluster that was upgraded from ea96e91 to 0209a84 in the middle of
    /// `silences,seed=7,taps=4,scale=0.002`, which has 404 connections. `dc2-tap2` had a gap
    /// from 00:05:30 to :32, and all taps from 00:05:55 to 00:06:03.
    pub fn upgraded() -> Fixture {
        let fixture = Fixture::empty();
        fixture.copy_in("upgraded");
        fixture
    }

    pub fn glob(&self) -> String {
        format!("{}/**/*.parquet", self.dir.path().display())
    }

    /// The report's rows, as it prints them in JSON.
    pub async fn report(&self, kind: ReportKind, query: &Query) -> Vec<serde_json::Value> {
        let mut text = Vec::new();
        report(&self.sink, kind, query).await.unwrap().print(&mut text, TextFormat::Jsonl, None).unwrap();
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect()
    }
}

/// Reads options as the command line does.
pub fn options<T: clap::Args + clap::FromArgMatches>(line: &str) -> T {
    let command = T::augment_args(clap::Command::new("test").no_binary_name(true));
    T::from_arg_matches(&command.try_get_matches_from(line.split_whitespace()).unwrap()).unwrap()
}
