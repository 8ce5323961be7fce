//! What the two ends say once TLS has shown who they are. In TLS 1.3 the caller finishes before the listener has judged
//! it, so the listener says what it decided. The greeting leaves with TLS's last message, and costs no round trip.

use std::io;

use crosstap_protocol::messages;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::stream::{TlsStream, invalid};
use crate::trust::{Refusal, TrustNotice};

/// What links carry besides their services' frames.
pub type LinkMessages = (Greeting, Result<Acceptance, Refusal>, TrustNotice);

#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub clock_s: u64,
    /// Parties on one host share its clock.
    pub host: u64,
    pub revocations_digest: u64,
    /// No signature covers the hash key, and a party with another one would put connections in other shards.
    pub hash_key_digest: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    pub greeting: Greeting,
    /// The listener's revocations, unless the caller has the same.
    pub successors: Vec<Vec<u8>>,
}

pub async fn send(stream: &mut TlsStream, message: &(impl Serialize + Sync)) -> io::Result<()> {
    let body = messages::encode(message);
    stream.write_all(&[&(body.len() as u32).to_be_bytes()[..], &body].concat()).await?;
    stream.flush().await
}

pub async fn receive<T: DeserializeOwned>(stream: &mut TlsStream, max_bytes: usize) -> io::Result<T> {
    let length = stream.read_u32().await? as usize;
    if length > max_bytes {
        return Err(invalid(format!("a greeting of {length} bytes exceeds the limit of {max_bytes}")));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    messages::decode(&body).map_err(invalid)
}
