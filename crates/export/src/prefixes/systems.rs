//! Which autonomous system announces an address, from an MMDB file or a routing table as text.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;
use maxminddb::{MaxMindDbError, Reader};
use serde::Deserialize;

use super::PrefixError;
use super::line::{AddressRange, is_padding, next_field, plain_lines};
use super::parse_prefix;
use super::ranges::{AddressBlock, AddressMap};

/// Tables give this number to addresses that nobody announces.
const NOT_ROUTED: u32 = 0;
const FORMS: &str = "write 192.0.2.0/24 64500, 192.0.2.0 24 64500 or 192.0.2.0 192.0.2.255 64500";

#[derive(Debug)]
pub struct AutonomousSystems {
    numbers: AddressMap,
    prefixes: usize,
}

impl AutonomousSystems {
    /// Reads a file as `docs/reports.md` describes it.
    pub fn parse(file: &[u8]) -> Result<AutonomousSystems, String> {
        // The marker before an MMDB file's metadata is not UTF-8.
        let mut entries = match str::from_utf8(file) {
            Ok(text) => text_entries(text).map_err(|error| error.to_string())?,
            Err(_) => mmdb_entries(file).map_err(|error| {
                format!(
                    "it is neither UTF-8 text nor a sound MMDB file ({error}); unpack it if it is compressed"
                )
            })?,
        };
        entries.retain(|entry| entry.value != NOT_ROUTED);
        if entries.is_empty() {
            return Err("it gives no prefix an autonomous system's number".into());
        }
        // Of several origins of one prefix, the first is kept.
        entries.sort_by_key(|entry| (entry.block.first, Reverse(entry.block.last)));
        entries.dedup_by_key(|entry| entry.block);
        let numbers = AddressMap::new(entries.iter()).map_err(|error| error.to_string())?;
        Ok(AutonomousSystems { numbers, prefixes: entries.len() })
    }

    /// Reads `64500` or `AS64500`.
    pub fn parse_number(text: &str) -> Result<u32, String> {
        let digits = text.strip_prefix("AS").or(text.strip_prefix("as")).unwrap_or(text);
        digits.parse().map_err(|_| format!("{text:?} is not an autonomous system's number, such as 64500"))
    }

    pub fn prefixes(&self) -> usize {
        self.prefixes
    }

    #[inline]
    pub(crate) fn of(&self, address: IpAddr) -> Option<u32> {
        self.numbers.get(address)
    }

    /// The table's prefix that holds `address`. Where a smaller one lies within that, it is the largest part that spares it.
    #[inline]
    pub(crate) fn prefix_of(&self, address: IpAddr) -> Option<ipnet::IpNet> {
        self.numbers.prefix_of(address)
    }

    /// The numbers of the systems that hold any address of these prefixes.
    pub(crate) fn within(&self, prefixes: &[ipnet::IpNet]) -> BTreeSet<u32> {
        self.numbers.within(prefixes)
    }

    /// The numbers of the systems that hold an end of a connection.
    #[inline]
    pub fn of_either(&self, ends: [IpAddr; 2]) -> impl Iterator<Item = u32> + use<> {
        self.numbers.of_either(ends)
    }
}

fn text_entries(text: &str) -> Result<Vec<AddressBlock>, PrefixError> {
    let text = plain_lines(text);
    let is_entry = |text: &str| !(text.starts_with(['#', ';']) || text.chars().all(is_padding));
    let mut lines = text.lines().map(str::trim).zip(1..).filter(|(text, _)| is_entry(text)).peekable();
    let _titles = lines.next_if(|(text, _)| !next_field(text).0.contains(['.', ':']));
    // Some routing tables join several origins with commas, and then `701,702` is two of them.
    let joins_origins = |text| split_line(text).is_ok_and(|(_, origins)| origins.is_plainly_several());
    let has_lists = lines.clone().any(|(text, _)| joins_origins(text));
    let parse = |text| split_line(text).and_then(|(block, origins)| Ok((block, origins.first(has_lists)?)));
    lines
        .map(|(text, line)| match parse(text) {
            Ok((block, value)) => Ok(AddressBlock { block, value, line }),
            Err(problem) => Err(PrefixError { line, problem: format!("{problem} ({FORMS})") }),
        })
        .collect()
}

