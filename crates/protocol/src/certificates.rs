//! The certificates that a node sees in use.

use serde::{Deserialize, Serialize};

pub const DAY_S: i64 = 86_400;
/// How long before an expiry the warnings begin. The alert rule in packaging/prometheus has the same.
pub const WARNING_S: i64 = 60 * DAY_S;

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
