//! What a report is asked.

use std::time::Duration;

use clap::ValueEnum;
use crosstap_export::AutonomousSystems;
use crosstap_export::summary::Scope;

use crate::{ReportError, TimeRange};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ReportKind {
    /// Which taps see only one direction of their connections, and where the other goes
    Asymmetry,
    /// Network loss and where it happens, apart from what the taps failed to capture
    Loss,
    /// Round-trip times
    Rtt,
    /// How attempts to connect ended
    Handshakes,
    /// Each tap's traffic, gaps, lag, drops and clock offset
    Taps,
    /// When each tap was missing or retired
    Gaps,
    /// Every link between two taps with its loss and delay, worst first
    Links,
    /// The taps that connections pass on the way out and on the way back, and since when
    Routes,
    /// What has got worse --since a time, beyond chance: links, routes, autonomous systems and groups
    Changes,
}

impl ReportKind {
    /// Whether this report's rows of links have their loss, and say when they were dead.
    pub(crate) fn has_loss(self) -> bool {
        matches!(self, ReportKind::Loss | ReportKind::Links)
    }
}

/// What a report's rows stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum By {
    /// One row
    Total,
    Minute,
    Hour,
    /// In UTC
    Day,
    /// From Monday, in UTC
    Week,
    Tap,
    /// A tap that saw the client's packets, and one that saw the server's
    Pair,
    Site,
    /// A group of the prefix list. With --link or --asn, its part of that one
    Group,
    /// An autonomous system
    #[value(alias = "as")]
    Asn,
    /// Two taps in series (loss, rtt and links)
    Link,
    /// The server addresses with the most loss, delay or failed handshakes. With --link, those that lost the most on it
    Server,
    /// The client addresses that lost the most on the --link
    Client,
    /// The servers' prefixes with the most failed handshakes, or with their routes. With --link, the clients' /24 and /48 that lost the most on it
    Prefix,
    /// As prefix, but always the servers'
    ServerPrefix,
    /// As prefix, but always the clients'
    ClientPrefix,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Query {
    /// What each row stands for [default: pair for asymmetry, link for links, total for routes, else tap]
    #[arg(long)]
    pub by: Option<By>,
    /// Widened to whole minutes.
    #[command(flatten)]
    pub time: TimeRange,
    /// Only what this tap saw
    #[arg(long, value_name = "NAME")]
    pub tap: Option<String>,
    /// Only what this site's taps saw
    #[arg(long, value_name = "NAME")]
    pub site: Option<String>,
    /// Only connections with an endpoint in this prefix group
    #[arg(long, value_name = "NAME")]
    pub group: Option<String>,
    /// Only connections with an endpoint in this autonomous system
    #[arg(long, value_name = "NUMBER", value_parser = AutonomousSystems::parse_number)]
    pub asn: Option<u32>,
    /// Only the way between two taps in series (loss, rtt and links)
    #[arg(long, value_name = "UPSTREAM>DOWNSTREAM", value_parser = parse_link)]
    pub link: Option<String>,
    // Keeps scans and floods out of the rates. Off, since a report hides nothing unasked. Turn it on for loss, RTT and
    // asymmetry. The gain is in journal/traffic-alerts.md.
    /// Only connections whose handshake neither failed nor was refused
    #[arg(long)]
    pub established: bool,
    /// Add each row's main figures from so much earlier, such as 1d or 7d. Needs --from
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration)]
    pub compare: Option<Duration>,
    /// Only the first N rows
    #[arg(long, value_name = "N")]
    pub limit: Option<usize>,
}

impl Query {
    /// Whether the query asks who lost segments on a link, which only the records tell.
    pub(crate) fn ranks_addresses(&self) -> bool {
        self.link.is_some()
            && matches!(
                self.by,
                Some(By::Client | By::Server | By::Prefix | By::ServerPrefix | By::ClientPrefix)
            )
    }

    /// Whether the query is narrowed to a prefix group or an autonomous system.
    pub(crate) fn names_addresses(&self) -> bool {
        self.group.is_some() || self.asn.is_some()
    }

