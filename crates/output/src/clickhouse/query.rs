//! The SQL that finds rows. Addresses, numbers and words are printed from their types, and free text as hexadecimal
//! digits, so nothing that a user types can become SQL.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;

use crosstap_export::columns::COLUMNS;
use crosstap_export::late_gaps::LateGaps;
use crosstap_record::Handshake;
use crosstap_report::{RecordFilter, TimeRange};
use crosstap_sink::{Block, WalkOrder};
use crosstap_timing::CaptureTime;
use ipnet::IpNet;

use super::definition::Definition;
use super::replicas::SERVER_ID;
use super::schema::{BATCH, DAY, IP_VERSION, SINK, sent_type};
use crate::pseudonyms::Form;
use crate::{Pseudonyms, as_ipv6};

/// A row's place in the whole table.
const ROW_NUMBER: &str = "_part_starting_offset + _part_offset";

/// Gives the server's id, whether the table has any row of the block, whether its rules delete the block's last row, and
/// whether they may.
pub fn block_state(table: &str, definition: &Definition, block: &Block) -> String {
    let others = definition.other_columns();
    format!(
        "SELECT {SERVER_ID}, toBool(found > 0), toBool({}), toBool({}) FROM (SELECT found, {} AS last_seen FROM \
         (SELECT count() AS found FROM {table} WHERE {} AND {} = {}))",
        definition.ttl.surely_expired(&others),
        definition.ttl.maybe_expired(&others),
        second(block.last),
        in_day_of(block),
        BATCH.0,
        block.id
    )
}

/// Gives the id and the number of rows of each block in the day of this one.
pub fn blocks_of_day(table: &str, block: &Block) -> String {
    format!("SELECT {0}, count() FROM {table} WHERE {1} GROUP BY {0}", BATCH.0, in_day_of(block))
}

/// The same for these days, counted from the Unix epoch. There must be some.
pub fn blocks_of_days(table: &str, days: &[u64]) -> String {
    let days = Vec::from_iter(days.iter().map(|&day| date(day))).join(", ");
    format!("SELECT {0}, count() FROM {table} WHERE {DAY} IN ({days}) GROUP BY {0}", BATCH.0)
}

/// Gives each day's number, its numbers of blocks and rows, and the exclusive or of their ids.
pub fn tallies(table: &str, days: RangeInclusive<u64>) -> String {
    let [first, last] = [days.start(), days.end()].map(|&day| date(day));
    format!(
        "SELECT toUInt64(toUInt16(day)), count(), sum(rows), groupBitXor({0}) FROM \
         (SELECT {DAY} AS day, {0}, count() AS rows FROM {table} \
         WHERE {DAY} BETWEEN {first} AND {last} GROUP BY day, {0}) GROUP BY day",
        BATCH.0
    )
}

/// Gives each of the `seconds`, whether the table's rules delete every row that was last seen then, whether they may
/// delete one, and the present second.
pub fn expiry(definition: &Definition, seconds: &[u64]) -> String {
    format!(
        "SELECT second, toBool({}), toBool({}), toUInt64(now()) FROM (SELECT toUInt64(arrayJoin({seconds:?})) AS second, \
         fromUnixTimestamp64Micro(toInt64(second) * 1000000, 'UTC') AS last_seen)",
        definition.ttl.surely_expired(&definition.other_columns()),
        definition.ttl.maybe_expired(&definition.other_columns())
    )
}

/// Gives whether the table's rules may have deleted a row that was last seen then.
pub fn may_have_expired(definition: &Definition, last_seen: CaptureTime) -> String {
    let condition = definition.ttl.maybe_expired(&definition.other_columns());
    format!("SELECT toBool({condition}) FROM (SELECT {} AS last_seen)", time(last_seen))
}

