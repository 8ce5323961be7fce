//! An S3 store in memory that fails on request.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub enum S3Fault {
    Status(u16),
    /// No answer until the client hangs up.
    Hang,
    /// The answer comes in ten parts over this time.
    Slow(Duration),
    /// The connection closes before the answer's last byte.
    CutShort,
}

type Faults = Box<dyn FnMut(&str, &str) -> Option<S3Fault> + Send>;

struct State {
    objects: BTreeMap<String, Vec<u8>>,
    faults: Faults,
    served_bytes: usize,
}

/// Serves one bucket on loopback for as long as the process lives. It has no DeleteObjects.
pub struct S3Mock {
    address: SocketAddr,
    state: Arc<Mutex<State>>,
}

impl S3Mock {
    pub const SINK: &str = "s3://bucket";

    pub fn start() -> S3Mock {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        let state = Arc::new(Mutex::new(State {
            objects: BTreeMap::new(),
            faults: Box::new(|_, _| None),
            served_bytes: 0,
        }));
        let mock = S3Mock { address: listener.local_addr().expect("it is bound"), state: state.clone() };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = state.clone();
                std::thread::spawn(move || serve(stream, &state));
            }
        });
        mock
    }

    /// The variables that point a client at this store, with dummy keys.
    pub fn settings(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://{}", self.address);
        [("AWS_ENDPOINT", &*endpoint), ("AWS_ACCESS_KEY_ID", "dummy"), ("AWS_SECRET_ACCESS_KEY", "dummy")]
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .into()
    }

    /// `faults` is asked about each request, with its method and key. A listing's key is empty.
    pub fn set_faults(&self, faults: impl FnMut(&str, &str) -> Option<S3Fault> + Send + 'static) {
        self.state.lock().unwrap().faults = Box::new(faults);
    }

    /// Stores an object as another program would, under any key.
    pub fn insert(&self, key: &str, bytes: &[u8]) {
        self.state.lock().unwrap().objects.insert(key.to_owned(), bytes.to_vec());
    }

    /// The size of all answers' bodies so far.
    pub fn served_bytes(&self) -> usize {
        self.state.lock().unwrap().served_bytes
    }

    pub fn keys(&self) -> Vec<String> {
        self.state.lock().unwrap().objects.keys().cloned().collect()
    }
}

/// Answers one request, and closes the connection.
fn serve(mut stream: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(stream.try_clone()?);
    let head = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let head: Vec<String> = head.collect();
    let mut words = head.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ');
    let (method, target) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let key = path.trim_start_matches("/bucket").trim_start_matches('/');
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;

    let fault = (state.lock().unwrap().faults)(method, key);
    let only_creates = head.iter().any(|line| line == "if-none-match: *");
    let (mut status, mut body) = match fault {
        Some(S3Fault::Hang) => return reader.read_to_end(&mut body).map(drop),
        Some(S3Fault::Status(status)) => (status, Vec::new()),
        _ => match &mut state.lock().unwrap().objects {
            objects if only_creates && objects.contains_key(key) => (412, Vec::new()),
            objects => answer(objects, method, key, query, body),
        },
    };
    let range = head.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let mut content_range = String::new();
    if let Some((first, last)) = range.filter(|_| status == 200 && !body.is_empty()) {
        let (size, last) = (body.len(), last.parse().unwrap_or(body.len()));
        let range = first.parse().map_or(size.saturating_sub(last)..size, |first| first..size.min(last + 1));
        content_range = format!("Content-Range: bytes {}-{}/{size}\r\n", range.start, range.end - 1);
        (status, body) = body.get(range).map_or((416, Vec::new()), |part| (206, part.to_vec()));
    }
    state.lock().unwrap().served_bytes += if method == "HEAD" { 0 } else { body.len() };
    let head = format!(
        "HTTP/1.1 {status} -\r\nConnection: close\r\nETag: \"x\"\r\n{content_range}\
         Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let reply = [head.as_bytes(), if method == "HEAD" { &[] } else { &body }].concat();
    let whole = reply.len() - usize::from(matches!(fault, Some(S3Fault::CutShort)));
    let Some(S3Fault::Slow(time)) = fault else { return stream.write_all(&reply[..whole]) };
    reply.chunks(reply.len().div_ceil(10)).try_for_each(|part| {
        std::thread::sleep(time / 10);
        stream.write_all(part)
    })
}

fn answer(
    objects: &mut BTreeMap<String, Vec<u8>>,
    method: &str,
    key: &str,
    query: &str,
    body: Vec<u8>,
) -> (u16, Vec<u8>) {
    match method {
        "PUT" => drop(objects.insert(key.to_owned(), body)),
        "DELETE" => drop(objects.remove(key)),
        "GET" if key.is_empty() => return (200, listing(objects.keys(), query).into()),
        "GET" | "HEAD" => return objects.get(key).map_or((404, Vec::new()), |bytes| (200, bytes.clone())),
        _ => return (501, Vec::new()),
    }
    (200, Vec::new())
}

fn listing<'a>(keys: impl Iterator<Item = &'a String>, query: &str) -> String {
    let prefix = query.split('&').find_map(|part| part.strip_prefix("prefix="));
    let prefix = prefix.unwrap_or_default().replace("%2F", "/");
    let entry = |rest: &str| match rest.split_once('/').filter(|_| query.contains("delimiter=")) {
        Some((folder, _)) => format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"),
        None => format!(
            "<Contents><Key>{prefix}{rest}</Key><Size>1</Size>\
             <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        ),
    };
    let entries: BTreeSet<String> = keys.filter_map(|key| key.strip_prefix(&prefix)).map(entry).collect();
    format!("<ListBucketResult>{}</ListBucketResult>", entries.into_iter().collect::<String>())
}
