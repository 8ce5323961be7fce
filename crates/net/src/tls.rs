//! The handshake: TLS 1.3 with a certificate on both sides, then the listener's yes or no.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use crosstap_config::{Certificate, Config, Credentials, Identity, NODE_SERVER_NAME, revocations_path};
use crosstap_host::names::Names;
use crosstap_protocol::certificates::CertificateStatus;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::pki_types::ServerName;
use rustls::{AlertDescription, ConnectionCommon};
use siphasher::sip::SipHasher;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::handshake::{Acceptance, Greeting};
use crate::stream::{LIST_BYTES, SMALL_BYTES, TlsStream};
use crate::trust::{
    End, FarEnd, Herald, Refusal, RevocationScope, Revocations, Trust, TrustFiles, clock_s, denied,
};
use crate::{Service, TlsLink, direct, handshake};

const HANDSHAKE_TIMEOUT: Duration = crosstap_timing::LINK_TIMEOUT.to_duration();
/// A link ends when the peer's kernel has acknowledged nothing, or has kept its window shut, for this long.
const DEAD_PEER_TIMEOUT: Duration = crosstap_timing::LINK_TIMEOUT.to_duration();
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPT_TIMEOUT: Duration = crosstap_timing::SYN_TIMEOUT.to_duration();
const KEEPALIVE_INTERVAL: Duration = crosstap_timing::KEEPALIVE.to_duration();

/// The kernel would queue megabytes. On a busy link a heartbeat behind them arrives seconds old.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;
/// Names the secret that is exported from a TLS session (RFC 8446, section 7.5).
const LINK_SECRET_LABEL: &[u8] = b"EXPERIMENTAL crosstap link secret";

/// One party's end of the cluster's connections.
#[derive(Clone)]
pub struct Tls {
    trust: Arc<Trust>,
    files: Arc<TrustFiles>,
    pub(crate) names: Arc<Names>,
}

impl Tls {
    /// Uses a party's credentials file, and each renewed one that takes its place.
    pub fn open(config: &Config, party: &Identity) -> anyhow::Result<Self> {
        let tls = Tls::new(&config.credentials(party)?)?;
        tls.files.load(&revocations_path(&config.dir))?;
        tls.files.follow(config.credentials_path(party))?;
        Ok(tls)
    }

