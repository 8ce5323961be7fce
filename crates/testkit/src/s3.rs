//! A real S3 server for one test.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

const KEY: &str = "crosstap-test-key";
const SECRET: &str = "crosstap-test-secret";

/// SeaweedFS on loopback, with dummy keys and one empty bucket. Dropping it ends the server.
pub struct S3Server {
    process: Child,
    port: u16,
    master_port: u16,
    folder: TempDir,
}

impl S3Server {
    pub const BUCKET: &str = "records";

    /// `None` if `weed` is not installed.
    pub fn start() -> Option<S3Server> {
        let weed = crate::find_program("weed")?;
        let folder = tempfile::tempdir().expect("a temporary folder");
        let identities = serde_json::json!({"identities": [
            {"name": "test", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]},
        ]});
        std::fs::write(folder.path().join("s3.json"), identities.to_string()).expect("a writable folder");
        // SeaweedFS makes the bucket at an administrator's first write.
        let mut command = Command::new(weed);
        command.current_dir(folder.path()).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(std::fs::File::create(folder.path().join("log")).expect("a writable folder"));
        command.args(["-logtostderr", "server", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-volume.max=100"]);
        command.args(["-master.volumeSizeLimitMB=4096", "-volume.minFreeSpace=0"]);
        // A young master waits ten seconds before it makes a second volume.
        command.env("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
        let mut listeners = Vec::new();
        for service in ["s3", "master", "volume", "filer"] {
            for suffix in ["", ".grpc"] {
                let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
                command.arg(format!("-{service}.port{suffix}={}", listener.local_addr().unwrap().port()));
                listeners.push(listener);
            }
        }
        let [port, master_port] = [0, 2].map(|index| listeners[index].local_addr().unwrap().port());
        drop(listeners);
        let mut server =
            S3Server { process: command.spawn().expect("weed starts"), port, master_port, folder };
        server.wait_until_ready();
        Some(server)
    }

    /// The variables that point a client at this server: for `Command::envs` or `Sink::open_s3`.
    pub fn settings(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.port);
        let settings =
            [("AWS_ENDPOINT", &*endpoint), ("AWS_ACCESS_KEY_ID", KEY), ("AWS_SECRET_ACCESS_KEY", SECRET)];
        settings.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }

    /// For a test that pauses the server to make an outage.
    pub fn process_id(&self) -> u32 {
        self.process.id()
    }

    fn wait_until_ready(&mut self) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !self.answers().unwrap_or(false) {
            if Instant::now() > deadline || self.process.try_wait().is_ok_and(|status| status.is_some()) {
                let log = std::fs::read_to_string(self.folder.path().join("log")).unwrap_or_default();
                panic!("weed did not start:\n{log}");
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Whether the S3 port answers, and the master has heard of the volume server.
    fn answers(&self) -> std::io::Result<bool> {
        Ok(get(self.port, "/status")?.starts_with("HTTP/1.0 200")
            && get(self.master_port, "/dir/status")?.contains("\"Url\""))
    }
}

fn get(port: u16, path: &str) -> std::io::Result<String> {
    let mut stream = TcpStream::connect(("127.0.0.1", port))?;
    stream.set_read_timeout(Some(Duration::from_secs(2)))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    std::io::read_to_string(stream)
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
