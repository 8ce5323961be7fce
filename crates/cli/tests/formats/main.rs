//! What an earlier release stored must open whole. `make-samples` and `make-ahead-sample` made
//! `v1/` with commit ea96e91. `make-samples` made `v2/` with commit 0209a84, `v3/` with 80ce08a3, `v4/` with
//! de92340c, `v5/` with 167ff947 and `v6/` with f264a581, all with `silent=1,silence=90s`.
//!
//! The samples are never changed. Later releases may add columns and infer differently, so stored values are compared
//! in the columns that the sample has, and connections that are analysed anew in those that state plain facts.

#[allow(dead_code)]
#[path = "../cluster/harness.rs"]
mod harness;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crosstap_timing::{Micros, SECOND};
use harness::{Job, LIMIT, crosstap, fail_with, printed_counter, succeed};
use tempfile::TempDir;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats");
const RELEASED: [&str; 6] = ["v1", "v2", "v3", "v4", "v5", "v6"];
const FACTS: &str = "client_ip,client_port,server_ip,server_port,first_seen,last_seen,\
                     c2s_sightings,s2c_sightings,c2s_bytes,s2c_bytes,c2s_taps,s2c_taps";

/// A copy of the samples, which a test may change.
struct Samples(TempDir);

impl Samples {
    fn copy(version: &str) -> Samples {
        let dir = TempDir::new().unwrap();
        succeed(Command::new("cp").args(["-r", &format!("{SAMPLES}/{version}/.")]).arg(dir.path()));
        Samples(dir)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = crosstap(words);
        command.current_dir(&self.0).env("CROSSTAP_CONFIG", "cluster");
        command
    }

    #[track_caller]
    fn print(&self, words: &str) -> Table {
        let output = self.command(&format!("{words} --format csv")).output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Table::parse(&output.stdout)
    }

