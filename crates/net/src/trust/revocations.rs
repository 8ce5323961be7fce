//! Which certificates are revoked.
//!
//! A revocation is a party's newer certificate, its *successor*, which revokes all of that party's earlier ones. Only
//! the authority can make a successor, so no stolen key can revoke the operator's newest. Two lists merge by keeping
//! each party's latest, so they can be passed on in any order, with no leader.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;

use crosstap_config::{Certificate, Identity};
use siphasher::sip::SipHasher13;

/// Whose revocations the two ends of a link share.
#[derive(Clone, Copy, PartialEq)]
pub enum RevocationScope<'a> {
    All,
    /// All but those of other taps, which are many. An agent outlasts a restore of the nodes, and hands these back.
    OfTap(&'a Identity),
    /// The console meets nobody else.
    Nodes,
}

impl RevocationScope<'_> {
    pub fn of(caller: &Identity) -> RevocationScope<'_> {
        match caller {
            Identity::Node(_) | Identity::Admin => RevocationScope::All,
            Identity::Tap(_) => RevocationScope::OfTap(caller),
            Identity::Console => RevocationScope::Nodes,
        }
    }

    pub fn has(self, party: &Identity) -> bool {
        match self {
            RevocationScope::All => true,
            RevocationScope::OfTap(own) => party == own || !matches!(party, Identity::Tap(_)),
            RevocationScope::Nodes => matches!(party, Identity::Node(_)),
        }
    }
}

#[derive(Clone, Default)]
pub struct Revocations {
    successors: Arc<BTreeMap<Identity, Certificate>>,
}

impl Revocations {
    pub fn covers(&self, certificate: &Certificate) -> bool {
        certificate.generation < self.first_valid(&certificate.party)
    }

    /// Whether `successor` would revoke more than is revoked.
    pub fn lacks(&self, successor: &Certificate) -> bool {
        successor.generation > self.first_valid(&successor.party)
    }

    /// Returns whether that was news. The caller has checked the authority's signature.
    pub fn add(&mut self, successor: Certificate) -> bool {
        let is_news = self.lacks(&successor);
        if is_news {
            Arc::make_mut(&mut self.successors).insert(successor.party.clone(), successor);
        }
        is_news
    }

    pub fn successors(&self, scope: RevocationScope) -> impl Iterator<Item = &Certificate> {
        self.successors.values().filter(move |successor| scope.has(&successor.party))
    }

    /// The successors that `earlier` lacks, in DER.
    pub fn since(&self, earlier: &Revocations, scope: RevocationScope) -> Vec<Vec<u8>> {
        let news = self.successors(scope).filter(|successor| earlier.lacks(successor));
        news.map(|successor| successor.der.clone()).collect()
    }

    /// Lets two parties see that they agree without sending their lists.
    pub fn digest(&self, scope: RevocationScope) -> u64 {
        let mut digest = SipHasher13::new();
        for successor in self.successors(scope) {
            digest.write(successor.party.label().as_bytes());
            digest.write(&successor.generation.to_be_bytes());
        }
        digest.finish()
    }

    fn first_valid(&self, party: &Identity) -> u64 {
        self.successors.get(party).map_or(0, |successor| successor.generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certificate(label: &str, generation: u64) -> Certificate {
        let party = Identity::from_label(label).unwrap();
        Certificate { party, generation, expires_s: 0, der: vec![generation as u8] }
    }

    fn list(successors: &[(&str, u64)]) -> Revocations {
        let mut list = Revocations::default();
        successors.iter().for_each(|&(label, generation)| _ = list.add(certificate(label, generation)));
        list
    }

    #[test]
    fn a_successor_revokes_only_its_own_partys_earlier_certificates_and_is_never_undone() {
        let list = list(&[("tap-a", 5), ("tap-a", 2)]);
        let revoked = [0, 4, 5, 6].map(|generation| list.covers(&certificate("tap-a", generation)));
        assert_eq!(revoked, [true, true, false, false]);
        assert!(!list.covers(&certificate("node-a", 0)));
    }

    #[test]
    fn a_console_agrees_with_a_node_once_it_has_the_revocations_of_nodes() {
        let (node, console) = (list(&[("tap-a", 5), ("node-a", 7), ("admin", 9)]), list(&[("node-a", 7)]));
        assert_eq!(node.digest(RevocationScope::Nodes), console.digest(RevocationScope::Nodes));
        assert_ne!(node.digest(RevocationScope::All), console.digest(RevocationScope::All));
        assert_eq!(node.since(&list(&[]), RevocationScope::Nodes), [[7]]);
        assert_eq!(node.since(&console, RevocationScope::All), [[5], [9]]);
    }
}
