//! Keeps a node's [serial number](crosstap_cluster::sink_identity::serial) in the sink, and its note in the data directory.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Error, ensure};
use crosstap_cluster::sink_identity::serial::{self, SerialNote, SinkAge};
use crosstap_cluster::state::SinkId;
use crosstap_host::state_file::{StateFile, Stored};
use crosstap_sink::{DirectoryId, Sink, off_thread};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::sink_files::Requests;

/// The second stands in if the first is lost, so that a lone node needs no operator then.
const NOTE_FILES: [&str; 2] = ["sink-serial", "sink-serial.spare"];
/// A data disk that is slow, full or broken must not keep the outbox from being emptied.
const NOTE_WAIT: Duration = Duration::from_millis(200);
/// A dead mount may be replaced, and its requests never return.
const RAISE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct SerialWriter {
    node: String,
    stored: [StateFile; 2],
    note: Mutex<SerialNote>,
    /// It is set once the note has been read, and names the sink of that time if the note was damaged.
    unproven: OnceCell<Option<SinkId>>,
    saves: Turns,
    raises: Turns,
    /// How many raises in a row have succeeded.
    sound_raises: AtomicU64,
}

impl SerialWriter {
    pub fn new(node: &str, data_dir: &Path) -> Arc<SerialWriter> {
        Arc::new(SerialWriter {
            node: node.into(),
            stored: NOTE_FILES.map(|name| StateFile::at(data_dir.join(name))),
            note: Mutex::default(),
            unproven: OnceCell::new(),
            saves: Turns::default(),
            raises: Turns::default(),
            sound_raises: AtomicU64::default(),
        })
    }

    /// Due before anything is published to that sink.
    pub async fn judge(&self, files: &Sink, sink: SinkId) -> anyhow::Result<SinkAge> {
        if *self.unproven.get_or_init(async || (!self.load().await).then_some(sink)).await == Some(sink)
            && *self.note() == SerialNote::default()
        {
            return Ok(SinkAge::Unproven);
        }
        let note = self.note().clone();
        serial::judge(&Requests::retried(files), sink, &self.node, &note).await.map_err(Error::msg)
    }

    /// False if the note is damaged.
    async fn load(&self) -> bool {
        let (stored, mut is_sound) = (self.stored.clone(), true);
        for found in off_thread(move || stored.map(|file| file.read(SerialNote::parse))).await {
            match found {
                Stored::Present(note) => {
                    *self.note() = note;
                    return true;
                }
                Stored::Absent => {}
                Stored::Damaged(cause) => {
                    tracing::warn!("{cause}");
                    is_sound = false;
                }
            }
        }
        is_sound
    }

    /// Due before the file counts as published.
    pub async fn note_file(self: &Arc<Self>, sink: SinkId, path: &str) {
        self.note().add_file(sink, path);
        _ = timeout(NOTE_WAIT, tokio::spawn(self.clone().save())).await;
    }

    async fn save(self: Arc<Self>) {
        let write = async {
            let (stored, text) = (self.stored.clone(), self.note().text());
            for outcome in off_thread(move || stored.map(|file| file.write(text.as_bytes()))).await {
                // The disk has a check of its own.
                _ = outcome.inspect_err(|error| tracing::debug!("{error}"));
            }
        };
        self.saves.take(write).await;
    }

    /// Call it after publishing to `directory`, on a task of its own. It calls `on_older_copy` in place of writing to one.
    pub async fn raise_in_turn(
        self: Arc<Self>,
        files: Sink,
        sink: SinkId,
        directory: Option<DirectoryId>,
        on_older_copy: impl FnOnce(),
    ) {
        let raise = async {
            match timeout(RAISE_TIMEOUT, self.raise(&files, sink, directory))
                .await
                .map_err(Error::from)
                .flatten()
            {
                Ok(true) => {}
                Ok(false) => on_older_copy(),
                // Publishing reports a sink that fails.
                Err(error) => tracing::debug!("cannot raise the sink's serial number: {error:#}"),
            }
            tokio::time::sleep(serial::shortest_interval(&Requests::once(&files)).to_duration()).await;
        };
        self.raises.take_unless_awaited(raise).await;
    }

