//! Reads the operator's prefix groups, table of autonomous systems and NATs, and reads them again when they change.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use crosstap_config::{Config, ConfigError, Nat};
use crosstap_export::{AutonomousSystems, Nats, PrefixGroups};
use crosstap_sink::off_thread;

const WATCH_INTERVAL: Duration = Duration::from_secs(5);

/// Each file's inode, length and time of change, if it is there. Unlike the time of modification, no copy keeps that.
type Stamps = [Option<(u64, u64, i64, i64)>; 3];

/// The files, and how they were when they were last read and last looked at.
#[derive(Clone)]
pub struct AddressLists {
    prefix_groups: Option<PathBuf>,
    autonomous_systems: Option<PathBuf>,
    nats: Option<NatFile>,
    read: Stamps,
    seen: Stamps,
}

#[derive(Clone)]
enum NatFile {
    /// With its NATs until the first load, since it has just been read, and may be a pipe.
    Configuration(PathBuf, Option<Vec<Nat>>),
    /// It is there for its NATs alone.
    Own(PathBuf),
}

impl AddressLists {
    pub fn new(prefix_groups: Option<PathBuf>, autonomous_systems: Option<PathBuf>) -> AddressLists {
        AddressLists {
            prefix_groups,
            autonomous_systems,
            nats: None,
            read: Stamps::default(),
            seen: Stamps::default(),
        }
    }

    pub fn of(config: &Config) -> AddressLists {
        let lists = AddressLists::new(config.prefix_groups.clone(), config.autonomous_systems.clone());
        let path = config.linked_dir.as_ref().unwrap_or(&config.dir).join(&config.file_name);
        AddressLists { nats: Some(NatFile::Configuration(path, Some(config.nats.clone()))), ..lists }
    }

    /// Adds the file of `[[nat]]` tables, if there is one.
    pub fn with_nats(self, file: Option<PathBuf>) -> AddressLists {
        AddressLists { nats: file.map(NatFile::Own), ..self }
    }

    pub fn load(&mut self) -> anyhow::Result<PrefixGroups> {
        self.read = self.stamps();
        let groups = self.prefix_groups.as_deref().map(load_groups).transpose()?.unwrap_or_default();
        let groups = groups.with_nats(self.nats.as_mut().map(load_nats).transpose()?.unwrap_or_default());
        Ok(match &self.autonomous_systems {
            Some(path) => groups.with_systems(load_systems(path)?),
            None => groups,
        })
    }

    /// Gives `apply` each sound new version of the lists.
    pub(crate) async fn watch(mut self, apply: impl Fn(PrefixGroups)) {
        while self.files().iter().any(Option::is_some) {
            tokio::time::sleep(WATCH_INTERVAL).await;
            let outcome;
            (outcome, self) = off_thread(move || (self.reload(), self)).await;
            match outcome {
                Some(Ok(groups)) => {
                    apply(groups);
                    tracing::info!("the changed prefix groups, autonomous systems or NATs are in use");
                }
                Some(Err(error)) => tracing::warn!("the earlier lists stay in use: {error:#}"),
                None => {}
            }
        }
    }

    /// Reads changed files once they are as they were at the last call, since half a list can look like a whole one.
    fn reload(&mut self) -> Option<anyhow::Result<PrefixGroups>> {
        let now = self.stamps();
        let outcome =
            (std::mem::replace(&mut self.seen, now) == now && now != self.read).then(|| self.load());
        // A failure to read may pass while the file stays as it is.
        let may_pass = |error: &anyhow::Error| match error.downcast_ref() {
            Some(ConfigError::Io { cause, .. }) => cause.raw_os_error().is_some(),
            _ => error.downcast_ref().and_then(std::io::Error::raw_os_error).is_some(),
        };
        if matches!(&outcome, Some(Err(error)) if may_pass(error)) {
            self.read = Stamps::default();
        }
        outcome
    }