/// Gives the ids of these `blocks` of one day, each with the second at which the table's rules delete the last of its rows. It
/// may give others too, of which it has seen only some rows.
pub fn lifetimes(table: &str, definition: &Definition, blocks: &[&Block]) -> String {
    let first = blocks.iter().map(|block| block.first).min().unwrap_or(0);
    let end = blocks.iter().map(|block| block.last + 1).max().unwrap_or(0);
    let own = if let [block] = blocks { format!("{} = {}", BATCH.0, block.id) } else { "true".into() };
    format!(
        "SELECT {0}, toUInt64(max({1})) FROM {table} WHERE last_seen >= {2} AND last_seen < {3} AND {own} GROUP BY {0}",
        BATCH.0,
        definition.ttl.deletion_time(),
        second(first),
        second(end)
    )
}

/// Counts the parts that a user has detached, unless they are of another day than the block's. It takes the table's database
/// and name.
pub fn detached_parts(block: &Block) -> String {
    format!(
        "SELECT count() FROM system.detached_parts WHERE database = ? AND table = ? AND reason = '' \
         AND (length(partition_id) != 8 OR partition_id = toString(toYYYYMMDD(toDate({}))))",
        second(block.last)
    )
}

fn in_day_of(block: &Block) -> String {
    format!("{DAY} = toDate({})", second(block.last))
}

fn date(day: u64) -> String {
    format!("toDate(0) + {}", u16::try_from(day).unwrap_or(u16::MAX))
}

fn second(second: u64) -> String {
    time(CaptureTime::from_secs(second))
}

/// Gives whether the table has any row, and any that this tap saw.
pub fn has_tap(table: &str, tap: &str) -> String {
    let any =
        |condition: &str| format!("(SELECT count() FROM (SELECT 1 FROM {table} WHERE {condition} LIMIT 1))");
    let saw = format!("has(c2s_taps, {0}) OR has(s2c_taps, {0})", text(tap));
    format!("SELECT assumeNotNull({})::Bool, assumeNotNull({})::Bool", any("true"), any(&saw))
}

/// What a search of one table needs to know of it.
#[derive(Clone, Copy)]
pub struct Searched<'a> {
    pub table: &'a str,
    /// Its columns, if they are known. A table lacks the newest until a shipper of this release has reached it.
    pub columns: Option<&'a [String]>,
    /// With these, filters have real addresses.
    pub pseudonyms: Option<&'a Pseudonyms>,
}

/// Gives the numbers of the rows whose server may be the filter's narrowest address, from the projection alone. It
/// leaves out the parts of the table that lie outside the time range.
pub fn server_rows(searched: Searched, filter: &RecordFilter) -> Option<String> {
    let prefix = wanted_ends(filter).first()?.0;
    let forms = BTreeSet::from_iter(Form::all().map(|form| searched.shipped(prefix, form)));
    let servers = Vec::from_iter(forms.into_iter().map(|prefix| within("server", prefix)));
    let time = other_conditions(
        &RecordFilter { time: filter.time, active: filter.active, ..Default::default() },
        &LateGaps::default(),
    );
    let (table, server) = (searched.table, servers.join(" OR "));
    Some(format!("SELECT {ROW_NUMBER} FROM {table} WHERE ({server}) AND indexHint({})", all(time)))
}

/// Gives the rows that [`RecordFilter::passes`], each as its sink, its IP version and the record's columns.
///
/// Without the query for its [`server_rows`], ClickHouse steps through every granule to find those.
pub fn select(
    searched: Searched,
    (filter, late): (&RecordFilter, &LateGaps),
    server_rows: Option<&str>,
    order: Option<WalkOrder>,
    limit: Option<usize>,
) -> String {
    let sink = if searched.has(SINK.0) { SINK.0 } else { "0::UInt64" };
    let columns = COLUMNS.iter().fold(format!("{sink}, {}", IP_VERSION.0), |list, column| {
        match searched.has(&column.name) {
            true => format!("{list}, {}", column.name),
            false => format!("{list}, NULL::{} AS {}", sent_type(column), column.name),
        }
    });
    let mut sql =
        format!("SELECT {columns} FROM {} WHERE {}", searched.table, all(other_conditions(filter, late)));
    if names_an_address(filter) {
        // With an OR between the two ends, ClickHouse could use neither's index.
        let [as_client, as_server] =
            [["client", "server"], ["server", "client"]].map(|roles| searched.ends(filter, roles));
        let is_listed = all(Vec::from_iter(server_rows.map(|rows| format!("{ROW_NUMBER} IN ({rows})"))));
        sql = format!(
            "SELECT * FROM ({sql} AND {as_client} \
             UNION ALL {sql} AND {as_server} AND {is_listed} AND NOT ({as_client}))"
        );
    }
    sql.extend(order.map(|order| match order {
        WalkOrder::OldestFirst => " ORDER BY last_seen",
        WalkOrder::NewestFirst => " ORDER BY last_seen DESC",
    }));
    sql.extend(limit.map(|limit| format!(" LIMIT {limit}")));
    sql
}

