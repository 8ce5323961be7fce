//! `crosstap admin revoke`, and the words in which commands tell of an expiry.

use anstream::println;
use anyhow::{Context, ensure};
use crosstap_config::{ALL_PARTIES, Certificate, Config, Identity, parties_named, revocations_path, some_of};
use crosstap_net::AdminClient;
use crosstap_protocol::certificates::{CertificateStatus, DAY_S};
use crosstap_timing::{CaptureTime, SECOND};

use crate::output;

pub async fn revoke(
    client: &AdminClient,
    config: &Config,
    labels: &[String],
    cut_off: bool,
) -> anyhow::Result<()> {
    let (successors, tls) = (successors(config, labels)?, client.tls());
    tls.keep_revocations_in(revocations_path(&config.dir))?;
    client.hear_revocations().await;
    for successor in &successors {
        let path = config.credentials_path(&successor.party);
        tls.check_valid(successor).with_context(|| format!("nothing was revoked: {}", path.display()))?;
    }
    let (news, repeated): (Vec<_>, Vec<_>) = successors.iter().partition(|new| tls.would_revoke(new));
    let failures = client.revoke(&successors, cut_off).await?;
    let names = |certificates: &[&Certificate]| list(certificates.iter().map(|new| new.party.label()));
    if !news.is_empty() {
        println!("Revoked the earlier certificates of {}.", names(&news));
    }
    if !repeated.is_empty() {
        println!("Not renewed since the last revocation: {}.", names(&repeated));
    }
    println!(
        "The keys that are in credentials/ now stay valid. If one of those has leaked, renew it and repeat this."
    );
    if news.iter().any(|new| matches!(new.party, Identity::Admin | Identity::Console)) {
        println!("Consoles and other administrators are turned away until they have their renewed file.");
    }
    if !failures.is_empty() {
        println!(
            "These nodes did not confirm, and learn it when they next reach the others:\n  {}",
            failures.join("\n  ")
        );
    }
    // The nodes have it, so a directory that cannot be written does not undo the command's success.
    if let Err(error) = tls.save_revocations() {
        tracing::warn!("{error:#}");
    }
    Ok(())
}

/// The named parties' certificates in `credentials/`. `all` passes over those that were never renewed.
fn successors(config: &Config, labels: &[String]) -> anyhow::Result<Vec<Certificate>> {
    let (mut renewed, mut others) = (Vec::new(), Vec::new());
    for party in parties_named(&config.dir, labels)? {
        let path = config.credentials_path(&party);
        let read = || {
            Certificate::parse(&config.credentials(&party)?.certificate)
                .filter(|certificate| certificate.party == party)
                .with_context(|| format!("{} has no certificate of {party}", path.display()))
        };
        match path.exists().then(read).transpose()? {
            Some(certificate) if certificate.generation > 0 => renewed.push(certificate),
            _ => others.push(party.label()),
        }
    }
    if !others.is_empty() {
        let names = list(others.into_iter());
        ensure!(
            labels == [ALL_PARTIES] && !renewed.is_empty(),
            "nothing was revoked: first renew {names} with `crosstap init --renew`, since a certificate is revoked by its successor"
        );
        println!("Not renewed here, so still valid: {names}.");
    }
    Ok(renewed)
}

/// Names the certificates that need renewal, or else says when the first expires.
pub fn describe_expiry(certificates: &[CertificateStatus]) -> Option<String> {
    let mut certificates = Vec::from_iter(certificates);
    certificates.sort_by_key(|certificate| certificate.expires_s);
    let first = certificates.first()?;
    let date = humantime::format_rfc3339_seconds(output::system_time(
        CaptureTime::ZERO + SECOND.saturating_mul(first.expires_s),
    ));
    if !first.needs_renewal() {
        return Some(format!("no certificate expires before {date}"));
    }
    let due = list(certificates.iter().filter(|used| used.needs_renewal()).map(|used| used.party.clone()));
    let when = match first.left_s {
        ..0 => format!("expired at {date}, and opens no new link"),
        left_s => format!("expires in {}, at {date}", output::counted((left_s / DAY_S) as u64, "day")),
    };
    Some(format!("renew {due} with `crosstap init --renew`: the first {when}"))
}

fn list(labels: impl Iterator<Item = String>) -> String {
    some_of(&Vec::from_iter(Vec::from_iter(labels).iter().map(String::as_str)))
}
