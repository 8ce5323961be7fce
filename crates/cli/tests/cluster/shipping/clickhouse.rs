//! Shipping to ClickHouse, and searching it.

use std::process::Command;

use crosstap_timing::{DAY, MILLISECOND};
use serde_json::Value;

use super::servers::ClickHouse;
use super::source::{AWKWARD_TAP, Source, look_up};
use super::{KEY, assert_same_lines, fetch};
use crate::harness::{Job, capture_now, crosstap, fail_with, succeed};

/// Records of two days with the extremes of every type, and a released cluster's, which have pieces.
fn varied_source() -> Source {
    let mut source = Source::new();
    source.copy_sample("formats/v3/cluster/records");
    source.maker.spacing = 100 * MILLISECOND;
    source.add("two-days", 600);
    let mut awkward = crosstap_testkit::awkward_records(20);
    awkward[1].client = "[::ffff:192.0.2.1]:7".parse().unwrap();
    awkward[1].server = "[::ffff:192.0.2.2]:7".parse().unwrap();
    source.publish("awkward", &awkward);
    source
}

#[test]
fn a_large_insert_is_stored_in_one_file_of_columns() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    source.add("large", 30_000);
    succeed(&mut source.ship(&format!("--to {} --once", server.table("records"))));
    // By default a part of this size is wide.
    let large = "system.parts WHERE table = 'records' AND data_uncompressed_bytes > 10485760";
    assert_eq!(server.sql(&format!("SELECT DISTINCT part_type FROM {large}")), "Compact");
}

#[test]
fn records_and_the_console_find_in_a_table_what_they_find_in_its_sink() {
    let Some(server) = ClickHouse::start() else { return };
    let (source, table) = (varied_source(), server.table("records"));
    succeed(&mut source.ship(&format!("--to {table} --once")));

    let all = Vec::from_iter(source.lines().iter().map(|line| line.parse::<Value>().unwrap()));
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let piece = all
        .iter()
        .find(|row| !row["resumed_from"].is_null() && text(&row["client_ip"]).contains('.'))
        .unwrap();
    let (client, port, server_ip) =
        (text(&piece["client_ip"]), &piece["client_port"], text(&piece["server_ip"]));
    let link = all.iter().find_map(|row| row["s2c_lost_between"].as_array()).unwrap();
    for filter in [
        "",
        "--joined",
        &format!("--address {client}"),
        &format!("--address {server_ip} --established"),
        &format!("--address {server_ip} --endpoint {client}:{port} --joined"),
        "--address 0.0.0.0/0 --address 192.0.2.0/24 --port 7",
        "--address ::/0 --retransmitted",
        &format!("--tap {AWKWARD_TAP} --partial"),
        &format!("--c2s-tap {AWKWARD_TAP} --handshake complete"),
        &format!("--s2c-tap {AWKWARD_TAP} --path asymmetric"),
        &format!("--link {}>{}", text(&link[0]), text(&link[1])),
        "--from 2026-01-01T23:59:50 --to 2026-01-02T00:00:10 --partial-scope own_taps",
        "--from 2026-01-01T00:00:10 --to 2026-01-01T00:00:20 --active",
    ] {
        let expected = look_up(source.sink(), filter);
        assert!(!expected.is_empty(), "{filter}");
        assert_same_lines(&look_up(&table, filter), &expected, filter);
    }
    for filter in ["", "--port 1 --address 198.51.100.1"] {
        let notes = crosstap(&format!("records {table} {filter}")).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&notes).contains("paused for overload"), "{filter}");
    }
    let oldest: Value = look_up(&table, "--limit 1")[0].parse().unwrap();
    assert_eq!(Some(text(&oldest["last_seen"])), all.iter().map(|row| text(&row["last_seen"])).min());

    server.load_views();
    assert_eq!(server.sql("SELECT sum(pieces) FROM flows.connections"), all.len().to_string());

    let connections = look_up(source.sink(), &format!("--address {client} --joined")).len();
    std::fs::remove_dir_all(source.sink().join("connections")).unwrap();
    let console =
        Job::start(crosstap(&format!("console --listen 127.0.0.1:0 --search {table}")).arg(source.sink()));
    let search = |query: &str| fetch(&console, &format!("api/records?{query}")).parse::<Value>().unwrap();
    assert_eq!(search(&format!("address={client}&joined"))["rows"].as_array().unwrap().len(), connections);
    let latest = search("");
    let last_seen =
        latest["columns"].as_array().unwrap().iter().position(|name| name == "last_seen").unwrap();
    assert_eq!(
        Some(text(&latest["rows"][0][last_seen])),
        all.iter().map(|row| text(&row["last_seen"])).max()
    );
    assert_eq!(latest["stopped_by"], "count");
}

