//! What a new cluster asks of its sink: that it is there, and that no other cluster has used it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, ensure};
use crosstap_config::Config;
use crosstap_export::layout;
use crosstap_sink::{Sink, off_thread};

const SINK_TIMEOUT: Duration = Duration::from_secs(10);

/// It is no marker, since it may lie in a bare mount point. Nodes would write there whenever the mount is away.
const SEEN_BY_INIT: &str = ".crosstap.init";

/// Begins the name of a file beside the sink, which says that the founder took a directory that `init` had not seen.
/// One that `init` has seen is then the mount point under it.
const TOOK_ANOTHER: &str = ".mounted";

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
        let mut receipt = None;
        if Sink::open_marked(&address, None)?.is_directory() {
            let path = std::path::absolute(&address)?;
            let beside = path.with_file_name(format!("{TOOK_ANOTHER}{marker}"));
            let fstab = || fs::read_to_string("/etc/fstab").unwrap_or_default();
            let look = off_thread(move || {
                let is_bare = may_be_unmounted(&path, &data_dir, &fstab(), beside.exists())?;
                io::Result::Ok((
                    is_bare,
                    (path.exists() && !path.join(SEEN_BY_INIT).exists()).then_some(beside),
                ))
            });
            let is_bare;
            (is_bare, receipt) = look.await.with_context(|| format!("cannot look at the sink {address}"))?;
            ensure!(
                !is_bare,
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
        // One that is there may be another user's, which this one cannot replace.
        if sink.is_directory() && sink.get(&marker).await.is_err() {
            sink.put(&marker, Default::default()).await?;
            _ = sink.delete(SEEN_BY_INIT).await;
            // The directory above is often not this user's to write.
            _ = off_thread(move || receipt.map(|path| fs::File::create(path)?.sync_all())).await;
        }
        Ok(())
    }
}

/// Leaves [`SEEN_BY_INIT`] in a new configuration's sink, if that is a directory that exists here. The founder would
/// take an empty one for a bare mount point.
pub fn mark_existing_sink(dir: &Path, config: &Config) -> anyhow::Result<()> {
    let sink = dir.join(&config.sink);
    if !note_within(&sink, SINK_TIMEOUT)? {
        tracing::warn!("the sink {} does not answer; no cluster is founded until it does", sink.display());
    }
    Ok(())
}

/// False if the sink hangs.
fn note_within(sink: &Path, limit: Duration) -> io::Result<bool> {
    let (note, (done, answer)) = (sink.join(SEEN_BY_INIT), mpsc::channel());
    std::thread::Builder::new()
        .spawn(move || done.send(fs::File::create(note).and_then(|file| file.sync_all())))?;
    // After an error it may be another machine's, or another user's. The founder then says what it needs.
    Ok(answer.recv_timeout(limit).is_ok())
}

/// Whether `fstab` has a mount point at `sink`. Those of other names are not touched, since they may hang.
fn is_listed(sink: &Path, fstab: &str) -> io::Result<bool> {
    let real = sink.canonicalize()?;
    let entries = fstab.lines().filter(|line| !line.trim_start().starts_with('#'));
    Ok(entries
        .filter_map(|line| Some(PathBuf::from(line.split_whitespace().nth(1)?.replace(r"\040", " "))))
        .filter(|point| [sink.file_name(), real.file_name()].contains(&point.file_name()))
        .any(|point| point.canonicalize().is_ok_and(|point| point == real)))
}

