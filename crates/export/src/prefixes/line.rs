//! One line of a prefix list: some addresses, then their group's name.

use std::fmt;
use std::net::IpAddr;

use crosstap_record::{mask_length, parse_prefix};
use ipnet::IpNet;

/// Consecutive addresses of one family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct AddressRange {
    pub first: IpAddr,
    pub last: IpAddr,
}

impl From<IpNet> for AddressRange {
    fn from(prefix: IpNet) -> AddressRange {
        AddressRange { first: prefix.network(), last: prefix.broadcast() }
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} - {}", self.first, self.last)
    }
}

/// The text without a byte order mark, and with a line feed for every kind of line end.
pub(super) fn plain_lines(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n")
}

fn is_separator(c: char) -> bool {
    c.is_whitespace() || matches!(c, ',' | ';')
}

pub(super) fn is_padding(c: char) -> bool {
    is_separator(c) || c == '"'
}

fn is_dash(c: char) -> bool {
    matches!(c, '-' | '\u{2013}' | '\u{2014}')
}

/// The first field, and what follows it.
pub(super) fn next_field(text: &str) -> (&str, &str) {
    let text = text.trim_start_matches(is_padding);
    text.split_at(text.find(is_padding).unwrap_or(text.len()))
}

/// The line without its remark, or `None` if nothing else is on it.
pub(super) fn content(line: &str) -> Option<&str> {
    // Not every `#` starts a remark, or "pool #1" and "pool #2" would silently be one group.
    let mut remarks = line.match_indices("# ").filter(|&(at, _)| line[..at].ends_with(is_separator));
    let content = line[..remarks.next().map_or(line.len(), |(at, _)| at)].trim_matches(is_padding);
    (!content.is_empty() && !content.starts_with('#')).then_some(content)
}

/// Checks a name that is part of `content`.
pub(super) fn name<'a>(name: &'a str, content: &str) -> Result<&'a str, String> {
    let name = name.trim_matches(is_padding);
    if name.is_empty() {
        return Err(format!("expected a prefix and a group's name, found {content:?}"));
    }
    if name.contains(|c: char| c.is_control() || matches!(c, ',' | ';' | '"')) {
        return Err(format!(
            "expected a prefix and one name without commas, semicolons, quotes or control characters, found {content:?}"
        ));
    }
    Ok(name)
}

pub(super) fn parse(content: &str) -> Result<(AddressRange, String), String> {
    let (block, rest) = addresses(content)?;
    let name = name(rest, content)?;
    // Such words were probably meant to describe the addresses. Taken as part of the name, they would leave the
    // group with fewer addresses than intended.
    let words: Vec<&str> = name.trim_start_matches(is_dash).split_whitespace().collect();
    let is_bare = block.first == block.last && !next_field(content).0.contains('/');
    let is_doubtful = match words[..] {
        [] | [_] => false,
        [first, ..] if is_bare && first.parse().is_ok_and(|length: u8| length <= 128) => true,
        [first, second, ..] => {
            is_like_address(first) || (is_like_address(second) && (is_bare || words.len() > 2))
        }
    };
    if is_doubtful {
        return Err(format!("cannot tell where the name begins in {content:?}; {FORMS}"));
    }
    Ok((block, name.to_owned()))
}

const FORMS: &str = "write one of 10.0.0.0/8, 10.0.0.0 255.0.0.0 or 10.0.0.0 - 10.0.0.99, and then the name";

pub(super) fn is_like_address(word: &str) -> bool {
    let word = word.trim_start_matches(is_dash);
    let start = word.split('/').next().unwrap_or_default();
    start.parse::<IpAddr>().is_ok()
        || (start.split('.').count() == 4 && start.bytes().all(|byte| byte == b'.' || byte.is_ascii_digit()))
        || word
            .strip_prefix("0x")
            .is_some_and(|mask| mask.len() == 8 && u32::from_str_radix(mask, 16).is_ok())
}

/// The addresses that the line starts with, and the rest of it.
pub(super) fn addresses(content: &str) -> Result<(AddressRange, &str), String> {
    let end = content.find(|c| is_padding(c) || is_dash(c) || c == '/').unwrap_or(content.len());
    let (address, after) = content.split_at(end);
    let (whole_field, after_field) = next_field(content);
    let Ok(first) = address.parse::<IpAddr>() else {
        return parse_prefix(whole_field).map(|prefix| (prefix.into(), after_field));
    };
    let prefix =
        |length: &str, rest| parse_prefix(&format!("{address}/{length}")).map(|prefix| (prefix.into(), rest));
    let after = after.trim_start_matches(is_padding);
    if let Some((length, rest)) = after.strip_prefix('/').map(next_field) {
        return prefix(length, rest);
    }
    if let Some((last, rest)) = after.strip_prefix(is_dash).map(next_field)
        && let Ok(last) = last.parse::<IpAddr>()
    {
        let (first, last) = (first.to_canonical(), last.to_canonical());
        if first > last || first.is_ipv4() != last.is_ipv4() {
            return Err(format!(
                "{first} - {last} does not run from an address to a higher one of its family"
            ));
        }
        return Ok((AddressRange { first, last }, rest));
    }
    let (second, rest) = next_field(after);
    match second.parse() {
        Ok(mask) if mask_length(first, mask).is_some() => prefix(second, rest),
        Ok(other) if other != first => Err(format!("{other} is not a netmask; {FORMS}")),
        _ => parse_prefix(whole_field).map(|prefix| (prefix.into(), after_field)),
    }
}
