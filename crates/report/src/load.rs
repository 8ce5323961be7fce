//! Reads the summaries of a range of minutes.

use std::ops::Range;

use crosstap_export::layout::{MINUTE_US, SUMMARIES, minute_of};
use crosstap_export::summary::{Summary, Wanted};
use crosstap_sink::{MinuteWalk, Order, Sink, SinkError, read_minute};
use futures::{Stream, TryStreamExt, stream};

use crate::time::now_us;

/// Each holds a table of tap pairs, about 5 MB for 140 taps.
const MINUTES_AT_ONCE: usize = 16;

/// Each minute that has files, with its summary, in order.
pub fn each_minute(
    sink: &Sink,
    minutes: Range<u64>,
    wanted: Wanted,
) -> impl Stream<Item = Result<(u64, Summary), SinkError>> {
    let walk = MinuteWalk::new(sink, SUMMARIES, minutes, Order::OldestFirst);
    stream::try_unfold(walk, |mut walk| async { Ok(walk.next().await?.map(|minute| (minute, walk))) })
        .map_ok(move |minute| async move { Ok((minute, read_minute(sink, minute, wanted).await?)) })
        .try_buffered(MINUTES_AT_ONCE)
}

/// The latest minute before `minute` that has a summary, with that summary.
pub async fn latest_before(
    sink: &Sink,
    minute: u64,
    wanted: Wanted,
) -> Result<Option<(u64, Summary)>, SinkError> {
    match MinuteWalk::new(sink, SUMMARIES, 0..minute, Order::NewestFirst).next().await? {
        Some(minute) => Ok(Some((minute, read_minute(sink, minute, wanted).await?))),
        None => Ok(None),
    }
}

/// The start of the latest minute with a summary. One from the future, as a wrong clock would make it, is
/// taken only if there is no other.
pub async fn latest_minute_us(sink: &Sink) -> Result<Option<u64>, SinkError> {
    const ALLOWED_AHEAD_MINUTES: u64 = 10;
    for end in [minute_of(now_us()) + ALLOWED_AHEAD_MINUTES, u64::MAX] {
        if let Some(minute) = MinuteWalk::new(sink, SUMMARIES, 0..end, Order::NewestFirst).next().await? {
            return Ok(Some(minute * MINUTE_US));
        }
    }
    sink.top().await.map(|_| None)
}
