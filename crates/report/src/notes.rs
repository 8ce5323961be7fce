//! The sentences under a report that say what its rows leave open.

use std::ops::Range;

use crosstap_export::layout::minutes_text;
use crosstap_export::summary::{Measure, Scope, Summary, Undetermined};

use crate::missing::MissingTaps;
use crate::nats::undeclared_note;
use crate::view::View;
use crate::{By, ReportKind};

const ONLY_MISSING: &str = "What passed only missing taps is in no row.";

/// What any tap's row shows, in any minute of a range.
#[derive(Default)]
pub struct Doubts {
    has_left_out: bool,
    has_late_gap: bool,
    has_unjudged: bool,
    has_version_1: bool,
    precedes_version_4: bool,
    precedes_version_5: bool,
    /// Some connection lacks a direction that a tap may have missed, or may yet see.
    has_open_path: bool,
    /// Some handshake lacks an answer that a tap may have missed.
    has_open_handshake: bool,
    /// A link that lost something has bare ACKs among its segments.
    has_acks: bool,
    /// Segments may have been lost on links whose taps cannot place them.
    has_unordered: bool,
    /// Holds only the sample that shows undeclared NATs.
    suspects: Summary,
    /// Runs of minutes.
    abandoned: Vec<Range<u64>>,
}

impl Doubts {
    /// Minutes come in order.
    pub fn add(&mut self, minute: u64, summary: &Summary) {
        self.has_acks |=
            summary.tables.links.rows().iter().any(|(_, link)| link.segments.has_acks && link.lost.get() > 0);
        self.has_unordered |=
            summary.tables.links.rows().iter().any(|(_, link)| link.doubts.maybe_lost.get() > 0);
        self.has_late_gap |= summary.tables.absences.rows().iter().any(|(_, absence)| absence.is_late);
        self.suspects.merge_suspects(summary);
        self.precedes_version_5 |= summary.tables.precedes_version_5;
        if summary.is_abandoned {
            let start = self.abandoned.pop_if(|last| last.end == minute).map_or(minute, |last| last.start);
            self.abandoned.push(start..minute + 1);
        }
        for (_, aggregate) in summary.tables.aggregates(Scope::Tap).rows() {
            self.has_left_out |=
                aggregate.left_out.get() > 0 || aggregate.left_out_traffic.sum("packets") > Some(0);
            let Undetermined { unanswered, half_open, one_way, no_reply } = aggregate.undetermined;
            self.has_open_path |= one_way.get() + no_reply.get() + aggregate.may_be_two_way.get() > 0;
            self.has_open_handshake |= unanswered.get() + half_open.get() > 0;
            self.precedes_version_4 |= aggregate.established.is_unknown;
            self.has_unjudged |= aggregate.traffic.unjudged_packets.get() > 0;
            self.has_version_1 |= aggregate.has_version_1;
        }
    }

    pub fn abandoned(&self) -> &[Range<u64>] {
        &self.abandoned
    }

    fn abandoned_notes(&self) -> impl Iterator<Item = String> {
        self.abandoned.iter().map(|minutes| {
            let time = minutes_text(minutes.clone());
            format!("Some traffic of {time} was abandoned, so its counts are too low and it has no rates or means.")
        })
    }

    pub fn route_notes(&self, missing: &MissingTaps) -> Vec<String> {
        let mut notes = missing.notes(true);
        notes.extend(self.abandoned_notes().chain(missing.has_missing().then(|| ONLY_MISSING.into())));
        notes.extend(undeclared_note(&self.suspects.undeclared_nats()));
        notes
    }

