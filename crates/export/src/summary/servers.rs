//! The sums of the servers that matter most, in bounded room.
//!
//! When the table is full, the servers that lead neither by a [`Measure`] nor by their mean RTT are dropped. The most
//! that any of them had is remembered, which bounds what a server's row can lack.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use crosstap_record::{Handshake, Traffic};
use serde::{Deserialize, Serialize};

use super::append::append;
use super::leaders::{bar, rank};
use super::{Aggregate, Established, Merge};

/// The most rows that a worker holds for a minute, and that a file has.
const WRITTEN_ROWS: usize = 1024;
/// The most that a reader holds between two files.
const MERGED_ROWS: usize = 16 * WRITTEN_ROWS;

/// What a server can lead by. The last two are what the rates are taken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Retransmissions,
    RttSum,
    FailedHandshakes,
    Packets,
    Connections,
}

/// A server's amount of each [`Measure`].
pub(super) type Amounts = [u64; 5];

/// Corrections are negative, and count by their size.
pub(super) fn amounts(aggregate: &Aggregate) -> Amounts {
    let traffic = |column| aggregate.traffic.signed_sum_at(column).unwrap_or_default().0;
    let failed = [Handshake::Refused, Handshake::Unanswered, Handshake::HalfOpen];
    [
        traffic(Traffic::RETRANSMISSIONS),
        aggregate.rtt_mean_us.sum.0,
        failed.iter().map(|&handshake| aggregate.handshakes[handshake as usize].0).fold(0, i64::wrapping_add),
        traffic(Traffic::PACKETS),
        aggregate.paths.iter().map(|count| count.0).fold(0, i64::wrapping_add),
    ]
    .map(i64::unsigned_abs)
}

/// An address, and whether it is IPv6, in a form that hashes and compares without a branch.
pub(super) type ServerKey = (u64, u64, bool);

#[inline(always)]
pub(super) fn key(address: IpAddr) -> ServerKey {
    match address {
        IpAddr::V4(address) => (0, address.to_bits().into(), false),
        IpAddr::V6(address) => ((address.to_bits() >> 64) as u64, address.to_bits() as u64, true),
    }
}

