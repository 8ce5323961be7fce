//! A NAT's legs in a table, with real addresses and with pseudonyms.

use crosstap_record::{Handshake, Nat, Record};
use serde_json::{Value, json};

use super::released::{released_source, restore_table};
use super::servers::ClickHouse;
use super::source::{Source, look_up};
use super::{KEY, json_lines};
use crate::harness::succeed;

/// Each connection's client and server, inside and outside.
const CONNECTIONS: [[&str; 4]; 3] = [
    ["100.64.1.7:5000", "198.51.100.7:443", "203.0.113.9:1001", "198.51.100.7:443"],
    ["[2001:db8::17]:5000", "[64:ff9b::c633:6408]:443", "203.0.113.10:1002", "198.51.100.8:443"],
    ["198.51.100.9:5000", "100.64.1.8:22", "198.51.100.9:5000", "203.0.113.11:1003"],
];

fn add_legs(source: &mut Source) {
    let tap = source.maker.tap_names_and_sites().remove(0).0;
    source.declare(Nat {
        name: "cgn".into(),
        inside: vec!["100.64.1.0/24".parse().unwrap(), "2001:db8::/64".parse().unwrap()],
        pool: vec!["203.0.113.0/24".parse().unwrap()],
        nat64: "64:ff9b::/96".parse().ok(),
        inside_taps: vec![tap],
        ..Nat::default()
    });
    let complete = source.maker.by_ref().filter(|record| record.handshake == Handshake::Complete);
    let legs = Vec::from_iter(CONNECTIONS.iter().zip(complete).flat_map(|(ends, like)| {
        [0, 1].map(|leg| {
            let [client, server] = [0, 1].map(|end| ends[2 * leg + end].parse().unwrap());
            let mut record = Record { client, server, ..like.clone() };
            record.c2s.taps = [leg as u16].into_iter().collect();
            record
        })
    }));
    source.publish("legs", &legs);
}

fn joined(place: &str, options: &str) -> Vec<Value> {
    look_up(place, &format!("--joined {options}")).iter().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn a_released_table_gets_the_nats_columns_and_either_address_finds_one_row_in_it() {
    let Some(server) = ClickHouse::start() else { return };
    let (mut source, table) = (released_source("0.8.0"), restore_table(&server, "0.8.0", "real"));
    assert!(!joined(&table, "").is_empty(), "it is searched without the columns");
    add_legs(&mut source);
    succeed(&mut source.ship(&format!("--once --name real --to {table}")));
    for end in CONNECTIONS.as_flattened() {
        let filter = format!("--endpoint {end}");
        let rows = joined(&table, &filter);
        assert_eq!(rows, joined(source.sink().to_str().unwrap(), &filter));
        assert_eq!(
            Value::from_iter(rows.iter().map(|row| json!([row["pieces"], row["nat"]]))),
            json!([[2, "cgn"]])
        );
    }
    assert!(
        server
            .sql("EXPLAIN indexes = 1 SELECT * FROM flows.real WHERE client_isn IN [1, 2]")
            .contains("by_isn")
    );

    server.sql("RENAME TABLE flows.real TO flows.records");
    server.load_views();
    let pairs = "SELECT client_ip, public_ip, public_port, nat64_ip FROM flows.connections WHERE nat = 'cgn' ORDER BY 3";
    assert_eq!(
        Vec::from_iter(server.sql(pairs).replace("::ffff:", "").lines()),
        [
            "100.64.1.7\t203.0.113.9\t1001\t\\N",
            "2001:db8::17\t203.0.113.10\t1002\t198.51.100.8",
            "198.51.100.9\t203.0.113.11\t1003\t\\N"
        ]
    );
}

#[test]
fn pseudonyms_cover_both_legs_whatever_the_subscribers_are_and_still_join() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    add_legs(&mut source);
    for (name, subscribers) in
        [("all", ""), ("inside", "--subscribers 100.64.0.0/10"), ("servers", "--subscribers 198.51.0.0/16")]
    {
        let (key, table) =
            (format!("--pseudonym-key {} {subscribers}", source.write("key", KEY)), server.table(name));
        let printed =
            json_lines(&succeed(&mut source.ship(&format!("--once --name {name} --to - {key}")))).concat();
        succeed(&mut source.ship(&format!("--once --to {table} {key}")));
        let shown = printed + &look_up(&table, "--joined").concat();
        for real in ["203.0.113.", "100.64.1.", "2001:db8::17"] {
            assert!(!shown.contains(real), "{name}: {real}");
        }
        assert_eq!(
            shown.contains("c633:6408"),
            name == "inside",
            "NAT64 shows a server as its outside leg does"
        );
        for (ends, port) in CONNECTIONS.iter().zip(1001..) {
            for end in ends {
                let rows = joined(&table, &format!("--endpoint {end} {key}"));
                let found =
                    Value::from_iter(rows.iter().map(|row| json!([row["pieces"], row["public_port"]])));
                assert_eq!(found, json!([[2, port]]), "{name}: {end}");
            }
        }
        assert_eq!(joined(&table, &format!("--prefix 203.0.113.0/24 {key}")).len(), 3, "{name}");
    }
}
