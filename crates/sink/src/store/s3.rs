//! A sink under an S3 prefix.

mod answers;
mod credentials;
mod ranges;

use std::error::Error;
use std::io;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crosstap_host::names::Names;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{DnsFuture, DnsResolver, HttpError};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientOptions, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use self::ranges::RangeBatch;
use super::FolderEntries;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a command keeps trying a store that answers with errors.
const RETRY_TIME: Duration = Duration::from_secs(30);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const RANGES_AT_ONCE: usize = 16;
/// A command's write is tried this often at least, each time with twice the time limit.
const MIN_ATTEMPTS: u32 = 3;
/// A command's first attempt at a write allows for a link this slow.
const SLOW_BYTES_PER_SECOND: f64 = 100_000.0;

#[derive(Debug)]
pub struct S3Bucket {
    /// Gives up on a request that is silent for `timeout`, however long a download takes.
    reader: PrefixStore<AmazonS3>,
    /// The client for uploads. It has no time limit of its own, since the client counts a whole upload as silence.
    writer: PrefixStore<AmazonS3>,
    timeout: Duration,
}

impl S3Bucket {
    pub fn open(
        address: &str,
        settings: impl IntoIterator<Item = (String, String)>,
    ) -> Result<S3Bucket, String> {
        S3Bucket::with_names(address, settings, Names::default())
    }

    fn with_names(
        address: &str,
        settings: impl IntoIterator<Item = (String, String)>,
        names: Names,
    ) -> Result<S3Bucket, String> {
        let location =
            address.strip_prefix("s3://").filter(|rest| !rest.is_empty() && !rest.starts_with('/'));
        let location = location.ok_or("expected a directory or s3://bucket/prefix")?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Path::parse(prefix).map_err(|error| error.to_string())?;
        let mut settings: Vec<_> = settings
            .into_iter()
            .filter(|(key, value)| key.starts_with("AWS_") && !value.is_empty())
            .collect();
        let timeout = match settings.extract_if(.., |(key, _)| key == "AWS_TIMEOUT").last() {
            Some((_, text)) => {
                crosstap_timing::parse_duration(&text).map_err(|error| format!("AWS_TIMEOUT: {error}"))?
            }
            None => DEFAULT_TIMEOUT,
        };
        credentials::keep_one_source(&mut settings)?;
        let client = ClientOptions::new().with_connect_timeout(CONNECT_TIMEOUT).with_timeout_disabled();
        let client = client.with_dns_resolver(Arc::new(KeptNames(AssertUnwindSafe(Arc::new(names)))));
        let store = |client, max_retries, retry_timeout| {
            let backoff = BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() };
            let builder = builder(client, &settings).with_bucket_name(bucket);
            let store = builder.with_retry(RetryConfig { backoff, max_retries, retry_timeout }).build();
            Ok::<_, String>(PrefixStore::new(store.map_err(|error| error.to_string())?, prefix.clone()))
        };
        Ok(S3Bucket {
            reader: store(
                client.clone().with_read_timeout(timeout),
                usize::MAX,
                RETRY_TIME.max(2 * timeout),
            )?,
            // Retries end soon, so that a node learns of an outage well within a record's deadline.
            writer: store(client, 3, Duration::from_secs(3))?,
            timeout,
        })
    }

    pub async fn try_put(&self, path: &str, bytes: Bytes, allowance: Duration) -> io::Result<()> {
        within(allowance.max(self.timeout), self.writer.put(&parse(path)?, bytes.into())).await.map(drop)
    }

    pub async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let limit = self.timeout + Duration::from_secs_f64(bytes.len() as f64 / SLOW_BYTES_PER_SECOND);
        let path = parse(path)?;
        retry(limit, || self.writer.put(&path, bytes.clone().into())).await.map(drop)
    }

    /// Fails with `AlreadyExists` if the path is taken, also by an attempt of its own whose answer was lost.
    pub async fn create(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let path = parse(path)?;
        let request = || self.writer.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        retry(self.timeout, request).await.map(drop)
    }

    pub async fn delete(&self, path: &str) -> io::Result<()> {
        let path = parse(path)?;
        retry(self.timeout, || self.writer.delete(&path)).await
    }

    pub async fn get(&self, path: &str) -> io::Result<Bytes> {
        Ok(self.reader.get(&parse(path)?).await?.bytes().await?)
    }

    /// The file's last bytes, or all of a shorter file, and its size.
    pub async fn get_tail(&self, path: &str, length: u64) -> io::Result<(Bytes, u64)> {
        let options = GetOptions::new().with_range(Some(GetRange::Suffix(length)));
        match self.reader.get_opts(&parse(path)?, options).await {
            Ok(answer) => {
                let size = answer.meta.size;
                Ok((answer.bytes().await?, size))
            }
            // An empty file has no range to give.
            Err(_) if self.is_empty(&parse(path)?).await => Ok((Bytes::new(), 0)),
            Err(error) => Err(error.into()),
        }
    }

    /// Asks through the writer, which gives up soon on a store that is away.
    async fn is_empty(&self, path: &Path) -> bool {
        within(CONNECT_TIMEOUT, self.writer.head(path)).await.is_ok_and(|file| file.size == 0)
    }

    pub async fn get_ranges(&self, path: &str, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let (path, mut parts) = (parse(path)?, Vec::new());
        for batch in ranges.chunks(RANGES_AT_ONCE).map(RangeBatch::new) {
            self.reader.get_opts(&path, batch.options()).await?;
            parts.extend(batch.parts()?);
        }
        Ok(parts)
    }

    pub async fn modified(&self, path: &str) -> io::Result<SystemTime> {
        Ok(self.reader.head(&parse(path)?).await?.last_modified.into())
    }

    /// The files at any depth under the folder.
    pub async fn files(&self, folder: &str) -> io::Result<Vec<String>> {
        let folder = parse(folder)?;
        list_whole(|| {
            self.reader.list(Some(&folder)).map_ok(|file| String::from(file.location)).try_collect()
        })
        .await
    }

    pub async fn entries(&self, folder: &str) -> io::Result<FolderEntries> {
        let folder = parse(folder)?;
        let listing = list_whole(|| self.reader.list_with_delimiter(Some(&folder))).await?;
        Ok(FolderEntries {
            files: listing.objects.into_iter().map(|file| file.location.into()).collect(),
            folders: listing.common_prefixes.into_iter().map(String::from).collect(),
        })
    }
}