/// Whether the last directory that exists on the way to `sink` is empty, on one of this host's own file systems.
/// One that `init` has seen passes, unless `fstab` lists it or a founder [took another](TOOK_ANOTHER).
fn may_be_unmounted(sink: &Path, data_dir: &Path, fstab: &str, took_another: bool) -> io::Result<bool> {
    let last = sink.ancestors().find(|path| path.exists()).unwrap_or(sink);
    let device = |path: &Path| path.metadata().map(|metadata| metadata.dev());
    let own = device(last)?;
    let names =
        fs::read_dir(last)?.take(2).map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    if own != device(&last.join(".."))? {
        return Ok(false);
    }
    if names == [SEEN_BY_INIT] {
        return Ok(took_another || is_listed(last, fstab)?);
    }
    Ok(names.is_empty() && [device(Path::new("/"))?, device(data_dir)?].contains(&own))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen_by_init(dir: &Path) -> PathBuf {
        let sink = dir.join("the sink");
        fs::create_dir(&sink).unwrap();
        assert!(note_within(&sink, Duration::MAX).unwrap());
        sink
    }

    #[test]
    fn the_founder_takes_a_directory_that_init_has_seen_but_no_mount_point_that_is_listed_and_bare() {
        let dir = tempfile::tempdir().unwrap();
        let sink = seen_by_init(dir.path());
        let waits = |fstab: &str| {
            let fstab = fstab.replace("SINK", &format!(r"{}/the\040sink/", dir.path().display()));
            may_be_unmounted(&sink, dir.path(), &fstab, false).unwrap()
        };
        assert!(!waits("/dev/sda1 / ext4 defaults 0 1\n #nas:/records SINK nfs defaults\n"));
        assert!(waits("\nnas:/records\tSINK nfs defaults 0 0\n"));
        fs::remove_file(sink.join(SEEN_BY_INIT)).unwrap();
        assert!(waits(""));
    }

    #[test]
    fn init_marks_no_directory_that_is_to_be_mounted_by_hand() {
        let dir = tempfile::tempdir().unwrap();
        let is_marker =
            |file: fs::DirEntry| file.file_name().to_str().unwrap().starts_with(layout::MARKER_PREFIX);
        let mut files = seen_by_init(dir.path()).read_dir().unwrap().flatten();
        assert!(!files.any(is_marker), "a bare mount point was marked");
    }

    /// Renaming stands for mounting.
    #[tokio::test]
    async fn a_mount_point_that_init_saw_bare_is_no_sink_once_the_mounted_one_has_been() {
        let dir = tempfile::tempdir().unwrap();
        let (sink, hidden) = (seen_by_init(dir.path()), dir.path().join("hidden"));
        let new = NewSink {
            address: sink.to_str().unwrap().into(),
            marker: format!("{}1", layout::MARKER_PREFIX),
            data_dir: dir.path().into(),
        };
        fs::rename(&sink, &hidden).unwrap();
        fs::create_dir_all(sink.join("lost+found")).unwrap();
        new.check_and_mark().await.unwrap();
        fs::remove_dir_all(&sink).unwrap();
        fs::rename(&hidden, &sink).unwrap();
        assert!(new.check_and_mark().await.is_err(), "a second cluster was founded under the mount point");
    }

    /// An open bug: see journal/bugs/l6-*.md.
    #[tokio::test]
    #[should_panic(expected = "a second cluster was founded under the mount point")]
    async fn nor_is_a_bare_mount_point_beside_which_nothing_can_be_written() {
        let dir = tempfile::tempdir().unwrap();
        let (sink, hidden) = (seen_by_init(dir.path()), dir.path().join("hidden"));
        let new = new_sink(&sink);
        // This stops root as well.
        let beside = sink.with_file_name(format!("{TOOK_ANOTHER}{}", new.marker));
        std::os::unix::fs::symlink("no/where", beside).unwrap();
        fs::rename(&sink, &hidden).unwrap();
        fs::create_dir_all(sink.join("lost+found")).unwrap();
        new.check_and_mark().await.unwrap();
        fs::remove_dir_all(&sink).unwrap();
        fs::rename(&hidden, &sink).unwrap();
        assert!(new.check_and_mark().await.is_err(), "a second cluster was founded under the mount point");
    }

    /// An open bug: see journal/bugs/second-cluster-after-marks-expire.md.
    #[tokio::test]
    #[should_panic(expected = "a second cluster was founded on the sink")]
    async fn no_cluster_is_founded_where_the_marks_of_one_that_is_off_have_expired() {
        let dir = tempfile::tempdir().unwrap();
        let sink = seen_by_init(dir.path());
        let (new, mark) = (new_sink(&sink), sink.join(crate::marker::mark_path("n1")));
        new.check_and_mark().await.unwrap();
        fs::create_dir(sink.join(layout::NODES)).unwrap();
        fs::write(mark, "start 1").unwrap();
        new.check_and_mark().await.unwrap_err();
        fs::remove_dir_all(sink.join(layout::NODES)).unwrap();
        assert!(new.check_and_mark().await.is_err(), "a second cluster was founded on the sink");
    }

    fn new_sink(sink: &Path) -> NewSink {
        let (address, marker) = (sink.to_str().unwrap().into(), format!("{}1", layout::MARKER_PREFIX));
        NewSink { address, marker, data_dir: sink.parent().unwrap().into() }
    }

    #[test]
    fn init_does_not_wait_for_ever_on_a_sink_that_hangs() {
        let sink = tempfile::tempdir().unwrap();
        // Opening a pipe hangs until it has a reader.
        let note = sink.path().join(SEEN_BY_INIT);
        assert!(std::process::Command::new("mkfifo").arg(&note).status().unwrap().success());
        assert!(!note_within(sink.path(), Duration::from_millis(10)).unwrap());
        fs::File::open(note).unwrap();
    }
}
