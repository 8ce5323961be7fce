//! Puts declared NATs into a report: their links, their groups' paths, and why a figure is unknown.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_export::summary::{
    Aggregate, Count, LinkStats, Merge, NatDoubt, NatLink, Scope, Summary, Unpaired, is_much,
};
use crosstap_record::{Leg, Nat};

use crate::measures::Cells;
use crate::text::Value;
use crate::view::View;
use crate::{By, ReportKind};

/// The columns that only a NAT gives a value.
pub const NAT_COLUMNS: [&str; 3] = ["nat", "dropped_syns", "paired_pct"];

pub const UNFINISHED_NOTE: &str =
    "A minute that is not over can have null figures, since a NAT's legs are written at different moments.";

/// The most declarations that a note shows.
const MOST_UNDECLARED: usize = 10;

/// The columns that need a connection's outside leg.
const OF_PATHS: [&str; 9] = [
    "symmetric",
    "asymmetric",
    "one_way",
    "no_reply",
    "asymmetric_pct",
    "asymmetric_min_pct",
    "asymmetric_max_pct",
    "maybe_one_way",
    "maybe_no_reply",
];

/// What a summary says of NATs, once it is whole.
#[derive(Default)]
pub struct Nats {
    links: Vec<NatLink>,
    /// The share of the sampled connections that are paired, by NAT and by group.
    paired: [BTreeMap<String, f64>; 2],
}

impl Nats {
    /// Adds the NATs' links to the summary's own, and completes its groups' paths.
    pub fn settle(summary: &mut Summary) -> Nats {
        let links = summary.nat_links();
        for link in links.iter().filter(|link| link.ends.iter().all(|end| !end.is_empty())) {
            let mut stats = LinkStats {
                packets: Count(link.packets.cast_signed()),
                lost: Count(link.lost.unwrap_or(0)),
                ..LinkStats::default()
            };
            stats.segments.all = Count(link.segments.cast_signed());
            summary
                .tables
                .links
                .row(link.ends.each_ref().map(|end| summary.names.id(end)).into())
                .merge(&stats);
        }
        Nats { links, paired: summary.pair_legs() }
    }

    /// The NATs between these ends.
    pub fn between(&self, ends: [Option<&str>; 2]) -> impl Iterator<Item = &NatLink> + Clone {
        self.links.iter().filter(move |link| link.ends.each_ref().map(|end| Some(&**end)) == ends)
    }

    pub fn link_cells(&self, ends: [Option<&str>; 2]) -> Cells {
        let links = self.between(ends);
        let names = Vec::from_iter(links.clone().map(|link| &*link.nat));
        let dropped: Option<i64> = links.clone().map(|link| link.dropped_syns).sum();
        let paired = links.filter_map(|link| self.paired[0].get(&link.nat).copied()).reduce(f64::min);
        let values = match names[..] {
            [] => [Value::Null, Value::Null, Value::Null],
            _ => [Value::Text(names.join("+")), dropped.map_or(Value::Null, Value::Number), percent(paired)],
        };
        NAT_COLUMNS.into_iter().zip(values).collect()
    }
}

/// The columns that say where loss happened, from the sums of both legs.
const OF_PLACES: [&str; 2] = ["lost_between_taps", "lost_after_tap"];

fn is_misplaced(row: &Aggregate, column: &str) -> bool {
    OF_PLACES.contains(&column) && {
        let misplaced = row.misplaced_loss();
        is_much(misplaced, row.traffic.sum(column).unwrap_or(0).saturating_sub(misplaced))
    }
}

fn percent(ratio: Option<f64>) -> Value {
    ratio.map_or(Value::Null, |ratio| Value::Decimal(100.0 * ratio))
}

