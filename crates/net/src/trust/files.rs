//! Watches a party's credentials file for a renewal, and saves the list of revocations for its next start.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_config::{Credentials, read_revocations, write_revocations};

use super::{RevocationScope, Revocations, Trust, lock};

/// How often a running program reads its credentials file.
pub const REREAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct TrustFiles {
    trust: Arc<Trust>,
    /// Where revocations are kept, and what that file holds.
    kept: Mutex<Option<(PathBuf, Revocations)>>,
}

impl TrustFiles {
    pub fn new(trust: Arc<Trust>) -> Arc<TrustFiles> {
        Arc::new(TrustFiles { trust, kept: Mutex::default() })
    }

    /// Starts a thread, since a disk may hang. The thread ends once this is dropped.
    pub fn follow(self: &Arc<Self>, credentials: PathBuf) -> io::Result<()> {
        let files = Arc::downgrade(self);
        std::thread::Builder::new()
            .name("credentials".into())
            .spawn(move || watch(&files, &credentials))
            .map(drop)
    }

    /// Learns the revocations in a file, and returns them.
    pub fn load(&self, path: &Path) -> anyhow::Result<Revocations> {
        let (successors, mut listed) = (read_revocations(path)?, Revocations::default());
        // Damage can make an entry look like old news, which `learn` would pass over unchecked.
        ensure!(
            successors.iter().all(|successor| self.trust.keys().is_genuine(successor)),
            "{} is damaged or another cluster's; remove it",
            path.display()
        );
        self.trust.learn(successors.iter().map(|successor| &successor.der))?;
        successors.into_iter().for_each(|successor| _ = listed.add(successor));
        Ok(listed)
    }

    pub fn keep_in(&self, path: PathBuf) -> anyhow::Result<()> {
        let listed = self.load(&path);
        *lock(&self.kept) = Some((path, listed.as_ref().cloned().unwrap_or_default()));
        listed.map(drop)
    }

    pub fn save(&self) -> anyhow::Result<()> {
        let Some((path, saved)) = &mut *lock(&self.kept) else { return Ok(()) };
        let known = self.trust.revocations();
        if known.successors(RevocationScope::All).any(|successor| saved.lacks(successor)) {
            write_revocations(path, known.successors(RevocationScope::All))
                .context("cannot note what is revoked")?;
            *saved = known;
        }
        Ok(())
    }

    fn reread(&self, path: &Path) -> anyhow::Result<()> {
        // A named pipe cannot be read again, and a file may be removed once the program has started.
        if !path.is_file() {
            return Ok(());
        }
        let in_use = &self.trust.keys().credentials;
        let found = Credentials::load(path, &in_use.identity)?;
        if found != *in_use {
            self.trust.take_up(&found).with_context(|| path.display().to_string())?;
            tracing::info!("the new certificate of {} is in use", found.identity);
        }
        Ok(())
    }
}

fn watch(files: &Weak<TrustFiles>, credentials: &Path) {
    let mut told = Vec::new();
    loop {
        std::thread::sleep(REREAD_INTERVAL);
        let Some(files) = files.upgrade() else { return };
        let outcomes =
            [files.reread(credentials).context("the changed credentials are not taken up"), files.save()];
        let troubles = Vec::from_iter(outcomes.into_iter().filter_map(Result::err).map(|e| format!("{e:#}")));
        for trouble in troubles.iter().filter(|&trouble| !told.contains(trouble)) {
            tracing::warn!("{trouble}");
        }
        told = troubles;
    }
}
