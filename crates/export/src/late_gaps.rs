//! The file of a [`LateGap`]: one line of JSON, which SQL engines read too.
//!
//! It lies under the last minute whose records it can mark. Its name has the number of those minutes and a hash of its
//! bytes. So all nodes that find one gap write the same file, and a reader can tell a damaged or moved one.

use std::ops::Range;

use chrono::{DateTime, SecondsFormat};
use crosstap_record::LateGap;
use crosstap_timing::{CaptureTime, MICROSECOND};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher;

use crate::layout::{LATE_GAPS, folder_minutes, minute_folder, minute_of};
use crate::{ExportFile, FormatError, Labels};

/// The last microsecond of the year 2261. Not every engine has later times.
const LATEST_US: u64 = 9_214_646_400_000_000 - 1;

#[derive(Serialize, Deserialize)]
struct Line {
    tap: String,
    missing_from: String,
    missing_to: String,
    last_seen_from: String,
    last_seen_to: String,
    began_before: String,
    picked_up_before: String,
    retried_before: String,
}

/// Late gaps whose taps have their names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LateGaps(pub Vec<LateGap<String>>);

impl LateGaps {
    /// Those that can mark a record which was last seen in `minutes`.
    pub fn within(&self, minutes: &Range<u64>) -> LateGaps {
        let overlaps = |own: Range<u64>| own.start < minutes.end && minutes.start < own.end;
        LateGaps(self.0.iter().filter(|gap| overlaps(marked_minutes(gap))).cloned().collect())
    }

    /// The gaps with the ids that their taps have in `labels`, which gets the names that it lacks.
    pub fn numbered(&self, labels: &mut Labels) -> Result<Vec<LateGap>, FormatError> {
        let numbered = self.0.iter().map(|gap| Some(gap.at(labels.find_or_add(&gap.tap)?)));
        numbered.collect::<Option<_>>().ok_or_else(|| FormatError::damaged("it names too many taps"))
    }
}

/// The minutes in which the records that it can mark were last seen.
pub fn marked_minutes(gap: &LateGap<String>) -> Range<u64> {
    minute_of(gap.last_seen.start)..minute_of(gap.last_seen.end.saturating_sub(MICROSECOND)) + 1
}

pub fn file(gap: &LateGap<String>) -> ExportFile {
    let bytes = (line(gap) + "\n").into_bytes();
    ExportFile { path: path(marked_minutes(gap), &bytes), bytes: bytes.into() }
}

pub fn line(gap: &LateGap<String>) -> String {
    let text = |time: CaptureTime| {
        let time = DateTime::from_timestamp_micros(time.as_micros().min(LATEST_US).cast_signed());
        time.expect("the time is limited").to_rfc3339_opts(SecondsFormat::Micros, true)
    };
    let line = Line {
        tap: gap.tap.clone(),
        missing_from: text(gap.missing.start),
        missing_to: text(gap.missing.end),
        last_seen_from: text(gap.last_seen.start),
        last_seen_to: text(gap.last_seen.end),
        began_before: text(gap.began_before),
        picked_up_before: text(gap.picked_up_before),
        retried_before: text(gap.retried_before),
    };
    serde_json::to_string(&line).expect("strings always serialise")
}

fn path(minutes: Range<u64>, bytes: &[u8]) -> String {
    let (folder, span) =
        (minute_folder(LATE_GAPS, minutes.end - 1), minutes.end.saturating_sub(minutes.start));
    format!("{folder}/{:016x}.{span}m.json", SipHasher::new().hash(bytes))
}

/// The [`marked_minutes`] of the gap at `path`. `None` if that is no late gap's path.
pub fn minutes_of_path(path: &str) -> Option<Range<u64>> {
    let (folder, name) = path.strip_prefix(LATE_GAPS)?.strip_prefix('/')?.rsplit_once('/')?;
    let (hash, span) = name.strip_suffix("m.json")?.split_once('.')?;
    let end = folder_minutes(folder)?.start + 1;
    u64::from_str_radix(hash, 16).ok().and(Some(end.checked_sub(span.parse().ok()?)?..end))
}

/// Reads the file that was found at `found_at`.
pub fn decode(bytes: &[u8], found_at: &str) -> Result<LateGap<String>, FormatError> {
    if minutes_of_path(found_at).is_none_or(|minutes| path(minutes, bytes) != found_at) {
        return Err(FormatError::damaged("its name does not fit its bytes"));
    }
    decode_line(bytes)
}

/// Reads a file's line, wherever it has been kept.
pub fn decode_line(bytes: &[u8]) -> Result<LateGap<String>, FormatError> {
    let line: Line = serde_json::from_slice(bytes).map_err(FormatError::damaged)?;
    let time = |text: &str| {
        let micros = DateTime::parse_from_rfc3339(text).map_err(FormatError::damaged)?.timestamp_micros();
        micros.try_into().map(CaptureTime::from_micros).map_err(FormatError::damaged)
    };
    Ok(LateGap {
        missing: time(&line.missing_from)?..time(&line.missing_to)?,
        last_seen: time(&line.last_seen_from)?..time(&line.last_seen_to)?,
        began_before: time(&line.began_before)?,
        picked_up_before: time(&line.picked_up_before)?,
        retried_before: time(&line.retried_before)?,
        tap: line.tap,
    })
}
