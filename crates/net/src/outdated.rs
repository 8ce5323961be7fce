//! Tells an agent or a command of an earlier release that it must be upgraded. A failed handshake would not say so.

use std::io::{self, ErrorKind};

use crosstap_config::Identity;

use crate::Link;

/// Each old protocol, and the variant of the node's message in it that carries a reason for refusing.
pub const PROTOCOLS: [(&str, u8); 4] =
    [("crosstap-feed/1", 3), ("crosstap-admin/1", 3), ("crosstap-feed/2", 4), ("crosstap-admin/2", 3)];

const REASON: &str =
    "the cluster runs a later release of crosstap; install it on this host too, and start again";
const _: () = assert!(REASON.len() < 128, "postcard gives such a length one byte");

pub async fn turn_away(peer: &Identity, link: Link, refusal: u8) -> io::Error {
    let (mut reader, mut writer) = link.split();
    if writer.send(&[vec![refusal, REASON.len() as u8].into(), REASON.into()]).await.is_ok() {
        // Closing with its messages unread would reset the connection, and could lose the reason.
        while let Ok(Some(_)) = reader.recv(1 << 20).await {}
    }
    io::Error::new(ErrorKind::Unsupported, format!("{peer} runs an earlier release of crosstap; upgrade it"))
}
