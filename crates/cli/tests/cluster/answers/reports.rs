//! Random reports, and what the records allow in each of their cells.
//!
//! A record does not say when its packets passed. So a row's traffic lies between that of the connections which lie within its time
//! and that of those which overlap it. For a whole sink the two are the same.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::path::Path;

use ipnet::IpNet;
use rand::prelude::*;
use serde_json::Value;

use super::ask;
use super::traffic::PREFIXES;
use super::truth::{Connection, MINUTE_US, Row, Truth, text, time_text};

const UNITS: [(&str, u64); 4] = [("minute", 1), ("hour", 60), ("day", 1440), ("week", 10_080)];
/// A report's column, and the records' that it sums.
const SUMS: [(&str, &str); 11] = [
    ("packets", "packets"),
    ("bytes", "bytes"),
    ("retransmissions", "retransmissions"),
    ("handshake_retries", "retransmissions"),
    ("spurious", "spurious_retransmissions"),
    ("reordered", "reordered"),
    ("lost_before_tap", "lost_before_tap"),
    ("lost_between_taps", "lost_between_taps"),
    ("lost_after_tap", "lost_after_tap"),
    ("capture_gaps", "gaps"),
    ("capture_gap_bytes", "gap_bytes"),
];
const PATHS: [&str; 4] = ["symmetric", "asymmetric", "one_way", "no_reply"];
const COUNTS: [&str; 12] = [
    "connections",
    "attempts",
    "complete",
    "inferred",
    "refused",
    "unanswered",
    "half_open",
    "midstream",
    "symmetric",
    "asymmetric",
    "one_way",
    "no_reply",
];

#[derive(Clone)]
pub struct Question {
    kind: &'static str,
    by: &'static str,
    /// An option's name and value.
    filter: Option<(&'static str, String)>,
    minutes: Option<Range<u64>>,
    is_established: bool,
    /// In minutes.
    compare: Option<u64>,
    limit: Option<usize>,
}

/// A connection in a row.
struct Member<'a> {
    row: &'a Row,
    pieces: &'a [Row],
    /// Which of its directions count there.
    ways: [bool; 2],
    /// It belongs there for all its life. A tap's row has it only for each 10 s in which that tap saw it.
    is_steady: bool,
    /// It belonged there when it was counted.
    is_counted: bool,
}

impl Member<'_> {
    fn is_all_in(&self, times: &Range<u64>) -> bool {
        self.is_steady && lies_within(self.row, times)
    }
}

impl Question {
    /// Every report with every `--by`: once of the whole sink, and once of a random range with each filter that it takes.
    pub fn of_every_kind(truth: &Truth, rng: &mut StdRng) -> Vec<Question> {
        let (places, any): (&[_], &[_]) = (&["", "tap", "site"], &["", "tap", "site", "group", "asn"]);
        let mut forms =
            vec![("taps", "tap", places), ("gaps", "tap", places), ("handshakes", "prefix", &[""])];
        for kind in ["asymmetry", "loss", "rtt", "handshakes"] {
            forms.extend(["total", "minute", "hour", "day", "week"].map(|by| (kind, by, any)));
            forms.extend([(kind, "tap", places), (kind, "pair", places), (kind, "site", &["site"])]);
            forms.extend([(kind, "group", &["group"][..]), (kind, "asn", &["asn"])]);
            forms.extend((kind != "asymmetry").then_some((kind, "server", &["", ""][..])));
        }
        forms.extend(["loss", "rtt", "links"].map(|kind| (kind, "link", places)));
        forms.extend(
            ["link", "minute", "hour", "client", "server", "prefix"].map(|by| ("links", by, &["link"][..])),
        );
        let mut questions = Vec::new();
        for (kind, by, filters) in forms {
            let whole = Question {
                kind,
                by,
                filter: None,
                minutes: None,
                is_established: false,
                compare: None,
                limit: None,
            };
            for &name in filters.iter().filter(|&&name| name != "site" || !truth.sites.is_empty()) {
                let mut models = std::iter::repeat_with(|| &truth.connections.choose(rng).unwrap().joined);
                let filter = (!name.is_empty())
                    .then(|| (name, models.find_map(|row| places_of(name, row, truth).pop()).unwrap().0));
                // Most ranges of a long sink have over three hours.
                let slack = (truth.minutes.end - truth.minutes.start).div_ceil(5);
                let minutes = truth.minutes.start + rng.random_range(0..=slack)
                    ..truth.minutes.end - rng.random_range(0..=slack);
                let is_comparable = !["gaps", "links"].contains(&kind) && by != "prefix";
                questions.push(Question {
                    filter,
                    minutes: Some(minutes),
                    is_established: rng.random_bool(0.3),
                    compare: (is_comparable && rng.random_bool(0.1)).then(|| unit(by).unwrap_or(slack)),
                    limit: rng.random_bool(0.1).then(|| rng.random_range(1..5)),
                    ..whole
                });
            }
            questions.extend((filters != ["link"]).then_some(whole));
        }
        questions
    }

