//! The terms in which both kinds of loss are judged.

use crosstap_timing::Micros;
use serde::{Deserialize, Serialize};

/// The loss began within this time of its span's start.
pub const ONSET: Micros = Micros::from_secs(2);
/// The share that lacks a direction is sure if so many connections do, or were allowed to.
pub const SURE: u64 = 8;
/// So many can show something.
pub const FEW: u64 = 3;

/// What one count says of the direction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    /// It is at another tap, or no packets are on their way.
    Found,
    /// A few connections speak for that, and none against it.
    Unopposed,
    Lost,
    Unsure,
}

/// What all counts so far say.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    Undecided,
    /// It has been undecided for so long that this count must decide.
    Overdue,
    Elsewhere,
    Lost,
}

impl Verdict {
    pub fn is_undecided(self) -> bool {
        matches!(self, Verdict::Undecided | Verdict::Overdue)
    }

    /// So many connections that lack the direction show that it is lost.
    pub fn least_lacking(self) -> u64 {
        if self == Verdict::Overdue { FEW } else { SURE }
    }
}