    /// Uses these credentials, and reads no file.
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        let trust = Trust::new(credentials)?;
        Ok(Tls { files: TrustFiles::new(trust.clone()), trust, names: Arc::default() })
    }

    /// Uses renewed credentials from now on, also on open links. It refuses any that would cut this party off.
    pub fn take_up(&self, credentials: &Credentials) -> anyhow::Result<()> {
        self.trust.take_up(credentials)
    }

    /// Revokes what came before each of these certificates, which are in DER. Peers on open links are told.
    pub fn revoke(&self, successors: &[Vec<u8>]) -> anyhow::Result<()> {
        Ok(self.trust.learn(successors)?)
    }

    /// Whether `successor` would revoke more than this party knows to be revoked.
    pub fn would_revoke(&self, successor: &Certificate) -> bool {
        self.trust.revocations().lacks(successor)
    }

    /// Fails for a certificate that is not this cluster's, or is known to be revoked.
    pub fn check_valid(&self, certificate: &Certificate) -> anyhow::Result<()> {
        ensure!(self.trust.keys().is_genuine(certificate), "it is another cluster's");
        ensure!(!self.trust.revocations().covers(certificate), "it is revoked");
        Ok(())
    }

    /// Learns the revocations in a file, and writes later ones to it, even if it could not be read.
    pub fn keep_revocations_in(&self, path: PathBuf) -> anyhow::Result<()> {
        self.files.keep_in(path)
    }

    /// Blocks until that file is up to date. After [`Self::open`] it also follows by itself, within a second.
    pub fn save_revocations(&self) -> anyhow::Result<()> {
        self.files.save()
    }

    /// The latest time, in Unix seconds, that this host's clock and another host's have both reached.
    pub fn passed_s(&self) -> u64 {
        self.trust.passed_s()
    }

    /// Takes up what [`Self::passed_s`] was in an earlier process.
    pub fn recall_passed(&self, passed_s: u64) {
        self.trust.recall_passed(passed_s);
    }

    /// This party's own certificate, and then those that its callers use.
    pub fn certificates_in_use(&self) -> Vec<CertificateStatus> {
        self.trust.in_use()
    }

    /// Looks up the host name in `address` now, so that the first link to it need not wait for a resolver.
    pub fn prepare(&self, address: &str) {
        self.names.prepare(address);
    }

    /// Returns once the host name in `address` has an answer, good or bad.
    pub(crate) async fn wait_for_name(&self, address: &str) {
        self.names.wait_for(address).await;
    }

    #[cfg(test)]
    pub(crate) fn with_names(self, names: Names) -> Tls {
        Tls { names: Arc::new(names), ..self }
    }

    /// Opens a link to the node called `node_name`, which listens at `address`.
    pub async fn connect(&self, address: &str, node_name: &str, service: Service) -> io::Result<TlsLink> {
        self.connect_at_pace(address, node_name, service, ATTEMPT_INTERVAL, || {}).await
    }

    /// Sends a SYN every `interval` until one is answered, and then calls `on_answer`. The handshake's time limit runs from then.
    pub(crate) async fn connect_at_pace(
        &self,
        address: &str,
        node_name: &str,
        service: Service,
        interval: Duration,
        on_answer: impl FnOnce(),
    ) -> io::Result<TlsLink> {
        let link = async {
            let socket = in_time(dial(&self.names, address, interval)).await?;
            on_answer();
            in_time(self.call(socket, node_name, service)).await
        };
        link.await.map_err(|e| io::Error::new(e.kind(), format!("node {node_name} at {address}: {e}")))
    }

    /// The caller's handshake.
    pub(crate) async fn call(
        &self,
        socket: TcpStream,
        node_name: &str,
        service: Service,
    ) -> io::Result<TlsLink> {
        let socket = tune(socket)?;
        let server_name = ServerName::try_from(NODE_SERVER_NAME).map_err(io::Error::other)?;
        let keys = self.trust.keys();
        let connector = TlsConnector::from(keys.client.clone());
        let stream =
            connector.with_alpn(vec![service.protocol().into()]).connect(server_name, socket).await?;
        let ((node, link_secret), mut stream) = (peer_of(stream.get_ref().1)?, TlsStream::from(stream));
        if !matches!(&node.party, Identity::Node(name) if name == node_name) {
            return Err(denied(format!("{} answered instead", node.party)));
        }
        let shared = self.greet(&mut stream, &keys.certificate.party, &node).await?;
        let peer = FarEnd::new(self.trust.clone(), End::Listener, node, link_secret);
        Ok(TlsLink::new(stream, Herald::new(&peer, keys, shared), peer))
    }

    /// Returns once a SYN is answered. It fails if that is a refusal.
    pub(crate) async fn probe(&self, address: &str) -> io::Result<()> {
        dial(&self.names, address, ATTEMPT_INTERVAL).await.map(drop)
    }

    /// A retired node's key stays valid, but must not help an expired one in.
    pub fn ignore_clocks_of(&self, retired_nodes: impl Iterator<Item = String>) {
        self.trust.ignore_clocks_of(retired_nodes.map(Identity::Node).collect());
    }

    fn greeting(&self, revocations_digest: u64) -> Greeting {
        let hasher = SipHasher::new_with_key(&self.trust.keys().credentials.hash_key());
        Greeting {
            clock_s: clock_s(),
            host: crosstap_host::clock::id().host,
            revocations_digest,
            hash_key_digest: hasher.hash(b"a link's greeting"),
        }
    }

    /// The caller's part after TLS. Returns revocations that the node is known to have.
    async fn greet(
        &self,
        stream: &mut TlsStream,
        me: &Identity,
        node: &Certificate,
    ) -> io::Result<Revocations> {
        let (scope, known) = (RevocationScope::of(me), self.trust.revocations());
        if known.covers(node) {
            return Err(Refusal::Revoked.of(&node.party));
        }
        handshake::send(stream, &self.greeting(known.digest(scope))).await?;
        let verdict: Result<Acceptance, Refusal> = handshake::receive(stream, LIST_BYTES).await?;
        let Acceptance { greeting, successors } = verdict.map_err(|refusal| refusal.of(me))?;
        self.trust.learn(&successors)?;
        self.trust.judge(node, &greeting).map_err(|refusal| refusal.of(&node.party))?;
        let known = self.trust.revocations();
        Ok(if known.digest(scope) == greeting.revocations_digest { known } else { Revocations::default() })
    }

    /// Authenticates an incoming connection, and admits it if its certificate allows the service it asks for.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Identity, Service, TlsLink)> {
        in_time(async {
            let keys = self.trust.keys();
            let stream = TlsAcceptor::from(keys.server.clone()).accept(tune(socket)?).await?;
            let ((caller, link_secret), mut stream) = (peer_of(stream.get_ref().1)?, TlsStream::from(stream));
            let (identity, protocol) = (caller.party.clone(), stream.get_ref().1.alpn_protocol());
            let service =
                Service::ALL.into_iter().find(|service| Some(service.protocol().as_bytes()) == protocol);
            let service = service.ok_or_else(|| denied(format!("{identity} named no service")))?;
            let shared = self.admit(&mut stream, &caller, service).await?;
            let peer = FarEnd::new(self.trust.clone(), End::Caller, caller, link_secret);
            Ok((identity, service, TlsLink::new(stream, Herald::new(&peer, keys, shared), peer)))
        })
        .await
    }

    /// The listener's part after TLS. Returns revocations that the caller is known to have.
    async fn admit(
        &self,
        stream: &mut TlsStream,
        caller: &Certificate,
        service: Service,
    ) -> io::Result<Revocations> {
        let theirs: Greeting = handshake::receive(stream, SMALL_BYTES).await?;
        let (scope, known) = (RevocationScope::of(&caller.party), self.trust.revocations());
        let greeting = self.greeting(known.digest(scope));
        let allowed = if !service.admits(&caller.party) {
            Err(Refusal::WrongService)
        } else if theirs.hash_key_digest != greeting.hash_key_digest {
            Err(Refusal::OtherHashKey)
        } else {
            Ok(())
        };
        let verdict = allowed.and_then(|()| self.trust.judge(caller, &theirs)).map(|()| {
            let agree = greeting.revocations_digest == theirs.revocations_digest;
            let successors = if agree { Vec::new() } else { known.since(&Revocations::default(), scope) };
            Acceptance { greeting, successors }
        });
        handshake::send(stream, &verdict).await?;
        verdict.map(|_| known).map_err(|refusal| refusal.of(&caller.party))
    }
}