pub fn names_an_address(filter: &RecordFilter) -> bool {
    !wanted_ends(filter).is_empty()
}

/// The filter's addresses, each with any port, narrowest first.
fn wanted_ends(filter: &RecordFilter) -> Vec<(IpNet, Option<u16>)> {
    let endpoints =
        filter.endpoints.iter().map(|end| (IpNet::from(end.ip().to_canonical()), Some(end.port())));
    let mut ends = Vec::from_iter(endpoints.chain(filter.addresses.iter().map(|&prefix| (prefix, None))));
    ends.sort_by_key(|(prefix, _)| prefix.max_prefix_len() - prefix.prefix_len());
    ends
}

impl Searched<'_> {
    /// The narrowest address holds the end in the first role, and any other the end in the second.
    fn ends(self, filter: &RecordFilter, roles: [&str; 2]) -> String {
        let mut conditions = Vec::new();
        for ((prefix, port), role) in wanted_ends(filter).into_iter().zip(roles) {
            let mut codes = BTreeMap::<_, Vec<_>>::new();
            Form::all()
                .for_each(|form| codes.entry(self.shipped(prefix, form)).or_default().push(form.code()));
            let case = |(&shipped, own): (&IpNet, &Vec<u8>)| match codes.len() {
                1 => holds(role, shipped),
                _ => format!("{} AND {} IN {own:?}", holds(role, shipped), self.form_code(role)),
            };
            conditions.push(format!("({})", Vec::from_iter(codes.iter().map(case)).join(" OR ")));
            conditions.extend(port.map(|port| format!("{role}_port = {port}")));
        }
        all(conditions)
    }

    fn has(self, column: &str) -> bool {
        self.columns.is_none_or(|present| present.iter().any(|own| own == column))
    }

    /// Gives how the address in this role was hidden. Release 0.9.0 went by the record's leg.
    fn form_code(self, role: &str) -> String {
        let [forced, beyond, plain] = [Form::FORCED, Form::BEYOND, Form::PLAIN].map(Form::code);
        let by_leg = match self.has("leg") {
            true => format!(
                "multiIf(coalesce(nat_end, '') = '{role}', {forced}, coalesce(leg, '') = 'inside', {beyond}, {plain})"
            ),
            false => plain.to_string(),
        };
        let column = format!("{role}_form");
        if self.has(&column) { format!("if({column} > 0, {column}, {by_leg})") } else { by_leg }
    }

    /// What the table has for the addresses in a prefix.
    fn shipped(self, prefix: IpNet, form: Form) -> IpNet {
        self.pseudonyms.map_or(prefix, |pseudonyms| pseudonyms.translate(prefix, form))
    }
}

fn holds(role: &str, prefix: IpNet) -> String {
    // IPv4 is stored within IPv6, but no IPv6 prefix is to find it.
    let all_of_ipv4 = IpNet::V4(Default::default());
    let covers_ipv4 = prefix.contains(&IpAddr::V6(as_ipv6(all_of_ipv4.network())));
    let not_ipv4 = covers_ipv4.then(|| format!("NOT ({})", within(role, all_of_ipv4)));
    all([within(role, prefix)].into_iter().chain(not_ipv4).collect())
}

