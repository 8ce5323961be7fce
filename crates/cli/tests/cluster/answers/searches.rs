//! Random look-ups, each with the rows that it must give.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use rand::prelude::*;
use serde_json::Value;

use super::truth::{Connection, MINUTE_US, Row, Truth, text, time_text};

pub const SUBSCRIBERS: &str = "10.0.0.0/8,100.64.0.0/10,2000::/3";
const FILTERS: [&str; 17] = [
    "address",
    "prefix",
    "addresses",
    "endpoint",
    "port",
    "tap",
    "c2s-tap",
    "s2c-tap",
    "time",
    "active",
    "handshake",
    "established",
    "path",
    "link",
    "retransmitted",
    "partial",
    "partial-scope",
];

type Test<'a> = Box<dyn Fn(&Row) -> bool + 'a>;

struct Filter<'a> {
    words: String,
    /// With `--joined`, it is enough that one piece passes.
    is_of_a_piece: bool,
    passes: Test<'a>,
}

/// Each filter, with and without `--joined`, and mostly with a second one.
pub fn of_every_kind(truth: &Truth, rng: &mut StdRng) -> Vec<(String, Vec<Value>)> {
    let mut searches = Vec::new();
    for (name, is_joined) in FILTERS.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        let is_telling = |own: &&Connection| match name {
            "link" => own.joined.link(0).or(own.joined.link(1)).is_some(),
            _ => !is_joined || own.pieces.len() > 1,
        };
        let model = &truth.connections.iter().filter(is_telling).choose(rng).unwrap().joined;
        let second = *["", "", "port", "tap", "path", "handshake", "time"].choose(rng).unwrap();
        let second =
            (!["", name].contains(&second) && (name, second) != ("active", "time")).then_some(second);
        let filters = Vec::from_iter([name].into_iter().chain(second).map(|name| filter(name, model, rng)));
        let passes = |row: &Row, pieces: &[Row]| {
            filters
                .iter()
                .all(|own| if own.is_of_a_piece { pieces.iter().any(&own.passes) } else { (own.passes)(row) })
        };
        let rows: Vec<_> = match is_joined {
            true => truth
                .connections
                .iter()
                .filter(|own| passes(&own.joined, &own.pieces))
                .map(|own| &own.joined)
                .collect(),
            false => truth.pieces().filter(|piece| passes(piece, std::slice::from_ref(piece))).collect(),
        };
        let words = ["records"].into_iter().chain(is_joined.then_some("--joined"));
        let words = Vec::from_iter(words.chain(filters.iter().map(|own| &*own.words))).join(" ");
        searches.push((words, rows.into_iter().map(|row| row.json.clone()).collect()));
    }
    searches
}

/// One with the values of `model`.
fn filter<'a>(name: &'a str, model: &'a Row, rng: &mut StdRng) -> Filter<'a> {
    let end = rng.random_range(0..2);
    let (address, own) = (model.addresses[end], endpoints(model)[end]);
    let tap = model.taps.concat().choose(rng).unwrap().clone();
    let (value, passes): (String, Test) = match name {
        "address" => (address.to_string(), Box::new(move |row| row.addresses.contains(&address))),
        "prefix" => {
            let prefix = IpNet::new(address, rng.random_range(2..=if address.is_ipv4() { 30 } else { 64 }))
                .unwrap()
                .trunc();
            (prefix.to_string(), Box::new(move |row| row.addresses.iter().any(|own| prefix.contains(own))))
        }
        "addresses" => (
            format!("{address} --address {}", model.addresses[1 - end]),
            Box::new(|row| model.addresses.iter().all(|address| row.addresses.contains(address))),
        ),
        "endpoint" => (own.to_string(), Box::new(move |row| endpoints(row).contains(&own))),
        "port" => (
            own.port().to_string(),
            Box::new(move |row| endpoints(row).iter().any(|end| end.port() == own.port())),
        ),
        "tap" => (tap.clone(), Box::new(move |row| row.taps.concat().contains(&tap))),
        "c2s-tap" | "s2c-tap" => {
            (tap.clone(), Box::new(move |row| row.taps[usize::from(name == "s2c-tap")].contains(&tap)))
        }
        "time" | "active" => {
            let times = model.last_us - rng.random_range(0..2) * MINUTE_US
                ..model.last_us + rng.random_range(1..MINUTE_US);
            (
                format!("--from {} --to {}", time_text(times.start), time_text(times.end)),
                Box::new(
                    move |row| {
                        if name == "active" { row.overlaps(&times) } else { times.contains(&row.last_us) }
                    },
                ),
            )
        }
        "handshake" | "path" => {
            (text(&model.json[name]), Box::new(move |row| row.json[name] == model.json[name]))
        }
        "established" => (String::new(), Box::new(is_established)),
        "link" => {
            let link = model.link(0).or(model.link(1));
            (link.clone().unwrap(), Box::new(move |row| [row.link(0), row.link(1)].contains(&link)))
        }
        "retransmitted" => {
            (String::new(), Box::new(|row| (0..2).any(|at| row.count(at, "retransmissions") > 0)))
        }
        "partial" => (String::new(), Box::new(|row| row.json["partial"] == true)),
        _ => ("own_taps".into(), Box::new(|row| row.json["partial_scope"] == "own_taps")),
    };
    let words = match name {
        "time" => value,
        "addresses" => format!("--address {value}"),
        _ => format!("--{name} {value}"),
    };
    Filter { words, is_of_a_piece: ["time", "active", "link", "retransmitted"].contains(&name), passes }
}

/// A later piece shows it by its loss columns.
fn is_established(row: &Row) -> bool {
    let has_loss_columns =
        ["c2s_lost_before_tap", "s2c_lost_before_tap"].iter().any(|column| !row.json[column].is_null());
    !row.has_failed() && (row.json["resumed_from"].is_null() || has_loss_columns)
}

fn endpoints(row: &Row) -> [SocketAddr; 2] {
    let port = |column: &str| row.json[column].as_u64().unwrap() as u16;
    [(row.addresses[0], port("client_port")).into(), (row.addresses[1], port("server_port")).into()]
}

/// With `has_pseudonyms`, subscribers' addresses need only keep their prefixes.
#[track_caller]
pub fn assert_same(found: Vec<Value>, expected: &[Value], has_pseudonyms: bool, what: &str) {
    let hidden = Vec::from_iter(
        SUBSCRIBERS.split(',').filter(|_| has_pseudonyms).map(|own| own.parse::<IpNet>().unwrap()),
    );
    let line = |mut row: Value| {
        for column in ["client_ip", "server_ip"] {
            let address: IpAddr = text(&row[column]).parse().unwrap();
            if let Some(prefix) = hidden.iter().find(|prefix| prefix.contains(&address)) {
                row[column] = prefix.to_string().into();
            }
        }
        row.to_string()
    };
    let [found, expected] = [found, expected.to_vec()].map(|rows| {
        let mut lines = Vec::from_iter(rows.into_iter().map(line));
        lines.sort_unstable();
        lines
    });
    crate::shipping::assert_same_lines(&found, &expected, what);
}
