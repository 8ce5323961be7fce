//! Sets up TLS for the connection to a target.

use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

/// Trusts the host's authorities, or those in `SSL_CERT_FILE`. `identity` is a PEM file with the client's own key and
/// certificates.
pub fn client_config(identity: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities);
    let Some(identity) = identity else { return Ok(config.with_no_client_auth()) };
    let chain = CertificateDer::pem_file_iter(identity)?.collect::<Result<_, _>>()?;
    Ok(config.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(identity)?)?)
}
