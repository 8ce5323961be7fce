//! Per-minute summaries, from which reports are answered without reading records.
//!
//! Every commit adds one small file to each minute that it has bookings for. A roll-up merges a
//! minute's files into one that names them, so a reader takes that one and whichever it does not name.

mod absence;
mod append;
mod bounded;
mod bursts;
mod cuts;
mod debts;
mod digest;
mod drops;
mod established;
mod extended;
mod file;
mod gaps;
mod health;
mod lasting;
mod late;
mod leaders;
mod leg_tables;
mod links;
mod minute_tables;
mod names;
mod nats;
mod paused_minutes;
mod pauses;
mod revisions;
mod round_trips;
mod route_counts;
mod routes;
mod rows;
mod sampled_share;
mod scope;
mod servers;
mod summariser;
mod table;
mod tallies;
mod version_1;
mod version_2;
mod victims;

use std::collections::BTreeMap;

use crosstap_timing::SignedMicros;

pub use absence::Absence;
pub use bounded::{BoundedTable, Weighed};
pub use bursts::Bursts;
pub use cuts::{Cuts, GroupOnLink};
pub use digest::{Digest, DigestBuilder};
pub use drops::{FeedDrops, MinuteDrops};
pub use established::{Established, Undecided};
pub use file::{commit_file, covers, summary_path};
pub(crate) use gaps::GapMinutes;
pub use health::{TapHealth, drops_file, health_file};
pub use links::{LinkStats, Segments, Stops};
pub use names::{NO_NAME, NameId, NameTable, RowKey};
pub use nats::{LegBalance, NatDoubt, NatFinder, NatLink, Unpaired};
use nats::{NatSums, NatTap, PairedSample};
pub(crate) use paused_minutes::PausedMinutes;
pub use pauses::{PausedShard, PausedSpell, Pauses};
pub use revisions::Revisions;
pub use round_trips::{Histogram, RoundTrips};
use route_counts::RouteCounts;
pub use route_counts::{
    CountTable, RouteCount, RouteKey, RoutePlace, RouteScope, Sight, WRITTEN_ROUTES, WayKey,
};
pub use rows::{Aggregate, Count, HealthSample, Mean, Merge, TrafficSums, Undetermined, Unsure, is_much};
pub use sampled_share::SampledShare;
use scope::SCOPES;
pub use scope::Scope;
pub use servers::{Measure, Server, Servers};
pub(crate) use summariser::Summariser;
pub use table::SummaryTable;
pub use victims::{PREFIX_BITS, Victim, Victims};

use crate::Problem;

/// Which tables to read from files.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// The scope whose table is read, or `None` for all. The small table of taps is always read.
    pub scope: Option<Scope>,
    /// Whether all scopes include the pairs, which are by far the most rows.
    pub pairs: bool,
    pub links: bool,
    /// Whether to read the servers and their prefixes.
    pub servers: bool,
    /// The memory for the servers. With under 10 MiB more are dropped, and their errors say so.
    pub server_bytes: u64,
    pub revisions: bool,
    pub cuts: bool,
    /// The table of routes that is read. With `None`, all are if `scope` is `None` too.
    pub routes: Option<RouteScope>,
}

impl Wanted {
    pub const ALL: Wanted = Wanted {
        scope: None,
        pairs: true,
        links: true,
        servers: true,
        server_bytes: u64::MAX,
        revisions: true,
        cuts: true,
        routes: None,
    };
}

/// Tables whose keys are numbered names.
#[derive(Default)]
pub struct Summary {
    pub names: NameTable,
    /// Each tap's site.
    pub sites: BTreeMap<NameId, NameId>,
    /// How far ahead the clocks were that were found to be wrong, and zero for those that the leader last found right.
    pub clock_corrections: BTreeMap<NameId, SignedMicros>,
    pub tables: SummaryTables,
    /// The files that it should hold and does not.
    pub problems: Vec<Problem>,
    /// An operator has given up some of its traffic, and nobody knows how much.
    pub is_abandoned: bool,
}

