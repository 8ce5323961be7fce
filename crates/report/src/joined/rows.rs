//! Judges whole connections by a filter.

use crosstap_export::Labels;
use crosstap_record::{Inferred, Record};

use super::combine::combine;
use crate::{RecordFilter, TimeRange};

/// A connection's pieces as one record. Through a NAT, it is one leg.
#[derive(Clone)]
pub struct Folded {
    pub record: Record,
    pub pieces: usize,
    pub shown: ShownByPieces,
}

/// What a filter needs to know of single pieces. It need not be the same piece that shows each.
#[derive(Clone, Copy, Default)]
pub struct ShownByPieces {
    is_in_range: bool,
    has_retransmitted: bool,
    /// Later pieces may take back what early records have put on the link.
    pub lost_on_link: i64,
}

impl ShownByPieces {
    pub fn and(self, other: ShownByPieces) -> ShownByPieces {
        ShownByPieces {
            is_in_range: self.is_in_range || other.is_in_range,
            has_retransmitted: self.has_retransmitted || other.has_retransmitted,
            lost_on_link: self.lost_on_link.saturating_add(other.lost_on_link),
        }
    }
}

/// It leaves the endpoints to the store, whose rows may hold pseudonyms in their place.
pub struct RowFilter {
    range: RecordFilter,
    retransmitted: RecordFilter,
    pub link: RecordFilter,
    of_the_row: RecordFilter,
}

impl RowFilter {
    pub fn new(filter: &RecordFilter) -> RowFilter {
        let RecordFilter { time, active, retransmitted, .. } = *filter;
        let (range, all) =
            (RecordFilter { time, active, ..RecordFilter::default() }, RecordFilter::default());
        RowFilter {
            retransmitted: RecordFilter { retransmitted, ..if active { &range } else { &all }.clone() },
            range,
            link: RecordFilter { link: filter.link.clone(), ..all },
            of_the_row: RecordFilter {
                addresses: Vec::new(),
                endpoints: Vec::new(),
                port: None,
                link: None,
                retransmitted: false,
                time: TimeRange::default(),
                ..filter.clone()
            },
        }
    }

    fn look_at(&self, pieces: &[Record], labels: &Labels) -> ShownByPieces {
        let any_passes = |filter: &RecordFilter| pieces.iter().any(|piece| filter.passes(piece, labels));
        let on_link = (pieces.iter().flat_map(|piece| [&piece.c2s, &piece.s2c]))
            .filter(|own| self.link.link.is_some() && self.link.lost_on_link(own, labels))
            .filter_map(|own| own.signed(Inferred::LostBetweenTaps));
        ShownByPieces {
            is_in_range: any_passes(&self.range),
            has_retransmitted: any_passes(&self.retransmitted),
            lost_on_link: on_link.fold(0, i64::saturating_add),
        }
    }

    pub fn fold(&self, pieces: &[Record], labels: &Labels) -> Folded {
        Folded { record: combine(pieces), pieces: pieces.len(), shown: self.look_at(pieces, labels) }
    }

    /// Folds the pieces unless they rule the connection out. A leg may yet pass by what the other leg shows.
    pub fn fold_if_hopeful(&self, pieces: &[Record], labels: &Labels) -> Option<Folded> {
        let shown = self.look_at(pieces, labels);
        let is_leg = pieces.iter().any(|piece| piece.nat.is_some());
        (self.allows(shown) || is_leg && shown.is_in_range).then(|| Folded {
            record: combine(pieces),
            pieces: pieces.len(),
            shown,
        })
    }

    fn allows(&self, shown: ShownByPieces) -> bool {
        shown.is_in_range && shown.has_retransmitted && (self.link.link.is_none() || shown.lost_on_link > 0)
    }

    pub fn passes(&self, row: &Folded, labels: &Labels) -> bool {
        self.allows(row.shown) && self.of_the_row.passes(&row.record, labels)
    }
}
