//! Reports the certificates in use to an operator, and carries out the order to revoke some.

use std::path::Path;

use anyhow::ensure;
use crosstap_cluster::state::ClusterState;
use crosstap_config::{Certificate, REVOKED_FILE};
use crosstap_consensus::{Machine, latest_state};
use crosstap_net::{Identity, Tls};
use crosstap_protocol::admin::AdminReply;
use crosstap_protocol::certificates::expiry_obstacle;
use crosstap_protocol::status::{Status, TapState};
use crosstap_sink::off_thread;

use crate::replica::Replica;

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
    let restart_obstacle = expiry_obstacle(&certificates).or(status.restart_obstacle);
    Status { certificates, may_restart: restart_obstacle.is_none(), restart_obstacle, ..status }
}

/// Reads the node's list and its spare. If neither is sound, the other voters supply it, since no node joins before they have answered.
pub fn recall_revocations(
    tls: &Tls,
    name: &str,
    data_dir: &Path,
    genesis: &ClusterState,
) -> anyhow::Result<()> {
    let path = data_dir.join(REVOKED_FILE);
    let copies = [path.clone(), path.with_added_extension("spare")];
    let error = match copies.map(|copy| tls.keep_revocations_in(copy.clone()).map(|()| copy.exists())) {
        [Ok(true), _] | [_, Ok(true)] | [Ok(_), Ok(_)] => return Ok(()),
        [Err(error), _] | [_, Err(error)] => error,
    };
    let peers =
        latest_state::<Replica>(&data_dir.join("raft"))?.map_or_else(|| genesis.peers(), |log| log.peers());
    ensure!(
        peers.iter().any(|peer| peer.voter && peer.name != name),
        "{error:#}. No other voter has that list, so repeat `crosstap admin revoke` once this node runs"
    );
    tracing::warn!("{} cannot be read; the other voters will say what is revoked", path.display());
    Ok(())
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
