//! What the leader does for the sink's readers.

use std::time::Duration;

use crosstap_export::{TapHealth, health_file};
use crosstap_memory::return_spare_memory;
use crosstap_protocol::status::{Status, TapState};
use crosstap_sink::{Sink, SinkError, off_thread, roll_up};

use crate::handle::Handle;

const UPKEEP_INTERVAL: Duration = Duration::from_micros(TapHealth::INTERVAL_US);

/// Keeps up the sink until the returned value is dropped.
///
/// A roll-up allocates for each of thousands of files. The allocator keeps what is freed for the thread that allocated
/// it, so on a shared pool every thread would come to hold a roll-up's worth. Hence two threads of its own.
pub fn spawn(sink: Sink, node: Handle) -> std::io::Result<impl Drop> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build()?;
    let (running, stopped) = tokio::sync::oneshot::channel::<()>();
    std::thread::Builder::new().name("upkeep".into()).spawn(move || {
        runtime.spawn(keep_up(sink, node));
        _ = runtime.block_on(stopped);
        runtime.shutdown_background();
    })?;
    Ok(running)
}

/// While this node leads, records the taps' health for `report taps` and rolls up the summaries.
async fn keep_up(sink: Sink, node: Handle) {
    // While a tap is waited for, the position stands still, and a restarted node must not replace its earlier file.
    let (run, mut recorded) = (rand::random::<u32>(), None);
    let (mut recording, mut rolling_up) =
        (RepeatedTask::new("record the taps' health"), RepeatedTask::new("roll up summaries"));
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        let Some(status) = node.status().await.filter(Status::is_leaders_view) else {
            continue;
        };
        if status.committed_us > 0 && recorded != Some(status.committed_us) {
            let file = health_file(
                &format!("{}-{run:x}-{}", status.node, status.committed_us),
                status.committed_us - 1,
                &health(&status),
            );
            recorded = recording.note(sink.put(&file.path, file.bytes).await).map(|()| status.committed_us);
        }
        rolling_up.note(roll_up(&sink).await);
        off_thread(return_spare_memory).await;
        return_spare_memory();
    }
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

    fn note<T>(&mut self, outcome: Result<T, SinkError>) -> Option<T> {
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
        let counters = tap.books.as_ref();
        TapHealth {
            tap: tap.name.clone(),
            site: tap.site.clone(),
            lag_us: tap.lag_us,
            gap_us: tap.gap_us,
            refused: counters.map(|counters| counters.refused),
            dropped: counters.and_then(|counters| Some(counters.dropped + counters.capture_drops?)),
            clock_correction_us: counters.map_or(0, |counters| counters.clock_correction_us),
            retired: tap.state == TapState::Retired,
        }
    });
    taps.collect()
}
