//! A real S3 server for one test.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

const KEY: &str = "crosstap-test-key";
const SERVICES: [&str; 4] = ["s3", "master", "volume", "filer"];
const SECRET: &str = "crosstap-test-secret";

/// SeaweedFS on loopback, with dummy keys and one empty bucket. Dropping it ends the server.
pub struct S3Server {
    process: Child,
    /// By setting, such as `s3.port`.
    ports: BTreeMap<String, u16>,
    folder: TempDir,
}

impl S3Server {
    pub const BUCKET: &str = "records";

    /// Takes about 15 s, most of it idle. `None` if `weed` is not installed.
    pub fn start() -> Option<S3Server> {
        let weed = crate::find_program("weed")?;
        let folder = tempfile::tempdir().expect("a temporary folder");
        let identities = serde_json::json!({"identities": [
            {"name": "test", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]},
        ]});
        std::fs::write(folder.path().join("s3.json"), identities.to_string()).expect("a writable folder");
        let mut command = Command::new(weed);
        command.current_dir(folder.path()).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(std::fs::File::create(folder.path().join("log")).expect("a writable folder"));
        command.args(["-logtostderr", "server", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-volume.max=100"]);
        command.args(["-master.volumeSizeLimitMB=4096", "-volume.minFreeSpace=0"]);
        // A young master waits ten seconds before it makes a second volume.
        command.env("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
        let settings =
            SERVICES.iter().flat_map(|service| [format!("{service}.port"), format!("{service}.port.grpc")]);
        let reserved: Vec<_> = settings.map(|name| (name, reserve_port().expect("a free port"))).collect();
        let port = |socket: &Socket| socket.local_addr().unwrap().as_socket().unwrap().port();
        let ports: BTreeMap<_, _> =
            reserved.iter().map(|(name, socket)| (name.clone(), port(socket))).collect();
        command.args(ports.iter().map(|(name, port)| format!("-{name}={port}")));
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        let mut server = S3Server { process: command.spawn().expect("weed starts"), ports, folder };
        server.wait_until_ready();
        // Each of the filer's folders under `buckets` is a bucket.
        let made = request(server.port("filer.port"), &format!("POST /buckets/{}/", S3Server::BUCKET));
        assert!(made.as_ref().is_ok_and(|answer| answer.starts_with("HTTP/1.0 201")), "no bucket: {made:?}");
        Some(server)
    }

    /// The variables that point a client at this server: for `Command::envs` or `Sink::open_s3`.
    pub fn settings(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://127.0.0.1:{}", self.port("s3.port"));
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

    /// The master finds room for one file at once, and then for no other until it has warmed up.
    fn answers(&self) -> std::io::Result<bool> {
        let assign = format!("GET /dir/assign?collection={}", S3Server::BUCKET);
        let is_ok =
            |port, line| request(self.port(port), line).map(|status| status.starts_with("HTTP/1.0 200"));
        Ok(is_ok("s3.port", "GET /status")?
            && is_ok("master.port", &assign)?
            && is_ok("master.port", &assign)?)
    }

    fn port(&self, setting: &str) -> u16 {
        self.ports[setting]
    }
}

/// Bound but not listening, so that the kernel gives the port to nobody else while `weed` starts.
fn reserve_port() -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).map(|()| socket)
}

/// Returns the status line. The S3 port sometimes leaves a connection open after it has answered.
fn request(port: u16, method_and_path: &str) -> std::io::Result<String> {
    let mut stream = TcpStream::connect(("127.0.0.1", port))?;
    stream.set_read_timeout(Some(Duration::from_secs(20)))?;
    stream.write_all(format!("{method_and_path} HTTP/1.0\r\nContent-Length: 0\r\n\r\n").as_bytes())?;
    let mut status = String::new();
    BufReader::new(stream).read_line(&mut status).map(|_| status)
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        // No setting moves these out of /tmp.
        for service in SERVICES {
            let port = self.port(&format!("{service}.port.grpc"));
            let _ = std::fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}
