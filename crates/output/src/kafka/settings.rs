//! librdkafka's settings. Those for TLS and SASL come from the environment.

use std::env;

use anyhow::Context;
use rdkafka::ClientConfig;

use super::Topic;

const MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];

pub fn of_any_client(topic: &Topic) -> anyhow::Result<ClientConfig> {
    let (mut settings, user) = (ClientConfig::new(), env::var("KAFKA_SASL_USERNAME").ok());
    let protocol = match (&user, topic.has_tls) {
        (None, false) => "plaintext",
        (None, true) => "ssl",
        (Some(_), false) => "sasl_plaintext",
        (Some(_), true) => "sasl_ssl",
    };
    settings
        .set("bootstrap.servers", topic.brokers.join(","))
        .set("client.id", "crosstap")
        .set("enable.metrics.push", "false")
        // Each failed connection is logged.
        .set("reconnect.backoff.ms", "1000")
        .set("socket.keepalive.enable", "true")
        .set("security.protocol", protocol);
    if topic.has_tls {
        let found = rustls_native_certs::load_native_certs();
        anyhow::ensure!(
            !found.certs.is_empty(),
            "no certificate authority could be read: {:?}",
            found.errors
        );
        let authorities =
            Vec::from_iter(found.certs.iter().map(|der| pem::Pem::new("CERTIFICATE", der.to_vec())));
        settings.set("ssl.ca.pem", pem::encode_many(&authorities));
        if let Ok(path) = env::var("KAFKA_CLIENT_PEM") {
            settings.set("ssl.key.location", &path).set("ssl.certificate.location", &path);
        }
    }
    if let Some(user) = user {
        let password =
            env::var("KAFKA_SASL_PASSWORD").ok().context("KAFKA_SASL_USERNAME needs KAFKA_SASL_PASSWORD")?;
        let mechanism =
            env::var("KAFKA_SASL_MECHANISM").ok().filter(|name| MECHANISMS.contains(&name.as_str()));
        let mechanism =
            mechanism.context("KAFKA_SASL_MECHANISM must be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512")?;
        settings.set("sasl.mechanism", mechanism).set("sasl.username", user).set("sasl.password", password);
    }
    Ok(settings)
}

pub fn of_producer(common: &ClientConfig) -> ClientConfig {
    let mut settings = common.clone();
    settings
        .set("acks", "all")
        .set("compression.codec", "zstd")
        // Before compression. A broker takes 1 MB by default, and may store the batch uncompressed.
        .set("batch.size", "900000")
        .set("partitioner", "murmur2")
        // A message that timed out may yet be appended, and would then be there twice.
        .set("message.timeout.ms", "0")
        // Under a quota a broker pauses after each request, and those that wait behind it must not time out.
        .set("max.in.flight", "5")
        // The shipper's batches bound the queue.
        .set("queue.buffering.max.messages", "0")
        .set("queue.buffering.max.kbytes", i32::MAX.to_string());
    settings
}

/// For reading given offsets. The client demands a group, but neither joins it nor stores anything there.
pub fn of_reader(common: &ClientConfig) -> ClientConfig {
    let mut settings = common.clone();
    settings
        .set("group.id", "crosstap")
        .set("enable.auto.commit", "false")
        .set("enable.partition.eof", "true")
        .set("fetch.wait.max.ms", "10");
    settings
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A topic may keep its messages in any of them, and a new shipper reads the latest.
    #[test]
    fn the_client_has_every_compression() {
        for codec in ["gzip", "snappy", "lz4", "zstd"] {
            assert!(
                ClientConfig::new().set("compression.codec", codec).create_native_config().is_ok(),
                "{codec}"
            );
        }
    }
}
