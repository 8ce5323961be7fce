//! A table that is spread over several ClickHouse servers.

use crosstap_timing::{DAY, MILLISECOND, SECOND};
use serde_json::Value;

use super::late_gaps::find_gap;
use super::servers::ClickHouse;
use super::source::{START, Source, look_up};
use super::{assert_same_lines, fetch, wait_for};
use crate::harness::{Job, crosstap, fail_with, succeed};

pub fn start<const N: usize>() -> Option<[ClickHouse; N]> {
    let started = std::thread::scope(|scope| {
        [(); N].map(|()| scope.spawn(ClickHouse::start)).map(|thread| thread.join().unwrap())
    });
    started.into_iter().collect::<Option<Vec<_>>>()?.try_into().ok()
}

pub fn table<'a>(servers: impl IntoIterator<Item = &'a ClickHouse>) -> String {
    let addresses = Vec::from_iter(servers.into_iter().map(|server| server.address().to_string()));
    format!("clickhouse://{}/flows", addresses.join(","))
}

pub fn rows(server: &ClickHouse) -> usize {
    server.sql("SELECT count() FROM flows.records").parse().unwrap()
}

/// Adds eight files whose times interleave. Each has a piece of one long connection.
fn add_files(source: &mut Source, name: &str) {
    source.maker.spacing = 100 * MILLISECOND;
    let mut piece = source.maker.next().unwrap();
    for file in 0..8 {
        source.maker.time = START + (20 + file) * SECOND + file * MILLISECOND;
        let mut records = Vec::from_iter(source.maker.by_ref().take(80));
        piece.resumed_from = piece.resumed_from.or(Some(piece.first_seen)).filter(|_| file > 0);
        piece.first_seen = START + (20 + file) * SECOND;
        piece.last_seen = piece.first_seen + 50 * MILLISECOND;
        records.push(piece.clone());
        source.publish(&format!("{name}-{file}"), &records);
    }
}

fn shipped(table: &str) -> Source {
    let mut source = Source::new();
    add_files(&mut source, "a");
    succeed(&mut source.ship(&format!("--to {table} --once")));
    source
}

fn last_seen(printed: &str) -> Vec<String> {
    let rows = printed.lines().filter_map(|line| line.parse::<Value>().ok());
    rows.map(|row| row["last_seen"].to_string()).collect()
}

#[test]
fn searches_of_all_servers_give_the_sinks_answers() {
    let Some(servers) = start::<2>() else { return };
    let table = table(&servers);
    let source = shipped(&table);
    assert!(servers.iter().all(|server| rows(server) > 0));
    find_gap(&source);
    succeed(&mut source.ship(&format!("--to {table} --once")));
    // As if this server had been away since before the gap was found.
    servers[1].sql("ALTER TABLE flows.crosstap_progress DELETE WHERE records LIKE '% gaps %' SETTINGS mutations_sync = 1");
    assert_eq!(look_up(&table, "--joined").len() + 7, source.lines().len());
    for options in ["", "--joined", "--partial", "--address 0.0.0.0/0"] {
        assert_same_lines(&look_up(&table, options), &look_up(source.sink(), options), options);
    }

    let mut times = last_seen(&source.lines().join("\n"));
    times.sort_unstable();
    let first = succeed(&mut crosstap(&format!("records {table} --format jsonl --limit 300")));
    assert_eq!(last_seen(&first), times[..300]);
    let console =
        Job::start(crosstap(&format!("console --listen 127.0.0.1:0 --search {table}")).arg(source.sink()));
    let answer: Value = fetch(&console, "api/records").parse().unwrap();
    let column = answer["columns"].as_array().unwrap().iter().position(|name| name == "last_seen").unwrap();
    let shown = Vec::from_iter(answer["rows"].as_array().unwrap().iter().map(|row| row[column].to_string()));
    assert!(shown.len() > 50 && shown.iter().eq(times.iter().rev().take(shown.len())), "{shown:?}");
    assert_eq!(answer["problems"].to_string(), "[]");
}

#[test]
fn a_server_that_is_away_holds_up_no_other_and_no_search_passes_for_whole() {
    let Some(mut servers) = start::<2>() else { return };
    let (table, away) = (table(&servers), servers[1].address().to_string());
    let (mut source, before) = (shipped(&table), rows(&servers[0]));
    let searches_fail = |text: &str| {
        for options in ["", "--joined", "--limit 1", "--joined --limit 1"] {
            let said = fail_with(&mut crosstap(&format!("records {table} {options}")), text);
            assert!(said.contains(&away), "{said}");
        }
    };
    servers[1].kill();
    add_files(&mut source, "b");
    let mut shipper = source.ship(&format!("--to {table} --metrics 127.0.0.1:0"));
    let mut shipper = Job::start(shipper.env("CROSSTAP_LOG", "info"));
    wait_for("the other server's rows", || (rows(&servers[0]) > before).then_some(()));
    let metrics = fetch(&shipper, "");
    assert!(metrics.contains(&format!("crosstap_ship_files_total{{server=\"{away}\"}} 0\n")), "{metrics}");
    searches_fail("refused");
    let console =
        Job::start(crosstap(&format!("console --listen 127.0.0.1:0 --search {table}")).arg(source.sink()));
    assert!(fetch(&console, "api/records").contains("refused"));
    shipper.process.kill().unwrap();

    servers[1].restart();
    assert!(fetch(&console, "api/records").contains("has not been shipped"));
    succeed(&mut source.ship(&format!("--to {table} --once --share 1/2")));
    fail_with(&mut crosstap(&format!("records {table}")), "has not been shipped");
    succeed(&mut source.ship(&format!("--to {table} --once")));
    servers[1].sql("TRUNCATE TABLE flows.crosstap_progress");
    searches_fail("may lack its part");
    servers[1].sql("DROP DATABASE flows SYNC");
    fail_with(&mut source.ship(&format!("--to {table} --once")), "has lost rows");
    searches_fail("has lost rows");
    succeed(&mut source.ship(&format!("--to {table} --refill")));
    assert_same_lines(&look_up(&table, ""), &source.lines(), "the tables");
}

