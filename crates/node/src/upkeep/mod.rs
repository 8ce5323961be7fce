//! Upkeep of the sink: samples of the taps' health, roll-ups of summaries, and deleting old files. The leader does
//! most of it.

mod abandoned;
mod drops;
mod held;
mod kept_drops;
mod retention;
mod rota;
mod samples;

use std::time::Duration;

use crosstap_cluster::node::Node;
use crosstap_consensus::Consensus;
use crosstap_export::{TapHealth, health_file, layout};
use crosstap_host::memory::return_spare_memory;
use crosstap_protocol::messages::LinkRoom;
use crosstap_protocol::status::{Status, TapState};
use crosstap_sink::{
    Digester, Retention, SETTLING_MINUTES, Sink, SinkError, first_unkept_minute, off_thread, roll_up_before,
};
use crosstap_timing::{CaptureTime, SignedMicros};
use drops::UnwrittenDrops;
use held::HeldSamples;
pub use kept_drops::keep_drops;
use rota::Rota;
use samples::SampledTaps;

use crate::handle::Handle;
use crate::replica::Replica;
use crate::sink::{NodeSink, withdraw_digests_if_settled};

const UPKEEP_INTERVAL: Duration = TapHealth::INTERVAL.to_duration();
/// Roll-ups read summaries back. So while the link carries a backlog they are put off, up to so many times in a row.
const MOST_PUT_OFF: u32 = 5;

/// Keeps up the sink until the returned value is dropped.
///
/// A roll-up allocates for each of thousands of files. The allocator keeps what is freed for the thread that allocated
/// it, so on a shared pool every thread would come to hold a roll-up's worth. Hence two threads of its own.
pub fn spawn(
    sink: NodeSink,
    node: Handle,
    consensus: Consensus<Replica>,
    retention: Retention,
    server_bytes: u64,
) -> std::io::Result<impl Drop> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build()?;
    let (running, stopped) = tokio::sync::oneshot::channel::<()>();
    std::thread::Builder::new().name("upkeep".into()).spawn(move || {
        runtime.spawn(abandoned::mark_minutes(sink.clone(), node.clone(), consensus.clone()));
        runtime.spawn(retention::delete_expired(sink.clone(), node.clone(), retention));
        runtime.spawn(keep_up(sink, node, consensus, server_bytes));
        _ = runtime.block_on(stopped);
        runtime.shutdown_background();
    })?;
    Ok(running)
}

/// Rolls up this node's share of the summaries. While it leads, it also records the taps' health and writes digests.
async fn keep_up(shared: NodeSink, node: Handle, consensus: Consensus<Replica>, server_bytes: u64) {
    let (sink, mut held) = (&shared.files(), HeldSamples::default());
    // Only a node that has led since the cluster's first commit knows that the sink has the totals' beginning.
    let (mut is_beginning, mut recorded) =
        (node.status().await.is_some_and(|status| status.committed == CaptureTime::ZERO), None);
    let (mut recording, mut rolling_up) =
        (RepeatedTask::new("record the taps' health"), RepeatedTask::new("roll up summaries"));
    let (mut drops, mut counting) = (UnwrittenDrops::default(), RepeatedTask::new("record the taps' drops"));
    let (mut digester, mut digesting) =
        (Digester::default(), RepeatedTask::new("write digests of summaries"));
    let mut put_off = 0;
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        let is_full = node.ask(|node| node.link_room()).await == Some(LinkRoom::Full);
        put_off = if is_full && put_off < MOST_PUT_OFF { put_off + 1 } else { 0 };
        let Some(status) = node.status().await.filter(|status| status.committed > CaptureTime::ZERO) else {
            continue;
        };
        if !status.is_leaders_view() {
            (is_beginning, recorded, held) = (false, None, HeldSamples::default());
            if !drops.is_empty() && shared.is_up() {
                let sample = SampledTaps::before(status.committed, health(&status));
                counting.note(record_drops(sink, &status.node, &sample, &mut drops).await);
            }
            if Rota::of(&status).has_duty() && shared.may_publish() && put_off == 0 {
                rolling_up.note(roll_up(sink, &status, server_bytes).await);
                return_memory().await;
            }
            continue;
        }
        let sample = SampledTaps::before(status.committed, health(&status));
        let minute = layout::minute_of(sample.time);
        let Some(known) = node.ask(move |node| node.losses().drops(minute)).await else { continue };
        drops.note(known);
        if !shared.may_publish() {
            continue;
        }
        for sample in held.exchange(sample, consensus.state()).await {
            if recording
                .note(record(sink, &status.node, &sample, recorded.as_ref(), is_beginning).await)
                .is_some()
            {
                counting.note(record_drops(sink, &status.node, &sample, &mut drops).await);
                (is_beginning, recorded) = (false, Some(sample));
            }
        }
        if put_off > 0 {
            continue;
        }
        rolling_up.note(roll_up(sink, &status, server_bytes).await);
        let Some(unpublished) = node.ask(first_unpublished_minute).await else { continue };
        digesting.note(digester.step(sink, minute.saturating_sub(SETTLING_MINUTES).min(unpublished)).await);
        return_memory().await;
    }
}

async fn roll_up(sink: &Sink, status: &Status, server_bytes: u64) -> Result<usize, SinkError> {
    let (rota, end) = (Rota::of(status), layout::minute_of(status.committed) + 1);
    roll_up_before(sink, end, server_bytes, |minute, listing| {
        rota.is_own(minute, listing.has_health_sample())
    })
    .await
}

