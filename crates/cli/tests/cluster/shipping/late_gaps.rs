//! Gaps that are found after their records have been shipped.

use crosstap_export::{FileCounts, late_gaps};
use crosstap_record::LateGap;
use crosstap_timing::{MILLISECOND, SECOND};
use serde_json::Value;

use super::servers::{ClickHouse, Kafka};
use super::source::{START, Source, look_up};
use super::{assert_same_lines, json_lines, wait_for};
use crate::harness::{Job, block_on, fail_with, open, succeed};

/// A minute of records, across midnight.
fn source() -> Source {
    let mut source = Source::new();
    source.maker.spacing = 100 * MILLISECOND;
    source.add("a", 600);
    source
}

/// Adds a gap at a tap of the first record, and returns its path and its line.
pub fn find_gap(source: &Source) -> (String, String) {
    let first: Value = source.lines()[0].parse().unwrap();
    let at = |second: u64| START + second * SECOND;
    let file = late_gaps::file(&LateGap {
        tap: first["c2s_taps"][0].as_str().unwrap().into(),
        missing: at(22)..at(23),
        last_seen: at(20)..at(50),
        began_before: at(35),
        picked_up_before: at(40),
        retried_before: at(45),
    });
    block_on(open(&source.sink()).put(&file.path, file.bytes.clone())).unwrap();
    (file.path, String::from_utf8(file.bytes.into()).unwrap().trim_end().into())
}

#[test]
fn searches_and_views_of_a_table_have_the_marks_of_a_gap_that_is_found_after_its_records_were_shipped() {
    let Some(server) = ClickHouse::start() else { return };
    let (source, table) = (source(), server.table("records"));
    let ship = || succeed(&mut source.ship(&format!("--to {table} --once")));
    ship();
    let before = look_up(&table, "--partial").len();
    let (path, _) = find_gap(&source);
    ship();
    let partial = look_up(source.sink(), "--partial").len();
    assert!(partial > before + 100 && partial < 450, "{before} and {partial}");
    for filter in
        ["", "--joined --partial", "--partial", "--partial-scope own_taps", "--partial-scope origin"]
    {
        assert_same_lines(&look_up(&table, filter), &look_up(source.sink(), filter), filter);
    }
    assert_eq!(look_up(&table, "--partial-scope origin --limit 20").len(), 20);
    server.load_views();
    assert_eq!(server.sql("SELECT sum(pieces) FROM flows.connections WHERE partial"), partial.to_string());

    // The table is asked what it has, so a restore loses no gap for good.
    server.sql("TRUNCATE TABLE flows.crosstap_progress");
    ship();
    assert_eq!(look_up(&table, "--partial").len(), partial);

    server.sql("TRUNCATE TABLE flows.crosstap_progress");
    std::fs::write(source.sink().join(path), "{}").unwrap();
    source.ship(&format!("--to {table} --once")).output().unwrap();
    fail_with(&mut crate::harness::crosstap(&format!("records {table}")), "23:59");
}

#[test]
fn a_late_gap_marks_only_its_own_sinks_rows_also_once_that_sink_is_forgotten() {
    let Some(server) = ClickHouse::start() else { return };
    let (marked, mut sound, table) = (source(), Source::new(), server.table("records"));
    sound.maker.spacing = 99 * MILLISECOND;
    sound.add("b", 600);
    find_gap(&marked);
    succeed(&mut marked.ship(&format!("--to {table} --once")));
    let id = server
        .sql("SELECT DISTINCT right(records, 16) FROM flows.crosstap_progress WHERE records LIKE '% sink %'");
    succeed(&mut sound.ship(&format!("--to {table} --once")));
    server.load_views();
    let mut expected = [&marked, &sound].map(|source| look_up(source.sink(), "--partial")).concat();
    expected.sort_unstable();
    let forget = format!(
        "ALTER TABLE flows.crosstap_progress DELETE WHERE records LIKE '% {id}%' SETTINGS mutations_sync = 1"
    );
    for statement in ["SELECT 1", &forget] {
        server.sql(statement);
        assert_same_lines(&look_up(&table, "--partial"), &expected, statement);
        assert_eq!(
            server.sql("SELECT count() FROM flows.versioned_records WHERE partial"),
            expected.len().to_string()
        );
    }
}

#[test]
fn kafka_gets_a_late_gap_in_a_topic_of_its_own_and_its_marks_in_the_records_that_follow() {
    let Some(kafka) = Kafka::start() else { return };
    let mut source = source();
    let _shipper = Job::start(&mut source.ship(&format!("--to {}", kafka.topic)));
    wait_for("the first records", || (kafka.messages().len() == 600).then_some(()));
    let gap = find_gap(&source);
    wait_for("the gap", || kafka.messages().contains(&gap).then_some(()));
    let shipped = source.lines();
    source.maker.time = START;
    source.add("b", 600);
    let messages = wait_for("the later records", || Some(kafka.messages()).filter(|all| all.len() == 1201));
    let mut later = source.lines();
    later.retain(|line| !shipped.contains(line));
    assert_eq!(later.len(), 600);
    assert!(later.iter().all(|line| messages.iter().any(|(_, value)| value == line)));
}

#[test]
fn standard_output_has_the_marks_that_are_known_and_a_warning_names_each_late_gap() {
    let source = source();
    let (unmarked, (_, line)) = (source.lines(), find_gap(&source));
    let output = source.ship("--to - --once").output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(&line));
    assert_same_lines(&json_lines(&String::from_utf8_lossy(&output.stdout)), &source.lines(), "the lines");
    assert_ne!(source.lines(), unmarked);
    assert!(!succeed(&mut source.ship("--to - --once")).contains(&line));
}

#[test]
fn a_late_gap_that_leaves_the_sink_before_it_is_sent_is_a_loss() {
    let source = source();
    succeed(&mut source.ship("--to - --once"));
    let ((path, line), sink) = (find_gap(&source), open(&source.sink()));
    let mut counts = FileCounts::default();
    counts.add_file(&path);
    block_on(sink.put_all(vec![crosstap_sink::open_page("leader", 0, &counts)])).unwrap();
    block_on(sink.delete(&path)).unwrap();
    fail_with(&mut source.ship("--to - --once"), "left the sink before");
    block_on(sink.put(&path, (line + "\n").into())).unwrap();
    succeed(&mut source.ship("--to - --once"));
    // Its receipt vouches for it from now on.
    block_on(sink.delete(&path)).unwrap();
    succeed(&mut source.ship("--to - --once"));
}
