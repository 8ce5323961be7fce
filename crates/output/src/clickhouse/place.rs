//! A table's place among the servers over which a sink's files are spread.
//!
//! Each file goes whole to the one server that its path picks. A table keeps its place for life, in the column
//! [`SPREAD`], so no change of the list can send a file to a second server or hide a server from a search.

use std::fmt;

use siphasher::sip::SipHasher;

/// A constant that takes no room. A table without it is [`Place::ONLY`].
pub const SPREAD: &str = "spread";

/// The `number`th of `count` servers, from 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Place {
    pub number: u64,
    pub count: u64,
}

impl Place {
    pub const ONLY: Place = Place { number: 1, count: 1 };

    /// This must never change. The key keeps it apart from the choice of a [`Share`](crate::Share).
    pub fn holds(self, path: &str) -> bool {
        SipHasher::new_with_keys(1, 0).hash(path.as_bytes()) % self.count == self.number - 1
    }

    /// Ends the names of cursors and their marks, since receipts are right for only one place.
    pub fn suffix(self) -> String {
        if self == Place::ONLY { String::new() } else { format!(".{}-of-{}", self.number, self.count) }
    }

    /// The definition of [`SPREAD`], if the table has that.
    pub fn column(self) -> Option<String> {
        (self != Place::ONLY).then(|| format!("{SPREAD} String ALIAS '{self}'"))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} of {}", self.number, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_the_same_single_server_in_every_release() {
        let holders = (0..12).flat_map(|file| {
            let path = format!("connections/2027-01-05/09/41/n1-1-1-{file}.1m.parquet");
            (1..=3).filter(move |&number| Place { number, count: 3 }.holds(&path))
        });
        assert_eq!(Vec::from_iter(holders), [1, 2, 1, 2, 3, 3, 3, 3, 2, 2, 1, 3]);
    }
}
