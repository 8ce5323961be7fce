//! Reads the summaries of a range of minutes.

use std::ops::Range;

use crosstap_export::layout::{SUMMARIES, minute_of, minute_start};
use crosstap_export::summary::{Digest, SampledShare, Scope, Summary, Wanted};
use crosstap_sink::{
    MinuteStretch, MinuteWalk, Sink, SinkError, WalkOrder, is_only_misdated, read_digest, read_minute,
};
use crosstap_timing::{CaptureTime, MINUTE};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::late::LateMinutes;
use crate::time::now;

/// Selects only the small tables. Those include the feeds' health, absences and pauses.
pub const SMALLEST: Wanted = Wanted {
    scope: Some(Scope::Total),
    links: false,
    servers: false,
    revisions: false,
    cuts: false,
    ..Wanted::ALL
};

/// How many minutes are read at once. Each holds a table of tap pairs, about 5 MB for 140 taps.
pub const MINUTES_AT_ONCE: usize = 16;

pub fn minutes_with_files(sink: &Sink, minutes: Range<u64>) -> impl Stream<Item = Result<u64, SinkError>> {
    let walk = MinuteWalk::new(sink, SUMMARIES, minutes, WalkOrder::OldestFirst);
    stream::try_unfold(walk, |mut walk| async { Ok(walk.next().await?.map(|minute| (minute, walk))) })
}

/// Each minute that has files, with its summary, in order.
pub fn each_minute(
    sink: &Sink,
    minutes: Range<u64>,
    wanted: Wanted,
) -> impl Stream<Item = Result<(u64, Summary), SinkError>> {
    minutes_with_files(sink, minutes)
        .map_ok(move |minute| async move { Ok((minute, read_minute(sink, minute, wanted).await?)) })
        .try_buffered(MINUTES_AT_ONCE)
}

/// One minute's summary, or a digest of many.
pub struct LoadedMinutes {
    pub minutes: Range<u64>,
    pub sums: Summary,
    pub sample: SampledShare,
    /// A digest's. A minute's are in its sums.
    events: Option<Vec<(u64, Summary)>>,
}

impl LoadedMinutes {
    /// What has to be followed from minute to minute, in order.
    pub fn events(&self) -> impl Iterator<Item = (u64, &Summary)> {
        let own = self.events.is_none().then_some((self.minutes.start, &self.sums));
        self.events.iter().flatten().map(|(minute, events)| (*minute, events)).chain(own)
    }
}

/// What became known of some minutes after they were summed up.
#[derive(Default)]
pub struct Amendments {
    pub late: LateMinutes,
    /// Holds what [`crate::revisions::gather`] found.
    pub revisions: Summary,
}

impl Amendments {
    pub async fn read_minute(&self, sink: &Sink, minute: u64, wanted: Wanted) -> Result<Summary, SinkError> {
        let minutes = minute..minute + 1;
        let wanted = if self.late.touch(&minutes) {
            Wanted { scope: None, pairs: true, links: true, ..wanted }
        } else {
            wanted
        };
        let mut summary = read_minute(sink, minute, wanted).await?;
        summary.revise(&self.revisions, &minutes);
        summary.apply_debts();
        summary.apply_late_gaps(minute, self.late.of(minute));
        Ok(summary)
    }
}

/// All that the stretches hold, in order. Of a digest's sums it reads `summed` in place of `wanted`.
pub fn each_part<'a>(
    sink: &'a Sink,
    stretches: Vec<MinuteStretch>,
    amendments: &'a Amendments,
    wanted: Wanted,
    summed: Wanted,
) -> impl Stream<Item = Result<LoadedMinutes, SinkError>> + 'a {
    let read = move |MinuteStretch { minutes, digest }| async move {
        let digest = match digest {
            Some(path) => read_digest(sink, path, summed).await?,
            None => None,
        };
        // A digest has room for only as many servers as one minute, so its minutes may hold some that it lacks.
        let digest = digest.filter(|digest| !summed.servers || digest.sums.tables.has_every_server());
        Ok::<_, SinkError>(match digest {
            Some(Digest { mut sums, events }) => {
                sums.revise(&amendments.revisions, &minutes);
                let sample = SampledShare::of_digest(&sums);
                stream::iter([Ok(LoadedMinutes { minutes, sample, sums, events: Some(events) })]).boxed()
            }
            None => minutes_with_files(sink, minutes)
                .map_ok(move |minute| async move {
                    Ok((minute, amendments.read_minute(sink, minute, wanted).await?))
                })
                .try_buffered(MINUTES_AT_ONCE)
                .map_ok(|(minute, sums)| LoadedMinutes {
                    minutes: minute..minute + 1,
                    sample: SampledShare::of_minute(minute, &sums),
                    sums,
                    events: None,
                })
                .boxed(),
        })
    };
    stream::iter(stretches).map(read).buffered(MINUTES_AT_ONCE).try_flatten().boxed()
}

/// The latest minute before `minute` that has a summary, with that summary.
pub async fn latest_before(
    sink: &Sink,
    minute: u64,
    wanted: Wanted,
) -> Result<Option<(u64, Summary)>, SinkError> {
    match MinuteWalk::new(sink, SUMMARIES, 0..minute, WalkOrder::NewestFirst).next().await? {
        Some(minute) => Ok(Some((minute, read_minute(sink, minute, wanted).await?))),
        None => Ok(None),
    }
}

/// The start of the latest minute with a summary. One from the future, as a wrong clock would make it, is
/// taken only if there is no other.
pub async fn latest_minute(sink: &Sink) -> Result<Option<CaptureTime>, SinkError> {
    const ALLOWED_AHEAD_MINUTES: u64 = 10;
    for end in [minute_of(now()) + ALLOWED_AHEAD_MINUTES, u64::MAX] {
        let mut walk = MinuteWalk::new(sink, SUMMARIES, 0..end, WalkOrder::NewestFirst);
        while let Some(minute) = walk.next().await? {
            if minute < minute_of(now()) || end == u64::MAX || !is_only_misdated(sink, minute).await? {
                return Ok(Some(minute_start(minute)));
            }
        }
    }
    sink.top().await.map(|_| None)
}

/// The start of the oldest minute with a summary.
pub async fn first_minute(sink: &Sink) -> Result<Option<CaptureTime>, SinkError> {
    Ok(std::pin::pin!(minutes_with_files(sink, 0..u64::MAX)).try_next().await?.map(minute_start))
}

/// The time up to which the sink has data, given the start of its latest minute. That is the time of the leader's latest
/// sample, or without one the minute's end.
pub async fn reached(sink: &Sink, latest: CaptureTime) -> Result<CaptureTime, SinkError> {
    for minute in [latest, latest.saturating_sub(MINUTE)] {
        let summary = read_minute(sink, minute_of(minute), SMALLEST).await?;
        let samples = summary.tables.health.rows().iter().flat_map(|(_, samples)| samples);
        if let Some(time) = samples.map(|sample| sample.time).max() {
            return Ok(time.max(latest));
        }
    }
    Ok(latest + MINUTE)
}