    /// The kind of rows, and the summaries' table that they come from, if the question is no [`Cut`](crate::cut::Cut).
    pub(crate) fn plan(&self, kind: ReportKind) -> Result<(By, Scope), ReportError> {
        let refuse = |problem| Err(ReportError::Question(problem));
        let by = self.by.unwrap_or(match kind {
            ReportKind::Links => By::Link,
            _ if self.group.is_some() => By::Group,
            _ if self.asn.is_some() => By::Asn,
            _ if self.link.is_some() => By::Link,
            ReportKind::Asymmetry => By::Pair,
            _ => By::Tap,
        });
        let by = match (by, &self.link) {
            (By::ServerPrefix, None) => By::Prefix,
            (By::Prefix, Some(_)) => By::ClientPrefix,
            _ => by,
        };
        let is_of_clients = matches!(by, By::Client | By::ClientPrefix);
        let is_of_places = matches!(by, By::Tap | By::Pair | By::Site | By::Group | By::Asn);
        let is_narrowed = self.tap.is_some() || self.site.is_some() || self.names_addresses();
        if self.time.is_backwards() {
            return refuse(BACKWARDS);
        } else if matches!(kind, ReportKind::Taps | ReportKind::Gaps) && by != By::Tap {
            return refuse(
                "this report has its rows by tap, so it takes none of --by, --group, --asn and --link",
            );
        } else if kind == ReportKind::Asymmetry && (is_of_clients || matches!(by, By::Server | By::Prefix)) {
            return refuse(
                "asymmetry has no rows by address; `report routes --by prefix` has the routes of the servers' prefixes",
            );
        } else if (by == By::Link || self.link.is_some()) && !(kind.has_loss() || kind == ReportKind::Rtt) {
            return refuse("besides the links report, only the loss and rtt reports know links");
        } else if self.link.is_some() && is_narrowed {
            return refuse(ONE_LINK);
        } else if self.link.is_some() && is_of_places {
            return refuse(
                "--link goes with --by link, group, total, minute, hour, day, week, client, server, client-prefix or server-prefix",
            );
        } else if self.ranks_addresses() && kind == ReportKind::Rtt {
            return refuse(
                "a record names a link only for its loss, so only the loss and links reports rank a link's addresses",
            );
        } else if (self.ranks_addresses() || kind == ReportKind::Gaps) && self.compare.is_some() {
            return refuse("gaps and a link's addresses cannot be compared with an earlier period");
        } else if kind == ReportKind::Rtt && (is_of_clients || by == By::Prefix) {
            return refuse("of addresses, the rtt report has only rows --by server, asn or group");
        } else if kind == ReportKind::Handshakes && is_of_clients {
            return refuse(
                "of addresses, the handshakes report has only rows --by server, server-prefix, asn or group",
            );
        } else if kind == ReportKind::Links && is_of_places {
            return refuse(
                "the links report has rows by link and group; the loss and rtt reports have these",
            );
        } else if self.link.is_none()
            && kind.has_loss()
            && (is_of_clients || by == By::Prefix || kind == ReportKind::Links && by != By::Link)
        {
            return refuse("these rows are of one link, so name it with --link");
        } else if by == By::Link && self.asn.is_some() {
            return refuse("links are not counted by autonomous system; leave that out");
        } else if matches!(by, By::Server | By::Prefix) && is_narrowed {
            return refuse("summaries do not split servers by tap, site or group; ask the records instead");
        }
        let rows = if by.unit().is_some() { By::Total } else { by };
        let addresses = self.group.as_ref().map(|_| Scope::Group).or(self.asn.map(|_| Scope::System));
        let scope = match (rows, self.tap.is_some(), self.site.is_some(), addresses) {
            (By::Total, false, false, _) => addresses.unwrap_or(Scope::Total),
            (
                By::Link | By::Server | By::Client | By::Prefix | By::ServerPrefix | By::ClientPrefix,
                _,
                _,
                None,
            ) => Scope::Total,
            (By::Total, true, _, None) | (By::Tap, _, _, None) => Scope::Tap,
            (By::Total, false, true, None) | (By::Site, false, _, None) => Scope::Site,
            (By::Group, false, false, None | Some(Scope::Group)) => Scope::Group,
            (By::Asn, false, false, None | Some(Scope::System)) => Scope::System,
            (By::Pair, _, _, None) => Scope::Pair,
            (By::Site, true, _, None) => return refuse("--tap cannot narrow a site's row; use --by tap"),
            _ if by == By::Asn || self.asn.is_some() => {
                return refuse(
                    "autonomous systems are not counted by tap or site; leave out one or the other",
                );
            }
            _ => {
                return refuse(
                    "prefix groups are not counted by tap or site; leave out either the group or those, or ask the records",
                );
            }
        };
        Ok((by, scope))
    }
}

/// Reads a link's name: `A>B`, `A > B`, or `A → B` as the console shows it.
pub(crate) fn parse_link(text: &str) -> Result<String, &'static str> {
    let ends = text.split_once(['>', '\u{2192}']);
    let (up, down) = ends.ok_or("write two taps as 'A>B', in quotes for the shell")?;
    Ok(format!("{}>{}", up.trim(), down.trim()))
}

pub(crate) const BACKWARDS: &str = "--from must be earlier than --to";
pub(crate) const ONE_LINK: &str = "one link cannot be narrowed to a tap, a site or an autonomous system; leave out either the link or those";
