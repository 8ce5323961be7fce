//! `crosstap ship`, against ClickHouse's engine and librdkafka's mock cluster.

mod changes;
mod clickhouse;
mod crashes;
mod ipfix;
mod kafka;
mod late_gaps;
mod lines;
mod nats;
mod oldest;
mod profiles;
mod pseudonyms;
mod released;
mod replicas;
mod restores;
pub mod servers;
mod sink_faults;
mod source;
mod spread;
mod tables;
mod ttl;
mod unshipped;

use std::time::{Duration, Instant};

use crate::harness::LIMIT;

pub const KEY: &str = "0123456789abcdeffedcba98765432101032547698badcfeefcdab8967452301\n";

/// The lines of JSON among what a command printed, sorted.
fn json_lines(printed: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(printed.lines().filter(|line| line.starts_with('{')).map(String::from));
    lines.sort_unstable();
    lines
}

#[track_caller]
pub fn assert_same_lines(found: &[String], expected: &[String], what: &str) {
    assert_eq!(found.len(), expected.len(), "{what}");
    found.iter().zip(expected).for_each(|(found, expected)| assert_eq!(found, expected, "{what}"));
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < LIMIT, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// The body of the answer to a request for the first address that a job has printed, followed by `rest`.
fn fetch(job: &crate::harness::Job, rest: &str) -> String {
    use std::io::Write;
    let url = wait_for("an address", || {
        Some(job.process.output().split_once("http://")?.1.split_once('\n')?.0.to_owned())
    });
    let (server, path) = url.split_once('/').unwrap();
    let mut stream = std::net::TcpStream::connect(server).unwrap();
    stream.set_read_timeout(Some(LIMIT)).unwrap();
    write!(stream, "GET /{path}{rest} HTTP/1.1\r\nHost: {server}\r\nConnection: close\r\n\r\n").unwrap();
    std::io::read_to_string(stream).unwrap().split_once("\r\n\r\n").unwrap().1.to_owned()
}
