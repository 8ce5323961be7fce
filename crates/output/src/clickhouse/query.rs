//! The SQL that finds rows. Addresses, numbers and words are printed from their types, and free text as hexadecimal
//! digits, so nothing that a user types can become SQL.

use std::net::IpAddr;

use crosstap_export::columns::COLUMNS;
use crosstap_record::Handshake;
use crosstap_report::{RecordFilter, TimeRange};
use crosstap_sink::WalkOrder;
use crosstap_timing::CaptureTime;
use ipnet::IpNet;

use super::block::BlockId;
use super::definition::Definition;
use super::schema::{BATCH, IP_VERSION};
use crate::as_ipv6;

/// A row's place in the whole table.
const ROW_NUMBER: &str = "_part_starting_offset + _part_offset";

/// Gives whether the table has the block's witness, whether its rules delete that, and whether they may.
pub fn block_state(table: &str, definition: &Definition, BlockId { batch, witness, .. }: &BlockId) -> String {
    let (client, last_seen) = (address(witness.client), time(witness.last_seen));
    let others = other_columns(definition);
    format!(
        "SELECT toBool(found > 0), toBool({}), toBool({}) FROM (SELECT found, {last_seen} AS last_seen FROM \
         (SELECT count() AS found FROM {table} WHERE client_ip = {client} AND last_seen = {last_seen} AND {} = {batch}))",
        definition.ttl.surely_expired(&others),
        definition.ttl.maybe_expired(&others),
        BATCH.0
    )
}

/// Gives whether the table's rules may have deleted a row that was last seen then.
pub fn may_have_expired(definition: &Definition, last_seen: CaptureTime) -> String {
    let condition = definition.ttl.maybe_expired(&other_columns(definition));
    format!("SELECT toBool({condition}) FROM (SELECT {} AS last_seen)", time(last_seen))
}

fn other_columns(definition: &Definition) -> Vec<&str> {
    definition.columns.iter().map(String::as_str).filter(|&name| name != "last_seen").collect()
}

/// Gives a row if the table has any of the block's. It reads much more than [`block_state`].
pub fn any_row_of(table: &str, BlockId { batch, witness, earliest }: &BlockId) -> String {
    let (earliest, latest) = (time(*earliest), time(witness.last_seen));
    format!(
        "SELECT true FROM {table} WHERE last_seen BETWEEN {earliest} AND {latest} AND {} = {batch} LIMIT 1",
        BATCH.0
    )
}

/// Gives the batches of those of the blocks whose witnesses the table has. There must be some blocks.
pub fn witnessed(table: &str, blocks: &[&BlockId]) -> String {
    let keys = blocks.iter().map(|BlockId { witness, .. }| {
        format!("(client_ip = {} AND last_seen = {})", address(witness.client), time(witness.last_seen))
    });
    format!("SELECT DISTINCT {} FROM {table} WHERE {}", BATCH.0, Vec::from_iter(keys).join(" OR "))
}

/// Gives the `last_seen` of the newest row before `end`, or 0.
pub fn newest_before(table: &str, end: CaptureTime) -> String {
    format!("SELECT toUnixTimestamp64Micro(max(last_seen)) FROM {table} WHERE last_seen < {}", time(end))
}

/// Gives the numbers of the rows whose server is the filter's narrowest address, from the projection alone. It leaves
/// out the parts of the table that lie outside the time range.
pub fn server_rows(table: &str, filter: &RecordFilter) -> Option<String> {
    let server = within("server", wanted_ends(filter).first()?.0);
    let time =
        other_conditions(&RecordFilter { time: filter.time, active: filter.active, ..Default::default() });
    Some(format!("SELECT {ROW_NUMBER} FROM {table} WHERE {server} AND indexHint({})", all(time)))
}

/// Gives the rows that [`RecordFilter::passes`], each as its IP version and the record's columns.
///
/// Without the query for its [`server_rows`], ClickHouse steps through every granule to find those.
pub fn select(
    table: &str,
    filter: &RecordFilter,
    server_rows: Option<&str>,
    order: Option<WalkOrder>,
    limit: Option<usize>,
) -> String {
    let columns = COLUMNS.iter().fold(IP_VERSION.0.to_owned(), |list, column| list + ", " + &column.name);
    let mut sql = format!("SELECT {columns} FROM {table} WHERE {}", all(other_conditions(filter)));
    if names_an_address(filter) {
        // With an OR between the two ends, ClickHouse could use neither's index.
        let (as_client, as_server) = (ends(filter, ["client", "server"]), ends(filter, ["server", "client"]));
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

/// The narrowest address holds the end in the first role, and any other the end in the second.
fn ends(filter: &RecordFilter, roles: [&str; 2]) -> String {
    let mut conditions = Vec::new();
    for ((prefix, port), role) in wanted_ends(filter).into_iter().zip(roles) {
        conditions.push(within(role, prefix));
        // IPv4 is stored within IPv6, but no IPv6 prefix is to find it.
        let all_of_ipv4 = IpNet::V4(Default::default());
        if prefix.contains(&IpAddr::V6(as_ipv6(all_of_ipv4.network()))) {
            conditions.push(format!("NOT ({})", within(role, all_of_ipv4)));
        }
        conditions.extend(port.map(|port| format!("{role}_port = {port}")));
    }
    all(conditions)
}

fn within(role: &str, prefix: IpNet) -> String {
    format!("{role}_ip BETWEEN {} AND {}", address(prefix.network()), address(prefix.broadcast()))
}

fn other_conditions(filter: &RecordFilter) -> Vec<String> {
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
        path.map(|path| format!("path = '{}'", path.as_str())),
        link.as_ref().map(|link| either(&|side| lost_on(side, link))),
        retransmitted.then(|| either(&|side| format!("{side}_retransmissions > 0"))),
        partial.then(|| "partial".to_owned()),
        partial_scope.map(|scope| format!("partial_scope = '{}'", scope.as_str())),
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