/// Opens a TCP connection. The kernel repeats an unanswered SYN only after a second or more, so further
/// attempts start meanwhile, and a path that heals is used at once.
async fn dial(names: &Names, address: &str, interval: Duration) -> io::Result<TcpStream> {
    let addresses = names.addresses(address).await?;
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(timeout(ATTEMPT_TIMEOUT, connect_to_any(&addresses)));
        let mut pause = pin!(sleep(interval));
        loop {
            tokio::select! {
                biased;
                Some(attempt) = attempts.next() => if let Ok(outcome) = attempt {
                    return outcome;
                },
                () = &mut pause => break,
            }
        }
    }
}

async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::InvalidInput, "its name has no address"));
    for &address in addresses {
        outcome = direct::connect(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

pub(crate) fn tune(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL),
    )?;
    options.set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Ok(socket)
}

/// Bounds a handshake, and words the two failures that an operator can mend.
pub(crate) async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let timed_out =
        |_| io::Error::new(ErrorKind::TimedOut, format!("no handshake within {HANDSHAKE_TIMEOUT:?}"));
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(timed_out)?.map_err(|error| {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(why)) => denied(format!(
                "the peer's certificate is from another cluster, or not for this role ({why})"
            )),
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => io::Error::new(
                ErrorKind::Unsupported,
                "the peer runs another release of crosstap; install the same on all nodes and taps",
            ),
            _ => error,
        }
    })
}

/// The peer's certificate, and a secret that only the two ends of this session have.
fn peer_of<Side>(session: &ConnectionCommon<Side>) -> io::Result<(Certificate, [u8; 32])> {
    let certificate =
        session.peer_certificates().and_then(<[_]>::first).and_then(|der| Certificate::parse(der));
    Ok((
        certificate.ok_or_else(|| denied("the peer's certificate names no party".into()))?,
        session.export_keying_material([0; 32], LINK_SECRET_LABEL, None).map_err(io::Error::other)?,
    ))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[tokio::test]
    async fn a_connection_goes_to_the_last_answer_when_the_resolver_has_none() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let only_answer = Mutex::new(Some(vec![address]));
        let names = Names::new(move |_| only_answer.lock().unwrap().take().ok_or(ErrorKind::TimedOut.into()));
        for _ in 0..2 {
            assert_eq!(dial(&names, "a name", ATTEMPT_INTERVAL).await.unwrap().peer_addr().unwrap(), address);
        }
    }
}
