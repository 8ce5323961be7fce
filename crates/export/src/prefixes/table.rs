//! A prefix list that a spreadsheet or an address manager saved, with titles over its columns.

use std::net::IpAddr;

use super::line::{self, AddressRange};

const ADDRESS_TITLES: [&str; 10] =
    ["prefix", "network", "subnet", "cidr", "address", "range", "ip", "first", "start", "from"];
const MASK_TITLES: [&str; 4] = ["netmask", "mask", "length", "wildcard"];
const LAST_TITLES: [&str; 3] = ["last", "end", "to"];
const NAME_TITLES: [&str; 2] = ["group", "name"];

pub(super) struct ListColumns {
    delimiter: u8,
    count: usize,
    address: usize,
    /// A column that says how far the addresses reach, and the sign that joins it to the first.
    extent: Option<(usize, char)>,
    name: usize,
}

/// The cells of the row that `text` begins with, as they stand.
fn raw_cells(text: &str, delimiter: u8) -> csv::StringRecord {
    let mut reader =
        csv::ReaderBuilder::new().has_headers(false).delimiter(delimiter).from_reader(text.as_bytes());
    reader.records().next().and_then(Result::ok).unwrap_or_default()
}

fn cells(row: &str, delimiter: u8) -> csv::StringRecord {
    let mut cells = raw_cells(row, delimiter);
    cells.trim();
    cells
}

/// The row that `text` begins with. It goes on past a line's end only within a properly quoted cell, since a stray
/// quote must not swallow the rows after it.
fn first_row(text: &str, delimiter: u8) -> &str {
    let cells = raw_cells(text, delimiter);
    let lines =
        |count: usize| &text[..text.match_indices('\n').nth(count - 1).map_or(text.len(), |(at, _)| at)];
    let row = lines(1 + cells.as_slice().matches('\n').count());
    let is_quoted = |cell: &str| row.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
    if cells.iter().filter(|cell| cell.contains('\n')).all(is_quoted) { row } else { lines(1) }
}

/// Whether this is Excel's `sep=;`, or titles that leave the lines to be read as if there were none.
pub(super) fn is_preamble(content: &str) -> bool {
    let (title, others) = line::next_field(content);
    let is_title = ADDRESS_TITLES.iter().any(|known| title.eq_ignore_ascii_case(known));
    title == "sep=" || (is_title && !others.split(line::is_padding).any(line::is_like_address))
}

impl ListColumns {
    /// Finds a list's columns by their titles. `None` unless `text` begins with titles, and they are other than the
    /// addresses and then the name.
    pub fn of(text: &str) -> Option<ListColumns> {
        b",;\t".iter().find_map(|&delimiter| {
            let titles = cells(first_row(text, delimiter), delimiter);
            let find = |known: &[&str]| {
                known
                    .iter()
                    .find_map(|known| titles.iter().position(|title| title.eq_ignore_ascii_case(known)))
            };
            let (address, name) = (find(&ADDRESS_TITLES)?, find(&NAME_TITLES)?);
            let extent = find(&MASK_TITLES).map(|at| (at, '/')).or(find(&LAST_TITLES).map(|at| (at, '-')));
            let is_plain = (address, name, titles.len()) == (0, 1, 2);
            (!is_plain).then_some(ListColumns { delimiter, count: titles.len(), address, extent, name })
        })
    }

    /// The row that `text` begins with.
    pub fn row<'a>(&self, text: &'a str) -> &'a str {
        first_row(text, self.delimiter)
    }

    pub fn parse(&self, row: &str) -> Result<(AddressRange, String), String> {
        let cells = cells(row, self.delimiter);
        if cells.iter().skip(self.count).any(|cell| !cell.is_empty()) {
            return Err(format!("there are more cells than titles in {row:?}"));
        }
        let cell = |at| cells.get(at).unwrap_or_default();
        let addresses = match self.extent {
            Some((at, sign)) if !cell(at).is_empty() => {
                format!("{}{sign}{}", cell(self.address), cell(at).trim_start_matches(sign))
            }
            _ => cell(self.address).to_owned(),
        };
        // Beside a bare address, a column whose title is not known may hold its netmask or length.
        let is_mask = |(at, cell): (usize, &str)| {
            let is_used =
                at == self.address || at == self.name || self.extent.is_some_and(|(extent, _)| at == extent);
            !is_used && (line::is_like_address(cell) || cell.trim_start_matches('/').parse::<u8>().is_ok())
        };
        match line::addresses(&addresses)? {
            (block, "")
                if block.first == block.last
                    && self.extent.is_none()
                    && !addresses.contains('/')
                    && cells.iter().enumerate().any(is_mask) =>
            {
                Err(format!(
                    "cannot tell which cells give the addresses in {row:?}; title them network and netmask, or first and last"
                ))
            }
            // Read as one address, a network whose netmask was left out would match next to nothing.
            _ if addresses.parse::<IpAddr>().is_ok() && matches!(self.extent, Some((_, '/'))) => {
                Err(format!("the netmask or length is missing in {row:?}"))
            }
            (block, "") => Ok((block, line::name(cell(self.name), row)?.to_owned())),
            _ => Err(format!("{addresses:?} is not one prefix or range")),
        }
    }
}
