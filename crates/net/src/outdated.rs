//! Tells an agent or a command of an earlier release that it must be upgraded. A failed handshake would not say so.

use std::io::{self, ErrorKind};

use crosstap_config::Identity;
use tokio::io::AsyncWriteExt;

use crate::handshake;
use crate::stream::TlsStream;

/// Each old protocol, and the variant of the node's message in it that carries a reason for refusing.
pub const PROTOCOLS: [(&str, u8); 4] =
    [("crosstap-feed/1", 3), ("crosstap-admin/1", 3), ("crosstap-feed/2", 4), ("crosstap-admin/2", 3)];

const REASON: &str =
    "the cluster runs a later release of crosstap; install it on this host too, and start again";
/// The byte with which those releases' nodes ended the handshake.
const ADMITTED: u8 = 1;

pub async fn turn_away(peer: &Identity, mut stream: TlsStream, refusal: u8) -> io::Error {
    if stream.write_u8(ADMITTED).await.is_ok()
        && handshake::send(&mut stream, &(refusal, REASON)).await.is_ok()
    {
        // Closing with its messages unread would reset the connection, and could lose the reason.
        _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
    }
    io::Error::new(ErrorKind::Unsupported, format!("{peer} runs an earlier release of crosstap; upgrade it"))
}
