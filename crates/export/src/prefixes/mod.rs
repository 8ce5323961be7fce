//! The operator's named groups of address prefixes.

mod line;
mod nat_ranges;
mod nats;
mod ranges;
mod systems;
mod table;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

pub use crosstap_record::parse_prefix;
use icu_normalizer::ComposingNormalizerBorrowed;
use ipnet::IpNet;

pub use self::nat_ranges::{NatRange, NatRangeMap, NatRanges};
pub use self::nats::Nats;
use self::ranges::{AddressBlock, AddressMap};
pub use self::systems::AutonomousSystems;
use self::table::ListColumns;

/// Every group is a row in every summary file, so their number is limited.
const MAX_GROUPS: usize = 10_000;

/// Maps an address to the group of the smallest prefix or range that holds it, and perhaps to its autonomous system
/// and its NAT.
#[derive(Clone, Debug, Default)]
pub struct PrefixGroups {
    names: Vec<String>,
    groups: Arc<AddressMap>,
    systems: Option<Arc<AutonomousSystems>>,
    nats: Arc<Nats>,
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
        let mut groups = BTreeMap::<String, u32>::new();
        // Ascending, and outermost first.
        let mut blocks = BTreeMap::<(IpAddr, Reverse<IpAddr>), AddressBlock>::new();
        let (mut names, mut columns) = (Vec::new(), None::<ListColumns>);
        // macOS writes an accent as a character of its own, and the name would be another group's.
        let text = ComposingNormalizerBorrowed::new_nfc().normalize(text);
        let text = line::plain_lines(&text);
        let (mut rest, mut next_line) = (&text[..], 1);
        while let Some(first_line) = rest.lines().next() {
            let content = line::content(first_line);
            let may_be_titles = blocks.is_empty() && columns.is_none();
            if may_be_titles && content.is_some() {
                columns = ListColumns::of(rest);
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
                names.len() as u32 - 1
            });
            if names.len() > MAX_GROUPS {
                return Err(fail(format!("there are more than {MAX_GROUPS} groups")));
            }
            let earlier = blocks.entry((block.first, Reverse(block.last))).or_insert(AddressBlock {
                block,
                value: group,
                line,
            });
            if earlier.value != group {
                let name = &names[earlier.value as usize];
                return Err(fail(format!("line {} already puts {block} in group {name:?}", earlier.line)));
            }
        }
        Ok(PrefixGroups {
            groups: Arc::new(AddressMap::new(blocks.values())?),
            names,
            ..PrefixGroups::default()
        })
    }

    /// The groups' names, by index.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The index of the group that `address` belongs to.
    pub fn group_of(&self, address: IpAddr) -> Option<u16> {
        self.groups.get(address).map(|group| group as u16)
    }

    /// The indexes of the groups that hold an end of a connection.
    #[inline]
    pub(crate) fn of_either(&self, ends: [IpAddr; 2]) -> impl Iterator<Item = u32> {
        self.groups.of_either(ends)
    }

    /// The indexes of the groups that hold any address of these prefixes.
    pub(crate) fn within(&self, prefixes: &[IpNet]) -> BTreeSet<u32> {
        self.groups.within(prefixes)
    }

    pub fn with_systems(self, systems: AutonomousSystems) -> PrefixGroups {
        PrefixGroups { systems: Some(Arc::new(systems)), ..self }
    }

    pub fn with_nats(self, nats: Nats) -> PrefixGroups {
        PrefixGroups { nats: Arc::new(nats), ..self }
    }

    #[inline]
    pub fn nats(&self) -> &Nats {
        &self.nats
    }

    pub fn systems(&self) -> Option<&AutonomousSystems> {
        self.systems.as_deref()
    }
}
