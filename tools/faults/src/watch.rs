//! Records, from outside the cluster, when each record file and summary reaches the sink and what `status` says.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use crosstap_config::Config;
use crosstap_export::layout;
use crosstap_net::AdminClient;
use crosstap_sink::Sink;
use crosstap_timing::{CaptureTime, Micros};
use tokio::time::sleep;

use crate::evidence::{ARRIVALS, ARRIVED, Arrival, CLUSTER, STATUSES, Sample, append_line, now};

const SINK_POLL: Duration = Duration::from_millis(100);
const STATUS_POLL: Duration = Duration::from_millis(500);

/// Watches the cluster of `dir` until it has finished, or until `until`.
#[tokio::main(flavor = "current_thread")]
pub async fn watch(dir: &Path, until: CaptureTime) -> anyhow::Result<()> {
    let config = Config::load(&dir.join(CLUSTER))?;
    let mut copier = Copier { sink: Sink::open(&config.sink)?, dir, copied: BTreeSet::new() };
    fs::File::create_new(dir.join(ARRIVALS))?;
    tokio::select! {
        sampled = sample_status(&config, dir, until) => sampled?,
        Err(error) = copier.keep_copying() => return Err(error),
    }
    copier.copy_new_files().await?;
    copier.note_altered_files().await
}

async fn sample_status(config: &Config, dir: &Path, until: CaptureTime) -> anyhow::Result<()> {
    let admin = AdminClient::new(config)?;
    while now() < until {
        if let Ok(status) = admin.status_now().await {
            let finished = status.finished;
            append_line(&dir.join(STATUSES), &Sample { wall: now(), status })?;
            if finished {
                break;
            }
        }
        sleep(STATUS_POLL).await;
    }
    Ok(())
}

struct Copier<'a> {
    sink: Sink,
    dir: &'a Path,
    copied: BTreeSet<String>,
}

impl Copier<'_> {
    /// A sink that does not answer is part of the test. Any other error is not.
    async fn keep_copying(&mut self) -> anyhow::Result<Infallible> {
        loop {
            match self.copy_new_files().await {
                Err(error) if error.is::<crosstap_sink::SinkError>() => eprintln!("{error}"),
                copied => copied?,
            }
            sleep(SINK_POLL).await;
        }
    }

    async fn copy_new_files(&mut self) -> anyhow::Result<()> {
        let mut paths = self.sink.list(layout::RECORDS).await?;
        paths.extend(self.sink.list(layout::SUMMARIES).await?);
        let wall = now();
        paths.retain(|path| {
            (path.ends_with(".parquet") || path.ends_with(".summary")) && !self.copied.contains(path)
        });
        // A scenario may have put older files there.
        paths.retain(|path| !path.contains("/analyze-"));
        for path in paths {
            let (bytes, copy) = (self.sink.get(&path).await?, self.dir.join(ARRIVED).join(&path));
            let stored = Some(
                CaptureTime::ZERO
                    + Micros::from_duration(self.sink.modified(&path).await?.duration_since(UNIX_EPOCH)?),
            );
            copy.parent().map(fs::create_dir_all).transpose()?;
            fs::write(copy, bytes)?;
            self.copied.insert(path.clone());
            append_line(&self.dir.join(ARRIVALS), &Arrival { path, wall, stored, altered: false })?;
        }
        Ok(())
    }

    async fn note_altered_files(&self) -> anyhow::Result<()> {
        for path in &self.copied {
            let first = fs::read(self.dir.join(ARRIVED).join(path))?;
            if !self.sink.get(path).await.is_ok_and(|last| last == first) {
                let arrival = Arrival { path: path.clone(), wall: now(), stored: None, altered: true };
                append_line(&self.dir.join(ARRIVALS), &arrival)?;
            }
        }
        Ok(())
    }
}
