//! Whether a direction's vantages are in series or in parallel.
//!
//! Vantages in series see the same packets, and vantages in parallel see different ones. So each direction
//! keeps a score, which rises when one vantage repeats what another has seen, and falls when a vantage that
//! is behind brings something that no other has seen. One match is not proof, since a retransmission that
//! takes another route repeats bytes too.

use crate::stored::{StateReader, Stored};

/// What the score gains when a packet looks like the copy of one that another vantage has seen.
pub(super) const MATCH: i8 = 4;

/// What the score loses when a vantage joins without having seen the SYN, which one in series would have.
pub(super) const MISSED_SYN: i8 = 2;

/// From this score on, the vantages are in series for good, and the score is no longer updated.
pub(super) const PROOF: i8 = 24;

/// Above zero, the vantages are treated as in series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeriesScore(pub(super) i8);

impl SeriesScore {
    pub const PROOF: SeriesScore = SeriesScore(PROOF);

    #[inline]
    pub(super) fn says_series(self) -> bool {
        self.0 > 0
    }

    /// Whether the score is no more than one match at a vantage that missed the SYN gives.
    pub(super) fn is_weak(self) -> bool {
        self.0 <= MATCH - MISSED_SYN
    }

    /// Whether it takes more than one chance match to explain the score.
    pub(super) fn is_firm(self) -> bool {
        self.0 >= 2 * MATCH
    }

    #[inline]
    pub(super) fn is_proof(self) -> bool {
        self.0 >= PROOF
    }
}

impl Stored for SeriesScore {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn get(input: &mut StateReader) -> Option<SeriesScore> {
        i8::get(input).map(SeriesScore)
    }
}
