//! How several processes divide one shipper's files.

use std::fmt;
use std::str::FromStr;

use siphasher::sip::SipHasher;

/// The `number`th of `count` shares, from 1.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    number: u64,
    count: u64,
}

impl Share {
    pub const ALL: Share = Share { number: 1, count: 1 };

    pub(super) fn number(self) -> u32 {
        self.number as u32
    }

    /// Shares of different releases may run side by side, so this must never change.
    pub(super) fn owns(self, path: &str) -> bool {
        SipHasher::new().hash(path.as_bytes()) % self.count == self.number - 1
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, &'static str> {
        let share = text.split_once('/').and_then(|(number, count)| {
            Some(Share { number: number.parse().ok()?, count: count.parse().ok()? })
        });
        share
            .filter(|share| (1..=share.count).contains(&share.number))
            .ok_or("write 2/4 for the second of four shares")
    }
}

/// Writes the share as it stands in the name of a receipt.
impl fmt::Display for Share {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-of-{}", self.number, self.count)
    }
}
