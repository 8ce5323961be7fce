//! The handshake: TLS 1.3 with a certificate on both sides, then the server's one-byte yes or no.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use crosstap_config::{Credentials, Identity, NODE_SERVER_NAME};
use crosstap_names::Names;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Link, Service, direct, outdated};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::LINK_TIMEOUT_US);
/// A link ends when the peer's kernel has acknowledged nothing, or has kept its window shut, for this long.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::LINK_TIMEOUT_US);
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPT_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::SYN_TIMEOUT_US);
const KEEPALIVE_INTERVAL: Duration = Duration::from_micros(crosstap_timing::KEEPALIVE_US);

/// The kernel would queue megabytes. On a busy link a heartbeat behind them arrives seconds old.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;
/// In TLS 1.3 the client finishes before the server has judged it, so the server says what it decided.
const ADMITTED: u8 = 1;
const REFUSED: u8 = 0;

/// One party's end of the cluster's connections.
#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    names: Arc<Names>,
}

impl Tls {
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        let identity = &credentials.identity;
        let unusable =
            |why| io::Error::new(ErrorKind::InvalidData, format!("the credentials of {identity}: {why}"));
        match identity_in(&credentials.certificate.as_slice().into()) {
            Some(named) if named == *identity => {
                Self::configure(credentials).map_err(|e| unusable(e.to_string()))
            }
            Some(named) => Err(unusable(format!("they were issued to {named}"))),
            None => Err(unusable("the certificate is damaged".into())),
        }
    }

    fn configure(credentials: &Credentials) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(credentials.authority.as_slice().into())?;
        let roots = Arc::new(roots);
        let chain = || vec![CertificateDer::from(credentials.certificate.clone())];
        let key = || PrivatePkcs8KeyDer::from(credentials.private_key.clone()).into();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain(), key())?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain(), key())?;
        let outdated = outdated::PROTOCOLS.map(|(name, _)| name.into());
        server.alpn_protocols =
            Service::ALL.map(Service::protocol).into_iter().chain(outdated).map(Vec::from).collect();
        server.send_tls13_tickets = 0;
        Ok(Self { client: Arc::new(client), server: Arc::new(server), names: Arc::default() })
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
    pub async fn connect(&self, address: &str, node_name: &str, service: Service) -> io::Result<Link> {
        let handshake = async {
            let socket = tune(dial(&self.names, address).await?)?;
            let server_name = ServerName::try_from(NODE_SERVER_NAME).map_err(io::Error::other)?;
            let connector = TlsConnector::from(self.client.clone());
            let mut stream =
                connector.with_alpn(vec![service.protocol().into()]).connect(server_name, socket).await?;
            match peer_identity(stream.get_ref().1)? {
                Identity::Node(name) if name == node_name => {}
                other => return Err(denied(format!("{other} answered instead"))),
            }
            if stream.read_u8().await? != ADMITTED {
                return Err(denied(format!("these credentials may not use {}", service.protocol())));
            }
            Ok(Link(Box::new(stream.into())))
        };
        in_time(handshake)
            .await
            .map_err(|e| io::Error::new(e.kind(), format!("node {node_name} at {address}: {e}")))
    }

    /// Authenticates an incoming connection, and admits it if its certificate allows the service it asks for.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Identity, Service, Link)> {
        in_time(async {
            let mut stream = TlsAcceptor::from(self.server.clone()).accept(tune(socket)?).await?;
            let identity = peer_identity(stream.get_ref().1)?;
            let protocol = stream.get_ref().1.alpn_protocol();
            if let Some(&(_, refusal)) =
                outdated::PROTOCOLS.iter().find(|(old, _)| Some(old.as_bytes()) == protocol)
            {
                stream.write_u8(ADMITTED).await?;
                return Err(outdated::turn_away(&identity, Link(Box::new(stream.into())), refusal).await);
            }
            let service =
                Service::ALL.into_iter().find(|service| Some(service.protocol().as_bytes()) == protocol);
            let service = service.ok_or_else(|| denied(format!("{identity} named no service")))?;
            let admitted = service.admits(&identity);
            stream.write_u8(if admitted { ADMITTED } else { REFUSED }).await?;
            stream.flush().await?;
            if !admitted {
                return Err(denied(format!("{identity} may not use {}", service.protocol())));
            }
            Ok((identity, service, Link(Box::new(stream.into()))))
        })
        .await
    }
}

/// Opens a TCP connection. The kernel repeats an unanswered SYN only after a second or more, so further
/// attempts start meanwhile, and a path that heals is used at once.
async fn dial(names: &Names, address: &str) -> io::Result<TcpStream> {
    let addresses = names.addresses(address).await?;
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(timeout(ATTEMPT_TIMEOUT, connect_to_any(&addresses)));
        let mut pause = pin!(sleep(ATTEMPT_INTERVAL));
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

fn tune(socket: TcpStream) -> io::Result<TcpStream> {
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
async fn in_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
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

fn peer_identity(state: &CommonState) -> io::Result<Identity> {
    let certificate = state.peer_certificates().and_then(<[_]>::first);
    certificate.and_then(identity_in).ok_or_else(|| denied("the peer's certificate names no party".into()))
}

fn identity_in(certificate: &CertificateDer) -> Option<Identity> {
    webpki::EndEntityCert::try_from(certificate).ok()?.valid_uri_names().find_map(Identity::from_uri)
}

fn denied(message: String) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, message)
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
            assert_eq!(dial(&names, "a name").await.unwrap().peer_addr().unwrap(), address);
        }
    }
}
