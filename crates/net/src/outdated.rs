//! Tells an agent or a command of the first release that it must be upgraded. A failed handshake would not say so.

use std::io::{self, ErrorKind};

use crosstap_config::Identity;

use crate::Link;

pub const PROTOCOLS: [&str; 2] = ["crosstap-feed/1", "crosstap-admin/1"];

/// In both protocols, the variant of the node's message that carries a reason for refusing.
const REFUSAL: u8 = 3;
const REASON: &str =
    "the cluster runs a later release of crosstap; install it on this host too, and start again";
const _: () = assert!(REASON.len() < 128, "postcard gives such a length one byte");

pub async fn turn_away(peer: &Identity, link: Link) -> io::Error {
    let (mut reader, mut writer) = link.split();
    if writer.send(&[vec![REFUSAL, REASON.len() as u8].into(), REASON.into()]).await.is_ok() {
        // Closing with its messages unread would reset the connection, and could lose the reason.
        while let Ok(Some(_)) = reader.recv(1 << 20).await {}
    }
    io::Error::new(ErrorKind::Unsupported, format!("{peer} runs an earlier release of crosstap; upgrade it"))
}
