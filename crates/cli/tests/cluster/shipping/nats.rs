//! A NAT's legs in a table, with real addresses and with pseudonyms.

use std::net::{IpAddr, SocketAddr};

use crosstap_record::{Handshake, NAT64_LENGTHS, Nat, Record, embedded_ipv4};
use ipnet::IpNet;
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
    source.declare(vec![Nat {
        name: "cgn".into(),
        inside: vec!["100.64.1.0/24".parse().unwrap(), "2001:db8::/64".parse().unwrap()],
        pool: vec!["203.0.113.0/24".parse().unwrap()],
        nat64: "64:ff9b::/96".parse().ok(),
        inside_taps: vec![tap],
        ..Nat::default()
    }]);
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

/// Each connection's client and server, at the inside tap and at the outside one. The first three cross a NAT.
const ROLES: [[&str; 4]; 8] = [
    ["[fd00:1::7]:1", "[2001:db8:ffff::a:50]:443", "[2001:db8:1::9]:1", "[2001:db8:ffff::a:50]:443"],
    // Under a NAT64 with a /64, to a host and to a subscriber with a public address.
    ["[fd00:2::7]:2", "[2001:db8:64:0:c6:3364:800:0]:443", "203.0.113.10:2", "198.51.100.8:443"],
    ["[fd00:2::7]:3", "[2001:db8:64:0:c6:1205:600:0]:443", "203.0.113.10:3", "198.18.5.6:443"],
    // To a cache, to the pool, to a neighbour, and to the pool and that subscriber by their IPv6 names.
    ["100.64.1.7:4", "192.0.2.5:443", "", ""],
    ["100.64.1.8:5", "203.0.113.77:5000", "", ""],
    ["100.64.1.9:6", "100.64.1.10:22", "", ""],
    ["[fd00:2::7]:7", "[2001:db8:64:0:cb:71:4d00:0]:5000", "", ""],
    ["", "", "[2001:db8:eeee::1]:8", "[64:ff9b::c612:506]:443"],
];
pub const SUBSCRIBERS: &str = "198.18.0.0/15";

/// Declares two NATs, and returns records in which their addresses have every role.
pub fn every_role(source: &mut Source) -> Vec<Record> {
    let prefixes = |list: &str| Vec::from_iter(list.split(' ').map(|prefix| prefix.parse().unwrap()));
    let tap = source.maker.tap_names_and_sites().remove(0).0;
    let nat = |name: &str, inside, pool| Nat {
        name: name.into(),
        inside: prefixes(inside),
        pool: prefixes(pool),
        inside_taps: vec![tap.clone()],
        ..Nat::default()
    };
    let carrier = nat("cgn", "100.64.1.0/24 fd00:2::/32", "203.0.113.0/24");
    let carrier = Nat { bypass: prefixes("192.0.2.0/28"), nat64: "2001:db8:64::/64".parse().ok(), ..carrier };
    source.declare(vec![nat("six", "fd00:1::/32", "2001:db8:1::/48"), carrier]);
    let complete = source.maker.by_ref().filter(|record| record.handshake == Handshake::Complete);
    let legs = ROLES.iter().zip(complete).flat_map(|(ends, like)| {
        [0, 1].map(|leg| {
            let (client, server) = (ends[2 * leg].parse().ok()?, ends[2 * leg + 1].parse().ok()?);
            let mut record = Record { client, server, ..like.clone() };
            [record.c2s.taps, record.s2c.taps] = [(); 2].map(|()| [leg as u16].into_iter().collect());
            Some(record)
        })
    });
    legs.flatten().collect()
}

