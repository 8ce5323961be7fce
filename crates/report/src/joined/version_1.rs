//! Finds the connections among version 1 records, which have no `resumed_from`, and those that went on after the upgrade.

use std::collections::BTreeSet;
use std::mem::swap;
use std::ops::Range;

use crosstap_export::layout::{LONG_RECORDS, RECORDS, RecordPath, minute_folder, minute_start};
use crosstap_record::{Handshake, Record};
use crosstap_sink::{MinuteWalk, Sink, SinkError, WalkOrder};
use crosstap_timing::{CaptureTime, MINUTE, Micros};

use super::held::Piece;

/// How far a piece's first sequence number may lie from the last one of the piece before it.
const NEAR_BYTES: u32 = 1 << 20;
/// The longest silence across the upgrade. Without a limit, every look-up would have to read all of version 1.
const MAX_SILENCE: Micros = MINUTE.times(60);

/// A connection that began at this time or later continues no record of version 1.
pub async fn reach(sink: &Sink) -> Result<CaptureTime, SinkError> {
    /// Allows for the files that the search passes over, and that end a little later.
    const SLACK: Micros = MINUTE.times(5);
    let mut ends = Vec::new();
    for root in [RECORDS, LONG_RECORDS] {
        // Its files are the oldest, so bisection finds the last of them.
        let (mut minutes, mut probe) = (0..u64::from(u32::MAX), 0);
        while !minutes.is_empty() {
            let old_file = first_if_old(sink, root, probe..minutes.end, 1).await?;
            ends.extend(old_file.map(|(_, end)| end));
            minutes = old_file.map_or(minutes.start..probe, |(minute, _)| minute + 1..minutes.end);
            probe = minutes.start.midpoint(minutes.end);
        }
        // The minute of the upgrade has files of both releases, in any order.
        ends.extend(first_if_old(sink, root, minutes.start..u64::MAX, usize::MAX).await?.map(|(_, end)| end));
    }
    Ok(ends.into_iter().max().map_or(CaptureTime::ZERO, |end| minute_start(end) + SLACK + MAX_SILENCE))
}

/// The first of these minutes that has a readable file, if one of its first `writers` wrote version 1, and where
/// that file ends.
async fn first_if_old(
    sink: &Sink,
    root: &'static str,
    minutes: Range<u64>,
    writers: usize,
) -> Result<Option<(u64, u64)>, SinkError> {
    let mut walk = MinuteWalk::new(sink, root, minutes, WalkOrder::OldestFirst);
    while let Some(minute) = walk.next().await? {
        let paths = sink.list(&minute_folder(root, minute)).await?;
        let mut asked = BTreeSet::new();
        for (path, file) in paths.iter().filter_map(|path| Some((path, RecordPath::parse(path)?))) {
            // The names of one process's files differ only after the last dash.
            let writer = path.rsplit_once('-').map(|(writer, _)| writer);
            if asked.len() < writers && !asked.contains(&writer) {
                match sink.footer(path).await {
                    Ok(footer) if footer.is_version_1() => return Ok(Some((minute, file.minutes.end))),
                    Err(SinkError::Unreadable { .. }) => {}
                    other => _ = other.map(|_| asked.insert(writer))?,
                }
            }
        }
        if !asked.is_empty() {
            break;
        }
    }
    Ok(None)
}

/// Whether `next` goes on with the connection of `previous`, the record of version 1 before it on the same key.
pub fn continues(previous: &Record, next: &Piece) -> bool {
    let Piece { record: next, is_version_1, .. } = next;
    let is_soon = next.first_seen <= previous.last_seen.saturating_add(MAX_SILENCE);
    if !is_version_1 && (!is_soon || next.resumed_from.is_some()) {
        return false;
    }
    let before = [previous.c2s.last_seq, previous.s2c.last_seq];
    let mut after = [next.c2s.first_seq, next.s2c.first_seq];
    if next.client != previous.client {
        after.reverse();
    }
    let near = before.into_iter().zip(after).filter_map(|(last, first)| {
        Some(first?.wrapping_sub(last?).wrapping_add(NEAR_BYTES) <= 2 * NEAR_BYTES)
    });
    (next.client_isn.is_some() && next.client_isn == previous.client_isn)
        || (next.handshake == Handshake::Midstream && near.reduce(|a, b| a && b) == Some(true))
}

/// Gives all pieces the first one's roles, which the later ones could only guess.
pub fn align_roles(pieces: &mut [Record]) {
    let client = pieces[0].client;
    for piece in pieces.iter_mut().filter(|piece| piece.client != client) {
        swap(&mut piece.client, &mut piece.server);
        swap(&mut piece.c2s, &mut piece.s2c);
        swap(&mut piece.client_rtt_us, &mut piece.server_rtt_us);
        piece.rtt_taps = piece.rtt_taps.map(|(c2s, s2c)| (s2c, c2s));
    }
}
