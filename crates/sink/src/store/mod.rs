//! The directory or S3 prefix that holds exported files.

mod directory;
mod parts;
mod pin;
mod s3;
mod stamp;

use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use directory::Directory;
pub use directory::DirectoryId;
use futures::{StreamExt, TryStreamExt, stream};
pub use parts::FileParts;
use s3::S3Bucket;
pub(crate) use stamp::NO_FOLDERS;
use tokio::time::timeout;

use crate::off_thread;
use crosstap_export::layout::{MARKER_PREFIX, NODES, NOTHING_FOUND, RECORDS, SUMMARIES, UNFINISHED};
use crosstap_export::{ExportFile, FormatError, Problem};

const PUTS_AT_ONCE: usize = 8;
pub(crate) const DELETES_AT_ONCE: usize = 32;
/// How long an upload to S3 waits to learn the age of an earlier one.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// Syncing a file system also waits for other programs' writes, so it pays only for so many files.
#[cfg(target_os = "linux")]
const MANY_FILES: usize = 256;

/// Paths are relative to the sink, with `/` between their parts.
#[derive(Clone, Debug)]
pub struct Sink {
    address: Arc<str>,
    store: Backend,
}

#[derive(Clone, Debug)]
enum Backend {
    Directory(Arc<Directory>),
    S3(Arc<S3Bucket>),
}

/// The paths of what lies directly in a folder.
#[derive(Debug, Default)]
pub struct FolderEntries {
    pub files: Vec<String>,
    pub folders: Vec<String>,
}

/// See [`Sink::claim`].
pub struct Claim {
    _lock: Option<std::fs::File>,
}

#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    #[error("cannot open the sink {address}: {problem}")]
    Open { address: String, problem: String },
    #[error("cannot {action} {location}: {cause}")]
    Request { action: &'static str, location: String, cause: io::Error },
    #[error("cannot read {location}: {cause}")]
    Unreadable { location: String, cause: FormatError },
}

impl SinkError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, SinkError::Request { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}

impl Sink {
    /// Opens a directory, which is created if need be, or `s3://bucket/prefix` with the `AWS_*` variables.
    pub fn open(address: &str) -> Result<Sink, SinkError> {
        if !is_url(address) {
            std::fs::create_dir_all(address).map_err(|error| open_error(address, error))?;
        }
        Sink::open_existing(address)
    }

    /// Like [`Sink::open`], but a missing directory is an error.
    pub fn open_existing(address: &str) -> Result<Sink, SinkError> {
        if !is_url(address)
            && !std::fs::metadata(address).map_err(|error| open_error(address, error))?.is_dir()
        {
            return Err(open_error(address, "it is not a directory"));
        }
        Sink::open_marked(address, None)
    }

    /// Opens a sink that may be away. Requests to a directory fail while it lacks the file `marker`. A bucket
    /// needs none, since nothing else can take its place.
    pub fn open_marked(address: &str, marker: Option<String>) -> Result<Sink, SinkError> {
        if is_url(address) {
            let settings = std::env::vars_os();
            let settings = settings
                .filter_map(|(key, value)| Some((key.into_string().ok()?, value.into_string().ok()?)));
            return Sink::open_s3(address, settings);
        }
        let root = std::path::absolute(address).map_err(|error| open_error(address, error))?;
        Ok(Sink {
            address: address.into(),
            store: Backend::Directory(Arc::new(Directory { root, marker, pin: None })),
        })
    }

    /// Like [`Sink::open_existing`], but [pinned](Sink::pinned).
    pub async fn open_for_reading(address: &str) -> Result<Sink, SinkError> {
        Sink::open_existing(address)?.pinned().await
    }

    /// The sink that is at this address now, unless [`Sink::top`] refuses it. Each of its requests fails while another
    /// directory is there, and none with [`SinkError::is_not_found`]. A remount may count as another, so a program that
    /// runs on pins anew for each answer or round.
    pub async fn pinned(&self) -> Result<Sink, SinkError> {
        let mut sink = self.clone();
        if let Backend::Directory(dir) = &mut sink.store {
            *dir = Arc::new(self.describe("list", "", on_disk(dir, "", |dir, _| dir.pinned()).await)?);
        }
        sink.top().await?;
        Ok(sink)
    }

