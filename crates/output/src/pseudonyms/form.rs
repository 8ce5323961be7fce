//! Decides how each address of a file is hidden. That goes by the address, whatever its role in the record.

use std::net::{IpAddr, Ipv6Addr};

use crosstap_export::{FormatError, Labels, NatRange, NatRangeMap, RecordFile};
use crosstap_record::{End, NAT64_LENGTHS, Record, embedded_ipv4, embedded_octets};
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
            // Both legs give their far end one form, so that they join under a NAT64 and any other NAT.
            let nat64 = match address {
                _ if is_well_known => Some(96),
                IpAddr::V6(own) if record.nat.is_some_and(|leg| leg.end != end) => Some(nat64_length(own)),
                _ => None,
            };
            return Form { is_forced: true, nat64 };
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

/// The length of the prefix, if this is a NAT64's address. Only zeros follow its IPv4 address (RFC 6052, section 2.2).
/// It is too short if that address itself ends with a zero.
fn nat64_length(address: Ipv6Addr) -> u8 {
    let fits = |&length: &u8| address.octets()[embedded_octets(length)[3] + 1..].iter().all(|&own| own == 0);
    NAT64_LENGTHS.into_iter().filter(fits).min().unwrap_or(96)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "its pieces do not join")]
    fn a_server_has_one_form_in_released_files_with_and_without_legs() {
        let pseudonyms = Pseudonyms::new(&format!("{:064}", 1), &["100.64.0.0/10".parse().unwrap()]).unwrap();
        let record = Record {
            server: "192.0.2.80:443".parse().unwrap(),
            nat: None,
            ..crosstap_testkit::RecordMaker::new(1, 4).next().unwrap()
        };
        let [with, without] =
            [FileNats::Unstated, FileNats::Stated(crosstap_export::NatRanges::default().map())]
                .map(|nats| nats.form(&pseudonyms, &record, End::Server));
        assert_eq!(with, without, "its pieces do not join");
    }

    /// These are the examples of RFC 6052.
    #[test]
    fn a_nat64s_address_shows_the_length_of_its_prefix() {
        let addresses = [
            "2001:db8:c000:221::",
            "2001:db8:1c0:2:21::",
            "2001:db8:122:c000:2:2100::",
            "2001:db8:122:3c0:0:221::",
            "2001:db8:122:344:c0:2:2100:0",
            "2001:db8:122:344::192.0.2.33",
        ];
        let lengths = addresses.map(|address| nat64_length(address.parse().unwrap()));
        assert_eq!(lengths, [32, 40, 48, 56, 64, 96]);
    }
}
