//! `report routes`, beside the taps of the joined records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use ipnet::IpNet;
use rand::prelude::*;
use serde_json::Value;

use super::ask;
use super::reports::{prefix_of, unit};
use super::traffic::PREFIXES;
use super::truth::{MINUTE_US, Row, Truth, micros, text, time_text};

/// A row's place, and the taps of its way out and of its way back.
type Key = (String, [Vec<String>; 2]);

/// Asks for every kind of rows, of the whole sink and of a random range. The `sinks` have the same records.
pub fn check(sinks: &[&Path], truth: &Truth, rng: &mut StdRng) {
    let slack = (truth.minutes.end - truth.minutes.start).div_ceil(5);
    for by in ["total", "minute", "hour", "day", "week", "prefix", "asn", "group"] {
        let part = truth.minutes.start + rng.random_range(0..=slack)
            ..truth.minutes.end - rng.random_range(0..=slack);
        for minutes in [truth.minutes.clone(), part] {
            let times = minutes.start * MINUTE_US..minutes.end * MINUTE_US;
            let words = format!(
                "report routes --by {by} --from {} --to {}",
                time_text(times.start),
                time_text(times.end)
            );
            let rows = ask(&words, sinks[0]).0;
            assert!(sinks[1..].iter().all(|sink| ask(&words, sink).0 == rows), "digests change `{words}`");
            check_rows(&rows, (by, &times), truth, &words);
        }
    }
}

fn check_rows(rows: &[Value], (by, times): (&str, &Range<u64>), truth: &Truth, words: &str) {
    let (mut expected, mut totals) = (BTreeMap::<Key, Vec<&Row>>::new(), BTreeMap::<String, u64>::new());
    let joined = truth.connections.iter().map(|own| &own.joined);
    for record in joined.filter(|own| !own.has_failed() && times.contains(&own.first_us)) {
        for place in places_of(by, record) {
            *totals.entry(place.clone()).or_default() += 1;
            expected.entry((place, record.taps.clone())).or_default().push(record);
        }
    }
    let (mut given, mut sums) = (BTreeMap::<Key, Vec<&Value>>::new(), BTreeMap::<String, u64>::new());
    for row in rows {
        let (place, connections) = (text(&row[by]), row["connections"].as_u64().unwrap());
        let share = 100.0 * connections as f64 / totals[&place] as f64;
        assert!((row["share_pct"].as_f64().unwrap() - share).abs() < 0.001, "`{words}`: {row}");
        *sums.entry(place.clone()).or_default() += connections;
        if row["path"] != "unknown" {
            let taps = [0, 1].map(|at| BTreeSet::from_iter(runs(row, at).concat()).into_iter().collect());
            assert!(expected.contains_key(&(place.clone(), taps.clone())), "`{words}` invents {row}");
            given.entry((place, taps)).or_default().push(row);
        }
    }
    assert_eq!(sums, totals, "{words}");
    for (key, records) in &expected {
        let rows = given.get(key).map_or(&[][..], |rows| rows);
        // One that was picked up with a silent side may not have shown its way back.
        let is_sure = |own: &&&Row| {
            own.json["partial_scope"].is_null()
                && (own.json["handshake"] != "midstream" || own.json["path"] != "one_way")
        };
        let count = rows.iter().map(|row| row["connections"].as_u64().unwrap() as usize).sum();
        let bounds = records.iter().filter(is_sure).count()..=records.len();
        assert!(bounds.contains(&count), "`{words}` has {count} for {bounds:?} on {key:?}");
        for record in records.iter().filter(is_sure) {
            let minute = record.first_us / MINUTE_US * MINUTE_US;
            let fits = |row: &&Value| {
                let is_then =
                    unit(by).is_some() || (micros(&row["since"])..=micros(&row["until"])).contains(&minute);
                is_then && row["path"] == record.json["path"] && (0..2).all(|at| allows_loss(row, record, at))
            };
            assert!(rows.iter().any(fits), "`{words}` has {rows:?} for {}", record.json);
        }
        // A connection whose route changes after ten minutes has been on its first one too.
        let is_firm = |since: u64| {
            let began = |own: &Row| (since..since + MINUTE_US).contains(&own.first_us);
            let is_long = |own: &Row| own.last_us - own.first_us > 10 * MINUTE_US;
            records.iter().any(|own| began(own))
                || truth.connections.iter().any(|own| began(&own.joined) && is_long(&own.joined))
        };
        let mut dates =
            rows.iter().filter(|_| unit(by).is_none()).flat_map(|row| [&row["since"], &row["until"]]);
        assert!(dates.all(|date| is_firm(micros(date))), "`{words}` has {rows:?}");
    }
}

/// The taps of one way, in runs whose order the row states.
fn runs(row: &Value, direction: usize) -> Vec<Vec<String>> {
    let runs = row[["way_out", "way_back"][direction]].as_str().into_iter().flat_map(|way| way.split(", "));
    runs.filter(|&run| run != "?").map(|run| run.split(" > ").map(String::from).collect()).collect()
}

/// Whether the row's order agrees with the link on which the record lost segments.
fn allows_loss(row: &Value, record: &Row, direction: usize) -> bool {
    let Some(link) = record.link(direction) else { return true };
    let (up, down) = link.split_once('>').unwrap();
    runs(row, direction).iter().all(|run| {
        let position = |tap| run.iter().position(|own| own == tap);
        position(up).zip(position(down)).is_none_or(|(up, down)| up < down)
    })
}

fn places_of(by: &str, record: &Row) -> BTreeSet<String> {
    let listed = |address| PREFIXES.iter().find(|own| own.0.parse::<IpNet>().unwrap().contains(address));
    match (by, unit(by)) {
        // The epoch was a Thursday.
        (_, Some(minutes)) => {
            [time_text(record.first_us - (record.first_us + 3 * 1440 * MINUTE_US) % (minutes * MINUTE_US))]
                .into()
        }
        ("group", _) => record.addresses.iter().filter_map(listed).map(|own| own.1.into()).collect(),
        ("asn", _) => record.addresses.iter().filter_map(listed).map(|own| own.2.into()).collect(),
        ("prefix", _) => {
            let (server, all) = (record.addresses[1], PREFIXES.map(|own| own.0.parse::<IpNet>().unwrap()));
            let mut around =
                (0..=48).map_while(|length| IpNet::new(server, length).ok()).map(|own| own.trunc());
            let is_undivided = |own: &IpNet| !all.iter().any(|listed| own != listed && own.contains(listed));
            let routed =
                around.find(|own| all.iter().any(|listed| listed.contains(own)) && is_undivided(own));
            [routed.unwrap_or(prefix_of(record, 1)).to_string()].into()
        }
        _ => ["null".into()].into(),
    }
}