#[test]
fn the_table_itself_says_what_it_has_whatever_the_cursor_and_the_servers_tokens_say() {
    let Some(mut server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    source.add("a", 100);
    let ship_anew = |server: &ClickHouse| {
        succeed(&mut source.ship(&format!("--to {table} --once")));
        std::fs::remove_dir_all(source.sink().join("shippers")).unwrap();
        assert_eq!(server.sql("SELECT count() FROM flows.records"), "100");
    };
    ship_anew(&server);

    // As after a crash between noting the token and storing the rows.
    std::fs::remove_dir_all(
        server.dir.path().join(server.sql("SELECT path FROM system.parts WHERE table = 'records'")),
    )
    .unwrap();
    server.kill_and_restart();
    assert_eq!(server.sql("SELECT count() FROM flows.records"), "0");
    ship_anew(&server);

    // As long after the tokens have been forgotten, in a table of an earlier release.
    server.sql("ALTER TABLE flows.records MODIFY SETTING non_replicated_deduplication_window = 0");
    server.sql("ALTER TABLE flows.records DROP COLUMN resumed_from");
    ship_anew(&server);
    assert_eq!(look_up(&table, "").len(), 100);

    server.sql("CREATE TABLE flows.other (name String) ENGINE = Memory");
    fail_with(&mut source.ship(&format!("--to {}", server.table("other"))), "not one of crosstap's");
    assert!(!source.sink().join("shippers").exists());
}

#[test]
fn a_table_keeps_its_retention_and_is_searched_through_its_pseudonyms() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    let mut add_and_ship = |age_days: u64, options: &str| {
        source.maker.time = capture_now() - age_days * DAY;
        let mut record = source.maker.next().unwrap();
        (record.client, record.server) = ("192.0.2.1:5".parse().unwrap(), "10.0.0.1:22".parse().unwrap());
        source.publish(&format!("age-{age_days}"), &[record]);
        succeed(&mut source.ship(&format!("--to {table} --once {key} {options}")));
        server.sql("OPTIMIZE TABLE flows.records FINAL");
        server.sql("SELECT count() FROM flows.records")
    };
    assert_eq!(add_and_ship(9, ""), "1");
    assert_eq!(add_and_ship(1, "--keep 7d"), "1");
    assert_eq!(add_and_ship(10, ""), "1");
    assert_eq!(add_and_ship(2, ""), "2");

    let keyless =
        fail_with(&mut crosstap(&format!("records {table} --address 192.0.2.1")), "--pseudonym-key");
    assert!(keyless.contains("may not be whole"), "{keyless}");
    let by_pseudonym = look_up(&table, "--address 100.115.72.131");
    assert_eq!(by_pseudonym.len(), 2);
    assert_eq!(
        look_up(&table, &format!("{key} --address 192.0.2.0/25 --endpoint 10.0.0.1:22")),
        by_pseudonym
    );
}

#[test]
fn the_password_goes_only_to_a_server_whose_certificate_is_trusted_and_is_never_printed() {
    let mut source = Source::new();
    source.add("a", 10);
    let [own, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let pem = source.write("server.pem", &(own.signing_key.serialize_pem() + &own.cert.pem()));
    let Some(server) =
        ClickHouse::start_with(|command| _ = command.arg(pem).env("PASSWORD", "right swordfish"))
    else {
        return;
    };
    let table = format!("clickhouses://me@{}", server.address());
    let with = |mut command: Command, trusted: &rcgen::Certificate, password: &str| {
        command
            .env("SSL_CERT_FILE", source.write("trusted.pem", &trusted.pem()))
            .env("CLICKHOUSE_PASSWORD", password)
            .env("CROSSTAP_LOG", "trace");
        command
    };
    let ship = || source.ship(&format!("--to {table} --once"));
    let printed = [
        fail_with(&mut with(ship(), &own.cert, "wrong swordfish"), "AUTHENTICATION_FAILED"),
        succeed(&mut with(ship(), &own.cert, "right swordfish")),
        fail_with(
            &mut with(crosstap(&format!("records {table}")), &other.cert, "right swordfish"),
            "certificate",
        ),
        fail_with(
            &mut source.ship(&format!("--to clickhouses://me:swordfish@{}", server.address())),
            "CLICKHOUSE_PASSWORD",
        ),
    ];
    assert!(printed[1].contains("delivered 10 records"));
    assert!(!printed.concat().contains("swordfish"));
}
