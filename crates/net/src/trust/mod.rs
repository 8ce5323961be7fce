//! This party's credentials, and its judgement of its peers' certificates. Renewals and revocations change both while
//! it runs, and apply to its open links too.

mod calendar;
mod files;
mod keys;
mod peer;
mod revocations;
mod roll;

use std::collections::BTreeSet;
use std::io;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::ensure;
use calendar::Calendar;
use crosstap_config::{Certificate, Credentials, Identity};
use crosstap_protocol::certificates::CertificateStatus;
pub use files::{REREAD_INTERVAL, TrustFiles};
pub use keys::TlsKeys;
pub use peer::{End, FarEnd, Herald, TrustNotice};
pub use revocations::{RevocationScope, Revocations};
use roll::Roll;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::handshake::Greeting;
use crate::stream::invalid;

pub struct Trust {
    keys: watch::Sender<Arc<TlsKeys>>,
    revocations: watch::Sender<Revocations>,
    calendar: Mutex<Calendar>,
    callers: Mutex<Roll>,
}

/// Why a genuine certificate opens no link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Refusal {
    Revoked,
    Expired,
    WrongService,
    OtherHashKey,
}

impl Refusal {
    pub fn of(self, party: &Identity) -> io::Error {
        denied(match self {
            Refusal::Revoked => format!("the certificate of {party} is revoked; install its newest file"),
            Refusal::Expired => format!(
                "the certificate of {party} has expired; renew it with `crosstap init --renew {}`",
                party.label()
            ),
            Refusal::WrongService => format!("{party} may not use this service"),
            Refusal::OtherHashKey => format!(
                "the credentials of {party} and of the node that it called differ in their hash key, so one file is damaged; install it again"
            ),
        })
    }
}

impl Trust {
    pub fn new(credentials: &Credentials) -> io::Result<Arc<Trust>> {
        Ok(Arc::new(Trust {
            keys: watch::Sender::new(Arc::new(TlsKeys::new(credentials)?)),
            revocations: watch::Sender::default(),
            calendar: Mutex::default(),
            callers: Mutex::default(),
        }))
    }

    pub fn keys(&self) -> Arc<TlsKeys> {
        self.keys.borrow().clone()
    }

    pub fn revocations(&self) -> Revocations {
        self.revocations.borrow().clone()
    }

    /// Uses these credentials from now on, unless they would cut this party off.
    pub fn take_up(&self, credentials: &Credentials) -> anyhow::Result<()> {
        let (old, new) = (self.keys(), TlsKeys::new(credentials)?);
        ensure!(
            credentials.is_of_same_cluster(&old.credentials) && old.is_genuine(&new.certificate),
            "it is another cluster's"
        );
        ensure!(new.certificate.party == old.certificate.party, "it is another party's");
        // The console is not told which of its own certificates are revoked.
        ensure!(
            new.certificate.generation > old.certificate.generation,
            "it is no later than the one in use"
        );
        let time_s = self.time_s(&old.certificate.party, clock_s());
        // One that outlasts the old one is never worse, whatever the clocks say.
        ensure!(new.certificate.expires_s >= time_s.min(old.certificate.expires_s), "it has expired");
        self.keys.send_replace(Arc::new(new));
        Ok(())
    }

    /// Revokes what came before each of these certificates. If one is not genuine, it revokes nothing.
    pub fn learn<'a>(&self, successors: impl IntoIterator<Item = &'a Vec<u8>>) -> io::Result<()> {
        let (keys, known, mut news) = (self.keys(), self.revocations(), Vec::new());
        for der in successors {
            match Certificate::parse(der) {
                Some(successor) if !known.lacks(&successor) => {}
                Some(successor) if keys.is_genuine(&successor) => news.push(successor),
                _ => return Err(invalid("a revocation is not from this cluster's authority")),
            }
        }
        self.revocations.send_if_modified(|known| {
            news.into_iter().fold(false, |has_changed, successor| known.add(successor) | has_changed)
        });
        Ok(())
    }

    /// Whether a peer that has sent this greeting may have a new link.
    pub fn judge(
        &self,
        peer: &Certificate,
        &Greeting { clock_s: peers_clock_s, host, .. }: &Greeting,
    ) -> Result<(), Refusal> {
        if self.revocations.borrow().covers(peer) {
            return Err(Refusal::Revoked);
        }
        if self.time_s(&peer.party, peers_clock_s) > peer.expires_s {
            return Err(Refusal::Expired);
        }
        self.handle_clock(&peer.party, peers_clock_s);
        if host != crosstap_host::clock::id().host {
            lock(&self.calendar).handle_other_host(&peer.party, peers_clock_s, Instant::now());
        }
        Ok(())
    }

    pub fn passed_s(&self) -> u64 {
        lock(&self.calendar).passed_s(clock_s(), Instant::now())
    }

    pub fn recall_passed(&self, passed_s: u64) {
        lock(&self.calendar).recalled_s = passed_s;
    }

    pub fn ignore_clocks_of(&self, retired: BTreeSet<Identity>) {
        lock(&self.calendar).retired = retired;
    }

    fn handle_clock(&self, party: &Identity, clock_s: u64) {
        // A node calls its own address as it starts, and its clock must not count twice.
        if *party != self.keys().certificate.party {
            lock(&self.calendar).handle_clock(party, clock_s, Instant::now());
        }
    }

    /// This party's own certificate, and then those that its callers use.
    pub fn in_use(&self) -> Vec<CertificateStatus> {
        let (own, revocations) = (self.keys().certificate.clone(), self.revocations());
        let time_s = self.time_s(&own.party, clock_s());
        let callers = lock(&self.callers).in_use().into_iter();
        let callers = callers.filter(|(used, _)| *used != own && !revocations.covers(used));
        let describe = |(certificate, connected): (Certificate, bool)| CertificateStatus {
            party: certificate.party.label(),
            generation: certificate.generation,
            expires_s: certificate.expires_s,
            left_s: certificate.expires_s as i64 - time_s as i64,
            connected,
        };
        [(own.clone(), true)].into_iter().chain(callers).map(describe).collect()
    }

    fn time_s(&self, peer: &Identity, peers_clock_s: u64) -> u64 {
        lock(&self.calendar).time_s(clock_s(), peer, peers_clock_s, Instant::now())
    }
}

/// This host's clock, in Unix seconds.
pub fn clock_s() -> u64 {
    crosstap_host::clock::wall_time().since_zero().as_secs()
}

pub fn denied(message: String) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, message)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic happens under this lock")
}

/// Creates one in `dir`, with all credentials.
#[cfg(test)]
fn lone_nodes_config(dir: &std::path::Path) -> crosstap_config::Config {
    use crosstap_config::{Config, NodeEntry, TapEntry};
    let node =
        NodeEntry { name: "n".into(), site: "s".into(), address: "a:1".into(), voter: true, metrics: None };
    let taps = ["a", "b"].map(|name| TapEntry { name: name.into(), site: "s".into() }).into();
    crosstap_config::create(dir, &Config { nodes: vec![node], taps, ..Config::default() }).unwrap();
    Config::load(dir).unwrap()
}