    /// Asks the sink as the killed cluster left it. From version 5 on, that says that the outbox has more.
    #[track_caller]
    fn print_stored(&self, words: &str) -> Table {
        let output = self.command(&format!("{words} --format csv")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        let states_progress = self.0.path().join("cluster/records/nodes/progress").exists();
        assert_eq!(output.status.code(), Some(states_progress.into()), "{words}: {said}");
        assert!(
            !states_progress || said.contains("outbox") && said.contains("of the 1 file named"),
            "{said}"
        );
        Table::parse(&output.stdout)
    }

    /// What the release that made the samples printed.
    fn answer(&self, name: &str) -> Table {
        let path = self.0.path().join("answers").join(name);
        Table::parse(&Command::new("gzip").arg("-dcf").arg(path).output().unwrap().stdout)
    }

    /// The nodes' addresses are part of the stored state, so two checkouts take turns.
    fn take_turn(cluster: &str) -> File {
        let turn =
            File::create(std::env::temp_dir().join(format!("crosstap-formats-{cluster}.lock"))).unwrap();
        turn.lock().unwrap();
        turn
    }

    fn wait_for(&self, cluster: &str, is_wanted: impl Fn(&serde_json::Value) -> bool) -> serde_json::Value {
        let began = Instant::now();
        loop {
            let output = self.command(&format!("status --json --config {cluster}")).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            if is_wanted(&status) {
                return status;
            }
            assert!(began.elapsed() < LIMIT, "the cluster did not get there: {status}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

type Row = BTreeMap<String, String>;

struct Table(Vec<Row>);

impl Table {
    fn parse(csv: &[u8]) -> Table {
        Table(csv::Reader::from_reader(csv).deserialize().map(Result::unwrap).collect())
    }

    fn columns(&self) -> Vec<&str> {
        self.0[0].keys().map(String::as_str).collect()
    }

    fn rows(&self, columns: &[&str]) -> Vec<Vec<&str>> {
        let mut rows: Vec<Vec<_>> =
            self.0.iter().map(|row| columns.iter().map(|&name| row[name].as_str()).collect()).collect();
        rows.sort();
        rows
    }

    #[track_caller]
    fn assert_equals(&self, expected: &Table, columns: &[&str]) {
        let [found, expected] = [self, expected].map(|table| table.rows(columns));
        assert_eq!(found.len(), expected.len());
        found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected, "{columns:?}"));
    }
}

fn facts() -> Vec<&'static str> {
    FACTS.split(',').collect()
}

#[test]
fn records_keep_every_value() {
    for samples in RELEASED.map(Samples::copy) {
        let expected = samples.answer("records.csv.gz");
        samples.print_stored("records cluster/records").assert_equals(&expected, &expected.columns());
    }
}

#[test]
fn summaries_and_roll_ups_give_the_same_reports() {
    for samples in RELEASED.map(Samples::copy) {
        for report in ["handshakes", "loss", "rtt"] {
            let expected = samples.answer(&format!("report-{report}.csv"));
            let found = samples.print_stored(&format!("report {report} cluster/records --by tap"));
            found.assert_equals(&expected, &expected.columns());
        }
    }
}

#[test]
fn a_report_spans_summaries_of_both_versions() {
    let samples = Samples::copy("v1");
    // The new summaries begin in the old ones' last minute, and go on into the next.
    succeed(&mut samples.command("gen demo,taps=2,pps=1k,start=2026-01-01T00:02:50Z,duration=20s --out new"));
    succeed(&mut samples.command("analyze new/dc1-tap1.pcap new/dc2-tap2.pcap --out new/records"));
    let total =
        |report: &str, sink: &str| samples.print(&format!("report {report} {sink} --by total")).0.remove(0);
    let reports = ["asymmetry", "handshakes", "loss"];
    let apart = reports.map(|report| [total(report, "cluster/records"), total(report, "new/records")]);
    let servers = samples.print("report loss new/records --by server");
    succeed(Command::new("cp").args(["-r", "new/records/.", "cluster/records"]).current_dir(&samples.0));

    for (report, [old, new]) in reports.into_iter().zip(apart) {
        for (column, both) in total(report, "cluster/records") {
            if let (Ok(old), Ok(new)) = (old[&column].parse::<u64>(), new[&column].parse::<u64>())
                && !column.ends_with("_pct")
            {
                assert_eq!(both, (old + new).to_string(), "{report} {column}");
            }
        }
    }
    let minutes = samples.print("report loss cluster/records --by minute");
    let is_known = |minute: &Row| !minute["handshake_retries"].is_empty();
    assert_eq!(Vec::from_iter(minutes.0.iter().rev().take(2).map(is_known)), [true, false]);
    samples.print("report loss cluster/records --by server").assert_equals(&servers, &servers.columns());
    assert!(succeed(&mut samples.command("report loss cluster/records")).contains("summaries of version 1"));
    assert!(!succeed(&mut samples.command("report loss new/records")).contains("version 1"));
}

#[test]
fn a_spool_is_analysed() {
    for samples in RELEASED.map(Samples::copy) {
        let spool = samples.0.path().join("spool").read_dir().unwrap().next().unwrap().unwrap().file_name();
        let found = samples.print(&format!("analyze spool/{}", spool.display()));
        found.assert_equals(&samples.answer("spool.csv"), &facts());
    }
}

#[test]
fn a_history_is_read() {
    for version in RELEASED {
        let path = Path::new(SAMPLES).join(version).join("history.jsonl");
        let lines = crosstap_agent::history::read(&path).unwrap();
        assert_eq!(lines.len(), std::fs::read_to_string(&path).unwrap().lines().count());
    }
}

#[test]
fn released_certificates_are_valid_until_they_are_renewed_and_revoked() {
    for samples in RELEASED.map(Samples::copy) {
        // One new node on a free port, so that this need not take turns with the stored cluster.
        let port = crosstap_local::reserve_port().unwrap();
        let config = format!(
            "sink = 'new'\n[[node]]\nname = 'n1'\naddress = '{}'\nvoter = true\n",
            port.local_addr().unwrap()
        );
        let dir = samples.0.path();
        std::fs::write(dir.join("cluster/crosstap.toml"), config).unwrap();
        std::fs::remove_dir_all(dir.join("cluster/data")).unwrap();
        std::fs::create_dir(dir.join("cluster/new")).unwrap();
        let config = crosstap_config::Config::load(&dir.join("cluster")).unwrap();
        crosstap_node::mark_existing_sink(&config.dir, &config).unwrap();
        succeed(Command::new("cp").args(["-r", "cluster", "old"]).current_dir(dir));
        let _node = Job::start(&mut samples.command("node --name n1 --workers 1 --memory 256MiB"));
        succeed(&mut samples.command("admin found"));
        succeed(&mut samples.command("init cluster --renew all"));
        succeed(&mut samples.command("status --config old"));
        succeed(&mut samples.command("admin revoke all"));
        fail_with(&mut samples.command("status --config old"), "is revoked");
        succeed(&mut samples.command("status"));
    }
}

#[test]
fn the_configuration_and_credentials_pass_the_check() {
    for samples in RELEASED.map(Samples::copy) {
        let text = succeed(&mut samples.command("check cluster"));
        let parties = 8 + u8::from(samples.0.path().join("cluster/credentials/console.pem").exists());
        assert!(
            text.contains("20s")
                && text.contains("2 groups")
                && text.contains(&format!("{parties} of {parties}")),
            "{text}"
        );
    }
}

#[test]
fn a_data_directory_is_refused_under_other_credentials_whatever_its_sink_shows() {
    for samples in RELEASED.map(Samples::copy) {
        let port = crosstap_local::reserve_port().unwrap();
        let address = port.local_addr().unwrap();
        succeed(
            &mut samples.command(&format!("init new --shards 6 --sink cluster/records --node n1={address}")),
        );
        // As with a sink in S3.
        _ = std::fs::remove_file(samples.0.path().join("cluster/data/n1/sink"));
        let node = "node --config new --name n1 --data cluster/data/n1 --memory 256MiB";
        fail_with(&mut samples.command(node), "other credentials");
    }
}

/// Starts a node of the samples `own` that has the pieces of `other` from before, and its own if it `has_stored` any.
fn start_over_leftovers(own: &str, other: &str, has_stored: bool) -> Result<(), String> {
    let (_turn, samples) = (Samples::take_turn("cluster"), Samples::copy(own));
    let pieces = samples.0.path().join("cluster/data/n1/pieces");
    let packs = |dir: &Path| Vec::from_iter(dir.read_dir().unwrap().map(|file| file.unwrap().path()));
    for path in packs(&pieces) {
        let pack: u64 = path.file_stem().unwrap().to_str().unwrap().parse().unwrap();
        let later = pieces.join(format!("{}.bundle", pack + 1_000_000));
        if has_stored { std::fs::rename(path, later) } else { std::fs::remove_file(path) }.unwrap();
    }
    for path in packs(&Path::new(SAMPLES).join(other).join("cluster/data/n1/pieces")) {
        std::fs::copy(&path, pieces.join(path.file_name().unwrap())).unwrap();
    }
    let mut node = samples.command("node --name n1 --memory 256MiB --workers 2");
    // Without pieces of its own, nothing shows whose the directory is.
    if !has_stored {
        fail_with(&mut node, "--adopt-data");
        node.arg("--adopt-data");
    }
    let mut node = Job::start(&mut node);
    let began = Instant::now();
    while !node.has_printed("is listening on") {
        if !node.is_running() || began.elapsed() > LIMIT {
            return Err(node.process.output());
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

#[test]
fn a_cluster_that_was_founded_over_anothers_pieces_keeps_its_data_directory() {
    start_over_leftovers("v1", "v2", true).unwrap();
    start_over_leftovers("v2", "v1", true).unwrap();
}

#[test]
fn a_cluster_that_has_stored_nothing_over_anothers_pieces_keeps_its_data_directory() {
    start_over_leftovers("v2", "v1", false).unwrap();
    start_over_leftovers("v1", "v2", false).unwrap();
}

/// Covers the Raft log and snapshot, the bundles, the open connections in them, the outbox and a file's feed id.
fn carry_on(samples: &Samples, max_lag: Micros) -> Table {
    let _turn = Samples::take_turn("cluster");
    let start =
        |name| Job::start(&mut samples.command(&format!("node --name {name} --memory 256MiB --workers 2")));
    let _nodes = ["n1", "n2", "n3"].map(start);
    let feed = |name| {
        Job::start(
            &mut samples.command(&format!("tap --complete --name {name} --read captures/{name}.pcap.gz")),
        )
    };
    for tap in ["a", "b", "c", "d"].map(feed) {
        tap.succeeds();
    }
    let status = samples.wait_for("cluster", |status| status["finished"] == true);
    let settings = ["idle_timeout_us", "resume_window_us", "max_lag_us"].map(|key| &status["settings"][key]);
    assert_eq!(settings, [20_000_000, 600_000_000, max_lag.as_micros()]);
    // The killed leader's word that files are overdue stands until the new one replaces it.
    let is_restated = || samples.command("records cluster/records").output().unwrap().status.success();
    samples.wait_for("cluster", |_| is_restated());

    let (found, expected) = (samples.print("records cluster/records"), samples.answer("whole-run.csv.gz"));
    found.assert_equals(&expected, &facts());
    let report = samples.print("report handshakes cluster/records --by total");
    let is_first = |record: &&Row| record.get("resumed_from").is_none_or(String::is_empty);
    assert_eq!(report.rows(&["connections"]), [[expected.0.iter().filter(is_first).count().to_string()]]);
    found
}

#[test]
fn a_killed_cluster_of_version_1_carries_on_and_exports_every_packet_once() {
    let samples = Samples::copy("v1");
    assert_reports_add_up_to(&carry_on(&samples, 10 * SECOND), &samples);
}

#[test]
fn a_killed_cluster_of_version_2_knows_its_dormant_connections_and_books_nothing_twice() {
    assert_dormant_connections_carry_on(Samples::copy("v2"), 30 * SECOND);
}

#[test]
fn a_killed_cluster_of_version_3_knows_its_dormant_connections_and_books_nothing_twice() {
    assert_dormant_connections_carry_on(Samples::copy("v3"), 24 * SECOND);
}

#[test]
fn a_killed_cluster_of_version_4_knows_its_dormant_connections_and_books_nothing_twice() {
    assert_dormant_connections_carry_on(Samples::copy("v4"), 24 * SECOND);
}

#[test]
fn a_killed_cluster_of_version_5_knows_its_dormant_connections_and_books_nothing_twice() {
    assert_dormant_connections_carry_on(Samples::copy("v5"), 24 * SECOND);
}

#[test]
fn a_killed_cluster_of_version_6_knows_its_dormant_connections_and_books_nothing_twice() {
    assert_dormant_connections_carry_on(Samples::copy("v6"), 24 * SECOND);
}

fn assert_dormant_connections_carry_on(samples: Samples, max_lag: Micros) {
    let (found, expected) = (carry_on(&samples, max_lag), samples.answer("whole-run.csv.gz"));
    found.assert_equals(&expected, &["client_ip", "client_port", "first_seen", "resumed_from"]);
    let bytes =
        |record: &Row| ["c2s_bytes", "s2c_bytes"].map(|column| record[column].parse::<u64>().unwrap());
    let report = samples.print("report asymmetry cluster/records --by total");
    assert_eq!(report.rows(&["bytes"]), [[found.0.iter().flat_map(bytes).sum::<u64>().to_string()]]);
}

/// The connections that were open in version 1's deltas had booked nothing, so they book all of it afterwards.
fn assert_reports_add_up_to(records: &Table, samples: &Samples) {
    let stored: serde_json::Value = serde_json::from_str(include_str!("v1/answers/status.json")).unwrap();
    let killed = UNIX_EPOCH + Duration::from_micros(stored["committed_us"].as_u64().unwrap());
    let time = |record: &Row, column: &str| humantime::parse_rfc3339(&record[column]).unwrap();
    let is_version_1 = |record: &Row| time(record, "last_seen") + Duration::from_secs(20) <= killed;
    let count =
        |is_wanted: &dyn Fn(&Row) -> bool| records.0.iter().filter(|record| is_wanted(record)).count();
    assert_eq!(stored["totals"]["records"], count(&is_version_1));
    let restored = count(&|record| !is_version_1(record) && time(record, "first_seen") < killed);
    assert!(restored > 50 && count(&|record| record["partial"] == "true") == 0, "{restored}");

    let [handshakes, asymmetry, loss] = ["handshakes", "asymmetry", "loss"]
        .map(|report| samples.print(&format!("report {report} cluster/records --by total")).0.remove(0));
    for (report, column, values) in [
        (
            &handshakes,
            "handshake",
            &["complete", "inferred", "refused", "unanswered", "half_open", "midstream"][..],
        ),
        (&asymmetry, "path", &["symmetric", "asymmetric", "one_way", "no_reply"]),
    ] {
        for &value in values {
            assert_eq!(report[value], count(&|record| record[column] == value).to_string(), "{value}");
        }
    }
    let sum = |column: &str, is_wanted: &dyn Fn(&Row) -> bool| {
        let cells = records
            .0
            .iter()
            .filter(|record| is_wanted(record))
            .flat_map(|record| ["c2s", "s2c"].map(|direction| &record[&format!("{direction}_{column}")]));
        cells
            .filter(|cell| !cell.is_empty())
            .map(|cell| cell.parse::<u64>().unwrap())
            .sum::<u64>()
            .to_string()
    };
    for (total, column) in [
        (&asymmetry["bytes"], "bytes"),
        (&loss["packets"], "packets"),
        (&loss["spurious"], "spurious_retransmissions"),
        (&loss["reordered"], "reordered"),
        (&loss["lost_before_tap"], "lost_before_tap"),
        (&loss["lost_between_taps"], "lost_between_taps"),
        (&loss["lost_after_tap"], "lost_after_tap"),
        (&loss["capture_gaps"], "gaps"),
        (&loss["capture_gap_bytes"], "gap_bytes"),
    ] {
        assert_eq!(*total, sum(column, &|_| true), "{column}");
    }
    // Only version 1 has handshake retries among the retransmissions.
    let is_attempt = |record: &Row| ["refused", "unanswered", "half_open"].contains(&&*record["handshake"]);
    let retransmissions = sum("retransmissions", &|record| is_version_1(record) || !is_attempt(record));
    assert_eq!(loss["retransmissions"], retransmissions);
}

#[test]
fn a_cluster_whose_time_had_run_away_says_so_and_counts_again_after_a_reset() {
    let _turn = Samples::take_turn("ahead");
    let samples = Samples::copy("v1");
    let command = |words| samples.command(&format!("{words} --config ahead"));
    let stored = samples.print("records ahead/records");
    let _node = Job::start(&mut command("node --name n1 --memory 256MiB --workers 1"));
    let before =
        samples.wait_for("ahead", |status| status["ready"] == true && status["time_ahead_us"].is_u64());

    succeed(&mut command("admin reset-time"));
    let text = succeed(&mut command("replay --generate demo,taps=1,pps=300,duration=1s"));
    let packets = before["totals"]["packets"].as_u64().unwrap() + printed_counter(&text, "read");
    let after = samples.wait_for("ahead", |status| status["finished"] == true);
    assert!(after["totals"]["packets"] == packets && after["time_ahead_us"].is_null(), "{after}");

    let all = samples.print("records ahead/records");
    let (all, stored) = (all.rows(&facts()), stored.rows(&facts()));
    assert!(!stored.is_empty() && all.len() > stored.len() && stored.iter().all(|row| all.contains(row)));
}
