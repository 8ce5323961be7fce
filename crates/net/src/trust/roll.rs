//! Which certificates a node's callers use, for warnings of an expiry and for the checks before a revocation.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use crosstap_config::{Certificate, Identity};

#[derive(Default)]
pub struct Roll {
    parties: BTreeMap<Identity, Shown>,
}

struct Shown {
    last: Certificate,
    /// The certificates on the party's links. Each is alive while its link is open and rests on it.
    on_links: Vec<Weak<Certificate>>,
}

impl Roll {
    pub fn handle_shown(&mut self, certificate: &Arc<Certificate>) {
        let mut on_links = self.parties.remove(&certificate.party).map_or(Vec::new(), |shown| shown.on_links);
        on_links.retain(|link| link.strong_count() > 0);
        on_links.push(Arc::downgrade(certificate));
        self.parties
            .insert(certificate.party.clone(), Shown { last: Certificate::clone(certificate), on_links });
    }

    /// The certificates on open links, and each party's last. With each comes whether a link rests on it.
    pub fn in_use(&self) -> Vec<(Certificate, bool)> {
        let mut in_use = Vec::new();
        for shown in self.parties.values() {
            let mut open: Vec<_> = shown.on_links.iter().filter_map(Weak::upgrade).collect();
            open.sort_by_key(|certificate| certificate.generation);
            open.dedup();
            if !open.iter().any(|certificate| **certificate == shown.last) {
                in_use.push((shown.last.clone(), false));
            }
            in_use.extend(open.iter().map(|certificate| (Certificate::clone(certificate), true)));
        }
        in_use
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_in_use_while_a_link_rests_on_it_or_no_other_has_followed() {
        let mut roll = Roll::default();
        let [old, also_old, new] = [1, 1, 2].map(|generation| {
            let shown =
                Arc::new(Certificate { party: Identity::Admin, generation, expires_s: 0, der: Vec::new() });
            roll.handle_shown(&shown);
            shown
        });
        let in_use =
            || Vec::from_iter(roll.in_use().iter().map(|(used, is_open)| (used.generation, *is_open)));
        assert_eq!(in_use(), [(1, true), (2, true)]);
        drop((old, new));
        assert_eq!(in_use(), [(2, false), (1, true)]);
        drop(also_old);
        assert_eq!(in_use(), [(2, false)]);
    }
}
