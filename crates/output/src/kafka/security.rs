//! TLS and SASL for Kafka, from the `KAFKA_*` variables.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, bail};
use rskafka::client::{ClientBuilder, Credentials, SaslConfig};

pub fn configure(mut builder: ClientBuilder, has_tls: bool) -> anyhow::Result<ClientBuilder> {
    if has_tls {
        let identity = env::var_os("KAFKA_CLIENT_PEM").map(PathBuf::from);
        builder = builder
            .tls_config(crate::tls::client_config(identity.as_deref()).context("KAFKA_CLIENT_PEM")?.into());
    }
    let Ok(user) = env::var("KAFKA_SASL_USERNAME") else { return Ok(builder) };
    let password =
        env::var("KAFKA_SASL_PASSWORD").ok().context("KAFKA_SASL_USERNAME needs KAFKA_SASL_PASSWORD")?;
    let mechanism = match env::var("KAFKA_SASL_MECHANISM").as_deref() {
        Ok("PLAIN") => SaslConfig::Plain,
        Ok("SCRAM-SHA-256") => SaslConfig::ScramSha256,
        Ok("SCRAM-SHA-512") => SaslConfig::ScramSha512,
        _ => bail!("KAFKA_SASL_MECHANISM must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512"),
    };
    Ok(builder.sasl_config(mechanism(Credentials::new(user, password))))
}
