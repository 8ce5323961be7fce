//! A cluster's directory: the configuration file, the authority, and one credentials file per party.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crate::credentials::{Authority, Terms};
use crate::{Config, ConfigError, DEFAULT_VALIDITY, Identity, render};

pub const FILE_NAME: &str = "crosstap.toml";
/// Lets a node whose configuration lies beside it found the cluster, once.
pub const TICKET_FILE: &str = "founding-ticket";
/// Its time follows on a line of its own, since a copy or a backup may not keep the file's.
const TICKET_TEXT: &str = "For an hour from this time, a node may found the cluster, and then removes this file. \
                           Otherwise run `crosstap admin found`.\n";
const AUTHORITY_DIR: &str = "ca";
const AUTHORITY_FILE: &str = "authority.pem";
pub(crate) const CREDENTIALS_DIR: &str = "credentials";
pub(crate) const SECRET_MODE: u32 = 0o600;

/// Creates a new cluster's files in `dir`. Invalid settings or an existing cluster leave it untouched.
pub fn create(dir: &Path, config: &Config) -> Result<(), ConfigError> {
    create_valid_for(dir, config, DEFAULT_VALIDITY)
}

/// Like [`create`], with certificates that expire after `valid_for`.
pub fn create_valid_for(dir: &Path, config: &Config, valid_for: Duration) -> Result<(), ConfigError> {
    config.check()?;
    let terms = Terms::first(valid_for)?;
    if let Some(name) =
        [FILE_NAME, AUTHORITY_DIR, CREDENTIALS_DIR].iter().find(|name| dir.join(name).exists())
    {
        let message = "already exists, and a cluster is never overwritten: choose another directory";
        return Err(ConfigError::file(&dir.join(name), message));
    }
    std::fs::create_dir_all(dir).map_err(ConfigError::io(dir))?;
    for name in [AUTHORITY_DIR, CREDENTIALS_DIR] {
        let path = dir.join(name);
        DirBuilder::new().mode(0o700).create(&path).map_err(ConfigError::io(&path))?;
    }
    let path = authority_path(dir);
    let authority = Authority::generate().map_err(|error| ConfigError::file(&path, error))?;
    write_new(&path, &authority.to_pem(), SECRET_MODE)?;
    for identity in config.identities() {
        let path = credentials_path(dir, &identity);
        let text = authority.issue(&identity, terms).map_err(|error| ConfigError::file(&path, error))?;
        write_new(&path, &text, SECRET_MODE)?;
    }
    let ticket = dir.join(TICKET_FILE);
    let text = format!("{TICKET_TEXT}{}\n", humantime::format_rfc3339_seconds(SystemTime::now()));
    std::fs::write(&ticket, text).map_err(ConfigError::io(&ticket))?;
    write_new(&dir.join(FILE_NAME), &render::render(config), 0o644)?;
    for folder in [AUTHORITY_DIR, CREDENTIALS_DIR, "."].map(|name| dir.join(name)) {
        File::open(&folder).and_then(|folder| folder.sync_all()).map_err(ConfigError::io(&folder))?;
    }
    Ok(())
}

/// When `init` wrote the ticket, if there is one. One that does not say is as old as can be.
pub fn ticket_time(dir: &Path) -> Option<SystemTime> {
    let path = dir.join(TICKET_FILE);
    let stated = || humantime::parse_rfc3339(std::fs::read_to_string(&path).ok()?.lines().last()?).ok();
    path.exists().then(|| stated().unwrap_or(SystemTime::UNIX_EPOCH))
}

/// Once this has succeeded, no crash brings the ticket back. It fails if there is none.
pub fn remove_ticket(dir: &Path) -> std::io::Result<()> {
    std::fs::remove_file(dir.join(TICKET_FILE))?;
    File::open(dir)?.sync_all()
}

pub(crate) fn authority_path(dir: &Path) -> PathBuf {
    dir.join(AUTHORITY_DIR).join(AUTHORITY_FILE)
}

pub(crate) fn credentials_path(dir: &Path, identity: &Identity) -> PathBuf {
    dir.join(CREDENTIALS_DIR).join(format!("{}.pem", identity.label()))
}

fn write_new(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    let mut file = match OpenOptions::new().write(true).create_new(true).mode(mode).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            return Err(ConfigError::file(path, "already exists, and is never overwritten"));
        }
        opened => opened.map_err(ConfigError::io(path))?,
    };
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).map_err(ConfigError::io(path))
}