impl View<'_> {
    /// Makes null those of a row's figures that come from legs which it lacks.
    pub fn forget_unpaired(self, cells: &mut Cells, row: &Aggregate) {
        let lacks_paths = row.has_half_known_paths() || self.has_unplaced_subscribers();
        if row.legs.is_none() && !lacks_paths {
            return;
        }
        let is_unpaired = row.unpaired().is_some();
        let is_unknown = |column: &str| match is_unpaired {
            true => !(column.contains("rtt_") || ["asn", "partial"].contains(&column)),
            false => (lacks_paths && OF_PATHS.contains(&column)) || is_misplaced(row, column),
        };
        let figures =
            cells.iter_mut().filter(|(_, value)| matches!(value, Value::Number(_) | Value::Decimal(_)));
        figures.filter(|(column, _)| is_unknown(column)).for_each(|(_, value)| *value = Value::Null);
    }

    /// Whether its rows are groups that may have inside legs which were not known for such, and so pass for symmetric.
    fn has_unplaced_subscribers(self) -> bool {
        self.scope == Scope::Group
            && self.nats.links.iter().any(|link| link.doubt == Some(NatDoubt::Lacks(Leg::Inside)))
    }

    /// The columns that end a row of a link or a group. The row begins with what it stands for, or the query says that.
    pub fn nat_cells(self, row: &Cells) -> Cells {
        let own = |column| match row.iter().find(|(name, _)| *name == column) {
            Some((_, Value::Text(name))) => Some(&**name),
            _ => None,
        };
        if self.kind.has_loss() && (self.by == By::Link || self.query.link.is_some()) {
            let asked = self.query.link.as_deref().and_then(|link| link.split_once('>')).unzip();
            self.nats.link_cells([own("upstream_tap").or(asked.0), own("downstream_tap").or(asked.1)])
        } else if self.kind == ReportKind::Asymmetry && (self.by == By::Group || self.query.group.is_some()) {
            let group = own("group").or(self.query.group.as_deref());
            vec![("paired_pct", percent(group.and_then(|group| self.nats.paired[1].get(group).copied())))]
        } else {
            Cells::new()
        }
    }

    /// Says why figures are null.
    pub fn nat_notes(self) -> BTreeSet<String> {
        let mut notes = BTreeSet::new();
        let is_of_links = self.by == By::Link || self.query.link.is_some();
        let servers = self.summary.tables.servers.rows().iter().map(|server| &server.aggregate);
        let rows = Vec::from_iter(match self.by {
            _ if is_of_links => Vec::new(),
            By::Server => servers.collect(),
            _ => self.aggregates().map(|(_, row)| row).collect(),
        });
        let unplaced =
            (self.kind == ReportKind::Asymmetry && self.has_unplaced_subscribers()).then_some(Leg::Inside);
        let lacking = BTreeSet::from_iter(rows.iter().filter_map(|row| row.unpaired()).chain(unplaced));
        let mut unexplained = lacking.clone();
        for NatLink { nat, doubt, ends, .. } in &self.nats.links {
            let is_shown = is_of_links
                && self.kind.has_loss()
                && self.query.link.as_ref().is_none_or(|link| *link == ends.join(">"));
            match *doubt {
                Some(NatDoubt::Lacks(side)) if is_shown || lacking.contains(&side) => {
                    unexplained.remove(&side);
                    notes.insert(unpaired_note(&format!("The legs of NAT {nat} do not pair"), side));
                }
                Some(NatDoubt::MissedPackets) if is_shown => {
                    notes.insert(format!(
                        "What NAT {nat} drops is a difference between its two sides. It is null where gaps, mirrors, \
                         unpaired legs or a side that sees one direction may explain over a tenth of it."
                    ));
                }
                _ => {}
            }
        }
        notes.extend(
            unexplained.into_iter().map(|side| unpaired_note("In some rows a NAT's legs do not pair", side)),
        );
        if self.kind == ReportKind::Loss
            && rows.iter().any(|row| {
                row.unpaired().is_none() && OF_PLACES.iter().any(|column| is_misplaced(row, column))
            })
        {
            notes.insert(
                "Whether loss lies in a NAT or beyond it is a difference between its two sides. It is null where gaps, \
                 mirrors or a side that sees one direction may explain over a tenth of it."
                    .into(),
            );
        }
        if self.kind == ReportKind::Asymmetry && rows.iter().any(|row| row.has_half_known_paths()) {
            notes.insert(
                "A subscriber's path beyond a NAT is known only for groups, from a sample of paired legs. It is null where \
                 that has under 30 pairs of many connections, or where under 99% pair, as behind a NAT that rewrites \
                 sequence numbers. No row has paths if its inside taps see one direction."
                    .into(),
            );
        }
        notes
    }
}

/// Says what to declare, on lines of their own. `None` if that is nothing.
pub fn undeclared_note(nats: &[Nat]) -> Option<String> {
    let tables = Vec::from_iter(nats.iter().take(MOST_UNDECLARED).map(Nat::to_string));
    (!nats.is_empty()).then(|| {
        format!(
            "{} between the taps, and is not declared. Each connection through it counts twice, and its loss is on no link. \
             Check these prefixes, which come from a sample, and add this to the configuration or to `analyze --nats`:\n{}",
            if nats.len() == 1 { "A NAT stands".into() } else { format!("Each of {} NATs stands", nats.len()) },
            tables.join("\n").trim_end()
        )
    })
}

fn unpaired_note(start: &str, side: Unpaired) -> String {
    let advice = match side {
        Leg::Inside => "Look for a missing inside tap, or for subscribers that `inside` lacks",
        Leg::Outside => {
            "Look for a missing outside tap, for addresses that `pool` lacks, or for servers that belong in `bypass`"
        }
    };
    format!(
        "{start}: over 1% of the traffic has no {} leg in one direction or both, so counts and rates are null. {advice}.",
        side.as_str()
    )
}
