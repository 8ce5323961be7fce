//! The administrator's side of a revocation. It checks that the order locks nobody out by mistake, and then tells
//! every node.
//!
//! It needs no leader, since the leader's key may be the one to revoke.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{bail, ensure};
use crosstap_config::{Certificate, Identity, some_of};
use crosstap_protocol::admin::{AdminReply, AdminRequest};
use crosstap_protocol::certificates::CertificateStatus;
use crosstap_protocol::status::TapState;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::AdminClient;
use crate::admin::{RETRY, STATUS_TIMEOUT};
use crate::trust::REREAD_INTERVAL;

/// Long enough for a program to take up a file that was installed just before the command.
const TAKE_UP_WAIT: Duration = REREAD_INTERVAL.saturating_mul(3);

/// What each node that answered has in use, by its name. Its own certificate is first.
type CertificatesInUse = BTreeMap<String, Vec<CertificateStatus>>;

impl AdminClient {
    /// Revokes the certificates that came before `successors`. Unless `may_cut_off` is set, none of them may be in use
    /// by a node or tap. Returns what went wrong at the nodes that have not confirmed; they learn it from the others.
    pub async fn revoke(&self, successors: &[Certificate], may_cut_off: bool) -> anyhow::Result<Vec<String>> {
        let (members, taps) =
            self.status_now().await.map(|status| (status.nodes, status.taps)).unwrap_or_default();
        let listed = self.listed_nodes().iter().map(|node| (node.name.clone(), node.address.clone()));
        let present_voters = Vec::from_iter(members.iter().filter(|node| node.voter).map(|node| &*node.name));
        let nodes = BTreeMap::from_iter(
            members.iter().map(|node| (node.name.clone(), node.address.clone())).chain(listed),
        );
        let has_left = |party: &Identity| match party {
            Identity::Node(name) => !nodes.contains_key(name),
            Identity::Tap(name) => taps.iter().any(|tap| tap.name == *name && tap.state == TapState::Retired),
            Identity::Admin | Identity::Console => false,
        };
        // The configuration says who votes, since a node with a stolen key could claim to be the only voter.
        let voters = self.listed_nodes().iter().filter(|node| node.voter);
        let voters = Vec::from_iter(voters.map(|node| node.name.as_str()));
        let deadline = Instant::now() + TAKE_UP_WAIT;
        loop {
            let is_last_try = Instant::now() > deadline;
            let (usage, failures) = self.ask_all(&nodes, &AdminRequest::Certificates).await;
            ensure!(
                !usage.is_empty(),
                "nothing was revoked, since no node answers:\n  {}",
                failures.join("\n  ")
            );
            let news = Vec::from_iter(
                successors
                    .iter()
                    .filter(|&new| self.tls().would_revoke(new) && !has_left(&new.party))
                    .cloned(),
            );
            match obstacle(&news, &usage, &voters, may_cut_off) {
                None => break,
                Some(obstacle) if is_last_try => bail!("nothing was revoked: {obstacle}"),
                Some(_) => sleep(RETRY).await,
            }
        }
        let successors = Vec::from_iter(successors.iter().map(|successor| successor.der.clone()));
        let (stored, failures) = self.ask_all(&nodes, &AdminRequest::Revoke(successors.clone())).await;
        let most_have_it = |voters: &[&str]| {
            2 * voters.iter().filter(|&&voter| stored.contains_key(voter)).count() > voters.len()
        };
        // The configuration may be from before the cluster grew.
        ensure!(
            most_have_it(&voters) && (present_voters.is_empty() || most_have_it(&present_voters)),
            "{} nodes have stored the revocation and pass it on, but most voters have not; repeat this:\n  {}",
            stored.len(),
            failures.join("\n  ")
        );
        self.tls().revoke(&successors)?;
        Ok(failures)
    }

