//! Searching a table that lacks some of its sink's files.

use serde_json::Value;

use super::fetch;
use super::servers::ClickHouse;
use super::source::Source;
use crate::harness::{Job, crosstap, succeed};

fn ship_share(source: &Source, table: &str, share: &str) {
    succeed(&mut source.ship(&format!("--to {table} --once --name archive --share {share}")));
}

fn half_shipped(table: &str) -> Source {
    let mut source = Source::new();
    (0..8).for_each(|number| _ = source.add(&format!("file-{number}"), 2));
    ship_share(&source, table, "1/2");
    assert!((1..8).contains(&source.receipts()));
    source
}

#[test]
fn the_console_names_an_unshipped_file_until_the_table_has_all() {
    let Some(server) = ClickHouse::start() else { return };
    let table = server.table("records");
    let source = half_shipped(&table);
    succeed(&mut source.ship("--to - --once"));
    let console =
        Job::start(crosstap(&format!("console --listen 127.0.0.1:0 --search {table}")).arg(source.sink()));
    let problems = || {
        ["", "?joined"].map(|query| {
            fetch(&console, &format!("api/records{query}")).parse::<Value>().unwrap()["problems"].to_string()
        })
    };
    assert!(problems().iter().all(|text| text.contains("has not been shipped")));
    ship_share(&source, &table, "2/2");
    assert_eq!(problems(), ["[]"; 2]);
}

/// An open bug: see journal/bugs/search-of-a-table-that-lacks-files.md.
#[test]
#[should_panic(expected = "half an answer has status 0")]
fn records_fails_on_a_table_that_lacks_a_share() {
    let server =
        ClickHouse::start().expect("it is skipped, and half an answer has status 0 as far as is known");
    half_shipped(&server.table("records"));
    let status = crosstap(&format!("records {}", server.table("records"))).output().unwrap().status;
    assert!(!status.success(), "half an answer has status 0");
}
