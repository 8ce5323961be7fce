//! New credentials for a cluster that exists, and the file that lists what is revoked. Nothing here contacts a node.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::credentials::{Authority, CERTIFICATE, Terms, encode};
use crate::directory::{CREDENTIALS_DIR, SECRET_MODE, authority_path, credentials_path};
use crate::{Certificate, Config, ConfigError, Credentials, FILE_NAME, Identity};

/// The name of a list of revocations, in `credentials/` and in a node's data directory.
pub const REVOKED_FILE: &str = "revoked.pem";
/// Stands for every party on a command line.
pub const ALL_PARTIES: &str = "all";
/// The last block of a list, so that one that is cut short is noticed. Its label carries the layout's version.
const END_OF_LIST: &str = "CROSSTAP REVOCATIONS V1";

/// Issues credentials for one more party, using the authority in `dir`, and returns their path.
pub fn issue(dir: &Path, party: &Identity, valid_for: Duration) -> Result<PathBuf, ConfigError> {
    let path = credentials_path(dir, party);
    if path.exists() {
        return Err(ConfigError::file(&path, "already exists, and is never overwritten but by --renew"));
    }
    renew(dir, party, valid_for)
}

/// Gives a party a new key and certificate in place of any that it has in `dir`, and returns their path.
pub fn renew(dir: &Path, party: &Identity, valid_for: Duration) -> Result<PathBuf, ConfigError> {
    party.check().map_err(ConfigError::Setting)?;
    let (authority, path) = (Authority::load(&authority_path(dir))?, credentials_path(dir, party));
    // Renewal is also the cure for a file that is lost or damaged.
    let former = Credentials::load(&path, party).ok();
    if former.as_ref().is_some_and(|former| former.authority != authority.certificate()) {
        return Err(ConfigError::file(&path, "belongs to another cluster than ca/, so it was left as it is"));
    }
    check_hash_key(dir, &authority)?;
    let former = former.and_then(|former| Certificate::parse(&former.certificate));
    let known = read_revocations(&revocations_path(dir))?.into_iter().chain(former);
    let latest = known.filter(|known| known.party == *party).map(|known| known.generation).max();
    let terms = Terms::first(valid_for)?.after(latest.unwrap_or(0));
    let text = authority.issue(party, terms).map_err(|error| ConfigError::file(&path, error))?;
    let folder = dir.join(CREDENTIALS_DIR);
    DirBuilder::new().recursive(true).mode(0o700).create(&folder).map_err(ConfigError::io(&folder))?;
    replace(&path, &text, SECRET_MODE).map_err(ConfigError::io(&path))?;
    Ok(path)
}

/// Nothing in the authority's file shows that its hash key is sound, but the credentials that it has issued do.
fn check_hash_key(dir: &Path, authority: &Authority) -> Result<(), ConfigError> {
    let all = issued(dir).filter_map(|party| Credentials::load(&credentials_path(dir, &party), &party).ok());
    let keys =
        Vec::from_iter(all.filter(|own| own.authority == authority.certificate()).map(|own| own.hash_key()));
    if keys.is_empty() || keys.contains(&authority.hash_key()) {
        return Ok(());
    }
    let message = "its hash key is that of no file in credentials/, so it or they are damaged; restore it, or remove them";
    Err(ConfigError::file(&authority_path(dir), message))
}

/// The parties that have credentials in `dir`.
fn issued(dir: &Path) -> impl Iterator<Item = Identity> {
    let files = fs::read_dir(dir.join(CREDENTIALS_DIR)).into_iter().flatten().flatten();
    files.filter_map(|file| Identity::from_label(file.file_name().to_str()?.strip_suffix(".pem")?))
}

/// The parties that `labels` name, as their files are named. [`ALL_PARTIES`] gives those that the configuration in
/// `dir` lists, and those that have credentials there.
pub fn parties_named(dir: &Path, labels: &[String]) -> Result<BTreeSet<Identity>, ConfigError> {
    let config = dir.join(FILE_NAME).exists().then(|| Config::load(dir)).transpose()?;
    let known: BTreeSet<_> = config.iter().flat_map(Config::identities).chain(issued(dir)).collect();
    let mut parties = BTreeSet::new();
    for label in labels {
        match Identity::from_label(label) {
            Some(party) if config.is_none() || known.contains(&party) => _ = parties.insert(party),
            None if label == ALL_PARTIES && !known.is_empty() => parties.extend(known.iter().cloned()),
            _ => {
                let forms = "node-NAME, tap-NAME, admin, console or all";
                return Err(ConfigError::file(dir, format!("{label:?} names nobody here; give {forms}")));
            }
        }
    }
    Ok(parties)
}

/// Where `admin revoke` notes what is revoked. Every program that runs from `dir` reads it as it starts.
pub fn revocations_path(dir: &Path) -> PathBuf {
    dir.join(CREDENTIALS_DIR).join(REVOKED_FILE)
}

/// Reads certificates of which each revokes its party's earlier ones. A missing file has none.
pub fn read_revocations(path: &Path) -> Result<Vec<Certificate>, ConfigError> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        text => text.map_err(ConfigError::io(path))?,
    };
    let blocks = pem::parse_many(&text).unwrap_or_default();
    // The parser passes over a block whose first line is damaged.
    let has_all = String::from_utf8_lossy(&text).matches("-----END ").count() == blocks.len();
    let listed = blocks
        .split_last()
        .filter(|(last, _)| has_all && last.tag() == END_OF_LIST)
        .map(|(_, listed)| listed);
    listed
        .and_then(|listed| listed.iter().map(|block| Certificate::parse(block.contents())).collect())
        .ok_or_else(|| {
            ConfigError::file(path, "is damaged; remove it, and the nodes that run will say what is revoked")
        })
}

pub fn write_revocations<'a>(
    path: &Path,
    successors: impl Iterator<Item = &'a Certificate>,
) -> Result<(), ConfigError> {
    let blocks = successors.map(|successor| (CERTIFICATE, &successor.der[..]));
    let text = encode(&Vec::from_iter(blocks.chain([(END_OF_LIST, &b"end"[..])])));
    // It holds no secret, and programs of other users may have to read it.
    replace(path, &text, 0o644).map_err(ConfigError::io(path))
}

/// Writes a file in one step, durably. One that exists keeps its owner and mode, so that its service can still read it.
fn replace(path: &Path, text: &str, new_mode: u32) -> io::Result<()> {
    let folder = path.with_file_name(".");
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    let former = fs::metadata(path).ok();
    // The units forbid this call, and their services replace only their own files.
    let owner = |file: &fs::Metadata| (file.uid(), file.gid());
    let own = owner(&file.as_file().metadata()?);
    if let Some((user, group)) = former.as_ref().map(owner).filter(|&former| former != own) {
        fchown(&file, Some(user), Some(group))?;
    }
    file.as_file()
        .set_permissions(fs::Permissions::from_mode(former.map_or(new_mode, |former| former.mode())))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}
