//! The table's definition, derived from the record's columns. `journal/shipping.md` compares other layouts.

use crosstap_export::columns::{COLUMNS, ColumnKind, RecordColumn};

use super::Place;
use super::ttl::TtlRules;

/// 4 or 6. Addresses are stored as IPv6, so only this tells IPv4 from a mapped address in an IPv6 packet.
pub const IP_VERSION: (&str, &str) = ("ip_version", "UInt8");
/// Identifies the insert that brought the row.
pub const BATCH: (&str, &str) = ("batch", "UInt64");
/// The id of the row's sink, whose late gaps mark it. Rows of releases up to 0.9.0 have 0, and get the marks of every sink.
pub const SINK: (&str, &str) = ("sink", "UInt64");
/// The [codes](crate::pseudonyms::Form::code) of the client's and the server's address. A pseudonym can look like another
/// host's real address, and only these tell a search which it is. Rows of releases up to 0.9.0 have 0.
pub const FORMS: [(&str, &str); 2] = [("client_form", "UInt8"), ("server_form", "UInt8")];
/// A row's partition. All rows of a block have the same.
pub const DAY: &str = "toDate(last_seen)";
/// The projection that lists each day's blocks.
pub const BLOCKS: &str = "by_batch";
/// Says whether the table holds real addresses, or which pseudonyms. It is a constant, and takes no room. Unlike a
/// comment, a column can be added on the condition that nobody else has.
pub const ADDRESSES: &str = "addresses";
/// Finds a NAT's other leg. A subscriber's look-up asks it for many numbers at once, so it must seldom err.
const BY_ISN: &str = "by_isn client_isn TYPE bloom_filter(0.001) GRANULARITY 1";
/// The table's setting for how many inserts' tokens it remembers.
pub const TOKEN_WINDOW: (&str, u32) = ("non_replicated_deduplication_window", 10_000);

/// The column's type as it travels. A list cannot be null, so a null pair of taps is an empty list.
pub fn sent_type(column: &RecordColumn) -> String {
    let plain = match column.kind {
        ColumnKind::Address => "IPv6",
        ColumnKind::Flag => "Bool",
        ColumnKind::Number => "Int64",
        ColumnKind::Time => "DateTime64(6, 'UTC')",
        ColumnKind::Word(_) => "String",
        ColumnKind::List(_) => return "Array(String)".into(),
    };
    if column.is_nullable { format!("Nullable({plain})") } else { plain.into() }
}

fn stored_type(column: &RecordColumn) -> String {
    match column.kind {
        ColumnKind::Word(_) => format!("LowCardinality({})", sent_type(column)),
        ColumnKind::List(_) => "Array(LowCardinality(String))".into(),
        _ => sent_type(column),
    }
}

/// Each column's name and definition.
fn definitions(addresses: &str) -> impl Iterator<Item = (&'static str, String)> {
    let of_record = COLUMNS.iter().map(|column| (column.name.as_str(), stored_type(column)));
    let own = [IP_VERSION, BATCH, SINK, FORMS[0], FORMS[1]];
    let all = of_record.chain(own.map(|(name, kind)| (name, kind.to_owned())));
    all.map(|(name, kind)| (name, format!("{name} {kind} CODEC(ZSTD(1))")))
        .chain([(ADDRESSES, format!("{ADDRESSES} String ALIAS '{addresses}'"))])
}

/// Rows are sorted by client, and a projection lists where each server's rows are. Those are scattered, so that each
/// costs a granule and a compressed block of every column, which are therefore small.
///
/// A look-up reads all columns of each part that has a match, and a wide part has files for each column. So parts stay
/// compact, in one file, until merges have made them few. Wide ones are smaller, and faster to scan.
///
/// The server syncs an insert before it answers, because the cursor then moves on for good.
pub fn create_table(table: &str, addresses: &str, place: Place, rules: &TtlRules) -> String {
    let columns = definitions(addresses).map(|(_, definition)| definition).chain(place.column());
    let columns = String::from_iter(columns.map(|definition| format!("    {definition},\n")));
    let ((window, tokens), blocks, ttl) = (TOKEN_WINDOW, blocks_projection(), rules.clause());
    format!(
        "CREATE TABLE IF NOT EXISTS {table} (
{columns}    INDEX {BY_ISN},
    PROJECTION by_server (SELECT _part_offset ORDER BY server_ip),
    PROJECTION {blocks}
) ENGINE = MergeTree PARTITION BY {DAY} ORDER BY (client_ip, last_seen){ttl}
SETTINGS index_granularity = 1024, min_compress_block_size = 16384, min_rows_for_wide_part = 32000000,
    ttl_only_drop_parts = 1, materialize_ttl_recalculate_only = 1, {window} = {tokens},
    fsync_after_insert = 1, fsync_part_directory = 1, min_rows_to_fsync_after_merge = 1"
    )
}

/// For a table of an earlier release. The server fills it in the background, and meanwhile answers from the rows.
pub fn add_blocks_projection(table: &str) -> String {
    format!(
        "ALTER TABLE {table} ADD PROJECTION IF NOT EXISTS {}, MATERIALIZE PROJECTION {BLOCKS}",
        blocks_projection()
    )
}

fn blocks_projection() -> String {
    format!("{BLOCKS} (SELECT {DAY}, {0}, count() GROUP BY {DAY}, {0})", BATCH.0)
}

/// Brings a table of an earlier release up to date. `None` if it lacks nothing.
pub fn add_columns(table: &str, present: &[String], addresses: &str) -> Option<String> {
    let lacked = definitions(addresses).filter(|(name, _)| !present.iter().any(|own| own == name));
    let mut additions: Vec<_> =
        lacked.map(|(_, definition)| format!("ADD COLUMN IF NOT EXISTS {definition}")).collect();
    // The rows so far are no legs, so they need not be indexed.
    additions.extend(
        (!present.iter().any(|own| own == "leg")).then(|| format!("ADD INDEX IF NOT EXISTS {BY_ISN}")),
    );
    (!additions.is_empty()).then(|| format!("ALTER TABLE {table} {}", additions.join(", ")))
}
