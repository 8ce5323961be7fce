//! Watches a party's credentials file for a renewal, and saves the list of revocations for its next start.

use std::collections::BTreeMap;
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
    /// Where revocations are kept, and what each file holds.
    kept: Mutex<BTreeMap<PathBuf, Revocations>>,
}

impl TrustFiles {
    pub fn new(trust: Arc<Trust>) -> Arc<TrustFiles> {
        Arc::new(TrustFiles { trust, kept: Mutex::default() })
    }

    /// Starts a thread for each file, since either disk may hang. They end once this is dropped.
    pub fn follow(self: &Arc<Self>, credentials: PathBuf) -> io::Result<()> {
        self.repeat("credentials", move |files| {
            files.reread(&credentials).context("the changed credentials are not taken up")
        })?;
        self.repeat("revocations", TrustFiles::save)
    }

    fn repeat(
        self: &Arc<Self>,
        name: &str,
        chore: impl Fn(&TrustFiles) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let files = Arc::downgrade(self);
        std::thread::Builder::new().name(name.into()).spawn(move || watch(&files, chore)).map(drop)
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
        lock(&self.kept).insert(path, listed.as_ref().cloned().unwrap_or_default());
        listed.map(drop)
    }

    pub fn save(&self) -> anyhow::Result<()> {
        for (path, saved) in &mut *lock(&self.kept) {
            let known = self.trust.revocations();
            if known.successors(RevocationScope::All).any(|successor| saved.lacks(successor)) {
                write_revocations(path, known.successors(RevocationScope::All))
                    .context("cannot note what is revoked")?;
                *saved = known;
            }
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

fn watch(files: &Weak<TrustFiles>, chore: impl Fn(&TrustFiles) -> anyhow::Result<()>) {
    let mut told = None;
    loop {
        std::thread::sleep(REREAD_INTERVAL);
        let Some(files) = files.upgrade() else { return };
        let trouble = chore(&files).err().map(|error| format!("{error:#}"));
        if let Some(trouble) = trouble.as_ref().filter(|_| trouble != told) {
            tracing::warn!("{trouble}");
        }
        told = trouble;
    }
}

#[cfg(test)]
mod tests {
    use crosstap_config::{DEFAULT_VALIDITY, Identity};

    use super::*;
    use crate::trust::lone_nodes_config;

    #[test]
    fn a_renewal_is_taken_up_while_a_write_of_revocations_hangs() {
        let (dir, party) = (tempfile::tempdir().unwrap(), Identity::Admin);
        let config = lone_nodes_config(dir.path());
        let files = TrustFiles::new(Trust::new(&config.credentials(&party).unwrap()).unwrap());
        let _hung_write = lock(&files.kept);
        files.follow(config.credentials_path(&party)).unwrap();
        for _ in 0..2 {
            crosstap_config::renew(dir.path(), &party, DEFAULT_VALIDITY).unwrap();
            let began = std::time::Instant::now();
            while files.trust.keys().credentials != config.credentials(&party).unwrap() {
                assert!(began.elapsed() < 30 * REREAD_INTERVAL, "it is not taken up");
                std::thread::sleep(REREAD_INTERVAL / 20);
            }
        }
    }
}