pub(super) fn address((high, low, is_v6): ServerKey) -> IpAddr {
    match is_v6 {
        false => Ipv4Addr::from_bits(low as u32).into(),
        true => Ipv6Addr::from_bits(u128::from(high) << 64 | u128::from(low)).into(),
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Servers {
    #[serde(skip)]
    indexes: foldhash::HashMap<ServerKey, u32>,
    rows: Vec<Server>,
    /// In place of [`MERGED_ROWS`].
    #[serde(skip)]
    merged_rows: Option<usize>,
    /// Summed over every time that rows were dropped: the most that one of them had.
    dropped: Amounts,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Server {
    pub address: IpAddr,
    pub aggregate: Aggregate,
    /// The part of [`Servers::dropped`] from the times at which this row was kept.
    survived: Amounts,
}

impl Server {
    pub fn amount(&self, measure: Measure) -> u64 {
        amounts(&self.aggregate)[measure as usize]
    }
}

impl Servers {
    pub fn rows(&self) -> &[Server] {
        &self.rows
    }

    /// The most that a server without a row can have.
    pub fn most_unlisted(&self, measure: Measure) -> u64 {
        self.dropped[measure as usize]
    }

    pub(super) fn is_whole(&self) -> bool {
        self.dropped == Amounts::default()
    }

    /// The most by which the server's amount can differ from the truth.
    pub fn error(&self, server: &Server, measure: Measure) -> u64 {
        self.dropped[measure as usize].saturating_sub(server.survived[measure as usize])
    }

    #[inline(always)]
    pub(super) fn row(&mut self, address: IpAddr) -> &mut Aggregate {
        let index = self.indexes.get(&key(address)).copied().unwrap_or_else(|| {
            self.limit(WRITTEN_ROWS - 1);
            self.append(address)
        });
        &mut self.rows[index as usize].aggregate
    }

    pub(super) fn rows_mut(&mut self) -> impl Iterator<Item = (IpAddr, &mut Aggregate)> {
        self.rows.iter_mut().map(|server| (server.address, &mut server.aggregate))
    }

    pub(super) fn has_room_for(&self, rows: usize) -> bool {
        self.rows.len() + rows <= WRITTEN_ROWS
    }

    /// What a worker's row must exceed to lead among `ranks`.
    pub(super) fn bar(ranks: Vec<u64>) -> u64 {
        bar(ranks, WRITTEN_ROWS / 8)
    }

    /// Notes that servers other than those with a row have lost up to `most`.
    pub(super) fn note_dropped(&mut self, most: &Amounts) {
        add(&mut self.dropped, most);
        self.rows.iter_mut().for_each(|server| add(&mut server.survived, most));
    }

    /// Makes merging drop rows sooner, but never while a file could have them all.
    pub(super) fn keep_within(&mut self, bytes: u64) {
        let rows = (bytes / size_of::<Server>() as u64).clamp(WRITTEN_ROWS as u64, MERGED_ROWS as u64);
        self.merged_rows = Some(rows as usize);
    }

    pub(super) fn merge(&mut self, other: &Servers) {
        let merged_rows = self.merged_rows.unwrap_or(MERGED_ROWS);
        add(&mut self.dropped, &other.dropped);
        // Growing in steps would hold the rows twice. Room that is never used takes no memory.
        if self.rows.len() > WRITTEN_ROWS {
            self.rows.reserve_exact(
                (merged_rows + other.rows.len().max(WRITTEN_ROWS)).saturating_sub(self.rows.len()),
            );
        }
        for server in &other.rows {
            let index = self
                .indexes
                .get(&key(server.address))
                .copied()
                .unwrap_or_else(|| self.append(server.address));
            let own = &mut self.rows[index as usize];
            own.aggregate.merge(&server.aggregate);
            add(&mut own.survived, &server.survived);
        }
        self.limit(merged_rows);
    }

    pub(super) fn encode(&self) -> postcard::Result<Vec<u8>> {
        if self.rows.len() > WRITTEN_ROWS {
            let (leads, dropped) = self.leaders(WRITTEN_ROWS);
            let rows = self.rows.iter().zip(leads).filter(|(_, leads)| *leads).map(|(row, _)| row.clone());
            let mut written = Servers { rows: rows.collect(), dropped: self.dropped, ..Servers::default() };
            written.note_dropped(&dropped);
            return written.encode();
        }
        let table = append(self, Vec::new())?;
        let rows = || self.rows.iter().map(|server| &server.aggregate);
        let table = rows().try_fold(table, |out, row| append(&row.established, out))?;
        let has_legs = rows().any(|row| row.legs.is_some());
        rows().filter(|_| has_legs).try_fold(table, |out, row| append(&row.legs, out))
    }

    /// A version 1 file has no bytes for this table. Since version 4, each row's [`Established`] follows it.
    /// Each one's legs follow those, if any has some.
    pub(super) fn add_encoded(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let (mut table, mut rest): (Servers, _) = postcard::take_from_bytes(bytes)?;
        for (_, row) in table.rows_mut() {
            (row.established, rest) = match rest {
                [] => (Established::unknown(), rest),
                _ => postcard::take_from_bytes(rest)?,
            };
        }
        let has_legs = !rest.is_empty();
        for (_, row) in table.rows_mut().filter(|_| has_legs) {
            (row.legs, rest) = postcard::take_from_bytes(rest)?;
        }
        self.merge(&table);
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<Server>() + self.indexes.capacity() * size_of::<(ServerKey, u32)>()
    }

    fn append(&mut self, address: IpAddr) -> u32 {
        let index = self.rows.len() as u32;
        // A row that is built on the stack and then copied stalls the processor.
        static BLANK: LazyLock<[Server; 1]> = LazyLock::new(|| {
            [Server { address: [0; 4].into(), aggregate: Aggregate::default(), survived: Amounts::default() }]
        });
        self.rows.extend_from_slice(&*BLANK);
        self.rows[index as usize].address = address;
        self.indexes.insert(key(address), index);
        index
    }

    /// Whether each row is among an eighth of `max_rows` by some measure, or by the mean RTT, which reports rank by.
    /// Also the most that one of the others has.
    fn leaders(&self, max_rows: usize) -> (Vec<bool>, Amounts) {
        let ranks = Vec::from_iter(self.rows.iter().map(|server| {
            let [a, b, c, d, e] = amounts(&server.aggregate);
            let mean_rtt = server.aggregate.rtt_mean_us.get().unwrap_or(0);
            [a, b, c, d, e, mean_rtt].map(|amount| rank(amount, key(server.address)))
        }));
        let bars: [u64; 6] =
            std::array::from_fn(|at| bar(ranks.iter().map(|ranks| ranks[at]).collect(), max_rows / 8));
        let leads =
            Vec::from_iter(ranks.iter().map(|own| own.iter().zip(&bars).any(|(rank, bar)| rank > bar)));
        let mut dropped = Amounts::default();
        for (server, _) in self.rows.iter().zip(&leads).filter(|(_, leads)| !**leads) {
            dropped.iter_mut().zip(amounts(&server.aggregate)).for_each(|(most, own)| *most = own.max(*most));
        }
        (leads, dropped)
    }

    /// If there are over `max_rows`, keeps only the leaders.
    fn limit(&mut self, max_rows: usize) {
        if self.rows.len() <= max_rows {
            return;
        }
        let (leads, dropped) = self.leaders(max_rows);
        let mut leads = leads.into_iter();
        self.rows.retain(|_| leads.next().expect("one for each row"));
        self.note_dropped(&dropped);
        self.indexes.clear();
        for (server, index) in self.rows.iter().zip(0..) {
            self.indexes.insert(key(server.address), index);
        }
    }
}

fn add(sums: &mut Amounts, terms: &Amounts) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.saturating_add(*term));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// A leader does this for each minute, in the memory that the budget reserves for the program.
    #[test]
    fn rolling_up_a_scan_takes_little_more_memory_than_the_rows_that_a_reader_holds() {
        let files = Vec::from_iter((0..16).chain(0..32).map(|commit| {
            let mut servers = Servers::default();
            for number in commit * WRITTEN_ROWS..(commit + 1) * WRITTEN_ROWS {
                let row = servers.row(Ipv4Addr::from_bits(number as u32).into());
                row.handshakes[Handshake::Unanswered as usize].add(1);
            }
            servers.encode().unwrap()
        }));
        for (files, room_bytes, most_mib) in
            [(&files[..16], u64::MAX, 15), (&files, u64::MAX, 15), (&files, 2 << 20, 5)]
        {
            let used = allocation_counter::measure(|| {
                let mut all = Servers::default();
                all.keep_within(room_bytes);
                files.iter().for_each(|file| all.add_encoded(file).unwrap());
                all.encode().unwrap();
            });
            assert!(used.bytes_max < most_mib << 20, "a roll-up took {} MiB", used.bytes_max >> 20);
        }
    }

    /// Server n fails every nth handshake, beside a scan of 30,000 addresses.
    #[test]
    fn beside_a_scan_the_worst_servers_are_exact_and_the_others_within_their_error() {
        let (mut all, mut truth) = (Servers::default(), BTreeMap::<IpAddr, u64>::new());
        for commit in 0..10 {
            let mut servers = Servers::default();
            for turn in commit * 3000 + 1..=(commit + 1) * 3000 {
                for number in (1..2000).filter(|number| turn % number == 0).chain([1_000_000 + turn]) {
                    let address = Ipv4Addr::from_bits(number).into();
                    servers.row(address).handshakes[Handshake::Unanswered as usize].add(1);
                    *truth.entry(address).or_default() += 1;
                }
                assert!(servers.rows.len() <= WRITTEN_ROWS);
            }
            all.add_encoded(&servers.encode().unwrap()).unwrap();
        }
        let mut rolled_up = Servers::default();
        rolled_up.add_encoded(&all.encode().unwrap()).unwrap();
        assert!(rolled_up.rows.len() <= WRITTEN_ROWS);
        let measure = Measure::FailedHandshakes;
        for server in &rolled_up.rows {
            let error = rolled_up.error(server, measure);
            assert!(truth[&server.address] - server.amount(measure) <= error, "{}", server.address);
        }
        for (address, &failed) in truth.iter().take(20) {
            let server = &rolled_up.rows[rolled_up.indexes[&key(*address)] as usize];
            assert_eq!(server.amount(measure), failed);
        }
    }
}
