//! The protocols that share a node's port, and who may speak each.

use crosstap_config::Identity;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    /// The replicated log, between nodes.
    Raft,
    /// Heartbeats and other small messages, between nodes.
    Control,
    /// Second copies of commits, between nodes.
    Copies,
    /// A tap's packets and the answers to them.
    Feed,
    /// Status and administration.
    Admin,
}

impl Service {
    pub(crate) const ALL: [Self; 5] = [Self::Raft, Self::Control, Self::Copies, Self::Feed, Self::Admin];

    /// The ALPN name, which ends in the protocol's version.
    pub(crate) fn protocol(self) -> &'static str {
        match self {
            Self::Raft => "crosstap-raft/2",
            Self::Control => "crosstap-control/2",
            Self::Copies => "crosstap-copies/2",
            Self::Feed => "crosstap-feed/2",
            Self::Admin => "crosstap-admin/2",
        }
    }

    pub(crate) fn admits(self, identity: &Identity) -> bool {
        match identity {
            Identity::Node(_) => matches!(self, Self::Raft | Self::Control | Self::Copies),
            Identity::Tap(_) => self == Self::Feed,
            Identity::Admin => self == Self::Admin,
        }
    }
}