    /// Returns the rows and notes.
    pub fn check(&self, sink: &Path, truth: &Truth) -> (Vec<Value>, String) {
        let (rows, notes) = ask(&self.to_string(), sink);
        match (self.kind, self.by) {
            ("gaps", _) => assert_eq!(rows, [(); 0].map(Value::from), "{self}"),
            ("links", "client" | "server" | "prefix") => self.check_ranking(&rows, truth),
            ("links", _) | (_, "link") => self.check_links(&rows, truth),
            (_, "prefix") => self.check_prefixes(&rows, &notes, truth),
            _ => self.check_rows(&rows, &notes, truth),
        }
        if let Some(limit) = self.limit {
            assert_eq!(
                ask(&format!("{self} --limit {limit}"), sink).0,
                rows[..limit.min(rows.len())],
                "{self}"
            );
        }
        if let Some((shift, minutes)) = self.compare.zip(self.minutes.clone()) {
            let earlier =
                Question { minutes: Some(minutes.start - shift..minutes.end - shift), ..self.clone() };
            let earlier = ask(&earlier.to_string(), sink).0;
            let [present, earlier] = [&rows, &earlier]
                .map(|rows| BTreeMap::from_iter(rows.iter().map(|row| (self.key(row), row))));
            for row in ask(&format!("{self} --compare {shift}m"), sink).0 {
                let then =
                    unit(self.by).map(|_| time_text(super::truth::micros(&row[self.by]) - shift * MINUTE_US));
                let (key, earlier_key) = (self.key(&row), then.unwrap_or(self.key(&row)));
                for (column, value) in row.as_object().unwrap() {
                    let expected = match column.strip_prefix("earlier_") {
                        Some(column) => earlier.get(&earlier_key).map_or(&Value::Null, |row| &row[column]),
                        None => present.get(&key).map_or(value, |row| &row[column]),
                    };
                    assert_eq!(value, expected, "{column} of `{self} --compare {shift}m`");
                }
            }
        }
        (rows, notes)
    }

    fn times_us(&self) -> Range<u64> {
        self.minutes
            .as_ref()
            .map_or(0..u64::MAX, |minutes| minutes.start * MINUTE_US..minutes.end * MINUTE_US)
    }

    fn key(&self, row: &Value) -> String {
        match self.by {
            "pair" => format!("{} {}", text(&row["c2s_tap"]), text(&row["s2c_tap"])),
            "link" => format!("{}>{}", text(&row["upstream_tap"]), text(&row["downstream_tap"])),
            by => text(&row[by]),
        }
    }