#[derive(Default)]
pub struct SummaryTables {
    aggregates: [SummaryTable<Aggregate>; SCOPES],
    systems: SummaryTable<Aggregate>,
    /// Histograms of round trips, with the keys of `aggregates`. Pairs are too many to have any.
    round_trips: [SummaryTable<RoundTrips>; SCOPES],
    pub victims: Victims,
    pub cuts: Cuts,
    pub routes: RouteCounts,
    /// Each tap's sum of [`crosstap_record::Passage::missed_bytes`].
    pub missed_bytes: SummaryTable<Count>,
    /// The links, by upstream and downstream tap.
    pub links: SummaryTable<LinkStats>,
    /// The leader's samples of each tap's feed.
    pub health: SummaryTable<Vec<HealthSample>>,
    /// When each tap was missing. The seconds mean something only within one minute.
    pub absences: SummaryTable<Absence>,
    pub servers: Servers,
    /// What each tap's agents lost. The counts mean something only within one minute.
    pub drops: SummaryTable<FeedDrops>,
    pub pauses: Pauses,
    nats: SummaryTable<NatSums>,
    /// By NAT and tap.
    nat_taps: SummaryTable<NatTap>,
    paired: PairedSample,
    suspects: NatFinder,
    /// They are no part of this summary's own sums.
    revisions: Revisions,
    /// Some of its traffic is from before version 5, which had no [`TrafficSums::unjudged_packets`].
    pub precedes_version_5: bool,
}

impl SummaryTables {
    pub fn aggregates(&self, scope: Scope) -> &SummaryTable<Aggregate> {
        match scope {
            Scope::System => &self.systems,
            _ => &self.aggregates[scope as usize],
        }
    }

    pub fn round_trips(&self, scope: Scope, key: RowKey) -> Option<&RoundTrips> {
        self.round_trips.get(scope as usize)?.get(key)
    }

    /// Whether no server and no prefix was dropped for lack of room.
    pub fn has_every_server(&self) -> bool {
        self.servers.is_whole() && self.victims.most_unlisted() == 0
    }

    #[inline]
    fn row(&mut self, scope: Scope, key: RowKey) -> &mut Aggregate {
        self.aggregates[scope as usize].row(key)
    }

    fn memory_bytes(&self) -> usize {
        self.aggregates.iter().map(SummaryTable::memory_bytes).sum::<usize>()
            + self.links.memory_bytes()
            + self.revisions.memory_bytes()
    }
}

impl Summary {
    /// Takes failed handshakes out of every row. Returns whether all rows could tell them apart.
    pub fn keep_established(&mut self) -> bool {
        let SummaryTables { aggregates, systems, servers, .. } = &mut self.tables;
        let rows =
            aggregates.iter_mut().chain([systems]).flat_map(|table| &mut table.rows).map(|(_, row)| row);
        let mut is_known = true;
        for row in rows.chain(servers.rows_mut().map(|(_, row)| row)) {
            row.keep_established();
            is_known &= !row.established.is_unknown;
        }
        is_known
    }

    pub fn merge(&mut self, other: &Summary) {
        let own = &self.names.translate(&other.names);
        self.sites.extend(other.sites.iter().map(|(&tap, &site)| (own(tap), own(site))));
        self.clock_corrections
            .extend(other.clock_corrections.iter().map(|(&tap, &duration)| (own(tap), duration)));
        for (table, other) in self.tables.aggregates.iter_mut().zip(&other.tables.aggregates) {
            table.merge(other, own);
        }
        for (table, other) in self.tables.round_trips.iter_mut().zip(&other.tables.round_trips) {
            table.merge(other, own);
        }
        self.tables.systems.merge(&other.tables.systems, std::convert::identity);
        self.tables.missed_bytes.merge(&other.tables.missed_bytes, own);
        self.tables.victims.merge(&other.tables.victims);
        self.tables.routes.merge(&other.tables.routes, own);
        self.tables.cuts.merge(&other.tables.cuts, own);
        self.problems.extend_from_slice(&other.problems);
        self.is_abandoned |= other.is_abandoned;
        self.tables.links.merge(&other.tables.links, own);
        self.tables.nats.merge(&other.tables.nats, own);
        self.tables.nat_taps.merge(&other.tables.nat_taps, own);
        self.tables.paired.merge(&other.tables.paired, own);
        self.tables.suspects.merge(&other.tables.suspects, own);
        self.tables.health.merge(&other.tables.health, own);
        self.tables.absences.merge(&other.tables.absences, own);
        self.tables.drops.merge(&other.tables.drops, own);
        self.tables.servers.merge(&other.tables.servers);
        self.tables.pauses.merge(&other.tables.pauses);
        self.tables.revisions.merge(&other.tables.revisions, |(first, second)| (own(first), own(second)));
        self.tables.precedes_version_5 |= other.tables.precedes_version_5;
    }
}
