//! Notes which summaries a clock that ran ahead has left in minutes that have yet to come.
//!
//! Their traffic counts where it lies, as their records do. But their gaps and samples would speak for a time of which they
//! know nothing, so [`read_minute`](crate::read_minute) leaves those out.

use crosstap_export::layout::{SUMMARIES, minute_folder};

use crate::summaries::Listing;
use crate::{MinuteWalk, Sink, SinkError, WalkOrder};

/// Among a minute's summaries, it has the names of the misdated ones, one a line.
pub(crate) fn misdated_path(minute: u64) -> String {
    format!("{}/misdated.list", minute_folder(SUMMARIES, minute))
}

/// Notes all summaries from the minute `first` on. The cluster's time has gone back, and not reached that minute again.
pub async fn note_misdated(sink: &Sink, first: u64) -> Result<(), SinkError> {
    let mut walk = MinuteWalk::new(sink, SUMMARIES, first..u64::MAX, WalkOrder::OldestFirst);
    while let Some(minute) = walk.next().await? {
        let names = Listing::of(sink, minute).await?.summaries.join("\n");
        sink.put(&misdated_path(minute), names.into()).await?;
    }
    Ok(())
}

/// Whether the minute has no other summaries than misdated ones.
pub async fn is_only_misdated(sink: &Sink, minute: u64) -> Result<bool, SinkError> {
    let listing = Listing::of(sink, minute).await?;
    let misdated = listing.misdated(sink).await?;
    Ok(!misdated.is_empty() && listing.summaries.iter().all(|name| misdated.contains(name)))
}
