//! Targets as users type them.

use std::collections::HashSet;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};

use crate::clickhouse::{Place, TableAddress, Tables};
use crate::ipfix::Collector;
use crate::kafka::Topic;

#[derive(Clone, Debug, PartialEq)]
pub enum Destination {
    ClickHouse(TableAddress),
    Kafka(Topic),
    Ipfix(Collector),
    StandardOutput,
}

impl Destination {
    /// The name of a shipper to this target, unless the user gives one.
    pub fn shipper_name(&self) -> String {
        let name = match self {
            Destination::ClickHouse(table) => {
                format!("clickhouse-{}-{}.{}", table.server, table.database, table.name)
            }
            Destination::Kafka(topic) => format!("kafka-{}-{}", topic.brokers[0], topic.name),
            Destination::Ipfix(collector) => format!("ipfix-{}", collector.address),
            Destination::StandardOutput => "stdout".into(),
        };
        name.replace([':', '[', ']'], "-") + &self.place().suffix()
    }

    pub fn table(&self) -> Option<&TableAddress> {
        if let Destination::ClickHouse(table) = self { Some(table) } else { None }
    }

    pub(crate) fn place(&self) -> Place {
        self.table().map_or(Place::ONLY, |table| table.place)
    }

    /// One for each server of a table, and otherwise just one. An error never repeats the text, which may hold a password.
    pub fn all_in(text: &str) -> anyhow::Result<Vec<Destination>> {
        if Tables::is_meant_by(text) {
            return Ok(text.parse::<Tables>()?.0.into_iter().map(Destination::ClickHouse).collect());
        }
        let destination = match text.split_once("://") {
            None if text == "-" => Destination::StandardOutput,
            Some((scheme @ ("kafka" | "kafkas"), rest)) => {
                Destination::Kafka(parse_topic(rest, scheme == "kafkas")?)
            }
            Some((scheme @ ("ipfix" | "ipfix+tcp"), rest)) => {
                let address = with_port(rest.trim_end_matches('/'), 4739)
                    .with_context(|| format!("write {COLLECTOR_FORM}"))?;
                Destination::Ipfix(Collector { is_tcp: scheme == "ipfix+tcp", address })
            }
            _ => bail!("a target is {TABLE_FORM}, {TOPIC_FORM}, {COLLECTOR_FORM}, or - for standard output"),
        };
        Ok(vec![destination])
    }
}

const TABLE_FORM: &str = "clickhouse[s]://[USER@]HOST[:PORT][,HOST[:PORT]...][/DATABASE[/TABLE]]";
const TOPIC_FORM: &str = "kafka[s]://HOST[:PORT][,HOST[:PORT]...]/TOPIC";
const COLLECTOR_FORM: &str = "ipfix[+tcp]://HOST[:PORT]";

impl Tables {
    /// Whether the text names a table, well or badly, and not a sink.
    pub fn is_meant_by(text: &str) -> bool {
        matches!(text.split_once("://"), Some(("clickhouse" | "clickhouses", _)))
    }
}

impl FromStr for Tables {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Tables> {
        let (has_tls, default_port, rest) = match text.split_once("://") {
            Some(("clickhouse", rest)) => (false, 8123, rest),
            Some(("clickhouses", rest)) => (true, 8443, rest),
            _ => bail!("write {TABLE_FORM}"),
        };
        let (user, rest) = rest.rsplit_once('@').unwrap_or(("default", rest));
        ensure!(
            !user.contains(':') && !rest.contains("password="),
            "other users can read a command line, so give the password in CLICKHOUSE_PASSWORD"
        );
        let (servers, path) = rest.split_once('/').unwrap_or((rest, ""));
        let (database, name) = match path.split_terminator(['/', '.']).collect::<Vec<_>>()[..] {
            [] => ("default", "records"),
            [database] => (database, "records"),
            [database, name] => (database, name),
            _ => bail!("write {TABLE_FORM}"),
        };
        ensure!(
            is_word(user, "_-.@") && is_word(database, "_-") && is_word(name, "_-"),
            "write {TABLE_FORM}, with letters, digits, - and _ in the names"
        );
        let servers = with_ports(servers, default_port).with_context(|| format!("write {TABLE_FORM}"))?;
        ensure!(HashSet::<_>::from_iter(&servers).len() == servers.len(), "name each server once");
        let count = servers.len() as u64;
        let table = |(server, number)| TableAddress {
            has_tls,
            user: user.into(),
            server,
            database: database.into(),
            name: name.into(),
            place: Place { number, count },
        };
        Ok(Tables(servers.into_iter().zip(1..).map(table).collect()))
    }
}

fn parse_topic(text: &str, has_tls: bool) -> anyhow::Result<Topic> {
    ensure!(
        !text.contains('@'),
        "give Kafka's user and password in KAFKA_SASL_USERNAME and KAFKA_SASL_PASSWORD"
    );
    let topic = text.split_once('/').filter(|(_, name)| is_word(name, "_-.")).and_then(|(brokers, name)| {
        Some(Topic { has_tls, brokers: with_ports(brokers, 9092)?, name: name.into() })
    });
    topic.with_context(|| format!("write {TOPIC_FORM}"))
}

fn with_ports(servers: &str, default_port: u16) -> Option<Vec<String>> {
    servers.split(',').map(|server| with_port(server, default_port)).collect()
}

/// `HOST:PORT`, from that or `HOST`.
fn with_port(server: &str, default_port: u16) -> Option<String> {
    let (host, port) = match server.rsplit_once(':') {
        Some((host, port)) if !server.ends_with(']') => (host, port.parse().ok()?),
        _ => (server, default_port),
    };
    let server = format!("{host}:{port}");
    (is_word(host, "_-.") || server.parse::<std::net::SocketAddr>().is_ok()).then_some(server)
}

fn is_word(text: &str, signs: &str) -> bool {
    !text.is_empty() && text.chars().all(|sign| sign.is_ascii_alphanumeric() || signs.contains(sign))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_out_has_a_default() {
        for (text, name) in [
            ("-", "stdout"),
            ("clickhouse://db.example", "clickhouse-db.example-8123-default.records"),
            ("clickhouses://me@db.example/flows/", "clickhouse-db.example-8443-flows.records"),
            ("clickhouse://[::1]/flows/tcp", "clickhouse----1--8123-flows.tcp"),
            ("clickhouse://db:1/flows.tcp", "clickhouse-db-1-flows.tcp"),
            ("clickhouse://a:1,b/flows", "clickhouse-b-8123-flows.records.2-of-2"),
            ("kafka://a,[::1]:9093/tcp.records", "kafka-a-9092-tcp.records"),
            ("ipfix+tcp://flows.example/", "ipfix-flows.example-4739"),
        ] {
            assert_eq!(Destination::all_in(text).unwrap().pop().unwrap().shipper_name(), name);
        }
    }

    #[test]
    fn a_bad_target_is_refused_without_being_repeated() {
        for text in [
            "secret",
            "http://me:secret@db",
            "clickhouse://me:secret@db",
            "clickhouse://me:secret/x@db",
            "clickhouse://db/?password=secret",
            "clickhouse://db:secret",
            "clickhouse://db/a/b/secret",
            "clickhouse://db/a/secret`",
            "clickhouse:///secret",
            "clickhouse://secret,",
            "clickhouse://secret,b,secret:8123",
            "kafka://me:secret@a/topic",
            "kafka://secret",
            "ipfix://me:secret@a",
            "kafka://a,/secret",
        ] {
            let error = format!("{:#}", Destination::all_in(text).unwrap_err());
            assert!(!error.contains("secret"), "{error}");
        }
    }
}