    /// Each row's key, time and connections.
    fn expected_rows<'a>(&self, truth: &'a Truth) -> BTreeMap<String, (Range<u64>, Vec<Member<'a>>)> {
        let (mut rows, times) = (BTreeMap::new(), self.times_us());
        let is_asked = |row: &Row| row.overlaps(&times) && !(self.is_established && row.has_failed());
        for Connection { joined: row, pieces } in truth.connections.iter().filter(|own| is_asked(&own.joined))
        {
            let is_of_taps = self.is_of_taps();
            let is_steady = !is_of_taps
                || (periods(row) == 1 && !may_outlast_its_count(row))
                || (self.by != "pair" && row.taps.iter().all(|taps| taps.len() < 2));
            let is_counted =
                if self.by == "pair" { is_steady } else { !is_of_taps || !may_outlast_its_count(row) };
            let mut add = |key, times, ways| {
                rows.entry(key).or_insert((times, Vec::new())).1.push(Member {
                    row,
                    pieces,
                    ways,
                    is_steady,
                    is_counted,
                })
            };
            let named = match &self.filter {
                Some((name, value)) => {
                    places_of(name, row, truth).into_iter().find(|(own, _)| own == value).map(|own| own.1)
                }
                None => Some([true; 2]),
            };
            let Some(ways) = named else { continue };
            if let Some(minutes) = unit(self.by) {
                // The epoch was a Thursday.
                let length = minutes * MINUTE_US;
                let first = row.first_us.max(times.start);
                let first = first - (first + 3 * 1440 * MINUTE_US) % length;
                for start in (first..=row.last_us.min(times.end - 1)).step_by(length as usize) {
                    add(time_text(start), start.max(times.start)..(start + length).min(times.end), ways);
                }
            } else if self.by == "total" {
                add("null".into(), times.clone(), ways);
            } else {
                let places =
                    places_of(self.by, row, truth).into_iter().filter(|(key, _)| self.is_wanted(key, truth));
                places.for_each(|(key, ways)| add(key, times.clone(), ways));
            }
        }
        rows
    }

    fn is_of_taps(&self) -> bool {
        ["tap", "site", "pair"]
            .iter()
            .any(|&name| self.by == name || self.filter.as_ref().is_some_and(|own| own.0 == name))
    }

    fn is_wanted(&self, key: &str, truth: &Truth) -> bool {
        self.filter.as_ref().is_none_or(|(_, value)| {
            key == value
                || key.split([' ', '>']).any(|part| part == value || truth.sites.get(part) == Some(value))
        })
    }

    fn check_rows(&self, rows: &[Value], notes: &str, truth: &Truth) {
        let mut expected = self.expected_rows(truth);
        if (self.kind, self.by) == ("rtt", "server") {
            // However its connections are weighed, the first row is at least as slow as this.
            let least = |(times, members): &(Range<u64>, Vec<Member>)| {
                let is_timed =
                    members.iter().any(|own| own.is_all_in(times) && own.row.json["rtt_mean_us"].is_u64());
                members
                    .iter()
                    .filter_map(|own| own.row.json["rtt_min_us"].as_u64())
                    .min()
                    .filter(|_| is_timed)
            };
            let first = rows.first().and_then(|row| row["rtt_mean_us"].as_u64());
            assert!(first >= expected.values().filter_map(least).max(), "`{self}` lacks the slowest server");
        }
        for row in rows {
            let (times, members) = expected.remove(&self.key(row)).unwrap_or_default();
            let error = row["error_pct"].as_f64().unwrap_or(0.0);
            // A tap's `refused` are packets, and not handshakes.
            for (column, value) in row
                .as_object()
                .unwrap()
                .iter()
                .filter(|(column, _)| (self.kind, column.as_str()) != ("taps", "refused"))
            {
                let Some([least, most]) = bounds(column, &times, &members) else { continue };
                let value =
                    value.as_u64().unwrap_or(0) + row[format!("maybe_{column}")].as_u64().unwrap_or(0);
                let allowed = match self.by == "server" && notes.contains("only the leading") {
                    true if self.bounded_columns().contains(&column.as_str()) => {
                        value as f64 * (error + 0.01) / 100.0
                    }
                    true => f64::MAX,
                    false => 0.0,
                };
                assert!(
                    least as f64 <= value as f64 + allowed && value <= most,
                    "`{self}`: {column} should be {least} to {most} in {row}"
                );
            }
            self.check_rates(row);
            if self.kind == "rtt" && self.by != "server" {
                self.check_round_trips(row, &times, &members);
            }
        }
        let ranked = if self.by == "server" { self.bounded_columns().first() } else { Some(&"connections") };
        for ((key, (times, members)), column) in expected.iter().zip(ranked.into_iter().cycle()) {
            let [least, _] = bounds(column, times, members).unwrap();
            assert!(
                least <= most_unlisted(notes),
                "`{self}` has no row for {key}, which has {least} {column}"
            );
        }
    }

    /// Those of a server's row that `error_pct` speaks for. The first gives its rank.
    fn bounded_columns(&self) -> &[&'static str] {
        match self.kind {
            "loss" => &["retransmissions", "packets"],
            "handshakes" => &["failed", "connections"],
            _ => &[],
        }
    }

    fn check_rates(&self, row: &Value) {
        let sum = |columns: &[&str]| columns.iter().filter_map(|&column| row[column].as_f64()).sum::<f64>();
        for (rate, part, whole) in [
            ("retransmitted_pct", sum(&["retransmissions"]), sum(&["packets"])),
            ("established_pct", sum(&["complete", "inferred"]), sum(&["attempts"])),
            (
                "asymmetric_pct",
                sum(&["asymmetric"]),
                sum(&["symmetric", "asymmetric", "one_way", "maybe_one_way"]),
            ),
        ] {
            let is_right = |rate: f64| (rate - 100.0 * part / whole).abs() < 0.01;
            assert!(row[rate].as_f64().is_none_or(is_right), "`{self}`: {rate} in {row}");
        }
    }

    fn check_round_trips(&self, row: &Value, times: &Range<u64>, members: &[Member]) {
        let timed = members.iter().filter(|own| own.row.json["rtt_mean_us"].is_u64());
        if !timed.clone().all(|own| own.is_all_in(times)) {
            return;
        }
        let timed = Vec::from_iter(timed.map(|own| own.row));
        let sorted = |column: &str| {
            let mut values = Vec::from_iter(timed.iter().filter_map(|own| own.json[column].as_u64()));
            values.sort_unstable();
            values
        };
        assert_eq!(row["rtt_min_us"].as_u64(), sorted("rtt_min_us").first().copied(), "`{self}`: {row}");
        assert_eq!(row["rtt_max_us"].as_u64(), sorted("rtt_max_us").last().copied(), "`{self}`: {row}");
        // A connection gives a value between its extremes for each 10 s in which it was timed.
        let value = |own: &Row, column| {
            own.json[if periods(own) == 1 { "rtt_mean_us" } else { column }].as_u64().unwrap()
        };
        for percent in [50, 90, 99] {
            let Some(given) = row[format!("rtt_p{percent}_us")].as_u64() else { continue };
            let most_percent = |may_be_there: &dyn Fn(&Row) -> bool| {
                let there: u64 = timed.iter().filter(|own| may_be_there(own)).map(|own| periods(own)).sum();
                100.0 * there as f64
                    / (there + timed.iter().filter(|own| !may_be_there(own)).count() as u64) as f64
            };
            assert!(
                most_percent(&|own| value(own, "rtt_min_us") * 15 <= given * 16) >= percent as f64
                    && most_percent(&|own| value(own, "rtt_max_us") * 17 >= given * 16)
                        >= (100 - percent) as f64,
                "`{self}`: the {percent}th percentile is off by over a sixteenth in {row}"
            );
        }
    }

    fn check_prefixes(&self, rows: &[Value], notes: &str, truth: &Truth) {
        let mut failed = BTreeMap::<IpNet, u64>::new();
        for row in truth.connections.iter().map(|connection| &connection.joined) {
            if row.has_failed() && !self.is_established && self.times_us().contains(&row.first_us) {
                *failed.entry(prefix_of(row, 1)).or_default() += 1;
            }
        }
        for row in rows {
            let prefix: IpNet = text(&row["prefix"]).parse().unwrap();
            let within = prefix..=IpNet::from(prefix.broadcast());
            let expected = failed.extract_if(within, |_, _| true).map(|(_, count)| count).sum::<u64>() as f64;
            let (given, error) = (row["failed"].as_f64().unwrap(), row["error_pct"].as_f64().unwrap());
            assert!(
                given <= expected && expected <= given * (1.0001 + error / 100.0),
                "`{self}`: {row} for {expected}"
            );
        }
        assert!(failed.values().all(|&count| count <= most_unlisted(notes)), "`{self}` lacks a prefix");
    }

    /// A record names only a direction's worst link. That is its only one if two taps saw it.
    fn check_links(&self, rows: &[Value], truth: &Truth) {
        let (times, mut least, mut most) = (self.times_us(), BTreeMap::<String, u64>::new(), 0);
        for (piece, at) in
            truth.pieces().filter(|piece| piece.overlaps(&times)).flat_map(|piece| [(piece, 0), (piece, 1)])
        {
            let Some(link) = piece.link(at) else { continue };
            let (lost, is_only) = (piece.count(at, "lost_between_taps"), piece.taps[at].len() == 2);
            most += if !is_only || self.is_wanted(&link, truth) { lost } else { 0 };
            // A lost SYN is in its record and on no link. It leaves the handshake untimed.
            if is_only
                && piece.json["handshake_rtt_us"].is_u64()
                && self.is_wanted(&link, truth)
                && lies_within(piece, &times)
            {
                *least.entry(link).or_default() += lost;
            }
        }
        if self.by == "link" {
            let links = BTreeSet::from_iter(rows.iter().map(|row| self.key(row)));
            assert!(links.iter().all(|link| self.is_wanted(link, truth)), "`{self}` gives {links:?}");
            assert!(least.keys().all(|link| links.contains(link)), "`{self}` gives {links:?} for {least:?}");
        }
        let lost = rows.iter().filter_map(|row| row["lost_between_taps"].as_u64()).sum::<u64>();
        let range = least.values().sum()..=most;
        assert!(self.kind == "rtt" || range.contains(&lost), "`{self}` has a loss of {lost} for {range:?}");
    }

    fn check_ranking(&self, rows: &[Value], truth: &Truth) {
        let mut expected = BTreeMap::<String, u64>::new();
        for piece in truth.pieces().filter(|piece| piece.overlaps(&self.times_us())) {
            for at in (0..2).filter(|&at| piece.link(at).is_some_and(|link| self.is_wanted(&link, truth))) {
                let key = match self.by {
                    "prefix" => prefix_of(piece, 0).to_string(),
                    by => piece.addresses[usize::from(by == "server")].to_string(),
                };
                *expected.entry(key).or_default() += piece.count(at, "lost_between_taps");
            }
        }
        let given = Vec::from_iter(
            rows.iter().map(|row| (self.key(row), row["lost_between_taps"].as_u64().unwrap())),
        );
        assert!(given.is_sorted_by(|one, next| one.1 >= next.1), "{self}");
        assert_eq!(BTreeMap::from_iter(given), expected, "{self}");
    }
}

