//! Reports the certificates in use to an operator, and carries out the order to revoke some.

use crosstap_config::Certificate;
use crosstap_net::{Identity, Tls};
use crosstap_protocol::admin::AdminReply;
use crosstap_protocol::status::{Status, TapState};
use crosstap_sink::off_thread;

/// Adds the certificates in use, but for those of nodes and taps that have no more part in the cluster.
pub fn add_to(status: Status, tls: &Tls) -> Status {
    let mut certificates = tls.certificates_in_use();
    certificates.retain(|used| match Identity::from_label(&used.party) {
        Some(Identity::Node(name)) => status.nodes.iter().any(|node| node.name == name),
        Some(Identity::Tap(name)) => {
            status.taps.iter().any(|tap| tap.name == name && tap.state != TapState::Retired)
        }
        _ => true,
    });
    Status { certificates, ..status }
}

/// Answers once the revocations are on this node's disk.
pub async fn revoke(successors: Vec<Vec<u8>>, tls: Tls) -> AdminReply {
    off_thread(move || match tls.revoke(&successors).and_then(|()| tls.save_revocations()) {
        Ok(()) => {
            for successor in successors.iter().filter_map(|der| Certificate::parse(der)) {
                tracing::info!(
                    "the administrator has revoked the earlier certificates of {}",
                    successor.party
                );
            }
            AdminReply::Certificates(tls.certificates_in_use())
        }
        Err(error) => AdminReply::Unavailable(format!("{error:#}")),
    })
    .await
}
