//! A shipper whose `--from`, `--keep`, cursor and servers change at random, and which is killed, while files come and expire.
//!
//! `CROSSTAP_SHIP_SEEDS=3..40` runs other seeds.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crosstap_record::Record;
use crosstap_timing::{CaptureTime, DAY, MILLISECOND, SECOND};
use rand::prelude::*;
use serde_json::Value;

use super::nats::{SUBSCRIBERS, assert_hidden, every_role};
use super::servers::ClickHouse;
use super::source::Source;
use super::{KEY, json_lines, spread};
use crate::harness::{Job, capture_now, crosstap, succeed};

const RUNS: usize = 10;
/// Of the files, in days. No `--from` or `--keep` comes near one.
const AGES: [u64; 4] = [40, 20, 10, 1];
const PERIODS: [&str; 4] = ["5d", "15d", "30d", "90d"];
/// Each of a search's notes on what it may lack has one of these.
const DOUBTS: [&str; 4] = ["may be missing", "may have expired", "may not be whole", "It is not known"];

/// Records without their addresses.
type Rows = BTreeSet<String>;

fn rows(lines: &[String]) -> Rows {
    let rows = Rows::from_iter(lines.iter().map(|line| {
        let mut row: Value = line.parse().unwrap();
        (row["client_ip"], row["server_ip"]) = (Value::Null, Value::Null);
        row.to_string()
    }));
    assert_eq!(rows.len(), lines.len(), "a record is there twice");
    rows
}

struct Table<'a> {
    servers: Vec<&'a ClickHouse>,
    database: String,
    /// By age: all that had been published when a shipper last began to speak to each of its servers.
    due: [Rows; AGES.len()],
}

impl Table<'_> {
    fn address(&self) -> String {
        spread::table(self.servers.iter().copied()).replace("/flows", &format!("/{}", self.database))
    }

    /// Each server's answer about one of the database's tables, which may not be there yet.
    fn ask(&self, what: &str, name: &str, rest: &str) -> Vec<String> {
        let table = format!("{}.{name}", self.database);
        let ask = |server: &&ClickHouse| match server.sql(&format!("EXISTS {table}")) == "1" {
            true => server.sql(&format!("{what} {table} {rest}")),
            false => String::new(),
        };
        self.servers.iter().map(ask).collect()
    }

    fn statements(&self) -> Vec<String> {
        self.ask(
            "SELECT DISTINCT as_of_us FROM",
            "crosstap_progress",
            "WHERE records LIKE '% sink %' ORDER BY 1 DESC LIMIT 1",
        )
    }
}

struct World {
    source: Source,
    now: CaptureTime,
    key: String,
    roles: Vec<Record>,
    files: u64,
    /// By age: all that has ever been published.
    published: [Rows; AGES.len()],
}

impl World {
    fn new() -> World {
        let mut source = Source::new();
        let key = format!("--pseudonym-key {} --subscribers {SUBSCRIBERS}", source.write("key", KEY));
        let roles = every_role(&mut source);
        World { source, now: capture_now(), key, roles, files: 0, published: Default::default() }
    }

    fn publish(&mut self, at: usize) {
        self.files += 1;
        let first_seen = self.now - AGES[at] * DAY + self.files * SECOND;
        let moved = |own: &Record| Record { first_seen, last_seen: first_seen + MILLISECOND, ..own.clone() };
        let (records, alone) = (Vec::from_iter(self.roles.iter().map(moved)), Source::new());
        let file = self.source.publish(&format!("analyze-0-{}", self.files), &records);
        // The sink itself may not be whole, so its answer comes from a copy.
        let copy = alone.sink().join(file.strip_prefix(self.source.sink()).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).and_then(|()| std::fs::copy(file, copy)).unwrap();
        let printed = crosstap("records --format jsonl").arg(alone.sink()).output().unwrap().stdout;
        let added = rows(&json_lines(&String::from_utf8(printed).unwrap()));
        assert_eq!(added.len(), records.len());
        self.published[at].extend(added);
    }

    /// The rows that it finds, and whether it says that it may lack any.
    fn search(&self, table: &Table, options: &str) -> (Rows, bool) {
        let command = format!("records {} --format jsonl {} {options}", table.address(), self.key);
        let output = crosstap(&command).output().unwrap();
        let [printed, said] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        println!("{options}: {}, {said}", output.status);
        (rows(&json_lines(&printed)), !output.status.success() || DOUBTS.iter().any(|own| said.contains(own)))
    }

