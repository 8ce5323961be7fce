//! What a new cluster asks of its sink: that it is there, and that no other cluster has used it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_config::{Config, Identity};
use crosstap_export::layout;
use crosstap_sink::{Sink, off_thread};

const SINK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct NewSink {
    pub address: String,
    pub marker: String,
    pub data_dir: PathBuf,
}

impl NewSink {
    /// Marks the sink for a cluster that is about to be founded, or says why none may be.
    pub async fn prepare(self) -> Result<(), String> {
        let prepared = tokio::time::timeout(SINK_TIMEOUT, self.check_and_mark()).await;
        let prepared =
            prepared.with_context(|| format!("the sink {} does not answer", self.address)).flatten();
        prepared.map_err(|error| format!("no cluster was found, and none can be founded: {error:#}"))
    }

    async fn check_and_mark(&self) -> anyhow::Result<()> {
        let NewSink { address, marker, data_dir } = self.clone();
        if Sink::open_marked(&address, None)?.is_directory() {
            let path = std::path::absolute(&address)?;
            let is_bare = off_thread(move || may_be_unmounted(&path, &data_dir)).await;
            ensure!(
                !is_bare.with_context(|| format!("cannot look at the sink {address}"))?,
                "the sink {address} may be unmounted; mount it, or if it is on this disk, create the empty file \
                 {address}/{marker}"
            );
        }
        let sink = off_thread(move || Sink::open(&address)).await?;
        ensure!(
            sink.entries(layout::NODES).await?.files.is_empty(),
            "a cluster has used the sink {}. If it still runs, give this node its present configuration. If it is \
             gone for good, remove {}, which holds no records",
            sink.address(),
            sink.location(layout::NODES)
        );
        if sink.is_directory() {
            sink.put(&marker, Default::default()).await?;
        }
        Ok(())
    }
}

/// Marks a new configuration's sink, if that is a directory that exists here. Nodes would take an empty one for a
/// bare mount point.
pub fn mark_existing_sink(dir: &Path, config: &Config) -> anyhow::Result<()> {
    let config = Config { dir: dir.into(), ..config.clone() };
    let marker = layout::marker_name(&config.credentials(&Identity::Admin)?.hash_key());
    // It may be another machine's, or another user's. The founder then says what it needs.
    _ = fs::File::create(dir.join(&config.sink).join(marker));
    Ok(())
}

/// Whether the last directory that exists on the way to `sink` is empty, on one of this host's own file systems.
fn may_be_unmounted(sink: &Path, data_dir: &Path) -> io::Result<bool> {
    let last = sink.ancestors().find(|path| path.exists()).unwrap_or(sink);
    let device = |path: &Path| path.metadata().map(|metadata| metadata.dev());
    let own = device(last)?;
    Ok(fs::read_dir(last)?.next().is_none()
        && own == device(&last.join(".."))?
        && [device(Path::new("/"))?, device(data_dir)?].contains(&own))
}
