//! The directory or S3 prefix that holds exported files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectStore, ObjectStoreExt, RetryConfig};

use crate::FormatError;
use crate::layout::{NODES, RECORDS, SUMMARIES};

/// Paths are relative to the sink, with `/` between their parts.
#[derive(Clone, Debug)]
pub struct Sink {
    address: Arc<str>,
    store: Arc<dyn ObjectStore>,
}

#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    #[error("cannot open the sink {address}: {problem}")]
    Open { address: String, problem: String },
    #[error("cannot {action} {location}: {cause}")]
    Request { action: &'static str, location: String, cause: Box<object_store::Error> },
    #[error("cannot read {location}: {cause}")]
    Unreadable { location: String, cause: FormatError },
}

impl SinkError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, SinkError::Request { cause, .. } if matches!(**cause, object_store::Error::NotFound { .. }))
    }
}

impl Sink {
    /// Opens a directory, which is created if need be, or `s3://bucket/prefix` with the `AWS_*` variables.
    pub fn open(address: &str) -> Result<Sink, SinkError> {
        if !address.contains("://") {
            std::fs::create_dir_all(address).map_err(|error| open_error(address, error))?;
        }
        Sink::open_existing(address)
    }

    /// Like [`Sink::open`], but a missing directory is an error.
    pub fn open_existing(address: &str) -> Result<Sink, SinkError> {
        if address.contains("://") {
            let settings = std::env::vars_os();
            let settings = settings
                .filter_map(|(key, value)| Some((key.into_string().ok()?, value.into_string().ok()?)));
            return Sink::open_s3(address, settings);
        }
        if !std::fs::metadata(address).map_err(|error| open_error(address, error))?.is_dir() {
            return Err(open_error(address, "it is not a directory"));
        }
        let store = LocalFileSystem::new_with_prefix(address).map_err(|error| open_error(address, error))?;
        Ok(Sink { address: address.into(), store: Arc::new(store.with_fsync(true)) })
    }

    /// Like [`Sink::open_existing`], but refuses a folder that holds other things and no exported files.
    /// That is most often the sink's parent or child, and would pass for a sink without connections.
    pub async fn open_for_reading(address: &str) -> Result<Sink, SinkError> {
        let sink = Sink::open_existing(address)?;
        let folders = sink.folders("").await?;
        if folders.is_empty()
            || folders.iter().any(|folder| [RECORDS, SUMMARIES, NODES].contains(&folder.as_str()))
        {
            return Ok(sink);
        }
        let hint =
            if folders.iter().any(|folder| folder == "records") { "; try its records folder" } else { "" };
        Err(open_error(address, format!("it has no {RECORDS} or {SUMMARIES} folder{hint}")))
    }

    /// Opens `s3://bucket/prefix` with `settings` in place of the environment's variables.
    pub fn open_s3(
        address: &str,
        settings: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Sink, SinkError> {
        let location =
            address.strip_prefix("s3://").filter(|rest| !rest.is_empty() && !rest.starts_with('/'));
        let location =
            location.ok_or_else(|| open_error(address, "expected a directory or s3://bucket/prefix"))?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Path::parse(prefix).map_err(|error| open_error(address, error))?;
        let store = s3_builder(settings).map_err(|problem| open_error(address, problem))?;
        let store = store.with_bucket_name(bucket).build().map_err(|error| open_error(address, error))?;
        Ok(Sink { address: address.into(), store: Arc::new(PrefixStore::new(store, prefix)) })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Stores the whole file durably or not at all, in place of any that has this path.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<(), SinkError> {
        self.request("write", path, async |path| self.store.put(&path, bytes.into()).await.map(drop)).await
    }

    pub async fn get(&self, path: &str) -> Result<Bytes, SinkError> {
        self.request("read", path, async |path| self.store.get(&path).await?.bytes().await).await
    }

    /// Succeeds also if the file is already gone.
    pub async fn delete(&self, path: &str) -> Result<(), SinkError> {
        let result = self.request("delete", path, async |path| self.store.delete(&path).await).await;
        result.or_else(|error| if error.is_not_found() { Ok(()) } else { Err(error) })
    }

    /// The paths of all files at any depth under the folder, sorted. `""` is the whole sink.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>, SinkError> {
        let list =
            async |path| self.store.list(Some(&path)).map_ok(|file| file.location.into()).try_collect().await;
        let mut paths: Vec<String> = self.request("list", folder, list).await?;
        paths.sort_unstable();
        Ok(paths)
    }

    /// The paths of the folders directly under the folder, sorted.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>, SinkError> {
        let listing =
            self.request("list", folder, async |path| self.store.list_with_delimiter(Some(&path)).await);
        let mut folders: Vec<String> = listing.await?.common_prefixes.into_iter().map(String::from).collect();
        folders.sort_unstable();
        Ok(folders)
    }

    /// The error for a file that was fetched but makes no sense.
    pub fn unreadable(&self, path: &str, cause: FormatError) -> SinkError {
        SinkError::Unreadable { location: self.location(path), cause }
    }

    fn location(&self, path: &str) -> String {
        format!("{}/{path}", self.address.trim_end_matches('/'))
    }

    async fn request<T>(
        &self,
        action: &'static str,
        path: &str,
        request: impl AsyncFnOnce(Path) -> object_store::Result<T>,
    ) -> Result<T, SinkError> {
        let fail =
            |cause| SinkError::Request { action, location: self.location(path), cause: Box::new(cause) };
        request(Path::parse(path).map_err(|error| fail(error.into()))?).await.map_err(fail)
    }
}

fn s3_builder(settings: impl IntoIterator<Item = (String, String)>) -> Result<AmazonS3Builder, &'static str> {
    // The library's own limits, 30 s a request and 3 minutes of retries, would overrun a record's deadline.
    let retry = RetryConfig {
        backoff: BackoffConfig::default(),
        max_retries: 3,
        retry_timeout: Duration::from_secs(3),
    };
    let mut builder = AmazonS3Builder::new()
        .with_retry(retry)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout), "2s")
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10s");
    for (key, value) in
        settings.into_iter().filter(|(key, value)| key.starts_with("AWS_") && !value.is_empty())
    {
        if let Ok(key) = key.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let setting = |key| builder.get_config_value(&key);
    // With none of these, the library would ask the cloud's metadata address unbidden.
    let credentials = setting(AmazonS3ConfigKey::AccessKeyId)
        .or(setting(AmazonS3ConfigKey::WebIdentityTokenFile).and(setting(AmazonS3ConfigKey::RoleArn)))
        .or(setting(AmazonS3ConfigKey::MetadataEndpoint));
    if credentials.is_none() {
        return Err("there are no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
    let endpoint = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint));
    let plain = endpoint.is_some_and(|endpoint| endpoint.starts_with("http://"));
    Ok(if plain { builder.with_allow_http(true) } else { builder })
}

fn open_error(address: &str, problem: impl ToString) -> SinkError {
    SinkError::Open { address: address.to_owned(), problem: problem.to_string() }
}