    fn files(&self) -> [Option<&PathBuf>; 3] {
        let nats = self.nats.as_ref().map(|(NatFile::Configuration(path, _) | NatFile::Own(path))| path);
        [self.prefix_groups.as_ref(), self.autonomous_systems.as_ref(), nats]
    }

    fn stamps(&self) -> Stamps {
        self.files().map(|path| {
            let file = std::fs::metadata(path?).ok()?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        })
    }
}

fn load_groups(path: &Path) -> anyhow::Result<PrefixGroups> {
    let named = || format!("prefix list {}", path.display());
    let groups =
        PrefixGroups::parse(&std::fs::read_to_string(path).with_context(named)?).with_context(named)?;
    if groups.names().is_empty() {
        tracing::warn!("{} has no prefixes, so no connection is in any group", named());
    }
    Ok(groups)
}

fn load_nats(file: &mut NatFile) -> anyhow::Result<Nats> {
    Ok(Nats::new(match file {
        NatFile::Configuration(path, read) => {
            read.take().map_or_else(|| Config::load(path).map(|own| own.nats), Ok)?
        }
        NatFile::Own(path) => {
            let nats = crosstap_config::load_nats(path)?;
            anyhow::ensure!(!nats.is_empty(), "{} has no [[nat]] table", path.display());
            nats
        }
    }))
}

fn load_systems(path: &Path) -> anyhow::Result<AutonomousSystems> {
    let named = || format!("table of autonomous systems {}", path.display());
    AutonomousSystems::parse(&std::fs::read(path).with_context(named)?)
        .map_err(anyhow::Error::msg)
        .with_context(named)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_table_is_read_once_it_stands_still_and_a_broken_one_is_refused_once() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write = |text: &str| std::fs::write(file.path(), text).unwrap();
        let mut lists = AddressLists::new(None, Some(file.path().into()));
        write("192.0.2.0/24 1");
        lists.load().unwrap();
        assert!(lists.reload().is_none() && lists.reload().is_none());

        write("192.0.2.0/24 1\n198.51.100.0/24 2");
        assert!(lists.reload().is_none(), "it may still be being written");
        assert_eq!(lists.reload().unwrap().unwrap().systems().unwrap().prefixes(), 2);

        write("192.0.2.0/24");
        assert!(lists.reload().is_none());
        assert!(format!("{:#}", lists.reload().unwrap().unwrap_err()).contains("line 1"));
        assert!(lists.reload().is_none());
    }

    #[test]
    fn a_list_that_cannot_be_read_is_tried_again() {
        let folder = tempfile::tempdir().unwrap();
        let mut lists = AddressLists::new(Some(folder.path().into()), None);
        assert!(lists.reload().is_none());
        assert!(lists.reload().unwrap().is_err() && lists.reload().is_some());
    }

    #[test]
    fn lists_and_credentials_follow_a_link_that_is_switched_and_the_sink_stays() {
        let root = tempfile::tempdir().unwrap();
        let link = root.path().join("current");
        let deploy = |name: &str| {
            let dir = root.path().join(name);
            std::fs::create_dir(&dir).unwrap();
            let settings =
                "prefix-groups = 'groups'\n[[node]]\nname = 'n1'\naddress = '127.0.0.1:1'\nvoter = true\n";
            std::fs::write(dir.join("crosstap.toml"), settings).unwrap();
            std::fs::write(dir.join("groups"), format!("10.0.0.0/8 {name}")).unwrap();
            _ = std::fs::remove_file(&link);
            std::os::unix::fs::symlink(dir, &link).unwrap();
        };
        deploy("old");
        let config = Config::load(&root.path().join("old/../current")).unwrap();
        assert!(config.sink.contains("/old/"));
        let mut lists = AddressLists::of(&config);
        lists.load().unwrap();
        deploy("new");
        assert_eq!(lists.reload().or_else(|| lists.reload()).unwrap().unwrap().names(), ["new"]);
        assert!(config.credentials_path(&crosstap_config::Identity::Admin).starts_with(&link));
    }
}
