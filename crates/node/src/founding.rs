//! The files, clock and time limits around the [decision to found](crosstap_cluster::sink_identity::founding) a cluster.
//! It also tells a new sink's directory from a bare mount point.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, ensure};
use crosstap_cluster::sink_identity::founding::{self, FoundingTicket};
use crosstap_config::Config;
use crosstap_sink::{Sink, abandon_minutes_at_stake, forget_counts_if_emptied, off_thread};
use crosstap_timing::Micros;

use crate::sink_files::Requests;

const SINK_TIMEOUT: Duration = Duration::from_secs(10);

/// It is no marker, since it may lie in a bare mount point. Nodes would write there whenever the mount is away.
const SEEN_BY_INIT: &str = ".crosstap.init";

/// `admin found` repeats its order while it runs. One that it has given up must not found a cluster days later.
const ORDER_LASTS: Duration = Duration::from_secs(2);

pub struct Founder {
    /// Where the configuration is, and the ticket if `init` was run there.
    config_dir: PathBuf,
    sink: NewSink,
    ordered_at: Mutex<Option<Instant>>,
}

impl Founder {
    pub fn new(config_dir: &Path, sink: NewSink) -> Founder {
        Founder { config_dir: config_dir.into(), sink, ordered_at: Mutex::default() }
    }

    /// Takes the order of `admin found`.
    pub fn order(&self) {
        *self.ordered_at.lock().unwrap() = Some(Instant::now());
    }

    /// Marks the sink and uses the ticket up, for a cluster that is about to be founded. Or it says why none may be.
    pub async fn prepare(self: Arc<Self>) -> Result<(), String> {
        let is_ordered = self.ordered_at.lock().unwrap().is_some_and(|at| at.elapsed() < ORDER_LASTS);
        let marker = &self.sink.marker;
        let prepare = async {
            let sink = self.sink.open().await?;
            founding::prepare(&Requests::retried(&sink), marker, &*self, is_ordered)
                .await
                .map_err(Error::msg)?;
            forget_counts_if_emptied(&sink).await?;
            abandon_minutes_at_stake(&sink).await?;
            Ok(sink)
        };
        let prepared = tokio::time::timeout(SINK_TIMEOUT, prepare).await;
        let prepared = prepared.with_context(|| format!("the sink {} does not answer", self.sink.address));
        let sink = prepared
            .flatten()
            .map_err(|error| format!("no cluster was found, and none can be founded: {error:#}"))?;
        let note = async {
            remove_note_of_init(&sink).await;
            founding::leave_note(&Requests::retried(&sink), marker).await
        };
        // The ticket is gone by now, so the founding goes on without a note.
        if !matches!(tokio::time::timeout(SINK_TIMEOUT, note).await, Ok(Ok(()))) {
            tracing::warn!(
                "the sink has no note of this founding, so a restored ticket could found another cluster"
            );
        }
        Ok(())
    }
}

impl FoundingTicket for Founder {
    fn age(&self) -> Option<Micros> {
        let age = crosstap_config::ticket_time(&self.config_dir)?.elapsed();
        Some(Micros::from_duration(age.unwrap_or_else(|ahead| ahead.duration())))
    }

    fn remove(&self) -> Result<(), String> {
        crosstap_config::remove_ticket(&self.config_dir).map_err(|error| error.to_string())
    }
}

/// A sink that a cluster is about to be founded in, or moved to.
pub struct NewSink {
    pub address: String,
    pub marker: String,
    pub data_dir: PathBuf,
}

impl NewSink {
    /// Creates its directory if need be, but refuses one that may be a bare mount point.
    pub async fn open(&self) -> anyhow::Result<Sink> {
        let (address, marker) = (self.address.clone(), &self.marker);
        if Sink::open_marked(&address, None)?.is_directory() {
            let (path, data_dir) = (std::path::absolute(&address)?, self.data_dir.clone());
            let fstab = || fs::read_to_string("/etc/fstab").unwrap_or_default();
            let is_bare = off_thread(move || may_be_unmounted(&path, &data_dir, &fstab())).await;
            ensure!(
                !is_bare.with_context(|| format!("cannot look at the sink {address}"))?,
                "the sink {address} may be unmounted; mount it, or if it is on this disk, create the empty file \
                 {address}/{marker}"
            );
        }
        off_thread(move || {
            let is_new = !Path::new(&address).exists();
            let sink = Sink::open(&address)?;
            // If this attempt is refused, the next must not take the empty directory for a bare mount point.
            if is_new && sink.is_directory() {
                fs::File::create(Path::new(&address).join(SEEN_BY_INIT))?;
            }
            Ok(sink)
        })
        .await
    }

    pub async fn mark(&self, sink: &Sink) -> anyhow::Result<()> {
        founding::leave_marker(&Requests::retried(sink), &self.marker).await.map_err(Error::msg)?;
        remove_note_of_init(sink).await;
        Ok(())
    }
}

async fn remove_note_of_init(sink: &Sink) {
    if sink.is_directory() {
        _ = sink.delete(SEEN_BY_INIT).await;
    }
}

