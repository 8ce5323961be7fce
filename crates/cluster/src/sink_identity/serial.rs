//! How a node tells its sink from an older copy of it.
//!
//! It keeps a [`SerialNote`] in its data directory, which gets each file's path before that file counts as published. Soon
//! after, the node raises its serial number in the sink, and notes that in place of the paths, since files may be collected or
//! expire. The number is in the name of the file `nodes/NAME.MOVES-COUNT.serial`. The highest counts, so a write that
//! arrives late does no harm. A bucket may keep a marker of each deleted name, so there the file stays and its content has
//! the later numbers. For the files of nodes that are off, a node goes by the cluster's [`LastFiles`].

use std::collections::BTreeMap;

use crosstap_export::layout::NODES;
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{Micros, SECOND};
use futures::future::try_join_all;

use super::SinkFiles;
use crate::state::{LastFiles, SinkId};

/// So many of the latest files stand for all that were published since the number was raised.
const NOTED_FILES: usize = 16;

/// What a sink is to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SinkAge {
    /// It has all that the node knows to have published.
    Current,
    /// It is a copy from before the node last published.
    Older,
    /// It lacks the node's latest files. It is a copy, unless they have been collected.
    LacksFiles,
    /// It lacks the number, or the note is damaged.
    Unproven,
}

impl SinkAge {
    /// Whether the node keeps the others from beginning to publish there.
    pub fn shows_loss(self) -> bool {
        matches!(self, SinkAge::Older | SinkAge::LacksFiles)
    }
}

/// What a node knows that its sink has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SerialNote {
    number: Number,
    /// The files that it has published since.
    later_files: Vec<String>,
}

impl SerialNote {
    pub fn parse(text: &[u8]) -> Option<SerialNote> {
        let mut lines = str::from_utf8(text).ok()?.strip_suffix('\n')?.lines();
        Some(SerialNote {
            number: Number::parse(lines.next()?, ' ')?,
            later_files: lines.map(String::from).collect(),
        })
    }

    pub fn text(&self) -> String {
        let first = format!("{} {}\n", self.number.moves, self.number.count);
        self.later_files.iter().fold(first, |text, path| text + path + "\n")
    }

    pub fn add_file(&mut self, id: SinkId, path: &str) {
        if self.turn_to(id) {
            self.later_files.push(path.into());
            self.later_files.drain(..self.later_files.len().saturating_sub(NOTED_FILES));
        }
    }

    /// Takes the `count` that [`raise`] has returned for this note as it was `before`.
    pub fn set_count(&mut self, id: SinkId, count: u64, before: &SerialNote) {
        if self.turn_to(id) {
            self.number.count = count;
            self.later_files.retain(|path| !before.later_files.contains(path));
        }
    }

    /// Starts afresh after a move. False for a sink that has been left.
    fn turn_to(&mut self, id: SinkId) -> bool {
        if self.number.moves < id.moves() {
            *self = SerialNote { number: Number { moves: id.moves(), count: 0 }, later_files: Vec::new() };
        }
        self.number.moves == id.moves()
    }
}

/// The files that are published within this time share a number. Requests to a bucket cost money.
pub fn shortest_interval(sink: &impl SinkFiles) -> Micros {
    if sink.is_directory() { SECOND } else { 10 * SECOND }
}

/// The nodes whose last record file the sink lacks. It may have been collected, which only their own notes can show.
pub async fn missed_publishers(sink: &impl SinkFiles, last: &LastFiles) -> Result<Vec<NodeId>, String> {
    let (nodes, looks): (Vec<_>, Vec<_>) =
        last.latest().map(|(node, path)| (node, sink.accounts_for(path))).unzip();
    let found = nodes.into_iter().zip(try_join_all(looks).await?);
    let missed = Vec::from_iter(found.filter_map(|(node, is_there)| (!is_there).then_some(node)));
    // A loader or a rule by age may have deleted them all.
    Ok(if missed.is_empty() || sink.has_records().await? { missed } else { Vec::new() })
}