impl fmt::Display for Question {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "report {} --by {}", self.kind, self.by)?;
        self.filter.iter().try_for_each(|(name, value)| write!(out, " --{name} {value}"))?;
        if self.minutes.is_some() {
            write!(
                out,
                " --from {} --to {}",
                time_text(self.times_us().start),
                time_text(self.times_us().end)
            )?;
        }
        out.write_str(if self.is_established { " --established" } else { "" })
    }
}

/// `sound` has the same traffic as `sink`, without the gap of `tap`.
pub fn check_beside_a_gap(sink: &Path, sound: &Path, tap: &str) {
    let number = |row: &Value, column: &str| row[column].as_f64().unwrap_or(0.0);
    let (pieces, (total, notes)) = (ask("records", sink).0, ask("report loss --by total", sink));
    let packets: f64 = pieces.iter().map(|row| number(row, "c2s_packets") + number(row, "s2c_packets")).sum();
    assert_eq!(number(&total[0], "packets") + number(&total[0], "left_out_packets"), packets);
    let first_pieces = pieces.iter().filter(|row| row["resumed_from"].is_null()).count();
    assert_eq!(number(&total[0], "connections") + number(&total[0], "partial"), first_pieces as f64);
    assert!(
        total[0]["missing_taps"][0] == tap && notes.contains(&format!("Tap {tap} was missing from")),
        "{notes}"
    );
    for by in ["total", "minute", "hour", "tap", "site", "group", "asn"] {
        for row in ask(&format!("report loss --by {by}"), sink).0 {
            let is_much = 9.0 * number(&row, "left_out_packets") > number(&row, "packets");
            assert!(!is_much || row["retransmitted_pct"].is_null(), "{row}");
        }
        let [rows, true_rows] = [sink, sound].map(|sink| ask(&format!("report asymmetry --by {by}"), sink).0);
        for row in rows {
            let share = true_rows
                .iter()
                .find(|own| own[by] == row[by])
                .and_then(|own| own["asymmetric_pct"].as_f64());
            let bounds =
                number(&row, "asymmetric_min_pct")..=row["asymmetric_max_pct"].as_f64().unwrap_or(100.0);
            assert!(share.is_none_or(|share| bounds.contains(&share)), "{share:?} is outside {row}");
        }
    }
}

