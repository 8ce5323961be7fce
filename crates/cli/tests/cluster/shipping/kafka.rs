//! Shipping to brokers that throttle, stay silent, demand TLS or have many partitions.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::process::Command;

use super::servers::Kafka;
use super::source::Source;
use super::{KEY, assert_same_lines, wait_for};
use crate::harness::{Job, fail_with, succeed};

fn source_of(records: usize) -> Source {
    let mut source = Source::new();
    source.add("a", records);
    source
}

#[track_caller]
fn assert_has_each_once(kafka: &Kafka, source: &Source) {
    let expected = source.lines();
    let messages =
        wait_for("the consumer", || Some(kafka.messages()).filter(|all| all.len() >= expected.len()));
    let mut values = Vec::from_iter(messages.into_iter().map(|(_, value)| value));
    values.sort_unstable();
    assert_same_lines(&values, &expected, "the topic");
}

#[test]
fn a_throttled_write_is_not_sent_again() {
    let Some(kafka) = Kafka::start_with(&[("PROXY", "")]) else { return };
    let source = source_of(3000);
    succeed(&mut source.ship(&format!("--once --to {}", kafka.topic)));
    assert_has_each_once(&kafka, &source);
}

#[test]
fn brokers_that_are_named_and_silent_fail_no_run() {
    let Some(kafka) = Kafka::start() else { return };
    let (source, silent) = (source_of(10), [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
    let named: String = silent.iter().map(|broker| format!("{},", broker.local_addr().unwrap())).collect();
    let sound = kafka.topic.rsplit_once(',').unwrap().1;
    succeed(&mut source.ship(&format!("--once --to kafka://{named}{sound}")));
    assert_has_each_once(&kafka, &source);
}

#[test]
fn mutual_tls_reaches_a_broker_at_an_ipv6_address() {
    let (source, own) = (source_of(10), rcgen::generate_simple_self_signed(["::1".to_owned()]).unwrap());
    let pem = source.write("own.pem", &(own.signing_key.serialize_pem() + &own.cert.pem()));
    let Some(kafka) = Kafka::start_with(&[("PROXY", &pem)]) else { return };
    let mut ship = source.ship(&format!("--once --to {}", kafka.topic.replace("kafka:", "kafkas:")));
    succeed(
        ship.env("SSL_CERT_FILE", source.write("trusted.pem", &own.cert.pem())).env("KAFKA_CLIENT_PEM", pem),
    );
    assert_has_each_once(&kafka, &source);
}

#[test]
fn a_broker_is_trusted_by_any_file_in_the_folder_of_authorities() {
    let (source, own) = (source_of(10), rcgen::generate_simple_self_signed(["::1".to_owned()]).unwrap());
    let pem = source.write("own.pem", &(own.signing_key.serialize_pem() + &own.cert.pem()));
    let Some(kafka) = Kafka::start_with(&[("PROXY", &pem)]) else { return };
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("trusted.pem"), own.cert.pem()).unwrap();
    let mut ship = source.ship(&format!("--once --to {}", kafka.topic.replace("kafka:", "kafkas:")));
    succeed(ship.env("SSL_CERT_DIR", folder.path()).env("KAFKA_CLIENT_PEM", pem));
    assert_has_each_once(&kafka, &source);
}

#[test]
fn a_topic_may_have_more_partitions_than_the_shipper_may_open_files() {
    let Some(kafka) = Kafka::start_with(&[("PARTITIONS", "128")]) else { return };
    let source = source_of(1000);
    let ship = source.ship(&format!("--once --to {}", kafka.topic));
    let limited = ["-c", "ulimit -n 100 && exec \"$@\"", "sh"];
    succeed(Command::new("sh").args(limited).arg(ship.get_program()).args(ship.get_args()));
    assert_has_each_once(&kafka, &source);
}

#[test]
fn a_topic_refuses_other_pseudonyms_from_a_new_shipper() {
    let Some(kafka) = Kafka::start() else { return };
    let source = source_of(3);
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    let ship = |options: &str| source.ship(&format!("--once --to {} {options}", kafka.topic));
    succeed(&mut ship(&key));
    std::fs::remove_dir_all(source.sink().join("shippers")).unwrap();
    fail_with(&mut ship(""), "ship to a new topic");
    succeed(&mut ship(&key));
}

#[test]
fn requests_fit_a_brokers_limit_even_without_their_compression() {
    let Some(kafka) = Kafka::start_with(&[("PROXY", ""), ("PARTITIONS", "1")]) else { return };
    let source = source_of(8000);
    succeed(&mut source.ship(&format!("--once --to {}", kafka.topic)));
    assert_has_each_once(&kafka, &source);
    let mut sizes = kafka.messages().into_iter().map(|(key, value)| key.len() + value.len());
    for count in kafka.batches() {
        assert!(sizes.by_ref().take(count).sum::<usize>() < 900_000);
    }
    assert_eq!(sizes.count(), 0);
}

#[test]
fn a_name_that_was_used_for_another_target_vouches_for_neither_pseudonyms_nor_receipts() {
    let Some(kafka) = Kafka::start() else { return };
    let source = source_of(3);
    let key = format!("--pseudonym-key {}", source.write("key", KEY));
    let (hidden, real) = (format!("--once --name hidden {key}"), "--once --name real");
    for options in [&hidden, real] {
        succeed(&mut source.ship(&format!("{options} --to -")));
    }
    succeed(&mut source.ship(&format!("{hidden} --to {}", kafka.topic)));
    wait_for("the records", || (kafka.messages().len() == 3).then_some(()));
    fail_with(&mut source.ship(&format!("{real} --to {}", kafka.topic)), "ship to a new topic");
}

#[test]
fn a_name_carries_no_receipts_to_a_topic_of_the_same_name_in_another_cluster() {
    let [Some(main), Some(standby)] = [Kafka::start(), Kafka::start()] else { return };
    let mut source = source_of(3);
    let ship = |source: &Source, kafka: &Kafka, records: usize| {
        succeed(&mut source.ship(&format!("--once --name flows --to {}", kafka.topic)));
        wait_for("the records", || (BTreeSet::from_iter(kafka.messages()).len() == records).then_some(()));
    };
    ship(&source, &main, 3);
    source.add("later", 2);
    ship(&source, &standby, 5);
    ship(&source, &main, 5);
}

#[test]
fn a_shipper_stops_when_one_to_another_target_takes_its_cursor() {
    let Some(kafka) = Kafka::start() else { return };
    let source = source_of(3);
    let (mut shell, ship) = (Command::new("sh"), source.ship("--name flows --to -"));
    let earlier = Job::start(
        shell.args(["-c", r#""$@"; echo status $?"#, "sh"]).arg(ship.get_program()).args(ship.get_args()),
    );
    wait_for("a receipt", || (source.receipts() == 1).then_some(()));
    succeed(&mut source.ship(&format!("--once --name flows --to {}", kafka.topic)));
    assert!(earlier.succeeds().contains("Give each target its own --name\nstatus 3"));
}

#[test]
fn pieces_that_begin_in_one_microsecond_have_keys_of_their_own() {
    let Some(kafka) = Kafka::start() else { return };
    let mut source = Source::new();
    let first = source.maker.find(|record| record.partial_reasons.is_empty()).unwrap();
    let late = [3, 4].map(|tap| {
        let mut piece = crosstap_record::Record { resumed_from: Some(first.first_seen), ..first.clone() };
        piece.c2s.taps = [tap].into_iter().collect();
        piece
    });
    source.publish("pieces", &[&[first.clone()][..], &late].concat());
    succeed(&mut source.ship(&format!("--to {} --once", kafka.topic)));
    let messages = wait_for("the consumer", || Some(kafka.messages()).filter(|all| all.len() == 3));
    let keys = std::collections::BTreeSet::from_iter(messages.iter().map(|(key, _)| key));
    assert_eq!(keys.len(), 3);
    assert_eq!(keys.first().unwrap().split(' ').count(), 4, "a whole record's key is as it was");
}
