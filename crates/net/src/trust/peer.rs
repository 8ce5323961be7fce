//! Keeps an open link's trust up to date. Between the service's frames, each end sends [`TrustNotice`]s: its [`Herald`]
//! makes them, and the other end's [`FarEnd`] takes them.

use std::io;
use std::sync::{Arc, Mutex};

use crosstap_config::{Certificate, Identity};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::keys::has_signed;
use super::{Refusal, RevocationScope, Revocations, TlsKeys, Trust, clock_s, lock};
use crate::stream::invalid;

/// Keeps a proof from passing for any other signature of the same key.
const PROOF_CONTEXT: &[u8] = b"crosstap renewed certificate";

#[derive(Serialize, Deserialize)]
pub enum TrustNotice {
    /// The sender has a new certificate, so the link outlasts the old one's revocation. The proof is the new key's
    /// signature of a secret that only this link has, so it is of no use on a link that a stolen old key has opened.
    Renewed { certificate: Vec<u8>, proof: Vec<u8> },
    /// Successors, as in [`Revocations`].
    Revoked(Vec<Vec<u8>>),
    /// A node's clock, in Unix seconds.
    Clock(u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Caller,
    Listener,
}

/// The far end of one link.
pub struct FarEnd {
    trust: Arc<Trust>,
    end: End,
    certificate: Mutex<Arc<Certificate>>,
    /// Exported from the TLS session. Both ends have the same.
    link_secret: [u8; 32],
}

impl FarEnd {
    pub fn new(trust: Arc<Trust>, end: End, certificate: Certificate, link_secret: [u8; 32]) -> Arc<FarEnd> {
        let peer = FarEnd { trust, end, certificate: Mutex::new(Arc::new(certificate)), link_secret };
        peer.enrol();
        Arc::new(peer)
    }

    pub fn may_revoke(&self) -> bool {
        may_revoke(&self.certificate().party)
    }

    /// Returns once the certificate that the link rests on is revoked.
    pub async fn revoked(&self) -> io::Error {
        _ = self.trust.revocations.subscribe().wait_for(|known| known.covers(&self.certificate())).await;
        Refusal::Revoked.of(&self.certificate().party)
    }

    pub fn handle_notice(&self, notice: TrustNotice) -> io::Result<()> {
        let party = &self.certificate().party;
        match notice {
            TrustNotice::Renewed { certificate, proof } => {
                let renewed = Certificate::parse(&certificate).filter(|renewed| {
                    renewed.party == *party
                        && self.trust.keys().is_genuine(renewed)
                        && has_signed(renewed, &self.challenge(self.end), &proof)
                });
                let renewed =
                    renewed.ok_or_else(|| invalid(format!("{party} did not prove its new certificate")))?;
                if self.trust.revocations().covers(&renewed) {
                    return Err(Refusal::Revoked.of(party));
                }
                *lock(&self.certificate) = Arc::new(renewed);
                self.enrol();
            }
            TrustNotice::Revoked(successors) => {
                let scope = RevocationScope::of(party);
                let is_shared = |der: &Vec<u8>| {
                    scope == RevocationScope::All
                        || Certificate::parse(der).is_some_and(|own| scope.has(&own.party))
                };
                if !(self.may_revoke() && successors.iter().all(is_shared)) {
                    return Err(invalid(format!("{party} may not revoke that")));
                }
                self.trust.learn(&successors)?
            }
            TrustNotice::Clock(clock_s) => self.trust.handle_clock(party, clock_s),
        }
        Ok(())
    }

    pub fn certificate(&self) -> Arc<Certificate> {
        lock(&self.certificate).clone()
    }

    /// Only callers are listed, since a link that this party has opened may lie unread with an outdated certificate.
    fn enrol(&self) {
        if self.end == End::Caller {
            lock(&self.trust.callers).handle_shown(&self.certificate());
        }
    }

    /// What the party at that end signs to prove a new key.
    fn challenge(&self, signer: End) -> Vec<u8> {
        [PROOF_CONTEXT, &[signer as u8], &self.link_secret].concat()
    }
}

/// The console only hears of revocations.
fn may_revoke(party: &Identity) -> bool {
    *party != Identity::Console
}

/// Knows what one link's peer has yet to be told.
pub struct Herald {
    challenge: Vec<u8>,
    /// The link's caller, whose scope of revocations this party passes on. `None` if it passes on none.
    caller: Option<Identity>,
    keys: watch::Receiver<Arc<TlsKeys>>,
    revocations: watch::Receiver<Revocations>,
    told_keys: Arc<TlsKeys>,
    told_revocations: Revocations,
}

impl Herald {
    /// The peer knows of these keys and revocations from the handshake.
    pub fn new(peer: &FarEnd, told_keys: Arc<TlsKeys>, told_revocations: Revocations) -> Herald {
        let own_end = if peer.end == End::Caller { End::Listener } else { End::Caller };
        let own = &told_keys.certificate.party;
        let caller = if own_end == End::Caller { own.clone() } else { peer.certificate().party.clone() };
        Herald {
            challenge: peer.challenge(own_end),
            caller: may_revoke(own).then_some(caller),
            keys: peer.trust.keys.subscribe(),
            revocations: peer.trust.revocations.subscribe(),
            told_keys,
            told_revocations,
        }
    }

