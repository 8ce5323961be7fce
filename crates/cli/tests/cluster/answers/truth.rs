//! All of a sink's records, as the manual describes them. Nothing here uses the product's own filters or sums.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;

use super::ask;
use crate::harness::read;

pub const DIRECTIONS: [&str; 2] = ["c2s", "s2c"];
pub const MINUTE_US: u64 = 60_000_000;

pub struct Truth {
    pub connections: Vec<Connection>,
    pub minutes: Range<u64>,
    /// By tap.
    pub sites: BTreeMap<String, String>,
}

pub struct Connection {
    pub joined: Row,
    pub pieces: Vec<Row>,
}

pub struct Row {
    pub json: Value,
    pub first_us: u64,
    pub last_us: u64,
    /// The client's, and the server's.
    pub addresses: [IpAddr; 2],
    /// By direction.
    pub taps: [Vec<String>; 2],
}

impl Truth {
    pub fn of(sink: &Path) -> Truth {
        let identity = |row: &Value, first: &Value| {
            format!(
                "{} {} {} {} {first}",
                row["client_ip"], row["client_port"], row["server_ip"], row["server_port"]
            )
        };
        let joined = ask("records --joined", sink).0.into_iter();
        let mut connections = BTreeMap::from_iter(joined.map(|row| {
            (identity(&row, &row["first_seen"]), Connection { joined: Row::new(row), pieces: Vec::new() })
        }));
        let pieces = ask("records", sink).0;
        assert_eq!(pieces.len(), read(sink, &mut Default::default()).len());
        for piece in pieces {
            let first = &piece[if piece["resumed_from"].is_null() { "first_seen" } else { "resumed_from" }];
            connections.get_mut(&identity(&piece, first)).unwrap().pieces.push(Row::new(piece));
        }
        let connections = Vec::from_iter(connections.into_values());
        for Connection { joined, pieces } in &connections {
            assert_eq!(joined.json["pieces"], pieces.len());
            for at in 0..2 {
                assert_eq!(
                    joined.count(at, "packets"),
                    pieces.iter().map(|own| own.count(at, "packets")).sum::<u64>()
                );
            }
        }
        let minutes = || {
            connections
                .iter()
                .flat_map(|own| [own.joined.first_us, own.joined.last_us])
                .map(|us| us / MINUTE_US)
        };
        let taps = ask("report taps", sink).0;
        Truth {
            minutes: minutes().min().unwrap()..minutes().max().unwrap() + 1,
            sites: taps
                .iter()
                .filter(|row| row["site"].is_string())
                .map(|row| (text(&row["tap"]), text(&row["site"])))
                .collect(),
            connections,
        }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Row> {
        self.connections.iter().flat_map(|connection| &connection.pieces)
    }
}

impl Row {
    fn new(json: Value) -> Row {
        Row {
            first_us: micros(&json["first_seen"]),
            last_us: micros(&json["last_seen"]),
            addresses: ["client_ip", "server_ip"].map(|column| text(&json[column]).parse().unwrap()),
            taps: DIRECTIONS
                .map(|way| json[format!("{way}_taps")].as_array().unwrap().iter().map(text).collect()),
            json,
        }
    }

    /// Null counts as zero.
    pub fn count(&self, direction: usize, column: &str) -> u64 {
        self.json[format!("{}_{column}", DIRECTIONS[direction])].as_u64().unwrap_or(0)
    }

    pub fn has_failed(&self) -> bool {
        ["refused", "unanswered", "half_open"].iter().any(|&word| self.json["handshake"] == word)
    }

    /// The link on which the direction lost the most.
    pub fn link(&self, direction: usize) -> Option<String> {
        let taps = self.json[format!("{}_lost_between", DIRECTIONS[direction])].as_array()?;
        Some(format!("{}>{}", text(&taps[0]), text(&taps[1])))
    }

    pub fn overlaps(&self, times_us: &Range<u64>) -> bool {
        times_us.start <= self.last_us && self.first_us < times_us.end
    }
}

pub fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}

pub fn micros(time: &Value) -> u64 {
    humantime::parse_rfc3339(&text(time)).unwrap().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

pub fn time_text(time_us: u64) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time_us)).to_string()
}