    /// Returns the nodes' answers, and what went wrong at the others.
    async fn ask_all(
        &self,
        addresses: &BTreeMap<String, String>,
        request: &AdminRequest,
    ) -> (CertificatesInUse, Vec<String>) {
        let asked = addresses.iter().map(|(name, address)| self.ask(name, address, request, STATUS_TIMEOUT));
        let (mut usage, mut failures) = (CertificatesInUse::new(), Vec::new());
        for (name, reply) in addresses.keys().zip(join_all(asked).await) {
            match reply {
                Ok(AdminReply::Certificates(in_use)) => _ = usage.insert(name.clone(), in_use),
                Ok(AdminReply::Unavailable(reason)) => failures.push(format!("node {name}: {reason}")),
                Ok(other) => failures.push(format!("node {name} answered {other:?}")),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        (usage, failures)
    }
}

/// Why the certificates before `successors` should not be revoked now.
fn obstacle(
    successors: &[Certificate],
    usage: &CertificatesInUse,
    voters: &[&str],
    may_cut_off: bool,
) -> Option<String> {
    let lost_nodes = BTreeSet::from_iter(successors.iter().filter_map(|successor| {
        let Identity::Node(name) = &successor.party else { return None };
        let own = usage.get(name).and_then(|in_use| in_use.first());
        own.is_none_or(|own| own.generation < successor.generation).then_some(name.as_str())
    }));
    // A node that is about to be cut off has no say in that.
    let believed = usage.iter().filter(|(node, _)| !lost_nodes.contains(node.as_str()));
    let mut by_party = BTreeMap::<&str, Vec<_>>::new();
    believed
        .flat_map(|(_, in_use)| in_use)
        .for_each(|used| by_party.entry(&used.party).or_default().push(used));
    let (mut behind, mut ahead) = (Vec::new(), Vec::new());
    for &Certificate { ref party, generation, .. } in successors {
        let label = party.label();
        let seen = by_party.remove(label.as_str()).unwrap_or_default();
        let has_renewed = match party {
            Identity::Node(name) => !lost_nodes.contains(name.as_str()),
            _ => seen.is_empty() || seen.iter().any(|used| used.generation >= generation),
        };
        // This command itself uses the administrator's successor, and a console that is cut off loses nothing.
        let carries_data = matches!(party, Identity::Node(_) | Identity::Tap(_));
        let has_old_link = seen.iter().any(|used| used.connected && used.generation < generation);
        if seen.iter().any(|used| used.generation > generation) {
            ahead.push(label);
        } else if carries_data && (has_old_link || !has_renewed) {
            behind.push(label);
        }
    }
    let list = |labels: &[String]| some_of(&Vec::from_iter(labels.iter().map(String::as_str)));
    let (lost_voters, others): (Vec<&str>, Vec<&str>) =
        voters.iter().partition(|&voter| lost_nodes.contains(voter));
    let votes_left = others.iter().filter(|&&voter| usage.contains_key(voter)).count();
    if !lost_voters.is_empty() && 2 * votes_left <= voters.len() {
        Some(format!(
            "too few voters would be left; first run {} with the renewed credentials",
            some_of(&lost_voters)
        ))
    } else if !ahead.is_empty() {
        Some(format!(
            "a later certificate than this directory's is in use for {}, and would stay valid; \
             use the directory that has it, or renew again",
            list(&ahead)
        ))
    } else if !behind.is_empty() && !may_cut_off {
        Some(format!(
            "an earlier certificate may still be in use for {}; install the renewed files there, \
             or add --cut-off to turn away whoever lacks them",
            list(&behind)
        ))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: u64 = 1;
    const NEW: u64 = 2;

    fn used(party: &str, generation: u64, connected: bool) -> CertificateStatus {
        CertificateStatus { party: party.into(), generation, expires_s: 0, left_s: 0, connected }
    }

    /// Whether `parties` may be revoked, without and with `--cut-off`. Of three voters, those answer whose own
    /// generations are given, and each has seen `callers`.
    fn allowed(parties: &[&str], own: &[u64], callers: &[CertificateStatus]) -> [bool; 2] {
        let successor = |label: &&str| Certificate {
            party: Identity::from_label(label).unwrap(),
            generation: NEW,
            expires_s: 0,
            der: Vec::new(),
        };
        let voters = ["a", "b", "c"];
        let usage = CertificatesInUse::from_iter(voters.iter().zip(own).map(|(&name, &generation)| {
            (name.into(), [&[used(&format!("node-{name}"), generation, true)], callers].concat())
        }));
        let successors = Vec::from_iter(parties.iter().map(successor));
        [false, true].map(|may_cut_off| obstacle(&successors, &usage, &voters, may_cut_off).is_none())
    }

    #[test]
    fn a_tap_is_cut_off_only_on_request() {
        let with = |callers: &[_]| allowed(&["tap-t"], &[OLD; 3], callers);
        assert_eq!(with(&[]), [true, true]);
        assert_eq!(with(&[used("tap-t", OLD, false), used("tap-t", NEW, true)]), [true, true]);
        assert_eq!(with(&[used("tap-t", OLD, false)]), [false, true]);
        assert_eq!(with(&[used("tap-t", OLD, true), used("tap-t", NEW, true)]), [false, true]);
    }

    #[test]
    fn the_quorum_is_never_cut_off() {
        assert_eq!(allowed(&["node-a", "node-b", "node-c"], &[NEW; 3], &[]), [true, true]);
        assert_eq!(allowed(&["node-a"], &[OLD; 3], &[]), [false, true]);
        assert_eq!(allowed(&["node-c"], &[OLD; 2], &[]), [false, true]);
        assert_eq!(allowed(&["node-a", "node-b"], &[OLD; 3], &[]), [false, false]);
        assert_eq!(allowed(&["node-a"], &[OLD; 2], &[]), [false, false]);
    }

    #[test]
    fn an_outdated_directory_revokes_nothing_and_an_old_administrator_holds_up_nothing() {
        assert_eq!(allowed(&["tap-t"], &[OLD; 3], &[used("tap-t", NEW + 1, true)]), [false, false]);
        assert_eq!(allowed(&["admin"], &[OLD; 3], &[used("admin", OLD, true)]), [true, true]);
    }
}