/// The client's own look-up is part of each attempt to connect, and a slow one would never end in time.
struct KeptNames(AssertUnwindSafe<Arc<Names>>);

impl std::fmt::Debug for KeptNames {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("KeptNames")
    }
}

impl DnsResolver for KeptNames {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (names, address) = (Arc::clone(&self.0), format!("{host}:0"));
        Box::pin(async move {
            let mut hosts: Vec<_> = names.addresses(&address).await?.iter().map(|at| at.ip()).collect();
            // As the client would, to spread the load over the store's addresses.
            hosts.shuffle(&mut rand::rng());
            Ok(hosts)
        })
    }
}

fn builder(client: ClientOptions, settings: &[(String, String)]) -> AmazonS3Builder {
    // Not every store has DeleteObjects, and files are deleted one at a time anyway.
    let mut builder = AmazonS3Builder::new().with_client_options(client).with_disable_bulk_delete(true);
    builder = builder.with_http_connector(answers::Connector);
    for (key, value) in settings {
        if let Ok(key) = key.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let setting = |key| builder.get_config_value(&key);
    let endpoint = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint));
    let plain = endpoint.is_some_and(|endpoint| endpoint.starts_with("http://"));
    if plain { builder.with_allow_http(true) } else { builder }
}

fn parse(path: &str) -> io::Result<Path> {
    Path::parse(path).map_err(io::Error::other)
}

async fn within<T>(limit: Duration, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
    use object_store::Error::{AlreadyExists, PermissionDenied, Unauthenticated};
    match tokio::time::timeout(limit, request).await {
        Ok(Err(error @ (PermissionDenied { .. } | Unauthenticated { .. }))) => {
            Err(io::Error::new(io::ErrorKind::PermissionDenied, error))
        }
        Ok(Err(error @ AlreadyExists { .. })) => Err(io::Error::new(io::ErrorKind::AlreadyExists, error)),
        Ok(outcome) => Ok(outcome?),
        Err(_) => Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {limit:.1?}"))),
    }
}

/// Repeats a listing whose answer broke off. The client repeats only requests that got no answer, and downloads.
async fn list_whole<T, R>(request: impl Fn() -> R) -> io::Result<T>
where
    R: Future<Output = object_store::Result<T>>,
{
    let is_broken_off = |error: &object_store::Error| {
        std::iter::successors(error.source(), |&cause| cause.source()).any(|cause| cause.is::<HttpError>())
    };
    let began = Instant::now();
    loop {
        match request().await {
            Err(error) if is_broken_off(&error) && began.elapsed() < RETRY_TIME => {}
            outcome => return Ok(outcome?),
        }
        tokio::time::sleep(MAX_BACKOFF / 2).await;
    }
}

/// Repeats a write until it succeeds or is refused, or the store has had its time.
async fn retry<T, R>(mut limit: Duration, request: impl Fn() -> R) -> io::Result<T>
where
    R: Future<Output = object_store::Result<T>>,
{
    let (began, mut attempts) = (Instant::now(), 0);
    loop {
        attempts += 1;
        let outcome = within(limit, request()).await;
        match outcome.as_ref().map_err(io::Error::kind).err() {
            _ if attempts >= MIN_ATTEMPTS && began.elapsed() >= RETRY_TIME => return outcome,
            Some(io::ErrorKind::TimedOut) => limit *= 2,
            Some(io::ErrorKind::Other) => tokio::time::sleep(MAX_BACKOFF / 2).await,
            _ => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::sync::atomic::{AtomicBool, Ordering};

    use crosstap_testkit::S3Mock;

    use super::*;

    #[tokio::test]
    async fn a_look_up_may_take_longer_than_an_attempt_to_connect() {
        static HAS_ANSWERED: AtomicBool = AtomicBool::new(false);
        let mock = S3Mock::start();
        let settings =
            mock.settings().into_iter().map(|(key, value)| (key, value.replace("127.0.0.1", "localhost")));
        let names = Names::new(|_| {
            std::thread::sleep(CONNECT_TIMEOUT + Duration::from_millis(500));
            HAS_ANSWERED.store(true, Ordering::Relaxed);
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], 0))])
        });
        let bucket = S3Bucket::with_names(S3Mock::SINK, settings, names).unwrap();
        bucket.put("a", "b".into()).await.unwrap();
        assert_eq!(bucket.get("a").await.unwrap(), "b");
        assert!(HAS_ANSWERED.load(Ordering::Relaxed), "another resolver was asked");
    }
}