fn within(role: &str, prefix: IpNet) -> String {
    format!("{role}_ip BETWEEN {} AND {}", address(prefix.network()), address(prefix.broadcast()))
}

/// Rows that a `late` gap may mark pass the filters on marks.
fn other_conditions(filter: &RecordFilter, late: &LateGaps) -> Vec<String> {
    // Every field is named, so that a new filter does not compile until it is translated.
    let RecordFilter {
        addresses: _,
        endpoints: _,
        port,
        tap,
        c2s_tap,
        s2c_tap,
        time: TimeRange { from, to },
        active,
        handshake,
        established,
        path,
        link,
        retransmitted,
        partial,
        partial_scope,
        client_isns,
        began_before,
        only_legs,
    } = filter;
    let either =
        |condition: &dyn Fn(&str) -> String| format!("({} OR {})", condition("c2s"), condition("s2c"));
    let saw = |side: &str, tap: &str| format!("has({side}_taps, {})", text(tap));
    let lost_on = |side: &str, link: &str| {
        format!(
            "({side}_lost_between_taps != 0 AND arrayStringConcat({side}_lost_between, '>') = {})",
            text(link)
        )
    };
    let marked =
        late.0.iter().map(|gap| gap.last_seen.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let or_marked = |condition: String| match &marked {
        Some(seen) => {
            format!("({condition} OR last_seen BETWEEN {} AND {})", time(seen.start), time(seen.end))
        }
        None => condition,
    };
    let failed = Handshake::ALL.iter().filter(|&&kind| kind.is_pending() || kind == Handshake::Refused);
    let conditions = [
        port.map(|port| format!("(client_port = {port} OR server_port = {port})")),
        tap.as_ref().map(|tap| either(&|side| saw(side, tap))),
        c2s_tap.as_ref().map(|tap| saw("c2s", tap)),
        s2c_tap.as_ref().map(|tap| saw("s2c", tap)),
        from.map(|from| format!("last_seen >= {}", time(from))),
        to.map(|to| format!("{} < {}", if *active { "first_seen" } else { "last_seen" }, time(to))),
        handshake.map(|handshake| format!("handshake = '{}'", handshake.as_str())),
        established.then(|| all(failed.map(|kind| format!("handshake != '{}'", kind.as_str())).collect())),
        // The later pieces of a failed handshake are `midstream`. See `Record::is_attempt`.
        established.then(|| {
            let has_only_retries = either(&|side| {
                format!("({side}_retransmissions IS NOT NULL AND {side}_lost_before_tap IS NULL)")
            });
            format!("NOT (handshake = 'midstream' AND {has_only_retries})")
        }),
        (!client_isns.is_empty()).then(|| format!("client_isn IN {client_isns:?}")),
        began_before.map(|end| format!("(first_seen < {0} OR resumed_from < {0})", time(end))),
        only_legs.then(|| "leg IS NOT NULL".into()),
        path.map(|path| format!("path = '{}'", path.as_str())),
        link.as_ref().map(|link| either(&|side| lost_on(side, link))),
        retransmitted.then(|| either(&|side| format!("{side}_retransmissions > 0"))),
        partial.then(|| "partial".to_owned()).map(or_marked),
        partial_scope.map(|scope| format!("partial_scope = '{}'", scope.as_str())).map(or_marked),
    ];
    conditions.into_iter().flatten().collect()
}

fn all(conditions: Vec<String>) -> String {
    if conditions.is_empty() { "true".into() } else { conditions.join(" AND ") }
}

fn address(address: IpAddr) -> String {
    format!("toIPv6('{}')", as_ipv6(address))
}

fn time(time: CaptureTime) -> String {
    format!(
        "fromUnixTimestamp64Micro(toInt64({}), 'UTC')",
        i64::try_from(time.as_micros()).unwrap_or(i64::MAX)
    )
}

fn text(text: &str) -> String {
    format!("unhex('{}')", hex::encode(text))
}
