//! The targets that tests ship to, each a Python process on loopback.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{ChildStdin, Command, Stdio};

use tempfile::{NamedTempFile, TempDir};

use super::wait_for;
use crate::harness::Job;

/// Runs a script of this folder. Without the `package` that it needs, the test is skipped.
fn python(script: &str, package: &str) -> Option<Command> {
    let python = crosstap_testkit::find_program("python3")?;
    let check = format!("import importlib.util; assert importlib.util.find_spec('{package}')");
    if !Command::new(&python).args(["-c", &check]).output().unwrap().status.success() {
        crosstap_testkit::skip(&format!("Python lacks {package}"));
        return None;
    }
    let mut command = Command::new(python);
    command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/shipping").join(script));
    Some(command)
}

/// Waits for the line with which a server says where it listens.
fn listening(job: &mut Job) -> String {
    wait_for("a server", || {
        assert!(job.is_running(), "{}", job.process.output());
        let printed = job.process.output();
        let mut lines = printed.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        lines
            .find(|line| line.starts_with(|first: char| first.is_ascii_digit() || first == '['))
            .map(String::from)
    })
}

pub struct ClickHouse {
    command: Command,
    job: Job,
    /// Keeps the port from others through a restart.
    port: tokio::net::TcpSocket,
    pub dir: TempDir,
}

impl ClickHouse {
    pub fn start() -> Option<ClickHouse> {
        ClickHouse::start_with(|_| {})
    }

    pub fn start_with(configure: impl FnOnce(&mut Command)) -> Option<ClickHouse> {
        let (dir, port) = (TempDir::new().unwrap(), crosstap_local::reserve_port().unwrap());
        let mut command = python("clickhouse_front.py", "chdb")?;
        command.arg(dir.path()).arg(port.local_addr().unwrap().port().to_string()).env_remove("PASSWORD");
        configure(&mut command);
        let mut job = Job::start(&mut command);
        listening(&mut job);
        Some(ClickHouse { command, job, port, dir })
    }

    pub fn address(&self) -> std::net::SocketAddr {
        self.port.local_addr().unwrap()
    }

    pub fn table(&self, name: &str) -> String {
        format!("clickhouse://{}/flows/{name}", self.address())
    }

    /// `settings` are written as in a URL.
    pub fn set_profile(&self, settings: &str) {
        std::fs::write(self.dir.path().join("profile"), settings).unwrap();
    }

    /// Denies the statements in which this Python pattern is found. An empty one denies none.
    pub fn deny(&self, pattern: &str) {
        std::fs::write(self.dir.path().join("denied"), pattern).unwrap();
    }

    /// Imitates what the engine lacks, by replacing these texts in each statement.
    pub fn rewrite(&self, texts: &[(&str, &str)]) {
        let lines =
            String::from_iter(texts.iter().map(|(text, replacement)| format!("{text}\t{replacement}\n")));
        let [staged, path] = ["staged", "rewrites"].map(|name| self.dir.path().join(name));
        std::fs::write(&staged, lines).and_then(|()| std::fs::rename(staged, path)).unwrap();
    }

    pub fn kill_and_restart(&mut self) {
        self.kill();
        self.restart();
    }

    pub fn kill(&mut self) {
        self.job.process.kill().unwrap();
    }

    pub fn restart(&mut self) {
        self.job = Job::start(&mut self.command);
        listening(&mut self.job);
    }

    #[track_caller]
    pub fn sql(&self, sql: &str) -> String {
        let (mut stream, mut answer) = (TcpStream::connect(self.address()).unwrap(), String::new());
        write!(stream, "POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n{sql}", sql.len()).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        answer.split_once("\r\n\r\n").unwrap().1.trim().to_owned()
    }

    pub fn load_views(&self) {
        for view in
            include_str!("../../../../../queries/clickhouse/views.sql").split("CREATE OR REPLACE").skip(1)
        {
            self.sql(&format!("USE flows; CREATE {}", view.rsplit_once(";\n").unwrap().0));
        }
    }
}

pub struct Kafka {
    pub topic: String,
    orders: ChildStdin,
    job: Job,
    messages: NamedTempFile,
}

impl Kafka {
    pub fn start() -> Option<Kafka> {
        Kafka::start_with(&[])
    }

    /// `kafka_mock.py` explains the `variables`.
    pub fn start_with(variables: &[(&str, &str)]) -> Option<Kafka> {
        let messages = NamedTempFile::new().unwrap();
        let mut job = Job::start(
            python("kafka_mock.py", "confluent_kafka")?
                .envs(variables.to_vec())
                .arg(messages.path())
                .stdin(Stdio::piped()),
        );
        let topic = format!("kafka://{}/records", listening(&mut job));
        Some(Kafka { topic, orders: job.process.take_stdin().unwrap(), job, messages })
    }

    /// `state` is `up` or `down`, and `broker` is from 1 to 3, or -1 for all.
    pub fn set(&mut self, state: &str, broker: i32) {
        writeln!(self.orders, "{state} {broker}").unwrap();
    }

    /// How many messages each batch had that has passed the proxy.
    pub fn batches(&self) -> Vec<usize> {
        self.job
            .process
            .output()
            .lines()
            .filter_map(|line| line.strip_prefix("batch of ")?.parse().ok())
            .collect()
    }

    /// The keys and values that a consumer has read so far.
    pub fn messages(&self) -> Vec<(String, String)> {
        let text = std::fs::read_to_string(&self.messages).unwrap();
        let whole = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')?.split_once('\t'));
        whole.map(|(key, value)| (key.into(), value.into())).collect()
    }
}