/// Each of the upkeep's two threads has a heap of its own.
async fn return_memory() {
    off_thread(return_spare_memory).await;
    return_spare_memory();
}

/// The earliest minute for which a summary is still in the outbox.
fn first_unpublished_minute(node: &Node) -> u64 {
    let minutes = node.cluster().outbox().filter_map(|file| layout::summary_minute(&file.path));
    minutes.min().unwrap_or(u64::MAX)
}

async fn record(
    sink: &Sink,
    node: &str,
    sample: &SampledTaps,
    last: Option<&SampledTaps>,
    is_beginning: bool,
) -> Result<(), SinkError> {
    let mut samples = sample.news(last);
    if is_beginning {
        let first_minute = first_unkept_minute(sink, layout::minute_of(sample.time)).await?;
        samples.insert(0, sample.beginning(first_minute));
    }
    for SampledTaps { time, taps } in samples {
        let file = health_file(&file_name(node, time), time, &taps);
        sink.put(&file.path, file.bytes).await?;
    }
    Ok(())
}

async fn record_drops(
    sink: &Sink,
    node: &str,
    sample: &SampledTaps,
    drops: &mut UnwrittenDrops,
) -> Result<(), SinkError> {
    let (name, present) = (file_name(node, sample.time), layout::minute_of(sample.time));
    while let Some((minute, file)) = drops.next(&name, present, &sample.taps) {
        sink.put(&file.path, file.bytes).await?;
        withdraw_digests_if_settled(sink, minute, present).await;
        drops.note_written(minute);
    }
    Ok(())
}

/// The time can stand still, and no file may replace one that is in a roll-up.
fn file_name(node: &str, time: CaptureTime) -> String {
    format!("{node}-{:x}-{}", rand::random::<u32>(), time.as_micros())
}

/// Work that is repeated. The log says when it starts to fail and when it works again.
struct RepeatedTask {
    what: &'static str,
    failing: bool,
}

impl RepeatedTask {
    fn new(what: &'static str) -> RepeatedTask {
        RepeatedTask { what, failing: false }
    }

    fn note<T>(&mut self, outcome: Result<T, impl std::fmt::Display>) -> Option<T> {
        match (&outcome, std::mem::replace(&mut self.failing, outcome.is_err())) {
            (Err(error), false) => tracing::warn!("cannot {}, and will keep trying: {error}", self.what),
            (Ok(_), true) => tracing::info!("can {} again", self.what),
            _ => {}
        }
        outcome.ok()
    }
}

fn health(status: &Status) -> Vec<TapHealth> {
    let taps = status.taps.iter().map(|tap| {
        let correction = tap.books.as_ref().map_or(SignedMicros::ZERO, |counters| counters.clock_correction)
            + tap.wrong_clock().map_or(SignedMicros::ZERO, |offset| offset.ahead);
        TapHealth {
            tap: tap.name.clone(),
            site: tap.site.clone(),
            lag: tap.lag,
            gap: tap.gap,
            clock_correction: (tap.clock_offset.is_some() || !correction.is_zero()).then_some(correction),
            retired: tap.state == TapState::Retired,
        }
    });
    taps.collect()
}

#[cfg(test)]
mod tests {
    use crosstap_export::layout::minute_start;
    use crosstap_export::summary::Wanted;
    use crosstap_timing::{MICROSECOND, Micros, SECOND};

    use super::*;

    /// A cluster's first sample, which lies `second`s into `minute`.
    async fn begin(sink: &Sink, minute: u64, second: u64, gap: Micros) {
        let tap = TapHealth { tap: "t".into(), gap, ..TapHealth::default() };
        let sample = SampledTaps::before(minute_start(minute) + second * SECOND, vec![tap]);
        record(sink, "n", &sample, None, true).await.unwrap();
    }

    /// The totals of gaps in a minute, in the order of time.
    async fn gaps(sink: &Sink, minute: u64) -> Vec<u64> {
        let summary = crosstap_sink::read_minute(sink, minute, Wanted::ALL).await.unwrap();
        let mut samples: Vec<_> =
            summary.tables.health.rows().iter().flat_map(|(_, own)| own.clone()).collect();
        samples.sort_unstable();
        samples.iter().map(|sample| sample.gap.as_micros()).collect()
    }

    #[tokio::test]
    async fn a_new_clusters_totals_begin_after_those_of_an_earlier_one_in_its_sink() {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
        let old = [TapHealth { tap: "t".into(), gap: 1437 * MICROSECOND, ..TapHealth::default() }];
        let file = health_file("old", minute_start(10) + 5 * MICROSECOND, &old);
        sink.put(&file.path, file.bytes).await.unwrap();
        let traffic = health_file("new", minute_start(14), &[]);
        sink.put(&traffic.path.replace(".health", ""), traffic.bytes).await.unwrap();

        begin(&sink, 15, 20, 7 * MICROSECOND).await;
        assert_eq!(gaps(&sink, 10).await, [1437]);
        assert_eq!((gaps(&sink, 14).await, gaps(&sink, 15).await), (vec![0], vec![7]));
        begin(&sink, 15, 50, 9 * MICROSECOND).await;
        assert_eq!(gaps(&sink, 15).await, [7, 0, 9], "a third cluster, within the minute");
    }
}