    fn check(&self, table: &Table) {
        let (all, _) = self.search(table, "");
        assert!(all.iter().all(|row| self.published.iter().any(|own| own.contains(row))));
        for at in (0..AGES.len()).filter(|&at| !table.due[at].is_subset(&all)) {
            assert!(
                self.search(table, &format!("--from {}d --to {}h", AGES[at] + 1, 24 * AGES[at] - 12)).1,
                "the records of {} days ago lack silently",
                AGES[at]
            );
        }
    }
}

fn change_at_random(seed: u64, [a, b]: &[ClickHouse; 2]) {
    let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), World::new());
    let mut tables = [(vec![a], "one"), (vec![b], "one"), (vec![a, b], "both")].map(|(servers, name)| {
        Table { servers, database: format!("{name}_{seed}"), due: Default::default() }
    });
    (0..AGES.len()).for_each(|at| world.publish(at));
    let (mut pass_time, mut chosen) = (Duration::from_secs(1), 0);
    for _ in 0..RUNS {
        let cursors =
            Vec::from_iter(std::fs::read_dir(world.source.sink().join("shippers")).into_iter().flatten());
        let mut cursors = Vec::from_iter(cursors.into_iter().map(|entry| entry.unwrap().path()));
        cursors.sort_by_key(|path| path.metadata().unwrap().created().ok());
        match rng.random_range(0..6) {
            0 | 1 => world.publish(rng.random_range(0..AGES.len())),
            2 => world.source.expire_before(world.now - *[30, 15].choose(&mut rng).unwrap() * DAY),
            3 => cursors.choose(&mut rng).into_iter().for_each(|path| std::fs::remove_dir_all(path).unwrap()),
            _ => chosen = rng.random_range(0..tables.len()),
        }
        let (table, mut options) = (&mut tables[chosen], String::new());
        for (option, values) in [("--from", &PERIODS[..]), ("--keep", &PERIODS), ("--name", &["x", "y"])] {
            if rng.random_bool(0.6) {
                options += &format!(" {option} {}", values.choose(&mut rng).unwrap());
            }
        }
        let (ending, before) = (rng.random_range(0..6), table.statements());
        options += [" --once", " --once", " --refill", " --once", "", ""][ending];
        println!("seed {seed}: {}{options}, ending {ending}", table.address());
        let began = Instant::now();
        let mut shipper =
            Job::start(&mut world.source.ship(&format!("--to {} {}{options}", table.address(), world.key)));
        if ending >= 3 {
            std::thread::sleep(pass_time.mul_f64(rng.random()));
            if ending == 5 { shipper.terminate() } else { shipper.process.kill().unwrap() }
        }
        super::wait_for("the shipper's end", || (!shipper.is_running()).then_some(()));
        pass_time = if ending < 3 { began.elapsed() } else { pass_time };
        println!("{}", shipper.process.output());
        if table.statements().iter().zip(before).all(|(now, before)| *now != before) {
            table.due = world.published.clone();
        }
        rng.random_bool(0.5).then(|| table.ask("OPTIMIZE TABLE", "records", "FINAL"));
        world.check(table);
    }
    for table in &tables {
        world.check(table);
        for name in ["records", "crosstap_progress"] {
            assert_hidden(&table.ask("SELECT * FROM", name, "").concat());
        }
    }

    // No rule has touched the newest records, so a table can get them all, and then has no doubt.
    let table = &tables[chosen];
    succeed(std::process::Command::new("rm").arg("-rf").arg(world.source.sink().join("shippers")));
    succeed(&mut world.source.ship(&format!("--to {} {} --once --keep 90d", table.address(), world.key)));
    let newest = AGES.len() - 1;
    assert_eq!(
        world.search(table, &format!("--from {}d", AGES[newest] + 1)),
        (world.published[newest].clone(), false)
    );
}

#[test]
fn each_search_equals_the_sinks_or_says_what_it_lacks_and_no_column_holds_a_protected_address() {
    let Some(servers) = spread::start::<2>() else { return };
    let seeds = std::env::var("CROSSTAP_SHIP_SEEDS").unwrap_or("0..2".into());
    let [first, end] = <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|number| number.parse().unwrap());
    (first..end).for_each(|seed| change_at_random(seed, &servers));
}