    /// Whether this is [pinned](Sink::pinned) to the same place as an `earlier` one, so that what was read there holds.
    pub fn continues(&self, earlier: &Sink) -> bool {
        match (&self.store, &earlier.store) {
            (Backend::Directory(own), Backend::Directory(other)) => {
                own.pin.as_ref().zip(other.pin.as_ref()).is_some_and(|(own, other)| own.continues(other))
            }
            _ => self.address == earlier.address,
        }
    }

    /// The names at the sink's top that listings leave out, such as markers.
    pub async fn hidden_names(&self) -> Result<Vec<String>, SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, "", |dir, _| dir.names()).await,
            Backend::S3(bucket) => bucket.entries("").await.map(|top| top.files),
        };
        Ok(self.describe("list", "", outcome)?.into_iter().filter(|name| is_hidden(name)).collect())
    }

    /// What lies directly in the sink. Fails if crosstap wrote none of it. That is most often an empty mount point
    /// or the sink's parent or child, and would pass for a sink without connections.
    pub async fn top(&self) -> Result<FolderEntries, SinkError> {
        let top = self.entries("").await?;
        let has = |name: &str| top.folders.iter().chain(&top.files).any(|own| own == name);
        if [RECORDS, SUMMARIES, NODES, UNFINISHED, NOTHING_FOUND].into_iter().any(has) {
            return Ok(top);
        }
        let hint = if has("records") {
            "; try its records folder"
        } else {
            ". It is unmounted or was moved, or nothing has written to it yet"
        };
        Err(open_error(&self.address, format!("it has no {RECORDS} or {SUMMARIES} folder{hint}")))
    }

    /// Opens `s3://bucket/prefix` with `settings` in place of the environment's variables.
    pub fn open_s3(
        address: &str,
        settings: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Sink, SinkError> {
        let bucket = S3Bucket::open(address, settings).map_err(|problem| open_error(address, problem))?;
        Ok(Sink { address: address.into(), store: Backend::S3(Arc::new(bucket)) })
    }

    /// Whether that address, which need not exist, lies in this sink or in another directory that is one.
    pub fn holds(&self, address: &str) -> bool {
        if is_url(address) || !self.is_directory() {
            return Path::new(address).starts_with(&*self.address);
        }
        let (own, mut path) = (std::fs::canonicalize(&*self.address).ok(), PathBuf::new());
        for part in std::path::absolute(address).unwrap_or_default().components() {
            if part == Component::ParentDir {
                path.pop();
            } else {
                path.push(part);
            }
            path = path.canonicalize().unwrap_or(path);
        }
        let is_marker =
            |entry: std::fs::DirEntry| entry.file_name().to_string_lossy().starts_with(MARKER_PREFIX);
        let is_sink = |folder: &Path| {
            folder.join(SUMMARIES).is_dir() && folder.join(RECORDS).is_dir()
                || folder.read_dir().is_ok_and(|entries| entries.flatten().any(is_marker))
        };
        path.ancestors().any(|folder| Some(folder) == own.as_deref() || is_sink(folder))
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.store, Backend::Directory(_))
    }

    /// The fingerprint of the sink's marker. A bucket has none.
    pub async fn fingerprint(&self) -> Result<Option<DirectoryId>, SinkError> {
        let Backend::Directory(dir) = &self.store else { return Ok(None) };
        self.describe("look at", "", on_disk(dir, "", |dir, _| dir.fingerprint()).await)
    }

    /// For each group of folders, a number that changes with their entries. `None` if the store has no such thing.
    pub(crate) async fn stamps(&self, groups: Vec<Vec<String>>) -> Result<Option<Vec<u64>>, SinkError> {
        let Backend::Directory(dir) = &self.store else { return Ok(None) };
        let stamps =
            on_disk(dir, "", move |dir, _| groups.iter().map(|folders| stamp::stamp(dir, folders)).collect());
        self.describe("look at", SUMMARIES, stamps.await)
    }

    /// How many threads are in requests to a directory, also for callers that have given up. Clones of this count too.
    pub fn busy_threads(&self) -> usize {
        if let Backend::Directory(dir) = &self.store { Arc::strong_count(dir) - 1 } else { 0 }
    }

    /// Stores the whole file durably or not at all, in place of any that has this path. Outlasts a short
    /// outage of S3.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<(), SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, path, move |dir, path| dir.put(path, &bytes[..])).await,
            Backend::S3(bucket) => bucket.put(path, bytes).await,
        };
        self.describe("write", path, outcome)
    }

    /// Writes a file that only one of several callers can, each with `bytes` of its own. `None` for the others.
    ///
    /// A directory's is free again once its [`Claim`] is dropped or its process dies. S3's must be deleted.
    pub async fn claim(&self, path: &str, bytes: Bytes) -> Result<Option<Claim>, SinkError> {
        let own = bytes.clone();
        let outcome = match &self.store {
            Backend::Directory(dir) => {
                on_disk(dir, path, move |dir, path| dir.put_locked(path, &bytes)).await.map(Some)
            }
            Backend::S3(bucket) => bucket.create(path, bytes).await.map(|()| None),
        };
        match outcome {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                let is_own = !self.is_directory() && self.get(path).await? == own;
                Ok(is_own.then_some(Claim { _lock: None }))
            }
            outcome => self.describe("write", path, outcome).map(|_lock| Some(Claim { _lock })),
        }
    }

    /// [`Sink::put`] for each file, in any order.
    pub async fn put_all(&self, files: Vec<ExportFile>) -> Result<(), SinkError> {
        #[cfg(target_os = "linux")]
        if let (Backend::Directory(dir), MANY_FILES..) = (&self.store, files.len()) {
            return self.describe("write to", "", on_disk(dir, "", move |dir, _| dir.put_many(&files)).await);
        }
        let put = |file: ExportFile| async move { self.put(&file.path, file.bytes).await };
        stream::iter(files).map(put).buffer_unordered(PUTS_AT_ONCE).try_collect().await
    }

    /// Like [`Sink::put`], for a caller that tries again by itself. An upload to S3 may take `allowance` or
    /// `AWS_TIMEOUT`, whichever is longer. A write to a directory has no limit. If the caller drops it, the bytes are
    /// freed, though its thread may hang on.
    pub async fn try_put(&self, path: &str, bytes: Bytes, allowance: Duration) -> Result<(), SinkError> {
        match &self.store {
            Backend::Directory(dir) => {
                let owned = Arc::new(bytes);
                let lent = Arc::downgrade(&owned);
                self.describe("write", path, on_disk(dir, path, move |dir, path| dir.put(path, lent)).await)
            }
            Backend::S3(bucket) => self.describe("write", path, bucket.try_put(path, bytes, allowance).await),
        }
    }

    /// [`Sink::try_put`] for a file that may be there already. Returns for how long it has been, by the store's clock, or
    /// zero if that is not known.
    pub async fn try_put_again(
        &self,
        path: &str,
        bytes: Bytes,
        allowance: Duration,
    ) -> Result<Duration, SinkError> {
        let look = || async {
            let modified = self.modified(path);
            if self.is_directory() {
                modified.await.ok()
            } else {
                timeout(LOOK_TIMEOUT, modified).await.ok()?.ok()
            }
        };
        let put = async { self.try_put(path, bytes, allowance).await.map(|()| Instant::now()) };
        let (first, put) = match &self.store {
            Backend::Directory(_) => (look().await, put.await),
            // A request takes a round trip, which a record that is due cannot spare.
            Backend::S3(_) => futures::join!(look(), put),
        };
        let put_at = put?;
        let second = if first.is_some() { look().await } else { None };
        if let (Backend::Directory(dir), Some(first)) = (&self.store, first) {
            // The caller may fail too before it has told anyone. Only the next one's count depends on this.
            _ = on_disk(dir, path, move |dir, path| dir.set_modified(path, first)).await;
        }
        let apart = second.zip(first).and_then(|(second, first)| second.duration_since(first).ok());
        Ok(apart.unwrap_or_default() + put_at.elapsed())
    }

    pub async fn get(&self, path: &str) -> Result<Bytes, SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, path, Directory::get).await.map(Bytes::from),
            Backend::S3(bucket) => bucket.get(path).await,
        };
        self.describe("read", path, outcome)
    }

    /// Opens a file to read parts of it, and fetches its last `tail_bytes`. It blocks, so call it [`off_thread`].
    pub(crate) fn open_parts(&self, path: &str, tail_bytes: u64) -> io::Result<FileParts> {
        FileParts::open(&self.store, path, tail_bytes)
    }

    /// When the file was written, by the store's clock.
    pub async fn modified(&self, path: &str) -> Result<SystemTime, SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, path, Directory::modified).await,
            Backend::S3(bucket) => bucket.modified(path).await,
        };
        self.describe("read", path, outcome)
    }

    /// Succeeds also if the file is already gone.
    pub async fn delete(&self, path: &str) -> Result<(), SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, path, Directory::delete).await,
            Backend::S3(bucket) => bucket.delete(path).await,
        };
        self.describe("delete", path, outcome)
            .or_else(|error| if error.is_not_found() { Ok(()) } else { Err(error) })
    }

    /// Deletes those of the files that are there. In a directory it then removes `folder`, and those above it, while they
    /// are empty and not at the sink's top. A crash of the machine may undo any of it.
    pub(crate) async fn delete_all(&self, folder: &str, paths: Vec<String>) -> Result<(), SinkError> {
        if let Backend::Directory(dir) = &self.store {
            let outcome = on_disk(dir, folder, move |dir, folder| dir.delete_all(folder, &paths)).await;
            return self.describe("delete from", folder, outcome);
        }
        let delete = |path: String| async move { self.delete(&path).await };
        stream::iter(paths).map(delete).buffer_unordered(DELETES_AT_ONCE).try_collect().await
    }

    /// Deletes what writers that died have left unfinished in a folder. A write that is under way there fails.
    pub(crate) async fn delete_staged(&self, folder: &str) -> Result<(), SinkError> {
        let Backend::Directory(dir) = &self.store else { return Ok(()) };
        self.describe("delete from", folder, on_disk(dir, folder, Directory::delete_staged).await)
    }

    /// The paths of all files at any depth under the folder, sorted. `""` is the whole sink.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>, SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, folder, Directory::files).await,
            Backend::S3(bucket) => bucket.files(folder).await,
        };
        self.describe("list", folder, outcome).map(|paths| visible_in_order(folder, paths))
    }

    /// What lies directly in the folder, sorted.
    pub async fn entries(&self, folder: &str) -> Result<FolderEntries, SinkError> {
        let outcome = match &self.store {
            Backend::Directory(dir) => on_disk(dir, folder, Directory::entries).await,
            Backend::S3(bucket) => bucket.entries(folder).await,
        };
        let FolderEntries { files, folders } = self.describe("list", folder, outcome)?;
        Ok(FolderEntries {
            files: visible_in_order(folder, files),
            folders: visible_in_order(folder, folders),
        })
    }

    /// The paths of the folders directly under the folder, sorted.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>, SinkError> {
        Ok(self.entries(folder).await?.folders)
    }

    pub fn problem(&self, path: &str, text: impl ToString) -> Problem {
        Problem { location: self.location(path), text: text.to_string() }
    }

    /// The error for a file that could not be decoded.
    pub fn unreadable(&self, path: &str, cause: FormatError) -> SinkError {
        let location = self.location(path);
        match cause {
            FormatError::Unavailable(cause) => SinkError::Request { action: "read", location, cause },
            cause => SinkError::Unreadable { location, cause },
        }
    }

    /// A path as users know it.
    pub fn location(&self, path: &str) -> String {
        format!("{}/{path}", self.address.trim_end_matches('/'))
    }

    fn describe<T>(&self, action: &'static str, path: &str, outcome: io::Result<T>) -> Result<T, SinkError> {
        outcome.map_err(|cause| SinkError::Request { action, location: self.location(path), cause })
    }
}

async fn on_disk<T: Send + 'static>(
    directory: &Arc<Directory>,
    path: &str,
    request: impl FnOnce(&Directory, &str) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (directory, path) = (directory.clone(), path.to_owned());
    off_thread(move || request(&directory, &path)).await
}

/// Listings leave out files that are being written, and what other programs drop, such as macOS's `._*`.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.')
}

/// Leaves only paths that go on after `folder`. S3 also lists the empty object by which other programs keep the folder
/// itself.
fn visible_in_order(folder: &str, mut paths: Vec<String>) -> Vec<String> {
    let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
    paths.retain(|path| {
        path.len() > prefix.len() && path.starts_with(&prefix) && !path.split('/').any(is_hidden)
    });
    paths.sort_unstable();
    paths
}

fn is_url(address: &str) -> bool {
    address.contains("://")
}

fn open_error(address: &str, problem: impl ToString) -> SinkError {
    SinkError::Open { address: address.to_owned(), problem: problem.to_string() }
}
