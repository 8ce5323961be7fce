//! A record as an IPFIX biflow (RFC 7011, RFC 5103).
//!
//! IPFIX has no null, so a record that lacks a figure takes a template without that element.

use std::net::IpAddr;

use crosstap_export::Labels;
use crosstap_record::{Direction, Ending, PartialScope, Record};

const IANA: u32 = 0;
/// An IANA element under this enterprise is that of the reverse direction.
const REVERSE: u32 = 29305;
/// IANA has no element for retransmissions or round trips. These are nProbe's, which many collectors know.
const NTOP: u32 = 35632;
const VARIABLE: u16 = u16::MAX;
const TCP: u8 = 6;
/// A longer list of taps is cut at a name's end, so that its length takes one byte and a record fits in any datagram.
const MOST_TEXT_BYTES: usize = 254;

/// Its enterprise, number and length.
type Element = (u32, u16, u16);

const IPV4: [Element; 2] = [(IANA, 8, 4), (IANA, 12, 4)];
const IPV6: [Element; 2] = [(IANA, 27, 16), (IANA, 28, 16)];
/// In the order of [`Template::write_record`].
const ALWAYS: [Element; 14] = [
    (IANA, 7, 2),
    (IANA, 11, 2),
    (IANA, 4, 1),
    (IANA, 152, 8),
    (IANA, 153, 8),
    (IANA, 2, 8),
    (IANA, 1, 8),
    (REVERSE, 2, 8),
    (REVERSE, 1, 8),
    (IANA, 239, 1),
    (IANA, 136, 1),
    (IANA, 10, 4),
    (IANA, 82, VARIABLE),
    (REVERSE, 82, VARIABLE),
];
/// In the order of [`figures`].
const FIGURES: [Element; 4] = [(NTOP, 109, 4), (NTOP, 110, 4), (NTOP, 123, 4), (NTOP, 124, 4)];

fn figures(record: &Record) -> [Option<u32>; FIGURES.len()] {
    // nProbe's latency is half a round trip, in milliseconds.
    let latency = |rtt_us: Option<i32>| Some((u32::try_from(rtt_us?).ok()? + 1000) / 2000);
    [
        record.c2s.retransmissions,
        record.s2c.retransmissions,
        latency(record.client_rtt_us),
        latency(record.server_rtt_us),
    ]
}

/// A bit for each of the figures that it has, and one more for IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Template(u8);

impl Template {
    pub const COUNT: usize = 2 << FIGURES.len();
    const IPV6: u8 = 1 << FIGURES.len();

    pub fn of(record: &Record) -> Template {
        let known = (0..).zip(figures(record)).map(|(bit, figure)| u8::from(figure.is_some()) << bit);
        Template(
            known.sum::<u8>()
                | if record.client.is_ipv4() && record.server.is_ipv4() { 0 } else { Template::IPV6 },
        )
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn id(self) -> u16 {
        256 + u16::from(self.0)
    }

    /// The template record.
    pub fn write_definition(self, out: &mut Vec<u8>) {
        let figures =
            (0..).zip(FIGURES).filter(|(bit, _)| self.0 >> bit & 1 == 1).map(|(_, element)| element);
        let addresses = if self.0 & Template::IPV6 == 0 { IPV4 } else { IPV6 };
        let elements = Vec::from_iter(addresses.into_iter().chain(ALWAYS).chain(figures));
        out.extend([self.id(), elements.len() as u16].map(u16::to_be_bytes).as_flattened());
        for (enterprise, number, length) in elements {
            out.extend(
                [number | u16::from(enterprise != IANA) << 15, length].map(u16::to_be_bytes).as_flattened(),
            );
            out.extend((enterprise != IANA).then_some(enterprise.to_be_bytes()).iter().flatten());
        }
    }

    /// It must be the record's own template.
    pub fn write_record(self, out: &mut Vec<u8>, record: &Record, labels: &Labels) {
        let Record { client, server, c2s, s2c, .. } = record;
        for address in [client.ip(), server.ip()] {
            match address {
                IpAddr::V4(address) if self.0 & Template::IPV6 == 0 => {
                    out.extend_from_slice(&address.octets())
                }
                _ => out.extend_from_slice(&crate::as_ipv6(address).octets()),
            }
        }
        out.extend_from_slice([client.port(), server.port()].map(u16::to_be_bytes).as_flattened());
        out.push(TCP);
        let [start, end] = [record.first_seen, record.last_seen].map(|time| time.since_zero().as_millis());
        out.extend_from_slice(
            [start, end, c2s.packets, c2s.bytes, s2c.packets, s2c.bytes].map(u64::to_be_bytes).as_flattened(),
        );
        // The source is the initiator, or was chosen arbitrarily.
        out.extend([u8::from(!record.roles_guessed), end_reason(record)]);
        out.extend_from_slice(&interface(record).to_be_bytes());
        [c2s, s2c].into_iter().for_each(|direction| write_taps(out, direction, labels));
        figures(record).into_iter().flatten().for_each(|figure| out.extend_from_slice(&figure.to_be_bytes()));
    }
}

/// Collectors drop the elements that they do not know, and all can show and filter this one. So it says how far to trust a record.
fn interface(record: &Record) -> u32 {
    match record.partial_scope() {
        None => 1,
        Some(PartialScope::OtherTaps) => 2,
        Some(PartialScope::Origin) => 3,
        Some(PartialScope::OwnTaps) => 4,
    }
}

fn end_reason(record: &Record) -> u8 {
    const LACK_OF_RESOURCES: u8 = 5;
    match record.ending {
        _ if !record.partial_reasons.is_empty() => LACK_OF_RESOURCES,
        Ending::Idle => 1,
        Ending::Fin | Ending::Reset => 3,
        Ending::EndOfFeed => 4,
        Ending::Evicted => LACK_OF_RESOURCES,
    }
}

fn write_taps(out: &mut Vec<u8>, direction: &Direction, labels: &Labels) {
    const MORE: &[u8] = b",...";
    let length_at = out.len();
    out.push(0);
    let mut taps = direction.taps.clone();
    taps.sort_unstable_by_key(|&tap| labels.tap_name(tap));
    for (index, tap) in taps.into_iter().enumerate() {
        let (name, skipped) = (labels.tap_name(tap), usize::from(index == 0));
        if out.len() - length_at + name.len() + MORE.len() > MOST_TEXT_BYTES {
            out.extend_from_slice(&MORE[skipped..]);
            break;
        }
        out.extend_from_slice(&b","[skipped..]);
        out.extend_from_slice(name.as_bytes());
    }
    out[length_at] = (out.len() - length_at - 1) as u8;
}
