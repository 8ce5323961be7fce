//! A node's serial number in a sink's directory, by which it tells that directory from an older copy of it.
//!
//! After it has published files, the node raises the number in the sink, and then notes it in its data directory. So
//! a sink with a lower number than the note is a copy from before then. A number that is missing on either side shows
//! nothing, since old files may be removed and disks replaced.

use bytes::Bytes;
use crosstap_export::layout::NODES;
use crosstap_timing::{Micros, SECOND};

use super::SinkFiles;
use crate::state::SinkId;

/// The files that are published within this time share a number.
pub const SHORTEST_INTERVAL: Micros = SECOND;

/// `note` is what the node's data directory holds, and is empty if that has none.
pub async fn is_older_copy(
    sink: &impl SinkFiles,
    id: SinkId,
    node: &str,
    note: &[u8],
) -> Result<bool, String> {
    Ok(sink.is_directory() && present_count(sink, id, node, note).await?.is_none())
}

/// Returns the next note, or `None` if the sink is an older copy. A node must never have two of these under way, since a
/// write that arrived late would lower the number.
pub async fn raise(
    sink: &impl SinkFiles,
    id: SinkId,
    node: &str,
    note: &[u8],
) -> Result<Option<Bytes>, String> {
    let Some(count) = present_count(sink, id, node, note).await? else { return Ok(None) };
    let text = Number { moves: id.moves(), count: count.saturating_add(1) }.text();
    sink.put(&path(node), text.clone()).await?;
    Ok(Some(text))
}

/// `None` if the sink is an older copy.
async fn present_count(
    sink: &impl SinkFiles,
    id: SinkId,
    node: &str,
    note: &[u8],
) -> Result<Option<u64>, String> {
    let noted = Number::parse(note).map_or(0, |number| number.count_in(id));
    let found = sink.get(&path(node)).await?.and_then(|text| Number::parse(&text));
    Ok(Some(found.map_or(noted, |number| number.count_in(id))).filter(|&count| count >= noted))
}

fn path(node: &str) -> String {
    format!("{NODES}/{node}.serial")
}

#[derive(Clone, Copy)]
struct Number {
    /// How often the sink had been moved. A move is the operator's word for whatever lies at the new address.
    moves: u64,
    count: u64,
}

impl Number {
    fn parse(text: &[u8]) -> Option<Number> {
        let (moves, count) = str::from_utf8(text).ok()?.strip_suffix('\n')?.split_once(' ')?;
        Some(Number { moves: moves.parse().ok()?, count: count.parse().ok()? })
    }

    fn text(self) -> Bytes {
        format!("{} {}\n", self.moves, self.count).into()
    }

    fn count_in(self, sink: SinkId) -> u64 {
        if self.moves == sink.moves() { self.count } else { 0 }
    }
}
