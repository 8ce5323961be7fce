//! Tells from a few columns which records a pass of the joining may need, so that the others are never decoded.
//!
//! Nearly every record is a whole connection, and a search by taps wants few of those. A sieve may let too much through,
//! since the joining judges what it gets.

use crosstap_export::late_gaps::LateGaps;
use crosstap_export::{CellTest, Condition, NumberSet};
use crosstap_record::PartialReason;
use crosstap_timing::CaptureTime;

use super::nat::SLACK;
use crate::RecordFilter;

#[derive(Clone)]
pub enum Sieve {
    /// Every piece that is not [surely a first](super::held::Piece::is_first), given the reach of version 1.
    LaterPieces(CaptureTime),
    /// The first pieces that held ones may need, and any that may be or join a row that passes the filter.
    FirstPieces(Needs, Option<Box<RecordFilter>>),
}

/// What the first pieces have that [held ones may need](super::held::HeldPieces::may_need): any one of these.
#[derive(Clone)]
pub struct Needs {
    pub beginnings: NumberSet,
    pub ports: NumberSet,
}

impl Sieve {
    /// A record passes if it meets all conditions of any one list.
    pub fn alternatives(&self, late: &LateGaps) -> Vec<Vec<Condition>> {
        match self {
            Sieve::LaterPieces(version_1_reach) => vec![
                vec![Condition::new(&["resumed_from"], CellTest::Between(0..=i64::MAX))],
                vec![Condition::new(&["partial_reasons"], word(PartialReason::TapBehind.as_str()))],
                vec![began_by(*version_1_reach)],
            ],
            Sieve::FirstPieces(Needs { beginnings, ports }, filter) => {
                let needed = [(&["first_seen"][..], beginnings), (&["client_port", "server_port"], ports)];
                let needed = needed.into_iter().filter(|(_, numbers)| !numbers.is_empty());
                let needed = needed.map(|(columns, numbers)| {
                    vec![Condition::new(columns, CellTest::OneOf(numbers.clone()))]
                });
                needed.chain(filter.iter().flat_map(|filter| of_rows(filter, late))).collect()
            }
        }
    }
}

/// A record that passes by itself, or one leg at least of each pair that passes.
fn of_rows(filter: &RecordFilter, late: &LateGaps) -> Vec<Vec<Condition>> {
    let conditions = |filter: &RecordFilter| filter.conditions(late, &NumberSet::default());
    let mut legs = RecordFilter { only_legs: true, ..RecordFilter::default() };
    let mut all = vec![conditions(filter)];
    // Either leg leads to the pair, so the one with a wanted tap will do, unless it lacks the port or lies outside the range.
    if filter.port.is_none() && filter.time.to.is_none() {
        // A leg that ended before the range has a partner that began by then.
        let at_start = filter.time.from.map(|from| began_by(from.saturating_add(SLACK)));
        all.extend(at_start.map(|began| [vec![began], conditions(&legs)].concat()));
        legs.c2s_tap.clone_from(&filter.c2s_tap);
        legs.s2c_tap = filter.s2c_tap.clone().filter(|_| legs.c2s_tap.is_none());
        legs.tap = filter.tap.clone().filter(|_| filter.c2s_tap.is_none() && filter.s2c_tap.is_none());
    }
    all.push(conditions(&legs));
    all
}

fn began_by(time: CaptureTime) -> Condition {
    Condition::new(&["first_seen"], CellTest::Between(0..=time.as_micros().try_into().unwrap_or(i64::MAX)))
}

fn word(word: &str) -> CellTest {
    CellTest::Among(vec![word.to_owned()])
}
