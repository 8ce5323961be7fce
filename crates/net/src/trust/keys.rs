//! One credentials file, made ready for rustls.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crosstap_config::{Certificate, Credentials, EARLIEST_ISSUE};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SigningKey;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig, SignatureScheme};

use crate::Service;

/// A time at which every certificate is valid. rustls checks them as of then, since it would go by this host's clock
/// alone. [`Trust::judge`](super::Trust::judge) checks the expiry.
const ALL_VALID: UnixTime = UnixTime::since_unix_epoch(EARLIEST_ISSUE);

#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(ALL_VALID)
    }
}

pub struct TlsKeys {
    pub credentials: Credentials,
    pub certificate: Certificate,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    key: Arc<dyn SigningKey>,
}

impl TlsKeys {
    pub fn new(credentials: &Credentials) -> io::Result<TlsKeys> {
        let identity = &credentials.identity;
        let unusable =
            |why| io::Error::new(ErrorKind::InvalidData, format!("the credentials of {identity}: {why}"));
        match Certificate::parse(&credentials.certificate) {
            Some(certificate) if certificate.party == *identity => {
                Self::configure(credentials, certificate).map_err(|e| unusable(e.to_string()))
            }
            Some(Certificate { party, .. }) => Err(unusable(format!("they were issued to {party}"))),
            None => Err(unusable("the certificate is damaged".into())),
        }
    }

    fn configure(
        credentials: &Credentials,
        certificate: Certificate,
    ) -> Result<TlsKeys, Box<dyn std::error::Error>> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(credentials.authority.as_slice().into())?;
        let roots = Arc::new(roots);
        let chain = || vec![CertificateDer::from(credentials.certificate.clone())];
        let key = || PrivatePkcs8KeyDer::from(credentials.private_key.clone()).into();

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain(), key())?;
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain(), key())?;
        server.alpn_protocols = Service::ALL.map(Service::protocol).into_iter().map(Vec::from).collect();
        server.send_tls13_tickets = 0;
        Ok(TlsKeys {
            credentials: credentials.clone(),
            certificate,
            client: Arc::new(client),
            server: Arc::new(server),
            verifier,
            key: provider.key_provider.load_private_key(key())?,
        })
    }

    /// Whether this cluster's authority has signed it.
    pub fn is_genuine(&self, certificate: &Certificate) -> bool {
        self.verifier.verify_client_cert(&certificate.der.as_slice().into(), &[], ALL_VALID).is_ok()
    }

    /// Signs `message` with the party's key. `None` if that key is of another kind than renewals make.
    pub fn sign(&self, message: &[u8]) -> Option<Vec<u8>> {
        self.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?.sign(message).ok()
    }
}

/// Checks what [`TlsKeys::sign`] has made.
pub fn has_signed(certificate: &Certificate, message: &[u8], signature: &[u8]) -> bool {
    webpki::EndEntityCert::try_from(&certificate.der.as_slice().into())
        .and_then(|signer| signer.verify_signature(webpki::aws_lc_rs::ECDSA_P256_SHA256, message, signature))
        .is_ok()
}