fn split_line(text: &str) -> Result<(AddressRange, Origins<'_>), String> {
    let (first, after_first) = next_field(text);
    let (second, after_second) = next_field(after_first);
    let (block, rest) = match (first.parse::<IpAddr>(), second.parse::<IpAddr>()) {
        (Ok(first), Ok(last)) if first <= last && first.is_ipv4() == last.is_ipv4() => {
            (AddressRange { first, last }, after_second)
        }
        (Ok(_), _) => (parse_prefix(&format!("{first}/{second}"))?.into(), after_second),
        (Err(_), _) => (parse_prefix(first)?.into(), after_first),
    };
    let (field, after) = next_field(rest);
    let before = &rest[..rest.len() - after.len() - field.len()];
    // What sets the columns apart ends the number, unless that is in quotes.
    let is_inside =
        |mark: char| !matches!(mark, '\t' | ';' | '"') && (before.ends_with('"') || !before.contains(mark));
    let more = after.chars().next().filter(|&mark| is_inside(mark)).and_then(|mark| {
        let digits = next_field(after).0;
        let is_next = after[mark.len_utf8()..].starts_with(|c: char| c.is_ascii_digit());
        (is_next && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some((mark, digits))
    });
    Ok((block, Origins { field, more }))
}

/// The column of a line that has its number. Later columns, such as the system's name, are ignored.
struct Origins<'a> {
    field: &'a str,
    /// A comma or a space within the column, and the digits after it.
    more: Option<(char, &'a str)>,
}

impl Origins<'_> {
    fn may_have_thousands(&self) -> bool {
        let digits = self.field.trim_start_matches(['A', 'S', 'a', 's']);
        digits.len() <= 3 && !digits.starts_with('{') && self.more.is_some_and(|(_, more)| more.len() == 3)
    }

    fn has_comma(&self) -> bool {
        self.more.is_some_and(|(mark, _)| mark == ',')
    }

    fn is_plainly_several(&self) -> bool {
        self.has_comma() && !self.may_have_thousands()
    }

    fn first(&self, has_lists: bool) -> Result<u32, String> {
        if self.may_have_thousands() && !(has_lists && self.has_comma()) {
            return Err(format!(
                "the number that begins with {} seems to have separators of thousands; leave them out",
                self.field
            ));
        }
        // Several origins are written `64500_64501` or `{64500,64501}`.
        let first = self.field.trim_start_matches('{').split(['_', '}']).next().unwrap_or_default();
        AutonomousSystems::parse_number(first)
    }
}

/// The two ways in which MMDB files give the number.
#[derive(Deserialize)]
struct MmdbRecord<'a> {
    #[serde(borrow)]
    autonomous_system_number: Option<MmdbNumber<'a>>,
    #[serde(borrow)]
    asn: Option<MmdbNumber<'a>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum MmdbNumber<'a> {
    Integer(u32),
    Text(&'a str),
}

fn mmdb_entries(file: &[u8]) -> Result<Vec<AddressBlock>, MaxMindDbError> {
    let (reader, mut entries) = (Reader::from_source(file)?, Vec::new());
    for found in reader.networks(Default::default())? {
        let found = found?;
        let Some(record) = found.decode::<MmdbRecord>()? else { continue };
        let number = record.autonomous_system_number.or(record.asn).and_then(|number| match number {
            MmdbNumber::Integer(number) => Some(number),
            MmdbNumber::Text(text) => AutonomousSystems::parse_number(text).ok(),
        });
        let network = found.network()?;
        let block = IpNet::new_assert(network.ip(), network.prefix()).into();
        entries.extend(number.map(|value| AddressBlock { block, value, line: 0 }));
    }
    Ok(entries)
}
