//! The configuration file and the cluster's credentials.
//!
//! [`create`] lays out a cluster's directory. [`Config::load`] reads the file back, and
//! [`Config::credentials`] reads one party's credentials from beside it.

mod certificate;
mod credentials;
mod directory;
mod fault;
mod names;
mod nats;
mod parse;
mod render;
mod renewal;
mod voters;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
pub use certificate::Certificate;
pub use credentials::{Credentials, DEFAULT_VALIDITY, EARLIEST_ISSUE};
pub use crosstap_record::Nat;
pub use directory::{FILE_NAME, TICKET_FILE, create, create_valid_for, remove_ticket, ticket_time};
pub use fault::ConfigError;
pub use names::{Identity, NODE_SERVER_NAME, check_address, check_name, some_of};
pub use nats::load_nats;
pub use renewal::{
    ALL_PARTIES, REVOKED_FILE, issue, parties_named, read_revocations, renew, revocations_path,
    write_revocations,
};
pub use voters::vote_risk;

/// The site of a node or tap that names none.
pub const DEFAULT_SITE: &str = "main";

/// Limits that hold for the file and the command line alike.
pub const IDLE_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_secs(30 * 86_400);
pub const RESUME_WINDOWS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(86_400);
pub const MAX_SKEW: Duration = Duration::from_secs(60);
pub const MIN_MEMORY: ByteSize = ByteSize::mib(32);

/// A cluster's settings. The comments that [`create`] writes into the file explain each one.
#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    /// The directory that holds the file. Set by [`Config::load`]; [`create`] ignores it.
    pub dir: PathBuf,
    /// The path by which `dir` was reached, if that is another. Files that are watched follow a link in it that is switched.
    pub linked_dir: Option<PathBuf>,
    /// The file's name in `dir`.
    pub file_name: PathBuf,
    pub shards: u16,
    pub copies: u8,
    pub batch: Duration,
    pub idle_timeout: Duration,
    pub resume_window: Duration,
    pub max_skew: Duration,
    pub max_lag: Duration,
    pub commit_interval: Duration,
    pub failure_timeout: Duration,
    /// A directory, which is absolute after loading, or `s3://bucket/prefix`.
    pub sink: String,
    pub keep_records: Option<Duration>,
    pub keep_summaries: Option<Duration>,
    pub prefix_groups: Option<PathBuf>,
    pub autonomous_systems: Option<PathBuf>,
    /// Bytes per node.
    pub memory: Option<u64>,
    pub nodes: Vec<NodeEntry>,
    /// Sorted by name after loading.
    pub taps: Vec<TapEntry>,
    pub nats: Vec<Nat>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct NodeEntry {
    pub name: String,
    pub site: String,
    /// `host:port`, where the node listens and where others reach it.
    pub address: String,
    pub voter: bool,
    /// `host:port` of the metrics and health endpoint.
    pub metrics: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TapEntry {
    pub name: String,
    pub site: String,
}

const NOT_FOUND: &str = "no such file; give the cluster's directory with --config or CROSSTAP_CONFIG, \
    or create a cluster with `crosstap up` or `crosstap init`";

impl Default for Config {
    /// The default settings, with no nodes and no taps.
    fn default() -> Self {
        Self {
            dir: PathBuf::new(),
            shards: 1024,
            copies: 2,
            batch: crosstap_timing::DEFAULT_BATCH.to_duration(),
            idle_timeout: crosstap_timing::DEFAULT_IDLE_TIMEOUT.to_duration(),
            resume_window: crosstap_timing::DEFAULT_RESUME_WINDOW.to_duration(),
            max_skew: Duration::from_millis(250),
            max_lag: crosstap_timing::DEFAULT_MAX_LAG.to_duration(),
            linked_dir: None,
            commit_interval: crosstap_timing::DEFAULT_COMMIT_INTERVAL.to_duration(),
            failure_timeout: crosstap_timing::DEFAULT_FAILURE_TIMEOUT.to_duration(),
            sink: "records".into(),
            keep_records: None,
            keep_summaries: None,
            prefix_groups: None,
            autonomous_systems: None,
            memory: None,
            nodes: Vec::new(),
            taps: Vec::new(),
            nats: Vec::new(),
            file_name: FILE_NAME.into(),
        }
    }
}

impl Config {
    /// Reads and checks a configuration file, or the one in a cluster's directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let path = if path.is_dir() { path.join(FILE_NAME) } else { path.to_owned() };
        let text = std::fs::read_to_string(&path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => ConfigError::file(&path, NOT_FOUND),
            _ => ConfigError::io(&path)(error),
        })?;
        let mut dir = std::path::absolute(&path).map_err(ConfigError::io(&path))?;
        dir.pop();
        // The cluster state holds the sink's path, which must not depend on how the file was reached.
        let real_dir = dir.canonicalize().map_err(ConfigError::io(&path))?;
        // The folders that a `..` leaves may be removed later.
        if let Some(start) = dir.ancestors().find(|start| start.ends_with("..")) {
            let rest = dir.components().skip(start.components().count());
            dir = start.canonicalize().map_err(ConfigError::io(&path))?.components().chain(rest).collect();
        }
        let linked_dir = Some(dir).filter(|dir| *dir != real_dir);
        let config =
            parse::parse(&text, real_dir, linked_dir).map_err(|fault| fault.in_file(&path, &text))?;
        Ok(Config { file_name: path.file_name().unwrap_or_default().into(), ..config })
    }

    /// Holds settings that are in no file to the ranges and relations of those that are.
    pub fn check(&self) -> Result<(), ConfigError> {
        let parsed = parse::parse(&render::render(self), self.dir.clone(), None);
        parsed.map(drop).map_err(|fault| ConfigError::Setting(fault.message))
    }

    /// Reads a party's credentials from the `credentials` directory beside the file.
    pub fn credentials(&self, identity: &Identity) -> Result<Credentials, ConfigError> {
        identity.check().map_err(ConfigError::Setting)?;
        Credentials::load(&self.credentials_path(identity), identity)
    }

    pub fn credentials_path(&self, identity: &Identity) -> PathBuf {
        directory::credentials_path(self.linked_dir.as_ref().unwrap_or(&self.dir), identity)
    }

    /// Who a program that only reads runs as: `preferred`, unless only the other such party's file can be read here.
    pub fn reader(&self, preferred: Identity) -> Identity {
        let is_here = |party: &Identity| std::fs::File::open(self.credentials_path(party)).is_ok();
        [preferred.clone(), Identity::Console, Identity::Admin].into_iter().find(is_here).unwrap_or(preferred)
    }

    pub fn node(&self, name: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Every party that the file declares, the administrator and the console.
    pub fn identities(&self) -> impl Iterator<Item = Identity> {
        let nodes = self.nodes.iter().map(|node| Identity::Node(node.name.clone()));
        let taps = self.taps.iter().map(|tap| Identity::Tap(tap.name.clone()));
        nodes.chain(taps).chain([Identity::Admin, Identity::Console])
    }
}
