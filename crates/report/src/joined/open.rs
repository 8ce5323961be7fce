//! Joins the pieces that nodes still hold with the earlier ones in the sink.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::time::Duration;

use crosstap_export::{Labels, Problem};
use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_sink::{FileKind, Sink, SinkError, audit};
use crosstap_timing::CaptureTime;
use tokio::time::timeout;

use super::held::{HeldPieces, Piece, began, endpoints};
use super::{Choice, JoinedConnection, JoinedOutput, PieceReader, halves};
use crate::{RecordFilter, TimeRange};

/// The search for earlier pieces gives up after this long.
const JOIN_TIME: Duration = Duration::from_secs(10);
/// The search also gives up once it has found this many pieces, which take about 200 MB.
const MAX_EARLIER_PIECES: usize = 1_000_000;

/// The latest piece of each of some open connections.
#[derive(Default)]
pub struct OpenPieces {
    pub records: Vec<Record>,
    pub labels: Labels,
}

impl OpenPieces {
    /// Calls `each` with the whole connections that pass `filter`, until it breaks. The filter is applied as in
    /// [`find_connections`](super::find_connections). Returns why the answer may not be whole.
    ///
    /// If the sink cannot be searched to the end, no piece is joined, so that `resumed_from` shows what each row lacks.
    pub async fn join(
        self,
        sink: &Sink,
        filter: &RecordFilter,
        each: impl FnMut(JoinedConnection) -> ControlFlow<()>,
    ) -> Vec<String> {
        let OpenPieces { records, labels } = self;
        let (later, first): (Vec<_>, _) =
            records.into_iter().partition(|record| record.resumed_from.is_some());
        let tap_ids: Vec<_> = (0..labels.tap_count() as TapId).collect();
        let mut held = HeldPieces::new(0..=u64::MAX);
        held.labels = labels;
        let problems = match timeout(JOIN_TIME, hold_earlier(sink, filter, &later, &mut held)).await {
            Ok(Ok(Some(problems))) => Ok(problems),
            Ok(Err(error)) => Err(error.to_string()),
            Ok(Ok(None)) | Err(_) => {
                Err("there is too much to read. An address or a port narrows the search".into())
            }
        };
        let doubts = match problems {
            Ok(problems) => problems.iter().map(Problem::to_string).collect(),
            Err(cause) => {
                drop(held.take_connections());
                vec![format!(
                    "connections with resumed_from are shown and filtered without their earlier pieces: {cause}"
                )]
            }
        };
        let name = |record: &Record| (endpoints(record), record.first_seen);
        let open: HashSet<_> = later.iter().map(name).collect();
        later.into_iter().for_each(|record| held.add(Piece::new(record, false, CaptureTime::ZERO), &tap_ids));
        let mut output = JoinedOutput::new(filter, each);
        let joined =
            held.take_connections().filter(|pieces| pieces.iter().any(|own| open.contains(&name(own))));
        let mut connections = joined.chain(first.into_iter().map(|record| vec![record]));
        _ = connections.try_for_each(|pieces| output.offer(&pieces, &held.labels));
        doubts
    }
}

/// Holds the pieces that came before the `later` ones. `None` if they are too many.
async fn hold_earlier(
    sink: &Sink,
    filter: &RecordFilter,
    later: &[Record],
    held: &mut HeldPieces,
) -> Result<Option<Vec<Problem>>, SinkError> {
    let Some(to) = later.iter().map(|record| record.first_seen).max() else {
        return Ok(Some(Vec::new()));
    };
    let sink = &sink.pinned().await?;
    let time = TimeRange { from: later.iter().map(began).min(), to: Some(to) };
    let resumed_at: HashMap<_, _> =
        later.iter().map(|record| ((endpoints(record), Some(began(record))), record.first_seen)).collect();
    // An open piece includes the halves of its own time.
    let mut open_since = HashMap::new();
    for record in later {
        let since = open_since.entry(endpoints(record)).or_insert(record.first_seen);
        *since = record.first_seen.min(*since);
    }
    let mut reader = PieceReader {
        store: sink,
        filter: filter.clone(),
        version_1_reach: CaptureTime::ZERO,
        read: time,
        problems: Vec::new(),
    };
    let mut count = 0;
    let choose = |piece: &Piece, _: &HeldPieces, _: &Labels| {
        // The sink may have the open piece too, if it was exported early or has closed meanwhile.
        let resumed_at = resumed_at.get(&(endpoints(&piece.record), piece.began));
        let may_be_half = halves::may_be_half(&piece.record)
            && open_since.get(&endpoints(&piece.record)).is_some_and(|&since| piece.record.last_seen < since);
        if !resumed_at.map_or(may_be_half, |&at| at > piece.record.last_seen) {
            return Choice::Skip;
        }
        count += 1;
        if count > MAX_EARLIER_PIECES { Choice::Stop } else { Choice::Hold }
    };
    reader.scan(time, held, usize::MAX, choose).await?;
    reader.problems.extend(audit(sink, time.minutes(), FileKind::Records).await?);
    Problem::keep_first_of_each_file(&mut reader.problems);
    Ok((count <= MAX_EARLIER_PIECES).then_some(reader.problems))
}