pub async fn judge(
    sink: &impl SinkFiles,
    id: SinkId,
    node: &str,
    note: &SerialNote,
) -> Result<SinkAge, String> {
    let noted = note.number.count_in(id);
    if note.number.moves != id.moves() || (noted == 0 && note.later_files.is_empty()) {
        return Ok(SinkAge::Current);
    }
    match find(sink, id, node).await?.0 {
        Some(count) if count < noted => return Ok(SinkAge::Older),
        // The node's disk is the older one.
        Some(count) if count - noted > 1 => return Ok(SinkAge::Current),
        None if noted > 0 => return Ok(SinkAge::Unproven),
        _ => {}
    }
    for path in &note.later_files {
        if !sink.accounts_for(path).await? {
            return Ok(SinkAge::LacksFiles);
        }
    }
    Ok(SinkAge::Current)
}

/// Raises the number in a sink that has passed the node's check. Returns the new count, or `None` if the sink has been
/// rolled back since.
///
/// A write that failed may yet arrive, and must not replace a higher number. `is_settled` says that this process's last two
/// raises succeeded, so that no such write has the name of the newest file.
pub async fn raise(
    sink: &impl SinkFiles,
    id: SinkId,
    node: &str,
    note: &SerialNote,
    is_settled: bool,
) -> Result<Option<u64>, String> {
    let (noted, (found, paths)) = (note.number.count_in(id), find(sink, id, node).await?);
    let count = found.unwrap_or(noted);
    if count < noted {
        return Ok(None);
    }
    let count = count.saturating_add(1);
    let named = |count| format!("{NODES}/{node}.{}-{count}.serial", id.moves());
    let newest = paths.keys().next_back().filter(|&&count| count > 0 && is_settled && !sink.is_directory());
    let (new, content) = match newest {
        Some(&first) => (named(first), format!("{} {count}\n", id.moves())),
        None => (named(count), String::new()),
    };
    sink.put(&new, content.into()).await?;
    for path in paths.values().flatten().filter(|&path| *path != new) {
        // The next raise tries again.
        if sink.delete(path).await.is_err() {
            break;
        }
    }
    Ok(Some(count))
}

/// A node's files, by the count in their names. That is 0 for those from before a move.
type SerialFiles = BTreeMap<u64, Vec<String>>;

/// The node's count in the sink, if it has any, and its files.
async fn find(sink: &impl SinkFiles, id: SinkId, node: &str) -> Result<(Option<u64>, SerialFiles), String> {
    let (prefix, mut highest, mut paths) = (format!("{NODES}/{node}."), None, SerialFiles::new());
    for path in sink.node_files().await? {
        let Some(name) = path.strip_prefix(&prefix) else { continue };
        let named = name.strip_suffix(".serial").and_then(|number| Number::parse(number, '-'));
        // Up to 0.7.0 the name had no number.
        let has_content = name == "serial" || (named.is_some() && !sink.is_directory());
        let content = if has_content { sink.get(&path).await? } else { None };
        let Some(number) = content.and_then(|text| Some(SerialNote::parse(&text)?.number)).or(named) else {
            continue;
        };
        highest = highest.max(Some(number.count_in(id)));
        if number.moves <= id.moves() {
            paths.entry(named.map_or(0, |named| named.count_in(id))).or_default().push(path);
        }
    }
    Ok((highest, paths))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Number {
    /// How often the sink had been moved. A move is the operator's word for whatever lies at the new address.
    moves: u64,
    count: u64,
}

impl Number {
    fn parse(text: &str, separator: char) -> Option<Number> {
        let (moves, count) = text.split_once(separator)?;
        Some(Number { moves: moves.parse().ok()?, count: count.parse().ok()? })
    }

    fn count_in(self, sink: SinkId) -> u64 {
        if self.moves == sink.moves() { self.count } else { 0 }
    }
}