/// Leaves [`SEEN_BY_INIT`] in a configuration's new sink, if that is a directory that exists here. The founder would
/// take an empty one for a bare mount point.
pub fn mark_existing_sink(dir: &Path, config: &Config) -> anyhow::Result<()> {
    let sink = dir.join(&config.sink);
    if !note_within(&sink, SINK_TIMEOUT)? {
        tracing::warn!("the sink {} does not answer, and nodes wait until it does", sink.display());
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
/// One that `init` has seen passes, unless `fstab` lists it.
fn may_be_unmounted(sink: &Path, data_dir: &Path, fstab: &str) -> io::Result<bool> {
    let last = sink.ancestors().find(|path| path.exists()).unwrap_or(sink);
    let device = |path: &Path| path.metadata().map(|metadata| metadata.dev());
    let own = device(last)?;
    let names =
        fs::read_dir(last)?.take(2).map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    if own != device(&last.join(".."))? {
        return Ok(false);
    }
    if names == [SEEN_BY_INIT] {
        return is_listed(last, fstab);
    }
    Ok(names.is_empty() && [device(Path::new("/"))?, device(data_dir)?].contains(&own))
}

#[cfg(test)]
mod tests {
    use crosstap_cluster::sink_identity::marks::mark_path;
    use crosstap_export::layout;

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
            may_be_unmounted(&sink, dir.path(), &fstab).unwrap()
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

    /// A process of the founder, whose configuration lies beside `sink`.
    fn founder(sink: &Path) -> Arc<Founder> {
        let (address, marker) = (sink.to_str().unwrap().into(), format!("{}1", layout::MARKER_PREFIX));
        let dir = sink.parent().unwrap();
        Founder::new(dir, NewSink { address, marker, data_dir: dir.into() }).into()
    }

    fn write_ticket(dir: &Path) {
        let now = std::process::Command::new("date").args(["-u", "+%FT%TZ"]).output().unwrap();
        fs::write(dir.join(crosstap_config::TICKET_FILE), now.stdout).unwrap();
    }

    fn init() -> (tempfile::TempDir, PathBuf) {
        let dir = tempfile::tempdir().unwrap();
        write_ticket(dir.path());
        let sink = seen_by_init(dir.path());
        (dir, sink)
    }

    /// Renaming stands for mounting.
    #[tokio::test]
    async fn a_mount_point_that_init_saw_bare_is_no_sink_once_the_mounted_one_has_been() {
        let (dir, sink) = init();
        let hidden = dir.path().join("hidden");
        fs::rename(&sink, &hidden).unwrap();
        fs::create_dir_all(sink.join("lost+found")).unwrap();
        founder(&sink).prepare().await.unwrap();
        fs::remove_dir_all(&sink).unwrap();
        fs::rename(&hidden, &sink).unwrap();
        assert!(
            founder(&sink).prepare().await.is_err(),
            "a second cluster was founded under the mount point"
        );
        assert_eq!(sink.read_dir().unwrap().count(), 1, "the mount point was marked");
    }

    #[tokio::test]
    async fn no_cluster_is_founded_where_the_marks_of_one_that_is_off_have_expired() {
        let (_dir, sink) = init();
        founder(&sink).prepare().await.unwrap();
        fs::create_dir(sink.join(layout::NODES)).unwrap();
        fs::write(sink.join(mark_path("n1")), "start 1").unwrap();
        let ordered = founder(&sink);
        ordered.order();
        assert!(ordered.prepare().await.unwrap_err().contains("a cluster has used the sink"));
        fs::remove_dir_all(sink.join(layout::NODES)).unwrap();
        assert!(founder(&sink).prepare().await.unwrap_err().contains("`crosstap admin found`"));
    }

    /// The founder's ticket, whatever time it states.
    struct Fresh<'a>(&'a Founder);

    impl FoundingTicket for Fresh<'_> {
        fn age(&self) -> Option<Micros> {
            self.0.age().and(Some(Micros::ZERO))
        }

        fn remove(&self) -> Result<(), String> {
            self.0.remove()
        }
    }

    #[tokio::test]
    async fn a_ticket_that_cannot_be_removed_founds_nothing_and_nor_does_an_old_order() {
        let dir = tempfile::tempdir().unwrap();
        // This stops root as well.
        fs::create_dir(dir.path().join(crosstap_config::TICKET_FILE)).unwrap();
        let founder = founder(&seen_by_init(dir.path()));
        *founder.ordered_at.lock().unwrap() = Instant::now().checked_sub(ORDER_LASTS);
        assert!(founder.clone().prepare().await.unwrap_err().contains("`crosstap admin found`"));
        let (sink, ticket) = (founder.sink.open().await.unwrap(), Fresh(&founder));
        let refusal = founding::prepare(&Requests::once(&sink), &founder.sink.marker, &ticket, false).await;
        assert!(refusal.unwrap_err().contains("cannot be used up"));
        founder.order();
        founder.prepare().await.unwrap();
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

    #[tokio::test]
    async fn a_ticket_that_is_restored_from_a_backup_founds_nothing_in_a_sink_without_marks() {
        let (dir, sink) = init();
        founder(&sink).prepare().await.unwrap();
        write_ticket(dir.path());
        assert!(founder(&sink).prepare().await.is_err(), "one ticket has founded two clusters");
        let ordered = founder(&sink);
        ordered.order();
        ordered.prepare().await.unwrap();
    }

    #[tokio::test]
    async fn a_new_cluster_forgets_the_counts_of_an_emptied_sink_and_no_others() {
        for has_files in [false, true] {
            let (_dir, sink) = init();
            let counts = sink.join("counts/analyze.open");
            fs::create_dir_all(counts.parent().unwrap()).unwrap();
            fs::write(&counts, "").unwrap();
            if has_files {
                fs::create_dir(sink.join("summaries")).unwrap();
            }
            founder(&sink).prepare().await.unwrap();
            assert_eq!(counts.exists(), has_files);
        }
    }
}
