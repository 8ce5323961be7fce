//! Which autonomous system announces an address, from an MMDB file or a routing table as text.

use std::cmp::Reverse;
use std::net::IpAddr;

use ipnet::IpNet;
use maxminddb::{MaxMindDbError, Reader};
use serde::Deserialize;

use super::PrefixError;
use super::line::{AddressRange, next_field, parse_prefix, plain_lines};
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

    /// The numbers of the systems that hold an end of a connection.
    #[inline]
    pub fn of_either(&self, ends: [IpAddr; 2]) -> impl Iterator<Item = u32> + use<> {
        self.numbers.of_either(ends)
    }
}

fn text_entries(text: &str) -> Result<Vec<AddressBlock>, PrefixError> {
    let text = plain_lines(text);
    let lines = text.lines().map(str::trim).zip(1..);
    let is_titles = |text: &str, line| line == 1 && !next_field(text).0.contains(['.', ':']);
    lines
        .filter(|&(text, line)| !(text.is_empty() || text.starts_with(['#', ';']) || is_titles(text, line)))
        .map(|(text, line)| match parse_line(text) {
            Ok((block, value)) => Ok(AddressBlock { block, value, line }),
            Err(problem) => Err(PrefixError { line, problem: format!("{problem} ({FORMS})") }),
        })
        .collect()
}

/// What follows the number, such as the system's name, is ignored.
fn parse_line(text: &str) -> Result<(AddressRange, u32), String> {
    let (first, after_first) = next_field(text);
    let (second, after_second) = next_field(after_first);
    let (block, rest) = match (first.parse::<IpAddr>(), second.parse::<IpAddr>()) {
        (Ok(first), Ok(last)) if first <= last && first.is_ipv4() == last.is_ipv4() => {
            (AddressRange { first, last }, after_second)
        }
        (Ok(_), _) => (parse_prefix(&format!("{first}/{second}"))?.into(), after_second),
        (Err(_), _) => (parse_prefix(first)?.into(), after_first),
    };
    let (origins, after) = next_field(rest);
    let is_quoted = rest[..rest.len() - after.len() - origins.len()].ends_with('"');
    let is_thousands = |digits: &str| digits.len() == 3 && digits.bytes().all(|byte| byte.is_ascii_digit());
    let is_set_off = after.starts_with(['\u{a0}', '\u{202f}']) || is_quoted && after.starts_with([',', ' ']);
    if origins.len() <= 3 && is_set_off && is_thousands(next_field(after).0) {
        return Err(format!(
            "the number that begins with {origins} seems to have separators of thousands; leave them out"
        ));
    }
    // Several origins are written `64500_64501` or `{64500,64501}`.
    let origin = origins.trim_start_matches('{').split(['_', '}']).next().unwrap_or_default();
    Ok((block, AutonomousSystems::parse_number(origin)?))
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