/// Fails if the `text` has an address of [`every_role`] that must be hidden, also as a part of another.
#[track_caller]
pub fn assert_hidden(text: &str) {
    let protected = ["fd00::/16", "2001:db8:1::/48", "203.0.113.0/24", "100.64.1.0/24", SUBSCRIBERS];
    let is_protected =
        |address: &IpAddr| protected.iter().any(|own| own.parse::<IpNet>().unwrap().contains(address));
    let ends = ROLES.as_flattened().iter().filter_map(|end| end.parse::<SocketAddr>().ok());
    let real = Vec::from_iter(ends.map(|end| end.ip()).filter(is_protected));
    let words = text.split(|sign: char| !sign.is_ascii_hexdigit() && !":.".contains(sign));
    for address in words.filter_map(|word| word.parse::<IpAddr>().ok()).map(|own| own.to_canonical()) {
        assert!(!real.contains(&address), "{address} is bare");
        if let IpAddr::V6(own) = address {
            let embedded = NAT64_LENGTHS.map(|length| embedded_ipv4(own, length).into());
            assert!(!embedded.iter().any(|part| real.contains(part)), "{address} has a bare address in it");
        }
    }
}

#[test]
fn a_nats_address_has_one_pseudonym_in_every_role_by_which_it_is_found_and_its_legs_join() {
    let Some(server) = ClickHouse::start() else { return };
    let mut source = Source::new();
    let records = every_role(&mut source);
    source.publish("roles", &records);
    let shape = |rows: Vec<Value>| {
        let mut rows =
            Vec::from_iter(rows.iter().map(|row| json!([row["client_port"], row["pieces"]]).to_string()));
        rows.sort_unstable();
        rows
    };
    for (name, subscribers) in [("all", String::new()), ("public", format!("--subscribers {SUBSCRIBERS}"))] {
        let (key, table) =
            (format!("--pseudonym-key {} {subscribers}", source.write("key", KEY)), server.table(name));
        let printed = succeed(&mut source.ship(&format!("--once --name {name} --to - {key}")));
        succeed(&mut source.ship(&format!("--once --to {table} {key}")));
        assert_hidden(&printed);
        assert_hidden(&server.sql(&format!("SELECT * FROM flows.{name}")));
        for host in ["192.0.2.5", "2001:db8:ffff::a:50", "2001:db8:64:0:c6:3364:800:0", "198.51.100.8"] {
            assert_eq!(printed.contains(host), name == "public", "{host}");
        }
        assert_eq!(joined(&table, "").len(), ROLES.len(), "{name}");
        for end in records.iter().flat_map(|record| [record.client, record.server]) {
            let filter = format!("--address {}", end.ip());
            let expected = shape(joined(source.sink().to_str().unwrap(), &filter));
            assert_eq!(shape(joined(&table, &format!("{filter} {key}"))), expected, "{name}: {end}");
        }
        // The host whose real address looks like the cache's client is not that client.
        let rows = joined(&table, "").into_iter();
        let alike = Vec::from_iter(rows.filter(|row| row["client_port"] == 4)).remove(0)["client_ip"].take();
        assert!(look_up(&table, &format!("--address {} {key}", alike.as_str().unwrap())).is_empty());
    }
}

#[test]
fn a_released_file_with_legs_leaks_nothing_and_its_released_rows_are_still_found() {
    let Some(server) = ClickHouse::start() else { return };
    let source = released_source("0.9.0-nat");
    let key = format!("--pseudonym-key {} --subscribers {SUBSCRIBERS}", source.write("key", KEY));
    let (old, new) = (restore_table(&server, "0.9.0-nat", "hidden"), server.table("anew"));
    let printed = succeed(&mut source.ship(&format!("--once --to - {key}")));
    assert_eq!(json_lines(&printed).len(), source.lines().len());
    assert_hidden(&printed);
    succeed(&mut source.ship(&format!("--once --to {new} {key}")));
    assert_eq!(joined(&new, &format!("--address fd00:1::7 {key}"))[0]["pieces"], 2);
    assert_eq!(joined(&new, &format!("--address 198.51.100.8 {key}"))[0]["pieces"], 2, "under a /64");
    for is_upgraded in [false, true] {
        is_upgraded.then(|| succeed(&mut source.ship(&format!("--once --name hidden --to {old} {key}"))));
        for end in ROLES.as_flattened().iter().filter(|end| !end.is_empty()) {
            let expected = look_up(source.sink(), &format!("--endpoint {end}")).len();
            let found = [&old, &new].map(|table| look_up(table, &format!("--endpoint {end} {key}")).len());
            assert_eq!(found, [expected; 2], "{end}");
        }
    }
}
