//! Certificates, keys and the PEM files that hold them.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, SystemTime};

use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};

use crate::certificate::generation_uri;
use crate::{ConfigError, Identity, NODE_SERVER_NAME};

/// A year as `humantime` has it.
pub(crate) const YEAR: Duration = Duration::from_secs(31_557_600);
pub const DEFAULT_VALIDITY: Duration = YEAR.saturating_mul(2);
const VALIDITIES: RangeInclusive<Duration> = Duration::from_secs(1)..=YEAR.saturating_mul(100);
/// The start of 2020, since the Unix epoch. Every certificate is valid then: each is from 1975 on, which is rcgen's default.
pub const EARLIEST_ISSUE: Duration = Duration::from_secs(1_577_836_800);

pub(crate) const CERTIFICATE: &str = "CERTIFICATE";
const PRIVATE_KEY: &str = "PRIVATE KEY";
/// The last block of every file. Its label carries the version of the file's layout.
const HASH_KEY: &str = "CROSSTAP HASH KEY V1";

/// What one party needs in order to join. Certificates and the PKCS #8 key are in DER.
#[derive(Clone, PartialEq)]
pub struct Credentials {
    pub identity: Identity,
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub private_key: Vec<u8>,
    hash_key: [u8; 16],
}

impl Credentials {
    /// The cluster's secret for hashing connection keys.
    pub fn hash_key(&self) -> [u8; 16] {
        self.hash_key
    }

    pub fn is_of_same_cluster(&self, other: &Credentials) -> bool {
        self.authority == other.authority && self.hash_key == other.hash_key
    }

    pub fn load(path: &Path, identity: &Identity) -> Result<Self, ConfigError> {
        let ([certificate, authority, private_key], hash_key) =
            read(path, [CERTIFICATE, CERTIFICATE, PRIVATE_KEY])?;
        Ok(Self { identity: identity.clone(), authority, certificate, private_key, hash_key })
    }
}

/// What sets a new certificate apart from its party's others.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    generation: u64,
    /// When the certificate is issued, since the Unix epoch.
    issued: Duration,
    valid_for: Duration,
}

impl Terms {
    /// The terms of a new cluster's certificates, issued now.
    pub fn first(valid_for: Duration) -> Result<Terms, ConfigError> {
        if !VALIDITIES.contains(&valid_for) {
            return Err(ConfigError::Setting("a certificate is valid for 1s to 100 years".into()));
        }
        let issued = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if issued < EARLIEST_ISSUE {
            return Err(ConfigError::Setting("this host's clock is years behind; set it first".into()));
        }
        Ok(Terms { generation: 0, issued, valid_for })
    }

    /// The terms of a renewed certificate, whose generation must exceed its party's earlier ones. The clock puts it
    /// after those of which no trace is left here, and `latest` puts it after the others even if the clock is or was
    /// wrong.
    pub fn after(self, latest: u64) -> Terms {
        Terms { generation: latest.saturating_add(1).max(self.issued.as_micros() as u64), ..self }
    }
}

/// The cluster's certificate authority.
pub(crate) struct Authority {
    certificate: Vec<u8>,
    issuer: Issuer<'static, KeyPair>,
    hash_key: [u8; 16],
}

impl Authority {
    pub fn generate() -> Result<Self, rcgen::Error> {
        let key = new_key()?;
        let certificate = Self::params().self_signed(&key)?.der().to_vec();
        let mut hash_key = [0; 16];
        aws_lc_rs::rand::fill(&mut hash_key).map_err(|_| rcgen::Error::RingUnspecified)?;
        Ok(Self { certificate, issuer: Issuer::new(Self::params(), key), hash_key })
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let ([certificate, key], hash_key) = read(path, [CERTIFICATE, PRIVATE_KEY])?;
        let key = KeyPair::try_from(key).map_err(|error| ConfigError::file(path, error))?;
        Ok(Self { certificate, issuer: Issuer::new(Self::params(), key), hash_key })
    }

    pub fn certificate(&self) -> &[u8] {
        &self.certificate
    }

    pub fn hash_key(&self) -> [u8; 16] {
        self.hash_key
    }

    pub fn to_pem(&self) -> String {
        let key = self.issuer.key().serialize_der();
        encode(&[(CERTIFICATE, &self.certificate), (PRIVATE_KEY, &key), (HASH_KEY, &self.hash_key)])
    }

    /// The text of a new credentials file. Only a node's certificate is good for a server.
    pub fn issue(&self, identity: &Identity, terms: Terms) -> Result<String, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, identity.label());
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        params.subject_alt_names = vec![
            SanType::URI(identity.uri().try_into()?),
            SanType::URI(generation_uri(terms.generation).try_into()?),
        ];
        params.not_after = (SystemTime::UNIX_EPOCH + terms.issued + terms.valid_for).into();
        if let Identity::Node(_) = identity {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names.push(SanType::DnsName(NODE_SERVER_NAME.try_into()?));
        }
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Ok(encode(&[
            (CERTIFICATE, certificate.der()),
            (CERTIFICATE, &self.certificate),
            (PRIVATE_KEY, &key.serialize_der()),
            (HASH_KEY, &self.hash_key),
        ]))
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "crosstap cluster authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

/// P-256 is as strong as the links' cipher and key exchange. The library's default, P-384, makes a handshake cost
/// several times as much.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn encode(blocks: &[(&str, &[u8])]) -> String {
    let blocks: Vec<_> = blocks.iter().map(|&(label, contents)| Pem::new(label, contents)).collect();
    pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF))
}

/// Reads a file of exactly these blocks, followed by the hash key.
fn read<const N: usize>(path: &Path, labels: [&str; N]) -> Result<([Vec<u8>; N], [u8; 16]), ConfigError> {
    let text = std::fs::read(path).map_err(ConfigError::io(path))?;
    let blocks = pem::parse_many(text).map_err(|error| ConfigError::file(path, error))?;
    let laid_out = blocks.iter().map(Pem::tag).eq(labels.into_iter().chain([HASH_KEY]));
    match blocks.last().and_then(|block| block.contents().try_into().ok()) {
        Some(hash_key) if laid_out => {
            Ok((std::array::from_fn(|at| blocks[at].contents().to_vec()), hash_key))
        }
        _ => Err(ConfigError::file(path, "not version 1 of crosstap's credentials, or cut short")),
    }
}
