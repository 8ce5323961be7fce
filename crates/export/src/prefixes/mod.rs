//! The operator's named groups of address prefixes.

mod line;
mod table;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use icu_normalizer::ComposingNormalizerBorrowed;

use self::line::AddressRange;
pub use self::line::parse_prefix;
use self::table::Columns;

/// Every group is a row in every summary file, so their number is limited.
const MAX_GROUPS: usize = 10_000;

/// Maps an address to the group of the smallest prefix or range that holds it.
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

struct Entry {
    block: AddressRange,
    group: u16,
    line: usize,
}

impl PrefixGroups {
    /// Reads lines of `PREFIX NAME`, as `docs/reports.md` describes them.
    pub fn parse(text: &str) -> Result<PrefixGroups, PrefixError> {
        let mut groups = BTreeMap::<String, u16>::new();
        // Ascending, and outermost first.
        let mut blocks = BTreeMap::<(IpAddr, Reverse<IpAddr>), Entry>::new();
        let (mut names, mut columns) = (Vec::new(), None::<Columns>);
        // macOS writes an accent as a character of its own, and the name would be another group's.
        let text = ComposingNormalizerBorrowed::new_nfc().normalize(text);
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let (mut rest, mut next_line) = (&text[..], 1);
        while let Some(first_line) = rest.lines().next() {
            let content = line::content(first_line);
            let may_be_titles = blocks.is_empty() && columns.is_none();
            if may_be_titles && content.is_some() {
                columns = Columns::of(rest);
            }
            let row = columns
                .as_ref()
                .filter(|_| content.is_some())
                .map_or(first_line, |columns| columns.row(rest));
            let line = next_line;
            (rest, next_line) = (rest.get(row.len() + 1..).unwrap_or(""), line + row.split('\n').count());
            let fail = |problem| PrefixError { line, problem };
            let Some(content) = content else { continue };
            if may_be_titles && (columns.is_some() || table::is_preamble(content)) {
                continue;
            }
            let (block, name) = columns
                .as_ref()
                .map_or_else(|| line::parse(content), |columns| columns.parse(row))
                .map_err(fail)?;
            let group = *groups.entry(name.clone()).or_insert_with(|| {
                names.push(name);
                names.len() as u16 - 1
            });
            if names.len() > MAX_GROUPS {
                return Err(fail(format!("there are more than {MAX_GROUPS} groups")));
            }
            let earlier =
                blocks.entry((block.first, Reverse(block.last))).or_insert(Entry { block, group, line });
            if earlier.group != group {
                let name = &names[usize::from(earlier.group)];
                return Err(fail(format!("line {} already puts {block} in group {name:?}", earlier.line)));
            }
        }
        let family =
            |v4: bool| Ranges::new(blocks.values().filter(|entry| entry.block.first.is_ipv4() == v4));
        Ok(PrefixGroups { v4: family(true)?, v6: family(false)?, names })
    }

    /// The groups' names, by index.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The index of the group that `address` belongs to.
    pub fn group_of(&self, address: IpAddr) -> Option<u16> {
        let address = address.to_canonical();
        let ranges = if address.is_ipv4() { &self.v4 } else { &self.v6 };
        let address = number(address);
        let after = ranges.starts.partition_point(|&start| start <= address);
        ranges.groups[after.checked_sub(1)?]
    }
}

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// Nested blocks flattened into ranges. Where starts are equal, the last one holds.
#[derive(Clone, Debug, Default)]
struct Ranges {
    starts: Vec<u128>,
    groups: Vec<Option<u16>>,
}

impl Ranges {
    /// `entries` are ascending and outermost first.
    fn new<'a>(entries: impl Iterator<Item = &'a Entry>) -> Result<Ranges, PrefixError> {
        let mut ranges = Ranges::default();
        let mut enclosing = Vec::new();
        for entry in entries {
            let first = number(entry.block.first);
            ranges.close_before(first, &mut enclosing);
            if let Some(&outer) = enclosing.last().filter(|outer| outer.block.last < entry.block.last) {
                let [earlier, later] = if outer.line < entry.line { [outer, entry] } else { [entry, outer] };
                let problem =
                    format!("{} partly overlaps line {}; one must hold the other", later.block, earlier.line);
                return Err(PrefixError { line: later.line, problem });
            }
            ranges.starts.push(first);
            ranges.groups.push(Some(entry.group));
            enclosing.push(entry);
        }
        ranges.close_before(u128::MAX, &mut enclosing);
        Ok(ranges)
    }

    fn close_before(&mut self, address: u128, enclosing: &mut Vec<&Entry>) {
        while let Some(closed) = enclosing.pop_if(|entry| number(entry.block.last) < address) {
            self.starts.push(number(closed.block.last) + 1);
            self.groups.push(enclosing.last().map(|entry| entry.group));
        }
    }
}
