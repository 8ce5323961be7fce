//! Reads a party's identity, generation and expiry from its certificate.

use x509_parser::extensions::GeneralName;

use crate::Identity;

const GENERATION_SCHEME: &str = "crosstap-generation:";

/// A certificate that has been read. Whether the authority has signed it is for the reader to check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub party: Identity,
    /// Orders one party's certificates. It is zero for those that a cluster began with, and for all that
    /// releases before 0.7.0 issued.
    pub generation: u64,
    /// The last Unix second in which it opens new links.
    pub expires_s: u64,
    pub der: Vec<u8>,
}

impl Certificate {
    /// Reads a certificate. `None` if it is damaged or names no party.
    pub fn parse(der: &[u8]) -> Option<Certificate> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let uris = || {
            names.iter().filter_map(|name| if let GeneralName::URI(uri) = name { Some(*uri) } else { None })
        };
        let generation = uris().find_map(|uri| uri.strip_prefix(GENERATION_SCHEME));
        Some(Certificate {
            party: uris().find_map(Identity::from_uri)?,
            generation: generation.map_or(Ok(0), str::parse).ok()?,
            expires_s: parsed.validity().not_after.timestamp().try_into().ok()?,
            der: der.to_vec(),
        })
    }
}

pub(crate) fn generation_uri(generation: u64) -> String {
    format!("{GENERATION_SCHEME}{generation}")
}
