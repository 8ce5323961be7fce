//! A console on loopback, over a few minutes of records from 140 taps.

use std::sync::Arc;

use crosstap_console::{Console, OpenSource, Options, StatusSource};
use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_record::Record;
use crosstap_sink::Sink;
use crosstap_testkit::{PushWhole, RecordMaker};
use crosstap_timing::MILLISECOND;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The busiest tap's name, as a file's name could make it.
pub const MARKUP_TAP: &str = "<b id=tap>&";

pub struct Server {
    pub url: String,
    pub records: Vec<Record>,
    pub dir: TempDir,
}

impl Server {
    pub async fn start(password: Option<&str>, status: Option<StatusSource>) -> Server {
        Server::with_nodes(password, status, None).await
    }

    pub async fn with_nodes(
        password: Option<&str>,
        status: Option<StatusSource>,
        open: Option<OpenSource>,
    ) -> Server {
        let mut maker = RecordMaker::new(5, 140);
        (maker.spacing, maker.unanswered) = (60 * MILLISECOND, 0.3);
        let mut taps = maker.tap_names_and_sites();
        taps[0].0 = MARKUP_TAP.to_owned();
        let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default())));
        let records: Vec<Record> = maker.take(4000).inspect(|record| exporter.push_whole(record)).collect();
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let console = Console::bind(Options {
            sink,
            search: None,
            listen,
            password: password.map(String::from),
            proxy: None,
            status,
            open,
            packets: None,
        })
        .await
        .unwrap();
        let url = console.url().to_owned();
        tokio::spawn(console.serve());
        let server = Server { url, records, dir };
        server.publish("n1", exporter).await;
        server
    }

    pub async fn publish(&self, name: &str, mut exporter: Exporter) {
        let sink = Sink::open(self.dir.path().to_str().unwrap()).unwrap();
        for file in seal(name, vec![exporter.cut()]) {
            sink.put(&file.path, file.bytes).await.unwrap();
        }
    }

    /// The answer's status code, and the whole answer.
    pub async fn get(&self, path: &str, headers: &str) -> (u16, String) {
        self.get_absolute(&format!("/{}{}", self.address_and_root().1, &path[1..]), headers).await
    }

    pub fn address_and_root(&self) -> (&str, &str) {
        self.url.trim_start_matches("http://").split_once('/').unwrap()
    }

    pub async fn get_absolute(&self, path: &str, headers: &str) -> (u16, String) {
        let mut stream = tokio::net::TcpStream::connect(self.address_and_root().0).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        (answer.split(' ').nth(1).unwrap().parse().unwrap(), answer)
    }
}