pub fn unit(by: &str) -> Option<u64> {
    UNITS.iter().find(|(name, _)| *name == by).map(|&(_, minutes)| minutes)
}

pub fn prefix_of(row: &Row, end: usize) -> IpNet {
    IpNet::new(row.addresses[end], if row.addresses[end].is_ipv4() { 24 } else { 48 }).unwrap().trunc()
}

/// A silent side may speak, or a route change, after a connection has been counted with its taps and path.
fn may_outlast_its_count(row: &Row) -> bool {
    row.last_us - row.first_us > 8_000_000
}

/// How many periods of 10 s it touches.
fn periods(row: &Row) -> u64 {
    row.last_us / 10_000_000 - row.first_us / 10_000_000 + 1
}

fn lies_within(row: &Row, times: &Range<u64>) -> bool {
    times.contains(&row.first_us) && times.contains(&row.last_us)
}

fn most_unlisted(notes: &str) -> u64 {
    notes
        .split_once("can have up to ")
        .map_or(0, |(_, rest)| rest.split(' ').next().unwrap().parse().unwrap())
}

/// The places of one kind that a connection counts in, each with the directions that do.
fn places_of(kind: &str, row: &Row, truth: &Truth) -> Vec<(String, [bool; 2])> {
    let site = |tap: &String| truth.sites.get(tap).map_or("null", |site| site).to_owned();
    let listed = |address| PREFIXES.iter().find(|own| own.0.parse::<IpNet>().unwrap().contains(address));
    // A direction may be silent for a whole piece.
    let or_null = |at: usize| {
        let may_be_silent = row.taps[at].is_empty() || periods(row) > 1 || may_outlast_its_count(row);
        Vec::from_iter(row.taps[at].iter().cloned().chain(may_be_silent.then(|| "null".into())))
    };
    let both = |keys: Vec<String>| [keys.clone(), keys];
    let keys = match kind {
        "tap" => row.taps.clone(),
        "site" => row.taps.each_ref().map(|taps| taps.iter().map(site).collect()),
        "link" => [0, 1].map(|at| Vec::from_iter(row.link(at))),
        "pair" => both(
            or_null(0)
                .iter()
                .flat_map(|out| or_null(1).into_iter().map(move |back| format!("{out} {back}")))
                .collect(),
        ),
        "group" => both(row.addresses.iter().filter_map(listed).map(|own| own.1.into()).collect()),
        "asn" => both(row.addresses.iter().filter_map(listed).map(|own| own.2.into()).collect()),
        _ => both(vec![row.addresses[1].to_string()]),
    };
    let places = BTreeSet::from_iter(keys.iter().flatten());
    places.into_iter().map(|key| (key.clone(), keys.each_ref().map(|own| own.contains(key)))).collect()
}