    /// False if the sink is an older copy.
    async fn raise(
        self: &Arc<Self>,
        files: &Sink,
        sink: SinkId,
        directory: Option<DirectoryId>,
    ) -> anyhow::Result<bool> {
        // A copy must not get the number, and if it has, noting that would make the real sink look older.
        let check_directory = async || {
            ensure!(files.fingerprint().await? == directory, "the directory has been swapped");
            Ok(())
        };
        let before = self.note().clone();
        check_directory().await?;
        let sound_raises = self.sound_raises.swap(0, SeqCst);
        let raised =
            serial::raise(&Requests::once(files), sink, &self.node, &before, sound_raises >= 2).await;
        let Some(count) = raised.map_err(Error::msg)? else { return Ok(false) };
        self.sound_raises.store(sound_raises + 1, SeqCst);
        check_directory().await?;
        self.note().set_count(sink, count, &before);
        tokio::spawn(self.clone().save()).await?;
        Ok(true)
    }

    fn note(&self) -> MutexGuard<'_, SerialNote> {
        self.note.lock().expect("no panic happens under this lock")
    }
}

/// Runs one job at a time, each of which stands for all that were asked for before it began.
#[derive(Default)]
struct Turns {
    turn: tokio::sync::Mutex<()>,
    is_awaited: AtomicBool,
}

impl Turns {
    /// Returns once the job, or one that stands for it, is done.
    async fn take(&self, job: impl Future<Output = ()>) {
        self.is_awaited.store(true, SeqCst);
        let _turn = self.turn.lock().await;
        if self.is_awaited.swap(false, SeqCst) {
            job.await;
        }
    }

