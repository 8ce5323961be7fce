//! ClickHouse users whose profiles have settings of their own.

use super::assert_same_lines;
use super::servers::ClickHouse;
use super::source::{Source, look_up};
use crate::harness::{crosstap, fail_with, succeed};

#[test]
fn a_profile_neither_cuts_a_search_short_nor_doubles_a_row() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    for (number, profile) in [
        "limit=7",
        "offset=1",
        "max_result_rows=100000&result_overflow_mode=break",
        "additional_table_filters={'flows.records':'partial'}",
        "empty_result_for_aggregation_by_empty_set=1&use_query_cache=1",
    ]
    .into_iter()
    .enumerate()
    {
        source.add(&format!("file-{number}"), 20);
        server.set_profile(profile);
        succeed(&mut source.ship(&format!("--to {table} --once --name anew-{number}")));
        assert_same_lines(&look_up(&table, ""), &source.lines(), profile);
    }
    for (profile, named) in [
        ("read_overflow_mode=break&readonly=1", "read_overflow_mode"),
        ("max_rows_to_read=50&read_overflow_mode=break", "TOO_MANY_ROWS"),
    ] {
        server.set_profile(profile);
        fail_with(&mut crosstap(&format!("records {table}")), named);
    }
    server.set_profile("compatibility=25.8&readonly=1");
    let filter = "--address 0.0.0.0/0";
    assert_same_lines(&look_up(&table, filter), &look_up(source.sink(), filter), "a read-only user");
}

#[test]
fn a_search_asks_to_be_ended_when_its_client_leaves() {
    let Some(server) = ClickHouse::start() else { return };
    succeed(&mut Source::new().ship(&format!("--to {} --once", server.table("records"))));
    // The front cannot cancel a query, so this view shows the two settings by which a server does.
    let settings =
        "getSetting('cancel_http_readonly_queries_on_client_close') AND getSetting('readonly') > 0";
    server.sql(&format!("CREATE VIEW flows.watched AS SELECT * FROM flows.records WHERE {settings}"));
    let mut source = Source::new();
    source.add("a", 3);
    succeed(&mut source.ship(&format!("--to {} --once", server.table("records"))));
    assert_eq!(look_up(server.table("watched"), "").len(), 3);
}

#[test]
fn an_insert_that_arrives_twice_is_stored_once_though_deduplication_was_turned_off() {
    let Some(server) = ClickHouse::start_with(|command| _ = command.env("INSERTS", "2")) else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    succeed(&mut source.ship(&format!("--to {table} --once")));
    server.sql("ALTER TABLE flows.records MODIFY SETTING non_replicated_deduplication_window = 0");
    server.set_profile("deduplicate_insert=disable");
    source.add("a", 10);
    succeed(&mut source.ship(&format!("--to {table} --once")));
    assert_same_lines(&look_up(&table, ""), &source.lines(), "the table");
}
