//! Decides whether a cluster may be founded. The operator must have asked for it, and no cluster may have used the sink.
//!
//! Nodes with empty disks cannot tell a new cluster from one that they have lost, so a request allows only one founding.

use bytes::Bytes;
use crosstap_export::layout::{MARKER_PREFIX, NODES};
use crosstap_timing::Micros;

use super::SinkFiles;

pub(super) const NOTE_PREFIX: &str = ".founded-";
/// Once the disks and the sink are empty, only its age tells a ticket that was restored from a new one.
const TICKET_LASTS: Micros = Micros::from_secs(3600);
const ADVICE: &str = "If this is a new cluster, run `crosstap admin found`";

/// The file that `init` leaves beside the configuration, as the operator's word for one founding.
pub trait FoundingTicket {
    /// How far the clock is from the time of `init`, in either direction. `None` if there is no ticket.
    fn age(&self) -> Option<Micros>;

    /// Once this has succeeded, no crash brings the ticket back.
    fn remove(&self) -> Result<(), String>;
}

/// Marks the sink and uses the ticket up, for a cluster that is about to be founded. Or it says why none may be.
/// `is_ordered` means that `admin found` is running.
pub async fn prepare(
    sink: &impl SinkFiles,
    marker: &str,
    ticket: &impl FoundingTicket,
    is_ordered: bool,
) -> Result<(), String> {
    if !sink.node_files().await?.is_empty() {
        return Err(format!(
            "a cluster has used the sink {}. If it still runs, give this node its present configuration. If it is gone \
             for good, remove {}, which holds no records, and run `crosstap admin found`",
            sink.address(),
            sink.location(NODES)
        ));
    }
    let lack = match ticket.age() {
        _ if is_ordered => None,
        None => Some("it takes the operator's word"),
        Some(age) => (age > TICKET_LASTS).then_some("its ticket expired an hour after `crosstap init`"),
    };
    if let Some(lack) = lack {
        return Err(format!("{lack}. {ADVICE}. If not, start a node that has its data"));
    }
    if !is_ordered && sink.get(&note_path(marker)).await?.is_some() {
        return Err(
            "its ticket has founded one before. Start a node that has that cluster's data, or if it is gone for \
             good, run `crosstap admin found`"
                .into(),
        );
    }
    leave_marker(sink, marker).await?;
    match ticket.remove() {
        Err(error) if !is_ordered => Err(format!("its ticket cannot be used up ({error}). {ADVICE}")),
        _ => Ok(()),
    }
}

/// Notes in the sink that the ticket is spent. Call it only after [`prepare`] has succeeded: a note that arrived after
/// that had run out of time would refuse the next attempt.
pub async fn leave_note(sink: &impl SinkFiles, marker: &str) -> Result<(), String> {
    sink.put(&note_path(marker), Bytes::new()).await
}

/// Gives a directory the marker by which nodes tell it from a bare mount point.
pub async fn leave_marker(sink: &impl SinkFiles, marker: &str) -> Result<(), String> {
    // One that is there may be another user's, which this one cannot replace.
    if sink.is_directory() && !matches!(sink.get(marker).await, Ok(Some(_))) {
        sink.put(marker, Bytes::new()).await?;
    }
    Ok(())
}

/// The note is empty. It lies outside `nodes/`, so that it outlasts that folder's removal.
fn note_path(marker: &str) -> String {
    format!("{NOTE_PREFIX}{}", marker.trim_start_matches(MARKER_PREFIX))
}
