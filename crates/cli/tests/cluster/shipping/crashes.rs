//! Two shares and their target, killed at random while files appear. `CROSSTAP_SHIP_KILLS` makes the run longer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crosstap_timing::MINUTE;
use rand::prelude::*;
use serde_json::Value;

use super::servers::{ClickHouse, Kafka};
use super::source::{START, Source, look_up};
use super::{KEY, assert_same_lines, json_lines, spread, wait_for};
use crate::harness::{Job, succeed};

/// Each round publishes files, waits until some but not all are delivered, and kills a share. Every third kills the target first.
fn ship_through_kills(source: &mut Source, options: &str, mut kill_target: impl FnMut(&mut SmallRng)) {
    const FILES_IN_A_ROUND: usize = 6;
    let rounds = std::env::var("CROSSTAP_SHIP_KILLS").map_or(6, |rounds| rounds.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(rounds);
    let start = |source: &Source, share: usize| {
        Job::start(&mut source.ship(&format!("{options} --workers 2 --share {}/2", share + 1)))
    };
    let mut shares = [0, 1].map(|share| start(source, share));
    for round in 0..rounds {
        let receipts = source.receipts();
        for file in 0..FILES_IN_A_ROUND {
            source.maker.time = START + rng.random_range(0..5) * MINUTE;
            let records = Vec::from_iter(source.maker.by_ref().take(rng.random_range(1..400)));
            for _ in 0..rng.random_range(1..=2) {
                source.publish(&format!("n-{round}-{file}"), &records);
            }
        }
        let began = Instant::now();
        wait_for("a delivery", || {
            shares.iter_mut().for_each(|share| assert!(share.is_running(), "{}", share.process.output()));
            (source.receipts() > receipts).then_some(())
        });
        std::thread::sleep(
            began.elapsed().min(Duration::from_millis(100)).mul_f64(rng.random::<f64>().powi(3)),
        );
        if round % 3 == 1 {
            kill_target(&mut rng);
        }
        let share = rng.random_range(0..shares.len());
        shares[share].process.kill().unwrap();
        shares[share] = start(source, share);
    }
    drop(shares);
    succeed(&mut source.ship(&format!("{options} --once")));
}

#[test]
fn clickhouse_ends_with_exactly_the_sinks_records() {
    let Some(mut server) = ClickHouse::start() else { return };
    let (mut source, table) = (Source::new(), server.table("records"));
    ship_through_kills(&mut source, &format!("--to {table}"), |_| server.kill_and_restart());
    let expected = source.lines();
    assert_same_lines(&look_up(&table, ""), &expected, "the table");
    println!("ClickHouse has {} records", expected.len());
}

#[test]
fn several_servers_end_with_each_record_on_just_one() {
    let Some(mut servers) = spread::start::<3>() else { return };
    let (mut source, table) = (Source::new(), spread::table(&servers));
    ship_through_kills(&mut source, &format!("--to {table}"), |rng| {
        servers.choose_mut(rng).unwrap().kill_and_restart()
    });
    assert_same_lines(&look_up(&table, ""), &source.lines(), "the tables");
    assert!(servers.iter().all(|server| spread::rows(server) > 0));
}

#[test]
fn kafka_ends_with_each_record_at_least_once_under_a_key_of_its_pseudonyms() {
    let Some(mut kafka) = Kafka::start() else { return };
    let mut source = Source::new();
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    ship_through_kills(&mut source, &format!("--to {} {key}", kafka.topic), |rng| {
        let broker = *[-1, -1, 1, 2, 3].choose(rng).unwrap();
        kafka.set("down", broker);
        std::thread::sleep(Duration::from_millis(rng.random_range(100..1200)));
        kafka.set("up", broker);
    });
    let expected = json_lines(&succeed(&mut source.ship(&format!("--to - --once {key}"))));
    assert_eq!(expected.len(), source.lines().len());

    let (messages, by_key) = wait_for("the consumer", || {
        let messages = kafka.messages();
        let by_key = BTreeMap::from_iter(messages.clone());
        (by_key.len() >= expected.len()).then_some((messages, by_key))
    });
    for (key, value) in &messages {
        assert_eq!(&by_key[key], value);
        let client: std::net::SocketAddr = key.split(' ').next().unwrap().parse().unwrap();
        assert_eq!(value.parse::<Value>().unwrap()["client_ip"], client.ip().to_string());
    }
    let mut values = Vec::from_iter(by_key.into_values());
    values.sort_unstable();
    assert_same_lines(&values, &expected, "the topic");
    println!("Kafka has {} messages for {} records", messages.len(), expected.len());
}
