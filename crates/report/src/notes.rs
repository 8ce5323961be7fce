//! The sentences under a report that say what its rows leave open.

use crosstap_export::summary::{Scope, Summary};

use crate::missing::MissingTaps;
use crate::{By, Kind};

/// What any tap's row shows, in any minute of a range.
#[derive(Default)]
pub struct Doubts {
    has_left_out: bool,
    has_version_1: bool,
}

impl Doubts {
    pub fn add(&mut self, summary: &Summary) {
        for (_, aggregate) in summary.tables.aggregates(Scope::Tap).rows() {
            self.has_left_out |=
                aggregate.left_out.get() > 0 || aggregate.left_out_traffic.sum("packets") > Some(0);
            self.has_version_1 |= aggregate.has_version_1;
        }
    }

    pub fn notes(&self, kind: Kind, by: By, is_of_links: bool, missing: &MissingTaps) -> Vec<String> {
        if kind == Kind::Gaps {
            return Vec::new();
        }
        let mut notes = missing.notes(kind == Kind::Asymmetry);
        let mut note = |holds: bool, text: &str| notes.extend(holds.then(|| text.to_owned()));
        let open = match kind {
            _ if is_of_links => {
                "While one of its taps is missing, a link shows only the connections that stall on it."
            }
            Kind::Asymmetry => {
                "A direction that no tap saw may have crossed a missing one, so those connections are undetermined."
            }
            Kind::Handshakes => {
                "An answer that no tap saw may have crossed a missing one, so those handshakes are undetermined."
            }
            _ => "What passed only missing taps is in no row.",
        };
        note(missing.has_missing(), open);
        note(
            kind == Kind::Asymmetry && missing.has_retired(),
            "What is one_way or no_reply may be asymmetric through a retired tap.",
        );
        note(
            self.has_left_out && kind != Kind::Taps,
            "Traffic is left out where one of its own taps had a gap, or it is partial for another reason. Where that is \
             over a tenth, the rest gives no rate or mean.",
        );
        let version_1 = match by {
            By::Server => "Some minutes have summaries of version 1, which hold no servers.",
            _ => {
                "Some minutes have summaries of version 1. They count a connection in its last minute, leave out \
                 every partial one, and have handshake retries among the retransmissions."
            }
        };
        note(self.has_version_1, version_1);
        notes
    }
}