    async fn take_unless_awaited(&self, job: impl Future<Output = ()>) {
        if !self.is_awaited.load(SeqCst) {
            self.take(job).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const ID: SinkId = SinkId::FIRST;

    struct Rig {
        data: tempfile::TempDir,
        files: Sink,
    }

    impl Rig {
        fn new() -> Rig {
            let data = tempfile::tempdir().unwrap();
            Rig { files: Sink::open(data.path().join("records").to_str().unwrap()).unwrap(), data }
        }

        async fn start(&self, id: SinkId) -> (Arc<SerialWriter>, SinkAge) {
            let writer = SerialWriter::new("n1", self.data.path());
            let age = writer.judge(&self.files, id).await.unwrap();
            (writer, age)
        }

        async fn age(&self, id: SinkId) -> SinkAge {
            self.start(id).await.1
        }

        async fn raises(&self, id: SinkId) -> bool {
            self.start(id).await.0.raise(&self.files, id, None).await.unwrap()
        }

        async fn roll_back_to(&self, numbers: &[&str]) {
            fs::remove_dir_all(self.data.path().join("records/nodes")).unwrap();
            fs::create_dir(self.data.path().join("records/nodes")).unwrap();
            for number in numbers {
                self.files.put(&format!("nodes/n1.{number}.serial"), Default::default()).await.unwrap();
            }
        }
    }

    #[tokio::test]
    async fn an_older_copy_is_known_after_a_restart_until_the_operator_moves_the_cluster_there() {
        let rig = Rig::new();
        assert!(rig.raises(ID).await && rig.raises(ID).await);
        assert_eq!(rig.files.list("").await.unwrap(), ["nodes/n1.0-2.serial"]);
        rig.roll_back_to(&["0-2", "0-1"]).await;
        assert_eq!(rig.age(ID).await, SinkAge::Current, "a write that arrives late lowers the number");
        rig.roll_back_to(&[]).await;
        assert_eq!(rig.age(ID).await, SinkAge::Unproven);
        rig.roll_back_to(&["0-1"]).await;
        assert!(!rig.raises(ID).await && rig.age(ID).await == SinkAge::Older);

        assert!(rig.age(ID.next()).await == SinkAge::Current && rig.raises(ID.next()).await);
        rig.roll_back_to(&["0-1"]).await;
        assert_eq!(rig.age(ID.next()).await, SinkAge::Older, "a copy from before the move passes");
    }

    #[tokio::test]
    async fn the_latest_files_must_be_there_until_the_number_stands_for_them() {
        let rig = Rig::new();
        let (writer, _) = rig.start(ID).await;
        writer.note_file(ID, "file").await;
        writer.save().await;
        assert_eq!(rig.age(ID).await, SinkAge::LacksFiles);
        rig.files.put("file", Default::default()).await.unwrap();
        assert!(rig.age(ID).await == SinkAge::Current && rig.raises(ID).await);
        rig.files.delete("file").await.unwrap();
        assert_eq!(rig.age(ID).await, SinkAge::Current);
    }

    #[tokio::test]
    #[should_panic(expected = "the sink passes for a copy")]
    async fn a_last_file_that_a_loader_has_taken_is_not_missed() {
        let rig = Rig::new();
        let (writer, _) = rig.start(ID).await;
        rig.files.put("file", Default::default()).await.unwrap();
        writer.note_file(ID, "file").await;
        writer.save().await;
        rig.files.delete("file").await.unwrap();
        assert_eq!(rig.age(ID).await, SinkAge::Current, "the sink passes for a copy");
    }

    #[tokio::test]
    async fn a_file_that_has_expired_or_is_older_than_all_others_is_not_missed() {
        for (other, age) in [
            ("connections/2027-01-05/09/40/b.1m.parquet", SinkAge::LacksFiles),
            ("connections/2027-01-05/09/42/b.1m.parquet", SinkAge::Current),
            ("expired/connections-before-2027-01-05_09_41", SinkAge::LacksFiles),
            ("expired/connections-before-2027-01-05_09_42", SinkAge::Current),
        ] {
            let rig = Rig::new();
            let (writer, _) = rig.start(ID).await;
            writer.note_file(ID, "connections/2027-01-05/09/41/a.1m.parquet").await;
            rig.files.put(other, Default::default()).await.unwrap();
            assert_eq!(writer.judge(&rig.files, ID).await.unwrap(), age, "{other}");
        }
    }

    #[tokio::test]
    async fn a_damaged_note_changes_no_verdict_and_two_prove_nothing() {
        let rig = Rig::new();
        assert!(rig.raises(ID).await && rig.raises(ID).await);
        let [note, spare] = NOTE_FILES.map(|name| rig.data.path().join(name));
        for damaged in [fs::read_to_string(&note).unwrap().replace("0 2\n", "0 6\n"), String::new()] {
            fs::write(&note, damaged).unwrap();
            for (number, age) in [("0-1", SinkAge::Older), ("0-2", SinkAge::Current)] {
                rig.roll_back_to(&[number]).await;
                assert_eq!(rig.age(ID).await, age);
            }
        }
        fs::write(spare, "").unwrap();
        let (writer, age) = rig.start(ID).await;
        assert_eq!(
            (age, writer.judge(&rig.files, ID.next()).await.unwrap()),
            (SinkAge::Unproven, SinkAge::Current)
        );
    }

    #[tokio::test]
    async fn the_number_and_note_of_0_7_0_count() {
        let rig = Rig::new();
        fs::write(rig.data.path().join("sink-serial"), "0 19\n").unwrap();
        for (text, age) in [("0 18\n", SinkAge::Older), ("0 19\n", SinkAge::Current)] {
            rig.files.put("nodes/n1.serial", text.into()).await.unwrap();
            assert_eq!(rig.age(ID).await, age);
        }
        assert!(rig.raises(ID).await);
        assert_eq!(rig.files.list("").await.unwrap(), ["nodes/n1.0-20.serial"]);
    }
}
