//! What a new cluster asks of its sink: that it is there, and that no other cluster has used it.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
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
        // One that `init` made may be another user's, which this one cannot replace.
        if sink.is_directory() && sink.get(&marker).await.is_err() {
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
    let fstab = fs::read_to_string("/etc/fstab").unwrap_or_default();
    // It may be another machine's, or another user's. The founder then says what it needs.
    _ = mark_unless_bare(&dir.join(&config.sink), &marker, &fstab);
    Ok(())
}

fn mark_unless_bare(sink: &Path, marker: &str, fstab: &str) -> io::Result<()> {
    let sink = sink.canonicalize()?;
    if mount_points(fstab).any(|point| point == sink) && may_be_unmounted(&sink, &sink)? {
        return Ok(());
    }
    let file = fs::File::create(sink.join(marker))?;
    // It is empty, and the nodes may run as another user.
    file.set_permissions(fs::Permissions::from_mode(0o644))?;
    file.sync_all()
}

fn mount_points(fstab: &str) -> impl Iterator<Item = PathBuf> {
    let entries = fstab.lines().filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| fs::canonicalize(line.split_whitespace().nth(1)?.replace(r"\040", " ")).ok())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The mode of the marker that `init` leaves in an empty directory. `SINK` in `fstab` stands for that.
    fn marker_mode(fstab: &str) -> Option<u32> {
        let dir = tempfile::tempdir().unwrap();
        let sink = dir.path().join("the sink");
        fs::create_dir(&sink).unwrap();
        let fstab = fstab.replace("SINK", &format!(r"{}/the\040sink/", dir.path().display()));
        mark_unless_bare(&sink, "marker", &fstab).unwrap();
        Some(sink.join("marker").metadata().ok()?.mode() & 0o777)
    }

    #[test]
    fn init_marks_a_directory_for_any_user_but_no_mount_point_that_is_listed_and_bare() {
        assert_eq!(
            marker_mode("/dev/sda1 / ext4 defaults 0 1\n #nas:/records SINK nfs defaults\n"),
            Some(0o644)
        );
        assert_eq!(marker_mode("\nnas:/records\tSINK nfs defaults 0 0\n"), None);
    }

    /// An open bug: see journal/bugs/l6-another-clusters-leftovers.md.
    #[test]
    #[should_panic(expected = "a bare mount point was marked")]
    fn init_marks_no_directory_that_is_to_be_mounted_by_hand() {
        assert!(marker_mode("").is_none(), "a bare mount point was marked");
    }
}
