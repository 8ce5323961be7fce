//! Decides how each address of a file is hidden. That goes by the address, whatever its role in the record.

use std::net::{IpAddr, Ipv6Addr};

use crosstap_export::{FormatError, Labels, NatRange, NatRangeMap, RecordFile};
use crosstap_record::{End, NAT64_LENGTHS, Record, embedded_ipv4};
use ipnet::Ipv6Net;

use super::Pseudonyms;

/// Its addresses end with an IPv4 address wherever they are seen (RFC 6052).
const WELL_KNOWN_NAT64: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0), 96);

/// How an address becomes what is shipped.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Form {
    /// It gets a pseudonym even outside the subscribers' prefixes, as a NAT's subscribers and pool do. Sequence numbers link
    /// the two legs, and the pool's address and port name a subscriber.
    pub is_forced: bool,
    /// It has an IPv4 address behind a prefix of this length, which is shipped as it would be by itself.
    pub nat64: Option<u8>,
}

impl Form {
    pub const PLAIN: Form = Form { is_forced: false, nat64: None };
    pub const FORCED: Form = Form { is_forced: true, nat64: None };
    /// Release 0.9.0 gave this to the far end of every inside leg.
    pub const BEYOND: Form = Form { is_forced: false, nat64: Some(96) };

    pub fn all() -> impl Iterator<Item = Form> {
        let lengths = [None].into_iter().chain(NAT64_LENGTHS.map(Some));
        lengths.flat_map(|nat64| [false, true].map(|is_forced| Form { is_forced, nat64 }))
    }

    /// A table stores this, so it must never change. It is never 0.
    pub fn code(self) -> u8 {
        self.nat64.unwrap_or(0) + 1 + u8::from(self.is_forced)
    }
}

/// What a file shows of the NATs that were declared when it was written.
pub(crate) enum FileNats {
    Stated(NatRangeMap),
    /// It is from release 0.9.0 and has legs. Any of its addresses may be a NAT's.
    Unstated,
}

impl FileNats {
    pub fn of(file: &RecordFile) -> Result<FileNats, FormatError> {
        if let Some(ranges) = file.footer().nat_ranges()? {
            return Ok(FileNats::Stated(ranges.map()));
        }
        let mut has_legs = false;
        file.decode_all(&mut Labels::default(), |record| has_legs |= record.nat.is_some())?;
        Ok(if has_legs {
            FileNats::Unstated
        } else {
            FileNats::Stated(crosstap_export::NatRanges::default().map())
        })
    }

    pub(super) fn form(&self, pseudonyms: &Pseudonyms, record: &Record, end: End) -> Form {
        let address = if end == End::Client { record.client } else { record.server }.ip().to_canonical();
        let is_well_known = matches!(address, IpAddr::V6(own) if WELL_KNOWN_NAT64.contains(&own));
        let FileNats::Stated(map) = self else {
            // Both legs give their far end one form, so that they join under a NAT64 of the usual length and any other NAT.
            let is_far = record.nat.is_some_and(|leg| leg.end != end) && address.is_ipv6();
            return Form { is_forced: true, nat64: (is_far || is_well_known).then_some(96) };
        };
        let is_translated = |address| map.get(address) == Some(NatRange::Translated);
        let (own, length) = match (map.get(address), address) {
            (Some(NatRange::Translated), _) => return Form::FORCED,
            // A writer that declares no NAT passes on the legs that it is given.
            _ if record.nat.is_some_and(|leg| leg.end == end) => return Form::FORCED,
            (Some(NatRange::Nat64(length)), IpAddr::V6(own)) => (own, length),
            (_, IpAddr::V6(own)) if is_well_known && pseudonyms.prefix_of(address).is_none() => (own, 96),
            _ => return Form::PLAIN,
        };
        Form { is_forced: is_translated(embedded_ipv4(own, length).into()), nat64: Some(length) }
    }
}
