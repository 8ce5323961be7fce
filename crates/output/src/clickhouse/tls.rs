//! Sets up TLS for the connection to a server.

use std::sync::Arc;

use rustls::{ClientConfig, RootCertStore};

/// Trusts the host's authorities, or those in `SSL_CERT_FILE`.
pub fn client_config() -> anyhow::Result<ClientConfig> {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities);
    Ok(config.with_no_client_auth())
}
