//! The operator's named groups of address prefixes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;

/// Every group is a row in every summary file, so their number is limited.
const MAX_GROUPS: usize = 10_000;

/// Maps an address to the group of its longest matching prefix.
#[derive(Clone, Debug, Default)]
pub struct PrefixGroups {
    names: Vec<String>,
    v4: Ranges,
    v6: Ranges,
}

#[derive(Debug, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct PrefixError {
    pub line: usize,
    problem: String,
}

impl PrefixGroups {
    /// Reads lines of `PREFIX NAME`, as `docs/reports.md` describes them.
    pub fn parse(text: &str) -> Result<PrefixGroups, PrefixError> {
        let mut groups = BTreeMap::<String, u16>::new();
        let mut prefixes = BTreeMap::<IpNet, (u16, usize)>::new();
        let mut names = Vec::new();
        let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
        for (content, line) in lines.zip(1..) {
            let fail = |problem| PrefixError { line, problem };
            let Some((prefix, name)) = split_line(content).map_err(fail)? else { continue };
            if prefixes.is_empty() && prefix.eq_ignore_ascii_case("prefix") {
                continue;
            }
            let prefix = parse_prefix(prefix).map_err(fail)?;
            let group = *groups.entry(name.to_owned()).or_insert_with(|| {
                names.push(name.to_owned());
                names.len() as u16 - 1
            });
            if names.len() > MAX_GROUPS {
                return Err(fail(format!("there are more than {MAX_GROUPS} groups")));
            }
            let (earlier, earlier_line) = *prefixes.entry(prefix).or_insert((group, line));
            if earlier != group {
                let earlier = &names[usize::from(earlier)];
                return Err(fail(format!("line {earlier_line} already puts {prefix} in group {earlier:?}")));
            }
        }
        let family = |v4: bool| {
            let members = prefixes.iter().filter(|(prefix, _)| prefix.addr().is_ipv4() == v4);
            Ranges::new(members.map(|(p, &(group, _))| (number(p.network()), number(p.broadcast()), group)))
        };
        Ok(PrefixGroups { v4: family(true), v6: family(false), names })
    }

    /// The groups' names, by index.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The index of the group that `address` belongs to.
    pub fn group_of(&self, address: IpAddr) -> Option<u16> {
        let ranges = if address.is_ipv4() { &self.v4 } else { &self.v6 };
        let address = number(address);
        let after = ranges.starts.partition_point(|&start| start <= address);
        ranges.groups[after.checked_sub(1)?]
    }
}

/// Reads `10.0.0.0/8`, or a bare address as the prefix that holds it alone.
pub fn parse_prefix(text: &str) -> Result<IpNet, String> {
    let invalid = || format!("{text:?} is not an address or a prefix such as 10.0.0.0/8");
    // The standard parser refuses leading zeros, which some tools read as octal.
    let (address, length) = text.split_once('/').map_or((text, None), |(a, length)| (a, Some(length)));
    let address: IpAddr = address.parse().map_err(|_| invalid())?;
    let Some(length) = length else { return Ok(address.into()) };
    let prefix =
        length.parse().ok().and_then(|length| IpNet::new(address, length).ok()).ok_or_else(invalid)?;
    if prefix != prefix.trunc() {
        return Err(format!("{text} has bits set beyond its length; did you mean {}?", prefix.trunc()));
    }
    Ok(prefix)
}

/// A line's prefix and name, or `None` if it has no content.
fn split_line(line: &str) -> Result<Option<(&str, &str)>, String> {
    let separator = |c: char| c.is_whitespace() || matches!(c, ',' | ';');
    // Not every `#` starts a remark, or "pool #1" and "pool #2" would silently be one group.
    let mut remarks = line.match_indices("# ").filter(|&(at, _)| line[..at].ends_with(separator));
    let content = line[..remarks.next().map_or(line.len(), |(at, _)| at)].trim_matches(separator);
    if content.starts_with('#') || content.chars().all(|c| separator(c) || c == '"') {
        return Ok(None);
    }
    let Some((prefix, name)) = content.split_once(separator) else {
        return Err(format!("expected a prefix and a group's name, found {content:?}"));
    };
    let name = name.trim_matches(separator).trim_matches('"').trim();
    if name.is_empty() || name.contains(|c: char| c.is_control() || matches!(c, ',' | ';' | '"')) {
        return Err(format!("expected a prefix and one name without commas or quotes, found {content:?}"));
    }
    Ok(Some((prefix.trim_matches('"'), name)))
}

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Nested prefixes flattened into ranges. Where starts are equal, the last one holds.
#[derive(Clone, Debug, Default)]
struct Ranges {
    starts: Vec<u128>,
    groups: Vec<Option<u16>>,
}

impl Ranges {
    /// `prefixes` are (first address, last address, group), ascending and outermost first.
    fn new(prefixes: impl Iterator<Item = (u128, u128, u16)>) -> Ranges {
        let mut ranges = Ranges::default();
        let mut enclosing = Vec::new();
        for (first, last, group) in prefixes {
            ranges.close_before(first, &mut enclosing);
            ranges.starts.push(first);
            ranges.groups.push(Some(group));
            enclosing.push((last, group));
        }
        ranges.close_before(u128::MAX, &mut enclosing);
        ranges
    }

    fn close_before(&mut self, address: u128, enclosing: &mut Vec<(u128, u16)>) {
        while let Some((last, _)) = enclosing.pop_if(|(last, _)| *last < address) {
            self.starts.push(last + 1);
            self.groups.push(enclosing.last().map(|&(_, group)| group));
        }
    }
}