/// The least and the most that a count or a sum can be. `None` for other columns.
fn bounds(column: &str, times: &Range<u64>, members: &[Member]) -> Option<[u64; 2]> {
    if COUNTS.contains(&column) || column == "failed" {
        let counts = |row: &Row| match column {
            "connections" => true,
            "failed" => row.has_failed(),
            "attempts" => row.json["handshake"] != "midstream",
            _ => row.json["handshake"] == column || row.json["path"] == column,
        };
        let counted = members.iter().filter(|own| times.contains(&own.row.first_us));
        let may_differ = |own: &Member| PATHS.contains(&column) && may_outlast_its_count(own.row);
        let least = counted.clone().filter(|own| own.is_counted && counts(own.row) && !may_differ(own));
        return Some([
            least.count() as u64,
            counted.filter(|own| counts(own.row) || may_differ(own)).count() as u64,
        ]);
    }
    let (_, summed) = SUMS.iter().find(|(name, _)| *name == column)?;
    let mut bounds = [0; 2];
    for member @ Member { row, pieces, ways, .. } in members {
        if *summed != "retransmissions" || row.has_failed() == (column == "handshake_retries") {
            let sum = |column| {
                let ways = (0..2).filter(|&at| ways[at]);
                ways.flat_map(|at| pieces.iter().map(move |piece| piece.count(at, column))).sum::<u64>()
            };
            // Later packets may show that a loss was misjudged, which is then taken back in their own minute.
            let ceiling = if summed.starts_with("lost") { "retransmissions" } else { summed };
            let [least, most] =
                if member.is_all_in(times) { [sum(summed); 2] } else { [0, sum(summed).max(sum(ceiling))] };
            bounds = [bounds[0] + least, bounds[1] + most];
        }
    }
    Some(bounds)
}