#[test]
fn another_list_of_servers_is_refused_and_changes_nothing() {
    let Some([a, b, c]) = start() else { return };
    let source = shipped(&table([&a, &b]));
    for wrong in [table([&a]), table([&b, &a]), table([&a, &b, &c]), table([&c, &a])] {
        fail_with(&mut source.ship(&format!("--to {wrong} --once")), "Name all its servers");
        let said =
            fail_with(&mut crosstap(&format!("records {wrong} --format jsonl")), "Name all its servers");
        assert!(!said.contains('{'), "{said}");
    }
    assert_eq!(c.sql("EXISTS DATABASE flows"), "0");
    assert_eq!(std::fs::read_dir(source.sink().join("shippers")).unwrap().count(), 2);

    succeed(&mut source.ship(&format!("--to {}/whole --once", table([&a]))));
    fail_with(&mut source.ship(&format!("--to {}/whole --once", table([&a, &b]))), "made for all records");
    let twice = format!("clickhouse://{},localhost:{}/twice", c.address(), c.address().port());
    fail_with(
        &mut source.ship(&format!("--to {twice} --once")),
        "server 1 of 2, and is named as server 2 of 2",
    );
    assert_eq!(c.sql("SELECT count() FROM twice.records"), "0");

    // The earlier receipts passed over files that these servers get now.
    [&a, &b].iter().for_each(|server| _ = server.sql("DROP DATABASE flows SYNC"));
    let grown = table([&a, &b, &c]);
    succeed(&mut source.ship(&format!("--to {grown} --once")));
    assert_same_lines(&look_up(&grown, ""), &source.lines(), "the tables");
}

#[test]
fn a_sink_that_lacks_a_file_fails_a_search_that_reaches_its_limit() {
    let mut source = Source::new();
    let lost = source.add("lost", 10);
    add_files(&mut source, "a");
    let searches = ["--limit 1", "--joined --limit 1"];
    searches.iter().for_each(|options| assert_eq!(look_up(source.sink(), options).len(), 1));
    std::fs::remove_file(lost).unwrap();
    for options in searches {
        fail_with(crosstap(&format!("records {options}")).arg(source.sink()), "missing");
    }
}

#[test]
fn a_start_that_is_moved_back_holds_for_a_server_that_is_away() {
    let Some(mut servers) = start::<2>() else { return };
    let (table, mut source) = (table(&servers), Source::new());
    add_files(&mut source, "a");
    let all = source.lines();
    succeed(&mut source.ship(&format!("--to {table} --once --from 2026-01-03T00:00:00Z")));
    servers[1].kill();
    let mut shipper = Job::start(&mut source.ship(&format!("--to {table} --from 2026-01-01T00:00:00Z")));
    wait_for("the other server's rows", || (rows(&servers[0]) > 0).then_some(()));
    shipper.process.kill().unwrap();
    source.expire_before(START + DAY);
    servers[1].restart();
    succeed(&mut source.ship(&format!("--to {table} --once")));
    assert_same_lines(&look_up(&table, ""), &all, "the tables");
}

#[test]
fn a_new_server_gets_the_start_and_the_retention_of_the_others() {
    let Some([a, b, c]) = start() else { return };
    let mut source = Source::new();
    add_files(&mut source, "a");
    let ship = |second, options: &str| source.ship(&format!("--to {} {options}", table([&a, second])));
    let has_ttl = |server: &ClickHouse| {
        server.sql("SHOW CREATE TABLE flows.records").contains("TTL last_seen + toIntervalSecond(316224000)")
    };
    succeed(&mut ship(&b, "--once --from 2026-01-03T00:00:00Z --keep 3660d"));
    succeed(&mut ship(&c, "--once"));
    assert!(has_ttl(&c));
    assert_eq!(rows(&c), 0);
    b.sql("DROP DATABASE flows SYNC");
    succeed(&mut ship(&b, "--refill"));
    assert!(has_ttl(&b));

    b.sql("ALTER TABLE flows.records REMOVE TTL");
    let said = ship(&b, "--once").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("different TTL rules"));
}
