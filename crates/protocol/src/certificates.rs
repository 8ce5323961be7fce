//! The certificates that a node sees in use.

use serde::{Deserialize, Serialize};

pub const DAY_S: i64 = 86_400;
/// How long before an expiry the warnings begin. The alert rule in packaging/prometheus has the same.
pub const WARNING_S: i64 = 60 * DAY_S;
/// Time enough to reboot a host.
const RESTART_S: i64 = 900;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    /// `node-NAME`, `tap-NAME`, `admin` or `console`.
    pub party: String,
    /// Higher for each renewal.
    pub generation: u64,
    /// In Unix seconds.
    pub expires_s: u64,
    /// The time until then, by the nodes' clocks. Negative once it has expired.
    pub left_s: i64,
    /// Whether an open link rests on it. If not, it is the last that its party showed.
    pub connected: bool,
}

impl CertificateStatus {
    pub fn needs_renewal(&self) -> bool {
        self.left_s < WARNING_S
    }
}

/// Why no node should be restarted: an expired certificate keeps its links open, but opens no new one.
pub fn expiry_obstacle(certificates: &[CertificateStatus]) -> Option<String> {
    let carries_data =
        |used: &&CertificateStatus| used.party.starts_with("node-") || used.party.starts_with("tap-");
    let expiring =
        certificates.iter().filter(carries_data).find(|used| used.connected && used.left_s < RESTART_S)?;
    Some(format!("the certificate of {} would be too old for a new link; renew it first", expiring.party))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_restart_is_safe_that_would_end_the_last_link_of_an_expired_certificate() {
        let is_in_the_way = |party: &str, left_s, connected| {
            expiry_obstacle(&[CertificateStatus {
                party: party.into(),
                generation: 0,
                expires_s: 0,
                left_s,
                connected,
            }])
            .is_some()
        };
        assert!(is_in_the_way("tap-a", -1, true) && is_in_the_way("node-n1", 60, true));
        assert!(
            !is_in_the_way("tap-a", 3600, true)
                && !is_in_the_way("tap-a", -1, false)
                && !is_in_the_way("console", -1, true)
        );
    }
}
