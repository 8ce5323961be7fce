//! Who a party is, and the rules for names and addresses.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The DNS name in every node's certificate. DNS names ignore case, so the node's own name is in a URI.
pub const NODE_SERVER_NAME: &str = "node.crosstap.invalid";

const MAX_NAME_BYTES: usize = 100;

/// A party to the cluster, as its certificate names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Identity {
    Node(String),
    Tap(String),
    Admin,
    /// Reads what the administrator can, and changes nothing.
    Console,
}

impl Identity {
    /// The inverse of the URI that a certificate carries.
    pub fn from_uri(uri: &str) -> Option<Self> {
        Self::from_label(uri.strip_prefix("crosstap:")?)
    }

    /// The inverse of [`Self::label`].
    pub fn from_label(label: &str) -> Option<Self> {
        match label {
            "console" => Some(Self::Console),
            "admin" => Some(Self::Admin),
            label => match label.split_once('-')? {
                ("node", name) => Some(Self::Node(name.into())),
                ("tap", name) => Some(Self::Tap(name.into())),
                _ => None,
            },
        }
    }

    pub(crate) fn uri(&self) -> String {
        format!("crosstap:{}", self.label())
    }

    /// `node-NAME`, `tap-NAME`, `admin` or `console`.
    pub fn label(&self) -> String {
        match self {
            Self::Node(name) => format!("node-{name}"),
            Self::Tap(name) => format!("tap-{name}"),
            Self::Admin => "admin".into(),
            Self::Console => "console".into(),
        }
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        match self {
            Self::Node(name) | Self::Tap(name) => check_name(name),
            Self::Admin | Self::Console => Ok(()),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(name) => write!(f, "node {name}"),
            Self::Tap(name) => write!(f, "tap {name}"),
            Self::Admin => f.write_str("the administrator"),
            Self::Console => f.write_str("the console"),
        }
    }
}

/// Checks the name of a node, tap or site. One that passes is safe in a path, a URL and a certificate.
pub fn check_name(name: &str) -> Result<(), String> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || matches!(c, '_' | '-' | '.');
    if (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.chars().all(allowed)
        && !name.starts_with(['-', '.'])
    {
        return Ok(());
    }
    Err(format!(
        "{name:?} is not a valid name: use 1 to {MAX_NAME_BYTES} ASCII letters, digits, '_', '-' and '.', \
         not starting with '-' or '.'"
    ))
}

/// Checks an address that other machines dial. It looks no name up.
pub fn check_address(address: &str) -> Result<(), String> {
    check_listen_address(address)?;
    match address.parse::<SocketAddr>() {
        Ok(socket) if socket.ip().is_unspecified() => {
            Err(format!("other machines cannot reach {address:?}: give the node's own address or host name"))
        }
        _ => Ok(()),
    }
}

pub(crate) fn check_listen_address(address: &str) -> Result<(), String> {
    let is_host_name = |host: &str| {
        let is_label = |label: &str| {
            !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || matches!(c, '-' | '_'))
        };
        let mistyped_ip =
            host.chars().all(|c| c.is_ascii_digit() || c == '.') && host.parse::<IpAddr>().is_err();
        host.strip_suffix('.').unwrap_or(host).split('.').all(is_label) && !mistyped_ip
    };
    let valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (is_host_name(host) || address.parse::<SocketAddr>().is_ok())
    });
    if valid {
        return Ok(());
    }
    Err(format!("{address:?} is not HOST:PORT, such as \"10.0.0.1:7400\" or \"[2001:db8::1]:7400\""))
}

/// The first few of `names`, and how many more there are.
pub fn some_of(names: &[&str]) -> String {
    const SHOWN: usize = 5;
    match names.split_at_checked(SHOWN) {
        Some((shown, rest)) if !rest.is_empty() => format!("{} and {} more", shown.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
