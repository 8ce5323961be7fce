//! The protocols that share a node's port, and who may speak each.

use crosstap_config::Identity;

/// The version of all services. Raise the number when a message comes to mean something else. The rest is a digest
/// of the messages' layouts, which a test of `crosstap-node` works out.
pub const WIRE_VERSION: &str = "7.5e6d8fec";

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
    /// Questions about open connections.
    Connections,
    /// A tap's way to a node through another.
    Relay,
    /// Requests for the packets that taps keep.
    Packets,
    /// A tap's parked link, on which a node passes those requests on.
    Parked,
}

impl Service {
    pub(crate) const ALL: [Self; 9] = [
        Self::Raft,
        Self::Control,
        Self::Copies,
        Self::Feed,
        Self::Admin,
        Self::Connections,
        Self::Relay,
        Self::Packets,
        Self::Parked,
    ];

    /// The ALPN name.
    pub(crate) fn protocol(self) -> String {
        let name = match self {
            Self::Raft => "raft",
            Self::Control => "control",
            Self::Copies => "copies",
            Self::Feed => "feed",
            Self::Admin => "admin",
            Self::Connections => "connections",
            Self::Relay => "relay",
            Self::Packets => "packets",
            Self::Parked => "parked",
        };
        format!("crosstap-{name}/{WIRE_VERSION}")
    }

    pub(crate) fn admits(self, identity: &Identity) -> bool {
        match identity {
            Identity::Node(_) => matches!(self, Self::Raft | Self::Control | Self::Copies),
            Identity::Tap(_) => matches!(self, Self::Feed | Self::Relay | Self::Parked),
            Identity::Admin | Identity::Console => {
                matches!(self, Self::Admin | Self::Connections | Self::Packets)
            }
        }
    }
}