    pub fn notes(&self, view: View, is_of_links: bool) -> Vec<String> {
        let View { kind, by, scope, missing, .. } = view;
        let abandoned = self.abandoned_notes();
        if kind == ReportKind::Gaps {
            return abandoned.collect();
        }
        let mut notes = missing.notes(kind == ReportKind::Asymmetry);
        notes.extend(abandoned.chain(unlisted_note(view)));
        let mut note = |holds: bool, text: &str| notes.extend(holds.then(|| text.to_owned()));
        let open = match kind {
            _ if is_of_links => {
                "While one of its taps is missing, a link shows only the connections that stall on it."
            }
            ReportKind::Asymmetry => {
                "A direction that no tap saw may have crossed a missing one, so those connections are undetermined."
            }
            ReportKind::Handshakes => {
                "An answer that no tap saw may have crossed a missing one, so those handshakes are undetermined."
            }
            _ => ONLY_MISSING,
        };
        note(missing.has_missing(), open);
        note(
            self.has_late_gap,
            "A gap was found only after its time had been summed up. So all that its tap saw in the minutes around it is left out.",
        );
        note(
            kind == ReportKind::Asymmetry && self.has_open_path && !missing.has_missing(),
            "A direction that no tap saw is undetermined if it may have passed unwatched, as near the ends of a capture \
             file or in a skipped tunnel, or if its side may only have been silent since the taps picked it up.",
        );
        note(
            kind == ReportKind::Handshakes && self.has_open_handshake && !missing.has_missing(),
            "An answer that no tap saw is undetermined if it may have passed unwatched, as near the ends of a capture file.",
        );
        note(
            kind == ReportKind::Asymmetry && missing.has_retired(),
            "What is one_way or no_reply may be asymmetric through a retired tap.",
        );
        note(
            self.has_left_out && kind != ReportKind::Taps,
            "Traffic is left out where one of its own taps had a gap, or it is partial for another reason. Where that is \
             over a tenth, the rest gives no rate or mean.",
        );
        note(
            (self.has_unordered || view.false_links.have_loss()) && kind.has_loss() && is_of_links,
            "Some segments may have been lost among taps whose order nothing shows, that see only a share of the packets, \
             or whose clocks moved, and are on no link. A link's loss is null where that may be over a tenth of it.",
        );
        note(
            self.has_unjudged && kind.has_loss() && !is_of_links,
            "Some records cannot tell their retransmissions from copies, so the loss is that of the others. Where they have \
             over a tenth of the packets, it is null.",
        );
        note(
            self.precedes_version_5 && kind.has_loss() && !is_of_links,
            "Some minutes have summaries from before version 5. They count a direction that cannot tell its retransmissions \
             from copies as free of loss, so their loss can be too low. The records have null there.",
        );
        note(
            self.has_acks && is_of_links && kind.has_loss(),
            "Some minutes have summaries from before version 4. Their lost_pct is of all packets, so it is too low on a \
             link that carries many bare ACKs.",
        );
        note(
            self.precedes_version_4 && (by == By::Prefix || scope == Scope::System),
            "Some minutes have summaries from before version 4, which hold neither prefixes nor autonomous systems.",
        );
        let version_1 = match by {
            By::Server => "Some minutes have summaries of version 1, which hold no servers.",
            _ => {
                "Some minutes have summaries of version 1. They count a connection in its last minute, leave out \
                 every partial one, and have handshake retries among the retransmissions."
            }
        };
        note(self.has_version_1, version_1);
        notes.extend(undeclared_note(&self.suspects.undeclared_nats()));
        notes
    }
}

/// Says what a ranking of servers or prefixes can lack, if summaries had no room for some that it would show.
fn unlisted_note(view: View) -> Option<String> {
    let tables = &view.summary.tables;
    let of_servers = |measure, unit| ("servers", tables.servers.most_unlisted(measure), unit);
    let (rows, most, unit) = match (view.by, view.kind) {
        (By::Server, ReportKind::Loss) => of_servers(Measure::Retransmissions, "retransmissions"),
        (By::Server, ReportKind::Rtt) => of_servers(Measure::RttSum, "us of summed RTT"),
        _ if view.query.established => return None,
        (By::Server, _) => of_servers(Measure::FailedHandshakes, "failed handshakes"),
        (By::Prefix, _) => ("prefixes", tables.victims.most_unlisted(), "failed handshakes"),
        _ => return None,
    };
    let connections = tables.servers.most_unlisted(Measure::Connections);
    if most == 0 && connections > 0 && view.by == By::Server {
        return Some(format!(
            "Summaries keep only the leading servers, so a row can lack {connections} of its connections."
        ));
    }
    (most > 0).then(|| {
        format!("Summaries keep only the leading {rows}. One that they lack can have up to {most} {unit}.")
    })
}