    /// Waits for news. A renewal comes before the revocation that would end the link without it. This is cancel safe.
    pub async fn next(&mut self) -> TrustNotice {
        loop {
            if let Some(notice) = self.poll_renewal().or_else(|| self.poll_revocations()) {
                return notice;
            }
            tokio::select! {
                Ok(()) = self.keys.changed() => {}
                Ok(()) = self.revocations.changed() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// Only nodes tell the time.
    pub fn clock(&self) -> Option<TrustNotice> {
        matches!(self.told_keys.certificate.party, Identity::Node(_)).then(|| TrustNotice::Clock(clock_s()))
    }

    fn poll_renewal(&mut self) -> Option<TrustNotice> {
        let keys = self.keys.borrow_and_update().clone();
        if Arc::ptr_eq(&std::mem::replace(&mut self.told_keys, keys.clone()), &keys) {
            return None;
        }
        Some(TrustNotice::Renewed {
            certificate: keys.certificate.der.clone(),
            proof: keys.sign(&self.challenge)?,
        })
    }

    fn poll_revocations(&mut self) -> Option<TrustNotice> {
        let known = self.revocations.borrow_and_update().clone();
        let news = known.since(&self.told_revocations, RevocationScope::of(self.caller.as_ref()?));
        self.told_revocations = known;
        (!news.is_empty()).then_some(TrustNotice::Revoked(news))
    }
}

#[cfg(test)]
mod tests {
    use crosstap_config::DEFAULT_VALIDITY;

    use super::*;
    use crate::trust::lone_nodes_config;

    #[test]
    fn a_proof_holds_only_for_its_own_party_link_and_end_and_the_console_revokes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let config = lone_nodes_config(dir.path());
        let trust = Trust::new(&config.credentials(&Identity::Console).unwrap()).unwrap();
        let peer = |end, link| FarEnd::new(trust.clone(), end, trust.keys().certificate.clone(), [link; 32]);
        let [console, admin] = [Identity::Console, Identity::Admin].map(|party| {
            crosstap_config::renew(dir.path(), &party, DEFAULT_VALIDITY).unwrap();
            TlsKeys::new(&config.credentials(&party).unwrap()).unwrap()
        });
        let is_taken = |keys: &TlsKeys, end, link| {
            let proof = keys.sign(&peer(end, link).challenge(end)).unwrap();
            let notice = TrustNotice::Renewed { certificate: keys.certificate.der.clone(), proof };
            peer(End::Caller, 1).handle_notice(notice).is_ok()
        };
        assert!(is_taken(&console, End::Caller, 1));
        assert!(!is_taken(&console, End::Caller, 2));
        assert!(!is_taken(&console, End::Listener, 1));
        assert!(!is_taken(&admin, End::Caller, 1));

        assert!(
            peer(End::Caller, 1)
                .handle_notice(TrustNotice::Revoked(vec![admin.certificate.der.clone()]))
                .is_err()
        );
        assert!(trust.revocations().lacks(&admin.certificate));
    }

    #[test]
    #[should_panic(expected = "a tap has revoked a node's key")]
    fn a_tap_revokes_nothing_with_the_certificate_that_a_node_shows_it() {
        let dir = tempfile::tempdir().unwrap();
        let (config, node) = (lone_nodes_config(dir.path()), Identity::Node("n".into()));
        crosstap_config::renew(dir.path(), &node, DEFAULT_VALIDITY).unwrap();
        let trust = Trust::new(&config.credentials(&node).unwrap()).unwrap();
        let [shown, tap] = [node, Identity::Tap("a".into())]
            .map(|party| Certificate::parse(&config.credentials(&party).unwrap().certificate).unwrap());
        let tap = FarEnd::new(trust.clone(), End::Caller, tap, [1; 32]);
        tap.handle_notice(TrustNotice::Revoked(vec![shown.der.clone()])).ok();
        assert!(trust.revocations().lacks(&shown), "a tap has revoked a node's key");
    }

    #[test]
    fn a_tap_revokes_no_other_tap() {
        let dir = tempfile::tempdir().unwrap();
        let config = lone_nodes_config(dir.path());
        let trust = Trust::new(&config.credentials(&Identity::Node("n".into())).unwrap()).unwrap();
        let [own, other] = ["a", "b"].map(|name| {
            let party = Identity::Tap(name.into());
            crosstap_config::renew(dir.path(), &party, DEFAULT_VALIDITY).unwrap();
            Certificate::parse(&config.credentials(&party).unwrap().certificate).unwrap()
        });
        let tap = FarEnd::new(trust.clone(), End::Caller, own.clone(), [1; 32]);
        let revokes = |successor: &Certificate| {
            let is_taken = tap.handle_notice(TrustNotice::Revoked(vec![successor.der.clone()])).is_ok();
            (is_taken, !trust.revocations().lacks(successor))
        };
        assert_eq!([revokes(&own), revokes(&other)], [(true, true), (false, false)]);
    }
}
